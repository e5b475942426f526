//! The outbox as one value: pending payments and the history, within their limits.
//!
//! A key is in exactly one of the two, or unknown. It is forgotten only when the disk budget needs
//! its room, and never before it has been settled for [`Limits::keep`]. If that leaves no room, new
//! payments are refused, because a key that is forgotten early would turn a retry into a second payment.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use tidelog_core::{Digest, Payment, Slot, Validity};
use tidelog_store::Disk;

use super::conversion::Conversion;
use super::history::{self, History};
use super::identity::{Draft, Identity};
use super::index::{self, Index, KeyHash, Place};
use super::label::{Label, Origin};
use super::pending::{Pending, Promise};
use super::seal::Sealer;
use super::settlement::{Outcome, Settlement};
use super::standing::{Residence, Standing};
use super::usage::Limits;
use crate::{Error, Refusal};

/// A start reads the last segment of the history, and its keys are held in memory.
const LARGEST_SEGMENT: u64 = 32 << 20;
/// A small budget has this many segments, so that one is a small part of it.
const SEGMENTS: u64 = 16;
/// How often its progress is written down. A restart loses up to this much of the keys' age.
const NOTE_EVERY_SECONDS: u64 = 10;

/// The answer to a payment.
#[derive(Debug)]
pub enum Answer {
    /// It is pending: since now if it is `new`, or since an earlier request.
    Pending {
        /// Its outcome.
        promise: Promise,
        /// Whether this request added it.
        new: bool,
    },
    /// An earlier request added it, and it is settled.
    Settled(Outcome),
    /// Its key belongs to another payment.
    Conflict,
}

/// What is known of a key.
#[derive(Debug)]
pub enum Known {
    /// Its payment has no outcome yet.
    Pending,
    /// Its payment is at this offset in this settlement.
    Settled(Arc<Settlement>, usize),
}

/// One gateway's payments. See the [module](super).
pub struct Outbox {
    sealer: Sealer,
    pub(super) residence: Residence,
    /// Whether its secret was drawn at this opening, and it has yet to learn where the log ends.
    pub(super) is_unseen: bool,
    /// The time in the last progress that was written.
    noted_at: u64,
    pub(super) limits: Limits,
    /// What its records, the tables of its index and the free room add up to, and when that was measured.
    pub(super) disk_size: u64,
    pub(super) measured_at: u64,
    /// The bytes of those tables.
    pub(super) tables: u64,
    pub(super) pending: Pending,
    pub(super) history: History,
    /// After a failed write, memory and disk may disagree, so nothing more is synced.
    failure: Option<Error>,
}

