//! The catalogue by itself, on an archive that loses answers, is put back, and lets puts land late.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{NodeId, Slot};
use tidelog_store::{
    Archive, ArchiveKey, Error, MemoryDisk, Owner, Result,
    catalogue::{Catalogue, Doubt, Label, Section, SlotSet},
};

use crate::{history::settings, machine::Machine};

const ROOT: &str = "catalogue/root";
const ALL: Range<Slot> = Slot(0)..Slot(1 << 40);
/// The slots that each pack is spread over.
const PACK_SLOTS: u64 = 100;

type Objects = BTreeMap<String, Bytes>;
type Pack = (Label, Bytes);

/// How a request fails.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Refused,
    AnswerLost,
    /// The put takes effect at [`Bucket::land`], whatever has been put since.
    Late,
}

const FAULTS: [Fault; 3] = [Fault::Refused, Fault::AnswerLost, Fault::Late];

#[derive(Default)]
struct Bucket(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    objects: Objects,
    requests: u64,
    /// The number of the request that fails.
    fault: Option<(u64, Fault)>,
    late: Vec<(String, Bytes)>,
}

impl State {
    fn request(&mut self) -> Option<Fault> {
        self.requests += 1;
        self.fault.filter(|(number, _)| *number == self.requests).map(|(_, fault)| fault)
    }
}

impl Bucket {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn fail_after(&self, good: u64, fault: Fault) {
        let mut state = self.state();
        state.fault = Some((state.requests + good + 1, fault));
    }

    fn land(&self) {
        let State { objects, late, .. } = &mut *self.state();
        objects.extend(late.drain(..));
    }

    fn read<T>(&self, read: impl FnOnce(&Objects) -> T) -> io::Result<T> {
        let mut state = self.state();
        state
            .request()
            .map_or_else(|| Ok(read(&state.objects)), |_| Err(io::ErrorKind::TimedOut.into()))
    }

    fn paths(&self, prefix: &str) -> BTreeSet<String> {
        self.state().objects.keys().filter(|path| path.starts_with(prefix)).cloned().collect()
    }
}

impl Archive for Bucket {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let mut state = self.state();
        let fault = state.request();
        match fault {
            None | Some(Fault::AnswerLost) => drop(state.objects.insert(name.into(), bytes)),
            Some(Fault::Late) => state.late.push((name.into(), bytes)),
            Some(Fault::Refused) => {}
        }
        fault.map_or(Ok(()), |_| Err(io::ErrorKind::TimedOut.into()))
    }

    fn put_if_absent(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.replace(name, None, bytes).map(drop)
    }

    fn get(&self, name: &str) -> io::Result<Option<Bytes>> {
        self.read(|objects| objects.get(name).cloned())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let names = self
            .sizes(folder)?
            .into_iter()
            .map(|(path, _)| path.split('/').next().unwrap().to_owned());
        Ok(BTreeSet::from_iter(names).into_iter().collect())
    }

    fn sizes(&self, folder: &str) -> io::Result<Vec<(String, u64)>> {
        let prefix = format!("{folder}/");
        self.read(|objects| {
            let below = objects.range(prefix.clone()..);
            below
                .map_while(|(path, it)| Some((path.strip_prefix(&prefix)?.into(), it.len() as u64)))
                .collect()
        })
    }
}

/// A disk, a bucket, and the doubts that have been made durable.
struct Site {
    disk: Arc<MemoryDisk>,
    bucket: Arc<Bucket>,
    doubts: Arc<Mutex<Vec<Doubt>>>,
}

fn identity() -> (Owner, ArchiveKey) {
    (settings().owner(), settings().archive_key.unwrap())
}

impl Site {
    fn new() -> Self {
        Self { disk: MemoryDisk::new(0).into(), bucket: Arc::default(), doubts: Arc::default() }
    }

    fn with(packs: &[Pack]) -> Self {
        let site = Self::new();
        let catalogue = site.open();
        site.complete(&catalogue);
        catalogue.add(packs).unwrap();
        site
    }

