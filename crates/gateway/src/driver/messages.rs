//! What the port and the thread tell each other.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use tidelog_chain::{KeyHash, Request, Role, Tip};
use tidelog_core::{Beat, Slot, Timestamp, ValidatorId};
use tokio::sync::oneshot;

use super::sequence::Sequence;
use crate::Refusal;
use crate::folder::{Record, Usage};
use crate::queue::Application;
use crate::request::repeats;

/// A gateway is not ready once it has been reading another's batches for this long without catching up.
const LONGEST_BEHIND: Duration = Duration::from_secs(10);
/// Nor once a payment has been pending for this long, which is just before its request over HTTP times out.
const LONGEST_WAIT: Duration = Duration::from_secs(14);

pub fn wall_clock() -> Timestamp {
    Timestamp::at(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
}

pub type Reply<T> = oneshot::Sender<Result<T, Refusal>>;

pub enum Message {
    /// Only its caller holds the requests, so one that has given up leaves none in the queue.
    Offer(Application, Weak<Vec<Request>>, Option<Sequence>, Vetting, Reply<Offered>),
    Status(KeyHash, Reply<Option<Known>>),
    Claim(Reply<()>),
    /// Asks for the chain to be read.
    Doubt(Reply<()>),
    /// The log is proven to have reached this beat and this time, and had not passed them at the
    /// gateway's start.
    Beat(Beat, Option<Timestamp>, Reply<()>),
}

/// What the port has found out about some requests before it offers them.
#[derive(Clone)]
pub struct Vetting {
    /// When they came, the history was whole and had been read up to this slot.
    pub read_until: Slot,
    /// Why those at these places are refused if their keys are new.
    pub objections: Arc<BTreeMap<usize, Refusal>>,
}

#[derive(Clone, Copy, Debug)]
pub enum Known {
    Pending,
    Settled(Record),
}

/// What has become of some requests.
pub struct Offered {
    /// One for each. A refusal is rare and large, and so is boxed.
    pub answers: Vec<Result<Known, Box<Refusal>>>,
    /// How many of them had new keys, which were taken.
    pub taken: usize,
    /// How many wait for a key under which something else is pending.
    pub contested: usize,
    /// Comes when all that were pending are settled.
    pub settled: oneshot::Receiver<Vec<Settled>>,
}

/// How a request compares with what is pending under its key. Only the key's outcome shows which of the two
/// counts, since another copy may have paid either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fit {
    Same,
    /// It is the same payment, with fewer topics or another deadline.
    Retry,
    Other,
}

impl Fit {
    pub fn of(request: &Request, pending: &Request) -> Self {
        if pending.content() == request.content() {
            Self::Same
        } else if repeats(request.envelope(), pending.envelope()) {
            Self::Retry
        } else {
            Self::Other
        }
    }
}

/// The outcome of a key that was pending.
pub struct Settled {
    /// Its place among the requests.
    pub place: usize,
    pub fit: Fit,
    /// `None` if the key has been withdrawn.
    pub record: Option<Record>,
    /// What was pending, if another copy has paid something else under the key.
    pub other: Option<Box<Request>>,
}

/// The state after the last round, or why the folder is halted.
pub type Condition = Result<State, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct State {
    pub role: Role,
    /// Whether its history may lack keys that are still kept. The role hides that if it is cut off.
    pub is_starting: bool,
    /// Whether the newest charter lacks its key.
    pub is_struck_off: bool,
    /// What the nodes say while none lets it submit. It would not hear of such a charter then.
    pub denial: Option<Refusal>,
    /// Why the device that holds its key does not sign.
    pub device_trouble: Option<Refusal>,
    /// Which view key it needs and lacks, in words.
    pub lacks_view_key: Option<String>,
    /// For how much longer applications may retry keys from before the chain that the folder lacks.
    pub lacks_earlier_for: Option<Duration>,
    /// The same for batches that a folder from before protocol 5 lacks, and has no room for.
    pub lacks_batches_for: Option<Duration>,
    /// Whether it needs the log's beat, as when it refuses keys until others have expired.
    pub awaits_beats: bool,
    /// That which the charter states for its account.
    pub retention: Duration,
    /// That of `--keep-hours`.
    pub needed_retention: Duration,
    /// By how much its carriers find its wall clock ahead, if they drop its batches for that.
    pub clock_lead: Option<Duration>,
    pub usage: Usage,
    /// Whether the folder has no room for the keys that it must read next.
    pub lacks_room: bool,
    pub pending: usize,
    pub pending_bytes: u64,
    pub pending_limit: u64,
    pub unanswered: usize,
    pub carrier: Option<ValidatorId>,
    pub tip: Option<Tip>,
    /// The history has all keys from here on.
    pub first_slot: Slot,
    /// The chain has been read up to here.
    pub next_slot: Slot,
    /// For how long it has known of batches that it has not read, or as an empty folder has known nothing.
    pub behind: Duration,
    /// For how long the oldest pending key has waited in this process.
    pub longest_wait: Duration,
    /// What has last gone wrong with its batches, unless one has been ordered since.
    pub trouble: Option<Arc<str>>,
}

