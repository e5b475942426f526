//! The stores on a real disk, at the sizes of 128 validators with batches of 300 KB.
//!
//! `TMPDIR` chooses the disk: `TMPDIR=/dev/shm cargo bench -p tidelog-store` leaves only the CPU.

use std::sync::Arc;

use bytes::Bytes;
use divan::{Bencher, counter::BytesCount};
use tempfile::TempDir;
use tidelog_core::{
    Batch, Digest, Encoding, Generation, Header, Height, Leaf, Slot, SlotKind, SlotTime,
    Thresholds, ValidatorId,
};
use tidelog_store::{
    Commit, FolderArchive, FolderDisk, LogEntry, Maintenance, MemoryDisk, Settings, Store,
};

const ME: ValidatorId = ValidatorId(100);

fn main() {
    divan::main();
}

fn settings() -> Settings {
    Settings::new(Digest::ZERO, ME, Thresholds::of(128))
}

struct Fixture {
    store: Store,
    first: LogEntry,
    encoding: Encoding,
    _folder: TempDir,
}

impl Fixture {
    fn new(settings: Settings, transactions: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(FolderDisk::open(folder.path()).unwrap());
        let archive = Arc::new(FolderArchive::new(disk.clone()));
        let batch = Batch::of(vec![[7; 247]; transactions]).unwrap();
        let encoding = Encoding::of(settings.thresholds, batch.bytes());
        let parent = Header::opening(ME, Generation(1)).tip();
        let header = Header::after(&parent, &batch, encoding.commitment(), Digest::ZERO);
        let bytes = batch.bytes().clone();
        let first = LogEntry {
            leaf: Leaf::new(Slot(0), &header, SlotKind::Legacy, SlotTime::Unknown, &Ok(batch)),
            recoding: None,
            chunks: Vec::new(),
            outline: Default::default(),
            header,
            bytes,
        };
        let (store, _) = Store::open(disk, archive, settings).unwrap();
        Self { store, first, encoding, _folder: folder }
    }

    fn append(&self, count: u64) {
        let len = self.store.log().len();
        let leaf = |offset| Leaf { slot: len.plus(offset), ..self.first.leaf };
        let entry = |offset| LogEntry { leaf: leaf(offset), ..self.first.clone() };
        self.store.log().append(&(0..count).map(entry).collect::<Vec<_>>()).unwrap();
    }

    /// Slots all over the log, one after another.
    fn scattered(&self) -> impl FnMut() -> Slot {
        let (len, mut slot) = (self.store.log().len().0, 0);
        move || {
            slot = (slot + 7919) % len;
            Slot(slot)
        }
    }
}

#[divan::bench(args = [1, 32], sample_count = 1000)]
fn commit_records(bencher: Bencher, records: u8) {
    let fixture = Fixture::new(settings(), 1);
    let mut commit = Commit::default();
    (0..records).for_each(|key| commit.put_record([key], Bytes::from_static(&[0; 200])));
    bencher.bench_local(|| fixture.store.commit(&commit).unwrap());
}

#[divan::bench(args = [1, 32], sample_count = 1000)]
fn commit_votes(bencher: Bencher, votes: u8) {
    let (fixture, mut height) = (Fixture::new(settings(), 1200), Height(1));
    let group = || {
        let mut commit = Commit::default();
        for lane in 0..votes {
            height = height.next();
            commit.put_chunk(Header { height, ..fixture.first.header }, fixture.encoding.chunk(ME));
            commit.put_record([lane], Bytes::from_static(&[0; 50]));
        }
        commit
    };
    let group = std::cell::RefCell::new(group);
    bencher
        .with_inputs(|| group.borrow_mut()())
        .bench_local_refs(|commit| fixture.store.commit(commit).unwrap());
}

#[divan::bench(counters = [BytesCount::new(16 * 300_000u64)])]
fn append_16_batches(bencher: Bencher) {
    let fixture = Fixture::new(settings(), 1200);
    bencher.bench_local(|| fixture.append(16));
}

#[divan::bench(counters = [BytesCount::new(53 * 300_000u64)], sample_count = 20)]
fn thin_a_segment(bencher: Bencher) {
    let fixture = Fixture::new(Settings { log_budget: Some(512_000_000), ..settings() }, 1200);
    (0..24).for_each(|_| fixture.append(53));
    bencher
        .with_inputs(|| fixture.append(53))
        .bench_local_values(|()| assert!(fixture.store.maintain(Maintenance::Archive).unwrap()));
}

#[divan::bench(counters = [BytesCount::new(300_000u64)])]
fn read_a_batch(bencher: Bencher) {
    let fixture = Fixture::new(settings(), 1200);
    fixture.append(200);
    let mut slot = fixture.scattered();
    bencher.bench_local(|| fixture.store.log().read(slot()).unwrap().unwrap());
}

#[divan::bench]
fn path_among_100_000_slots(bencher: Bencher) {
    let fixture = Fixture::new(settings(), 1);
    fixture.append(100_000);
    let mut slot = fixture.scattered();
    bencher.bench_local(|| fixture.store.log().path(slot(), Slot(100_000)).unwrap().unwrap());
}

/// What each validator of each seed costs the simulator.
#[divan::bench]
fn open_in_memory() -> Store {
    let disk = Arc::new(MemoryDisk::new(0));
    Store::create(disk.clone(), &settings()).unwrap();
    Store::open(disk.clone(), Arc::new(FolderArchive::new(disk)), settings()).unwrap().0
}
