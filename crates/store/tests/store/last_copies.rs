//! Nothing deletes a copy until another has been read back (rule S12), and what a mirror's bucket
//! loses is put again.

use std::{collections::BTreeMap, sync::Arc};

use tidelog_core::{NodeId, Peer, Slot};
use tidelog_store::{
    AnyTime, ArchiveCopy, Disk, Held, Maintenance, MemoryDisk, Place, Retention, Settings,
    ShardStore, Store, fsck_shard, rebuild,
};

use crate::{
    copies::proven,
    gaps::prove_gaps,
    history::{History, decide, settings, vote},
    machine::{Machine, produce, scrub_and_move},
    shards,
};

pub type Harm = fn(&MemoryDisk, &str);

pub const HARMS: [Harm; 2] = [
    |disk, path| disk.flip_bit(path, 8 * (disk.size(path).unwrap() - 40)),
    |disk, path| disk.remove(path).unwrap(),
];
/// More steps than lie between two copies.
const STEPS_TO_COPY: usize = 60;
/// More steps than a pass rests.
const STEPS_TO_SCRUB: usize = 800;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Validator(Retention),
    Voter,
    Mirror,
    Shard,
}

impl Role {
    fn machine(self) -> Machine {
        let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
        let machine = match self {
            Self::Validator(retention) => Machine::new(Settings { retention, ..settings() }),
            Self::Voter => Machine::new(settings()),
            _ => Machine::with(MemoryDisk::new(0), Settings { me, node, ..settings() }),
        };
        machine.archive.set_remote();
        machine
    }

    /// A machine that has all of `history` on its disk. A mirror has it in its bucket too.
    fn grown(self, history: &History) -> Machine {
        let machine = self.machine();
        let entries = history.entries(0..history.slots.len() as u64);
        if self == Self::Shard {
            let store = open_shard(&machine);
            for some in entries.chunks(20) {
                store.put(0, some).unwrap();
                (0..STEPS_TO_COPY).for_each(|_| shards::tidy(&store).unwrap());
            }
            return machine;
        }
        let store = machine.open();
        for (full, batches) in history.blocks[1..].iter().zip(history.slots.chunks(2)) {
            if self != Self::Mirror {
                store.commit(&vote(batches)).unwrap();
            }
            store.commit(&decide(full)).unwrap();
        }
        for some in entries.chunks(20).filter(|_| self != Self::Voter) {
            store.log().append(some).unwrap();
            steps(&store, if self == Self::Mirror { STEPS_TO_COPY } else { 0 });
        }
        if let Some(proofs) = store.proofs() {
            proofs.put(proven(history, 1..10), true).unwrap();
            proofs.put(proven(history, 10..history.blocks.len()), false).unwrap();
            steps(&store, 1);
        }
        machine
    }

    /// Runs the machine until its budgets are kept.
    fn thin(self, machine: &Machine) {
        match self {
            Self::Shard => shards::tidy(&open_shard(machine)).unwrap(),
            _ => steps(&machine.open(), 2),
        }
    }

    /// The slots that a new start cannot serve by itself.
    fn lost(self, machine: &Machine, history: &History) -> Vec<u64> {
        let slots = 0..history.slots.len() as u64;
        if self == Self::Shard {
            let store = open_shard(machine);
            let is_held =
                |slot: &u64| store.read(Slot(*slot)).unwrap() == Some(history.entry(*slot));
            return slots.filter(|slot| !is_held(slot)).collect();
        }
        let store = machine.open();
        let is_held = |slot: u64| {
            let batch = &history.slots[slot as usize];
            let has_batch =
                || store.log().read(Slot(slot)).unwrap() == Some(Held::Whole(history.entry(slot)));
            store.blocks().containing(Slot(slot)).unwrap().is_some()
                && match self {
                    Self::Mirror | Self::Validator(Retention::Whole) => has_batch(),
                    _ => produce(&store, batch, slot).as_ref() == Some(&batch.chunk),
                }
        };
        slots.filter(|slot| !is_held(*slot)).collect()
    }
}

