//! Whether an outbox can be trusted to know every key that was paid in its name.
//!
//! A folder that is not where it last stamped has been moved, or is a backup, or is a copy of one that
//! still runs. Only the log can tell which. It is asked twice: before the folder takes a new key, and
//! again before it first stamps one, since a copy that was idle until then has left nothing in the log.
//!
//! A backup that is put back in place looks like a restart. So the second check follows every opening. The
//! first does not, since a restart must take keys with no validator.

use std::path::Path;
use std::sync::Arc;

use tidelog_core::Slot;
use tidelog_store::Disk;

use super::conversion::Conversion;
use super::label::{Home, Label, Origin};
use crate::{Error, Refusal};

/// What an outbox may do beyond answering its known keys, and finishing what it has stamped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Nothing yet: it is not where it was.
    Moved,
    /// The log has shown nothing against it so far. It takes keys, and stamps none until it is checked again.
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
    /// How many of the two checks it has passed, or is spared, since it was opened.
    checks: u8,
}

impl Residence {
    pub fn new(
        disk: Arc<dyn Disk>,
        folder: &Path,
        label: Label,
        origin: Origin,
    ) -> Result<Self, Error> {
        let here = Home::of(folder)?;
        // Nobody can have paid in the name of a new one.
        let checks = if origin == Origin::New { 2 } else { (label.home == here).into() };
        Ok(Self { disk, label, here, checks })
    }

    pub fn standing(&self) -> Standing {
        let doubted = self.conversion().filter(|it| !it.is_cleared());
        match (self.label.outdated_at, doubted) {
            (Some(slot), _) => Standing::Outdated(slot),
            (_, Some(Conversion { suspect_at: Some(slot), .. })) => Standing::Suspect(slot),
            _ if self.checks == 0 => Standing::Moved,
            (_, Some(_)) => Standing::Converted,
            _ if self.checks == 1 => Standing::Checked,
            _ => Standing::AtHome,
        }
    }

    /// Takes it one step further, if it waits for a check.
    pub fn pass_check(&mut self) -> Result<(), Error> {
        match self.standing() {
            Standing::Moved => self.checks = 1,
            Standing::Checked => {
                if std::mem::replace(&mut self.label.home, self.here) != self.here {
                    self.label.write(&self.disk)?;
                }
                self.checks = 2;
            }
            _ => {}
        }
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
