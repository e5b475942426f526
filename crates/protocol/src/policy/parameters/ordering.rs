//! The constants that steer dispersal, agreement and catching up.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub mod links {
    use super::{Duration, ms};

    /// Each validator sends about this many pings a second, however many peers it has.
    pub const PINGS_PER_S: u32 = 64;
    /// A peer is pinged no more often than this. A leader that is quiet for as long is checked on, and
    /// is silent once its answer is as much later than two round trips.
    pub const QUIET: Duration = ms(250);
    /// A peer that is heard from is silent even so once its answer is this much later than two round trips.
    pub const STALE: Duration = ms(1000);
    /// No distance on earth explains a longer round trip. It is assumed until one is measured.
    pub const LONGEST_ROUND_TRIP: Duration = ms(400);
    /// Pings stop this long after the last work, so that an idle cluster is quiet.
    pub const PING_WHILE_IDLE: Duration = ms(10_000);
    /// About what a leader sends each peer for one block, with the certificates that it is asked
    /// for.
    pub const LEADER_BYTES: f64 = 4000.0;
    /// A leader is passed over by those whose uplinks would send that this much sooner.
    pub const THIN: Duration = ms(200);
    /// No round trip or queue is believed to be longer.
    pub const LONGEST_DELAY: Duration = ms(5000);
}

pub mod batching {
    use super::{Duration, ms};

    /// In byte-seconds for each validator. A batch is sealed when the bytes that wait, times the time
    /// since the last batch, reach this. A log of R bytes a second then has up to √(R / this) batches
    /// a second, whatever n is.
    pub const BATCH_COST: f64 = 400.0;
    /// What a batch costs its owner's uplink for each validator, whatever it holds, and the share of
    /// the uplink that this may take.
    pub const FIXED_BYTES: f64 = 1100.0;
    pub const FIXED_SHARE: f64 = 0.2;
    /// No batch waits longer than this for each busy lane: about 200 batches a second at a light load.
    pub const EACH_LANE: Duration = ms(5);
    /// A lane counts as busy for this long after a block took a batch from it.
    pub const BUSY: Duration = ms(2000);
    /// The interval grows by whatever the oldest unordered batch has waited beyond this, up to as much.
    pub const ORDERED_WITHIN: Duration = ms(2500);
    /// The owner uses this fraction of its quota, with this burst, so that voters never delay it.
    pub const QUOTA_SHARE: f64 = 0.9;
    pub const QUOTA_BURST: Duration = ms(500);
    /// A submission that has waited this much longer than the interval is refused (rule D5).
    pub const LONGEST_WAIT: Duration = ms(900);
    /// A batch takes the uplink at most this long, and the pending queue at most twice as long.
    pub const BATCH_TIME: Duration = ms(220);
    /// The batch limit on the slowest uplink, where headers would outweigh less, and on the fastest.
    pub const BATCH_BYTES: (usize, usize) = (32_000, 4_000_000);
}

pub mod offers {
    use super::{Duration, ms};

    /// The most batches without a certificate. Voters keep room for two more than this.
    pub const MOST_IN_FLIGHT: usize = 6;
    /// A connection loses nothing, so an offer is repeated only in case its receiver dropped it. An
    /// overdue peer is tried as often.
    pub const OFFER_AGAIN: Duration = ms(2000);
    /// How much later than their round trips the votes may be before more peers get an offer.
    pub const HEDGE_AFTER: Duration = ms(200);
    /// A peer whose vote has taken this much longer than those of a quorum is asked last.
    pub const OVERDUE: Duration = ms(600);
    /// In bytes a second: the uplink's rate until the mesh has given one.
    pub const FIRST_RATE: f64 = 25e6;
    /// Offers that take the uplink this long may leave at once.
    pub const BURST: Duration = ms(4);
    /// An offer besides its chunk: two Merkle paths, header, signature, and the packet around them.
    pub const OVERHEAD_BYTES: usize = 700;
    /// If the offers of the whole log would take more of a peer's downlink, it is left out of some.
    pub const OFFERS_SHARE: f64 = 0.4;
    /// The log's rate, and an offer that may be on its way, are remembered for about this long.
    pub const MEMORY: Duration = ms(4000);
}

pub mod views {
    use super::{Duration, ms};

    /// Room for disks, processors and jitter, on top of what the round trips explain.
    pub const SLACK: Duration = ms(350);
    /// The same for each validator.
    pub const SLACK_EACH: Duration = ms(2);
    /// For each validator, the least time between two blocks. Asynchronous views cost far more.
    pub const BLOCK_INTERVAL: Duration = Duration::from_micros(500);
    pub const ASYNCHRONOUS_BLOCK_INTERVAL: Duration = ms(8);
    /// How long a failed leader is first passed over, and a slow asynchronous view remembered. For
    /// half as long after a failure, no better leader is looked for.
    pub const MEMORY: Duration = ms(10_000);
    /// A certificate or a quorum of votes that takes longer than this is never prompt.
    pub const PROMPT: Duration = ms(500);
    /// After a leader has failed, only certified batches are proposed for this long.
    pub const EARLY_PAUSE: Duration = ms(5000);
    /// Early tips may hold the order up for one part in so many of the time, and for so long at once.
    pub const HOLD_UPS: (u32, Duration) = (40, ms(2200));
    /// A withdrawal counts as a hold-up of this length: it takes a view change and a new proposal.
    pub const WITHDRAWAL: Duration = ms(1500);
    /// Round trips that differ by less than this and an eighth count as the same.
    pub const MARGIN: Duration = ms(10);
}

pub mod catch_up {
    use super::{Duration, ms};

    /// For each validator, the least time between two acks to a peer that waits for neither.
    pub const ACK_INTERVAL: Duration = ms(8);
    /// The proof of a missed decision is asked for this often, and anything larger that is missing
    /// after this and a round trip.
    pub const GRACE: Duration = ms(200);
    /// After this many requests for decisions go unanswered, it fast-forwards however few blocks it
    /// lacks.
    pub const ATTEMPTS_BEFORE_FAST_FORWARD: usize = 3;
    /// The time for a first fast-forward. Each new attempt has this much more, so that even the
    /// slowest link succeeds in the end.
    pub const FAST_FORWARD_TIMEOUT: Duration = ms(1000);
}
