//! Unclean batches whose chunks an earlier program has released and deleted (rule H11).

use tidelog_core::{Protocol, Slot, ValidatorId};
use tidelog_protocol::wire::retrieval::Message;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, EarlierRelease, Shape};
use tidelog_store::Judged;

use crate::SECOND;
use crate::handovers::{replace, resize};
use crate::listening::Listen;
use crate::mending::slots_judged;
use crate::restoring::{fill, read_with_a_new_disk};

const LIAR: u16 = 6;
const HONEST: [u16; 6] = [0, 1, 2, 3, 4, 5];

/// Two of seven only vote. The liar has unclean batches ordered, signs a release with the four others, and
/// is gone after the upgrade and the cut-over. With `is_sparing`, only validators 0 to 3 get its chunks. Returns an invalid
/// slot too.
fn upgraded(released: &[u16], is_sparing: bool) -> (Cluster, Slot) {
    upgraded_with(0, released, is_sparing)
}

fn upgraded_with(spares: usize, released: &[u16], is_sparing: bool) -> (Cluster, Slot) {
    let (vote_only, log_budget) = ((0..2).map(ValidatorId).collect(), Some(32_000));
    let mut cluster = Cluster::of(Shape {
        vote_only,
        log_budget,
        spares,
        ..Shape::of(7).with_liar(LIAR).founded_under(Protocol::UNSIGNED)
    });
    cluster.lose(move |it| is_sparing && it.from.0 == LIAR && it.offer().is_some() && it.to.0 >= 4);
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 10.0, batch_bytes: 3000 }]);
    cluster.run_until("unclean batches", |cluster| {
        [Judged::Mended, Judged::Invalid].iter().all(|it| slots_judged(cluster, 2, *it).len() > 2)
    });
    cluster.lie(LIAR, []).run_for(5 * SECOND);
    fill(cluster.release(), 20, 8000);
    cluster.run_for(10 * SECOND);

    let (signers, released) = ((2..7).collect(), released.to_vec());
    let invalid = cluster.invalid_slots()[0];
    assert!(cluster.upgrade_after(&EarlierRelease { signers, released }) > invalid);
    cluster.kill(LIAR).cut_over(2);
    (cluster, invalid)
}

/// How many honest validators have their own chunk of the batch at `slot`.
fn holders(cluster: &Cluster, slot: Slot) -> usize {
    let block = cluster.stores(3).store().blocks().containing(slot).unwrap().unwrap();
    let chunk_at = |id| cluster.stores(id).store().chunk(block.header(slot).unwrap(), slot);
    (0..LIAR).filter(|id| chunk_at(*id).unwrap().is_some()).count()
}

/// In the end no disk has seen the earlier program, and nobody has downloaded since.
#[test]
fn released_batches_outlive_every_disk_though_all_only_vote_after_the_upgrade() {
    let (mut cluster, invalid) = upgraded(&HONEST, false);
    assert_eq!(holders(&cluster, invalid), 0);
    let upgraded_at = cluster.ordered();
    HONEST.into_iter().for_each(|id| _ = cluster.set_vote_only(id, true).start(id));
    fill(cluster.run_until_quiet(), 30, 8000);
    for id in [2, 3, 4, 5, 0, 1, 2] {
        let retrieved = cluster.replace_disk(id).retrieved(id);
        assert!(invalid < retrieved && retrieved <= upgraded_at, "it has {retrieved} slots");
    }

    HONEST.into_iter().for_each(|id| _ = cluster.cut_power(id));
    HONEST.into_iter().for_each(|id| _ = cluster.start(id));
    cluster.run_until("all to be restored", |it| HONEST.iter().all(|id| it.is_restored(*id)));
    read_with_a_new_disk(&mut cluster, 3);
}

