//! `overclaim`: attacks what a leader takes on trust (rules V5 and V8).
//!
//! Most of the time its lane is prompt, so that it earns early tips. Then it gives a batch to the leader
//! alone. It claims a false certificate for that, to the leader or to everybody, or claims none and lets
//! the other offers out at about the time of a withdrawal. Liars take turns, so one is always trusted.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{Header, Statement, ValidatorId};
use tidelog_protocol::wire::{AvailabilityCertificate, DispersalMessage, Message, ViewMessage};
use tidelog_protocol::{Input, Outgoing};

use super::strategy::{Context, Strategy};

/// Each liar spoils one batch in so long a time, on average.
const SPOIL_EVERY: Duration = Duration::from_secs(6);
/// A leader on four continents withdraws within this range, and gives up on a false claim before its end.
const HOLDS: std::ops::Range<Duration> = Duration::from_millis(400)..Duration::from_millis(2000);

#[derive(Default)]
pub(super) struct Overclaim {
    leader: Option<ValidatorId>,
    next_at: Option<Duration>,
    /// Until when its offers go only to the leader.
    holds_until: Duration,
    held: BTreeMap<ValidatorId, Vec<Message>>,
}

impl Overclaim {
    fn spoil(&mut self, cx: &mut Context, leader: ValidatorId, header: Header) {
        cx.count_lie();
        let told = match cx.rng.random_range(0..3) {
            0 => Vec::new(),
            1 => vec![leader],
            _ => cx.honest_peers(),
        };
        let hold = if told.is_empty() { cx.rng.random_range(HOLDS) } else { HOLDS.end };
        self.holds_until = cx.now + hold;
        let as_of = cx.fences.newest();
        let vote = cx.setup.signer.vote(&Statement::Batch { tip: header.tip(), as_of });
        let Some(mut votes) = cx.setup.verifier.aggregate(&[(cx.me, vote)]) else { return };
        votes.signers = cx.thresholds.validators().collect();
        let claim = AvailabilityCertificate { header, as_of, votes };
        cx.send(told, DispersalMessage::Certified(claim));
    }
}

impl Strategy for Overclaim {
    fn hear(&mut self, _: &mut Context, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Agreement(it) } = &input
            && matches!(it.body, ViewMessage::Propose(_))
        {
            self.leader = Some(*from);
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        let (Message::Dispersal(DispersalMessage::Offer(offer)), Some(leader)) =
            (&outgoing.message, self.leader)
        else {
            return Some(outgoing);
        };
        let next_at = cx.now + cx.rng.random_range(HOLDS.end..2 * SPOIL_EVERY - HOLDS.end);
        if cx.now >= *self.next_at.get_or_insert(next_at) {
            self.next_at = Some(next_at);
            self.spoil(cx, leader, offer.signed.header);
        }
        if cx.now < self.holds_until {
            for peer in outgoing.to.clone().iter().filter(|it| *it != leader) {
                outgoing.to.remove(peer);
                self.held.entry(peer).or_default().push(outgoing.message.clone());
            }
        }
        Some(outgoing).filter(|it| !it.to.is_empty())
    }

    fn act(&mut self, cx: &mut Context) {
        if cx.reached(self.holds_until) {
            for (peer, offers) in std::mem::take(&mut self.held) {
                offers.into_iter().for_each(|it| cx.send([peer], it));
            }
        }
    }
}
