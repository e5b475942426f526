//! A small value in a file of its own: replaced atomically, and written twice to outlive a bad bit.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

use super::{Draft, Frame, Scan};
use crate::{Result, disk::Files};

/// The content of a note at `path`.
pub(crate) fn encode(path: &str, value: &impl Serialize) -> Bytes {
    let mut draft = Draft::new(path);
    draft.push(value);
    draft.push(value);
    draft.into_file()
}

/// The value in `file` unless both copies are damaged, and whether all of the file is intact.
pub(crate) fn decode<T: DeserializeOwned>(path: &str, file: &Bytes) -> Result<(Option<T>, bool)> {
    let scan = Scan::new(path, file)?;
    let value = scan.frames.iter().find_map(Frame::value);
    // Good checksums on bytes that are no such value must not pass for a note that was never written.
    let is_intact = value.is_some() && !scan.is_damaged();
    Ok((value, is_intact))
}

/// Makes `value` the durable content of `path`.
pub(crate) fn write(files: &Files, path: &str, value: &impl Serialize) -> Result<()> {
    files.replace(path, &encode(path, value))
}

/// Like [`write()`], but needs no room for a second file. A power cut can damage both copies.
pub(crate) fn overwrite(files: &Files, path: &str, value: &impl Serialize) -> Result<()> {
    let file = encode(path, value);
    files.write(path, 0, &file)?;
    files.truncate(path, file.len() as u64)?;
    files.sync(path)
}

/// The value at `path`, if all of the file is intact. It reports nothing.
pub(crate) fn read_flawless<T: DeserializeOwned>(files: &Files, path: &str) -> Result<Option<T>> {
    let (value, is_intact) = decode(path, &files.read_whole(path)?.unwrap_or_default())?;
    Ok(value.filter(|_| is_intact))
}

/// Whether the file at `path` is intact, and says `value`.
pub(crate) fn holds<T: DeserializeOwned + PartialEq>(
    files: &Files,
    path: &str,
    value: &T,
) -> Result<bool> {
    Ok(read_flawless(files, path)?.as_ref() == Some(value))
}

/// Writes `value`, unless the file holds it and has shown no damage.
pub(crate) fn ensure<T: Serialize + DeserializeOwned + PartialEq>(
    files: &Files,
    path: &str,
    value: &T,
) -> Result<()> {
    match holds(files, path, value)? && !files.has_damage(path) {
        true => Ok(()),
        false => write(files, path, value),
    }
}

/// The value at `path`, unless the file is missing or both copies are damaged.
pub(crate) fn read<T: DeserializeOwned>(files: &Files, path: &str) -> Result<Option<T>> {
    let Some(file) = files.read_whole(path)? else { return Ok(None) };
    let (value, is_intact) = decode(path, &file)?;
    if !is_intact {
        files.report_damage(path);
    }
    Ok(value)
}
