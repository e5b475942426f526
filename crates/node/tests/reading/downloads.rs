//! Getting batches and blocks from peers, whatever some of them do.

use tidelog_core::{Batch, BlockNumber, Digest, Slot, codec};
use tidelog_protocol::Retrieving;
use tidelog_protocol::retrieval::{BUFFER_BYTES, Evidence};
use tidelog_protocol::wire::retrieval::{Answer, Holding};
use tidelog_store::Accused;

use crate::cluster::{Cluster, seconds};
use crate::validator::Manner;

fn garble(answer: &mut Answer) {
    match answer {
        Answer::Holdings(holdings) => {
            for holding in holdings {
                if let Holding::Chunk(chunk) = holding {
                    chunk.data = vec![7; chunk.data.len()].into();
                } else if let Holding::Whole(bytes) = holding {
                    *bytes = vec![7; bytes.len()].into();
                }
            }
        }
        Answer::Blocks(blocks) => blocks.iter_mut().for_each(|full| full.headers.reverse()),
        Answer::BlockHash(hash) => *hash = Digest::of(b"a fork"),
        Answer::Leaf(leaf, _) => leaf.contents = None,
        Answer::Nothing => {}
    }
}

fn call_everything_invalid(answer: &mut Answer) {
    match answer {
        Answer::Holdings(holdings) => holdings.fill(Holding::Invalid(None)),
        other => garble(other),
    }
}

#[test]
fn every_validator_reads_the_same_log() {
    for n in [4, 7, 17] {
        let mut cluster = Cluster::new(n);
        for bytes in [0, 1, 300, 900_000] {
            cluster.disperse(1, bytes);
        }
        cluster.disperse_garbage(2);
        cluster.grow(5, 20_000).run_for(seconds(3));
        (0..n).for_each(|index| cluster.assert_has_log(index));
        assert_eq!(cluster[0].retriever.behind_since(), None);
    }
}

#[test]
fn only_what_peers_gave_towards_a_batch_counts_as_useful_however_much_they_sent() {
    let mut cluster = Cluster::new(7);
    cluster[5].manner = Manner::Lying(garble);
    cluster.disperse(1, 900_000);
    let (header, batch) = cluster.log[0].clone();
    cluster[1].commit(|commit| commit.put_own_batch(header.root, batch.unwrap().bytes().clone()));
    cluster.order();
    cluster.run_for(seconds(3));
    assert_eq!(cluster[1].downloaded, [0], "the owner had it already");
    let length = header.length as usize;
    // Three chunks rebuild it and one is its own, unless a peer gave it whole.
    let useful = [0, 2, 3, 4, 6].map(|index| cluster[index].downloaded[0]);
    assert!(useful.iter().all(|bytes| [length * 2 / 3, length].contains(bytes)), "{useful:?}");
    assert!(useful.contains(&(length * 2 / 3)), "{useful:?}");
}

#[test]
fn the_owner_of_an_invalid_batch_is_named_with_proof() {
    let mut cluster = Cluster::new(7);
    let slot = cluster.disperse_garbage(5);
    cluster.grow(1, 1000).run_for(seconds(2));

    assert_eq!(cluster[0].store().accused(), [Accused::founder(5)]);
    let kept = cluster[0].store().evidence(Accused::founder(5)).unwrap().unwrap();
    let mut evidence: Evidence = codec::decode(&kept).unwrap();
    assert!(evidence.slot == slot && evidence.holds(cluster.thresholds));
    evidence.header = cluster.log[1].0;
    assert!(!evidence.holds(cluster.thresholds), "it can be turned against an honest batch");
}

#[test]
fn an_owner_downloads_nothing_of_its_own_batch() {
    let mut cluster = Cluster::new(4);
    cluster.disperse(0, 500_000);
    let (header, batch) = cluster.log[0].clone();
    cluster[0].commit(|commit| commit.put_own_batch(header.root, batch.unwrap().bytes().clone()));
    cluster.order();
    cluster.run_for(seconds(2)).assert_has_log(0);

    assert!(cluster.network.down[0].carried < 5_000);
    assert!(cluster.network.down[1].carried < 270_000, "the own chunk is half, and is not fetched");
}

#[test]
fn whole_bytes_that_fail_the_check_do_not_make_a_batch_invalid() {
    let mut cluster = Cluster::new(4);
    cluster.disperse(0, 5_000);
    let root = cluster.log[0].0.root;
    cluster[0].commit(|commit| commit.put_own_batch(root, "something else".into()));
    cluster.order();
    cluster.run_for(seconds(2)).assert_has_log(0);
}

#[test]
fn the_last_k_honest_holders_are_found() {
    let mut cluster = Cluster::new(16);
    cluster.voters = (5..16).collect();
    (5..10).for_each(|index| cluster[index].manner = Manner::Silent);
    // With nobody retrieving, nobody can stand in by coding a chunk again.
    (1..16).for_each(|index| cluster[index].stuck_appends = Some(Vec::new()));
    cluster.grow(3, 30_000).run_for(seconds(10)).assert_has_log(0);
}

