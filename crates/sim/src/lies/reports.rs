//! Lies about links and progress. `false-reports` is made of them, and the lies that need the lead
//! get it with them.

use tidelog_core::ValidatorSet;
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, LedgerMessage, LinkMessage, Message, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::liar::{Context, Strategy};

/// Tells its own orderer that no peer is fit to lead, so that it names itself.
pub(super) fn keep_the_lead(input: &mut Input) {
    if let Input::Message { message: Message::Link(LinkMessage::Pong { as_leader, .. }), .. } =
        input
    {
        *as_leader = None;
    }
}

/// Tells its peers whatever makes them name a liar as leader, and wait longest for it.
pub(super) fn bid_for_the_lead(_: &Context, message: &mut Message) {
    if let Message::Link(LinkMessage::Pong { ping, as_leader, .. }) = message {
        (*ping, *as_leader) = (0, Some(0));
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
    use LedgerMessage::{Ack, Cut, Decided, Headers, RecentBlock};
    use ViewMessage::{CoinShare, CommitVote, LockVote, ViewChange};
    matches!(
        message,
        Message::Dispersal(DispersalMessage::Vote(..))
            | Message::Ledger(Ack(..) | Decided(..) | Cut(..) | Headers(..) | RecentBlock(_))
            | Message::Agreement(AgreementMessage {
                body: LockVote(_) | CommitVote(_) | CoinShare(_) | ViewChange(_),
                ..
            })
    )
}

/// Gives no vote, so that every quorum needs the slowest honest validator. Meanwhile it looks near,
/// quick and far ahead, so that its peers count on it and set their timers too short.
pub(super) struct FalseReports;

impl Strategy for FalseReports {
    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        match &mut outgoing.message {
            Message::Link(LinkMessage::Pong { ping, as_leader, .. }) => {
                (*ping, *as_leader) = (u64::MAX, Some(0));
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
