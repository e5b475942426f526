//! Filling the gaps that a fast-forward, or damage, left among the blocks (rule R7).
//!
//! Blocks are fetched backwards from an *anchor*, a block whose hash is known, and checked along
//! their chain. The block after a gap anchors its end. Retrieval needs its start, though, so in a
//! long gap the anchor is a block near the start whose hash f + 1 peers agree on.
//!
//! Each answer names the anchor of the next, so one search brings only an answer a round trip. A
//! few searches therefore work side by side, each on a *stretch* of its own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Thresholds, ValidatorId};

use super::intervals::Intervals;
use super::requests::Check;
use super::step::{Step, Storage, Task};
use super::ticket::Ticket;
use crate::timer::Timer;
use crate::wire::abridged::complete;
use crate::wire::retrieval::Answer;

/// A long gap is filled this many blocks at a time, divided by n. That is a few megabytes.
const STRIDE: u64 = 16_384;
/// How many stretches are filled at once.
pub const STRETCHES: usize = 4;

#[derive(Clone, Copy)]
struct Anchor {
    /// The start of the gap.
    first: BlockNumber,
    last: BlockNumber,
    hash: Digest,
}

enum State {
    /// No gap is known that is not being filled.
    Whole,
    /// Storage is asked for a gap at this time. Until then it keeps the stretch that it had, if any.
    Looking(Duration, Option<Range<BlockNumber>>),
    /// Peers are asked for the hash of `last`. If they fail to agree, the gap's `end` serves.
    Polling {
        last: BlockNumber,
        end: Anchor,
        hashes: BTreeMap<ValidatorId, Digest>,
        until: Duration,
    },
    Fetching(Anchor),
    /// This [`Task::Backfill`] has the newest blocks of this stretch.
    Storing(Ticket, Range<BlockNumber>),
}

/// The searches, which keep out of each other's way.
pub struct Backfills(pub [Backfill; STRETCHES]);

impl Backfills {
    pub fn new(thresholds: Thresholds, intervals: Intervals) -> Self {
        Self(std::array::from_fn(|_| Backfill::new(thresholds, intervals)))
    }

    /// There may be a new gap.
    pub fn look(&mut self) {
        self.0.iter_mut().for_each(Backfill::look);
    }

    /// Polls the search at this `place`. Only the first takes a new stretch unless it `may_widen`.
    /// See [`Backfill::poll`].
    pub fn poll(
        &mut self,
        (place, may_widen): (usize, bool),
        storage: &dyn Storage,
        timer: &mut Timer,
    ) -> Option<BlockNumber> {
        let search = &mut self.0[place];
        if place > 0 && !may_widen && matches!(search.state, State::Looking(..)) {
            search.state = State::Whole;
        }
        let others = self.0.iter().enumerate().filter(|(it, _)| *it != place);
        let mut taken = Vec::from_iter(others.filter_map(|(_, it)| it.stretch()));
        taken.sort_by_key(|it| it.start);
        self.0[place].poll(storage, &taken, timer)
    }

    /// The place of the search that has asked for the blocks up to `last`.
    pub fn place_of(&self, last: BlockNumber) -> Option<usize> {
        self.0.iter().position(|it| it.wanted().is_some_and(|(_, newest)| newest == last))
    }
}

/// The search for one stretch at a time.
pub struct Backfill {
    thresholds: Thresholds,
    intervals: Intervals,
    state: State,
}

impl Backfill {
    pub fn new(thresholds: Thresholds, intervals: Intervals) -> Self {
        Self { thresholds, intervals, state: State::Looking(Duration::ZERO, None) }
    }

    /// There may be a new gap.
    pub fn look(&mut self) {
        if matches!(self.state, State::Whole) {
            self.state = State::Looking(Duration::ZERO, None);
        }
    }

    /// The oldest and the newest of the blocks that it can check now.
    pub fn wanted(&self) -> Option<(BlockNumber, BlockNumber)> {
        let State::Fetching(anchor) = self.state else { return None };
        Some((anchor.first, anchor.last))
    }

    fn stretch(&self) -> Option<Range<BlockNumber>> {
        match &self.state {
            State::Whole => None,
            State::Looking(_, stretch) => stretch.clone(),
            State::Polling { last, end, .. } => Some(end.first..last.next()),
            State::Fetching(anchor) => Some(anchor.first..anchor.last.next()),
            State::Storing(_, stretch) => Some(stretch.clone()),
        }
    }

    /// No peer had those blocks. It starts again after a pause.
    pub fn retry_later(&mut self, timer: &mut Timer) {
        let at = timer.now + self.intervals.backfill_retry;
        timer.reached(at);
        self.state = State::Looking(at, self.stretch());
    }

