//! Every constant of pacing. Rates are in bytes a second.

use std::time::Duration;

const MBPS: f64 = 125_000.0;

/// How often the estimates are revised.
pub const TICK: Duration = Duration::from_millis(50);
/// Rates are averaged over about this long.
pub const AVERAGE: Duration = Duration::from_millis(250);
/// What packet headers and TLS add to a message.
pub const MESSAGE_OVERHEAD: usize = 64;
/// While a link is busy, each peer exchanges stamps with it this often: the first figure, or the
/// second for each validator if that is longer.
pub const STAMP_INTERVAL: (Duration, Duration) =
    (Duration::from_millis(100), Duration::from_millis(2));
/// A peer is silent once its stamp is this late. That is sooner than its chunks look held up.
pub const SILENCE: Duration = Duration::from_millis(150);
/// A link counts as busy for this long after it has carried more than half the least estimate.
pub const BUSY: Duration = Duration::from_secs(5);

/// Seconds a second by which a path's least delay is forgotten, since clocks drift and routes change.
pub const FORGETTING: f64 = 0.003;
/// A longer queue means that the link is full. Jitter and busy processors explain a shorter one.
pub const FULL: Duration = Duration::from_millis(15);
/// So does a greater share of lost packets.
pub const LOSS: f64 = 0.05;
/// A process that stands still delays every path by as much. That is not taken for a queue for so long after.
pub const STALL_MEMORY: Duration = Duration::from_secs(1);
/// A socket passes at least this share of its limit, which counts headers too, and is set anew only
/// when it is off by a fifth.
pub const SOCKET_SHARE: f64 = 0.75;
/// A queue is to be gone in about this long, so a longer one has a stronger effect.
pub const DRAIN: Duration = Duration::from_millis(400);
/// In seconds. A queue that passes sooner on a link that was not used up is taken for the peers'.
pub const BRIEF: f64 = 0.5;
/// In seconds. A run of queues begins after this long without one, and may be a flood of the peers for that long.
pub const RUN: (f64, f64) = (1.5, 6.0);
/// A link that overflows while its estimate is this many times what it delivers has collapsed.
pub const OVERRATED: f64 = 3.0;
/// So has a downlink with a queue that delivers less than this share of the most that it has, as
/// remembered for so many seconds.
pub const CHOKED: (f64, f64) = (0.7, 3.0);
/// The estimate of a full link is this share of what it delivered.
pub const BACK_OFF: f64 = 0.95;
/// A queue that stays as it is lowers the estimate to no less than this share of what the link has
/// delivered meanwhile, and no queue leaves less than this share of the estimate to be spent.
pub const FLOOR: f64 = 0.6;
/// Without a queue the estimate grows by the first share a second. While the link delivers the share
/// `USED_UP` of it, that rises to the second, over `CAUTION` seconds that begin after half as many.
pub const GROWTH: (f64, f64) = (0.1, 1.5);
pub const CAUTION: f64 = 2.0;
pub const USED_UP: f64 = 0.8;
/// After a queue it does not grow while so much of that is left, for so many seconds at most.
pub const DREGS: (Duration, f64) = (Duration::from_millis(4), 1.0);
/// The estimate at the start, and of a link that nothing has tested for long.
pub const UNTESTED: f64 = 200.0 * MBPS;
/// That of a link without a queue grows to this many times its votes and chunks. A busy lane would
/// otherwise look crowded, and a busy voter too thin for all chunks (rules D2 and D3).
pub const HEADROOM: f64 = 4.0;
/// What bursts of chunks show lowers an estimate only until the link delivers this share of it.
pub const BURSTS_SHARE: f64 = 0.7;
/// The limits of the estimate.
pub const CAPACITIES: (f64, f64) = (1.0 * MBPS, 100_000.0 * MBPS);

