//! The catalogue, on a bucket that loses answers, is put back, and lets puts land late.
//!
//! A shard's store is the plainest user of the catalogue: what it lists is what the catalogue has.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::Slot;
use tidelog_store::{Archive, ArchiveKey, LogEntry, MemoryDisk, Result, Settings, ShardStore};

use crate::shards::{ALL, assert_gives, assert_holds_just, entries_at, shard_settings, tidy};

const ROOT: &str = "catalogue/root";
const VOLUME_SLOTS: u64 = 10_000_000;
/// Five packs of so many slots fill a page.
const PACK_SLOTS: u64 = 100;

type Objects = BTreeMap<String, Bytes>;

/// How a request fails.
#[derive(Clone, Copy, Debug)]
enum Fault {
    Refused,
    AnswerLost,
    /// The put takes effect at [`Bucket::land`], whatever has been put since.
    Late,
}

const FAULTS: [Fault; 3] = [Fault::Refused, Fault::AnswerLost, Fault::Late];

/// It keeps no conditions of puts, which is the worse case.
#[derive(Default)]
struct Bucket(Mutex<State>);

#[derive(Clone, Default)]
struct State {
    objects: Objects,
    requests: u64,
    /// The number of the request that fails.
    fault: Option<(u64, Fault)>,
    late: Vec<(String, Bytes)>,
    /// The object that cannot be read, whatever is put there.
    unreadable: Option<String>,
    refuses_roots: bool,
}

impl State {
    fn request(&mut self) -> Option<Fault> {
        self.requests += 1;
        self.fault.take_if(|(number, _)| *number == self.requests).map(|(_, fault)| fault)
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
        let fault = state.request();
        fault.map_or_else(|| Ok(read(&state.objects)), |_| Err(io::ErrorKind::TimedOut.into()))
    }

    fn paths(&self, prefix: &str) -> Vec<String> {
        self.state().objects.keys().filter(|path| path.starts_with(prefix)).cloned().collect()
    }

    fn root(&self) -> Option<Bytes> {
        self.state().objects.get(ROOT).cloned()
    }

    fn set(&self, path: &str, content: Option<Bytes>) {
        let objects = &mut self.state().objects;
        objects.remove(path);
        objects.extend(content.map(|it| (path.to_owned(), it)));
    }

    fn requests_of(&self, work: impl FnOnce()) -> u64 {
        let before = self.state().requests;
        work();
        self.state().requests - before
    }
}

