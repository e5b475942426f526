//! The file of the audit log, across rotations, torn lines and failing disks.
//!
//! A successful sync covers every line that was written before it, also if that went to a file which
//! has been rotated away, or if a sync has failed in between.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use tidelog_store::durable;

/// Lines are synced without being asked for once so many bytes wait for that.
const MOST_UNSYNCED_BYTES: usize = 1 << 20;
/// At so many places an earlier process's lines are sampled, and so much is read at each, which
/// holds any two lines.
const SAMPLES: u64 = 256;
const SAMPLE_BYTES: usize = 8192;

/// How often the file has been rotated, and how much room its disk has.
#[derive(Clone, Copy)]
pub struct Measure {
    pub rotations: u64,
    pub free_bytes: u64,
}

pub struct LogFile {
    path: PathBuf,
    /// `None` after a failed sync.
    file: Option<File>,
    /// What has been written since the last sync. After a failed one the kernel may have dropped
    /// that, and would not say so again.
    unsynced: Vec<u8>,
    /// The file of the last write, and a length that it has had since.
    last: ((u64, u64), u64),
    rotations: u64,
}

impl LogFile {
    /// Makes the file if it is missing.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let file = open(&path)?;
        let last = (identity(file.metadata()?), 0);
        Ok(Self { file: Some(file), path, unsynced: Vec::new(), last, rotations: 0 })
    }

    /// Appends all of `lines`, or leaves nothing of them.
    pub fn append(&mut self, lines: &[&[u8]], must_sync: bool) -> io::Result<()> {
        let mut file = self.named_file()?;
        let (start, id) = file.metadata().map(|it| (it.len(), identity(it)))?;
        // A truncated file keeps its inode, and a new one can get that of a deleted one.
        self.rotations += u64::from(id != self.last.0 || start < self.last.1);
        self.last = (id, start);
        let bytes = lines.iter().map(|it| it.len()).sum::<usize>();
        let syncs = must_sync || self.unsynced.len() + bytes > MOST_UNSYNCED_BYTES;
        let written = lines.iter().try_for_each(|it| file.write_all(it));
        let synced = if syncs && written.is_ok() { file.sync_data() } else { Ok(()) };
        let is_whole = (written.is_ok() && synced.is_ok()) || cut(&file, start).is_ok();
        self.file = (is_whole && synced.is_ok()).then_some(file);
        written.and(synced)?;
        self.last.1 += bytes as u64;
        if syncs {
            self.unsynced.clear();
        } else {
            lines.iter().for_each(|it| self.unsynced.extend(*it));
        }
        Ok(())
    }

    /// Whose lines the file has: the application of each sample, with the bytes that it stands
    /// for. A day's file is too large to read at a start.
    pub fn sample(&self) -> impl Iterator<Item = (Option<String>, u64)> {
        #[derive(Deserialize)]
        struct Line {
            application: Option<String>,
        }
        let length = self.file.as_ref().and_then(|it| it.metadata().ok()).map_or(0, |it| it.len());
        (0..SAMPLES).filter_map(move |place| {
            let mut text = [0; SAMPLE_BYTES];
            let read = self.file.as_ref()?.read_at(&mut text, place * length / SAMPLES).ok()?;
            let line = text[..read].split(|it| *it == b'\n').nth(1)?;
            Some((serde_json::from_slice::<Line>(line).ok()?.application, length / SAMPLES))
        })
    }

    /// `None` while no file is open, and on a file system that states no size.
    pub fn measure(&self) -> Option<Measure> {
        let file = self.file.as_ref()?;
        let volume = rustix::fs::fstatvfs(file).ok().filter(|it| it.f_blocks > 0)?;
        let free_bytes = volume.f_bavail.saturating_mul(volume.f_frsize);
        Some(Measure { rotations: self.rotations, free_bytes })
    }

    /// Takes the file that has its name now. All that is unsynced is in that file.
    fn named_file(&mut self) -> io::Result<File> {
        let named = fs::metadata(&self.path).map(identity).ok();
        if let Some(file) = self.file.take() {
            if named.is_some() && file.metadata().map(identity).ok() == named {
                return Ok(file);
            }
            if !self.unsynced.is_empty() {
                file.sync_data().map(|()| self.unsynced.clear())?;
            }
        }
        let mut file = open(&self.path)?;
        let start = file.metadata()?.len();
        file.write_all(&self.unsynced).inspect_err(|_| _ = cut(&file, start))?;
        Ok(file)
    }
}

fn identity(file: fs::Metadata) -> (u64, u64) {
    (file.dev(), file.ino())
}

/// If this fails, the torn line is ended when the file is next opened.
fn cut(file: &File, length: u64) -> io::Result<()> {
    file.set_len(file.metadata()?.len().min(length))
}

fn open(path: &Path) -> io::Result<File> {
    let mut file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
    let (metadata, mut last) = (file.metadata()?, *b"\n");
    if !metadata.is_file() {
        return Err(io::Error::new(ErrorKind::InvalidInput, "it is no regular file"));
    }
    // A crash may have torn the last line, which must not spoil the next.
    file.read_at(&mut last, metadata.len().saturating_sub(1))?;
    if last != *b"\n" {
        file.write_all(b"\n")?;
    }
    // The folders may be as new as the file, and the name may be a link into others.
    for name in [std::path::absolute(path)?, path.canonicalize()?] {
        durable::create_folders(&name.with_file_name(""))?;
    }
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_way_of_rotating_counts_once_and_a_reopened_file_does_not() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let mut log = LogFile::open(path.clone()).unwrap();
        let ways: [&dyn Fn() -> io::Result<()>; 3] = [
            &|| fs::rename(&path, folder.path().join("audit.1")),
            &|| fs::remove_file(&path),
            &|| File::create(&path).map(drop),
        ];
        for (before, rotate) in (0..).zip(ways) {
            log.append(&[b"short\n"], true).unwrap();
            log.file = None;
            log.append(&[b"short\n"], true).unwrap();
            assert_eq!(log.rotations, before);
            rotate().unwrap();
            log.append(&[b"longer than all of the file before\n".as_slice(); 9], true).unwrap();
            assert_eq!(log.rotations, before + 1);
        }
    }

    #[test]
    fn a_start_finds_out_whose_lines_the_file_has() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let line = |name| format!("{{\"application\":\"{name}\"}}\n");
        fs::write(&file, line("a").repeat(9000) + &line("b").repeat(1000)).unwrap();
        let log = LogFile::open(file.path().into()).unwrap();
        let of_a = log.sample().filter(|it| it.0.as_deref() == Some("a")).map(|it| it.1);
        assert!((175_000..185_000).contains(&of_a.sum::<u64>()));
    }

    #[test]
    fn lines_whose_sync_has_failed_are_written_again_with_the_next() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("audit");
        let mut log = LogFile::open(path.clone()).unwrap();
        log.append(&[b"received 1\n"], true).unwrap();
        log.append(&[b"saved 1\n"], false).unwrap();
        // The file is rotated away, and a pipe stands for its disk, since no pipe can be synced.
        fs::rename(&path, folder.path().join("audit.1")).unwrap();
        log.file = Some(std::os::fd::OwnedFd::from(io::pipe().unwrap().1).into());
        log.append(&[b"received 2\n"], true).unwrap_err();
        log.append(&[b"received 3\n"], true).unwrap();
        log.append(&[b"received 4\n"], true).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), "saved 1\nreceived 3\nreceived 4\n");
    }
}
