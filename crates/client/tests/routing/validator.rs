//! A make-believe validator: a pending queue that drains at the rate of its lane.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use tidelog_api::Window;

pub const STEP_MS: u64 = 10;
pub const TRANSACTION_BYTES: u64 = 250;
const WINDOW_EVERY_MS: u64 = 250;
const LONGEST_WAIT_MS: u64 = 1000;

/// What a validator does with the transactions that it is sent.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Manner {
    #[default]
    Honest,
    /// Its streams break, and none opens.
    Dead,
    /// It says nothing, and carries on later where it stopped.
    Frozen,
    /// It sends windows, and answers nothing.
    Drops,
    /// It accepts everything at once, and delivers nothing.
    Swallows,
    /// It accepts everything at once, and delivers one transaction a second.
    Trickles,
    Refuses,
}

/// What a validator says to a gateway.
pub enum Answer {
    Window(Window),
    Refused(Range<u64>),
    Accepted(Range<u64>),
    Saved(Range<u64>),
}

/// Some transactions of a gateway, and a time.
type Entry = (u64, usize, Range<u64>);

#[derive(Clone, Default)]
pub struct Validator {
    pub manner: Manner,
    /// From acceptance to the receipt.
    pub delay_ms: u64,
    pub per_second: u64,
    /// Told in place of its true window.
    pub claim: Option<Window>,
    /// The gateways that have a stream to it.
    pub streams: BTreeSet<usize>,
    pub streams_opened: usize,
    pub received: u64,
    pub refused: u64,
    /// Each with the time of its arrival.
    queue: VecDeque<Entry>,
    /// Each with the time of its acceptance.
    ordering: VecDeque<Entry>,
    greeted: BTreeSet<usize>,
}

impl Validator {
    pub fn new() -> Self {
        Self { delay_ms: 800, per_second: 40_000, ..Self::default() }
    }

    pub fn hang_up(&mut self, gateway: usize) {
        self.streams.remove(&gateway);
        self.greeted.remove(&gateway);
        self.queue.retain(|entry| entry.1 != gateway);
        self.ordering.retain(|entry| entry.1 != gateway);
    }

    pub fn receive(&mut self, ms: u64, gateway: usize, numbers: Range<u64>) {
        self.received += numbers.end - numbers.start;
        if self.streams.contains(&gateway) && self.manner != Manner::Drops {
            self.queue.push_back((ms, gateway, numbers));
        }
    }

    /// What it says in this step, and to whom. While the log is `stalled`, it saves nothing.
    pub fn step(&mut self, ms: u64, stalled: bool) -> Vec<(usize, Answer)> {
        let mut answers = Vec::new();
        if self.manner == Manner::Frozen {
            return answers;
        }
        let window = self.claim.unwrap_or_else(|| self.window());
        for gateway in &self.streams {
            if self.greeted.insert(*gateway) || ms.is_multiple_of(WINDOW_EVERY_MS) {
                answers.push((*gateway, Answer::Window(window)));
            }
        }
        let lies = matches!(self.manner, Manner::Swallows | Manner::Trickles);
        let refuses = self.manner == Manner::Refuses;
        while let Some((_, gateway, numbers)) = self.shed(ms, refuses) {
            self.refused += numbers.end - numbers.start;
            answers.push((gateway, Answer::Refused(numbers)));
        }
        let sealed = if lies { u64::MAX } else { self.per_second * STEP_MS / 1000 };
        for (_, gateway, numbers) in take(&mut self.queue, sealed, ms) {
            answers.push((gateway, Answer::Accepted(numbers.clone())));
            if self.manner != Manner::Swallows {
                self.ordering.push_back((ms, gateway, numbers));
            }
        }
        let most = match self.manner {
            _ if stalled => 0,
            Manner::Trickles => ms.is_multiple_of(1000).into(),
            _ => u64::MAX,
        };
        let saved = take(&mut self.ordering, most, ms.saturating_sub(self.delay_ms));
        answers.extend(saved.into_iter().map(|(_, to, numbers)| (to, Answer::Saved(numbers))));
        answers
    }

    fn queued(&self) -> u64 {
        self.queue.iter().map(|(.., numbers)| numbers.end - numbers.start).sum()
    }

    /// Takes back what has waited too long, or is far beyond the limit.
    fn shed(&mut self, ms: u64, all: bool) -> Option<Entry> {
        let overflows = self.claim.is_none() && self.queued() > self.per_second;
        let stale = self.queue.pop_front_if(|(arrived, ..)| ms - *arrived > LONGEST_WAIT_MS);
        stale.or_else(|| self.queue.pop_back_if(|_| all || overflows))
    }

    fn window(&self) -> Window {
        let limit = self.per_second * TRANSACTION_BYTES / 2;
        let busy: BTreeSet<_> = self.queue.iter().map(|entry| entry.1).collect();
        let shares = busy.len().max(1) as u64;
        let unused = (limit / 2).saturating_sub(self.queued() * TRANSACTION_BYTES);
        Window {
            bytes: limit * 3 / 4 / shares,
            spare_bytes: unused / shares,
            link_bytes_per_s: 5 * limit,
        }
    }
}

/// Removes up to `count` transactions from the front, of those whose time is at most `until`.
fn take(entries: &mut VecDeque<Entry>, mut count: u64, until: u64) -> Vec<Entry> {
    let mut taken = Vec::new();
    while let Some((at, gateway, numbers)) = entries.pop_front_if(|it| count > 0 && it.0 <= until) {
        let end = numbers.end.min(numbers.start.saturating_add(count));
        count -= end - numbers.start;
        taken.push((at, gateway, numbers.start..end));
        if end < numbers.end {
            entries.push_front((at, gateway, end..numbers.end));
        }
    }
    taken
}
