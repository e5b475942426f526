//! Accepted batches on a disk that misbehaves for a while, in new files too.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Digest, Slot};
use tidelog_store::{Commit, Disk, Found, Maintenance, MemoryDisk, ReadFault, Settings, Store};

use crate::{
    history::{record, settings},
    machine::Machine,
};

const BYTES: usize = 5000;
const EIO: i32 = 5;

/// What goes wrong, each with its chance in percent. No stored byte is harmed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spell {
    /// Smaller reads and files are spared.
    from_bytes: usize,
    garbage: u32,
    failed_reads: u32,
    failed_syncs: u32,
}

pub const CALM: Spell = Spell { from_bytes: 0, garbage: 0, failed_reads: 0, failed_syncs: 0 };
const LARGE: Spell = Spell { from_bytes: BYTES, ..CALM };
const GARBAGE: [Spell; 3] = [
    Spell { garbage: 100, ..CALM },
    Spell { garbage: 100, ..LARGE },
    Spell { garbage: 50, ..CALM },
];
const ERRORS: [Spell; 4] = [
    Spell { failed_reads: 100, ..LARGE },
    Spell { failed_reads: 50, ..CALM },
    Spell { failed_reads: 100, failed_syncs: 100, ..LARGE },
    Spell { failed_reads: 100, failed_syncs: 50, ..LARGE },
];

pub struct Bewitched {
    /// The spell strikes the paths that begin so.
    prefix: &'static str,
    disk: Arc<MemoryDisk>,
    spell: Mutex<(Spell, ChaCha8Rng)>,
}

impl Spell {
    pub fn of_garbage(percent: u32, from_bytes: usize) -> Self {
        Self { garbage: percent, from_bytes, ..CALM }
    }
}

impl Bewitched {
    pub fn new(machine: &Machine, prefix: &'static str, seed: u64) -> Arc<Self> {
        let spell = Mutex::new((CALM, ChaCha8Rng::seed_from_u64(seed)));
        Arc::new(Self { prefix, disk: machine.disk.clone(), spell })
    }

    pub fn cast(&self, spell: Spell) {
        self.spell.lock().unwrap().0 = spell;
    }

    fn strikes(&self, path: &str, bytes: usize, chance: fn(&Spell) -> u32) -> bool {
        let (spell, rng) = &mut *self.spell.lock().unwrap();
        path.starts_with(self.prefix)
            && bytes >= spell.from_bytes
            && rng.random_ratio(chance(spell), 100)
    }
}

