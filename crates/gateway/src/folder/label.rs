//! The file `label`: whose folder this is, where its history begins, and how old that is.
//!
//! Without the beginning, a lost first segment would pass for one whose keys were old enough to forget.

use serde::{Deserialize, Serialize};
use tidelog_core::{Account, Digest};

use super::ages::Ages;
use super::former_ages::{FormerAges, SecondAges};
use super::frames::{self, Files, Scan};
use crate::Error;

pub const PATH: &str = "label";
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
    /// Whether it has any earlier format.
    pub is_outdated: bool,
}

/// `None` if the folder has no history, or its label is missing or damaged.
pub fn read(files: &Files, owner: Owner) -> Result<Option<Label>, Error> {
    let mut scan = files.scan(PATH)?;
    let format = match scan.next::<u32>().flatten() {
        Some(format @ (FIRST_FORMAT | SECOND_FORMAT | FORMAT)) => format,
        Some(format) => return Err(Error::Format(format)),
        None => return Ok(None),
    };
    let Some((found, beginning)) = read_head(&mut scan) else { return Ok(None) };
    owner.check(found)?;
    let Some(beginning) = beginning else { return Ok(None) };
    let has_ages = format != FIRST_FORMAT || scan.offset() < files.size(PATH)?;
    let lacks_batches = beginning.1 != Digest::ZERO;
    let ages = match format {
        FIRST_FORMAT => scan.next::<FormerAges>().flatten().map(Ages::from),
        SECOND_FORMAT => scan.next::<SecondAges>().flatten().map(|it| it.convert(lacks_batches)),
        _ => scan.next().flatten(),
    };
    let is_outdated = format != FORMAT;
    Ok((has_ages == ages.is_some()).then_some(Label { beginning, ages, is_outdated }))
}

fn read_head(scan: &mut Scan) -> Option<(Owner, Option<Beginning>)> {
    scan.next().flatten()
}

/// What the bytes of a label show of its folder, which another process may be using.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Glance {
    /// This release has written it.
    Present,
    /// An earlier release has, and its history begins with the account's first batch.
    Whole,
    /// An earlier release has, and it lacks batches.
    Partial,
}

impl Glance {
    /// `None` if they are no label.
    pub fn of(bytes: Vec<u8>) -> Option<Self> {
        let mut scan = Scan::new(PATH, bytes);
        Some(match (scan.next::<u32>()??, read_head(&mut scan)?.1) {
            (FORMAT, _) => Self::Present,
            (_, Some((_, Digest::ZERO))) => Self::Whole,
            _ => Self::Partial,
        })
    }
}

/// Queues a new label.
pub fn write(files: &Files, owner: Owner, history: Option<(Beginning, &Ages)>) {
    let (beginning, ages) = history.unzip();
    let mut bytes = frames::encode(PATH, 0, &FORMAT);
    bytes.extend(frames::encode(PATH, bytes.len() as u64, &(owner, beginning)));
    if let Some(ages) = ages {
        bytes.extend(frames::encode(PATH, bytes.len() as u64, ages));
    }
    files.replace_later(PATH, bytes);
}
