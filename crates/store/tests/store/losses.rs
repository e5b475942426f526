//! Every kind of loss, by every way of finding it: it is listed, stays listed, and is restored.

use tidelog_core::{BlockNumber, Slot};
use tidelog_store::{Disk, Maintenance, Settings, Store, rebuild};

use crate::{
    history::{Dispersed, History, decide, record, settings, vote},
    machine::{Machine, fetch_shares, produce, tidy},
};

/// A validator has voted for this many batches, and retrieved the first of them. So the oldest are
/// thinned, and the chunks of the oldest that it has not retrieved are spilled.
const VOTED: u64 = 60;
const RETRIEVED: u64 = 20;
const THINNED: u64 = 1;
const SPILLED: u64 = 25;
/// More steps of maintenance than the scrub rests between two passes.
const A_MINUTE_AND_MORE: usize = 620;

struct Scene {
    machine: Machine,
    history: History,
}

type Harm = fn(&Scene);
/// It gets the store as it was opened before the harm, and may fail at any write.
type Finder = fn(&Scene, &Store);

impl Scene {
    fn new() -> Self {
        let budgets = Settings { chunk_budget: 20_000, log_budget: Some(8000), ..settings() };
        let machine = Machine::new(Settings { segment_bytes: 1500, ..budgets });
        let (store, mut history) = (machine.open(), History::new());
        for slot in 0..VOTED {
            let batch = [history.disperse(0, 400)];
            store.commit(&vote(&batch)).unwrap();
            store.commit(&decide(&history.order(&batch))).unwrap();
            store.log().append(&history.entries(0..RETRIEVED.min(slot + 1))).unwrap();
            tidy(&store).unwrap();
        }
        Self { machine, history }
    }

    fn copy(&self) -> Self {
        Self { machine: self.machine.snapshot(), history: self.history.clone() }
    }

    fn batch(&self, slot: u64) -> &Dispersed {
        &self.history.slots[slot as usize]
    }

    fn remove(&self, prefix: &str) {
        let files = self.machine.files_in(prefix);
        assert!(!files.is_empty(), "nothing to remove at {prefix}");
        files.iter().for_each(|path| self.machine.disk.remove(path).unwrap());
    }

    /// Cuts off half of the newest segment in `folder` that is not empty.
    fn shorten(&self, folder: &str) {
        let mut files = self.machine.disk.files().into_iter();
        let is_segment = |path: &str| path.starts_with(&format!("{folder}/0"));
        let (path, size) = files.rfind(|(path, size)| is_segment(path) && *size > 40).unwrap();
        self.machine.disk.truncate(&path, size / 2).unwrap();
    }

    /// Plays ordering and the peers, and checks that nothing is owed afterwards.
    fn restore(&self, store: &Store) {
        let mut commit = decide(self.history.blocks.last().unwrap());
        let chunk_losses = store.chunk_losses();
        commit.take_over_chunk_losses(chunk_losses);
        store.commit(&commit).unwrap();
        while let Some(gap) = store.blocks().first_gap() {
            let blocks = &self.history.blocks[gap.start.0 as usize..gap.end.0 as usize];
            store.blocks().backfill(blocks).unwrap();
        }
        while let Some(run) = store.log().first_damaged() {
            store.log().repair(&self.history.entries(run.start.0..run.end.0)).unwrap();
        }
        store.restore_to(Slot(if chunk_losses > 0 { VOTED } else { 0 }));
        fetch_shares(store, &self.history);
        assert_eq!(store.health().lost_slots(store.log().len()), 0, "{:?}", store.health());
    }
}

fn owes(store: &Store) -> bool {
    store.chunk_losses() > 0 || store.health().lost_slots(store.log().len()) > 0
}

fn start(scene: &Scene, _: &Store) {
    drop(scene.machine.try_open());
}

