//! An array of checksummed rows in one file, so that a number leads to its row with one read.

use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};

use super::{strip_checksum, with_checksum};
use crate::{Result, disk::Files};

/// Rows of `T`, each padded to `WIDTH` bytes. Its owner syncs it before each roll of its series,
/// and writes the rows of the last segment again when it opens.
pub(crate) struct Table<T, const WIDTH: usize> {
    files: Files,
    path: &'static str,
    rows: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned, const WIDTH: usize> Table<T, WIDTH> {
    const STORED: u64 = WIDTH as u64 + 4;

    pub fn new(files: &Files, path: &'static str) -> Self {
        Self { files: files.clone(), path, rows: PhantomData }
    }

    /// A row, unless it is damaged or was never written.
    pub fn get(&self, number: u64) -> Result<Option<T>> {
        let Some(offset) = number.checked_mul(Self::STORED) else { return Ok(None) };
        let stored = self.files.read(self.path, offset, Self::STORED as usize)?;
        Ok(strip_checksum(self.path, number, &stored)
            .and_then(|row| postcard::from_bytes(row).ok()))
    }

    /// Writes rows by number, with one write for each run of neighbours.
    pub fn put(&self, rows: &[(u64, T)]) -> Result<()> {
        for run in rows.chunk_by(|(this, _), (next, _)| this + 1 == *next) {
            let mut bytes = Vec::with_capacity(run.len() * Self::STORED as usize);
            for (number, row) in run {
                let mut padded = [0; WIDTH];
                postcard::to_slice(row, &mut padded).expect("a table is as wide as its widest row");
                bytes.extend(with_checksum(self.path, *number, &padded));
            }
            self.files.write(self.path, run[0].0 * Self::STORED, &bytes)?;
        }
        Ok(())
    }

    /// How many rows the file is long enough for.
    pub fn len(&self) -> Result<u64> {
        Ok(self.files.size(self.path)? / Self::STORED)
    }

    /// Drops all but the first `rows`.
    pub fn truncate(&self, rows: u64) -> Result<()> {
        self.files.truncate(self.path, rows * Self::STORED)
    }

    pub fn sync(&self) -> Result<()> {
        if self.len()? == 0 { Ok(()) } else { self.files.sync(self.path) }
    }

    pub fn report_damage(&self) {
        self.files.report_damage(self.path);
    }
}
