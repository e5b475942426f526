//! Reading one topic of a slot, and not its whole batch.
//!
//! A batch's [outline](TopicOutline) is in the same frame as the batch, behind the entry. So it is synced, counted,
//! repaired and thinned with it, and needs no recovery of its own. Whoever decodes the entry ignores what follows it.
//!
//! ```text
//! | heads | leaf, recoding, header | batch | chunks | outline | where the batch starts | the outline's length |
//! ```
//!
//! A read of a part of a frame cannot use its checksum, nor tell whether the frame has an outline at all. Neither
//! matters, since only what fits the slot's leaf is returned.

use std::ops::Range;

use serde::{Serialize, Serializer};
use tidelog_core::{Leaf, Slot, TopicOutline, TopicSlot, codec};

use super::{FOLDER, LogEntry, Row, WholeLog};
use crate::{
    disk::Files,
    format::{Draft, Location, segment_path},
};

/// The two numbers at the end of a frame.
type Footer = [[u8; size_of::<u32>()]; 2];

/// What the frame of an entry holds.
pub(crate) struct Outlined<'a>(pub &'a LogEntry);

impl Serialize for Outlined<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let entry @ LogEntry { leaf, recoding, header, bytes, outline, .. } = self.0;
        if outline.is_empty() {
            return entry.serialize(serializer);
        }
        let batch_start = Draft::size_of(&(leaf, recoding, header, bytes)) - bytes.len() as u64;
        let footer: Footer = [batch_start as u32, outline.len() as u32].map(u32::to_le_bytes);
        (entry, outline, footer).serialize(serializer)
    }
}

impl WholeLog {
    /// What `slot` lists under `topic`, with its proof, and how many bytes were read for it. This is `None` if it
    /// takes the whole entry: the batch has no outline, or is in the archive, or something is wrong with it.
    pub fn topic(&self, slot: Slot, topic: &[u8]) -> Option<(TopicSlot, usize)> {
        let Row { leaf, location, .. } =
            (slot < self.len()).then(|| self.local_row(slot).ok()?)??;
        let location = Some(location).filter(|it| self.is_local(it));
        read_topic((&self.files, FOLDER), &leaf, location, topic)
    }
}

/// Like [`WholeLog::topic`], for the slot of `leaf`, whose frame may be at a `location` in `folder`.
pub(crate) fn read_topic(
    (files, folder): (&Files, &str),
    leaf: &Leaf,
    location: Option<Location>,
    topic: &[u8],
) -> Option<(TopicSlot, usize)> {
    if let Some(without_payments) = TopicOutline::default().slot(leaf, topic, |_| None) {
        return Some((without_payments, 0));
    }
    let location = location?;
    let (path, size) = (segment_path(folder, location.segment), location.size as usize);
    let mut bytes_read = 0;
    let mut read = |part: Range<usize>| {
        let offset = u64::from(location.offset) + part.start as u64;
        let is_there = part.end <= size;
        bytes_read += part.len();
        is_there.then(|| files.read(&path, offset, part.len()).ok())?
    };
    let end = size.checked_sub(size_of::<Footer>())?;
    let footer: Footer = codec::decode(&read(end..size)?).ok()?;
    let [batch_start, length] = footer.map(|number| u32::from_le_bytes(number) as usize);
    // A frame without an outline ends in bytes that a client has chosen.
    let start = end.checked_sub(length).filter(|_| length <= TopicOutline::most_bytes(size))?;
    let outline = TopicOutline::read(batch_start, start..end, &mut read)?;
    let found = outline.slot(leaf, topic, read)?;
    Some((found, bytes_read))
}
