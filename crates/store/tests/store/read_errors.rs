//! Reads that fail, though no byte is harmed. Afterwards everything must still be there.

use std::sync::Arc;

use tidelog_core::{BlockNumber, FullBlock, Slot};
use tidelog_store::{Accused, Held, ReadFault, Result, Store};

use crate::{
    faults::{aged, finish, resume},
    history::{History, settings},
    machine::{Machine, archive_step, tidy},
    workload::Workload,
};

/// One read fails, or else all from that one on.
const OUTAGES: [u64; 2] = [1, u64::MAX];

fn fail_after(machine: &Machine, good: u64, bad: u64) {
    machine.disk.fail_reads(Some(ReadFault::Passing { prefix: String::new(), good, bad }));
}

/// How many reads `work` makes.
fn reads_of(machine: &Machine, work: impl FnOnce()) -> u64 {
    let before = machine.disk.reads();
    work();
    machine.disk.reads() - before
}

/// Asserts that `store`, which met the fault and was not opened again, has given nothing up.
fn assert_unharmed(workload: &Workload, machine: &Machine, store: &Store, done: usize) {
    // This ends the archive's alarm, until which it is not asked.
    tidy(store).unwrap();
    workload.assert_kept(store, done);
    assert_eq!(store.health().damaged_files, [""; 0]);
    assert_eq!((store.blocks().first_gap(), store.log().first_damaged()), (None, None));
    assert_eq!(machine.files_in("set-aside"), [""; 0]);
}

#[test]
fn a_start_at_which_any_read_fails_is_refused_and_loses_nothing() {
    let workload = Workload::new();
    for done in [workload.len() / 2, workload.len()] {
        let used = Machine::new(Workload::settings());
        workload.run_until(&used.open(), done);
        let counted = used.snapshot();
        for good in 0..reads_of(&counted, || drop(counted.open())) {
            for bad in OUTAGES {
                let machine = used.snapshot();
                fail_after(&machine, good, bad);
                let error = machine.try_open().err().expect("a failed read went unnoticed");
                assert!(error.to_string().starts_with("cannot "), "{error}");

                machine.disk.fail_reads(None);
                let (store, found) = machine.try_open().unwrap();
                assert_eq!(found, workload.records(done));
                assert_unharmed(&workload, &machine, &store, done);
                assert!(machine.fsck().is_clean());
            }
        }
    }
}

#[test]
fn a_failed_read_in_any_commit_or_chore_loses_nothing() {
    let (workload, counted) = (Workload::new(), Machine::new(Workload::settings()));
    let store = counted.open();
    for good in 0..reads_of(&counted, || _ = workload.run(&store, 0)) {
        for bad in OUTAGES {
            let machine = Machine::seeded(Workload::settings(), good);
            let store = machine.open();
            fail_after(&machine, good, bad);
            let done = workload.run(&store, 0);

            machine.disk.fail_reads(None);
            store.reopen().unwrap();
            assert_unharmed(&workload, &machine, &store, done);
            finish(&workload, &machine, resume(&workload, &machine, done), done);
            assert!(machine.fsck().is_clean(), "after read {good}: {:?}", machine.fsck());
        }
    }
}

/// Asks for all that a validator serves. Each answer comes as text, so that they can be compared.
fn ask_everything(workload: &Workload, store: &Store) -> Vec<Result<String>> {
    fn text<T: std::fmt::Debug>(answer: Result<T>) -> Result<String> {
        answer.map(|answer| format!("{answer:?}"))
    }
    let (blocks, log) = (store.blocks(), store.log());
    // The archive's failure passes for a thinned slot by design, so only the leaves are compared.
    let leaf_of = |held| match held {
        Some(Held::Whole(entry)) => Some(Ok(entry.leaf)),
        Some(Held::Thinned(leaf)) => Some(Ok(leaf)),
        other => other.map(Err),
    };
    let slots = (0..).map(Slot).zip(&workload.history.slots).step_by(3);
    let answers = slots.flat_map(|(slot, batch)| {
        [
            text(blocks.containing(slot)),
            text(store.chunk(&batch.header, slot)),
            text(store.own_batch(&batch.header.root)),
            text(log.read(slot).map(leaf_of)),
            text(log.leaf(slot)),
            text(log.path(slot, log.len())),
        ]
    });
    answers.chain([text(store.evidence(Accused::founder(1)))]).collect()
}

