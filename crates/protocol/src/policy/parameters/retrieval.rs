//! Every tuning constant of retrieval. A bad value costs time, and never a right answer.
//!
//! The limits that bound memory, or that peers must agree on, are not tuning. They stand beside the
//! rules and the messages that they bound.

/// Whom to ask, and for how much.
pub mod sources {
    use std::time::Duration;

    /// In seconds. What is asked for and has not come takes the downlink this long: enough for the
    /// farthest peer and its disk.
    pub const AHEAD: f64 = 0.8;
    /// In bytes a second: the pace that is assumed of all sources together before they have shown one.
    pub const FIRST_PACE: f64 = 4e6;
    /// A validator counts as this far away until the mesh has measured its round trip.
    pub const UNCONNECTED: Duration = Duration::from_millis(600);
    /// A source that shows no progress for this long is late.
    pub const TIMEOUT: Duration = Duration::from_secs(1);
    /// Or for this many times the time that the far sources take to begin an answer, if that is longer.
    pub const TIMEOUT_DISTANCES: f64 = 2.0;
    /// While nearly all sources are slow, each gets this many times what they have needed, but at most
    /// the second number of times its usual time.
    pub const STRETCH: (f64, f64) = (2.0, 8.0);
    /// A request whose timeout has grown beyond this is sent again after each silence of this length.
    pub const REPEAT: Duration = Duration::from_secs(20);
    /// A late request whose timeout was doubled so often may stay open. Before that, all are cancelled, since
    /// others can probably answer sooner, and a second answer would only take up the link.
    pub const OVERDUE_PATIENCE: u32 = 3;
    /// In seconds: how long a source's rate is remembered, and for how much of that the guess counts
    /// that it has an even share of the pace.
    pub const MEMORY: (f64, f64) = (4.0, 0.05);
    /// A late source rests for the first time, and twice as long at each failure that follows within
    /// the second. That is also how long a liar rests.
    pub const REST: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(64));
    /// A batch may come whole if that is at most this many times the bytes of its missing chunks.
    pub const WHOLE_BYTES: f64 = 1.03;
    /// A reader keeps up while it asks for slots that were ordered within this time.
    pub const KEEPING_UP: Duration = Duration::from_secs(10);
}

/// Leaving validators' uplinks to their payments.
pub mod sparing {
    use std::time::Duration;

    /// A link is thin if it is below this share of the median one, or was within `THIN_MEMORY`.
    pub const THIN_SHARE: f64 = 0.2;
    pub const THIN_MEMORY: Duration = Duration::from_secs(10);
    /// A mirror counts a validator as this much further away if its link is thin, or if its lane fills it.
    /// A lighter lane counts in proportion.
    pub const HANDICAP: Duration = Duration::from_millis(600);
    /// A lane's rate is averaged over about this long.
    pub const LANE_MEMORY: Duration = Duration::from_secs(2);
}

/// Finding batches, blocks and leaves.
pub mod search {
    use std::time::Duration;

    /// Peers are asked after this, since the own stores are slow when a chunk is in the archive.
    pub const LOOK_UP_TIMEOUT: Duration = Duration::from_millis(250);
    /// Look-ups that may be under way. Each occupies a thread.
    pub const LOOK_UPS: usize = 4;
    /// The pause after everybody was asked in vain. It doubles from the first to the second.
    pub const ROUND_PAUSE: (Duration, Duration) =
        (Duration::from_millis(50), Duration::from_millis(1600));
    /// Rounds in which a peer that gave its chunk is not asked for more, which it would have to code.
    pub const OWN_CHUNK_ROUNDS: u32 = 3;
    /// One round in so many asks for full shares. Only the batches of liars have those.
    pub const FULL_SHARE_ROUNDS: u32 = 6;
    /// The pause after no peer had a block or a leaf, or the disk did not take a write.
    pub const RETRY: Duration = Duration::from_millis(500);
    /// How long f + 1 peers get to agree on a block's hash, before a gap is filled from its end.
    pub const HASH_TIMEOUT: Duration = Duration::from_secs(3);
}

/// Fetching batches at a mirror before they are ordered.
pub mod prefetch {
    use std::time::Duration;

