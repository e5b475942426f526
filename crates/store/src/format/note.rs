//! A small value in a file of its own: replaced atomically, and written twice to outlive a bad bit.

use serde::{Serialize, de::DeserializeOwned};

use super::{Draft, Frame, Scan};
use crate::{Result, disk::Files};

/// Makes `value` the durable content of `path`.
pub(crate) fn write(files: &Files, path: &str, value: &impl Serialize) -> Result<()> {
    let mut draft = Draft::new(path);
    draft.push(value);
    draft.push(value);
    files.replace(path, &draft.into_file())
}

/// The value at `path`, unless the file is missing or both copies are damaged.
pub(crate) fn read<T: DeserializeOwned>(files: &Files, path: &str) -> Result<Option<T>> {
    let Some(file) = files.read_whole(path)? else { return Ok(None) };
    let scan = Scan::new(path, &file)?;
    if scan.is_damaged() {
        files.report_damage(path);
    }
    Ok(scan.frames.iter().find_map(Frame::value))
}
