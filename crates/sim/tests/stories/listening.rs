//! Telling packets apart.

use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, HandoverMessage, LedgerMessage, Message, Offer,
    RecoveryMessage,
};
use tidelog_sim::Packet;

pub trait Listen {
    fn lane(&self) -> Option<&DispersalMessage>;
    fn agreement(&self) -> Option<&AgreementMessage>;
    fn ledger(&self) -> Option<&LedgerMessage>;
    fn recovery(&self) -> Option<&RecoveryMessage>;
    fn handover(&self) -> Option<&HandoverMessage>;

    fn is_bulk(&self) -> bool;

    fn offer(&self) -> Option<&Offer> {
        if let DispersalMessage::Offer(offer) = self.lane()? { Some(offer) } else { None }
    }

    fn is_lane_vote(&self) -> bool {
        matches!(self.lane(), Some(DispersalMessage::Vote(..)))
    }

    fn is_handover_signature(&self) -> bool {
        matches!(self.handover(), Some(HandoverMessage::Signature(_)))
    }

    fn is_certificate(&self) -> bool {
        matches!(self.lane(), Some(DispersalMessage::Certified(_)))
    }
}

impl Listen for Packet {
    fn is_bulk(&self) -> bool {
        self.envelope().is_some()
    }

    fn lane(&self) -> Option<&DispersalMessage> {
        if let Message::Dispersal(message) = self.message()? { Some(message) } else { None }
    }

    fn agreement(&self) -> Option<&AgreementMessage> {
        if let Message::Agreement(message) = self.message()? { Some(message) } else { None }
    }

    fn ledger(&self) -> Option<&LedgerMessage> {
        if let Message::Ledger(message) = self.message()? { Some(message) } else { None }
    }

    fn handover(&self) -> Option<&HandoverMessage> {
        if let Message::Handover(message) = self.message()? { Some(message) } else { None }
    }

    fn recovery(&self) -> Option<&RecoveryMessage> {
        if let Message::Recovery(message) = self.message()? { Some(message) } else { None }
    }
}
