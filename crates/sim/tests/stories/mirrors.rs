//! Mirrors follow the log whoever lies, and saving never needs them (rules U1, U3 and U7).

use std::time::Duration;

use tidelog_core::{BlockNumber, NodeId, Peer, Slot, ValidatorId};
use tidelog_protocol::retrieval::Storage;
use tidelog_protocol::wire::FEED_BYTES_PER_S;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::Disk;

use crate::SECOND;
use crate::restoring::{bytes_in, fetched_and_kept, fill};

/// `n` validators that only vote, and so many `mirrors`, of which the first few may be `liars`.
fn shape(n: u16, mirrors: usize, liars: u16) -> Shape {
    let (vote_only, lying_mirrors) =
        ((0..n).map(ValidatorId).collect(), (n..n + liars).map(NodeId).collect());
    Shape { vote_only, mirrors, lying_mirrors, ..Shape::of(n.into()) }
}

/// The bytes of retrieval that `to` has had from validators and from mirrors, since traffic was last taken.
fn downloaded(cluster: &mut Cluster, to: Peer) -> [usize; 2] {
    let traffic = cluster.take_mirror_traffic();
    [false, true].map(|of_mirrors| {
        let meant =
            traffic.iter().filter(|(ends, _)| (ends.0.is_mirror(), ends.1) == (of_mirrors, to));
        meant.map(|(_, it)| it.bulk).sum()
    })
}

/// How long after its receipt each of 100 transactions is at `mirror`, the shortest time first.
/// The `busy` validators have batches of their own ordered meanwhile.
fn delays(cluster: &mut Cluster, mirror: u16, busy: &[u16]) -> Vec<Duration> {
    let mut delays = Vec::from_iter((0..100).map(|_| {
        busy.iter().for_each(|at| _ = cluster.submit_any(*at, 3000));
        fill(cluster, 1, 30_000);
        let (saved, end) = (cluster.now(), cluster.ordered());
        cluster.run_until("the mirror", |it| it.mirrored(mirror) >= end).now() - saved
    }));
    delays.sort();
    println!("median {:?}, ninth decile {:?}, worst {:?}", delays[50], delays[90], delays[99]);
    delays
}

#[test]
fn a_mirror_reads_unclean_batches_too_while_no_validator_downloads() {
    let mut cluster = Cluster::of(shape(7, 1, 0).with_liar(6));
    cluster.lie(6, [Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 }, Lie::BadChunks]);
    fill(cluster.run_for(5 * SECOND), 8, 5000);
    cluster.kill(6).run_until_quiet().run_until_mirrored();
    assert!(cluster.invalid_slots().len() > 5 && cluster.proven_in_mended() > 0);
    assert!(cluster.inspect_mirror(7).is_clean(), "{:?}", cluster.inspect_mirror(7));
}

#[test]
fn a_mirrors_bucket_proves_a_liars_batches_though_validators_offer_their_verdicts() {
    let mut cluster = Cluster::of(Shape { mirrors: 2, ..Shape::of(7) }.with_liar(6));
    cluster.kill_mirror(8).lie(6, [Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 }]);
    fill(cluster.run_for(5 * SECOND), 8, 5000);
    cluster.kill(6).run_until_quiet().start_mirror(8);
    cluster.run_until_bucket_is_whole(7).run_until_bucket_is_whole(8);
    assert!(cluster.invalid_slots().len() > 5);
}

#[test]
fn saving_goes_on_while_all_mirrors_are_dead_and_each_catches_up_from_any_disk() {
    let mut cluster = Cluster::of(shape(4, 3, 0));
    fill(&mut cluster, 5, 1000);
    let old = cluster.run_until_mirrored().mirror_disk(6).snapshot();
    fill(&mut cluster, 5, 1000);
    cluster.kill_mirror(4).wipe_mirror(5, Slot(0)).roll_back_mirror(6, old);
    fill(&mut cluster, 40, 1000);
    cluster.start_mirror(4).start_mirror(5).start_mirror(6).run_until_mirrored();
    (4..7).for_each(|id| assert_eq!(cluster.mirrored(id), cluster.ordered()));
}

#[test]
fn a_mirror_takes_no_block_on_the_acks_of_f_validators() {
    let mut cluster = Cluster::of(shape(7, 1, 0).with_liar(5).with_liar(6));
    let head = cluster.run_until_mirrored().mirror_summary(7).block;
    cluster.cut_off_mirror(7, (0..5).map(|id| ValidatorId(id).into()).collect());
    cluster.lie(5, [Lie::Equivocate]).lie(6, [Lie::Equivocate]).run_for_blocks(0, 10);
    assert_eq!(cluster.run_for(10 * SECOND).mirror_summary(7).block, head);
    cluster.cut_off_mirror(7, Vec::new()).run_for_blocks(0, 10).run_until_mirrored();
}

