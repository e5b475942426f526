//! Every number that the policy has. They affect only speed.

use std::time::Duration;

/// How long a carrier may be silent while another validator answers. Its advice comes four times a
/// second. That grows each time that it was given up, but only so far while others do answer.
pub const SILENCE: Duration = Duration::from_millis(500);
pub const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// The most that honestly lies between two heartbeats, if no packet is lost.
pub const HEARD_EVERY: Duration = Duration::from_millis(350);
/// For how long the other must have been heard. After an outage of the own link, one is the first.
pub const STEADY: Duration = Duration::from_millis(200);
/// How much longer a silent stream is kept if nobody answers, or if it has no batch.
pub const RECONNECT_AFTER: Duration = Duration::from_millis(1000);
/// How long a question may wait at first. That doubles whenever it was too short.
pub const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// How many recent waits a patience allows for, and of how many the usual one is the median.
pub const SAMPLES: usize = 8;
pub const USUAL_SAMPLES: usize = 16;

/// How many idle streams are kept to the nearest validators, and to ones that are much further
/// away, by the time of about three round trips.
pub const NEAR_SPARES: usize = 4;
pub const FAR_SPARES: usize = 2;
pub const MUCH_FURTHER: Duration = Duration::from_millis(150);
/// How often the open streams are compared with those.
pub const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// How many validators are asked in order to find near ones, how many at once, and how often.
pub const SURVEYED: usize = 48;
pub const SURVEY_WIDTH: usize = 12;
pub const SURVEY_EVERY: Duration = Duration::from_secs(600);
/// A time that may have met a busy moment is taken again after this long.
pub const SURVEY_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// For how long a validator whose stream has failed is no spare.
pub const ABSENCE: Duration = Duration::from_secs(1);
pub const LONGEST_ABSENCE: Duration = Duration::from_secs(16);

/// What any carrier but home costs beside its distance, so that chance moves no small firm.
pub const AWAY: Duration = Duration::from_millis(30);
/// What a lane costs that has none of the account's batches. Each further lane is one more that can
/// hold up all later batches.
pub const FURTHER_LANE: Duration = Duration::from_millis(40);
/// A lane that has had a batch within so many times its dispersal leaves the next to one that has
/// rested longer, if that costs at most so much more. A lane that is not in use counts as having so
/// many dispersals left, so it is taken once the others are busy for half of the time.
pub const TURN: u32 = 5;
pub const FURTHER_TURN: u32 = 3;
pub const AS_GOOD: Duration = Duration::from_millis(60);
/// A lane is sent at once the batches that its pace allows in this time. Its quota allows twice that.
pub const BURST: Duration = Duration::from_millis(500);
/// For how long a carrier's word on its speed counts once its stream is closed.
pub const SPEED_MEMORY: Duration = Duration::from_secs(30);
/// What it costs to wait for a carrier that has no room, and for one that cannot take the batch
/// until its predecessors have counted.
pub const FULL: Duration = Duration::from_millis(150);
pub const OUT_OF_LINE: Duration = Duration::from_millis(400);
/// The most that a small batch costs when large ones are needed.
pub const LONGEST_SHORTFALL: Duration = Duration::from_secs(2);
/// What a carrier costs that has given notice of a handover.
pub const NOTICE: Duration = Duration::from_secs(2);
/// By how much an upload, a certificate and a proof may be later than usual at no cost.
pub const UPLOAD_SLACK: Duration = Duration::from_millis(100);
pub const CERTIFICATE_SLACK: Duration = Duration::from_millis(100);
pub const SAVE_SLACK: Duration = Duration::from_millis(200);
/// Beyond that, lateness costs this many times its length, since what is late is often very late.
pub const LATENESS_WEIGHT: u32 = 3;
/// A carrier is blamed if it is overtaken for longer than this. Its penalty follows such times, and a
/// failure has the longest.
pub const TOLERATED_DELAY: Duration = Duration::from_millis(200);
pub const FAILURE_PENALTY: Duration = Duration::from_secs(2);
/// A batch that is taken back counts as if it had waited so many times as long.
pub const RECALL_WEIGHT: u32 = 4;
/// For how long a carrier's times and penalties count. A penalty's grows, if the next comes within
/// the probation.
pub const MEMORY: Duration = Duration::from_secs(10);
pub const LONGEST_MEMORY: Duration = Duration::from_secs(640);
pub const PROBATION: Duration = Duration::from_secs(30);
/// Once so many carriers have lately withheld batches, all that have not served of late cost this.
/// For a hedge, a carrier costs the time for which only others have served, up to the second figure.
pub const WITHHOLDERS_FOR_CAUTION: usize = 3;
pub const CAUTION: Duration = Duration::from_millis(500);
pub const HEDGE_CAUTION: Duration = Duration::from_secs(1);
/// While saves take longer than on a good day, a batch goes to another near carrier this often at
/// first. Two comparisons that show nothing each make that four times as long.
pub const GOOD_SAVE: Duration = Duration::from_millis(700);
pub const COMPARE_EVERY: Duration = Duration::from_secs(3);

