//! The whole log: the prefix that this validator has retrieved and judged, and the tree over it.
//!
//! Entries are appended to a series, which alone is synced. A table leads from each slot to its leaf
//! and frame; it and the [`tree`] stay for ever, also when old segments are [thinned](thin) into the
//! archive. A slot that turns out damaged is never served. It is listed until its entry is fetched
//! from peers, which is then appended like any other.

mod append;
mod thin;
mod tree;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Header, Leaf, Slot};

use self::{append::Appender, tree::Tree};
pub(crate) use self::{append::Sealed, thin::Archived};
use crate::{
    Error, Result, Settings,
    archive::packs::{Packs, Shelf},
    disk::Files,
    format::{Location, Table},
    writer::Writer,
};

pub(crate) const FOLDER: &str = "log";
/// Damage beyond this many runs of slots is listed when it is met again.
const DAMAGED_RUNS: usize = 1024;

/// One judged slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The slot and its verdict.
    pub leaf: Leaf,
    /// The header that was ordered there.
    pub header: Header,
    /// The batch, or nothing if it is invalid.
    pub bytes: Bytes,
}

/// What the whole log has of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Held {
    /// Everything.
    Whole(LogEntry),
    /// The leaf. The batch must be rebuilt from peers, since the archive has only this validator's
    /// chunk of it or does not answer.
    Thinned(Leaf),
    /// Nothing that can be trusted, until [`WholeLog::repair`] is given the entry.
    Damaged,
}

#[derive(Serialize, Deserialize)]
struct Row {
    leaf: Leaf,
    location: Location,
    /// Whether the frame is a repair, and so lies out of slot order.
    repaired: bool,
}

type Rows = Table<Row, 96>;

fn rows(files: &Files) -> Rows {
    Table::new(files, "log/index")
}

/// What readers may rely on.
#[derive(Default)]
struct Extent {
    len: Slot,
    /// The segments below are in the archive.
    first_segment: u32,
    thinned_below: Slot,
    bytes: u64,
    damaged: RangeSet<u64>,
}

impl Extent {
    fn add_damage(&mut self, slot: Slot) {
        if self.damaged.len() < DAMAGED_RUNS || self.damaged.contains(&slot.minus(1).0) {
            self.damaged.insert(slot.0..slot.next().0);
        }
    }
}

/// The retrieved prefix of the log. Readers wait for no write and no sync.
pub struct WholeLog {
    files: Files,
    settings: Settings,
    packs: Arc<Packs>,
    rows: Rows,
    tree: Tree,
    extent: Mutex<Extent>,
    writer: Writer<Appender>,
    /// Held throughout a thinning.
    thinning: Mutex<()>,
}

impl WholeLog {
    pub(crate) fn open(files: &Files, settings: Settings, packs: Arc<Packs>) -> Result<Self> {
        let log = Self {
            files: files.clone(),
            settings,
            packs,
            rows: rows(files),
            tree: Tree::new(files),
            extent: Mutex::default(),
            writer: Writer::new(),
            thinning: Mutex::default(),
        };
        log.write(|_| Ok(()))?;
        Ok(log)
    }

    fn write<T>(&self, work: impl FnOnce(&mut Appender) -> Result<T>) -> Result<T> {
        self.writer.with(|| Appender::recover(self), work)
    }

    /// How many slots are durable. It falls only if a slot is lost along with its hash.
    pub fn len(&self) -> Slot {
        self.extent.lock().len
    }

    /// Whether the log is within its budget. If not, retrieval should wait for housekeeping.
    pub fn has_room(&self) -> bool {
        self.settings.log_budget.is_none_or(|budget| self.bytes() < budget)
    }

    /// Makes the next slots durable, with one sync. Those that are there already are passed over,
    /// so the same call can be repeated after an error.
    pub fn append(&self, entries: &[LogEntry]) -> Result<()> {
        self.write(|appender| {
            for entry in entries {
                if entry.leaf.slot >= appender.len() {
                    appender.push(self, entry)?;
                }
            }
            appender.publish(self)
        })
    }