#[test]
fn validators_that_lie_to_a_mirror_delay_few_of_its_batches() {
    for lie in [Lie::Tarpit, Lie::Withhold, Lie::FalseBatches, Lie::Replay] {
        let mut cluster = Cluster::of(shape(7, 1, 0).with_liar(5).with_liar(6));
        cluster.lie(5, [lie.clone()]).lie(6, [lie.clone()]);
        let delay = delays(&mut cluster, 7, &[])[90];
        assert!(delay < SECOND / 5, "{lie:?}: {delay:?}");
    }
}

#[test]
fn owners_that_are_late_with_their_own_batches_delay_few_others_at_a_mirror() {
    let mut cluster = Cluster::of(shape(7, 1, 0).with_liar(5).with_liar(6));
    cluster.lie(5, [Lie::Tarpit]).lie(6, [Lie::Tarpit]);
    let delay = delays(&mut cluster, 7, &[5, 6])[90];
    assert!(delay < SECOND / 5, "{delay:?}");
}

#[test]
fn a_mirror_downloads_a_batch_once_and_before_it_has_the_block() {
    let mut cluster = Cluster::of(shape(7, 1, 0));
    fill(&mut cluster, 10, 30_000);
    cluster.run_until_mirrored().run_for(2 * SECOND).take_mirror_traffic();
    let (mirror, mut before, mut after) = (Peer::Mirror(NodeId(7)), 0, 0);
    for _ in 0..50 {
        let end = cluster.ordered();
        cluster.submit_any(0, 30_000);
        cluster.run_until("its block", |it| it.mirror_summary(7).ordered > end);
        before += downloaded(&mut cluster, mirror)[0];
        cluster.run_until_mirrored();
        after += downloaded(&mut cluster, mirror)[0];
    }
    assert!(before > 3 * after && before + after < 50 * 36_000, "{before} bytes, and then {after}");
}

#[test]
fn mirrors_that_boast_and_answer_late_delay_no_fresh_batch_at_another() {
    let mut cluster = Cluster::of(shape(4, 8, 7));
    (4..11).for_each(|liar| _ = cluster.mirror_lies(liar, [Lie::Tarpit]));
    assert!(delays(&mut cluster, 11, &[])[99] < SECOND / 10);
}

#[test]
fn mirrors_share_barriers_and_get_past_validators_that_give_stale_ones() {
    let mut cluster = Cluster::of(shape(4, 8, 0).with_liar(0));
    cluster.run_for_blocks(1, 5).lie(0, [Lie::Replay]);
    let before = cluster.ordered();
    let reads = Vec::from_iter((4..12).map(|id| cluster.read_current_at_mirror(id)));
    cluster.run_until("all barriers", |it| reads.iter().all(|read| it.is_saved(*read)));
    assert!(reads.iter().all(|read| cluster.outcome(*read).saved.unwrap().slot >= before));
}

#[test]
fn leeching_mirrors_stay_within_the_budget_of_the_feed_and_starve_no_other() {
    let mut cluster = Cluster::of(shape(4, 8, 7));
    (4..11).for_each(|liar| _ = cluster.mirror_lies(liar, [Lie::Leech, Lie::Flood]));
    let began = cluster.run_for(2 * SECOND).now();
    cluster.take_mirror_traffic();
    let read = cluster.run_for_blocks(0, 20).read_current_at_mirror(11);
    assert!(cluster.run_for(SECOND).is_saved(read));
    cluster.run_until_mirrored().run_for(2 * SECOND);

    let budget = FEED_BYTES_PER_S as f64 * (cluster.now() - began).as_secs_f64();
    let traffic = cluster.take_mirror_traffic().into_iter();
    let fed: usize = traffic
        .filter(|((from, _), _)| *from == ValidatorId(0).into())
        .map(|(_, it)| it.feed)
        .sum();
    assert!((0.05..1.0).contains(&(fed as f64 / budget)), "{fed} bytes of {budget}");
}

#[test]
fn mirrors_cannot_help_f_validators_to_have_a_batch_taken_for_invalid() {
    let mut cluster = Cluster::of(shape(4, 8, 8).with_liar(3));
    (4..12).for_each(|liar| _ = cluster.mirror_lies(liar, [Lie::FalseVerdicts]));
    cluster.run_for_blocks(1, 40);
    cluster.lie(3, [Lie::FalseVerdicts]).wipe(0).set_vote_only(0, false).start(0).run_until_quiet();
    assert!(downloaded(&mut cluster, ValidatorId(0).into())[1] > 0);
    assert_eq!((cluster.retrieved(0), cluster.invalid_slots()), (cluster.ordered(), Vec::new()));
}

