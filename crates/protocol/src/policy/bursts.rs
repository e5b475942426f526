//! How fast the offers of one batch may leave (rule D1).
//!
//! The mesh estimates the uplink from queues that last. A link that is only half used has none, so its estimate can be
//! far too high, and the offers of each batch then overflow its queue. But the votes show that queue: the later an
//! offer left, the longer its vote takes beyond the round trip. From how much longer, the link's rate follows.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BatchId, ValidatorId};

use super::parameters::ordering::batch_limit::BATCH_TIME;
use super::parameters::ordering::bursts::*;
use super::parameters::ordering::offers::{BURST, LATENESS};
use crate::rate_limiter::RateLimiter;

pub(super) struct Bursts {
    /// In bytes a second, as of `grown_at`.
    rate: f64,
    grown_at: Duration,
    /// The recent mean time from one batch to the next.
    interval: Duration,
    /// Those that are not yet judged, oldest first.
    recent: VecDeque<(BatchId, Vec<Offer>)>,
    /// The rates that the last bursts have shown, as far as each of them made a queue.
    shown: Vec<f64>,
    pace: RateLimiter,
}

struct Offer {
    to: ValidatorId,
    at: Duration,
    bytes: usize,
    /// How much longer than a round trip its vote took.
    delay: Duration,
}

impl Default for Bursts {
    fn default() -> Self {
        let (grown_at, recent, shown) = Default::default();
        Self {
            rate: f64::INFINITY,
            grown_at,
            interval: 2 * BATCH_TIME,
            recent,
            shown,
            pace: RateLimiter::new(f64::INFINITY, BURST),
        }
    }
}

impl Bursts {
    /// What the votes have shown of the uplink, in bytes a second. It is infinite until a queue has shown.
    pub fn rate(&self, now: Duration) -> f64 {
        self.rate * (GROWTH * (now - self.grown_at).as_secs_f64()).exp()
    }

    /// The offers of a batch begin, with about so many `bytes` in all.
    pub fn on_launched(&mut self, now: Duration, id: BatchId, bytes: usize) {
        self.rate = self.rate(now);
        let passed = now - std::mem::replace(&mut self.grown_at, now);
        let is_over = |offers: &[Offer]| offers.last().is_none_or(|it| now >= it.at + VOTES_WITHIN);
        while let Some((_, offers)) = self.recent.pop_front_if(|it| is_over(&it.1)) {
            match rate_behind_queue(&offers) {
                Some(rate) => self.shown.push(rate),
                None => self.shown.clear(),
            }
            if self.shown.len() == IN_A_ROW {
                self.rate = self.shown.drain(..).fold(0.0, f64::max);
            }
        }
        // So a rate that is wrong, or that liars have brought about, costs a little time and no throughput.
        self.interval = (3 * self.interval + passed.min(2 * BATCH_TIME)) / 4;
        let longest = self.interval.mul_f64(BUSY_SHARE).min(BATCH_TIME).max(BURST);
        self.pace.set_rate(self.rate.max(bytes as f64 / longest.as_secs_f64()));
        self.recent.push_back((id, Vec::new()));
    }

    /// When the next offer may leave.
    pub fn ready_at(&self) -> Duration {
        self.pace.ready_at()
    }

    pub fn on_offered(&mut self, now: Duration, id: BatchId, to: ValidatorId, bytes: usize) {
        // Later offers are hedges and repeats, and no part of the burst.
        if let Some((_, offers)) = self.recent.back_mut().filter(|it| it.0 == id)
            && offers.first().is_none_or(|it| now < it.at + BATCH_TIME)
        {
            let began_at = offers.first().map_or(now, |it| it.at);
            self.pace.spend(began_at.max(now.saturating_sub(LATENESS)), bytes);
            offers.push(Offer { to, at: now, bytes, delay: VOTES_WITHIN });
        }
    }

    pub fn on_vote(&mut self, now: Duration, id: BatchId, from: ValidatorId, round_trip: Duration) {
        let mut offers = self.recent.iter_mut().filter(|it| it.0 == id).flat_map(|it| &mut it.1);
        if let Some(offer) = offers.find(|it| it.to == from) {
            offer.delay = offer.delay.min((now - offer.at).saturating_sub(round_trip));
        }
    }
}

