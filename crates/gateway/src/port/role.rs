//! What the port keeps for each application: its rights, and how much it may tie up.

use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tidelog_listener::{Budget, Charge, Role};
use tokio::time::timeout;

use crate::Refusal;
use crate::budget::TURN_WAIT;
use crate::payments::Payments;
use crate::proofs::VERDICT_BYTES;
use crate::reads::Reads;
use crate::rights::Right;

/// The bytes of one application's large HTTP bodies that are on their way to the driver.
const BODY_BYTES: usize = 32 << 20;
/// Its open streams of submissions. Each can hold a request that waits for room.
const STREAMS: usize = 64;
/// The payments of all those streams that wait for their answers.
const UNANSWERED: usize = 2_000_000;
/// Its reads in progress.
const READS: usize = 64;
/// Those among them that fetch a receipt or verify a proof at once. The others wait.
const PROOFS: usize = 4;
/// Likewise those that make a part of a statement, whose size is known only afterwards.
const STATEMENTS: usize = 4;
/// For the large receipts of its payments, while its reads leave no room among its answers.
const RECEIPT_BYTES: usize = 32 << 20;

/// Those of one application, with its own budgets, so that it can use up no other's.
pub struct Rights {
    granted: Mutex<Vec<Right>>,
    pub bodies: Arc<Budget>,
    /// Apart from those, so that no verdict holds up a payment.
    pub proof_bodies: Arc<Budget>,
    pub streams: Arc<Budget>,
    pub unanswered: Arc<Budget>,
    pub receipts: Arc<Budget>,
    open_reads: Arc<Budget>,
    proofs: Arc<Budget>,
    pub statements: Arc<Budget>,
    pub verdicts: Arc<Budget>,
    /// Made at its first payment, or question about one.
    pub payments: OnceLock<Payments>,
    /// Made at its first read.
    pub reads: OnceLock<Reads>,
}

impl Rights {
    pub fn new(rights: Vec<Right>) -> Self {
        Self {
            granted: Mutex::new(rights),
            bodies: Budget::new(BODY_BYTES),
            proof_bodies: Budget::new(BODY_BYTES),
            streams: Budget::new(STREAMS),
            unanswered: Budget::new(UNANSWERED),
            receipts: Budget::new(RECEIPT_BYTES),
            open_reads: Budget::new(READS),
            proofs: Budget::new(PROOFS),
            statements: Budget::new(STATEMENTS),
            verdicts: Budget::new(VERDICT_BYTES),
            payments: OnceLock::new(),
            reads: OnceLock::new(),
        }
    }

    pub fn all() -> Self {
        Self::new(vec![Right::Pay, Right::Read, Right::Monitor])
    }

    /// A place among its reads.
    pub fn begin_read(&self) -> Result<Charge, Refusal> {
        self.open_reads.try_charge(1).ok_or(Refusal::Busy)
    }

    /// The same, and a turn among its own receipts and verdicts.
    pub async fn begin_proof(&self) -> Result<(Charge, Charge), Refusal> {
        let place = self.begin_read()?;
        Ok((place, timeout(TURN_WAIT, self.proofs.charge(1)).await.map_err(|_| Refusal::Busy)?))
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
