//! Spending one direction of the link (rule B4).
//!
//! Votes wait only for earlier votes, chunks are paced by their owner, and a download waits until both
//! are paid for. Clients and other programs on the link are not seen at all. They show as a queue, and
//! so as a lower rate.

use std::fmt;
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::capacity::{Capacity, Traffic};
use super::parameters::*;
use super::queue::Congestion;

pub(super) struct Budget {
    pub capacity: Capacity,
    /// Until the next tick, downloads get what the rest leaves of this rate.
    pub rate: f64,
    /// When all that was spent so far will have passed the link.
    paid_until: Duration,
    /// When the votes that have had their turn will have passed it.
    votes_until: Duration,
    /// When downloads have a turn even so.
    owed_at: Duration,
    /// What was sent unasked, and what has come through the link.
    pub unasked: Rate,
    pub delivered: Rate,
    /// The download from or to each peer, and their sum.
    downloads: Vec<Rate>,
    all_downloads: f64,
}

impl Budget {
    pub fn new(n: usize) -> Self {
        Self {
            capacity: Capacity::new(),
            rate: FIRST_RATE,
            paid_until: Duration::ZERO,
            votes_until: Duration::ZERO,
            owed_at: Duration::ZERO,
            unasked: Rate::default(),
            delivered: Rate::default(),
            downloads: vec![Rate::default(); n],
            all_downloads: 0.0,
        }
    }

    pub fn tick(&mut self, seconds: f64, congestion: Congestion) {
        self.unasked.tick(seconds);
        let latest = self.delivered.tick(seconds);
        self.downloads.iter_mut().for_each(|download| _ = download.tick(seconds));
        self.all_downloads = self.downloads.iter().map(|it| it.per_second).sum();
        let reserve = self.reserve();
        let (average, unasked) = (self.delivered.per_second + reserve, self.unasked.per_second);
        self.capacity.learn(seconds, congestion, Traffic { latest, average, unasked });
        let usable = self.capacity.usable();
        self.rate = (usable - reserve).max(LEAST_SHARE * usable);
    }

    fn reserve(&self) -> f64 {
        RESERVE * self.downloads.len() as f64
    }

    pub fn resize(&mut self, peers: usize) {
        self.downloads.resize(peers, Rate::default());
    }

    /// Charges bytes that did not wait for a turn.
    pub fn charge(&mut self, now: Duration, bytes: usize) {
        self.unasked.add(bytes);
        self.owe(now, bytes);
    }

    /// Makes downloads wait for so many bytes that had no turn.
    pub fn owe(&mut self, now: Duration, bytes: usize) {
        self.spend(now, bytes);
        // An older debt has been paid with a queue or with lost packets, which the estimate saw.
        self.paid_until = self.paid_until.min(now + AVERAGE);
    }

    /// When so many bytes of votes may leave. A message to everybody would overflow a thin link's
    /// queue if it left at once, and the link would deliver it no sooner.
    pub fn book(&mut self, now: Duration, bytes: usize) -> Duration {
        let start = self.votes_until.max(now.saturating_sub(2 * TURN));
        let time = Duration::from_secs_f64(bytes as f64 * SHARE / self.capacity.rate);
        // A rate that is far too low must not hold votes up for long.
        self.votes_until = (start + time).min(now + AVERAGE);
        start
    }

    /// When downloads have their next turn.
    pub fn next_turn(&self) -> Duration {
        self.paid_until.min(self.owed_at)
    }

    pub fn turn_bytes(&self) -> usize {
        SMALLEST_TURN.max((self.rate * TURN.as_secs_f64()) as usize)
    }

    pub fn take_turn(&mut self, now: Duration, bytes: usize) {
        self.spend(now, bytes);
        self.owed_at =
            now + Duration::from_secs_f64(bytes as f64 / (LEAST_SHARE * self.capacity.rate));
    }

    /// About what is left for downloads.
    pub fn spare(&self) -> f64 {
        (self.rate - self.unasked.per_second).max(LEAST_SHARE * self.capacity.rate)
    }

    pub fn count_download(&mut self, peer: ValidatorId, bytes: usize) {
        self.downloads[peer.index()].add(bytes);
    }

    pub fn rate_of(&self, peer: ValidatorId) -> f64 {
        self.downloads[peer.index()].per_second
    }

    /// How fast one peer's download may pass. It gets about an even share, and more if it has lately
    /// had more. Every peer counts, since one that has been sent nothing for seconds
    /// may still have a full socket.
    pub fn pace_of(&self, peer: ValidatorId) -> f64 {
        let even = 1.0 / (self.downloads.len() - 1).max(1) as f64;
        let had = self.rate_of(peer) / self.all_downloads.max(SLOWEST_SOCKET);
        self.spare() * (OVERBOOKING * ((even + had) / 2.0).max(SHARE * even)).min(1.0 / SHARE)
    }

    fn spend(&mut self, now: Duration, bytes: usize) {
        // Timers are a little late, and that time should not be lost.
        let start = self.paid_until.max(now.saturating_sub(2 * TURN));
        self.paid_until = start + Duration::from_secs_f64(bytes as f64 / self.rate);
    }
}

impl fmt::Display for Budget {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rates = [self.capacity.rate, self.delivered.per_second, self.unasked.per_second];
        let ([capacity, delivered, unasked], queue) =
            (rates.map(|it| it / 125e3), self.capacity.queue);
        write!(
            out,
            "{delivered:.1} of {capacity:.1} Mbps, {unasked:.1} unasked, queue {} ms",
            queue.as_millis()
        )
    }
}

/// A moving average of bytes a second.
#[derive(Clone, Copy, Default)]
pub(super) struct Rate {
    pub per_second: f64,
    bytes: usize,
}

impl Rate {
    pub fn add(&mut self, bytes: usize) {
        self.bytes += bytes;
    }

    /// Returns the rate since the last tick.
    pub fn tick(&mut self, seconds: f64) -> f64 {
        let kept = (-seconds / AVERAGE.as_secs_f64()).exp();
        let latest = std::mem::take(&mut self.bytes) as f64 / seconds;
        self.per_second = kept * self.per_second + (1.0 - kept) * latest;
        latest
    }
}