    fn snapshot(&self) -> Self {
        let bucket = Bucket(self.bucket.state().clone().into()).into();
        Self { disk: self.disk.snapshot().into(), bucket, doubts: Arc::default() }
    }

    fn open_as(&self, identity: (Owner, ArchiveKey)) -> Result<Catalogue> {
        let doubts = self.doubts.clone();
        let note = move |doubt| {
            doubts.lock().unwrap().push(doubt);
            Ok(())
        };
        Catalogue::open(self.disk.clone(), self.bucket.clone(), identity, Box::new(note))
    }

    fn open(&self) -> Catalogue {
        self.open_as(identity()).unwrap()
    }

    fn doubts(&self) -> Vec<Doubt> {
        self.doubts.lock().unwrap().clone()
    }

    /// The packs of these tests are just their numbers.
    fn judge(&self, path: &str) -> Result<Option<Label>> {
        let file = self.bucket.state().objects[path].clone();
        Ok(file[..].try_into().ok().map(|it| pack(u64::from_le_bytes(it)).0))
    }

    /// Ends the walk, and gives up what is lost.
    fn complete(&self, catalogue: &Catalogue) {
        loop {
            let step = catalogue.walk_on(|path| self.judge(path));
            match step.and_then(|()| {
                catalogue.is_complete().then(|| catalogue.find(Section::Log, ALL)).transpose()
            }) {
                Ok(Some(_)) => return,
                Ok(None) => {}
                Err(Error::Damaged(path)) => catalogue.give_up(&path).unwrap(),
                Err(error) => panic!("{error}"),
            }
        }
    }

    fn assert_lists_just_what_the_bucket_has(&self, catalogue: &Catalogue) {
        let entries = catalogue.find(Section::Log, ALL).unwrap();
        let mut paths = Vec::from_iter(entries.iter().map(|it| it.path()));
        paths.sort();
        assert_eq!(paths, Vec::from_iter(self.bucket.paths("log/")));
        assert_eq!(catalogue.bytes(), 8 * paths.len() as u64);
    }
}

/// A pack with every third of its slots, as a shard may have. The first day fills more than a
/// page, and each later one has ten packs.
fn pack(number: u64) -> Pack {
    let slots = (number * PACK_SLOTS..(number + 1) * PACK_SLOTS).step_by(3).map(Slot);
    let day = number.saturating_sub(600).div_ceil(10) as u32;
    let label = Label { section: Section::Log, day, slots: SlotSet::of(slots).unwrap() };
    (label, number.to_le_bytes().to_vec().into())
}

fn packs(numbers: Range<u64>) -> Vec<Pack> {
    numbers.map(pack).collect()
}

fn at(slot: u64) -> Range<Slot> {
    Slot(slot)..Slot(slot + 1)
}

fn assert_has(catalogue: &Catalogue, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        let found = catalogue.find(Section::Log, at(number * PACK_SLOTS + 3)).unwrap();
        let [entry] = &found[..] else { panic!("pack {number} has the entries {found:?}") };
        assert_eq!((entry.label.clone(), catalogue.fetch(entry).unwrap().unwrap()), pack(number));
    }
}

#[test]
fn a_pack_is_found_by_just_the_scattered_slots_that_it_has() {
    let catalogue = Site::with(&packs(0..700)).open();
    for slot in (0..701 * PACK_SLOTS).step_by(7) {
        let is_held = slot < 700 * PACK_SLOTS && (slot % PACK_SLOTS).is_multiple_of(3);
        assert_eq!(catalogue.find(Section::Log, at(slot)).unwrap().len(), usize::from(is_held));
    }
    assert_has(&catalogue, 0..700);
    assert_eq!(catalogue.find(Section::Spilled, ALL).unwrap(), []);
}

