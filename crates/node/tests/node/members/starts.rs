//! A start or a handover that meets a lost, unreadable, half-made or restored file (rules H5 and H7).

use std::fs;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidelog_api::State;
use tidelog_core::NodeId;
use tidelog_net::Channel;

use super::consortium::Consortium;
use crate::cluster::eventually;
use crate::slow_disk::{Access, unless_refused};

#[tokio::test]
async fn the_log_goes_on_when_all_validators_lose_their_copies_of_the_proofs_after_a_new_coin() {
    let mut cluster = Consortium::start().await;
    cluster.resize(5).await;
    for node in 0..5 {
        cluster.wait_until_sound(node).await;
        until_key_file_names_its_holder(&cluster, node).await;
    }
    (0..5).for_each(|node| cluster.nodes.stop(node));
    for node in 0..5 {
        fs::remove_file(cluster.nodes.data_folder(node).join("handovers")).unwrap();
        cluster.nodes.run(node);
    }
    cluster.save_at(4).await;
}

async fn until_key_file_names_its_holder(cluster: &Consortium, node: usize) {
    let path = cluster.nodes.config_file(node).with_file_name("node.key");
    eventually(async || fs::read_to_string(&path).ok().filter(|it| it.contains("[holder]"))).await;
}

#[tokio::test]
async fn a_handover_to_new_keys_waits_until_the_key_file_can_be_read() {
    let mut cluster = Consortium::start().await;
    let (terms, key) = (cluster.rotate(2), cluster.config(2).key_path().to_owned());
    let approved = cluster.approve(tidelog_core::codec::encode(&terms));
    fs::rename(&key, key.with_extension("away")).unwrap();
    cluster.submit(approved).await;
    cluster.wait_for(2, |it| it.detail.contains("until it can read its key file")).await;
    fs::rename(key.with_extension("away"), &key).unwrap();
    cluster.save_without(2, 3).await;
}

#[tokio::test]
async fn an_expelled_member_is_no_peer_while_the_handover_waits_for_the_key_file() {
    // The first dials validator 2, and the second is dialed by it.
    for expelled in [0, 3] {
        let mut cluster = Consortium::start().await;
        cluster.nodes.stop(expelled);
        let (mesh, _inboxes) = cluster.stubborn_peer(expelled, 2).await;
        let connections = || Channel::ALL.map(|channel| mesh.is_connected(NodeId(2), channel));
        eventually(async || (connections() == [true; 3]).then_some(())).await;

        let (_, mut terms) = cluster.enrol(expelled);
        terms.expel(&[NodeId(expelled as u16)].into());
        cluster.deal_coin(&mut terms);
        let approved = cluster.approve(tidelog_core::codec::encode(&terms));
        let key = cluster.config(2).key_path().to_owned();
        fs::rename(&key, key.with_extension("away")).unwrap();
        // Without its last ack the others may have no proof yet.
        let proposal = tidelog_api::ApprovedCharter::from(&approved);
        eventually(async || {
            _ = cluster.port(1).await?.propose_charter(proposal.clone()).await;
            let status = cluster.wait_for(2, |_| true).await;
            status.detail.contains("until it can read its key file").then_some(())
        })
        .await;
        eventually(async || (connections() == [false; 3]).then_some(())).await;

        fs::rename(key.with_extension("away"), &key).unwrap();
        cluster.submit(approved).await;
        cluster.save_at(2).await;
    }
}

#[tokio::test]
async fn a_newcomer_whose_first_journal_cannot_be_written_at_once_still_votes_without_a_recovery() {
    let mut cluster = Consortium::start().await;
    let ((newcomer, terms), has_failed) = (cluster.enrol(1), AtomicBool::new(false));
    let disk = unless_refused(move |access, path| {
        match access == Access::Sync
            && path.starts_with("safety")
            && !has_failed.swap(true, Relaxed)
        {
            true => Err(ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    });
    cluster.pass(terms.clone()).await;
    // A recovery would need all three others.
    cluster.nodes.stop(3);
    cluster.run_newcomer_with(newcomer, &terms, disk);
    cluster.save_at(newcomer).await;
}

#[tokio::test]
async fn a_backup_from_before_a_newcomers_epoch_gives_it_no_second_genesis() {
    for has_started in [false, true] {
        let mut cluster = Consortium::start().await;
        let (newcomer, terms) = cluster.enrol(1);
        let data = cluster.nodes.data_folder(newcomer);
        // Once it has started, the mark is safe even beside the key file of that time.
        let mut paths = Vec::new();
        if has_started {
            cluster.run_newcomer(newcomer, &terms);
            eventually(async || data.join("newcomer-started").exists().then_some(())).await;
            cluster.nodes.stop(newcomer);
            paths.push(data.with_file_name("node.key"));
        }
        paths.extend(fs::read_dir(&data).unwrap().map(|it| it.unwrap().path()));
        paths.retain(|it| it.is_file());
        let backup = Vec::from_iter(paths.iter().map(|it| (it, fs::read(it).unwrap())));
        cluster.run_newcomer(newcomer, &terms);
        cluster.pass(terms.clone()).await;
        cluster.save_at(newcomer).await;
        until_key_file_names_its_holder(&cluster, newcomer).await;

        cluster.wipe(newcomer);
        fs::create_dir(&data).unwrap();
        backup.into_iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        // No peer can tell it that it has voted before.
        (0..4).for_each(|node| cluster.nodes.stop(node));
        cluster.run_newcomer(newcomer, &terms);
        let status = cluster.wait_for(newcomer, |it| it.block > 0).await;
        assert_eq!((status.state(), status.disk_was_old), (State::Recovering, false));
    }
}