fn fsck(Scene { machine, .. }: &Scene, _: &Store) {
    let (disk, archive) = (machine.disk.clone(), machine.archive.clone());
    drop(tidelog_store::fsck(disk, archive, machine.settings, |_, _| ()));
}

fn fsck_with_rebuild(scene @ Scene { machine, .. }: &Scene, store: &Store) {
    if rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).is_ok() {
        fsck(scene, store);
    }
}

/// Peers ask for every chunk and block, and a client reads every slot that is on the disk.
fn read(scene: &Scene, store: &Store) {
    for slot in 0..VOTED {
        drop(store.blocks().get(BlockNumber(slot + 1)));
        drop(store.chunk(&scene.batch(slot).header, Slot(slot)));
        if Slot(slot) >= store.log().thinned_below() {
            drop(store.log().read(Slot(slot)));
        }
    }
}

fn scrub(_: &Scene, store: &Store) {
    (0..A_MINUTE_AND_MORE).for_each(|_| drop(store.maintain(Maintenance::Archive)));
}

/// Votes for enough to push every chunk out of the chunk store, or round it.
fn evict(scene: &Scene, store: &Store) {
    let mut history = scene.history.clone();
    for _ in 0..8 {
        drop(store.commit(&vote(&[history.disperse(1, 4000)])));
        while store.maintain(Maintenance::Chunks).unwrap_or(false) {}
    }
}

/// Thins all that the log has, while the scrub rests.
fn thin(scene: &Scene, store: &Store) {
    drop(store.log().append(&scene.history.entries(0..RETRIEVED + 12)));
    while store.maintain(Maintenance::Archive).unwrap_or(false) {}
}

/// A write to each store fails, so that it is opened again while the validator runs.
fn fail_writes(scene: &Scene, store: &Store) {
    scene.machine.disk.set_full(true);
    store.log().append(&[scene.history.entry(RETRIEVED)]).unwrap_err();
    store.commit(&record("vote", "yes")).unwrap_err();
    scene.machine.disk.set_full(false);
    drop(store.log().append(&[]));
    drop(store.reopen());
}

/// Each finder lists the loss durably. If the power fails at any of its writes instead, the loss is
/// either listed or still there to be found, and in the end everything is back.
fn check(harm: Harm, finders: &[Finder]) {
    let sound = Scene::new();
    for (which, finder) in finders.iter().enumerate() {
        let harmed = || {
            let scene = sound.copy();
            let store = scene.machine.open();
            // The first pass of the scrub is over before the harm.
            (0..5).for_each(|_| drop(store.maintain(Maintenance::Archive)));
            assert!(!owes(&store));
            harm(&scene);
            (scene, store)
        };
        let (scene, store) = harmed();
        let before = scene.machine.disk.changes();
        finder(&scene, &store);
        let writes = scene.machine.disk.changes() - before;
        scene.machine.disk.power_cut();
        assert!(owes(&scene.machine.open()), "finder {which} has listed nothing");

        for cut in 0..=writes {
            let (scene, store) = harmed();
            scene.machine.disk.cut_power_after(cut);
            finder(&scene, &store);
            scene.machine.disk.power_cut();
            let store = scene.machine.open();
            (0..5).for_each(|_| drop(store.maintain(Maintenance::Archive)));
            scene.restore(&store);
            for slot in 0..VOTED {
                let is_back = store.blocks().containing(Slot(slot)).unwrap().is_some()
                    && produce(&store, scene.batch(slot), slot).is_some();
                assert!(is_back, "slot {slot} is lost, by finder {which} cut at write {cut}");
            }
        }
    }
}

/// A running store may have cached what the harm took, and would then not miss it.
fn read_after_a_start(scene: &Scene, _: &Store) {
    if let Ok((store, _)) = scene.machine.try_open() {
        read(scene, &store);
    }
}

#[test]
fn a_damaged_chunk() {
    check(
        |scene| scene.machine.corrupt("chunks/0", &scene.batch(VOTED - 3).chunk.data),
        &[start, read, evict, scrub, fsck, fsck_with_rebuild],
    );
}

