//! The two things that a quorum signs on the way to a new epoch (rules H2 and H5).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{self, blob};
use crate::signing::verify_enough;
use crate::{
    Ack, Block, Charter, CharterError, Digest, ProofError, Statement, SuccessionError, Thresholds,
    Verifier,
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
        successor(present, &self.charter, |charter| Statement::Approve { charter }, &self.approvals)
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
        let statement = |charter| Statement::Handover { block: self.block.hash(), charter };
        successor(present, &self.charter, statement, &self.signatures)
    }
}

/// The signatures come first, so that only a quorum can have a charter's many keys checked.
fn successor(
    present: &Charter,
    bytes: &[u8],
    statement: impl FnOnce(Digest) -> Statement,
    signatures: &[Ack],
) -> Result<Charter, HandoverError> {
    let (signers, statement) = (&*present.signers, statement(Charter::hash_of(bytes)));
    verify_enough(signers, &statement, signatures, signers.thresholds().q)?;
    let next = Charter::parse(bytes)?;
    present.check_successor(&next)?;
    Ok(next)
}
