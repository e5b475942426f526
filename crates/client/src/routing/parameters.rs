//! Every constant of the routing policy, with its reason. None affects what counts as saved.

use std::time::Duration;

/// A transaction waits this long for room at home before a spare is looked for. It is also the
/// least time between two new streams.
pub const HOME_WAIT: Duration = Duration::from_millis(250);
/// More than saving usually takes, and than two validators usually differ by. A validator that has
/// said nothing for this long is silent, and one is overtaken only by a transaction this much younger.
pub const LATE: Duration = Duration::from_secs(2);
/// The time between probes, unless one is under way to a validator that delivers. Liars can swallow them.
pub const PROBE_EVERY: Duration = Duration::from_secs(1);
/// A validator that takes no longer than this is not compared with others. It is above a large cluster's median.
pub const SLOW: Duration = Duration::from_millis(1500);
/// The time between trials that find nobody quicker. A slow cluster gets them from every client.
pub const TRIAL_EVERY: Duration = Duration::from_secs(20);
/// No validator is waited for any longer, whatever it delivers and whatever is left of the budget.
pub const LONGEST_WAIT: Duration = Duration::from_secs(30);
/// A validator that refuses a transaction of this age may be passing it to and fro on purpose. An honest
/// one keeps to its windows, and refuses little.
pub const STALE: Duration = Duration::from_secs(10);
/// A validator that was overtaken or outrun is avoided for [`LATE`], and for twice as long each further time,
/// up to this. One that was caught lying is avoided for this long at once.
pub const LONGEST_BAN: Duration = Duration::from_secs(60);

/// A validator's link is thin if it carries this many times less than the usual one. Estimates
/// of equal links differ by less.
pub const THIN: u64 = 2;
/// The fewest validators whose claims say what is usual, whatever one of them claims.
pub const SAMPLE: usize = 4;
/// What may be on its way to another validator than home, beside what that has accepted in about
/// the last second. The path there may be far slower than its lane.
pub const FIRST_FLIGHT_BYTES: usize = 128 << 10;

/// The retry budget earns one byte for this many that are saved.
pub const SAVED_PER_RETRY: usize = 10;
/// What the retry budget starts with, and the most that it holds.
pub const RETRY_BUDGET_BYTES: (usize, usize) = (2 << 20, 32 << 20);

/// The first and the longest pause before a broken stream is opened again.
pub const RECONNECT: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(1));
/// A stream to another validator than home is closed when it has not been used for this long.
pub const IDLE: Duration = Duration::from_secs(10);
/// How often overdue transactions are looked for.
pub const REVIEW_EVERY: Duration = Duration::from_millis(50);
