//! How much of its quota each lane has been using, by the blocks that this validator has applied.
//!
//! A lane's owner has no say in this figure, so it shows a liar as well as an overloaded member.
//! It is the larger of the shares for bytes and for transactions. Batches are left out, since an honest
//! lane uses all of those whenever that makes it quicker.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidelog_core::{Header, Quota, ValidatorId, Verifier};

/// The time constant of the average. A lane that is full shows as such after about twice as long.
const MEMORY: Duration = Duration::from_secs(10);

pub(crate) struct QuotaUse(Mutex<Vec<Lane>>);

struct Lane {
    quota: Quota,
    /// The shares of its bytes and of its transactions, as of `at`.
    shares: [f64; 2],
    at: Instant,
    /// The epoch of its last batch, which tells whose use this is.
    epoch: u64,
}

impl Lane {
    fn shares_at(&self, now: Instant) -> [f64; 2] {
        let faded = (-now.saturating_duration_since(self.at).div_duration_f64(MEMORY)).exp();
        self.shares.map(|share| share * faded)
    }
}

impl QuotaUse {
    pub fn new(committee: &dyn Verifier) -> Self {
        let this = Self(Mutex::default());
        this.enter(committee);
        this
    }

    /// Has a lane for each seat of `committee` from now on.
    pub fn enter(&self, committee: &dyn Verifier) {
        let (at, mut lanes) = (Instant::now(), self.0.lock());
        let lane = |id| Lane { quota: committee.rules().quota(id), shares: [0.0; 2], at, epoch: 0 };
        let added = committee.thresholds().validators().skip(lanes.len());
        lanes.extend(added.map(lane));
        lanes.truncate(committee.thresholds().n);
    }

    pub fn on_ordered(&self, now: Instant, headers: &[Header]) {
        let share =
            |amount: u32, per_s: u64| f64::from(amount) / per_s as f64 / MEMORY.as_secs_f64();
        let mut lanes = self.0.lock();
        for header in headers {
            let Some(lane) = lanes.get_mut(header.lane.index()) else { continue };
            // The seat may have another holder now.
            if std::mem::replace(&mut lane.epoch, header.generation.epoch()) != lane.epoch {
                lane.shares = [0.0; 2];
            }
            let [bytes, transactions] = lane.shares_at(now);
            lane.shares = [
                bytes + share(header.length, lane.quota.bytes_per_s),
                transactions + share(header.count, lane.quota.transactions_per_s),
            ];
            lane.at = now;
        }
    }

    /// The percentage of `lane`, and the epoch in which it was used.
    pub fn percent(&self, now: Instant, lane: ValidatorId) -> Option<(u32, u64)> {
        let lanes = self.0.lock();
        let lane = lanes.get(lane.index())?;
        let [bytes, transactions] = lane.shares_at(now);
        Some(((100.0 * bytes.max(transactions)).round() as u32, lane.epoch))
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Generation, Rules, deal};

    use super::*;

    #[test]
    fn it_settles_at_the_larger_share_and_fades_when_the_lane_falls_silent() {
        let mut rules = Rules::for_size(4);
        (rules.default_quota.bytes_per_s, rules.default_quota.transactions_per_s) = (100_000, 1000);
        let usage = QuotaUse::new(&deal(4, rules, &mut rand::rng()).unwrap().0);
        let batch = |lane, length, count| Header {
            length,
            count,
            ..Header::opening(ValidatorId(lane), Generation(1))
        };
        let mut now = Instant::now();
        for _ in 0..1000 {
            now += Duration::from_millis(100);
            usage.on_ordered(now, &[batch(1, 9000, 1), batch(2, 200, 50)]);
        }
        let percent =
            |now| [0, 1, 2, 3].map(|lane| usage.percent(now, ValidatorId(lane)).unwrap().0);
        assert_eq!(percent(now), [0, 90, 50, 0]);
        assert_eq!(percent(now + 10 * MEMORY), [0; 4]);

        usage.on_ordered(now, &[Header::opening(ValidatorId(1), Generation::start_of(1).next())]);
        assert_eq!(usage.percent(now, ValidatorId(1)), Some((0, 1)), "a newcomer inherits no use");
    }
}
