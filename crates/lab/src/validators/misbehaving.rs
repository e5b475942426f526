//! A validator that can be told to lie, or to find its disk full.
//!
//! It reads its [`Orders`] from standard input, and writes how many lies it has told to standard
//! output, each as a line of JSON.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::scenario::{Fault, Lies};

/// All that the validator is to do wrong from now on.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    lies: Vec<Lies>,
    is_disk_full: bool,
}

impl Orders {
    /// The orders that `faults` add up to.
    pub fn of(faults: &[&Fault]) -> Self {
        let lies = faults.iter().filter_map(|fault| match fault {
            Fault::Lie(lies) => Some(lies.clone()),
            _ => None,
        });
        Self { lies: lies.collect(), is_disk_full: faults.contains(&&Fault::FillDisk) }
    }
}

/// The life of such a validator's process.
pub fn misbehave(config: &Path) -> anyhow::Result<()> {
    anyhow::bail!("{} names a validator that must misbehave, and none can yet", config.display())
}
