//! Restarts on disks that are intact, full, old, empty or damaged.

use tidelog_core::{BlockNumber, Slot};
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::{LedgerMessage, RecoveryMessage};
use tidelog_sim::{Cluster, Packet, Shape};

use crate::listening::Listen;
use crate::{MOMENT, SECOND, asynchronous};

fn horizon(cluster: &Cluster, of: u16) -> Option<BlockNumber> {
    if let VotingState::Recovering { horizon } = cluster.summary(of).state { horizon } else { None }
}

#[test]
fn a_first_start_is_not_an_empty_disk() {
    let mut cluster = Cluster::starting(Shape::of(4));
    cluster.kill(3).run_for(SECOND);
    assert_eq!(cluster.summary(0).state, VotingState::Voting);
}

#[test]
fn what_was_accepted_is_saved_though_everybody_loses_power_at_any_write() {
    for writes in 0..120 {
        let mut cluster = Cluster::of(Shape { seed: writes, ..Shape::of(4) });
        (0..4).for_each(|id| cluster.disk(id).cut_power_after(writes));
        let payments = [0, 1, 2, 3].map(|at| cluster.submit_any(at, 100));
        cluster.run_for(4 * MOMENT);
        (0..4).for_each(|id| _ = cluster.restart(id));

        cluster.run_until("all to vote", |cluster| {
            let standings = [0, 1, 2, 3].map(|id| cluster.summary(id).state);
            assert!(!standings.iter().any(|it| matches!(it, VotingState::Recovering { .. })));
            standings == [VotingState::Voting; 4]
        });
        cluster.run_until_quiet().read_everything();
        for payment in payments.into_iter().filter(|it| cluster.outcome(*it).accepted.is_some()) {
            assert_eq!(cluster.positions_of(payment).len(), 1);
        }
    }
}

#[test]
fn a_validator_with_a_full_disk_signs_nothing_and_goes_on_when_there_is_room() {
    let mut cluster = Cluster::new(4);
    cluster.disk(3).set_full(true);
    cluster.overhear();
    cluster.run_for_blocks(0, 5);
    let signed = |it: &Packet| it.is_lane_vote() || it.agreement().is_some();
    assert!(!cluster.overhear().iter().any(|packet| packet.from.0 == 3 && signed(packet)));

    cluster.disk(3).set_full(false);
    cluster.run_until_quiet().kill(2).run_for_blocks(0, 5);
}

#[test]
fn a_block_whose_commit_failed_and_was_kept_is_read_though_no_other_follows() {
    for (good_syncs, seed) in (0..12).flat_map(|syncs| (0..10).map(move |seed| (syncs, seed))) {
        let mut cluster = Cluster::of(Shape { seed, ..Shape::of(4) });
        cluster.run_for_blocks(0, 1).run_until_quiet().disk(3).fail_sync_after(good_syncs);
        cluster.run_for_blocks(0, 1).run_until_quiet();
    }
}

#[test]
fn a_wiped_validator_drives_an_idle_cluster_past_its_horizon_and_then_makes_the_quorum() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 5).run_until_quiet();
    for id in 0..4 {
        cluster.wipe(id).start(id).run_until_quiet();
    }
    cluster.kill(0).run_for_blocks(1, 5).run_until_quiet().read_everything();
}

#[test]
fn an_old_disk_is_noticed() {
    let mut cluster = Cluster::new(4);
    let copy = cluster.run_for_blocks(0, 2).disk(3).snapshot();
    cluster.run_for_blocks(0, 2).roll_back(3, copy).start(3);
    cluster.run_until("a horizon", |cluster| horizon(cluster, 3).is_some()).run_until_quiet();
}

