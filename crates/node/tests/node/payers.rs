//! Validators whose cluster files list different payers (rule M8).

use std::fs;
use std::time::Duration;

use tidelog_client::{Read, State, Status};
use tidelog_core::{Payers, Slot, ValidatorId};
use tidelog_node::found::{DealtPayers, add_payers};
use tidelog_node::{Config, Hooks};

use crate::cluster::*;

fn payers(count: u16) -> Payers {
    DealtPayers::new(count, SEED).unwrap().list()
}

/// Stops a validator, and gives it a cluster file of its own, with so many payers. Clients take validator 0's.
fn give_payers(cluster: &mut Cluster, id: usize, count: u16) {
    cluster.stop(id);
    let config = cluster.config_file(id);
    let own = config.with_file_name("own.toml");
    fs::copy(config.with_file_name("../cluster.toml"), &own).unwrap();
    add_payers(&own, &payers(count), &Default::default()).unwrap();
    let mut file: toml::Table = fs::read_to_string(config).unwrap().parse().unwrap();
    file.insert("cluster".into(), "own.toml".into());
    fs::write(config, file.to_string()).unwrap();
    if id == 0 {
        cluster.committee = tidelog_core::Cluster::load(&own).unwrap().committee;
    }
}

/// A cluster that has saved a transaction without payers, and is restarted with so many at each validator.
async fn restarted_with(counts: [u16; 4]) -> Cluster {
    let mut cluster = Cluster::start();
    save(&cluster, 0, "before").await;
    (0..4).for_each(|id| give_payers(&mut cluster, id, counts[id]));
    (0..4).for_each(|id| cluster.run(id));
    cluster
}

async fn save(cluster: &Cluster, at: u16, transaction: &'static str) -> Slot {
    cluster.pinned(at).submit(transaction.into()).await.unwrap().position.slot
}

async fn status_saying(cluster: &Cluster, id: u16, words: &str) -> Status {
    let (client, says) = (cluster.roaming(), |it: &Status| it.detail.contains(words));
    eventually(async || client.status(ValidatorId(id)).await.ok().filter(says)).await
}

/// Why a validator does not start.
async fn refusal(cluster: &Cluster, id: usize) -> String {
    let config = Config::load(cluster.config_file(id)).unwrap();
    let give_up = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        Ok(())
    };
    let run = || tidelog_node::run_until(config, Hooks::default(), give_up);
    tokio::task::spawn_blocking(run).await.unwrap().expect_err("it has started").to_string()
}

#[tokio::test]
async fn a_cluster_without_payers_is_given_some_and_then_refuses_any_other_list() {
    let mut cluster = restarted_with([2; 4]).await;
    save(&cluster, 3, "after").await;
    assert_eq!(cluster.log().await.len(), 2);
    for count in [3, 0] {
        give_payers(&mut cluster, 3, count);
        let refusal = refusal(&cluster, 3).await;
        assert!(refusal.contains(&payers(2).fingerprint().to_string()), "{refusal}");
        assert!(refusal.contains("own.toml") && refusal.contains("put back"), "{refusal}");
    }
    give_payers(&mut cluster, 3, 2);
    cluster.run(3);
    save(&cluster, 3, "put back").await;
}

#[tokio::test]
async fn the_odd_validator_takes_no_block_and_is_mended_by_correcting_its_file() {
    for odd in [3, 0] {
        let mut cluster = restarted_with([2, 2, 2, odd]).await;
        let before = status_saying(&cluster, 3, "3 validators (0, 1, 2) have other payers").await;
        let slot = save(&cluster, 0, "without it").await;
        save(&cluster, 0, "later").await;
        status_saying(&cluster, 0, "have other payers, and so count as faulty: 3").await;
        let after = status_saying(&cluster, 3, "other payers").await;
        assert_eq!([before.state(), after.state()], [State::Starting; 2]);
        assert!(after.ordered <= slot.0, "{after:?}");

        give_payers(&mut cluster, 3, 2);
        cluster.run(3);
        cluster.stop(2);
        save(&cluster, 3, "with it").await;
    }
}

#[tokio::test]
async fn a_cluster_that_is_split_over_its_payers_pins_neither_list() {
    let mut cluster = restarted_with([2, 2, 3, 3]).await;
    for id in 0..4 {
        status_saying(&cluster, id, "it cannot vote, since 2 validators").await;
    }
    (0..4).for_each(|id| give_payers(&mut cluster, id, 4));
    (0..4).for_each(|id| cluster.run(id));
    save(&cluster, 0, "agreed").await;
}

#[tokio::test]
async fn a_lost_pin_is_written_again_from_memory_or_learned_from_peers() {
    let mut cluster = restarted_with([2; 4]).await;
    save(&cluster, 3, "after").await;
    let pin = cluster.data_folder(3).join("payers/pin");
    let written = fs::read(&pin).unwrap();
    fs::write(&pin, "garbage").unwrap();
    eventually(async || fs::read(&pin).ok().filter(|it| *it == written)).await;

    cluster.stop(3);
    fs::write(&pin, "garbage").unwrap();
    cluster.run(3);
    save(&cluster, 3, "learned").await;
    assert_eq!(fs::read(&pin).unwrap(), written);
}

#[tokio::test]
async fn an_unverified_read_with_another_list_is_refused_too() {
    let mut cluster = restarted_with([2; 4]).await;
    save(&cluster, 1, "after").await;
    cluster.log().await;
    let unverified = Read { verify: false, ..Read::default() };
    assert_eq!(read(&cluster.pinned(1), unverified).await.unwrap().len(), 2);
    give_payers(&mut cluster, 0, 3);
    let refusal = read(&cluster.pinned(1), unverified).await.unwrap_err().to_string();
    assert!(refusal.contains("other `[[payer]]` tables"), "{refusal}");
}
