//! Verifying what an offline mirror serves (rule U9).
//!
//! No member can be asked for fresh acks, so those of the epoch that made them must do. Nobody need
//! guard retired keys, so an epoch with more than f of them counts only at the user's wish (rule H9).

use std::sync::Arc;

use tidelog_core::{Ack, Block, Cluster, Receipt};

use crate::Offline;
use crate::error::Lie;

pub(crate) struct Past {
    pub cluster: Arc<Cluster>,
    pub offline: Offline,
}

impl Past {
    /// Checks that `acks` prove these `blocks`, each the parent of the next.
    pub fn verify_order(&self, blocks: &[Block], acks: &[Ack]) -> Result<(), Lie> {
        self.require_trusted(self.cluster.verify_order(blocks, acks)?)
    }

    pub fn verify_receipt(&self, receipt: &Receipt) -> Result<(), Lie> {
        self.cluster.verify(receipt)?;
        self.require_trusted(receipt.epoch())
    }

    pub fn require_trusted(&self, epoch: u64) -> Result<(), Lie> {
        let is_trusted =
            self.offline.accepts_retired_keys || !self.cluster.retired_keys_can_forge(epoch);
        is_trusted.then_some(()).ok_or(Lie::RetiredKeys(epoch))
    }
}
