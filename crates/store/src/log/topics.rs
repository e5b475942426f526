//! The index by topic: reading one topic of a slot, and not its whole batch.
//!
//! A batch's outline is in the same frame as the batch, behind the entry. So it is synced, counted, repaired and
//! thinned with it, and needs no recovery of its own. Whoever decodes the entry ignores what follows it.
//!
//! ```text
//! | heads | leaf, mended, header | batch | chunks | outline | where the batch starts | the outline's length |
//! ```
//!
//! Reading a part of a frame passes by its checksum. What is found is held against the slot's leaf instead.

use std::ops::Range;

use serde::{Serialize, Serializer};
use tidelog_core::{Slot, TopicOutline, TopicSlot, codec};

use super::{FOLDER, LogEntry, Row, WholeLog};
use crate::format::{Draft, segment_path};

/// The two numbers at the end of the frame.
const FOOTER_BYTES: usize = 8;

/// What the frame of an entry holds.
pub(super) struct Outlined<'a>(pub &'a LogEntry);

impl Serialize for Outlined<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entry @ LogEntry { leaf, mended, header, bytes, outline, .. } = self.0;
        if outline.is_empty() {
            return entry.serialize(serializer);
        }
        let start = Draft::size_of(&(leaf, mended, header, bytes)) - bytes.len() as u64;
        let footer = [start as u32, outline.len() as u32].map(u32::to_le_bytes);
        (entry, outline, footer).serialize(serializer)
    }
}

impl WholeLog {
    /// What `slot` lists under `topic`, with its proof, and how many bytes were read for it. This is `None` if it
    /// takes the whole entry: the batch has no outline, or is in the archive, or something is wrong with it.
    pub fn topic(&self, slot: Slot, topic: &[u8]) -> Option<(TopicSlot, usize)> {
        let Row { leaf, location, .. } = (slot < self.len()).then(|| self.row(slot).ok()?)??;
        if let Some(without_payments) = TopicOutline::default().slot(&leaf, topic, |_| None) {
            return Some((without_payments, 0));
        }
        let (path, size) = (segment_path(FOLDER, location.segment), location.size as usize);
        let mut bytes_read = 0;
        let mut read = |part: Range<usize>| {
            let offset = u64::from(location.offset) + part.start as u64;
            let is_there = part.end <= size && self.is_local(&location);
            bytes_read += part.len();
            is_there.then(|| self.files.read(&path, offset, part.len()).ok())?
        };
        let end = size.checked_sub(FOOTER_BYTES)?;
        let footer: [[u8; 4]; 2] = codec::decode(&read(end..size)?).ok()?;
        let [start, length] = footer.map(|number| u32::from_le_bytes(number) as usize);
        let outline = TopicOutline::read(start, end.checked_sub(length)?..end, &mut read)?;
        let found = outline.slot(&leaf, topic, read)?;
        Some((found, bytes_read))
    }
}