#[test]
fn a_late_mirror_begins_with_the_block_of_its_slot_and_keeps_all_later_batches_whole() {
    let mut cluster = Cluster::of(Shape { log_budget: Some(100_000), ..shape(4, 1, 0) });
    cluster.kill_mirror(4).run_for_blocks(0, 100);
    let requests = [0, 1, 2, 3].map(|at| cluster.submit_any(at, 10_000));
    cluster.run_until("receipts", |it| requests.iter().all(|request| it.is_saved(*request)));
    let saved = requests.map(|it| cluster.outcome(it).saved.unwrap().slot);
    fill(&mut cluster, 80, 10_000);
    let start_of = |slot| cluster.stores(0).block_of(slot).unwrap().block.first_slot;
    let from = saved.into_iter().find(|it| start_of(*it) < *it).unwrap();
    let start = start_of(from);

    cluster.wipe_mirror(4, from).start_mirror(4).run_until_mirrored();
    fill(cluster.kill_mirror(4).start_mirror(4), 4, 10_000);
    let stores = cluster.run_until_mirrored().mirror_stores(4);
    assert_eq!(stores.first_slot(), start);
    assert!(stores.read(start.minus(1)).is_none() && stores.block(BlockNumber(50)).is_none());
    assert_eq!(stores.root(stores.durable()), None);
    assert!(bytes_in(cluster.mirror_disk(4), "archive") > 700_000);
    assert!(cluster.inspect_mirror(4).is_clean(), "{:?}", cluster.inspect_mirror(4));
}

#[test]
fn a_late_mirror_repairs_a_batch_whose_hash_it_has_lost_too() {
    let mut cluster = Cluster::of(shape(4, 1, 0));
    let from = cluster.run_for_blocks(0, 3).ordered();
    fill(cluster.wipe_mirror(4, from).start_mirror(4), 80, 10_000);
    let disk = cluster.run_until_mirrored().kill_mirror(4).mirror_disk(4);
    disk.remove("log/tree").unwrap();
    disk.remove("log/0000000015").unwrap();
    cluster.start_mirror(4).run_until_mirrored();
}

#[test]
fn a_late_mirror_gets_its_log_back_whichever_of_its_files_are_lost() {
    for lost in
        ["losses", "log/index", "log/tree", "log/manifest", "log/0", "log", "blocks", "archive"]
    {
        println!("it loses {lost}");
        let mut cluster = Cluster::of(Shape { log_budget: Some(100_000), ..shape(4, 1, 0) });
        let from = cluster.run_for_blocks(0, 50).ordered();
        fill(cluster.wipe_mirror(4, from).start_mirror(4), 20, 10_000);
        let disk = cluster.run_until_mirrored().kill_mirror(4).mirror_disk(4);
        let paths = Vec::from_iter(disk.files().into_keys().filter(|it| it.starts_with(lost)));
        assert!(!paths.is_empty());
        paths.iter().for_each(|path| disk.remove(path).unwrap());
        fill(cluster.start_mirror(4), 4, 10_000);
        assert_eq!(cluster.run_until_mirrored().mirror_stores(4).first_slot(), from);
    }
}

#[test]
fn a_mirror_can_begin_at_the_end_of_an_idle_log_or_wait_for_a_later_slot() {
    let mut cluster = Cluster::of(shape(4, 2, 0));
    let end = cluster.run_for_blocks(0, 10).run_until_quiet().ordered();
    cluster.wipe_mirror(4, end).start_mirror(4).wipe_mirror(5, end.plus(5)).start_mirror(5);
    assert_eq!([4, 5].map(|id| cluster.run_for(SECOND).mirrored(id)), [end, Slot(0)]);
    cluster.run_for_blocks(0, 10).run_until_mirrored();
    assert_eq!([4, 5].map(|id| cluster.mirror_stores(id).first_slot()), [end, end.plus(5)]);
}

/// What does not fit the other's queue goes to validators, or a lying mirror could set the pace.
#[test]
fn a_mirror_that_is_far_behind_copies_most_from_another() {
    let mut cluster = Cluster::of(shape(7, 2, 0));
    fill(cluster.kill_mirror(8), 120, 100_000);
    cluster.run_until_mirrored().take_mirror_traffic();
    cluster.start_mirror(8).run_until_mirrored();
    let [of_validators, of_mirror] = downloaded(&mut cluster, Peer::Mirror(NodeId(8)));
    assert!(3 * of_validators < 2 * of_mirror, "{of_validators} and {of_mirror}");
}

