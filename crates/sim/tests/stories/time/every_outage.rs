//! Every way in which four validators can come through an outage, with right clocks and with wrong
//! ones, and many ways in which clocks can creep (rule T4).

use std::time::Duration;

use tidelog_sim::{Cluster, Shape};

use super::{
    ALL, DAY, HOUR, MINUTE, YEAR, assert_paid, assert_saves, doubters, each, paying, set_clocks,
    timed,
};
use crate::SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    RunsOn,
    Restarts,
    Boots,
    Dies,
}

/// All choices of fates that leave a quorum, up to the order of the seats.
fn every_outage() -> impl Iterator<Item = [Fate; 4]> {
    let fates = [Fate::RunsOn, Fate::Restarts, Fate::Boots, Fate::Dies];
    let all = (0..256).map(move |code: usize| [0, 2, 4, 6].map(|shift| fates[code >> shift & 3]));
    all.filter(|it| it.is_sorted() && it[2] != Fate::Dies)
}

/// Plays an outage of this `length`, in which all clocks go ahead by `seconds`. Returns those that
/// run after it.
fn play(cluster: &mut Cluster, fates: [Fate; 4], length: Duration, seconds: i64) -> Vec<u16> {
    play_with(cluster, fates, length, |it| set_clocks(it, ALL, seconds))
}

/// The same, with clocks that are `set` in any way.
fn play_with(
    cluster: &mut Cluster,
    fates: [Fate; 4],
    length: Duration,
    set: impl FnOnce(&mut Cluster) -> &mut Cluster,
) -> Vec<u16> {
    let with = |wanted: &[Fate]| {
        Vec::from_iter(ALL.iter().copied().filter(|id| wanted.contains(&fates[usize::from(*id)])))
    };
    cluster.run_for(SECOND);
    with(&[Fate::Restarts, Fate::Dies]).into_iter().fold(&mut *cluster, Cluster::kill);
    with(&[Fate::Boots]).into_iter().fold(&mut *cluster, Cluster::cut_power);
    set(cluster.skip_time(length));
    with(&[Fate::Restarts, Fate::Boots]).into_iter().fold(cluster, Cluster::start);
    with(&[Fate::RunsOn, Fate::Restarts, Fate::Boots])
}

#[test]
fn right_clocks_need_no_operator_after_any_outage() {
    for fates in every_outage() {
        for length in [SECOND, 31 * MINUTE, 400 * DAY] {
            println!("{fates:?} for {length:?}");
            let (mut cluster, gateway) = paying(Shape::of(4));
            let running = play(&mut cluster, fates, length, 0);
            let sent = cluster.true_time();
            assert_paid(&mut cluster, (gateway, 1), sent, 10 * SECOND);
            running.iter().for_each(|at| _ = assert_saves(&mut cluster, *at));
        }
    }
}

#[test]
fn clocks_that_are_all_ahead_move_no_time_unless_a_quorum_of_machines_has_booted() {
    let boots = |fates: &[Fate; 4]| fates.iter().filter(|it| **it == Fate::Boots).count();
    for fates in every_outage().filter(|it| boots(it) < 3) {
        for seconds in [70, 20 * 60, YEAR] {
            println!("{fates:?}, {seconds} s ahead");
            let mut cluster = timed(Shape::of(4));
            let running = play(&mut cluster, fates, 15 * SECOND, seconds);
            for at in running.iter().cycle().take(20) {
                cluster.run_for(2 * SECOND).submit_any(*at, 100);
            }
            set_clocks(&mut cluster, ALL, 0).run_for(10 * SECOND);
            running.iter().for_each(|at| _ = assert_saves(&mut cluster, *at));
        }
    }
}

#[test]
fn one_fast_clock_holds_up_nothing_in_its_lane_after_any_outage() {
    for fates in every_outage().filter(|it| it[3] != Fate::Dies) {
        for (fast, submits) in ALL.iter().flat_map(|id| [(*id, true), (*id, false)]) {
            println!("{fates:?}, {fast} is fast, and a client submits there: {submits}");
            let mut cluster = timed(Shape::of(4));
            play_with(&mut cluster, fates, HOUR, |it| it.set_clock(fast, 8 * 3600));
            for _ in 0..if submits { 20 } else { 0 } {
                let request = cluster.run_for(SECOND / 10).submit_any(fast, 100);
                assert!(cluster.run_for(SECOND / 10).outcome(request).accepted.is_none());
            }
            let barrier = cluster.run_for(MINUTE).read_current(fast);
            assert!(cluster.run_for(5 * SECOND).is_saved(barrier), "its lane is held up");
            assert_saves(&mut cluster, (fast + 1) % 4);
        }
    }
}

