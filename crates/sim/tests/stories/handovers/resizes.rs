//! Adding and removing seats (rule H12).

use tidelog_core::{Slot, ValidatorId};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape, Signatures};
use tidelog_store::Judged;

use super::payments::pay_all;
use super::{all_save, founded, resize};
use crate::delays::REGIONS;
use crate::listening::Listen;
use crate::mending::slots_judged;
use crate::restoring::{fill, read_with_a_new_disk};
use crate::{MOMENT, SECOND};

fn only_voting(shape: Shape) -> Cluster {
    founded(Shape { vote_only: shape.most_seats().validators().collect(), ..shape })
}

#[test]
fn with_real_keys_and_only_the_coin_every_size_saves() {
    let mut shape = Shape { signatures: Signatures::Real, spares: 1, ..Shape::of(4) };
    shape.rules.leader_views = 0;
    let mut cluster = founded(shape);
    all_save(resize(&mut cluster, 5).kill(1), [0, 4]).start(1);
    all_save(resize(&mut cluster, 4).kill(4).kill(2), [0, 1]).read_everything();
}

#[test]
fn after_growing_old_batches_outlast_more_faults_than_their_founders_could_bear() {
    let mut cluster = only_voting(Shape { spares: 6, ..Shape::of(4) });
    for n in [5, 7, 10] {
        fill(&mut cluster, 8, 3000);
        resize(&mut cluster, n);
    }
    cluster.kill(0).kill(1).kill(2).set_vote_only(9, false).start(9);
    assert_eq!(all_save(&mut cluster, [9]).run_until_quiet().retrieved(9), cluster.ordered());
}

#[test]
fn after_shrinking_to_the_least_size_old_batches_outlast_the_leavers_and_f_more() {
    let mut cluster = only_voting(Shape::of(10));
    for n in [7, 5] {
        fill(&mut cluster, 8, 3000);
        resize(&mut cluster, n);
    }
    (4..10).for_each(|id| _ = cluster.kill(id));
    cluster.set_vote_only(0, false).start(0).run_until_quiet().read_everything();
    assert_eq!(cluster.retrieved(0), cluster.ordered());

    let mut terms = cluster.start(4).run_until_quiet().draft();
    let approved = cluster.resize(4, &mut terms).approve(&terms);

    assert_eq!(
        cluster.propose(0, &approved).run_for(10 * SECOND).epoch().number(),
        2,
        "four seats are too few"
    );
}

#[test]
fn a_batch_that_too_few_of_the_remaining_seats_hold_is_restored_from_the_removed_ones() {
    let mut cluster = only_voting(Shape::of(7));
    cluster.lose(|it| it.epoch == 0 && it.from.0 == 4 && it.to.0 < 2 && it.offer().is_some());
    let request = cluster.submit_any(4, 3000);
    cluster.run_until("a receipt", |it| it.is_saved(request)).kill(4);

    let mut terms = cluster.draft();
    cluster.resize(5, &mut terms).hand_over(0, &terms);
    cluster.run_until("all to enter", |it| (0..4).all(|id| it.summary(id).epoch == 1));
    assert!(!cluster.kill(5).kill(6).run_for(30 * SECOND).is_restored(0));

    cluster.start(6).run_until_quiet().kill(6).set_vote_only(0, false).start(0);
    assert_eq!(cluster.run_until_quiet().positions_of(request).len(), 1);
}

/// Shrinks seven seats to five. Seat 2 has lost its disk and seats 3 and 4 serve nothing, which leaves two chunks of three.
fn restore_seat_2_with_the_help_of_seat_5(cluster: &mut Cluster) {
    let mut terms = cluster.run_until_quiet().draft();
    cluster.wipe(2).resize(5, &mut terms).hand_over(0, &terms).run_for(3 * SECOND).kill(6);
    cluster.lose(|it| it.envelope().is_some() && [3, 4].contains(&it.from.0));
    cluster.start(2).run_until("it to be restored", |it| it.show_handover(2).is_restored(2));
}

#[test]
fn a_removed_seat_gives_the_chunks_that_thinning_has_left_it() {
    let vote_only = (0..5).map(ValidatorId).collect();
    let shape = Shape { vote_only, log_budget: Some(32_000), ..Shape::of(7) };
    let mut cluster = founded(shape);
    fill(cluster.kill(5), 60, 3000);
    cluster.start(5).run_until("thinning", |it| it.stores(5).store().health().thinned_below.0 > 20);
    restore_seat_2_with_the_help_of_seat_5(&mut cluster);
}

