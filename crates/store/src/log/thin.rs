//! Keeping the whole log within its budget, by moving its oldest segment to the archive.
//!
//! The whole log's copy of a clean batch is the validator's share of it (rule H10), and a legacy slot
//! rests on its signers (rule H11). So the segment is deleted only once the archive holds, for each slot, the batch or that
//! chunk. Of a mended batch, it is the chunk of the mended bytes (rule S3).

use std::{collections::BTreeMap, io};

use serde::{Deserialize, Serialize};
use tidelog_core::{Chunk, Encoding, Header, Leaf, Peer, Recoding, Sizes, Slot, Thresholds};

use super::{Appender, Closed, Extent, FOLDER, LogEntry, Replay, WholeLog};
use crate::{
    Error, Result, Settings,
    format::{Draft, Location, Manifest, segment_path},
    losses::Loss,
    reserve::Reserve,
};

/// A slot of the whole log as the archive has it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Archived {
    Whole(LogEntry),
    Thinned { leaf: Leaf, header: Header, chunk: Chunk },
    Recoded { leaf: Leaf, header: Header, recoding: Box<Recoding> },
}

impl Archived {
    fn of(entry: LogEntry, settings: &Settings, sizes: &Sizes) -> Self {
        let LogEntry { leaf, header, .. } = entry;
        let thinned = match entry.recoding.clone() {
            _ if settings.archives_whole() || entry.bytes.is_empty() => None,
            Some(recoding) => Some(Self::Recoded { leaf, header, recoding }),
            None => own_chunk(&entry, settings.me, sizes.at(leaf.slot))
                .map(|chunk| Self::Thinned { leaf, header, chunk }),
        };
        thinned.unwrap_or(Self::Whole(LogEntry { chunks: Vec::new(), ..entry }))
    }

    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Whole(_))
    }

    pub fn leaf(&self) -> Leaf {
        match self {
            Self::Whole(LogEntry { leaf, .. })
            | Self::Thinned { leaf, .. }
            | Self::Recoded { leaf, .. } => *leaf,
        }
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Whole(LogEntry { header, .. })
            | Self::Thinned { header, .. }
            | Self::Recoded { header, .. } => header,
        }
    }

    pub fn recoding(&self) -> Option<&Recoding> {
        match self {
            Self::Whole(entry) => entry.recoding.as_deref(),
            Self::Thinned { .. } => None,
            Self::Recoded { recoding, .. } => Some(recoding),
        }
    }

    /// Whether it fits its own header. A whole batch must give its leaf, and a chunk must be this validator's.
    pub fn is_sound(&self, me: Peer, sizes: &Sizes) -> bool {
        let (leaf, header) = (self.leaf(), self.header());
        let code = sizes.at(leaf.slot);
        let has_sound_bytes = match self {
            Self::Whole(entry) => entry.is_sound(me, sizes),
            Self::Thinned { chunk, .. } => {
                chunk.clone().verify(code, header, me.chunk_under(code)).is_some()
            }
            Self::Recoded { recoding, .. } => {
                recoding.clone().verify(code, header, me.chunk_under(code)).is_some()
            }
        };
        has_sound_bytes && leaf.header == header.digest()
    }

    /// The own chunk under the header's root, which only a clean batch gives.
    pub fn into_chunk(self, me: Peer, code: Thresholds) -> Option<Chunk> {
        match self {
            Self::Whole(LogEntry { recoding: Some(_), .. }) | Self::Recoded { .. } => None,
            Self::Whole(entry) => entry.leaf.contents.and_then(|_| own_chunk(&entry, me, code)),
            Self::Thinned { chunk, .. } => Some(chunk),
        }
    }
}

/// `None` if `code` is not the batch's, as in the moment after a start that has lost the list of codes.
fn own_chunk(entry: &LogEntry, me: Peer, code: Thresholds) -> Option<Chunk> {
    let encoding = Encoding::of(code, &entry.bytes);
    (encoding.root() == entry.header.root)
        .then(|| encoding.chunk_without_row_path(me.chunk_under(code)))
}

fn is_full(cause: &io::Error) -> bool {
    cause.kind() == io::ErrorKind::StorageFull
}

impl WholeLog {
    /// Thinning starts at three quarters of the budget, so that retrieval seldom waits for it.
    pub(crate) fn is_crowded(&self) -> bool {
        let limit = |budget: u64| (budget / 4 * 3).max(Draft::EMPTY);
        self.settings.log_budget.is_some_and(|budget| self.bytes() > limit(budget))
    }