/// The rate at which the link passed these `offers`, if they made a queue. It compares the lower quartiles of the
/// delays in the two halves, which f slow voters cannot raise.
fn rate_behind_queue(offers: &[Offer]) -> Option<f64> {
    let (half, eighth) = (offers.len() / 2, Some(offers.len() / 8).filter(|it| *it > 0)?);
    let [first, second] = [&offers[..half], &offers[half..]].map(|offers| {
        *Vec::from_iter(offers.iter().map(|it| it.delay)).select_nth_unstable(eighth).1
    });
    let growth = second.checked_sub(first).filter(|it| *it > QUEUE)?.min(BATCH_TIME / 2);
    let bytes: usize = offers[eighth..][..half].iter().map(|it| it.bytes).sum();
    Some(bytes as f64 / (offers[eighth + half].at - offers[eighth].at + growth).as_secs_f64())
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Height};

    use super::*;

    const OFFER_BYTES: usize = 3500;
    const MS: Duration = Duration::from_millis(1);

    /// For 30 s, offers five batches a second to 127 voters, at 200 Mbps at most, over a `link` of so many bytes a
    /// second. Returns the longest queue and the longest burst of the last 20 s.
    fn offer(link: f64, voters_delay: impl Fn(u16) -> Duration) -> [Duration; 2] {
        let (mut bursts, mut longest) = (Bursts::default(), [Duration::ZERO; 2]);
        let time_at = |rate: f64| Duration::from_secs_f64(OFFER_BYTES as f64 / rate);
        let mut now = Duration::ZERO;
        for height in 1..=150 {
            let id = BatchId { generation: Generation(1), height: Height(height.into()) };
            now = now.max(200 * height * MS);
            let (start, mut passed_at) = (now, now);
            bursts.on_launched(now, id, 127 * OFFER_BYTES);
            for voter in 0..127 {
                now = (now + time_at(25e6)).max(bursts.ready_at());
                bursts.on_offered(now, id, ValidatorId(voter), OFFER_BYTES);
                passed_at = passed_at.max(now) + time_at(link);
                bursts.on_vote(
                    passed_at + 100 * MS + voters_delay(voter),
                    id,
                    ValidatorId(voter),
                    100 * MS,
                );
            }
            if height > 50 {
                longest = [longest[0].max(passed_at - now), longest[1].max(passed_at - start)];
            }
        }
        longest
    }

    #[test]
    fn offers_keep_the_queue_of_a_thin_link_short_and_arrive_no_later() {
        // A burst takes this link 111 ms, and without a pace its queue would reach 93.
        let [queue, burst] = offer(4e6, |voter| u32::from(voter * 7 % 20) * MS);
        assert!(queue < 35 * MS && burst < 118 * MS, "{queue:?}, {burst:?}");
    }

    #[test]
    fn a_third_of_the_voters_cannot_slow_the_offers_by_voting_late() {
        let [_, burst] = offer(100e6, |voter| u32::from(voter.saturating_sub(84)) * 5 * MS);
        assert!(burst < 20 * MS, "{burst:?}");
    }

    #[test]
    fn a_rate_that_is_too_low_does_not_make_batches_queue() {
        let (mut bursts, mut now) = (Bursts { rate: 1.0, ..Bursts::default() }, Duration::ZERO);
        for height in 1..=50 {
            let id = BatchId { generation: Generation(1), height: Height(height.into()) };
            now = now.max(80 * height * MS);
            bursts.on_launched(now, id, 127 * OFFER_BYTES);
            for voter in 0..127 {
                now = now.max(bursts.ready_at());
                bursts.on_offered(now, id, ValidatorId(voter), OFFER_BYTES);
            }
        }
        assert!(now < 51 * 80 * MS, "{now:?}");
    }

    #[test]
    fn even_half_of_them_cannot_make_a_burst_last_long() {
        let [_, burst] = offer(100e6, |voter| u32::from(voter / 63) * 200 * MS);
        assert!((100 * MS..=BATCH_TIME + MS).contains(&burst), "{burst:?}");
    }
}
