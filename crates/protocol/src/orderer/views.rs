//! Agreement, with the policy's choices of when to propose and when to give up on a leader
//! (rules V2 to V5).

use tidelog_core::{BlockNumber, ValidatorSet, View};

use crate::agreement::Agreement;
use crate::context::Context;
use crate::dispersal::Lanes;
use crate::ledger::Ledger;
use crate::policy::{OpenView, Policy, Remedy, Situation};
use crate::wire::DispersalMessage;

pub(super) struct Views<'a> {
    pub cx: &'a mut Context,
    pub policy: &'a mut Policy,
    pub lanes: &'a mut Lanes,
    pub agreement: &'a mut Agreement,
    pub ledger: &'a mut Ledger,
}

impl Views<'_> {
    /// Does what is due in every open instance, and hands their decisions to the ledger.
    pub fn drive(&mut self, horizon: BlockNumber) {
        self.agreement.open(self.cx, horizon);
        let has_leaders = self.cx.rules().has_leader(View(0));
        let early = if has_leaders { self.watch_leaders() } else { ValidatorSet::default() };
        loop {
            for decision in self.agreement.drive(self.cx, self.lanes) {
                self.ledger.decide(self.cx, decision);
            }
            self.propose(&early);
            if !self.agreement.retry_early(self.cx, self.lanes) {
                return;
            }
        }
    }

    /// Forwards late certificates to the leaders, and gives up on those that have had their time.
    /// Returns the lanes that this validator may propose beyond their certificates.
    fn watch_leaders(&mut self) -> ValidatorSet {
        let Self { cx, policy, lanes, agreement, ledger } = self;
        let open = |instance| {
            let (view, leaders) = (agreement.view(cx, instance).0, agreement.leaders()[&instance]);
            OpenView { instance, view, leaders }
        };
        let views: Vec<_> = agreement.undecided().into_iter().map(open).collect();
        let uncertified =
            cx.thresholds().validators().filter_map(|it| lanes.uncertified(it).next());
        let situation = Situation {
            head: ledger.head().block.number,
            views: &views,
            leaders: agreement.leaders().values().copied().collect(),
            certified: &Vec::from_iter(lanes.claimed().copied()),
            uncertified: &Vec::from_iter(uncertified),
            early_wait: agreement.early_wait(lanes),
        };
        let advice = policy.watch_leaders(&cx.env, situation);
        agreement.abandoned = advice.abandoned;
        match advice.remedy {
            Some(Remedy::Certify) => agreement.certify_early_tips(cx, lanes),
            Some(Remedy::Withdraw) => agreement.withdraw(cx),
            None => {}
        }
        if !advice.late.is_empty() {
            let first = agreement.leaders().values().map(|leaders| leaders[0]);
            let current = views.iter().filter_map(|it| agreement.view(cx, it.instance).1);
            let to: Vec<_> = first.chain(current).collect();
            for certificate in lanes.certified(cx, &advice.late).1 {
                cx.send_now(to.iter().copied(), DispersalMessage::Certified(certificate));
            }
        }
        advice.early
    }

    /// Proposes wherever this validator is a proposer. Unless others wait for it, it does so only at
    /// the policy's pace, and only if it has a batch that it has not yet proposed.
    fn propose(&mut self, early: &ValidatorSet) {
        let none = ValidatorSet::default();
        let Self { cx, policy, lanes, agreement, .. } = self;
        for (place, number) in agreement.undecided().into_iter().enumerate() {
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
            let early = if view == View(0) { early } else { &none };
            let has_news = || {
                let early = early.iter().filter_map(|lane| lanes.uncertified(lane).last());
                let mut tips = lanes.claimed().copied().chain(early);
                begun || !tips.all(|tip| agreement.has_proposed(&tip))
            };
            if (awaited || has_news())
                && let Some(leader) = policy.propose(&cx.env, view, awaited)
            {
                agreement.propose(cx, lanes, number, early, leader);
            } else {
                lanes.verify_ahead(cx);
            }
        }
    }
}