#[test]
fn released_batches_outlive_all_founders() {
    for is_sparing in [true, false] {
        let (mut cluster, invalid) =
            upgraded(if is_sparing { &[0, 1] } else { &HONEST }, is_sparing);
        for seat in [5, 2, 3, 4, 0, 1] {
            let at = (seat + 1) % LIAR;
            cluster.set_vote_only(seat, true).start(seat);
            assert!(replace(&mut cluster, seat, at).retrieved(seat) > invalid);
        }
        cluster.wipe(1).set_vote_only(1, false).start(1);
        cluster.run_until("it to be restored", |it| it.show_handover(1).is_restored(1));
        assert_eq!(cluster.run_until_quiet().read_everything().retrieved(1), cluster.ordered());
    }
}

/// The disk is lost before the new program has run for a moment.
#[test]
fn a_signer_that_begins_the_new_program_with_an_empty_disk_gets_its_verdicts_back() {
    let (mut cluster, invalid) = upgraded(&HONEST, false);
    cluster.set_vote_only(2, true).replace_disk(2);
    assert!(cluster.retrieved(2) > invalid);
}

/// Only three signers are left with the verdicts, and nobody with a chunk of an invalid batch.
#[test]
fn a_signer_may_lose_its_disk_while_the_others_still_download_the_legacy_slots() {
    let (mut cluster, invalid) = upgraded(&HONEST, false);
    cluster.lose(|it| {
        it.from.0 < 2 && it.envelope().is_some_and(|it| matches!(it.message, Message::Request(_)))
    });
    HONEST.into_iter().for_each(|id| _ = cluster.set_vote_only(id, true).start(id));
    fill(&mut cluster, 5, 1000);
    assert!(cluster.replace_disk(2).retrieved(2) > invalid);
    assert!([0, 1].iter().all(|id| cluster.retrieved(*id) <= invalid && !cluster.is_restored(*id)));

    cluster
        .release()
        .run_until("all to be restored", |it| HONEST.iter().all(|id| it.is_restored(*id)));
    read_with_a_new_disk(cluster.replace_disk(3).replace_disk(4), 5);
}

/// Fewer than k chunks are left, and no more than f validators have heard of the release.
#[test]
fn a_release_that_only_a_few_have_heard_of_holds_up_no_new_disk() {
    let (mut cluster, invalid) = upgraded(&[0, 1], true);
    assert_eq!(holders(&cluster, invalid), 2);
    cluster.replace_disk(5).replace_disk(0).replace_disk(1).replace_disk(4);
}

#[test]
fn validators_that_only_vote_download_the_legacy_slots_and_no_others() {
    let (mut cluster, invalid) = upgraded(&[], false);
    fill(&mut cluster, 10, 1000);
    cluster.run_until("all to be restored", |it| HONEST.iter().all(|id| it.is_restored(*id)));
    let end = cluster.stores(2).store().legacy_end().unwrap();
    assert!(invalid < end && end < cluster.ordered());
    assert_eq!([cluster.retrieved(0), cluster.retrieved(1)], [end; 2]);
}

#[test]
fn a_cluster_that_was_founded_with_signed_batches_has_no_legacy_slots() {
    let mut cluster = Cluster::of(Shape::of(4).founded_under(Protocol::SIGNED));
    fill(&mut cluster, 10, 1000);
    cluster.cut_over(0);
    (0..4).for_each(|id| _ = cluster.restart(id).run_until_quiet().replace_disk(id));
    cluster.run_for(5 * SECOND);
    for store in (0..4).map(|id| cluster.stores(id).store()) {
        assert_eq!((store.legacy_end(), store.released()), (Some(Slot(0)), Slot(0)));
    }
}

#[test]
fn released_batches_outlast_f_faults_of_a_larger_committee() {
    let (mut cluster, _) = upgraded_with(3, &HONEST, false);
    let end = resize(&mut cluster, 10).ordered();
    cluster.kill(2).kill(3).read_back(9, end).read_back(4, end);
}

/// Of the signers, only two are left in the end, and it takes three chunks to rebuild a batch.
#[test]
fn released_batches_outlast_the_leavers_and_f_faults_of_a_smaller_committee() {
    let (mut cluster, _) = upgraded(&HONEST, false);
    let end = resize(&mut cluster, 5).ordered();
    cluster.kill(5).kill(2).read_back(3, end).read_back(4, end);
}