/// For how long a sending may be overtaken at least, before it is hedged.
pub const OVERTAKEN_FOR: Duration = Duration::from_millis(300);
/// The same for an upload that is late already.
pub const UPLOAD_OVERTAKEN_FOR: Duration = Duration::from_millis(150);
/// A carrier that calls a batch parked sooner than this is believed only then, unless saves are quicker.
pub const SOONEST_PARKED: Duration = Duration::from_millis(500);
/// It may take that much longer for each time that it doubles what its lane has had, so often at most.
pub const MOST_GRACE: u32 = 3;
/// What a new connection sends in its first round trip, and the least that a lane disperses in that time.
pub const FIRST_FLIGHT_BYTES: usize = 14_000;
pub const FIRST_DISPERSAL_BYTES: usize = 50_000;
/// A connection that has been idle for this long is as slow as a new one.
pub const COLD_AFTER: Duration = Duration::from_millis(1500);
/// A batch for a lane that is far, or has failed, is at most so many times the largest that it has
/// had, since its slow start would hold up all later batches.
pub const LANE_GROWTH: usize = 2;
/// The most that an upload's slow start is allowed. A liar chooses its own distance.
pub const LONGEST_SLOW_START: Duration = Duration::from_millis(800);
/// A difference of so many bytes hardly changes how long a batch takes.
pub const SMALL_BATCH_BYTES: usize = 64_000;
/// So many new batches earn one hedge, and so many hedges can be saved up. One that wins is refunded.
pub const BATCHES_PER_HEDGE: u32 = 4;
pub const MOST_SAVED_HEDGES: u32 = 24;
/// How long the oldest batch may wait before it is hedged in any case.
pub const SAVE_PATIENCE: Duration = Duration::from_millis(1500);
/// What each such hedge adds to that. So no save is too slow, and a long stall leaves only its square root.
pub const SAVE_PATIENCE_STEP: Duration = Duration::from_millis(750);
/// How many validators get a takeover at once, and for how many sendings of a batch it waits at most.
pub const TAKEOVER_CARRIERS: usize = 3;
pub const MOST_SENDINGS: usize = 6;
/// A batch is packed afresh once so many carriers have called it too large.
pub const MOST_REFUSERS: usize = 4;
/// For how long all batches go through one lane, after one was stale that could have been parked.
pub const UNPARKED_FOR: Duration = Duration::from_secs(2);

/// If so many streams have late uploads, the gateway's own link is taken to be full.
pub const MOST_LATE_STREAMS: usize = 2;
/// Uploads to several carriers may together have as many bytes as that link passes in this time.
pub const OWN_QUEUE: Duration = Duration::from_millis(250);
/// A stream that uploads counts as having at least so many, and a lane's cost is that of at least so
/// many, if they wait.
pub const STREAM_BYTES: usize = 200_000;
/// How many batches a carrier may hold without having dispersed them.
pub const MOST_QUEUED: usize = 2;
/// Full batches that are uploading at once to one carrier.
pub const UPLOADS: usize = 2;
/// The most that an upload is allowed for its lane's dispersal, and for what is usual.
pub const UPLOAD_TIME: Duration = Duration::from_millis(200);
pub const LONGEST_USUAL_UPLOAD: Duration = Duration::from_secs(1);
/// The size of a batch before any upload is timed, and the least that timing can make it. It grows
/// at most so many times with each batch.
pub const FIRST_UPLOAD_BYTES: usize = 64_000;
pub const UPLOAD_GROWTH: usize = 4;
pub const LEAST_UPLOAD_BYTES: usize = 32_000;
/// A near lane may be given this much, however small its certified batches have been.
pub const FIRST_NEAR_BYTES: usize = 1_000_000;
/// A smaller upload is not timed. No full batch is that small, so a size that timing has lowered
/// can rise again.
pub const LEAST_MEASURED_BYTES: usize = LEAST_UPLOAD_BYTES / 2;
/// So much of each upload's time is taken for the work of the machines.
pub const UPLOAD_NOISE: Duration = Duration::from_millis(10);
/// An upload to an untried carrier is expected to take so many times as long as is usual.
pub const UNTRIED_UPLOAD: f64 = 2.0;
/// For how long an upload shows what a link does now.
pub const RECENT_UPLOADS: Duration = Duration::from_secs(2);
/// The time for a batch's upload and dispersal, in any lane. In a slow log it is this share of a
/// save, so that the window still holds a large load.
pub const CARRYING_TIME: Duration = Duration::from_millis(400);
pub const CARRYING_SHARE: f64 = 0.4;
/// After so many broken uploads of one batch, batches are kept to half its size, for this long.
pub const MOST_BROKEN_UPLOADS: u32 = 3;
pub const SMALL_BATCHES_FOR: Duration = Duration::from_secs(60);
/// An upload that is slower than this, in bytes a second, does not count as progress.
pub const SLOWEST_UPLOAD: f64 = 4000.0;
/// Batches are spaced so that about this many are unanswered, since a full window would stop all sending.
pub const BATCHES_PER_SAVE: u32 = 24;
/// Full batches are never spaced further than this.
pub const BACKLOG_SPACING: Duration = Duration::from_millis(10);
/// The longest pause between batches that a validator's advice can bring about.
pub const LONGEST_INTERVAL: Duration = Duration::from_secs(1);

