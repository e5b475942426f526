//! Verifying a stopped validator's data and archive, without changing either.
//!
//! It opens the store on a scratch copy and reads everything by the ways that a validator would, so
//! the two cannot disagree on what is damage. Beyond checksums it checks meaning: that blocks chain,
//! that batches pass `check` (a mended one under its new root), that chunks fit their roots, and that
//! the tree is that of the leaves.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    io,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Serialize, de::DeserializeOwned};
use tidelog_core::{BlockNumber, FullBlock, Slot};

use crate::{
    Archive, Disk, Error, Found, Gap, Held, Opening, Result, Settings, Store,
    archive::name::{PackPath, Section},
    blocks,
    bookmark::{self, BookmarkFile},
    chunks::{self, Stored},
    disk::{Files, ScratchDisk},
    format::{Location, Manifest, Segment, segment_path, without_flaws},
    log,
    losses::{Loss, Lost},
    openings, safety,
};

/// How many failed reads are named.
const NAMED_ERRORS: usize = 100;
/// So many unreadable packs in a row end the check, since each read may hang for as long as the archive lets it.
const FAILED_PACKS_IN_A_ROW: u32 = 5;

/// What [`fsck`] found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Inspection {
    /// Whether the safety records are there. If not, the validator will start by recovering.
    /// A mirror needs none.
    pub records_intact: bool,
    /// Those records, which only the protocol can read.
    #[serde(skip)]
    pub records: Vec<Bytes>,
    /// The last block whose shares have been put among the [lost ones](Self::lost_shares) after a loss of chunks.
    #[serde(skip)]
    pub owed_up_to: BlockNumber,
    /// Whether any earlier chunk may be lost too. The caller sets it from the two fields above.
    pub has_unlisted_loss: bool,
    /// The number of the newest block.
    pub newest_block: BlockNumber,
    /// The epoch of that block.
    #[serde(skip)]
    pub epoch: u64,
    /// The blocks that are not held, before it or among those that the journal knows. Damage leaves such gaps, and so does a fast-forward
    /// that is not yet backfilled.
    pub missing_blocks: Vec<Range<BlockNumber>>,
    /// How many chunks the chunk store holds.
    pub chunks: u64,
    /// The length of the whole log.
    pub slots: Slot,
    /// The first of those that it keeps. Only a mirror's is ever above zero.
    pub first_slot: Slot,
    /// How many of those are held as a chunk only.
    pub thinned_slots: u64,
    /// How many objects the archive holds.
    pub packs: u64,
    /// The slots that must be fetched from peers again.
    pub damaged_slots: Vec<Range<Slot>>,
    /// The slots that a mirror's bucket lacks, or has without the chunks that prove them.
    pub uncopied_slots: Vec<Range<Slot>>,
    /// The slots for whose blocks that bucket has no acks, or too few attestations.
    pub unproven_slots: Vec<Range<Slot>>,
    /// The epochs whose handovers it lacks.
    pub missing_handovers: Vec<u64>,
    /// Whether any of those gaps was not on the mirror's own list.
    #[serde(skip)]
    pub has_unlisted_gap: bool,
    /// The slots whose spilled chunks the archive may have lost, and that are still owed.
    pub lost_shares: Vec<Range<Slot>>,
    /// Files that are gone, or do not hold what was written to them.
    pub damaged_files: Vec<String>,
    /// Damaged files whose slots or blocks are all held elsewhere, as they are after a repair.
    pub repaired_files: Vec<String>,
    /// Damaged files that have lost nothing, since only their framing is hit. A rebuild mends them.
    pub flawed_files: Vec<String>,
    /// The reads that failed, up to 100. What they were after is unchecked, and may be intact.
    pub read_errors: Vec<String>,
}

impl Inspection {
    /// Whether anything is known to be missing or damaged. A torn tail is neither.
    pub fn has_losses(&self) -> bool {
        !(self.records_intact
            && !self.has_unlisted_loss
            && self.missing_blocks.is_empty()
            && self.damaged_slots.is_empty()
            && self.uncopied_slots.is_empty()
            && self.unproven_slots.is_empty()
            && self.missing_handovers.is_empty()
            && self.lost_shares.is_empty()
            && self.damaged_files.is_empty())
    }

