//! The whole log: the prefix that this validator has retrieved and judged, and the tree over it.
//!
//! Entries are appended to a series, which alone is synced. A table leads from each slot to its leaf
//! and frame; it and the [`tree`] stay for ever, also when old segments are [thinned](thin) into the
//! archive. A slot that turns out damaged is never served. It is listed until its entry is fetched
//! from peers, which is then appended like any other. A slot that cannot be read is listed too, until
//! a read succeeds or a second copy is appended. Slots that the archive has kept through the loss of
//! the disk are [adopted](adopt).

mod adopt;
mod append;
mod read;
mod survey;
mod thin;
mod topics;
mod tree;
mod vouched;

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{
    BlockNumber, Body, Chunk, Contents, Header, Leaf, Peer, Recoding, Sizes, Slot, ValidatorId,
    check,
};

use self::{
    adopt::Adoption,
    append::{Appender, Replay},
    tree::{Edge, Tree},
};
pub(crate) use self::{append::Closed, thin::Archived};
use crate::{
    Error, Result, Settings,
    archive::packs::Packs,
    disk::Files,
    format::{Location, Origin, Table},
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
    /// This validator's chunk of the batch coded afresh, if it is mended (rule S3).
    pub recoding: Option<Box<Recoding>>,
    /// The header that was ordered there.
    pub header: Header,
    /// The batch, or nothing if it is invalid.
    pub bytes: Bytes,
    /// The k chunks by which an unclean batch was judged, if it was judged by chunks. They prove the
    /// verdict to a reader (rule O7), and are dropped when the slot moves to the archive.
    pub chunks: Vec<(ValidatorId, Chunk)>,
    /// The batch's encoded [outline](tidelog_core::TopicOutline), if it has one. That is written behind
    /// the entry for [`WholeLog::topic`], and is neither read back with it nor archived.
    #[serde(skip)]
    pub outline: Bytes,
}

impl LogEntry {
    /// Whether the bytes give the leaf, and whatever chunks are kept with them say the same.
    pub(crate) fn is_sound(&self, me: Peer, sizes: &Sizes) -> bool {
        let Self { leaf, recoding, header, bytes, chunks, .. } = self.clone();
        let code = sizes.at(leaf.slot);
        let root = recoding.as_ref().map_or(header.root, |recoding| recoding.root);
        let batch = leaf.contents.and_then(|_| check(code, &Header { root, ..header }, bytes).ok());
        leaf.contents == batch.as_ref().map(|batch| Contents::of(batch, leaf.kind, leaf.time))
            && recoding.is_none_or(|it| it.verify(code, &header, me.chunk_under(code)).is_some())
            && (chunks.is_empty()
                || Body::Chunks(chunks).judge(code, leaf.slot, &header) == Ok(batch))
    }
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
    /// chunk of it or does not answer.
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
    /// Whether the slot gets a [tag](vouched) when it is thinned. In the rows of releases that had no
    /// tags this is padding, which reads as `false`.
    is_tagged: bool,
}

impl Row {
    /// The row of a slot that only the archive has. It names the first segment that was deleted.
    fn archived(slot: &Archived) -> Self {
        let location = Location { segment: 0, offset: 0, size: 0 };
        let mended = slot.recoding().is_some();
        Self { leaf: slot.leaf(), mended, location, repaired: false, is_tagged: true }
    }
}

/// Wide enough for any slot below 2⁴² in any segment below 2²⁸, with its minute, since a batch has fewer than 2²¹ indices
/// and a frame fewer than 2²⁸ bytes. A thousand slots a second stay below that for 139 years.
type Rows = Table<Row, 129>;

fn rows(files: &Files, origin: Origin) -> Rows {
    Table::from_origin(files, "log/index", origin)
}

/// What readers may rely on.
#[derive(Default)]
struct Extent {
    len: Slot,
    /// It may have been this long, unless its index ends in junk. Each start finds this out anew.
    doubtful_end: Slot,
    /// The segments below are in the archive.
    first_segment: u32,
    /// The segments below are written no more.
    last_segment: u32,
    thinned_below: Slot,
    bytes: u64,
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
    packs: Arc<Packs>,
    losses: Arc<Losses>,
    /// Its first slot.
    start: Origin,
    rows: Rows,
    tree: Tree,
    extent: Mutex<Extent>,
    /// The edge over the slots that this process knows to be durable. It outlives a writer that fails.
    synced: Mutex<Option<Edge>>,
    writer: Writer<Appender>,
    /// Held throughout a thinning. If the last one had no room to delete its segment, it has that segment's
    /// number and the first slot of the next, so that it is not uploaded again.
    thinning: Mutex<Option<(u32, Slot)>>,
    adoption: Mutex<Adoption>,
    /// Where its packs ended at the opening, once the archive has said so.
    archive_end: OnceLock<Slot>,
}

impl WholeLog {
    pub(crate) fn open(
        files: &Files,
        settings: Settings,
        packs: Arc<Packs>,
        losses: Arc<Losses>,
    ) -> Result<Self> {
        let log = Self::new(files, settings, packs, losses);
        log.write(|_| Ok(()))?;
        Ok(log)
    }

