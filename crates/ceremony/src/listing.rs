//! Finding the files of one kind in the exchange folder.

use std::fs;
use std::path::{Path, PathBuf};

use tidelog_core::FileError;

/// The files in `exchange` that end in `extension`. Hidden ones, which editors and some file systems
/// put beside the real files, are passed over.
pub(crate) fn files_in(exchange: &Path, extension: &str) -> Result<Vec<PathBuf>, FileError> {
    let gather = format!("copy everybody's .{extension} file into this folder");
    let unreadable = |error| FileError::new(exchange, format!("cannot list it: {error}"), &gather);
    let mut paths = Vec::new();
    for entry in fs::read_dir(exchange).map_err(unreadable)? {
        let entry = entry.map_err(unreadable)?;
        let is_hidden = entry.file_name().as_encoded_bytes().starts_with(b".");
        if !is_hidden && entry.path().extension().is_some_and(|it| it == extension) {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}