    /// Whether all that is wrong is damage to segments of chunks or of own batches. That stays on the
    /// disk after the validator has made up for it, so it does not show that anything is lacking now.
    pub fn may_be_restored(&self) -> bool {
        let is_segment = |path: &String| path.starts_with("chunks/0") || path.starts_with("own/0");
        let rest = Self { damaged_files: Vec::new(), ..self.clone() };
        self.has_losses() && !rest.has_losses() && self.damaged_files.iter().all(is_segment)
    }

    /// Whether a start would have to search for what is wrong. It knows the gaps that it has listed.
    pub fn needs_search(&self) -> bool {
        let (uncopied_slots, unproven_slots, missing_handovers) = Default::default();
        let rest = Self { uncopied_slots, unproven_slots, missing_handovers, ..self.clone() };
        self.has_unlisted_gap || !rest.is_clean()
    }

    /// Whether everything was read, and is as it should be.
    pub fn is_clean(&self) -> bool {
        !self.has_losses() && self.flawed_files.is_empty() && self.read_errors.is_empty()
    }
}

/// Reads every byte that a validator keeps. `progress` hears how many slots of how many are done.
/// It fails if it cannot read what a start needs, if the archive is down, or if five packs in a row cannot be read.
pub fn fsck(
    disk: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    opening: impl Into<Opening>,
    progress: impl FnMut(Slot, Slot),
) -> Result<Inspection> {
    inspect(disk, archive, opening.into(), progress).map(|(inspection, _)| inspection)
}

/// [`fsck`], and the list of losses as it would be if the validator had read all that itself.
pub(crate) fn inspect(
    disk: Arc<dyn Disk>,
    archive: Arc<dyn Archive>,
    opening @ Opening { settings, .. }: Opening,
    mut progress: impl FnMut(Slot, Slot),
) -> Result<(Inspection, Lost)> {
    let scratch = Arc::new(ScratchDisk::over(disk.clone()));
    // The note is this very check's, and says nothing about the folder.
    crate::withdraw_fsck_note(scratch.clone())?;
    let mirrors = opening.cluster.as_ref().map(|it| it.present_mirrors());
    let has_shards = mirrors.and_then(|it| Some(!it.of_node(settings.node)?.shards.is_empty()));
    let (store, found) = Store::open(scratch, archive.clone(), opening)?;
    // An earlier release has not noted that.
    if let Some(has_shards) = has_shards
        && store.log().copies_ahead()
        && store.losses.look(|lost| lost.gaps.has_shards.is_none())
    {
        store.log().set_has_shards(has_shards);
    }
    let listed = store.losses.look(|lost| lost.gaps.clone());
    let inspector = Inspector { store: &store, settings, read_errors: RefCell::default() };
    let mut report = Inspection {
        records_intact: settings.me.is_mirror() || matches!(found, Found::Intact(_)),
        packs: inspector.packs()?,
        chunks: inspector.chunks()?,
        first_slot: store.log().start(),
        slots: store.log().len(),
        ..Inspection::default()
    };
    inspector.segments::<()>(safety::OWN_FOLDER)?;
    inspector.segments::<blocks::Numbers>(blocks::FOLDER)?;
    inspector.segments::<log::Closed>(log::FOLDER)?;
    inspector.blocks(&mut report)?;
    inspector.try_read(store.payers_pin())?;
    inspector.try_read(store.witnesses())?;
    inspector.spilled()?;
    inspector.proofs()?;
    let files = Files::new(disk);
    if inspector.try_read(BookmarkFile::is_damaged(&files))? == Some(true) {
        store.files.report_damage(bookmark::PATH);
    }
    let unmended = inspector.try_read(openings::damaged(&files))?.unwrap_or_default();
    inspector.try_read(store.log().verify_tree())?;
    store
        .accused()
        .into_iter()
        .try_for_each(|lane| inspector.try_read(store.evidence(lane)).map(drop))?;

    let mut damaged = RangeSet::new();
    for slot in (store.log().start().0..report.slots.0).map(Slot) {
        match inspector.try_read(inspector.slot(slot))? {
            None | Some(Some(Held::Whole(_))) => {}
            Some(Some(Held::Thinned(_))) => report.thinned_slots += 1,
            Some(Some(Held::Damaged) | None) => damaged.insert(slot..slot.next()),
        }
        inspector.try_read(store.log().check_copy(slot))?;
        progress(slot.next(), report.slots);
    }
    damaged.iter().for_each(|run| store.losses.add(Loss::Slots(run.start.0..run.end.0)));
    let lost = store.losses.look(Lost::clone);
    if report.slots < lost.log_end {
        damaged.insert(report.slots..lost.log_end);
    }
    if let Found::Intact(records) = found {
        (report.records, report.owed_up_to) = (records.into_values().collect(), lost.restoration.0);
    }
    report.damaged_slots = damaged.into_iter().collect();
    if store.log().copies_ahead() {
        report.uncopied_slots = lost.gaps.slots(&[Gap::Batch]);
        report.unproven_slots = lost.gaps.slots(&[Gap::Acks, Gap::Attestations]);
        report.missing_handovers = lost.gaps[Gap::Handover].iter().cloned().flatten().collect();
        report.has_unlisted_gap = lost.gaps.exceeds(&listed);
    }
    report.lost_shares = lost.shares.iter().map(|run| Slot(run.start)..Slot(run.end)).collect();
    report.read_errors = inspector.read_errors.take().into_iter().collect();
    let is_repaired = |path: &String| {
        let (has_slots, has_blocks) =
            (report.damaged_slots.is_empty(), report.missing_blocks.is_empty());
        // No object is ever deleted, so a damaged pack counts only while its section lacks something.
        match path.strip_prefix("archive/").and_then(PackPath::parse).map(|it| it.section) {
            Some(Section::Log) => has_slots && report.uncopied_slots.is_empty(),
            Some(Section::Spilled) => report.lost_shares.is_empty(),
            Some(Section::Blocks) => has_blocks,
            Some(Section::Index) => has_slots && has_blocks,
            Some(Section::Proofs | Section::Unattested) => lost.gaps[Gap::Acks].is_empty(),
            Some(Section::Handovers) => report.missing_handovers.is_empty(),
            None => {
                path.starts_with("log/0") && has_slots || path.starts_with("blocks/0") && has_blocks
            }
        }
    };
    let damaged = BTreeSet::from_iter(store.files.damaged().into_iter().chain(unmended.clone()));
    (report.repaired_files, report.damaged_files) =
        damaged.into_iter().partition(|path| is_repaired(path) && !unmended.contains(path));
    let is_flawed = |path: &mut String| mended(&files, &*archive, path).is_some();
    report.flawed_files = report.repaired_files.extract_if(.., is_flawed).collect();
    Ok((report, lost))
}

