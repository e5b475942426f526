//! A lane that offers batches as the orderer does: in bursts, at the rate that it was last told.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_net::pacing::Pacing;

use crate::network::STEP;

pub struct Lane {
    chunk_bytes: usize,
    every_ms: u128,
    rate: f64,
    allowance: f64,
    /// The peers that are yet to be offered their chunk.
    unoffered: VecDeque<usize>,
    /// Those whose chunks wait in the mesh, each with its turn and the pauses before it was booked.
    booked: VecDeque<(usize, Duration, Duration)>,
}

impl Lane {
    pub fn new(chunk_bytes: usize, every_ms: u128) -> Self {
        let (unoffered, booked) = Default::default();
        Self { chunk_bytes, every_ms, rate: 0.0, allowance: 0.0, unoffered, booked }
    }

    /// The peers to which a chunk is written in this step, with its bytes.
    pub fn step(&mut self, now: Duration, n: usize, pacing: &mut Pacing) -> Vec<(usize, usize)> {
        if now.as_millis().is_multiple_of(50) {
            self.rate = pacing.bandwidth().uplink;
        }
        if now.as_millis().is_multiple_of(self.every_ms) && self.unoffered.is_empty() {
            self.unoffered.extend(1..n);
        }
        self.allowance = self.allowance.min(0.0) + self.rate * STEP.as_secs_f64();
        while let Some(to) = self.unoffered.pop_front_if(|_| self.allowance > 0.0) {
            self.allowance -= self.chunk_bytes as f64;
            let turn = pacing.book(now, self.chunk_bytes, true);
            self.booked.push_back((to, turn, pacing.paused_for()));
        }
        let is_due = |(_, turn, before): &mut (_, Duration, _)| {
            *turn + (pacing.paused_for() - *before) <= now
        };
        let due = std::iter::from_fn(|| self.booked.pop_front_if(is_due));
        due.map(|(to, ..)| (to, self.chunk_bytes)).collect()
    }
}
