//! Whom to name as leader (rule V4).
//!
//! A proposer names itself, unless it is clearly worse placed than the best. So an honest leader
//! that is well placed stays, and no liar can take its place by failing views or by its own word.
//!
//! Liars may really be best placed, or report each other so. Trying them one after the other would
//! cost a timeout each. So after any failure a proposer keeps the lead for a while if it is placed
//! no worse than is usual, and the leader that failed is passed over for ever longer. Only a
//! silence after a calm time is excused, since any machine may stall for a moment.
//!
//! Liars seem best above all when they withhold their votes from an honest leader. So a leader hands
//! over only to a validator that is in the commit certificate of its own last block.

use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId, ValidatorSet};

use super::ban::Ban;
use super::links::Links;
use super::parameters::ordering::views::{CALM, DOUBT, MARGIN, MEMORY};
use crate::env::Env;
use crate::wire::QuorumCertificate;

pub(super) struct LeaderElection {
    bans: Vec<Ban>,
    /// The newest instance whose first leader has failed, and when that was seen.
    failure: Option<(BlockNumber, Duration)>,
    /// The last leader that was found silent, and when.
    silent: Option<(ValidatorId, Duration)>,
    /// The last leader whose time ran out here, and when.
    late: Option<(ValidatorId, Duration)>,
    /// Until when no better leader is looked for.
    wary_until: Duration,
    /// The newest of the last W blocks that this validator proposed, and whose votes decided it.
    voters: Option<(BlockNumber, ValidatorSet)>,
    /// Since when its proposals have found no present leader placed well enough, and whom the last named.
    successor: Option<(Duration, ValidatorId)>,
}

impl LeaderElection {
    pub fn new(env: &Env) -> Self {
        let bans = vec![Default::default(); env.thresholds.n];
        Self {
            bans,
            failure: None,
            silent: None,
            late: None,
            wary_until: Duration::ZERO,
            voters: None,
            successor: None,
        }
    }

    /// Takes the commit certificate of a new head.
    pub fn on_block(&mut self, env: &Env, commit: QuorumCertificate) {
        let QuorumCertificate { ballot, votes } = commit;
        self.voters.take_if(|(block, _)| block.plus(env.window()) <= ballot.instance);
        if ballot.proposer == env.me {
            self.voters = Some((ballot.instance, votes.signers));
        }
    }

    pub fn on_silent(&mut self, env: &Env, leader: ValidatorId) {
        self.silent = Some((leader, env.now));
    }

    /// A quorum has left the first view of `instance`, which `leader` led. One complaint ends the
    /// first views of 2W instances, and the leaders of all but the lowest have not been tried.
    pub fn on_failure(&mut self, env: &Env, instance: BlockNumber, leader: ValidatorId) {
        if self.failure.is_some_and(|(last, _)| instance < last.plus(2 * env.window())) {
            return;
        }
        let before = self.failure.replace((instance, env.now));
        let was_silent = self.silent.is_some_and(|(id, at)| id == leader && env.now < at + MEMORY);
        if was_silent && before.is_none_or(|(_, at)| env.now >= at + CALM) {
            return tracing::info!(%leader, "replacing a leader: it fell silent");
        }
        self.wary_until = env.now + MEMORY / 2;
        if let Some(length) = self.bans[leader.index()].impose(env) {
            tracing::info!(%leader, "passing over a leader for {} s: its view failed", length.as_secs());
        }
    }

    pub fn on_late(&mut self, env: &Env, leader: ValidatorId) {
        self.late = Some((leader, env.now));
    }

    pub fn was_just_late(&self, env: &Env, id: ValidatorId) -> bool {
        self.late.is_some_and(|(leader, at)| leader == id && env.now < at + MEMORY / 2)
    }

    pub fn is_banned(&self, env: &Env, id: ValidatorId) -> bool {
        self.bans[id.index()].holds(env)
    }

    /// The first of the `incumbents` that is placed well enough. Several leaders would bunch their
    /// blocks, and this makes them one. After a failure, this validator counts in their place. So it
    /// does until it knows who votes for it.
    ///
    /// A newcomer must be within half the margin, or it would soon be out of it with a leader's load.
    /// It is not simply the best, whom liars can choose by their reports.
    ///
    /// A leader's own load makes it seem farther than an idle peer. So it stays for a while unless it is much
    /// farther, and then names the same successor each time.
    pub fn nominate(&mut self, env: &Env, links: &Links, incumbents: &ValidatorSet) -> ValidatorId {
        let has_voted = |id| self.voters.as_ref().is_none_or(|(_, voters)| voters.contains(id));
        let is_eligible = |id: &ValidatorId| {
            *id == env.me || (has_voted(*id) && !self.is_banned(env, *id) && env.listens_to(*id))
        };
        let (earlier, later) =
            env.thresholds.validators().partition::<Vec<_>, _>(|it| *it < env.me);
        let eligible = later.into_iter().chain(earlier).filter(is_eligible);
        let candidates: Vec<_> =
            eligible.filter_map(|id| Some((id, links.round_trip_as_leader(env, id)?))).collect();
        let best = candidates.iter().map(|it| it.1).min().unwrap_or_default();
        let is_wary = env.now < self.wary_until || self.voters.is_none();
        let enough = if is_wary { best.max(links.usual_quorum_round_trip()) } else { best };
        let within = |share: u32| {
            let limit = enough + (enough / 8 + MARGIN) / share;
            candidates.iter().filter(move |it| it.1 <= limit).map(|it| it.0)
        };
        let stays = |id: &_| if is_wary { *id == env.me } else { incumbents.contains(*id) };
        if let Some(present) = within(1).filter(stays).min() {
            self.successor = None;
            return present;
        }
        let (since, last) = self.successor.unwrap_or((env.now, env.me));
        let is_near = |it: &(ValidatorId, Duration)| it.0 == env.me && it.1 <= enough * 3 / 2;
        let named = match env.now < since + DOUBT && candidates.iter().any(is_near) && !is_wary {
            true => env.me,
            false => {
                within(1).find(|id| *id == last).or_else(|| within(2).next()).unwrap_or(env.me)
            }
        };
        self.successor = Some((since, named));
        named
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    /// The failure is reported at every poll for as long as its instance is open.
    #[test]
    fn a_leader_is_banned_once_for_each_failed_instance_however_long_that_lasts() {
        let (me, leader) = (ValidatorId(0), ValidatorId(1));
        let mut env = Env::new(me, Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let mut election = LeaderElection::new(&env);
        let mut is_banned_after = |instance, now| {
            env.now = now;
            election.on_failure(&env, BlockNumber(instance), leader);
            election.is_banned(&env, leader)
        };
        assert!(is_banned_after(1, Duration::ZERO) && !is_banned_after(1, MEMORY));
        assert!(!is_banned_after(8, MEMORY), "the same complaint has ended that view");
        assert!(is_banned_after(9, MEMORY) && is_banned_after(9, MEMORY * 4));
        assert!(!is_banned_after(9, MEMORY * 5));
    }

    #[test]
    fn a_silence_is_excused_only_after_a_calm_time() {
        let mut env =
            Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let mut election = LeaderElection::new(&env);
        let banned = [(1, CALM), (2, CALM / 2), (3, CALM)].map(|(leader, calm)| {
            env.now += calm;
            election.on_silent(&env, ValidatorId(leader));
            election.on_failure(&env, BlockNumber(100 * u64::from(leader)), ValidatorId(leader));
            election.is_banned(&env, ValidatorId(leader))
        });
        assert_eq!(banned, [false, true, false]);
    }
}