    /// The task with this `ticket` has `stored` its blocks, or has failed to.
    pub fn stored(&mut self, now: Duration, ticket: &Ticket, stored: bool) {
        if matches!(&self.state, State::Storing(of, _) if of == ticket) {
            let pause = if stored { Duration::ZERO } else { self.intervals.backfill_retry };
            self.state = State::Looking(now + pause, self.stretch());
        }
    }

    /// Counts `peer`'s answer about the hash of block `number`. One of f + 1 that agree is honest.
    pub fn handle_hash(&mut self, peer: ValidatorId, number: BlockNumber, answer: Answer) {
        if let State::Polling { last, end, hashes, .. } = &mut self.state
            && let Answer::BlockHash(hash) = answer
            && number == *last
        {
            hashes.insert(peer, hash);
            if hashes.values().filter(|other| **other == hash).count() > self.thresholds.f {
                self.state = State::Fetching(Anchor { first: end.first, last: number, hash });
            }
        }
    }

    pub fn forget_words_of(&mut self, seat: ValidatorId) {
        if let State::Polling { hashes, .. } = &mut self.state {
            hashes.remove(&seat);
        }
    }

    /// Checks an answer to a request for the blocks up to `last`, and stores them if they are true.
    pub fn handle_blocks(&mut self, last: BlockNumber, answer: Answer, step: &mut Step) -> Check {
        let anchor = match self.state {
            State::Fetching(anchor) if anchor.last == last => anchor,
            _ => return Check::Unchecked,
        };
        let Answer::Blocks(blocks) = answer else { return Check::Unchecked };
        let Some(blocks) = chain(&anchor, blocks) else { return Check::Failed };
        self.state = State::Storing(step.start(Task::Backfill(blocks)), anchor.first..last.next());
        Check::Passed
    }

    /// Looks for a gap beside the stretches that are `taken`, which rise, if that is due. Returns a
    /// block whose hash all peers should be asked for.
    pub fn poll(
        &mut self,
        storage: &dyn Storage,
        taken: &[Range<BlockNumber>],
        timer: &mut Timer,
    ) -> Option<BlockNumber> {
        let is_due = matches!(self.state, State::Looking(at, _) if timer.reached(at));
        if is_due {
            self.state = self.plan(timer.now, storage, taken);
        }
        match self.state {
            State::Polling { end, until, .. } if timer.reached(until) => {
                let is_taken = taken.iter().any(|it| it.contains(&end.last));
                self.state = if is_taken { State::Whole } else { State::Fetching(end) };
            }
            State::Polling { last, .. } if is_due => return Some(last),
            State::Looking(at, _) => _ = timer.reached(at),
            _ => {}
        }
        None
    }

    fn plan(&self, now: Duration, storage: &dyn Storage, taken: &[Range<BlockNumber>]) -> State {
        let free_part = |gap: Range<BlockNumber>| {
            debug_assert!(!gap.is_empty(), "a gap lacks at least one block");
            let skip = |at, it: &Range<BlockNumber>| if it.contains(&at) { it.end } else { at };
            let first = taken.iter().fold(gap.start, skip);
            (first < gap.end).then_some(first..gap.end)
        };
        let Some(gap) = storage.gaps().into_iter().find_map(free_part) else { return State::Whole };
        let Some(after) = storage.block(gap.end) else {
            return State::Looking(now + self.intervals.backfill_retry, None);
        };
        let end = Anchor { first: gap.start, last: gap.end.minus(1), hash: after.block.parent };
        let next_taken = taken.iter().find(|it| it.start > gap.start).map(|it| it.start.minus(1));
        let last = gap.start.plus(STRIDE / self.thresholds.n as u64);
        let last = next_taken.map_or(last, |it| it.min(last));
        if end.last <= last {
            return State::Fetching(end);
        }
        let until = now + self.intervals.hash_timeout;
        State::Polling { last, end, hashes: BTreeMap::new(), until }
    }
}

/// The blocks, oldest first, if they are the chain that ends at `anchor`.
fn chain(anchor: &Anchor, blocks: Vec<FullBlock>) -> Option<Vec<Arc<FullBlock>>> {
    let mut hash = anchor.hash;
    for FullBlock { block, .. } in &blocks {
        if block.hash() != hash || block.number < anchor.first {
            return None;
        }
        hash = block.parent;
    }
    let mut chain = Vec::<Arc<FullBlock>>::new();
    for full in blocks.into_iter().rev() {
        let full = chain.last().into_iter().fold(full, |full, parent| complete(full, parent));
        // The hash does not cover the decision, so a peer could have put anything there.
        let full = FullBlock { decision: Bytes::new(), ..full };
        chain.push(Some(full).filter(FullBlock::is_consistent)?.into());
    }
    (!chain.is_empty()).then_some(chain)
}
