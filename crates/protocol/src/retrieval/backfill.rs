//! Filling the gaps that a fast-forward, or damage, left among the blocks (rule R7).
//!
//! Blocks are fetched backwards from an *anchor*, a block whose hash is known, and checked along
//! their chain. The block after a gap anchors its end. Retrieval needs its start, though, so in a
//! long gap the anchor is a block near the start whose hash f + 1 peers agree on.

use std::collections::BTreeMap;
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

#[derive(Clone, Copy)]
struct Anchor {
    /// The start of the gap.
    first: BlockNumber,
    last: BlockNumber,
    hash: Digest,
}

enum State {
    /// No gap is known.
    Whole,
    /// Storage is asked for a gap at this time.
    Looking(Duration),
    /// Peers are asked for the hash of `last`. If they fail to agree, the gap's `end` serves.
    Polling {
        last: BlockNumber,
        end: Anchor,
        hashes: BTreeMap<ValidatorId, Digest>,
        until: Duration,
    },
    Fetching(Anchor),
    /// This [`Task::Backfill`] has the blocks.
    Storing(Ticket),
}

pub struct Backfill {
    thresholds: Thresholds,
    intervals: Intervals,
    state: State,
}

impl Backfill {
    pub fn new(thresholds: Thresholds, intervals: Intervals) -> Self {
        Self { thresholds, intervals, state: State::Looking(Duration::ZERO) }
    }

    /// There may be a new gap.
    pub fn look(&mut self) {
        if matches!(self.state, State::Whole) {
            self.state = State::Looking(Duration::ZERO);
        }
    }

    /// The oldest and the newest of the blocks that it can check now.
    pub fn wanted(&self) -> Option<(BlockNumber, BlockNumber)> {
        let State::Fetching(anchor) = self.state else { return None };
        Some((anchor.first, anchor.last))
    }

    /// No peer had those blocks. It starts again after a pause.
    pub fn retry_later(&mut self, timer: &mut Timer) {
        let at = timer.now + self.intervals.backfill_retry;
        timer.reached(at);
        self.state = State::Looking(at);
    }

    /// The task with this `ticket` has `stored` its blocks, or has failed to.
    pub fn stored(&mut self, now: Duration, ticket: &Ticket, stored: bool) {
        if matches!(&self.state, State::Storing(of) if of == ticket) {
            let pause = if stored { Duration::ZERO } else { self.intervals.backfill_retry };
            self.state = State::Looking(now + pause);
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
        self.state = State::Storing(step.start(Task::Backfill(blocks)));
        Check::Passed
    }

    /// Looks for a gap if that is due. Returns a block whose hash all peers should be asked for.
    pub fn poll(&mut self, storage: &dyn Storage, timer: &mut Timer) -> Option<BlockNumber> {
        let is_due = matches!(self.state, State::Looking(at) if timer.reached(at));
        if is_due {
            self.state = self.plan(timer.now, storage);
        }
        match self.state {
            State::Polling { end, until, .. } if timer.reached(until) => {
                self.state = State::Fetching(end);
            }
            State::Polling { last, .. } if is_due => return Some(last),
            State::Looking(at) => _ = timer.reached(at),
            _ => {}
        }
        None
    }

    fn plan(&self, now: Duration, storage: &dyn Storage) -> State {
        let Some(gap) = storage.first_gap() else { return State::Whole };
        debug_assert!(!gap.is_empty(), "a gap lacks at least one block");
        let Some(after) = storage.block(gap.end) else {
            return State::Looking(now + self.intervals.backfill_retry);
        };
        let end = Anchor { first: gap.start, last: gap.end.minus(1), hash: after.block.parent };
        let last = gap.start.plus(STRIDE / self.thresholds.n as u64);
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
