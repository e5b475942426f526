//! Liars can neither move the time or the beat ahead, nor stop them (rules T1, T2, T4 and T5).

use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};

use super::{DAY, MINUTE, YEAR, assert_saves, doubters, each, seeded};
use crate::SECOND;

/// The first f validators tell these `lies`. The first of them leads.
fn lying(shape: Shape, lies: &[Lie]) -> Cluster {
    let liars = 0..shape.thresholds().f as u16;
    let mut cluster = Cluster::of(liars.clone().fold(shape, Shape::with_liar));
    liars.for_each(|liar| _ = cluster.lie(liar, lies.to_vec()));
    cluster
}

#[test]
fn false_timestamps_and_ticks_stop_neither_entries_nor_beats() {
    let mixtures = [
        &[Lie::FalseClock][..],
        &[Lie::FalseTicks],
        &[Lie::FalseClock, Lie::FalseTicks, Lie::Equivocate],
        &[Lie::FalseClock, Lie::SlowLeader],
        &[Lie::FalseClock, Lie::HideDecision],
    ];
    for (seed, lies) in (0..20).zip(mixtures.into_iter().cycle()) {
        let n = if seed & 1 == 0 { 4 } else { 7 };
        let mut cluster = lying(seeded(n, seed), lies);
        while cluster.now() < 2 * MINUTE {
            assert_saves(cluster.run_for(SECOND / 4), n as u16 - 1);
        }
        // A liar's tick puts off the others' for 10 s.
        assert!(cluster.beat().0 >= 5, "seed {seed}: only {} beats", cluster.beat());
        assert!(lies.iter().all(|lie| cluster.lies_told().contains_key(lie.name())));
    }
}

#[test]
fn liars_that_second_f_wrong_clocks_move_no_right_one() {
    for (seed, error) in (0..).zip([90, 86_400, -90, -86_400]) {
        let mut cluster = lying(seeded(7, seed), &[Lie::FalseClock, Lie::FalseTicks]);
        cluster.set_clock(2, error).confirm_clock(2).set_clock(3, error);
        for at in (0..7).cycle().take(240) {
            cluster.run_for(SECOND / 2).submit_any(at, 100);
            assert!(doubters(&cluster, &[4, 5, 6]).is_empty());
        }
        cluster.set_clock(2, 0).set_clock(3, 0).run_for(5 * SECOND);
        assert_saves(&mut cluster, 6);
    }
}

#[test]
fn f_liars_that_name_its_wall_clock_end_no_validators_doubt() {
    let mut cluster = lying(Shape::of(7), &[]);
    for id in [0, 1, 6] {
        cluster.set_clock(id, YEAR);
    }
    each(&mut cluster, &[0, 1], Cluster::confirm_clock).run_for(2 * MINUTE);
    assert_eq!(doubters(&cluster, &[0, 1, 6]), [6]);
}

#[test]
fn liars_cannot_step_through_a_weeks_outage_in_beats() {
    let mut cluster = lying(Shape::of(4), &[Lie::FalseClock, Lie::FalseTicks]);
    let before = each(cluster.run_for(MINUTE), &[1, 2, 3], Cluster::kill).beat();
    each(cluster.skip_time(7 * DAY), &[1, 2, 3], Cluster::start);
    each(&mut cluster, &[1, 2, 3], Cluster::confirm_clock).run_for(MINUTE);
    assert!((before.plus(2)..=before.plus(7)).contains(&cluster.beat()), "{}", cluster.beat());
}
