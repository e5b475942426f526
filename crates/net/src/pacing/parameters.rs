//! Every constant of pacing. Rates are in bytes a second.

use std::time::Duration;

const MBPS: f64 = 125_000.0;

/// How often the estimates are revised.
pub const TICK: Duration = Duration::from_millis(50);
/// Rates are averaged over about this long.
pub const AVERAGE: Duration = Duration::from_millis(250);
/// What packet headers and TLS add to a message.
pub const MESSAGE_OVERHEAD: usize = 64;
/// A path on which more is under way carries chunks or downloads.
pub const MORE_THAN_VOTES: usize = 2 << 10;
/// While a link is busy, each peer exchanges stamps with it this often: the first figure, or the
/// second for each validator if that is longer.
pub const STAMP_INTERVAL: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(2));
/// A link counts as busy for this long after it has carried more than half the least estimate.
pub const BUSY: Duration = Duration::from_secs(5);

/// Seconds a second by which a path's least delay is forgotten, since clocks drift and routes change.
pub const FORGETTING: f64 = 0.003;
/// A longer queue means that the link is full. Jitter and busy processors explain a shorter one.
pub const FULL: Duration = Duration::from_millis(15);
/// So does a greater share of lost packets.
pub const LOSS: f64 = 0.05;
/// So do chunks that take this much longer to be reported than stamps are apart.
pub const HELD_UP: Duration = Duration::from_millis(600);
/// A queue is to be gone in about this long, so a longer one has a stronger effect.
pub const DRAIN: Duration = Duration::from_millis(400);
/// In seconds. A queue that passes sooner than its news could have had an effect was not ours.
pub const BRIEF: f64 = 0.275;
/// In seconds. For this long after an overflow, bytes that waited behind lost packets come in a rush.
pub const RUSH: f64 = 1.5;
/// A link that has been full is given this share of what it delivered. The rest is slack.
pub const SHARE: f64 = 0.85;
/// A queue lowers the rate to no less than this share of what the link has delivered meanwhile, and
/// no queue leaves less than this share of the rate to be spent.
pub const FLOOR: f64 = 0.6;
/// A link is believed to fall by at most this factor at once, and to `SHARE` in each further second.
pub const COLLAPSE: f64 = 16.0;
/// Without a queue, a link that delivers the share `USED_UP` of its rate is given the first share more
/// each second. Each hundredth by which the rate is beyond that of the last queues adds a hundredth, up
/// to the second share. That is also its growth while it is below the share `RETURN` of their rate.
pub const GROWTH: (f64, f64) = (0.04, 0.5);
pub const USED_UP: f64 = 0.85;
pub const RETURN: f64 = SHARE - 0.05;
/// The rate at the start. That of a link which is not used up grows to `UNTESTED`, by this share a second.
pub const FIRST_RATE: f64 = 100.0 * MBPS;
pub const UNTESTED: f64 = 200.0 * MBPS;
pub const IDLE_GROWTH: f64 = 0.1;
/// The limits of the estimate.
pub const CAPACITIES: (f64, f64) = (1.0 * MBPS, 100_000.0 * MBPS);

/// For each peer, downloads leave this much more of a link. It takes the bursts of a thin link's small
/// packets and their acknowledgements, for which a share of that link would be too little slack.
pub const RESERVE: f64 = 3000.0;
/// Downloads get this share of a link however hard the rest presses, so that they never stop.
pub const LEAST_SHARE: f64 = 0.02;
/// The sockets for downloads may together send this many times what is spare, since few are in use at
/// once. When a link collapses all are full, and lose this factor so as not to flood it for seconds.
pub const OVERBOOKING: f64 = 4.0;
/// In seconds. A socket is full if it holds this much of its pace. It is not slowed below the rate.
pub const BACKLOG: f64 = 0.6;
pub const SLOWEST_SOCKET: f64 = 1000.0;
/// One peer's turn on the link lasts this long.
pub const TURN: Duration = Duration::from_millis(2);
/// A turn has at least this many bytes, since each costs a packet.
pub const SMALLEST_TURN: usize = 8 << 10;
/// Readers that do not keep up get one in this many turns when others are waiting.
pub const LAGGARDS_TURN: u32 = 8;
/// In seconds. A peer may hold credit for this long at the rate at which it has been sending,
/// which is more than any round trip.
pub const CREDIT: f64 = 0.4;
/// TCP acknowledges a download with about this share of its bytes, on the uplink.
pub const ACKNOWLEDGEMENTS: f64 = 1.0 / 32.0;
