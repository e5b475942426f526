//! What was sent under one key with `--lines`. A line that has moved has another key, and would be paid again.
//!
//! One file has a hash of each line, or zeros for a line that is not known. A power cut can leave anything in place
//! of hashes that were not yet synced. So a second file marks the lines that are being written, and whoever finds
//! that mark makes them unknown again.
//! Earlier releases know nothing of the mark, so they have [a file of their own](super::earlier_lines).

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use tidelog_core::Digest;

use super::earlier_lines;

const HASHES: &str = "sent";

/// It guards against mistakes only, so it can be short.
pub type LineHash = [u8; HASH_BYTES as usize];
pub const HASH_BYTES: u64 = 8;
pub const UNKNOWN: LineHash = [0; _];
/// A mark holds two line numbers. It counts once it is one byte longer, since a power cut leaves either the old length or the new.
const MARK_BYTES: u64 = 2 * size_of::<u64>() as u64 + 1;

pub(super) struct SentLines {
    hashes: File,
    mark: File,
}

impl SentLines {
    /// Opens or makes the two files beside the one at `key`.
    pub fn open(key: &Path) -> io::Result<Self> {
        let open = |extension| {
            let path = key.with_extension(extension);
            File::options().read(true).write(true).create(true).truncate(false).open(path)
        };
        earlier_lines::take_over(key, &key.with_extension(HASHES))?;
        let (hashes, mark) = (open(HASHES)?, open("writing")?);
        key.parent().map_or(Ok(()), |it| File::open(it)?.sync_all())?;
        Ok(Self { hashes, mark })
    }

    /// Makes it durable that `payments` are the lines from `first` on, or else returns the first line
    /// that was another.
    pub fn claim(&self, first: u64, payments: &[Bytes]) -> io::Result<Option<u64>> {
        let hash = |it: &Bytes| *Digest::of(it).0.first_chunk().expect("a digest is longer");
        let new: Vec<LineHash> = payments.iter().map(hash).collect();
        // After a failure the run ends, and that gives up the lock.
        self.hashes.lock()?;
        // The run before may have been killed between a write and its sync.
        self.hashes.sync_data()?;
        self.mark.sync_all()?;
        if let Some(lines) = self.marked()? {
            let length = self.read(lines.clone())?.len();
            self.write(lines.start, &vec![UNKNOWN; length])?;
        }
        let mut known = self.read(first..first + new.len() as u64)?;
        known.resize(new.len(), UNKNOWN);
        let other = known.iter().zip(&new).position(|(old, new)| old != new && *old != UNKNOWN);
        if other.is_none() {
            self.fill_in(first, &known, &new)?;
        }
        self.hashes.unlock()?;
        Ok(other.map(|at| first + at as u64))
    }

    /// Writes no hash that is `known` already, since a power cut could then spoil it.
    fn fill_in(&self, first: u64, known: &[LineHash], new: &[LineHash]) -> io::Result<()> {
        let mut at = 0;
        for alike in known.chunk_by(|a, b| (*a == UNKNOWN) == (*b == UNKNOWN)) {
            let (line, hashes) = (first + at as u64, &new[at..at + alike.len()]);
            if alike[0] == UNKNOWN {
                self.set_mark(line..line + hashes.len() as u64)?;
                self.write(line, hashes)?;
            }
            at += alike.len();
        }
        Ok(())
    }

    /// Writes the lines that are marked, and takes the mark away.
    fn write(&self, first: u64, hashes: &[LineHash]) -> io::Result<()> {
        self.hashes.write_all_at(hashes.as_flattened(), first * HASH_BYTES)?;
        self.hashes.sync_data()?;
        self.mark.set_len(0)?;
        self.mark.sync_all()
    }

    fn set_mark(&self, lines: Range<u64>) -> io::Result<()> {
        self.mark.write_all_at([lines.start, lines.end].map(u64::to_le_bytes).as_flattened(), 0)?;
        self.mark.sync_all()?;
        self.mark.set_len(MARK_BYTES)?;
        self.mark.sync_all()
    }

    fn marked(&self) -> io::Result<Option<Range<u64>>> {
        if self.mark.metadata()?.len() != MARK_BYTES {
            return Ok(None);
        }
        let mut numbers = [[0; _]; 2];
        self.mark.read_exact_at(numbers.as_flattened_mut(), 0)?;
        let [start, end] = numbers.map(u64::from_le_bytes);
        Ok(Some(start..end))
    }

    /// As many of `lines` as the file has.
    fn read(&self, lines: Range<u64>) -> io::Result<Vec<LineHash>> {
        let [start, end] = [lines.start, lines.end].map(|line| line.saturating_mul(HASH_BYTES));
        let (mut file, mut bytes) = (&self.hashes, Vec::new());
        file.seek(SeekFrom::Start(start))?;
        file.take(end.saturating_sub(start)).read_to_end(&mut bytes)?;
        Ok(bytes.as_chunks().0.to_vec())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_write_that_does_not_end_puts_in_doubt_its_own_hashes_and_no_others() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        let (open, path) = (|| SentLines::open(&key).unwrap(), key.with_extension(HASHES));
        let [alice, bob, carol] = ["alice", "bob", "carol"].map(Bytes::from);
        assert_eq!(open().claim(0, std::slice::from_ref(&alice)).unwrap(), None);

        let cannot_write = SentLines { hashes: File::open(&path).unwrap(), ..open() };
        cannot_write.claim(0, &[alice.clone(), bob.clone()]).unwrap_err();
        drop(cannot_write);
        File::options().append(true).open(&path).unwrap().write_all(b"rubbish.").unwrap();

        assert_eq!(open().claim(0, std::slice::from_ref(&carol)).unwrap(), Some(0));
        assert_eq!(open().claim(0, &[alice.clone(), bob]).unwrap(), None);
        assert_eq!(open().claim(0, &[alice, carol]).unwrap(), Some(1));
    }

    #[test]
    fn so_it_does_where_a_power_cut_under_an_earlier_release_has_left_zeros() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        let (open, path) = (|| SentLines::open(&key).unwrap(), key.with_extension(HASHES));
        let [alice, bob, carol] = ["alice", "bob", "carol"].map(Bytes::from);
        let lines = [alice.clone(), bob];
        open().claim(0, &lines).unwrap();
        open().hashes.write_all_at(&UNKNOWN, 0).unwrap();

        let cannot_write = SentLines { hashes: File::open(&path).unwrap(), ..open() };
        cannot_write.claim(0, &lines).unwrap_err();
        drop(cannot_write);
        open().hashes.write_all_at(b"rubbish.", 0).unwrap();

        assert_eq!(open().claim(0, &[alice, carol.clone()]).unwrap(), Some(1));
        assert_eq!(open().claim(0, &lines).unwrap(), None);
        assert_eq!(open().claim(0, &[carol]).unwrap(), Some(0));
    }
}
