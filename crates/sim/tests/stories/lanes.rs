//! Dispersal: late batches, slow peers, quotas and forgotten generations.

use tidelog_core::{Generation, Quota};
use tidelog_protocol::wire::Channel;
use tidelog_sim::Cluster;

use crate::listening::Listen;
use crate::{MOMENT, SECOND, asynchronous};

#[test]
fn a_late_batch_is_ordered_without_being_proposed_again() {
    let mut cluster = Cluster::new(4);
    cluster.overhear();
    let payment = cluster.submit(3, "pay alice 10");
    cluster.hold_messages_from(3).run_for_blocks(0, 20);
    cluster.release().run_until_quiet();

    assert_eq!(cluster.positions_of(payment).len(), 1);
    let offers = cluster.overhear();
    let mut headers: Vec<_> =
        offers.iter().filter_map(|it| Some(it.offer()?.signed.header)).collect();
    headers.retain(|header| header.lane.0 == 3 && header.count > 0);
    headers.dedup();
    assert_eq!(headers.len(), 1);
}

#[test]
fn the_last_batch_of_a_lane_is_ordered_though_its_owner_takes_no_part_in_agreement() {
    let mut cluster = Cluster::of(asynchronous(4));
    cluster.lose(|packet| packet.from.0 == 3 && packet.agreement().is_some());
    let payment = cluster.submit(3, "pay alice 10");
    cluster.run_for(SECOND);
    assert!(cluster.is_saved(payment));
}

#[test]
fn a_peer_that_is_behind_is_offered_few_of_the_batches() {
    let mut cluster = Cluster::new(4);
    cluster.hold(|packet| packet.to.0 == 3 && packet.offer().is_some());
    cluster.run_for_blocks(0, 40).overhear();
    cluster.run_for_blocks(0, 100);

    let packets = cluster.overhear();
    let offers_to =
        |peer| packets.iter().filter(|it| it.to.0 == peer && it.offer().is_some()).count();
    assert!(4 * offers_to(3) < offers_to(1), "{} of {}", offers_to(3), offers_to(1));
}

#[test]
fn when_every_quorum_needs_a_slow_peer_the_owners_spread_over_all_of_them() {
    let mut cluster = Cluster::new(16);
    // Ten owners make 100 KB of chunks a second for each peer, and six peers can take 40.
    (10..16).for_each(|slow| _ = cluster.throttle(slow, 40_000.0));
    let mut load = |seconds: usize| {
        let mut payments = Vec::new();
        for at in (0..10).cycle().take(100 * seconds) {
            payments.push(cluster.submit_any(at, 6000));
            cluster.run_for(MOMENT / 10);
        }
        let unsaved = payments.iter().filter(|payment| !cluster.is_saved(**payment)).count();
        (unsaved, cluster.overhear())
    };
    load(15);
    let (unsaved, packets) = load(10);

    let offers_to =
        |peer| packets.iter().filter(|it| it.to.0 == peer && it.offer().is_some()).count();
    let offers: Vec<_> = (10..16).map(offers_to).collect();
    let fair = |count: &usize| (offers_to(0) / 8..offers_to(0) / 2).contains(count);
    assert!(offers.iter().all(fair), "{offers:?} of {}", offers_to(0));
    assert!(unsaved < 90, "{unsaved} wait, at 100 a second");
}

#[test]
fn an_owner_that_lacks_a_certificate_gets_round_to_the_peers_that_it_skips() {
    let mut cluster = Cluster::new(4);
    cluster.lose(|packet| packet.to.0 == 3 && packet.offer().is_some()).run_for_blocks(0, 40);

    // Validator 1 goes on answering promptly, and only its votes are missing.
    cluster.release().lose(|packet| packet.from.0 == 1 && packet.is_lane_vote());
    let payment = cluster.submit(0, "pay alice 10");
    cluster.run_until("the payment", |cluster| cluster.is_saved(payment));
}

#[test]
fn a_validator_whose_chunk_stream_is_paused_still_makes_the_quorum_for_others() {
    let mut cluster = Cluster::new(4);
    let is_chunks = |it: &tidelog_protocol::wire::Message| it.channel() == Channel::Chunks;
    cluster
        .kill(2)
        .hold(move |packet| packet.from.0 == 3 && packet.message().is_some_and(is_chunks));
    cluster.run_for_blocks(0, 5);
}

#[test]
fn an_owner_that_has_forgotten_a_header_opens_a_generation_and_loses_nothing_accepted_since() {
    let mut cluster = Cluster::of(asynchronous(4));
    cluster.run_for_blocks(3, 2).run_until_quiet();
    let copy = cluster.disk(3).snapshot();

    // Its peers vote for a batch, and never hear the counter that would show the roll-back.
    cluster.lose(|it| (it.from.0 == 3 && it.offer().is_none()) || it.to.0 == 3);
    cluster.submit(3, "forgotten");
    cluster.run_for(2 * MOMENT).roll_back(3, copy).run_for(MOMENT).release().start(3);

    let payment = cluster.submit(3, "pay alice 10");
    cluster.run_until("the payment", |cluster| cluster.is_saved(payment)).run_until_quiet();
    assert_eq!(cluster.positions_of(payment).len(), 1);
    assert_eq!(cluster.summary(3).generation, Generation(2));
}

#[test]
fn a_lane_with_more_unordered_batches_than_a_lowered_quota_allows_goes_on() {
    let mut cluster = Cluster::new(4);
    cluster.run_for_blocks(0, 1).run_until_quiet();
    // The voters miss its next batch, and take so many after it that they have no room for that one.
    let mut missed = None;
    cluster.lose(move |packet| {
        let id = packet.offer().filter(|_| packet.from.0 == 0).map(|it| it.signed.header.id());
        id.is_some_and(|id| *missed.get_or_insert(id) == id)
    });
    for _ in 0..150 {
        cluster.submit_any(0, 100);
        cluster.run_for(SECOND);
    }
    let quota = Quota { batches_per_s: 4, ..Quota::for_size(4) };
    cluster.restart_with(quota).release().run_until_quiet();
}
