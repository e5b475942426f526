//! Where in the history each key is: an LSM tree on the disk, so memory does not grow with the keys.
//!
//! The index is only derived. It takes one closed segment of the history at a time, atomically, and
//! together with an entry that says so. What it lacks is read again at the next start, and an index
//! that is damaged is deleted and made anew.
//!
//! Each segment adds a run of tables, and a thread of fjall's merges the runs. That thread ends at its
//! first error, so the outbox then halts, and its next opening starts another, if the disk has
//! room for a merge. One that fails would fill the disk, and halt the outbox again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{fs, io};

use fjall::compaction::filter::{
    CompactionFilter, CompactionFilterResult, Context, Factory, ItemAccessor, Verdict,
};
use fjall::config::PartitioningPolicy;
use fjall::{AbstractTree, Database, Keyspace, KeyspaceCreateOptions, PersistMode, SeqNo};
use rustix::io::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, codec};
use tidelog_store::{Disk, Location};

use super::tables::check_lists_of_tables;
use crate::Error;

pub const FOLDER: &str = "index";
/// Holds the Bloom filters of about 100 million keys. Beyond that, a new key costs a read.
const CACHE_BYTES: u64 = 128 << 20;
/// A lack of disk, memory or descriptors says nothing about the index, and may pass.
const SHORTAGES: [Errno; 6] =
    [Errno::NOSPC, Errno::DQUOT, Errno::FBIG, Errno::NOMEM, Errno::MFILE, Errno::NFILE];
/// So many unmerged runs are a pile: one for every second segment, but within these bounds. fjall begins
/// to merge at 4, and its list of tables counts the runs in one byte.
const PILE: RangeInclusive<usize> = 8..=128;
/// The disk for one key: 40 bytes, as much again while its table is merged, and a margin.
pub const BYTES_PER_KEY: u64 = 96;
/// fjall's thread merges a large index in parts, which are smaller than this.
const LARGEST_MERGE: u64 = 1 << 30;

/// The first half of the hash of an idempotency key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyHash([u8; 16]);

impl KeyHash {
    pub fn of(key: &[u8]) -> Self {
        Self(*Digest::of(key).0.first_chunk().expect("a digest is longer"))
    }

    /// A second name for a key with outer white space, which only earlier versions took. HTTP trims
    /// a header, so that is how a retry of its payment finds it.
    pub fn alias_of(key: &[u8]) -> Option<Self> {
        let trimmed = key.trim_ascii();
        (trimmed != key).then(|| Self::of(trimmed).padded())
    }

    /// The alias of the keys that are this one with outer white space. It is next to it in the index.
    pub fn padded(mut self) -> Self {
        self.0[15] ^= 1;
        self
    }
}

/// A settlement in the history, and a payment's offset in it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Place {
    pub record: Location,
    pub offset: u32,
}

pub struct Index {
    /// Under a key's hash or alias its place, and under a segment's number the time of its last record
    /// and whether it has aliases. Each value starts with the number of the segment that it is about.
    tree: Keyspace,
    database: Database,
    floor: Floor,
    /// Tells how much room there is.
    disk: Arc<dyn Disk>,
    has_thread: bool,
    /// Declared last, so that it acts when the database is closed.
    folder: Folder,
}

impl Index {
    /// Opens the index of the outbox called `name`, whose history begins with the segment `first`. That
    /// of another outbox is ignored.
    pub fn open(disk: Arc<dyn Disk>, path: &Path, name: u64, first: u32) -> Result<Self, Error> {
        let floor = Floor(Arc::new(first.into()));
        let mut folder = Folder { path: path.into(), keep: true };
        folder.watch(check_lists_of_tables(path).map_err(Into::into))?;
        // This deletes what a failed merge has left, so only then is the room known.
        let (mut database, mut tree) = folder.watch(open_tree(path, name, floor.clone(), 0))?;
        let has_thread = has_room(&*disk, tree.disk_space().min(LARGEST_MERGE));
        if has_thread {
            drop((tree, database));
            (database, tree) = folder.watch(open_tree(path, name, floor.clone(), 1))?;
        } else {
            tracing::warn!("the disk has no room to compact the index of keys");
        }
        Ok(Self { tree, database, floor, disk, has_thread, folder })
    }

