//! The file `label`: whose folder this is, where its history begins, and how old that is.
//!
//! Without the beginning, a lost first segment would pass for one whose keys were old enough to forget.

use serde::{Deserialize, Serialize};
use tidelog_core::{Account, Digest};

use super::ages::Ages;
use super::former_ages::FormerAges;
use super::frames::{self, Files};
use crate::Error;

const PATH: &str = "label";
const DRAFT: &str = "label.draft";
/// The format of the whole folder. It is the first record of the label in every release.
/// Earlier releases refuse a folder once its label is rewritten, which a start does first.
const FORMAT: u32 = 3;
/// That of release 0.4.0, whose journal had no parity and listed all pending keys in each entry.
const SECOND_FORMAT: u32 = 2;
/// That of the releases before protocol 5.
const FIRST_FORMAT: u32 = 1;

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

/// What a label says of its folder's history.
pub struct Label {
    pub beginning: Beginning,
    /// A label of ec3b636a has none.
    pub ages: Option<Ages>,
    /// Whether it is from before protocol 5.
    pub is_former: bool,
    /// Whether it has any earlier format.
    pub is_outdated: bool,
}

/// `None` if the folder has no history, or its label is missing or damaged.
pub fn read(files: &Files, owner: Owner) -> Result<Option<Label>, Error> {
    let mut scan = files.scan(PATH)?;
    let (is_former, is_outdated) = match scan.next::<u32>().flatten() {
        Some(format @ (FIRST_FORMAT | SECOND_FORMAT | FORMAT)) => {
            (format == FIRST_FORMAT, format != FORMAT)
        }
        Some(format) => return Err(Error::Format(format)),
        None => return Ok(None),
    };
    let Some((found, beginning)) = scan.next::<(_, Option<_>)>().flatten() else { return Ok(None) };
    owner.check(found)?;
    let has_ages = !is_former || scan.offset() < files.size(PATH)?;
    let ages = match is_former {
        true => scan.next::<FormerAges>().flatten().map(Ages::from),
        false => scan.next().flatten(),
    };
    let beginning = beginning.filter(|_| has_ages == ages.is_some());
    Ok(beginning.map(|beginning| Label { beginning, ages, is_former, is_outdated }))
}

/// Queues a new label.
pub fn write(files: &Files, owner: Owner, history: Option<(Beginning, &Ages)>) {
    let (beginning, ages) = history.unzip();
    let mut bytes = frames::encode(PATH, 0, &FORMAT);
    bytes.extend(frames::encode(PATH, bytes.len() as u64, &(owner, beginning)));
    if let Some(ages) = ages {
        bytes.extend(frames::encode(PATH, bytes.len() as u64, ages));
    }
    files.later(PATH, move |disk, path| {
        disk.truncate(DRAFT, 0)?;
        disk.write(DRAFT, 0, &bytes)?;
        disk.sync(DRAFT)?;
        disk.rename(DRAFT, path)?;
        disk.sync_folder("")
    });
}
