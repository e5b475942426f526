//! The stores of one validator, together.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Chunk, Digest, Header, Slot, Thresholds, ValidatorId};

use crate::{
    Archive, Blocks, Commit, Disk, Error, Found, Health, Held, Judged, LogEntry, OwnBatch, Result,
    Settings, Share, WholeLog,
    archive::packs::Packs,
    chunks::Chunks,
    disk::Files,
    format::note,
    log::UNKNOWN_LENGTH,
    losses::{Loss, Losses},
    safety::Safety,
    scrub::Scrub,
};

const EVIDENCE_FOLDER: &str = "evidence";

/// Everything that a validator keeps. All methods block, and any thread may call them.
pub struct Store {
    pub(crate) files: Files,
    settings: Settings,
    safety: Safety,
    pub(crate) losses: Arc<Losses>,
    pub(crate) chunks: Chunks,
    blocks: Blocks,
    log: WholeLog,
    pub(crate) packs: Arc<Packs>,
    scrub: Mutex<Scrub>,
    /// How far ordering says that the last loss of chunks reaches.
    restore_to: Mutex<Slot>,
    /// The validators against whom evidence is kept. The lock is held while such a file is written.
    accused: Mutex<BTreeSet<ValidatorId>>,
}

/// The two kinds of maintenance. Each wants a thread of its own, so that waiting for a slow
/// archive does not hold up deleting chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maintenance {
    /// Keeps the chunk store within its budget, and the list of lost shares up to date.
    Chunks,
    /// Keeps the whole log within its budget, and the archive free of chunks that the log has. It also
    /// reads all the stores, slowly, to find damage, and looks in the archive for what is lost.
    Archive,
}

impl Store {
    /// Writes the genesis record of a validator that has never signed anything, by which its first
    /// start differs from one on an empty disk. Never call it to replace a lost disk.
    pub fn create(disk: Arc<dyn Disk>, settings: &Settings) -> Result<()> {
        Safety::create(&Files::new(disk), settings)
    }

