//! The index of the whole log, which leads from each slot to its leaf and its frame.

use serde::{Deserialize, Serialize};
use tidelog_core::Leaf;

use super::entry::Archived;
use crate::{format::Location, index::Index};

#[derive(Serialize, Deserialize)]
pub(super) struct Row {
    pub leaf: Leaf,
    pub mended: bool,
    pub location: Location,
    /// Whether the frame is a repair, and so lies out of slot order.
    pub repaired: bool,
    /// Whether the slot gets a [tag](super::vouched) when it is thinned. In the rows of releases that had no
    /// tags this is padding, which reads as `false`.
    pub is_tagged: bool,
}

impl Row {
    /// The row of a slot that only the archive has.
    pub fn archived(slot: &Archived) -> Self {
        let location = Location { segment: 0, offset: 0, size: 0 };
        let mended = slot.recoding().is_some();
        Self { leaf: slot.leaf(), mended, location, repaired: false, is_tagged: true }
    }
}

/// Wide enough for any slot below 2⁴² in any segment below 2²⁸, with its minute, since a batch has fewer than 2²¹ indices
/// and a frame fewer than 2²⁸ bytes. A thousand slots a second stay below that for 139 years.
pub(super) type Rows = Index<Row, 129>;

#[cfg(test)]
mod tests {
    use tidelog_core::{
        Account, Contents, Digest, ExactTime, Minute, Payers, Slot, SlotKind, SlotTime, Timestamp,
        codec,
    };

    use super::*;

    #[test]
    fn the_widest_row_fits_its_table() {
        let contents =
            Some(Contents { count: (1 << 21) - 1, root: Digest::ZERO, topics: Digest::ZERO });
        let (slot, kind) =
            (Slot((1 << 42) - 1), SlotKind::Counted(Account(Payers::MAX_ACCOUNTS - 1)));
        let location = Location { segment: (1 << 28) - 1, offset: u32::MAX, size: (1 << 28) - 1 };
        let exact = ExactTime { time: Timestamp::LAST, checked: true };
        for time in [SlotTime::Minute(Minute::LAST), SlotTime::Exact(exact)] {
            let leaf = Leaf { slot, header: Digest::ZERO, contents, kind, time };
            let row = Row { leaf, mended: true, location, repaired: true, is_tagged: true };
            assert_eq!(codec::encode(&row).len(), 129);
        }
    }
}
