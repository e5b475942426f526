//! The stores of one validator, together.

use std::{
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{BlockNumber, Chunk, Digest, Header, Peer, Sizes, Slot};

use crate::{
    Archive, ArchivePlace, Blocks, Commit, Disk, Error, Found, Health, Opening, OwnBatch, Result,
    Settings, WholeLog,
    archive::{ownership::Ownership, packs::Packs},
    blocks,
    chunks::Chunks,
    disk::Files,
    evidence::{Accused, Evidence},
    foreign::own_frames,
    format::{Draft, segment_path},
    legacy::{Release, read_release},
    losses::{Loss, Losses, Lost},
    no_room::free_a_segment,
    openings::mend_marks,
    reserve::Reserve,
    restoring::Restoring,
    safety::Safety,
    scrub::Scrub,
    start_files::Watch,
    survey::{self, Survey},
    turns::{AnyTime, Turns},
};

/// Everything that a validator keeps. All methods block, and any thread may call them.
pub struct Store {
    pub(crate) files: Files,
    pub(crate) settings: Settings,
    pub(crate) safety: Safety,
    pub(crate) losses: Arc<Losses>,
    pub(crate) chunks: Arc<Chunks>,
    blocks: Arc<Blocks>,
    log: WholeLog,
    pub(crate) packs: Arc<Packs>,
    scrub: Mutex<Scrub>,
    /// What the scrub last said, since `status` must not wait for its step.
    is_in_first_pass: AtomicBool,
    /// Why the scrub has failed to read something, until it has read that.
    scrub_failure: Mutex<Option<String>>,
    pub(crate) watch: Watch,
    survey: Survey,
    /// Where the packs of the archive ended at the opening, once it has said so.
    pub(crate) inherited_below: OnceLock<Slot>,
    pub(crate) reserve: Reserve,
    /// The free bytes of the disk at the last look.
    room: AtomicU64,
    pub(crate) restoring: Restoring,
    pub(crate) acked_release: Option<Release>,
    is_vote_only: AtomicBool,
    /// How long the whole log was, or had ever been, at the opening.
    first_length: Slot,
    evidence: Evidence,
}

/// The kinds of maintenance. Each wants a thread of its own, so that waiting for a slow
/// archive does not hold up the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Maintenance {
    /// Keeps the chunk store within its budget.
    Chunks,
    /// Keeps the whole log within its budget. It also
    /// reads all stores and the archive, slowly and again and again, to find damage.
    Archive,
    /// Looks for the shares that are owed, and stores those that retrieval has fetched.
    Shares,
    /// Holds the files that only a start reads against memory, and mends them. It never waits for the archive.
    StartFiles,
    /// Tries again the packs that could not be read. Each try may hang for as long as the archive lets it.
    UnreadablePacks,
}

impl Maintenance {
    /// A running validator needs them all.
    pub const ALL: [Self; 5] =
        [Self::Chunks, Self::Archive, Self::Shares, Self::StartFiles, Self::UnreadablePacks];
}

impl Store {
    /// Writes the genesis record of a validator that has never signed anything, by which its first
    /// start differs from one on an empty disk. Never call it to replace a lost disk.
    pub fn create(disk: Arc<dyn Disk>, settings: &Settings) -> Result<()> {
        Safety::create(&Files::new(disk), settings)
    }

    /// Whether the stores in `folder` were created, and have never held a block. It only looks, and
    /// says no when in doubt.
    pub fn is_unused(folder: &Path) -> bool {
        let segment = |number| folder.join(segment_path(blocks::FOLDER, number));
        segment(0).metadata().is_ok_and(|it| it.len() == Draft::EMPTY)
            && matches!(segment(1).try_exists(), Ok(false))
    }

    /// Opens the stores, whatever state they are in. That takes time in proportion to the chunk
    /// budget and not to the length of the log, and waits for the archive only if it must
    /// make room on the disk. After an [`Error::Disk`] nothing is lost, and it can be tried again.
    pub fn open(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        opening: impl Into<Opening>,
    ) -> Result<(Self, Found)> {
        let opening @ Opening { settings, .. } = opening.into();
        let has_made_room = || free_a_segment(&disk, &archive, settings);
        loop {
            match Self::open_once(disk.clone(), archive.clone(), opening.clone()) {
                Err(error) if error.is_for_want_of_room() && has_made_room() => {}
                opened => return opened,
            }
        }
    }