#[test]
fn a_founder_with_a_fast_clock_holds_up_nothing_in_its_lane() {
    for &fast in ALL {
        let mut cluster = Cluster::of(Shape { hands_over: true, is_hasty: false, ..Shape::of(4) });
        each(&mut cluster, ALL, Cluster::cut_power).set_clock(fast, 8 * 3600);
        each(&mut cluster, ALL, Cluster::start);
        let [early, right] = [fast, (fast + 1) % 4].map(|id| cluster.submit_any(id, 100));
        assert!(cluster.run_for(3 * SECOND).is_saved(right), "{fast} holds up another");
        assert!(cluster.outcome(early).refused.is_some(), "{fast} leaves its client waiting");
        let barrier = cluster.run_for(MINUTE).read_current(fast);
        assert!(cluster.run_for(5 * SECOND).is_saved(barrier), "the lane of {fast} is held up");
    }
}

#[test]
fn no_clock_that_is_over_5_s_fast_accepts_a_transaction_after_any_outage_or_holds_up_its_lane() {
    for fates in every_outage().filter(|it| it[3] != Fate::Dies) {
        for (fast, seconds) in [(0, 20), (3, 20), (3, 50), (3, 8 * 3600)] {
            if fates[usize::from(fast)] == Fate::RunsOn {
                continue;
            }
            println!("{fates:?}, and {fast} is {seconds} s fast");
            let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
            play_with(&mut cluster, fates, 10 * SECOND, |it| it.set_clock(fast, seconds));
            for _ in 0..20 {
                let request = cluster.submit_any(fast, 100);
                assert!(cluster.run_for(SECOND / 10).outcome(request).accepted.is_none());
            }
            let barrier = cluster.run_for(12 * SECOND).read_current(fast);
            assert!(cluster.run_for(2 * SECOND).is_saved(barrier), "its lane is held up");
        }
    }
}

#[test]
fn a_right_clock_on_trial_delays_no_transaction_by_a_second_after_a_restart_in_an_idle_log() {
    for idle in 0..12 {
        let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
        let request = cluster.run_for(SECOND * idle).restart(1).submit_any(1, 100);
        assert!(cluster.run_for(SECOND).is_saved(request), "after {idle} s");
    }
}

#[test]
fn one_fast_clock_after_a_boot_does_not_stop_the_log_beside_a_dead_validator() {
    for fates in every_outage().filter(|it| it[2..] == [Fate::Boots, Fate::Dies]) {
        println!("{fates:?}");
        let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
        play_with(&mut cluster, fates, HOUR, |it| it.set_clock(2, 8 * 3600));
        for at in [0, 1, 0, 1] {
            let request = cluster.run_for(20 * SECOND).submit_any(at, 100);
            assert!(cluster.run_for(20 * SECOND).is_saved(request));
        }
    }
}

#[test]
fn a_founding_saves_its_first_transaction_at_once_even_without_leaders() {
    let mut shape = Shape { is_hasty: false, ..Shape::of(4) };
    shape.rules.leader_views = 0;
    let mut cluster = Cluster::of(shape);
    let request = cluster.submit_any(0, 100);
    assert!(cluster.run_for(3 * SECOND).is_saved(request));
}

/// The two histories of the proof that this cannot be had beside the first test of this file.
#[test]
#[should_panic(expected = "is of the future")]
fn a_quorum_of_machines_that_boot_with_clocks_ahead_does_move_time_ahead() {
    let mut cluster = timed(Shape::of(4));
    play(&mut cluster, [Fate::Boots; 4], SECOND, YEAR);
    cluster.run_for(MINUTE);
}