/// Sixteen voters and three mirrors with a log of 6 MB.
fn with_log(liars: u16) -> Cluster {
    let mut cluster = Cluster::of(shape(16, 3, liars));
    fill(&mut cluster, 60, 100_000);
    cluster.run_until_quiet().run_for(5 * SECOND).take_mirror_traffic();
    cluster
}

/// k is 6, so its chunks have 1 MB.
#[test]
fn a_new_disk_gets_only_its_own_chunks_from_the_one_honest_mirror() {
    for lie in [Lie::BadChunks, Lie::FalseVerdicts] {
        let mut cluster = with_log(2);
        cluster.mirror_lies(16, [lie.clone()]).mirror_lies(17, [lie.clone()]);
        let (of_validators, kept) = fetched_and_kept(&mut cluster);
        let [_, of_mirrors] = downloaded(&mut cluster, ValidatorId(0).into());
        assert!(of_validators < 0.03 && kept < 0.19, "{lie:?}: {of_validators} and {kept}");
        assert!((1_000_000..3_200_000).contains(&of_mirrors), "{lie:?}: {of_mirrors}");
    }
}

#[test]
fn a_new_disk_rebuilds_if_mirrors_lie_or_are_silent_or_began_later() {
    let mut cluster = with_log(1);
    let end = cluster.ordered();
    cluster.mirror_lies(16, [Lie::BadChunks]).wipe_mirror(17, end).start_mirror(17);
    // Mirror 18 says that it has everything, and is never heard from again.
    cluster.wipe(0).start(0).run_for(SECOND / 20).kill_mirror(18);
    cluster.run_until("it to be restored", |it| it.is_restored(0));
    assert!((1_000_000..1_140_000).contains(&bytes_in(cluster.disk(0), "archive")));
}

#[test]
fn every_disk_is_replaced_among_lying_mirrors_and_a_new_mirror_still_reads_every_slot() {
    let mut cluster = Cluster::of(shape(7, 3, 2).with_liar(6));
    cluster.mirror_lies(7, [Lie::BadChunks, Lie::FalseReports]).mirror_lies(8, [Lie::Replay]);
    for _ in 0..2 {
        cluster.lie(6, [Lie::Miscode { batches_per_s: 10.0, batch_bytes: 3000 }]);
        fill(cluster.run_for(3 * SECOND), 8, 5000);
        cluster.lie(6, [Lie::BadChunks]);
        (0..6).for_each(|id| _ = cluster.replace_disk(id));
    }
    cluster.kill(6).kill_mirror(7).kill_mirror(8);
    cluster.wipe_mirror(9, Slot(0)).start_mirror(9).run_until_mirrored();
    assert!(cluster.invalid_slots().len() > 10);
}

/// The bytes that a mirror is fed for each block, and that it fetches for each that it has missed,
/// once so many `accounts` have paid.
fn bytes_for_a_block(accounts: u16) -> [usize; 2] {
    let mut cluster = Cluster::of(shape(4, 1, 0).with_payers(accounts));
    let pay = |cluster: &mut Cluster, gateway, key| {
        while !cluster.run_for(SECOND / 10).pay(gateway, key) {}
    };
    let gateways = Vec::from_iter((0..accounts).map(|it| cluster.start_gateway(it, it % 4)));
    (0..).zip(&gateways).for_each(|(key, it)| _ = cluster.pay(*it, key));
    (0..).zip(&gateways).for_each(|(key, it)| pay(&mut cluster, *it, key));
    gateways[1..].iter().for_each(|it| _ = cluster.stop_gateway(*it));
    [false, true].map(|is_missed| {
        let first = cluster.run_until_mirrored().mirror_summary(4).block;
        if is_missed {
            cluster.kill_mirror(4);
        }
        cluster.take_mirror_traffic();
        (0..60).for_each(|key| {
            pay(&mut cluster, gateways[0], 1000 * (1 + u32::from(is_missed)) + key)
        });
        if is_missed {
            cluster.start_mirror(4);
        }
        let blocks = cluster.run_until_mirrored().mirror_summary(4).block.0 - first.0;
        let traffic = cluster.take_mirror_traffic().into_iter().filter(|it| it.0.1.is_mirror());
        traffic.map(|(_, it)| it.feed + it.bulk).sum::<usize>() / blocks as usize
    })
}

#[test]
fn a_block_costs_a_mirror_no_more_bytes_once_many_accounts_have_paid() {
    let [few, many] = [1, 40].map(bytes_for_a_block);
    println!("{few:?} bytes with one account, and {many:?} with 40");
    assert!(few.iter().zip(many).all(|(few, many)| many < few + 500), "{few:?}, {many:?}");
}
