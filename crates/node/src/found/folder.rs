//! Writing a new validator's folder.

use crate::config::{NodeFile, read_secret, write_secret};
use crate::ordering;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tidelog_core::{Committee, FileError, SecretKeys, ValidatorId, Verifier};
use tidelog_store::{Disk, Error, FolderDisk, Settings, Store, durable};

/// A validator's configuration. It is written last, so a folder that has it is complete.
pub const NODE_FILE: &str = "node.toml";

/// Makes `folder` a validator that has never run, and returns the path of its [`NODE_FILE`].
///
/// It goes on from wherever a crash has stopped it, and replaces no file. The genesis record comes
/// before the key file and never after it, so a validator that lost its disk cannot get a second.
pub fn create_validator(
    folder: &Path,
    file: &NodeFile,
    committee: &Committee,
    id: ValidatorId,
    secrets: &SecretKeys,
) -> Result<PathBuf, FileError> {
    let key = folder.join(&file.key);
    if key.try_exists().map_err(|error| cannot_write(&key, error))? {
        let found: SecretKeys = read_secret(&key)?;
        if found.member() != secrets.member() || found.coin != secrets.coin {
            return Err(other_keys(&key));
        }
    } else {
        let settings = Settings::new(committee.id(), id, committee.thresholds());
        let data = folder.join(&file.data);
        let written =
            FolderDisk::open(&data).and_then(|disk| write_genesis(Arc::new(disk), &settings));
        written.map_err(|error| cannot_write(&data, error))?;
        write_secret(&key, secrets)?;
    }
    complete_folder(folder, file)
}

pub(super) fn other_keys(key: &Path) -> FileError {
    FileError::new(key, "it holds other keys", "use a folder that holds no keys yet")
}

/// Writes the [`NODE_FILE`], unless there is one, and returns its path.
pub(super) fn complete_folder(folder: &Path, file: &NodeFile) -> Result<PathBuf, FileError> {
    let path = folder.join(NODE_FILE);
    if !path.try_exists().map_err(|error| cannot_write(&path, error))? {
        let text = toml::to_string(file).map_err(|error| cannot_write(&path, error))?;
        write_file(
            &path,
            format!("# docs/reference/settings.md describes every setting.\n{text}"),
        )?;
    }
    durable::create_folders(folder).map_err(|error| cannot_write(folder, error))?;
    Ok(path)
}

/// Finishes an attempt that was cut short, and leaves alone stores that have any record or block.
pub(super) fn write_genesis(disk: Arc<dyn Disk>, settings: &Settings) -> Result<(), Error> {
    Store::undo_unfinished_creation(disk.clone())?;
    match ordering::create(disk, settings) {
        Err(Error::AlreadyCreated) => Ok(()),
        outcome => outcome,
    }
}

/// Writes a file that anybody may read, and the folders above it, whole and durably.
pub fn write_file(path: &Path, content: impl AsRef<[u8]>) -> Result<(), FileError> {
    durable::write_file(path, content.as_ref(), 0o666).map_err(|error| cannot_write(path, error))
}

/// Replaces the file that `path` leads to with what `change` reads and returns, unless that is
/// `None`. No other writer comes between the two, and the file keeps its owner and its permissions.
pub fn edit_file(
    path: &Path,
    change: impl FnOnce() -> Result<Option<String>, FileError>,
) -> Result<(), FileError> {
    // A folder that is read-only matters only if there is a change.
    let turn = durable::Turn::at(path);
    let Some(text) = change()? else { return Ok(()) };
    turn.and_then(|it| it.write(text.as_bytes())).map_err(|error| cannot_write(path, error))
}

/// The error for a file or folder that cannot be written.
pub fn cannot_write(path: &Path, error: impl std::fmt::Display) -> FileError {
    let remedy = "choose a folder that this user may write to, on a disk with room";
    FileError::new(path, format!("cannot write it: {error}"), remedy)
}