    /// Makes slots whole again. Refuses an entry whose leaf is not the one in the tree.
    pub fn repair(&self, entries: &[LogEntry]) -> Result<()> {
        let contradicts = |leaf: &Leaf| {
            leaf.slot >= self.len()
                || self.tree.leaf_hash(leaf.slot).is_some_and(|hash| hash != leaf.hash())
        };
        if let Some(entry) = entries.iter().find(|entry| contradicts(&entry.leaf)) {
            return Err(Error::Misplaced(entry.leaf.slot));
        }
        self.write(|appender| {
            entries.iter().try_for_each(|entry| appender.push(self, entry))?;
            appender.publish(self)
        })
    }

    /// The oldest run of slots that are known to need [`Self::repair`].
    pub fn first_damaged(&self) -> Option<Range<Slot>> {
        self.extent.lock().damaged.first().map(|run| Slot(run.start)..Slot(run.end))
    }

    /// What there is of `slot`, if the log is that long. An old slot is looked up in the archive.
    pub fn read(&self, slot: Slot) -> Option<Held> {
        if slot >= self.len() {
            return None;
        }
        let row = self.row(slot);
        if let Some(location) = row.as_ref().map(|row| row.location).filter(|at| self.is_local(at))
        {
            let entry = location.read::<LogEntry>(&self.files, FOLDER);
            if let Some(entry) = entry.filter(|entry| entry.leaf.slot == slot) {
                return Some(Held::Whole(entry));
            }
            // Unless its segment was thinned under our hands.
            if self.is_local(&location) {
                location.report_damage(&self.files, FOLDER);
                return Some(self.damaged(slot));
            }
        }
        Some(match (self.packs.find(Shelf::Log, slot), row) {
            (Ok(Some(Archived::Whole(entry))), _) => Held::Whole(entry),
            (Ok(Some(Archived::Thinned { leaf, .. })), _) | (Err(_), Some(Row { leaf, .. })) => {
                Held::Thinned(leaf)
            }
            (Ok(None), _) | (Err(_), None) => self.damaged(slot),
        })
    }

    /// The leaf of `slot`, if the log is that long and the leaf is not damaged.
    pub fn leaf(&self, slot: Slot) -> Option<Leaf> {
        if slot >= self.len() {
            return None;
        }
        self.row(slot).map(|row| row.leaf).or_else(|| match self.read(slot)? {
            Held::Whole(LogEntry { leaf, .. }) | Held::Thinned(leaf) => Some(leaf),
            Held::Damaged => None,
        })
    }

    /// The root of the tree over the first `size` slots, if the log is that long.
    pub fn root(&self, size: Slot) -> Option<Digest> {
        (size <= self.len()).then(|| self.tree.root(size))?
    }

    /// The path of `slot` in the tree over the first `size` slots, if the log is that long.
    pub fn path(&self, slot: Slot, size: Slot) -> Option<Vec<Digest>> {
        (slot < size && size <= self.len()).then(|| self.tree.path(slot, size))?
    }

    /// Roughly where the slots begin that have not moved to the archive.
    pub fn thinned_below(&self) -> Slot {
        self.extent.lock().thinned_below
    }

    /// Reads a slot only to meet any damage, and says how many bytes that took.
    pub(crate) fn scrub(&self, slot: Slot) -> u64 {
        match self.read(slot) {
            Some(Held::Whole(entry)) => entry.bytes.len() as u64,
            _ => 0,
        }
    }

    /// Reports damage anywhere in the tree.
    pub(crate) fn verify_tree(&self) {
        self.tree.verify(self.len());
    }

    /// The size of the segments that count against the budget.
    pub(crate) fn bytes(&self) -> u64 {
        self.extent.lock().bytes
    }

    /// Whether the log can give back this validator's chunk of `slot`. Never so for an invalid
    /// batch, since no bytes encode to its chunks.
    pub(crate) fn can_encode(&self, slot: Slot) -> bool {
        let extent = self.extent.lock();
        let is_held = slot < extent.len && !extent.damaged.contains(&slot.0);
        drop(extent);
        is_held && self.row(slot).is_some_and(|row| row.leaf.contents.is_some())
    }

    fn row(&self, slot: Slot) -> Option<Row> {
        let row = self.rows.get(slot.0);
        if row.is_none() {
            self.rows.report_damage();
        }
        row
    }

    fn is_local(&self, location: &Location) -> bool {
        location.segment >= self.extent.lock().first_segment
    }

    fn damaged(&self, slot: Slot) -> Held {
        self.extent.lock().add_damage(slot);
        Held::Damaged
    }
}
