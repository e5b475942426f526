//! The list of what the validator has lost, and has not got back yet (rule S5).
//!
//! Every store reports here, whoever finds the damage: a start, a read, an eviction, a thinning, the
//! scrub or a rebuild. The status and the restoring read this list, so no loss can reach one of them
//! and miss the other.
//!
//! The list is a file, and is [saved](Losses::save) before a damaged file is deleted or mended, since
//! that file may be the only other sign of the loss. Taking something off the list needs no hurry:
//! after a crash it is merely restored twice.
//!
//! Damage seldom comes alone, and whoever met it has read only a part. So every new loss also asks
//! the [scrub](crate::scrub) to search the disk and the packs nearby, and the validator is not sound until that is done.

use std::{
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Digest, Sizes, Slot};

use crate::{
    Result, Settings,
    disk::Files,
    format::{Runs, default_if_absent, note},
    gaps::{Gap, Gaps},
};

pub(crate) const PATH: &str = "losses/list";

/// Something that is gone.
pub(crate) enum Loss {
    /// Chunks that this file held or listed. Their slots are unknown, and they may have none yet, so
    /// the validator withdraws its votes and restores every slot (rule K6).
    Chunks(String),
    /// The shares of these slots. They are [restored](crate::restoring) one by one (rule S7).
    Shares(Range<u64>),
    /// These slots of the whole log. They are recalled (rule R8).
    Slots(Range<u64>),
    /// The end of the whole log, which may have been this long. It is retrieved again.
    LogEnd(Slot),
    /// These blocks. They are backfilled (rule R7).
    Blocks(Range<u64>),
    /// Perhaps something on the disk or among the newest packs, which only a search can tell.
    Unknown,
    /// The same, or something in the archive's packs of these slots.
    Packs(Range<u64>),
}

impl Loss {
    /// Perhaps something anywhere in the archive.
    pub const ANY_PACK: Self = Self::Packs(0..u64::MAX);
}

/// All that is lost, with a field for each kind of [`Loss`].
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lost {
    pub chunks: Option<String>,
    pub shares: Runs,
    pub slots: Runs,
    pub log_end: Slot,
    pub blocks: Runs,
    pub unknown: bool,
    /// No loss yet: the whole log has been this long. See [`Losses::save_log_length`].
    pub log_length: Slot,
    /// The last block that may order a batch on a lost vote, and its end. Its slots and all before have
    /// been put among the `shares`, in the same write.
    #[serde(deserialize_with = "default_if_absent")]
    pub restoration: (BlockNumber, Slot),
    /// Unused, like the other fields called former. Peers once negotiated the legacy slots.
    #[serde(deserialize_with = "default_if_absent")]
    former_end: Option<Slot>,
    #[serde(deserialize_with = "default_if_absent")]
    former_released: Slot,
    #[serde(deserialize_with = "default_if_absent")]
    former_confirmed_end: Slot,
    /// No block and no slot before these is missed, since the log [begins](crate::late_start) there.
    #[serde(deserialize_with = "default_if_absent")]
    pub log_start: (BlockNumber, Slot),
    /// No loss: the codes of all slots, once they differ (rule H12). A start needs them to tell a chunk from damage.
    #[serde(deserialize_with = "default_if_absent")]
    sizes: Option<Sizes>,
    #[serde(deserialize_with = "default_if_absent")]
    former_limit: Option<Slot>,
    /// No loss: the edition of the [catalogue](crate::archive::catalogue) that lists all shares that were taken off this list.
    #[serde(deserialize_with = "default_if_absent")]
    pub edition: u64,
    /// While `unknown` holds, the slots near which the search must read the archive, unless it must
    /// read all of it.
    #[serde(deserialize_with = "default_if_absent")]
    pub suspects: Option<Runs>,
    /// No loss: where the [legacy](crate::legacy) slots end, once the blocks have shown it.
    #[serde(deserialize_with = "default_if_absent")]
    pub legacy_end: Option<Slot>,
    /// No loss: an earlier program has released this very disk from the slots below.
    #[serde(deserialize_with = "default_if_absent")]
    pub released: Slot,
    #[serde(deserialize_with = "default_if_absent")]
    pub archived_rows: ArchivedRows,
    /// No loss: how many there have ever been. It shows an [old copy](crate::findings) of this list.
    #[serde(deserialize_with = "default_if_absent")]
    pub count: u64,
    /// What the bucket of a mirror or a shard lacks.
    #[serde(deserialize_with = "default_if_absent")]
    pub gaps: Gaps,
}

/// No loss: which rows of the [indexes](crate::index) may have moved to the archive.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ArchivedRows {
    /// For each kind of index, the number from which all its rows are on the disk.
    pub ends: [u64; 3],
    /// The roots of the largest perfect subtrees over the slots before that, from left to right.
    pub peaks: Vec<Digest>,
}

