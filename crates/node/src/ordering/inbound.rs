//! What peers send to ordering, as inputs of its state machine.
//!
//! The seats of the two ends say how a message is read. So no byte from a mirror becomes a message for
//! the orderer (rule U1). A peer that sends garbage loses its connections for a while (rule M5).

use tidelog_core::NodeId;
use tidelog_net::{Channel, Event, Filter, Inbox, Mesh, Offence};
use tidelog_protocol::Input;
use tidelog_protocol::wire::{DispersalMessage, FeedAnswer, FeedRequest, Message, Unheard};

use super::outlet::channel_of;

/// No availability certificate is longer, and decoding no more than this costs the mesh's thread little.
const CERTIFICATE_BYTES: usize = 600;

/// Picks the offers and the availability certificates.
pub(super) fn dispersal(epoch: u64) -> Filter {
    Box::new(move |event| {
        let Event::Message { channel, bytes, .. } = event else { return false };
        let is_certificate = |it| matches!(it, Message::Dispersal(DispersalMessage::Certified(_)));
        *channel == Channel::Chunks
            || (bytes.len() <= CERTIFICATE_BYTES
                && Message::from_wire(bytes, epoch).is_ok_and(is_certificate))
    })
}

/// Two of the mesh's inboxes, which outlast each incarnation of ordering.
pub(crate) struct Inbound {
    pub me: NodeId,
    pub mesh: Mesh,
    pub ordering: Inbox,
    pub seatless: Inbox,
}

impl Inbound {
    /// Waits for the next event. Cancelling the wait loses nothing.
    pub async fn recv(&mut self) -> Event {
        self.recv_urgent(None).await
    }

    /// The same, but no event that `can_wait` ends the wait.
    pub(super) async fn recv_urgent(&mut self, can_wait: Option<Filter>) -> Event {
        tokio::select! {
            event = self.ordering.recv_urgent(can_wait) => event,
            event = self.seatless.recv() => event,
        }
    }

    /// One event of each inbox that has any, so that neither can starve the other.
    pub(super) fn try_recv(&mut self) -> impl Iterator<Item = Event> + use<> {
        self.ordering.try_recv().into_iter().chain(self.seatless.try_recv())
    }

    /// What `event` tells a state machine in `epoch`, if anything.
    pub(super) fn input(&self, event: Event, epoch: u64) -> Option<Input> {
        let (peer, seat) = (event.peer(), self.mesh.seat_of(event.peer()));
        let (channel, bytes) = match event {
            Event::Connected { .. } => return seat.map(Input::Connected),
            Event::Uploaded { .. } => unreachable!("only retrieval uploads"),
            Event::Message { channel, bytes, .. } => (channel, bytes),
        };
        let seats = (seat, self.mesh.seat_of(self.me));
        // A leaver's last messages are read as a mirror's, and are no fault.
        let is_between_seats = matches!(seats, (Some(_), Some(_)));
        let decoded = match seats {
            (Some(from), Some(_)) => Message::from_wire(&bytes, epoch)
                .map(|message| (channel_of(&message), Input::Message { from, message })),
            (Some(from), None) => FeedAnswer::from_wire(&bytes, epoch)
                .map(|answer| (Channel::Control, Input::FromFeed { from, answer })),
            (None, Some(_)) => FeedRequest::from_wire(&bytes, epoch)
                .map(|request| (Channel::Control, Input::FromMirror { from: peer, request })),
            (None, None) => return None,
        };
        match decoded {
            Ok((its_channel, input)) if its_channel == channel => return Some(input),
            Ok(_) => self.mesh.shun(peer, Offence::Garbage),
            Err(Unheard::Malformed(_)) if is_between_seats => {
                self.mesh.shun(peer, Offence::Garbage)
            }
            Err(error) => tracing::debug!(%peer, "dropped a message: {error}"),
        }
        None
    }
}