#[test]
fn however_clocks_creep_their_validators_believe_them_only_a_minute_beyond_the_furthest_base() {
    let bases = [[0, 0, 0, 0], [0, 0, 1, 1], [0, 0, 50, 50], [0, 10, 20, 30], [0, 30, 30, 30]];
    for (bases, step) in bases.into_iter().flat_map(|it| [3, 25, 50].map(|step| (it, step))) {
        for (sign, restarts) in [(1, false), (1, true), (-1, false), (-1, true)] {
            println!("{bases:?} in steps of {step} s, times {sign}, with restarts: {restarts}");
            let mut cluster = timed(Shape::of(4));
            cluster.excuse_lead(SECOND * (bases[3] + 60) as u32);
            for (id, base) in (0..).zip(bases) {
                cluster.set_clock(id, sign * base).confirm_clock(id);
            }
            for (turn, error) in (0..).zip((bases[3]..bases[3] + 170).step_by(step)) {
                set_clocks(&mut cluster, ALL, sign * error).run_for(2 * SECOND);
                if restarts {
                    cluster.kill(turn % 4).start(turn % 4);
                }
                cluster.run_for(SECOND).submit_any(turn % 4, 100);
                let is_beyond = error > bases[3] + 60;
                assert!(!is_beyond || doubters(&cluster, ALL) == ALL, "at {error} s");
            }
        }
    }
}

#[test]
fn right_clocks_on_trial_refuse_no_transaction_after_an_outage_beside_a_dead_validator() {
    for (fate, dead) in
        [Fate::Restarts, Fate::Boots].into_iter().flat_map(|it| [0, 1, 2, 3].map(|dead| (it, dead)))
    {
        let mut fates = [fate; 4];
        fates[dead] = Fate::Dies;
        let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
        let running = play(&mut cluster, fates, 6 * SECOND, 0);
        // The first block takes longer than a transaction may wait in an overloaded lane.
        cluster.run_for(SECOND / 10).hold(|_| true);
        let requests = Vec::from_iter(running.iter().map(|at| cluster.submit_any(*at, 100)));
        cluster.run_for(2 * SECOND).release().run_for(10 * SECOND);
        assert!(requests.into_iter().all(|it| cluster.is_saved(it)), "{fates:?}");
    }
}

#[test]
fn a_clock_that_is_3_s_fast_passes_its_trial_at_once_beside_a_dead_validator() {
    let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
    cluster.kill(3).kill(1).set_clock(1, 3).run_for(6 * SECOND).start(1);
    let request = cluster.submit_any(1, 100);
    assert!(cluster.run_for(2 * SECOND).outcome(request).accepted.is_some());
}

#[test]
fn a_trial_that_cannot_end_leaves_no_client_waiting_and_is_not_called_an_overload() {
    let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
    play(&mut cluster, [Fate::Boots; 4], 6 * SECOND, 0);
    let request = cluster.run_for(SECOND / 10).hold(|_| true).submit_any(0, 100);
    let refused = cluster.run_for(7 * SECOND).outcome(request).refused;
    assert_eq!(refused, Some(tidelog_protocol::Refusal::ClockInDoubt));
}

#[test]
fn a_peer_that_dies_just_after_a_boot_does_not_keep_a_fast_clock_from_being_outvoted() {
    for seconds in [20, 50] {
        let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
        play_with(&mut cluster, [Fate::Boots; 4], SECOND, |it| it.set_clock(2, seconds));
        cluster.run_for(SECOND).kill(3);
        for _ in 0..70 {
            let request = cluster.submit_any(2, 100);
            assert!(cluster.run_for(SECOND).outcome(request).accepted.is_none());
        }
    }
}

#[test]
fn a_fast_clock_that_was_outvoted_accepts_no_transaction_when_its_peers_boot() {
    for length in [SECOND, HOUR] {
        let mut cluster = timed(Shape { is_hasty: false, ..Shape::of(4) });
        assert_saves(&mut cluster, 3);
        cluster.set_clock(3, 50).read_current(3);
        cluster.run_for(12 * SECOND);
        play_with(
            &mut cluster,
            [Fate::Boots, Fate::Boots, Fate::Boots, Fate::RunsOn],
            length,
            |it| it,
        );
        for _ in 0..200 {
            let request = cluster.submit_any(3, 100);
            assert!(cluster.run_for(SECOND / 10).outcome(request).accepted.is_none());
        }
        assert_saves(cluster.set_clock(3, 0).run_for(SECOND), 3);
    }
}
