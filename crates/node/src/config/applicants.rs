//! The new nodes of the charters that this validator's operator has approved, in a file beside its key (rule M9).
//!
//! If a rival charter passes, no charter ever lists their keys, and nobody else would answer their calls.

use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::{Charter, NodeId, codec};
use tidelog_store::durable::{PUBLIC, Turn};

/// A node that an approved charter would add.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub id: NodeId,
    pub key: [u8; 32],
    /// It may be told what has ended this epoch, and nothing else.
    pub epoch: u64,
}

fn beside(key_file: &Path) -> PathBuf {
    key_file.with_added_extension("applicants")
}

/// Nothing but their news rests on the file, so a failed read only waits for the next start, reload or handover.
pub(crate) fn read(key_file: &Path) -> Vec<Applicant> {
    codec::decode(&std::fs::read(beside(key_file)).unwrap_or_default()).unwrap_or_default()
}

/// Notes the nodes that `next` adds to the `present` charter, if any, in the place of those of earlier epochs.
pub fn note(key_file: &Path, present: &Charter, next: &Charter) -> io::Result<()> {
    let turn = Turn::at_new(&beside(key_file), PUBLIC);
    let (epoch, noted) = (present.terms().epoch, read(key_file));
    let new =
        next.terms().nodes().filter(|it| present.terms().nodes().all(|old| old.0.id != it.0.id));
    let new = new.map(|(node, key)| Applicant { id: node.id, key: *key, epoch });
    let mut applicants = Vec::from_iter(new.filter(|it| !noted.contains(it)));
    if applicants.is_empty() {
        return Ok(());
    }
    applicants.splice(..0, noted.into_iter().filter(|it| it.epoch == epoch));
    turn?.write(&codec::encode(&applicants))
}
