//! The constants that steer dispersal, agreement and catching up.

use std::time::Duration;

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub mod links {
    use super::{Duration, ms};

    /// Each validator sends about this many pings a second, however many peers it has.
    pub const PINGS_PER_S: u32 = 64;
    /// In a small committee, a peer is still pinged no more often than this.
    pub const SHORTEST_PING_INTERVAL: Duration = ms(250);
    /// Pings stop this long after the last work, so that an idle cluster is quiet.
    pub const PING_WHILE_IDLE: Duration = ms(10_000);
    /// A peer whose pong is this much later than two round trips is not counted on.
    pub const SILENT: Duration = ms(800);
    /// The roll is called when a leader has been quiet for this long. The answer may be as much later
    /// than a round trip.
    pub const QUIET: Duration = ms(150);
    /// Nobody misses a roll call who has been heard from within this time.
    pub const ABSENT: Duration = ms(400);
    /// About what a leader sends each peer for one block, with the certificates that it is asked
    /// for.
    pub const LEADER_BYTES: f64 = 4000.0;
    /// A leader is passed over by those whose uplinks would send that this much sooner.
    pub const THIN: Duration = ms(200);
    /// By what share a second a validator regains trust in a link that was too thin to lead with.
    pub const TRUST_GROWTH: f64 = 0.03;
    /// Validators with a shorter round trip between them are in one region.
    pub const NEAR: Duration = ms(50);
    /// With a shorter round trip to a quorum there are no relays: they gain little, and blocks are many.
    pub const FAR: Duration = ms(80);
    /// A region gets a relay if it has one validator in this many.
    pub const SMALLEST_REGION: usize = 16;
    /// Each relay costs every validator two messages a block.
    pub const MOST_RELAYS: usize = 6;
    /// A peer that has owed a pong for this long is behind, and timers send it nothing but pings.
    pub const BEHIND: Duration = ms(500);
    /// It is pinged ever more rarely, but this often.
    pub const LONGEST_PING_INTERVAL: Duration = ms(4000);
    /// One that stays behind is sent its repeats once in so many of its round trips.
    pub const ROUND_TRIPS_PER_REPEAT: u32 = 4;
    /// So many roll calls may follow each other quickly. Then they are as rare as other pings.
    pub const QUICK_ROLL_CALLS: u32 = 3;
    /// The leaders' time grows with a quorum's pongs up to this, so that it ends on any network.
    pub const LONGEST_LAG: Duration = ms(30_000);
    /// No round trip or queue is believed to be longer.
    pub const LONGEST_DELAY: Duration = ms(5000);
}

pub mod overload {
    use super::{Duration, ms};

    /// A validator that has had no idle moment for this long is overloaded.
    pub const BUSY: Duration = ms(400);
    /// It counts as that for this much longer.
    pub const MEMORY: Duration = ms(2000);
    /// It logs that no more often than this.
    pub const LOG_INTERVAL: Duration = ms(60_000);
    /// Meanwhile it pings no more often than this.
    pub const PING_INTERVAL: Duration = ms(2000);
    /// Blocks then come this many times as rarely, and leaders have this many times as long.
    pub const STRETCH: u32 = 2;
    /// A leader then waits this much longer for lock votes before it verifies its certificates.
    pub const RESPITE: Duration = ms(700);
    /// If offers then wait longer than this at a quorum's voters, batches become fewer and larger.
    pub const EASY_QUEUE: Duration = ms(200);
    /// The next two limits hold for this long after an overload too.
    pub const AFTERMATH: Duration = ms(10_000);
    /// A proposer that trusts no owner verifies so many certificates at a time, for each validator.
    pub const VERIFIED_PER_LANE: usize = 3;
    /// While no owner is trusted, batches are as rare as if offers waited so many easy queues.
    pub const STRAIN_WITHOUT_TRUST: f64 = 2.0;
}

pub mod senders {
    use super::{Duration, ms};

    /// However light a sender is, it gets this much of an even share of the cluster's batches.
    pub const LEAST_SHARE: f64 = 0.75;
    /// A sender counts as busy for this long after a block took a batch of it, and its load is averaged over as long.
    pub const MEMORY: Duration = ms(2000);
    /// No more time counts between two blocks, or one small block after a pause would make everybody speed up.
    pub const LONGEST_STEP: Duration = ms(250);
}

pub mod batch_timer {
    use super::{Duration, ms};

