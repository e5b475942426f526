//! The spare batches, which busy lanes share on top of their own quotas (rule L7).
//!
//! A quota of batches that suits a busy lane would cost too much if all lanes of a large cluster used it. So each
//! has a small one that nobody can take away, and a part of one further rate, by its part of the bytes lately ordered.
//! Everybody works that out from the blocks. So an owner knows what its voters allow, and lanes never race for it.

use tidelog_core::{Header, Quota, Rules, Thresholds, ValidatorId};

use crate::rate_limiter::{batches_per_s, covered_batches_per_s};

/// What all lanes together get beyond their quotas.
const SPARE_BATCHES_PER_S: u64 = 128;
/// They take no lane beyond this rate, since the least allowance holds 16 batches.
const HIGHEST_RATE: u64 = 15;
/// A batch is forgotten after about this many later ones.
const MEMORY: f64 = 1024.0;

/// How many spare batches a second a lane may get. Like its other costs, that goes by its quota.
pub fn most_spare_batches(quota: Quota, thresholds: Thresholds) -> u64 {
    let own = batches_per_s(quota, thresholds);
    HIGHEST_RATE.saturating_sub(own).min(2 * own).min(covered_batches_per_s(quota, thresholds) / 10)
}

/// How many spare batches a second all lanes can get together.
pub fn all_spare_batches(rules: &Rules, thresholds: Thresholds) -> u64 {
    let each =
        thresholds.validators().map(|lane| most_spare_batches(rules.quota(lane), thresholds));
    each.sum::<u64>().min(SPARE_BATCHES_PER_S)
}

/// The most batches a second that any one lane can get.
pub fn most_batches_of_a_lane(rules: &Rules, thresholds: Thresholds) -> u64 {
    let most =
        |quota: Quota| u64::from(quota.batches_per_s) + most_spare_batches(quota, thresholds);
    thresholds.validators().map(|lane| most(rules.quota(lane))).max().unwrap_or_default()
}

/// The most batches a second that any f lanes can get together.
pub fn most_batches_of_liars(rules: &Rules, thresholds: Thresholds) -> u64 {
    let spare = rules.sum_of_f_largest(thresholds, |quota| most_spare_batches(quota, thresholds));
    rules.sum_of_f_largest(thresholds, |it| it.batches_per_s.into())
        + spare.min(SPARE_BATCHES_PER_S)
}

/// The bytes that blocks have lately ordered in each lane.
pub(crate) struct Loads {
    bytes: Vec<f64>,
    total: f64,
}

impl Loads {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { bytes: vec![0.0; thresholds.n], total: 0.0 }
    }

    pub fn on_ordered(&mut self, headers: &[Header]) {
        let kept = MEMORY / (MEMORY + headers.len() as f64);
        self.bytes.iter_mut().for_each(|it| *it = if *it < 1.0 { 0.0 } else { *it * kept });
        for header in headers {
            self.bytes[header.lane.index()] += f64::from(header.length);
        }
        self.total = self.bytes.iter().sum();
    }

    /// The part that `lane` has of all, from 0 to 1.
    pub fn share(&self, lane: ValidatorId) -> f64 {
        self.bytes.get(lane.index()).unwrap_or(&0.0) / self.total.max(1.0)
    }

    /// The batches a second that `lane` may have now, with its spare ones.
    pub fn batches_per_s(&self, lane: ValidatorId, quota: Quota, thresholds: Thresholds) -> f64 {
        let spare = SPARE_BATCHES_PER_S as f64 * self.share(lane);
        batches_per_s(quota, thresholds) as f64
            + spare.min(most_spare_batches(quota, thresholds) as f64)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::Generation;

    use super::*;

    /// The rates of 128 lanes, after each has had 2,000 batches of its `length`.
    fn rates(loads: &mut Loads, length: impl Fn(u16) -> u32) -> Vec<f64> {
        let thresholds = Thresholds::of(128);
        let header = |lane| Header::opening(lane, Generation(1));
        let headers =
            thresholds.validators().map(|it| Header { length: length(it.0), ..header(it) });
        let headers = Vec::from_iter(headers.filter(|it| it.length > 0));
        (0..2000).for_each(|_| loads.on_ordered(&headers));
        let rate = |lane| loads.batches_per_s(lane, Quota::for_size(128), thresholds);
        thresholds.validators().map(rate).collect()
    }

    #[test]
    fn lanes_share_the_spare_batches_by_their_bytes_and_lose_them_when_idle() {
        let loads = &mut Loads::new(Thresholds::of(128));
        assert_eq!(rates(loads, |lane| u32::from(lane == 127))[126..], [5.0, 15.0]);

        let rates = rates(loads, |lane| [3000, 1000, 0][usize::from(lane / 16).min(2)]);
        assert_eq!([0, 16, 127].map(|lane| rates[lane].round()), [11.0, 7.0, 5.0]);
    }

    #[test]
    fn liars_with_all_the_bytes_get_only_the_spare_batches_and_take_nobodys_quota() {
        let (thresholds, rules) = (Thresholds::of(128), Rules::for_size(128));
        let rates =
            rates(&mut Loads::new(thresholds), |lane| if lane < 42 { 4_000_000 } else { 1 });
        let of_liars = rates[..42].iter().sum::<f64>().round() as u64;
        assert_eq!(of_liars, 42 * 5 + SPARE_BATCHES_PER_S);
        assert_eq!(of_liars, most_batches_of_liars(&rules, thresholds));
        assert!(rates[42..].iter().all(|rate| *rate >= 5.0));
    }
}
