//! Whose offers of room are not believed (rule X7).
//!
//! Each move starts the waits for a proof anew. Liars that offer room, and take that back once they carry the chain, could
//! so pass it among themselves for ever (journal/reviewing-moves-and-leavers.md).

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::parameters::{BRIEF_STAY, LONGEST_AWAY, MOST_BRIEF_STAYS};
use super::stream::Stream;

/// For each validator: how many stays in a row its own advice has soon ended, and when the last.
#[derive(Clone, Debug, Default)]
pub struct BriefStays(BTreeMap<ValidatorId, (u32, Duration)>);

impl BriefStays {
    /// The chain leaves `carrier` for a better offer.
    pub fn note_end(&mut self, now: Duration, carrier: &Stream) {
        let (before, _) = self.0.remove(&carrier.validator).unwrap_or_default();
        if now < carrier.opened_at + BRIEF_STAY {
            self.0.insert(carrier.validator, (before + 1, now));
        }
    }

    pub fn discredit(&self, now: Duration, validator: ValidatorId) -> bool {
        let Some((count, ended_at)) = self.0.get(&validator) else { return false };
        count.checked_sub(MOST_BRIEF_STAYS).is_some_and(|more| {
            now < *ended_at + (BRIEF_STAY * 2u32.saturating_pow(more)).min(LONGEST_AWAY)
        })
    }
}