    /// All busy senders together aim at this many batches a second.
    pub const CLUSTER_BATCHES_PER_S: u32 = 280;
    /// No account is advised a shorter interval, unless the validators are near and one lane could keep up.
    pub const ACCOUNT_INTERVAL: Duration = ms(50);
    /// A client counts as busy for this long after its last batch was sealed.
    pub const BUSY: Duration = ms(2000);
    /// With this many bytes waiting, in all and for each chunk, a third of the interval is enough.
    pub const HEAVY_BATCH_BYTES: usize = 256_000;
    pub const HEAVY_CHUNK_BYTES: usize = 8_000;
    /// The interval grows by whatever the oldest unordered batch has waited beyond this.
    pub const ORDERED_WITHIN: Duration = ms(2500);
    /// However late the order is, a lane seals a batch this often.
    pub const LONGEST_INTERVAL: Duration = ms(4000);
    /// A lane keeps up with an interval this much longer than its quota's. With less, a queue would never drain.
    pub const ADVICE_SLACK: f64 = 1.15;
    /// So much of a lane's rates is kept back from a client for each other one, and so much at most. Many
    /// that used all of them would have a queue that never drains.
    pub const SLACK_EACH: f64 = 0.02;
    pub const MOST_SLACK: f64 = 0.2;
    /// The owner uses this fraction of its quota, with this burst, so that voters never delay it.
    pub const QUOTA_SHARE: f64 = 0.9;
    pub const QUOTA_BURST: Duration = ms(1000);
    /// A submission that has waited this much longer than the interval is refused (rule D5).
    pub const LONGEST_WAIT: Duration = ms(900);
}

pub mod ticker {
    use super::{Duration, ms};

    /// The first seat ticks this long after a new beat, when the voters' 10 s are over too.
    pub const FIRST_TURN: Duration = ms(10_500);
    /// Each further seat has its turn this much later, when a tick before it should have been seen.
    pub const TURN: Duration = ms(200);
    /// A lane waits this much longer if another has ticked, and this long after its own tick.
    pub const PUT_OFF: Duration = ms(10_000);
}

pub mod batch_limit {
    use super::{Duration, ms};

    /// No batch is made larger, however fast the links are.
    pub const LARGEST_BATCH_BYTES: usize = 4_000_000;
    /// However slow the uplink is, a batch may have this size, or headers would outweigh it.
    pub const SMALLEST_LIMIT_BYTES: usize = 32_000;
    /// A chunk takes the thinnest downlink of a quorum at most this long, which even a short queue holds.
    pub const CHUNK_TIME: Duration = ms(40);
    /// Chunks of this size are small on any member's link, so they are always allowed.
    pub const SMALL_CHUNK_BYTES: usize = 28_000;
    /// A batch takes the uplink at most this long, and the pending queue at most twice as long.
    pub const BATCH_TIME: Duration = ms(220);
    /// In a large committee it may take this long for each validator.
    pub const BATCH_TIME_EACH: Duration = ms(5);
    /// About what an offer costs the link besides its chunk: header, signatures, paths and packets.
    pub const OFFER_FRAME_BYTES: f64 = 1000.0;
}

pub mod offers {
    use super::{Duration, ms};

    /// The most batches without a certificate. Voters keep room for two more than this.
    pub const MOST_IN_FLIGHT: usize = 32;
    /// The same while the votes on one of them are late, when more would only wait in the sockets.
    pub const MOST_WHILE_LATE: usize = 6;
    /// A connection loses nothing, so an offer is repeated only in case its receiver dropped it.
    pub const OFFER_AGAIN: Duration = ms(2000);
    /// How often a peer's new connections bring it the offers again that it may have missed.
    pub const RECONNECTS_PER_S: f64 = 0.5;
    /// That may be saved up for this long, since a peer's connections come up one after another. At a handover, it
    /// also asks for a repeat each time that it names its epoch, which can be four times before it can be sent a chunk.
    pub const RECONNECT_BURST: Duration = ms(14_000);
    /// How much later than their round trips the votes may be before more peers get an offer.
    pub const HEDGE_AFTER: Duration = ms(200);
    /// A busy processor wakes the orderer late. So much of that time is made up for.
    pub const LATENESS: Duration = ms(16);
    /// An offer besides its chunk and path: header, signature, and the packet around them.
    pub const OVERHEAD_BYTES: usize = 300;
}

pub mod bursts {
    use super::{Duration, ms};

    /// A burst is judged by the votes that come within this time.
    pub const VOTES_WITHIN: Duration = ms(500);
    /// It has made a queue if their delay grew by more than this over half of it.
    pub const QUEUE: Duration = ms(8);
    /// A busy processor can look like that too, but seldom so many times in a row.
    pub const IN_A_ROW: usize = 3;
    /// A burst of fewer bytes shows nothing. It overflows no queue that holds 50 ms of 20 Mbps.
    pub const LEAST_BYTES: usize = 125_000;
}

