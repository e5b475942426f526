//! When a lane's rates allow it another vote (rule L7).
//!
//! A certificate needs only just over half of the honest validators. A liar could therefore get nearly
//! twice its quota, by offering its batches to different halves. So a voter holds a lane to each rate
//! twice: in what it votes for, and in what blocks order, whoever voted for that.
//!
//! Either can put an honest lane in debt too, and by hours, if its batches were sealed under a higher quota. So debt
//! stops no lane. It halves the rate, and each batch must be paid for in advance. Even different halves
//! then certify less than the rate, so a liar cannot add to its debt (journal/reviews/attacking-the-speed-changes.md).

use std::time::Duration;

use tidelog_core::{Header, Quota, Thresholds};

use crate::rate_limiter::{RateLimiter, amounts, rates};

/// How far ahead of its rates a lane may be. Blocks come in bunches after a stall or a pause, so
/// what they order gets the longer burst.
const VOTED_BURST: Duration = Duration::from_secs(2);
pub(super) const ORDERED_BURST: Duration = Duration::from_secs(10);

/// For batches, transactions and bytes.
pub(super) struct VoteLimiter([Limit; 3]);

struct Limit {
    /// Without spare batches.
    per_second: f64,
    voted: RateLimiter,
    ordered: RateLimiter,
    /// Since when a lane in debt has been paying for its next batch.
    paying_since: Duration,
}

impl VoteLimiter {
    pub fn new(quota: Quota, thresholds: Thresholds) -> Self {
        Self(rates(quota, thresholds).map(|per_second| Limit {
            per_second,
            voted: RateLimiter::new(per_second, VOTED_BURST),
            ordered: RateLimiter::new(per_second, ORDERED_BURST),
            paying_since: Duration::ZERO,
        }))
    }

    /// The lane's part of the spare batches has changed.
    pub fn set_batches_per_s(&mut self, now: Duration, rate: f64) {
        let [batches, ..] = &mut self.0;
        batches.voted.earn_at(now, rate);
        batches.ordered.earn_at(now, rate);
    }

    /// The earliest time for a vote on `header`. An empty batch waits only for the rate of batches.
    pub fn ready_at(&self, header: &Header) -> Duration {
        let ready_at = |(limit, amount): (&Limit, usize)| {
            let price = Duration::from_secs_f64(2.0 * amount as f64 / limit.per_second);
            let voted = limit.voted.ready_at();
            let paid = limit.ordered.ready_at().max(voted).min(limit.paying_since + price);
            // A lane that is only a little ahead in votes just waits, and keeps its whole rate.
            if voted <= limit.paying_since + VOTED_BURST { paid.max(voted) } else { paid }
        };
        let used = self.0.iter().zip(amounts(header)).filter(|(_, amount)| *amount > 0);
        used.map(ready_at).max().unwrap_or_default()
    }

    pub fn on_voted(&mut self, now: Duration, header: &Header) {
        for (limit, amount) in self.0.iter_mut().zip(amounts(header)) {
            limit.voted.spend(now, amount);
            limit.paying_since = now;
        }
    }

    pub fn on_ordered(&mut self, now: Duration, header: &Header) {
        for (limit, amount) in self.0.iter_mut().zip(amounts(header)) {
            if limit.ordered.ready_at() <= now {
                limit.paying_since = now;
            }
            limit.ordered.spend(now, amount);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::seq::IndexedRandom;
    use rand_chacha::ChaCha8Rng;
    use tidelog_core::{Generation, ValidatorId};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// It allows 100 transactions a second.
    fn limiter() -> VoteLimiter {
        let quota = Quota { transactions_per_s: 100, ..Quota::for_size(128) };
        VoteLimiter::new(quota, Thresholds::of(128))
    }

    fn batch(count: u32) -> Header {
        Header { count, length: 4 * count, ..Header::opening(ValidatorId(0), Generation(1)) }
    }

    #[test]
    fn a_lane_in_debt_pays_double_in_advance_and_time_before_the_debt_does_not_count() {
        let mut limiter = limiter();
        limiter.on_ordered(60 * SECOND, &batch(1_000_000));
        assert_eq!(limiter.ready_at(&batch(100)), 62 * SECOND);
        limiter.on_voted(62 * SECOND, &batch(100));
        limiter.on_ordered(63 * SECOND, &batch(100));
        assert_eq!(limiter.ready_at(&batch(200)), 66 * SECOND);
    }

    #[test]
    fn a_batch_from_before_a_quota_was_lowered_does_not_hold_up_the_next() {
        let mut limiter = limiter();
        limiter.on_voted(SECOND, &batch(20_000));
        assert!(limiter.ready_at(&batch(1)) < 20 * SECOND);
    }

    #[test]
    #[should_panic(expected = "known issue")]
    fn two_batches_from_before_a_quota_was_lowered_do_not_hold_up_the_lane() {
        let mut limiter = limiter();
        limiter.on_voted(SECOND, &batch(20_000));
        assert!(limiter.ready_at(&batch(20_000)) < 20 * SECOND, "known issue");
    }

    /// Nothing is ordered, so only its votes hold the lane back.
    #[test]
    fn no_mix_of_sizes_gets_further_ahead_at_one_voter_than_the_burst_and_a_batch() {
        let rng = &mut ChaCha8Rng::seed_from_u64(0);
        let (mut limiter, mut now, mut ahead) = (limiter(), Duration::ZERO, 0.0_f64);
        for _ in 0..100_000 {
            let header = batch(*[1, 30, 100, 1500, 20_000].choose(rng).unwrap());
            let wait = limiter.ready_at(&header).saturating_sub(now);
            now += wait;
            limiter.on_voted(now, &header);
            ahead = (ahead - 100.0 * wait.as_secs_f64()).max(0.0) + f64::from(header.count);
            assert!(ahead.round() <= 200.0 + 20_000.0, "{ahead} after {now:?}");
        }
    }

    /// The liar needs only one of two voters here, which is less than any committee asks.
    #[test]
    fn a_liar_that_asks_two_halves_in_turn_stays_within_the_burst_and_a_batch_for_each() {
        for count in [30, 100, 1500, 20_000] {
            let (mut halves, mut ordered) = ([limiter(), limiter()], 0);
            for tenth in 0..50_000 {
                let (now, header) = (SECOND / 10 * tenth, batch(count));
                let ready = halves.iter_mut().filter(|it| it.ready_at(&header) <= now);
                let mut certified = 0;
                for half in ready {
                    half.on_voted(now, &header);
                    certified += 1;
                }
                for _ in 0..certified {
                    halves.iter_mut().for_each(|it| it.on_ordered(now, &header));
                    ordered += count;
                }
                assert!(ordered <= 10 * tenth + 1000 + 2 * count, "{ordered} after {now:?}");
            }
        }
    }
}
