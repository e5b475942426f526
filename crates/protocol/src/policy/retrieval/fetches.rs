//! Whom to ask for blocks and leaves. One good answer is enough, so peers are tried one at a time.
//!
//! In an outage timeouts grow to its length, and the peer whose turn it is may never come back. So one that
//! has *stalled* keeps its request and all its time, but the next peer is asked meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::time::Duration;

use tidelog_core::{BlockNumber, Slot, ValidatorId, ValidatorSet};

use super::sources::{End, Sources};
use crate::policy::parameters::retrieval::{search::RETRY, sources::TIMEOUT};
use crate::timer::Timer;
use crate::wire::retrieval::Question;

/// How often timeouts are doubled in this round, and in the next. Only a late answer raises that. If
/// quick rounds of empty answers did, one silent peer could afterwards hold a search up for minutes.
#[derive(Clone, Copy, Default)]
struct Patience {
    now: u32,
    next: u32,
}

impl Patience {
    fn report(&mut self, end: End) {
        if let End::Late(patience) = end {
            self.next = self.next.max(patience.saturating_add(1));
        }
    }

    fn for_next_round(self) -> Self {
        Self { now: self.next, ..self }
    }
}

/// The search for the next blocks of a gap.
#[derive(Default)]
pub(super) struct BlockFetch {
    /// Who is not to be asked again until all others have been.
    tried: ValidatorSet,
    /// The peer that is being asked, and the newest block that it is asked for.
    awaited: Option<(ValidatorId, BlockNumber)>,
    asked_at: BTreeMap<ValidatorId, Duration>,
    /// The newest block of each request that may be open, which tells those from other searches'.
    asked_for: BTreeSet<BlockNumber>,
    /// The end of the pause between two rounds, while peers that have stalled may still answer.
    ask_after: Duration,
    patience: Patience,
    /// Whether this round has brought blocks slowly. Its patience is then known to be enough.
    pub is_patient_enough: bool,
}

impl BlockFetch {
    /// Asks the next peer if it is time to. `false` once everybody has been asked in vain.
    pub fn poll(
        &mut self,
        (first, last): (BlockNumber, BlockNumber),
        sources: &mut Sources,
        timer: &mut Timer,
    ) -> bool {
        self.asked_for.insert(last);
        let is_for_blocks = |it: &Question| is_among(&self.asked_for, it);
        // A search that had this stretch before may have cancelled the request along with its own.
        self.awaited.take_if(|(peer, _)| {
            sources.has_stalled(*peer, is_for_blocks) || !sources.owes(*peer, is_for_blocks)
        });
        if self.awaited.is_some() || !timer.reached(self.ask_after) {
            return true;
        }
        let is_free = |peer| !self.tried.contains(peer) && !sources.owes(peer, is_for_blocks);
        let Some(peer) = sources.best(timer.now, is_free) else {
            let next = if self.is_patient_enough { self.patience.now } else { self.patience.next };
            (self.tried, self.is_patient_enough) = Default::default();
            self.patience = Patience { now: next, next };
            let is_owed = sources.validators().any(|peer| sources.owes(peer, is_for_blocks));
            if is_owed {
                self.ask_after = timer.now + RETRY;
                timer.reached(self.ask_after);
            }
            return is_owed;
        };
        self.tried.insert(peer);
        self.awaited = Some((peer, last));
        self.asked_at.insert(peer, timer.now);
        sources.ask(timer.now, peer.into(), Question::Blocks { first, last }, self.patience.now);
        true
    }

    /// Cancels the requests that another's answer has made needless.
    pub fn cancel(&mut self, now: Duration, sources: &mut Sources) {
        let asked_for = mem::take(&mut self.asked_for);
        let is_for_blocks = |it: &Question| is_among(&asked_for, it);
        sources
            .validators()
            .for_each(|peer| sources.cancel(now, peer.into(), |it| !is_for_blocks(it)));
        sources.cancel_overdue(|_, question| is_for_blocks(question));
        self.awaited = None;
    }

