//! Writing a new mirror's folder (rule U2).

use std::path::{Path, PathBuf};

use tidelog_core::FileError;
use tidelog_store::Retention;

use super::folder::{cannot_write, complete_folder, other_keys};
use crate::config::{MirrorKey, NodeFile, read_secret, write_secret};

/// Makes `folder` a mirror, and returns the path of its `node.toml`. It goes on from wherever a crash
/// has stopped it, and replaces no file.
pub fn create_mirror(
    folder: &Path,
    file: &NodeFile,
    key: &MirrorKey,
) -> Result<PathBuf, FileError> {
    let path = folder.join(&file.key);
    if !path.try_exists().map_err(|error| cannot_write(&path, error))? {
        write_secret(&path, key)?;
    } else if read_secret::<MirrorKey>(&path)?.public() != key.public() {
        return Err(other_keys(&path));
    }
    let mut file = file.clone();
    file.archive.keep = Retention::Whole;
    complete_folder(folder, &file)
}
