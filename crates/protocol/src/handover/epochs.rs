//! The epoch that a validator is in, the charters that may end it, and the proofs that have led to it
//! (rules H3, H5 and H7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Ack, ApprovedCharter, Charter, Digest, Epoch, FullBlock, Handover, HandoverError,
    HandoverProof, Keychain, ValidatorId, ValidatorSet, Verifier,
};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::env::IGNORE_FOR;
use crate::wire::{HandoverMessage, Key, Record};

const TELL_AGAIN: Duration = Duration::from_millis(500);
/// How long a validator expects a charter to be ordered after it has stored it. This affects only speed.
const EXPECT_FOR: Duration = Duration::from_secs(10);
/// About how long a new key takes to make all its connections.
const CONNECTING: Duration = Duration::from_secs(2);

pub(crate) struct Epochs {
    keys: Arc<dyn Keychain>,
    present: Epoch,
    /// Proven, and entered at the next poll.
    next: Option<Epoch>,
    /// The charters that may be ordered, by hash, and the hashes of those that may not although they are
    /// approved. Each has the approval of k honest operators in this epoch, so liars can add none.
    charters: BTreeMap<Digest, (Arc<ApprovedCharter>, Arc<Charter>)>,
    refused: BTreeSet<Digest>,
    /// Until when it takes no proof from each peer that has sent a false one.
    forgers: BTreeMap<ValidatorId, Duration>,
    /// When it last stored a charter that gives its seat to another node.
    given_notice: Option<Duration>,
    /// Until when its seat is expected to get another key, or has just got one.
    unsteady_until: Duration,
    /// The peers that have sent nothing of this epoch on their present connections.
    unheard: ValidatorSet,
    tell_again: Backoff,
}

impl Epochs {
    /// Takes up the epoch in `records`, and says whether they have all that has led to it.
    pub fn new(cx: &mut Context, keys: Arc<dyn Keychain>, records: &[Record]) -> (Self, bool) {
        let stored = BTreeMap::from_iter(records.iter().filter_map(|record| match record {
            Record::Handover(epoch, handover) => Some((*epoch, handover.clone())),
            _ => None,
        }));
        let is_whole = |epoch: &Epoch| epoch.number() == epoch.handovers.len() as u64;
        let found = Epoch::after(&*keys, stored.into_values().collect()).ok().filter(is_whole);
        let is_intact = found.is_some();
        let present = found.unwrap_or_else(|| Epoch::founding(&*keys));
        let mut epochs = Self::begin(cx, keys, present);
        for record in records {
            if let Record::Charter(approved) = record {
                _ = epochs.keep(cx, approved.clone());
            }
        }
        (epochs, is_intact)
    }

    fn begin(cx: &mut Context, keys: Arc<dyn Keychain>, present: Epoch) -> Self {
        cx.enter(&present);
        let (next, charters, refused, forgers, given_notice, unsteady_until) = Default::default();
        let unheard = cx.thresholds().validators().filter(|peer| *peer != cx.me()).collect();
        let tell_again = Backoff::at_once(cx.now(), TELL_AGAIN);
        Self {
            keys,
            present,
            next,
            charters,
            refused,
            forgers,
            given_notice,
            unsteady_until,
            unheard,
            tell_again,
        }
    }

    pub fn present(&self) -> &Epoch {
        &self.present
    }

    /// Whether it has the proof that the present epoch has ended.
    pub fn has_ended(&self) -> bool {
        self.next.is_some()
    }

    /// Whether it will probably lose its seat before a new batch could be ordered (rule H14).
    pub fn expects_to_leave(&self, now: Duration) -> bool {
        self.given_notice.is_some_and(|at| now < at + EXPECT_FOR)
    }

    /// Whether a handover is about to end its lane, or makes that wait for new connections (rule H14).
    pub fn is_unsteady(&self, now: Duration) -> bool {
        now < self.unsteady_until
    }

    /// The charter with this `hash`, if that is stored and may be ordered.
    pub fn charter(&self, hash: &Digest) -> Option<&Arc<ApprovedCharter>> {
        self.charters.get(hash).map(|(approved, _)| approved)
    }

    /// Whether the charter with this `hash` is stored, and has the present epoch's parties.
    pub fn keeps_parties(&self, hash: &Digest) -> bool {
        let list = |it: &Charter| it.signers().rules().parties.changed_in();
        self.charters.get(hash).is_some_and(|(_, it)| list(it) == list(&self.present.charter))
    }

