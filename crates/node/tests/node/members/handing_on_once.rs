//! Handing on adds no second copy to the log, and changes no member's answer to a retry (rule H14).

use std::process::Command;

use bytes::Bytes;
use tidelog_api::Membership;
use tidelog_client::Read;

use super::consortium::Consortium;
use super::handing_on::{have_accepted, leave_with};
use crate::cluster::{eventually, payments, positions, read, save};

/// Copies a folder of validator 3, which has stopped, over another.
fn copy(cluster: &Consortium, from: &str, to: &str) {
    let [from, to] = [from, to].map(|name| cluster.nodes.data_folder(3).with_file_name(name));
    _ = std::fs::remove_dir_all(&to);
    assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
}

async fn run_leaver_until_released(cluster: &mut Consortium) {
    cluster.nodes.run(3);
    cluster.wait_for(3, |it| it.membership() == Membership::Left).await;
    cluster.nodes.stop(3);
}

/// How often the log has each of `sent`.
async fn copies(cluster: &Consortium, sent: &[Bytes]) -> Vec<usize> {
    let (client, current) = (cluster.client(1), Read { current: true, ..Read::default() });
    let log = eventually(async || read(&client, current).await.ok()).await;
    sent.iter().map(|it| log.iter().filter(|(_, saved)| saved == it).count()).collect()
}

#[tokio::test]
async fn a_leaver_does_not_hand_on_what_was_ordered_without_its_knowledge() {
    let (mut cluster, sent) = (Consortium::start().await, payments(1000..1003));
    let (newcomer, terms) = cluster.enrol(3);
    cluster.save_at(3).await;
    (0..3).for_each(|node| cluster.nodes.stop(node));
    eventually(async || have_accepted(&cluster.nodes.addresses[3], sent.clone()).await).await;
    cluster.nodes.stop(3);
    copy(&cluster, "data", "unaware");

    (0..4).for_each(|node| cluster.nodes.run(node));
    eventually(async || (copies(&cluster, &sent).await == [1; 3]).then_some(())).await;
    cluster.nodes.stop(3);
    copy(&cluster, "unaware", "data");
    cluster.run_newcomer(newcomer, &terms);
    cluster.pass(terms).await;
    run_leaver_until_released(&mut cluster).await;
    assert_eq!(copies(&cluster, &sent).await, [1; 3]);
}

#[tokio::test]
async fn a_leaver_that_forgets_how_far_it_has_come_adds_no_copy_at_another_member() {
    let sent = payments(1000..1003);
    let mut cluster = leave_with(&sent).await;
    copy(&cluster, "data", "before");
    cluster.wait_until_sound(4).await;
    run_leaver_until_released(&mut cluster).await;
    // It has begun with its successor, as with every disk that has no lease, and must now turn to the next seat.
    assert!(cluster.nodes.data_folder(4).join("leaver-3").exists());
    cluster.nodes.stop(4);
    copy(&cluster, "before", "data");
    cluster.nodes.run(3);
    eventually(async || cluster.nodes.data_folder(0).join("leaver-3").exists().then_some(())).await;
    cluster.nodes.run(4);
    cluster.wait_for(3, |it| it.membership() == Membership::Left).await;
    assert_eq!(copies(&cluster, &sent).await, [1; 3]);
}

#[tokio::test]
async fn a_retry_keeps_its_position_at_a_member_that_is_handed_the_same_bytes() {
    let sent = payments(1000..1001);
    let mut cluster = leave_with(&sent).await;
    let answers = async |cluster: &Consortium| {
        let mut all = Vec::new();
        for member in cluster.members() {
            cluster.wait_until_sound(member).await;
            all.extend(positions(&save(&cluster.client(member), &sent).await));
        }
        all
    };
    let first = answers(&cluster).await;
    run_leaver_until_released(&mut cluster).await;
    assert_eq!(answers(&cluster).await, first);

    for member in cluster.members() {
        cluster.nodes.stop(member);
        cluster.nodes.run(member);
    }
    assert_eq!(answers(&cluster).await, first);
}

#[tokio::test]
async fn a_released_leaver_stays_released_though_no_member_can_tell_it_again() {
    let mut cluster = leave_with(&payments(1000..1001)).await;
    run_leaver_until_released(&mut cluster).await;
    cluster.members().into_iter().for_each(|member| cluster.nodes.stop(member));
    run_leaver_until_released(&mut cluster).await;
}