    pub(crate) fn open_once(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        Opening { settings, sizes }: Opening,
    ) -> Result<(Self, Found)> {
        let files = Files::new(disk);
        settings.owner().claim(&files)?;
        let reserve = Reserve::give_up(&files)?;
        settings.owner().renew(&files)?;
        mend_marks(&files)?;
        let losses = Arc::new(Losses::open(&files)?);
        losses.learn_sizes(&sizes);
        let blocks = Arc::new(Blocks::new(&files, &settings, losses.clone()));
        let own_frames = own_frames(settings, blocks.clone(), losses.clone());
        let ownership = Ownership::new(settings.owner(), &files, losses.clone(), own_frames);
        let packs = Arc::new(Packs::open(archive, &files, ownership, losses.clone())?);
        let evidence = Evidence::open(&files, losses.sizes(&settings).largest().n)?;
        let chunks = Arc::new(Chunks::new(&files, &settings, losses.clone()));
        let mut store = Self {
            safety: Safety::new(&files, settings, losses.clone(), chunks.clone()),
            chunks,
            blocks,
            log: WholeLog::open(&files, settings, packs.clone(), losses.clone())?,
            acked_release: read_release(&files)?,
            losses,
            files,
            settings,
            packs,
            scrub: Scrub::new().into(),
            is_in_first_pass: true.into(),
            scrub_failure: Mutex::default(),
            watch: Watch::default(),
            survey: Survey::default(),
            inherited_below: OnceLock::new(),
            reserve,
            room: AtomicU64::default(),
            restoring: Restoring::default(),
            is_vote_only: AtomicBool::default(),
            first_length: Slot(0),
            evidence,
        };
        // Only a start strikes the lost end, since a caller may have seen less of the log than is back.
        match store.losses.look(|lost| lost.log_end.max(lost.log_length)) {
            end if end > store.log.len() => store.losses.add(Loss::LogEnd(end)),
            _ => store.losses.strike(|lost| lost.log_end = Slot(0)),
        }
        let found = store.reopen()?;
        store.log.settle_end(|| store.ordered_end())?;
        store.packs.spills.compare_edition(store.chunks.needed_edition())?;
        store.packs.spills.note_edition()?;
        store.first_length = store.log.len().max(store.losses.look(|lost| lost.log_end));
        store.keep_first_slot()?;
        store.take_over_release();
        store.owe_unlisted_chunks()?;
        if !store.files.some_damaged().is_empty() {
            store.losses.add(Loss::Unknown);
        }
        store.reserve.make_room(store.stored_bytes(), &store.log)?;
        store.note_room();
        store.note_first_pass();
        Ok((store, found))
    }

    /// Where the slots end that it has ever known to be ordered, unless its newest block is lost. Without its
    /// journal it may have known more, but then it restores all slots anyway (rule K6).
    pub(crate) fn ordered_end(&self) -> Result<Option<Slot>> {
        let known = self.blocks.newest_number().unwrap_or_default().max(self.safety.newest_block());
        let newest = self.blocks.newest()?.map(|it| (it.block.number, it.block.end_slot()));
        let (number, end) = newest.unwrap_or_default();
        Ok((number >= known).then_some(end))
    }

    /// A disk that cannot tell counts as full.
    fn note_room(&self) {
        self.room.store(self.files.room().unwrap_or(0), SeqCst);
    }

    fn note_first_pass(&self) {
        self.is_in_first_pass.fetch_and(self.scrub.lock().is_in_first_pass(self), SeqCst);
    }

    fn stored_bytes(&self) -> u64 {
        self.log.bytes().saturating_add(self.chunks.used())
    }

    /// After a failed commit, finds out what the disk holds, which may or may not include that
    /// commit. The records come from memory, so damage to them costs nothing. Fails while the disk cannot
    /// be read or written. Other threads carry on meanwhile.
    pub fn reopen(&self) -> Result<Found> {
        self.chunks.reopen()?;
        self.blocks.reopen()?;
        self.safety.reopen(&self.blocks, self.log.len())
    }

    /// Makes `commit` durable, with one sync for each kind of thing in it.
    ///
    /// After [`Error::ChunksFull`] nothing was written, and the same commit can be tried again.
    /// After any other error, commits are refused until [`Self::reopen`] has succeeded.
    pub fn commit(&self, commit: &Commit) -> Result<()> {
        let chunks_and_blocks = || {
            if let Some(sizes) = &commit.sizes {
                self.losses.learn_sizes(sizes);
                self.packs.forget_contents();
                self.losses.save()?;
            }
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
            // A loss that stays listed costs only one more restoration.
            self.losses.save().ok();
        }
        Ok(())
    }

