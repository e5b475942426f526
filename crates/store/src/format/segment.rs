//! Appending to a segment, with one sync for any number of frames.

use bytes::Bytes;
use serde::Serialize;

use super::{
    Draft, Scan,
    frame::{mark, opening},
};
use crate::{
    Error, Result,
    disk::{Files, folder_of},
};

/// How much memory a writer keeps between syncs.
const KEPT_BUFFER: usize = 1 << 20;

/// [`Segment::reopen`], [`Segment::reopen_if_sound`] or [`Segment::resume`].
pub(crate) type Reopen = fn(&Files, &str) -> Result<Segment>;

/// The writing end of a segment. After an error it must be dropped, and the file reopened.
pub(crate) struct Segment {
    files: Files,
    unwritten: Draft,
    older_mark: usize,
    /// Whether it seemed damaged and was kept. A start would not find what is put behind real damage.
    pub is_in_doubt: bool,
}

impl Segment {
    fn ending_at(files: &Files, path: &str, end: u64, older_mark: usize) -> Self {
        let unwritten = Draft { start: end, ..Draft::new(path) };
        Self { files: files.clone(), unwritten, older_mark, is_in_doubt: false }
    }

    /// Starts an empty segment, durably: a manifest must not name a file that a crash can lose.
    pub fn create(files: &Files, path: &str) -> Result<Self> {
        files.truncate(path, 0)?;
        files.write(path, 0, &opening(path, Draft::EMPTY))?;
        files.sync(path)?;
        files.sync_folder(folder_of(path))?;
        Ok(Self::ending_at(files, path, Draft::EMPTY, 0))
    }

    /// Puts a segment with the frames of `draft` in the place of the old one, atomically.
    pub fn replace(files: &Files, draft: Draft) -> Result<Self> {
        let segment = Self::ending_at(files, &draft.path, draft.end(), 0);
        files.replace(&segment.unwritten.path, &draft.into_file())?;
        Ok(segment)
    }

    /// Cuts off the torn tail, and makes what is left durable.
    pub fn reopen(files: &Files, path: &str) -> Result<Self> {
        let file = files.read_whole(path)?.unwrap_or_default();
        Self::go_on_from(files, path, &file, &Scan::new(path, &file)?)
    }

    /// The same, but if the file seems damaged it changes nothing, and fails with [`Error::Damaged`].
    pub fn reopen_if_sound(files: &Files, path: &str) -> Result<Self> {
        let file = files.read_whole(path)?.unwrap_or_default();
        let scan = Scan::new(path, &file)?;
        if scan.is_damaged() {
            files.report_damage(path);
            return Err(Error::Damaged(path.to_owned()));
        }
        Self::go_on_from(files, path, &file, &scan)
    }

    /// Like [`Self::reopen`], but keeps all that this process has synced, whatever a read makes of it.
    pub fn resume(files: &Files, path: &str) -> Result<Self> {
        let file = files.read_whole(path)?.unwrap_or_default();
        let scan = Scan::new(path, &file)?;
        let synced = files.synced(path).unwrap_or(0);
        let seems_whole = !scan.is_damaged() && scan.end() >= synced;
        // A file that has shrunk is damaged for certain.
        if seems_whole || synced <= Draft::EMPTY || files.size(path)? < synced {
            return Self::go_on_from(files, path, &file, &scan);
        }
        files.report_damage(path);
        // A write that failed may have left either mark behind or ahead. A power cut must tear only one.
        for (offset, mark) in [0, 1].map(|which| mark(path, which, synced)) {
            files.write(path, offset, &mark)?;
            files.sync(path)?;
        }
        files.truncate(path, synced)?;
        files.sync(path)?;
        Ok(Self { is_in_doubt: true, ..Self::ending_at(files, path, synced, 0) })
    }

    fn go_on_from(files: &Files, path: &str, file: &Bytes, scan: &Scan) -> Result<Self> {
        let end = scan.end();
        if scan.is_damaged() {
            files.report_damage(path);
        }
        if scan.is_cut_short() && file.len() as u64 > end {
            // What follows the damage cannot be parsed, but it was synced and may be good.
            files.set_aside(path, file)?;
        }
        if scan.synced != Some(end) || !scan.has_preamble {
            // Good frames past the mark have two possible causes. A sync failed, and they exist
            // only in the page cache, so they must be written again. Or they were synced and a
            // power cut lost the mark, so writing them again in place could tear them. Copying them
            // to a new file is right in both cases.
            let bytes = file.get(Draft::EMPTY as usize..end as usize).unwrap_or_default().to_vec();
            return Self::replace(files, Draft { bytes, ..Draft::new(path) });
        }
        files.truncate(path, end)?;
        files.sync(path)?;
        Ok(Self::ending_at(files, path, end, scan.older_mark))
    }

    /// Reads and walks a segment, and reports any damage in it.
    pub fn scan(files: &Files, path: &str) -> Result<Scan> {
        let scan = Scan::new(path, &files.read_whole(path)?.unwrap_or_default())?;
        if scan.is_damaged() {
            files.report_damage(path);
        }
        Ok(scan)
    }

    /// The size of the file, once all that was pushed is synced.
    pub fn end(&self) -> u64 {
        self.unwritten.end()
    }

    /// Adds a frame, which waits in memory for the next sync.
    pub fn push(&mut self, value: &impl Serialize) {
        self.unwritten.push(value);
    }

    /// Like [`Self::push`], for a frame of `size` bytes. Those before it are written first if they leave too little of the kept
    /// buffer, which so stays in the processor's cache. That changes nothing for a crash, since they are not synced yet.
    pub fn push_large(&mut self, value: &impl Serialize, size: u64) -> Result<()> {
        let waiting = self.unwritten.bytes.len();
        if waiting > 0 && waiting + size as usize > KEPT_BUFFER {
            self.unwritten.write(&self.files)?;
        }
        self.unwritten.bytes.reserve(size as usize);
        self.push(value);
        Ok(())
    }

    /// Makes all that was pushed durable, and the mark too, since no later sync will. Without its
    /// mark, damage to the last frames would pass for a torn tail for ever.
    pub fn close(&mut self) -> Result<()> {
        self.sync()?;
        self.files.sync(&self.unwritten.path)
    }

    /// Makes all that was pushed durable.
    pub fn sync(&mut self) -> Result<()> {
        if self.unwritten.bytes.is_empty() {
            return Ok(());
        }
        self.unwritten.write(&self.files)?;
        let Draft { path, start: end, bytes } = &mut self.unwritten;
        self.files.sync(path)?;
        // The mark needs no sync of its own: it outlives the process at once, and a power cut after
        // the next sync. Without it the frames are still found; only their loss would go unnoticed.
        let (offset, mark) = mark(path, self.older_mark, *end);
        self.files.write(path, offset, &mark)?;
        self.older_mark ^= 1;
        bytes.shrink_to(KEPT_BUFFER);
        Ok(())
    }
}
