//! Joins all that judges leaders, and says what follows from it (rules V2 to V5).

use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Tip, ValidatorId, ValidatorSet, View};

use super::complaints::Complaints;
use super::early_tips::{EarlyTips, Remedy};
use super::leader_election::LeaderElection;
use super::links::Links;
use super::tuning::Tuning;
use super::unordered::Unordered;
use super::view_timer::ViewTimer;
use crate::env::Env;
use crate::wire::{Complaint, Decision, Leaders};

pub(super) struct Leadership {
    view_timer: ViewTimer,
    unordered: Unordered,
    pub complaints: Complaints,
    election: LeaderElection,
    early_tips: EarlyTips,
    /// Who leads the instances to come. It is empty in a cluster without leader views.
    leaders: Vec<Leaders>,
}

/// Where agreement stands.
pub(crate) struct Situation<'a> {
    pub head: BlockNumber,
    /// The undecided instances, in order.
    pub views: &'a [OpenView],
    /// The leaders of the W instances after the head.
    pub leaders: Vec<Leaders>,
    /// By rising lane: the highest unordered batches with certificates, and the lowest that have
    /// this validator's vote and none.
    pub certified: &'a [Tip],
    pub uncertified: &'a [Tip],
    /// Since when an own proposal with early tips has been waiting for lock votes, and the lanes in
    /// it that still lack certificates.
    pub early_wait: Option<(Duration, ValidatorSet)>,
}

/// The view that an undecided instance is in.
#[derive(Clone, Copy)]
pub(crate) struct OpenView {
    pub instance: BlockNumber,
    pub view: View,
    pub leaders: Leaders,
}

pub(crate) struct Advice {
    /// The views to give no vote in.
    pub abandoned: Complaint,
    /// The lanes whose certificates to forward to the leaders now.
    pub late: ValidatorSet,
    /// The lanes that this validator may propose beyond their certificates.
    pub early: ValidatorSet,
    /// What to do about that proposal now.
    pub remedy: Option<Remedy>,
}

impl Leadership {
    pub fn new(env: &Env, tuning: Tuning) -> Self {
        Self {
            view_timer: ViewTimer::new(tuning),
            unordered: Unordered::new(env),
            complaints: Complaints::new(env),
            election: LeaderElection::new(env),
            early_tips: EarlyTips::new(env),
            leaders: Vec::new(),
        }
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        self.unordered.on_block(block);
        if let Some(decision) = Decision::of(block) {
            self.election.on_block(env, decision.proof.certificate);
        }
    }

    /// Whether `id` may have to propose soon.
    pub fn may_propose(&self, id: ValidatorId) -> bool {
        self.leaders.is_empty() || self.leaders.as_flattened().contains(&id)
    }

    pub fn propose(
        &mut self,
        env: &Env,
        links: &Links,
        view: View,
        is_awaited: bool,
    ) -> Option<ValidatorId> {
        (is_awaited || self.view_timer.may_start(env, view)).then(|| {
            self.view_timer.on_proposed(env, links, view);
            let incumbents = self.leaders.iter().map(|it| it[0]).collect();
            self.election.nominate(env, links, &incumbents)
        })
    }

    pub fn watch(&mut self, env: &Env, links: &mut Links, situation: Situation) -> Advice {
        let Situation { head, views, leaders, certified, uncertified, early_wait } = situation;
        self.leaders = leaders;
        self.unordered.on_certified(env, certified);
        self.note_failures(env, views);
        if let Some((next, since)) = views.first().zip(self.unordered.oldest())
            && env.rules.has_leader(next.view)
        {
            links.wait_for(env, next.leaders[next.view.0 as usize], since);
        }
        self.skip_unfit_leaders(env, links, views);
        let next = views.first().filter(|it| !env.rules.has_leader(it.view));
        self.view_timer.on_asynchronous_view(env, next.map(|it| (it.instance, it.view)));

        let timeout = self.view_timer.timeout(env, links);
        let remedy = self.early_tips.remedy(env, early_wait, timeout);
        Advice {
            abandoned: self.leave_late_leaders(env, links, head, views, timeout),
            late: self.unordered.lanes_to_forward(env, timeout),
            early: self.early_tips.lanes(env, uncertified, timeout),
            remedy,
        }
    }