    /// Stores a charter if it may be ordered. Its keys are checked only the first time that it comes.
    pub fn keep(
        &mut self,
        cx: &mut Context,
        approved: Arc<ApprovedCharter>,
    ) -> Result<(), HandoverError> {
        let hash = approved.hash();
        if self.charters.contains_key(&hash) || self.refused.contains(&hash) {
            return Ok(());
        }
        let charter = self.present.check_approved(&*self.keys, &approved).inspect_err(|why| {
            if !matches!(why, HandoverError::Signatures(_)) {
                tracing::warn!(%hash, "refusing a charter that a quorum has approved: {why}");
                self.refused.insert(hash);
            }
        })?;
        let holder = |it: &Charter| Some(it.terms().seats.get(cx.me().index())?.node.id);
        if holder(&charter) != holder(&self.present.charter) {
            self.given_notice = Some(cx.now());
        }
        let key = |it: &Charter| Some(it.terms().seats.get(cx.me().index())?.keys.signing_key);
        if key(&charter) != key(&self.present.charter) {
            self.unsteady_until = cx.now() + EXPECT_FOR;
        }
        cx.store(&Record::Charter(approved.clone()));
        self.charters.insert(hash, (approved, Arc::new(charter)));
        Ok(())
    }

    /// Makes the proof from q true `signatures` on the `last` block, if it has the charter with that `hash`.
    /// If not, one of the charter's voters does, and gives it the proof.
    pub fn prove(&mut self, last: &FullBlock, hash: &Digest, signatures: Vec<Ack>) {
        if let (None, Some((_, charter))) = (&self.next, self.charters.get(hash)) {
            let proof =
                HandoverProof { block: last.block, charter: charter.bytes().clone(), signatures };
            let handover = Arc::new(Handover { proof, accounts: last.accounts.clone() });
            self.next = Some(self.present.next(&*self.keys, handover, charter.clone()));
        }
    }

    /// Takes what is said to end the present epoch. That of another may be a late answer, and is no fault.
    pub fn on_proof(&mut self, handover: Arc<Handover>) -> Result<(), HandoverError> {
        if !self.has_ended() && handover.ends() == Some(self.present.number()) {
            let charter = self.present.check_handover(&handover)?;
            self.next = Some(self.present.next(&*self.keys, handover, Arc::new(charter)));
        }
        Ok(())
    }

    /// Takes a proof from a `peer`. A false one costs that only its say about handovers. Few validators
    /// see it, and if those ignored the peer, they could not vouch for batches that a leader has
    /// proposed early (rule V5). A view would then fail just before the handover's own pause.
    pub fn on_proof_from(&mut self, now: Duration, peer: ValidatorId, handover: Arc<Handover>) {
        if !self.is_forger(now, peer) && self.on_proof(handover).is_err() {
            tracing::warn!(%peer, "a validator has sent a false handover proof");
            self.forgers.insert(peer, now + IGNORE_FOR);
        }
    }

    /// Whether `peer` has lately sent a false proof.
    pub fn is_forger(&self, now: Duration, peer: ValidatorId) -> bool {
        self.forgers.get(&peer).is_some_and(|until| now < *until)
    }

    /// Gives `peer` what has ended `epoch`.
    pub fn serve(&self, cx: &mut Context, peer: ValidatorId, epoch: u64) {
        let handover = usize::try_from(epoch).ok().and_then(|it| self.present.handovers.get(it));
        if let Some(handover) = handover.filter(|_| cx.may_answer(peer, 1)) {
            cx.answer(peer, HandoverMessage::Proof(handover.clone()));
        }
    }

    /// Moves into the next epoch if that is proven, and returns the seats whose keys have changed.
    pub fn advance(&mut self, cx: &mut Context) -> Option<ValidatorSet> {
        let next = self.next.take()?;
        let changed = next.seats_changed_since(&self.present);
        cx.promise(&Record::Handover(self.present.number(), next.handovers.last()?.clone()));
        self.charters.keys().for_each(|hash| cx.delete(Key::Charter(*hash)));
        *self = Self::begin(cx, self.keys.clone(), next);
        if changed.contains(cx.me()) {
            self.unsteady_until = cx.now() + CONNECTING;
        }
        Some(changed)
    }

    /// A message of the present epoch has come from `peer`.
    pub fn on_heard(&mut self, peer: ValidatorId) {
        self.unheard.remove(peer);
    }

    /// A `peer` with a new connection may have an old disk, and be in any epoch.
    pub fn on_connected(&mut self, cx: &mut Context, peer: ValidatorId) {
        self.unheard.insert(peer);
        cx.send(peer, HandoverMessage::Entered(cx.epoch()));
    }

    /// Names the epoch to the peers that may be in another. That includes epoch 0: a failed commit can take a
    /// validator back there on the same connections, after its peers have heard it in the next.
    pub fn drive(&mut self, cx: &mut Context) {
        if !self.unheard.is_empty() && self.tell_again.due(&mut cx.env) {
            cx.send_to(self.unheard.clone(), HandoverMessage::Entered(cx.epoch()));
        }
    }
}