    /// Moves the oldest segment to the archive if the log is crowded, and says whether it did.
    pub(crate) fn thin(&self, reserve: &Reserve) -> Result<bool> {
        if !self.is_crowded() {
            return Ok(false);
        }
        self.thin_oldest(reserve).map(|()| true)
    }

    pub(super) fn thin_oldest(&self, reserve: &Reserve) -> Result<()> {
        let mut uploaded = self.thinning.lock();
        let segment = self.oldest_closed()?;
        let delete = |thinned_below| {
            self.losses.save()?;
            self.write(|appender| appender.delete_first(self, segment, thinned_below))
        };
        let thinned_below = match uploaded.take().filter(|(it, _)| *it == segment) {
            Some((_, thinned_below)) => thinned_below,
            None => {
                let archived = self.as_archived(segment)?;
                match self.upload(segment, &archived) {
                    // Only an archive in a folder fails like this, and that shares the disk.
                    Err(Error::Archive { cause, .. })
                        if is_full(&cause) && !self.settings.archives_whole() =>
                    {
                        return reserve.without(|| delete(self.upload(segment, &archived)?));
                    }
                    outcome => outcome?,
                }
            }
        };
        let deleted = match reserve.lend_to(|| delete(thinned_below)) {
            Err(error) if error.is_for_want_of_room() && self.losses.are_durable() => {
                self.delete_in_place(segment, thinned_below)
            }
            deleted => deleted,
        };
        let lacks_room = deleted.as_ref().is_err_and(Error::is_for_want_of_room);
        *uploaded = lacks_room.then_some((segment, thinned_below));
        deleted
    }

    fn as_archived(&self, segment: u32) -> Result<BTreeMap<Slot, Archived>> {
        let sizes = self.losses.sizes(&self.settings);
        Ok(Location::scan::<LogEntry>(&self.files, FOLDER, segment)?
            .map(|(_, entry)| (entry.leaf.slot, Archived::of(entry, &self.settings, &sizes)))
            .collect())
    }

    /// Puts the slots of `segment` in the archive, and returns the first slot of the next.
    fn upload(&self, segment: u32, archived: &BTreeMap<Slot, Archived>) -> Result<Slot> {
        self.put_tagged(archived)?;
        let thinned_below = self.audit(segment, archived)?;
        if self.files.has_damage(&segment_path(FOLDER, segment)) {
            // It may also have held the repairs of older slots, which the audit does not go back to.
            self.losses.add(Loss::Unknown);
        }
        Ok(thinned_below)
    }

    /// The last resort on a full disk whose reserve is gone or too small.
    fn delete_in_place(&self, segment: u32, thinned_below: Slot) -> Result<()> {
        self.writer.reset(|| {
            let (mut manifest, is_found) = Manifest::<Closed>::read(&self.files, FOLDER)?;
            if is_found && manifest.first == segment && segment < manifest.last {
                manifest.note_thinning(&self.files, thinned_below)?;
                self.extent.lock().first_segment = segment + 1;
                manifest.delete_first_in_place(&self.files, FOLDER)?;
            }
            Appender::recover(self, Replay::Needed)
        })
    }

    /// The oldest segment, which is written no more. After a failed append the writer may need room to
    /// recover, but gets none of the reserve yet: while the archive is down, appends would use that up.
    fn oldest_closed(&self) -> Result<u32> {
        self.write(|appender| appender.close_first(self)).or_else(|error| {
            let Extent { first_segment, last_segment, .. } = *self.extent.lock();
            let is_closed = error.is_for_want_of_room() && first_segment < last_segment;
            is_closed.then_some(first_segment).ok_or(error)
        })
    }

    /// Lists for repair the slots that `segment` should have held and did not, and returns the
    /// first slot of the next one.
    fn audit(&self, segment: u32, archived: &BTreeMap<Slot, Archived>) -> Result<Slot> {
        let (mut slot, len) = (self.thinned_below(), self.len());
        while slot < len {
            match self.row(slot)? {
                Some(row) if row.location.segment > segment && !row.repaired => break,
                Some(row) if row.location.segment != segment => {}
                _ if archived.contains_key(&slot) => {}
                _ => drop(self.damaged(slot)),
            }
            slot = slot.next();
        }
        Ok(slot)
    }
}
