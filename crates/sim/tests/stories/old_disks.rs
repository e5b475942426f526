//! Disks that are put back, and what notices that (rules K2, X18 and X19). `docs/guarantees.md` says
//! what nothing can notice.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::BlockNumber;
use tidelog_node::Appointment;
use tidelog_protocol::VotingState;
use tidelog_protocol::wire::RecoveryMessage;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, MemoryDisk};

use crate::SECOND;
use crate::listening::Listen;

const ALL: [u16; 4] = [0, 1, 2, 3];
const ASKING: VotingState = VotingState::Recovering { horizon: None };
/// A backup is put back as new files, or as the very files that it was taken from.
type Backup = fn(&MemoryDisk) -> MemoryDisk;
const BY_CP: Backup = MemoryDisk::copy;
const IN_PLACE: Backup = MemoryDisk::snapshot;

fn four(has_witnesses: bool) -> Shape {
    let witness_time = if has_witnesses { SECOND / 20 } else { Duration::ZERO };
    Shape { has_witnesses, witness_time, ..Shape::of(4) }
}

/// Saves a transaction, and lets the cluster come to rest.
fn pay(cluster: &mut Cluster, at: u16) {
    let request = cluster.submit_any(at, 100);
    cluster.run_until("a receipt", |cluster| cluster.is_saved(request)).run_for(3 * SECOND);
}

fn start_all(cluster: &mut Cluster) {
    ALL.into_iter().fold(cluster, Cluster::start).run_for(10 * SECOND);
}

fn states(cluster: &Cluster) -> [VotingState; 4] {
    ALL.map(|id| cluster.summary(id).state)
}

/// Puts back the disk of validator 3, when the only honest peer that knows better is down, and
/// tries to give the first position out again. The simulator panics if that succeeds.
fn put_back_unseen_by_peers(has_witnesses: bool, back_up: Backup) -> Cluster {
    let (liar, peer, absent, restored) = (0, 1, 2, 3);
    let mut cluster = Cluster::of(four(has_witnesses).with_liar(liar));
    let backups = [IN_PLACE(cluster.disk(liar)), back_up(cluster.disk(restored))];
    pay(cluster.kill(absent), peer);

    // The liar pretends that nothing has happened.
    for (id, backup) in [liar, restored].into_iter().zip(backups) {
        cluster.roll_back(id, backup);
    }
    if has_witnesses {
        cluster.replace_witness(liar, MemoryDisk::new(0)).say_moved(liar);
    }
    cluster.kill(peer).run_for(SECOND).start(liar).start(absent).start(restored);
    cluster.submit(absent, "pay bob 10");
    cluster.run_for(60 * SECOND);
    cluster
}

#[test]
fn a_copy_or_a_witness_keeps_an_old_disk_from_voting_though_no_peer_exposes_it() {
    for (has_witnesses, back_up) in [(false, BY_CP), (true, BY_CP), (true, IN_PLACE)] {
        let cluster = put_back_unseen_by_peers(has_witnesses, back_up);
        let summary = cluster.summary(3);
        assert_eq!((summary.state, summary.disk_was_old), (ASKING, has_witnesses.into()));
    }
}

/// No protocol can avoid this, which is also what a witness that is put back with its disk comes to.
/// It shows that the story above would fork the log without its protections.
#[test]
#[should_panic(expected = "is both")]
fn a_snapshot_of_the_device_with_no_witness_counts_as_one_more_liar() {
    put_back_unseen_by_peers(false, IN_PLACE);
}

/// The backup is from any instant of a payment, and the disk is put back the moment that there is a receipt.
#[test]
fn an_old_disk_that_nobody_can_expose_does_not_fork_the_log_beside_f_liars() {
    let (liar, peer, absent, restored) = (0, 1, 2, 3);
    let mut exposed = 0;
    for instant in 0.. {
        let mut cluster = Cluster::of(four(true).with_liar(liar));
        let liars_backup = IN_PLACE(cluster.run_for(SECOND / 2).disk(liar));
        let first = cluster.kill(absent).submit(peer, "pay alice 10");
        if cluster.run_for(instant * SECOND / 500).is_saved(first) {
            return assert!(exposed > 5, "only {exposed} of {instant} backups were old");
        }
        let backup = IN_PLACE(cluster.disk(restored));
        cluster.run_until("a receipt", |cluster| cluster.is_saved(first)).kill(peer);

        // The liar pretends that nothing has happened, and the only honest peer that knows better is down.
        cluster.roll_back(restored, backup).roll_back(liar, liars_backup);
        cluster.replace_witness(liar, MemoryDisk::new(0)).say_moved(liar);
        cluster.run_for(SECOND).start(liar).start(absent).start(restored);
        cluster.submit(absent, "pay bob 10");
        // The simulator panics at a fork.
        exposed += cluster.run_for(60 * SECOND).summary(restored).disk_was_old;
    }
}

