//! Every tuning constant of retrieval. A bad value costs time, and never a right answer.
//!
//! The limits that bound memory, or that peers must agree on, are not tuning. They stand beside the
//! rules and the messages that they bound.

/// The control loop that sets the rate of each direction.
pub mod pacer {
    use std::ops::RangeInclusive;
    use std::time::Duration;

    /// Seconds of queue that downloads aim for. A piece's own time on the link is part of it.
    pub const DOWNLINK_TARGET: f64 = 0.035;
    /// Seconds of queue that uploads aim for. It is the shorter target, because a reader mistakes a
    /// queue at all of its sources for one on its own downlink.
    pub const UPLINK_TARGET: f64 = 0.018;
    /// Seconds that one request or part takes on the link, so that none is a burst by itself.
    pub const PIECE_TIME: f64 = 0.012;
    /// Bytes. A smaller piece would be mostly overhead.
    pub const SMALLEST_PIECE: usize = 4 << 10;
    /// Bytes a second at the start, which suits the slowest link that a member usually has.
    pub const FIRST_RATE: f64 = 2e6;
    /// Bytes a second. The floor keeps retrieval moving however hard dispersal presses.
    pub const RATES: RangeInclusive<f64> = 20e3..=2e9;
    /// The least time between adjustments, so that each has new samples.
    pub const INTERVAL: Duration = Duration::from_millis(20);
    /// Seconds. One sample after a long pause counts for no more time than this.
    pub const LONGEST_STEP: f64 = 0.15;
    /// Seconds that the averages of the queue and of the used rate look back.
    pub const AVERAGING_TIME: f64 = 0.5;
    /// The share by which the rate changes each second, for each second that the queue is off target.
    pub const GAIN: f64 = 1.3;
    /// Per second, and per second squared: how the queue damps the rate at once. That is by 7% at
    /// the target, a quarter at 120 ms and nine tenths at a second. Undamped, the rate would
    /// oscillate, because a change shows only a round trip later.
    pub const DAMPING: (f64, f64) = (2.0, 8.0);
    /// The most by which the rate's logarithm rises in a second. Any faster, and a tenth of a second
    /// would be queued before a distant peer has reported it.
    pub const FASTEST_RISE: f64 = 1.2;
    /// The share of the target below which the queue counts as empty, so that the rate is probed.
    pub const EMPTY_BELOW: f64 = 0.7;
    /// Per second: how fast probing fades once the queue is no longer empty.
    pub const PROBE_DECAY: f64 = 8.0;
    /// Bytes a second that probing adds to its base, or a rate at the floor would recover slowly.
    pub const HEAD_START: f64 = 300e3;
    /// The rate stops rising at this many times what is used. That much is in flight when a link
    /// collapses, and all of it must get through before a vote does.
    pub const HEADROOM: f64 = 1.6;
    /// Seconds above the target from which the rate falls with the cube of the excess.
    pub const STEEP_ABOVE: f64 = 0.025;
    /// The most by which the rate's logarithm falls in one round trip, queue included. Samples from
    /// a long queue are old, and to react to all of them would leave nothing of the rate.
    pub const FASTEST_FALL: f64 = 0.7;
    /// Seconds: the round trip assumed for that, which spans the world.
    pub const ROUND_TRIP: f64 = 0.3;
    /// Seconds. No peer can make a queue count for more than this.
    pub const LONGEST_QUEUE: f64 = 3.0;
    /// Seconds that one sample adds to the average queue at most, so that a spike is not congestion.
    pub const LONGEST_AVERAGED: f64 = 0.15;
    /// Seconds of average queue that mean overload. A link that drops packets never shows much more.
    pub const CONGESTED: f64 = 0.060;
    /// Per second: how fast a congested rate falls towards what is really used.
    pub const CONGESTED_FALL: f64 = 4.0;
    /// Bytes a second below which votes are probably waiting for the link. The gaps between
    /// dispersal's bursts are then not worth using.
    pub const SCARCE: f64 = 500e3;
    /// Seconds without congestion after which such a low rate may rise again.
    pub const QUIET: f64 = 2.0;
    /// Seconds: the shortest and longest sleep for credit, during which the rate may change.
    pub const SLEEP: (f64, f64) = (0.001, 0.1);
}

/// Measuring queuing delay from one-way times.
pub mod delay {
    use std::time::Duration;

