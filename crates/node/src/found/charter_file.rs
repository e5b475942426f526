//! The file in which a drafted charter goes from one operator to the next (rule H2).

use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Charter, FileError, Handover};

use super::armor::Armored;

/// A `.charter` file, not yet checked.
#[derive(Clone, Serialize, Deserialize)]
pub struct CharterFile {
    /// The charter's bytes.
    pub charter: Bytes,
    /// What has ended each epoch before the present one, from epoch 0 on. With these, whoever holds only
    /// the founders' cluster file can check the charter offline.
    pub handovers: Vec<Handover>,
}

impl Armored for CharterFile {
    const LABEL: &str = "CHARTER";
    const WRITER: &str = "tidelog charter draft";
}

impl CharterFile {
    /// Reads the file at `path`, and checks the charter by itself.
    pub fn open(path: &Path) -> Result<(Charter, Vec<Handover>), FileError> {
        let Self { charter, handovers } = Self::load(path)?;
        let refuse = |error| FileError::new(path, error, "have it drafted again");
        Ok((Charter::parse(&charter).map_err(refuse)?, handovers))
    }
}
