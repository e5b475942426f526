//! Machines whose processors and uplinks have limits, for measuring the policy under load.
//!
//! The costs are those of the ordering thread on 128 real machines (journal/agreement-under-load.md).
//! A host that has not been given a [`Machine`] has no limits.

use std::time::Duration;

/// Checking and storing a chunk, and signing the vote.
const OFFER: Duration = Duration::from_micros(900);
/// Taking any other message.
const MESSAGE: Duration = Duration::from_micros(15);
/// Signatures are checked by pairings: one for each aggregate, and one for all of a call.
const PAIRING: Duration = Duration::from_micros(600);
/// What a link holds. Beyond that it drops packets, and TCP sends them again.
const QUEUE: Duration = Duration::from_millis(50);
/// What that costs a connection with the round trip `FAR`. A nearer one gets through so much sooner.
const RECOVERY: Duration = Duration::from_millis(400);
const FAR: Duration = Duration::from_millis(200);

/// What one validator runs on.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// What its link carries each way, in bytes a second.
    pub bytes_per_s: f64,
    /// How many times as long its work takes as on a processor that nobody else uses.
    pub slowness: f64,
}

/// The work that a [`Machine`] has before it.
pub(crate) struct Load {
    pub machine: Machine,
    /// When the ordering thread can next be polled, and the messages of its last poll leave.
    pub busy_until: Duration,
    /// Whether a poll has been put off until then.
    pub has_poll_due: bool,
    /// The cost of the inputs since that poll.
    owed: Duration,
    sending_until: Duration,
}

impl Load {
    pub fn new(machine: Machine) -> Self {
        let (busy_until, owed, sending_until) = Default::default();
        Self { machine, busy_until, has_poll_due: false, owed, sending_until }
    }

    /// The orderer has taken a message, and has needed so many `pairings` for it.
    pub fn on_message(&mut self, is_offer: bool, pairings: u32) {
        self.owed += if is_offer { OFFER } else { MESSAGE } + PAIRING * pairings;
    }

    /// It has been polled, and has needed so many `pairings` for that.
    pub fn on_poll(&mut self, now: Duration, pairings: u32) {
        let cost = std::mem::take(&mut self.owed) + PAIRING * pairings;
        self.has_poll_due = false;
        self.busy_until = now + cost.mul_f64(self.machine.slowness);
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
