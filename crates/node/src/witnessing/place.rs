//! Where a validator's witness is, and whether it may be there (rule X18).

use std::io;
use std::path::{self, PathBuf};
use std::time::Duration;

use tidelog_core::FileError;
use tidelog_store::durable;

use super::backing::{Shared, shared};
use crate::Config;

/// A call to a mount whose server is gone never returns, so one counts as failed while it lasts longer.
pub(super) const HANGS_AFTER: Duration = Duration::from_secs(10);
const REMEDY: &str = "make a folder on another device, which no backup or snapshot of the \
    data folder includes, and name it in these lines. An `archive.bucket` serves too.\n\n\
    [witness]\nfolder = \"/mnt/tidelog-witness/notes\"";

/// The folder of a witness.
#[derive(Clone)]
pub(super) struct Folder {
    pub path: PathBuf,
    /// Whether the operator has chosen it. The default is copied and put back together with the validator's own.
    pub is_named: bool,
    pub may_share_the_disk: bool,
    data: PathBuf,
}

impl Folder {
    /// The folder that the votes of `config` wait for, unless they wait for its bucket.
    pub fn of(config: &Config) -> Result<Option<Self>, FileError> {
        let (named, may_share_the_disk) = (&config.file.witness.folder, config.is_witness_local());
        let path = match named {
            Some(folder) => folder.clone(),
            None if config.file.witness.bucket.is_some() => return Ok(None),
            None if may_share_the_disk => config.beside("witness"),
            None if config.file.archive.bucket.is_some() => return Ok(None),
            None => {
                let problem = "this validator has no witness, so it could vote on a disk that was \
                               put back, and fork the log";
                return Err(config.refuse(problem, REMEDY));
            }
        };
        let path = path::absolute(path).map_err(|error| config.refuse(error, REMEDY))?;
        let (is_named, data) = (named.is_some(), config.data().to_owned());
        Ok(Some(Self { path, is_named, data, may_share_the_disk }))
    }

    /// What is wrong with where it lies, with all links resolved. This hangs on a mount whose server is gone.
    pub fn fault(&self) -> io::Result<Option<Misplaced>> {
        let shown = self.path.display();
        let naming = |cause: io::Error| io::Error::new(cause.kind(), format!("{shown}: {cause}"));
        if !self.is_named && !self.path.is_dir() {
            durable::create_folders(&self.path).map_err(naming)?;
        }
        let (folder, data) = (self.path.canonicalize().map_err(naming)?, self.data.canonicalize()?);
        let fault = if folder.starts_with(&data) {
            "is inside the data folder"
        } else if self.may_share_the_disk {
            return Ok(None);
        } else {
            match shared(&folder, &data)? {
                Shared::FileSystem => "is on the data folder's file system, or is not mounted",
                Shared::Device => "is on a partition or volume of the data folder's device",
                Shared::Nothing => return Ok(None),
            }
        };
        Ok(Some(Misplaced(format!("the witness, {shown}, {fault}"))))
    }
}

/// A folder would be put back together with the data.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(super) struct Misplaced(String);

impl Misplaced {
    pub fn refusal(self, config: &Config) -> FileError {
        config.refuse(self, REMEDY)
    }
}