#[test]
fn one_disk_that_is_put_back_recovers_and_votes_again() {
    for has_witnesses in [false, true] {
        for back_up in [BY_CP, IN_PLACE] {
            let mut cluster = Cluster::of(four(has_witnesses));
            let backup = back_up(cluster.disk(3));
            pay(&mut cluster, 3);
            cluster.roll_back(3, backup).start(3).run_until("the cue", |it| it.is_restored(3));
            assert_eq!(cluster.summary(3).disk_was_old, 1);

            // It is bound anew, and its witness is content: it restarts beside a dead validator.
            pay(cluster.kill(2).restart(3), 3);
            assert_eq!(cluster.summary(3).disk_was_old, 0);
        }
    }
}

#[test]
fn when_all_disks_are_put_back_nobody_votes_until_the_newest_return() {
    for (has_witnesses, back_up) in [(false, BY_CP), (true, BY_CP), (true, IN_PLACE)] {
        let mut cluster = Cluster::of(four(has_witnesses));
        let backups = ALL.map(|id| back_up(cluster.disk(id)));
        pay(&mut cluster, 0);
        let newest = ALL.map(|id| IN_PLACE(cluster.kill(id).disk(id)));
        ALL.into_iter().zip(backups).for_each(|(id, it)| _ = cluster.roll_back(id, it));
        start_all(&mut cluster);
        cluster.submit(1, "pay bob 10");
        assert_eq!(states(cluster.run_for(60 * SECOND)), [ASKING; 4]);

        ALL.into_iter().zip(newest).for_each(|(id, it)| _ = cluster.roll_back(id, it));
        start_all(&mut cluster);
        pay(&mut cluster, 1);
    }
}

fn note_in(witness: &MemoryDisk) -> String {
    witness.files().into_keys().find(|it| it.contains("/witness-")).unwrap()
}

#[test]
fn witnesses_that_are_all_old_empty_or_forged_vouch_for_nothing_until_the_operators_do() {
    let mut cluster = Cluster::of(four(true));
    let old = ALL.map(|id| cluster.run_for(SECOND).witness(id).snapshot());
    pay(&mut cluster, 0);
    // Without a lineage it does not even ask for a horizon.
    let restart_all = |cluster: &mut Cluster, state: VotingState| {
        ALL.into_iter().for_each(|id| _ = cluster.kill(id));
        start_all(cluster);
        assert_eq!(states(cluster), [state; 4]);
        ALL.into_iter().for_each(|id| _ = cluster.say_moved(id));
        start_all(cluster);
        assert_eq!(states(cluster), [VotingState::Voting; 4]);
        pay(cluster, 0);
    };
    ALL.into_iter().zip(old).for_each(|(id, it)| _ = cluster.replace_witness(id, it));
    restart_all(&mut cluster, ASKING);

    ALL.into_iter().for_each(|id| _ = cluster.replace_witness(id, MemoryDisk::new(0)));
    restart_all(&mut cluster, VotingState::Checking);

    // Another incarnation's name, with a counter that is high enough to count.
    for id in ALL {
        let witness = cluster.witness(id);
        witness.flip_bit(&note_in(witness), 0);
    }
    restart_all(&mut cluster, ASKING);

    // Each gets its neighbour's stamp, under its own name.
    let objects = ALL.map(|id| {
        let path = note_in(cluster.witness(id));
        (cluster.witness(id).read(&path, 0, usize::MAX).unwrap(), path)
    });
    for id in ALL {
        let (own, next) = (&objects[usize::from(id)], &objects[usize::from(id + 1) % 4]);
        cluster.witness(id).truncate(&own.1, 0).unwrap();
        cluster.witness(id).write(&own.1, 0, &next.0).unwrap();
    }
    restart_all(&mut cluster, ASKING);
}

#[test]
fn one_validator_whose_witness_is_lost_recovers_once_its_operator_has_said_so() {
    for restarts in [false, true] {
        let mut cluster = Cluster::of(four(true));
        pay(&mut cluster, 3);
        cluster.replace_witness(3, MemoryDisk::new(0));
        if restarts {
            cluster.restart(3);
        }
        pay(&mut cluster, 0);
        assert!(cluster.run_for(10 * SECOND).summary(3).awaits_witness);
        assert!(cluster.witness(3).files().is_empty());
        cluster.appoint_witness(3, Appointment::Gone).run_until("the cue", |it| it.is_restored(3));
        assert_ne!(cluster.summary(3).restore_block, Some(BlockNumber(0)), "it has not recovered");
        pay(cluster.kill(2).restart(3), 3);
    }
}