#[test]
fn the_end_of_the_chunk_store() {
    check(|scene| scene.shorten("chunks"), &[start, read, fail_writes, scrub, fsck_with_rebuild]);
}

#[test]
fn the_whole_chunk_store() {
    check(|scene| scene.remove("chunks/"), &[start, read, evict, fail_writes, fsck_with_rebuild]);
}

#[test]
fn the_oldest_chunks_with_the_manifest_that_names_them() {
    let harm = |scene: &Scene| {
        scene.remove("chunks/manifest");
        scene.remove(&scene.machine.files_in("chunks/0")[0]);
    };
    check(harm, &[start, fail_writes, fsck_with_rebuild]);
}

#[test]
fn a_damaged_spilled_chunk() {
    check(
        |scene| scene.machine.corrupt("archive/spilled", &scene.batch(SPILLED).chunk.data),
        &[read_after_a_start, scrub, fsck],
    );
}

#[test]
fn spilled_objects_that_are_gone() {
    check(|scene| scene.remove("archive/spilled/"), &[read_after_a_start, scrub, fsck]);
}

#[test]
fn spilled_objects_that_are_gone_with_their_catalogue() {
    check(
        |scene| ["archive/spilled/", "spilled/0"].iter().for_each(|it| scene.remove(it)),
        &[read_after_a_start, fsck],
    );
    check(
        |scene| ["archive/spilled/", "spilled/"].iter().for_each(|it| scene.remove(it)),
        &[start, fsck_with_rebuild],
    );
}

#[test]
fn a_damaged_slot() {
    check(
        |scene| scene.machine.corrupt("log/0", &scene.batch(RETRIEVED - 4).bytes),
        &[read, thin, scrub, fsck, fsck_with_rebuild],
    );
}

#[test]
fn a_damaged_thinned_slot() {
    check(
        |scene| scene.machine.corrupt("archive/log", &scene.batch(THINNED).chunk.data),
        &[read_after_a_start, scrub, fsck],
    );
}

#[test]
fn thinned_objects_that_are_gone() {
    check(|scene| scene.remove("archive/log/"), &[read_after_a_start, scrub, fsck]);
}

#[test]
fn the_end_of_the_log() {
    check(|scene| scene.shorten("log"), &[start, read, fail_writes, scrub, fsck]);
}

#[test]
fn the_whole_log() {
    check(|scene| scene.remove("log/"), &[start, read, fail_writes, fsck]);
}

#[test]
fn a_segment_of_old_blocks() {
    check(|scene| scene.remove("blocks/0000000001"), &[read_after_a_start, scrub, fsck]);
}

#[test]
fn the_list_of_losses_itself() {
    check(|scene| scene.remove("losses/"), &[start, fsck_with_rebuild]);
}

#[test]
fn a_log_that_is_cut_back_while_it_runs_is_owed_at_once_and_to_its_last_slot() {
    let scene = Scene::new();
    let store = scene.machine.open();
    // No commit follows this, so the journal does not know of it.
    store.log().append(&scene.history.entries(0..RETRIEVED + 1)).unwrap();
    scene.machine.disk.set_full(true);
    store.log().append(&scene.history.entries(0..RETRIEVED + 2)).unwrap_err();
    scene.machine.disk.set_full(false);
    scene.remove("log/");
    store.log().append(&[]).unwrap();
    assert_eq!((store.log().len(), store.health().lost_up_to), (Slot(0), Slot(RETRIEVED + 1)));
    assert_eq!(store.health().lost_slots(Slot(0)), RETRIEVED + 1);
}