fn open_shard(machine: &Machine) -> ShardStore {
    ShardStore::open(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap()
}

fn steps(store: &Store, count: usize) {
    let step =
        || Maintenance::ALL.iter().fold(false, |more, it| store.maintain(*it).unwrap() | more);
    (0..count).for_each(|_| while step() {});
}

/// A copy of `machine`, with other settings.
fn copy(machine: &Machine, settings: Settings) -> Machine {
    let copy = Machine { settings, ..machine.snapshot() };
    copy.archive.set_remote();
    copy
}

fn tight(machine: &Machine) -> Settings {
    Settings { chunk_budget: 64_000, log_budget: Some(16_000), block_budget: 1, ..machine.settings }
}

/// The first, a middle and the last object of each kind in the archive.
pub fn objects(machine: &Machine) -> Vec<String> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for path in machine.files_in("archive/") {
        kinds.entry(path.split('/').nth(1).unwrap().to_owned()).or_default().push(path);
    }
    let sample = |all: Vec<String>| [0, all.len() / 2, all.len() - 1].map(|at| all[at].clone());
    let mut objects = Vec::from_iter(kinds.into_values().flat_map(sample));
    objects.dedup();
    objects
}

/// Harms the object at `path` now, or else as soon as it is put.
fn harm_object(machine: &Machine, path: &str, harm: Harm) {
    if machine.files_in(path).iter().any(|it| it == path) {
        return harm(&machine.disk, path);
    }
    let (disk, path) = (Arc::clone(&machine.disk), path.to_owned());
    machine.archive.after_put(&path.clone(), move || harm(&disk, &path));
}

fn assert_thinning_loses_nothing(role: Role, history: &History, kinds: &[&str]) {
    let grown = role.grown(history);
    let unharmed = copy(&grown, tight(&grown));
    role.thin(&unharmed);
    assert!(unharmed.bytes_in("log/0") + unharmed.bytes_in("slots/0") <= 16_000);
    for kind in kinds {
        assert!(!unharmed.files_in(&format!("archive/{kind}/")).is_empty(), "no {kind}");
    }
    for path in objects(&unharmed) {
        for (which, harm) in HARMS.into_iter().enumerate() {
            let machine = copy(&grown, tight(&grown));
            harm_object(&machine, &path, harm);
            role.thin(&machine);
            assert_eq!(role.lost(&machine, history), [0; 0], "{role:?}, harm {which} to {path}");
        }
    }
}

#[test]
fn no_harm_to_any_object_of_a_validators_archive_costs_the_last_copy() {
    let history = History::partly_unclean(450, 300);
    for retention in [Retention::Thin, Retention::Whole] {
        let kinds = ["log", "spilled", "blocks"];
        assert_thinning_loses_nothing(Role::Validator(retention), &history, &kinds[..]);
    }
}

#[test]
fn no_harm_to_any_object_of_a_voters_archive_costs_the_last_copy() {
    assert_thinning_loses_nothing(Role::Voter, &History::of(150, 300), &["spilled"]);
}

#[test]
fn no_harm_to_any_object_of_a_mirrors_bucket_costs_the_last_copy() {
    let kinds = ["log", "proofs", "unattested"];
    assert_thinning_loses_nothing(Role::Mirror, &History::of(300, 300), &kinds);
}

#[test]
fn no_harm_to_any_object_of_a_shards_bucket_costs_the_last_copy() {
    assert_thinning_loses_nothing(Role::Shard, &History::of(100, 300), &["log"]);
}

#[test]
fn a_mirror_or_shard_whose_bucket_was_emptied_uploads_what_it_deletes() {
    let history = History::of(100, 300);
    for role in [Role::Mirror, Role::Shard] {
        let grown = role.grown(&history);
        let machine = copy(&grown, tight(&grown));
        machine.files_in("archive/").iter().for_each(|it| machine.disk.remove(it).unwrap());
        role.thin(&machine);
        assert_eq!(role.lost(&machine, &history), [0; 0], "{role:?}");
    }
}

#[test]
fn a_cached_pack_does_not_let_a_chunk_go() {
    let history = History::of(150, 300);
    let grown = Role::Validator(Retention::Thin).grown(&history);
    let machine =
        copy(&grown, Settings { block_budget: grown.settings.block_budget, ..tight(&grown) });
    let store = machine.open();
    while scrub_and_move(&store).unwrap() {}
    let slots = || (0..).zip(&history.slots);
    slots().for_each(|(slot, _)| assert!(store.log().read(Slot(slot)).unwrap().is_some()));
    let packs = machine.files_in("archive/log/");
    assert!(!packs.is_empty() && machine.bytes_in("chunks/0") > 64_000);
    packs.iter().for_each(|it| machine.disk.remove(it).unwrap());
    while store.maintain(Maintenance::Chunks).unwrap() {}
    assert!(machine.bytes_in("chunks/0") <= 64_000);
    drop(store);
    assert_eq!(Role::Validator(Retention::Thin).lost(&machine, &history), [0; 0]);
}

