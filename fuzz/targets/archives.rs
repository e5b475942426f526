//! A shard's store, and a store whose old blocks, slots and rows are in its archive, open on forged
//! files. Neither may crash or hang, and neither may serve other bytes from a forged archive.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/store/tests/store/history.rs"]
mod history;

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use arbitrary::Arbitrary;
use history::{History, settings};
use tidelog_core::{NodeId, Peer, Slot};
use tidelog_fuzz::{Edit, bend, forge_segment, rewrite, with_checksum};
use tidelog_store::{
    Disk, FolderArchive, Held, Maintenance, MemoryDisk, Result, Retention, Settings, ShardStore,
    Store,
};

/// With two slots each, so many fill a piece of both indexes, which then moves to the archive.
const BLOCKS: usize = 9000;
const SHARD_SLOTS: u64 = 800;
const MAINTENANCE_STEPS: usize = 3;

static HISTORY: LazyLock<History> = LazyLock::new(|| History::of(BLOCKS, 8));

static WHOLE: LazyLock<Arc<MemoryDisk>> = LazyLock::new(|| {
    let disk = Arc::new(MemoryDisk::new(0));
    Store::create(disk.clone(), &whole_settings()).unwrap();
    let store = open_whole(&disk).unwrap();
    for blocks in HISTORY.blocks[1..].chunks(200) {
        store.blocks().backfill(blocks).unwrap();
        let end = blocks[blocks.len() - 1].block.end_slot();
        store.log().append(&HISTORY.entries(store.log().len().0..end.0)).unwrap();
        while Maintenance::ALL.iter().fold(false, |more, it| store.maintain(*it).unwrap() | more) {}
    }
    store.keep_bookmark().unwrap();
    assert!(disk.files().keys().any(|path| path.starts_with("archive/index/")));
    disk
});

static SHARD: LazyLock<Arc<MemoryDisk>> = LazyLock::new(|| {
    let disk = Arc::new(MemoryDisk::new(0));
    let store = open_shard(&disk).unwrap();
    for slot in (0..SHARD_SLOTS).step_by(2) {
        store.put(0, &[HISTORY.entry(slot)]).unwrap();
        while store.maintain().unwrap() | store.survey().unwrap() {}
    }
    assert!(disk.files().keys().any(|path| path.starts_with("archive/log/")));
    disk
});

fn whole_settings() -> Settings {
    let (log_budget, retention) = (Some(400_000), Retention::Whole);
    Settings { block_budget: 400_000, log_budget, retention, segment_bytes: 50_000, ..settings() }
}

fn open_whole(disk: &Arc<MemoryDisk>) -> Result<Store> {
    let archive = Arc::new(FolderArchive::new(disk.clone()));
    Store::open(disk.clone(), archive, whole_settings()).map(|(store, _)| store)
}

fn open_shard(disk: &Arc<MemoryDisk>) -> Result<ShardStore> {
    let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
    let settings = Settings { me, node, log_budget: Some(64_000), ..settings() };
    ShardStore::open(disk.clone(), Arc::new(FolderArchive::new(disk.clone())), settings)
}

#[derive(Arbitrary, Debug)]
struct Forgery {
    is_shard: bool,
    /// Each kind of file gets the same attention, however many of it there are.
    kind: u8,
    file: u8,
    frame: u8,
    edits: Vec<Edit>,
    /// How its name is bent.
    name: Option<Vec<Edit>>,
}

impl Forgery {
    fn choose(&self, disk: &MemoryDisk) -> String {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for path in disk.files().into_keys() {
            let kind = path.split(|it: char| it.is_ascii_digit()).next().unwrap().to_owned();
            kinds.entry((kind, path.split_once('.').map(|it| it.1.to_owned()))).or_default().push(path);
        }
        let paths = kinds.values().nth(usize::from(self.kind) % kinds.len()).unwrap();
        paths[usize::from(self.file) % paths.len()].clone()
    }

    /// Returns the path of the file that it has forged.
    fn apply(&self, disk: &MemoryDisk) -> String {
        let mut path = self.choose(disk);
        if let Some((edits, (folder, name))) = self.name.as_ref().zip(path.rsplit_once('/'))
            && let Ok(name) = String::from_utf8(bend(name.as_bytes(), edits))
            && !name.is_empty()
            && !name.contains(['/', '.'])
        {
            let new = format!("{folder}/{name}");
            disk.rename(&path, &new).unwrap();
            path = new;
        }
        let covered = match path.strip_prefix("archive/") {
            Some(name) if name.starts_with("catalogue/") => "catalogue",
            name => name.unwrap_or(&path),
        };
        rewrite(disk, &path, |file| {
            if !file.starts_with(b"tidelog\0") {
                return bend(file, &self.edits);
            }
            let mut forged = forge_segment(covered, file, self.frame, &self.edits);
            let size = (forged.len() as u64).to_le_bytes();
            let marks = [16, 28].map(|place| with_checksum(covered, place, &size)).concat();
            forged.splice(16..40, marks);
            forged
        });
        path
    }
}

/// The first number of a pack's name, which is a slot or a block.
fn first_of(path: &str) -> u64 {
    let name = path.rsplit('/').next().unwrap();
    name.split('-').next().and_then(|it| it.parse().ok()).unwrap_or(0)
}

libfuzzer_sys::fuzz_target!(|forgery: Forgery| {
    let disk = Arc::new(if forgery.is_shard { SHARD.snapshot() } else { WHOLE.snapshot() });
    let path = forgery.apply(&disk);
    let (is_archive, first) = (path.starts_with("archive/"), first_of(&path));
    let is_true = |entry: &_, slot: u64| !is_archive || *entry == HISTORY.entry(slot);
    if forgery.is_shard {
        let Ok(store) = open_shard(&disk) else { return };
        store.leaves(Slot(0)..Slot(u64::MAX), usize::MAX).ok();
        for slot in 0..SHARD_SLOTS {
            assert!(store.read(Slot(slot)).ok().flatten().is_none_or(|it| is_true(&it, slot)));
            store.topic(Slot(slot), b"t");
        }
        store.put(0, &[HISTORY.entry(SHARD_SLOTS)]).ok();
        return (0..MAINTENANCE_STEPS).for_each(|_| drop((store.maintain(), store.survey())));
    }
    let Ok(store) = open_whole(&disk) else { return };
    let size = HISTORY.slots.len() as u64;
    let near = (0..60).flat_map(|it| [first % size + it, 2 * (first % size + it)]);
    for slot in near.chain([0, 8191, size - 300, size - 1]).map(|it| it % size) {
        if let Ok(Some(Held::Whole(entry))) = store.log().read(Slot(slot)) {
            assert!(is_true(&entry, slot));
        }
        if let Ok(Some(block)) = store.blocks().containing(Slot(slot)) {
            assert!(!is_archive || block == HISTORY.blocks[slot as usize / 2 + 1]);
        }
        store.log().path(Slot(slot), Slot(size)).ok();
    }
    for kind in Maintenance::ALL.repeat(MAINTENANCE_STEPS) {
        store.maintain(kind).ok();
    }
});
