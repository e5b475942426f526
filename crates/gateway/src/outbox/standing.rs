//! Whether an outbox can be trusted to know every key that was paid in its name.
//!
//! A folder that is not where it last stamped has been moved, or is a backup, or is a copy of one that
//! still runs. Only the log can tell which. It is asked twice: before the folder takes a new key, and
//! again before it first stamps one, since a copy that was idle until then has left nothing in the log.

use std::path::Path;
use std::sync::Arc;

use tidelog_core::Slot;
use tidelog_store::Disk;

use super::conversion::Conversion;
use super::label::{Home, Label};
use crate::{Error, Refusal};

/// What an outbox may do beyond answering its known keys, and finishing what it has stamped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Nothing yet: it is not where it was.
    Moved,
    /// It is moved, and the log has shown nothing against it so far. It takes keys, and stamps none.
    Checked,
    /// Nothing yet: it had an earlier format, and its [`Conversion`] is not cleared.
    Converted,
    /// Nothing, unless an operator overrules it: it had an earlier format, and in this slot or later the log
    /// holds a payment in its name that it does not know.
    Suspect(Slot),
    /// Everything.
    AtHome,
    /// Nothing, for good: this slot holds a seal that it has not made.
    Outdated(Slot),
}

impl Standing {
    /// What is said of a key that the outbox does not know, if that need not mean that it is free.
    pub fn doubt(self) -> Option<Refusal> {
        match self {
            Self::Moved => Some(Refusal::Moved),
            Self::Converted => Some(Refusal::Converted),
            Self::Suspect(slot) => Some(Refusal::Suspect(slot)),
            Self::Outdated(slot) => Some(Refusal::Outdated(slot)),
            Self::Checked | Self::AtHome => None,
        }
    }
}

/// Keeps a standing, and writes to the label what must outlast a restart.
pub struct Residence {
    pub(super) disk: Arc<dyn Disk>,
    label: Label,
    here: Home,
    is_checked: bool,
}

impl Residence {
    pub fn new(disk: Arc<dyn Disk>, folder: &Path, label: Label) -> Result<Self, Error> {
        Ok(Self { disk, label, here: Home::of(folder)?, is_checked: false })
    }

    pub fn standing(&self) -> Standing {
        let doubted = self.conversion().filter(|it| !it.is_cleared());
        let is_at_home = self.label.home == self.here;
        match (self.label.outdated_at, doubted) {
            (Some(slot), _) => Standing::Outdated(slot),
            (_, Some(Conversion { suspect_at: Some(slot), .. })) => Standing::Suspect(slot),
            _ if !is_at_home && !self.is_checked => Standing::Moved,
            (_, Some(_)) => Standing::Converted,
            _ if is_at_home => Standing::AtHome,
            _ => Standing::Checked,
        }
    }

    /// Takes a moved folder one step further.
    pub fn pass_check(&mut self) -> Result<(), Error> {
        if self.standing() == Standing::Checked {
            self.label.home = self.here;
            self.label.write(&self.disk)?;
        }
        self.is_checked = true;
        Ok(())
    }

    pub fn conversion(&self) -> Option<Conversion> {
        self.label.conversion
    }

    pub fn keep_conversion(&mut self, conversion: Conversion) -> Result<(), Error> {
        self.label.conversion = Some(conversion);
        self.label.write(&self.disk)
    }

    pub fn outdate(&mut self, slot: Slot) -> Result<(), Error> {
        self.label.outdated_at = Some(slot);
        self.label.write(&self.disk)
    }
}
