//! The trail: a validator's newest stamp as a name in its data folder (rule X18).
//!
//! A backup that is copied over the folder replaces what files hold, and leaves newer names where they are.

use std::io::ErrorKind::{NotADirectory, NotFound};
use std::path::{Path, PathBuf};
use std::{fs, io};

use tidelog_core::Digest;
use tidelog_protocol::wire::WitnessStamp;

const FOLDER: &str = "trail";

pub(crate) struct Trail {
    folder: PathBuf,
    /// What each name ends with, so that one which another cluster has left begins no recovery.
    suffix: String,
}

impl Trail {
    pub fn new(data: &Path, cluster: Digest) -> Self {
        Self { folder: data.join(FOLDER), suffix: format!(".{cluster}") }
    }

    /// Leaves `stamp` as the only name. This needs no sync, since an older name or none does no harm.
    pub fn write(&self, stamp: WitnessStamp) -> io::Result<()> {
        let mut earlier = self.stamps()?;
        let Some(kept) = earlier.pop() else {
            if !self.folder.exists() {
                fs::create_dir(&self.folder)?;
            }
            return fs::create_dir(self.path(stamp));
        };
        earlier.into_iter().try_for_each(|it| fs::remove_dir(self.path(it)))?;
        fs::rename(self.path(kept), self.path(stamp))
    }

    fn path(&self, stamp: WitnessStamp) -> PathBuf {
        self.folder.join(format!("{stamp}{}", self.suffix))
    }

    pub fn stamps(&self) -> io::Result<Vec<WitnessStamp>> {
        let entries = match fs::read_dir(&self.folder) {
            Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return Ok(Vec::new()),
            entries => entries?,
        };
        let parse = |entry: fs::DirEntry| {
            let name = entry.file_name().into_string().ok()?;
            let stamp = name.strip_suffix(&self.suffix)?.parse().ok();
            stamp.filter(|it| self.path(*it) == entry.path())
        };
        entries.filter_map(|entry| entry.map(parse).transpose()).collect()
    }
}