#[test]
fn bad_holders_next_door_cost_a_moment_once() {
    let lies = [Manner::Lying(garble), Manner::Lying(call_everything_invalid)];
    for manner in [Manner::Silent, Manner::Trickling, Manner::Away].into_iter().chain(lies) {
        let mut cluster = Cluster::new(16);
        [4, 8, 12, 5, 9].into_iter().for_each(|index| cluster[index].manner = manner);
        cluster.grow(25, 10_000);
        for _ in 0..50 {
            cluster.grow(1, 10_000);
            let since = cluster[0].retriever.behind_since().unwrap_or(cluster.now);
            assert!(cluster.now - since < seconds(1), "held up at {:?}", cluster.now);
        }
        cluster.run_for(seconds(1)).assert_has_log(0);
    }
}

#[test]
fn the_slots_of_a_missed_block_are_not_as_old_as_the_last_block_of_an_idle_log() {
    let mut cluster = Cluster::new(4);
    cluster.grow(1, 10_000).run_for(seconds(10));
    cluster[0].manner = Manner::Away;
    for lane in [1, 2] {
        cluster.disperse(lane, 10_000);
        cluster.order();
    }
    cluster.bring_back(0);
    assert_eq!(cluster[0].retriever.behind_since(), Some(cluster.now));
}

#[test]
fn requests_lost_with_a_connection_are_made_again() {
    let mut cluster = Cluster::new(4);
    (1..4).for_each(|index| cluster[index].manner = Manner::Silent);
    cluster.grow(1, 10_000).run_for(seconds(20));
    assert_eq!(cluster[0].retrieved(), Slot(0));
    cluster.bring_back(3).run_for(seconds(3)).assert_has_log(0);
}

#[test]
fn a_laggard_backfills_the_blocks_that_it_skipped_in_spite_of_liars() {
    let mut cluster = Cluster::new(16);
    cluster.grow(2, 1000);
    cluster[0].manner = Manner::Away;
    for block in 0..2500 {
        cluster.disperse(block % 16, 0);
        cluster.order();
    }
    cluster.grow(2, 1000).run_for(seconds(2));
    [4, 8, 12, 5, 9].into_iter().for_each(|index| cluster[index].manner = Manner::Lying(garble));

    cluster.bring_back(0).run_for(seconds(2));
    let gap = cluster[0].store().blocks().first_gap();
    assert!(gap.is_none_or(|gap| gap.start > BlockNumber(3)), "the oldest blocks come first");
    cluster.run_for(seconds(10)).assert_has_log(0);
}

#[test]
fn a_block_from_before_the_quota_was_lowered_can_still_be_backfilled() {
    // Each of 64 lanes may now have 20 batches unordered, and could once have 256.
    let mut cluster = Cluster::new(64);
    cluster[0].manner = Manner::Away;
    cluster.voters.clear();
    (0..64 * 256).for_each(|batch| _ = cluster.disperse(batch % 64, 0));
    cluster.order();
    cluster.order();
    cluster.bring_back(0).run_for(seconds(5));
    assert_eq!(cluster[0].store().blocks().first_gap(), None);
}

#[test]
fn a_stuck_disk_stops_the_download_when_the_buffer_is_full() {
    let mut cluster = Cluster::new(4);
    (0..4).for_each(|index| cluster[index].stuck_appends = Some(Vec::new()));
    (2..4).for_each(|index| cluster[index].manner = Manner::Away);
    cluster.grow(100, 1_000_000).run_for(seconds(10));

    // Half of each batch is the own chunk.
    let downloaded = 2 * cluster.network.down[0].carried;
    assert!((BUFFER_BYTES / 2..BUFFER_BYTES).contains(&downloaded), "{downloaded}");
}

/// Ten seconds in which each of 64 lanes has one small batch a second.
fn trickle_of_small_batches(cluster: &mut Cluster) {
    for _ in 0..10 {
        for lane in 0..64 {
            let slot = cluster.disperse(lane, 2000);
            let (header, batch) = cluster.log[slot.0 as usize].clone();
            cluster[lane]
                .commit(|it| it.put_own_batch(header.root, batch.unwrap().bytes().clone()));
        }
        cluster.order();
        cluster.run_for(seconds(1));
    }
}

#[test]
fn a_large_committee_takes_small_batches_from_their_owners_and_does_without_those_that_fail() {
    let mut cluster = Cluster::new(64);
    cluster[16].manner = Manner::Away;
    cluster[32].manner = Manner::Lying(garble);
    trickle_of_small_batches(&mut cluster);
    cluster.run_for(seconds(5));
    (0..64).filter(|index| *index != 16).for_each(|index| cluster.assert_has_log(index));

    let log = 640 * 2000;
    let carried: Vec<_> = (0..16).map(|index| cluster.network.down[index].carried).collect();
    assert!(carried.iter().all(|carried| *carried < 2 * log), "{carried:?}");
}

#[test]
fn a_false_batch_that_nobody_asked_for_does_not_undo_a_slow_search() {
    // So small that all of it passes for the size of one chunk.
    const BYTES: usize = 100;
    let mut cluster = Cluster::new(16);
    (1..16).for_each(|index| cluster[index].reads = false);
    cluster.voters = (1..7).collect();
    for slow in 4..7 {
        cluster.network.detour[slow] = seconds(slow as u64 - 2);
    }
    for liar in 11..16 {
        cluster[liar].manner = Manner::Lying(|answer| {
            if let Answer::Holdings(holdings) = answer {
                holdings.fill(Holding::Whole(vec![0; Batch::LENGTH_BYTES + BYTES].into()));
            }
        });
    }
    cluster.disperse(1, BYTES);
    cluster.order();
    cluster.run_for(seconds(30)).assert_has_log(0);
}
