//! Keeping the index and the tree within their budget (rule S11).
//!
//! The rows of thinned slots move to the [archive](crate::index), and with them the nodes of the
//! tree that end among those slots. The roots of the largest such subtrees stay in the list of
//! losses. So a start, an append and a proof of a later slot never need the archive.

use tidelog_core::Slot;

use super::{Row, WholeLog};
use crate::{Result, format::PIECE_ROWS, index::Kind, reserve::Reserve};

/// What a slot takes of the index and of the tree.
const BYTES_PER_SLOT: u64 = 205;

impl WholeLog {
    /// The rows and the nodes of the slots from this one on are all on the disk.
    pub fn indexed_from(&self) -> Slot {
        Slot(self.rows.local_from()).max(self.start())
    }

    /// Moves a piece of the index and one of the tree to the archive, if they are over their budget,
    /// and says whether to call again.
    pub(crate) fn move_rows(&self, reserve: &Reserve) -> Result<bool> {
        let kept = (self.settings.index_budget() / BYTES_PER_SLOT).max(1);
        let old = self.thinned_below().min(self.len().minus(kept)).minus(self.start().0);
        let end = self.start().plus(old.0 / PIECE_ROWS * PIECE_ROWS);
        if end > self.indexed_from()
            && self.settings.archive_key.is_some()
            && let Some((nodes_end, peaks)) = self.tree.summary(end)?
        {
            self.losses.strike(|lost| {
                lost.archived_rows.raise(Kind::Slots as usize, end.0);
                lost.archived_rows.raise(Kind::Tree as usize, nodes_end);
                lost.archived_rows.peaks = peaks;
            });
        }
        let first_segment = self.extent.lock().first_segment;
        let as_archived = |row: Row| {
            (!self.is_local(&row.location))
                .then(|| Row { location: row.location.archived(), ..row })
        };
        Ok(self.rows.move_piece(reserve, first_segment, as_archived)?
            | self.tree.nodes.move_piece(reserve, 0, Some)?)
    }

    /// Has the next reads go to the archive, which may have lost what the caches still hold.
    pub(crate) fn forget_cached(&self) {
        self.rows.forget_cached();
        self.tree.nodes.forget_cached();
    }
}