#[test]
fn what_a_disk_has_long_refused_to_delete_is_read_back_again() {
    let history = History::of(450, 300);
    let whole = Role::Validator(Retention::Whole);
    for (role, folder) in [
        (Role::Shard, "slots/"),
        (Role::Voter, "chunks/"),
        (Role::Voter, "blocks/"),
        (whole, "log/"),
    ] {
        let grown = role.grown(&history);
        let machine = copy(&grown, tight(&grown));
        let bucket = grown.snapshot();
        bucket.archive.set_remote();
        let (disk, archive) = (machine.disk.clone(), bucket.archive.clone());
        let step: Box<dyn Fn()> = if role == Role::Shard {
            let store = ShardStore::open(disk, archive, machine.settings).unwrap();
            Box::new(move || drop(store.maintain().and(store.survey())))
        } else {
            let (store, _) = Store::open(disk, archive, machine.settings).unwrap();
            Box::new(move || Maintenance::ALL.iter().for_each(|it| drop(store.maintain(*it))))
        };
        let section = match folder {
            "chunks/" => "archive/spilled/",
            "blocks/" => "archive/blocks/",
            _ => "archive/log/",
        };
        match folder {
            // Only a want of room has a log remember its reading.
            "log/" => {
                machine.disk.free_reserve().unwrap();
                machine.disk.set_full(true);
            }
            _ => machine.disk.fail_writes(Some(folder)),
        }
        (0..5).for_each(|_| step());
        // A shard has copied its slots ahead, and a voter has spilled some for good.
        let is_pending = |it: &String| role == Role::Shard || grown.files_in(it).is_empty();
        let first = bucket.files_in(section).into_iter().find(is_pending).expect(folder);
        bucket.disk.remove(&first).unwrap();
        (0..35).for_each(|_| step());
        machine.disk.fail_writes(None);
        machine.disk.set_full(false);
        (0..5).for_each(|_| step());
        drop(step);
        let machine = Machine { archive: bucket.archive.clone(), ..machine };
        assert_eq!(role.lost(&machine, &history), [0; 0], "{role:?}, {folder}");
    }
}

#[test]
fn a_piece_of_an_index_leaves_the_disk_only_once_it_has_been_read_back() {
    let (history, role) = (History::of(4400, 8), Role::Validator(Retention::Thin));
    let grown =
        Machine { settings: Settings { segment_bytes: 50_000, ..settings() }, ..role.machine() };
    let store = grown.open();
    store.blocks().backfill(&history.blocks[1..]).unwrap();
    store.log().append(&history.entries(0..8800)).unwrap();
    drop(store);
    let unharmed = copy(&grown, tight(&grown));
    role.thin(&unharmed);
    let pieces = unharmed.files_in("archive/index/");
    assert!(!pieces.is_empty());
    for (path, harm) in pieces.iter().zip(HARMS.into_iter().cycle()) {
        let machine = copy(&grown, tight(&grown));
        harm_object(&machine, path, harm);
        role.thin(&machine);
        assert_eq!(machine.files_in(path).last(), Some(&format!("{path}-2")));
    }
}

#[test]
fn a_chunk_is_not_deleted_for_a_batch_that_the_whole_log_has_lost() {
    let (history, role) = (History::of(100, 300), Role::Validator(Retention::Thin));
    let grown = role.grown(&history);
    for (folder, log_budget) in [("log/0", None), ("archive/log/", Some(16_000))] {
        for harm in HARMS {
            let thinned = copy(&grown, Settings { log_budget, ..grown.settings });
            role.thin(&thinned);
            harm(&thinned.disk, &thinned.files_in(folder)[1]);
            let machine = copy(&thinned, Settings { chunk_budget: 64_000, ..thinned.settings });
            let store = machine.open();
            while store.maintain(Maintenance::Chunks).unwrap() {}
            assert!(!store.has_chunk(&history.slots[50].header));
            drop(store);
            assert_eq!(role.lost(&machine, &history), [0; 0], "{folder}");
        }
    }
}

fn offline(machine: &Machine) -> ArchiveCopy {
    ArchiveCopy::new(vec![Place::Bucket(machine.archive.clone())])
}

fn assert_bucket_has_all(machine: &Machine, history: &History) {
    let copy = offline(machine);
    for slot in 0..history.slots.len() as u64 {
        assert!(copy.entry(Slot(slot), Some).unwrap() == Some(history.entry(slot)), "slot {slot}");
    }
}