/// A burst of votes or chunks leaves this much faster than the estimate.
pub const BURST_SPEED: f64 = 1.2;
/// Downloads get this share of a link however hard the rest presses, so that they never stop.
pub const LEAST_SHARE: f64 = 0.02;
/// In seconds. A socket that holds more than this of its pace is slowed down, but not below the rate.
pub const BACKLOG: f64 = 0.6;
pub const SLOWEST_SOCKET: f64 = 1000.0;
/// On a path with a round trip under this, the kernel sends up to 64 KB as one packet. It then waits
/// for as long as that takes at the socket's limit, even if the limit is raised meanwhile.
pub const NEAR: Duration = Duration::from_millis(10);
/// The least limit there, which keeps that wait to a second.
pub const SLOWEST_NEAR_SOCKET: f64 = 65_536.0;
/// One peer's turn on the link lasts this long.
pub const TURN: Duration = Duration::from_millis(2);
/// A turn has at least this many bytes, since each costs a packet.
pub const SMALLEST_TURN: usize = 8 << 10;
/// Readers that do not keep up get one in this many turns when others are waiting.
pub const LAGGARDS_TURN: u32 = 8;
/// A peer may hold credit for this many round trips at the rate at which it has been sending.
pub const CREDIT_ROUND_TRIPS: f64 = 2.5;
/// TCP acknowledges a download with about this share of its bytes, on the uplink.
pub const ACKNOWLEDGEMENTS: f64 = 1.0 / 32.0;

/// Those of sounding the uplink.
pub mod soundings {
    use super::Duration;

    /// A neighbour is a seat with a shorter round trip than this.
    pub const NEAR: Duration = Duration::from_millis(50);
    /// One is asked this often, while the last `MOMENT` has spent the share `BRISK` of the estimate.
    pub const INTERVAL: Duration = Duration::from_millis(8);
    pub const MOMENT: Duration = Duration::from_millis(16);
    pub const BRISK: f64 = 1.0 / 3.0;
    /// A finding takes the latest echoes of so many of them, or of both if there are only two.
    pub const NEIGHBOURS: usize = 3;
    /// An echo is awaited for this long, and remembered for that long.
    pub const ECHO_WITHIN: Duration = Duration::from_millis(100);
    pub const SPAN: Duration = Duration::from_millis(300);
    /// No longer delay is a sign that there is no queue.
    pub const CLEAR: Duration = Duration::from_millis(8);
    /// Without one, the estimate grows by this share a second, while the last `TELLING` has
    /// spent `USED_UP` of it.
    pub const TELLING: Duration = Duration::from_millis(40);
    pub const GROWTH: f64 = 1.0;
    pub const USED_UP: f64 = 0.7;
    /// One finding leaves at least this share of the estimate, and pauses the uplink for at most so long.
    pub const DEEPEST_FALL: f64 = 0.25;
    pub const LONGEST_PAUSE: Duration = Duration::from_millis(100);
    /// In seconds: for so long after a queue, an estimate that is not used up does not grow by itself.
    pub const TESTED_FOR: f64 = 10.0;
    /// The seats have this long to confirm it. Otherwise the neighbours are ignored for such a time.
    pub const CHECK_WITHIN: Duration = Duration::from_millis(500);
    pub const DISTRUST: (Duration, Duration) =
        (Duration::from_millis(100), Duration::from_secs(16));
    /// The echoes that peers ask for are sent at once while they take at most this share of the
    /// uplink, averaged over `SPAN`. Each costs so many bytes.
    pub const ECHOES_SHARE: f64 = 0.03;
    pub const ECHO_BYTES: f64 = 110.0;
}

/// Those of a node without a seat.
pub mod seatless {
    use super::{Duration, MBPS};

    /// Its downlink's estimate at the start. From a validator's, a mirror began 4 s behind a log of 360 Mbps.
    pub const UNTESTED: f64 = 1000.0 * MBPS;
    /// It takes no shorter delay for a full link, since its own busy processors delay every path alike.
    pub const TOLERATED: Duration = Duration::from_millis(150);
    /// A shorter one still holds the estimate at what is delivered, if it is longer than this.
    pub const SLIGHT: Duration = Duration::from_millis(30);
    /// In seconds: after this long without a break, it no longer does.
    pub const LASTING: f64 = 1.0;
    /// In seconds: how long the best that was delivered is remembered, and how long while there is a queue.
    pub const MEMORY: (f64, f64) = (6.0, 2.0);
    /// In seconds: what is delivered is averaged over this much more.
    pub const SMOOTHING: f64 = 0.3;
    /// A queue leaves the estimate no lower than this share of that best.
    pub const LEAST: f64 = 0.7;
    /// The estimate is used up while the link delivers this share of it.
    pub const USED_UP: f64 = 0.75;
    /// It grows by this share a second for each second of that, but within the limits of `GROWTH`.
    pub const BOLDNESS: f64 = 0.5;
    pub const GROWTH: (f64, f64) = (0.25, 1.0);
    /// Its link is shared among the sources that owe an answer, and so many more.
    pub const NEWCOMERS: usize = 4;
}
