//! How a start knows that it has not forgotten damage which was already found (rule S5).
//!
//! The [list of losses](crate::losses) and the [bookmark](crate::bookmark) remember what was found.
//! Either may have lacked room, or have been deleted or put back since. So the name of one empty
//! file says what the two must hold, and a start that finds less there searches everything. Where even
//! an empty file needs room, as on XFS, it borrows the reserve. There is none until something has been found.
//!
//! | its name | says |
//! | --- | --- |
//! | `findings-COUNT-SUM` | The list has had so many losses, and what the bookmark owes has this checksum. |
//! | `findings-COUNT-SUM-SUM` | The same while the bookmark is being replaced, so that a crash costs no search. |
//! | `findings-unsaved` | Something was found that could not be written down. |
//!
//! If the disk takes not even that, a validator tells its [witness](crate::Lineage).

use std::collections::BTreeSet;

use crate::{
    Result,
    disk::Files,
    losses::{self, Loss, Losses},
    reserve::Reserve,
};

const PREFIX: &str = "findings-";

/// What the list of losses and the bookmark hold.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Findings {
    /// How many losses have ever been listed.
    pub losses: u64,
    /// The checksum of what the scrub owes, or 0 if it owes nothing.
    pub owed: u32,
}

impl Findings {
    fn name(self) -> String {
        format!("{PREFIX}{}-{}", self.losses, self.owed)
    }
}

/// The count of losses in a `name`, and the checksums that it allows.
fn parse(name: &str) -> Option<(u64, Vec<u32>)> {
    let (losses, sums) = name.strip_prefix(PREFIX)?.split_once('-')?;
    let sums = sums.split('-').map(|it| it.parse().ok()).collect::<Option<_>>()?;
    Some((losses.parse().ok()?, sums))
}

/// The file that names them.
pub(crate) struct FindingsFile {
    files: Files,
    /// The names that it may have. It has several after a crash, or if a backup was copied over it.
    names: BTreeSet<String>,
    /// Whether those are known to be durable, and all that there are.
    is_sure: bool,
}

impl FindingsFile {
    /// Adds to `losses` whatever may be missing from the findings that a start has `read`.
    pub fn open(files: &Files, read: Findings, losses: &Losses) -> Result<Self> {
        let is_ours = |name: &String| name == &unsaved() || parse(name).is_some();
        let names = BTreeSet::from_iter(files.list("")?.into_iter().filter(is_ours));
        for name in &names {
            let named = parse(name);
            let is_list_old = named.as_ref().is_some_and(|(count, _)| *count > read.losses);
            if is_list_old {
                // A file is deleted once its loss is listed, so no search would find that again.
                losses.add(Loss::Chunks(losses::PATH.into()));
            }
            if is_list_old || named.is_none_or(|(_, sums)| !sums.contains(&read.owed)) {
                tracing::warn!(
                    path = name,
                    "damage that was found before this start is not on record, so all stores are searched"
                );
                losses.add(Loss::ANY_PACK);
            }
        }
        Ok(Self { files: files.clone(), names, is_sure: true })
    }

    /// Names the findings that are `durable`, or says that some are not. It writes only for a change.
    pub fn keep(&mut self, durable: Option<Findings>, reserve: &Reserve) -> Result<()> {
        let name = match durable {
            Some(findings) if findings == Findings::default() => None,
            Some(findings) => Some(findings.name()),
            None => Some(unsaved()),
        };
        self.rename(name, reserve)
    }

    /// Allows a bookmark with the checksum `next`, beside the findings that are `durable`. A name
    /// that says that some are not must stay.
    pub fn announce(&mut self, durable: Findings, next: u32, reserve: &Reserve) -> Result<()> {
        if next == durable.owed || self.names.is_empty() || self.names.contains(&unsaved()) {
            return Ok(());
        }
        self.rename(Some(format!("{}-{next}", durable.name())), reserve)
    }

    fn rename(&mut self, name: Option<String>, reserve: &Reserve) -> Result<()> {
        if self.is_sure && self.names.iter().eq(&name) {
            return Ok(());
        }
        self.is_sure = false;
        if let Some(name) = &name {
            self.names.insert(name.clone());
            reserve.lend_to(|| self.files.truncate(name, 0))?;
            self.files.sync(name)?;
            self.files.sync_folder("")?;
        }
        for old in self.names.iter().filter(|it| Some(*it) != name.as_ref()) {
            self.files.remove(old)?;
        }
        self.files.sync_folder("")?;
        (self.names, self.is_sure) = (name.into_iter().collect(), true);
        Ok(())
    }
}

fn unsaved() -> String {
    format!("{PREFIX}unsaved")
}
