//! One end of a connection: what it knows of its socket, and what waits to be written there.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::{Buf, Bytes};

use super::pace::Pace;
use super::packet::{EndId, PAYLOAD_BYTES, Segment};
use super::sender::Sender;
use crate::links::{Route, Site, Sites};

/// The sender is told of the socket's progress in steps of this, a fraction of its window.
const TAKEN_STEP: u64 = 1 << 20;
/// So many full reads in a row mark a backlog. Fewer are one large message among small ones.
const BACKLOG_READS: u8 = 8;

pub struct End {
    pub route: Route,
    /// The sites of this end and of the other. A connection that crosses no link has none.
    pub near: Option<Site>,
    pub far: Option<Site>,
    pub far_wire: usize,
    pub state: State,
    pub sender: Sender,
    pub pace: Pace,
    /// Whether the socket may have more to read.
    pub has_input: bool,
    /// Goes up with each read that fills a packet, and down with each that does not.
    full_reads: u8,
    pub hung_up: bool,
    pub listed_for_reading: bool,
    pub listed_for_writing: bool,
    /// The arrival of the newest packet that it sent, and of the newest that it was sent.
    pub last_sent: Duration,
    pub last_received: Duration,
    /// What came after a gap, by offset.
    early: BTreeMap<u64, Bytes>,
    pub output: VecDeque<Bytes>,
    received_bytes: u64,
    taken_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum State {
    /// The other end does not exist yet.
    Dialing,
    Open,
    /// The socket has ended. The other end is told once all that was read has arrived.
    Ended,
    /// The other end is gone. The socket is closed once it has taken all that arrived.
    Closing,
}

impl End {
    pub fn dialer(route: Route, sites: &Sites, far_wire: usize) -> Self {
        let (dialer, listener) = behind(route, sites);
        Self::new(route, dialer, listener, far_wire, State::Dialing)
    }

    pub fn listener(route: Route, sites: &Sites, far_wire: usize) -> Self {
        let (dialer, listener) = behind(route, sites);
        Self::new(route, listener, dialer, far_wire, State::Open)
    }

    fn new(route: Route, near: Option<Site>, far: Option<Site>, wire: usize, state: State) -> Self {
        Self {
            route,
            near,
            far,
            far_wire: wire,
            state,
            sender: if route.is_free() { Sender::unlimited() } else { Sender::new() },
            pace: Pace::default(),
            has_input: false,
            full_reads: 0,
            hung_up: false,
            listed_for_reading: false,
            listed_for_writing: false,
            last_sent: Duration::ZERO,
            last_received: Duration::ZERO,
            early: BTreeMap::new(),
            output: VecDeque::new(),
            received_bytes: 0,
            taken_bytes: 0,
        }
    }

    /// Whether it has anything to tell the other end.
    pub fn wants_to_send(&self) -> bool {
        match self.state {
            State::Dialing => true,
            State::Open => self.has_input || self.sender.has_lost(),
            State::Ended => self.sender.has_lost() || self.sender.is_done(),
            State::Closing => false,
        }
    }

    pub fn note_read(&mut self, bytes: usize) {
        let step = if bytes < PAYLOAD_BYTES { -1 } else { 1 };
        self.full_reads = self.full_reads.saturating_add_signed(step).min(2 * BACKLOG_READS);
    }

    /// Whether it mostly sends less than a packet at a time.
    pub fn is_sparse(&self) -> bool {
        self.full_reads < BACKLOG_READS
    }

    pub fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    pub fn list_for_reading(&mut self, id: EndId, list: &mut Vec<EndId>) {
        if self.wants_to_send() && !std::mem::replace(&mut self.listed_for_reading, true) {
            list.push(id);
        }
    }

    pub fn list_for_writing(&mut self, id: EndId, list: &mut Vec<EndId>) {
        if !std::mem::replace(&mut self.listed_for_writing, true) {
            list.push(id);
        }
    }

    /// Puts a segment in its place in the stream.
    pub fn reassemble(&mut self, segment: Segment) {
        if segment.offset != self.received_bytes {
            self.early.insert(segment.offset, segment.bytes);
            return;
        }
        let mut next = Some(segment.bytes);
        while let Some(bytes) = next {
            self.received_bytes += bytes.len() as u64;
            self.output.push_back(bytes);
            next = self.early.remove(&self.received_bytes);
        }
    }

    /// Forgets `count` bytes that the socket took. Returns the total, if the sender should hear it.
    pub fn took(&mut self, mut count: usize) -> Option<u64> {
        let steps_before = self.taken_bytes / TAKEN_STEP;
        self.taken_bytes += count as u64;
        while let Some(first) = self.output.front_mut() {
            if first.len() > count {
                first.advance(count);
                break;
            }
            count -= first.len();
            self.output.pop_front();
        }
        (self.taken_bytes / TAKEN_STEP > steps_before).then_some(self.taken_bytes)
    }
}

/// The sites of the dialer and the listener.
fn behind(route: Route, sites: &Sites) -> (Option<Site>, Option<Site>) {
    if route.is_free() { (None, None) } else { (sites.of(route.from), Some(route.to.into())) }
}
