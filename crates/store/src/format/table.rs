//! An array of checksummed rows, so that a number leads to its row with one read.
//!
//! The rows lie in **pieces** of a fixed length, one to a file, so that old ones can leave the disk.
//! Earlier releases kept all rows in the first file. That may thus be longer than a piece, and a
//! row is looked for there if its own piece lacks it.

use std::{
    collections::BTreeSet,
    marker::PhantomData,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};

use super::{segment_path, segments_in, strip_checksum, with_checksum};
use crate::{Result, disk::Files};

/// How many rows a piece has. That makes 0.26 to 1.1 MB, which are fetched from an archive whole.
pub(crate) const PIECE_ROWS: u64 = 8192;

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
    /// The folder of all pieces but the first.
    folder: String,
    origin: Origin,
    /// The pieces that have changed since their last sync. It is held while a piece changes.
    unsynced: Mutex<BTreeSet<u64>>,
    rows: PhantomData<fn() -> T>,
}

/// The bytes of one piece in its own file, and in the first file.
pub(crate) type PieceBytes = [Bytes; 2];

impl<T: Serialize + DeserializeOwned, const WIDTH: usize> Table<T, WIDTH> {
    pub const ROW_BYTES: u64 = WIDTH as u64 + 4;
    const PIECE_BYTES: u64 = PIECE_ROWS * Self::ROW_BYTES;

    pub fn new(files: &Files, path: &'static str, origin: Origin) -> Self {
        let (files, folder) = (files.clone(), format!("{path}-pieces"));
        Self { files, path, folder, origin, unsynced: Mutex::default(), rows: PhantomData }
    }

    /// The piece that has the row of this number, unless that is below the origin.
    pub fn piece_of(&self, number: u64) -> Option<u64> {
        Some(number.checked_sub(self.origin.get())? / PIECE_ROWS)
    }

    /// The numbers of the rows in `piece`.
    pub fn numbers_in(&self, piece: u64) -> Range<u64> {
        let first = self.origin.get().saturating_add(piece * PIECE_ROWS);
        first..first.saturating_add(PIECE_ROWS)
    }

    /// Where in its `piece` the row of this number begins.
    fn offset(&self, piece: u64, number: u64) -> u64 {
        number.saturating_sub(self.numbers_in(piece).start) * Self::ROW_BYTES
    }

    fn file(&self, piece: u64) -> String {
        if piece == 0 { self.path.into() } else { segment_path(&self.folder, piece as u32) }
    }

    /// A row, unless it is damaged or is not on the disk.
    pub fn get(&self, number: u64) -> Result<Option<T>> {
        // A forged length can name a row that no file could hold.
        let piece = self.piece_of(number).filter(|it| u32::try_from(*it).is_ok());
        let Some(piece) = piece else { return Ok(None) };
        let read = |piece| {
            let offset = self.offset(piece, number);
            let stored = self.files.read(&self.file(piece), offset, Self::ROW_BYTES as usize)?;
            Ok(self.decode(number, &stored))
        };
        match read(piece)? {
            None if piece > 0 => read(0),
            row => Ok(row),
        }
    }

    /// The row of this number, given the `bytes` of its piece.
    pub fn get_in(&self, bytes: &[u8], number: u64) -> Option<T> {
        let offset = self.offset(self.piece_of(number)?, number) as usize;
        self.decode(number, bytes.get(offset..offset + Self::ROW_BYTES as usize)?)
    }

    fn decode(&self, number: u64, stored: &[u8]) -> Option<T> {
        postcard::from_bytes(strip_checksum(self.path, number, stored)?).ok()
    }

    /// A row as it is stored.
    pub fn encode(&self, number: u64, row: &T) -> Vec<u8> {
        let mut padded = [0; WIDTH];
        postcard::to_slice(row, &mut padded).expect("a table is as wide as its widest row");
        with_checksum(self.path, number, &padded)
    }

    /// Writes rows by number, with one write for each run of neighbours in a piece.
    pub fn put(&self, rows: &[(u64, T)]) -> Result<()> {
        let are_neighbours = |(this, _): &(u64, T), (next, _): &(u64, T)| {
            this + 1 == *next && self.piece_of(*this) == self.piece_of(*next)
        };
        for run in rows.chunk_by(are_neighbours) {
            let Some(piece) = self.piece_of(run[0].0) else { continue };
            let bytes = Vec::from_iter(run.iter().flat_map(|(at, row)| self.encode(*at, row)));
            let mut unsynced = self.unsynced.lock();
            unsynced.insert(piece);
            self.files.write(&self.file(piece), self.offset(piece, run[0].0), &bytes)?;
        }
        Ok(())
    }

