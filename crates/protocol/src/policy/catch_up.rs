//! When to ask for what has been missed, and whom (rules O2, O4 and O5).
//!
//! Liars may claim blocks that they never send. Whole decisions are large, so they are asked of one
//! peer at first, and of twice as many each time. Their proofs are small, and are asked of f + 1 at
//! once. So a decision that one honest validator has cannot be hidden for more than a round trip
//! after the next request.
//!
//! A leader can also keep its proposals from f validators, who are too few to depose it. Blocks then
//! come faster than their cuts could be fetched one by one. So a validator that lacks part of a decided
//! block asks for whole decisions at once, which brings all that it has missed.
//!
//! Those answers would fill a thin link, and so make each other late. A validator on such a link
//! still needs the haste while a quorum may need its vote. But once it is *left behind* by over W
//! blocks, it asks one peer at a time, and waits for as long as the answer is still arriving.

use std::time::Duration;

use rand::seq::IteratorRandom;
use tidelog_core::{BlockNumber, ValidatorId};

use super::links::Links;
use super::parameters::ordering::catch_up::*;
use crate::backoff::Backoff;
use crate::env::Env;
use crate::wire::LedgerMessage;

/// How far this validator and its peers have come.
pub(crate) struct Lag<'a> {
    pub head: BlockNumber,
    /// Whether it knows the decision of the instance after the head.
    pub next_is_decided: bool,
    /// The newest block that at least one honest validator has.
    pub cluster_block: BlockNumber,
    /// The newest block of each validator, by its own word.
    pub newest: &'a [BlockNumber],
}

#[derive(Default)]
pub(super) struct CatchUp {
    /// For the block after the head: whether its cut was known at the last request, and when to repeat.
    assembling: Option<(bool, Backoff)>,
    /// While a peer is ahead: when to ask for decisions.
    behind: Option<Backoff>,
    /// Until when the answer to the last such request may still be arriving.
    answered_by: Duration,
    /// The last block that this answer should bring, if the validator had been left behind.
    expected: Option<BlockNumber>,
    /// When to ask for their proofs. A claim that nobody backs up must not put that off.
    ask_for_proofs: Option<Duration>,
    fast_forward: Option<Attempt>,
}

struct Attempt {
    target: BlockNumber,
    number: u32,
    give_up_at: Duration,
}

impl Lag<'_> {
    /// Whether its link is thin, and the others have decided an instance without it (rule A11).
    fn is_left_behind(&self, env: &Env, links: &Links) -> bool {
        links.is_thin() && self.cluster_block > self.head.plus(env.window())
    }

    fn holders(&self, number: BlockNumber) -> impl Iterator<Item = ValidatorId> {
        (0..).map(ValidatorId).zip(self.newest).filter(move |it| *it.1 >= number).map(|it| it.0)
    }
}

impl CatchUp {
    pub fn on_block(&mut self, env: &Env, links: &Links, head: BlockNumber) {
        if self.expected.take_if(|last| *last <= head).is_some() {
            self.answered_by = env.now;
        } else if self.expected.is_some() {
            self.answered_by = env.now + patience(links);
        }
        (self.assembling, self.behind, self.ask_for_proofs) = (None, None, None);
        self.fast_forward.take_if(|attempt| attempt.target <= head);
    }

    /// Whom to ask now for the next block's cut, or if it `has_cut`, for its headers.
    pub fn sources_of_block(
        &mut self,
        env: &mut Env,
        links: &Links,
        has_cut: bool,
    ) -> Option<Vec<ValidatorId>> {
        self.assembling.take_if(|(had_cut, _)| *had_cut != has_cut);
        let first = self.assembling.is_none();
        let again = Backoff::new(env.now, patience(links));
        let (_, again) = self.assembling.get_or_insert((has_cut, again));
        let is_due = again.due(env) || first;
        let attempt = if self.expected.is_some() { 0 } else { again.attempts };
        is_due.then(|| pick(env, links, env.thresholds.validators(), attempt))
    }

    /// Whom to ask now for the decisions after the head.
    pub fn sources_of_decisions(
        &mut self,
        env: &mut Env,
        links: &Links,
        lag: &Lag,
    ) -> Vec<ValidatorId> {
        let behind = self.behind.get_or_insert(Backoff::new(env.now, patience(links)));
        let is_left_behind = lag.is_left_behind(env, links);
        let is_pressing = self.assembling.is_some() || is_left_behind;
        if is_pressing && behind.attempts == 0 && env.reached(self.answered_by) {
            *behind = Backoff::at_once(env.now, patience(links));
        }
        if !behind.due(env) {
            return Vec::new();
        }
        self.answered_by = env.now + patience(links);
        let last = lag.cluster_block.min(lag.head.plus(LedgerMessage::DECISIONS));
        self.expected = is_left_behind.then_some(last);
        match self.expected {
            Some(last) => pick(env, links, lag.holders(last), 0),
            None => pick(env, links, lag.holders(lag.head.next()), behind.attempts - 1),
        }
    }