    /// Whether the journal is not the file that it was at its last start, and no commit has
    /// [bound](Commit::bind) it since. It may then be a backup (rule X19).
    pub fn is_copy(&self) -> bool {
        self.safety.is_copy()
    }

    /// Has the archive name its owner now, rather than before its first pack. Fails if it is another's.
    pub fn claim_archive(&self) -> Result<()> {
        self.packs.claim()
    }

    /// Claims the archive, and makes sure that it is fit to be the witness that votes wait for.
    pub fn claim_archive_as_witness(&self) -> std::io::Result<()> {
        self.claim_archive().map_err(std::io::Error::other)?;
        self.packs.require_conditions()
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

    /// How often chunks of unknown slots were found lost since the opening. One from before counts
    /// too, until a commit has [taken it over](Commit::take_over_chunk_losses). The validator must then
    /// withdraw its lane votes.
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

    /// Whose it is.
    pub fn me(&self) -> Peer {
        self.settings.me
    }

    /// The codes of all slots whose blocks it has (rule H12).
    pub fn sizes(&self) -> Sizes {
        self.losses.sizes(&self.settings)
    }

    /// The decided blocks.
    pub fn blocks(&self) -> &Blocks {
        &self.blocks
    }

    /// The retrieved prefix.
    pub fn log(&self) -> &WholeLog {
        &self.log
    }

    /// This validator's chunk of the batch at `slot`, from the chunk store or else the archive.
    /// That of a clean batch which [`Self::log`] holds whole may be gone: encode the batch instead.
    /// It fails only if no place has the chunk and some place could not be read.
    pub fn chunk(&self, header: &Header, slot: Slot) -> Result<Option<Chunk>> {
        let stored = || self.chunks.get(&header.digest());
        let spilled = || self.chunks.spilled(header, slot, self);
        let thinned = || self.log.archived_chunk(header, slot);
        let mut outcome = Ok(None);
        for look in [&stored as &dyn Fn() -> Result<Option<Chunk>>, &spilled, &thinned] {
            match look() {
                Ok(Some(chunk)) => return Ok(Some(chunk)),
                nothing => outcome = outcome.and(nothing),
            }
        }
        outcome
    }

    /// The same from the chunk store alone, by the digest of a header that may not be ordered yet.
    pub fn recent_chunk(&self, header: &Digest) -> Result<Option<Chunk>> {
        self.chunks.get(header)
    }

    /// What a read of `slot` would fetch from the archive, if the disk does not have it.
    pub fn archive_place(&self, slot: Slot) -> Result<ArchivePlace> {
        self.packs.locate(slot)
    }

    /// Whether a read of `slot` would wait for the archive, if the disk does not have it. This never does.
    pub fn may_be_archived(&self, slot: Slot) -> bool {
        self.packs.may_hold(slot)
    }

    /// Says whether the validator leaves the log to others (rule S8). At the opening it does not.
    pub fn set_vote_only(&self, is_vote_only: bool) {
        self.is_vote_only.store(is_vote_only, SeqCst);
    }

    /// Whether the validator leaves the log to others.
    pub fn is_vote_only(&self) -> bool {
        self.is_vote_only.load(SeqCst)
    }

    /// Takes ordering's word, once it votes, that no block after `block` orders a batch on a vote whose
    /// chunk may be lost (rule K6). The first time that it hears of that block, it owes a share of every slot
    /// before its `end` (rule S7). It waits for no disk.
    pub fn owe_shares_up_to(&self, block: BlockNumber, end: Slot) {
        self.losses.strike(|lost| {
            if block > lost.restoration.0 {
                lost.restoration = (block, end);
                lost.shares.insert(0..end.0);
            }
            lost.legacy_end.get_or_insert(self.first_length.max(end));
        });
    }

    /// How long the whole log must grow, even if the validator only votes.
    pub fn must_retrieve_below(&self) -> Slot {
        self.log
            .doubtful_end()
            .max(self.losses.look(Lost::must_retrieve_below))
            .max(self.log.gap_end())
    }

    /// Does a bounded piece of one kind of maintenance, and says whether to call again at once
    /// rather than after a pause of some 100 ms. An error loses nothing, and the next call tries
    /// again. Trouble with the archive is no error, but an alarm in [`Self::health`].
    pub fn maintain(&self, kind: Maintenance) -> Result<bool> {
        self.maintain_in_turns(kind, &mut AnyTime)
    }

    /// Like [`Self::maintain`], for a validator whose archive may share a link with its peers.
    pub fn maintain_in_turns(&self, kind: Maintenance, turns: &mut dyn Turns) -> Result<bool> {
        let turns = if self.packs.is_remote() { turns } else { &mut AnyTime };
        let unless_archive = |outcome| match outcome {
            Err(Error::Archive { .. }) => Ok(false),
            outcome => outcome,
        };
        let has_more = match kind {
            Maintenance::StartFiles => {
                self.watch_start_files();
                self.find_log_start()?;
                if self.log.doubtful_end() > Slot(0)
                    && let Some(end) = self.ordered_end()?
                {
                    self.log.settle_end_late(end)?;
                }
                false
            }
            Maintenance::UnreadablePacks => self.packs.retry_unreadable_packs(),
            Maintenance::Chunks => {
                self.reserve.grow(self.stored_bytes());
                self.note_room();
                if self.settings.me.is_mirror() {
                    // It has no votes to withdraw, and the search that such a loss began finds all else.
                    self.losses.hand_over(u64::MAX);
                }
                unless_archive(self.chunks.evict(
                    &self.blocks,
                    &self.log,
                    &self.packs,
                    &self.reserve,
                ))?
            }
            Maintenance::Shares => {
                let put = unless_archive(self.put_fetched_shares());
                unless_archive(self.review_owed_shares())? | put?
            }
            Maintenance::Archive => {
                self.files.probe();
                unless_archive(self.find_inherited().map(|()| false))?;
                self.scrub.lock().step(self, turns);
                let failure = self.scrub.lock().failure();
                *self.scrub_failure.lock() = failure;
                self.note_first_pass();
                self.packs.probe(self.log.is_crowded() || self.chunks.is_crowded());
                let surveyed = self.survey.step(self);
                surveyed
                    | unless_archive(self.log.thin(&self.reserve))?
                    | unless_archive(self.log.adopt(&self.blocks, &self.reserve, turns))?
            }
        };
        self.losses.save()?;
        Ok(has_more)
    }

    /// Keeps proof that `accused` has lied, unless there is one already. Returns whether it is the first.
    pub fn keep_evidence(&self, accused: Accused, evidence: &[u8]) -> Result<bool> {
        self.evidence.keep(accused, evidence)
    }

    /// The proof that was kept against `accused`. If that is lost, the next takes its place.
    pub fn evidence(&self, accused: Accused) -> Result<Option<Bytes>> {
        self.evidence.read(accused)
    }

    /// The keys against which proof was kept. Waits for no disk.
    pub fn accused(&self) -> Vec<Accused> {
        self.evidence.accused()
    }

    /// Takes the result of a [`Census`](crate::Census) for the size of the archive. Later puts add to it.
    pub fn learn_archive_size(&self, bytes: u64) {
        self.packs.learn_size(bytes);
    }

    /// The figures for `status` and the metrics. Waits for no disk.
    pub fn health(&self) -> Health {
        // These come first, since each lists what it has missed before it goes on.
        let is_in_first_pass = self.is_in_first_pass.load(SeqCst);
        let scrub_failure = self.scrub_failure.lock().clone();
        let has_failed_reads = scrub_failure.is_some()
            || self.files.failed_reads.is_in_doubt()
            || self.packs.has_failed_reads() && survey::last_folder(self).is_some();
        let is_archive_in_doubt = self.survey.is_in_doubt(self);
        let doubtful_end = self.log.doubtful_end();
        let lost = self.losses.look(Lost::clone);
        // This comes after, since it is set before a search ends.
        let has_unmended_files = self.watch.is_failing();
        Health {
            chunk_bytes: self.chunks.used(),
            log_bytes: self.log.bytes(),
            free_bytes: self.room.load(SeqCst),
            archived_bytes: self.packs.size(),
            thinned_below: self.log.thinned_below(),
            owed_up_to: lost.restoration.0,
            must_retrieve_below: lost.must_retrieve_below().max(doubtful_end),
            lost_up_to: lost.log_end.max(doubtful_end),
            damaged_slots: lost.slots.count(),
            lost_shares: lost.shares.count(),
            lost_blocks: lost.blocks.count(),
            is_searching: lost.unknown || is_archive_in_doubt || has_unmended_files,
            is_in_first_pass,
            has_failed_reads,
            archive_alarm: self.packs.alarm(),
            read_alarm: self.files.failed_reads.alarm().or(scrub_failure),
            damaged_files: self.files.some_damaged(),
        }
    }
}
