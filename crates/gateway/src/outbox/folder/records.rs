//! A folder's outbox as one value: pending payments and the history, within their limits.
//!
//! A key is in exactly one of the two, or unknown. It is forgotten only when the disk budget needs
//! its room, and never before it has been settled for [`Limits::keep`]. If that leaves no room, new
//! payments are refused, because a key that is forgotten early would turn a retry into a second payment.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Payment, Slot, Validity};
use tidelog_store::Disk;

use super::history::History;
use super::keys::Entry;
use super::label::Label;
use super::pending::Pending;
use super::progress::Progress;
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::{Draft, Identity, Seal};
use crate::outbox::interface::{Answer, Known, Settled};
use crate::outbox::settlement::{Outcome, Settlement};
use crate::outbox::usage::{Limits, Room, Usage};
use crate::{Error, Refusal};

/// A start reads the last segment of the history, and its keys are held in memory.
const LARGEST_SEGMENT: u64 = 32 << 20;
/// A small budget has this many segments, so that one is a small part of it.
const SEGMENTS: u64 = 16;
/// An idle outbox writes down the time this often, so that its keys grow old across restarts.
const NOTE_TIME_SECONDS: u64 = 60;

/// One gateway's payments. See the [module](super).
pub struct Records {
    disk: Arc<dyn Disk>,
    label: Label,
    limits: Limits,
    pending: Pending,
    history: History,
    /// As it was at the opening, and as it is now.
    opened: Progress,
    progress: Progress,
    /// What the seals of this opening carry, and when the latest was made.
    run: u64,
    sealed_at: Option<u64>,
    /// After a failed write, memory and disk may disagree, so nothing more is synced.
    failure: Option<Error>,
}

