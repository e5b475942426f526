//! An array of checksummed rows in one file, so that a number leads to its row with one read.

use std::{
    marker::PhantomData,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use serde::{Serialize, de::DeserializeOwned};

use super::{strip_checksum, with_checksum};
use crate::{Result, disk::Files};

/// The number of the first row in the files of some tables. A checksum covers its row's number, so
/// the rows that were written under another origin read as damaged, and never as others.
#[derive(Clone, Default)]
pub(crate) struct Origin(Arc<AtomicU64>);

impl Origin {
    pub fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub fn set(&self, number: u64) {
        self.0.store(number, SeqCst);
    }
}

/// Rows of `T`, each padded to `WIDTH` bytes. Its owner syncs it before each roll of its series,
/// and writes the rows of the last segment again when it opens.
pub(crate) struct Table<T, const WIDTH: usize> {
    files: Files,
    path: &'static str,
    origin: Origin,
    rows: PhantomData<fn() -> T>,
}

impl<T: Serialize + DeserializeOwned, const WIDTH: usize> Table<T, WIDTH> {
    const STORED: u64 = WIDTH as u64 + 4;

    pub fn new(files: &Files, path: &'static str) -> Self {
        Self::from_origin(files, path, Origin::default())
    }

    pub fn from_origin(files: &Files, path: &'static str, origin: Origin) -> Self {
        Self { files: files.clone(), path, origin, rows: PhantomData }
    }

    fn offset(&self, number: u64) -> Option<u64> {
        number.checked_sub(self.origin.get())?.checked_mul(Self::STORED)
    }

    /// A row, unless it is damaged or was never written.
    pub fn get(&self, number: u64) -> Result<Option<T>> {
        let Some(offset) = self.offset(number) else { return Ok(None) };
        let stored = self.files.read(self.path, offset, Self::STORED as usize)?;
        Ok(strip_checksum(self.path, number, &stored)
            .and_then(|row| postcard::from_bytes(row).ok()))
    }

    /// Writes rows by number, with one write for each run of neighbours.
    pub fn put(&self, rows: &[(u64, T)]) -> Result<()> {
        for run in rows.chunk_by(|(this, _), (next, _)| this + 1 == *next) {
            let Some(offset) = self.offset(run[0].0) else { continue };
            let mut bytes = Vec::with_capacity(run.len() * Self::STORED as usize);
            for (number, row) in run {
                let mut padded = [0; WIDTH];
                postcard::to_slice(row, &mut padded).expect("a table is as wide as its widest row");
                bytes.extend(with_checksum(self.path, *number, &padded));
            }
            self.files.write(self.path, offset, &bytes)?;
        }
        Ok(())
    }

    /// The number after that of the last row that the file is long enough for.
    pub fn len(&self) -> Result<u64> {
        Ok(self.origin.get() + self.files.size(self.path)? / Self::STORED)
    }

    /// Drops the rows from number `end` on.
    pub fn truncate(&self, end: u64) -> Result<()> {
        self.files.truncate(self.path, self.offset(end).unwrap_or(0))
    }

    pub fn sync(&self) -> Result<()> {
        if self.len()? == self.origin.get() { Ok(()) } else { self.files.sync(self.path) }
    }

    pub fn report_damage(&self) {
        self.files.report_damage(self.path);
    }
}
