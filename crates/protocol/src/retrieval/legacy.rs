//! Learning from peers how far the slots go that earlier programs may have released (rule H11).
//!
//! Every envelope says what its sender knows. One honest word is enough to show a release, but to show
//! that there is none beyond some slot takes the word of so many that one of them would have signed it.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelog_core::{Slot, Thresholds, ValidatorId, ValidatorSet, Verifier, verify_acks};

use super::step::{Certified, Event, Step, Storage};
use crate::wire::retrieval::{Legacy, Message};

pub struct LegacyBounds {
    me: ValidatorId,
    verifier: Arc<dyn Verifier>,
    /// Those of today's seats.
    pub thresholds: Thresholds,
    /// What each validator has said last, with the length of its retrieved prefix.
    claims: BTreeMap<ValidatorId, (Legacy, Slot)>,
    /// Who has ever named an end.
    has_named_end: ValidatorSet,
    is_due: bool,
    /// Who has been sent this validator's acks of a release, on its present connection.
    told: ValidatorSet,
    /// Who has sent its own. Checking them is dear, so a connection buys one check.
    has_told: ValidatorSet,
    unchecked: BTreeMap<ValidatorId, Certified>,
}

impl LegacyBounds {
    pub fn new(me: ValidatorId, verifier: Arc<dyn Verifier>) -> Self {
        let (claims, has_named_end, is_due, told, has_told, unchecked) = Default::default();
        Self {
            me,
            thresholds: verifier.thresholds(),
            verifier,
            claims,
            has_named_end,
            is_due,
            told,
            has_told,
            unchecked,
        }
    }

    pub fn handle_connected(&mut self, peer: ValidatorId) {
        self.told.remove(peer);
        self.has_told.remove(peer);
    }

    pub fn forget_words_of(&mut self, seat: ValidatorId) {
        self.claims.remove(&seat);
        self.has_named_end.remove(seat);
    }

    pub fn handle_claim(&mut self, from: ValidatorId, legacy: Legacy, retrieved: Slot) {
        self.claims.insert(from, (legacy, retrieved));
        self.is_due |= legacy.end.is_some() && self.has_named_end.insert(from);
    }

    /// Whether a peer has named its first end since the last poll. That cannot wait for the next inspection,
    /// since a new disk that votes without an end takes all that it has lost for legacy slots.
    pub fn is_due(&self) -> bool {
        self.is_due
    }

    pub fn handle_release(&mut self, from: ValidatorId, release: Certified) {
        if self.has_told.insert(from) {
            self.unchecked.insert(from, release);
        }
    }

    /// Tells the stores what the peers have shown, whatever f of them say, if that is news.
    pub fn poll(&mut self, retrieved: Slot, storage: &dyn Storage, step: &mut Step) {
        let known = storage.legacy();
        self.handle_claim(self.me, known, retrieved);
        self.is_due = false;
        let shown = self.shown(known, storage);
        if shown != known {
            step.events.push(Event::Legacy(shown));
        }
        if let Some(Certified { checkpoint, acks }) = storage.acked_release() {
            for (peer, (legacy, _)) in &self.claims {
                if legacy.released < checkpoint.slots && self.told.insert(*peer) {
                    step.send(*peer, Message::Released(checkpoint, acks.clone()));
                }
            }
        }
    }

    /// What follows from all claims, and from what is `known` already.
    fn shown(&mut self, known: Legacy, storage: &dyn Storage) -> Legacy {
        // No earlier program can run a cluster that was founded with signed batches. A later epoch may
        // have that protocol too, though its founding had not.
        if self.verifier.epoch() == 0 && self.verifier.rules().protocol.is_signed_only() {
            return Legacy { end: Some(Slot(0)), ..Legacy::default() };
        }
        let released = self.released(known.released, storage);
        let confirmed = known.confirmed.max(released).max(self.kth_end(self.thresholds.k, Slot(0)));
        Legacy { end: self.lowered(known.end).map(|end| end.max(confirmed)), confirmed, released }
    }

    /// The k-th highest end, if those that name none have `unknown`.
    fn kth_end(&self, k: usize, unknown: Slot) -> Slot {
        self.highest(k, unknown, |legacy, _| legacy.end)
    }

    /// The `own` end, or the k-th highest of all if that is less. Of the q signers of any release, k are
    /// honest, and none of those names an end before it. So no release goes beyond the k-th highest.
    fn lowered(&self, own: Option<Slot>) -> Option<Slot> {
        // Only founders have signed releases, however many seats there are now.
        let k = self.thresholds.k.min(self.verifier.thresholds().k);
        let at_most = Some(self.kth_end(k, Slot(u64::MAX))).filter(|it| it.0 < u64::MAX);
        own.into_iter().chain(at_most).min()
    }

    /// The longest prefix whose verdicts q validators are known to keep for good.
    fn released(&mut self, own: Slot, storage: &dyn Storage) -> Slot {
        let Thresholds { f, q, .. } = self.thresholds;
        let mut released = own.max(self.highest(f + 1, Slot(0), |legacy, _| Some(legacy.released)));
        // An end that is not confirmed may have fallen since it was named.
        let judged = self.highest(q, Slot(0), |it, retrieved| Some(it.confirmed.min(retrieved)));
        // Proofs ask for acks only on the end of a block (rule C5), so nothing else is ever released.
        if judged > released
            && let Some(full) = storage.block_of(judged.minus(1))
        {
            let is_end = full.block.end_slot() == judged;
            released = released.max(if is_end { judged } else { full.block.first_slot });
        }
        self.unchecked.retain(|_, Certified { checkpoint, acks }| {
            if checkpoint.slots <= released {
                return false;
            }
            if storage.ends_block(checkpoint.slots) {
                if acks.len() == self.verifier.thresholds().q
                    && verify_acks(&*self.verifier, &checkpoint.statement(), acks).is_ok()
                {
                    released = checkpoint.slots;
                }
                return false;
            }
            // Its block may be missing still.
            true
        });
        released
    }

    /// The highest `value` that at least `count` validators reach, if those that give none have `unknown`.
    fn highest(
        &self,
        count: usize,
        unknown: Slot,
        value: impl Fn(Legacy, Slot) -> Option<Slot>,
    ) -> Slot {
        let of =
            |id| self.claims.get(&id).and_then(|(legacy, retrieved)| value(*legacy, *retrieved));
        let all = self.thresholds.validators();
        let mut values = Vec::from_iter(all.map(|id| of(id).unwrap_or(unknown)));
        *values.select_nth_unstable_by(count - 1, |a, b| b.cmp(a)).1
    }
}
