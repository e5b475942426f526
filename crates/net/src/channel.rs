//! The three kinds of traffic, and what one peer may cost on each.

use std::ops::Index;
use std::time::Duration;

use crate::socket::NO_READ_AHEAD;

/// One of the three connections between a pair of validators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Channel {
    /// Votes, certificates, agreement and order acks: small, and never paused by a lane's quota.
    Control,
    /// Dispersal.
    Chunks,
    /// Retrieval and checkpoints.
    Bulk,
}

impl Channel {
    /// Every channel, in the order of its number on the wire.
    pub const ALL: [Self; 3] = [Self::Control, Self::Chunks, Self::Bulk];

    /// The channel's name in logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Self::Control => "control",
            Self::Chunks => "chunks",
            Self::Bulk => "bulk",
        }
    }

    /// How often a connection is checked for silence. Control is checked most often and takes the
    /// other two down with it, so they need few heartbeats of their own.
    pub(crate) fn heartbeat_interval(self) -> Duration {
        match self {
            Self::Control => Duration::from_secs(2),
            Self::Chunks | Self::Bulk => Duration::from_secs(8),
        }
    }

    /// Bytes to read ahead from the socket. TLS alone asks for 4 KiB a system call, which is plenty
    /// for votes.
    pub(crate) fn read_ahead(self) -> usize {
        match self {
            Self::Control => NO_READ_AHEAD,
            Self::Chunks => 16 << 10,
            Self::Bulk => 64 << 10,
        }
    }
}

/// One value for each channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PerChannel<T>([T; 3]);

impl<T> PerChannel<T> {
    /// Asks `value` for each channel's value.
    pub fn from_fn(value: impl FnMut(Channel) -> T) -> Self {
        Self(Channel::ALL.map(value))
    }
}

impl<T> Index<Channel> for PerChannel<T> {
    type Output = T;

    fn index(&self, channel: Channel) -> &T {
        &self.0[channel as usize]
    }
}

/// What one peer may cost on one channel. A peer that is over an inbound budget is not read from
/// until it is within it again, so TCP makes it wait and nothing is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The largest message. A peer that announces a larger one is disconnected.
    pub message_bytes: usize,
    /// Bytes that may wait to be written to the peer. More resets the connection.
    pub queued_bytes: usize,
    /// Bytes from the peer that may wait in the inbox. A larger message waits there alone.
    pub unprocessed_bytes: u32,
    /// The sustained inbound rate in bytes, apart from downloads that have credit.
    pub bytes_per_second: u64,
    /// The part of that rate which a peer has only while it is [invited](crate::Mesh::invite).
    pub invited_bytes_per_second: u64,
    /// Bytes that a peer may send at once after a quiet time, besides two seconds of the whole rate.
    pub burst_bytes: usize,
    /// The sustained inbound rate in messages.
    pub messages_per_second: u64,
}

impl Limits {
    /// How long a message of `length` bytes takes at the tighter of the two rates.
    pub(crate) fn cost(&self, length: usize) -> Duration {
        let by_count = 1.0 / self.messages_per_second.max(1) as f64;
        self.time_for(length).max(Duration::from_secs_f64(by_count))
    }

    /// How long so many `bytes` take at the rate in bytes.
    pub(crate) fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_per_second.max(1) as f64)
    }

    /// How long a peer that is not invited takes for the bytes that take `time` at the whole rate.
    pub(crate) fn uninvited(&self, time: Duration) -> Duration {
        let rate = self.bytes_per_second.saturating_sub(self.invited_bytes_per_second);
        time.mul_f64(self.bytes_per_second as f64 / rate.max(1) as f64)
    }
}

/// What a waiting message is charged beyond its length, so that many tiny ones are bounded too.
pub(crate) const MESSAGE_OVERHEAD: usize = 128;