pub mod uplink {
    use super::{Duration, ms};

    /// In bytes a second: the uplink's rate until the mesh has given one.
    pub const FIRST_RATE: f64 = 25e6;
    /// Offers that take the uplink this long may leave at once.
    pub const BURST: Duration = ms(4);
    /// A lane's load is averaged over about this long.
    pub const MEMORY: Duration = ms(700);
    /// A lane is crowded if offers to everybody would take more than this share of the uplink.
    pub const CROWDED_SHARE: f64 = 0.75;
}

pub mod peer_selection {
    use super::{Duration, ms};

    /// If all chunks would take more than this share of a peer's downlink, it is left out of some
    /// batches, as far as possible.
    pub const CHUNKS_SHARE: f64 = 1.0 / 3.0;
    /// A quorum that is short of peers with room gets a spare voter from the thin ones for every so many validators.
    pub const THIN_SPARES: usize = 20;
    /// As a spare, a peer may be given this many times its share.
    pub const SPARE_ROOM: f64 = 1.5;
    /// The log's rate and a peer's slowness are remembered for about this long.
    pub const MEMORY: Duration = ms(4000);
    /// A peer whose votes take this much longer than a round trip is asked last.
    pub const OVERDUE: Duration = ms(600);
    /// An offer that is unanswered for this long is taken as lost.
    pub const LOST: Duration = ms(5000);
}

pub mod views {
    use super::{Duration, ms};

    /// Room for disks, processors and jitter, on top of what the round trips explain.
    pub const SLACK: Duration = ms(350);
    /// The same for each validator.
    pub const SLACK_EACH: Duration = ms(2);
    /// A write to the witness counts for at most this, so that a validator with a sick one still
    /// complains of a dead leader.
    pub const SLOWEST_WITNESS: Duration = ms(250);
    /// For each validator, the least time between two blocks. Asynchronous views cost far more.
    pub const BLOCK_INTERVAL: Duration = Duration::from_micros(500);
    pub const ASYNCHRONOUS_BLOCK_INTERVAL: Duration = ms(8);
    /// For each proposal, a validator forwards the certificates of this many lanes that it leaves out.
    pub const MOST_FORWARDED: usize = 2;
    /// How long a failed leader is first passed over, and a slow asynchronous view remembered. For
    /// half as long after a failure, no better leader is looked for.
    pub const MEMORY: Duration = ms(10_000);
    /// A leader's silence is excused if no leader has failed for this long.
    pub const CALM: Duration = ms(30_000);
    /// Each further ban is four times as long, up to this.
    pub const LONGEST_BAN: Duration = ms(640_000);
    /// A certificate or a quorum of votes that takes longer than this is never prompt.
    pub const PROMPT: Duration = ms(500);
    /// While a quorum needs certificates, a batch is proposed so many quorum round trips before its own is expected.
    pub const LEAD: f64 = 1.75;
    /// In bytes a second: any lane is taken to have its batches certified at this rate, which needs 5 Mbps.
    pub const LEAST_RATE: f64 = 200_000.0;
    /// What each validator adds to the time of a view change, whose leader must check all certificates.
    pub const VIEW_CHANGE_EACH: Duration = ms(3);
    /// Votes on batches wait this long for a shared sync, or an eighth of the round trip if that is shorter.
    pub const VOTE_DELAY: Duration = ms(20);
    /// After slow votes, a leader proposes only certified batches for at least and at most this long.
    pub const EARLY_PAUSES: (Duration, Duration) = (ms(320), ms(5000));
    /// After a leader has been deposed, nothing is proposed early for this long.
    pub const UNSETTLED: Duration = ms(3000);
    /// A pause that begins this soon after the last is four times as long.
    pub const RELAPSE: Duration = ms(5000);
    /// While no quorum is heard, a proposal is given up at this age, which is half of what rule T2 allows.
    pub const STALE_PROPOSAL: Duration = ms(1000);
    /// A leader that seems less than half as far again as the best stays this long, since its load comes and goes.
    pub const DOUBT: Duration = ms(4000);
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
    /// One peer is asked for a handover proof at most this often.
    pub const PROOF_SOURCE_REST: Duration = ms(4000);
    /// A start gives up fetching a lost head after this many attempts, which take 15 s.
    pub const ATTEMPTS_BEFORE_RECOVERY: u32 = 5;
}
