//! The one writer of small files, such as keys, cluster files, notes and stored proofs.
//!
//! - A crash leaves the old file or the new one, and what has been written outlasts a power cut,
//!   with all the folders above it.
//! - The writers of one file take turns, in any number of processes, so no change is lost.
//! - A file that is changed keeps its owner and its permissions. What root makes in another user's
//!   folder belongs to that user, so an operator's command leaves nothing that a service cannot use.

mod folders;
mod owners;
mod writer;

use std::io;

pub use folders::{create_folders, create_unsynced_folders, sync, sync_tree};
pub use owners::{PRIVATE, PUBLIC, hide_from_others};
pub use writer::{Turn, create_file, remove_file, replace_file, write_file};

/// Takes a missing file for `None`, and passes every other error on.
pub fn if_present<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
