//! Leavers, founders and clients of a cluster whose number of seats has changed (rule H12).

use std::time::Duration;

use tidelog_api::Membership;
use tidelog_client::{Client, Options};

use super::consortium::Consortium;
use super::seats::where_nobody_downloads;
use crate::cluster::{eventually, payments, pinned, save};

/// Seven seats have saved a batch, and five are left. It takes three of those to rebuild it.
async fn shrunk_from_seven_to_five() -> Consortium {
    let mut cluster = where_nobody_downloads().await;
    for n in [5, 7] {
        cluster.resize(n).await;
        cluster.save_at(n - 1).await;
    }
    cluster.resize(5).await;
    for leaver in [5, 6] {
        destroy_when_free(&mut cluster, leaver).await;
    }
    cluster
}

async fn destroy_when_free(cluster: &mut Consortium, leaver: usize) {
    cluster.wait_for(leaver, |it| it.membership() == Membership::Left).await;
    cluster.wipe(leaver);
}

/// A leaver asks each member twice a second, so this leaves it time to be sent away.
async fn assert_stays(cluster: &Consortium, leaver: usize) {
    cluster.wait_for(leaver, |it| it.membership() != Membership::Member).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.wait_for(leaver, |_| true).await.membership(), Membership::Leaving);
}

#[tokio::test]
async fn a_removed_seat_waits_for_a_silent_one_only_until_that_is_replaced() {
    let mut cluster = shrunk_from_seven_to_five().await;
    cluster.wait_until_sound(0).await;
    cluster.wipe(3);
    cluster.resize(4).await;
    assert_stays(&cluster, 4).await;

    let (newcomer, terms) = cluster.enrol(3);
    cluster.run_newcomer(newcomer, &terms);
    cluster.pass(terms).await;
    destroy_when_free(&mut cluster, 4).await;
    cluster.nodes.stop(0);
    cluster.nodes.restart_as(1, false);
    cluster.assert_whole_log_at(1).await;
}

/// Its successor might be lying, and the three others would then have no chunk to spare.
#[tokio::test]
async fn after_a_shrinking_a_successors_word_does_not_send_its_leaver_away() {
    let mut cluster = shrunk_from_seven_to_five().await;
    cluster.resize(4).await;
    destroy_when_free(&mut cluster, 4).await;

    let (newcomer, terms) = cluster.enrol(1);
    cluster.pass(terms.clone()).await;
    cluster.nodes.stop(3);
    cluster.run_newcomer(newcomer, &terms);
    cluster.wait_for(newcomer, |it| it.is_restored_in(cluster.file.epoch())).await;
    assert_stays(&cluster, 1).await;

    cluster.nodes.run(3);
    destroy_when_free(&mut cluster, 1).await;
}

#[tokio::test]
async fn a_founder_goes_on_measuring_its_peers_when_a_quorum_is_more_than_it_started_with() {
    let mut cluster = Consortium::start().await;
    for n in [5, 7] {
        cluster.resize(n).await;
    }
    for _ in 0..2 {
        let before = cluster.wait_for(0, |_| true).await.down_bits_per_s;
        cluster.save_at(6).await;
        cluster.wait_for(0, |it| it.down_bits_per_s != before).await;
    }
    cluster.wait_until_sound(0).await;
}

#[tokio::test]
async fn a_founder_with_a_new_coin_starts_on_an_empty_disk_and_the_founding_file() {
    let mut cluster = Consortium::start().await;
    cluster.pass(cluster.draft()).await;
    cluster.resize(5).await;
    eventually(async || (cluster.keys(2).all().count() == 1).then_some(())).await;
    cluster.wipe(2);
    cluster.nodes.run(2);
    assert!(!cluster.wait_until_sound(2).await.lacks_coin_share);
    cluster.save_without(2, 0).await;
    cluster.assert_whole_log_at(2).await;
}

#[tokio::test]
async fn a_client_whose_home_seat_is_removed_starts_again_at_another() {
    let mut cluster = Consortium::start().await;
    for n in [5, 4] {
        cluster.resize(n).await;
    }
    let client = |failover| Client::of(cluster.file.clone(), Options { failover, ..pinned(4) });
    assert_eq!(save(&client(false).unwrap(), &payments(101..102)).await.len(), 1);
    assert_eq!(save(&client(true).unwrap(), &payments(100..101)).await.len(), 1);
}
