//! Rules R6 and S7: fetching shares and the chunks of a full one, and what a liar can do with such answers.

use std::cell::RefCell;

use tidelog_core::{BlockNumber, Protocol, Slot, ValidatorId};
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::{Answer, Holding};

use crate::cluster::{Cluster, seconds};
use crate::validator::Manner;

#[test]
fn a_liar_that_gives_the_same_true_chunk_again_and_again_does_not_hold_up_the_reader() {
    thread_local!(static REPEATED: RefCell<Holding> = const { RefCell::new(Holding::Missing) });
    let mut cluster = Cluster::new(7);
    (1..7).for_each(|index| cluster[index].reads = false);
    // The reader learns how far its peers are.
    let slot = cluster.grow(10, 3000).run_for(seconds(2)).disperse(1, 3000);
    let held = cluster[0].store().chunk(&cluster.log[slot.0 as usize].0, slot).unwrap().unwrap();
    REPEATED.set(Holding::FullShare(ValidatorId(0), held.without_row_path()));
    // The liar is the reader's nearest peer.
    cluster[4].manner = Manner::Lying(|answer| {
        if let Answer::Holdings(holdings) = answer {
            holdings.fill(REPEATED.with_borrow(Holding::clone));
        }
    });
    cluster.order();
    cluster.run_for(seconds(10)).assert_has_log(0);
}

/// Has a validator that only votes owe a share of every slot, and waits until it has them.
#[track_caller]
fn restore(cluster: &mut Cluster, index: usize) {
    cluster[index].store().set_vote_only(true);
    cluster.bring_back(index).run_for(seconds(2));
    cluster[index].store().owe_shares_up_to(BlockNumber(1), cluster.end());
    let began = cluster.now;
    while cluster[index].store().health().lost_shares > 0 {
        assert!(cluster.run_for(seconds(1)).now - began < seconds(180), "it lacks shares");
    }
}

#[track_caller]
fn replace_disk(cluster: &mut Cluster, index: usize) {
    cluster[index].wipe();
    restore(cluster, index);
}

/// Each round brings one chunk of the full share, and a verdict from everybody else.
#[test]
fn a_long_full_share_is_fetched_to_its_end_though_all_others_give_verdicts() {
    let mut cluster = Cluster::new(128);
    let voters = 128 - cluster.thresholds.k..128;
    cluster.voters = voters.clone().collect();
    voters.clone().for_each(|index| cluster[index].reads = false);
    cluster.disperse_garbage(2);
    cluster.order();
    replace_disk(cluster.run_for(seconds(30)), 1);

    for index in voters {
        cluster[index].wipe();
        cluster[index].reads = false;
    }
    for index in 2..128 - cluster.thresholds.k {
        cluster[index].manner = Manner::Lying(withhold_unclean_chunks);
    }
    cluster.network.detour[1] = seconds(1) / 5;
    replace_disk(&mut cluster, 0);
}

/// Its answers are those of a validator that has thinned the batch, and has no share of it.
fn withhold_unclean_chunks(answer: &mut Answer) {
    let Answer::Holdings(holdings) = answer else { return };
    for holding in holdings {
        match holding {
            Holding::Invalid(chunk) | Holding::Mended(chunk, _) => *chunk = None,
            Holding::FullShare(..) => *holding = Holding::Missing,
            _ => {}
        }
    }
}

/// Nobody can give a chunk with both paths, and the voters have dropped theirs for the whole batch.
#[test]
fn a_clean_batch_with_false_prints_outlives_every_disk() {
    let mut cluster = Cluster::new(4);
    cluster.disperse_small(1, true);
    cluster.order();
    cluster.run_for(seconds(2));
    for index in 0..4 {
        replace_disk(&mut cluster, index);
        assert_eq!(cluster[index].store().full_share(Slot(0)).unwrap().len(), 2);
    }
    cluster[0].wipe();
    cluster.bring_back(0).run_for(seconds(10)).assert_has_log(0);
}

/// Validator 3 only votes, and has missed an invalid and a mended batch. The others have released them
/// under 77a5a8b, which kept no acks, and the liar is away.
#[test]
fn a_validator_is_rid_of_what_its_peers_have_released_while_f_are_down() {
    let mut cluster = Cluster::new(4);
    cluster[3].manner = Manner::Away;
    cluster.disperse_garbage(0);
    cluster.disperse_tiny(0, 1);
    let end = cluster.grow(1, 3000).run_for(seconds(5)).end();
    for index in 0..3 {
        cluster[index].upgrade_after_release(end);
        cluster[index].manner = Manner::Lying(withhold_unclean_chunks);
    }
    cluster[0].manner = Manner::Away;
    cluster.protocol = Protocol::SIGNED;
    restore(cluster.grow(2, 3000), 3);
    assert_eq!(cluster[3].store().legacy_end(), Some(end));
}

/// A read without checkpoints waits for the evidence of each thinned unclean batch in turn, and after a
/// few new disks most of that is in full shares.
#[test]
fn evidence_that_only_a_full_share_has_is_fetched_without_long_pauses() {
    let mut cluster = Cluster::with_stores(7, |settings| settings.log_budget = Some(400_000));
    let all = std::mem::replace(&mut cluster.voters, vec![4, 5, 6]);
    let invalid = cluster.disperse_garbage(1);
    cluster.order();
    cluster.voters = all;
    cluster.run_for(seconds(2)).grow(40, 12_000).run_for(seconds(5));
    replace_disk(&mut cluster, 1);
    for index in [4, 5] {
        cluster[index].wipe();
        cluster[index].reads = false;
    }
    assert!(cluster[0].store().log().thinned_below() > invalid);

    // The pauses before the sixth round alone take longer.
    cluster.tell(0, Input::RecallEvidence(invalid)).run_for(seconds(3) / 2);
    assert!(cluster[0].recalled.get(&invalid).is_some_and(|entry| entry.evidence.is_some()));
}
