//! Opening all the stores of a validator, in the order in which they rely on each other.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicU64},
};

use parking_lot::Mutex;
use tidelog_core::Slot;

use crate::{
    Archive, Disk, Found, Opening, Proofs, Result, Store, WholeLog,
    bookmark::{BookmarkFile, EVERYTHING},
    chunks::Chunks,
    disk::Files,
    evidence::Evidence,
    foreign::packs_and_blocks,
    format::Manifest,
    fsck_note, log,
    losses::{Loss, Losses},
    openings::mend_marks,
    reserve::Reserve,
    safety::Safety,
    scrub::Scrub,
    survey::Survey,
    upgrade::upgrade,
    wanted::Restoring,
    watch::Watch,
};

impl Store {
    pub(crate) fn open_once(
        disk: Arc<dyn Disk>,
        archive: Arc<dyn Archive>,
        Opening { settings, sizes, cluster }: Opening,
    ) -> Result<(Self, Found)> {
        let files = Files::new(disk);
        settings.owner().claim(&files)?;
        let reserve = Reserve::give_up(&files)?;
        settings.owner().renew(&files)?;
        mend_marks(&files)?;
        let losses = Arc::new(Losses::open(&files)?);
        let bookmark_file = BookmarkFile::open(&files, &losses)?;
        let mut bookmark = bookmark_file.wanted.clone();
        losses.learn_sizes(&sizes);
        let (packs, blocks) = packs_and_blocks(archive, &files, &settings, &losses)?;
        upgrade(&files, &losses, &packs.catalogue)?;
        packs.catalogue.save()?;
        let evidence = Evidence::open(&files, losses.sizes(&settings).largest().n)?;
        let chunks = Arc::new(Chunks::new(&files, &settings, losses.clone()));
        let mut store = Self {
            safety: Safety::new(&files, settings, losses.clone(), chunks.clone()),
            chunks,
            blocks,
            log: WholeLog::open(&files, settings, packs.clone(), losses.clone())?,
            proofs: Proofs::new(packs.clone(), losses.clone(), cluster),
            losses,
            files,
            settings,
            packs,
            scrub: Mutex::default(),
            copy_scrub: Mutex::default(),
            bookmark_file: bookmark_file.into(),
            would_forget: AtomicBool::default(),
            is_in_first_pass: true.into(),
            scrub_failure: Mutex::default(),
            watch: Watch::default(),
            survey: Survey::default(),
            inherited_below: OnceLock::new(),
            reserve,
            room: AtomicU64::default(),
            restoring: Restoring::default(),
            is_vote_only: AtomicBool::default(),
            evidence,
        };
        // Only a start strikes the lost end, since a caller may have seen less of the log than is back.
        match store.losses.look(|lost| lost.log_end.max(lost.log_length)) {
            end if end > store.log.len() => store.losses.add(Loss::LogEnd(end)),
            _ => store.losses.strike(|lost| lost.log_end = Slot(0)),
        }
        let found = store.reopen()?;
        store.log.settle_end(|| store.ordered_end())?;
        store.packs.catalogue.require_edition(store.chunks.needed_edition())?;
        store.keep_first_slot()?;
        store.take_over_release()?;
        store.owe_unlisted_chunks()?;
        if store.files.has_damage(&Manifest::<()>::path(log::FOLDER)) {
            // Slots may then pass for archived that never were.
            store.losses.add(Loss::ANY_PACK);
        } else if !store.files.some_damaged().is_empty() {
            store.losses.add(Loss::Unknown);
        }
        fsck_note::take_over(&store.files, &store.losses)?;
        store.reserve.make_room(
            store.stored_bytes(),
            || store.log.is_crowded(),
            || store.log.thin(&store.reserve),
        )?;
        // A copy of the folder may be incomplete, and so may an archive that was copied with it.
        // A mirror gives no cue, and never binds a copy.
        if store.is_copy() && !settings.me.is_mirror() {
            bookmark.doubt_disk();
            if !store.packs.access.is_remote() {
                bookmark.doubt_archive();
            }
        }
        // Only reading can tell whether all that a missing segment held has a second copy.
        if store.blocks.lacks_segment()? {
            bookmark.blocks.owed.insert(EVERYTHING);
        }
        if store.log.lacks_segment()? {
            bookmark.log.owed.insert(EVERYTHING);
        }
        store.scrub = Scrub::resume(&bookmark, store.holdings()).into();
        store.survey = Survey::resume(bookmark.round.as_ref(), store.holdings());
        store.keep_bookmark().ok();
        store.blocks.note_archived_end();
        store.note_room();
        store.note_first_pass();
        Ok((store, found))
    }
}
