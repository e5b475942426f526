//! Whether carriers find this copy's wall clock ahead of theirs (rule T1).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::ValidatorId;

/// The clock's lead over each carrier that has dropped an unanswered batch for its timestamp.
#[derive(Clone, Debug, Default)]
pub struct ClockReports(BTreeMap<ValidatorId, Duration>);

impl ClockReports {
    pub fn note(&mut self, carrier: ValidatorId, lead: Duration) {
        self.0.insert(carrier, lead);
    }

    /// The greatest lead that this many `carriers` have all found.
    pub fn lead_found_by(&self, carriers: usize) -> Option<Duration> {
        let mut leads = Vec::from_iter(self.0.values().copied());
        leads.sort_unstable();
        leads.into_iter().nth_back(carriers - 1)
    }
}