    /// Frees room on a full disk, where nobody has the index at `path` open. What a failed compaction
    /// has left is deleted, and so is an index whose runs have piled up.
    pub fn free_room(path: &Path) {
        let mut folder = Folder { path: path.into(), keep: true };
        // A damaged list of tables must never be opened.
        if !path.exists() || folder.watch(check_lists_of_tables(path).map_err(Into::into)).is_err()
        {
            return;
        }
        // A worker would fill the room again at once.
        let Ok(database) = Database::builder(path).worker_threads_unchecked(0).open() else {
            return;
        };
        let names = database.list_keyspace_names();
        let trees =
            names.iter().flat_map(|it| database.keyspace(it, KeyspaceCreateOptions::default));
        folder.keep = trees.map(|it| it.tree.l0_run_count()).sum::<usize>() < *PILE.start();
    }

    pub fn place(&mut self, key: KeyHash) -> Result<Option<Place>, Error> {
        self.get(&key.0)
    }

    /// The time of the last record of `segment`, if the index has that segment.
    pub fn end_time(&mut self, segment: u32) -> Result<Option<u64>, Error> {
        self.get(&segment.to_be_bytes())
    }

    /// Whether `segment` has a key with an alias. `None` if an earlier version has indexed it, or none.
    pub fn has_aliases(&mut self, segment: u32) -> Result<Option<bool>, Error> {
        self.get(&name_of_alias_flag(segment))
    }

    /// How many keys `segment` has. If an earlier version has indexed it, its share as one of `segments`.
    pub fn keys(&mut self, segment: u32, segments: u32) -> Result<u64, Error> {
        let counted = self.get(&name_of_key_count(segment))?;
        Ok(counted.unwrap_or_else(|| self.tree.approximate_len() as u64 / u64::from(segments)))
    }

    fn get<T: DeserializeOwned>(&mut self, name: &[u8]) -> Result<Option<T>, Error> {
        let stored = self.folder.watch(self.tree.get(name))?;
        let stored = stored.filter(|stored| self.floor.keeps(stored));
        let value = stored.map(|stored| codec::decode(&stored[size_of::<u32>()..]));
        self.folder.watch(value.transpose().map_err(|error| io::Error::other(error).into()))
    }

    /// Durably adds all keys of a closed segment, and their aliases.
    pub fn add(
        &mut self,
        segment: u32,
        end_time: u64,
        has_aliases: bool,
        places: impl ExactSizeIterator<Item = (KeyHash, Place)>,
    ) -> Result<(), Error> {
        let number = segment.to_be_bytes();
        let count = (name_of_key_count(segment).into(), codec::encode(&(places.len() as u64)));
        let keys = places.map(|(key, place)| (key.0.into(), codec::encode(&place)));
        let marker = (number.into(), codec::encode(&end_time));
        let flag = (name_of_alias_flag(segment).into(), codec::encode(&has_aliases));
        let entries: BTreeMap<fjall::Slice, _> = keys.chain([marker, flag, count]).collect();
        let ingest = || {
            // fjall would keep merged tables until its next merge has ended, for snapshots. We take none.
            let tree = &self.tree.tree;
            tree.get_version_history_lock().maintenance(self.tree.path(), SeqNo::MAX)?;
            let mut ingestion = self.tree.start_ingestion()?;
            for (name, value) in entries {
                ingestion.write(name, [&number[..], &value].concat())?;
            }
            ingestion.finish()
        };
        self.folder.watch(ingest())?;
        self.merge_pile(segment)?;
        // Only this call tells that the thread has ended. It does not tell why, so the index is kept.
        let has_ended = self.database.persist(PersistMode::Buffer).is_err();
        // With room to spare, so that the next opening is sure to start one.
        let needed = self.tree.disk_space().min(LARGEST_MERGE) / 4 * 5;
        let may_start = !self.has_thread && has_room(&*self.disk, needed);
        if has_ended || may_start {
            return Err(Error::Index("its compaction has stopped".into()));
        }
        Ok(())
    }

