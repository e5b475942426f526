//! The machine's clocks, the operator's confirmation of them, and what the status says while they
//! are doubted or off (rule T4).
//!
//! `tidelog clock confirm` puts a note with its own reading of both clocks into the data folder,
//! which only the operator can write to. The note covers the readings of the next few seconds, and
//! only while the wall clock is not set again. So one that a backup brings back confirms nothing.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io, thread};

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use tidelog_api::Status;
use tidelog_core::Timestamp;
use tidelog_protocol::{ClockDoubt, ClockReading, Summary, VotingState};
use tidelog_store::durable;

use crate::Config;

pub(crate) const NOTE: &str = "clock-confirmed";
/// For how long a note covers the clock, and so for how long the command waits for the validator.
const VALID_FOR: Duration = Duration::from_secs(20);
/// The wall clock may be adjusted by this much meanwhile.
const TOLERANCE: Duration = Duration::from_secs(2);
pub(crate) const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A clock that is this far from its peers' makes votes wait, and is close to making them fail.
const OFF_MS: u64 = 1000;

/// One look at both clocks, at which the operator has found the wall clock right.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    pub wall: Timestamp,
    pub uptime: Duration,
}

impl Confirmation {
    pub fn covers(&self, reading: &ClockReading) -> bool {
        reading.uptime.checked_sub(self.uptime).is_some_and(|age| {
            let expected = self.wall.plus(age);
            age <= VALID_FOR && expected.unix_time().abs_diff(reading.wall.unix_time()) <= TOLERANCE
        })
    }
}

/// The uptime includes any time for which the machine was suspended, so waking up is no step of
/// its clock.
pub(crate) fn read() -> ClockReading {
    #[cfg(target_os = "linux")]
    let uptime = clock_gettime(ClockId::Boottime);
    #[cfg(not(target_os = "linux"))]
    let uptime = clock_gettime(ClockId::Monotonic);
    ClockReading {
        wall: Timestamp::at(UNIX_EPOCH.elapsed().unwrap_or_default()),
        uptime: uptime.try_into().unwrap_or_default(),
        is_confirmed: false,
    }
}

/// Tells the validator that runs with `config` that this machine's wall clock is right. Returns the
/// time that was confirmed, or `None` if no validator has taken the confirmation.
pub fn confirm_clock(config: &Config) -> io::Result<Option<Timestamp>> {
    let (path, ClockReading { wall, uptime, .. }) = (config.data().join(NOTE), read());
    // A data folder that is missing must not be made.
    config.data().metadata()?;
    durable::write_file(
        &path,
        &serde_json::to_vec(&Confirmation { wall, uptime })?,
        durable::PUBLIC,
    )?;
    while path.try_exists()? {
        if read().uptime > uptime + VALID_FOR {
            return durable::remove_file(&path).map(|()| None);
        }
        thread::sleep(LOOK_EVERY / 5);
    }
    Ok(Some(wall))
}

pub(crate) fn read_note(path: &Path) -> Option<Confirmation> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// Until a validator votes, it may only be waiting for the blocks that vouch for its clock.
fn doubt(summary: &Summary) -> Option<ClockDoubt> {
    summary.clock_doubt.filter(|_| summary.state == VotingState::Voting)
}

/// What is wrong with the clock, and what to do about it.
pub(crate) fn trouble(summary: &Summary) -> Option<String> {
    let Some(ClockDoubt { wall, count, .. }) = doubt(summary) else {
        let (ms, side) = match summary.clock_ahead_ms {
            ms @ 0.. => (ms.unsigned_abs(), "ahead of"),
            ms => (ms.unsigned_abs(), "behind"),
        };
        let seconds = ms as f64 / 1000.0;
        return (ms >= OFF_MS)
            .then(|| format!("its clock is {seconds:.1} s {side} its peers' clocks: check NTP"));
    };
    Some(match count {
        Some(count) => format!(
            "it doubts its clock, which shows {wall} though it has counted to {count}: correct the \
             clock, or if it is right, run `tidelog clock confirm --config FILE`"
        ),
        None => format!(
            "it doubts its clock, which shows {wall}, since its peers name earlier times or too few \
             of them have answered: correct the clock if it is wrong"
        ),
    })
}

pub(crate) fn describe(summary: &Summary, status: &mut Status, details: &mut Vec<String>) {
    status.clock_in_doubt = doubt(summary).is_some();
    status.lacks_time = doubt(summary).is_some_and(|it| it.count.is_none());
    status.clock_ahead_ms = summary.clock_ahead_ms;
    details.extend(trouble(summary));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_confirmation_covers_no_other_boot_no_later_setting_and_no_later_minute() {
        let (wall, uptime) =
            (Timestamp::at(Duration::from_secs(1 << 30)), Duration::from_secs(500));
        let covers = |wall_s, uptime_s| {
            let [later, uptime_now] = [wall_s, uptime_s].map(Duration::from_secs);
            let reading =
                ClockReading { wall: wall.plus(later), uptime: uptime_now, is_confirmed: false };
            Confirmation { wall, uptime }.covers(&reading)
        };
        assert!(covers(0, 500) && covers(10, 510));
        assert!(!covers(0, 20), "the machine has booted, with its clock where it was");
        assert!(!covers(3600, 501), "the clock has been set since");
        assert!(!covers(60, 560), "the note is old");
    }
}
