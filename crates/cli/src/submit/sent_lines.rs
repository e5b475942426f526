//! What was sent under one key with `--lines`. A line that has moved has another key, and would be paid again.
//!
//! One file has a hash of each line. A power cut can leave anything in place of hashes that were not yet
//! synced, so a second file marks where a write is under way. It does that by its length, which is either the old or
//! the new: 0 for nowhere, or else one more than the number of hashes that are sound.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use tidelog_core::Digest;

/// It guards against mistakes only, so it can be short.
type LineHash = [u8; HASH_BYTES as usize];
const HASH_BYTES: u64 = 8;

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
        let (hashes, mark) = (open("lines")?, open("mark")?);
        key.parent().map_or(Ok(()), |it| File::open(it)?.sync_all())?;
        Ok(Self { hashes, mark })
    }

    /// Makes it durable that `payments` are the lines from `first` on, or else returns the first line
    /// that was another.
    pub fn claim(&self, first: u64, payments: &[Bytes]) -> io::Result<Option<u64>> {
        let hash = |it: &Bytes| *Digest::of(it).0.first_chunk().expect("a digest is longer");
        let new: Vec<LineHash> = payments.iter().map(hash).collect();
        let end = first + new.len() as u64;
        // After a failure the run ends, and that gives up the lock.
        self.hashes.lock()?;
        if let Some(sound) = self.mark.metadata()?.len().checked_sub(1) {
            self.hashes.set_len(sound * HASH_BYTES)?;
            self.hashes.sync_all()?;
            self.set_mark(0)?;
        }
        let count = self.hashes.metadata()?.len() / HASH_BYTES;
        let known = self.read(first, end.min(count))?;
        // Zeros are what a power cut has left of hashes that an earlier release had not synced.
        let differs =
            |(known, new): (&LineHash, &LineHash)| known != new && *known != LineHash::default();
        let other = known.iter().zip(&new).position(differs);
        if other.is_none() {
            // What is there already is not written again, since a power cut could then spoil it.
            let same = known.iter().zip(&new).take_while(|(known, new)| known == new).count();
            let offset = (first + same as u64) * HASH_BYTES;
            self.set_mark(count + 1)?;
            self.hashes.write_all_at(new[same..].as_flattened(), offset)?;
            self.hashes.sync_data()?;
            self.set_mark(0)?;
        }
        self.hashes.unlock()?;
        Ok(other.map(|at| first + at as u64))
    }

    fn set_mark(&self, length: u64) -> io::Result<()> {
        self.mark.set_len(length)?;
        self.mark.sync_all()
    }

    fn read(&self, first: u64, end: u64) -> io::Result<Vec<LineHash>> {
        let (mut file, mut bytes) = (&self.hashes, Vec::new());
        file.seek(SeekFrom::Start(first * HASH_BYTES))?;
        file.take(end.saturating_sub(first) * HASH_BYTES).read_to_end(&mut bytes)?;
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
        let (open, path) = (|| SentLines::open(&key).unwrap(), key.with_extension("lines"));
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
    #[should_panic(expected = "known issue")]
    fn so_it_does_where_a_power_cut_under_an_earlier_release_has_left_zeros() {
        let folder = tempfile::tempdir().unwrap();
        let key = folder.path().join("key");
        let (open, path) = (|| SentLines::open(&key).unwrap(), key.with_extension("lines"));
        let line = [Bytes::from("alice")];
        std::fs::write(&path, LineHash::default()).unwrap();

        let cannot_write = SentLines { hashes: File::open(&path).unwrap(), ..open() };
        cannot_write.claim(0, &line).unwrap_err();
        drop(cannot_write);
        std::fs::write(&path, b"rubbish.").unwrap();
        let other = open().claim(0, &line).unwrap();
        assert!(other.is_none(), "known issue: a line that was never sent is refused");
    }
}
