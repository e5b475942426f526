//! Writing a party's view keys (rule Y1).

use std::path::{Path, PathBuf};

use tidelog_core::{FileError, ViewKey, ViewKeyFile};

use super::folder::cannot_write;
use crate::config::{replace_secret, write_secret};

/// Adds those of `keys` that it lacks to the [`ViewKeyFile`] in `folder`, and returns its path. It
/// drops no key, since each opens the payments of its own time.
pub fn add_view_keys(folder: &Path, keys: &[ViewKey]) -> Result<PathBuf, FileError> {
    let path = folder.join(ViewKeyFile::NAME);
    if !path.try_exists().map_err(|error| cannot_write(&path, error))? {
        return write_secret(&path, &ViewKeyFile { keys: keys.to_vec() }).map(|()| path);
    }
    let mut file = ViewKeyFile::read(&path)?;
    let new = Vec::from_iter(keys.iter().filter(|key| !file.keys.contains(key)).cloned());
    file.keys.extend(new);
    let replaced = path.canonicalize().and_then(|it| replace_secret(&it, &file));
    replaced.map_err(|error| cannot_write(&path, error)).map(|()| path)
}
