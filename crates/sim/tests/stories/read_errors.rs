//! Disks that fail to read, though every byte is as it was written. That costs time, and no data.
//!
//! The simulator itself checks at every start that no validator gives up an unharmed disk, and
//! `run_until_quiet` that all which was accepted gets into the log.

use tidelog_core::{BlockNumber, Slot};
use tidelog_sim::Cluster;
use tidelog_store::ReadFault;

use crate::{MOMENT, SECOND};

fn one_bad_read(prefix: &str, good: u64) -> Option<ReadFault> {
    Some(ReadFault::Passing { prefix: prefix.into(), good, bad: 1 })
}

#[test]
fn what_was_accepted_is_saved_whichever_read_of_the_next_start_fails() {
    for good in 0.. {
        let mut cluster = Cluster::new(4);
        cluster.run_for_blocks(3, 6).run_until_quiet().cut_off(3);
        let payment = cluster.submit(3, "pay alice 10");
        assert!(cluster.run_for(MOMENT).outcome(payment).accepted.is_some());

        cluster.kill(3).disk(3).fail_reads(one_bad_read("", good));
        let before = cluster.disk(3).reads();
        let reads_of_the_start = cluster.start(3).disk(3).reads() - before;
        cluster.release().run_until_quiet();
        assert_eq!(cluster.positions_of(payment).len(), 1);
        if reads_of_the_start <= good {
            assert!(good > 20, "a start reads more than that");
            break;
        }
    }
}

#[test]
fn one_failed_read_at_each_of_two_validators_does_not_end_the_cluster() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 3).run_until_quiet();
    for id in [2, 3] {
        cluster.kill(id).disk(id).fail_reads(one_bad_read("blocks/index", 1));
    }
    cluster.start(2).start(3).run_for(5 * SECOND);
    (0..4).for_each(|id| _ = cluster.restart(id));
    cluster.run_until_quiet().run_for_blocks(0, 3);
}

#[test]
fn a_moment_of_failed_reads_at_every_validator_loses_no_old_block() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 100).run_until_quiet();
    for id in 0..4 {
        cluster.disk(id).fail_reads(Some(ReadFault::NoDescriptors));
        cluster.ask_for_proofs(id, Slot(5)).submit_any(id, 100);
    }
    cluster.run_for(3 * SECOND);
    (0..4).for_each(|id| cluster.disk(id).fail_reads(None));

    cluster.run_until_quiet().run_for_blocks(0, 100).run_until_quiet();
    (0..4).for_each(|id| _ = cluster.restart(id));
    cluster.run_until_quiet().wipe(3).start(3).run_until_quiet().read_everything();
}

#[test]
fn what_lies_in_a_bad_sector_gets_a_second_copy_from_peers() {
    for path in ["blocks/0000000000", "log/0000000000"] {
        let mut cluster = Cluster::new(4);
        cluster.run_for_blocks(0, 100).run_until_quiet();
        cluster.disk(3).fail_reads(Some(ReadFault::BadSector(path.into(), 40..1000)));
        let reads_both = |cluster: &mut Cluster| {
            let store = cluster.stores(3).store();
            let (block, slot) = (store.blocks().get(BlockNumber(1)), store.log().read(Slot(0)));
            matches!((block, slot), (Ok(Some(_)), Ok(Some(_))))
        };
        assert!(!reads_both(&mut cluster));
        cluster.run_until("a second copy", reads_both).read_everything();

        let health = cluster.run_for(10 * SECOND).stores(3).store().health();
        assert!(health.read_alarm.is_some_and(|alarm| alarm.contains(path)));
        assert_eq!(health.damaged_files, [""; 0]);
    }
}

#[test]
fn a_validator_is_not_restored_while_its_chunks_cannot_be_read() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 10).run_until_quiet();
    cluster.disk(3).fail_reads(Some(ReadFault::BadSector("chunks/0000000000".into(), 40..1000)));
    cluster.run_until("the scrub", |it| it.stores(3).store().health().read_alarm.is_some());
    assert!(!cluster.run_for(10 * SECOND).is_restored(3));

    cluster.disk(3).fail_reads(None);
    cluster.run_until("the cue", |it| it.is_restored(3));
}
