//! Keeps a folder that was converted from an earlier format from repeating a payment that it lacks.
//!
//! It may be a backup, and no seal need show that. So it stamps nothing until the log has been read under its
//! own topic. Each payment there whose key it does not know gets a *note* in the history: where that is,
//! under a hash of its key, data and topics. A draft with the same hash is settled by that payment's receipt.
//!
//! Anybody can write to that topic. So a note takes no key, and notes have a bound.

use std::collections::{BTreeSet, HashSet};

use tidelog_core::{Digest, Payment, Position, Receipt, Slot, codec};

use super::conversion::Conversion;
use super::identity::OWN_TOPIC;
use super::index::KeyHash;
use super::seal::NEVER_VALID;
use super::settlement::Settlement;
use super::state::Outbox;
use crate::Refusal;

/// Starts and ends the key of a note. No text in UTF-8 has it, so no application's key does.
const NOTE: u8 = 0xfa;
/// There may be a note for each this many bytes of the disk budget. One takes about a tenth of that.
/// A payment of 250 bytes takes more than all of it, so an original remembers fewer of those than can be noted.
const BUDGET_PER_NOTE: u64 = 512;
/// The label is written for the first of each this many notes.
const COUNT_EVERY_NOTES: u64 = 1024;

impl Outbox {
    /// `None` unless it was converted from an earlier format.
    pub fn conversion(&self) -> Option<Conversion> {
        self.residence.conversion().cloned()
    }

    /// Records that all payments before `next` are noted and synced, and the [`end`](Conversion::end).
    pub fn advance_conversion(&mut self, next: Slot, end: Option<Slot>) -> Result<(), Refusal> {
        let Some(conversion) = self.conversion() else { return Ok(()) };
        let written = self.residence.keep_conversion(Conversion { next, end, ..conversion }, true);
        self.or_halt(written)
    }

    /// Notes those of `payments` that a retry would repeat. They are valid copies under its own topic, in the
    /// log's order. Returns false if the bound has left some out.
    pub fn note(&mut self, payments: &[(Position, Payment)], now: u64) -> Result<bool, Refusal> {
        let Some(mut conversion) = self.conversion() else { return Ok(true) };
        let (mut notes, mut names) = (Vec::new(), HashSet::new());
        for (position, payment) in payments.iter().filter(|(_, it)| has_one_payer(it)) {
            let key = KeyHash::of(payment.key());
            if self.pending.is_stamped(key) || self.is_settled(key)? {
                continue;
            }
            let name = name_of_note(payment);
            if !self.is_settled(KeyHash::of(&name))? && names.insert(name.clone()) {
                let note = Payment::new(NEVER_VALID, &name, [[]; 0], &codec::encode(position));
                notes.push(note.expect("it is small").bytes().clone());
            }
        }
        let room = (self.limits.disk_bytes / BUDGET_PER_NOTE).saturating_sub(conversion.notes);
        let is_whole = notes.len() as u64 <= room;
        notes.truncate(room as usize);
        if !notes.is_empty() {
            let counted = conversion.notes.div_ceil(COUNT_EVERY_NOTES);
            conversion.notes += notes.len() as u64;
            let is_due = conversion.notes.div_ceil(COUNT_EVERY_NOTES) > counted;
            let written = (self.residence.keep_conversion(conversion, is_due))
                .and_then(|()| self.history.push(Settlement::expired(notes), now));
            self.or_halt(written)?;
        }
        Ok(is_whole)
    }

    /// Where the log has payments that the next stamping would repeat. It waits until they are [adopted](Self::adopt).
    pub fn repeated(&mut self) -> Result<Vec<Position>, Refusal> {
        if !self.has_notes() {
            return Ok(Vec::new());
        }
        let drafts = Vec::from_iter(self.pending.next_to_stamp().1.into_iter().cloned());
        drafts.iter().filter_map(|draft| self.position_of(draft).transpose()).collect()
    }

    /// Settles the draft that repeats the payment of `receipt`, which is verified and of a first valid copy.
    pub fn adopt(&mut self, receipt: Receipt, now: u64) -> Result<(), Refusal> {
        self.advance(now)?;
        let Some(payment) = Payment::parse(receipt.transaction.clone()) else { return Ok(()) };
        let key = KeyHash::of(payment.key());
        let is_same = |(draft, _): (&Payment, _)| name_of_note(draft) == name_of_note(&payment);
        if !(self.pending.get(key).is_some_and(is_same) && self.pending.withdraw(key)) {
            return Ok(());
        }
        // At once: if a later stamp of its group reached the disk first, a start would apply that to this draft too.
        let written =
            self.history.push(Settlement::of_receipt(receipt), now).and_then(|()| self.sync());
        self.or_halt(written)
    }

    /// Where the log has a payment with the key, the data and the topics of `draft`, if that was noted.
    pub(super) fn position_of(&mut self, draft: &Payment) -> Result<Option<Position>, Refusal> {
        if !self.has_notes() {
            return Ok(None);
        }
        let place = self.history.place(KeyHash::of(&name_of_note(draft)));
        let Some(place) = self.or_halt(place)? else { return Ok(None) };
        let notes = self.history.read(place.record);
        let notes = notes.map_err(|error| Refusal::Unreadable(error.to_string()))?;
        let note = Payment::parse(notes.envelopes[place.offset as usize].clone());
        Ok(note.and_then(|it| codec::decode(&it.data()).ok()))
    }

    fn has_notes(&self) -> bool {
        self.residence.conversion().is_some_and(|it| it.notes > 0)
    }

    fn is_settled(&mut self, key: KeyHash) -> Result<bool, Refusal> {
        let place = self.history.place(key);
        Ok(self.or_halt(place)?.is_some())
    }
}

/// No gateway pays in two outboxes' names. If both answered with such a payment, the payee would get one for two.
fn has_one_payer(payment: &Payment) -> bool {
    payment.topics().filter(|it| it.starts_with(&[OWN_TOPIC])).count() == 1
}

/// It leaves out the validity, and the topics that a gateway adds, none of which is text.
fn name_of_note(payment: &Payment) -> Vec<u8> {
    let topics = BTreeSet::from_iter(payment.topics().filter_map(|it| str::from_utf8(it).ok()));
    let contents = codec::encode(&(payment.key(), topics, payment.data()));
    [&[NOTE], &Digest::of(&contents).0[..16], &[NOTE]].concat()
}
