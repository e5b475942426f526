//! Whatever an archive loses is found by reading, shown until it is back, and put again (rule S9).

use tidelog_core::{NodeId, Peer, Recoding, Slot};
use tidelog_store::{
    AnyTime, ArchiveCopy, Disk, Gap, GapCounts, Held, LogEntry, Maintenance, MemoryDisk, Place,
    Settings, ShardStore, Store, fsck_shard, rebuild,
};

use crate::{
    copies::proven,
    history::{History, decide, settings, thresholds, vote},
    last_copies::{HARMS, objects},
    machine::{Machine, give_shares, produce},
};

/// More steps than lie between two copies.
const STEPS_TO_COPY: usize = 60;
/// More steps than it takes to read any archive here, twice.
const MOST_STEPS: usize = 3000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Validator,
    Voter,
    Mirror,
}

fn with_bucket(disk: MemoryDisk, settings: Settings) -> Machine {
    let machine = Machine::with(disk, settings);
    machine.archive.set_remote();
    machine
}

fn copy(machine: &Machine) -> Machine {
    with_bucket(machine.disk.snapshot(), machine.settings)
}

fn mirror(log_budget: Option<u64>) -> Machine {
    let (me, node) = (Peer::Mirror(NodeId(9)), NodeId(9));
    with_bucket(MemoryDisk::new(0), Settings { me, node, log_budget, ..settings() })
}

fn steps(store: &Store, count: usize) {
    let step =
        || Maintenance::ALL.iter().fold(false, |more, it| store.maintain(*it).unwrap() | more);
    (0..count).for_each(|_| while step() {});
}

fn gaps(store: &Store) -> GapCounts {
    store.health().gaps
}

/// Does for a mirror what its prover would.
pub fn prove_gaps(store: &Store, history: &History) {
    let Some(proofs) = store.proofs() else { return };
    for gap in [Gap::Acks, Gap::Attestations] {
        let mut from = Slot(0);
        while let Some(slots) = proofs.next_gap(gap, from).unwrap() {
            if !slots.is_empty() {
                let numbers = slots.start.0 as usize / 2 + 1..slots.end.0.div_ceil(2) as usize + 1;
                proofs.put(proven(history, numbers), true).unwrap();
            }
            from = slots.end;
        }
    }
}

/// Gives the store what it asks its peers for.
fn play_peers(store: &Store, history: &History) {
    if let Some(gap) = store.blocks().first_gap() {
        store.blocks().backfill(&history.blocks[gap.start.0 as usize..gap.end.0 as usize]).unwrap();
    }
    if let Some(run) = store.log().first_damaged() {
        store.log().repair(&history.entries(run.start.0..run.end.0)).unwrap();
    }
    give_shares(store, history);
    prove_gaps(store, history);
}

fn offline(machine: &Machine, slots: u64) -> Vec<Option<LogEntry>> {
    let copy = ArchiveCopy::new(vec![Place::Bucket(machine.archive.clone())]);
    let is_enough = |it: &LogEntry| it.leaf.contents.is_some() || !it.chunks.is_empty();
    let entry = |slot| copy.entry(Slot(slot), |it| Some(it).filter(is_enough)).unwrap();
    (0..slots).map(entry).collect()
}

fn assert_reads_offline(machine: &Machine, entries: &[LogEntry], what: &str) {
    let read = offline(machine, entries.len() as u64);
    assert!(read.iter().map(Option::as_ref).eq(entries.iter().map(Some)), "{what}");
}

impl Role {
    /// A machine whose budgets have pushed most of `history` out to its bucket.
    fn aged(self, history: &History, segment_bytes: u32) -> Machine {
        let budget = 40 * u64::from(segment_bytes);
        let (chunk_budget, log_budget) = (budget, Some(budget));
        let tight =
            |it| Settings { segment_bytes, chunk_budget, log_budget, block_budget: budget, ..it };
        let machine = match self {
            Self::Mirror => with_bucket(MemoryDisk::new(0), tight(mirror(None).settings)),
            _ => copy(&Machine::new(tight(settings()))),
        };
        let (store, at_once) = (self.open(&machine), history.blocks.len() / 30);
        for blocks in history.blocks[1..].chunks(at_once) {
            let slots = blocks[0].block.first_slot.0..blocks[blocks.len() - 1].block.end_slot().0;
            if self == Self::Voter {
                store
                    .commit(&vote(&history.slots[slots.start as usize..slots.end as usize]))
                    .unwrap();
            }
            store.blocks().backfill(blocks).unwrap();
            store.commit(&decide(&blocks[blocks.len() - 1])).unwrap();
            if self != Self::Voter {
                store.log().append(&history.entries(slots.clone())).unwrap();
            }
            if let Some(proofs) = store.proofs() {
                proofs.note_unproven(Slot(slots.start)..Slot(slots.end));
            }
            prove_gaps(&store, history);
            steps(&store, 2);
        }
        steps(&store, STEPS_TO_COPY);
        machine
    }