/// How often a copy that has nothing unanswered asks whether the chain has grown.
pub const POLL_EVERY: Duration = Duration::from_millis(500);
/// The least time between two polls.
pub const POLL_GAP: Duration = Duration::from_millis(50);
/// Each so many polls, one goes to another validator than the usual one, which may be behind or lying.
pub const POLLS_PER_CHECK: u64 = 8;
/// How many validators an empty folder asks for the end of the chain, and how long it waits for the slower ones.
pub const FIRST_POLLS: usize = 3;
pub const FIRST_POLLS_WAIT: Duration = Duration::from_millis(500);
/// The most batches that are fetched at once.
pub const MOST_FETCHES: usize = 16;
/// How long a question waits before another validator may be asked too, and the longest time between two such tries.
pub const RIVAL_AFTER: Duration = Duration::from_millis(150);
pub const LONGEST_RIVAL_PAUSE: Duration = Duration::from_secs(5);

/// How long a validator is left alone after a failure. That doubles with each further one, up to the longest.
pub const REST: Duration = Duration::from_millis(50);
pub const LONGEST_REST: Duration = Duration::from_secs(1);
/// In a large cluster the longest rest is this for each validator, so that an outage causes no storm of connections.
pub const REST_PER_VALIDATOR: Duration = Duration::from_millis(40);

/// In how many empty batches an idle writer tells of one retention, and the least time between
/// two (rule T6).
pub const IDLE_BATCHES: u32 = 16;
pub const SHORTEST_IDLE_TIME: Duration = Duration::from_secs(10);

/// How long payments rest after their second unchecked block, and how often the late ones among
/// them are looked for. The rest doubles with each further block, up to the longest (rule T7).
pub const RESIGN_PAUSE: Duration = Duration::from_millis(250);
pub const LONGEST_RESIGN_PAUSE: Duration = Duration::from_secs(8);

/// How long a copy that has lost the chain leaves it to the other, and the random part that is added (rule X8).
pub const BACK_OFF: Duration = Duration::from_secs(5);
pub const BACK_OFF_SPREAD: Duration = Duration::from_secs(5);
/// How often that doubles while the copy pays nothing.
pub const MOST_DOUBLINGS: u32 = 4;
/// It takes over sooner once the other copy has added nothing to the chain for two saves, and for this long.
pub const QUIET: Duration = Duration::from_secs(1);
/// That doubles if the other comes back within this time, after a term in which it has paid nothing.
pub const COMES_BACK_WITHIN: Duration = Duration::from_secs(60);
/// After so many such terms the other is given 16 s at least, and after so many the most, which is
/// 64 s. That carries the largest payment at 130 kbit/s.
pub const BARREN_TERMS: std::ops::RangeInclusive<u32> = 4..=6;
/// An upload is moving if some of it has arrived within this time.
pub const MOVING_UPLOAD: Duration = Duration::from_secs(3);
/// A copy that loses the chain twice within this time is in a contest. It then watches whether the
/// other pays the keys that it refuses, so many at a time.
pub const CONTEST_WITHIN: Duration = Duration::from_secs(120);
pub const WATCHED_REFUSALS: usize = 1024;
/// Carriers drop a batch whose timestamp is this far ahead (rule T1).
pub const DROPPED_LEAD: Duration = Duration::from_secs(5);
