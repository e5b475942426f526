//! Crashes, and empty and old disks, around a handover (rule H7).

use tidelog_core::{BlockNumber, ValidatorId, View};
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::{
    AgreementMessage, Cut, HandoverMessage, Proposal, RecoveryMessage, ViewMessage,
};
use tidelog_sim::{Cluster, Packet, Shape};
use tidelog_store::{Disk, MemoryDisk};

use super::{all_save, blocks, founded, order, renew};
use crate::listening::Listen;
use crate::{MOMENT, SECOND};

type Mishap = fn(&mut Cluster, u16, MemoryDisk) -> &mut Cluster;

const MISHAPS: [Mishap; 3] =
    [|it, id, _| it.cut_power(id), |it, id, _| it.wipe(id), Cluster::roll_back];

#[test]
fn a_leader_whose_disk_fails_at_any_step_of_a_handover_never_votes_twice() {
    for mishap in MISHAPS {
        for step in 0.. {
            let mut cluster = founded(Shape::of(4));
            let (old, approved) = (cluster.disk(0).snapshot(), cluster.approve(&cluster.draft()));
            cluster.propose(1, &approved);
            for at in (0..4).cycle().take(step) {
                cluster.run_for(MOMENT / 20).submit_any(at, 100);
            }
            let first = cluster.epoch().first_block.block.number;
            let is_over = first > BlockNumber(0) && cluster.newest_block() > first;

            mishap(&mut cluster, 0, old)
                .start(0)
                .run_until("the handover", |it| it.epoch().number() == 1);
            all_save(&mut cluster, [0]).read_everything();
            if is_over {
                break;
            }
        }
    }
}

#[test]
fn the_power_may_fail_at_any_write_of_entering() {
    for writes in 0..12 {
        let mut cluster = founded(Shape { seed: writes, ..Shape::of(4) });
        cluster.hold(|it| it.to.0 == 3 && it.handover().is_some());
        renew(&mut cluster, 0).run_for(SECOND).disk(3).cut_power_after(writes);
        all_save(cluster.release().run_for(SECOND).restart(3).kill(0), 1..4);
    }
}

#[test]
fn a_validator_that_sleeps_through_three_handovers_comes_back_on_any_disk() {
    for mishap in MISHAPS {
        let mut cluster = founded(Shape::of(7));
        let old = cluster.disk(6).snapshot();
        mishap(cluster.run_for_blocks(6, 3), 6, old);
        for (seat, window) in [(0, 8), (1, 1), (2, 3)] {
            let mut terms = cluster.draft();
            terms.window = window;
            cluster.rotate(seat, &mut terms).hand_over(3, &terms).run_for_blocks(4, 3);
        }
        cluster.start(6).run_until("it to be restored", |it| it.is_restored(6));
        all_save(cluster.kill(3).kill(4), [6]).read_everything();
    }
}

/// Whether validator 3 votes for a proposal of the first leader of epoch 1 that names this `leader`.
fn votes_for(cluster: &mut Cluster, leader: u16) -> bool {
    let cut = Cut { tips: Vec::new(), leader: ValidatorId(leader), timestamp: cluster.true_time() };
    let proposal = Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view: None };
    let (instance, body) =
        (cluster.epoch().first_block.block.number.next(), ViewMessage::Propose(proposal.into()));
    cluster.overhear();
    cluster.send_in(1, 0, 3, AgreementMessage { instance, view: View(0), body }).run_for(SECOND);
    cluster.overhear().iter().any(|it| it.from.0 == 3 && it.agreement().is_some())
}

/// Only validator 3 learns that the epoch has ended.
fn leaves_others_behind(packet: &Packet) -> bool {
    packet.to.0 != 3
        && packet.handover().is_some_and(|it| !matches!(it, HandoverMessage::Charter(_)))
}

#[test]
fn an_empty_disk_that_has_its_horizon_from_the_old_epoch_recovers_again() {
    let mut cluster = founded(Shape::of(4).with_liar(0));
    let terms = cluster.lose(leaves_others_behind).draft();
    assert!(votes_for(order(&mut cluster, 1, &terms), 1));

    cluster.wipe(3).start(3).run_for(3 * SECOND);
    assert!(matches!(cluster.summary(3).state, VotingState::Recovering { horizon: Some(_) }));
    assert_eq!(
        cluster.show_handover(3).run_for(MOMENT).summary(3).state,
        VotingState::Recovering { horizon: None }
    );
    assert!(!votes_for(&mut cluster, 2));
    all_save(cluster.release(), 1..4);
}

#[test]
fn answers_of_the_old_epoch_count_towards_no_horizon_in_the_new() {
    let mut cluster = founded(Shape::of(4));
    cluster.lose(|it| {
        matches!(it.recovery(), Some(RecoveryMessage::Newest(..)))
            && (it.from.0 == 2) == (it.epoch == 0)
    });
    renew(cluster.wipe(3).start(3).run_for(SECOND), 0).run_for(10 * SECOND);
    let summary = cluster.summary(3);
    assert_eq!((summary.epoch, summary.state), (1, VotingState::Recovering { horizon: None }));
}