#[test]
fn a_start_makes_one_request_and_a_read_two_more_whatever_the_archive_holds() {
    for count in [700, 7000] {
        let site = Site::with(&packs(0..count));
        let before = site.bucket.state().requests;
        let catalogue = site.open();
        catalogue.reconcile().unwrap();
        assert!(catalogue.is_complete());
        assert_eq!(site.bucket.state().requests - before, 1);
        assert_eq!(catalogue.find(Section::Log, at(0)).unwrap().len(), 1);
        assert_eq!(site.bucket.state().requests - before, 3);
    }
}

#[test]
fn adding_packs_one_by_one_leaves_no_outdated_page() {
    let site = Site::with(&[]);
    let catalogue = site.open();
    (0..700).for_each(|number| catalogue.add(&[pack(number)]).unwrap());
    // The root, and seven closed days of one page each, but for the first.
    assert_eq!(site.bucket.paths("catalogue/").len(), 1 + 7 + 8);
    assert_eq!(site.doubts(), []);
}

/// Additions that close a page, and that close a day.
const CLOSING: [Range<u64>; 2] = [510..514, 629..633];

#[test]
fn a_request_that_fails_at_any_step_of_an_addition_loses_no_pack_and_leaks_none() {
    for added in CLOSING {
        let aged = Site::with(&packs(0..added.start));
        for (fault, restarts) in FAULTS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            for good in 0.. {
                let site = aged.snapshot();
                let mut catalogue = site.open();
                site.bucket.fail_after(good, fault);
                if catalogue.add(&packs(added.clone())).is_ok() {
                    assert!(good > 6);
                    break;
                }
                if restarts {
                    catalogue = site.open();
                }
                catalogue.add(&packs(added.start..added.end + 1)).unwrap();
                site.bucket.land();
                catalogue.reconcile().unwrap();
                assert_has(&catalogue, 0..added.end + 1);
                site.assert_lists_just_what_the_bucket_has(&catalogue);
                assert!(matches!(fault, Fault::Late) || site.doubts().is_empty());
            }
        }
    }
}

#[test]
fn a_power_cut_at_any_write_of_an_addition_loses_no_pack_and_raises_no_doubt() {
    for added in CLOSING {
        let aged = Site::with(&packs(0..added.start));
        for cut in 0.. {
            let site = aged.snapshot();
            site.disk.cut_power_after(cut);
            let is_done = site.open().add(&packs(added.clone())).is_ok();
            site.disk.power_cut();
            let catalogue = site.open();
            assert_has(&catalogue, 0..if is_done { added.end } else { added.start });
            catalogue.reconcile().unwrap();
            site.assert_lists_just_what_the_bucket_has(&catalogue);
            assert_eq!(site.doubts(), []);
            if is_done {
                break;
            }
        }
    }
}

#[test]
fn a_walk_finds_the_pack_of_an_addition_that_was_never_repeated() {
    let site = Site::with(&packs(0..5));
    let catalogue = site.open();
    site.bucket.fail_after(1, Fault::AnswerLost);
    catalogue.add(&[pack(5)]).unwrap_err();
    assert_eq!((site.bucket.paths("log/").len(), catalogue.bytes()), (6, 5 * 8));
    catalogue.walk_again().unwrap();
    site.complete(&catalogue);
    assert_has(&catalogue, 0..6);
}

#[test]
fn a_disk_that_is_wiped_or_put_back_learns_all_packs_from_the_archive_s_root() {
    let site = Site::with(&packs(0..300));
    let old_disk = site.disk.snapshot();
    site.open().add(&packs(300..700)).unwrap();
    for (disk, is_complete) in [(old_disk, true), (MemoryDisk::new(1), false)] {
        let site = Site { disk: disk.into(), ..site.snapshot() };
        let catalogue = site.open();
        catalogue.reconcile().unwrap();
        site.assert_lists_just_what_the_bucket_has(&catalogue);
        assert_eq!((catalogue.is_complete(), site.doubts()), (is_complete, vec![]));
    }
}

