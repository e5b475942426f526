//! Random histories of one validator's disks and witnesses, on the real [`Gate`] (rule X18).
//!
//! Disks are put back and lost. Witnesses are changed, emptied and copied, and the process dies
//! between any two writes to them. The operator tells only the truth, and only when a start waits.

mod runbooks;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, Digest, NodeId, Thresholds, ValidatorId};
use tidelog_node::{Appointment, Gate, Surroundings};
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{
    Archive, ArchiveKey, Commit, FolderArchive, Lineage, Maintenance, MemoryDisk, Owner, Settings,
    Site, Store, Witness,
};

/// The objects of every place that has been a witness, or is about to be.
#[derive(Default)]
struct Places {
    objects: Vec<BTreeMap<String, Bytes>>,
    /// How many more puts the process lives for, if it is to die.
    puts_left: Option<u32>,
}

/// The last part is the name by which it was called.
struct Place(Arc<Mutex<Places>>, usize, String);

impl Archive for Place {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let mut places = self.0.lock();
        if let Some(left) = &mut places.puts_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::Interrupted)?;
        }
        places.objects[self.1].insert(name.into(), bytes);
        Ok(())
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        Ok(self.0.lock().objects[self.1].get(name).cloned())
    }

    fn location(&self) -> String {
        self.2.clone()
    }

    fn put_if_absent(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn list(&self, _: &str) -> io::Result<Vec<String>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn sizes(&self, _: &str) -> io::Result<Vec<(String, u64)>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

/// A disk, with the counters of the stamps that it has made or has recovered from.
struct Disk {
    files: Arc<MemoryDisk>,
    counters: BTreeSet<u64>,
}

impl Disk {
    fn founded() -> Self {
        let files = Arc::new(MemoryDisk::new(0));
        Store::create(files.clone(), &settings()).unwrap();
        Self { files, counters: BTreeSet::new() }
    }

    fn snapshot(&self) -> Self {
        Self { files: Arc::new(self.files.snapshot()), counters: self.counters.clone() }
    }
}

fn settings() -> Settings {
    Settings::new(Digest::ZERO, ValidatorId(0), Thresholds::of(4))
}

fn site(place: usize) -> Site {
    Site::Bucket(place.to_string())
}

struct History {
    rng: ChaCha8Rng,
    places: Arc<Mutex<Places>>,
    /// The place that the configuration names.
    present: usize,
    /// Whether it spells that with a slash at the end.
    has_second_name: bool,
    disk: Disk,
    backups: Vec<Disk>,
    last_counter: u64,
    /// The stamp of the last vote that has left, and the place that has covered it.
    last_vote: Option<(u64, usize)>,
    /// How often a start has trusted its disk with another witness than the last.
    smooth_changes: u32,
    /// Whether a word is taken only while it is awaited, as by `tidelog witness`.
    refuses_words: bool,
}

impl History {
    fn new(seed: u64) -> Self {
        let places = Places { objects: vec![BTreeMap::new(); 3], puts_left: None };
        let mut history = Self {
            rng: ChaCha8Rng::seed_from_u64(seed),
            places: Arc::new(places.into()),
            present: 0,
            has_second_name: false,
            disk: Disk::founded(),
            backups: Vec::new(),
            last_counter: 0,
            last_vote: None,
            smooth_changes: 0,
            refuses_words: false,
        };
        history.gate().appoint(Appointment::First).unwrap();
        history.run(None);
        history
    }

    fn gate(&self) -> Gate {
        let places = self.places.clone();
        let open = move |site: &Site| {
            let index = site.to_string().trim_end_matches('/').parse().unwrap();
            let place = Arc::new(Place(places.clone(), index, site.to_string()));
            let owner = Owner { cluster: Digest::ZERO, node: NodeId(0) };
            Ok(Witness::in_archive(place, owner, ArchiveKey::derive(&[1; 32], Digest::ZERO)))
        };
        let slash = if self.has_second_name { "/" } else { "" };
        let witness = open(&Site::Bucket(format!("{}{slash}", self.present))).unwrap();
        Gate::new(witness, Surroundings { open: Box::new(open), ..Surroundings::default() })
    }

    fn awaits(&self, store: &Store, word: &Appointment) -> bool {
        self.gate().awaits(word, store.witnesses().unwrap(), store.witnessed()).unwrap()
    }

    /// All that is true, with what must be said first at the end.
    fn true_words(&mut self) -> Vec<Appointment> {
        let (places, last) = (self.places.lock(), self.last_vote.map_or(0, |it| it.1));
        let is_gone = |place: &usize| places.objects[*place].is_empty();
        let gone = (0..places.objects.len()).filter(|it| is_gone(it) && *it != last);
        let mut words = Vec::from_iter(gone.map(|it| Appointment::Gone(site(it))));
        words.shuffle(&mut self.rng);
        words
            .push(if is_gone(&last) { Appointment::Gone } else { Appointment::Former }(site(last)));
        words
    }

    /// One start and two votes, unless the process dies after so many `puts`.
    fn run(&mut self, mut puts: Option<u32>) {
        let archive = Arc::new(FolderArchive::new(self.disk.files.clone()));
        let (store, _) = Store::open(self.disk.files.clone(), archive, settings()).unwrap();
        let (mut gate, mut words) = (self.gate(), self.true_words());
        let testimony = loop {
            match gate.consult(&store) {
                Ok(testimony) => break testimony,
                Err(why) => {
                    let next =
                        words.iter().rposition(|it| !self.refuses_words || self.awaits(&store, it));
                    let next = next.unwrap_or_else(|| panic!("no true word helps: {why}"));
                    self.gate().appoint(words.remove(next)).unwrap();
                    // A word must still be true when it is taken up.
                    puts = None;
                }
            }
        };
        let is_known = |it: &WitnessStamp| self.disk.counters.contains(&it.counter);
        if testimony.is_lost || !testimony.stamps.iter().all(is_known) {
            self.disk.counters.extend(1..=self.last_counter);
        } else if let Some((counter, place)) = self.last_vote {
            assert!(self.disk.counters.contains(&counter), "it trusts a disk that lacks a vote");
            self.smooth_changes += u32::from(place != self.present);
        }

        self.places.lock().puts_left = puts;
        for _ in 0..2 {
            self.last_counter += 1;
            let (counter, mut commit) = (self.last_counter, Commit::default());
            commit.put_record("counter", counter.to_string());
            (commit.stamp, commit.witnessed) = (Some(counter), gate.witnessed());
            store.commit(&commit).unwrap();
            self.disk.counters.insert(counter);
            self.backups.push(self.disk.snapshot());
            let stamp = WitnessStamp { incarnation: 1, counter, block: BlockNumber(0) };
            if gate.cover(&store, stamp).is_err() {
                assert!(puts.is_some(), "a write fails though the process lives");
                break;
            }
            self.last_vote = Some((counter, self.present));
        }
        self.places.lock().puts_left = None;
    }

    /// Votes with the witness at `place`, and returns a backup from just after that.
    fn run_at(&mut self, place: usize) -> Disk {
        self.present = place;
        self.run(None);
        self.disk.snapshot()
    }

    fn step(&mut self) {
        let places = self.places.clone();
        let place = self.rng.random_range(0..places.lock().objects.len());
        match self.rng.random_range(0..16) {
            0..=3 => self.present = place,
            4..=6 => self.disk = self.backups.choose(&mut self.rng).unwrap().snapshot(),
            7 => self.disk = Disk::founded(),
            8 => places.lock().objects[place].clear(),
            9 => places.lock().objects[place].retain(|name, _| !name.starts_with("witness-")),
            10 => {
                let objects = &mut places.lock().objects;
                objects.push(objects[place].clone());
            }
            _ => {
                let puts = self.rng.random_bool(0.5).then(|| self.rng.random_range(0..7));
                self.run(puts);
            }
        }
    }
}

#[test]
fn no_history_of_disks_and_witnesses_lets_a_start_trust_a_disk_that_lacks_a_vote() {
    let mut smooth_changes = 0;
    for seed in 0..500 {
        println!("seed {seed}");
        let mut history = History::new(seed);
        (0..60).for_each(|_| history.step());
        smooth_changes += history.smooth_changes;
    }
    assert!(smooth_changes > 100, "only {smooth_changes} changes of witness needed no recovery");
}

#[test]
fn a_witness_that_takes_over_from_itself_under_a_second_name_keeps_its_links_through_a_crash() {
    for puts in 0..8 {
        let mut history = History::new(0);
        let (first, second) = (history.run_at(0), history.run_at(1));
        (history.disk, history.present, history.has_second_name) = (first, 0, true);
        history.run(Some(puts));
        history.run(None);
        (history.disk, history.has_second_name) = (second, false);
        history.run_at(1);
    }
}

#[test]
fn an_old_copy_of_a_witness_retires_one_in_a_place_that_was_once_declared_gone() {
    let mut history = History::new(0);
    history.places.lock().objects[0].clear();
    history.run_at(1);
    let copy = history.places.lock().objects[1].clone();
    history.places.lock().objects[2] = copy;
    let backup = history.run_at(0);
    history.run_at(2);
    history.disk = backup;
    history.run_at(0);
}

#[test]
fn damage_that_is_found_while_the_disk_takes_no_write_is_remembered_by_the_witness() {
    for (recovers, next_place) in [(false, 0), (false, 1), (true, 0)] {
        let mut history = History::new(0);
        let files = history.disk.files.clone();
        let start = |history: &History| {
            let archive = Arc::new(FolderArchive::new(files.clone()));
            let (store, _) = Store::open(files.clone(), archive, settings()).unwrap();
            let mut gate = history.gate();
            gate.consult(&store).unwrap();
            (store, gate)
        };
        let search = |store: &Store| {
            while store.health().is_searching {
                store.maintain(Maintenance::Scrub).unwrap();
            }
        };
        let (store, mut gate) = start(&history);
        files.fail_writes(Some(""));
        store.search_everything().unwrap_err();
        gate.keep_findings(&store).unwrap();
        files.fail_writes(None);
        if recovers {
            search(&store);
            gate.keep_findings(&store).unwrap();
        }
        drop(store);

        history.present = next_place;
        let (store, mut gate) = start(&history);
        assert_eq!(store.health().is_searching, !recovers);
        gate.keep_findings(&store).unwrap();
        gate.cover(&store, WitnessStamp { incarnation: 2, counter: 3, block: BlockNumber(0) })
            .unwrap();
        search(&store);
        drop(store);
        assert!(!start(&history).0.health().is_searching, "it searches at every start");
    }
}

/// The validator sees just what it would if the backup were its newest disk.
#[test]
#[should_panic(expected = "known issue")]
fn a_backup_beside_an_emptied_witness_is_not_trusted_whatever_its_operator_says() {
    let mut history = History::new(0);
    let backup = history.disk.snapshot();
    history.run(None);
    history.places.lock().objects[0].clear();
    history.gate().appoint(Appointment::Gone(site(0))).unwrap();
    let archive = Arc::new(FolderArchive::new(backup.files.clone()));
    let (store, _) = Store::open(backup.files, archive, settings()).unwrap();
    assert!(history.gate().consult(&store).unwrap().is_lost);

    let (last, mut commit) = (*backup.counters.last().unwrap(), Commit::default());
    commit.bind();
    history.gate().take_word(&store, last, &mut commit).unwrap();
    store.commit(&commit).unwrap();
    let testimony = history.gate().consult(&store).unwrap();
    let is_exposed = testimony.is_lost || testimony.stamps.iter().any(|it| it.counter > last);
    assert!(is_exposed, "known issue: a false word makes it trust a disk that lacks a vote");
}

/// The witness is not told if the process stops first, or if it fails too. A mirror has none.
#[test]
#[should_panic(expected = "known issue")]
fn damage_that_neither_the_disk_nor_the_witness_has_taken_note_of_outlasts_a_restart() {
    let history = History::new(0);
    let files = history.disk.files.clone();
    let start = || {
        let archive = Arc::new(FolderArchive::new(files.clone()));
        let (store, _) = Store::open(files.clone(), archive, settings()).unwrap();
        history.gate().consult(&store).unwrap();
        store
    };
    let store = start();
    files.fail_writes(Some(""));
    store.search_everything().unwrap_err();
    drop(store);
    files.fail_writes(None);
    assert!(start().health().is_searching, "known issue: a restart forgets the finding");
}

/// An empty disk has no journal that could show the witness to be a copy.
#[test]
#[should_panic(expected = "known issue")]
fn a_copy_of_a_witness_of_0_4_0_beside_an_empty_disk_waits_until_the_original_is_gone() {
    let (root, owner) = (tempfile::tempdir().unwrap(), settings().owner());
    let (folder, original) = (root.path().join("notes"), root.path().join("original"));
    let open =
        || Witness::in_folder(folder.clone(), owner, ArchiveKey::derive(&[1; 32], owner.cluster));
    let mut witness = open();
    std::fs::create_dir(&folder).unwrap();
    witness.read::<WitnessStamp>().unwrap();
    witness.write(&WitnessStamp { incarnation: 1, counter: 1, block: BlockNumber(0) }).unwrap();
    let lineage = Lineage { site: Some(witness.site()), is_untied: true, ..Lineage::default() };
    witness.write_lineage(&lineage).unwrap();
    std::fs::rename(&folder, &original).unwrap();
    std::fs::create_dir(&folder).unwrap();
    for file in std::fs::read_dir(&original).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), folder.join(file.file_name())).unwrap();
    }

    let files = Arc::new(MemoryDisk::new(0));
    let archive = Arc::new(FolderArchive::new(files.clone()));
    let (store, _) = Store::open(files, archive, settings()).unwrap();
    let testimony = Gate::new(open(), Surroundings::default()).consult(&store);
    assert!(testimony.is_err(), "known issue: the copy passes for the original");
}