impl Records {
    /// Makes an empty outbox of `cluster` on `disk`, unless that has one. Returns whether it did.
    pub fn create(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<bool, Error> {
        Label::create(disk, cluster)
    }

    /// Opens the outbox of `cluster` on `disk`, with its index in the folder `index`.
    pub fn open(
        disk: Arc<dyn Disk>,
        index: &Path,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        let label = Label::read(&disk, cluster)?;
        match Self::read(disk.clone(), index, label, limits) {
            // An index that fails has deleted itself, and is made anew.
            Err(Error::Index(_)) => Self::read(disk, index, label, limits),
            opened => opened,
        }
    }

    fn read(
        disk: Arc<dyn Disk>,
        index: &Path,
        label: Label,
        limits: Limits,
    ) -> Result<Self, Error> {
        let segment_bytes = (limits.disk_bytes / SEGMENTS).min(LARGEST_SEGMENT);
        let mut history = History::open(disk.clone(), index, label.identity.name, segment_bytes)?;
        let (mut progress, is_settled) = (history.progress(), |key| history.has(key));
        let pending =
            Pending::open(disk.clone(), label.identity, segment_bytes, &mut progress, is_settled)?;
        let mut records = Self {
            disk,
            label,
            limits,
            pending,
            history,
            opened: progress,
            progress,
            run: rand::random(),
            sealed_at: None,
            failure: None,
        };
        records.set_uptime(Duration::ZERO);
        Ok(records)
    }

    /// What makes the drafts for this outbox.
    pub fn identity(&self) -> Identity {
        self.label.identity
    }

    /// Says how long it has been open. This is the only clock that it has.
    pub fn set_uptime(&mut self, uptime: Duration) {
        let now = self.opened.time + uptime.as_secs();
        self.progress.time = now;
        self.history.release_before(now.saturating_sub(self.limits.keep.as_secs()));
    }

    /// Answers each of `drafts`, and adds those with new keys. After a refusal none was added.
    pub fn accept(&mut self, drafts: &[Draft]) -> Result<Vec<Answer>, Refusal> {
        let (mut settled, mut new, mut new_keys) = (Vec::new(), Vec::new(), HashSet::new());
        for draft in drafts {
            let is_pending = self.pending.get(draft.key).is_some();
            let entry = if is_pending { None } else { self.settled(draft.key)? };
            if !is_pending && entry.is_none() && new_keys.insert(draft.key) {
                new.push(draft.clone());
            }
            settled.push(entry);
        }
        if !new.is_empty() && self.pending.weight() >= self.limits.pending_bytes {
            return Err(Refusal::Busy);
        }
        if !new.is_empty() && self.usage().room(self.limits) == Room::Full {
            return Err(Refusal::Full);
        }
        let written = self.pending.accept(new, self.progress);
        self.or_halt(written)?;
        let answer = |(draft, settled): (&Draft, Option<Entry>)| {
            let repeats = |earlier| draft.fingerprint.repeats(&earlier);
            match (settled, self.pending.get(draft.key)) {
                (Some(entry), _) if repeats(entry.fingerprint) => Answer::Settled(entry.outcome),
                (None, Some((earlier, promise))) if repeats(earlier) => {
                    Answer::Pending { promise, new: new_keys.remove(&draft.key) }
                }
                _ => Answer::Conflict,
            }
        };
        Ok(drafts.iter().zip(settled).map(answer).collect())
    }

    /// What has become of the payment with `key`, if there is one.
    pub fn status(&mut self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        if self.pending.get(key).is_some() {
            return Ok(Some(Known::Pending));
        }
        Ok(self.settled(key)?.map(|entry| {
            let Entry { outcome, fingerprint, .. } = entry;
            let settlement = self.history.settlement(&entry).map(Arc::new);
            Known::Settled(Settled { outcome, fingerprint, settlement })
        }))
    }

    fn settled(&mut self, key: KeyHash) -> Result<Option<Entry>, Refusal> {
        let found = self.history.find(key);
        self.or_halt(found)?.transpose()
    }

    /// Whether [`stamp`](Self::stamp) would return something.
    pub fn has_unstamped(&self) -> bool {
        self.pending.has_unstamped()
    }

    /// Gives the oldest payments without a validity this one, and returns them for sending.
    pub fn stamp(&mut self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        // Each seal is a topic that validators must index, so a busy gateway makes only one a second.
        let now = Some(self.progress.time);
        let is_due = self.sealed_at != now || !self.pending.has_stamped();
        let seal = (is_due && self.has_unstamped()).then(|| {
            (self.sealed_at, self.progress.serial) = (now, self.progress.serial + 1);
            Seal { serial: self.progress.serial, run: self.run }
        });
        self.progress.slot = self.progress.slot.max(validity.first().minus(1));
        let stamped = self.pending.stamp(validity, seal, self.progress);
        self.or_halt(stamped)
    }

    /// All payments that [`stamp`](Self::stamp) has ever returned, and that have no settlement.
    pub fn unsettled(&self) -> Vec<Payment> {
        self.pending.stamped()
    }

    /// Records the outcome of some of those. A second word on one of them halts the outbox.
    pub fn settle(&mut self, settlement: Settlement) -> Result<(), Refusal> {
        if !settlement.payments().all(|payment| self.pending.begin_settling(&payment)) {
            return self.or_halt(Err(Error::Unasked));
        }
        if let Outcome::Saved(position) = settlement.outcome(0) {
            self.progress.slot = self.progress.slot.max(position.slot);
        }
        let written = self.history.push(Some(settlement), self.progress);
        self.or_halt(written)
    }

    /// The latest slot that it knew of when it was opened. Whatever a later state of this folder has
    /// sent is in the log after that.
    pub fn last_known_slot(&self) -> Slot {
        self.opened.slot
    }

    /// Whether this folder has made `seal`, which is in the log at `slot`. If not, it halts for good.
    pub fn owns(&mut self, seal: Seal, slot: Slot) -> bool {
        let owns = seal.run == self.run || seal.serial <= self.opened.serial;
        if !owns {
            // If that cannot be written, the next start looks at the log again.
            let _ = self.label.disown(&self.disk, slot);
            self.failure = Some(Error::OldOrCopied(slot));
        }
        owns
    }

    /// Makes all that was done durable. After an error the outbox must be dropped and opened again,
    /// and all that it has returned since the last sync is void.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.failure.take().map_or(Ok(()), Err)?;
        if self.progress.time >= self.history.progress().time + NOTE_TIME_SECONDS {
            self.history.push(None, self.progress)?;
        }
        self.history.sync(|key, outcome| self.pending.finish(key, outcome))?;
        self.pending.sync(self.progress)?;
        while self.usage().disk_bytes > self.limits.disk_bytes && self.history.shrink()? {}
        Ok(())
    }

    /// How much it holds.
    pub fn usage(&self) -> Usage {
        let age = |time| Duration::from_secs(self.progress.time.saturating_sub(time));
        Usage {
            pending: self.pending.count(),
            pending_bytes: self.pending.weight(),
            oldest_pending: self.pending.oldest_time().map_or(Duration::ZERO, age),
            disk_bytes: self.pending.bytes() + self.history.bytes(),
            needed_bytes: self.pending.bytes() + self.history.needed_bytes(),
        }
    }

    /// Whether the next sync is bound to fail. Nothing else may be called then.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    fn or_halt<T>(&mut self, result: Result<T, Error>) -> Result<T, Refusal> {
        result.map_err(|error| Refusal::Halted(self.failure.insert(error).to_string()))
    }
}
