//! Finding a leaver's pieces in the log, whichever members have sealed them (rule H14).

use std::collections::{BTreeMap, HashMap};

use tidelog_core::{Batch, BlockNumber, NodeId, Slot, ValidatorId};
use tidelog_store::Store;

use super::piece::{self, Contents};

/// More pieces than an honest member takes under the default quota. A liar can give any batch a leaver's nonce.
const MOST_OF_A_LANE: usize = 16_384;

/// The pieces in the blocks since one leaver has left. Each block is read once while the process runs.
pub(super) struct PieceSearch {
    leaver: NodeId,
    searched: BlockNumber,
    slots: HashMap<Contents, Slot>,
    by_lane: BTreeMap<ValidatorId, usize>,
}

impl PieceSearch {
    /// For a `leaver` that had its seat up to the block `last`.
    pub fn new(leaver: NodeId, last: BlockNumber) -> Self {
        Self { leaver, searched: last, slots: HashMap::new(), by_lane: BTreeMap::new() }
    }

    /// Searches on to the block `last`. It is `None` if a block is missing or cannot be read now.
    pub fn advance(&mut self, store: &Store, last: BlockNumber) -> Option<()> {
        let nonce = piece::nonce(self.leaver);
        while self.searched < last {
            let block = store.blocks().get(self.searched.next()).ok()??;
            for (slot, header) in block.slots().filter(|it| it.1.is_plain()) {
                let contents = Contents::of_slot(header, block.code());
                let count = self.by_lane.entry(header.lane).or_default();
                if contents.nonce == nonce && *count < MOST_OF_A_LANE {
                    *count += 1;
                    self.slots.entry(contents).or_insert(slot);
                }
            }
            self.searched = block.block.number;
        }
        Some(())
    }

    /// A slot that holds `piece`, among those that have been searched.
    pub fn slot_of(&self, store: &Store, piece: &Batch) -> Option<Slot> {
        let sizes = store.sizes();
        let mut coded = sizes.all().map(|code| Contents::of_piece(piece, self.leaver, code));
        coded.find_map(|contents| self.slots.get(&contents).copied())
    }
}
