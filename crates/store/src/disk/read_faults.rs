//! The ways in which a [`MemoryDisk`](super::MemoryDisk) fails to read. None of them harms a byte.

use std::{io, ops::Range};

const EIO: i32 = 5;
const EMFILE: i32 = 24;

/// Why reads fail. Measuring a file and listing a folder count as reads.
#[derive(Clone, Debug)]
pub enum ReadFault {
    /// Of the reads of paths with this prefix, `good` more succeed, and then `bad` fail.
    Passing {
        /// Empty for all files.
        prefix: String,
        /// How many succeed first.
        good: u64,
        /// How many fail then.
        bad: u64,
    },
    /// The process is out of descriptors. All reads fail, and so does creating a file or syncing a
    /// folder. Files that exist count as open, and can still be written.
    NoDescriptors,
    /// Every read that touches these bytes of this file fails.
    BadSector(String, Range<u64>),
    /// The same, until another file is renamed to this name.
    BadSectorUntilReplaced(String, Range<u64>),
}

impl ReadFault {
    /// Whether `bytes` of `path` can be read now.
    pub(super) fn read(&mut self, path: &str, bytes: Range<u64>) -> io::Result<()> {
        let fails = match self {
            Self::Passing { prefix, good, bad } if path.starts_with(&**prefix) => {
                let fails = *good == 0 && *bad > 0;
                (*good, *bad) = (good.saturating_sub(1), *bad - u64::from(fails));
                fails
            }
            Self::BadSector(file, bad) | Self::BadSectorUntilReplaced(file, bad) => {
                file == path && bytes.start.max(bad.start) < bytes.end.min(bad.end)
            }
            Self::Passing { .. } | Self::NoDescriptors => return self.open(),
        };
        if fails { Err(io::Error::from_raw_os_error(EIO)) } else { Ok(()) }
    }

    /// Whether a new descriptor can be had.
    pub(super) fn open(&self) -> io::Result<()> {
        match self {
            Self::NoDescriptors => Err(io::Error::from_raw_os_error(EMFILE)),
            _ => Ok(()),
        }
    }
}
