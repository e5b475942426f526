//! What an outbox makes of the payments that the log holds in its name.

use std::path::Path;
use std::sync::Arc;

use tidelog_core::{Digest, Payment, Position, Slot};
use tidelog_store::{Disk, FolderDisk};

use super::conversion::{Assurance, Conversion};
use super::index::KeyHash;
use super::label::{Label, Origin};
use super::seal::Sighting;
use super::standing::Standing;
use super::state::Outbox;
use crate::{Error, Refusal};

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
        if let Some((slot, _)) = seals.first()
            && let Some(conversion) = self.conversion()
            && conversion.is_cleared()
            && conversion.first_seal.is_none()
        {
            let paying = Conversion { first_seal: Some(*slot), ..conversion };
            let written = self.residence.keep_conversion(paying);
            self.or_halt(written)?;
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

    /// `None` unless it was converted from an earlier format.
    pub fn conversion(&self) -> Option<Conversion> {
        self.residence.conversion()
    }

    /// Returns where those of `payments` are that it does not know, if it was converted. They are in its
    /// name, and have no seal that it can check. One of them [may make it suspect](Conversion::is_stopped_by).
    pub fn inspect_unsealed(
        &mut self,
        payments: &[(Position, Payment)],
    ) -> Result<Vec<Position>, Refusal> {
        let Some(conversion) = self.conversion() else { return Ok(Vec::new()) };
        let mut unknown = Vec::new();
        for (position, payment) in payments {
            if self.lacks(KeyHash::of(payment.key()), |own| own == payment)? {
                unknown.push(*position);
            }
        }
        if let Some(first) = unknown.first()
            && conversion.is_stopped_by(first.slot)
        {
            let suspect = Conversion { suspect_at: Some(first.slot), ..conversion };
            let written = self.residence.keep_conversion(suspect);
            self.pending.break_unstamped_promises();
            self.or_halt(written)?;
        }
        Ok(unknown)
    }

    /// Records that all its payments before `next` have been [inspected](Self::inspect_unsealed), and the
    /// [`end`](Conversion::end).
    pub fn advance_conversion(&mut self, next: Slot, end: Option<Slot>) -> Result<(), Refusal> {
        let Some(conversion) = self.conversion() else { return Ok(()) };
        let written = self.residence.keep_conversion(Conversion { next, end, ..conversion });
        self.or_halt(written)
    }

    /// Whether [`Assurance::Latest`] would shorten the wait of the outbox in `folder`. It converts nothing.
    pub fn awaits_upgrade(folder: &Path, cluster: Digest) -> Result<bool, Error> {
        let disk: Arc<dyn Disk> = Arc::new(FolderDisk::open(folder)?);
        let (label, origin) = Label::read(&disk, folder, cluster)?;
        let waits = |it: Conversion| !it.is_cleared() && it.assurance == Assurance::None;
        Ok(matches!(origin, Origin::FirstFormat | Origin::SecondFormat)
            || label.conversion.is_some_and(waits))
    }

    /// Records for good what an operator says of it. False if that changes nothing.
    pub fn assure(&mut self, assurance: Assurance) -> Result<bool, Error> {
        let is_open = |it: &Conversion| !it.is_cleared() || it.first_seal.is_none();
        let doubted = self.conversion().filter(|it| is_open(it) && it.assurance < assurance);
        let Some(conversion) = doubted else { return Ok(false) };
        // The head that it has reached may be an old one by now.
        self.residence.keep_conversion(Conversion { assurance, end: None, ..conversion })?;
        Ok(true)
    }

    /// Whether it is certain that `key` has no envelope here which `fits`. A damaged record may have one.
    /// A read that fails proves nothing either way, so it is refused, and the slot is inspected again.
    fn lacks(&mut self, key: KeyHash, fits: impl Fn(&Payment) -> bool) -> Result<bool, Refusal> {
        if let Some((payment, _)) = self.pending.get(key) {
            return Ok(!fits(payment));
        }
        let place = self.history.place(key);
        let Some(place) = self.or_halt(place)? else { return Ok(true) };
        let settlement = match self.settlement_at(place) {
            Err(Refusal::Unreadable(_)) => return Ok(false),
            read => read?,
        };
        let payment = Payment::parse(settlement.envelopes[place.offset as usize].clone());
        Ok(payment.is_some_and(|it| !fits(&it)))
    }
}