    fn open(self, machine: &Machine) -> Store {
        let store = machine.open();
        store.set_vote_only(self == Self::Voter);
        if self == Self::Mirror {
            store.log().set_has_shards(false);
        }
        store
    }

    fn assert_serves_all(self, machine: &Machine, history: &History, what: &str) {
        let (store, end) = (self.open(machine), history.slots.len() as u64);
        for (slot, batch) in (0..).zip(&history.slots) {
            assert!(store.blocks().containing(Slot(slot)).unwrap().is_some(), "{what}");
            let has_share = || produce(&store, batch, slot).as_ref() == Some(&batch.chunk);
            assert!(self == Self::Mirror || has_share(), "{what}: slot {slot}");
        }
        if self == Self::Mirror {
            assert_reads_offline(machine, &history.entries(0..end), what);
            let copy = ArchiveCopy::new(vec![Place::Bucket(machine.archive.clone())]);
            let is_proven = |slot| copy.block_of(Slot(slot), |_, _| true).unwrap().is_some();
            assert!((0..end).all(is_proven), "{what}");
        }
    }

    /// Harms some objects of each of these `kinds` in each way, with and without a rebuild.
    fn assert_repairs(self, history: &History, segment_bytes: u32, kinds: &[&str]) {
        let aged = self.aged(history, segment_bytes);
        assert!(aged.fsck().is_clean(), "{:?}", aged.fsck());
        for kind in kinds {
            let prefix = format!("archive/{kind}");
            let paths =
                Vec::from_iter(objects(&aged).into_iter().filter(|it| it.starts_with(&prefix)));
            assert!(!paths.is_empty(), "no {kind}");
            for (number, path) in paths.iter().enumerate() {
                for (which, harm) in HARMS.into_iter().enumerate() {
                    let (machine, what) =
                        (copy(&aged), format!("{self:?}, harm {which} to {path}"));
                    harm(&machine.disk, path);
                    assert!(!machine.fsck().is_clean(), "{what}");
                    if (number + which) % 2 == 0 {
                        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings)
                            .unwrap();
                    }
                    self.run_until_sound(&machine, history, &what);
                    assert!(machine.fsck().is_clean(), "{what}: {:?}", machine.fsck());
                    self.assert_serves_all(&machine, history, &what);
                }
            }
        }
    }

    /// Runs the machine beside its peers until it has had time to read all, and shows nothing wrong.
    fn run_until_sound(self, machine: &Machine, history: &History, what: &str) {
        let (store, reading) = (self.open(machine), history.slots.len() / 20);
        let is_sound = (0..MOST_STEPS).any(|step| {
            play_peers(&store, history);
            steps(&store, 1);
            let health = store.health();
            step > reading
                && !health.is_searching
                && !health.is_in_first_pass
                && health.lost_slots(store.log().len()) == 0
                && health.gaps == GapCounts::default()
        });
        assert!(is_sound, "{what}: {:?}", store.health());
    }
}

#[test]
fn any_harm_to_a_validators_archive_fails_fsck_until_the_node_has_repaired_it() {
    let kinds = ["log", "blocks", "catalogue", "owner"];
    Role::Validator.assert_repairs(&History::of(600, 100), 4000, &kinds);
}

#[test]
fn any_harm_to_a_voters_archive_fails_fsck_until_the_node_has_repaired_it() {
    let kinds = ["spilled", "blocks", "catalogue", "owner"];
    Role::Voter.assert_repairs(&History::of(600, 100), 4000, &kinds);
}

#[test]
fn any_harm_to_a_mirrors_bucket_fails_fsck_until_the_node_has_repaired_it() {
    let kinds = ["log", "blocks", "proofs", "catalogue", "owner"];
    Role::Mirror.assert_repairs(&History::of(600, 100), 4000, &kinds);
}

