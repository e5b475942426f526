//! Holding the leaders' time while no quorum can be heard (rule V2).
//!
//! No leader can do anything then. Timers that ran on would ban leaders that are well, and take every
//! open instance to its asynchronous views, which costs seconds once the quorum is back.
//!
//! But the proposals that were under way grow too old for a vote (rule T2). So their views are
//! left once f + 1 complain of them, which counts against nobody.
//!
//! A hold ends when q validators have been heard since it began, however late. And no certificate
//! sees two holds. So whoever delays messages can put off a complaint or a refusal (V3) only once.

use std::time::Duration;

use tidelog_core::BlockNumber;

use super::links::Links;
use super::parameters::ordering::views::STALE_PROPOSAL;
use crate::env::Env;

#[derive(Default)]
pub(super) struct Outage {
    began_at: Option<Duration>,
    /// The last moment at which time was held.
    pub held_at: Duration,
    /// The highest instance with a proposal in its first view, and when that came.
    proposed: (BlockNumber, Duration),
    /// The last instance whose first view it wants left for that reason.
    pub stale: BlockNumber,
}

impl Outage {
    /// Nothing has checked the proposal, so a liar can make an outage cost one view that it need not.
    pub fn on_proposal(&mut self, env: &Env, instance: BlockNumber) {
        if instance > self.proposed.0 {
            self.proposed = (instance, env.now);
        }
    }

    /// Whether the leaders' time begins anew now. The oldest certificate has `waited_since` then.
    pub fn holds(
        &mut self,
        env: &mut Env,
        links: &Links,
        waited_since: Option<Duration>,
        head: BlockNumber,
    ) -> bool {
        self.proposed.0 = self.proposed.0.min(head.plus(env.window()));
        if waited_since.is_none_or(|it| it > self.held_at) && links.is_quorum_silent(env) {
            self.began_at.get_or_insert(env.now);
        }
        let Some(began_at) = self.began_at else { return false };
        self.held_at = env.now;
        if env.reached(self.proposed.1 + STALE_PROPOSAL) {
            self.stale = self.proposed.0;
        }
        if links.has_heard_quorum_since(env, began_at) {
            self.began_at = None;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds, ValidatorId};

    use super::*;

    #[test]
    fn peers_that_are_heard_one_at_a_time_hold_a_certificates_time_only_once() {
        let env =
            &mut Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let (mut links, mut outage) = (Links::new(env), Outage::default());
        let (_, nonce, _) = links.ping(env, true, true).unwrap();
        (1..4).for_each(|peer| _ = links.on_pong(env, ValidatorId(peer), nonce));
        let mut waited_since = Duration::from_millis(1);
        for second in 1..20 {
            env.now = Duration::from_secs(second.into());
            links.on_heard(env, ValidatorId(1 + second % 3));
            links.ping(env, true, true);
            assert!(links.is_quorum_silent(env));
            if outage.holds(env, &links, Some(waited_since), BlockNumber(0)) {
                waited_since = env.now;
            }
        }
        assert_eq!(waited_since, Duration::from_secs(3));
    }
}