    /// The least time between two notices of one validator.
    pub const NOTICE_GAP: Duration = Duration::from_millis(40);
    /// The time between two rounds of requests. The open requests of one source must cover its round trip.
    pub const ROUND: Duration = Duration::from_millis(40);
    /// The link is busy while more than this part of its budget comes.
    pub const BUSY: f64 = 0.5;
    /// Rounds are then further apart, so that the same chunks take fewer packets.
    pub const BUSY_ROUND: Duration = Duration::from_millis(80);
    /// While the link has room, this share of k is asked for beyond k: one chunk at 32 validators, and two at 128.
    pub const SPARES: f64 = 0.05;
    /// It has plenty while less than this part of its budget comes.
    pub const TIGHT: f64 = 0.7;
    /// Beyond that, it has none if over a quarter of the sources show a longer queue than this.
    pub const FULL: Duration = Duration::from_millis(60);
    /// Without room the spare chunks go one by one within this time.
    pub const SPARES_GO: Duration = Duration::from_millis(400);
    /// They return within the first time on a link with plenty of room, and otherwise within the second.
    pub const SPARES_RETURN: (Duration, Duration) =
        (Duration::from_secs(2), Duration::from_secs(20));
    /// No further batch is begun while what is asked for takes the link this much longer than a usual round trip.
    pub const QUEUE: Duration = Duration::from_millis(300);
    /// A chunk is counted on for so many times its source's distance and the queue that all sources share, and `SLACK` more.
    pub const PATIENCE: (f64, f64) = (1.25, 3.0);
    /// A queue that a source does not share with the others counts so many more times. It shows a liar, or a
    /// full uplink, which the source's own firm needs for its payments.
    pub const QUEUE_WEIGHT: u32 = 2;
    /// Delays that differ by less than this count as alike.
    pub const SLACK: Duration = Duration::from_millis(50);
    /// For about how long it is remembered that a source had a queue.
    pub const MEMORY: Duration = Duration::from_secs(4);
    /// A mirror that is this far behind asks for no notices.
    pub const LAG: Duration = Duration::from_secs(8);
}

/// Dealing a mirror's batches to its shards.
pub mod dealing {
    use std::time::Duration;

    /// The time between two rounds of deals.
    pub const ROUND: Duration = Duration::from_millis(20);
    /// How often a coordinator and a shard tell each other how they are doing.
    pub const HEARTBEAT: Duration = Duration::from_millis(100);
    /// A batch that takes this much longer than usual also goes to another shard. So do all batches
    /// of a shard that has been silent for this long.
    pub const LATE: Duration = Duration::from_millis(300);
    /// That wait doubles with each repetition, at most so often.
    pub const DOUBLINGS: u32 = 5;
    /// The wait for a batch that is fetched again, which no payee waits for.
    pub const REPAIR_LATE: Duration = Duration::from_secs(3);
    /// A late batch goes only to a shard whose link has room, which is while its batches take at most this
    /// much longer than the least that batches have taken. Shards that are all slow would get twice the work.
    pub const SPARE_DELAY: Duration = Duration::from_millis(150);
    /// Or to one that would finish it this many times as soon as the first shard finishes what it owes.
    pub const FAR_SLOWER: f64 = 2.0;
    /// The weight of the newest batch in what is usual.
    pub const USUAL_WEIGHT: f64 = 1.0 / 16.0;
    /// A shard gets a repair only while its batches take at most this much longer than the least that
    /// batches have taken. Otherwise repairs would build a queue on every link with room to spare.
    pub const REPAIR_DELAY: Duration = Duration::from_millis(50);
    /// Or while it owes so few bytes, which take a thin link about as long.
    pub const REPAIR_BYTES: f64 = 128e3;
    /// In seconds a second: how fast that least time is forgotten.
    pub const UNQUEUED_DRIFT: f64 = 0.002;
    /// In bytes a second: what is expected of a shard that has reported no rate.
    pub const UNREPORTED_RATE: f64 = 12e6;
    /// In seconds: shards whose times for a batch differ by no more than this count as alike.
    pub const ALIKE: f64 = 0.05;
    /// A shard is dealt more while what it lacks takes its link less than so many seconds. That is
    /// about as much as it asks for at once.
    pub const AHEAD: f64 = 0.8;
    /// And while its unfinished batches fill at most half of its download buffer.
    pub const MOST_OWED_BYTES: usize = 128_000_000;
    /// What a shard held is fetched again once it has been silent for this long. A restart is quicker.
    pub const GONE: Duration = Duration::from_secs(10);
    /// The same for one that runs and cannot say what it holds, since its archive is down.
    pub const UNLISTED: Duration = Duration::from_secs(3600);
    /// How long the shards get to list their slots while new ones wait for that.
    pub const RECOUNT: Duration = Duration::from_secs(1);
}

/// Asking helpers for lost shares.
pub mod helpers {
    /// The batches of one request have about this many bytes at most, since the helper codes them all
    /// before it answers.
    pub const CODED_BYTES: usize = 8 << 20;
    /// A helper is sent no request while it owes this many, so that the last is not late.
    pub const REQUESTS: usize = 4;
    /// A shard is first given room for so many times an even part of the shares that its mirror is asked for.
    pub const UNEVEN: usize = 2;
    /// How often the shards of one mirror are asked for a slot. All but the first time, each has room for all.
    pub const TRIES_AT_SHARDS: usize = 2;
    /// How often their timeout is doubled, since they have old batches in a bucket.
    pub const PATIENCE_WITH_SHARDS: u32 = 3;
    /// The part of what is asked for ahead that may be shares. The rest is left to downloads and rebuilding.
    pub const PART_OF_AHEAD: f64 = 0.5;
}

/// How often the rules repeat their work.
pub mod schedule {
    use std::time::Duration;

    /// How often the stores are asked for gaps and damage, and peers are told of progress.
    pub const INSPECTION: Duration = Duration::from_secs(1);
    /// They are asked for more lost shares after this time if they have just named this many new ones.
    pub const MORE_SHARES: Duration = Duration::from_millis(200);
    pub const MANY_SHARES: usize = 512;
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
}
