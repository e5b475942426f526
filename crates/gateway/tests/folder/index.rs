//! The index of keys, with merges that take their time, and at a large size.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{ContentHash, KeyRecord, Link, Pending, Tip, Verdict};
use tidelog_core::{Digest, Slot};
use tidelog_gateway::folder::{Folder, Merged};
use tidelog_store::{Disk, FolderDisk};

use crate::fixture::*;

/// A folder that is given links directly. Each key's slot is the first key of its link.
struct Filler {
    folder: Folder,
    pattern: Link,
}

impl Filler {
    fn open(disk: Arc<dyn Disk>, disk_bytes: u64) -> Self {
        let (mut folder, _) = Folder::open(disk, owner(), &SMALL.stated(), disk_bytes).unwrap();
        if folder.tip().is_none() {
            folder.begin(Duration::ZERO, Tip::FIRST).unwrap();
        }
        let pattern = Log::new().cancel_before_the_cut_over(0..1, false, true).pop().unwrap();
        Self { folder, pattern }
    }

    fn first(&self) -> u32 {
        self.folder.reach(Duration::ZERO).unwrap().first_slot.0 as u32
    }

    fn end(&self) -> u32 {
        self.folder.tip().unwrap().next_slot.0 as u32
    }

    fn link(&self, count: u32) -> Link {
        let (mut link, first) = (self.pattern.clone(), self.end());
        let verdict = Verdict::Paid(ContentHash([7; 16]));
        let record = |index| KeyRecord { key: hash(first + index), index, verdict };
        link.keys = (0..count).map(record).collect();
        (link.proof.slot, link.proof.before) =
            (Slot(first.into()), self.folder.tip().map(|it| it.hash));
        link.tip.next_slot = Slot((first + count).into());
        link.tip.hash = Digest::of(&link.tip.next_slot.0.to_le_bytes());
        link
    }

    fn push(&mut self, link: Link) {
        self.folder.push(Duration::ZERO, link).unwrap();
        self.folder.commit(Duration::ZERO, &Pending::default()).unwrap();
    }

    fn write(&mut self) {
        self.folder.take_writes().into_iter().for_each(|it| it.finish().unwrap());
    }

    fn check(&self, keys: impl Iterator<Item = u32>) {
        for key in keys {
            let position = self.folder.get(hash(key)).unwrap().map(|it| it.position);
            assert!(position.is_none() || self.folder.may_have(&[hash(key)]) == [true]);
            let found = position.map(|it| it.slot.0 as u32 + it.index);
            assert_eq!(found, (key < self.end()).then_some(key));
        }
    }
}