#[test]
fn a_failed_read_while_serving_is_an_error_and_never_a_wrong_answer() {
    let workload = Workload::new();
    let aged = aged(&workload);
    aged.open().keep_evidence(Accused::founder(1), b"two headers").unwrap();
    let (store, mut expected) = (aged.open(), Vec::new());
    for good in 0..reads_of(&aged, || expected = ask_everything(&workload, &store)) {
        for bad in OUTAGES {
            let machine = aged.snapshot();
            let store = machine.open();
            fail_after(&machine, good, bad);
            for (answer, expected) in ask_everything(&workload, &store).iter().zip(&expected) {
                assert!(answer.is_err() || answer.as_ref().ok() == expected.as_ref().ok());
            }
            store.keep_evidence(Accused::founder(1), b"and two more").unwrap();

            machine.disk.fail_reads(None);
            assert_unharmed(&workload, &machine, &store, workload.len());
            assert_eq!(store.evidence(Accused::founder(1)).unwrap().unwrap(), "two headers");
        }
    }
}

#[test]
fn the_alarm_names_the_file_and_ends_by_itself() {
    let workload = Workload::new();
    let machine = aged(&workload);
    let store = machine.open();
    machine.disk.fail_reads(Some(ReadFault::NoDescriptors));
    assert!(store.log().leaf(Slot(0)).is_err());
    assert!(store.health().read_alarm.unwrap().starts_with("cannot read log/index: Too many open"));

    machine.disk.fail_reads(None);
    archive_step(&store).unwrap();
    assert_eq!(store.health().read_alarm, None);
}

#[test]
fn a_bad_sector_gets_a_second_copy_except_where_that_would_cost_a_proof() {
    let (machine, history) = (Machine::new(settings()), History::of(60, 50));
    let prove =
        |bare| Arc::new(FullBlock { decision: "a finish".into(), ..FullBlock::clone(bare) });
    let proven: Vec<_> = history.blocks.iter().map(|bare| prove(bare)).collect();
    let store = machine.open();
    store.blocks().backfill(&proven[1..]).unwrap();
    let before = machine.disk.files();

    for (number, path) in
        [(1, "blocks/0000000000"), (60, &*machine.files_in("blocks/0").pop().unwrap())]
    {
        let machine = machine.snapshot();
        let store = machine.open();
        // Opening has cached the newest block, and these push it out again.
        (10..50).for_each(|other| drop(store.blocks().get(BlockNumber(other))));
        machine.disk.fail_reads(Some(ReadFault::BadSector(path.into(), 0..before[path])));
        let (bare, block) = (&history.blocks[number], BlockNumber(number as u64));
        assert!(store.blocks().get(block).is_err());
        let is_wanted = store.blocks().first_gap() == Some(block..block.next());
        assert_eq!(is_wanted, number == 1);

        store.blocks().backfill(std::slice::from_ref(bare)).unwrap();
        assert_eq!(store.blocks().first_gap(), None);
        machine.disk.fail_reads(None);
        let expected = if is_wanted { bare } else { &proven[number] };
        assert_eq!(store.blocks().get(block).unwrap().as_ref(), Some(expected));
        assert_eq!(machine.disk.files()[path], before[path], "the old bytes stay");
    }
}

#[test]
fn a_block_that_could_not_be_read_once_does_not_hide_a_real_gap_for_good() {
    let (machine, history) = (Machine::new(settings()), History::of(60, 50));
    machine
        .open()
        .blocks()
        .backfill(&[&history.blocks[1..30], &history.blocks[31..]].concat())
        .unwrap();
    let store = machine.open();
    // It is in the cache when the pass after a start fails to read it.
    store.blocks().get(BlockNumber(1)).unwrap();
    machine.disk.fail_reads(Some(ReadFault::BadSector("blocks/0000000000".into(), 40..41)));
    archive_step(&store).unwrap();
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(1)..BlockNumber(2)));

    machine.disk.fail_reads(None);
    store.blocks().backfill(&history.blocks[1..2]).unwrap();
    assert_eq!(store.blocks().first_gap(), Some(BlockNumber(30)..BlockNumber(31)));
}
