//! Barriers for current reads at a mirror, which has no lane to seal one in (rule U1).
//!
//! It hands its challenge to a validator, and believes the answer only once it has itself seen the
//! ordered header whose nonce was made from that challenge.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{Digest, NodeId, Slot, Thresholds, ValidatorId, ValidatorSet, merkle};

use crate::step::{Event, Ticket};
use crate::timer::Timer;
use crate::wire::SharedBarrier;

/// After this long, twice as many validators are asked.
const ASK_AGAIN: Duration = Duration::from_secs(2);

pub(super) struct Barriers {
    thresholds: Thresholds,
    /// The one that is being asked for, and the newest. The client port asks for one at a time.
    waiting: VecDeque<(Ticket, Digest)>,
    /// Each validator's last answer, until the block with its slot has come.
    answers: BTreeMap<ValidatorId, SharedBarrier>,
    /// The validator to ask next. One that has served well is asked again.
    next: ValidatorId,
    /// How many to ask, and when.
    width: usize,
    ask_at: Duration,
}

impl Barriers {
    /// Mirrors begin with different validators.
    pub fn new(me: NodeId, thresholds: Thresholds) -> Self {
        let (waiting, answers, ask_at) = Default::default();
        let next = ValidatorId((usize::from(me.0) % thresholds.n) as u16);
        Self { thresholds, waiting, answers, next, width: 1, ask_at }
    }

    /// Returns the barrier that this one displaces, so that none waits for more than one other.
    pub fn add(&mut self, ticket: Ticket, challenge: Digest) -> Option<Ticket> {
        let displaced = self.waiting.remove(1).map(|(ticket, _)| ticket);
        self.waiting.push_back((ticket, challenge));
        displaced
    }

    /// Asks again at once, since requests and answers are dropped between two epochs.
    pub fn enter(&mut self, thresholds: Thresholds) {
        (self.thresholds, self.ask_at) = (thresholds, Duration::ZERO);
    }

    pub fn handle_answer(&mut self, from: ValidatorId, answer: SharedBarrier) {
        if !self.waiting.is_empty() {
            self.answers.insert(from, answer);
        }
    }

    /// Checks the answers whose slots are `ordered`, against the `nonce_at` each.
    pub fn check(
        &mut self,
        ordered: Slot,
        nonce_at: impl Fn(Slot) -> Option<Digest>,
    ) -> Option<Event> {
        let &(ticket, challenge) = self.waiting.front()?;
        let is_true = |SharedBarrier { slot, index, path }: &SharedBarrier| {
            let root = merkle::root_from_path(challenge, (*index).into(), 1 << path.len(), path);
            root.is_some() && root == nonce_at(*slot)
        };
        let (from, barrier) =
            self.answers.extract_if(.., |_, it| it.slot < ordered).find(|(_, it)| is_true(it))?;
        self.waiting.pop_front();
        self.answers.clear();
        (self.next, self.width, self.ask_at) = (from, 1, Duration::ZERO);
        Some(Event::BarrierShared { ticket, barrier })
    }

    /// The challenge to send now, and to whom.
    pub fn poll(&mut self, timer: &mut Timer) -> Option<(Digest, ValidatorSet)> {
        let &(_, challenge) = self.waiting.front().filter(|_| timer.reached(self.ask_at))?;
        let mut in_turn = self.thresholds.validators().cycle().skip(self.next.index());
        let asked = in_turn.by_ref().take(self.width).collect();
        self.next = in_turn.next()?;
        self.width = (2 * self.width).min(self.thresholds.f + 1);
        self.ask_at = timer.now + ASK_AGAIN;
        timer.reached(self.ask_at);
        Some((challenge, asked))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_barrier_waits_for_one_other_however_many_came_before_it() {
        let (mut barriers, challenge) = (Barriers::new(NodeId(9), Thresholds::of(4)), Digest::ZERO);
        (0..10).for_each(|it| _ = barriers.add(Ticket(it), challenge));
        for expected in [0, 9].map(Ticket) {
            let answer = SharedBarrier { slot: Slot(0), index: 0, path: Vec::new() };
            barriers.handle_answer(ValidatorId(0), answer);
            let passed = barriers.check(Slot(1), |_| Some(challenge));
            assert!(
                matches!(passed, Some(Event::BarrierShared { ticket, .. }) if ticket == expected)
            );
        }
    }
}
