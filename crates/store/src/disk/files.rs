//! A disk as the stores use it: errors name their file, and damage and failed reads are noted.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Disk, FileId,
    failed_reads::{Asked, FailedReads},
    folder_of, if_present, number_in, read_whole, replace,
};
use crate::{Error, Result};

/// A shared handle on the disk. A missing file reads as an empty one, since both are damage of the
/// same kind to whoever expected content.
#[derive(Clone)]
pub(crate) struct Files {
    disk: Arc<dyn Disk>,
    damaged: Arc<Mutex<BTreeSet<String>>>,
    /// The files that this process has emptied on purpose.
    excused: Arc<Mutex<BTreeSet<String>>>,
    pub failed_reads: Arc<FailedReads>,
    remembered: Arc<Mutex<BTreeMap<String, Bytes>>>,
    /// By its folder, the last segment of each series and how much of it this process has synced.
    synced: Arc<Mutex<BTreeMap<String, (String, u64)>>>,
}

/// How many damaged files the log and the status name. All are remembered.
const NAMED_DAMAGED_FILES: usize = 100;
/// How many of the files that were given up in one folder are kept: the newest.
const SET_ASIDE: usize = 4;

impl Files {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            disk,
            damaged: Arc::default(),
            excused: Arc::default(),
            failed_reads: Arc::default(),
            remembered: Arc::default(),
            synced: Arc::default(),
        }
    }

    /// Keeps the content of a small file for [`Self::restore`], since a failed write takes its writer's memory.
    pub fn remember(&self, path: &str, content: Bytes) {
        self.remembered.lock().insert(path.to_owned(), content);
    }

    /// What was last given to [`Self::remember`].
    pub fn recall(&self, path: &str) -> Option<Bytes> {
        self.remembered.lock().get(path).cloned()
    }

    /// Notes that `size` bytes of the last segment of a series are durable.
    pub fn remember_synced(&self, path: String, size: u64) {
        self.synced.lock().insert(folder_of(&path).to_owned(), (path, size));
    }

    /// How many bytes of `path` are known to be durable, if it is the last segment of a series that was open.
    pub fn synced(&self, path: &str) -> Option<u64> {
        self.synced.lock().get(folder_of(path)).filter(|it| it.0 == path).map(|it| it.1)
    }

    /// Writes `path` anew as it is remembered, if a bad sector may be why reading it gave `error`.
    pub fn restore(&self, path: &str, error: Error) -> Result<()> {
        let content = self.recall(path);
        self.replace(path, &content.filter(|_| error.may_be_bad_sector()).ok_or(error)?)
    }

    /// Notes that a file does not hold what was synced to it.
    pub fn report_damage(&self, path: &str) {
        let mut damaged = self.damaged.lock();
        if damaged.insert(path.to_owned()) && damaged.len() <= NAMED_DAMAGED_FILES {
            tracing::warn!(path, "found damage on the disk; what it cost will not be served");
        }
    }

    /// Whether damage has been met in `path`.
    pub fn has_damage(&self, path: &str) -> bool {
        self.damaged.lock().contains(path)
    }

    /// Keeps `bytes`, the content of `path`, which is about to be replaced because of damage.
    pub fn set_aside(&self, path: &str, bytes: &[u8]) -> Result<()> {
        let (origin, name) = path.rsplit_once('/').unwrap_or_default();
        let folder = format!("set-aside/{origin}");
        let ending = format!("{name}-{:08x}", crc32fast::hash(bytes));
        let parse = |kept: String| Some((number_in(kept.split_once('-')?.0, 6)?, kept));
        let mut older: Vec<_> = self.list(&folder)?.into_iter().filter_map(parse).collect();
        // A start that fails after this comes here again, and must not push out the older files.
        let repeated = older.pop_if(|(_, kept)| kept.ends_with(&ending));
        let next = older.last().map_or(1, |(last, _)| last.saturating_add(1));
        let copy = format!("{folder}/{:06}-{ending}", repeated.map_or(next, |(number, _)| number));
        self.replace(&copy, bytes)?;
        tracing::warn!(path, copy, "gave up a file because of damage, and kept a copy");
        let mut surplus = older.iter().rev().skip(SET_ASIDE - 1);
        surplus.try_for_each(|(_, kept)| self.remove(&format!("{folder}/{kept}")))
    }

    /// All files in which damage was met.
    pub fn damaged(&self) -> Vec<String> {
        self.damaged.lock().iter().cloned().collect()
    }

    /// As many of those as a status names.
    pub fn some_damaged(&self) -> Vec<String> {
        let excused = self.excused.lock();
        self.damaged.lock().difference(&excused).take(NAMED_DAMAGED_FILES).cloned().collect()
    }

    /// Keeps files that were emptied on purpose out of the status.
    pub fn excuse(&self, paths: Vec<String>) {
        self.excused.lock().extend(paths);
    }

    /// Repeats the failed reads that are due.
    pub fn probe(&self) {
        self.failed_reads.probe(&*self.disk);
    }

    /// Raises the alarm if `result`, of asking that of `path`, is an error.
    fn watch<T>(&self, path: &str, asked: Asked, result: Result<T>) -> Result<T> {
        result.inspect_err(|error| self.failed_reads.note(path, asked, error))
    }

    pub fn read(&self, path: &str, offset: u64, length: usize) -> Result<Bytes> {
        let bytes = named("read", path, if_present(self.disk.read(path, offset, length)));
        let asked = Asked::Bytes(offset..offset.saturating_add(length as u64));
        Ok(self.watch(path, asked, bytes)?.unwrap_or_default().into())
    }

    pub fn read_whole(&self, path: &str) -> Result<Option<Bytes>> {
        let bytes = named("read", path, read_whole(&*self.disk, path));
        Ok(self.watch(path, Asked::Bytes(0..u64::MAX), bytes)?.map(Bytes::from))
    }

    pub fn size(&self, path: &str) -> Result<u64> {
        let size = named("measure", path, if_present(self.disk.size(path)));
        Ok(self.watch(path, Asked::Size, size)?.unwrap_or(0))
    }

    pub fn identity(&self, path: &str) -> Result<FileId> {
        named("identify", path, self.disk.identity(path))
    }

    pub fn list(&self, folder: &str) -> Result<Vec<String>> {
        self.watch(folder, Asked::Listing, named("list", folder, self.disk.list(folder)))
    }

    pub fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        named("write", path, self.disk.write(path, offset, bytes))
    }

    pub fn truncate(&self, path: &str, size: u64) -> Result<()> {
        named("write", path, self.disk.truncate(path, size))
    }

    pub fn replace(&self, path: &str, bytes: &[u8]) -> Result<()> {
        named("write", path, replace(&*self.disk, path, bytes))
    }

    pub fn sync(&self, path: &str) -> Result<()> {
        named("sync", path, self.disk.sync(path))
    }

    pub fn sync_folder(&self, folder: &str) -> Result<()> {
        named("sync", folder, self.disk.sync_folder(folder))
    }

    pub fn reserve(&self, bytes: u64) -> Result<()> {
        named("keep", "a reserve of room", self.disk.reserve(bytes))
    }

    pub fn free_reserve(&self) -> Result<u64> {
        named("free", "the reserve of room", self.disk.free_reserve())
    }

    pub fn room(&self) -> Result<u64> {
        named("measure", "the free room", self.disk.room())
    }

    pub fn remove(&self, path: &str) -> Result<()> {
        named("remove", path, if_present(self.disk.remove(path))).map(drop)
    }
}

fn named<T>(action: &'static str, path: &str, result: io::Result<T>) -> Result<T> {
    result.map_err(|cause| Error::Disk { action, path: path.to_owned(), cause })
}