#[test]
fn a_validator_waits_for_its_witness_while_it_runs_and_at_a_start() {
    let mut cluster = Cluster::of(four(true));
    let request = cluster.set_witness_reachable(3, false).kill(2).submit_any(0, 100);
    assert!(!cluster.run_for(30 * SECOND).is_saved(request));
    cluster.set_witness_reachable(3, true).run_until("a receipt", |it| it.is_saved(request));
    cluster.set_witness_reachable(3, false);

    let summary = cluster.start(2).restart(3).run_for(10 * SECOND).summary(3);
    assert_eq!((summary.state, summary.awaits_witness), (VotingState::Checking, true));
    let summary = cluster.wipe(3).start(3).run_for(10 * SECOND).summary(3);
    assert_eq!((summary.state, summary.awaits_witness), (ASKING, true));
    cluster.set_witness_reachable(3, true).run_until("the cue", |it| it.is_restored(3));
    pay(cluster.kill(2), 3);
}

#[test]
fn folders_that_were_all_moved_wait_for_the_operators_word() {
    let mut cluster = Cluster::of(four(false));
    pay(&mut cluster, 0);
    ALL.into_iter().for_each(|id| _ = cluster.move_folder(id));
    // No start makes a copy pass for the original, or closes the way back.
    for _ in 0..2 {
        start_all(&mut cluster);
        assert_eq!(states(&cluster), [ASKING; 4]);
        assert!(ALL.iter().all(|id| cluster.summary(*id).is_only_a_copy));
        ALL.into_iter().for_each(|id| _ = cluster.cut_power(id));
    }
    ALL.into_iter().for_each(|id| _ = cluster.say_moved(id));
    start_all(&mut cluster);
    assert_eq!(states(&cluster), [VotingState::Voting; 4]);
    pay(&mut cluster, 0);
}

#[test]
fn the_operators_word_ends_no_other_recovery() {
    let mut cluster = Cluster::of(four(false));
    let backup = BY_CP(cluster.disk(3));
    pay(&mut cluster, 3);
    cluster.kill(2).roll_back(3, backup).start(3).run_for(SECOND);
    assert!(!cluster.summary(3).is_only_a_copy);

    // Nobody is left to tell it again that its disk is old.
    cluster.kill(0).kill(1).say_moved(3).start(3).run_for(SECOND);
    assert_eq!(cluster.summary(3).state, ASKING);
}

#[test]
fn a_copy_votes_at_once_if_its_witness_has_its_last_stamp() {
    let mut cluster = Cluster::of(four(true));
    pay(&mut cluster, 0);
    ALL.into_iter().for_each(|id| _ = cluster.move_folder(id).set_witness_reachable(id, false));
    start_all(&mut cluster);
    // Otherwise the last to read its witness could learn a horizon from the first three.
    cluster.hold(|it| matches!(it.recovery(), Some(RecoveryMessage::Newest(..))));
    ALL.into_iter().for_each(|id| _ = cluster.set_witness_reachable(id, true));
    assert_eq!(states(cluster.run_for(2 * SECOND)), [VotingState::Voting; 4]);
    pay(cluster.release(), 0);
}

#[test]
fn backups_from_an_outage_of_the_witnesses_lack_nothing_that_has_left() {
    for (back_up, state) in [(BY_CP, ASKING), (IN_PLACE, VotingState::Voting)] {
        let mut cluster = Cluster::of(four(true));
        pay(&mut cluster, 0);
        ALL.into_iter().for_each(|id| _ = cluster.set_witness_reachable(id, false));
        let requests = ALL.map(|id| cluster.submit_any(id, 100));
        let backups = ALL.map(|id| back_up(cluster.run_for(SECOND).disk(id)));
        assert!(!requests.iter().any(|it| cluster.run_for(10 * SECOND).is_saved(*it)));
        for (id, backup) in ALL.into_iter().zip(backups) {
            cluster.roll_back(id, backup).set_witness_reachable(id, true);
        }
        start_all(&mut cluster);
        assert_eq!(states(&cluster), [state; 4]);
    }
}

