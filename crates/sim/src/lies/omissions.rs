//! The lies that sign nothing false, and only leave things out: `withhold`, `censor` and `stall`.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::ValidatorSet;
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, LedgerMessage, Message, ViewMessage,
};
use tidelog_protocol::{Input, Outgoing};

use super::strategy::{Context, Strategy};

/// Disperses to a bare quorum, of which it is a member that will not serve its chunk. The quorum
/// changes now and then, since a dead member would stop the lie.
pub(super) struct Withhold;

impl Strategy for Withhold {
    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        if let Message::Dispersal(DispersalMessage::Offer(_)) = outgoing.message {
            let shift = (cx.now.as_secs() / 3) as usize % (cx.thresholds.n - 1);
            let left_out = cx.peers().chain(cx.peers()).skip(shift).take(cx.thresholds.f);
            for peer in left_out {
                if outgoing.to.contains(peer) {
                    outgoing.to.remove(peer);
                    cx.count_lie();
                }
            }
        }
        Some(outgoing)
    }
}

/// Keeps its victims' batches and certificates from its orderer, which therefore never proposes
/// them, and also the proposals that contain them.
pub(super) struct Censor(pub ValidatorSet);

impl Strategy for Censor {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { from, message } = &input else { return Some(input) };
        let censored = match message {
            Message::Dispersal(DispersalMessage::Offer(_)) => self.0.contains(*from),
            Message::Dispersal(DispersalMessage::Certified(it)) => self.0.contains(it.header.lane),
            Message::Agreement(AgreementMessage {
                body: ViewMessage::Propose(proposal), ..
            }) => {
                let mut tips = proposal.compact.iter().flat_map(|compact| &compact.tips);
                tips.any(|(lane, _)| self.0.contains(*lane))
            }
            _ => false,
        };
        if censored {
            cx.count_lie();
        }
        (!censored).then_some(input)
    }
}

/// As a leader it proposes as late as its peers' view timers allow. In an asynchronous view it
/// sends a lock certificate and never a commit certificate, so that a view that it wins decides
/// nothing and binds the next. It reports chunks as arrived, and gives no vote, share, view change
/// or ack, so that every quorum needs the slowest honest validators. Its own lane goes on, so that
/// it looks alive.
#[derive(Default)]
pub(super) struct Stall {
    held: VecDeque<(Duration, Outgoing)>,
}

impl Stall {
    const DELAY: Duration = Duration::from_millis(280);
}

impl Strategy for Stall {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Message { message, .. } = &input else { return Some(input) };
        match message {
            Message::Agreement(AgreementMessage {
                view,
                body: ViewMessage::CommitVote(..),
                ..
            }) => cx.setup.verifier.rules().has_leader(*view).then_some(input),
            _ => Some(input),
        }
    }

    fn say(&mut self, cx: &mut Context, outgoing: Outgoing) -> Option<Outgoing> {
        match &outgoing.message {
            Message::Agreement(AgreementMessage { body, .. }) => match body {
                ViewMessage::Propose(_) => self.held.push_back((cx.now + Self::DELAY, outgoing)),
                ViewMessage::Cut(..)
                | ViewMessage::LockCertificate(_)
                | ViewMessage::CommitCertificate(_) => return Some(outgoing),
                _ => {}
            },
            Message::Dispersal(DispersalMessage::Vote(..)) => {}
            Message::Ledger(LedgerMessage::Newest(..) | LedgerMessage::Ack(..)) => {}
            _ => return Some(outgoing),
        }
        cx.count_lie();
        None
    }

    fn act(&mut self, cx: &mut Context) {
        while let Some((_, late)) = self.held.pop_front_if(|(due, _)| cx.reached(*due)) {
            cx.send(late.to.iter(), late.message);
        }
    }
}
