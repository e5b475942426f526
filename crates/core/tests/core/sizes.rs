//! Which seats can keep the batches of another number of seats (rule H12).

use tidelog_core::{Sizes, Slot, Thresholds, ValidatorId};

fn can_keep(earlier: usize, n: usize) -> bool {
    let size = Thresholds::of(n);
    Sizes::of(earlier).endangered(size.validators(), size.f).is_none()
}

#[test]
fn any_growth_keeps_old_batches_and_so_does_shrinking_while_a_quorum_has_k_seats() {
    for earlier in 4..=300 {
        for n in 4..=300 {
            let has_k = Thresholds::of(n).q >= Thresholds::of(earlier).k;
            assert_eq!(can_keep(earlier, n), n >= earlier || has_k, "from {earlier} to {n}");
        }
    }
}

#[test]
fn seats_that_keep_the_same_chunk_count_once() {
    let is_safe = |seats: &[u16]| {
        Sizes::of(4).endangered(seats.iter().copied().map(ValidatorId), 1).is_none()
    };
    assert!(is_safe(&[0, 1, 6]) && is_safe(&[0, 4, 1, 5]));
    assert!(!is_safe(&[0, 4, 8, 1]));
}

#[test]
fn old_batches_are_kept_by_exactly_those_sets_of_seats_that_outlast_any_f_of_them() {
    for (earlier, n) in (4..=10).flat_map(|earlier| (4..=10).map(move |n| (earlier, n))) {
        let (sizes, code) = (Sizes::of(earlier).then(Slot(1), n), Thresholds::of(earlier));
        let seats =
            |set: u32| Thresholds::of(n).validators().filter(move |it| set >> it.0 & 1 == 1);
        let rebuilds = |set| {
            let chunks = seats(set).fold(0_u32, |chunks, it| chunks | 1 << code.chunk_of(it).0);
            chunks.count_ones() as usize >= code.k
        };
        let faulty = (0..1_u32 << n).filter(|it| it.count_ones() as usize == Thresholds::of(n).f);
        let faulty = Vec::from_iter(faulty);
        for set in 0..1 << n {
            let is_safe = earlier == n || faulty.iter().all(|faulty| rebuilds(set & !faulty));
            assert_eq!(sizes.are_kept_by(seats(set)), is_safe, "{set:b} from {earlier} to {n}");
        }
    }
}

#[test]
fn a_slot_has_the_code_of_the_last_epoch_that_began_at_or_before_it() {
    let sizes = Sizes::of(4).then(Slot(5), 4).then(Slot(10), 5).then(Slot(10), 7).then(Slot(20), 6);
    assert_eq!([0, 9, 10, 19, 20].map(|it| sizes.at(Slot(it)).n), [4, 4, 7, 7, 6]);
    assert_eq!((sizes.changes(), sizes.newest().n, sizes.largest().n), (3, 6, 7));
}

#[test]
fn todays_seats_are_a_quorum_of_no_more_than_the_most_that_can_follow() {
    for n in Thresholds::SIZES {
        let most = Thresholds::of(n).most_seats_next();
        assert!(Thresholds::of(most).q <= n && n < Thresholds::of(most + 1).q, "{n}");
    }
}