    /// The pieces of which the disk has anything.
    pub fn pieces(&self) -> Result<BTreeSet<u64>> {
        let in_first = 0..self.files.size(self.path)?.div_ceil(Self::PIECE_BYTES);
        Ok(in_first.chain(self.later_files()?).collect())
    }

    fn later_files(&self) -> Result<impl DoubleEndedIterator<Item = u64> + use<T, WIDTH>> {
        Ok(segments_in(&self.files, &self.folder)?.into_iter().map(u64::from))
    }

    /// Whether a whole file is gone that should have rows of these `runs`.
    pub fn lacks_piece_of(&self, runs: impl IntoIterator<Item = Range<u64>>) -> Result<bool> {
        let pieces = self.pieces()?;
        Ok(runs.into_iter().filter(|run| !run.is_empty()).any(|run| {
            let [first, last] = [run.start, run.end - 1].map(|it| self.piece_of(it).unwrap_or(0));
            pieces.range(first..=last).count() as u64 <= last - first
        }))
    }

    /// The number after that of the last row that the files are long enough for.
    pub fn len(&self) -> Result<u64> {
        let end = |piece| {
            let rows = self.files.size(&self.file(piece))? / Self::ROW_BYTES;
            Ok::<_, crate::Error>(self.numbers_in(piece).start + rows)
        };
        Ok(end(0)?.max(self.later_files()?.next_back().map_or(Ok(0), end)?))
    }

    /// Drops the rows from number `end` on.
    pub fn truncate(&self, end: u64) -> Result<()> {
        let mut unsynced = self.unsynced.lock();
        for piece in self.later_files()?.rev().chain([0]) {
            let (file, size) = (self.file(piece), self.offset(piece, end));
            if size == 0 && piece > 0 {
                unsynced.remove(&piece);
                self.files.remove(&file)?;
            } else if size < self.files.size(&file)? {
                unsynced.insert(piece);
                self.files.truncate(&file, size)?;
            }
        }
        Ok(())
    }

    /// All that the disk has of `piece`.
    pub fn read_piece(&self, piece: u64) -> Result<PieceBytes> {
        let read = |path: &str, at| self.files.read(path, at, Self::PIECE_BYTES as usize);
        Ok([read(&self.file(piece), 0)?, read(self.path, piece * Self::PIECE_BYTES)?])
    }

    /// Whether `piece` could be deleted. The first file can be cut only at its end.
    pub fn is_removable(&self, piece: u64) -> Result<bool> {
        Ok(self.files.size(self.path)? <= (piece + 1) * Self::PIECE_BYTES)
    }

    /// Deletes a removable `piece`, unless it has changed since it was `seen`.
    pub fn remove_piece(&self, piece: u64, seen: &PieceBytes) -> Result<()> {
        let mut unsynced = self.unsynced.lock();
        if self.read_piece(piece)? != *seen {
            return Ok(());
        }
        unsynced.remove(&piece);
        if piece > 0 && !seen[1].is_empty() {
            self.files.truncate(self.path, piece * Self::PIECE_BYTES)?;
        }
        self.files.remove(&self.file(piece))
    }

    pub fn sync(&self) -> Result<()> {
        let pieces = std::mem::take(&mut *self.unsynced.lock());
        let sync = || {
            for file in pieces.iter().map(|piece| self.file(*piece)) {
                // One that is gone must not come back empty.
                if self.files.size(&file)? > 0 {
                    self.files.sync(&file)?;
                }
            }
            match pieces.last() {
                Some(1..) => self.files.sync_folder(&self.folder),
                _ => Ok(()),
            }
        };
        sync().inspect_err(|_| self.unsynced.lock().extend(&pieces))
    }

    pub fn report_damage(&self) {
        self.files.report_damage(self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_row_beyond_all_pieces_is_missing() {
        let files = Files::new(Arc::new(MemoryDisk::new(0)));
        let table = Table::<u8, 1>::new(&files, "log/index", Origin::default());
        table.put(&[(0, 7)]).unwrap();
        assert_eq!([0, u64::MAX].map(|it| table.get(it).unwrap()), [Some(7), None]);
    }
}
