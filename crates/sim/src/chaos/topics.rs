//! Kinds of messages, so that a fault can stop some and let the others through. A validator that
//! hears chunks and no decisions, say, gets into states that no partition leads to.

use tidelog_protocol::wire::{DispersalMessage, LedgerMessage, Message};

use crate::Packet;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Topic {
    Offers,
    Certificates,
    LaneVotes,
    Agreement,
    Decisions,
    /// Order acks, headers and recent blocks.
    Blocks,
    Recovery,
    Pings,
    Retrieval,
}

impl Topic {
    pub const ALL: [Self; 9] = [
        Self::Offers,
        Self::Certificates,
        Self::LaneVotes,
        Self::Agreement,
        Self::Decisions,
        Self::Blocks,
        Self::Recovery,
        Self::Pings,
        Self::Retrieval,
    ];

    pub fn of(packet: &Packet) -> Self {
        match packet.message() {
            Some(Message::Dispersal(DispersalMessage::Offer(_))) => Self::Offers,
            Some(Message::Dispersal(DispersalMessage::Certified(_))) => Self::Certificates,
            Some(Message::Dispersal(_)) => Self::LaneVotes,
            Some(Message::Agreement(_)) => Self::Agreement,
            Some(Message::Ledger(LedgerMessage::Decided(..))) => Self::Decisions,
            Some(Message::Ledger(_) | Message::Handover(_)) => Self::Blocks,
            Some(Message::Recovery(_)) => Self::Recovery,
            Some(Message::Link(_)) => Self::Pings,
            None => Self::Retrieval,
        }
    }
}
