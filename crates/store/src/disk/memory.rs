//! A disk in memory whose faults are as bad as the rules of [`Disk`] allow. One seed gives one
//! history.

use std::{collections::BTreeMap, io, mem, ops::Range};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{Disk, FileId, ReadFault, folder_of};

/// Its files have no holes, so the offset of a write must be limited.
const LARGEST_FILE: u64 = 1 << 30;

/// A [`Disk`] for tests and the simulator. To kill a process, just drop its store: what it wrote
/// stays in the cache.
pub struct MemoryDisk(Mutex<State>);

#[derive(Clone)]
struct State {
    rng: ChaCha8Rng,
    inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced_names: Vec<Naming>,
    changes: u64,
    syncs: u64,
    power_lasts_until: Option<u64>,
    failing_sync: Option<u64>,
    full: bool,
    empty_files_need_room: bool,
    /// How many bytes the files and the reserve may take together.
    capacity: Option<u64>,
    reserved: u64,
    unwritable: Option<String>,
    reads: u64,
    bytes_read: u64,
    read_fault: Option<ReadFault>,
}

#[derive(Clone, Default)]
struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Edit>,
}

#[derive(Clone)]
enum Edit {
    Write(usize, Vec<u8>),
    Truncate(usize),
}

/// A creation, a removal or, with both parts, a rename.
#[derive(Clone)]
struct Naming {
    removes: Option<String>,
    adds: Option<(String, u64)>,
}

impl MemoryDisk {
    /// An empty disk. The seed decides what survives its faults.
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(State {
            rng: ChaCha8Rng::seed_from_u64(seed),
            inodes: BTreeMap::new(),
            next_inode: 0,
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            changes: 0,
            syncs: 0,
            power_lasts_until: None,
            failing_sync: None,
            full: false,
            empty_files_need_room: false,
            capacity: None,
            reserved: 0,
            unwritable: None,
            reads: 0,
            bytes_read: 0,
            read_fault: None,
        }))
    }

    /// A second disk in the same state, to roll back to.
    pub fn snapshot(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }

    /// A second disk with the same bytes in new files, as `cp` makes them. All of it is durable.
    pub fn copy(&self) -> Self {
        let mut state = self.0.lock().clone();
        let originals = mem::take(&mut state.inodes);
        for number in state.names.values_mut() {
            let cached = originals[number].cached.clone();
            state.next_inode += 1;
            *number = state.next_inode;
            let inode = Inode { durable: cached.clone(), cached, unsynced: Vec::new() };
            state.inodes.insert(*number, inode);
        }
        (state.durable_names, state.unsynced_names) = (state.names.clone(), Vec::new());
        Self(Mutex::new(state))
    }

    /// Lets `changes` more writes, syncs, renames and removals through. All later ones fail, until
    /// [`Self::power_cut`] settles what is left.
    pub fn cut_power_after(&self, changes: u64) {
        let mut state = self.0.lock();
        state.power_lasts_until = Some(state.changes + changes);
    }

    /// Keeps, drops or tears each thing that was not synced, and brings the power back.
    pub fn power_cut(&self) {
        let state = &mut *self.0.lock();
        for inode in state.inodes.values_mut() {
            for edit in mem::take(&mut inode.unsynced) {
                edit.survive(&mut inode.durable, &mut state.rng);
            }
            inode.cached.clone_from(&inode.durable);
        }
        for naming in mem::take(&mut state.unsynced_names) {
            if state.rng.random() {
                naming.apply(&mut state.durable_names);
            }
        }
        state.names = state.durable_names.clone();
        state.power_lasts_until = None;
        state.forget_nameless();
    }

    /// Makes a sync of a file fail, after `good` more. As on Linux, the cached pages are then
    /// marked clean.
    pub fn fail_sync_after(&self, good: u64) {
        let mut state = self.0.lock();
        state.failing_sync = Some(state.syncs + good);
    }

    /// While the disk is full, each write gets some way and fails.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// From now on it makes no empty file while it has no room, like XFS.
    pub fn need_room_for_empty_files(&self) {
        self.0.lock().empty_files_need_room = true;
    }

    /// Leaves the disk `bytes` of room, and what is freed on it from now on.
    pub fn leave_room(&self, bytes: u64) {
        let mut state = self.0.lock();
        state.capacity = Some(state.used() + bytes);
    }

    /// Makes writes fail from now on for the files whose path starts with `prefix`, or work again.
    pub fn fail_writes(&self, prefix: Option<&str>) {
        self.0.lock().unwritable = prefix.map(str::to_owned);
    }

    /// Makes reads fail in this way from now on, or work again.
    pub fn fail_reads(&self, fault: Option<ReadFault>) {
        self.0.lock().read_fault = fault;
    }

    /// Flips one bit of a file, counted from its start and wrapping round at its end.
    pub fn flip_bit(&self, path: &str, bit: u64) {
        let mut state = self.0.lock();
        let Ok(inode) = state.inode(path) else { return };
        let Some(at) = (bit / 8).checked_rem(inode.cached.len() as u64) else { return };
        for content in [&mut inode.cached, &mut inode.durable] {
            if let Some(byte) = content.get_mut(at as usize) {
                *byte ^= 1 << (bit % 8);
            }
        }
    }

    /// The size of each file, by path.
    pub fn files(&self) -> BTreeMap<String, u64> {
        let state = self.0.lock();
        let size = |inode| state.inodes[inode].cached.len() as u64;
        state.names.iter().map(|(path, inode)| (path.clone(), size(inode))).collect()
    }

    /// How many writes, syncs, renames and removals were asked for: the places for a power cut.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }

    /// How many reads, sizes and listings were asked for.
    pub fn reads(&self) -> u64 {
        self.0.lock().reads
    }

    /// How many bytes those reads gave.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// How many syncs of files were asked for.
    pub fn syncs(&self) -> u64 {
        self.0.lock().syncs
    }
}

