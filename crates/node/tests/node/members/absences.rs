//! Validators that miss handovers, or forget them. Their cluster file stays the founding one.

use std::process::Command;

use tidelog_core::codec;

use super::consortium::Consortium;
use crate::cluster::eventually;

#[tokio::test]
async fn a_sleeper_catches_up_though_its_own_key_and_all_that_it_knows_have_been_replaced() {
    let mut cluster = Consortium::start().await;
    cluster.nodes.stop(3);
    for node in [3, 1, 2, 0] {
        cluster.pass(cluster.rotate(node)).await;
        cluster.save_at(1).await;
    }
    cluster.nodes.run(3);
    cluster.wait_until_sound(3).await;
    cluster.save_without(3, 0).await;
    cluster.assert_whole_log_at(3).await;
}

#[tokio::test]
async fn a_sleeper_whose_peers_have_all_gone_catches_up_from_an_updated_cluster_file() {
    let mut cluster = Consortium::start().await;
    cluster.nodes.stop(3);
    for seat in 0..3 {
        cluster.replace(seat, false).await;
    }
    cluster.update_cluster_file();
    cluster.nodes.run(3);
    cluster.save_without(3, 4).await;
    cluster.assert_whole_log_at(3).await;
}

#[tokio::test]
async fn a_newcomer_that_loses_its_disk_recovers_before_it_votes_again() {
    let mut cluster = Consortium::start().await;
    cluster.replace(1, false).await;
    cluster.pass(cluster.rotate(4)).await;
    cluster.save_at(4).await;
    eventually(async || (cluster.keys(4).all().count() == 1).then_some(())).await;
    cluster.wipe(4);
    cluster.nodes.stop(3);
    cluster.nodes.run(4);
    let status = cluster.wait_for(4, |it| it.epoch == 2 && it.block > 0 && it.peers == 2).await;
    assert_eq!(status.state(), tidelog_api::State::Recovering);

    cluster.nodes.run(3);
    cluster.wait_until_sound(4).await;
    cluster.save_without(4, 0).await;
    cluster.assert_whole_log_at(4).await;
}

#[tokio::test]
async fn a_disk_from_an_earlier_epoch_is_found_to_be_old() {
    let mut cluster = Consortium::start().await;
    let data = cluster.nodes.data_folder(2);
    // Copying over the files keeps their identity, so that only its stamps can show the disk's age.
    let copy = |from: &str, to: &str| {
        let [from, to] = [from, to].map(|name| data.with_file_name(name));
        assert!(Command::new("cp").arg("-aT").args([from, to]).status().unwrap().success());
    };
    cluster.save_at(2).await;
    cluster.nodes.stop(2);
    copy("data", "backup");
    cluster.nodes.run(2);
    cluster.pass(cluster.rotate(2)).await;
    cluster.save_at(2).await;
    cluster.nodes.stop(2);
    copy("backup", "data");
    cluster.nodes.run(2);
    cluster.wait_for(2, |it| it.disk_was_old).await;
    cluster.save_at(2).await;
    cluster.save_without(2, 0).await;
    cluster.assert_whole_log_at(2).await;
}

#[tokio::test]
async fn a_sleeper_gets_the_proof_with_its_new_key_while_a_thief_takes_all_turns_of_the_former() {
    let mut cluster = Consortium::start().await;
    cluster.nodes.stop(3);
    cluster.pass(cluster.rotate(3)).await;
    (0..3).for_each(|node| cluster.nodes.stop(node));

    // This stands in for validator 0, which the former key never gets through to.
    let mesh = cluster.stand_in(0, 3).await;
    let proof = codec::encode(&(0u8, &cluster.file.handovers()[0]));
    tokio::spawn(async move {
        loop {
            _ = mesh.calls().next().await.answer.send(proof.clone());
        }
    });

    cluster.nodes.run(3);
    cluster.wait_for(3, |it| it.epoch == 1).await;
}