/// What a [flawed](Inspection::flawed_files) file or pack should hold.
pub(crate) fn mended(files: &Files, archive: &dyn Archive, path: &str) -> Option<Bytes> {
    match path.strip_prefix("archive/") {
        Some(name) => without_flaws(name, &archive.get(name).ok()??),
        None => without_flaws(path, &files.read_whole(path).ok()??),
    }
}

struct Inspector<'a> {
    store: &'a Store,
    settings: Settings,
    read_errors: RefCell<BTreeSet<String>>,
}

impl Inspector<'_> {
    /// Notes a read that has failed, so that one bad file or pack does not hide the state of the rest.
    fn try_read<T>(&self, outcome: Result<T>) -> Result<Option<T>> {
        let error = match outcome {
            Err(error @ Error::Disk { .. }) => error,
            Err(error @ Error::Archive { .. }) if self.store.packs.access.probe_reads() => error,
            outcome => return outcome.map(Some),
        };
        let mut errors = self.read_errors.borrow_mut();
        if errors.len() < NAMED_ERRORS {
            errors.insert(error.to_string());
        }
        Ok(None)
    }

    /// Reads every pack, and says how many there are.
    fn packs(&self) -> Result<u64> {
        let in_a_row = Cell::new(0);
        self.store.packs.verify(|read| {
            in_a_row.set(if read.is_ok() { 0 } else { in_a_row.get() + 1 });
            match read {
                Err(Error::Archive { action, name, cause }) if in_a_row.get() >= FAILED_PACKS_IN_A_ROW => {
                    let cause = io::Error::other(format!(
                        "{cause}; that makes {FAILED_PACKS_IN_A_ROW} packs in a row, so the check ends unfinished"
                    ));
                    Err(Error::Archive { action, name, cause })
                }
                read => self.try_read(read).map(drop),
            }
        })
    }

    /// Checks every checksum of a series, also of frames that nothing refers to any more.
    fn segments<S: Default + Serialize + DeserializeOwned>(&self, folder: &str) -> Result<()> {
        let (manifest, _) = Manifest::<S>::read(&self.store.files, folder)?;
        (manifest.first..=manifest.last).try_for_each(|segment| {
            self.try_read(Segment::scan(&self.store.files, &segment_path(folder, segment)))
                .map(drop)
        })
    }

    fn chunks(&self) -> Result<u64> {
        let files = &self.store.files;
        let (manifest, _) = Manifest::<chunks::Progress>::read(files, chunks::FOLDER)?;
        let mut count = 0;
        for segment in manifest.first..=manifest.last {
            for (location, stored) in Location::scan::<Stored>(files, chunks::FOLDER, segment)? {
                match self.store.chunks.is_own(&stored) {
                    true => count += 1,
                    false => {
                        location.report_damage(files, chunks::FOLDER);
                        self.store.losses.add(Loss::Chunks(segment_path(chunks::FOLDER, segment)));
                    }
                }
            }
        }
        Ok(count)
    }

    /// Reads every pack of chunks that the archive must hold, which lists what they have lost.
    fn spilled(&self) -> Result<()> {
        while self.try_read(self.store.packs.catalogue.walk_on())? == Some(true) {}
        while self.try_read(self.store.review_owed_shares())? == Some(true) {}
        self.check(Section::Spilled, 0..u64::MAX)
    }

    /// Reads all proofs and handovers that a mirror's bucket owes, which lists its gaps.
    fn proofs(&self) -> Result<()> {
        [Section::Proofs, Section::Handovers].into_iter().try_for_each(|section| {
            self.check(section, self.store.holdings().owed(section, 0..u64::MAX)?)
        })
    }

    fn check(&self, section: Section, mut left: Range<u64>) -> Result<()> {
        while !left.is_empty() {
            self.try_read(self.store.holdings().check(section, &mut left))?;
        }
        Ok(())
    }

    fn blocks(&self, report: &mut Inspection) -> Result<()> {
        let blocks = self.store.blocks();
        // The last block that is not lost, with its hash if it could be read.
        let (mut last, mut hash) =
            (BlockNumber(0), Some(FullBlock::genesis(self.settings.thresholds).block.hash()));
        while let Some(number) = blocks.number_after(last) {
            let full = match self.try_read(blocks.get(number))? {
                Some(None) => continue,
                read => read.flatten(),
            };
            if number != last.next() {
                let missing = last.next().max(self.store.losses.look(|it| it.log_start.0))..number;
                let is_missed = !missing.is_empty() && !self.store.awaits_log_start();
                report.missing_blocks.extend(is_missed.then_some(missing));
                hash = None;
            }
            let fits = |full: &FullBlock| {
                full.is_consistent() && hash.is_none_or(|hash| full.block.parent == hash)
            };
            if !full.as_deref().is_none_or(fits) {
                self.store.files.report_damage(blocks::FOLDER);
            }
            report.epoch = full.as_ref().map_or(report.epoch, |full| full.epoch());
            (last, hash) = (number, full.map(|full| full.block.hash()));
        }
        report.newest_block = last;
        let committed = self.store.safety.newest_block();
        report.missing_blocks.extend((last < committed).then(|| last.next()..committed.next()));
        Ok(())
    }

    /// What is held of a slot, if it is what its leaf and its block say.
    fn slot(&self, slot: Slot) -> Result<Option<Held>> {
        let held = self.store.log().read(slot)?;
        let (leaf, header, is_sound) = match held.clone() {
            Some(Held::Whole(entry)) => {
                (entry.leaf, entry.header, entry.is_sound(self.settings.me, &self.store.sizes()))
            }
            Some(Held::Thinned(_)) if !self.store.log().needs_archive(slot) => {
                // Only a coordinator has a leaf alone on its disk, and its frame has a checksum.
                return Ok(held);
            }
            Some(Held::Thinned(_)) => match self.store.log().archived_copy(slot)? {
                Some(it) => {
                    (it.leaf(), *it.header(), it.is_sound(self.settings.me, &self.store.sizes()))
                }
                None => return Ok(None),
            },
            _ => return Ok(None),
        };
        let block = self.store.blocks().containing(slot)?;
        let is_in_place = self.store.log().leaf(slot)? == Some(leaf)
            && leaf.header == header.digest()
            && block.is_none_or(|full| full.header(slot) == Some(&header));
        Ok(held.filter(|_| is_sound && is_in_place))
    }
}