impl Edit {
    fn apply(&self, content: &mut Vec<u8>) {
        match self {
            Self::Truncate(size) => content.resize(*size, 0),
            Self::Write(offset, bytes) => {
                let end = offset + bytes.len();
                content.resize(end.max(content.len()), 0);
                content[*offset..end].copy_from_slice(bytes);
            }
        }
    }

    fn survive(self, content: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
        match (rng.random_range(0..5), self) {
            (0 | 1, edit) => edit.apply(content),
            (2, _) | (_, Self::Truncate(_)) => {}
            (tear, Self::Write(offset, mut bytes)) => {
                let cut = rng.random_range(0..=bytes.len());
                if tear == 3 {
                    bytes.truncate(cut);
                } else {
                    let end = rng.random_range(cut..=bytes.len());
                    rng.fill(&mut bytes[cut..end]);
                }
                Self::Write(offset, bytes).apply(content);
            }
        }
    }
}

impl Naming {
    fn apply(&self, names: &mut BTreeMap<String, u64>) {
        if let Some(path) = &self.removes {
            names.remove(path);
        }
        names.extend(self.adds.clone());
    }

    fn is_in(&self, folder: &str) -> bool {
        let path = self.removes.as_ref().or(self.adds.as_ref().map(|(path, _)| path));
        path.is_some_and(|path| folder_of(path) == folder)
    }
}

impl State {
    fn draw_power(&mut self) -> io::Result<()> {
        self.changes += 1;
        match self.power_lasts_until {
            Some(last) if self.changes > last => Err(io::Error::other("the power is off")),
            _ => Ok(()),
        }
    }

    fn used(&self) -> u64 {
        let sizes = self.names.values().map(|number| self.inodes[number].cached.len() as u64);
        self.reserved + sizes.sum::<u64>()
    }

    fn room(&self) -> u64 {
        self.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(self.used()))
    }

    fn try_read(&mut self, path: &str, bytes: Range<u64>) -> io::Result<()> {
        self.reads += 1;
        self.read_fault.as_mut().map_or(Ok(()), |fault| fault.read(path, bytes))
    }

    fn try_open(&self) -> io::Result<()> {
        self.read_fault.as_ref().map_or(Ok(()), ReadFault::open)
    }

    fn number(&self, path: &str) -> io::Result<u64> {
        self.names.get(path).copied().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn inode(&mut self, path: &str) -> io::Result<&mut Inode> {
        Ok(self.inodes.entry(self.number(path)?).or_default())
    }

    fn name(&mut self, naming: Naming) {
        naming.apply(&mut self.names);
        self.unsynced_names.push(naming);
    }

    fn edit(&mut self, path: &str, edit: Edit) -> io::Result<()> {
        if self.unwritable.as_ref().is_some_and(|prefix| path.starts_with(prefix)) {
            return Err(io::ErrorKind::ReadOnlyFilesystem.into());
        }
        if !self.names.contains_key(path) {
            self.try_open()?;
            self.next_inode += 1;
            self.name(Naming { removes: None, adds: Some((path.to_owned(), self.next_inode)) });
        }
        let inode = self.inode(path)?;
        edit.apply(&mut inode.cached);
        inode.unsynced.push(edit);
        Ok(())
    }

    fn forget_nameless(&mut self) {
        let coming = self.unsynced_names.iter().filter_map(|naming| Some(naming.adds.as_ref()?.1));
        let mut named: Vec<u64> = self.durable_names.values().copied().chain(coming).collect();
        named.sort_unstable();
        self.inodes.retain(|number, _| named.binary_search(number).is_ok());
    }
}

