//! Deciding in bounded memory which copies of payments count (rule E3).
//!
//! Whether a copy counts depends on the slots since its validity began. Normally a reader *remembers* the
//! payments that it has met until they expire. If some begin before the slots that it knows, it first *looks
//! back* that far: seconds for an honest payer, and never more than [`Validity::LONGEST`] slots. The module `known`
//! decides what to read for that, `look_back` reads it, and [`Memo`]s save a reader from reading it twice.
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

use tidelog_core::{Deduplicator, Digest, Payment, Slot, Validity};

use crate::known::{Known, needed};
use crate::look_back::{Found, LookBack};
use crate::source::Source;
use crate::{Error, Memo, Read, Reader};

/// Whatever the other readers of its client remember, a reader may have one of this many parts of the limit.
const PARTS: usize = 64;

enum Stage {
    /// All copies that are `known` have been noted. A look back adds to those.
    Remembering {
        known: Known,
        look_back: Option<Box<LookBack>>,
    },
    /// The stretch ends before `until` so far, and no validity in it begins before `begins`.
    Collecting {
        until: Slot,
        begins: Slot,
        reader: Reader,
    },
    Striking {
        until: Slot,
        reader: Reader,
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
    pub fn new(source: &Source, start: Slot) -> Self {
        Self {
            stage: Stage::Remembering { known: Known::new(start), look_back: None },
            noted: Deduplicator::new(Digest(rand::random())),
            total: source.validators.remembered.clone(),
            reported: 0,
        }
    }

    /// Notes the payments of `memo` that are valid at `from` or later, if it ends where the known slots begin.
    pub fn recall(&mut self, source: &Source, from: Slot, memo: &Memo) {
        let is_full = self.is_full(source.validators.options.remembered_payments / 2);
        if let Stage::Remembering { known, look_back: None } = &mut self.stage
            && !is_full
            && known.extend(&memo.slots)
        {
            note(&mut self.noted, memo, from);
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
                    *self = Self::new(source, from);
                    let begins =
                        copies.clone().map(|(slot, it)| collect(&mut self.noted, slot, it));
                    let begins = begins.fold(from, Slot::min);
                    let reader = source.open(next, source.witness, Read::default());
                    self.stage = Stage::Collecting { until: next, begins, reader };
                }
                Stage::Remembering { known, look_back: look_back @ None } => {
                    let Some(look) = known.plan(from, copies.clone()) else { return Ok(next) };
                    *look_back = Some(Box::new(LookBack::new(source, look)));
                }
                Stage::Remembering { known, look_back } => {
                    let it = look_back.as_mut().expect("the arm above has the other case");
                    match it.next(source, from).await? {
                        Found::Memo(memo) => note(&mut self.noted, &memo, from),
                        Found::Page(page, end) => {
                            let copies = source.copies(&page, end);
                            for (slot, it) in copies.filter(|(_, it)| it.validity().expiry >= from)
                            {
                                self.noted.counts(slot, &it);
                            }
                        }
                        Found::End => known.add(&look_back.take().expect("it is there").look),
                    }
                    let most = source.validators.options.look_back_bytes;
                    look_back.take_if(|it| known.breaks_off(&it.look, most));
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
                        let reader = source.look_back(*begins..from, None);
                        self.stage = Stage::Striking { until: *until, reader };
                    }
                }
                Stage::Striking { until, reader } => match reader.next().await.transpose()? {
                    Some(page) => {
                        for (slot, payment) in source.copies(&page, from) {
                            self.noted.take(slot, &payment);
                        }
                    }
                    None => self.stage = Stage::Rereading { until: *until },
                },
                Stage::Rereading { until } if from < *until || from == next => {
                    return Ok(next.min(*until));
                }
                Stage::Rereading { .. } => *self = Self::new(source, from),
            }
        }
    }

    /// Whether the next copy counts, which must be in the slots that were prepared.
    pub fn counts(&mut self, slot: Slot, payment: &Payment) -> bool {
        match self.stage {
            Stage::Rereading { .. } => self.noted.take(slot, payment),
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
            Stage::Remembering { look_back: Some(it), .. } => it.interrupt(),
            Stage::Collecting { reader, .. } | Stage::Striking { reader, .. } => reader.interrupt(),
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

/// Notes the payments of `memo` that are valid at `from` or later.
fn note(noted: &mut Deduplicator, memo: &Memo, from: Slot) {
    let valid = memo.payments().filter(|(_, expiry)| *expiry >= from);
    valid.for_each(|(id, expiry)| noted.note(id, expiry));
}

/// Notes a copy of the stretch, and returns what is [`needed`] for it.
fn collect(noted: &mut Deduplicator, slot: Slot, payment: &Payment) -> Slot {
    noted.counts(slot, payment);
    needed(slot, payment)
}