#[test]
fn every_key_is_found_however_merges_overlap_and_wherever_the_power_is_cut() {
    for seed in 0..20 {
        let (disk, mut random) = (memory(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut filler, mut durable) = (Filler::open(disk.clone(), SMALL.disk_bytes * 4), 0);
        let (mut planned, mut done) = (Vec::new(), VecDeque::new());
        while filler.end() < 150_000 {
            match random.random_range(0..100) {
                0..35 => filler.push(filler.link(random.random_range(1..3000))),
                35..45 => {
                    filler.write();
                    durable = filler.end();
                }
                45..65 => planned.extend(filler.folder.plan_merge()),
                65..80 if !planned.is_empty() => {
                    let merge = planned.remove(random.random_range(0..planned.len()));
                    done.push_back(merge.run(&AtomicBool::new(false)));
                }
                80..98 if !done.is_empty() => {
                    filler.folder.finish_merge(done.pop_front().unwrap()).unwrap();
                }
                98.. => {
                    drop(filler);
                    (planned, done) = Default::default();
                    disk.power_cut();
                    filler = Filler::open(disk.clone(), SMALL.disk_bytes * 4);
                    assert!(filler.end() >= durable, "seed {seed}");
                }
                _ => {}
            }
            filler.check((random.random_range(0..500)..filler.end() + 2000).step_by(500));
        }
    }
}

#[test]
fn a_folder_forgets_only_its_oldest_keys_amid_merges_and_power_cuts() {
    let limits = Limits { keep: Duration::ZERO, ..SMALL };
    let horizon = Gateway::open(&memory(0), limits).unwrap().payer.horizon().clone();
    for seed in 0..5 {
        let (disk, mut random) = (memory(seed), ChaCha8Rng::seed_from_u64(seed));
        let open = || Filler::open(disk.clone(), SMALL.disk_bytes * 2);
        let (mut filler, mut durable, mut forgotten_amid_merges) = (open(), 0, 0);
        let (mut planned, mut done) = (Vec::new(), VecDeque::new());
        // Forgotten keys that have been paid again, each with its new slot.
        let mut repaid = Vec::new();
        while filler.end() < 300_000 {
            match random.random_range(0..100) {
                0..35 => {
                    let (mut link, first) =
                        (filler.link(random.random_range(1..3000)), filler.first());
                    if first > 0 && repaid.iter().all(|(key, _)| *key != first - 1) {
                        link.keys.push(KeyRecord { key: hash(first - 1), ..link.keys[0] });
                        repaid.push((first - 1, filler.end()));
                    }
                    filler.push(link);
                    filler.folder.make_room(Duration::ZERO, &horizon).unwrap();
                    forgotten_amid_merges +=
                        usize::from(filler.first() > first && !planned.is_empty());
                }
                35..45 => {
                    filler.write();
                    durable = filler.end();
                }
                45..70 => planned.extend(filler.folder.plan_merge()),
                70..82 if !planned.is_empty() => {
                    let merge = planned.remove(random.random_range(0..planned.len()));
                    done.push_back(merge.run(&AtomicBool::new(false)));
                }
                82..99 if !done.is_empty() => {
                    filler.folder.finish_merge(done.pop_front().unwrap()).unwrap();
                }
                99.. => {
                    let first = filler.first();
                    drop(filler);
                    (planned, done) = Default::default();
                    disk.power_cut();
                    filler = open();
                    assert!(filler.end() >= durable && filler.first() <= first, "seed {seed}");
                    repaid.retain(|(_, slot)| *slot < filler.end());
                }
                _ => {}
            }
            let first = filler.first();
            filler.check((first..filler.end() + 2000).step_by(random.random_range(400..600)));
            for &(key, slot) in &repaid {
                let found = filler.folder.get(hash(key)).unwrap().map(|it| it.position.slot);
                assert_eq!(found, (slot >= first).then_some(Slot(slot.into())), "seed {seed}");
            }
        }
        assert!(forgotten_amid_merges > 10, "seed {seed}");
    }
}

#[test]
fn a_full_folder_has_few_runs_and_reads_none_for_a_new_key() {
    let (disk, disk_bytes) = (memory(0), 64_000_000);
    let mut filler = Filler::open(disk.clone(), disk_bytes);
    while filler.end() < 600_000 {
        filler.push(filler.link(1000));
        filler.write();
        while let Some(merge) = filler.folder.plan_merge() {
            filler.folder.finish_merge(merge.run(&AtomicBool::new(false))).unwrap();
        }
    }
    let (runs, reads) = (disk.list("keys").unwrap().len(), disk.reads());
    filler.check(600_000..700_000);
    assert!(runs < 30 && disk.reads() - reads < 60, "{runs} runs, {} reads", disk.reads() - reads);
}

/// Prints the figures of docs/gateway.md. Run it with `--release`.
#[test]
#[ignore = "takes two minutes, and 6 GB"]
fn lookups_and_starts_are_timed_while_a_folder_fills_with_64_million_keys() {
    const STEP: u32 = 8_000_000;
    let path = tempfile::tempdir().unwrap();
    let disk = Arc::new(FolderDisk::open(path.path()).unwrap());
    let mut filler = Filler::open(disk.clone(), 6_400_000_000);
    let mut merges = Vec::<JoinHandle<Merged>>::new();
    let time_lookups = |folder: &Folder, keys: Range<u32>| {
        let (keys, began) = (Vec::from_iter(keys.map(hash)), Instant::now());
        let found = keys.iter().filter(|it| folder.get(**it).unwrap().is_some()).count();
        (began.elapsed() / keys.len() as u32, found)
    };
    for end in (1..=8).map(|it| it * STEP) {
        let (mut pauses, began) = (Vec::new(), Instant::now());
        while filler.end() < end {
            let (link, began) = (filler.link(5000), Instant::now());
            filler.push(link);
            for thread in merges.extract_if(.., |it| it.is_finished()) {
                filler.folder.finish_merge(thread.join().unwrap()).unwrap();
            }
            while let Some(merge) = filler.folder.plan_merge() {
                merges.push(std::thread::spawn(|| merge.run(&AtomicBool::new(false))));
            }
            pauses.push(began.elapsed());
            filler.write();
        }
        let rate = f64::from(STEP) / began.elapsed().as_secs_f64();
        let (insert, longest) = (pauses.iter().sum::<Duration>() / STEP, pauses.iter().max());
        let (new, found) = time_lookups(&filler.folder, end..end + 1_000_000);
        let (old, refound) = time_lookups(&filler.folder, end / 2..end / 2 + 20_000);
        assert_eq!((found, refound), (0, 20_000));
        let runs = disk.list("keys").unwrap().len();
        println!(
            "{end} keys, {rate:.0} a second, {runs} runs: adding a key takes {insert:?} and a link \
             at most {longest:?}, looking up a new key {new:?} and an old one {old:?}"
        );
    }
    merges.into_iter().for_each(|it| drop(it.join()));
    drop(filler);
    for name in disk.list("keys").unwrap() {
        disk.drop_cache(&format!("keys/{name}")).unwrap();
    }
    let began = Instant::now();
    let filler = Filler::open(disk, 6_400_000_000);
    println!("a start takes {:?}, with {} bytes", began.elapsed(), filler.folder.usage().bytes);
    filler.check((0..8 * STEP + 50_000).step_by(9973));
}
