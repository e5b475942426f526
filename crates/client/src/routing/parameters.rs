//! Every constant of the routing policy, with its reason. None affects what counts as saved.

use std::time::Duration;

/// How long a transaction waits for room at home before a spare is looked for, and a broken stream
/// before it is opened again.
pub const PAUSE: Duration = Duration::from_millis(250);
/// More than saving takes on a good day. A validator that has owed a transaction for this long is
/// compared with others.
pub const LATE: Duration = Duration::from_millis(1500);
/// More than two honest validators usually differ by, and four of their windows. It is the least that makes
/// a validator silent, overtaken, or one that has stopped delivering. It is also the first ban.
pub const MARGIN: Duration = Duration::from_secs(1);
/// How many margins an overtaken validator may fall behind while it still delivers. A larger number
/// spares an overloaded one some copies, and lets a liar that delivers a trickle hold the rest longer.
pub const PATIENCE: u32 = 6;
/// One that owes no more transactions than this holds up little, and sparing the log their copies costs little.
pub const HANDFUL: usize = 8;
/// How long it may take over those: about twice the usual patience.
pub const HANDFUL_WAIT: Duration = Duration::from_secs(13);
/// So many bytes must be saved to pay for one that is copied.
pub const SAVED_PER_COPY: usize = 10;
/// How many saved bytes are kept in hand to pay for later copies, as when a spare fails just after home.
pub const SAVINGS_BYTES: usize = 64 << 20;

/// How many spares are tried at once. With a third of them lying, one of three is honest 96 times in 100.
pub const SPARES: usize = 3;
/// What is risked on a spare that has yet to give a receipt.
pub const FIRST_FLIGHT_BYTES: usize = 128 << 10;

/// A stream on which nothing has moved for this long is closed. It is also the longest time between
/// two probes or two searches.
pub const IDLE: Duration = Duration::from_secs(10);
/// How often overdue transactions are looked for.
pub const REVIEW_EVERY: Duration = Duration::from_millis(50);
