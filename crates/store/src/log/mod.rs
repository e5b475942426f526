//! The whole log: the prefix that this validator has retrieved and judged, and the tree over it.
//!
//! Entries are appended to a series, which alone is synced. A table leads from each slot to its leaf
//! and frame; it and the [`tree`] stay for ever, also when old segments are [thinned](thin) into the
//! archive. A slot that turns out damaged is never served. It is listed until its entry is fetched
//! from peers, which is then appended like any other. A slot that cannot be read is listed too, until
//! a read succeeds or a second copy is appended.

mod adopt;
mod append;
mod read;
mod thin;
mod topics;
mod tree;
mod verify;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{Chunk, Header, Leaf, Slot, ValidatorId};

use self::{
    adopt::Adoption,
    append::{Appender, Replay},
    tree::Tree,
};
pub(crate) use self::{
    append::{Closed, UNKNOWN_LENGTH},
    thin::Archived,
};
use crate::{
    Error, Result, Settings,
    archive::packs::Packs,
    disk::Files,
    format::{Location, Table},
    losses::{Loss, Losses},
    writer::Writer,
};

pub(crate) const FOLDER: &str = "log";
/// Unreadable slots beyond this many runs are listed when they are met again.
const UNREADABLE_RUNS: usize = 1024;

/// One judged slot. Recovery decodes only the first two fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The slot and its verdict.
    pub leaf: Leaf,
    /// Whether the batch is valid and not clean.
    pub mended: bool,
    /// The header that was ordered there.
    pub header: Header,
    /// The batch, or nothing if it is invalid.
    pub bytes: Bytes,
    /// The k chunks by which an unclean batch was judged. They prove the verdict to a reader (rule O7),
    /// and stand in for this validator's own chunk (rule S3).
    pub chunks: Vec<(ValidatorId, Chunk)>,
    /// The batch's [outline](tidelog_core::TopicIndex::outline). It is written behind the entry, for
    /// [`WholeLog::topic`] alone: an entry that is read back has none, and it does not move to the archive.
    #[serde(skip)]
    pub outline: Bytes,
}

/// How a slot was judged (rule F6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Judged {
    /// Its bytes code to its header's root, and so give every chunk back.
    Clean,
    /// It is valid, but its bytes code to another root.
    Mended,
    /// It has no bytes.
    Invalid,
}

impl Judged {
    fn of(leaf: &Leaf, mended: bool) -> Self {
        match leaf.contents {
            None => Self::Invalid,
            Some(_) if mended => Self::Mended,
            Some(_) => Self::Clean,
        }
    }
}

/// What the whole log has of a slot.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub enum Held {
    /// Everything.
    Whole(LogEntry),
    /// The leaf. The batch must be rebuilt from peers, since the archive has only this validator's
    /// share of it or does not answer.
    Thinned(Leaf),
    /// Nothing that can be trusted, until [`WholeLog::repair`] is given the entry.
    Damaged,
}

#[derive(Serialize, Deserialize)]
struct Row {
    leaf: Leaf,
    mended: bool,
    location: Location,
    /// Whether the frame is a repair, and so lies out of slot order.
    repaired: bool,
}

impl Row {
    /// The row of a slot that only the archive has. No frame has a size of zero.
    fn archived(slot: &Archived) -> Self {
        let location = Location { segment: 0, offset: 0, size: 0 };
        Self { leaf: slot.leaf(), mended: slot.is_mended(), location, repaired: false }
    }
}

type Rows = Table<Row, 129>;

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
    archived_bytes: u64,
    /// The slots whose frames could not be read. A copy would not help an unreadable row.
    unreadable: RangeSet<u64>,
}

/// Adds `slot` to a list of slots to repair, unless that would make the list too long.
fn list(runs: &mut RangeSet<u64>, slot: Slot) {
    if runs.len() < UNREADABLE_RUNS || runs.contains(&slot.minus(1).0) {
        runs.insert(slot.0..slot.next().0);
    }
}

/// The retrieved prefix of the log. Readers wait for no write and no sync.
pub struct WholeLog {
    files: Files,
    settings: Settings,
    losses: Arc<Losses>,
    packs: Arc<Packs>,
    rows: Rows,
    tree: Tree,
    extent: Mutex<Extent>,
    writer: Writer<Appender>,
    /// Held throughout a thinning.
    thinning: Mutex<()>,
    adoption: Mutex<Adoption>,
}

impl WholeLog {
    /// It holds nothing until it is [opened](Self::open) or [rebuilt](Self::rebuild).
    pub(crate) fn new(
        files: &Files,
        settings: Settings,
        losses: Arc<Losses>,
        packs: Arc<Packs>,
    ) -> Self {
        Self {
            files: files.clone(),
            settings,
            losses,
            packs,
            rows: rows(files),
            tree: Tree::new(files),
            extent: Mutex::default(),
            writer: Writer::new(),
            thinning: Mutex::default(),
            adoption: Mutex::default(),
        }
    }

