//! Who makes certificates for its region (rule V6).
//!
//! A relay needs copies from a quorum, so the voters must choose alike. They do, since they all go by
//! the same reports. Nothing is agreed, and while they differ, only the gain is lost.

use tidelog_core::{ValidatorId, ValidatorSet};

use super::parameters::ordering::links::{MOST_RELAYS, NEAR, SMALLEST_REGION, THIN};
use crate::env::Env;
use crate::wire::RoundTrips;

/// Those that are near to validator `id` by its `report`, without itself.
pub(super) fn neighbours(env: &Env, id: ValidatorId, report: &RoundTrips) -> ValidatorSet {
    let others = env.thresholds.validators().filter(|other| *other != id);
    others.filter(|other| report.get(*other).is_some_and(|time| time < NEAR)).collect()
}

/// One validator of each region. Takes the `reports` of those that answer,
/// by rising number. It prefers high numbers, as leaders tend to have low ones.
pub(super) fn choose<'a>(
    env: &Env,
    reports: impl DoubleEndedIterator<Item = (ValidatorId, &'a RoundTrips)>,
) -> ValidatorSet {
    let (mut relays, mut served) = (ValidatorSet::default(), ValidatorSet::default());
    for (id, report) in reports.rev() {
        let has_room = report.get(id).is_some_and(|send_time| send_time < THIN / 2);
        if !has_room || served.contains(id) || relays.len() == MOST_RELAYS {
            continue;
        }
        let region = neighbours(env, id, report);
        let unserved = 1 + region.iter().filter(|other| !served.contains(*other)).count();
        // One that has only just started does not know its neighbours.
        let known = env.thresholds.validators().filter_map(|other| report.get(other)).count();
        if unserved * SMALLEST_REGION >= env.thresholds.n && known >= env.thresholds.q {
            relays.insert(id);
            served.extend(region.iter());
        }
    }
    relays
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_core::{Rules, Thresholds};

    use super::*;

    /// The relays among 32, if `report` gives each one's entry for each, in ms.
    fn relays(report: impl Fn(u16, u16) -> u64) -> Vec<u16> {
        let env =
            Env::new(ValidatorId(0), Thresholds::of(32), Rules::for_size(32), Duration::ZERO, 0);
        let of = |id| (0..32).map(|other| Some(Duration::from_millis(report(id, other)))).collect();
        let reports: Vec<RoundTrips> = (0..32).map(of).collect();
        let reports = (0..32).map(ValidatorId).zip(&reports);
        choose(&env, reports).iter().map(|id| id.0).collect()
    }

    fn in_regions(count: u16, one: u16, other: u16) -> u64 {
        if one % count == other % count { 4 } else { 100 }
    }

    #[test]
    fn each_region_has_one_relay_unless_there_are_too_many() {
        assert_eq!(relays(|one, other| in_regions(4, one, other)), [28, 29, 30, 31]);

        assert_eq!(relays(|one, other| in_regions(16, one, other)).len(), MOST_RELAYS);
    }

    #[test]
    fn a_thin_or_a_full_link_makes_no_relay() {
        let relays = relays(|one, other| match (one, other) {
            (31, 31) => 400,
            (30, _) if other != 30 => 200,
            _ => in_regions(4, one, other),
        });
        assert_eq!(relays, [26, 27, 28, 29]);
    }
}
