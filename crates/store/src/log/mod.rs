//! The whole log: the prefix that this validator has retrieved and judged, and the tree over it.
//!
//! Entries are appended to a series, which alone is synced. A table leads from each slot to its leaf
//! and frame; old segments are [thinned](thin) into the archive, and later [their rows](old_rows) and
//! their part of the [`tree`] too. A slot that turns out damaged is never served. It is listed until its entry is fetched
//! from peers, which is then appended like any other. A slot that cannot be read is listed too, until
//! a read succeeds or a second copy is appended. Slots that the archive has kept through the loss of
//! the disk are [adopted](adopt).

mod adopt;
mod append;
mod copy_ahead;
mod entry;
mod old_rows;
mod owed;
mod read;
mod row;
mod state;
mod thin;
pub(crate) mod topics;
mod tree;
mod vouched;

use std::{
    num::NonZeroUsize,
    ops::Range,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};

use lru::LruCache;
use parking_lot::Mutex;
use rangemap::RangeSet;
use tidelog_core::{Digest, Slot};

pub use self::entry::{Held, Judged, LogEntry};
pub(crate) use self::{entry::Archived, state::Closed};
use self::{
    row::{Row, Rows},
    state::{Adoption, Appender, Copying},
    tree::{Edge, Tree},
};
use crate::{
    Gap, Result, Settings,
    archive::{packs::Packs, read_back::Secured},
    disk::Files,
    format::{Location, Origin},
    index::{Index, Kind, Surroundings},
    losses::{Loss, Losses},
    writer::Writer,
};

pub(crate) const FOLDER: &str = "log";
/// Unreadable slots beyond this many runs are listed when they are met again.
const UNREADABLE_RUNS: usize = 1024;
const OLD_ROOTS: NonZeroUsize = NonZeroUsize::new(256).unwrap();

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
    /// The unclean batches whose chunks peers are to be asked for, once.
    wished: RangeSet<u64>,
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
    rows: Arc<Rows>,
    tree: Tree,
    /// The roots that peers have asked for and that need the archive, by their sizes. One is `None` until it is fetched.
    old_roots: Mutex<LruCache<Slot, Option<Digest>>>,
    extent: Mutex<Extent>,
    /// The edge over the slots that this process knows to be durable. It outlives a writer that fails.
    synced: Mutex<Option<Edge>>,
    writer: Writer<Appender>,
    /// Held throughout a thinning. If the last one had no room to delete its segment, it has that segment's
    /// number and the first slot of the next, so that it is not uploaded again.
    thinning: Mutex<Secured<(u32, Slot)>>,
    adoption: Mutex<Adoption>,
    copying: Mutex<Copying>,
    /// Whether a slot has been repaired since the gaps were last looked at.
    has_repairs: AtomicBool,
    /// How many steps have passed since the last look for overdue copies, and its length then.
    last_look: Mutex<(u32, Slot)>,
    /// Where its packs ended at the opening, once the archive has said so.
    archive_end: OnceLock<Slot>,
    /// Whether it is known that no shard keeps the batches of its bare entries.
    lacks_shards: AtomicBool,
    /// Whether a repair has had the tree rebuilt. A second time would change nothing.
    has_rebuilt_tree: AtomicBool,
}

impl WholeLog {
    fn new(files: &Files, settings: Settings, packs: Arc<Packs>, losses: Arc<Losses>) -> Self {
        let start = Origin::default();
        start.set(losses.look(|lost| lost.log_start.1.0));
        let around = Surroundings { files, settings: &settings, packs: &packs, losses: &losses };
        let rows = Arc::new(Index::new(Kind::Slots, around, start.clone()));
        Self {
            tree: Tree::new(around, rows.clone(), start.clone()),
            files: files.clone(),
            settings,
            packs,
            losses,
            rows,
            start,
            old_roots: LruCache::new(OLD_ROOTS).into(),
            extent: Mutex::default(),
            synced: Mutex::default(),
            writer: Writer::new(),
            thinning: Mutex::default(),
            adoption: Mutex::default(),
            copying: Mutex::default(),
            has_repairs: AtomicBool::default(),
            last_look: Mutex::default(),
            archive_end: OnceLock::new(),
            lacks_shards: AtomicBool::default(),
            has_rebuilt_tree: AtomicBool::default(),
        }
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

    /// The oldest run of slots that are known to need [`Self::repair`], or else that cannot be read,
    /// or else that lack the chunks which a mirror's bucket needs.
    pub fn first_damaged(&self) -> Option<Range<Slot>> {
        let damaged = self.losses.look(|lost| lost.slots.first().cloned());
        let extent = self.extent.lock();
        let run =
            damaged.or_else(|| extent.unreadable.first().or(extent.wished.first()).cloned())?;
        Some(Slot(run.start)..Slot(run.end))
    }

    /// Roughly where the slots begin that have not moved to the archive.
    pub fn thinned_below(&self) -> Slot {
        self.extent.lock().thinned_below
    }

    /// The size of the segments that count against the budget.
    pub(crate) fn bytes(&self) -> u64 {
        self.extent.lock().bytes
    }

    /// The row of `slot`, which for an old one may wait for the archive.
    fn row(&self, slot: Slot) -> Result<Option<Row>> {
        let row = self.rows.get(slot.0)?;
        if row.is_none() && slot >= self.start() {
            self.rows.local.report_damage();
        }
        Ok(row)
    }

    /// The same, if that is on the disk.
    fn local_row(&self, slot: Slot) -> Result<Option<Row>> {
        let row = self.rows.local.get(slot.0)?;
        if row.is_none() && slot >= self.indexed_from() {
            self.rows.local.report_damage();
        }
        Ok(row)
    }

    fn is_local(&self, location: &Location) -> bool {
        location.is_from(self.extent.lock().first_segment)
    }

    fn is_listed(&self, slot: Slot) -> bool {
        self.losses.look(|lost| lost.slots.contains(&slot.0))
    }

    pub(crate) fn copies_ahead(&self) -> bool {
        self.settings.me.is_mirror() && self.packs.access.is_remote()
    }

    /// Has these `slots` copied again, unless the bucket gives them back as the disk has them.
    fn doubt_copy(&self, slots: Range<u64>) {
        if self.copies_ahead() {
            self.losses.open_gap(Gap::Batch, slots);
        }
    }

    fn damaged(&self, slot: Slot) -> Held {
        self.losses.add(Loss::Slots(slot.0..slot.next().0));
        Held::Damaged
    }
}