#[test]
fn a_removed_seat_gives_the_chunks_of_its_full_shares() {
    let mut cluster = only_voting(Shape::of(7).with_liar(6));
    cluster.lie(6, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_for(2 * SECOND).lie(6, []).run_until_quiet().replace_disk(5);
    let is_full = |slot| !cluster.stores(5).store().full_share(Slot(slot)).unwrap().is_empty();
    assert!((0..cluster.ordered().0).any(is_full));
    restore_seat_2_with_the_help_of_seat_5(&mut cluster);
}

#[test]
fn unclean_and_thinned_batches_read_the_same_at_seats_that_came_later() {
    let shape = Shape { spares: 3, log_budget: Some(32_000), ..Shape::of(4).with_liar(3) };
    let mut cluster = founded(Shape { vote_only: vec![ValidatorId(4)], ..shape });
    cluster.lie(3, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("unclean batches", |cluster| {
        [Judged::Mended, Judged::Invalid].iter().all(|it| slots_judged(cluster, 2, *it).len() > 2)
    });
    cluster.lie(3, []).run_for(5 * SECOND);
    resize(resize(&mut cluster, 5), 7).kill(3);
    read_with_a_new_disk(&mut cluster, 0);
    cluster.kill(1).read_everything();
}

#[test]
fn an_accepted_batch_that_is_coded_again_is_saved_once_and_kept_once() {
    let mut cluster = founded(Shape { spares: 1, ..Shape::of(4) });
    cluster.lose(|it| it.epoch == 0 && it.from.0 == 1 && it.offer().is_some());
    let request = cluster.submit_any(1, 3000);
    assert!(cluster.run_for(SECOND).outcome(request).accepted.is_some());

    assert!(resize(&mut cluster, 5).is_saved(request));
    let [position] = cluster.positions_of(request) else { panic!("it is not saved once") };
    let kept = Vec::from_iter(cluster.stores(1).store().own_batches().iter().map(|it| it.slot));
    assert_eq!(kept, [Some(position.slot)]);
}

#[test]
fn a_leaver_hands_on_its_batch_though_its_seat_has_been_added_again() {
    let mut cluster = founded(Shape::of(5));
    cluster.lose(|it| it.from.0 == 4 && it.offer().is_some());
    let request = cluster.submit_any(4, 3000);
    assert!(cluster.run_for(SECOND).outcome(request).accepted.is_some());

    let mut terms = resize(cluster.kill(4), 4).draft();
    cluster.resize(5, &mut terms).hand_over(0, &terms).release().start(4);
    cluster.run_until("it to hand on", |it| it.show_handover(4).has_handed_on(4));
    cluster.seat_newcomer(4, &terms).start(4);
    cluster.run_until("it to be restored", |it| it.show_handover(4).is_restored(4));
    assert_eq!(all_save(cluster.kill(1), [0, 4]).run_until_quiet().positions_of(request).len(), 1);
}

#[test]
fn each_payment_counts_once_wherever_in_a_change_of_size_its_gateway_is_or_fails() {
    const KEYS: u32 = 20;
    for step in 1..KEYS {
        for (n, fails_over) in [(4, false), (4, true), (7, false), (7, true)] {
            let shape = Shape { seed: step.into(), spares: 2, ..Shape::of(5).with_payers(1) };
            let mut cluster = founded(shape);
            let (first, standby) = (cluster.start_gateway(0, 4), cluster.start_gateway(0, 2));
            let mut terms = pay_all(&mut cluster, first, 1).draft();
            let approved = cluster.resize(n, &mut terms).approve(&terms);
            cluster.propose(3, &approved);
            (0..step).for_each(|key| _ = cluster.run_for(MOMENT / 10).pay(first, key));
            match fails_over {
                true => pay_all(cluster.stop_gateway(first), standby, KEYS),
                false => pay_all(&mut cluster, first, KEYS),
            };
            cluster.run_until("the handover", |it| it.epoch().number() == 1);
            pay_all(&mut cluster, standby, KEYS + 1);
            assert_eq!(cluster.run_until_quiet().payments_read(), u64::from(KEYS + 1));
        }
    }
}

#[test]
fn a_grown_committee_orders_as_fast_as_one_that_was_founded_at_that_size() {
    let blocks_in_ten_seconds = |cluster: &mut Cluster| {
        let before = cluster.newest_block();
        for at in (0..14).cycle().take(500) {
            cluster.submit_any(at, 100);
            cluster.run_for(SECOND / 50);
        }
        cluster.newest_block().0 - before.0
    };
    let [grown, usual] = [16, 19].map(|n| {
        let mut cluster = founded(Shape { spares: 19 - n, ..Shape::of(n) });
        blocks_in_ten_seconds(cluster.set_regions(REGIONS));
        let mut terms = cluster.draft();
        cluster.resize(19, &mut terms).hand_over(0, &terms);
        blocks_in_ten_seconds(&mut cluster)
    });

    assert!(grown * 10 >= usual * 9, "{grown} blocks against {usual}");
}