impl Archive for Bucket {
    fn put(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let mut state = self.state();
        let is_refused = state.refuses_roots && name == ROOT;
        let fault = state.request().or(is_refused.then_some(Fault::Refused));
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
        if self.state().unreadable.as_deref() == Some(name) {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        self.read(|objects| objects.get(name).cloned())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let first_part = |(path, _): (String, u64)| path.split('/').next().unwrap().to_owned();
        let names = BTreeSet::from_iter(self.sizes(folder)?.into_iter().map(first_part));
        Ok(names.into_iter().collect())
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

/// A shard's disk and its bucket. The shard keeps nothing on the disk that it can archive.
struct Site {
    disk: Arc<MemoryDisk>,
    bucket: Arc<Bucket>,
    settings: Settings,
}

impl Site {
    fn with(packs: Range<u64>) -> Self {
        let settings =
            Settings { log_budget: Some(32 * 100_000), segment_bytes: 100_000, ..shard_settings() };
        let site = Self { disk: MemoryDisk::new(0).into(), bucket: Arc::default(), settings };
        packs.for_each(|number| site.add(number).unwrap());
        site
    }

    /// Archives a pack. It is put under a budget that lets it fill a segment, and moved under none.
    fn add(&self, number: u64) -> Result<()> {
        let roomy = ShardStore::open(self.disk.clone(), self.bucket.clone(), self.settings)?;
        roomy.put(0, &pack(number))?;
        drop(roomy);
        tidy(&self.try_open()?)
    }

    fn try_open(&self) -> Result<ShardStore> {
        let settings = Settings { log_budget: Some(0), ..self.settings };
        ShardStore::open(self.disk.clone(), self.bucket.clone(), settings)
    }

    fn open(&self) -> ShardStore {
        self.try_open().unwrap()
    }

    fn snapshot(&self) -> Self {
        self.on(self.disk.snapshot())
    }

    /// A copy of the bucket, beside another `disk`.
    fn on(&self, disk: MemoryDisk) -> Self {
        let bucket = Bucket(self.bucket.state().clone().into()).into();
        Self { disk: disk.into(), bucket, settings: self.settings }
    }

    /// A store whose maintenance has had time to repeat what has failed.
    fn settled(&self) -> ShardStore {
        let store = self.open();
        (0..3).for_each(|_| tidy(&store).unwrap());
        store
    }

    /// Asserts that it has just these `packs`, and that the bucket's root alone lists them too.
    fn assert_has_just(&self, packs: impl IntoIterator<Item = u64>) {
        let entries = Vec::from_iter(packs.into_iter().flat_map(pack));
        let store = self.settled();
        assert_holds_just(&store, &entries);
        assert_eq!(store.health().archive_alarm, None);
        tidy(&store).unwrap();
        let wiped = self.on(MemoryDisk::new(0));
        wiped.bucket.paths("log/").iter().for_each(|path| wiped.bucket.set(path, None));
        assert_eq!(wiped.open().leaves(ALL, usize::MAX).unwrap().len(), entries.len());
    }
}

/// The first volume has twelve packs, and each later one two.
fn first_slot(pack: u64) -> u64 {
    pack.saturating_sub(10) / 2 * VOLUME_SLOTS + pack * 3 * PACK_SLOTS
}

fn pack(number: u64) -> Vec<LogEntry> {
    entries_at((0..PACK_SLOTS).map(|it| first_slot(number) + 3 * it))
}

#[test]
fn a_start_and_a_read_make_as_many_requests_whatever_the_archive_holds() {
    let costs = [24, 240].map(|count| {
        let (site, mut store) = (Site::with(0..count), None);
        let of_start = site.bucket.requests_of(|| store = Some(site.open()));
        let store = store.unwrap();
        let of_read = site.bucket.requests_of(|| assert_gives(&store, &pack(0)));
        (of_start, of_read, site.bucket.requests_of(|| tidy(&store).unwrap()))
    });
    // The owner, the root, a volume, a page and the pack.
    assert_eq!((costs[0].0, costs[0].1), (0, 5));
    assert_eq!(costs[0], costs[1]);
}

#[test]
fn adding_packs_leaves_no_outdated_page_and_keeps_the_root_small() {
    let site = Site::with(0..24);
    // Three of seven volumes are closed. The first has three pages, and the others one each.
    assert_eq!(site.bucket.paths("catalogue/0").len(), 3 + 5);
    assert!(site.bucket.root().unwrap().len() < 100_000);
    site.assert_has_just(0..24);
}

/// The packs whose addition closes a page, and a volume.
const CLOSING: [u64; 2] = [4, 18];

#[test]
fn a_request_that_fails_at_any_step_of_an_addition_loses_no_pack() {
    for added in CLOSING {
        let aged = Site::with(0..added);
        for (fault, good) in FAULTS.into_iter().flat_map(|it| (0..24).map(move |good| (it, good))) {
            let site = aged.snapshot();
            site.bucket.fail_after(good, fault);
            site.add(added).unwrap();
            site.bucket.state().fault = None;
            site.add(added + 1).unwrap();
            let damaged = site.settled().health().damaged_files;
            assert_eq!(damaged, [""; 0], "{fault:?} after {good}");
            site.bucket.land();
            site.assert_has_just(0..added + 2);
        }
        let site = aged.snapshot();
        assert!(site.bucket.requests_of(|| site.add(added).unwrap()) <= 24, "a step is left out");
        assert!(site.bucket.paths("catalogue/0").len() > aged.bucket.paths("catalogue/0").len());
    }
}

#[test]
fn a_power_cut_at_any_write_of_an_addition_loses_no_pack_and_raises_no_doubt() {
    for added in CLOSING {
        let aged = Site::with(0..added);
        for cut in 0.. {
            let site = aged.snapshot();
            site.disk.cut_power_after(cut);
            let is_done = site.add(added).is_ok();
            site.disk.power_cut();
            assert_eq!(site.settled().health().damaged_files, [""; 0]);
            if is_done {
                site.assert_has_just(0..added + 1);
                break;
            }
            assert_gives(&site.open(), &Vec::from_iter((0..added).flat_map(pack)));
        }
    }
}

#[test]
fn a_disk_that_is_wiped_or_put_back_learns_all_packs_from_the_archives_root() {
    let site = Site::with(0..8);
    let old_disk = site.disk.snapshot();
    (8..24).for_each(|number| site.add(number).unwrap());
    for disk in [old_disk, MemoryDisk::new(1)] {
        let site = site.on(disk);
        assert_eq!(site.settled().health().damaged_files, [""; 0]);
        site.assert_has_just(0..24);
    }
}

#[test]
fn an_archive_that_is_put_back_is_noticed_at_a_start() {
    let site = Site::with(0..6);
    let old = site.bucket.state().objects.clone();
    (6..12).for_each(|number| site.add(number).unwrap());
    site.bucket.state().objects = old;
    let store = site.settled();
    assert!(store.losses() > 0);
    assert!(store.health().damaged_files.contains(&format!("archive/{ROOT}")));
    site.assert_has_just(0..6);
}

#[test]
fn a_wiped_disk_beside_an_old_forged_or_lost_root_finds_the_other_packs_by_their_names() {
    let site = Site::with(0..8);
    let old = site.bucket.root();
    (8..24).for_each(|number| site.add(number).unwrap());
    let mut forger = Site::with(0..0);
    forger.settings.archive_key = Some(ArchiveKey::derive(&[9; 32], forger.settings.cluster));
    forger.add(50).unwrap();
    for root in [old, forger.bucket.root(), Some(Bytes::from_static(b"junk")), None] {
        let site = site.on(MemoryDisk::new(1));
        site.bucket.set(ROOT, root);
        let store = site.open();
        assert_eq!(store.read(Slot(first_slot(23))).unwrap(), pack(23).into_iter().next());
        assert_eq!(store.leaf(Slot(first_slot(50))).unwrap(), None);
        site.assert_has_just(0..24);
    }
}

#[test]
fn a_page_or_volume_that_is_lost_or_swapped_is_made_anew() {
    let aged = Site::with(0..22);
    let nodes = aged.bucket.paths("catalogue/0");
    for (path, other) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        for content in [None, aged.bucket.get(other).unwrap()] {
            let site = aged.snapshot();
            site.bucket.set(path, content);
            let store = site.open();
            let mut firsts = (0..22).map(|it| Slot(first_slot(it)));
            assert!(firsts.all(|slot| store.read(slot).unwrap().is_some()));
            tidy(&store).unwrap();
            assert!(store.losses() > 0);
            assert_eq!(store.health().damaged_files, [format!("archive/{path}")]);
            site.assert_has_just(0..22);
        }
    }
}

#[test]
fn a_page_or_root_that_stays_unreadable_hides_no_pack_and_stops_no_upload_for_long() {
    let aged = Site::with(0..7);
    for path in aged.bucket.paths("catalogue/") {
        let site = aged.snapshot();
        site.bucket.state().unreadable = Some(path.clone());
        let store = site.open();
        store.put(0, &pack(7)[..1]).unwrap();
        for _ in 0..400 {
            store.leaves(ALL, 1).ok();
            store.maintain().and(store.survey()).unwrap();
        }
        assert!(store.needs_archive(Slot(first_slot(7))), "{path}");
        let mut entries = Vec::from_iter((0..7).flat_map(pack));
        entries.push(pack(7).remove(0));
        assert_holds_just(&store, &entries);
    }
}

#[test]
fn while_the_root_cannot_be_put_a_segment_stays_and_is_uploaded_only_once() {
    let site = Site::with(0..2);
    site.bucket.state().refuses_roots = true;
    let store = site.open();
    store.put(0, &pack(2)[..1]).unwrap();
    let uploaded = || {
        (0..20).for_each(|_| tidy(&store).unwrap());
        store.health().uploaded_bytes
    };
    let once = uploaded();
    assert!(once > 0 && uploaded() == once);
    assert!(!store.needs_archive(Slot(first_slot(2))));
    assert!(store.health().archive_alarm.unwrap().contains(ROOT));

    site.bucket.state().refuses_roots = false;
    uploaded();
    assert!(store.needs_archive(Slot(first_slot(2))) && store.health().archive_alarm.is_none());
}

#[test]
fn no_mix_of_faults_loses_a_pack_that_was_added() {
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut site, mut added) = (Site::with(0..0), BTreeSet::new());
        let (mut disks, mut roots) = (vec![MemoryDisk::new(seed)], vec![None]);
        for _ in 0..40 {
            match random.random_range(0..10) {
                0 => site.disk = disks[random.random_range(0..disks.len())].snapshot().into(),
                1 => site.bucket.set(ROOT, roots[random.random_range(0..roots.len())].clone()),
                2 => {
                    let nodes = site.bucket.paths("catalogue/0");
                    let path = nodes.get(random.random_range(0..=nodes.len()));
                    path.inspect(|path| site.bucket.set(path, None));
                }
                3 => site.bucket.land(),
                _ => {
                    let (number, fault) = (random.random_range(0..30), random.random_range(0..3));
                    site.bucket.fail_after(random.random_range(0..40), FAULTS[fault]);
                    site.add(number).unwrap();
                    site.bucket.state().fault = None;
                    site.settled();
                    added.insert(number);
                }
            }
            disks.push(site.disk.snapshot());
            roots.push(site.bucket.root());
        }
        site.bucket.land();
        let store = site.settled();
        for entry in added.into_iter().flat_map(pack) {
            assert!(store.read(entry.leaf.slot).unwrap() == Some(entry), "seed {seed}");
        }
    }
}
