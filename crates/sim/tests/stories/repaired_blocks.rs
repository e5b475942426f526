//! A block is damaged while the cluster is idle, so that it stays among those that a start needs (G10).

use std::time::Duration;

use tidelog_core::{BlockNumber, View};
use tidelog_protocol::VotingState;
use tidelog_sim::{Cluster, Foresight};
use tidelog_store::Disk;

/// The size of a row in the index of the blocks.
const ROW_BITS: u64 = 32 * 8;

fn idle_after_80_blocks() -> Cluster {
    let mut cluster = Cluster::new(4);
    // This flips nothing. It tells the simulator that these disks will be harmed.
    [2, 3].into_iter().for_each(|id| _ = cluster.corrupt(id, "blocks", 0).start(id));
    cluster.run_until_quiet().run_for_blocks(0, 80).run_until_quiet();
    cluster
}

/// One bit flips in the block that is `age` before the newest, on two disks in turn. Each validator
/// is restarted at the very moment at which it says that it is sound.
fn story(age: u64) {
    let mut cluster = idle_after_80_blocks();
    let (newest, damaged) = (cluster.newest_block(), cluster.newest_block().minus(age));
    for id in [2, 3] {
        cluster.disk(id).flip_bit("blocks/index", damaged.0 * ROW_BITS);
        // A reader comes across it.
        let blocks = cluster.stores(id).store().blocks();
        let missing = (1..=newest.0).filter(|it| blocks.get(BlockNumber(*it)).unwrap().is_none());
        assert_eq!(Vec::from_iter(missing), [damaged.0]);

        cluster.run_until("it to be sound", |cluster| {
            cluster.is_restored(id) && cluster.stores(id).store().blocks().first_gap().is_none()
        });
        let block = cluster.stores(id).store().blocks().get(damaged).unwrap().expect("it is back");
        assert!(age >= 4 || !block.decision.is_empty(), "a start needs its decision");
        assert_eq!(cluster.restart(id).summary(id).state, VotingState::Checking);
        cluster.run_until_quiet();
    }

    (0..4).for_each(|id| _ = cluster.restart(id));
    cluster.run_until_quiet().run_for_blocks(0, 1);
}

#[test]
fn a_repaired_old_block_costs_no_recovery() {
    [4, 20].into_iter().for_each(story);
}

#[test]
fn nor_does_a_recent_one() {
    (1..4).for_each(story);
}

#[test]
fn nor_does_the_newest() {
    story(0);
}

/// Kills a validator, and flips a bit in the block that is `age` before the newest on its disk.
fn kill_and_damage(cluster: &mut Cluster, id: u16, age: u64) {
    let blocks = cluster.stores(id).store().blocks();
    let damaged = blocks.get(blocks.newest_number().unwrap().minus(age));
    let parent = damaged.unwrap().expect("it has the block").block.parent;
    let disk = cluster.kill(id).disk(id);
    let segments = disk.files().into_iter().filter(|it| it.0.starts_with("blocks/0"));
    let mut copies = segments.filter_map(|(path, size)| {
        let bytes = disk.read(&path, 0, size as usize).unwrap();
        Some((path, bytes.windows(32).rposition(|it| it == parent.0)?))
    });
    let (path, place) = copies.next_back().expect("the block is in a segment");
    disk.flip_bit(&path, 8 * place as u64);
}

/// Two of four would be too many to recover, but they have forgotten no vote.
#[test]
fn a_recent_block_that_only_the_start_finds_damaged_is_fetched() {
    for age in 0..4 {
        let mut cluster = idle_after_80_blocks();
        [2, 3].into_iter().for_each(|id| kill_and_damage(&mut cluster, id, age));
        (0..4).for_each(|id| _ = cluster.restart(id));
        cluster.run_until_quiet().kill(0).run_for_blocks(2, 10).run_for_blocks(3, 1);
        cluster.start(0).run_until_quiet().read_everything();
    }
}

/// The simulator excuses nothing here: no second vote or proposal, and no accepted batch that is lost.
#[test]
fn a_validator_that_fetches_its_blocks_amid_its_votes_keeps_every_promise() {
    let mut cluster = idle_after_80_blocks();
    for round in 0..100 {
        // So its instances get into later views, and stay open until it is back.
        cluster.cut_off(0).target_winners(Foresight::Until(View(4)));
        (1..4).for_each(|id| _ = cluster.submit_any(id, 100));
        cluster.run_for(Duration::from_millis(40 * round));
        kill_and_damage(&mut cluster, 3, round % 4);
        cluster.start(3).run_for(Duration::from_secs(1)).release().run_until_quiet();
    }
    cluster.read_everything();
}