#[test]
fn the_witness_shows_a_disk_from_before_a_change_of_keys_to_be_old() {
    let mut cluster = founded(Shape { has_witnesses: true, ..Shape::of(4) });
    let (old, mut terms) = (cluster.disk(3).snapshot(), cluster.draft());
    all_save(cluster.rotate(3, &mut terms).hand_over(0, &terms), [3]).run_for(2 * SECOND);

    cluster.lose(|it| it.to.0 == 3 && it.recovery().is_some()).roll_back(3, old).start(3);
    assert_eq!(cluster.run_for(2 * SECOND).summary(3).disk_was_old, 1);
    all_save(cluster.release(), [3]);
}

#[test]
fn a_damaged_first_block_is_made_again_from_the_proof() {
    for is_the_head in [true, false] {
        let mut cluster = founded(Shape::of(4));
        cluster.lose(move |it| is_the_head && it.epoch == 1 && it.offer().is_some());
        renew(&mut cluster, 3).submit_any(0, 100);
        cluster.run_for(SECOND).corrupt(3, "blocks", 300).start(3).run_for(10 * SECOND);
        assert!(cluster.is_restored(3) && blocks(&cluster, 3).len() == blocks(&cluster, 0).len());
        assert_eq!(cluster.summary(3).restore_block, Some(BlockNumber(0)), "it has recovered");
    }
}

#[test]
fn a_first_block_that_rots_under_a_running_validator_is_written_again_once() {
    let mut cluster = founded(Shape::of(4));
    cluster.lose(|it| it.epoch == 1 && it.offer().is_some());
    let first = renew(&mut cluster, 3).run_for(SECOND).epoch().first_block.block.number;
    let is_lost =
        |it: &mut Cluster| it.stores(3).store().blocks().lost_decisions().contains(&first);
    cluster.flip_bits(3, "blocks/0", 300);
    cluster.run_until("the damage to be found", |it| {
        !it.stores(3).store().health().damaged_files.is_empty()
    });
    assert!(!is_lost(cluster.run_for(30 * SECOND)) && cluster.is_restored(3));
}

/// Its pongs leave before the commit, and its connections outlast the failure.
#[test]
fn a_validator_whose_commit_of_entering_fails_is_told_of_the_epoch_again() {
    for earlier in 0..2 {
        let mut cluster = founded(Shape::of(4));
        (0..earlier).for_each(|_| _ = all_save(renew(&mut cluster, 0), [3]));
        cluster.hold(|it| it.to.0 == 3 && it.handover().is_some());
        renew(&mut cluster, 0).run_for(SECOND).slow_disk(3, 20 * SECOND).release();
        cluster.run_until("it to enter", |it| it.summary(3).epoch > earlier).overhear();
        let mut unaware = vec![0, 1, 2];
        cluster.run_until("all to hear it in the new epoch", |cluster| {
            for sent in cluster.overhear().iter().filter(|it| it.from.0 == 3 && it.epoch > earlier)
            {
                unaware.retain(|peer| *peer != sent.to.0 || sent.handover().is_some());
            }
            unaware.is_empty()
        });

        cluster.disk(3).fail_writes(Some(""));
        cluster.run_for(30 * SECOND).slow_disk(3, MOMENT / 20).disk(3).fail_writes(None);
        all_save(cluster.run_for(10 * SECOND), [3]);
    }
}

/// Its peers are still in the old epoch, and so have dropped its newer stamps.
#[test]
fn the_witness_shows_a_disk_from_just_before_entering_to_be_old() {
    let mut cluster = founded(Shape { has_witnesses: true, ..Shape::of(4).with_liar(0) });
    let terms = cluster.lose(leaves_others_behind).hold(|it| it.is_handover_signature()).draft();
    let old = order(&mut cluster, 1, &terms).disk(3).snapshot();
    assert!(votes_for(cluster.release().lose(leaves_others_behind).run_for(SECOND), 1));

    cluster.run_for(2 * SECOND).roll_back(3, old).start(3).run_for(3 * SECOND);
    assert_eq!(cluster.show_handover(3).run_for(MOMENT).summary(3).epoch, 1);
    assert!(!votes_for(&mut cluster, 2));
    all_save(cluster.release(), 1..4);
}

#[test]
fn lost_chunks_are_noticed_by_a_validator_that_enters_before_it_has_its_lost_head_back() {
    let vote_only = (0..4).map(ValidatorId).collect();
    let mut cluster = founded(Shape { vote_only, ..Shape::of(4) });
    let before = cluster.run_for_blocks(0, 3).run_for(SECOND).disk(3).snapshot();
    cluster.lose(|it| it.to.0 == 3 && (it.agreement().is_some() || it.ledger().is_some()));
    let request = cluster.lose(|it| it.to.0 == 2 && it.offer().is_some()).submit_any(0, 5000);
    cluster.run_until("a receipt that rests on its vote", |it| it.is_saved(request));

    let disk = cluster.corrupt(3, "blocks/0", 300).disk(3);
    for (path, size) in before.files().into_iter().filter(|it| it.0.starts_with("chunks/")) {
        disk.write(&path, 0, &before.read(&path, 0, usize::MAX).unwrap()).unwrap();
        disk.truncate(&path, size).unwrap();
    }
    renew(cluster.release(), 0).run_for(SECOND).start(3);
    all_save(&mut cluster, [3]).kill(0).set_vote_only(2, false).start(2).run_until_quiet();
    assert_eq!(cluster.positions_of(request).len(), 1);
}
