//! Which leaders are not worth waiting for (rule V2).

use std::time::Duration;

use tidelog_core::{BlockNumber, View};

use super::complaints::Complaints;
use super::hidden_decisions::HiddenDecisions;
use super::leader_election::LeaderElection;
use super::links::Links;
use crate::env::Env;
use crate::wire::Leaders;

/// The view that an undecided instance is in.
#[derive(Clone, Copy)]
pub(crate) struct OpenView {
    pub instance: BlockNumber,
    pub view: View,
    /// Whether this validator has sent its view change, and waits for the next view to open.
    pub has_stopped: bool,
    pub leaders: Leaders,
    /// Whether a lock from an earlier view dictates its cut.
    pub is_dictated: bool,
    /// Whether a proposal has been made or heard in this view.
    pub has_proposal: bool,
}

/// What is known against leaders.
pub(super) struct Unfit<'a> {
    pub env: &'a Env,
    pub links: &'a Links,
    pub election: &'a LeaderElection,
    pub hidden: &'a HiddenDecisions,
    pub timeout: Duration,
}

impl Unfit<'_> {
    pub fn leads(&self, open: &OpenView, view: usize) -> bool {
        let leader = open.leaders[view];
        // The rotation may come round to a leader that has failed before it is known to be silent.
        let has_failed = self.election.is_banned(self.env, leader);
        // Or to one that answers every ping, but so late that its proposal and its two certificates cannot come in time.
        let is_too_far = self.links.round_trip(leader) > self.timeout * 2 / 3;
        (view > 0 && (has_failed || is_too_far))
            || !self.env.listens_to(leader)
            || self.links.has_gone_silent(self.env, leader)
            || self.links.is_too_thin_to_lead(leader)
    }

    /// Complains at once of the views that such leaders have.
    pub fn skip(&self, complaints: &mut Complaints, views: &[OpenView]) {
        let env = self.env;
        for view in 0..env.rules.leader_views.into() {
            // A complaint covers all earlier instances, so it must stop at the first fit leader.
            let is_left = |it: &OpenView| it.view.0 as usize > view;
            let over = views.iter().take_while(|it| is_left(it) || self.leads(it, view));
            // Most instances never come to their later views.
            let is_reached = |it: &&OpenView| match view.checked_sub(it.view.0 as usize) {
                // A withdrawal ends a view without any complaint.
                Some(1) if it.has_stopped => true,
                Some(1..) => complaints.covers(env, view - 1, it.instance),
                ahead => ahead.is_some(),
            };
            if let Some(last) = over.filter(is_reached).last() {
                complaints.make(env, view, last.instance);
            }
        }
        // A cut that such a leader has locked most likely names it again. The complaint of that view
        // is then upheld before its instance opens.
        let over = views.iter().take_while(|it| self.leads(it, 0));
        if let Some(last) = over.filter(|it| it.is_dictated && it.view == View(1)).last() {
            complaints.make(env, 0, last.instance.plus(env.window()));
        }
        // A liar at work can lock cuts that name it beyond the complaint, and each of those may name
        // it once more before this one is upheld. A longer reach would end honest leaders' views.
        let upheld = complaints.upheld(env).0[0];
        let clings = |it: &&OpenView| {
            let Self { election, hidden, .. } = self;
            let leader = it.leaders[0];
            let was_late = election.was_just_late(env, leader) && election.is_banned(env, leader);
            (was_late || hidden.suspects(env, leader)) && !self.leads(it, 0) && it.instance > upheld
        };
        if let Some(last) = views.iter().rfind(clings) {
            complaints.make(env, 0, last.instance.plus(env.window()));
        }
    }
}
