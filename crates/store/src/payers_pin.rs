//! The list of payers to which this validator has bound itself (rule M8).
//!
//! Peers can teach it the pin again, so one that is lost is no loss that must be restored.

use serde::{Deserialize, Serialize};
use tidelog_core::Digest;

use crate::{Result, Store, format::note};

/// It has a folder to itself, since the files of one folder share a draft.
pub(crate) const PATH: &str = "payers/pin";

/// What the disk says of the payers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PayersPin {
    /// The fingerprint of their list.
    pub fingerprint: Digest,
    /// Whether a quorum is known to have pinned it, so that blocks may depend on it.
    pub is_in_force: bool,
}

impl Store {
    /// The pin, unless there is none or both of its copies are damaged.
    pub fn payers_pin(&self) -> Result<Option<PayersPin>> {
        note::read(&self.files, PATH)
    }

    /// Makes `pin` durable, whether or not the file seems to hold it: its last sync may have failed.
    pub fn pin_payers(&self, pin: PayersPin) -> Result<()> {
        note::write(&self.files, PATH, &pin)
    }

    /// Writes `pin` anew if its file has been damaged or deleted.
    pub fn mend_payers_pin(&self, pin: PayersPin) -> Result<()> {
        note::ensure(&self.files, PATH, &pin)
    }
}