    pub(crate) fn open(&self) -> Result<()> {
        self.write(|_| Ok(()))?;
        let len = self.len();
        self.losses.strike(|lost| {
            if lost.log_end <= len {
                lost.log_end = Slot(0);
            }
        });
        Ok(())
    }

    /// Writes the index, the tree and the manifest anew from the segments and the archive.
    pub(crate) fn rebuild(&self) -> Result<()> {
        Appender::recover(self, Replay::Everything)?;
        (0..self.len().0).try_for_each(|slot| self.scrub(Slot(slot)).map(drop))?;
        self.rows.sync()?;
        self.tree.sync()?;
        // A slot may have been listed only because no row led to it.
        for slot in self.losses.look(|lost| lost.slots.clone()).iter().cloned().flatten() {
            if matches!(self.read(Slot(slot))?, Some(Held::Whole(_) | Held::Thinned(_))) {
                self.losses.strike(|lost| lost.slots.remove(slot..slot + 1));
            }
        }
        Ok(())
    }

    fn write<T>(&self, work: impl FnOnce(&mut Appender) -> Result<T>) -> Result<T> {
        self.writer.with(|| Appender::recover(self, Replay::Needed), work)
    }

    /// How many slots are durable. It falls only if a slot is lost along with its hash.
    pub fn len(&self) -> Slot {
        self.extent.lock().len
    }

    /// Whether the log is within its budget. If not, retrieval should wait for maintenance.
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
        for LogEntry { leaf, .. } in entries {
            if leaf.slot >= self.len()
                || self.tree.leaf_hash(leaf.slot)?.is_some_and(|hash| hash != leaf.hash())
            {
                return Err(Error::Misplaced(leaf.slot));
            }
        }
        self.write(|appender| {
            entries.iter().try_for_each(|entry| appender.push(self, entry))?;
            appender.publish(self)
        })
    }

    /// The oldest runs of slots that are known to need [`Self::repair`], and then of those that cannot be
    /// read. There are at `most` so many.
    pub fn damaged_runs(&self, most: usize) -> Vec<Range<Slot>> {
        let slots = |run: &Range<u64>| Slot(run.start)..Slot(run.end);
        let mut runs =
            self.losses.look(|lost| Vec::from_iter(lost.slots.iter().take(most).map(slots)));
        runs.extend(self.extent.lock().unreadable.iter().take(most - runs.len()).map(slots));
        runs
    }

    /// The slots below this are all here, as far as is known. So no chunk of them is needed besides.
    pub(crate) fn kept_below(&self) -> Slot {
        let extent = self.extent.lock();
        let (len, unreadable) = (extent.len, extent.unreadable.first().map(|run| run.start));
        drop(extent);
        let lost = self.losses.look(|lost| lost.slots.first().map(|run| run.start));
        lost.into_iter().chain(unreadable).map(Slot).fold(len, Slot::min)
    }

    /// Does `work` while the log cannot be cut back.
    pub(crate) fn while_steady(&self, work: impl FnOnce()) -> Result<()> {
        self.write(|_| {
            work();
            Ok(())
        })
    }

    /// The first of the [`Self::damaged_runs`].
    pub fn first_damaged(&self) -> Option<Range<Slot>> {
        self.damaged_runs(1).pop()
    }

    /// Whether `slot` is known to be damaged, or reading it now shows damage or fails.
    pub fn needs_repair(&self, slot: Slot) -> bool {
        self.is_lost(slot) || matches!(self.read(slot), Ok(Some(Held::Damaged)) | Err(_))
    }

    /// Roughly where the slots begin that have not moved to the archive.
    pub fn thinned_below(&self) -> Slot {
        self.extent.lock().thinned_below
    }

    /// The size of the segments that count against the budget.
    pub(crate) fn bytes(&self) -> u64 {
        self.extent.lock().bytes
    }

    /// The size of the slots that have moved to the archive.
    pub(crate) fn archived_bytes(&self) -> u64 {
        self.extent.lock().archived_bytes
    }

    fn row(&self, slot: Slot) -> Result<Option<Row>> {
        let row = self.rows.get(slot.0)?;
        if row.is_none() {
            self.rows.report_damage();
        }
        Ok(row)
    }

    fn is_local(&self, location: &Location) -> bool {
        location.size > 0 && location.segment >= self.extent.lock().first_segment
    }

    fn is_lost(&self, slot: Slot) -> bool {
        self.losses.look(|lost| lost.slots.contains(&slot.0))
    }

    /// Lists `slot` for repair. The caller saves the list.
    fn lose(&self, slot: Slot) {
        self.losses.add(Loss::Slots(slot.0..slot.next().0));
    }

    /// What a reader makes of a slot that it has found damaged.
    fn damaged(&self, slot: Slot) -> Held {
        self.lose(slot);
        self.losses.save().ok();
        Held::Damaged
    }
}
