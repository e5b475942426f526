//! A validator's disk and archive, which outlive its store.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tidelog_core::{Chunk, Encoding, Slot};
use tidelog_store::{
    Archive, Disk, FolderArchive, Found, Held, Inspection, Maintenance, MemoryDisk, Result,
    Settings, Store,
};

use crate::history::{Dispersed, History, ME, thresholds};

pub struct Machine {
    pub disk: Arc<MemoryDisk>,
    pub archive: Arc<FickleArchive>,
    pub settings: Settings,
}

impl Machine {
    /// A new validator's, with its genesis record.
    pub fn new(settings: Settings) -> Self {
        Self::seeded(settings, 0)
    }

    pub fn seeded(settings: Settings, seed: u64) -> Self {
        let machine = Self::with(MemoryDisk::new(seed), settings);
        Store::create(machine.disk.clone(), &settings).unwrap();
        machine
    }

    pub fn with(disk: MemoryDisk, settings: Settings) -> Self {
        let disk = Arc::new(disk);
        let (down, full, refuses_packs, refused, refusals, remote, calls) = Default::default();
        let folder = FolderArchive::new(disk.clone());
        Self {
            disk,
            archive: Arc::new(FickleArchive {
                folder,
                down,
                full,
                refuses_packs,
                refused,
                refusals,
                garbled: Mutex::default(),
                after_put: Mutex::default(),
                remote,
                location: Mutex::default(),
                calls,
            }),
            settings,
        }
    }

    pub fn snapshot(&self) -> Self {
        Self::with(self.disk.snapshot(), self.settings)
    }

    pub fn try_open(&self) -> Result<(Store, Found)> {
        Store::open(self.disk.clone(), self.archive.clone(), self.settings)
    }

    pub fn open(&self) -> Store {
        self.try_open().unwrap().0
    }

    pub fn found(&self) -> Found {
        self.try_open().unwrap().1
    }

    pub fn fsck(&self) -> Inspection {
        tidelog_store::fsck(self.disk.clone(), self.archive.clone(), self.settings, |_, _| ())
            .unwrap()
    }

    pub fn files_in(&self, folder: &str) -> Vec<String> {
        self.disk.files().into_keys().filter(|path| path.starts_with(folder)).collect()
    }

    pub fn bytes_in(&self, folder: &str) -> u64 {
        self.files_in(folder).iter().map(|path| self.disk.size(path).unwrap()).sum()
    }

    /// Deletes both roots, so that only the names of the packs say what the archive holds.
    pub fn lose_the_catalogue(&self) {
        for folder in ["catalogue", "archive/catalogue"] {
            self.disk.remove(&format!("{folder}/root")).unwrap();
            self.disk.sync_folder(folder).unwrap();
        }
    }

    /// Flips a bit in every copy of `bytes` in the files of `folder`.
    pub fn corrupt(&self, folder: &str, bytes: &[u8]) {
        let mut found = false;
        for path in self.files_in(folder) {
            let content = self.disk.read(&path, 0, usize::MAX).unwrap();
            for (at, _) in content.windows(bytes.len()).enumerate().filter(|(_, w)| *w == bytes) {
                self.disk.flip_bit(&path, at as u64 * 8);
                found = true;
            }
        }
        assert!(found, "nothing to corrupt in {folder}");
    }
}

/// Does the maintenance of the chunks, the archive and the shares until it has nothing more to do.
pub fn tidy(store: &Store) -> Result<()> {
    while store.maintain(Maintenance::Chunks)?
        | scrub_and_move(store)?
        | store.maintain(Maintenance::Shares)?
        | store.maintain(Maintenance::UnreadablePacks)?
    {}
    Ok(())
}

/// Does one step of the scrub and one of the log's upkeep, and says whether there is more to do.
pub fn scrub_and_move(store: &Store) -> Result<bool> {
    let [scrubbed, moved] = [Maintenance::Scrub, Maintenance::Archive].map(|it| store.maintain(it));
    Ok(scrubbed? | moved?)
}

/// Does one step of all the maintenance that reads the archive, and says whether there is more to do.
pub fn archive_step(store: &Store) -> Result<bool> {
    let has_more = scrub_and_move(store);
    Ok(store.maintain(Maintenance::UnreadablePacks)? | has_more?)
}

/// Has the store owe a share of every slot below `end`, as after one more loss.
pub fn owe_shares(store: &Store, end: Slot) {
    store.owe_shares_up_to(store.health().owed_up_to.next(), end);
}