#[test]
fn a_log_that_loses_slots_which_no_commit_knew_of_still_owes_them() {
    let sound = Scene::new();
    // Either the whole folder is put back as it was while the store runs, or the last slot is cut off
    // along with its row and its hash while it is stopped.
    for is_running in [true, false] {
        let scene = sound.copy();
        let (store, disk) = (scene.machine.open(), &scene.machine.disk);
        store.log().append(&scene.history.entries(0..RETRIEVED + 1)).unwrap();
        for path in ["log/index", "log/tree"] {
            disk.truncate(path, sound.machine.disk.size(path).unwrap()).unwrap();
        }
        if is_running {
            disk.set_full(true);
            store.log().append(&scene.history.entries(0..RETRIEVED + 2)).unwrap_err();
            disk.set_full(false);
            scene.remove("log/");
            for path in sound.machine.files_in("log/") {
                disk.write(&path, 0, &sound.machine.disk.read(&path, 0, usize::MAX).unwrap())
                    .unwrap();
            }
            store.log().append(&[]).unwrap();
        } else {
            scene.shorten("log");
            drop(scene.machine.open());
        }
        let store = scene.machine.open();
        assert_eq!(store.log().len(), Slot(RETRIEVED));
        assert!(store.health().lost_up_to > Slot(RETRIEVED), "running: {is_running}");
    }
}

#[test]
fn one_loss_has_the_scrub_look_for_more_at_once() {
    let scene = Scene::new();
    let store = scene.machine.open();
    let a_few_steps = || (0..5).for_each(|_| drop(store.maintain(Maintenance::Archive)));
    a_few_steps();
    scene.remove("archive/spilled/");
    scene.machine.corrupt("log/0", &scene.batch(RETRIEVED - 1).bytes);
    a_few_steps();
    assert!(!owes(&store), "the scrub is resting");
    store.log().read(Slot(RETRIEVED - 1)).unwrap();
    a_few_steps();
    assert!(store.health().lost_shares > SPILLED - RETRIEVED);
}

#[test]
fn only_a_commit_that_knows_of_a_loss_takes_it_over() {
    let scene = Scene::new();
    let store = scene.machine.open();
    for slot in [VOTED - 1, VOTED - 2] {
        scene.machine.corrupt("chunks/0", &scene.batch(slot).chunk.data);
        assert_eq!(store.chunk(&scene.batch(slot).header, Slot(slot)).unwrap(), None);
    }
    evict(&scene, &store);
    assert_eq!(store.chunk_losses(), 2);
    for (known, is_still_listed) in [(0, true), (1, true), (2, false)] {
        let mut commit = record("restore", "everything");
        commit.take_over_chunk_losses(known);
        store.commit(&commit).unwrap();
        assert_eq!(scene.machine.snapshot().open().chunk_losses() > 0, is_still_listed);
    }
}

#[test]
fn a_loss_that_is_found_on_a_full_disk_shows_at_once_and_is_saved_when_there_is_room() {
    let scene = Scene::new();
    scene.remove("archive/spilled/");
    let store = scene.machine.open();
    scene.machine.disk.set_full(true);
    read(&scene, &store);
    assert!(owes(&store));
    scene.machine.disk.set_full(false);
    store.maintain(Maintenance::Chunks).unwrap();
    scene.machine.disk.power_cut();
    assert_eq!(scene.machine.open().health().lost_shares, store.health().lost_shares);
}

#[test]
fn a_chunk_that_it_never_had_or_that_it_has_retrieved_is_no_loss() {
    let scene = Scene::new();
    let store = scene.machine.open();
    assert_eq!(store.chunk(&scene.batch(0).header, Slot(VOTED + 5)).unwrap(), None);
    scene.machine.archive.set_down(true);
    scrub(&scene, &store);
    scene.machine.archive.set_down(false);
    assert!(!owes(&store));

    scene.remove("archive/spilled/");
    scrub(&scene, &store);
    let lost = store.health().lost_shares;
    store.log().append(&scene.history.entries(0..SPILLED)).unwrap();
    tidy(&store).unwrap();
    assert_eq!(store.health().lost_shares, lost - (SPILLED - RETRIEVED));
}
