//! What an outbox makes of the payments that the log holds in its name.

use tidelog_core::{Payment, Slot};

use super::index::KeyHash;
use super::seal::Sighting;
use super::standing::Standing;
use super::state::Outbox;
use crate::Refusal;

impl Outbox {
    /// The first slot that has not been searched for seals. `None` if there can be none in the log yet.
    pub fn unread(&self) -> Option<Slot> {
        (!self.is_unseen).then_some(self.pending.progress.unread)
    }

    /// A slot that was about to be ordered when payments were last stamped.
    pub fn last_stamped_at(&self) -> Option<Slot> {
        self.pending.progress.latest_serial().map(|serial| serial.slot)
    }

    /// Takes all `seals` that the log holds from [`unread`](Self::unread) until `next`, each with its
    /// slot. One that this folder has not made outdates it.
    pub fn inspect(&mut self, seals: &[(Slot, Sighting)], next: Slot) -> Result<(), Refusal> {
        for (slot, sighting) in seals {
            if self.is_foreign(*sighting, *slot)? {
                let written = self.residence.outdate(*slot);
                self.pending.break_unstamped_promises();
                return self.or_halt(written);
            }
        }
        self.pending.progress.read_until(next);
        let is_first = std::mem::take(&mut self.is_unseen);
        let written = if is_first { self.pending.note_progress() } else { Ok(()) };
        self.or_halt(written)
    }

    fn is_foreign(&mut self, sighting: Sighting, slot: Slot) -> Result<bool, Refusal> {
        let (seal, sealer) = (sighting.seal, self.sealer());
        if seal.serial.has_lapsed_at(slot) {
            return Ok(false);
        }
        if !self.pending.progress.has_reached(seal.serial) {
            return Ok(true);
        }
        if seal.binding.is_none_or(|it| it.segment < self.history.first_segment()) {
            return Ok(false);
        }
        self.lacks(sighting.key, |own| sealer.seals(own).contains(&sighting))
    }

    /// Notes that the log was inspected up to a head that was asked for in the standing `since`.
    pub fn pass_check(&mut self, since: Standing) -> Result<(), Refusal> {
        let is_due = since == self.residence.standing();
        let written = if is_due { self.residence.pass_check() } else { Ok(()) };
        self.or_halt(written)
    }

    /// Whether it holds no envelope that is `payment`.
    pub fn is_stranger_to(&mut self, payment: &Payment) -> Result<bool, Refusal> {
        self.lacks(KeyHash::of(payment.key()), |own| own == payment)
    }

    /// Whether it is certain that `key` has no envelope here which `fits`. A damaged record may have one.
    fn lacks(&mut self, key: KeyHash, fits: impl Fn(&Payment) -> bool) -> Result<bool, Refusal> {
        if let Some((payment, _)) = self.pending.get(key) {
            return Ok(!fits(payment));
        }
        let place = self.history.place(key);
        let Some(place) = self.or_halt(place)? else { return Ok(true) };
        let Ok(settlement) = self.history.read(place.record) else { return Ok(false) };
        let payment = Payment::parse(settlement.envelopes[place.offset as usize].clone());
        Ok(payment.is_some_and(|it| !fits(&it)))
    }
}