pub fn wanted_slots(store: &Store) -> Vec<Slot> {
    store.wanted_shares().into_iter().map(|(slot, _)| slot).collect()
}

/// Gives the store the shares that it wants, as retrieval would.
pub fn give_shares(store: &Store, history: &History) {
    wanted_slots(store).into_iter().for_each(|slot| store.keep_share(slot, history.share(slot.0)));
}

/// The own chunk as a validator would serve it to the reader of a clean batch: stored, or else encoded from the whole batch.
pub fn produce(store: &Store, batch: &Dispersed, slot: u64) -> Option<Chunk> {
    store.chunk(&batch.header, Slot(slot)).unwrap().map(Chunk::without_row_path).or_else(|| {
        match store.log().read(Slot(slot)).unwrap()? {
            Held::Whole(entry) if entry.header == batch.header && entry.leaf.contents.is_some() => {
                let encoding = Encoding::of(thresholds(), &entry.bytes);
                entry.recoding.is_none().then(|| encoding.chunk_without_row_path(ME))
            }
            _ => None,
        }
    })
}

type Event = Box<dyn FnOnce() + Send>;

/// An archive that can be down, or full.
pub struct FickleArchive {
    folder: FolderArchive,
    down: AtomicBool,
    full: AtomicBool,
    refuses_packs: AtomicBool,
    refused: Mutex<Vec<String>>,
    refusals: AtomicU64,
    garbled: Mutex<Vec<String>>,
    after_put: Mutex<Option<(String, Event)>>,
    remote: AtomicBool,
    location: Mutex<String>,
    calls: AtomicU64,
}

impl FickleArchive {
    pub fn set_down(&self, down: bool) {
        self.down.store(down, Relaxed);
    }

    pub fn set_full(&self, full: bool) {
        self.full.store(full, Relaxed);
    }

    /// Has it give back no pack, though it answers all else.
    pub fn set_refusing_packs(&self, refuses: bool) {
        self.refuses_packs.store(refuses, Relaxed);
    }

    /// Has it give back nothing under these names, whatever is put there.
    pub fn set_refusing(&self, paths: &[String]) {
        let names = paths.iter().map(|path| path.trim_start_matches("archive/").to_owned());
        *self.refused.lock().unwrap() = names.collect();
    }

    /// Has it give back other bytes under these names, whatever is put there.
    pub fn set_garbling(&self, paths: &[String]) {
        let names = paths.iter().map(|path| path.trim_start_matches("archive/").to_owned());
        *self.garbled.lock().unwrap() = names.collect();
    }

    /// Has `event` follow the next put of `path`.
    pub fn after_put(&self, path: &str, event: impl FnOnce() + Send + 'static) {
        let name = path.trim_start_matches("archive/").to_owned();
        *self.after_put.lock().unwrap() = Some((name, Box::new(event)));
    }

    /// How many reads it has refused.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    pub fn set_remote(&self) {
        self.remote.store(true, Relaxed);
    }

    pub fn set_location(&self, location: &str) {
        location.clone_into(&mut self.location.lock().unwrap());
    }

    pub fn calls(&self) -> u64 {
        self.calls.load(Relaxed)
    }

    fn reach(&self) -> io::Result<&FolderArchive> {
        self.calls.fetch_add(1, Relaxed);
        if self.down.load(Relaxed) { Err(io::ErrorKind::TimedOut.into()) } else { Ok(&self.folder) }
    }
}

impl Archive for FickleArchive {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.full.load(Relaxed) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        self.reach()?.put(name, bytes)?;
        let due = self.after_put.lock().unwrap().take_if(|it| it.0 == name);
        due.into_iter().for_each(|(_, event)| event());
        Ok(())
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        if self.get(name)?.is_some() { Ok(()) } else { self.put(name, bytes) }
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        let is_refused = self.refused.lock().unwrap().iter().any(|it| it == name);
        let is_pack = name.starts_with("log/") || name.starts_with("spilled/");
        if is_refused || self.refuses_packs.load(Relaxed) && is_pack {
            self.refusals.fetch_add(1, Relaxed);
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let is_garbled = self.garbled.lock().unwrap().iter().any(|it| it == name);
        Ok(self
            .reach()?
            .get(name)?
            .map(|it| if is_garbled { vec![0; it.len()].into() } else { it }))
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.reach()?.list(folder)
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        self.reach()?.sizes(folder)
    }

    fn location(&self) -> String {
        self.location.lock().unwrap().clone()
    }

    fn is_remote(&self) -> bool {
        self.remote.load(Relaxed)
    }
}
