//! Packets that wait for their time. Those with the same time keep their order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use slab::Slab;

use super::packet::{Body, EndId};

/// Where a packet gets to when its time comes.
#[derive(Clone, Copy)]
pub enum Stop {
    Downlink,
    End,
    /// The end notices that a packet is missing, and this is its answer.
    Gap,
    /// The sender gives up waiting for an answer.
    Timeout,
    /// The sender's pace lets it go on.
    Pace,
}

#[derive(Default)]
pub struct Timers {
    /// Nanoseconds, order of setting, and place in `packets`.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    packets: Slab<(Stop, EndId, Body)>,
    count: u64,
}

impl Timers {
    pub fn set(&mut self, time: Duration, stop: Stop, to: EndId, body: Body) {
        self.count += 1;
        let place = self.packets.insert((stop, to, body));
        self.heap.push(Reverse((time.as_nanos() as u64, self.count, place)));
    }

    pub fn next(&self) -> Option<Duration> {
        self.heap.peek().map(|Reverse((nanos, ..))| Duration::from_nanos(*nanos))
    }

    /// The earliest packet, if it is due by `until`.
    pub fn pop(&mut self, until: Duration) -> Option<(Duration, Stop, EndId, Body)> {
        let time = self.next().filter(|time| *time <= until)?;
        let Reverse((.., place)) = self.heap.pop()?;
        let (stop, to, body) = self.packets.remove(place);
        Some((time, stop, to, body))
    }
}
