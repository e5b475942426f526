//! A client's rates count the proofs that it is sent, which can far outweigh what they prove.

use std::time::{Duration, Instant};

use tidelog_client::{Client, Credentials, Options, Read};
use tidelog_core::{Position, codec};
use tidelog_node::port::ClientEntry;

use super::raw::{Caller, client, listing, soon};
use crate::cluster::{Cluster, eventually, own_address, pinned, read};

const BYTES_PER_S: u64 = 200;

/// A cluster with one transaction of one byte, whose validator 0 has a client with both rates.
async fn limited() -> (Cluster, Client, Position) {
    let rate = Some(BYTES_PER_S);
    let teller =
        ClientEntry { submit_bytes_per_s: rate, read_bytes_per_s: rate, ..client("teller") };
    let cluster = Cluster::start_at(own_address(), listing([teller, client("free")]), None);
    let [free, teller] = ["free", "teller"].map(|name| {
        let credentials = Credentials { token: Some(name.into()), ..Credentials::default() };
        cluster.client(Options { credentials, ..pinned(0) })
    });
    let position = free.submit("x".into()).await.unwrap().position;
    eventually(async || free.receipt(position).await.ok()).await;
    (cluster, teller, position)
}

/// Requires that three calls, each of which draws at least `bytes`, take as long as the rate demands
/// for two of them, less the burst of a second.
async fn assert_paced(bytes: usize, call: impl AsyncFn()) {
    let (start, least) = (Instant::now(), (2 * bytes) as f64 / BYTES_PER_S as f64 - 1.0);
    for _ in 0..3 {
        call().await;
    }
    assert!(least > 1.0 && start.elapsed() >= Duration::from_secs_f64(least));
}

#[tokio::test]
async fn retrying_one_byte_over_http_is_refused_for_the_proofs_that_it_draws() {
    let (cluster, ..) = limited().await;
    let caller = Caller::new(cluster.addresses[0].parse().unwrap(), "teller").await;
    let mut statuses = Vec::new();
    for _ in 0..20 {
        let (answer, mut body) = caller.begin("POST", "/v1/transactions").await;
        body.send_data("x".into(), true).unwrap();
        statuses.push(soon(answer).await.unwrap().status().as_u16());
    }
    assert!(statuses[0] == 200 && statuses.contains(&429), "{statuses:?}");
}

#[tokio::test]
async fn retries_on_a_stream_and_receipts_of_positions_are_held_to_the_rate() {
    let (cluster, teller, position) = limited().await;
    let receipt = cluster.pinned(1).receipt(position).await.unwrap();
    let bytes = codec::encode(&receipt.proof).len() / 2;
    assert_paced(bytes, async || _ = teller.submit("x".into()).await.unwrap()).await;
    assert_paced(bytes, async || _ = teller.receipt(position).await.unwrap()).await;
}

#[tokio::test]
async fn a_verified_read_is_charged_for_its_proofs() {
    let (_cluster, teller, from) = limited().await;
    let one = Read { from, limit: Some(1), ..Read::default() };
    // A header and a block have four digests each.
    assert_paced(8 * 32, async || _ = read(&teller, one).await.unwrap()).await;
}