    /// Opens the stores, whatever state they are in. That takes time in proportion to the chunk
    /// budget and not to the length of the log, and never waits for the archive. After an
    /// [`Error::Disk`] nothing is lost, and it can be tried again.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        settings: Settings,
    ) -> Result<(Self, Found)> {
        let files = Files::new(disk);
        settings.owner().claim(&files)?;
        let losses = Arc::new(Losses::open(&files)?);
        let packs = Arc::new(Packs::new(archive, &files, settings.owner()));
        let names = files.list(EVIDENCE_FOLDER)?;
        let accused = names.iter().filter_map(|name| name.parse().ok().map(ValidatorId)).collect();
        let store = Self {
            safety: Safety::new(&files, settings),
            chunks: Chunks::new(&files, &settings, losses.clone(), packs.clone())?,
            blocks: Blocks::new(&files, &settings, losses.clone()),
            log: WholeLog::new(&files, settings, losses.clone(), packs.clone()),
            losses,
            files,
            settings,
            packs,
            scrub: Mutex::new(Scrub::new()),
            restore_to: Mutex::default(),
            accused: Mutex::new(accused),
        };
        store.log.open()?;
        let found = store.reopen()?;
        store.bound_lost_log()?;
        Ok((store, found))
    }

    /// At a start, a log that is shorter than the journal says has lost its end. It may have grown
    /// after the last commit, but only as far as the blocks go.
    fn bound_lost_log(&self) -> Result<()> {
        let (committed, listed) = (self.safety.log_length(), self.losses.look(|it| it.log_end));
        if listed == UNKNOWN_LENGTH || self.log.len() < committed && listed < committed {
            let ordered = self.blocks.newest()?.map(|newest| newest.block.end_slot());
            self.losses.strike(|lost| lost.log_end = Slot(0));
            self.losses.add(Loss::LogEnd(committed.max(ordered.unwrap_or_default())));
        }
        self.losses.save()
    }

    /// After a failed commit, finds out what the disk holds, which may or may not include that
    /// commit. Fails while the disk cannot be read or written. Other threads carry on meanwhile.
    pub fn reopen(&self) -> Result<Found> {
        self.chunks.reopen()?;
        self.blocks.reopen()?;
        self.safety.reopen(&self.blocks)
    }

    /// Makes `commit` durable, with one sync for each kind of thing in it.
    ///
    /// After [`Error::ChunksFull`] nothing was written, and the same commit can be tried again.
    /// After any other error, commits are refused until [`Self::reopen`] has succeeded.
    pub fn commit(&self, commit: &Commit) -> Result<()> {
        let chunks_and_blocks = || {
            let newest = self.blocks.newest_number().unwrap_or_default();
            let fit = self.chunks.put(&commit.chunks, newest)?;
            if fit {
                self.blocks.backfill(&commit.blocks)?;
            }
            Ok(fit)
        };
        let fit = self.safety.commit(commit, self.log.len(), chunks_and_blocks)?;
        if !fit {
            return Err(Error::ChunksFull { budget: self.settings.chunk_budget });
        }
        if commit.chunk_losses > 0 {
            self.losses.hand_over(commit.chunk_losses);
            // A loss that stays on the list costs only one more restoration.
            self.losses.save().ok();
        }
        Ok(())
    }

    /// Whether to take more chunks. It turns `false` well before commits are refused, so that
    /// agreement, which frees room, need not stop along with dispersal.
    pub fn has_room_for_chunks(&self) -> bool {
        self.chunks.has_room()
    }

    /// Whether the chunk store has the chunk of `header`, as far as it knows without reading.
    pub fn has_chunk(&self, header: &Header) -> bool {
        self.chunks.has(&header.digest())
    }

    /// How often chunks of unknown slots have been found lost since the opening. The validator must
    /// then withdraw its lane votes. Until a commit [takes them over](Commit::take_over_chunk_losses),
    /// the next opening counts them again.
    pub fn chunk_losses(&self) -> u64 {
        self.losses.chunk_losses()
    }

    /// The own batches that are kept, oldest first: all that are not retired, and about the newest
    /// 64 MB or 8,192 of those that are.
    pub fn own_batches(&self) -> Vec<OwnBatch> {
        self.safety.own_batches()
    }

    /// The bytes of an own batch that is kept.
    pub fn own_batch(&self, root: &Digest) -> Result<Option<Bytes>> {
        self.safety.own_batch(root)
    }

    /// The size of the largest own batch that is not retired, or 0.
    pub fn largest_unordered_batch(&self) -> Result<usize> {
        let mut unordered = self.own_batches().into_iter().filter(|own| own.slot.is_none());
        unordered.try_fold(0, |largest, own| {
            Ok(self.own_batch(&own.root)?.map_or(largest, |bytes| bytes.len().max(largest)))
        })
    }

    /// Whose it is.
    pub fn validator(&self) -> ValidatorId {
        self.settings.me
    }

    /// Those of the cluster whose batches it holds.
    pub fn thresholds(&self) -> Thresholds {
        self.settings.thresholds
    }

    /// The decided blocks.
    pub fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    /// The retrieved prefix.
    pub fn log(&self) -> &WholeLog {
        &self.log
    }

    /// The chunks that it keeps of the batch at `slot`: its own, or k of an unclean batch. Of a clean
    /// batch that [`Self::log`] holds whole it may keep none: encode the batch instead. It fails only if no
    /// place has any and some place could not be read.
    pub fn chunks(&self, header: &Header, slot: Slot) -> Result<Vec<(ValidatorId, Chunk)>> {
        let is_mirror = self.settings.is_mirror();
        let stored = || {
            let chunk = self.chunks.get(&header.digest())?;
            Ok(chunk.map(|chunk| Share::own(*header, self.settings.me, chunk)))
        };
        let unclean = || {
            let is_unclean = self.log.judged(slot)?.is_some_and(|it| it != Judged::Clean);
            Ok(match is_unclean.then(|| self.log.read(slot)).transpose()?.flatten() {
                Some(Held::Whole(LogEntry { header, chunks, .. })) => {
                    Some(Share { header, chunks })
                }
                _ => None,
            })
        };
        let spilled = || self.chunks.spilled(slot, Some(header), &self.log);
        let thinned = || {
            let archived = self.log.archived(slot)?.filter(|_| !is_mirror);
            Ok(archived.map(|archived| archived.into_share(&self.settings)))
        };
        let mut outcome = Ok(Vec::new());
        for look in [&stored as &dyn Fn() -> Result<Option<Share>>, &unclean, &spilled, &thinned] {
            match look() {
                Ok(Some(share)) if share.header == *header => return Ok(share.chunks),
                Ok(_) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }

    /// This validator's own among those [chunks](Self::chunks).
    pub fn chunk(&self, header: &Header, slot: Slot) -> Result<Option<Chunk>> {
        let mut chunks = self.chunks(header, slot)?.into_iter();
        Ok(chunks.find(|(holder, _)| *holder == self.settings.me).map(|(_, chunk)| chunk))
    }

    /// Notes that any chunk below `end` may be lost (rule K6). It waits for no disk: maintenance lists
    /// the slots, and [`Health::restore_to`] then says so.
    pub fn restore_to(&self, end: Slot) {
        *self.restore_to.lock() = end;
    }

    /// It waits until the last block is durable. Otherwise, after a crash, that block could fence a
    /// second loss too, which would then pass for the first.
    fn take_over_restoration(&self) -> Result<()> {
        let end = *self.restore_to.lock();
        let is_new = end > self.losses.look(|lost| lost.restore_to);
        if is_new && self.blocks.newest()?.is_some_and(|newest| newest.block.end_slot() >= end) {
            self.losses.owe_all_below(end);
        }
        Ok(())
    }

    /// The first run of slots from `from` on whose shares are lost, and are nowhere in the own stores.
    /// There is none while the archive could not take them.
    pub fn to_restore(&self, from: Slot) -> Option<Range<Slot>> {
        self.losses.to_fetch(from).filter(|_| self.packs.alarm().is_none())
    }

    /// Keeps those of the `shares` that are lost, durably. They must have been verified.
    pub fn restore(&self, shares: impl IntoIterator<Item = (Slot, Share)>) -> Result<()> {
        self.chunks.restore(shares.into_iter().collect())
    }

    /// The same for the shares of these judged batches.
    pub fn restore_from(&self, entries: &[LogEntry]) -> Result<()> {
        let owed = entries.iter().filter(|entry| self.chunks.is_owed(entry.leaf.slot));
        self.restore(owed.map(|entry| (entry.leaf.slot, entry.share(&self.settings))))
    }

    /// Does a bounded piece of one kind of maintenance, and says whether to call again at once
    /// rather than after a pause of some 100 ms. An error loses nothing, and the next call tries
    /// again. Trouble with the archive is no error, but an alarm in [`Self::health`].
    pub fn maintain(&self, kind: Maintenance) -> Result<bool> {
        let unless_archive = |outcome| match outcome {
            Err(Error::Archive { .. }) => Ok(false),
            outcome => outcome,
        };
        match kind {
            Maintenance::Chunks => {
                let evicted = unless_archive(self.chunks.evict(&self.blocks, &self.log));
                self.take_over_restoration()?;
                self.chunks.strike_retrieved(&self.log)?;
                self.losses.save()?;
                evicted
            }
            Maintenance::Archive => {
                self.files.probe();
                self.packs.probe(self.log.is_crowded() || self.chunks.is_crowded());
                let losses =
                    self.health().lost_slots(self.log.len()).saturating_add(self.chunk_losses());
                self.scrub.lock().note_losses(losses);
                self.scrub.lock().step(&self.blocks, &self.log, &self.chunks, &self.packs);
                Ok(unless_archive(self.chunks.sweep(&self.log))?
                    | unless_archive(self.log.thin())?
                    | unless_archive(self.log.adopt(&self.blocks))?
                    | unless_archive(self.chunks.survey(&self.blocks, &self.log))?)
            }
        }
    }

    /// Keeps proof that the owner of `lane` has lied, unless there is one already.
    pub fn keep_evidence(&self, lane: ValidatorId, evidence: &[u8]) -> Result<()> {
        let mut accused = self.accused.lock();
        // A proof that cannot be read now is not overwritten.
        if !accused.contains(&lane) || matches!(self.evidence(lane), Ok(None)) {
            note::write(&self.files, &evidence_path(lane), &evidence)?;
            accused.insert(lane);
        }
        Ok(())
    }

    /// The proof that was kept against the owner of `lane`.
    pub fn evidence(&self, lane: ValidatorId) -> Result<Option<Bytes>> {
        note::read(&self.files, &evidence_path(lane))
    }

    /// The validators against whom proof was kept.
    pub fn accused(&self) -> Vec<ValidatorId> {
        self.accused.lock().iter().copied().collect()
    }

    /// The figures for `status` and the metrics. Waits for no disk.
    pub fn health(&self) -> Health {
        let (lost_up_to, restore_to, [damaged_slots, lost_shares, lost_blocks]) =
            self.losses.look(|lost| {
                let counts = [&lost.slots, &lost.shares, &lost.blocks].map(|runs| runs.count());
                (lost.log_end, lost.restore_to, counts)
            });
        Health {
            chunk_bytes: self.chunks.used(),
            log_bytes: self.log.bytes(),
            archived_bytes: self.log.archived_bytes().saturating_add(self.chunks.spilled_bytes()),
            thinned_below: self.log.thinned_below(),
            restore_to,
            lost_up_to,
            damaged_slots,
            lost_shares,
            lost_blocks,
            archive_alarm: self.packs.alarm(),
            read_alarm: self.files.read_alarm(),
            damaged_files: self.files.some_damaged(),
        }
    }
}

fn evidence_path(lane: ValidatorId) -> String {
    format!("{EVIDENCE_FOLDER}/{:04}", lane.0)
}
