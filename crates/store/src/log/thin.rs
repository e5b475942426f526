//! Keeping the whole log within its budget, by moving its oldest segment to the archive.
//!
//! The log has taken the place of the chunks that the validator voted for. So the segment is deleted
//! only once the archive holds, for each slot, the batch or the validator's [`Share`] of it (rule S4).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidelog_core::{Encoding, Header, Leaf, Slot};

use super::{FOLDER, LogEntry, WholeLog};
use crate::{
    Result, Retention, Settings, Share,
    archive::packs::Section,
    format::{Draft, Location},
};

/// A slot of the whole log as the archive has it.
#[derive(Serialize, Deserialize)]
pub(crate) enum Archived {
    Whole(LogEntry),
    Thinned { leaf: Leaf, mended: bool, share: Share },
}

impl Archived {
    fn of(entry: LogEntry, settings: &Settings) -> Self {
        if settings.is_mirror()
            || settings.retention == Retention::Whole
            || entry.header.length == 0
        {
            return Self::Whole(entry);
        }
        Self::Thinned { leaf: entry.leaf, mended: entry.mended, share: entry.share(settings) }
    }

    pub fn leaf(&self) -> Leaf {
        let (Self::Whole(LogEntry { leaf, .. }) | Self::Thinned { leaf, .. }) = self;
        *leaf
    }

    pub fn header(&self) -> &Header {
        match self {
            Self::Whole(entry) => &entry.header,
            Self::Thinned { share, .. } => &share.header,
        }
    }

    pub fn is_mended(&self) -> bool {
        let (Self::Whole(LogEntry { mended, .. }) | Self::Thinned { mended, .. }) = self;
        *mended
    }

    pub fn into_share(self, settings: &Settings) -> Share {
        match self {
            Self::Whole(entry) => entry.share(settings),
            Self::Thinned { share, .. } => share,
        }
    }
}

impl LogEntry {
    /// The least that a validator can keep in its place.
    pub(crate) fn share(&self, &Settings { thresholds, me, .. }: &Settings) -> Share {
        let own = if self.chunks.is_empty() {
            Some(Encoding::of(thresholds, &self.bytes).chunk_without_row_path(me))
        } else {
            self.chunks.iter().find(|(holder, _)| *holder == me).map(|(_, chunk)| chunk.clone())
        };
        let all = || Share { header: self.header, chunks: self.chunks.clone() };
        own.map_or_else(all, |chunk| Share::own(self.header, me, chunk))
    }
}

impl WholeLog {
    /// Thinning starts at three quarters of the budget, so that retrieval seldom waits for it.
    pub(crate) fn is_crowded(&self) -> bool {
        let limit = |budget: u64| (budget / 4 * 3).max(Draft::EMPTY);
        self.settings.log_budget.is_some_and(|budget| self.bytes() > limit(budget))
    }

    /// Moves the oldest segment to the archive if the log is crowded, and says whether it did.
    pub(crate) fn thin(&self) -> Result<bool> {
        if self.is_crowded() { self.thin_oldest().map(|()| true) } else { Ok(false) }
    }

    pub(super) fn thin_oldest(&self) -> Result<()> {
        let _alone = self.thinning.lock();
        let segment = self.write(|appender| appender.close_first(self))?;
        let archived: BTreeMap<_, _> = Location::scan::<LogEntry>(&self.files, FOLDER, segment)?
            .map(|(_, entry)| (entry.leaf.slot, Archived::of(entry, &self.settings)))
            .collect();
        self.packs.put(Section::Log, &archived)?;
        let thinned_below = self.audit(segment, &archived)?;
        let bytes = archived.values().map(Draft::size_of).sum();
        self.write(|appender| {
            // The segment may have been lost meanwhile, and the log opened again without it.
            let is_first = appender.is_closed_and_first(segment);
            if is_first { appender.delete_first(self, thinned_below, bytes) } else { Ok(()) }
        })
    }

    /// Lists for repair the slots that `segment` should have held and did not, and returns the
    /// first slot of the next one.
    fn audit(&self, segment: u32, archived: &BTreeMap<Slot, Archived>) -> Result<Slot> {
        let (mut slot, len) = (self.thinned_below(), self.len());
        while slot < len {
            match self.row(slot)? {
                Some(row) if row.location.segment > segment && !row.repaired => break,
                Some(row) if row.location.segment != segment || row.location.size == 0 => {}
                _ if archived.contains_key(&slot) => {}
                _ => self.lose(slot),
            }
            slot = slot.next();
        }
        Ok(slot)
    }
}