impl ArchivedRows {
    pub fn raise(&mut self, kind: usize, end: u64) {
        self.ends[kind] = self.ends[kind].max(end);
    }
}

impl Lost {
    /// How long the whole log must be, to make up for its own lost end and to hold the legacy slots.
    pub fn must_retrieve_below(&self) -> Slot {
        self.legacy_end.unwrap_or_default().max(self.log_end)
    }
}

pub(crate) struct Losses {
    files: Files,
    known: Mutex<Known>,
    /// What the file says, unless that is in doubt. The lock is held while it is written.
    saved: Mutex<Option<Lost>>,
    /// Whether the file is known to ask for a search.
    has_saved_search: AtomicBool,
}

struct Known {
    lost: Lost,
    /// How many new losses there have been since the opening.
    news: u64,
    /// How many [`Loss::Chunks`] there have been since the opening, or were listed then.
    chunk_losses: u64,
    /// Whether a reading has opened a gap since [`Losses::take_news_of_gaps`].
    has_found_gap: bool,
}

impl Losses {
    /// Reads the list. If that is lost itself, anything may have been on it.
    pub fn open(files: &Files) -> Result<Self> {
        let lost = match note::read(files, PATH)? {
            None if files.has_damage(PATH) => {
                Lost { chunks: Some(PATH.into()), unknown: true, ..Lost::default() }
            }
            found => found.unwrap_or_default(),
        };
        // A manifest that was made anew is only a reason to doubt, and no file is known to be gone.
        let damaged = lost.chunks.iter().filter(|path| !path.ends_with("manifest"));
        damaged.for_each(|path| files.report_damage(path));
        let chunk_losses = lost.chunks.is_some().into();
        let known = Known { chunk_losses, news: 0, has_found_gap: false, lost };
        let (saved, has_saved_search) = Default::default();
        let losses = Self { files: files.clone(), known: known.into(), saved, has_saved_search };
        // Writing it anew mends a bad copy, and leaves nothing that only the page cache remembers.
        losses.save()?;
        Ok(losses)
    }

    /// Lists a loss, unless it is listed already.
    ///
    /// Only the loss that begins a search is saved at once, since after a crash that search finds the
    /// others again. They are saved by maintenance, which also tries again if this write fails.
    pub fn add(&self, loss: Loss) {
        let mut known = self.known.lock();
        let Known { lost, news, chunk_losses, .. } = &mut *known;
        let suspected = match &loss {
            Loss::Shares(slots) | Loss::Slots(slots) | Loss::Packs(slots) => slots.clone(),
            _ => 0..0,
        };
        let is_new = match loss {
            Loss::Chunks(path) => {
                lost.chunks.get_or_insert(path);
                *chunk_losses += 1;
                true
            }
            Loss::Shares(slots) => lost.shares.insert(slots),
            Loss::Slots(slots) => lost.slots.insert(slots),
            Loss::LogEnd(end) => {
                let before = lost.log_end;
                lost.log_end = before.max(end);
                end > before
            }
            Loss::Blocks(numbers) => {
                lost.blocks.insert(numbers.start.max(lost.log_start.0.0)..numbers.end)
            }
            Loss::Unknown | Loss::Packs(_) => true,
        };
        *news += u64::from(is_new);
        lost.count += u64::from(is_new);
        let begins_search = is_new && !std::mem::replace(&mut lost.unknown, true);
        if begins_search {
            lost.suspects = Some(Runs::default());
        }
        if let Some(suspects) = lost.suspects.as_mut().filter(|_| is_new) {
            suspects.insert(suspected);
        }
        drop(known);
        if begins_search {
            self.save().ok();
        }
    }

    /// Notes that the bucket may lack these `numbers`, and says whether that is news.
    pub fn open_gap(&self, gap: Gap, numbers: Range<u64>) -> bool {
        let lost = &mut self.known.lock().lost;
        let first = if gap == Gap::Handover { 0 } else { lost.log_start.1.0 };
        lost.gaps[gap].insert(numbers.start.max(first)..numbers.end)
    }

    /// Notes that the bucket has been given these `numbers`, or has given them back.
    pub fn close_gap(&self, gap: Gap, numbers: Range<u64>) {
        self.known.lock().lost.gaps[gap].remove(numbers);
    }

    /// Opens or closes a gap, by whether a reading has found that the bucket `has` these `numbers`.
    pub fn note_reading(&self, gap: Gap, numbers: Range<u64>, has: bool) {
        if has {
            self.close_gap(gap, numbers);
        } else if self.open_gap(gap, numbers) {
            self.known.lock().has_found_gap = true;
        }
    }