impl Disk for MemoryDisk {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = self.0.lock();
        state.try_read(path, offset..offset.saturating_add(length as u64))?;
        let rest = state.inode(path)?.cached.get(offset as usize..).unwrap_or_default();
        let bytes = rest[..length.min(rest.len())].to_vec();
        state.bytes_read += bytes.len() as u64;
        Ok(bytes)
    }

    fn size(&self, path: &str) -> io::Result<u64> {
        let mut state = self.0.lock();
        state.try_read(path, 0..0)?;
        Ok(state.inode(path)?.cached.len() as u64)
    }

    fn identity(&self, path: &str) -> io::Result<FileId> {
        Ok(FileId { inode: self.0.lock().number(path)?, birth: None })
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let prefix = if folder.is_empty() { String::new() } else { format!("{folder}/") };
        let mut state = self.0.lock();
        state.try_read(folder, 0..0)?;
        let below = state.names.range(prefix.clone()..);
        let below = below.map_while(|(path, _)| path.strip_prefix(&prefix)?.split('/').next());
        let mut names: Vec<String> = below.map(str::to_owned).collect();
        names.dedup();
        Ok(names)
    }

    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.draw_power()?;
        if offset > LARGEST_FILE {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        if state.full {
            // What is already allocated is overwritten whole, or not at all.
            let appends = state.inode(path).is_ok_and(|inode| inode.cached.len() as u64 <= offset);
            if appends {
                let fits = state.rng.random_range(0..bytes.len().max(1));
                state.edit(path, Edit::Write(offset as usize, bytes[..fits].to_vec()))?;
            }
            return Err(io::ErrorKind::StorageFull.into());
        }
        let size = state.inode(path).map_or(0, |inode| inode.cached.len() as u64);
        if (offset + bytes.len() as u64).saturating_sub(size) > state.room() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.edit(path, Edit::Write(offset as usize, bytes.to_vec()))
    }

    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.draw_power()?;
        if state.empty_files_need_room && state.room() == 0 && !state.names.contains_key(path) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        state.edit(path, Edit::Truncate(size as usize))
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.draw_power()?;
        let fails = state.failing_sync == Some(state.syncs);
        state.syncs += 1;
        let inode = state.inode(path)?;
        let edits = mem::take(&mut inode.unsynced);
        if fails {
            return Err(io::Error::other("the device failed a write"));
        }
        edits.iter().for_each(|edit| edit.apply(&mut inode.durable));
        Ok(())
    }

    fn drop_cache(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        let Inode { cached, durable, unsynced } = state.inode(path)?;
        cached.clone_from(durable);
        unsynced.iter().for_each(|edit| edit.apply(cached));
        Ok(())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.draw_power()?;
        let adds = Some((to.to_owned(), state.number(from)?));
        state.name(Naming { removes: Some(from.to_owned()), adds });
        state
            .read_fault
            .take_if(|it| matches!(it, ReadFault::BadSectorUntilReplaced(file, _) if file == to));
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.draw_power()?;
        state.number(path)?;
        state.name(Naming { removes: Some(path.to_owned()), adds: None });
        Ok(())
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.draw_power()?;
        state.try_open()?;
        for naming in state.unsynced_names.extract_if(.., |naming| naming.is_in(folder)) {
            naming.apply(&mut state.durable_names);
        }
        if state.inodes.len() > 2 * state.names.len() {
            state.forget_nameless();
        }
        Ok(())
    }

    fn reserve(&self, bytes: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.reserved += bytes.saturating_sub(state.reserved).min(state.room());
        if state.reserved < bytes { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn free_reserve(&self) -> io::Result<u64> {
        Ok(std::mem::take(&mut self.0.lock().reserved))
    }

    fn room(&self) -> io::Result<u64> {
        Ok(self.0.lock().room())
    }
}
