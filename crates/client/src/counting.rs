//! Deciding in bounded memory which copies of payments count (rule E3).
//!
//! Whether a copy counts depends on the slots since its validity began. Normally a reader *remembers* the
//! payments that it has met until they expire. If some begin before the slots that it knows, it first *looks
//! back* that far: seconds for an honest payer, and never more than [`Validity::LONGEST`] slots.
//!
//! Liars can make more payments valid at once than any reader has room for. The reader then forgets
//! them all, and judges one *stretch* of the log by reading more:
//!
//! 1. It *collects* the payments of the slots ahead, as far as they fit and are in the log.
//! 2. It looks back, and *strikes* those that have a valid copy before the stretch.
//! 3. It reads the stretch again. Each payment that is left counts at its first valid copy there.
//!
//! After the stretch it is like a reader that starts in the middle. So a flood costs only time, and only while it lasts.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidelog_core::{Deduplicator, Digest, Payment, Slot, ValidCopy, Validity};

use crate::look_back::LookBack;
use crate::source::Source;
use crate::validators::Validators;
use crate::{Error, Read, Reader};

/// Whatever the other readers of its client remember, a reader may have one of this many parts of the limit.
const PARTS: usize = 64;

enum Stage {
    /// All copies from `known_from` on have been noted. A look back goes from its slot up to there.
    Remembering {
        start: Slot,
        known_from: Slot,
        look_back: Option<(Slot, LookBack)>,
    },
    /// The stretch ends before `until` so far, and no validity in it begins before `begins`.
    Collecting {
        until: Slot,
        begins: Slot,
        reader: Reader,
    },
    Striking {
        until: Slot,
        look_back: LookBack,
    },
    /// The payments that are noted have yet to count, before `until`.
    Rereading {
        until: Slot,
    },
}

/// Judges the copies of consecutive slots, in order.
pub(crate) struct Counter {
    stage: Stage,
    noted: Deduplicator,
    /// What all readers of the client have noted, and how much of that was added here.
    total: Arc<AtomicUsize>,
    reported: usize,
}

impl Counter {
    pub fn new(validators: &Validators, start: Slot) -> Self {
        Self {
            stage: Stage::Remembering { start, known_from: start, look_back: None },
            noted: Deduplicator::new(Digest(rand::random())),
            total: validators.remembered.clone(),
            reported: 0,
        }
    }

    /// Reads what it needs to judge the slots from `from` to before `next`, which hold `copies`. It returns
    /// before which of them it now can. Cancelling this loses nothing.
    pub async fn prepare<'a>(
        &mut self,
        source: &Source,
        (from, next): (Slot, Slot),
        copies: impl Iterator<Item = (Slot, &'a Payment)> + Clone,
    ) -> Result<Slot, Error> {
        loop {
            let is_full = self.is_full(source.validators.options.remembered_payments);
            match &mut self.stage {
                Stage::Remembering { .. } if is_full => {
                    *self = Self::new(&source.validators, from);
                    let begins =
                        copies.clone().map(|(slot, it)| collect(&mut self.noted, slot, it));
                    let begins = begins.fold(from, Slot::min);
                    let reader = source.open(next, source.witness, Read::default());
                    self.stage = Stage::Collecting { until: next, begins, reader };
                }
                Stage::Remembering { start, known_from, look_back: look_back @ None } => {
                    let needed = copies.clone().map(|(slot, it)| needed(slot, it)).min();
                    let Some(needed) = needed.filter(|it| it < known_from) else { return Ok(next) };
                    // Each look at least doubles the distance, so that a liar cannot call for thousands.
                    let doubled = known_from.minus(start.0 - known_from.0);
                    let first = needed.min(doubled.max(from.minus(Validity::LONGEST.into())));
                    *look_back = Some((first, LookBack::new(first..*known_from)));
                }
                Stage::Remembering { start, look_back: Some((first, look_back)), .. } => {
                    let Some(copies) = look_back.next(source).await? else {
                        self.stage = Stage::Remembering {
                            start: *start,
                            known_from: *first,
                            look_back: None,
                        };
                        continue;
                    };
                    for copy in copies.iter().filter(|copy| copy.expiry >= from) {
                        self.noted.note(copy);
                    }
                }
                Stage::Collecting { until, begins, reader } => {
                    // A failure only makes the stretch shorter.
                    if !is_full
                        && *until < from.plus(Validity::LONGEST.into())
                        && let Some(Ok(page)) = reader.next().await
                    {
                        for (slot, payment) in source.copies(&page, page.next) {
                            *begins = collect(&mut self.noted, slot, &payment).min(*begins);
                        }
                        *until = page.next;
                    } else {
                        let look_back = LookBack::new(*begins..from);
                        self.stage = Stage::Striking { until: *until, look_back };
                    }
                }
                Stage::Striking { until, look_back } => match look_back.next(source).await? {
                    Some(copies) => copies.iter().for_each(|copy| _ = self.noted.take(copy)),
                    None => self.stage = Stage::Rereading { until: *until },
                },
                Stage::Rereading { until } if from < *until || from == next => {
                    return Ok(next.min(*until));
                }
                Stage::Rereading { .. } => *self = Self::new(&source.validators, from),
            }
        }
    }

    /// Whether the next copy counts, which must be in the slots that were prepared.
    pub fn counts(&mut self, slot: Slot, payment: &Payment) -> bool {
        match self.stage {
            Stage::Rereading { .. } => {
                ValidCopy::of(slot, payment).is_some_and(|copy| self.noted.take(&copy))
            }
            _ => self.noted.counts(slot, payment),
        }
    }

    /// All slots before `next` are judged.
    pub fn passed(&mut self, next: Slot) {
        self.noted.forget_before(next);
        self.report();
    }

    /// Closes the read in progress. The next `prepare` goes on where that was.
    pub fn interrupt(&mut self) {
        match &mut self.stage {
            Stage::Remembering { look_back: Some((_, look_back)), .. }
            | Stage::Striking { look_back, .. } => look_back.interrupt(),
            Stage::Collecting { reader, .. } => reader.interrupt(),
            Stage::Remembering { look_back: None, .. } | Stage::Rereading { .. } => {}
        }
    }

    pub fn remembered(&self) -> usize {
        self.noted.remembered()
    }

    fn is_full(&mut self, most: usize) -> bool {
        self.report();
        self.total.load(Relaxed) > most && self.reported > most / PARTS
    }

    fn report(&mut self) {
        let remembered = self.remembered();
        self.total.fetch_add(remembered, Relaxed);
        self.total.fetch_sub(std::mem::replace(&mut self.reported, remembered), Relaxed);
    }
}

impl Drop for Counter {
    fn drop(&mut self) {
        self.total.fetch_sub(self.reported, Relaxed);
    }
}

/// The first slot that it takes to judge a copy.
fn needed(slot: Slot, payment: &Payment) -> Slot {
    let validity = payment.validity();
    if validity.contains(slot) { validity.first() } else { slot }
}

/// Notes a copy of the stretch, and returns what is [`needed`] for it.
fn collect(noted: &mut Deduplicator, slot: Slot, payment: &Payment) -> Slot {
    noted.counts(slot, payment);
    needed(slot, payment)
}
