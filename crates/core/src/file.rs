//! Files that people edit. A refusal names the file, the key and the remedy.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;

/// Something is wrong with a file, and a person must put it right.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {problem}\nremedy: {remedy}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong, with the key if there is one.
    pub problem: String,
    /// What to do about it.
    pub remedy: String,
}

impl FileError {
    /// A problem with the file at `path`.
    pub fn new(path: &Path, problem: impl Display, remedy: impl Display) -> Self {
        let problem = problem.to_string().trim_end().to_owned();
        Self { path: path.to_owned(), problem, remedy: remedy.to_string() }
    }
}

/// Reads a TOML file that holds no secret: an error quotes the line at fault. `if_missing` is the
/// remedy when it cannot be read at all.
pub fn read_toml<T: DeserializeOwned>(path: &Path, if_missing: &str) -> Result<T, FileError> {
    let text = std::fs::read_to_string(path)
        .map_err(|error| FileError::new(path, format!("cannot read it: {error}"), if_missing))?;
    toml::from_str(&text).map_err(|error| {
        FileError::new(path, error, "correct that line; docs/operations.md describes every key")
    })
}
