//! What the port keeps for each application: its rights, and how much it may tie up.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidelog_listener::{Budget, Charge, Role};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Refusal;
use crate::payments::Payments;
use crate::rights::Right;

/// The bytes of one application's large HTTP bodies that are on their way to the driver.
const BODY_BYTES: usize = 32 << 20;
/// Its open streams of submissions. Each can hold a request that waits for room.
const STREAMS: usize = 64;
/// Its reads in progress.
const READS: usize = 64;
/// Those among them that fetch a receipt or verify a proof at once. The others wait.
const PROOFS: usize = 4;

/// Those of one application, with its own budgets, so that it can use up no other's.
pub struct Rights {
    granted: Mutex<Vec<Right>>,
    pub bodies: Arc<Budget>,
    pub streams: Arc<Budget>,
    reads: Arc<Budget>,
    proofs: Arc<Semaphore>,
    /// Made at its first payment, or question about one.
    pub payments: OnceLock<Payments>,
}

impl Rights {
    pub fn new(rights: Vec<Right>) -> Self {
        let [bodies, streams, reads] = [BODY_BYTES, STREAMS, READS].map(Budget::new);
        let proofs = Arc::new(Semaphore::new(PROOFS));
        Self {
            granted: Mutex::new(rights),
            bodies,
            streams,
            reads,
            proofs,
            payments: OnceLock::new(),
        }
    }

    pub fn all() -> Self {
        Self::new(vec![Right::Pay, Right::Read, Right::Monitor])
    }

    /// A place among its reads.
    pub fn begin_read(&self) -> Result<Charge, Refusal> {
        self.reads.try_charge(1).ok_or(Refusal::Busy)
    }

    /// The same, and a turn among its own receipts and verdicts.
    pub async fn begin_proof(&self) -> Result<(Charge, OwnedSemaphorePermit), Refusal> {
        Ok((self.begin_read()?, self.proofs.clone().acquire_owned().await.expect("it stays open")))
    }

    pub fn has(&self, right: Right) -> bool {
        self.granted.lock().contains(&right)
    }
}

impl Role for Rights {
    /// This holds a `Submit` stream back before its tiniest requests have used up an application's room for frames.
    const STREAM_WINDOW_BYTES: u32 = 768 << 10;

    fn update(&self, new: &Self) -> bool {
        let mut rights = self.granted.lock();
        let keeps_all = rights.iter().all(|right| new.has(*right));
        if keeps_all {
            rights.clone_from(&new.granted.lock());
        }
        keeps_all
    }
}