impl Disk for Bewitched {
    fn read(&self, path: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let bytes = self.disk.read(path, offset, length)?;
        if self.strikes(path, bytes.len(), |it| it.failed_reads) {
            return Err(io::Error::from_raw_os_error(EIO));
        }
        let is_garbage = self.strikes(path, bytes.len(), |it| it.garbage);
        Ok(if is_garbage { vec![0xa5; bytes.len()] } else { bytes })
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        if self.strikes(path, self.size(path)? as usize, |it| it.failed_syncs) {
            self.disk.fail_sync_after(0);
        }
        self.disk.sync(path)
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

/// A store with a vote, one ordered batch, and four unordered ones in two segments.
struct Running {
    machine: Machine,
    disk: Arc<Bewitched>,
    store: Store,
    unordered: Vec<u8>,
}

fn root(number: u8) -> Digest {
    Digest([number; 32])
}

fn batch(number: u8) -> Bytes {
    vec![number; BYTES].into()
}

fn voted() -> Found {
    Found::Intact(BTreeMap::from([("vote".into(), "yes".into())]))
}

impl Running {
    fn new(seed: u64) -> Self {
        let machine = Machine::seeded(Settings { segment_bytes: 16_000, ..settings() }, seed);
        let disk = Bewitched::new(&machine, "own/", seed);
        let store = Store::open(disk.clone(), machine.archive.clone(), machine.settings).unwrap().0;
        let mut running = Self { machine, disk, store, unordered: Vec::new() };
        running.store.commit(&record("vote", "yes")).unwrap();
        assert!((0..5).all(|number| running.accept(number)) && running.retire_oldest());
        running
    }

    fn cast(&self, spell: Spell) {
        self.disk.cast(spell);
    }

    fn accept(&mut self, number: u8) -> bool {
        let mut commit = Commit::default();
        commit.put_own_batch(root(number), batch(number));
        self.store.commit(&commit).map(|()| self.unordered.push(number)).is_ok()
    }

    fn retire_oldest(&mut self) -> bool {
        let mut commit = Commit::default();
        commit.retire_own_batch(root(self.unordered.remove(0)), Slot(0));
        self.store.commit(&commit).is_ok()
    }

    fn wait_a_minute(&self) {
        (0..700).for_each(|_| drop(self.store.maintain(Maintenance::StartFiles)));
    }

    /// Asserts that a power cut now would lose nothing.
    #[track_caller]
    fn assert_durable(&self, case: &str) {
        let machine = self.machine.snapshot();
        machine.disk.power_cut();
        // No sync is due to fail on the snapshot.
        machine.disk.fail_sync_after(u32::MAX.into());
        let (store, found) = machine.try_open().unwrap();
        assert_eq!(found, voted(), "{case}");
        for number in &self.unordered {
            assert!(store.own_batch(&root(*number)).unwrap() == Some(batch(*number)), "{case}");
        }
    }

    /// Reopens until `spell` has struck many times, and once more after it.
    fn live_through(&self, spell: Spell) {
        self.cast(spell);
        for _ in 0..30 {
            assert!(self.store.reopen().ok().is_none_or(|found| found == voted()), "{spell:?}");
            self.assert_durable(&format!("{spell:?}"));
        }
        self.cast(CALM);
        assert_eq!(self.store.reopen().unwrap(), voted(), "{spell:?}");
    }
}

#[test]
fn garbage_that_is_read_during_a_reopening_costs_no_vote_and_no_batch() {
    for (spell, seed) in GARBAGE.into_iter().flat_map(|it| (0..10).map(move |seed| (it, seed))) {
        let running = Running::new(seed);
        running.live_through(spell);
        running.assert_durable("afterwards");
        assert_eq!(running.machine.files_in("set-aside"), [""; 0]);
    }
}

/// Ordering reads them after each reopening, and drops one that it does not get.
#[test]
fn nor_does_garbage_that_is_read_just_after_it() {
    let running = Running::new(0);
    running.store.reopen().unwrap();
    running.cast(GARBAGE[0]);
    assert!(running.store.own_batch(&root(4)).unwrap() == Some(batch(4)));
}

#[test]
fn no_spell_leaves_more_than_one_copy_of_a_batch() {
    for spell in ERRORS.into_iter().chain(GARBAGE) {
        for journal_fails in [false, true] {
            let running = Running::new(0);
            running.machine.disk.fail_writes(journal_fails.then_some("safety/"));
            running.cast(spell);
            for _ in 0..30 {
                drop(running.store.reopen());
                running.wait_a_minute();
            }
            running.machine.disk.fail_writes(None);
            running.live_through(spell);
            let (bytes, files) =
                (running.machine.bytes_in("own/"), running.machine.files_in("own/"));
            assert!(bytes < 10 * BYTES as u64 && files.len() < 10, "{spell:?}: {bytes}, {files:?}");
        }
    }
}

/// Two fixes that counted the copies failed at this.
#[test]
fn a_bad_sector_is_mended_however_many_spells_came_before() {
    for (spell, reopens) in ERRORS.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let running = Running::new(0);
        let Running { machine, store, .. } = &running;
        running.live_through(spell);
        for _ in 0..5 {
            let has_it = |path: &String| machine.disk.size(path).unwrap() > BYTES as u64;
            let newest = machine.files_in("own/0").into_iter().rfind(has_it).unwrap();
            machine.disk.fail_reads(Some(ReadFault::BadSectorUntilReplaced(newest, 100..200)));
            if reopens {
                assert_eq!(store.reopen().unwrap(), voted());
            } else {
                running.wait_a_minute();
            }
            running.assert_durable(&format!("{spell:?}, reopens: {reopens}"));
        }
    }
}

#[test]
fn a_copy_that_fails_keeps_no_room() {
    let running = Running::new(0);
    running.cast(ERRORS[2]);
    let before = running.machine.bytes_in("own/");
    running.store.reopen().unwrap_err();
    assert!(running.machine.bytes_in("own/") < before + 100);
}

/// It is written anew as a whole, which would take with it whatever else had got in.
#[test]
fn nothing_is_appended_to_a_segment_of_copies_whichever_write_fails() {
    for good in 0..40 {
        let mut running = Running::new(0);
        running.cast(ERRORS[0]);
        running.machine.disk.cut_power_after(good);
        running.store.reopen().unwrap_err();
        // The power is back, and nothing was lost.
        running.machine.disk.cut_power_after(u32::MAX.into());
        running.cast(CALM);
        running.store.reopen().unwrap();
        assert!(running.accept(5));
        // Once it is ordered, only its old bytes can tell a retry.
        let mut commit = Commit::default();
        commit.retire_own_batch(root(5), Slot(1));
        running.store.commit(&commit).unwrap();
        running.live_through(ERRORS[0]);
        assert!(running.store.own_batch(&root(5)).unwrap() == Some(batch(5)), "write {good}");
    }
}

#[test]
fn no_mix_of_spells_failed_writes_and_lost_files_costs_a_batch() {
    for seed in 0..300 {
        let (mut running, mut rng) = (Running::new(seed), ChaCha8Rng::seed_from_u64(seed));
        let disk = running.machine.disk.clone();
        // A start cannot do without a file that is lost, until that has been mended.
        let mut is_harmed = false;
        for step in 5..80 {
            match rng.random_range(0..10) {
                0 => running.cast(ERRORS[rng.random_range(0..ERRORS.len())]),
                1 => running.cast(GARBAGE[rng.random_range(0..GARBAGE.len())]),
                2 => running.cast(CALM),
                3 => disk.fail_sync_after(rng.random_range(0..20)),
                4 => _ = running.accept(step),
                5 if running.unordered.len() > 2 => _ = running.retire_oldest(),
                6 => running.wait_a_minute(),
                7 if seed % 2 == 0 => {
                    let files = running.machine.files_in("own/");
                    let lost = files.iter().filter(|_| rng.random_ratio(2, 3));
                    lost.for_each(|path| disk.remove(path).unwrap());
                    is_harmed = true;
                }
                _ => {
                    let found = running.store.reopen().ok();
                    is_harmed &= found.is_none();
                    assert!(found.is_none_or(|found| found == voted()), "seed {seed}");
                }
            }
            if !is_harmed {
                running.assert_durable(&format!("seed {seed}, step {step}"));
            }
        }
        running.cast(CALM);
        // One sync may still be due to fail.
        running.store.reopen().or_else(|_| running.store.reopen()).unwrap();
        running.assert_durable(&format!("seed {seed}"));
    }
}
