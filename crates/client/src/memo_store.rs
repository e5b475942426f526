//! The memos that the looks back of one client have left, in a folder or in memory.
//!
//! This is a cache. A memo that is missing, damaged or could not be written only means that its slots are downloaded
//! again, so nothing is synced, and processes may share the folder. Each then keeps to the budget with the memos that
//! it found at its start and those that it has made. All methods block.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Once;

use bytes::Bytes;
use parking_lot::Mutex;
use tidelog_core::{Digest, Slot};

use crate::Memo;

/// What a memo takes beyond its bytes, at the most: a block of the disk. It bounds the number of empty ones.
const OVERHEAD_BYTES: u64 = 4096;

/// A memo's scope, the slot after its last, and its first. In this order a lookup finds the one that covers a slot.
type Name = (Digest, Slot, Slot);

pub(crate) struct MemoStore {
    folder: Option<PathBuf>,
    most_bytes: u64,
    index: Mutex<Index>,
    warned: Once,
}

#[derive(Default)]
struct Index {
    /// With their stored form if there is no folder.
    memos: BTreeMap<Name, Option<Bytes>>,
    /// With their sizes, oldest first. One that was found damaged stays here until its turn.
    by_age: VecDeque<(Name, u64)>,
    bytes: u64,
}

/// How to get through the first of some slots.
pub(crate) enum Step {
    /// This memo covers it. It stands for so many bytes of transactions.
    Recall(Memo, u64),
    /// No memo helps before this slot.
    ReadUntil(Slot),
}

impl MemoStore {
    pub fn open(folder: Option<PathBuf>, most_bytes: u64) -> Self {
        let files = folder.iter().flat_map(fs::read_dir).flatten().flatten();
        let mut found = Vec::from_iter(files.filter_map(|file| {
            let (name, facts) = (parse(file.file_name().to_str()?)?, file.metadata().ok()?);
            Some((facts.modified().ok()?, name, facts.len()))
        }));
        found.sort_unstable();
        let store = Self { folder, most_bytes, index: Mutex::default(), warned: Once::new() };
        found.into_iter().for_each(|(_, name, length)| store.add(name, length, None));
        store
    }

    /// The first step through `slots` for a reader that has yet to judge the slots from `from` on. It gets no memo
    /// that reaches into those, since it would take their first copies for repeats.
    pub fn step(&self, scope: Digest, slots: Range<Slot>, from: Slot) -> Step {
        loop {
            let usable = (scope, slots.start.next(), Slot(0))..(scope, from.next(), Slot(0));
            let next = self.index.lock().memos.range(usable).next().map(|(&k, v)| (k, v.clone()));
            let Some((name @ (_, _, first), stored)) = next else {
                return Step::ReadUntil(slots.end);
            };
            if first > slots.start {
                return Step::ReadUntil(first.min(slots.end));
            }
            let stored =
                stored.or_else(|| Some(fs::read(path(self.folder.as_ref()?, name)).ok()?.into()));
            match stored.as_deref().and_then(decode).filter(|(memo, _)| name_of(memo) == name) {
                Some((memo, bytes)) => return Step::Recall(memo, bytes),
                None => _ = self.index.lock().memos.remove(&name),
            }
        }
    }

    /// Keeps a `memo` of slots that have so many `bytes` of transactions. The oldest memos make room.
    pub fn keep(&self, memo: &Memo, bytes: u64) {
        let (name, stored) = (name_of(memo), [&bytes.to_le_bytes(), &memo.to_bytes()[..]].concat());
        let length = stored.len() as u64;
        let Some(folder) = &self.folder else { return self.add(name, length, Some(stored.into())) };
        if self.index.lock().memos.contains_key(&name) {
            return;
        }
        match fs::create_dir_all(folder).and_then(|()| fs::write(path(folder, name), stored)) {
            Ok(()) => self.add(name, length, None),
            Err(error) => {
                let _ = fs::remove_file(path(folder, name));
                let folder = folder.display();
                self.warned.call_once(|| {
                    tracing::warn!(%error, "cannot write to {folder}, so looks back will be repeated");
                });
            }
        }
    }

    fn add(&self, name: Name, length: u64, stored: Option<Bytes>) {
        let mut index = self.index.lock();
        if index.memos.insert(name, stored).is_none() {
            index.by_age.push_back((name, length + OVERHEAD_BYTES));
            index.bytes += length + OVERHEAD_BYTES;
        }
        while index.bytes > self.most_bytes
            && let Some((oldest, size)) = index.by_age.pop_front()
        {
            index.bytes -= size;
            index.memos.remove(&oldest);
            self.folder.iter().for_each(|folder| _ = fs::remove_file(path(folder, oldest)));
        }
    }
}

fn name_of(memo: &Memo) -> Name {
    (memo.scope, memo.slots.end, memo.slots.start)
}

fn path(folder: &Path, (scope, end, first): Name) -> PathBuf {
    folder.join(format!("{scope}-{first}-{end}"))
}

fn parse(file: &str) -> Option<Name> {
    let (scope, slots) = file.split_once('-')?;
    let (first, end) = slots.split_once('-')?;
    Some((
        Digest(hex::FromHex::from_hex(scope).ok()?),
        Slot(end.parse().ok()?),
        Slot(first.parse().ok()?),
    ))
}

/// The number has no checksum, and decides only whether a look is broken off.
fn decode(stored: &[u8]) -> Option<(Memo, u64)> {
    let (bytes, memo) = stored.split_first_chunk()?;
    Some((Memo::from_bytes(memo)?, u64::from_le_bytes(*bytes)))
}
