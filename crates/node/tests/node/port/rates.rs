//! A client's rates count the proofs that it is sent, which can far outweigh what they prove.
//! A reader that waits for its rate is not left in silence, and one that hangs up delays no other.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use tidelog_client::{Client, Credentials, Options, Read};
use tidelog_core::{Position, Slot, ValidatorId, codec};
use tidelog_node::port::ClientEntry;
use tokio::time::timeout;

use super::raw::{Caller, client, listing, soon};
use crate::cluster::{Cluster, LONG, eventually, own_address, pinned, read};
use crate::slow_disk::{Access, before_each};

const BYTES_PER_S: u64 = 200;

/// A cluster with one transaction of one byte, whose validator 0 has a client with both rates.
async fn limited() -> (Cluster, Client, Position) {
    let rate = Some(BYTES_PER_S);
    let teller =
        ClientEntry { submit_bytes_per_s: rate, read_bytes_per_s: rate, ..client("teller") };
    let cluster = Cluster::start_at(own_address(), listing([teller, client("free")]), None);
    let [free, teller] = ["free", "teller"].map(|name| cluster.client(known_as(name)));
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

const BATCH_BYTES: usize = 1_000_000;

/// A cluster with one large batch, whose validator 0 lets the auditor read at `bytes_per_s`.
async fn with_large_batch(bytes_per_s: u64) -> (Cluster, Position) {
    let auditor = ClientEntry { read_bytes_per_s: Some(bytes_per_s), ..client("auditor") };
    let cluster = Cluster::start_at(own_address(), listing([auditor, client("free")]), None);
    let free = cluster.client(known_as("free"));
    let position = free.submit(vec![7; BATCH_BYTES].into()).await.unwrap().position;
    eventually(async || free.receipt(position).await.ok()).await;
    (cluster, position)
}

fn known_as(name: &str) -> Options {
    let credentials = Credentials { token: Some(name.into()), ..Credentials::default() };
    Options { credentials, ..pinned(0) }
}

/// Returns as soon as the answer begins.
async fn ask(cluster: &Cluster, name: &str, from: Slot) -> reqwest::Response {
    let url = format!("http://{}/v1/log?limit=1&from={from}", cluster.addresses[0]);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    http.get(url).bearer_auth(name).send().await.unwrap().error_for_status().unwrap()
}

#[tokio::test]
async fn a_reader_that_waits_for_its_rate_does_not_time_out() {
    let (cluster, from) = with_large_batch(50_000).await;
    let auditor =
        cluster.client(Options { timeout: Duration::from_secs(5), ..known_as("auditor") });
    let (one, start) = (Read { from, limit: Some(1), ..Read::default() }, Instant::now());
    for _ in 0..2 {
        assert_eq!(read(&auditor, one).await.unwrap()[0].1, vec![7; BATCH_BYTES]);
    }
    assert!(start.elapsed() >= Duration::from_secs(19), "the first batch takes 20 s of its rate");
}

#[tokio::test]
async fn a_client_that_waits_for_its_rate_for_a_receipt_does_not_time_out() {
    let (cluster, position) = with_large_batch(20_000).await;
    let auditor =
        cluster.client(Options { timeout: Duration::from_secs(5), ..known_as("auditor") });
    // This takes 50 s of the rate.
    entries(ask(&cluster, "auditor", position.slot).await).await;
    auditor.receipt(position).await.unwrap();
}

#[tokio::test]
async fn a_receipt_that_would_time_out_behind_an_earlier_one_is_told_of_its_rate_until_it_comes() {
    let (cluster, position) = with_large_batch(20_000).await;
    let auditor = |seconds| {
        cluster.client(Options { timeout: Duration::from_secs(seconds), ..known_as("auditor") })
    };
    auditor(5).receipt(position).await.unwrap();
    let mut refusal = Some(auditor(5).receipt(position).await.unwrap_err());
    let began = Instant::now();
    while let Some(error) = refusal {
        assert!(began.elapsed() < LONG, "the receipt never came: {error}");
        assert!(
            error.may_pass() && error.to_string().contains("`read_bytes_per_s` for"),
            "{error}"
        );
        tokio::time::sleep(Duration::from_secs(1)).await;
        refusal = auditor(30).receipt(position).await.err();
    }
}

#[tokio::test]
async fn a_reader_whose_rate_is_too_low_for_a_trickle_is_told_of_it() {
    let (cluster, from) = with_large_batch(200).await;
    let auditor =
        cluster.client(Options { timeout: Duration::from_secs(5), ..known_as("auditor") });
    entries(ask(&cluster, "auditor", from.slot).await).await;
    let error = read(&auditor, Read { from, ..Read::default() }).await.unwrap_err();
    assert!(error.to_string().contains("`read_bytes_per_s` of 200"), "{error}");
}

#[tokio::test]
async fn readers_that_hang_up_or_take_nothing_hold_up_no_other_reader_of_their_client() {
    let (cluster, Position { slot, .. }) = with_large_batch(100_000).await;
    let first = entries(ask(&cluster, "auditor", slot).await).await;
    let stalled = Caller::stalled(cluster.addresses[0].parse().unwrap(), "auditor").await;
    let _unread = stalled.open(&format!("/v1/log?limit=1&from={slot}")).await;
    // If these were charged as sent, they would take 400 s of the rate.
    let last = async {
        for _ in 0..40 {
            _ = timeout(Duration::from_millis(200), ask(&cluster, "auditor", slot)).await;
        }
        entries(ask(&cluster, "auditor", slot).await).await
    };
    assert_eq!(timeout(Duration::from_secs(100), last).await.unwrap(), first);
}

#[tokio::test]
async fn hanging_up_again_and_again_does_not_get_more_read_than_the_rate_allows() {
    const BYTES_PER_S: u64 = 10_000;
    let (cluster, Position { slot, .. }) = with_large_batch(BYTES_PER_S).await;
    let (start, mut read_bytes) = (Instant::now(), 0);
    // An answer begins once its batch is read. Waste may be 64 MiB ahead of four times the rate.
    while timeout(Duration::from_secs(10), ask(&cluster, "auditor", slot)).await.is_ok() {
        read_bytes += BATCH_BYTES as u64;
        let allowed = (64 << 20) + 5 * BYTES_PER_S * start.elapsed().as_secs();
        assert!(read_bytes < allowed + 10 * BATCH_BYTES as u64, "{read_bytes} bytes were read");
    }
    assert!(read_bytes > 60 * BATCH_BYTES as u64, "it was held up after {read_bytes} bytes");
    entries(ask(&cluster, "free", slot).await).await;
}

#[tokio::test]
async fn nor_does_asking_many_times_at_once() {
    let (cluster, Position { slot, .. }) = with_large_batch(10_000).await;
    let begins = async |_| {
        timeout(Duration::from_secs(10), ask(&cluster, "auditor", slot)).await.map(drop).is_ok()
    };
    let begun = futures::future::join_all((0..240).map(begins)).await;
    // That is the 64 MiB of waste, the 64 MiB that its answers may hold, and some slack.
    let batches = begun.into_iter().filter(|it| *it).count();
    assert!(batches < 160, "{batches} batches were read");
}

#[tokio::test]
async fn a_rate_bounds_the_disk_reads_of_a_limit_that_leaves_out_a_large_batch() {
    let auditor = ClientEntry { read_bytes_per_s: Some(100_000), ..client("auditor") };
    let mut cluster = Cluster::start_at(own_address(), listing([auditor, client("free")]), None);
    let free = cluster.client(known_as("free"));
    let tiny = free.submit("x".into()).await.unwrap().position;
    let large = free.submit(vec![7; BATCH_BYTES].into()).await.unwrap().position;
    let has_both =
        async || free.status(ValidatorId(0)).await.ok().filter(|it| it.retrieved > large.slot.0);
    eventually(&has_both).await;

    let batches_read = Arc::new(AtomicUsize::new(0));
    let counter = batches_read.clone();
    let count = move |access, path: &str| {
        // The scrub reads them too, on a thread of its own.
        let is_for_client = std::thread::current().name() == Some("port");
        if is_for_client && access == Access::Read && path.starts_with("log/0") {
            counter.fetch_add(1, SeqCst);
        }
    };
    // That empties its memory.
    cluster.stop(0);
    cluster.run_with(0, before_each(count));
    eventually(async || free.receipt(tiny).await.ok()).await;
    batches_read.store(0, SeqCst);
    entries(ask(&cluster, "auditor", tiny.slot).await).await;
    assert_eq!(batches_read.load(SeqCst), 1);
}

#[tokio::test]
async fn many_answers_that_wait_are_together_held_to_the_rate() {
    const BYTES_PER_S: u64 = 20_000;
    let (cluster, Position { slot, .. }) = with_large_batch(BYTES_PER_S).await;
    let start = Instant::now();
    entries(ask(&cluster, "auditor", slot).await).await;
    let take_a_piece = async |_| ask(&cluster, "auditor", slot).await.chunk().await.unwrap();
    let pieces = futures::future::join_all((0..20).map(take_a_piece)).await;
    let bytes: usize = pieces.iter().flatten().map(|piece| piece.len()).sum();
    let allowed = BYTES_PER_S as f64 * (start.elapsed().as_secs_f64() + 1.0);
    assert!((bytes as f64) < allowed, "{bytes} bytes in {:?}", start.elapsed());
}

async fn entries(answer: reqwest::Response) -> serde_json::Value {
    let answer: serde_json::Value = serde_json::from_slice(&answer.bytes().await.unwrap()).unwrap();
    assert!(answer["entries"][0].is_object());
    answer["entries"].clone()
}
