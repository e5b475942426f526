//! Whom to ask for blocks and leaves. One good answer is enough, so peers are tried one at a time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidelog_core::{BlockNumber, Slot, ValidatorId, ValidatorSet};

use super::interface::Action;
use super::sources::{End, Patience, Sources};
use crate::policy::parameters::retrieval::search::RETRY;
use crate::timer::Timer;
use crate::wire::retrieval::Question;

/// The search for the next blocks of a gap.
#[derive(Default)]
pub(super) struct BlockFetch {
    tried: ValidatorSet,
    /// The peer that is being asked, and the newest block that it is asked for.
    awaited: Option<(ValidatorId, BlockNumber)>,
    patience: Patience,
}

impl BlockFetch {
    /// Asks the next peer if it is time to.
    pub fn poll(
        &mut self,
        now: Duration,
        blocks: (BlockNumber, BlockNumber),
        sources: &mut Sources,
    ) {
        if self.awaited.is_some() {
            return;
        }
        let Some(peer) = sources.best(now, |peer| !self.tried.contains(peer)) else {
            *self = Self { patience: self.patience.for_next_round(), ..Self::default() };
            return sources.actions.push(Action::PostponeBlocks);
        };
        let (first, last) = blocks;
        self.tried.insert(peer);
        self.awaited = Some((peer, last));
        sources.ask(now, peer, Question::Blocks { first, last }, self.patience.now);
    }

    /// The request to `peer` for the blocks up to `last` has ended.
    pub fn report(&mut self, peer: ValidatorId, last: BlockNumber, end: End) {
        self.awaited.take_if(|awaited| *awaited == (peer, last));
        self.patience.report(end);
    }
}

#[derive(Default)]
struct LeafFetch {
    tried: ValidatorSet,
    awaited: Option<ValidatorId>,
    ask_after: Duration,
    patience: Patience,
}

/// The searches for the leaves that are wanted.
#[derive(Default)]
pub(super) struct LeafFetches(BTreeMap<Slot, LeafFetch>);

impl LeafFetches {
    /// Goes on with the `wanted` leaves, and forgets all others.
    pub fn poll(
        &mut self,
        wanted: &[(Slot, Slot, &ValidatorSet)],
        sources: &mut Sources,
        timer: &mut Timer,
    ) {
        let (now, mut earlier) = (timer.now, mem::take(&mut self.0));
        for &(slot, slots, signers) in wanted {
            let fetch = self.0.entry(slot).or_insert(earlier.remove(&slot).unwrap_or_default());
            if fetch.awaited.is_some() || !timer.reached(fetch.ask_after) {
                continue;
            }
            // Those that signed have the leaf for sure, but others may too by now.
            let untried = |peer| !fetch.tried.contains(peer);
            let signer = sources.best(now, |peer| untried(peer) && signers.contains(peer));
            fetch.awaited = signer.or_else(|| sources.best(now, untried));
            if let Some(peer) = fetch.awaited {
                fetch.tried.insert(peer);
                sources.ask(now, peer, Question::Leaf { slot, slots }, fetch.patience.now);
            } else {
                (fetch.tried, fetch.ask_after) = (ValidatorSet::default(), now + RETRY);
                fetch.patience = fetch.patience.for_next_round();
                timer.reached(fetch.ask_after);
            }
        }
    }

    /// The request to `peer` for the leaf of `slot` has ended.
    pub fn report(&mut self, peer: ValidatorId, slot: Slot, end: End) {
        if let Some(fetch) = self.0.get_mut(&slot) {
            fetch.awaited.take_if(|awaited| *awaited == peer);
            fetch.patience.report(end);
        }
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::Thresholds;

    use super::super::{Needs, News, Reply, RetrievalPolicy};
    use super::*;

    /// How long the first request may take after ten rounds, in which peers answer emptily or not at all.
    fn timeout_after_ten_rounds(do_answer: bool, needs: &Needs) -> Duration {
        let mut policy = RetrievalPolicy::new(ValidatorId(0), Thresholds::of(4));
        let (mut now, mut asked) = (Duration::ZERO, 0);
        loop {
            let actions = policy.poll(now, needs);
            let next = if let Some(Action::WakeAt(at)) = actions.last() { *at } else { now };
            match actions.iter().find(|it| matches!(it, Action::Request(..))) {
                Some(_) if asked == 30 => return next - now,
                Some(Action::Request(peer, request)) if do_answer => {
                    asked += 1;
                    policy.tell(now, News::Reply(*peer, request.id, Reply::Last(1)));
                }
                request => (now, asked) = (next, asked + usize::from(request.is_some())),
            }
        }
    }

    #[test]
    fn only_late_answers_lengthen_the_timeout() {
        let nobody = ValidatorSet::default();
        let blocks = Needs { blocks: Some((BlockNumber(1), BlockNumber(2))), ..Needs::default() };
        let leaf = Needs { leaves: vec![(Slot(0), Slot(1), &nobody)], ..Needs::default() };
        for needs in [blocks, leaf] {
            assert!(timeout_after_ten_rounds(true, &needs) < Duration::from_secs(2));
            assert!(timeout_after_ten_rounds(false, &needs) > Duration::from_secs(100));
        }
    }
}
