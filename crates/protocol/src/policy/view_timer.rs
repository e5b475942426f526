//! When leaders have had enough time (rule V2).
//!
//! There is one timeout: how long a certificate may wait for its block. The time for which the order
//! is overdue by that measure adds up to a debt, which is paid off four times as slowly. So a dead
//! leader, a censor and one that is always a little late all run into the same limit. The debt is
//! nobody's in particular, so liars gain nothing by handing the lead to each other.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, View};

use super::links::Links;
use super::overload::Overload;
use super::parameters::ordering::links::LONGEST_DELAY;
use super::parameters::ordering::overload::STRETCH;
use super::parameters::ordering::views::*;
use super::tuning::{Tuning, duration};
use crate::env::Env;

pub(super) struct ViewTimer {
    configured_interval: Option<Duration>,
    configured_timeout: Option<Duration>,
    debt: Duration,
    /// Since when a quorum is known to be leaving the first view of each open instance.
    first_over_at: BTreeMap<BlockNumber, Duration>,
    /// When the debt was brought up to date, and whether the order was overdue then.
    counted: (Duration, bool),
    /// The asynchronous view that the next block waits for, and since when.
    asynchronous: Option<((BlockNumber, View), Duration)>,
    /// The longest that such a view has lately taken, and until when that counts.
    slowest: (Duration, Duration),
    /// What a write to its witness usually takes. Those of its peers are taken to be alike.
    witness_write: Duration,
}

/// A block costs each voter as much as several batches, and pings do not show what it costs the leader.
pub(super) fn stretch(env: &Env) -> u32 {
    if env.is_overloaded() { STRETCH } else { 1 }
}

impl ViewTimer {
    pub fn new(tuning: Tuning) -> Self {
        Self {
            configured_interval: duration(tuning.block_interval_ms),
            configured_timeout: duration(tuning.view_timeout_ms),
            debt: Duration::ZERO,
            first_over_at: BTreeMap::new(),
            counted: Default::default(),
            asynchronous: None,
            slowest: Default::default(),
            witness_write: Duration::ZERO,
        }
    }

    /// A certificate takes a healthy leader three round trips to a quorum, after a wait for the next
    /// instance. Pings do not show slow disks or processors. But an asynchronous view does, and
    /// liars cannot draw one out, so a leader gets at least as long as those have lately taken.
    pub fn timeout(&self, env: &Env, links: &Links) -> Duration {
        let round_trip =
            links.quorum_round_trip().max(links.usual_quorum_round_trip()).max(links.lag());
        let slack =
            SLACK + self.configured_interval.unwrap_or(SLACK_EACH * env.thresholds.n as u32);
        // A vote waits for the witness's write that is under way, and then for its own.
        let usual = slack + 3 * (round_trip + 2 * self.witness_write);
        // A stall leaves slow processors idle, and the next leader finds them as slow as before.
        let usual = if Overload::is_recent(env) { usual * STRETCH } else { usual };
        self.configured_timeout.unwrap_or(usual.max(self.slowest_view(env)))
    }

    pub fn on_witness_write(&mut self, took: Duration) {
        self.witness_write = (self.witness_write * 7 + took.min(SLOWEST_WITNESS)) / 8;
    }

    fn slowest_view(&self, env: &Env) -> Duration {
        if env.now < self.slowest.1 { self.slowest.0 } else { Duration::ZERO }
    }

    /// Takes the view that the next block waits for, if that is an asynchronous one.
    pub fn on_asynchronous_view(&mut self, env: &Env, view: Option<(BlockNumber, View)>) {
        if let Some((_, since)) = self.asynchronous.take_if(|it| Some(it.0) != view) {
            let took = (env.now - since).min(LONGEST_DELAY);
            if took >= self.slowest_view(env) {
                self.slowest = (took, env.now + MEMORY);
            }
        }
        self.asynchronous = self.asynchronous.or(view.map(|view| (view, env.now)));
    }

    /// The order was overdue through no leader's fault.
    pub fn forgive(&mut self, env: &Env) {
        (self.debt, self.counted) = (Duration::ZERO, (env.now, false));
    }

    /// Takes the `instances` whose first view is over for everybody. A withdrawal alone does not show
    /// that, since a liar may send it to only one validator, whose complaint the other liars then join.
    pub fn on_first_views_over(
        &mut self,
        env: &Env,
        head: BlockNumber,
        instances: impl Iterator<Item = BlockNumber>,
    ) {
        self.first_over_at.retain(|instance, _| *instance > head);
        instances.for_each(|instance| _ = self.first_over_at.entry(instance).or_insert(env.now));
    }

    /// How many of each instance's leader views have had their time, if more was `due` to be ordered
    /// by then. The first has once the debt is half a timeout, and each other one gets a timeout
    /// beyond that, or beyond an earlier end of the first. No debt arises while the first leaders are `passed_over` anyway.
    pub fn expired_views(
        &mut self,
        env: &mut Env,
        timeout: Duration,
        (head, due): (BlockNumber, Option<Duration>),
        passed_over: bool,
    ) -> usize {
        let overdue = due.is_some_and(|due| env.reached(due)) && !passed_over;
        let (then, was_overdue) = std::mem::replace(&mut self.counted, (env.now, overdue));
        let passed = env.now.saturating_sub(then);
        self.debt = match was_overdue {
            _ if passed_over => Duration::ZERO,
            true => self.debt + passed,
            false => self.debt.saturating_sub(passed / 4),
        };
        let in_debt = overdue && env.reached(env.now + (timeout / 2).saturating_sub(self.debt));
        // A complaint that it has joined wipes out the debt, and may come from a peer that lags and
        // reach only a little way. So it makes its own as well.
        let in_debt = in_debt || (passed_over && was_overdue);
        let later = 1..env.rules.leader_views;
        let over_at = self.first_over_at.get(&head.next());
        let end = |view: u8| {
            let first_end = due? + timeout / 2;
            let began = over_at.map_or(first_end, |at| first_end.min(*at));
            Some(first_end.max(began + timeout * view.into()))
        };
        let last = later.rev().find(|view| end(*view).is_some_and(|end| env.reached(end)));
        last.map_or(in_debt.into(), |view| usize::from(view) + 1)
    }

    /// Whether all leader views have had their time, which is a timeout each.
    pub fn refuses(env: &mut Env, timeout: Duration, due: Option<Duration>) -> bool {
        due.is_some_and(|due| env.reached(due + timeout * env.rules.leader_views.into()))
    }
}
