//! Charters under which every seat keeps its holder.

use std::fs;

use tidelog_api::{Membership, State};
use tidelog_core::Protocol;

use super::consortium::Consortium;
use crate::cluster::eventually;

#[tokio::test]
async fn the_log_goes_on_under_an_unchanged_charter_and_after_a_restart_of_all() {
    let mut cluster = Consortium::start().await;
    cluster.pass(cluster.draft()).await;
    for node in 0..4 {
        cluster.save_at(node).await;
    }
    (0..4).for_each(|node| cluster.nodes.stop(node));
    // The journal has the proofs too.
    fs::write(cluster.nodes.data_folder(2).join("handovers"), "damaged").unwrap();
    (0..4).for_each(|node| cluster.nodes.run(node));
    let status = cluster.wait_until_sound(2).await;
    assert_eq!(status.charter, cluster.file.charter().hash().to_string());
    cluster.save_without(2, 0).await;
    cluster.assert_whole_log_at(3).await;
    eventually(async || (cluster.config(2).cluster().epoch() == 1).then_some(())).await;
}

#[tokio::test]
async fn a_running_validator_takes_up_its_new_key_and_destroys_the_former_one() {
    let mut cluster = Consortium::start().await;
    let (path, id) = (cluster.config(2).key_path().to_owned(), cluster.file.committee.id());
    let (stolen, former) = (fs::read(&path).unwrap(), cluster.keys(2).present().clone());
    let terms = cluster.rotate(2);
    // The others need the last signature of its former key, or else the proof from it.
    cluster.nodes.stop(3);
    cluster.pass(terms).await;
    cluster.save_at(2).await;
    cluster.wait_until_sound(2).await;

    let keys = eventually(async || Some(cluster.keys(2)).filter(|it| it.all().count() == 1)).await;
    assert_ne!(keys.present().signing, former.signing);
    assert_eq!(keys.present().archive_key(id), former.archive_key(id));
    assert_eq!(keys.coin_share(), Some(former.coin));

    // A process with the former key learns only that it has been replaced.
    cluster.nodes.run(3);
    cluster.pass(cluster.draft()).await;
    cluster.wait_until_sound(3).await;
    cluster.wipe(2);
    fs::write(&path, stolen).unwrap();
    cluster.nodes.run(2);
    cluster.wait_for(2, |it| it.epoch == 1 && it.block > 0).await;
    cluster.save_at(0).await;
    let status = cluster.wait_for(2, |it| it.detail.contains("lists other keys")).await;
    assert_eq!((status.epoch, status.retrieved, status.received_bytes), (1, 0, 0));
    cluster.assert_whole_log_at(3).await;
}

#[tokio::test]
async fn a_release_that_does_not_speak_the_protocol_says_so_and_waits() {
    let mut cluster = Consortium::start().await;
    let mut terms = cluster.draft();
    terms.protocol = Protocol(Protocol::KNOWN.end().0 + 1);
    cluster.pass(terms).await;
    cluster.nodes.stop(0);
    cluster.nodes.run(0);
    for node in 0..4 {
        let status = cluster.wait_for(node, |it| it.epoch == 1 && it.block > 0).await;
        assert_eq!((status.membership(), status.state()), (Membership::Outdated, State::Starting));
        assert_eq!(status.protocol, status.newest_protocol + 1);
        assert!(status.detail.contains("it waits until you upgrade it"), "{status:?}");
    }
}

#[tokio::test]
async fn after_a_leak_no_secret_of_the_leaked_file_is_used_or_kept_though_one_was_never_in_force() {
    let mut cluster = Consortium::start().await;
    let _abandoned = cluster.rotate(2);
    let leaked = cluster.keys(2);
    let terms = cluster.rotate(2);
    assert!(leaked.all().all(|it| it.member() != terms.seats[2].keys));
    // To repeat the command harms no draft that has been made.
    let later = cluster.rotate(2).seats.remove(2).keys;
    cluster.pass(terms.clone()).await;
    cluster.save_without(2, 0).await;
    let wanted = [terms.seats[2].keys.clone(), later];
    let held = || Vec::from_iter(cluster.keys(2).all().map(|it| it.member()));
    eventually(async || (held() == wanted).then_some(())).await;
}
