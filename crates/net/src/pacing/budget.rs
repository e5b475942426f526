//! Spending one direction of the link (rule B4).
//!
//! Votes wait only for earlier votes, chunks for votes and chunks, and a download until all of those
//! are paid for. Clients and other programs on the link are not seen at all. They show as a queue, and so as
//! a lower estimate. Downloads yield to them altogether while that queue stands.

use std::fmt;
use std::time::Duration;

use tidelog_core::NodeId;

use super::capacity::Capacity;
use super::parameters::*;
use super::per_peer::PerPeer;
use super::soundings::Spending;

pub(super) struct Budget {
    pub capacity: Capacity,
    /// The rate that is being spent until the next tick.
    pub rate: f64,
    /// When all that was spent so far will have passed the link.
    paid_until: Duration,
    /// When the votes that have had their turn will have passed it, and those and the chunks.
    votes_until: Duration,
    chunks_until: Duration,
    /// All that was spent, and a sum that fades within a moment, with when that was counted.
    spent: f64,
    spent_lately: (f64, Duration),
    /// The sum of all pauses.
    pub paused_for: Duration,
    /// When downloads have a turn even so.
    owed_at: Duration,
    /// Whether they have only those turns, since somebody else is waiting for the link.
    pub yields: bool,
    /// What has asked for such a turn.
    booked: Rate,
    /// What was sent unasked, and what has come through the link.
    pub unasked: Rate,
    pub delivered: Rate,
    /// The most that has lately come through it.
    most_delivered: f64,
    /// The download from or to each peer, and their sum.
    downloads: PerPeer<Rate>,
    all_downloads: f64,
    /// How many peers may have a download.
    pub peers: usize,
}

impl Budget {
    pub fn new() -> Self {
        Self {
            capacity: Capacity::new(),
            rate: UNTESTED,
            paid_until: Duration::ZERO,
            votes_until: Duration::ZERO,
            chunks_until: Duration::ZERO,
            spent: 0.0,
            spent_lately: Default::default(),
            paused_for: Duration::ZERO,
            owed_at: Duration::ZERO,
            yields: false,
            booked: Rate::default(),
            unasked: Rate::default(),
            delivered: Rate::default(),
            most_delivered: 0.0,
            downloads: PerPeer::default(),
            all_downloads: 0.0,
            peers: 0,
        }
    }

    pub fn tick(&mut self, seconds: f64, queue: Duration) {
        self.booked.tick(seconds);
        self.unasked.tick(seconds);
        let latest = self.delivered.tick(seconds);
        let remembered = self.most_delivered * (-seconds / CHOKED.1).exp();
        self.most_delivered = remembered.max(self.delivered.per_second);
        self.downloads.iter_mut().for_each(|(_, download)| _ = download.tick(seconds));
        self.all_downloads = self.downloads.iter().map(|(_, it)| it.per_second).sum();
        self.capacity.learn(seconds, queue, latest, self.delivered.per_second);
        self.rate = self.capacity.usable();
    }

    pub fn spending(&self, now: Duration) -> Spending {
        let (bytes, at) = self.spent_lately;
        let lately = bytes * (-now.saturating_sub(at).div_duration_f64(soundings::MOMENT)).exp();
        Spending { rate: self.capacity.rate, all: self.spent, lately }
    }

    /// Takes up a `rate` that soundings have shown, without waiting for the next tick.
    pub fn correct(&mut self, rate: f64) {
        self.capacity.correct(rate);
        self.rate = self.capacity.usable();
    }

    /// Soundings have found room for this `rate`. A link that is used up so soon after a lasting queue
    /// is near its limit, and that queue may be too shallow for them.
    pub fn on_room(&mut self, rate: f64) {
        let is_used_up = self.delivered.per_second > USED_UP * self.capacity.rate;
        if !is_used_up || self.capacity.since_full.as_secs_f64() > 1.5 * CAUTION {
            self.correct(rate);
        }
    }

    /// Makes chunks and downloads wait for so long a `time`.
    pub fn pause(&mut self, now: Duration, time: Duration) {
        self.paused_for += time;
        self.chunks_until = self.chunks_until.max(now) + time;
        self.paid_until = self.paid_until.max(now + time);
        self.booked.per_second = self.booked.per_second.min(self.rate);
    }

    /// Whether the estimate is several times what the link has lately delivered.
    pub fn is_overrated(&self) -> bool {
        self.capacity.rate > OVERRATED * self.delivered.per_second
    }

    /// Whether it has delivered far less since its queue appeared than a moment before.
    pub fn is_choked(&self) -> bool {
        self.capacity.delivery_when_full().is_some_and(|it| it < CHOKED.0 * self.most_delivered)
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

    /// When so many bytes of votes or of a chunk may leave. A message to everybody would overflow a
    /// thin link's queue if it left at once, and the link would deliver it no sooner.
    pub fn book(&mut self, now: Duration, bytes: usize, is_chunk: bool) -> Duration {
        // Faster than they come, so that an estimate that is too low holds nothing up for long.
        self.booked.add(bytes);
        let rate = BURST_SPEED * self.capacity.rate.max(self.booked.per_second);
        let (time, earliest) =
            (Duration::from_secs_f64(bytes as f64 / rate), now.saturating_sub(2 * TURN));
        let start = if is_chunk { self.chunks_until } else { self.votes_until };
        let after = |until: Duration| (until.max(earliest) + time).min(now + AVERAGE);
        self.chunks_until = after(self.chunks_until);
        if !is_chunk {
            self.votes_until = after(self.votes_until);
        }
        start
    }

    /// When downloads have their next turn.
    pub fn next_turn(&self) -> Duration {
        if self.yields { self.owed_at } else { self.paid_until.min(self.owed_at) }
    }

    pub fn turn_bytes(&self) -> usize {
        SMALLEST_TURN.max((self.rate * TURN.as_secs_f64()) as usize)
    }

    pub fn take_turn(&mut self, now: Duration, bytes: usize) {
        self.spend(now, bytes);
        self.owed_at = now + Duration::from_secs_f64(bytes as f64 / (LEAST_SHARE * self.rate));
    }

    /// About what is left for downloads.
    pub fn spare(&self) -> f64 {
        (self.rate - self.unasked.per_second).max(LEAST_SHARE * self.rate)
    }

    pub fn count_download(&mut self, peer: NodeId, bytes: usize) {
        self.downloads[peer].add(bytes);
    }

    pub fn forget(&mut self, peer: NodeId) {
        self.downloads.remove(peer);
    }

    pub fn rate_of(&self, peer: NodeId) -> f64 {
        self.downloads[peer].per_second
    }

    /// How fast one peer's download can be expected to pass at most: twice an even share of what is
    /// spare, and twice the share that it has had. Every peer counts, since one that has been sent
    /// nothing for seconds may still have a full socket.
    pub fn pace_of(&self, peer: NodeId) -> f64 {
        let had = self.rate_of(peer) / self.all_downloads.max(SLOWEST_SOCKET);
        let even = 1.0 / self.peers.max(1) as f64;
        self.spare() * (2.0 * (even + had)).min(1.25)
    }

    fn spend(&mut self, now: Duration, bytes: usize) {
        self.spent += bytes as f64;
        self.spent_lately = (self.spending(now).lately + bytes as f64, now);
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