#[test]
fn any_harm_to_a_mirrors_pack_fails_fsck_until_the_running_mirror_has_put_it_again() {
    let history = History::of(40, 300);
    let grown = Role::Mirror.grown(&history);
    let has_only_gaps_of_attestations = |machine: &Machine| !machine.fsck().needs_search();
    assert!(has_only_gaps_of_attestations(&grown));
    for path in objects(&grown).iter().filter(|it| it.contains("/000/")) {
        for (harm, rebuilds) in HARMS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            let machine = copy(&grown, grown.settings);
            harm(&machine.disk, path);
            assert!(!has_only_gaps_of_attestations(&machine), "{path}");
            if rebuilds {
                rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
                assert_bucket_has_all(&machine, &history);
                let is_as_before = machine.fsck().unproven_slots == [Slot(18)..Slot(80)];
                assert_eq!(is_as_before, !path.starts_with("archive/proofs/"), "{path}");
                assert_eq!(machine.fsck().uncopied_slots, [], "{path}");
                assert!(
                    !path.starts_with("archive/log/") || has_only_gaps_of_attestations(&machine)
                );
            }
            let store = machine.open();
            steps(&store, STEPS_TO_SCRUB);
            prove_gaps(&store, &history);
            steps(&store, 1);
            drop(store);
            assert_bucket_has_all(&machine, &history);
            let copy = offline(&machine);
            assert!(
                (0..80).all(|slot| copy.block_of(Slot(slot), |_, _| true).unwrap().is_some()),
                "{path}"
            );
            assert!(machine.fsck().is_clean(), "{path}: {:?}", machine.fsck());
        }
    }
}

#[test]
fn a_slot_that_a_mirror_has_fetched_again_goes_to_its_bucket_at_once() {
    let (history, role) = (History::of(40, 300), Role::Mirror);
    let grown = role.grown(&history);
    let machine = copy(&grown, tight(&grown));
    role.thin(&machine);
    HARMS[0](&machine.disk, &machine.files_in("archive/log/")[0]);
    let store = Machine { settings: grown.settings, ..machine };
    let (machine, store) = (&store, store.open());
    steps(&store, STEPS_TO_SCRUB);
    let lost = store.log().first_damaged().unwrap();
    store.log().repair(&history.entries(lost.start.0..lost.end.0)).unwrap();
    steps(&store, STEPS_TO_COPY);
    assert_bucket_has_all(machine, &history);
}

#[test]
fn a_shard_finds_harm_to_its_archive_though_nobody_reads_it() {
    let history = History::of(40, 300);
    let grown = Role::Shard.grown(&history);
    let is_clean = |machine: &Machine| {
        let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
        let found = fsck_shard(disk, archive, (machine.settings.into(), false), |_, _| ()).unwrap();
        found.damaged_slots.is_empty() && found.damaged_files.is_empty()
    };
    for (is_on_disk, settings) in [(true, grown.settings), (false, tight(&grown))] {
        for harm in HARMS {
            let machine = copy(&grown, settings);
            let store = open_shard(&machine);
            shards::tidy(&store).unwrap();
            assert!(is_clean(&machine) && store.needs_archive(Slot(0)) != is_on_disk);
            harm(&machine.disk, &machine.files_in("archive/log/")[0]);
            assert!(!is_clean(&machine));
            (0..STEPS_TO_SCRUB).for_each(|_| store.scrub(&mut AnyTime));
            // Its coordinator has it fetch what it no longer lists.
            let mut lost = history.entries(0..80);
            lost.retain(|it| store.leaf(it.leaf.slot).unwrap().is_none());
            assert!(store.losses() > 0 && lost.is_empty() == is_on_disk);
            store.put(0, &lost).unwrap();
            (0..STEPS_TO_COPY).for_each(|_| shards::tidy(&store).unwrap());
            assert_bucket_has_all(&machine, &history);
            assert!(is_clean(&machine));
        }
    }
}

#[test]
fn a_shards_scrub_goes_on_where_it_was_before_a_start() {
    let machine = Role::Shard.machine();
    let machine =
        Machine { settings: Settings { log_budget: Some(1), ..machine.settings }, ..machine };
    let store = open_shard(&machine);
    for entry in shards::entries_at(0..1500) {
        store.put(0, &[entry]).unwrap();
        shards::tidy(&store).unwrap();
    }
    drop(store);
    HARMS[0](&machine.disk, &machine.files_in("archive/log/")[0]);
    // Each run reads 1,200 of the 1,500 packs.
    let losses = [(); 2].map(|()| {
        let store = open_shard(&machine);
        (0..600).for_each(|_| store.scrub(&mut AnyTime));
        store.losses()
    });
    assert_eq!(losses, [0, 1]);
}
