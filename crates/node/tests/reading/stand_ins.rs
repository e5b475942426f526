//! Rules R6 and S7: fetching the chunks of a stand-in, and what a liar can do with such answers.

use std::cell::RefCell;

use tidelog_core::{Checkpoint, Slot, ValidatorId};
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::{Answer, Holding, Message};

use crate::cluster::{Cluster, seconds};
use crate::validator::{Manner, call_all_invalid};

#[test]
fn a_liar_that_gives_the_same_true_chunk_again_and_again_does_not_hold_up_the_reader() {
    thread_local!(static REPEATED: RefCell<Holding> = const { RefCell::new(Holding::Missing) });
    let mut cluster = Cluster::new(7);
    (1..7).for_each(|index| cluster[index].reads = false);
    // The reader learns how far its peers are.
    let slot = cluster.grow(10, 3000).run_for(seconds(2)).disperse(1, 3000);
    let held = cluster[0].store().chunk(&cluster.log[slot.0 as usize].0, slot).unwrap().unwrap();
    REPEATED.set(Holding::StandIn(ValidatorId(0), held.without_row_path()));
    // The liar is the reader's nearest peer.
    cluster[4].manner = Manner::Lying(|answer| {
        if let Answer::Holdings(holdings) = answer {
            holdings.fill(REPEATED.with_borrow(Holding::clone));
        }
    });
    cluster.order();
    cluster.run_for(seconds(10)).assert_has_log(0);
}

/// Gives a validator an empty disk, and waits until it has a stand-in for the first slot.
#[track_caller]
fn replace_disk(cluster: &mut Cluster, index: usize) {
    cluster[index].wipe();
    cluster[index].store().owe_chunks_below(Slot(1));
    let began = cluster.bring_back(index).now;
    while cluster[index].store().stand_in(Slot(0)).unwrap().is_empty() {
        assert!(cluster.run_for(seconds(1)).now - began < seconds(180), "it has no stand-in");
    }
}

/// Each round brings one chunk of the stand-in, and a verdict from everybody else.
#[test]
fn a_long_stand_in_is_fetched_to_its_end_though_all_others_give_verdicts() {
    let mut cluster = Cluster::new(128);
    // Those that vote do not read, so that too few sign for a release.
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
    cluster.network.detour[1] = seconds(1) / 5;
    replace_disk(&mut cluster, 0);
}

#[test]
fn only_q_true_acks_of_different_signers_pass_a_release_on() {
    let mut cluster = Cluster::new(4);
    cluster.disperse_garbage(2);
    cluster.order();
    let (checkpoint, acks) = cluster.run_for(seconds(10))[1].store().kept_release().unwrap();
    cluster[0].wipe();
    cluster[0].store().owe_chunks_below(Slot(1));
    for index in 1..4 {
        // They still give their verdicts, but neither chunks nor acks.
        cluster[index].manner = Manner::Lying(call_all_invalid);
        cluster[index].signs = false;
    }
    cluster.bring_back(0);

    let releases = [
        (checkpoint, vec![acks[0], acks[1]], Slot(0)),
        (checkpoint, vec![acks[0], acks[1], acks[1]], Slot(0)),
        (Checkpoint { slots: Slot(2), ..checkpoint }, acks.clone(), Slot(0)),
        (checkpoint, acks, Slot(1)),
    ];
    for (checkpoint, acks, released) in releases {
        (0..10).for_each(|_| _ = cluster.run_for(seconds(1)));
        let envelope = Message::Released(checkpoint, acks).into();
        cluster.tell(0, Input::Message { from: ValidatorId(1), envelope }).run_for(seconds(1));
        assert_eq!(cluster[0].store().released(), released);
    }
}

