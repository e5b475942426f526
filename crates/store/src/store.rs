//! The stores of one validator, together.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{BlockNumber, Chunk, Digest, Header, Peer, Sizes, Slot, ValidatorId};

use crate::{
    ArchivePlace, Blocks, Commit, Error, Found, Health, OwnBatch, Proofs, Result, Settings,
    WholeLog,
    archive::{name::Section, packs::Packs},
    bookmark::{Bookmark, BookmarkFile},
    chunks::Chunks,
    copy_scrub::CopyScrub,
    disk::Files,
    evidence::{Accused, Evidence},
    holdings::Holdings,
    losses::{Loss, Losses, Lost},
    reserve::Reserve,
    safety::{Safety, sums},
    scrub::{Scrub, owe_failed_reads},
    share::ShareFrame,
    survey::{self, Survey},
    wanted::Restoring,
    watch::Watch,
};

/// Everything that a validator keeps. All methods block, and any thread may call them.
pub struct Store {
    pub(crate) files: Files,
    pub(crate) settings: Settings,
    pub(crate) safety: Safety,
    pub(crate) losses: Arc<Losses>,
    pub(crate) chunks: Arc<Chunks>,
    pub(crate) blocks: Arc<Blocks>,
    pub(crate) log: WholeLog,
    pub(crate) packs: Arc<Packs>,
    pub(crate) proofs: Proofs,
    pub(crate) scrub: Mutex<Scrub>,
    pub(crate) copy_scrub: Mutex<CopyScrub>,
    pub(crate) bookmark_file: Mutex<BookmarkFile>,
    /// What that file last said, since its lock is held while it is written.
    pub(crate) would_forget: AtomicBool,
    /// What the scrub last said, since `status` must not wait for its step.
    pub(crate) is_in_first_pass: AtomicBool,
    /// Why the scrub has failed to read something, until it has read that.
    pub(crate) scrub_failure: Mutex<Option<String>>,
    pub(crate) watch: Watch,
    pub(crate) survey: Survey,
    /// Where the packs of the archive ended at the opening, once it has said so.
    pub(crate) inherited_below: OnceLock<Slot>,
    pub(crate) reserve: Reserve,
    /// The free bytes of the disk at the last look.
    pub(crate) room: AtomicU64,
    pub(crate) restoring: Restoring,
    pub(crate) is_vote_only: AtomicBool,
    pub(crate) evidence: Evidence,
}

impl Store {
    pub(crate) fn holdings(&self) -> Holdings<'_> {
        let Self { files, losses, blocks, chunks, log, packs, proofs, .. } = self;
        Holdings { files, losses, blocks, chunks, log, packs, proofs }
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
    pub(crate) fn note_room(&self) {
        self.room.store(self.files.room().unwrap_or(0), SeqCst);
    }

    pub(crate) fn note_first_pass(&self) {
        self.is_in_first_pass
            .fetch_and(self.scrub.lock().is_in_first_pass(self.holdings()), SeqCst);
    }

    /// Writes down what the scrub has yet to read, if that is due. Maintenance does so at each step.
    /// Whoever binds a copy without maintenance must call it, since no later start knows of the copy.
    pub fn keep_bookmark(&self) -> Result<()> {
        let (of_scrub, round) = (self.scrub.lock().bookmark(), self.survey.round(self.holdings()));
        let mut file = self.bookmark_file.lock();
        file.step(Bookmark { round, ..of_scrub });
        self.keep_findings(&mut file)
    }

    /// Writes down the losses and the failed reads that are new. It does not wait for the scrub.
    pub(crate) fn keep_findings(&self, file: &mut BookmarkFile) -> Result<()> {
        owe_failed_reads(&mut file.wanted, self.holdings());
        let outcome = file.keep(&self.losses, &self.reserve);
        self.would_forget.store(file.would_forget, SeqCst);
        outcome
    }

    /// Whether it has found damage that a start would not know of, since the disk takes no write.
    /// Something off the disk must then remember it. This waits for no disk.
    pub fn has_unsaved_findings(&self) -> bool {
        self.losses.has_unsaved_search() || self.would_forget.load(SeqCst)
    }

