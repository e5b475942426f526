//! What a client makes a validator fetch again from its peers is charged to that client alone.

use std::time::Instant;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use reqwest::{Response, StatusCode};
use tidelog_api::Status;
use tidelog_client::{Client, Credentials, Options};
use tidelog_core::{Slot, ValidatorId};
use tidelog_node::port::ClientEntry;

use super::raw::{client, listing};
use crate::cluster::{Cluster, LONG, eventually, own_address, pinned};

const BATCH_BYTES: u64 = 500_000;
const SLOW_BYTES_PER_S: u64 = 300_000;
const FRUGAL_BYTES_PER_S: u64 = 2000;
/// More than one recall takes.
const THINNED: usize = 40;
/// More clients than the room for recalls holds, if each takes all that it may.
const CROWD: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

/// Validator 0 has thinned these slots, and has none of them in memory.
struct Thinned {
    cluster: Cluster,
    /// This one is of its own lane, so it needs no peer for it.
    own: Slot,
    others: Vec<Slot>,
}

impl Thinned {
    async fn new() -> Self {
        Self::after_tiny_slots(0).await
    }

    /// The log has `tiny` more slots after the own one.
    async fn after_tiny_slots(tiny: u64) -> Self {
        let slow = ClientEntry { read_bytes_per_s: Some(SLOW_BYTES_PER_S), ..client("slow") };
        let frugal = ClientEntry { read_bytes_per_s: Some(FRUGAL_BYTES_PER_S), ..client("frugal") };
        let clients = [client("light"), client("hog"), slow, frugal];
        let clients = listing(clients.into_iter().chain(CROWD.map(client)));
        let mut cluster = Cluster::start_at(own_address(), clients, None);
        cluster.restart_with_log_budget(0, 16);
        let (light, home) = (light(&cluster), cluster.pinned(1));
        let own = light.submit("own".into()).await.unwrap().position.slot;
        for number in 0..tiny {
            home.submit(number.to_string().into()).await.unwrap();
        }
        let mut others = Vec::new();
        for number in 0..THINNED as u8 + 26 {
            let saved = home.submit(vec![number; BATCH_BYTES as usize].into()).await.unwrap();
            others.push(saved.position.slot);
        }
        let end = *others.last().unwrap();
        others.truncate(THINNED);
        let is_thinned = |it: &Status| it.retrieved > end.0 && it.whole_log_bytes < 12_000_000;
        eventually(async || light.status(ValidatorId(0)).await.ok().filter(is_thinned)).await;
        cluster.stop(0);
        cluster.run(0);
        let thinned = Self { cluster, own, others };
        thinned.downloaded().await;
        thinned
    }

    /// As many as a client's budget for answers lets it wait for at once.
    fn scattered(&self) -> impl Iterator<Item = Slot> {
        self.others.iter().copied().step_by(THINNED / 8)
    }

    async fn downloaded(&self) -> u64 {
        let (light, serves) = (light(&self.cluster), |it: &Status| it.retrieved > 0);
        let status = eventually(async || light.status(ValidatorId(0)).await.ok().filter(serves));
        status.await.received_bytes
    }

    async fn read(&self, name: &str, from: Slot) -> Response {
        let url = format!("http://{}/v1/log?limit=1&from={from}", self.cluster.addresses[0]);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        http.get(url).bearer_auth(name).send().await.unwrap()
    }

    async fn served(&self, name: &str, from: Slot) -> Response {
        eventually(async || self.read(name, from).await.error_for_status().ok()).await
    }
}

fn light(cluster: &Cluster) -> Client {
    let credentials = Credentials { token: Some("light".into()), ..Credentials::default() };
    cluster.client(Options { credentials, ..pinned(0) })
}

#[tokio::test]
async fn nothing_is_fetched_ahead_for_a_reader_of_single_slots() {
    let log = Thinned::new().await;
    let before = log.downloaded().await;
    for slot in [log.others[0], log.others[THINNED - 10]] {
        log.served("light", slot).await;
    }
    // A slow peer is replaced, so a batch may come more than once.
    let downloaded = log.downloaded().await - before;
    assert!(downloaded < 10 * BATCH_BYTES, "{downloaded} bytes for two batches");
}

#[tokio::test]
async fn what_is_fetched_for_a_client_is_held_to_its_rate() {
    let log = Thinned::new().await;
    let (start, before) = (Instant::now(), log.downloaded().await);
    let reads = log.scattered().map(|slot| log.served("slow", slot));
    // It hangs up on the others.
    FuturesUnordered::from_iter(reads).take(2).count().await;
    let downloaded = log.downloaded().await - before;
    // It may be ahead by a burst and a batch.
    let allowed = (start.elapsed().as_secs() + 2) * SLOW_BYTES_PER_S + BATCH_BYTES;
    assert!(downloaded < allowed, "{downloaded} bytes in {:?}", start.elapsed());
}

#[tokio::test]
async fn a_tiny_slot_is_charged_what_it_takes_to_download_and_not_its_room_in_memory() {
    let log = Thinned::after_tiny_slots(30).await;
    // Their downloads take 7 s of its rate, and their room would take four minutes.
    let all = async {
        for tiny in 1..=30 {
            log.served("frugal", log.own.plus(tiny)).await;
        }
    };
    tokio::time::timeout(LONG, all).await.unwrap();
}

#[tokio::test]
async fn recalls_that_cannot_end_hold_up_no_other_client() {
    let mut log = Thinned::new().await;
    (1..4).for_each(|id| log.cluster.stop(id));
    let refused = log.scattered().map(|slot| log.read("hog", slot));
    for answer in join_all(refused).await {
        assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
    }
    let hog = join_all(log.scattered().map(|slot| log.read("hog", slot)));
    let (_, light) = tokio::join!(hog, log.read("light", log.own));
    assert_eq!(light.status(), StatusCode::OK);
}

#[tokio::test]
async fn many_clients_recalling_lost_slots_do_not_block_other_reads() {
    let mut log = Thinned::new().await;
    (1..4).for_each(|id| log.cluster.stop(id));
    let crowd = || join_all(CROWD.map(|it| join_all(log.scattered().map(|at| log.read(it, at)))));
    for answer in crowd().await.into_iter().flatten() {
        assert_eq!(answer.status(), StatusCode::SERVICE_UNAVAILABLE);
    }
    let (_, light) = tokio::join!(crowd(), log.read("light", log.own));
    assert_eq!(light.status(), StatusCode::OK, "they have taken all the room");
}

#[tokio::test]
async fn nor_do_they_outlast_their_requests() {
    let mut log = Thinned::new().await;
    (1..4).for_each(|id| log.cluster.stop(id));
    join_all(log.scattered().map(|slot| log.read("hog", slot))).await;
    log.served("hog", log.own).await;
}