    /// Seconds of delay at a sender's uplink that are echoed at once, in a message of their own.
    pub const URGENT_ECHO: f64 = 0.050;
    /// Seconds a second by which the base delay is forgotten. Two clocks drift apart more slowly.
    pub const DRIFT: f64 = 1e-4;
    /// A delay that is long and yet steady for this long is a new route, since queues fluctuate.
    pub const EPOCH: Duration = Duration::from_secs(8);
    /// Seconds above the base delay that count as long. Less does little harm.
    pub const ROUTE_CHANGE: f64 = 0.060;
    /// Seconds between the least and the mean delay that count as steady.
    pub const ROUTE_JITTER: f64 = 0.008;
    /// Samples in an epoch. Fewer could be steady by chance.
    pub const ROUTE_SAMPLES: u32 = 4;
    /// Samples count together with the newest if they are at most this much older. It is also the
    /// least time between messages that are sent to a peer only for their timestamp.
    pub const FRESH: Duration = Duration::from_millis(120);
    /// After this, a sample says nothing about the present.
    pub const STALE: Duration = Duration::from_millis(700);
    /// Peers whose samples estimate the downlink. One alone might show only its own uplink.
    pub const DOWNLINK_SAMPLES: usize = 3;
    /// Seconds for which a queue is believed that most peers contradict. Polling them takes a while.
    pub const CREDIT: f64 = 2.0;
    /// Seconds of that credit that return each second: the share of time that liars can steal.
    pub const CREDIT_REFILL: f64 = 0.03;
    /// Seconds of credit that one estimate spends at most, so that a pause does not use it all.
    pub const CREDIT_STEP: f64 = 0.1;
    /// Seconds. A shorter queue slows nothing down, so it is not worth doubting.
    pub const HARMLESS: f64 = 0.030;
    /// Seconds of the majority's delay that are put down to jitter.
    pub const JITTER: f64 = 0.005;
    /// A queue may be this many times the majority's, because most samples miss the bursts.
    pub const BURST_FACTOR: f64 = 3.0;
    /// The least time between pings, to all peers together, which keeps them cheap.
    pub const PING_INTERVAL: Duration = Duration::from_millis(30);
    /// A peer's peak delay is kept for this long, plus the time to ping everybody twice.
    pub const PEAK_MEMORY: Duration = Duration::from_secs(2);
}

/// Ranking peers as sources.
pub mod score {
    use std::time::Duration;

    /// Seconds assumed of a peer that has not answered yet: few, so that each gets tried.
    pub const FIRST_GUESS: f64 = 0.05;
    /// Seconds of round trip that timeouts allow such a peer: many, so that it is not blamed.
    pub const FIRST_ROUND_TRIP: f64 = 0.3;
    /// The weight of the newest answer in a peer's averages, so that a few answers change them.
    pub const ANSWER_WEIGHT: f64 = 0.3;
    /// The weight of a *busy* reply, which counts as an answer that lacks everything.
    pub const BUSY_WEIGHT: f64 = 0.5;
    /// Seconds that one answer counts for at most, so that one stall is soon outweighed.
    pub const SLOWEST_ANSWER: f64 = 1.5;
    /// Seconds after which a slow answer is half forgotten, since links recover.
    pub const HALF_LIFE: f64 = 4.0;
    /// Seconds that a missing chunk costs: another round trip, to a worse peer.
    pub const MISS_COST: f64 = 0.6;
    /// Seconds that put a suspect behind every other peer.
    pub const SUSPECT_COST: f64 = 1000.0;
    /// Unfinished requests count this many times their time, to spread requests over peers.
    pub const BACKLOG_FACTOR: f64 = 2.0;
    /// Bytes owed that are worth dropping a connection for: a tenth of a second of the slowest link.
    pub const HANG_UP_BYTES: usize = 125_000;
    /// How long a busy peer is left alone, for its queue to shorten.
    pub const BUSY_REST: Duration = Duration::from_millis(200);
    /// Strikes that count. A suspect is retried after 2 to the power of its strikes, in seconds.
    pub const MOST_STRIKES: u64 = 5;
    /// One strike is forgotten after this long without another.
    pub const STRIKE_MEMORY: Duration = Duration::from_secs(60);
}

/// Timeouts, and how much may be in flight.
pub mod request {
    use std::time::Duration;

    /// How long a peer may hold up a first request before it should rather say that it is busy.
    pub const MAX_WAIT: Duration = Duration::from_millis(500);
    /// Whatever wait a request allows, a peer is late this long after it could have answered.
    pub const LONGEST_GRACE: Duration = Duration::from_secs(2);
    /// Added to each timeout, for the peer's disk and both processors.
    pub const SLACK: Duration = Duration::from_millis(200);
    /// While the own downlink is congested, timeouts are extended up to this.
    pub const CONGESTED_TIMEOUT: Duration = Duration::from_secs(15);
    /// The timeout instead, if the peer owes many bytes: they block a link that has collapsed.
    pub const COLLAPSED_TIMEOUT: Duration = Duration::from_millis(400);
    /// A late request is given up after this much silence, or its maximum wait if that is longer.
    pub const SILENCE: Duration = Duration::from_secs(3);
    /// Requests that may be in flight whatever their size, so that a large one stops no other.
    pub const ALWAYS_IN_FLIGHT: usize = 3;
    /// The bytes in flight are at most the rate times (this factor × latency + these seconds): a
    /// little more than usual, so that asking stops as soon as answers do.
    pub const IN_FLIGHT: (f64, f64) = (1.25, 0.08);
    /// Seconds of latency assumed at the start, which spans the world.
    pub const FIRST_LATENCY: f64 = 0.3;
    /// Seconds that one answer counts for at most, or a collapse would raise the limit.
    pub const LONGEST_LATENCY: f64 = 0.8;
    /// The least and most weight of one answer. Between them, the average looks back a second.
    pub const LATENCY_WEIGHT: (f64, f64) = (0.002, 0.05);
    /// Bytes a second. No peer can keep an answer in memory by asking for it more slowly than this.
    pub const SLOWEST_UPLOAD: f64 = 16e3;
}

