//! Several threads at one store: none of them may hold up a vote, or make a chunk vanish.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc::{Receiver, Sender, channel},
    },
    thread,
};

use parking_lot::Mutex;
use tidelog_core::Slot;
use tidelog_store::{
    Disk, Error, FolderArchive, Held, Maintenance, MemoryDisk, ReadFault, Settings, Store,
};

use crate::{
    history::{History, decide, settings, vote},
    machine::{Machine, produce, tidy},
};

/// A disk on which the next read or sync of some folder hangs until it is let go.
struct StickyDisk {
    disk: MemoryDisk,
    trap: Mutex<Option<Trap>>,
}

/// The call to catch, where to say that it is caught, and what lets it go.
type Trap = (&'static str, Sender<()>, Receiver<()>);

impl StickyDisk {
    fn pass(&self, call: &str, path: &str) -> &MemoryDisk {
        let trap = self.trap.lock().take_if(|(at, ..)| format!("{call} {path}").starts_with(*at));
        if let Some((_, caught, let_go)) = trap {
            caught.send(()).unwrap();
            let_go.recv().ok();
        }
        &self.disk
    }

    /// Runs `meanwhile` while `stuck` hangs in a call. If it waited for that, it would never end.
    fn while_stuck_in(
        &self,
        at: &'static str,
        stuck: impl FnOnce() + Send,
        meanwhile: impl FnOnce(),
    ) {
        let ((caught, is_caught), (let_go, is_let_go)) = (channel(), channel());
        *self.trap.lock() = Some((at, caught, is_let_go));
        thread::scope(|scope| {
            scope.spawn(stuck);
            is_caught.recv().unwrap();
            meanwhile();
            drop(let_go);
        });
    }
}

impl Disk for StickyDisk {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.pass("read", path).read(path, offset, length)
    }
    fn sync(&self, path: &str) -> io::Result<()> {
        self.pass("sync", path).sync(path)
    }
    fn size(&self, path: &str) -> io::Result<u64> {
        self.disk.size(path)
    }
    fn identity(&self, path: &str) -> io::Result<tidelog_store::FileId> {
        self.disk.identity(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.disk.list(folder)
    }
    fn write(&self, path: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.write(path, offset, bytes)
    }
    fn truncate(&self, path: &str, size: u64) -> io::Result<()> {
        self.disk.truncate(path, size)
    }
    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(from, to)
    }
    fn remove(&self, path: &str) -> io::Result<()> {
        self.disk.remove(path)
    }
    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.disk.sync_folder(folder)
    }
}

#[test]
fn a_vote_waits_for_no_read_no_sync_of_the_log_and_no_archive() {
    let disk = Arc::new(StickyDisk { disk: MemoryDisk::new(0), trap: Mutex::default() });
    let settings = Settings { chunk_budget: 32_000, log_budget: Some(2000), ..settings() };
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    let (store, history) =
        (Store::open(disk.clone(), archive, settings).unwrap().0, History::of(40, 200));
    let mut rounds = history.slots.chunks(2).zip(&history.blocks[1..]);
    let mut round = || {
        let (batches, block) = rounds.next().unwrap();
        store.commit(&vote(batches)).and_then(|()| store.commit(&decide(block))).unwrap();
        store.health();
    };
    while store.health().chunk_bytes <= 20_000 {
        round();
    }
    let (first, last) = (&history.slots[0].header, &history.slots[40].header);
    let maintain = |kind| assert!(store.maintain(kind).unwrap());
    disk.while_stuck_in("read chunks", || drop(store.chunk(first, Slot(0)).unwrap()), &mut round);
    disk.while_stuck_in(
        "read blocks",
        || drop(store.blocks().containing(Slot(0)).unwrap()),
        &mut round,
    );
    disk.while_stuck_in("sync archive", || maintain(Maintenance::Chunks), &mut round);
    disk.while_stuck_in(
        "sync log",
        || store.log().append(&history.entries(0..20)).unwrap(),
        || {
            round();
            assert!(store.chunk(last, Slot(40)).unwrap().is_some());
        },
    );
    disk.while_stuck_in(
        "sync archive",
        || maintain(Maintenance::Archive),
        || {
            round();
            maintain(Maintenance::Chunks);
            store.log().append(&history.entries(20..22)).unwrap();
        },
    );
    disk.while_stuck_in(
        "sync log",
        || store.log().append(&history.entries(22..24)).unwrap(),
        || {
            assert_eq!(store.log().read(Slot(21)).unwrap(), Some(Held::Whole(history.entry(21))));
        },
    );
}

