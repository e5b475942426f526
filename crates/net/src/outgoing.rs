//! The messages that wait to be written to one peer on one channel.
//!
//! The queue is open only while there is a connection, and holds at most
//! [`Limits::queued_bytes`](crate::Limits). A message that does not fit closes it, and with it the
//! connection: dropping one message silently would leave the protocol without a cue to resend.

use std::mem;
use std::time::Duration;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::channel::MESSAGE_OVERHEAD;
use crate::frame::Kind;

/// How long a lazy message waits for another to share its packet.
const LAZY_WAIT: Duration = Duration::from_millis(200);

/// How soon a message must leave. Order is kept either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// With the next prompt message to that peer, or after 200 ms. It saves a packet.
    Lazy,
    /// As soon as the connection takes it.
    Prompt,
}

pub(crate) struct SendQueue {
    limit: AtomicUsize,
    state: Mutex<State>,
    writer: Notify,
    abandoned: Notify,
}

#[derive(Default)]
struct State {
    open: bool,
    messages: Vec<(Kind, Bytes)>,
    /// The highest urgency among `messages`.
    urgency: Option<Urgency>,
    /// The weight of `messages`, and of those taken but not yet written.
    bytes: usize,
}

fn weight(message: &Bytes) -> usize {
    message.len() + MESSAGE_OVERHEAD
}

impl SendQueue {
    pub fn new(limit: usize) -> Self {
        Self {
            limit: limit.into(),
            state: Mutex::default(),
            writer: Notify::new(),
            abandoned: Notify::new(),
        }
    }

    /// Raises its limit to so many `bytes`.
    pub fn allow(&self, bytes: usize) {
        self.limit.fetch_max(bytes, Relaxed);
    }

    pub fn open(&self) {
        *self.state.lock() = State { open: true, ..State::default() };
    }

    pub fn close(&self) {
        *self.state.lock() = State::default();
    }

    /// Closes the queue, and ends its connection.
    pub fn abandon(&self) {
        self.close();
        self.abandoned.notify_one();
    }

    pub fn is_open(&self) -> bool {
        self.state.lock().open
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// Adds a message, and says whether the caller must [`wake`](Self::wake) the writer for it.
    #[must_use]
    pub fn push(&self, kind: Kind, message: Bytes, urgency: Urgency) -> bool {
        let mut state = self.state.lock();
        if !state.open {
            return false;
        }
        if state.bytes + weight(&message) > self.limit.load(Relaxed) {
            *state = State::default();
            self.abandoned.notify_one();
            return false;
        }
        state.bytes += weight(&message);
        state.messages.push((kind, message));
        let raises = Some(urgency) > state.urgency;
        state.urgency = state.urgency.max(Some(urgency));
        raises
    }

    /// Adds a frame, and wakes the writer.
    pub fn push_now(&self, kind: Kind, message: Bytes) {
        if self.push(kind, message, Urgency::Prompt) {
            self.wake();
        }
    }

    /// Makes the writer write now, even if no message waits.
    pub fn prompt(&self) {
        self.state.lock().urgency = Some(Urgency::Prompt);
        self.wake();
    }

    pub fn wake(&self) {
        self.writer.notify_one();
    }

    /// Waits until a message is due.
    pub async fn due(&self) {
        self.holds(Urgency::Lazy).await;
        let _ = tokio::time::timeout(LAZY_WAIT, self.holds(Urgency::Prompt)).await;
    }

    /// Takes all the messages that are there.
    pub fn take(&self) -> Vec<(Kind, Bytes)> {
        let mut state = self.state.lock();
        state.urgency = None;
        mem::take(&mut state.messages)
    }

    /// Makes room for others, now that `message` has been written.
    pub fn written(&self, message: &Bytes) {
        let mut state = self.state.lock();
        state.bytes = state.bytes.saturating_sub(weight(message));
    }

    /// Returns once a message has not fitted, or the queue was abandoned.
    pub async fn abandoned(&self) {
        while self.is_open() {
            self.abandoned.notified().await;
        }
    }

    async fn holds(&self, urgency: Urgency) {
        while self.state.lock().urgency < Some(urgency) {
            self.writer.notified().await;
        }
    }
}
