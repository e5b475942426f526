//! Every number that the policy has. They affect only speed.

use std::time::Duration;

/// How long a carrier may be silent while another validator answers. Its advice comes four times a second.
pub const SILENCE: Duration = Duration::from_millis(600);
/// How many are asked then, and how much longer it is kept if none answers.
pub const CANDIDATES: usize = 4;
pub const RECONNECT_AFTER: Duration = Duration::from_millis(900);
/// How long the oldest batch may wait before it goes to a rival too.
pub const SAVE_PATIENCE: Duration = Duration::from_millis(1500);
/// What each race or failover adds to its wait. So no save is too slow, and a long stall leaves only its square root.
pub const SAVE_PATIENCE_STEP: Duration = Duration::from_millis(750);
/// How long a question may wait at first. That doubles whenever it was too short.
pub const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
/// How many recent waits a patience allows for.
pub const SAMPLES: usize = 8;

/// A new carrier cannot merge signed batches. If the loser of a race has held back more than this many, a takeover is
/// quicker. After any other move they are sent again, since most have counted already, and a takeover waits for the order.
pub const MOST_TO_RESEND: usize = 4;
/// How many validators get a takeover at once, and how many may have it after it has been slow.
pub const TAKEOVER_CARRIERS: usize = 3;
pub const MOST_TAKEOVER_CARRIERS: usize = 6;
/// After how long the chain tries its home validator again. That doubles whenever it soon had to leave.
pub const HOME_AFTER: Duration = Duration::from_secs(20);
pub const LONGEST_AWAY: Duration = Duration::from_secs(640);
/// How many times the load an offer must be to leave no doubt. An idle validator overrates its link, and a wrong move costs seconds.
pub const AMPLE: f64 = 8.0;
/// How often a chain whose carrier cannot take its load asks others for advice, and how much more they must offer.
pub const OVERLOAD_PROBE_EVERY: Duration = Duration::from_millis(1500);
pub const WORTH_MOVING: f64 = 2.0;
/// How many times the load a lane must offer to have room for it. It then fills half of that link.
pub const ROOMY: f64 = 3.0;
/// How many are asked at once for such a lane.
pub const ROOM_CANDIDATES: usize = 8;
/// How often a chain whose carrier is crowded looks for such a lane.
pub const CROWDED_PROBE_EVERY: Duration = Duration::from_secs(3);
/// The longest that signing and races wait for those answers. Each batch for a lane whose link has collapsed takes several times
/// its size on that link, which is mostly the gateway's too.
pub const LONGEST_HOLD: Duration = Duration::from_millis(1500);
/// How long after a carrier's notice the handover may still hold batches up.
pub const HANDOVER_TIME: Duration = Duration::from_secs(4);
/// How long keys wait beyond their interval before that, if the carrier's own advice is below their rate.
pub const OVERLOAD_AFTER: Duration = Duration::from_millis(300);
/// A lane whose batch has waited about this long advises less for that reason alone (rule D4).
pub const LATE_ORDER: Duration = Duration::from_secs(2);
/// A carrier has as long as a stall has lasted to work off its backlog, but no longer than this.
pub const LONGEST_CATCH_UP: Duration = Duration::from_secs(10);
/// Advice of a shorter interval than this is not believed, when carriers are compared.
pub const SHORTEST_INTERVAL: Duration = Duration::from_millis(10);
/// When keys have piled up for this long, another carrier is tried whatever this one says. That doubles each time,
/// but for the first few moves.
pub const DISTRUST_AFTER: Duration = Duration::from_secs(20);
/// After so many stays in a row that were shorter than this, a validator's offers are ignored for as long. That doubles with each further one.
pub const MOST_BRIEF_STAYS: u32 = 3;
pub const BRIEF_STAY: Duration = Duration::from_secs(20);

/// How many validators are asked in order to find near ones, and how often.
pub const SURVEYED: usize = 48;
pub const SURVEY_EVERY: Duration = Duration::from_secs(600);
/// When one that did not answer is asked again.
pub const ASK_ABSENT_AFTER: Duration = Duration::from_secs(15);
/// By how much connecting and advice, which take about three round trips, must be quicker to be worth a move.
pub const MUCH_NEARER: Duration = Duration::from_millis(150);

/// How many batches a carrier may hold without having dispersed them.
pub const MOST_QUEUED: usize = 2;
/// Full batches that are uploading at once, and the time that each may add to the round trip.
pub const UPLOADS: usize = 2;
pub const UPLOAD_TIME: Duration = Duration::from_millis(200);
/// The size of a batch before the link is measured, and the least that measuring can make it.
pub const FIRST_UPLOAD_BYTES: usize = 256_000;
pub const LEAST_UPLOAD_BYTES: usize = 32_000;
/// After so many broken uploads of one batch, batches are kept to half its size, for this long.
pub const MOST_BROKEN_UPLOADS: u32 = 3;
pub const SMALL_BATCHES_FOR: Duration = Duration::from_secs(60);
/// An upload that is slower than this, in bytes a second, does not count as progress.
pub const SLOWEST_UPLOAD: f64 = 4000.0;
/// Batches are spaced so that about this many are unanswered, since a full window would stop all sending.
pub const BATCHES_PER_SAVE: u32 = 24;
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
