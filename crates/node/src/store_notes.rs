//! What the status says of a disk and an archive, alike at validators, mirrors and shards.

use tidelog_api::Status;
use tidelog_store::{GapCounts, Health};

/// This note stays after the repair, so it is no warning. Otherwise it would hide all later ones.
const MET_DAMAGE: &str = "it has met damage in";

/// Puts the figures of `health` in `status`, and its notes in `details`.
pub(crate) fn describe(health: &Health, status: &mut Status, details: &mut Vec<String>) {
    details.extend(health.archive_alarm.clone());
    // A validator that has halted for it has said so already.
    details.extend(health.read_alarm.clone().filter(|alarm| !details.contains(alarm)));
    let GapCounts { uncopied_slots, unproven_slots, unattested_slots, missing_handovers } =
        health.gaps;
    (status.uncopied_slots, status.unproven_slots) =
        (uncopied_slots, unproven_slots + unattested_slots);
    for (count, what) in [
        (uncopied_slots, "slots"),
        (unproven_slots, "slots' proofs"),
        (unattested_slots, "slots' attestations"),
        (missing_handovers, "handovers"),
    ] {
        details.extend((count > 0).then(|| format!("its archive lacks {count} {what}")));
    }
    status.damaged_files = health.damaged_files.len() as u64;
    details.extend(health.damaged_files.first().map(|file| format!("{MET_DAMAGE} {file}")));
}

/// Makes all `details` the text of `status`, and counts the warnings among them.
pub(crate) fn join(details: Vec<String>, status: &mut Status) {
    status.warnings = details.iter().filter(|it| !it.starts_with(MET_DAMAGE)).count() as u32;
    status.detail = details.join("; ");
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status_of(health: &Health) -> Status {
        let (mut status, mut details) = Default::default();
        describe(health, &mut status, &mut details);
        join(details, &mut status);
        status
    }

    #[test]
    fn damage_that_was_met_is_named_and_counted_and_is_no_warning() {
        let health = Health { damaged_files: vec!["slots/0".into()], ..Health::default() };
        let Status { detail, damaged_files, warnings, .. } = status_of(&health);
        assert_eq!((&*detail, damaged_files, warnings), ("it has met damage in slots/0", 1, 0));
        assert_eq!(status_of(&Health { archive_alarm: Some("down".into()), ..health }).warnings, 1);
    }
}
