//! Lies about links and progress. `false-reports` is made of them, and the lies that need the lead
//! get it with them.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId, ValidatorSet};
use tidelog_protocol::wire::{
    AgreementMessage, Complaint, DispersalMessage, LedgerMessage, LinkMessage, Message, RoundTrips,
    ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::liar::{Context, Strategy};

const NEAR: Duration = Duration::ZERO;

/// Tells its own orderer that no peer is fit to lead, so that it names itself.
pub(super) fn keep_the_lead(input: &mut Input) {
    if let Input::Message { message: Message::Link(LinkMessage::Ping(_, report)), .. } = input {
        *report = RoundTrips::default();
    }
}

/// Reports liars as near and all others as far, so that its peers name a liar as leader and wait
/// longest for it.
pub(super) fn bid_for_the_lead(cx: &Context, message: &mut Message) {
    if let Message::Link(LinkMessage::Ping(_, report)) = message {
        *report = cx.thresholds.validators().map(|id| cx.is_liar(id).then_some(NEAR)).collect();
    }
}

/// Claims a block far ahead, and says whether `message` was an ack. A claim is verified only by
/// somebody who needs an ack on that very block.
pub(super) fn claim_to_be_ahead(message: &mut Message) -> bool {
    let Message::Ledger(LedgerMessage::Newest(number, _)) = message else { return false };
    *number = number.plus(1_000_000);
    true
}

/// Whether `message` helps its receiver to a quorum, or to a block that it has missed.
pub(super) fn is_help(message: &Message) -> bool {
    use LedgerMessage::{Ack, Cut, Decided, Headers, Proofs, RecentBlock};
    use ViewMessage::{CoinShare, CommitVote, LockVote, ViewChange};
    matches!(
        message,
        Message::Dispersal(DispersalMessage::Vote(..))
            | Message::Ledger(
                Ack(..) | Decided(..) | Cut(..) | Headers(..) | Proofs(_) | RecentBlock(_)
            )
            | Message::Link(LinkMessage::Complaint(_))
            | Message::Agreement(AgreementMessage {
                body: LockVote(_) | CommitVote(_) | CoinShare(_) | ViewChange(_),
                ..
            })
    )
}

/// Gives no vote, so that every quorum needs the slowest honest validator, and claims to be far
/// ahead. It complains of every leader, so that one honest complaint is enough. It reports the
/// farthest honest validators as near, to make one of them the leader and all timers too short, and
/// it withholds its pongs from the f best placed, so that they think themselves far away.
#[derive(Default)]
pub(super) struct FalseReports {
    /// The longest round trip that each honest validator reports, which its quorums will take.
    reach: BTreeMap<ValidatorId, Option<Duration>>,
}

impl FalseReports {
    fn is_well_placed(&self, cx: &Context, id: ValidatorId) -> bool {
        let own = self.reach.get(&id).map(|reach| (*reach, id));
        self.reach.iter().filter(|it| Some((*it.1, *it.0)) < own).count() < cx.thresholds.f
    }
}

impl Strategy for FalseReports {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Link(LinkMessage::Ping(_, report)) } =
            &input
            && !cx.is_liar(*from)
        {
            let reported = cx.honest_peers().into_iter().filter_map(|id| report.get(id));
            self.reach.insert(*from, reported.max());
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        match &mut outgoing.message {
            Message::Link(LinkMessage::Ping(_, report)) => {
                let is_near = |id| id != cx.me && (cx.is_liar(id) || !self.is_well_placed(cx, id));
                *report =
                    cx.thresholds.validators().map(|id| is_near(id).then_some(NEAR)).collect();
                cx.send(
                    cx.peers(),
                    LinkMessage::Complaint(Complaint::of_all(BlockNumber(u64::MAX))),
                );
            }
            Message::Link(LinkMessage::Pong { .. }) => {
                let is_answered = |id: &_| cx.is_liar(*id) || !self.is_well_placed(cx, *id);
                outgoing.to = outgoing.to.iter().filter(is_answered).collect();
            }
            Message::Dispersal(DispersalMessage::Arrived(_, clock)) => *clock += 150_000,
            message if is_help(message) => outgoing.to = ValidatorSet::default(),
            message => {
                if !claim_to_be_ahead(message) {
                    return Some(outgoing);
                }
            }
        }
        cx.count_lie();
        Some(outgoing).filter(|it| !it.to.is_empty())
    }
}