/// Validator 3 only votes. It has retrieved six slots, and owes the chunks of an invalid and a mended one.
/// The liar is away. The others give neither those chunks nor the acks of a release, as after one by 77a5a8b.
fn owing_what_peers_have_released() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.voters = vec![0, 1, 2];
    (0..3).for_each(|index| cluster[index].signs = false);
    cluster[3].manner = Manner::Away;
    cluster.disperse_garbage(0);
    cluster.disperse_tiny(0, 1);
    cluster.grow(1, 3000).run_for(seconds(5));
    cluster[0].manner = Manner::Away;
    (1..3).for_each(|index| cluster[index].manner = Manner::Lying(withhold_unclean_chunks));
    cluster.bring_back(3).run_for(seconds(10)).assert_has_log(3);

    cluster[3].manner = Manner::Away;
    cluster.grow(2, 3000);
    for index in 1..4 {
        cluster[index].restart();
        cluster[index].signs = index == 3;
    }
    (1..3).for_each(|index| cluster[index].manner = Manner::Lying(withhold_unclean_chunks));
    cluster[3].stores = cluster[3].stores.clone().with_vote_only(true);
    cluster[3].store().owe_chunks_below(Slot(6));
    cluster.bring_back(3);
    (0..30).for_each(|_| _ = cluster.run_for(seconds(1)));
    assert_eq!(cluster[3].retrieved(), Slot(6));
    assert_eq!(cluster[3].store().wanted_stand_ins(), [Slot(0), Slot(1)]);
    cluster
}

fn withhold_unclean_chunks(answer: &mut Answer) {
    let Answer::Holdings(holdings) = answer else { return };
    for holding in holdings {
        if let Holding::Invalid(chunk) | Holding::Mended(chunk, _) = holding {
            *chunk = None;
        }
    }
}

#[test]
fn what_peers_have_released_stays_owed_until_q_sign_a_new_release() {
    let mut cluster = owing_what_peers_have_released();
    let released_and_owed = |cluster: &Cluster| {
        let store = cluster[3].store();
        (store.released(), store.health().lost_spilled)
    };
    cluster[1].signs = true;
    (0..30).for_each(|_| _ = cluster.run_for(seconds(1)));
    assert_eq!(released_and_owed(&cluster), (Slot(0), 2));

    (0..3).for_each(|index| cluster[index].signs = true);
    cluster.bring_back(0);
    (0..10).for_each(|_| _ = cluster.run_for(seconds(1)));
    assert_eq!(released_and_owed(&cluster), (cluster.end(), 0));
}

#[test]
#[should_panic(expected = "known issue")]
fn one_that_only_votes_is_rid_of_what_peers_have_released_while_f_are_down() {
    let mut cluster = owing_what_peers_have_released();
    (1..3).for_each(|index| cluster[index].signs = true);
    (0..90).for_each(|_| _ = cluster.run_for(seconds(1)));
    assert_eq!(cluster[3].store().health().lost_spilled, 0, "known issue: only two can sign");
}

/// Here validator 3 downloads, and it is validator 2 that only votes.
#[test]
#[should_panic(expected = "known issue")]
fn so_is_one_that_needs_the_ack_of_another_that_only_votes() {
    let mut cluster = owing_what_peers_have_released();
    cluster[3].stores = cluster[3].stores.clone().with_vote_only(false);
    cluster.run_for(seconds(10)).assert_has_log(3);
    cluster[2].wipe();
    cluster[2].stores = cluster[2].stores.clone().with_vote_only(true);
    cluster[1].signs = true;
    cluster.bring_back(2);
    (0..90).for_each(|_| _ = cluster.run_for(seconds(1)));
    assert_eq!(cluster[3].store().health().lost_spilled, 0, "known issue: only two can sign");
}

#[test]
fn a_release_that_ends_inside_a_block_is_refused_though_q_have_signed_it() {
    let mut cluster = Cluster::new(4);
    cluster.disperse_garbage(2);
    cluster.disperse(1, 100);
    cluster.order();
    cluster.run_for(seconds(10))[0].wipe();
    cluster[0].store().owe_chunks_below(Slot(2));
    for index in 1..4 {
        cluster[index].manner = Manner::Lying(withhold_unclean_chunks);
        cluster[index].signs = false;
    }
    cluster.bring_back(0);

    for (slots, released) in [(Slot(1), Slot(0)), (Slot(2), Slot(2))] {
        (0..10).for_each(|_| _ = cluster.run_for(seconds(1)));
        let root = cluster[1].store().log().root(slots).unwrap().unwrap();
        let checkpoint = Checkpoint { slots, root };
        let acks = (1..4).map(|index| cluster[index].ack(checkpoint)).collect();
        let envelope = Message::Released(checkpoint, acks).into();
        cluster.tell(0, Input::Message { from: ValidatorId(1), envelope }).run_for(seconds(1));
        assert_eq!(cluster[0].store().released(), released);
    }
}