    /// Has all stores and the whole archive searched, durably, since an earlier process had
    /// [unsaved findings](Self::has_unsaved_findings).
    pub fn search_everything(&self) -> Result<()> {
        self.losses.add(Loss::ANY_PACK);
        self.losses.save()
    }

    pub(crate) fn stored_bytes(&self) -> u64 {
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
        self.packs.access.claim()
    }

    /// Claims the archive, and makes sure that it is fit to be the witness that votes wait for.
    pub fn claim_archive_as_witness(&self) -> std::io::Result<()> {
        self.claim_archive().map_err(std::io::Error::other)?;
        self.packs.access.require_conditions(self.settings.owner())
    }

    /// Whether to take more chunks. It turns `false` well before commits are refused, so that
    /// agreement, which frees room, need not stop along with dispersal.
    pub fn has_room_for_chunks(&self) -> bool {
        self.chunks.has_room()
    }

    /// What it was opened with.
    pub fn settings(&self) -> &Settings {
        &self.settings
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

    /// The checksum by which [`Self::own_sums`] lists a transaction.
    pub fn sum_of(transaction: &[u8]) -> u32 {
        sums::sum_of(transaction)
    }

    /// The checksums of the transactions in each own batch, by its root. Any batch may be missing.
    pub fn own_sums(&self) -> BTreeMap<Digest, Vec<u32>> {
        sums::read(&self.files)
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

    /// The proofs in its archive. Only a mirror with a bucket keeps them.
    pub fn proofs(&self) -> Option<&Proofs> {
        self.log.copies_ahead().then_some(&self.proofs)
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
        let spilled = || self.holdings().spilled(header, slot);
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

    /// The k chunks of its full share of the batch at `slot`, or none.
    pub fn full_share(&self, slot: Slot) -> Result<Vec<(ValidatorId, Chunk)>> {
        // Before the block is back, the peer that asks is left to tell whether they are of its batch.
        let block = self.blocks().containing(slot).ok().flatten();
        let ordered = block.as_ref().and_then(|full| full.header(slot));
        let found = self
            .packs
            .find_map(Section::Spilled, slot, |it: ShareFrame| it.into_full_share(ordered))?;
        Ok(found.unwrap_or_default())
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
        });
    }

    /// Where the slots end whose shares it has come to owe, if it [has heard](Self::owe_shares_up_to)
    /// of `block`. It waits for no disk.
    pub fn owed_end(&self, block: BlockNumber) -> Option<Slot> {
        let (heard, end) = self.losses.look(|lost| lost.restoration);
        (block <= heard).then_some(end)
    }

    /// How long the whole log must grow, even if the validator only votes.
    pub fn must_retrieve_below(&self) -> Slot {
        self.log
            .doubtful_end()
            .max(self.losses.look(Lost::must_retrieve_below))
            .max(self.log.gap_end())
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

    /// The figures for `status` and the metrics. Waits for no disk.
    pub fn health(&self) -> Health {
        // These come first, since each lists what it has missed before it goes on.
        let is_in_first_pass = self.is_in_first_pass.load(SeqCst);
        let scrub_failure = self.scrub_failure.lock().clone();
        let has_failed_reads = scrub_failure.is_some()
            || self.files.failed_reads.is_in_doubt()
            || self.packs.access.has_failed_reads()
                && survey::last_folder(self.holdings()).is_some();
        let is_archive_in_doubt = self.survey.is_in_doubt(self.holdings());
        let doubtful_end = self.log.doubtful_end();
        let lost = self.losses.look(Lost::clone);
        // This comes after, since it is set before a search ends.
        let has_unmended_files = self.watch.is_failing();
        Health {
            chunk_bytes: self.chunks.used(),
            log_bytes: self.log.bytes(),
            block_bytes: self.blocks.bytes(),
            free_bytes: self.room.load(SeqCst),
            archived_bytes: self.packs.catalogue.bytes(),
            uploaded_bytes: self.packs.uploaded(),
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
            gaps: if self.log.copies_ahead() { lost.gaps.counts() } else { Default::default() },
            archive_alarm: self.packs.access.alarm(),
            read_alarm: self.files.failed_reads.alarm().or(scrub_failure),
            damaged_files: self.files.some_damaged(),
        }
    }
}