#[test]
fn an_archive_that_is_put_back_raises_a_doubt_and_shows_which_packs_it_lacks() {
    let site = Site::with(&packs(0..300));
    let old = site.bucket.state().objects.clone();
    let catalogue = site.open();
    catalogue.add(&packs(300..303)).unwrap();
    site.bucket.state().objects = old;
    catalogue.reconcile().unwrap();
    assert_eq!(site.doubts(), [Doubt::WentBack]);
    let missing = catalogue.missing(Section::Log, ALL).unwrap();
    assert!(missing.iter().map(|it| it.label.clone()).eq((300..303).map(|it| pack(it).0)));
    assert_eq!(catalogue.fetch(&missing[0]).unwrap(), None);
    catalogue.add(&packs(300..303)).unwrap();
    site.assert_lists_just_what_the_bucket_has(&catalogue);
}

#[test]
fn a_wiped_disk_beside_an_old_or_forged_root_finds_the_other_packs_by_its_walk() {
    let site = Site::with(&packs(0..300));
    let old = site.bucket.state().objects[ROOT].clone();
    site.open().add(&packs(300..700)).unwrap();
    let forger = Site::new();
    let stolen_name = (identity().0, ArchiveKey::derive(&[9; 32], settings().cluster));
    forger.open_as(stolen_name).unwrap().add(&[pack(5000)]).unwrap();
    let forged = forger.bucket.state().objects[ROOT].clone();
    for root in [old, forged, Bytes::from_static(b"junk")] {
        let site = Site { disk: MemoryDisk::new(1).into(), ..site.snapshot() };
        site.bucket.state().objects.insert(ROOT.into(), root);
        let catalogue = site.open();
        catalogue.reconcile().unwrap();
        assert!(!catalogue.is_complete());
        site.complete(&catalogue);
        site.assert_lists_just_what_the_bucket_has(&catalogue);
    }
}

#[test]
fn the_archive_of_another_validator_is_refused_and_left_as_it_is() {
    let stranger = Owner { node: NodeId(3), ..identity().0 };
    let with_root = Site::new();
    with_root.open_as((stranger, identity().1)).unwrap().add(&packs(0..3)).unwrap();
    assert!(matches!(with_root.open_as(identity()), Err(Error::Foreign { .. })));
    let earlier = Machine::new(tidelog_store::Settings { node: stranger.node, ..settings() });
    earlier.open().claim_archive().unwrap();
    let with_name =
        Objects::from([("owner".into(), earlier.archive.get("owner").unwrap().unwrap())]);
    let with_root = with_root.bucket.state().objects.clone();
    for objects in [with_root, with_name] {
        let site = Site::with(&packs(10..12));
        let catalogue = site.open();
        catalogue.reconcile().unwrap();
        site.bucket.state().objects = objects.clone();
        let refusal = catalogue.add(&[pack(12)]).unwrap_err().to_string();
        assert!(refusal.contains("it belongs to node 3"), "{refusal}");
        assert_eq!(site.bucket.state().objects, objects);
    }
}

#[test]
fn other_bytes_under_the_name_of_a_pack_are_not_given_out() {
    let site = Site::with(&packs(0..2));
    let catalogue = site.open();
    let entry = catalogue.find(Section::Log, at(0)).unwrap().remove(0);
    site.bucket.state().objects.insert(entry.path(), pack(1).1);
    assert_eq!(catalogue.fetch(&entry).unwrap(), None);
}

#[test]
fn a_page_or_day_that_is_lost_or_swapped_is_never_taken_for_an_empty_one() {
    let aged = Site::with(&packs(0..660));
    let nodes = Vec::from_iter(aged.bucket.paths("catalogue/d"));
    for (path, other) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        let swapped = aged.bucket.state().objects[other].clone();
        for content in [None, Some(swapped)] {
            let site = aged.snapshot();
            site.bucket.state().objects.remove(path);
            site.bucket.state().objects.extend(content.map(|it| (path.clone(), it)));
            let catalogue = site.open();
            assert!(
                matches!(catalogue.find(Section::Log, ALL), Err(Error::Damaged(it)) if it == *path)
            );
            catalogue.give_up(path).unwrap();
            let [Doubt::Forgotten(Section::Log, slots)] = &site.doubts()[..] else { panic!() };
            assert_has(&catalogue, (0..660).filter(|it| !slots.contains(&Slot(it * PACK_SLOTS))));
            site.complete(&catalogue);
            site.assert_lists_just_what_the_bucket_has(&catalogue);
        }
    }
}

