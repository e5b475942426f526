//! The archive: an object store for what no longer fits a budget, but must not be lost.

pub(crate) mod access;
mod bad_puts;
mod bucket;
mod bucket_answers;
mod bucket_settings;
pub(crate) mod catalogue;
mod folder;
pub(crate) mod name;
pub(crate) mod ownership;
mod pack_cache;
pub(crate) mod packs;
mod patience;
pub(crate) mod read_back;
mod together;
mod unreadable;
pub(crate) mod upload;

use std::{io, time::Duration};

pub use bucket::BucketArchive;
use bytes::Bytes;
pub use folder::FolderArchive;

/// Why a bucket makes a poor witness, though it is a safe one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteTrouble {
    /// It answers 429 or `SlowDown` to most writes.
    #[error(
        "its witness's bucket limits the writes to one object, which slows every vote: name a \
         `witness.folder`"
    )]
    Throttled,
    /// Its answer to a put names a version.
    #[error(
        "its witness's bucket keeps a version of every note, which slows votes more and more: name \
         a `witness.bucket` without versioning, or a `witness.folder`"
    )]
    Versioned,
}

/// Named objects, with `/` between the parts of a name. None is ever deleted. Calls may be slow, but must end.
pub trait Archive: Send + Sync {
    /// Stores an object whole or not at all, and returns once it is known to be durable.
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Like [`Self::put`], but an object that is there already stays as it is.
    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    /// Like [`Self::put`], if the object is still the `old` one. Returns whether it was.
    fn replace(&self, name: &str, old: Option<&Bytes>, new: Bytes) -> io::Result<bool> {
        if self.get(name)?.as_ref() != old {
            return Ok(false);
        }
        self.put(name, new).map(|()| true)
    }

    /// Like [`Self::replace`], for a witness's note, and returns the new one. That is made from a
    /// nonce, by which a write whose answer is lost can be recognised. Failures are ridden out for
    /// about as long as `patience`.
    fn replace_note(
        &self,
        name: &str,
        old: Option<&Bytes>,
        note_with: &dyn Fn(u64) -> Bytes,
        _patience: Duration,
    ) -> io::Result<Option<Bytes>> {
        let new = note_with(0);
        Ok(self.replace(name, old, new.clone())?.then_some(new))
    }

    /// What makes the writes of notes slow, as far as the last ones have shown.
    fn note_trouble(&self) -> Option<NoteTrouble> {
        None
    }

    /// Fails unless, from now on, no [replacement](Self::replace) that takes effect late can undo a later one.
    /// The error is [`Unsupported`](io::ErrorKind::Unsupported) if the server has been seen to
    /// allow that. Each call tries the server anew, on an object that belongs to the given owner.
    fn require_conditions(&self, _: crate::Owner) -> io::Result<()> {
        Ok(())
    }

    /// An object, or `None` if the archive itself says that it has none of this name.
    fn get(&self, name: &str) -> io::Result<Option<Bytes>>;

    /// The last parts of the names of the objects and folders in a folder, sorted.
    fn list(&self, folder: &str) -> io::Result<Vec<String>>;

    /// The last parts of the names of the objects in a folder, with their sizes in bytes.
    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>>;

    /// Whether its objects come over a link, which the validator's peers may need too.
    fn is_remote(&self) -> bool {
        false
    }

    /// How many packs are worth putting or reading at once, since a call mostly waits for a round trip.
    fn calls_at_once(&self) -> usize {
        1
    }

    /// Where a remote one is, for people to read and to tell it from any other.
    fn location(&self) -> String {
        String::new()
    }
}
