//! How a start knows that it has not forgotten damage which was already found (rule S5).
//!
//! The [list of losses](crate::losses) and the [bookmark](crate::bookmark) remember what was found.
//! Either may have lacked room, or have been deleted or put back since. So the name of one empty
//! file says what the two must hold, and a start that finds less there searches everything. An empty
//! file needs no room. There is none until something has been found.
//!
//! | its name | says |
//! | --- | --- |
//! | `findings-COUNT-SUM` | The list has had so many losses, and what the bookmark owes has this checksum. |
//! | `findings-unsaved` | Something was found that could not be written down. |

use std::collections::BTreeSet;

use crate::{
    Result,
    disk::Files,
    losses::{self, Loss, Losses},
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
    fn parse(name: &str) -> Option<Self> {
        let (losses, owed) = name.strip_prefix(PREFIX)?.split_once('-')?;
        Some(Self { losses: losses.parse().ok()?, owed: owed.parse().ok()? })
    }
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
        let is_ours = |name: &String| name == &unsaved() || Findings::parse(name).is_some();
        let names = BTreeSet::from_iter(files.list("")?.into_iter().filter(is_ours));
        for name in &names {
            let named = Findings::parse(name);
            let is_list_old = named.is_some_and(|it| it.losses > read.losses);
            if is_list_old {
                // A file is deleted once its loss is listed, so no search would find that again.
                losses.add(Loss::Chunks(losses::PATH.into()));
            }
            if is_list_old || named.is_none_or(|it| it.owed != read.owed) {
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
    pub fn keep(&mut self, durable: Option<Findings>) -> Result<()> {
        let name = match durable {
            Some(findings) if findings == Findings::default() => None,
            Some(Findings { losses, owed }) => Some(format!("{PREFIX}{losses}-{owed}")),
            None => Some(unsaved()),
        };
        if self.is_sure && self.names.iter().eq(&name) {
            return Ok(());
        }
        self.is_sure = false;
        if let Some(name) = &name {
            self.names.insert(name.clone());
            self.files.truncate(name, 0)?;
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
