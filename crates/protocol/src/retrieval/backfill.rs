//! Filling the gaps that a jump, or damage, left among the blocks (rule R7).
//!
//! Blocks are fetched backwards from an *anchor*, a block whose hash is known, and checked along
//! their chain. The block after a gap anchors its end. Retrieval needs its start, though, so in a
//! long gap the anchor is a block near the start whose hash f + 1 peers agree on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Thresholds, ValidatorId, ValidatorSet};

use super::calls::{Calls, News, PATIENCE};
use super::{Answer, Question, Shelf, Step, Task, Timer};

/// The wait when no peer had the blocks, or the disk did not take them.
const RETRY: Duration = Duration::from_millis(500);
/// How long a poll for a hash may take.
const POLL_TIME: Duration = Duration::from_secs(3);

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
    /// The shelf is asked for a gap at this time.
    Looking(Duration),
    /// Peers are asked for the hash of `last`. If they fail to agree, the gap's `end` serves.
    Polling {
        last: BlockNumber,
        end: Anchor,
        hashes: BTreeMap<ValidatorId, Digest>,
        until: Duration,
    },
    Fetching {
        anchor: Anchor,
        tried: ValidatorSet,
        awaited: Option<ValidatorId>,
    },
    Storing,
}

impl State {
    fn fetching(anchor: Anchor) -> Self {
        Self::Fetching { anchor, tried: ValidatorSet::default(), awaited: None }
    }
}

pub(super) struct Backfill {
    thresholds: Thresholds,
    state: State,
    /// How often in a row everybody was asked in vain.
    failures: u32,
}

impl Backfill {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, state: State::Looking(Duration::ZERO), failures: 0 }
    }

    /// There may be a new gap.
    pub fn look(&mut self) {
        if matches!(self.state, State::Whole) {
            self.state = State::Looking(Duration::ZERO);
        }
    }

    pub fn stored(&mut self, now: Duration, stored: bool) {
        self.state = State::Looking(if stored { now } else { now + RETRY });
    }

    /// Takes `peer`'s word for the hash of block `number`.
    pub fn report_hash(&mut self, peer: ValidatorId, number: BlockNumber, news: News) {
        if let State::Polling { last, end, hashes, .. } = &mut self.state
            && let News::Answered(Answer::BlockHash(hash), _) = news
            && number == *last
        {
            hashes.insert(peer, hash);
            if hashes.values().filter(|other| **other == hash).count() > self.thresholds.f {
                self.state = State::fetching(Anchor { first: end.first, last: number, hash });
            }
        }
    }

    /// Takes news of a request to `peer` for the blocks up to `last`.
    pub fn report_blocks(
        &mut self,
        now: Duration,
        (peer, last): (ValidatorId, BlockNumber),
        news: News,
        calls: &mut Calls,
        step: &mut Step,
    ) {
        let State::Fetching { anchor, awaited, .. } = &mut self.state else { return };
        if last != anchor.last {
            return;
        }
        awaited.take_if(|awaited| *awaited == peer);
        match news {
            News::Answered(Answer::Blocks(blocks), timing) => match chain(anchor, blocks) {
                Some(blocks) => {
                    calls.was_good(now, peer, timing, 0.0);
                    step.tasks.push(Task::Backfill(blocks));
                    (self.state, self.failures) = (State::Storing, 0);
                }
                None => calls.lied(now, peer),
            },
            News::Answered(_, timing) => calls.was_good(now, peer, timing, 1.0),
            News::Late | News::Busy | News::Lost => {}
        }
    }

    pub fn poll(
        &mut self,
        shelf: &dyn Shelf,
        calls: &mut Calls,
        timer: &mut Timer,
        step: &mut Step,
    ) {
        let now = timer.now;
        if matches!(self.state, State::Looking(at) if timer.reached(at)) {
            self.state = self.plan(now, shelf, calls, step);
        }
        if let State::Polling { end, until, .. } = self.state
            && timer.reached(until)
        {
            self.state = State::fetching(end);
        }
        if let State::Fetching { anchor, tried, awaited: awaited @ None } = &mut self.state
            && calls.has_room(timer)
        {
            *awaited = calls.best(now, |peer| !tried.contains(peer));
            if let Some(peer) = *awaited {
                tried.insert(peer);
                let question = Question::Blocks { first: anchor.first, last: anchor.last };
                calls.ask(now, peer, question, PATIENCE * (1 << self.failures), step);
            } else {
                (self.state, self.failures) =
                    (State::Looking(now + RETRY), (self.failures + 1).min(6));
            }
        }
        if let State::Looking(at) = self.state {
            timer.reached(at);
        }
    }

    fn plan(&self, now: Duration, shelf: &dyn Shelf, calls: &mut Calls, step: &mut Step) -> State {
        let Some(gap) = shelf.first_gap() else { return State::Whole };
        let Some(after) = shelf.block(gap.end) else { return State::Looking(now + RETRY) };
        let end = Anchor { first: gap.start, last: gap.end.minus(1), hash: after.block.parent };
        // Blocks grow with n, and this many are a few megabytes.
        let last = gap.start.plus(16_384 / self.thresholds.n as u64);
        if end.last <= last {
            return State::fetching(end);
        }
        for peer in calls.available(now).collect::<Vec<_>>() {
            calls.ask(now, peer, Question::BlockHash(last), POLL_TIME, step);
        }
        State::Polling { last, end, hashes: BTreeMap::new(), until: now + POLL_TIME }
    }
}

/// The blocks, oldest first, if they are the chain that ends at `anchor`.
fn chain(anchor: &Anchor, blocks: Vec<FullBlock>) -> Option<Vec<Arc<FullBlock>>> {
    let mut hash = anchor.hash;
    let mut chain = Vec::new();
    for full in blocks {
        if full.block.hash() != hash || full.block.number < anchor.first || !full.is_consistent() {
            return None;
        }
        hash = full.block.parent;
        // The hash does not cover the decision, so a peer could have put anything there.
        chain.push(Arc::new(FullBlock { decision: Bytes::new(), ..full }));
    }
    chain.reverse();
    (!chain.is_empty()).then_some(chain)
}