    /// Merges the runs here and now if they have piled up. `last` is the history's last segment.
    pub fn merge_pile(&mut self, last: u32) -> Result<(), Error> {
        let (first, runs) = (self.floor.0.load(Relaxed), self.tree.tree.l0_run_count());
        let segments = last.saturating_sub(first) as usize;
        if runs < (segments / 2).clamp(*PILE.start(), *PILE.end()) {
            return Ok(());
        }
        // A merge without room ends in a new index, which is smaller only if this has forgotten keys.
        if runs < *PILE.end() && !has_room(&*self.disk, self.tree.disk_space()) {
            let forgotten = self.tree.contains_key(first.wrapping_sub(1).to_be_bytes());
            if !self.folder.watch(forgotten)? {
                return Ok(());
            }
        }
        let merged = self.tree.major_compact();
        // Even for a lack of room it is given up, since the pile itself may be what takes the room.
        self.folder.keep &= merged.is_ok();
        self.folder.watch(merged)
    }

    /// Hides the keys of earlier segments at once. Compaction frees their room later.
    pub fn forget_before(&self, segment: u32) {
        self.floor.0.store(segment, Relaxed);
    }
}

/// A disk that cannot tell is tried.
fn has_room(disk: &dyn Disk, bytes: u64) -> bool {
    disk.room().ok().is_none_or(|room| room >= bytes)
}

fn name_of_key_count(segment: u32) -> Vec<u8> {
    [&segment.to_be_bytes()[..], b"keys"].concat()
}

fn name_of_alias_flag(segment: u32) -> Vec<u8> {
    [&segment.to_be_bytes()[..], b"aliases"].concat()
}

fn open_tree(
    path: &Path,
    name: u64,
    floor: Floor,
    threads: usize,
) -> fjall::Result<(Database, Keyspace)> {
    let database = Database::builder(path)
        .cache_size(CACHE_BYTES)
        .worker_threads_unchecked(threads)
        .with_compaction_filter_factories(Arc::new(move |_| Some(Arc::new(floor.clone()))))
        .open()?;
    // A miss in the cache then reads one small part of a table's filter, and not all of it.
    let options = || {
        KeyspaceCreateOptions::default()
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
    };
    let tree = database.keyspace(&format!("{name:016x}"), options)?;
    Ok((database, tree))
}

/// Deletes the index when it is dropped, unless it is to be kept.
struct Folder {
    path: PathBuf,
    keep: bool,
}

impl Folder {
    /// Gives the index up for any error but a shortage.
    fn watch<T>(&mut self, result: fjall::Result<T>) -> Result<T, Error> {
        result.map_err(|error| {
            let first: &(dyn std::error::Error + 'static) = &error;
            let causes = std::iter::successors(Some(first), |error| error.source());
            let cause = causes.last().unwrap_or(first);
            let code = cause.downcast_ref::<io::Error>().and_then(Errno::from_io_error);
            self.keep &= code.is_some_and(|code| SHORTAGES.contains(&code));
            Error::Index(cause.to_string())
        })
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        if !self.keep {
            tracing::warn!("the index of keys cannot be used, and will be made anew");
            let _ = fs::remove_dir_all(&self.path);
        }
    }
}

/// The first segment of the history. As a compaction filter, it drops what is about earlier ones.
#[derive(Clone, Default)]
struct Floor(Arc<AtomicU32>);

impl Floor {
    fn keeps(&self, value: &[u8]) -> bool {
        value.first_chunk().is_some_and(|it| u32::from_be_bytes(*it) >= self.0.load(Relaxed))
    }
}

impl Factory for Floor {
    fn name(&self) -> &str {
        "forgotten segments"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.clone())
    }
}

impl CompactionFilter for Floor {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> CompactionFilterResult {
        Ok(if self.keeps(&item.value()?) { Verdict::Keep } else { Verdict::Remove })
    }
}
