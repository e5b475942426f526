//! A line of the log for each step of ordering, from which a slow run can be put together afterwards.
//!
//! `TIDELOG_LOG=info,steps=debug` turns it on. docs/internals/lab.md says how to read it.

use tidelog_protocol::wire::{DispersalMessage, LinkMessage, Message, ViewMessage};
use tidelog_protocol::{Event, Input, Outgoing, Step};
use tracing::{Level, debug, enabled};

pub(super) fn input(input: &Input) {
    match input {
        Input::Message { from, message } if enabled!(target: "steps", Level::DEBUG) => {
            // Every validator gets these for every batch, and the owner's lines tell as much.
            use DispersalMessage::{Certified, Offer};
            if !matches!(message, Message::Dispersal(Offer(_) | Certified(_)))
                && let Some(what) = describe(message)
            {
                debug!(target: "steps", "got {what} from {from}");
            }
        }
        Input::Carry(..) => debug!(target: "steps", "got batch"),
        Input::Bandwidth { uplink, .. } => debug!(target: "steps", "uplink {:.0}", uplink / 1e3),
        _ => {}
    }
}

pub(super) fn step(step: &Step) {
    if !enabled!(target: "steps", Level::DEBUG) {
        return;
    }
    for Outgoing { to, message, .. } in step.messages() {
        match (describe(message), to.iter().next().filter(|_| to.len() == 1)) {
            (Some(what), Some(peer)) => debug!(target: "steps", "sent {what} to {peer}"),
            (Some(what), None) => debug!(target: "steps", "sent {what} to {} peers", to.len()),
            (None, _) => {}
        }
    }
    for event in &step.events {
        if let Event::Block(full) = event {
            let batches = full.headers.iter().map(|it| format!(" {}:{}", it.lane, it.height.0));
            debug!(target: "steps", "block {}{}", full.block.number.0, String::from_iter(batches));
        }
    }
}

fn describe(message: &Message) -> Option<String> {
    Some(match message {
        Message::Dispersal(DispersalMessage::Offer(offer)) => {
            format!("offer {} {}", offer.signed.header.height.0, offer.chunk.data.len())
        }
        Message::Dispersal(DispersalMessage::Vote(id, ..)) => format!("vote {}", id.height.0),
        Message::Dispersal(DispersalMessage::Certified(it)) => {
            format!("certificate {}:{}", it.header.lane, it.header.height.0)
        }
        Message::Link(LinkMessage::Complaint(report)) => format!("{:?}", report.made),
        Message::Agreement(it) => {
            let kind = match it.body {
                ViewMessage::NewView(_) => "new-view",
                ViewMessage::Propose(_) => "proposal",
                ViewMessage::WantCut(_) => "want-cut",
                ViewMessage::Cut(..) => "cut",
                ViewMessage::LockVote(..) => "lock-vote",
                ViewMessage::LockCertificate(_) => "lock",
                ViewMessage::CommitVote(..) => "commit-vote",
                ViewMessage::CommitCertificate(_) => "commit",
                ViewMessage::VoteCopy(..) => "vote-copy",
                ViewMessage::CoinShare(_) => "coin-share",
                ViewMessage::ViewChange(_) => "view-change",
            };
            format!("{kind} {} {}", it.instance.0, it.view.0)
        }
        _ => return None,
    })
}