/// Finding batches, blocks and leaves.
pub mod search {
    use std::time::Duration;

    /// Slots collect for this long times n², because a range costs messages in proportion to n.
    /// That is 16 ms at n = 16, and a second at n = 128.
    pub const ADMIT_INTERVAL: Duration = Duration::from_micros(61);
    /// The n from which that interval stops growing, at two seconds.
    pub const ADMIT_LARGEST_N: usize = 180;
    /// Peers are asked after this, since the own stores are slow when a chunk is in the archive.
    pub const LOOK_UP_TIMEOUT: Duration = Duration::from_millis(250);
    /// Look-ups that may be under way. Each occupies a thread.
    pub const LOOK_UPS: usize = 4;
    /// The first pause after everybody was asked in vain. It is short, as chunks may be on their way.
    pub const ROUND_PAUSE: Duration = Duration::from_millis(50);
    /// How often that pause doubles, so that an outage costs few requests.
    pub const PAUSE_DOUBLINGS: u32 = 5;
    /// How often the maximum wait doubles after *busy* replies, until the slowest holder accepts.
    pub const WAIT_DOUBLINGS: u32 = 9;
    /// Rounds in which a peer that gave its chunk is not asked for more, which it would have to code.
    pub const OWN_CHUNK_ROUNDS: u32 = 3;
    /// A batch is fetched whole if its missing chunks are more than this many times its bytes. Not
    /// having to decode is worth a few bytes in a hundred.
    pub const WHOLE_POSSIBLE: f64 = 0.97;
    /// Seconds. A slower peer is not asked for a whole batch, since chunks come from many at once.
    pub const WHOLE_COST: f64 = 0.35;
    /// From this many times its bytes, chunks are mostly paths and padding, and any peer is better.
    pub const WHOLE_NEEDED: f64 = 2.0;
    /// The pause after no peer had a block or a leaf, or the disk did not take the blocks.
    pub const RETRY: Duration = Duration::from_millis(500);
    /// How often the maximum wait for blocks doubles after everybody was asked in vain.
    pub const BLOCK_WAIT_DOUBLINGS: u32 = 6;
    /// How long f + 1 peers get to agree on a block's hash, before a gap is filled from its end.
    pub const HASH_TIMEOUT: Duration = Duration::from_secs(3);
}

/// Relaying whole batches in a large committee.
pub mod relay {
    use std::time::Duration;

    /// Validators. In a smaller committee, chunks are cheap enough.
    pub const SMALLEST_N: usize = 64;
    /// Validators in a tree, of which only the root gathers chunks.
    pub const GROUP: usize = 16;
    /// Children of a parent, which makes a tree two hops deep.
    pub const FAN_OUT: usize = 4;
    /// Slots in a relayed range. With fewer, the added latency matters more than the saved work.
    pub const FEWEST_SLOTS: usize = 16;
    /// Bytes in a relayed range. More would be too much for one parent's uplink.
    pub const MOST_BYTES: usize = 3 << 20;
    /// How long a range waits for the parent, which is all that a faulty parent costs.
    pub const TIMEOUT: Duration = Duration::from_secs(3);
    /// A parent that has made no progress for this long is not waited for.
    pub const STALLED: Duration = Duration::from_secs(6);
    /// The least time between reports of progress to the children, which keeps their ranges long.
    pub const INTERVAL: Duration = Duration::from_millis(250);
}

/// How often the rules repeat their work.
pub mod schedule {
    use std::time::Duration;

    /// How often the stores are asked for gaps and damage that some read has come across.
    pub const INSPECTION: Duration = Duration::from_secs(1);
    /// The pause after the whole log took nothing, so that a full disk is not hammered.
    pub const APPEND_RETRY: Duration = Duration::from_millis(250);
    /// How long a request may wait for a block that the asker saw first.
    pub const BLOCK_LAG: Duration = Duration::from_millis(500);
    /// Times n: the least time between collections of acks, each of which costs 2n messages.
    pub const COLLECTION: Duration = Duration::from_millis(4);
    /// Times n: when missing acks are asked for again, which costs about 8 messages a second.
    pub const ACK_RESEND: Duration = Duration::from_millis(125);
    /// The least n for that, which makes it a second.
    pub const ACK_RESEND_LEAST_N: usize = 8;
    /// Chunks are released once in this many of those intervals. Nobody waits for that.
    pub const RESENDS_PER_RELEASE: u32 = 2;
}
