//! Whether another gateway may have forgotten a key that this one has, and paid it anew (rule X9).
//!
//! Gateways forget keys only for room, and so at different times. A record that may have outlived
//! its retention is therefore no answer until the chain has been read to a proven end. The clock
//! decides only whether that proof is needed, and never makes a key new.

use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_chain::Stated;
use tidelog_client::Client;
use tidelog_core::{Account, Slot, Timestamp};
use tokio::task::spawn_blocking;

use crate::budget::{Application, Pool};
use crate::folder::{Evidence, Record};

/// The proof is needed from this part of a retention before its end, since the clock may be late.
const MARGIN: u32 = 8;
/// The reads of the folder at one time. Each goes on when its caller hangs up.
const READS: usize = 32;

/// Clones share what they know.
#[derive(Clone)]
pub struct Reuse {
    evidence: Evidence,
    client: Client,
    account: Account,
    reads: Arc<Pool>,
    /// The first slot that was found young, with its time. No later one is older, or has a shorter
    /// retention, so most retries need no read.
    young: Arc<Mutex<Option<(Slot, Timestamp)>>>,
}

impl Reuse {
    pub fn new(evidence: Evidence, client: Client, account: Account) -> Self {
        Self { evidence, client, account, reads: Pool::new(READS), young: Arc::default() }
    }

    /// If a record is young, so are those in later slots.
    pub async fn age(&self, application: Application, record: Record, now: Timestamp) -> Age {
        let (slot, stated) =
            (record.position.slot, Stated::of(&self.client.cluster(), self.account));
        let is_young = |(slot, time): &(Slot, Timestamp)| {
            let retention = stated.before(slot.next());
            now.since(*time) < retention - retention / MARGIN
        };
        if self.young.lock().filter(is_young).is_some_and(|(first, _)| first <= slot) {
            return Age::Young;
        }
        let (evidence, share) = (self.evidence.clone(), self.reads.take(application, 1).await);
        let time = spawn_blocking(move || (evidence.time(&record).ok().flatten(), share).0).await;
        match time.ok().flatten().map(|it| it.exact()) {
            Some(Some(exact)) if is_young(&(slot, exact.time)) => {
                *self.young.lock() = Some((slot, exact.time));
                Age::Young
            }
            Some(None) => Age::Undated,
            _ => Age::Old,
        }
    }
}

/// What a record needs before it is an answer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Age {
    Young,
    /// It needs the proof.
    Old,
    /// It is from before protocol 5, and ages from the cut-over, whose time a folder need not have. So
    /// the proof is tried, and an outage does not keep its retries from their answers.
    Undated,
}

impl Age {
    /// Whether a record may be answered, given the outcome of the `proof`.
    pub fn admit<E>(self, proof: Result<(), E>) -> Result<(), E> {
        if self == Self::Old { proof } else { Ok(()) }
    }
}