    /// Learns from the leader views that have ended without a decision.
    fn note_failures(&mut self, env: &Env, views: &[OpenView]) {
        for it in views.iter().filter(|it| it.view > View(0)) {
            let ended = it.view.0.min(env.rules.leader_views.into()) as usize;
            for leader in &it.leaders[1..ended] {
                self.election.on_later_failure(env, it.instance, *leader);
            }
            // A leader that withdraws in time is not at fault.
            if self.complaints.covers(env, 0, it.instance) {
                self.election.on_failure(env, it.instance, it.leaders[0]);
                self.early_tips.pause(env);
            } else {
                self.early_tips.on_withdrawn(env, it.instance);
            }
        }
    }

    /// Complains of the leaders that have had their time, and returns the views to give no vote in.
    fn leave_late_leaders(
        &mut self,
        env: &Env,
        links: &Links,
        head: BlockNumber,
        views: &[OpenView],
        timeout: Duration,
    ) -> Complaint {
        let due = self.unordered.due(env, timeout);
        let passed_over = self.complaints.covers(env, 0, head.next());
        let expired = self.view_timer.expired_views(env, timeout, due, passed_over);
        // The last fit leader keeps the time of those after it, and is left only by refusing. If the
        // network is what is slow, what follows it is slower still, and a complaint would last.
        let is_fit =
            |view: &usize| views.first().is_none_or(|it| !self.is_unfit(env, links, it, *view));
        let last_fit = (1..env.rules.leader_views.into()).rfind(is_fit);
        let expired = expired.min(last_fit.unwrap_or(1));
        // The cuts of the W open instances may be locked already, and they name the next W leaders.
        let last = head.plus(2 * env.window());
        if expired > 0 {
            self.complaints.make(env, 0, last);
        }
        // The rotation may have a better leader for the same view of a later instance. If that one
        // were passed over too, one stall would lead to the next.
        for view in 1..expired {
            let is_alike = |it: &&OpenView| it.leaders[view] == views[0].leaders[view];
            let alike = views.iter().take_while(is_alike).last();
            self.complaints.make(env, view, alike.map_or(head, |it| it.instance));
        }
        // Complaints can be delayed for ever, so in the end it refuses on its own (rule V3).
        match ViewTimer::refuses(env, timeout, due) {
            true => Complaint::of_all(last),
            false => self.complaints.upheld(env),
        }
    }

    /// Complains at once of the views whose leaders are not worth waiting for.
    fn skip_unfit_leaders(&mut self, env: &Env, links: &Links, views: &[OpenView]) {
        for view in 0..env.rules.leader_views.into() {
            // A complaint covers all earlier instances, so it must stop at the first fit leader.
            let is_left = |it: &OpenView| it.view.0 as usize > view;
            let over =
                views.iter().take_while(|it| is_left(it) || self.is_unfit(env, links, it, view));
            // Most instances never come to their later views.
            let is_reached = |it: &&OpenView| match view.checked_sub(it.view.0 as usize) {
                Some(1..) => self.complaints.covers(env, view - 1, it.instance),
                ahead => ahead.is_some(),
            };
            if let Some(last) = over.filter(is_reached).last() {
                self.complaints.make(env, view, last.instance);
            }
        }
    }

    fn is_unfit(&self, env: &Env, links: &Links, open: &OpenView, view: usize) -> bool {
        let leader = open.leaders[view];
        // The rotation may come round to a leader that has failed before it is known to be silent, or
        // to one whose two round trips alone would take longer than it is given.
        let is_hopeless = || {
            self.election.has_lately_failed(env, leader, open.instance)
                || links.round_trip(leader) > self.view_timer.timeout(env, links) * 2 / 3
        };
        (view > 0 && is_hopeless())
            || links.has_gone_silent(env, leader)
            || links.is_too_thin_to_lead(leader)
    }
}
