//! The file `label`: whose folder this is, and where its history begins.
//!
//! Without the latter, a lost first segment would pass for one whose keys were old enough to forget.

use serde::{Deserialize, Serialize};
use tidelog_core::{Account, Digest};

use super::frames::{self, Files};
use crate::Error;

const PATH: &str = "label";
const DRAFT: &str = "label.draft";
/// The format of the whole folder. It is the first record of the label in every release.
const FORMAT: u32 = 1;

/// The account whose keys a folder holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The cluster's identity.
    pub cluster: Digest,
    /// The account.
    pub account: Account,
}

impl Owner {
    pub(super) fn check(self, found: Self) -> Result<(), Error> {
        if found.cluster != self.cluster {
            return Err(Error::OtherCluster { found: found.cluster, expected: self.cluster });
        }
        if found.account != self.account {
            return Err(Error::OtherAccount { found: found.account, expected: self.account });
        }
        Ok(())
    }
}

/// The first segment of the history, and the chain hash before it.
pub type Beginning = (u32, Digest);

/// `None` if the folder has no history, or its label is missing or damaged.
pub fn read(files: &Files, owner: Owner) -> Result<Option<Beginning>, Error> {
    let mut scan = files.scan(PATH)?;
    match scan.next::<u32>().flatten() {
        Some(FORMAT) => {}
        Some(format) => return Err(Error::Format(format)),
        None => return Ok(None),
    }
    let Some((found, beginning)) = scan.next().flatten() else { return Ok(None) };
    owner.check(found).map(|()| beginning)
}

pub fn write(files: &Files, owner: Owner, beginning: Option<Beginning>) -> Result<(), Error> {
    let mut bytes = frames::encode(PATH, 0, &FORMAT);
    bytes.extend(frames::encode(PATH, bytes.len() as u64, &(owner, beginning)));
    files.call(PATH, |disk| {
        disk.truncate(DRAFT, 0)?;
        disk.write(DRAFT, 0, &bytes)?;
        disk.sync(DRAFT)?;
        disk.rename(DRAFT, PATH)?;
        disk.sync_folder("")
    })
}
