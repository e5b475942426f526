//! Founding a cluster: making its keys, and each validator's folder.

mod dealt;

use std::fs;
use std::path::{Path, PathBuf};

pub use dealt::Dealt;
use tidelog_core::{FileError, SecretKeys};

use crate::config::{NodeFile, write_secret};

/// Makes `folder` a validator that has never run, and returns the path of its `node.toml`. That
/// file is written last, so a folder that has it is complete.
fn create_validator(
    folder: &Path,
    file: &NodeFile,
    secrets: &SecretKeys,
) -> Result<PathBuf, FileError> {
    let path = folder.join("node.toml");
    fs::create_dir_all(folder).map_err(|error| cannot_write(folder, error))?;
    write_secret(&folder.join(&file.key), secrets)?;
    let text = toml::to_string(file).map_err(|error| cannot_write(&path, error))?;
    write_file(&path, &format!("# docs/operations.md describes every key.\n{text}"))?;
    Ok(path)
}

fn write_file(path: &Path, text: &str) -> Result<(), FileError> {
    let folder = path.parent().unwrap_or(Path::new(""));
    let written = fs::create_dir_all(folder).and_then(|()| fs::write(path, text));
    written.map_err(|error| cannot_write(path, error))
}

fn cannot_write(path: &Path, error: impl std::fmt::Display) -> FileError {
    let remedy = "choose a folder that this user may write to, on a disk with room";
    FileError::new(path, format!("cannot write it: {error}"), remedy)
}
