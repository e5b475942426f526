//! An outbox with its disk, and outcomes that are made up: the outbox verifies none.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use tempfile::TempDir;
use tidelog_core::{Digest, Payment, Position, Receipt, Slot, Validity};
use tidelog_gateway::outbox::{Answer, Known, Limits, Outbox, Outcome, Settlement, Standing};
use tidelog_gateway::{Error, Refusal};
use tidelog_store::MemoryDisk;

pub const HOUR: u64 = 3600;
/// Segments of 16 KB, so that a few dozen payments fill several.
pub const LIMITS: Limits =
    Limits { pending_bytes: 1 << 20, disk_bytes: 256 << 10, keep: Duration::from_secs(HOUR) };

pub struct Folder {
    pub disk: Arc<MemoryDisk>,
    /// What the outbox keeps in the real file system: its index, and what tells it where it is.
    pub real: TempDir,
}

impl Folder {
    pub fn new(seed: u64) -> Self {
        let folder = Self::of(MemoryDisk::new(seed));
        assert!(Outbox::create(&(folder.disk.clone() as _), Digest::ZERO).unwrap());
        folder
    }

    /// Another folder, with these records and no index.
    pub fn of(disk: MemoryDisk) -> Self {
        let real = TempDir::new().unwrap();
        std::fs::create_dir(real.path().join("identity")).unwrap();
        Self { disk: Arc::new(disk), real }
    }

    /// Opens it, and shows it nothing of the log.
    pub fn open_unchecked(&self, limits: Limits) -> Result<Outbox, Error> {
        Outbox::open(self.disk.clone(), self.real.path(), Digest::ZERO, limits)
    }

    /// Opens it, and if it is where it was, has it find no seal in the log that it has not made.
    pub fn open_with(&self, limits: Limits) -> Result<Outbox, Error> {
        let mut outbox = self.open_unchecked(limits)?;
        outbox.pass_check(Standing::Checked).unwrap();
        Ok(outbox)
    }

    pub fn open(&self) -> Outbox {
        self.open_with(LIMITS).unwrap()
    }
}

pub fn data_of(key: &str) -> Vec<u8> {
    format!("{key:.<1000}").into_bytes()
}

/// Offers the payment that belongs to `key`.
pub fn offer(outbox: &mut Outbox, key: &str, now: u64) -> Result<Answer, Refusal> {
    let draft = outbox.identity().draft(key, &[], &data_of(key))?;
    Ok(outbox.accept(&[draft], now)?.remove(0))
}

pub fn validity(head: u64) -> Validity {
    Validity::after(Slot(head), 100)
}

pub fn at(slot: u64) -> Outcome {
    Outcome::Saved(Position { slot: Slot(slot), index: 0 })
}

pub fn saved_at(slot: u64, payment: &Payment) -> Settlement {
    Settlement::of_receipt(receipt_at(slot, payment))
}

pub fn receipt_at(slot: u64, payment: &Payment) -> Receipt {
    static ANY: LazyLock<Receipt> = LazyLock::new(|| {
        let vectors = include_str!("../../../../docs/vectors.json");
        let mut vectors: serde_json::Value = serde_json::from_str(vectors).unwrap();
        serde_json::from_value(vectors["compact_receipt"].take()).unwrap()
    });
    let (slot, transaction) = (Slot(slot), payment.bytes().clone());
    Receipt { slot, index: 0, transaction, ..ANY.clone() }
}

/// Takes the payments `numbers` all the way. Each is saved at the slot of its number.
pub fn pay(outbox: &mut Outbox, numbers: std::ops::Range<u64>, now: u64) -> Result<(), Refusal> {
    for number in numbers {
        offer(outbox, &number.to_string(), now)?;
        let payment = outbox.stamp(validity(number))?.remove(0);
        outbox.settle(saved_at(number, &payment), now)?;
        outbox.sync().unwrap();
    }
    Ok(())
}

/// The outcome of a key that is settled or unknown.
pub fn outcome(outbox: &mut Outbox, key: impl ToString) -> Option<Outcome> {
    outbox.status(&key.to_string()).unwrap().map(|known| match known {
        Known::Settled(settlement, offset) => settlement.outcome(offset),
        Known::Pending => panic!("{} is pending", key.to_string()),
    })
}
