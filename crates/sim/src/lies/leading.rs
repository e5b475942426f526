//! The lies of a leader that signs nothing false: `slow-leader` and `hide-decision`.
//!
//! Both bid for the lead with false reports, name themselves once they have it, and help only
//! their accomplices, so that an honest leader needs every honest vote.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId, View};
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, LedgerMessage, LinkMessage, Message, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::reports::{claim_to_be_ahead, is_help};
use super::strategy::{Context, Strategy};

/// What both lies make of anything that the orderer says.
fn scheme(cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
    // Lane votes would only slow dispersal, which is not these lies' aim.
    if is_help(&outgoing.message) && !matches!(outgoing.message, Message::Dispersal(_)) {
        outgoing.to = outgoing.to.iter().filter(|peer| cx.is_liar(*peer)).collect();
        cx.count_lie();
    }
    Some(outgoing).filter(|it| !it.to.is_empty())
}

/// Keeps certificates from its orderer while it leads, so that blocks come at the usual rate and are
/// all stale. It holds them longer and longer until an honest validator complains of it, and from
/// then on stays a little below that limit. The lanes of f honest validators are held twice as long,
/// since so few cannot depose it.
pub(super) struct SlowLeader {
    held: BTreeMap<(Duration, u64), Input>,
    count: u64,
    /// Its newest proposal in a first view.
    led: Option<BlockNumber>,
    hold: Duration,
    limit: Duration,
}

impl SlowLeader {
    const FIRST_HOLD: Duration = Duration::from_millis(300);
    /// For each proposal.
    const GROWTH: Duration = Duration::from_millis(5);
    const LONGEST_HOLD: Duration = Duration::from_secs(30);

    pub fn new() -> Self {
        let (held, hold, limit) = (BTreeMap::new(), Self::FIRST_HOLD, Self::LONGEST_HOLD);
        Self { held, count: 0, led: None, hold, limit }
    }

    fn leads(&self, cx: &Context) -> bool {
        self.led.is_some_and(|instance| cx.head <= instance)
    }

    fn back_off(&mut self, cx: &mut Context) {
        self.limit = (self.hold * 7 / 8).max(Self::FIRST_HOLD);
        (self.hold, self.led) = (self.limit, None);
        cx.extra_inputs.extend(std::mem::take(&mut self.held).into_values());
    }
}

impl Strategy for SlowLeader {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { from, message } = &input else { return Some(input) };
        if !self.leads(cx) {
            return Some(input);
        }
        match message {
            Message::Link(LinkMessage::Complaint(it))
                if it.made.0[0] > cx.head && !cx.is_liar(*from) =>
            {
                self.back_off(cx)
            }
            Message::Dispersal(DispersalMessage::Certified(it)) if self.held.len() < 10_000 => {
                let few = &cx.honest_peers()[..cx.thresholds.f];
                let times = if few.contains(&it.header.lane) { 2 } else { 1 };
                self.count += 1;
                self.held.insert((cx.now + times * self.hold, self.count), input);
                cx.count_lie();
                return None;
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Agreement(AgreementMessage {
            instance,
            view: View(0),
            body: ViewMessage::Propose(_),
        }) = outgoing.message
        {
            self.led = Some(instance);
            self.hold = (self.hold + Self::GROWTH).min(self.limit);
        }
        scheme(cx, outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        while let Some(due) = self.held.first_entry().filter(|it| cx.reached(it.key().0)) {
            cx.extra_inputs.push(due.remove());
        }
    }
}

/// Shows its commit certificates to one honest validator, each only when most others have found out
/// about the one before. With the liars' claims, f + 1 then seem to have the block. Every other ten
/// seconds it shows them at once to all but f honest validators, who are too few to depose it.
#[derive(Default)]
pub(super) struct HideDecision {
    hidden: VecDeque<(BlockNumber, Message)>,
    /// The newest block of each honest validator.
    heads: BTreeMap<ValidatorId, BlockNumber>,
}

impl Strategy for HideDecision {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Ledger(LedgerMessage::Newest(head, _)) } =
            &input
            && !cx.is_liar(*from)
        {
            self.heads.insert(*from, *head);
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Agreement(AgreementMessage {
            instance,
            body: ViewMessage::CommitCertificate(_),
            ..
        }) = outgoing.message
        {
            self.hidden.push_back((instance, outgoing.message.clone()));
            outgoing.to = outgoing.to.iter().filter(|peer| cx.is_liar(*peer)).collect();
            cx.count_lie();
        }
        claim_to_be_ahead(&mut outgoing.message);
        scheme(cx, outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        let (honest, f) = (cx.honest_peers(), cx.thresholds.f);
        let from_most = (cx.now.as_secs() / 10).is_multiple_of(2);
        let witnesses = &honest[..if from_most { 1 } else { honest.len().saturating_sub(f) }];
        self.hidden.retain(|(instance, certificate)| {
            let ready = self.heads.values().filter(|head| head.next() >= *instance).count();
            let shown = !from_most || ready > f;
            if shown {
                cx.send(witnesses.iter().copied(), certificate.clone());
            }
            !shown
        });
    }
}