#[test]
fn thinning_goes_on_while_a_failed_read_is_repeated_and_hangs() {
    let disk = Arc::new(StickyDisk { disk: MemoryDisk::new(0), trap: Mutex::default() });
    let settings = Settings { log_budget: Some(2000), ..settings() };
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    let (store, history) =
        (Store::open(disk.clone(), archive, settings).unwrap().0, History::of(40, 200));
    store.log().append(&history.entries(0..40)).unwrap();
    tidy(&store).unwrap();
    let pack = disk.disk.files().into_keys().find(|path| path.starts_with("archive/log/")).unwrap();
    disk.disk.fail_reads(Some(ReadFault::BadSector(pack, 0..1)));
    store.chunk(&history.slots[0].header, Slot(0)).unwrap_err();
    store.maintain(Maintenance::Scrub).unwrap();

    let repeat = || assert!(!store.maintain(Maintenance::UnreadablePacks).unwrap());
    disk.while_stuck_in("read archive/log/", repeat, || {
        store.log().append(&history.entries(40..80)).unwrap();
        assert!(!store.log().has_room());
        while store.maintain(Maintenance::Archive).unwrap() {}
        assert!(store.log().has_room() && store.health().has_failed_reads);
    });
}

#[test]
fn thinning_goes_on_while_a_read_of_the_scrub_hangs() {
    let disk = Arc::new(StickyDisk { disk: MemoryDisk::new(0), trap: Mutex::default() });
    let settings = Settings { log_budget: Some(2000), ..settings() };
    let open = || Store::open(disk.clone(), Arc::new(FolderArchive::new(disk.clone())), settings);
    let (store, history) = (open().unwrap().0, History::of(40, 200));
    store.log().append(&history.entries(0..40)).unwrap();
    tidy(&store).unwrap();
    drop(store);

    let store = open().unwrap().0;
    let scrub = || (0..10).for_each(|_| _ = store.maintain(Maintenance::Scrub).unwrap());
    disk.while_stuck_in("read archive/log/", scrub, || {
        store.log().append(&history.entries(40..80)).unwrap();
        assert!(!store.log().has_room());
        while store.maintain(Maintenance::Archive).unwrap() {}
        assert!(store.log().has_room());
    });
}

#[test]
fn a_chunk_is_never_missing_while_it_moves() {
    const SLOTS: u64 = 3000;
    let settings = Settings { chunk_budget: 32_000, log_budget: Some(32_000), ..settings() };
    let (store, history) = (Machine::new(settings).open(), History::of(SLOTS as usize / 2, 200));
    let (store, voted) = (&store, AtomicU64::new(0));
    let is_running = || store.log().len().0 < SLOTS;
    thread::scope(|scope| {
        for kind in Maintenance::ALL {
            scope.spawn(move || {
                while is_running() {
                    store.maintain(kind).unwrap();
                }
            });
        }
        scope.spawn(|| {
            while is_running() {
                let (from, voted) = (store.log().len().0, voted.load(SeqCst));
                let to = if voted == SLOTS { SLOTS } else { voted / 100 * 100 };
                store.log().append(&history.entries(from..to)).unwrap();
            }
        });
        scope.spawn(|| {
            while is_running() {
                let voted = voted.load(SeqCst);
                for slot in voted.saturating_sub(200)..voted {
                    // It may be thinned between the look for a chunk and that for the batch.
                    let look = || produce(store, &history.slots[slot as usize], slot);
                    assert!(look().or_else(look).is_some(), "slot {slot}");
                }
            }
        });
        for (batches, block) in history.slots.chunks(2).zip(&history.blocks[1..]) {
            while let Err(error) = store.commit(&vote(batches)) {
                assert!(matches!(error, Error::ChunksFull { .. }));
                thread::yield_now();
            }
            store.commit(&decide(block)).unwrap();
            voted.fetch_add(2, SeqCst);
        }
    });
    assert_eq!(store.health().damaged_files, [""; 0]);
}

#[test]
fn a_pack_is_cached_though_another_is_put_during_its_download() {
    let disk = Arc::new(StickyDisk { disk: MemoryDisk::new(0), trap: Mutex::default() });
    let settings = Settings { log_budget: Some(12_000), ..settings() };
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    let (store, history) =
        (Store::open(disk.clone(), archive, settings).unwrap().0, History::of(90, 200));
    store.log().append(&history.entries(0..60)).unwrap();
    tidy(&store).unwrap();
    // The scrub rests from here on, so only the reader asks for its pack.
    (0..20).for_each(|_| tidy(&store).unwrap());
    store.log().append(&history.entries(60..120)).unwrap();
    tidy(&store).unwrap();
    let read = || drop(store.log().read(Slot(70)).unwrap());
    disk.while_stuck_in("read archive/log/000000/000/0", read, || {
        let uploaded = store.health().uploaded_bytes;
        store.log().append(&history.entries(120..180)).unwrap();
        tidy(&store).unwrap();
        assert!(store.health().uploaded_bytes > uploaded);
    });
    disk.disk.fail_reads(Some(ReadFault::BadSector(pack_of(&disk.disk, 70), 0..1)));
    read();
    assert_eq!(store.health().archive_alarm, None, "it has read the pack again");
}

fn pack_of(disk: &MemoryDisk, slot: u64) -> String {
    let packs = disk.files().into_keys().filter(|it| it.starts_with("archive/log/"));
    packs.take_while(|it| it[23..36].parse::<u64>().unwrap() <= slot).last().unwrap()
}