impl State {
    /// Whether new keys must wait, since so much is pending.
    pub fn is_busy(&self) -> bool {
        self.pending_bytes > self.pending_limit
    }

    /// Why a key that the folder lacks may have been paid before its tip.
    pub fn ignorance(&self) -> Option<Refusal> {
        let minutes = |left: Duration| left.as_secs().div_ceil(60).max(1);
        match (self.is_starting, self.lacks_batches_for) {
            _ if let Some(lack) = &self.lacks_view_key => Some(Refusal::LacksViewKey(lack.clone())),
            (true, Some(left)) => Some(Refusal::LacksBatches(minutes(left))),
            (true, _) if self.lacks_room => Some(Refusal::TooSmall),
            (true, _) => Some(Refusal::Starting(self.next_slot)),
            _ => self.lacks_earlier_for.map(minutes).map(Refusal::LacksEarlier),
        }
    }

    /// Why a new key would not be taken and paid now.
    pub fn unreadiness(&self) -> Option<Refusal> {
        let behind = (self.behind >= LONGEST_BEHIND).then_some(Refusal::Behind(self.next_slot));
        // A stall names a denial too, and adds that a payment waits.
        let obstacle = self.denial.as_ref().and_then(|_| self.stall()).or(self.obstacle());
        obstacle.or(behind).or(self.stall()).or(self.is_busy().then_some(Refusal::Busy))
    }

    /// Says so if a key has waited for too long, whatever the cause.
    pub fn stall(&self) -> Option<Refusal> {
        let trouble = self.trouble.as_deref().unwrap_or("no validator has reported an error");
        let is_stuck = self.longest_wait >= LONGEST_WAIT && self.role != Role::CutOff;
        is_stuck.then(|| Refusal::Stuck(self.longest_wait.as_secs(), trouble.into()))
    }

    /// Why no waiting will soon bring a pending key its outcome.
    pub fn exclusion(&self) -> Option<Refusal> {
        match self.role {
            Role::CutOff if self.is_struck_off => Some(Refusal::StruckOff),
            Role::CutOff => Some(Refusal::CutOff),
            _ if let Some(lack) = &self.lacks_view_key => Some(Refusal::LacksViewKey(lack.clone())),
            _ => self.device_trouble.clone().or(self.denial.clone()).or_else(|| {
                let (lead, own) = (self.clock_lead?, wall_clock());
                Some(Refusal::ClockAhead { own, validators: own.minus(lead) })
            }),
        }
    }

    /// Why nobody should wait here for a pending key. If its retry goes to the gateway that has just
    /// taken over, that one pays it, and this one need not take the chain back.
    pub fn dismissal(&self) -> Option<Refusal> {
        self.exclusion().or((self.role == Role::Yielding).then_some(Refusal::Yielding))
    }

    /// Why a new key is not taken now.
    pub fn obstacle(&self) -> Option<Refusal> {
        self.exclusion().or_else(|| match self.role {
            _ if self.retention < self.needed_retention => Some(Refusal::ShortRetention {
                stated: self.retention.into(),
                needed: self.needed_retention.into(),
            }),
            Role::Yielding => Some(Refusal::Yielding),
            Role::Standby | Role::Writer if self.usage.is_full => Some(Refusal::Full),
            _ => self.ignorance(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_whose_history_is_too_short_calls_no_key_unknown_though_it_is_cut_off() {
        let state = |is_starting| State { role: Role::CutOff, is_starting, ..State::default() };
        assert_eq!([true, false].map(|it| state(it).ignorance().is_some()), [true, false]);
    }
}
