//! Where messages from all peers wait for one consumer.
//!
//! Each peer and channel has a queue of its own, bounded by
//! [`Limits::unprocessed_bytes`](crate::Limits). The queues take [`Turns`] by the time that the
//! consumer spends on them, so a flood only lengthens the flooder's own queue.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::ValidatorId;
use tokio::sync::{Notify, OwnedSemaphorePermit};

use crate::{Channel, Turns};

/// Something that happened on the mesh.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A new connection is up. Anything sent to this peer on this channel before may be lost.
    Connected {
        /// The other end.
        peer: ValidatorId,
        /// Which of the pair's connections.
        channel: Channel,
    },
    /// A peer sent a message.
    Message {
        /// The sender, as proven by TLS.
        peer: ValidatorId,
        /// The connection that it came on.
        channel: Channel,
        /// Never empty, and otherwise unchecked.
        bytes: Bytes,
    },
    /// All of an upload has been handed to the connection.
    Uploaded {
        /// Its receiver.
        peer: ValidatorId,
        /// Its tag.
        tag: u64,
    },
}

type Source = (ValidatorId, Channel);

impl Event {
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
        self.0.turns.lock().pop().map(|(_, (event, _room))| event)
    }

    /// Waits for the next event. Cancelling the wait loses nothing.
    pub async fn recv(&mut self) -> Event {
        loop {
            if let Some(event) = self.try_recv() {
                return event;
            }
            self.0.arrived.notified().await;
        }
    }

    /// Starts a clock on the handling of `event`. The time is charged to its sender when that is dropped.
    pub fn charge_for(&self, event: &Event) -> impl Drop + use<> {
        Charge { queues: self.0.clone(), source: event.source(), since: Instant::now() }
    }
}

struct Charge {
    queues: Arc<Queues>,
    source: Source,
    since: Instant,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.queues.turns.lock().charge(self.source, self.since.elapsed());
    }
}

#[derive(Default)]
pub(crate) struct Queues {
    turns: Mutex<Turns<Source, (Event, Option<OwnedSemaphorePermit>)>>,
    arrived: Notify,
}

impl Queues {
    /// Puts `event` at the end of its queue. `room` goes back to its sender when it is taken.
    pub fn push(&self, event: Event, room: Option<OwnedSemaphorePermit>) {
        self.turns.lock().push(event.source(), (event, room));
        self.arrived.notify_one();
    }
}