    /// Writes the index, the tree and the manifest anew from the segments and the archive.
    pub(crate) fn rebuild(
        files: &Files,
        settings: Settings,
        packs: Arc<Packs>,
        losses: Arc<Losses>,
    ) -> Result<()> {
        let log = Self::new(files, settings, packs, losses);
        Appender::recover(&log, Replay::Everything)?;
        (0..log.len().0).try_for_each(|slot| log.scrub(Slot(slot)).map(drop))?;
        log.rows.sync()?;
        log.tree.sync()
    }

    fn new(files: &Files, settings: Settings, packs: Arc<Packs>, losses: Arc<Losses>) -> Self {
        let start = Origin::default();
        start.set(losses.look(|lost| lost.log_start.1.0));
        Self {
            files: files.clone(),
            settings,
            packs,
            losses,
            rows: rows(files, start.clone()),
            tree: Tree::new(files, start.clone()),
            start,
            extent: Mutex::default(),
            synced: Mutex::default(),
            writer: Writer::new(),
            thinning: Mutex::default(),
            adoption: Mutex::default(),
            archive_end: OnceLock::new(),
        }
    }

    fn write<T>(&self, work: impl FnOnce(&mut Appender) -> Result<T>) -> Result<T> {
        self.writer.with(|| Appender::recover(self, Replay::Needed), work)
    }

    /// Has the log, which must be empty, begin with slot `start`, and miss nothing before `block`.
    pub(crate) fn begin_at(&self, block: BlockNumber, start: Slot) -> Result<()> {
        self.writer.reset(|| {
            self.losses.strike(|lost| {
                lost.log_start = (block, start);
                lost.blocks.remove(0..block.0);
            });
            self.losses.save()?;
            self.start.set(start.0);
            *self.synced.lock() = None;
            Appender::recover(self, Replay::Needed)
        })
    }

    /// Its first slot. Only a mirror's is ever above zero (rule U3).
    pub fn start(&self) -> Slot {
        Slot(self.start.get())
    }

    fn has(&self, slot: Slot) -> bool {
        (self.start()..self.len()).contains(&slot)
    }

    /// Where the durable slots end. It falls only if a slot is lost along with its hash.
    pub fn len(&self) -> Slot {
        self.extent.lock().len
    }

    pub(crate) fn doubtful_end(&self) -> Slot {
        self.extent.lock().doubtful_end
    }

    /// Whether the log is within its budget. If not, retrieval should wait for maintenance.
    pub fn has_room(&self) -> bool {
        self.settings.log_budget.is_none_or(|budget| self.bytes() < budget)
    }

    /// By how many bytes it is over its budget.
    pub fn overshoot(&self) -> u64 {
        self.settings.log_budget.map_or(0, |budget| self.bytes().saturating_sub(budget))
    }

    /// Makes the next slots durable, and then the new length in the list of losses. Those that are
    /// there already are passed over, so the same call can be repeated after an error.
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
            if !self.has(leaf.slot)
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

    /// The oldest run of slots that are known to need [`Self::repair`], or else that cannot be read.
    pub fn first_damaged(&self) -> Option<Range<Slot>> {
        let damaged = self.losses.look(|lost| lost.slots.first().cloned());
        let run = damaged.or_else(|| self.extent.lock().unreadable.first().cloned())?;
        Some(Slot(run.start)..Slot(run.end))
    }

    /// Whether `slot` is known to be damaged, or reading it now shows damage or fails.
    pub fn needs_repair(&self, slot: Slot) -> bool {
        self.is_listed(slot) || matches!(self.read(slot), Ok(Some(Held::Damaged)) | Err(_))
    }

    /// Roughly where the slots begin that have not moved to the archive.
    pub fn thinned_below(&self) -> Slot {
        self.extent.lock().thinned_below
    }

    /// The size of the segments that count against the budget.
    pub(crate) fn bytes(&self) -> u64 {
        self.extent.lock().bytes
    }

    fn row(&self, slot: Slot) -> Result<Option<Row>> {
        let row = self.rows.get(slot.0)?;
        if row.is_none() && slot >= self.start() {
            self.rows.report_damage();
        }
        Ok(row)
    }

    fn is_local(&self, location: &Location) -> bool {
        location.segment >= self.extent.lock().first_segment
    }

    fn is_listed(&self, slot: Slot) -> bool {
        self.losses.look(|lost| lost.slots.contains(&slot.0))
    }

    fn damaged(&self, slot: Slot) -> Held {
        self.losses.add(Loss::Slots(slot.0..slot.next().0));
        Held::Damaged
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{
        Account, Digest, ExactTime, Minute, Payers, SlotKind, SlotTime, Timestamp, codec,
    };

    use super::*;

    #[test]
    fn the_widest_row_fits_its_table() {
        let contents =
            Some(Contents { count: (1 << 21) - 1, root: Digest::ZERO, topics: Digest::ZERO });
        let (slot, kind) =
            (Slot((1 << 42) - 1), SlotKind::Counted(Account(Payers::MAX_ACCOUNTS - 1)));
        let location = Location { segment: (1 << 28) - 1, offset: u32::MAX, size: (1 << 28) - 1 };
        let exact = ExactTime { time: Timestamp::LAST, checked: true };
        for time in [SlotTime::Minute(Minute::LAST), SlotTime::Exact(exact)] {
            let leaf = Leaf { slot, header: Digest::ZERO, contents, kind, time };
            let row = Row { leaf, mended: true, location, repaired: true, is_tagged: true };
            assert_eq!(codec::encode(&row).len(), 129);
        }
    }
}
