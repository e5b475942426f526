//! Where messages from all peers wait for one consumer, which takes them in [`Turns`].
//!
//! The queue of each peer and channel is bounded by [`Limits::unprocessed_bytes`](crate::Limits).

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::NodeId;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::Channel;
use crate::turns::{Source, Turns};

/// Something that happened on the mesh.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A new connection is up. Anything sent to this peer on this channel before may be lost.
    Connected {
        /// The other end.
        peer: NodeId,
        /// Which of the pair's connections.
        channel: Channel,
    },
    /// A peer sent a message.
    Message {
        /// The sender, as proven by TLS.
        peer: NodeId,
        /// The connection that it came on.
        channel: Channel,
        /// Never empty, and otherwise unchecked.
        bytes: Bytes,
    },
    /// All of an upload has been handed to the connection.
    Uploaded {
        /// Its receiver.
        peer: NodeId,
        /// Its tag.
        tag: u64,
    },
}

/// Picks some events.
pub type Filter = Box<dyn Fn(&Event) -> bool + Send>;

impl Event {
    /// The peer that it is about.
    pub fn peer(&self) -> NodeId {
        self.source().0
    }

    fn source(&self) -> Source {
        match *self {
            Self::Connected { peer, channel } | Self::Message { peer, channel, .. } => {
                (peer, channel)
            }
            Self::Uploaded { peer, .. } => (peer, Channel::Bulk),
        }
    }
}

/// The receiving end of some channels. It needs no particular runtime.
pub struct Inbox(pub(crate) Arc<Queues>);

impl Inbox {
    /// The next event, if one is waiting.
    pub fn try_recv(&mut self) -> Option<Event> {
        let (event, _room) = self.0.state.lock().waiting.pop()?;
        Some(event)
    }

    /// Whether no event is waiting.
    pub fn is_empty(&self) -> bool {
        self.0.state.lock().waiting.is_empty()
    }

    /// Waits for the next event. Cancelling the wait loses nothing.
    pub async fn recv(&mut self) -> Event {
        self.recv_urgent(None).await
    }

    /// The same, but no event that `can_wait` ends the wait. Those are still given out, in their order.
    pub async fn recv_urgent(&mut self, can_wait: Option<Filter>) -> Event {
        self.0.state.lock().can_wait = can_wait;
        loop {
            if let Some(event) = self.try_recv() {
                return event;
            }
            self.0.arrived.notified().await;
        }
    }
}

#[derive(Default)]
pub(crate) struct Queues {
    state: Mutex<State>,
    arrived: Notify,
}

#[derive(Default)]
struct State {
    waiting: Turns<(Event, Option<OwnedSemaphorePermit>)>,
    /// The events for which the consumer is not to be woken.
    can_wait: Option<Filter>,
}

impl Queues {
    /// Puts `event` at the end of its queue. `room` goes back to its sender when it is taken.
    pub fn push(&self, event: Event, room: Option<OwnedSemaphorePermit>) {
        let mut state = self.state.lock();
        let is_urgent = state.can_wait.as_ref().is_none_or(|can_wait| !can_wait(&event));
        state.waiting.push(event.source(), (event, room));
        drop(state);
        if is_urgent {
            self.arrived.notify_one();
        }
    }

    /// Drops all that waits from `source`.
    pub fn discard(&self, source: Source) {
        self.state.lock().waiting.discard(source);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[test]
    fn an_event_that_can_wait_wakes_nobody_and_is_given_out_ahead_of_the_next_urgent_one() {
        let (queues, context) = (Arc::<Queues>::default(), &mut Context::from_waker(Waker::noop()));
        let event = |peer| Event::Connected { peer: NodeId(peer), channel: Channel::Control };
        let mut inbox = Inbox(queues.clone());
        let mut next = pin!(inbox.recv_urgent(Some(Box::new(|it| it.peer() == NodeId(1)))));
        assert!(next.as_mut().poll(context).is_pending());
        queues.push(event(1), None);
        assert!(next.as_mut().poll(context).is_pending());
        queues.push(event(2), None);
        assert_eq!(next.poll(context), Poll::Ready(event(1)));
    }
}
