//! The two things that a quorum signs on the way to a new epoch (rules H2 and H5).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::tips_root;
use crate::codec::{self, blob};
use crate::signing::verify_enough;
use crate::{
    Accounts, Ack, Block, Charter, CharterError, Clocks, Digest, Fences, FullBlock, Generation,
    ProofError, Statement, SuccessionError, Thresholds, Timing, Tip, ValidatorId, Verifier,
};

const MOST_SIGNERS: usize = *Thresholds::SIZES.end();

/// Why a charter is not taken up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HandoverError {
    /// No quorum of the present epoch has signed.
    #[error(transparent)]
    Signatures(#[from] ProofError),
    /// It is no charter.
    #[error(transparent)]
    Charter(#[from] CharterError),
    /// It cannot follow the present one.
    #[error(transparent)]
    Succession(#[from] SuccessionError),
    /// The proof comes with another table than its block names.
    #[error("the table of accounts is not that of the last block")]
    Accounts,
}

/// A charter that may be ordered. It starts no epoch yet, since another may be ordered first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovedCharter {
    /// The charter's bytes.
    #[serde(with = "blob")]
    pub charter: Bytes,
    /// q signatures on [`Statement::Approve`].
    #[serde(deserialize_with = "codec::at_most::<MOST_SIGNERS, _, _>")]
    pub approvals: Vec<Ack>,
}

impl ApprovedCharter {
    /// The charter, if it may follow `present`, and a quorum of that has approved it.
    pub fn verify(&self, present: &Charter) -> Result<Charter, HandoverError> {
        self.verify_with(present, &*present.signers)
    }

    pub(crate) fn verify_with(
        &self,
        present: &Charter,
        signers: &dyn Verifier,
    ) -> Result<Charter, HandoverError> {
        let statement = Statement::Approve { charter: self.hash() };
        successor(present, signers, &self.charter, statement, &self.approvals)
    }

    /// The charter's hash.
    pub fn hash(&self) -> Digest {
        Charter::hash_of(&self.charter)
    }
}

/// That an epoch has ended with this block, and that this charter rules the next. Nothing else starts
/// an epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HandoverProof {
    /// The last block of the old epoch.
    pub block: Block,
    /// The new charter's bytes.
    #[serde(with = "blob")]
    pub charter: Bytes,
    /// q signatures of the old epoch on [`Statement::Handover`].
    #[serde(deserialize_with = "codec::at_most::<MOST_SIGNERS, _, _>")]
    pub signatures: Vec<Ack>,
}

impl HandoverProof {
    /// The new charter, if a quorum of `present` has handed over to it.
    pub fn verify(&self, present: &Charter) -> Result<Charter, HandoverError> {
        self.verify_with(present, &*present.signers)
    }

    pub(crate) fn verify_with(
        &self,
        present: &Charter,
        signers: &dyn Verifier,
    ) -> Result<Charter, HandoverError> {
        let (block, charter) = (self.block.hash(), Charter::hash_of(&self.charter));
        let statement = Statement::Handover { block, charter };
        let next = successor(present, signers, &self.charter, statement, &self.signatures)?;
        Ok(next.in_force_after(&self.block, signers.sizes(), signers.party_lists()))
    }
}

/// All that a node needs to enter the next epoch, whichever blocks it has missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// The proof.
    pub proof: HandoverProof,
    /// The table of the last block, which the proof has only the hash of.
    pub accounts: Accounts,
}

impl Handover {
    /// The epoch that it claims to end.
    pub fn ends(&self) -> Option<u64> {
        self.proof.signatures.first().map(|ack| ack.epoch)
    }

    /// Whether its table is the one that the last block names.
    pub fn has_its_table(&self) -> bool {
        match self.proof.block.accounts_root {
            Some(root) => root == self.accounts.root(),
            None => self.accounts == Accounts::default(),
        }
    }

    /// The first block of the epoch of its `charter` (rule H6). It voids every unordered batch.
    ///
    /// It has the form of the last block, also where protocol 5 begins: the release before has
    /// computed and stored that block too.
    pub(crate) fn first_block(&self, charter: &Charter) -> FullBlock {
        let (last, terms) = (self.proof.block, charter.terms());
        let (number, thresholds) = (last.number.next(), Thresholds::of(terms.seats.len()));
        let mut first = FullBlock::genesis(thresholds);
        first.tips.iter_mut().for_each(|tip| tip.generation = Generation::start_of(terms.epoch));
        first.fences = Fences::of_all(thresholds, number);
        first.accounts = self.accounts.clone();
        first.clocks = Clocks::inherited(last.minute, thresholds.n);
        let has_table = terms.protocol.is_signed_only() || !self.accounts.is_empty();
        first.block = Block {
            number,
            parent: last.hash(),
            first_slot: last.end_slot(),
            tips_root: tips_root(&first.tips, &first.fences, &first.clocks, &first.parking),
            cut: charter.hash(),
            accounts_root: has_table.then(|| self.accounts.root()),
            minute: last.minute,
            timing: last.timing.map(|it| Timing { checked: false, ..it }),
            ..first.block
        };
        first
    }
}

impl FullBlock {
    /// The epoch that it belongs to. The lowest lane tells, since earlier releases let a thief order any generation.
    pub fn epoch(&self) -> u64 {
        self.tips.iter().map(|tip| tip.generation.epoch()).min().unwrap_or(0)
    }

    /// The ordered tip of `lane`. A seat that its epoch lacks stands at that epoch's start, so tips still rise.
    pub fn tip(&self, lane: ValidatorId) -> Tip {
        let absent = || Tip { generation: Generation::start_of(self.epoch()), ..Tip::none(lane) };
        self.tips.get(lane.index()).copied().unwrap_or_else(absent)
    }

    /// The code of its batches (rule H12).
    pub fn code(&self) -> Thresholds {
        Thresholds::of(self.tips.len())
    }

    /// Whether a handover has made it, so that it has no decision (rule H6).
    pub fn follows_handover(&self) -> bool {
        self.tips.iter().all(|tip| tip.height.0 == 0) && self.epoch() > 0
    }
}

/// The signatures come first, so that only a quorum can have a charter's many keys checked.
fn successor(
    present: &Charter,
    signers: &dyn Verifier,
    bytes: &[u8],
    statement: Statement,
    signatures: &[Ack],
) -> Result<Charter, HandoverError> {
    verify_enough(signers, &statement, signatures, signers.thresholds().q)?;
    let next = Charter::parse(bytes)?;
    present.check_successor(&next)?;
    Ok(next)
}