#[test]
fn any_harm_to_an_archived_index_fails_fsck_until_the_node_has_repaired_it() {
    Role::Validator.assert_repairs(&History::of(9000, 8), 20_000, &["index"]);
}

#[test]
fn a_mirror_whose_bucket_is_emptied_or_loses_a_section_fills_it_and_passes_fsck() {
    let history = History::of(5600, 8);
    let aged = Role::Mirror.aged(&history, 20_000);
    assert!(!aged.files_in("archive/index/").is_empty());
    for lost in ["archive/", "archive/index/", "archive/proofs/"] {
        let machine = copy(&aged);
        machine.files_in(lost).iter().for_each(|path| machine.disk.remove(path).unwrap());
        assert!(!machine.fsck().is_clean(), "{lost}");
        Role::Mirror.run_until_sound(&machine, &history, lost);
        assert!(machine.fsck().is_clean(), "{lost}: {:?}", machine.fsck());
        Role::Mirror.assert_serves_all(&machine, &history, lost);
    }
}

#[test]
fn a_rebuild_alone_makes_up_for_any_archived_piece_of_an_index_and_for_the_trees_files() {
    let aged = Role::Validator.aged(&History::of(9000, 8), 20_000);
    let mut losses = Vec::from_iter(aged.files_in("archive/index/").into_iter().map(|it| vec![it]));
    losses.push(aged.files_in("log/tree"));
    for paths in losses {
        let machine = copy(&aged);
        paths.iter().for_each(|path| machine.disk.remove(path).unwrap());
        assert!(!machine.fsck().is_clean(), "{paths:?}");
        rebuild(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap();
        assert!(machine.fsck().is_clean(), "{paths:?}: {:?}", machine.fsck());
    }
}

#[test]
fn a_lost_piece_of_an_index_is_missed_by_a_listing_while_the_scrub_rests() {
    let machine = Role::Validator.aged(&History::of(9000, 8), 20_000);
    let store = machine.open();
    steps(&store, 450);
    let piece =
        machine.files_in("archive/index/").into_iter().find(|it| it.contains("01-")).unwrap();
    machine.disk.remove(&piece).unwrap();
    steps(&store, 120);
    drop(store);
    assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
}

#[test]
fn a_gap_is_shown_and_fails_fsck_across_restarts_until_the_bucket_takes_puts_again() {
    let (machine, history) = (mirror(None), History::of(40, 300));
    let store = Role::Mirror.open(&machine);
    store.log().append(&history.entries(0..40)).unwrap();
    steps(&store, STEPS_TO_COPY);
    machine.archive.set_full(true);
    store.log().append(&history.entries(40..80)).unwrap();
    steps(&store, STEPS_TO_COPY);
    drop(store);
    machine.disk.power_cut();
    let found = machine.fsck();
    assert!(found.uncopied_slots == [Slot(40)..Slot(80)] && !found.needs_search(), "{found:?}");

    let store = Role::Mirror.open(&machine);
    for _ in 0..3 * STEPS_TO_COPY {
        assert_eq!(gaps(&store).uncopied_slots, 40);
        steps(&store, 1);
    }
    machine.archive.set_full(false);
    steps(&store, STEPS_TO_COPY);
    assert_eq!((gaps(&store), store.health().archive_alarm), (GapCounts::default(), None));
    assert_reads_offline(&machine, &history.entries(0..80), "after the outage");
}

#[test]
fn slots_whose_upload_hangs_become_a_gap() {
    let (machine, history) = (mirror(None), History::of(20, 300));
    let store = machine.open();
    store.log().append(&history.entries(0..40)).unwrap();
    (0..300).for_each(|_| _ = store.maintain(Maintenance::StartFiles).unwrap());
    assert_eq!(gaps(&store).uncopied_slots, 40);
    steps(&store, STEPS_TO_COPY);
    assert_eq!(gaps(&store), GapCounts::default());
}

/// Each odd slot is mended.
fn with_mended_batches() -> History {
    let mut history = History::new();
    for _ in 0..40 {
        let batches = [history.disperse(0, 300), history.disperse_mended(1, 300)];
        history.order(&batches);
    }
    history
}

/// The entry of a mirror that has taken the validators' word for the verdict.
fn as_told(history: &History, slot: u64) -> LogEntry {
    let (entry, me) = (history.entry(slot), mirror(None).settings.me.chunk_under(thresholds()));
    let recoding = entry.recoding.map(|_| Recoding::of(thresholds(), &entry.bytes, me).into());
    LogEntry { recoding, ..entry }
}

fn with_chunks(history: &History, slot: u64) -> LogEntry {
    let chunks = if slot % 2 == 1 { history.share(slot) } else { Vec::new() };
    LogEntry { chunks, ..as_told(history, slot) }
}

fn has_chunks(machine: &Machine, history: &History, slot: u64) -> bool {
    let copy = ArchiveCopy::new(vec![Place::Bucket(machine.archive.clone())]);
    let is_it = |it| (it == with_chunks(history, slot)).then_some(());
    copy.entry(Slot(slot), is_it).unwrap().is_some()
}

#[test]
fn a_verdict_without_its_chunks_is_a_gap_that_stops_no_read_until_peers_give_them() {
    let history = with_mended_batches();
    let as_told = |slot| as_told(&history, slot);
    for log_budget in [None, Some(16_000)] {
        let machine = mirror(log_budget);
        let store = Role::Mirror.open(&machine);
        store.blocks().backfill(&history.blocks[1..]).unwrap();
        store.log().append(&Vec::from_iter((0..80).map(as_told))).unwrap();
        steps(&store, STEPS_TO_COPY);
        assert_eq!(gaps(&store).uncopied_slots, 40);
        assert_eq!(store.log().read(Slot(1)).unwrap(), Some(Held::Whole(as_told(1))));

        let (bytes, mut asked) = (machine.bytes_in("log/0"), 0);
        while let Some(run) = store.log().first_damaged() {
            store.log().repair(&[as_told(run.start.0)]).unwrap();
            asked += 1;
        }
        assert_eq!((asked, machine.bytes_in("log/0")), (40, bytes));
        assert!(!machine.fsck().is_clean());

        for _ in 0..4 {
            steps(&store, STEPS_TO_COPY);
            while let Some(run) = store.log().first_damaged() {
                store.log().repair(&[with_chunks(&history, run.start.0)]).unwrap();
            }
        }
        assert_eq!(gaps(&store), GapCounts::default(), "{log_budget:?}: {:?}", store.health());
        assert!((0..80).all(|slot| has_chunks(&machine, &history, slot)));
    }
}

#[test]
fn once_its_last_shard_has_left_a_mirror_shows_each_batch_as_a_gap_until_its_bucket_has_it() {
    let history = History::of(40, 300);
    for log_budget in [None, Some(16_000)] {
        let machine = mirror(log_budget);
        let store = machine.open();
        store.log().set_has_shards(true);
        store.blocks().backfill(&history.blocks[1..]).unwrap();
        let bare = |it| LogEntry { bytes: Default::default(), ..it };
        store.log().append(&Vec::from_iter(history.entries(0..80).into_iter().map(bare))).unwrap();
        steps(&store, STEPS_TO_COPY);
        assert_eq!(gaps(&store), GapCounts::default());
        drop(store);

        assert_eq!(gaps(&Role::Mirror.open(&machine)).uncopied_slots, 80);
        Role::Mirror.run_until_sound(&machine, &history, "without shards");
        assert_reads_offline(&machine, &history.entries(0..80), "without shards");
        assert!(machine.fsck().is_clean(), "{:?}", machine.fsck());
    }
}

#[test]
fn a_coordinator_has_only_the_leaf_of_an_invalid_batch_whose_chunks_a_shard_keeps() {
    let (machine, history) = (mirror(None), History::partly_unclean(3, 300));
    let store = machine.open();
    store.log().append(&history.entries(0..6)).unwrap();
    assert_eq!([4, 5].map(|it| store.log().has_only_leaf(Slot(it)).unwrap()), [false, true]);
}

fn open_shard(machine: &Machine) -> ShardStore {
    ShardStore::open(machine.disk.clone(), machine.archive.clone(), machine.settings).unwrap()
}

fn is_clean(shard: &Machine) -> bool {
    let (disk, archive) = (shard.disk.clone(), shard.archive.clone());
    let found = fsck_shard(disk, archive, (shard.settings.into(), false), |_, _| ()).unwrap();
    found.damaged_slots.is_empty() && found.damaged_files.is_empty()
}

fn run_shard(store: &ShardStore, steps: usize) {
    for _ in 0..steps {
        store.scrub(&mut AnyTime);
        store.note_overdue_copies().unwrap();
        store.maintain().and(store.survey()).unwrap();
    }
}

#[test]
fn a_shard_shows_a_gap_and_fails_fsck_until_its_bucket_has_the_slot_again() {
    let (aged, entries) = (mirror(None), History::of(40, 300).entries(0..80));
    let store = open_shard(&aged);
    store.put(0, &entries).unwrap();
    run_shard(&store, 2 * STEPS_TO_COPY);
    drop(store);
    for harm in HARMS {
        let machine = copy(&aged);
        harm(&machine.disk, &machine.files_in("archive/log/")[0]);
        machine.archive.set_full(true);
        run_shard(&open_shard(&machine), 2 * STEPS_TO_COPY);
        let store = open_shard(&machine);
        assert!(store.health().gaps.uncopied_slots > 0 && !is_clean(&machine));
        machine.archive.set_full(false);
        run_shard(&store, 2 * STEPS_TO_COPY);
        assert!(store.health().gaps == GapCounts::default() && is_clean(&machine));
        assert_reads_offline(&machine, &entries, "at a shard");
    }
}

#[test]
fn a_shard_has_a_verdict_without_its_chunks_dealt_again_and_shows_it_if_they_do_not_come() {
    let (machine, history) = (mirror(None), with_mended_batches());
    let store = open_shard(&machine);
    store.put(0, &Vec::from_iter((0..4).map(|slot| as_told(&history, slot)))).unwrap();
    run_shard(&store, STEPS_TO_COPY);
    assert_eq!(store.health().gaps.uncopied_slots, 2);
    drop(store);

    let store = open_shard(&machine);
    let lacking = || [0, 1, 2, 3].map(|slot| store.lacks_chunks_of(Slot(slot)));
    run_shard(&store, STEPS_TO_COPY);
    assert!(lacking() == [false, true, false, true] && store.losses() > 0);
    store.put(0, &[as_told(&history, 1), with_chunks(&history, 3)]).unwrap();
    run_shard(&store, 800);
    assert_eq!((lacking(), store.health().gaps.uncopied_slots), ([false, true, false, false], 1));
    assert!(has_chunks(&machine, &history, 3));
}

#[test]
fn a_shards_slot_is_a_gap_once_its_copy_is_overdue_and_a_repaired_one_at_once() {
    let (machine, entries) = (mirror(None), History::of(40, 300).entries(0..80));
    let store = open_shard(&machine);
    let wait = |steps| (0..steps).for_each(|_| store.note_overdue_copies().unwrap());
    let shown = || (store.health().gaps.uncopied_slots, is_clean(&machine));
    store.put(0, &entries[10..60]).unwrap();
    wait(150);
    assert_eq!(shown(), (0, true));
    wait(150);
    assert_eq!(shown(), (50, false));
    run_shard(&store, 2 * STEPS_TO_COPY);
    assert_eq!(shown(), (0, true));

    store.put(0, &[&entries[..10], &entries[60..]].concat()).unwrap();
    wait(1);
    assert_eq!(shown(), (10, false));
    run_shard(&store, 2 * STEPS_TO_COPY);
    assert_eq!(shown(), (0, true));
    assert_reads_offline(&machine, &entries, "after the repair");
}

#[test]
fn a_new_disk_shows_the_leaves_that_an_earlier_one_has_left_in_its_bucket_as_gaps() {
    let (machine, history) = (mirror(None), History::of(40, 300));
    let store = machine.open();
    let bare = |it| LogEntry { bytes: Default::default(), ..it };
    store.log().append(&Vec::from_iter(history.entries(0..80).into_iter().map(bare))).unwrap();
    steps(&store, STEPS_TO_COPY);
    drop(store);
    for path in machine.files_in("").iter().filter(|it| !it.starts_with("archive/")) {
        machine.disk.remove(path).unwrap();
    }
    let store = Role::Mirror.open(&machine);
    steps(&store, 1);
    assert_eq!(gaps(&store).uncopied_slots, 80);
    store.log().append(&history.entries(0..80)).unwrap();
    steps(&store, 2 * STEPS_TO_COPY);
    assert_eq!(gaps(&store), GapCounts::default());
    assert_reads_offline(&machine, &history.entries(0..80), "on a new disk");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_shards_fsck_fails_on_a_verdict_without_its_chunks() {
    let (machine, history) = (mirror(None), with_mended_batches());
    let store = open_shard(&machine);
    store.put(0, &[as_told(&history, 1)]).unwrap();
    run_shard(&store, STEPS_TO_COPY);
    assert!(!is_clean(&machine), "known issue: it passes");
}
