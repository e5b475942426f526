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
    /// Everything, once a [converted](super::Conversion) folder has read the log.
    AtHome,
    /// Nothing, for good: this slot holds a seal that it has not made.
    Outdated(Slot),
}

impl Standing {
    /// What is said of a key that the outbox does not know, if that need not mean that it is free.
    pub fn doubt(self) -> Option<Refusal> {
        match self {
            Self::Moved => Some(Refusal::Moved),
            Self::Outdated(slot) => Some(Refusal::Outdated(slot)),
            Self::Checked | Self::AtHome => None,
        }
    }
}

/// Keeps a standing, and writes to the label what must outlast a restart.
pub struct Residence {
    disk: Arc<dyn Disk>,
    label: Label,
    here: Home,
    is_checked: bool,
}

impl Residence {
    pub fn new(disk: Arc<dyn Disk>, folder: &Path, label: Label) -> Result<Self, Error> {
        Ok(Self { disk, label, here: Home::of(folder)?, is_checked: false })
    }

    pub fn standing(&self) -> Standing {
        match self.label.outdated_at {
            Some(slot) => Standing::Outdated(slot),
            None if self.label.home == self.here => Standing::AtHome,
            None if self.is_checked => Standing::Checked,
            None => Standing::Moved,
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

    pub fn may_stamp(&self) -> bool {
        self.standing() == Standing::AtHome && self.conversion().is_none_or(|it| it.end.is_some())
    }

    pub fn conversion(&self) -> Option<&Conversion> {
        self.label.conversion.as_ref()
    }

    /// Unless it `is_due`, it is written only with the next label.
    pub fn keep_conversion(&mut self, conversion: Conversion, is_due: bool) -> Result<(), Error> {
        self.label.conversion = Some(conversion);
        if is_due { self.label.write(&self.disk) } else { Ok(()) }
    }

    pub fn outdate(&mut self, slot: Slot) -> Result<(), Error> {
        self.label.outdated_at = Some(slot);
        self.label.write(&self.disk)
    }
}
