//! Whether a stored slot is what it says it is, beyond its checksum.

use tidelog_core::{Body, Contents, check};

use super::{Archived, LogEntry};
use crate::Settings;

impl LogEntry {
    /// Whether its bytes, or the chunks of an unclean batch, give its leaf.
    pub(crate) fn is_sound(&self, &Settings { thresholds, .. }: &Settings) -> bool {
        let Self { leaf, mended, header, bytes, chunks, .. } = self.clone();
        let is_clean = chunks.is_empty();
        let batch = match is_clean {
            true => check(thresholds, &header, bytes.clone()).ok().map(Some),
            false => Body::Chunks(chunks).judge(thresholds, &header).ok(),
        };
        batch.is_some_and(|batch| {
            leaf.header == header.digest()
                && leaf.contents == batch.as_ref().map(Contents::of)
                && mended == (!is_clean && batch.is_some())
                && bytes == batch.unwrap_or_default().bytes()
        })
    }
}

impl Archived {
    /// The same for a slot in the archive. If it is thinned, its share is all that can be checked: the
    /// verdict in its leaf is the one that this validator reached when it had the batch.
    pub fn is_sound(&self, settings: &Settings) -> bool {
        match self {
            Self::Whole(entry) => entry.is_sound(settings),
            Self::Thinned { leaf, mended, share } => {
                let is_clean = leaf.contents.is_some() && !mended;
                let has_both_paths = share.chunks.iter().all(|(_, it)| !it.row_path.is_empty());
                leaf.header == share.header.digest()
                    && (is_clean || has_both_paths)
                    && share.is_sound(settings)
            }
        }
    }
}
