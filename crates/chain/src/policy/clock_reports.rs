//! What carriers say of the time, once they find this copy's wall clock ahead of theirs (rule T1).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Timestamp, ValidatorId};

use super::parameters::DROPPED_LEAD;

/// The clock of each carrier that has dropped a batch for its timestamp, and when that was sent.
/// The clock was read later, so to count on from there never falls behind it.
#[derive(Clone, Debug, Default)]
pub struct ClockReports(BTreeMap<ValidatorId, (Timestamp, Duration)>);

impl ClockReports {
    pub fn note(&mut self, sent_at: Duration, carrier: ValidatorId, clock: Timestamp) {
        self.0.insert(carrier, (clock, sent_at));
    }

    /// Notes that the log has reached `time`. If the `wall` clock is not far beyond that, the
    /// reports were false or are outdated.
    pub fn note_proven(&mut self, wall: Timestamp, time: Timestamp) {
        if wall.since(time) < DROPPED_LEAD {
            self.0.clear();
        }
    }

    /// The greatest lead of the `wall` clock that this many `carriers` all find, if they would drop
    /// a batch for that.
    pub fn lead(&self, now: Duration, wall: Timestamp, carriers: usize) -> Option<Duration> {
        let leads = self.0.values().map(|(clock, at)| wall.since(clock.plus(now - *at)));
        let mut leads = Vec::from_iter(leads.filter(|it| *it >= DROPPED_LEAD));
        leads.sort_unstable();
        leads.into_iter().nth_back(carriers - 1)
    }
}
