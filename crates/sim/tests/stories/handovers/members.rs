//! New holders of a seat, new releases, and the coin (rules H2, H5, H8 and H10).

use tidelog_core::{Protocol, Slot, Terms, ValidatorId};
use tidelog_sim::lies::Lie;
use tidelog_sim::{Foresight, Shape, Signatures};

use super::{all_save, founded, order, renew, replace};
use crate::listening::Listen;
use crate::restoring::fill;
use crate::{SECOND, asynchronous};

#[test]
fn every_slot_reads_after_all_founders_have_gone_with_their_disks() {
    let vote_only = (0..7).map(ValidatorId).collect();
    let mut cluster = founded(Shape { vote_only, ..Shape::of(7).with_liar(6) });
    cluster.lie(6, [Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 }]).run_for(4 * SECOND);
    cluster.lie(6, [Lie::BadChunks]);
    for seat in 0..7 {
        fill(&mut cluster, 4, 8000);
        replace(&mut cluster, seat, (seat + 1) % 6);
    }

    cluster.kill(5).kill(6).set_vote_only(0, false).start(0).run_until_quiet().read_everything();
    assert_eq!(cluster.retrieved(0), cluster.ordered());
    assert!(!cluster.invalid_slots().is_empty());
}

#[test]
fn a_newcomer_that_waits_beforehand_votes_without_a_recovery() {
    let mut cluster = founded(Shape { signatures: Signatures::Real, ..Shape::of(4) });
    let mut terms = cluster.draft();
    cluster.enrol(3, &mut terms).seat_newcomer(3, &terms).start(3);
    let early = cluster.submit_any(3, 100);
    assert!(cluster.run_for(SECOND).outcome(early).refused.is_some());

    // A recovery would need the answers of all three others.
    cluster.lose(|it| it.from.0 == 0 && it.to.0 == 3).hand_over(1, &terms).run_for(SECOND);
    all_save(cluster.kill(0), 1..4);
}

#[test]
fn a_leaver_that_alone_has_the_proof_passes_it_on() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.lose(|it| it.is_handover_signature() && it.to.0 != 3).draft();
    cluster.enrol(3, &mut terms).hand_over(0, &terms);
    all_save(cluster.kill(3), 0..3);
}

#[test]
fn a_key_that_was_retired_two_charters_ago_is_not_listed_again() {
    let mut cluster = founded(Shape::of(4));
    let (founders, mut terms) = (cluster.draft().seats, cluster.draft());
    renew(cluster.rotate(3, &mut terms).hand_over(0, &terms), 0);

    let relapse = Terms { seats: founders, ..cluster.draft() };
    assert_eq!(order(&mut cluster, 0, &relapse).epoch().number(), 2);
}

#[test]
fn a_new_protocol_waits_until_a_quorum_has_installed_it() {
    let mut cluster = founded(Shape::of(4).founded_under(Protocol::UNSIGNED));
    cluster.install(2, Protocol::UNSIGNED).install(3, Protocol::UNSIGNED).run_until_quiet();
    let mut terms = cluster.draft();
    terms.amend(Protocol::CURRENT, |_| {});
    let request = cluster.hand_over(0, &terms).submit_any(0, 100);
    assert!(!cluster.run_for(20 * SECOND).is_saved(request));

    cluster.install(2, Protocol::CURRENT).run_until("a receipt", |it| it.is_saved(request));
    assert!(cluster.epoch().first_block.block.accounts_root.is_some());
}

#[test]
fn a_cluster_that_was_founded_with_signed_batches_has_no_legacy_slots_in_any_epoch() {
    let mut cluster = founded(Shape::of(4));
    let mut terms = cluster.run_for_blocks(0, 5).draft();
    cluster.enrol(3, &mut terms).hand_over(0, &terms).lose(|it| it.is_bulk());
    cluster.seat_newcomer(3, &terms).start(3).run_for(5 * SECOND).restart(3).run_for(5 * SECOND);
    assert_eq!(cluster.stores(3).store().must_retrieve_below(), Slot(0));
    cluster.release().run_until("it to be restored", |it| it.is_restored(3));
    assert_eq!(cluster.stores(3).store().legacy_end(), Some(Slot(0)));
}

#[test]
fn asynchronous_views_go_on_with_f_leaked_shares_of_the_coin() {
    let mut cluster =
        founded(Shape { signatures: Signatures::Real, ..asynchronous(4).with_liar(0) });
    replace(&mut cluster, 3, 1).lie(0, [Lie::Stall]).target_winners(Foresight::Leaked);
    let request = cluster.submit_any(3, 100);
    assert!(cluster.run_for_blocks(1, 20).is_saved(request));
}

#[test]
fn a_newcomer_without_a_share_of_the_coin_votes_and_only_asynchronous_views_need_all_others() {
    let mut cluster = founded(Shape { signatures: Signatures::Real, ..asynchronous(4) });
    let mut terms = cluster.draft();
    cluster.expel(3, &mut terms).seat_newcomer(3, &terms).start(3).hand_over(0, &terms);
    let with_leaders = Terms { leader_views: 3, ..all_save(&mut cluster, [3]).draft() };
    assert_eq!(cluster.summary(0).ignored, []);

    all_save(cluster.hand_over(0, &with_leaders).run_for(SECOND).kill(2), [3]);
}

/// With one validator away, every coin needs the share of the seat that had none before.
#[test]
fn a_new_key_for_the_coin_gives_a_seat_without_a_share_one_again() {
    let mut cluster = founded(Shape { signatures: Signatures::Real, ..asynchronous(4) });
    let mut terms = cluster.draft();
    cluster.expel(3, &mut terms).seat_newcomer(3, &terms).start(3).hand_over(0, &terms);

    let mut next = all_save(&mut cluster, [3]).draft();
    cluster.rotate(1, &mut next).deal_coin(&mut next);
    assert!((0..).zip(&next.seats).any(|(seat, it)| it.coin_share != seat));
    all_save(cluster.hand_over(0, &next).run_for(SECOND).kill(2).restart(3), [0, 1, 3]);
    assert_eq!(cluster.run_for_blocks(3, 10).summary(0).ignored, []);
}
