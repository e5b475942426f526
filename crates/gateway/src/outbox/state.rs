//! The outbox as one value: pending payments and the history, within their limits.
//!
//! A key is in exactly one of the two, or unknown. It is forgotten only when the disk budget needs
//! its room, and never before it has been settled for [`Limits::keep`]. If that leaves no room, new
//! payments are refused, because a key that is forgotten early would turn a retry into a second payment.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Digest, Payment, Validity};
use tidelog_store::Disk;

use super::history::History;
use super::identity::{Draft, Identity};
use super::index::KeyHash;
use super::label::Label;
use super::pending::{Pending, Promise};
use super::settlement::{Outcome, Settlement};
use crate::{Error, Refusal};

/// A start reads the last segment of the history, and its keys are held in memory.
const LARGEST_SEGMENT: u64 = 32 << 20;
/// A small budget has this many segments, so that one is a small part of it.
const SEGMENTS: u64 = 16;

/// How much an outbox may hold.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Memory for pending payments. It can be passed by one request.
    pub pending_bytes: u64,
    /// Disk for all records. It can be passed by the settlements of what is pending.
    pub disk_bytes: u64,
    /// How long a key is remembered at the least, from when its payment was settled.
    pub keep: Duration,
}

/// How much it holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// Pending payments.
    pub pending: usize,
    /// Their memory.
    pub pending_bytes: u64,
    /// Whether some of them wait to be stamped.
    pub has_unstamped: bool,
    /// The records on the disk.
    pub disk_bytes: u64,
    /// When the keys that will be forgotten next were settled, in seconds since 1970.
    pub oldest_time: Option<u64>,
}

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
    identity: Identity,
    limits: Limits,
    pending: Pending,
    history: History,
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
            opened => opened,
        }
    }

    fn open_once(
        disk: Arc<dyn Disk>,
        folder: &Path,
        cluster: Digest,
        limits: Limits,
    ) -> Result<Self, Error> {
        let identity = Label::read(&disk, cluster)?.identity;
        let segment_bytes = (limits.disk_bytes / SEGMENTS).min(LARGEST_SEGMENT);
        let mut history = History::open(disk.clone(), folder, identity.name, segment_bytes)?;
        let pending = Pending::open(disk, segment_bytes, |key| Ok(history.place(key)?.is_some()))?;
        Ok(Self { identity, limits, pending, history, failure: None })
    }

    /// What makes the drafts for this outbox.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// Answers each of `drafts`, and adds those with new keys. After a refusal none was added.
    /// Here and below, `now` is in seconds since 1970.
    pub fn accept(&mut self, drafts: &[Draft], now: u64) -> Result<Vec<Answer>, Refusal> {
        let keys: Vec<_> = drafts.iter().map(|draft| KeyHash::of(draft.0.key())).collect();
        let (mut settled, mut new, mut new_keys) = (Vec::new(), Vec::new(), HashSet::new());
        for (key, draft) in keys.iter().zip(drafts) {
            let known = self.find(*key)?;
            if known.is_none() && new_keys.insert(*key) {
                if new.is_empty() {
                    self.make_room(now)?;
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
                _ => None,
            });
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

    fn make_room(&mut self, now: u64) -> Result<(), Refusal> {
        if self.pending.weight() >= self.limits.pending_bytes {
            return Err(Refusal::Busy);
        }
        let keep = self.limits.keep.as_secs();
        while self.usage().disk_bytes >= self.limits.disk_bytes {
            if self.history.oldest_time().is_none_or(|time| now < time.saturating_add(keep)) {
                return Err(Refusal::Full);
            }
            let forgotten = self.history.forget_oldest();
            self.or_halt(forgotten)?;
        }
        Ok(())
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

    /// What has become of the payment with `key`, if there is one.
    pub fn status(&mut self, key: &str) -> Result<Option<Known>, Refusal> {
        self.find(KeyHash::of(key.as_bytes()))
    }

    fn find(&mut self, key: KeyHash) -> Result<Option<Known>, Refusal> {
        if self.pending.get(key).is_some() {
            return Ok(Some(Known::Pending));
        }
        let place = self.history.place(key);
        let Some(place) = self.or_halt(place)? else { return Ok(None) };
        // One bad record must not stop the answers about all others.
        let settlement = self.history.read(place.record);
        let settlement = settlement.map_err(|error| Refusal::Unreadable(error.to_string()))?;
        Ok(Some(Known::Settled(settlement, place.offset as usize)))
    }

    /// Gives the oldest payments without a validity this one, and returns them for sending.
    pub fn stamp(&mut self, validity: Validity) -> Result<Vec<Payment>, Refusal> {
        let stamped = self.pending.stamp(validity);
        self.or_halt(stamped)
    }

    /// All payments that [`stamp`](Self::stamp) has ever returned, and that have no settlement.
    pub fn unsettled(&self) -> Vec<Payment> {
        self.pending.stamped()
    }

    /// Records the outcome of some of those. A second word on one of them halts the outbox.
    pub fn settle(&mut self, settlement: Settlement, now: u64) -> Result<(), Refusal> {
        let is_first = settlement.envelopes.iter().all(|it| self.pending.begin_settling(it));
        let written =
            if is_first { self.history.push(settlement, now) } else { Err(Error::Unasked) };
        self.or_halt(written)
    }

    /// Makes all that was done durable. After an error the outbox must be dropped and opened again,
    /// and all that it has returned since the last sync is void.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.history.sync(|key, settlement, offset| {
            self.pending.finish(key, settlement.outcome(offset));
        })?;
        self.pending.sync()
    }

    /// How much it holds.
    pub fn usage(&self) -> Usage {
        Usage {
            pending: self.pending.count(),
            pending_bytes: self.pending.weight(),
            has_unstamped: self.pending.has_unstamped(),
            disk_bytes: self.pending.bytes() + self.history.bytes(),
            oldest_time: self.history.oldest_time(),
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