#[test]
fn the_horizon_counts_from_the_newest_block_that_a_single_peer_can_prove() {
    let mut cluster = Cluster::of(asynchronous(4));
    cluster.run_for_blocks(0, 2).run_until_quiet();
    let before = cluster.newest_block();

    // Only validator 0 learns the next coin, so f + 1 acks would prove only the block before.
    let is_share = |it: &tidelog_protocol::wire::AgreementMessage| {
        matches!(it.body, tidelog_protocol::wire::ViewMessage::CoinShare(_))
    };
    cluster.hold(move |it| {
        it.to.0 != 0 && (it.agreement().is_some_and(is_share) || it.ledger().is_some())
    });
    cluster.run_for_blocks(0, 1).wipe(3).start(3);
    cluster.run_until("a horizon", |cluster| horizon(cluster, 3).is_some());
    assert_eq!([cluster.summary(1).block, cluster.summary(2).block], [before; 2]);
    assert_eq!(horizon(&cluster, 3), Some(before.plus(3)));
}

#[test]
fn a_wiped_validator_waits_for_q_others() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 2).kill(0).wipe(3).start(3).run_for(10 * SECOND);
    assert_eq!(cluster.summary(3).state, VotingState::Recovering { horizon: None });
}

#[test]
fn up_to_its_horizon_a_validator_says_nothing_in_agreement_even_after_another_restart() {
    let mut shape = asynchronous(4);
    shape.rules.window = 3;
    let mut cluster = Cluster::of(shape);
    cluster.run_for_blocks(0, 2).run_until_quiet().hold(|packet| packet.agreement().is_some());
    let last = cluster.newest_block().plus(6);
    cluster.wipe(3).start(3).overhear();

    assert_eq!(horizon(cluster.run_for(SECOND), 3), Some(last));
    assert_eq!(horizon(cluster.restart(3).run_for(SECOND), 3), Some(last));
    cluster.release().run_until_quiet().run_for_blocks(0, 3);
    let sent = cluster.overhear().into_iter().filter(|packet| packet.from.0 == 3);
    assert_eq!(
        sent.filter_map(|packet| Some(packet.agreement()?.instance)).min(),
        Some(last.next())
    );
}

#[test]
fn a_validator_that_has_learned_that_its_disk_is_old_does_not_forget_it_at_a_restart() {
    let mut cluster = Cluster::new(4);
    let copy = cluster.run_for_blocks(0, 2).disk(3).snapshot();
    cluster.run_for_blocks(0, 2).roll_back(3, copy);
    cluster.lose(|packet| matches!(packet.recovery(), Some(RecoveryMessage::Newest(..))));
    cluster.start(3).run_for(SECOND);

    cluster.cut_off(3).restart(3).run_for(SECOND);
    assert_eq!(cluster.summary(3).state, VotingState::Recovering { horizon: None });
}

#[test]
fn a_roll_back_that_only_a_late_peer_can_show_is_noticed_when_that_peer_is_heard() {
    let mut cluster = Cluster::new(4);
    let is_counter = |it: &RecoveryMessage| matches!(it, RecoveryMessage::Stamp(_));
    cluster.lose(move |packet| packet.to.0 != 0 && packet.recovery().is_some_and(is_counter));
    let copy = cluster.disk(3).snapshot();
    cluster.run_for_blocks(1, 20).cut_off(0).roll_back(3, copy).start(3).run_for(MOMENT);
    assert_eq!(cluster.summary(3).state, VotingState::Voting);

    cluster.release().run_until("a horizon", |cluster| horizon(cluster, 3).is_some());
}

#[test]
fn a_roll_back_is_noticed_however_far_the_counter_has_risen_since() {
    let mut cluster = Cluster::new(4);
    let is_counter = |it: &RecoveryMessage| matches!(it, RecoveryMessage::Stamp(_));
    cluster.lose(move |packet| packet.to.0 != 0 && packet.recovery().is_some_and(is_counter));
    let copy = cluster.disk(3).snapshot();
    cluster.run_for_blocks(1, 20).cut_off(0).roll_back(3, copy).start(3).run_for_blocks(1, 60);
    cluster.restart(3).run_for_blocks(1, 5);

    // The one peer that remembers hears it first, and its first answers are lost.
    cluster.release().lose(|it| matches!(it.recovery(), Some(RecoveryMessage::YourStamp(..))));
    cluster.run_for_blocks(1, 5).release();
    cluster.run_until("a horizon", |cluster| horizon(cluster, 3).is_some());
}