    /// Only a peer whose answer `is_full` is asked again in this round. Otherwise a liar could set the
    /// pace, by giving one true block at a time, each just before it is late.
    ///
    /// The patience that an answer needed is kept, since the next takes as long to read. No more is, since
    /// each silent liar uses all of it. Meanwhile the peers take turns, so that a liar cannot keep it up.
    pub fn got_blocks(&mut self, now: Duration, peer: ValidatorId, is_full: bool) {
        if !is_full {
            return;
        }
        let took = now - *self.asked_at.get(&peer).unwrap_or(&now);
        let is_enough =
            |patience: &u32| took.div_duration_f64(TIMEOUT).log2() <= f64::from(*patience);
        let needed = (0..self.patience.now).find(is_enough).unwrap_or(self.patience.now);
        self.patience = Patience { now: needed, next: needed };
        self.is_patient_enough = needed > 0;
        if !self.is_patient_enough {
            self.tried.remove(peer);
        }
    }

    /// The request to `peer` for the blocks up to `last` has ended.
    pub fn report(&mut self, peer: ValidatorId, last: BlockNumber, end: End) {
        self.awaited.take_if(|awaited| *awaited == (peer, last));
        if self.asked_for.contains(&last) {
            self.patience.report(end);
        }
    }
}

fn is_among(lasts: &BTreeSet<BlockNumber>, question: &Question) -> bool {
    matches!(question, Question::Blocks { last, .. } if lasts.contains(last))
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
    pub fn poll<'a>(
        &mut self,
        wanted: impl Iterator<Item = (Slot, Slot, &'a ValidatorSet)>,
        sources: &mut Sources,
        timer: &mut Timer,
    ) {
        let (now, mut earlier) = (timer.now, mem::take(&mut self.0));
        for (slot, slots, signers) in wanted {
            let fetch = self.0.entry(slot).or_insert(earlier.remove(&slot).unwrap_or_default());
            let is_this =
                |it: &Question| matches!(it, Question::Leaf { slot: of, .. } if *of == slot);
            fetch.awaited.take_if(|peer| sources.has_stalled(*peer, is_this));
            if fetch.awaited.is_some() || !timer.reached(fetch.ask_after) {
                continue;
            }
            // Those that signed have the leaf for sure, but others may too by now.
            let untried = |peer| !fetch.tried.contains(peer) && !sources.owes(peer, is_this);
            let signer = sources.best(now, |peer| untried(peer) && signers.contains(peer));
            fetch.awaited = signer.or_else(|| sources.best(now, untried));
            if let Some(peer) = fetch.awaited {
                fetch.tried.insert(peer);
                sources.ask(now, peer.into(), Question::Leaf { slot, slots }, fetch.patience.now);
            } else {
                (fetch.tried, fetch.ask_after) = (ValidatorSet::default(), now + RETRY);
                fetch.patience = fetch.patience.for_next_round();
                timer.reached(fetch.ask_after);
            }
        }
    }

    pub fn is_wanted(&self, slot: Slot) -> bool {
        self.0.contains_key(&slot)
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
    use tidelog_core::{Sizes, Thresholds};

    use super::super::{Action, Reply, RetrievalPolicy};
    use super::*;
    use crate::policy::parameters::retrieval::sources::REPEAT;

    /// How long the first request may take after ten rounds, in which peers answer emptily or not at all.
    fn timeout_after_ten_rounds(
        do_answer: bool,
        fetch: impl Fn(&mut RetrievalPolicy, &mut Timer),
    ) -> Duration {
        let mut policy = RetrievalPolicy::new(ValidatorId(0).into(), &Sizes::of(4));
        let (mut now, mut asked) = (Duration::ZERO, 0);
        loop {
            let mut timer = Timer { now, next: None };
            policy.advance(now);
            while policy.next_answer().is_some() {}
            fetch(&mut policy, &mut timer);
            policy.set_timer(&mut timer);
            now = timer.next.unwrap_or(now);
            for action in policy.take_actions() {
                let Action::Request(peer, request) = action else { continue };
                asked += 1;
                if asked > 30 {
                    return now - timer.now;
                } else if do_answer {
                    now = timer.now;
                    policy.handle_reply(now, peer, request.id, Reply::Last(1));
                }
            }
        }
    }

    fn blocks(policy: &mut RetrievalPolicy, timer: &mut Timer) {
        policy.fetch_blocks(0, (BlockNumber(1), BlockNumber(2)), timer);
    }

    fn leaf(policy: &mut RetrievalPolicy, timer: &mut Timer) {
        policy.fetch_leaves([(Slot(0), Slot(1), &ValidatorSet::default())].into_iter(), timer);
    }

    #[test]
    fn only_late_answers_lengthen_the_timeout() {
        for fetch in [blocks, leaf] {
            assert!(timeout_after_ten_rounds(true, fetch) < Duration::from_secs(2));
            assert!(timeout_after_ten_rounds(false, fetch) > Duration::from_secs(100));
        }
    }

    /// For how long, at the worst, the peers that are back after an outage go unasked while one stays down.
    fn longest_wait_after_an_outage(fetch: impl Fn(&mut RetrievalPolicy, &mut Timer)) -> u64 {
        let wait_after = |outage: u64| {
            let mut policy = RetrievalPolicy::new(ValidatorId(0).into(), &Sizes::of(4));
            let is_asked = |second: &u64| {
                let now = Duration::from_secs(*second);
                if *second == outage {
                    [2, 3]
                        .into_iter()
                        .for_each(|it| policy.handle_connected(now, ValidatorId(it).into()));
                }
                policy.advance(now);
                while policy.next_answer().is_some() {}
                fetch(&mut policy, &mut Timer { now, next: None });
                let is_back =
                    |it: &Action| matches!(it, Action::Request(peer, _) if peer.chunk().0 > 1);
                policy.take_actions().iter().any(is_back) && *second >= outage
            };
            (0..).find(is_asked).unwrap() - outage
        };
        (1..100).map(|it| wait_after(37 * it)).max().unwrap()
    }

    #[test]
    fn a_peer_that_stays_down_after_a_long_outage_holds_no_search_up() {
        for fetch in [blocks, leaf] {
            let wait = longest_wait_after_an_outage(fetch);
            assert!(wait <= REPEAT.as_secs() + 2, "{wait} s");
        }
    }

    #[test]
    fn a_request_is_repeated_when_its_answer_breaks_off() {
        let (peer, mut sources) =
            (ValidatorId(1).into(), Sources::new(ValidatorId(0).into(), Thresholds::of(4)));
        let question = Question::Blocks { first: BlockNumber(1), last: BlockNumber(200) };
        sources.ask(Duration::ZERO, peer, question, 9);
        let Some(Action::Request(_, request)) = sources.actions.pop() else { unreachable!() };
        sources.handle_reply(TIMEOUT, peer, request.id, Reply::Part(100));
        sources.advance(REPEAT);
        assert!(sources.actions.is_empty());
        sources.advance(TIMEOUT + REPEAT);
        assert!(matches!(sources.actions[..], [Action::Repeat(..)]));
    }

    /// Otherwise each silent liar would cost minutes in every round, for as long as honest answers are slow.
    #[test]
    fn a_slow_answer_keeps_no_more_patience_than_it_needed() {
        let mut sources = Sources::new(ValidatorId(0).into(), Thresholds::of(4));
        let after_an_outage = Patience { now: 9, next: 9 };
        let mut fetch = BlockFetch { patience: after_an_outage, ..BlockFetch::default() };
        let (wanted, took) = ((BlockNumber(1), BlockNumber(2)), 3 * TIMEOUT);
        fetch.poll(wanted, &mut sources, &mut Timer { now: Duration::ZERO, next: None });
        let (peer, last) = fetch.awaited.unwrap();
        sources.cancel(took, peer.into(), |_| false);
        fetch.report(peer, last, End::Answered);
        fetch.got_blocks(took, peer, true);

        fetch.poll(wanted, &mut sources, &mut Timer { now: took, next: None });
        let timeout = sources.deadlines(Duration::MAX)[0].0 - took;
        assert!(took < timeout && timeout < 2 * took, "the next peer gets {timeout:?}");
    }
}
