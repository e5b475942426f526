//! When to propose (rule V7).
//!
//! An instance opens when the block W before it comes. So proposals that leave in a bunch stay in
//! one, and a batch that just misses the bunch waits for a whole instance before its own begins.
//! The W open instances should therefore evenly span the time that each takes, whoever leads them.
//! Pings do not show that time when some validators answer them and do not vote, so it is measured.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{BlockNumber, View};

use super::links::Links;
use super::parameters::ordering::views::{ASYNCHRONOUS_BLOCK_INTERVAL, BLOCK_INTERVAL};
use super::tuning::{Tuning, duration};
use super::unfit::OpenView;
use super::view_timer::stretch;
use crate::env::Env;

pub(super) struct Pace {
    configured_interval: Option<Duration>,
    /// When it last proposed in an asynchronous view, and when any leader last did.
    proposed_at: [Option<Duration>; 2],
    open: BTreeMap<BlockNumber, Progress>,
    /// The times from proposal to block of the last 2W + 1 blocks. One stall lengthens only W.
    took: VecDeque<Duration>,
}

struct Progress {
    view: View,
    entered_at: Duration,
    proposed_at: Option<Duration>,
}

impl Pace {
    pub fn new(tuning: Tuning) -> Self {
        let (proposed_at, open, took) = Default::default();
        Self { configured_interval: duration(tuning.block_interval_ms), proposed_at, open, took }
    }

    pub fn on_views(&mut self, env: &Env, links: &Links, views: &[OpenView]) {
        for it in views.iter().filter(|it| env.rules.has_leader(it.view)) {
            let entered = || Progress { view: it.view, entered_at: env.now, proposed_at: None };
            let progress = self.open.entry(it.instance).or_insert_with(entered);
            if progress.view != it.view {
                *progress = entered();
            }
            if it.has_proposal && progress.proposed_at.is_none() {
                let leader = it.leaders[it.view.0 as usize];
                progress.proposed_at = Some(env.now.saturating_sub(links.round_trip(leader) / 2));
                // A dictated cut is old, so the next fresh one may follow at once.
                if leader != env.me && !it.is_dictated {
                    self.proposed_at[1] = self.proposed_at[1].max(progress.proposed_at);
                }
            }
        }
    }

    /// This validator is proposing a fresh cut.
    pub fn on_proposed(&mut self, env: &Env, view: View) {
        self.proposed_at[usize::from(env.rules.has_leader(view))] = Some(env.now);
    }

    pub fn on_block(&mut self, env: &Env, head: BlockNumber) {
        if let Some(at) = self.open.get(&head).and_then(|it| it.proposed_at) {
            self.took.push_front(env.now - at);
            self.took.truncate(2 * usize::from(env.rules.window) + 1);
        }
        self.open.retain(|instance, _| *instance > head);
    }

    /// Whether to propose now in a `view` of `instance` that nobody waits for. It leaves an interval
    /// for each of the earlier instances that are `unproposed`.
    pub fn may_start(
        &self,
        env: &mut Env,
        links: &Links,
        (instance, view): (BlockNumber, View),
        unproposed: u32,
        timeout: Duration,
    ) -> bool {
        let has_leader = env.rules.has_leader(view);
        let each = if has_leader { BLOCK_INTERVAL } else { ASYNCHRONOUS_BLOCK_INTERVAL };
        let window = u32::from(env.rules.window);
        // An instance takes two round trips, and some slack.
        let spread = links.quorum_round_trip() * 5 / 2 / window;
        let least = spread.max(each * env.thresholds.n as u32) * stretch(env);
        let expected = match view {
            _ if !has_leader => Duration::ZERO,
            View(0) => self.usual().min(timeout) / window,
            // Each instance then begins with a view change, and its quorum may be a bare one.
            _ => 2 * spread,
        };
        let interval = self.configured_interval.unwrap_or(least.max(expected));
        let others = if has_leader { interval * unproposed } else { Duration::ZERO };
        let after_last = self.proposed_at[usize::from(has_leader)].map(|last| last + interval);
        let entered_at = self.open.get(&instance).map(|it| it.entered_at);
        after_last.max(entered_at).is_none_or(|at| env.reached(at + others))
    }

    /// The median time from a proposal to its block.
    fn usual(&self) -> Duration {
        let mut took = Vec::from_iter(self.took.iter().copied());
        took.sort_unstable();
        took.get(took.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds, ValidatorId};

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TIMEOUT: Duration = Duration::from_secs(2);

    fn view(instance: u64, has_proposal: bool) -> OpenView {
        OpenView {
            instance: BlockNumber(instance),
            view: View(0),
            has_stopped: false,
            leaders: [1, 2, 3].map(ValidatorId),
            is_dictated: false,
            has_proposal,
        }
    }

    /// How long it waits after another leader's proposal, once blocks have taken these `times`.
    fn wait_ms(times_ms: &[u32], unproposed: u32) -> usize {
        let env =
            &mut Env::new(ValidatorId(0), Thresholds::of(4), Rules::for_size(4), Duration::ZERO, 0);
        let (mut pace, links) = (Pace::new(Tuning::default()), Links::new(env));
        for (instance, time) in (1..).zip(times_ms) {
            pace.on_views(env, &links, &[view(instance, true)]);
            env.now += MS * *time;
            pace.on_block(env, BlockNumber(instance));
        }
        pace.on_views(env, &links, &[view(100, true), view(103, false)]);
        let waits = |_: &u32| {
            let may = pace.may_start(env, &links, (BlockNumber(103), View(0)), unproposed, TIMEOUT);
            env.now += MS;
            !may
        };
        (0..).take_while(waits).count()
    }

    #[test]
    fn the_proposals_of_all_leaders_span_the_time_that_blocks_take() {
        assert_eq!([0, 2].map(|unproposed| wait_ms(&[800; 9], unproposed)), [200, 600]);
    }

    #[test]
    fn one_stall_does_not_slow_them_and_slow_leaders_do_only_up_to_the_timeout() {
        assert_eq!(wait_ms(&[400, 400, 400, 400, 400, 1500, 1400, 1300, 1200], 0), 100);
        assert_eq!(wait_ms(&[9000; 9], 0), 500);
    }
}