#[test]
fn a_stamp_of_an_earlier_incarnation_on_the_same_disk_causes_no_recovery() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(1, 5).kill(0);
    for _ in 0..3 {
        cluster.restart(3).run_for_blocks(1, 2);
    }
    cluster.start(0).run_for_blocks(1, 2).run_until_quiet();
    assert_eq!(cluster.summary(3).restore_to, Slot(0));
}

/// Otherwise its next restart would be taken for a roll-back, perhaps when the cluster cannot spare it.
#[test]
fn a_counter_that_a_recovery_missed_causes_no_second_recovery() {
    let mut cluster = Cluster::new(4);
    cluster.wipe(3).start(3).run_until_quiet().run_for_blocks(0, 20);
    cluster.lose(|packet| matches!(packet.recovery(), Some(RecoveryMessage::YourStamp(..))));
    cluster.wipe(3).start(3).run_until_quiet().release().run_for_blocks(0, 2).run_until_quiet();

    cluster.kill(0).restart(3).run_for_blocks(1, 2);
}

#[test]
fn nor_does_a_stamp_that_only_a_peer_which_did_not_answer_had_kept() {
    let mut cluster = Cluster::new(7);
    let is_counter = |it: &RecoveryMessage| matches!(it, RecoveryMessage::Stamp(_));
    cluster.lose(move |packet| packet.to.0 != 0 && packet.recovery().is_some_and(is_counter));
    cluster.replace_disk(6).run_for_blocks(1, 50).cut_off(0).replace_disk(6);
    let restored_to = cluster.summary(6).restore_to;

    cluster.release().run_for_blocks(1, 2).restart(6).run_for_blocks(1, 2).run_until_quiet();
    assert_eq!(cluster.summary(6).restore_to, restored_to);
}

#[test]
fn a_validator_that_is_far_behind_fast_forwards_and_then_fills_the_gap() {
    let mut cluster = Cluster::new(4);
    cluster.kill(3).run_for_blocks(0, 200).overhear();
    cluster.start(3).run_until_quiet().read_everything();
    let is_recent_block = |it: &Packet| matches!(it.ledger(), Some(LedgerMessage::RecentBlock(_)));
    assert!(cluster.overhear().iter().any(is_recent_block));
}

#[test]
fn damage_anywhere_on_a_disk_is_repaired_from_peers() {
    for (seed, folder) in (0..50).zip(["safety", "own", "chunks", "blocks", "log"].iter().cycle()) {
        let mut cluster = Cluster::of(Shape { seed, ..Shape::of(4) });
        cluster.run_for_blocks(3, 10).run_until_quiet().corrupt(3, folder, 20).start(3);
        cluster.run_until_quiet().read_everything().kill(0).run_for_blocks(3, 2);
        assert!(cluster.retrieved(3) > Slot(10));
    }
}

#[test]
fn a_stamp_from_a_recovery_that_was_cut_short_causes_no_later_one() {
    let (victim, liar) = (0, 3);
    let mut cluster = Cluster::of(Shape::of(7).with_liar(liar));
    let stamp_in = move |it: &Packet| match it.recovery()? {
        RecoveryMessage::Stamp(stamp) if it.from.0 == victim => Some(*stamp),
        _ => None,
    };
    // Its new disk fails too, when its first stamp has reached nobody but the liar.
    cluster.run_for_blocks(1, 3).run_until_quiet().overhear();
    cluster.lose(move |it| it.from.0 == victim && it.recovery().is_none());
    cluster.lose(move |it| stamp_in(it).is_some());
    let packets = cluster.wipe(victim).start(victim).run_for(5 * SECOND).overhear();
    let kept = packets.iter().filter_map(stamp_in).next_back().expect("it has sent a stamp");
    cluster.kill(victim).release().replace_disk(victim).run_for_blocks(1, 20).run_until_quiet();

    cluster.restart(victim).run_until_quiet().run_for(SECOND);
    assert!(cluster.is_restored(victim));
    let restored_to = cluster.summary(victim).restore_to;
    cluster.send(liar, victim, RecoveryMessage::YourStamp(0, Some(kept))).run_for(SECOND);
    let after = cluster.summary(victim);
    assert_eq!((after.state, after.restore_to), (VotingState::Voting, restored_to));
}
