//! Links that are one finite FIFO queue, and reliable connections across them.
//!
//! A connection has no congestion control. It sends as fast as pacing lets it, and sends a lost
//! packet again after a round trip. So all restraint that a story sees comes from pacing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_net::Channel;
use tidelog_net::pacing::Stamp;

pub const STEP: Duration = Duration::from_millis(1);
pub const MBPS: f64 = 125_000.0;
pub const PAYLOAD_BYTES: usize = 1448;
pub const HEADER_BYTES: usize = 52;

/// What one packet of a connection carries.
#[derive(Clone, Copy)]
pub enum Payload {
    /// A stamp, and a vote of so many bytes.
    Control(Stamp, usize),
    Chunk(usize),
    Part(usize),
}

#[derive(Clone, Copy)]
pub struct Segment {
    pub from: usize,
    pub to: usize,
    pub number: u64,
    pub payload: Payload,
}

impl Payload {
    pub fn channel(&self) -> Channel {
        match self {
            Self::Control(..) => Channel::Control,
            Self::Chunk(_) => Channel::Chunks,
            Self::Part(_) => Channel::Bulk,
        }
    }

    fn wire_bytes(&self) -> usize {
        match *self {
            Self::Control(_, vote) => HEADER_BYTES + Stamp::BYTES + vote,
            Self::Chunk(bytes) | Self::Part(bytes) => HEADER_BYTES + bytes,
        }
    }
}

/// One direction of a validator's link.
pub struct Link {
    pub mbps: f64,
    /// The longest queue that it holds.
    pub depth: Duration,
    /// A flood keeps its queue this long, as far as it holds that.
    pub flood: Duration,
    /// The bytes of downloads that have passed, with their headers.
    pub downloaded: usize,
    /// The packets that it has dropped, of those that pacing sees.
    pub dropped: usize,
    /// Each packet's length. One without a segment is traffic that pacing does not see.
    packets: VecDeque<(usize, Option<Segment>)>,
    bytes: usize,
    allowance: f64,
}

impl Link {
    pub fn new(mbps: f64) -> Self {
        let (depth, packets) = (Duration::from_millis(250), VecDeque::new());
        Self {
            mbps,
            depth,
            flood: Duration::ZERO,
            downloaded: 0,
            dropped: 0,
            packets,
            bytes: 0,
            allowance: 0.0,
        }
    }

    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(self.bytes as f64 / (self.mbps * MBPS))
    }

    /// Says whether there was room for it.
    pub fn push(&mut self, segment: Segment) -> bool {
        let fits = self.push_packet(segment.payload.wire_bytes(), Some(segment));
        self.dropped += usize::from(!fits);
        fits
    }

    pub fn push_unseen(&mut self, bytes: usize) {
        self.push_packet(bytes, None);
    }

    /// Adds what the flood brings in one step, and returns its bytes.
    pub fn top_up(&mut self) -> usize {
        let before = self.bytes;
        while self.queue() < self.flood && self.push_packet(PAYLOAD_BYTES + HEADER_BYTES, None) {}
        self.bytes - before
    }

    fn push_packet(&mut self, bytes: usize, segment: Option<Segment>) -> bool {
        let fits = (self.bytes + bytes) as f64 <= self.mbps * MBPS * self.depth.as_secs_f64();
        if fits {
            self.bytes += bytes;
            self.packets.push_back((bytes, segment));
        }
        fits
    }

    /// Adds the segments that pass in one step to `passed`.
    pub fn step(&mut self, passed: &mut Vec<Segment>) {
        self.allowance = self.allowance.min(0.0) + self.mbps * MBPS * STEP.as_secs_f64();
        while self.allowance > 0.0
            && let Some((bytes, segment)) = self.packets.pop_front()
        {
            self.allowance -= bytes as f64;
            self.bytes -= bytes;
            if segment.is_some_and(|it| it.payload.channel() == Channel::Bulk) {
                self.downloaded += bytes;
            }
            passed.extend(segment);
        }
    }
}

/// One direction of a connection.
#[derive(Default)]
pub struct Connection {
    /// In bytes a second.
    pub limit: Option<f64>,
    allowance: f64,
    unsent: VecDeque<Segment>,
    lost: VecDeque<Segment>,
    written: u64,
    read: u64,
    early: BTreeMap<u64, Payload>,
    /// The packets that were sent since somebody asked, and those of them that were sent again.
    pub counts: (u32, u32),
}

impl Connection {
    pub fn write(&mut self, from: usize, to: usize, payload: Payload) {
        self.unsent.push_back(Segment { from, to, number: self.written, payload });
        self.written += 1;
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len() * PAYLOAD_BYTES
    }

    pub fn resend(&mut self, segment: Segment) {
        self.lost.push_back(segment);
    }

    /// Adds the segments that leave in one step to `sent`.
    pub fn step(&mut self, sent: &mut Vec<Segment>) {
        let limit = self.limit.unwrap_or(f64::INFINITY);
        self.allowance = self.allowance.min(0.0) + limit * STEP.as_secs_f64();
        while self.allowance > 0.0 {
            let again = self.lost.pop_front();
            let Some(segment) = again.or_else(|| self.unsent.pop_front()) else { return };
            self.allowance -= segment.payload.wire_bytes() as f64;
            self.counts = (self.counts.0 + 1, self.counts.1 + u32::from(again.is_some()));
            sent.push(segment);
        }
    }

    pub fn arrive(&mut self, segment: Segment) {
        self.early.insert(segment.number, segment.payload);
    }

    pub fn read(&mut self) -> Option<Payload> {
        self.early.remove(&self.read).inspect(|_| self.read += 1)
    }
}
