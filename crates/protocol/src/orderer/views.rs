//! Agreement, with the policy's choices of when to propose and when to give up on a leader
//! (rules V2 to V7).

use tidelog_core::{BlockNumber, ValidatorSet, View};

use crate::agreement::{Agreement, Routes};
use crate::context::Context;
use crate::dispersal::{Claims, Lanes};
use crate::ledger::Ledger;
use crate::policy::{OpenView, Policy};
use crate::wire::{DispersalMessage, LinkMessage};

pub(super) struct Views<'a> {
    pub cx: &'a mut Context,
    pub policy: &'a mut Policy,
    pub lanes: &'a mut Lanes,
    pub agreement: &'a mut Agreement,
    pub ledger: &'a mut Ledger,
    /// The epoch's last block, once that is known.
    pub last: Option<BlockNumber>,
}

impl Views<'_> {
    /// Does what is due in every open instance, and hands their decisions to the ledger.
    pub fn drive(&mut self, horizon: BlockNumber) {
        self.agreement.open(self.cx, horizon, self.last);
        if self.cx.rules().leader_views > 0 {
            self.watch_leaders();
            let (relays, neighbours) = self.policy.relays_and_neighbours();
            self.agreement.routes = Routes { relays, neighbours };
        }
        loop {
            for decision in self.agreement.drive(self.cx, self.lanes) {
                self.ledger.decide(self.cx, decision);
            }
            self.propose();
            if !self.agreement.retry_early(self.cx, self.lanes) {
                return self.verify_ahead();
            }
        }
    }

    /// Forwards late certificates to the leaders, and gives up on those that have had their time.
    fn watch_leaders(&mut self) {
        let Self { cx, policy, lanes, agreement, ledger, .. } = self;
        let certified = Vec::from_iter(lanes.claimed().copied());
        let open = |instance| {
            let (view, leaders) = (agreement.view(cx, instance).0, agreement.leaders()[&instance]);
            let has_stopped = agreement.has_stopped(instance);
            OpenView {
                instance,
                view,
                has_stopped,
                leaders,
                is_dictated: agreement.is_dictated(instance),
                has_proposal: agreement.has_proposal(instance),
            }
        };
        let views: Vec<_> = agreement.undecided().into_iter().map(open).collect();
        let leaders = agreement.leaders().values().flatten().copied().collect();
        let head = ledger.head().block.number;
        agreement.abandoned = policy.watch_leaders(&mut cx.env, head, &views, leaders, &certified);
        if let Some(complaint) = policy.complaint(&mut cx.env, head, false) {
            cx.send_now(cx.thresholds().validators(), LinkMessage::Complaint(complaint));
        }
        agreement.cast_spared_votes(cx, |env, at, since| policy.casts_own_vote(env, at, since));
        if agreement.early_since().is_some_and(|since| policy.votes_are_late(&mut cx.env, since)) {
            agreement.certify_early_tips(cx, lanes);
        }
        let refuted_since = agreement.refuted_since(cx, lanes);
        if refuted_since.is_some_and(|since| policy.withdraws_refuted(&mut cx.env, since))
            || agreement.early_since().is_some_and(|since| policy.withdraws(&mut cx.env, since))
        {
            agreement.withdraw(cx);
        }
        let at_work = views.iter().filter_map(|it| agreement.view(cx, it.instance).1);
        for leader in ValidatorSet::from_iter(at_work.filter(|it| *it != cx.me())).iter() {
            let late = policy.lanes_to_forward(&mut cx.env, leader);
            if !late.is_empty() {
                for certificate in lanes.certificates(cx, &late) {
                    cx.send(leader, DispersalMessage::Certified(certificate));
                }
            }
        }
    }

    /// Times the certificates of the batches that it has voted for. Everybody does, since anybody
    /// may be named leader.
    fn time_certificates(&mut self) {
        let Self { cx, policy, lanes, .. } = self;
        let uncertified = cx.thresholds().validators().flat_map(|lane| lanes.uncertified(lane));
        policy.on_uncertified(&cx.env, &Vec::from_iter(uncertified));
    }

    fn trusts_claims(cx: &Context, policy: &Policy, view: View) -> bool {
        cx.rules().has_leader(view) && policy.trusts_claims(&cx.env)
    }

    /// The claims that a proposer in `view` must verify.
    fn claims_in(cx: &Context, policy: &Policy, view: View) -> Claims {
        match Self::trusts_claims(cx, policy, view) {
            true if policy.spares_own_vote(&cx.env) => Claims::None,
            true => Claims::Needed,
            false => Self::claims_without_trust(cx, policy),
        }
    }

    fn claims_without_trust(cx: &Context, policy: &Policy) -> Claims {
        policy.most_to_verify(&cx.env).map_or(Claims::All, Claims::Lowest)
    }

    /// Verifies the claims that its next proposal or vote will rest on.
    fn verify_ahead(&mut self) {
        let Self { cx, policy, lanes, agreement, .. } = self;
        // Most of the batches that it has not voted for then wait in its own inbox.
        if cx.env.is_overloaded() {
            return;
        }
        let needs_all = |number: BlockNumber| {
            let (view, leader) = agreement.view(cx, number);
            let is_next = view == View(0) && agreement.leaders()[&number][1] == cx.me();
            (leader.is_none_or(|it| it == cx.me()) && !Self::trusts_claims(cx, policy, view))
                || (is_next && policy.expects_view_change(&cx.env))
        };
        let which = if agreement.undecided().into_iter().any(needs_all) {
            Self::claims_without_trust(cx, policy)
        } else {
            Claims::Needed
        };
        lanes.verify_ahead(cx, which);
    }

    /// Proposes wherever this validator is a proposer. Unless others wait for it, it does so only at
    /// the policy's pace, and only if it has a batch that it has not yet proposed.
    fn propose(&mut self) {
        if self.cx.rules().has_leader(View(0)) {
            self.time_certificates();
        }
        let Self { cx, policy, lanes, agreement, .. } = self;
        let undecided = agreement.undecided();
        for (place, &number) in undecided.iter().enumerate() {
            if !agreement.may_propose(cx, number) {
                continue;
            }
            let ((view, leader), begun) = (agreement.view(cx, number), agreement.has_begun(number));
            let awaited = match (view, leader) {
                (View(0), _) => (begun && leader.is_none()) || agreement.is_overtaken(number),
                // When a leader fails, all open instances change view together. Proposed together
                // they would all have the same cut, fill thin links, and stay in a bunch.
                _ if cx.rules().has_leader(view.minus(1)) => {
                    place == 0 || agreement.is_pressing(number)
                }
                _ => true,
            };
            let is_first_leader = view == View(0) && leader.is_some();
            let early = if is_first_leader { policy.early_tips(&mut cx.env) } else { Vec::new() };
            let has_news =
                || begun || !lanes.claimed().chain(&early).all(|tip| agreement.has_proposed(tip));
            let earlier = undecided[..place].iter();
            let unproposed = earlier.filter(|it| !agreement.has_proposal(**it)).count() as u32;
            if awaited || (has_news() && policy.may_start(&mut cx.env, (number, view), unproposed))
            {
                let incumbents = agreement.leaders().values().map(|it| it[0]).collect();
                // A dictated cut is old and has its leader, so the next fresh one follows at once.
                let is_fresh = !agreement.is_dictated(number);
                let leader =
                    if is_fresh { policy.nominate(&cx.env, view, &incumbents) } else { cx.me() };
                let which = Self::claims_in(cx, policy, view);
                agreement.propose(cx, lanes, number, (&early, which), leader);
            }
        }
    }
}
