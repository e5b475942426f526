//! Writing a party's view keys (rule Y1).

use std::path::{Path, PathBuf};

use tidelog_core::{FileError, ViewKey, ViewKeyFile};
use tidelog_store::durable::{PRIVATE, Turn};

use super::folder::cannot_write;
use crate::config::replace_secret;

/// Adds those of `keys` that it lacks to the [`ViewKeyFile`] in `folder`, and returns its path. It
/// drops no key, since each opens the payments of its own time.
pub fn add_view_keys(folder: &Path, keys: &[ViewKey]) -> Result<PathBuf, FileError> {
    let path = folder.join(ViewKeyFile::NAME);
    let failed = |error| cannot_write(&path, error);
    let turn = Turn::at_or_new(&path, PRIVATE).map_err(failed)?;
    let mut file = match path.try_exists().map_err(failed)? {
        true => ViewKeyFile::read(&path)?,
        false => ViewKeyFile { keys: Vec::new() },
    };
    let new = Vec::from_iter(keys.iter().filter(|key| !file.keys.contains(key)).cloned());
    file.keys.extend(new);
    replace_secret(turn, &file).map_err(failed)?;
    Ok(path)
}