impl Outbox {
    /// Makes `disk` an empty outbox of `cluster`, unless it is an outbox. Returns whether it did.
    pub fn create(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<bool, Error> {
        Label::create(disk, cluster)
    }

    /// Opens the outbox of `cluster` on `disk`, which is `folder` in the file system.
    pub fn open(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        match Self::open_once(disk.clone(), folder, cluster, limits) {
            // An index that was found damaged is gone by now, and is made anew.
            Err(Error::Index(_)) => Self::open_once(disk, folder, cluster, limits),
            Err(Error::Store(error)) if error.is_for_want_of_room() => {
                Index::free_room(&folder.join(index::FOLDER));
                Self::open_once(disk, folder, cluster, limits)
            }
            opened => opened,
        }
    }

    fn open_once(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        let (mut label, origin) = Label::read(&disk, folder, cluster)?;
        let sealer = label.sealer();
        let segment_bytes = (limits.disk_bytes / SEGMENTS).min(LARGEST_SEGMENT);
        let mut history = History::open(disk.clone(), folder, sealer.identity.name, segment_bytes)?;
        let settled_in = |key| Ok(history.place(key)?.map(|place| place.record.segment));
        let mut pending = Pending::open(disk.clone(), sealer, segment_bytes, settled_in)?;
        if history.end() < pending.progress.history_end {
            return Err(Error::PutBack(history::FOLDER));
        }
        if let Origin::FirstFormat | Origin::SecondFormat = origin {
            let last_paid = history.newest_slot()?;
            // The conversion to the second format read nothing, and a backup may have paid on since.
            let is_second = origin == Origin::SecondFormat && Label::began_in_first_format(&disk)?;
            let from =
                if is_second { history.first_remembered_slot().min(last_paid) } else { last_paid };
            label.conversion = Some(Conversion::reading_from(from));
        }
        if origin != Origin::Present {
            label.write(&disk)?;
        }
        if !pending.has_progress() {
            // The first format dated its records, and time goes on from there. One date that was far
            // ahead must not make all other keys old.
            let today = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            pending.progress.time = history.newest_time().min(today);
            // Otherwise a restart that comes before its first head would wait for the whole log.
            pending.progress.unread = label.conversion.map_or(Slot(0), |it| it.next);
            pending.note_progress()?;
        }
        let noted_at = pending.progress.time;
        history.date_no_later_than(noted_at);
        let residence = Residence::new(disk, folder, label, origin)?;
        let (is_unseen, failure) = (matches!(origin, Origin::New | Origin::FirstFormat), None);
        let mut outbox = Self {
            sealer,
            residence,
            is_unseen,
            noted_at,
            limits,
            disk_size: 0,
            measured_at: 0,
            tables: 0,
            pending,
            history,
            failure,
        };
        outbox.measure_disk();
        Ok(outbox)
    }

    /// What makes the drafts for this outbox.
    pub fn identity(&self) -> Identity {
        self.sealer.identity
    }

    /// What recognises its seals.
    pub fn sealer(&self) -> Sealer {
        self.sealer
    }

    /// Its own time in seconds, which is no date. Each `now` below must be what this was at the
    /// opening, plus the seconds since.
    pub fn time(&self) -> u64 {
        self.pending.progress.time
    }

    /// Lets its keys age.
    pub fn advance(&mut self, now: u64) -> Result<(), Refusal> {
        self.pending.progress.time = now;
        if now < self.noted_at.saturating_add(NOTE_EVERY_SECONDS) {
            return Ok(());
        }
        self.noted_at = now;
        let noted = self.pending.note_progress();
        self.or_halt(noted)
    }

    /// Answers each of `drafts`, and adds those with new keys. After a refusal none was added.
    pub fn accept(&mut self, drafts: &[Draft], now: u64) -> Result<Vec<Answer>, Refusal> {
        self.advance(now)?;
        let keys: Vec<_> = drafts.iter().map(|draft| KeyHash::of(draft.0.key())).collect();
        let (mut settled, mut new, mut new_keys) = (Vec::new(), Vec::new(), HashSet::new());
        for (key, draft) in keys.iter().zip(drafts) {
            let known = self.find(*key)?;
            if known.is_none() && new_keys.insert(*key) {
                // A request that waits comes again and again, so its other keys are not looked up for nothing.
                if self.pending.weight() >= self.limits.pending_bytes {
                    return Err(Refusal::Busy);
                }
                new.push((*key, draft.clone()));
            }
            settled.push(match known {
                Some(Known::Settled(settlement, offset)) => {
                    let earlier = Payment::parse(settlement.envelopes[offset].clone());
                    let repeats = earlier.is_some_and(|earlier| draft.repeats(&earlier));
                    Some(if repeats {
                        Answer::Settled(settlement.outcome(offset))
                    } else {
                        Answer::Conflict
                    })
                }
                // It is pending with outer spaces, maybe in several ways. Which one answers is not yet known.
                Some(Known::Pending) if self.pending.get(*key).is_none() => {
                    return Err(Refusal::Busy);
                }
                _ => None,
            });
        }
        if !new.is_empty() {
            self.make_room(&new)?;
        }
        let written = self.pending.accept(new);
        self.or_halt(written)?;
        let answer = |((key, draft), settled): ((KeyHash, &Draft), Option<Answer>)| {
            settled.unwrap_or_else(|| match self.pending.get(key) {
                Some((earlier, promise)) if draft.repeats(earlier) => {
                    Answer::Pending { promise: promise.clone(), new: new_keys.remove(&key) }
                }
                _ => Answer::Conflict,
            })
        };
        Ok(keys.into_iter().zip(drafts).zip(settled).map(answer).collect())
    }

    /// Whether [`accept`](Self::accept) would add any of `drafts`.
    pub fn has_new_key(&mut self, drafts: &[Draft]) -> Result<bool, Refusal> {
        for draft in drafts {
            if self.find(KeyHash::of(draft.0.key()))?.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// What has become of the payment with `key`, if there is one. If there is none, one that an earlier
    /// version took under `key` with outer white space stands for it, here and in [`accept`](Self::accept).
    pub fn status(&mut self, key: &str) -> Result<Option<Known>, Refusal> {
        self.find(KeyHash::of(key.as_bytes()))
    }

    fn find(&mut self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        let standing = self.residence.standing();
        if self.pending.get(key).is_some() {
            return match standing {
                // This folder will never send it, and another may have.
                Standing::Outdated(slot) if !self.pending.is_stamped(key) => {
                    Err(Refusal::Outdated(slot))
                }
                Standing::Suspect(slot) if !self.pending.is_stamped(key) => {
                    Err(Refusal::Suspect(slot))
                }
                _ => Ok(Some(Known::Pending)),
            };
        }
        let mut place = self.history.place(key);
        if let Ok(None) = place {
            if let Some(padded) = self.pending.padded(key) {
                return self.find(padded);
            }
            place = self.history.place_of_padded(key);
        }
        let Some(place) = self.or_halt(place)? else {
            return standing.doubt().map_or(Ok(None), Err);
        };
        Ok(Some(Known::Settled(self.settlement_at(place)?, place.offset as usize)))
    }

    /// It never halts the outbox, since one bad record must not stop the answers about all others.
    pub(super) fn settlement_at(&mut self, place: Place) -> Result<Arc<Settlement>, Refusal> {
        self.history.read(place.record).map_err(|error| match error {
            // Only bytes that were read can show damage.
            Error::Store(tidelog_store::Error::Disk { .. }) => {
                Refusal::ReadFailed(error.to_string())
            }
            _ => Refusal::Unreadable(error.to_string()),
        })
    }

    /// Gives the oldest payments without a validity this one, and returns them for sending.
    /// If none has room for their seal, that comes last, in an envelope that is settled like theirs.
    pub fn stamp(&mut self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        if self.residence.standing() != Standing::AtHome {
            return Ok(Vec::new());
        }
        let stamped = self.pending.stamp(validity, self.history.end().0);
        self.or_halt(stamped)
    }

    /// All payments that [`stamp`](Self::stamp) has ever returned, and that have no settlement.
    pub fn unsettled(&self) -> Vec<Payment> {
        self.pending.stamped()
    }

    /// Records the outcome of some of those. A second word on one of them halts the outbox.
    ///
    /// If the disk has no room for it they stay pending, and it can be offered again: after [`Refusal::Full`]
    /// once keys are old enough to forget, and after [`Refusal::Busy`] once more payments are stamped.
    pub fn settle(&mut self, settlement: Settlement, now: u64) -> Result<(), Refusal> {
        self.advance(now)?;
        self.make_room_to_settle(&settlement)?;
        let is_first = settlement.envelopes.iter().all(|it| self.pending.begin_settling(it));
        let written =
            if is_first { self.history.push(settlement, now) } else { Err(Error::Unasked) };
        self.or_halt(written)
    }

    /// Makes all that was done durable. After an error the outbox must be dropped and opened again,
    /// and all that it has returned since the last sync is void.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.history.sync(|key, outcome, segment| self.pending.finish(key, outcome, segment))?;
        self.pending.progress.history_end = self.history.end();
        self.pending.sync()?;
        if self.measured_at != self.time() {
            self.measure_disk();
        }
        Ok(())
    }

    /// Whether the next sync is bound to fail. Nothing else may be called then.
    pub fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    pub(super) fn or_halt<T>(&mut self, result: Result<T, Error>) -> Result<T, Refusal> {
        result.map_err(|error| Refusal::Halted(self.failure.insert(error).to_string()))
    }
}