    /// Whether a reading has opened a gap since the last call.
    pub fn take_news_of_gaps(&self) -> bool {
        std::mem::take(&mut self.known.lock().has_found_gap)
    }

    /// Lists shares that are owed though no new damage was met, and so begins no search.
    pub fn owe_shares(&self, slots: Range<Slot>) {
        self.known.lock().lost.shares.insert(slots.start.0..slots.end.0);
    }

    /// Has a start miss the first `slots` of the whole log if they are gone, even if all of its files
    /// are put back together. The journal does the same, but learns the length only with a commit.
    pub fn save_log_length(&self, slots: Slot) -> Result<()> {
        let mut known = self.known.lock();
        known.lost.log_length = known.lost.log_length.max(slots);
        drop(known);
        self.save()
    }

    /// The codes of all slots, in a cluster that was founded as `settings` say. It waits for no disk.
    pub fn sizes(&self, settings: &Settings) -> Sizes {
        self.look(|lost| lost.sizes.clone()).unwrap_or_else(|| Sizes::of(settings.thresholds.n))
    }

    /// Takes `sizes`, unless later ones are known. It waits for no disk.
    pub fn learn_sizes(&self, sizes: &Sizes) {
        let known = &mut self.known.lock().lost.sizes;
        if sizes.changes() > known.as_ref().map_or(0, Sizes::changes) {
            *known = Some(sizes.clone());
        }
    }

    /// Lists everything in `found`.
    pub fn add_all(&self, found: Lost) {
        let Lost { chunks, shares, slots, log_end, blocks, unknown, gaps, .. } = found;
        self.strike(|lost| lost.gaps = gaps);
        let losses = chunks.map(Loss::Chunks).into_iter().chain([Loss::LogEnd(log_end)]);
        losses
            .chain(shares.iter().cloned().map(Loss::Shares))
            .chain(slots.iter().cloned().map(Loss::Slots))
            .chain(blocks.iter().cloned().map(Loss::Blocks))
            .chain(unknown.then_some(Loss::ANY_PACK))
            .for_each(|loss| self.add(loss));
    }

    /// Makes the list durable as it now is. It writes only if something has changed.
    pub fn save(&self) -> Result<()> {
        let mut saved = self.saved.lock();
        let lost = self.look(Lost::clone);
        if saved.as_ref() != Some(&lost) {
            *saved = None;
            self.has_saved_search.fetch_and(lost.unknown, SeqCst);
            note::write(&self.files, PATH, &lost)?;
            self.has_saved_search.store(lost.unknown, SeqCst);
            *saved = Some(lost);
        }
        Ok(())
    }

    /// Whether every loss is on the disk, as it must be before a file is deleted. Other changes may lack room.
    pub fn are_durable(&self) -> bool {
        self.save().is_ok() || self.known.lock().news == 0
    }

    /// Whether a start would not know that a search is wanted. It waits for no disk.
    pub fn has_unsaved_search(&self) -> bool {
        self.look(|lost| lost.unknown) && !self.has_saved_search.load(SeqCst)
    }

    /// Whether its file is what was saved, or is in doubt anyway.
    pub fn is_as_saved(&self) -> Result<bool> {
        self.saved.lock().as_ref().map_or(Ok(true), |it| note::holds(&self.files, PATH, it))
    }

    /// Has the next [`Self::save`] write, even if nothing has changed.
    pub fn doubt_file(&self) {
        *self.saved.lock() = None;
    }

    /// Reads the list. It waits for no disk.
    pub fn look<T>(&self, read: impl FnOnce(&Lost) -> T) -> T {
        read(&self.known.lock().lost)
    }

    /// Takes off the list what is back, or is no longer owed.
    pub fn strike(&self, edit: impl FnOnce(&mut Lost)) {
        edit(&mut self.known.lock().lost);
    }

    /// If a search is wanted, the number to give to [`Self::searched`] after it.
    pub fn search_wanted(&self) -> Option<u64> {
        let known = self.known.lock();
        known.lost.unknown.then_some(known.news)
    }

    /// All stores have been read. If more was lost meanwhile, another search is wanted.
    pub fn searched(&self, news: u64) {
        let mut known = self.known.lock();
        if known.news == news {
            (known.lost.unknown, known.lost.suspects) = (false, None);
        }
    }

    pub fn chunk_losses(&self) -> u64 {
        self.known.lock().chunk_losses
    }

    /// The safety records now answer for the first `count` losses of chunks. One that was found since
    /// stays on the list.
    pub fn hand_over(&self, count: u64) {
        let mut known = self.known.lock();
        if count >= known.chunk_losses {
            known.lost.chunks = None;
        }
    }
}