    /// Whom to ask now for the proofs of those decisions.
    pub fn sources_of_proofs(
        &mut self,
        env: &mut Env,
        links: &Links,
        lag: &Lag,
    ) -> Vec<ValidatorId> {
        let next = env.now + GRACE;
        let has_use = !lag.next_is_decided && !lag.is_left_behind(env, links);
        if !has_use || !env.reached(*self.ask_for_proofs.get_or_insert(next)) {
            return Vec::new();
        }
        self.ask_for_proofs = Some(next);
        env.wake_at(next);
        lag.holders(lag.head.next()).sample(&mut env.rng, env.thresholds.f + 1)
    }

    /// The block to fast-forward to and whom to ask for it, if an attempt should begin now.
    pub fn fast_forward(
        &mut self,
        env: &mut Env,
        links: &Links,
        lag: &Lag,
    ) -> Option<(BlockNumber, Vec<ValidatorId>)> {
        let stuck = self.behind.is_some_and(|it| it.attempts > ATTEMPTS_BEFORE_FAST_FORWARD);
        let target = lag.cluster_block;
        if target <= lag.head.plus(if stuck { 0 } else { LedgerMessage::DECISIONS }) {
            return None;
        }
        Some((target, self.sources_of_recent_blocks(env, links, lag, target)?))
    }

    /// Whom to ask for the recent blocks that end with `target`, unless an attempt is under way.
    pub fn sources_of_recent_blocks(
        &mut self,
        env: &mut Env,
        links: &Links,
        lag: &Lag,
        target: BlockNumber,
    ) -> Option<Vec<ValidatorId>> {
        if self.fast_forward.as_ref().is_some_and(|last| !env.reached(last.give_up_at)) {
            return None;
        }
        let number = self.fast_forward.as_ref().map_or(0, |last| last.number.saturating_add(1));
        let give_up_at = env.now + FAST_FORWARD_TIMEOUT.saturating_mul(number.saturating_add(1));
        self.fast_forward = Some(Attempt { target, number, give_up_at });
        Some(pick(env, links, lag.holders(target), 1 + number.min(2) as usize))
    }

    pub fn fast_forwards_in_vain(&self) -> bool {
        self.fast_forward.as_ref().is_some_and(|last| last.number >= ATTEMPTS_BEFORE_RECOVERY)
    }
}

/// How long an answer, or a message that a peer's ack has overtaken, may take.
fn patience(links: &Links) -> Duration {
    GRACE + links.quorum_round_trip()
}

/// Whom to ask on an `attempt`: one of `candidates` at first, and twice as many each time. The first
/// attempts spare the slowest, but draw from so many that most are honest.
fn pick(
    env: &mut Env,
    links: &Links,
    candidates: impl Iterator<Item = ValidatorId>,
    attempt: usize,
) -> Vec<ValidatorId> {
    let mut others: Vec<_> = candidates.filter(|peer| *peer != env.me).collect();
    let count = 1 << attempt.min(10);
    others.sort_by_key(|peer| links.round_trip_as_leader(env, *peer).unwrap_or(Duration::MAX));
    others.truncate(2 * env.thresholds.f + count);
    others.into_iter().sample(&mut env.rng, count)
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    /// How many peers validator 0 of 31 asks for decisions and for proofs in each of 20 steps of
    /// half of [`GRACE`]. The others have block `newest`, and it applies the block that `head` gives.
    fn requests(mbps: f64, newest: u64, head: impl Fn(u64) -> u64) -> [Vec<usize>; 2] {
        let rules = Rules::for_size(31);
        let env = &mut Env::new(ValidatorId(0), Thresholds::of(31), rules, Duration::ZERO, 0);
        let (mut links, mut policy) = (Links::new(env), CatchUp::default());
        links.on_link_rate(env, mbps * 125e3);
        let (mut asked, newest) = ([Vec::new(), Vec::new()], [BlockNumber(newest); 31]);
        for step in 1..=20 {
            env.now += GRACE / 2;
            let (is_new, head) = (head(step) > head(step - 1), BlockNumber(head(step)));
            if is_new {
                policy.on_block(env, &links, head);
            }
            let lag =
                Lag { head, next_is_decided: false, cluster_block: newest[0], newest: &newest };
            asked[0].push(policy.sources_of_decisions(env, &links, &lag).len());
            asked[1].push(policy.sources_of_proofs(env, &links, &lag).len());
        }
        asked
    }

    #[test]
    fn a_validator_on_a_thin_link_asks_several_peers_at_once_only_while_its_vote_may_be_needed() {
        let most =
            |mbps, newest| requests(mbps, newest, |_| 0).map(|it| it.into_iter().max().unwrap());
        assert_eq!([most(200.0, 5), most(2.0, 4), most(2.0, 5)], [[4, 11], [4, 11], [1, 0]]);
    }

    #[test]
    fn a_validator_that_is_left_behind_asks_again_just_when_the_whole_answer_has_come() {
        let [decisions, _] = requests(2.0, 100, |step| step - step.min(1));
        let steps = (0..).zip(decisions).filter(|it| it.1 > 0).map(|it| it.0);
        assert_eq!(Vec::from_iter(steps), [0, LedgerMessage::DECISIONS]);
    }
}
