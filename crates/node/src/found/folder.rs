//! Writing a new validator's folder.

use crate::config::{NodeFile, write_secret};
use crate::ordering;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidelog_core::{Committee, FileError, SecretKeys, ValidatorId, Verifier};
use tidelog_store::{FolderDisk, Settings};

/// Makes `folder` a validator that has never run, and returns the path of its `node.toml`. That
/// file is written last, so a folder that has it is complete. The key file is written first and
/// never replaced, so a validator that lost its disk cannot get a second genesis record.
pub fn create_validator(
    folder: &Path,
    file: &NodeFile,
    committee: &Committee,
    id: ValidatorId,
    secrets: &SecretKeys,
) -> Result<PathBuf, FileError> {
    let path = folder.join("node.toml");
    fs::create_dir_all(folder).map_err(|error| cannot_write(folder, error))?;
    write_secret(&folder.join(&file.key), secrets)?;
    let data = folder.join(&file.data);
    let settings = Settings::new(committee.id(), id, committee.thresholds());
    FolderDisk::open(&data)
        .and_then(|disk| ordering::create(Arc::new(disk), &settings))
        .map_err(|error| cannot_write(&data, error))?;
    let text = toml::to_string(file).map_err(|error| cannot_write(&path, error))?;
    write_file(&path, format!("# docs/operations.md describes every key.\n{text}"))?;
    Ok(path)
}

/// Writes a file, and the folders above it.
pub fn write_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), FileError> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let written = fs::create_dir_all(folder).and_then(|()| fs::write(path, content));
    written.map_err(|error| cannot_write(path, error))
}

/// The error for a file or folder that cannot be written.
pub fn cannot_write(path: &Path, error: impl std::fmt::Display) -> FileError {
    let remedy = "choose a folder that this user may write to, on a disk with room";
    FileError::new(path, format!("cannot write it: {error}"), remedy)
}
