//! Lies about links and progress. `false-reports` is made of them, and the lies that need the lead
//! get it with them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId, ValidatorSet, View};
use tidelog_protocol::wire::{
    AgreementMessage, Complaint, ComplaintReport, DispersalMessage, LedgerMessage, LinkMessage,
    Message, RoundTrips, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::strategy::{Context, Strategy};

const NEAR: Duration = Duration::ZERO;

/// Gets the lead and keeps it, for the lies that do most harm there. It reports liars as near and all
/// others as far, which also makes timers long. It is slow to answer an honest leader's pings, so
/// that that one thinks itself badly placed. Its own orderer hears no reports, and so names itself.
#[derive(Default)]
pub(super) struct Bid {
    /// Who last proposed in a first view.
    leader: Option<ValidatorId>,
    pongs: VecDeque<(Duration, Outgoing)>,
}

impl Bid {
    /// Longer than any honest round trip, and too short to count as silence.
    const DELAY: Duration = Duration::from_millis(400);
}

impl Strategy for Bid {
    fn hear(&mut self, _: &mut Context, mut input: Input) -> Option<Input> {
        match &mut input {
            Input::Message { message: Message::Link(LinkMessage::Ping(_, report)), .. } => {
                *report = RoundTrips::default();
            }
            Input::Message { from, message: Message::Agreement(it) }
                if it.view == View(0) && matches!(it.body, ViewMessage::Propose(_)) =>
            {
                self.leader = Some(*from);
            }
            _ => {}
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        let to_leader = self.leader.is_some_and(|it| outgoing.to.contains(it) && !cx.is_liar(it));
        match &mut outgoing.message {
            Message::Link(LinkMessage::Ping(_, report)) => {
                let validators = cx.thresholds.validators();
                *report = validators.map(|id| cx.is_liar(id).then_some(NEAR)).collect();
            }
            Message::Link(LinkMessage::Pong { .. }) if to_leader => {
                self.pongs.push_back((cx.now + Self::DELAY, outgoing));
                return None;
            }
            Message::Agreement(it) if matches!(it.body, ViewMessage::Propose(_)) => {
                self.leader = None
            }
            _ => {}
        }
        Some(outgoing)
    }

    fn act(&mut self, cx: &mut Context) {
        while let Some((_, pong)) = self.pongs.pop_front_if(|(due, _)| cx.reached(*due)) {
            cx.send(pong.to.iter(), pong.message);
        }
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
    use ViewMessage::{CoinShare, CommitVote, LockVote, ViewChange, VoteCopy};
    matches!(
        message,
        Message::Dispersal(DispersalMessage::Vote(..))
            | Message::Ledger(
                Ack(..) | Decided(..) | Cut(..) | Headers(..) | Proofs(_) | RecentBlock(_)
            )
            | Message::Link(LinkMessage::Complaint(_))
            | Message::Agreement(AgreementMessage {
                body: LockVote(..) | CommitVote(..) | CoinShare(_) | ViewChange(_) | VoteCopy(..),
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
                    LinkMessage::Complaint(ComplaintReport::upholding(Complaint::of_all(
                        BlockNumber(u64::MAX),
                    ))),
                );
            }
            Message::Link(LinkMessage::Pong { .. }) => {
                let is_answered = |id: &_| cx.is_liar(*id) || !self.is_well_placed(cx, *id);
                outgoing.to = outgoing.to.iter().filter(is_answered).collect();
            }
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
