//! Seats change hands.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidelog_api::{Membership, State};
use tidelog_node::Config;

use super::consortium::Consortium;
use crate::cluster::Cluster;
use crate::slow_disk::unless_refused;

#[tokio::test]
async fn a_leaver_stays_until_its_successor_is_restored_which_then_restarts_without_its_charter() {
    let mut cluster = Consortium::start().await;
    let (newcomer, terms) = cluster.enrol(1);
    let refusal = Config::load(cluster.nodes.config_file(newcomer)).err().unwrap();
    assert!(refusal.remedy.contains("--charter"), "{refusal}");
    cluster.pass(terms.clone()).await;
    cluster.save_at(0).await;
    assert_eq!(cluster.wait_for(1, |it| it.epoch == 1).await.membership(), Membership::Leaving);

    // A recovery would need all three others.
    cluster.run_newcomer(newcomer, &terms);
    cluster.save_without(newcomer, 3).await;
    cluster.wait_for(1, |it| it.membership() == Membership::Left).await;
    let status = cluster.wait_for(newcomer, |_| true).await;
    assert_eq!((status.validator, status.unrestored_slots, status.lacks_coin_share), (4, 0, false));

    cluster.wipe(1);
    cluster.nodes.stop(newcomer);
    cluster.nodes.run(newcomer);
    cluster.save_at(newcomer).await;
    cluster.assert_whole_log_at(newcomer).await;
}

pub async fn where_nobody_downloads() -> Consortium {
    let mut nodes = Cluster::start();
    (0..4).for_each(|node| nodes.restart_as(node, true));
    Consortium::of(nodes).await
}

#[tokio::test]
async fn every_slot_is_read_after_all_founders_have_gone_with_their_disks() {
    let mut cluster = where_nobody_downloads().await;
    for seat in 0..4 {
        cluster.replace(seat, true).await;
        cluster.save_at(4 + seat).await;
    }
    cluster.nodes.stop(4);
    cluster.nodes.restart_as(7, false);
    cluster.assert_whole_log_at(7).await;
}

#[tokio::test]
async fn a_newcomer_gets_from_its_leaver_the_shares_that_it_cannot_rebuild() {
    let mut cluster = where_nobody_downloads().await;
    cluster.save_without(2, 3).await;
    let (newcomer, terms) = cluster.enrol(1);
    cluster.pass(terms.clone()).await;
    // Of the two chunks that the last batch needs, only validator 0's is left among the members.
    cluster.wipe(2);
    cluster.wait_for(1, |it| it.epoch == 1).await;
    // A leaver is cut off from the mesh, and so can never fetch blocks that it lacks.
    cluster.nodes.stop(1);
    std::fs::remove_dir_all(cluster.nodes.data_folder(1).join("blocks")).unwrap();
    cluster.nodes.run(1);
    cluster.nodes.run(3);
    cluster.run_newcomer(newcomer, &terms);
    cluster.wait_for(1, |it| it.membership() == Membership::Left).await;
    cluster.wipe(1);
    cluster.nodes.restart_as(3, false);
    cluster.assert_whole_log_at(3).await;
}

#[tokio::test]
async fn a_leaver_is_let_go_though_its_cluster_file_has_later_handovers() {
    let mut cluster = Consortium::start().await;
    let (newcomer, terms) = cluster.enrol(1);
    cluster.pass(terms.clone()).await;
    cluster.pass(cluster.draft()).await;
    cluster.nodes.stop(1);
    cluster.update_cluster_file();
    cluster.nodes.run(1);
    cluster.run_newcomer(newcomer, &terms);
    cluster.wait_for(1, |it| it.membership() == Membership::Left).await;
}

#[tokio::test]
async fn with_only_asynchronous_views_an_inherited_share_of_the_coin_keeps_blocks_coming() {
    let mut cluster = Consortium::start().await;
    cluster.replace(1, false).await;
    let mut terms = cluster.rotate(4);
    (terms.leader_views, terms.window) = (0, 1);
    cluster.pass(terms).await;
    cluster.save_without(4, 0).await;
    cluster.assert_whole_log_at(2).await;
}

#[tokio::test]
async fn a_newcomer_whose_disk_is_full_at_the_handover_waits_for_room() {
    let mut cluster = Consortium::start().await;
    let ((newcomer, terms), is_full) = (cluster.enrol(1), Arc::new(AtomicBool::new(true)));
    let asked = is_full.clone();
    let disk = unless_refused(move |_, _| match asked.load(Relaxed) {
        true => Err(ErrorKind::StorageFull.into()),
        false => Ok(()),
    });
    cluster.run_newcomer_with(newcomer, &terms, disk);
    cluster.pass(terms).await;
    cluster.wait_for(newcomer, |it| it.state() == State::Halted).await;
    is_full.store(false, Relaxed);
    cluster.save_at(newcomer).await;
    cluster.assert_whole_log_at(newcomer).await;
}