/// A recovery of more than f would end the cluster, so this fails on any that has no cause.
#[test]
fn power_cuts_and_failed_writes_never_make_a_disk_look_old_or_copied() {
    for seed in 0..30 {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::of(Shape { seed, ..four(true) });
        for _ in 0..40 {
            let id = rng.random_range(0..4);
            cluster.submit_any(rng.random_range(0..4), 100);
            match rng.random_range(0..3) {
                0 => cluster.disk(id).fail_sync_after(rng.random_range(0..10)),
                1 => cluster.restart(id).disk(id).cut_power_after(rng.random_range(0..40)),
                _ => {
                    cluster.cut_power(id).disk(id).cut_power_after(rng.random_range(0..40));
                    cluster.start(id);
                }
            }
            cluster.run_for(rng.random_range(SECOND / 100..2 * SECOND));
            ALL.into_iter().for_each(|id| _ = cluster.cut_power(id));
            start_all(&mut cluster);
            assert_eq!(states(&cluster), [VotingState::Voting; 4], "seed {seed}");
        }
    }
}

/// How often a transaction is in the log after a backup with its accepted batch has been put back. A handover
/// to so many `seats` has voided that batch, so it was sealed again and saved, and `then` more has happened.
fn copies_after_an_old_disk(seats: usize, then: fn(&mut Cluster)) -> usize {
    copies_once_it_returns(seats, then, |it| {
        assert_eq!(it.start(3).run_for(60 * SECOND).summary(3).disk_was_old, 1);
    })
}

/// The same, with the history in which the validator `returns` on that backup.
fn copies_once_it_returns(
    seats: usize,
    then: fn(&mut Cluster),
    returns: fn(&mut Cluster),
) -> usize {
    let mut cluster = Cluster::of(Shape { hands_over: true, spares: 1, ..four(true) });
    let request = cluster.lose(|it| it.to.0 == 3 && it.is_lane_vote()).submit_any(3, 100);
    assert!(cluster.run_for(SECOND).outcome(request).accepted.is_some());
    let (backup, mut terms) = (IN_PLACE(cluster.kill(3).disk(3)), cluster.draft());
    if seats != 4 {
        cluster.resize(seats, &mut terms);
    }
    cluster.release().hand_over(0, &terms).start(3).run_for(10 * SECOND);
    assert_eq!(cluster.positions_of(request).len(), 1);
    then(&mut cluster);
    returns(cluster.roll_back(3, backup));
    cluster.positions_of(request).len()
}

fn leaves(cluster: &mut Cluster) {
    let mut terms = cluster.draft();
    cluster.enrol(3, &mut terms).hand_over(0, &terms).run_for(10 * SECOND);
}

#[test]
fn a_leaver_that_restarts_after_its_old_disk_was_exposed_hands_on_nothing() {
    let restarts = |it: &mut Cluster| {
        assert_eq!(it.cut_off(3).start(3).run_for(5 * SECOND).summary(3).disk_was_old, 1);
        it.restart(3).run_for(SECOND).restart(3).release().run_for(60 * SECOND);
    };
    assert_eq!(copies_once_it_returns(4, leaves, restarts), 1);
}

#[test]
fn a_leaver_on_an_old_disk_hands_on_nothing_before_its_witness_has_answered() {
    let unheard = |it: &mut Cluster| {
        it.set_witness_reachable(3, false).start(3).run_for(60 * SECOND);
        it.set_witness_reachable(3, true).run_for(60 * SECOND);
        assert_eq!((it.summary(3).disk_was_old, it.summary(3).left_over), (1, vec![]));
    };
    assert_eq!(copies_once_it_returns(4, leaves, unheard), 1);
}

#[test]
fn an_old_disk_does_not_log_again_what_its_lost_history_has_sealed_anew() {
    let falls_far_behind = |it: &mut Cluster| _ = it.run_for_blocks(0, 300);
    let histories: [fn(&mut Cluster); 3] = [|_| {}, falls_far_behind, leaves];
    assert_eq!(histories.map(|then| copies_after_an_old_disk(4, then)), [1; 3]);
}

#[test]
fn an_old_disk_does_not_log_again_what_its_lost_history_has_sealed_for_more_seats() {
    let falls_far_behind = |it: &mut Cluster| _ = it.run_for_blocks(0, 300);
    let shrinks_again = |it: &mut Cluster| {
        let mut terms = it.draft();
        it.resize(4, &mut terms).hand_over(0, &terms).run_for(10 * SECOND);
    };
    let histories: [fn(&mut Cluster); 4] = [|_| {}, falls_far_behind, shrinks_again, leaves];
    assert_eq!(histories.map(|then| copies_after_an_old_disk(5, then)), [1; 4]);
}
