//! Machines whose processors and uplinks have limits, for measuring the policy under load.
//!
//! A machine has one processor for its ordering, its commits and its mesh. Messages wait for it in
//! the mesh's order, so a validator can fall behind as a real one does. With the costs below, a
//! voter among 128 takes about 320 ms a second, and real ones 240 to 420 (journal/decisions/agreement/overload.md).
//! A host that has not been given a [`Machine`] has no limits.

use std::cell::Cell;
use std::time::Duration;

use tidelog_net::Turns;
use tidelog_protocol::wire::{Message, RecoveryMessage};

/// What each kind of work takes a processor that nobody else uses.
pub(crate) mod cost {
    use std::time::Duration;

    /// Reading a message from its socket, and handing it to the orderer.
    pub const RECEIVING: Duration = Duration::from_micros(35);
    /// Writing a message to one peer's socket.
    pub const SENDING: Duration = Duration::from_micros(25);
    /// A stamp of the sender's counter shares its packet with the vote that follows it.
    pub const RIDING_ALONG: Duration = Duration::from_micros(3);
    /// A poll, for each validator of the cluster.
    pub const POLLING_EACH: Duration = Duration::from_nanos(500);
    /// Checking a chunk against its root, and storing it.
    pub const CHUNK: Duration = Duration::from_micros(250);
    /// Checking an Ed25519 signature.
    pub const SIGNATURE: Duration = Duration::from_micros(50);
    /// Signing a vote or a share of a coin.
    pub const VOTE: Duration = Duration::from_micros(180);
    /// Adding one vote to an aggregate, and one share to a coin.
    pub const AGGREGATING: Duration = Duration::from_micros(30);
    pub const COMBINING: Duration = Duration::from_micros(85);
    /// Aggregates are checked by pairings: one for each, and one for all of a call.
    pub const PAIRING: Duration = Duration::from_micros(600);
}

/// What `message` costs at one end of its connection, if a packet of its own costs `alone`.
pub(crate) fn cost_of(message: &Message, alone: Duration) -> Duration {
    match message {
        Message::Recovery(RecoveryMessage::Stamp(_)) => cost::RIDING_ALONG,
        _ => alone,
    }
}

/// The longest that a real validator takes messages without a poll.
const LONGEST_WITHOUT_POLL: Duration = Duration::from_millis(10);
/// What a link holds. Beyond that it drops packets, and TCP sends them again.
const QUEUE: Duration = Duration::from_millis(50);
/// What that costs a connection with the round trip `FAR`. A nearer one gets through so much sooner.
const RECOVERY: Duration = Duration::from_millis(400);
const FAR: Duration = Duration::from_millis(200);

thread_local! {
    /// What real keys would have taken for all that the modelled ones have done.
    static SPENT: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Notes what a modelled signature, or its check, stands for.
pub(crate) fn spend(cost: Duration) {
    SPENT.set(SPENT.get() + cost);
}

/// Does `work`, and also returns what real keys would have taken for it.
pub(crate) fn costing<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    SPENT.take();
    (work(), SPENT.take())
}

/// What one validator runs on.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// What its link carries each way, in bytes a second.
    pub bytes_per_s: f64,
    /// How many times as long its work takes as on a processor that nobody else uses.
    pub slowness: f64,
}

/// The work that a [`Machine`] has before it.
pub(crate) struct Load<P> {
    pub machine: Machine,
    /// The packets for the orderer that have arrived.
    pub inbox: Turns<P>,
    /// When the processor will have done all that it has taken on.
    pub busy_until: Duration,
    /// When it was last idle.
    pub busy_since: Duration,
    /// When the last poll that it has put off is due.
    pub poll_at: Duration,
    /// All its work so far, at full speed.
    pub worked: Duration,
    sending_until: Duration,
}

impl<P> Load<P> {
    pub fn new(machine: Machine) -> Self {
        let (inbox, busy_until, busy_since, poll_at, worked, sending_until) = Default::default();
        Self { machine, inbox, busy_until, busy_since, poll_at, worked, sending_until }
    }

    /// The processor takes on work that has this `cost` at full speed.
    pub fn work(&mut self, now: Duration, cost: Duration) {
        self.worked += cost;
        if self.busy_until < now {
            self.busy_since = now;
        }
        self.busy_until = self.busy_until.max(now) + cost.mul_f64(self.machine.slowness);
    }

    /// The next message to handle before a poll that was due `now`.
    pub fn next_message(&mut self, now: Duration) -> Option<P> {
        (self.busy_until < now + LONGEST_WITHOUT_POLL).then(|| self.inbox.pop())?
    }

    /// When so many `bytes` have left for a peer at this `round_trip`. Only a chunk waits for
    /// more than the link's queue, since other messages have connections of their own.
    pub fn departure(
        &mut self,
        now: Duration,
        (bytes, is_chunk): (usize, bool),
        round_trip: Duration,
    ) -> Duration {
        let now = now.max(self.busy_until);
        self.sending_until = self.sending_until.max(now)
            + Duration::from_secs_f64(bytes as f64 / self.machine.bytes_per_s);
        let backlog = self.sending_until - now;
        match backlog.checked_sub(QUEUE).filter(|_| is_chunk) {
            Some(excess) => {
                now + QUEUE + (excess + RECOVERY).mul_f64(round_trip.div_duration_f64(FAR))
            }
            None => now + backlog.min(QUEUE),
        }
    }
}
