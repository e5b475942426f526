//! Every constant of the routing policy, with its reason. None affects what counts as saved.

use std::time::Duration;

/// A transaction waits this long for room at home before another validator is looked for. It is
/// also the least time between two new streams.
pub const HOME_WAIT: Duration = Duration::from_millis(250);
/// More than saving usually takes, and than two validators usually differ by.
pub const LATE: Duration = Duration::from_secs(2);
/// An overtaken validator has 1.5 times its latest delay to save something. These are the least
/// delay that counts, and that of a validator which has saved nothing yet.
pub const DELAY: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(1500));
/// The time between probes. Liars can swallow them.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// No overtaken validator is waited for any longer, whatever it delivers.
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// A validator is avoided for [`LATE`], and for twice as long each further time, up to this. One
/// that was caught lying is avoided for this long at once.
pub const LONGEST_BAN: Duration = Duration::from_secs(60);
/// What may be on its way to another validator than home, beside what its stream has carried. The
/// path there may be far slower than its lane.
pub const FIRST_FLIGHT_BYTES: usize = 128 << 10;
/// The first and the longest pause before a broken stream is opened again.
pub const RECONNECT: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// A stream to another validator than home is closed when it has not been used for this long.
pub const IDLE: Duration = Duration::from_secs(10);
/// How often overdue transactions are looked for.
pub const REVIEW_EVERY: Duration = Duration::from_millis(50);