#[test]
fn the_packs_of_earlier_releases_are_listed_once_where_they_lie_however_often_that_is_cut_short() {
    let earlier = Site::new();
    for (number, copy) in (0..700).map(|it| (it, "")).chain([(7, "-2")]) {
        let (first, folder) = (number * PACK_SLOTS, number * PACK_SLOTS / 10_000);
        let path = format!("log/000000/{folder:03}/{first:013}-{:013}-0000beef{copy}", first + 99);
        earlier.bucket.state().objects.insert(path, pack(number).1);
    }
    for good in 0..80 {
        let site = earlier.snapshot();
        site.bucket.fail_after(good, FAULTS[good as usize % 3]);
        let judged = Mutex::new(0);
        let judge = |path: &str| {
            *judged.lock().unwrap() += 1;
            site.judge(path)
        };
        while !site.open().is_complete() {
            site.open().walk_on(judge).ok();
            site.disk.power_cut();
        }
        site.bucket.state().fault = None;
        site.assert_lists_just_what_the_bucket_has(&site.open());
        assert_eq!(site.bucket.paths("log/"), earlier.bucket.paths("log/"));
        // The failure repeats one folder at most.
        assert!(*judged.lock().unwrap() <= 701 + 101);
    }
}

#[test]
fn no_mix_of_faults_loses_a_pack_that_was_added_or_leaks_one() {
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut site = Site::new();
        let mut catalogue = site.open();
        let (mut added, mut disks, mut roots) =
            (BTreeSet::new(), vec![MemoryDisk::new(seed)], vec![None]);
        for _ in 0..60 {
            site.bucket.fail_after(random.random_range(0..60), FAULTS[random.random_range(0..3)]);
            let outcome = match random.random_range(0..12) {
                0 => {
                    site.disk = disks[random.random_range(0..disks.len())].snapshot().into();
                    catalogue = site.open();
                    Ok(())
                }
                1 => {
                    let objects = &mut site.bucket.state().objects;
                    objects.remove(ROOT);
                    let root: Option<Bytes> = roots[random.random_range(0..roots.len())].clone();
                    objects.extend(root.map(|it| (ROOT.to_owned(), it)));
                    Ok(())
                }
                2 => {
                    let nodes = Vec::from_iter(site.bucket.paths("catalogue/d"));
                    if let Some(path) = nodes.get(random.random_range(0..=nodes.len())) {
                        site.bucket.state().objects.remove(path);
                    }
                    Ok(())
                }
                3 => {
                    site.bucket.land();
                    catalogue.reconcile()
                }
                4 => catalogue.walk_on(|path| site.judge(path)),
                _ => {
                    let first = random.random_range(590..700);
                    let numbers = first..first + random.random_range(1..15);
                    catalogue.add(&packs(numbers.clone())).map(|()| added.extend(numbers))
                }
            };
            if let Err(Error::Damaged(path)) = outcome {
                catalogue.give_up(&path).ok();
            }
            disks.push(site.disk.snapshot());
            roots.push(site.bucket.state().objects.get(ROOT).cloned());
        }
        site.bucket.state().fault = None;
        site.bucket.land();
        let catalogue = site.open();
        site.complete(&catalogue);
        catalogue.walk_again().unwrap();
        site.complete(&catalogue);
        assert_has(&catalogue, added);
        site.assert_lists_just_what_the_bucket_has(&catalogue);
    }
}
