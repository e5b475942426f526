//! What `/metrics` says of where time and bytes went.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::cluster::{Cluster, eventually, payments, save};

const STAGES: [&str; 5] = ["batching", "dispersal", "agreement", "acks", "receipt"];

async fn page(cluster: &Cluster, id: usize) -> String {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let response = client.get(format!("http://{}/metrics", cluster.addresses[id])).send().await;
    response.unwrap().text().await.unwrap()
}

/// Each series, without the common prefix.
pub async fn scrape(cluster: &Cluster, id: usize) -> BTreeMap<String, f64> {
    let sample = |line: &str| {
        let (name, value) = line.strip_prefix("tidelog_")?.rsplit_once(' ')?;
        Some((name.replace('"', ""), value.parse().unwrap()))
    };
    page(cluster, id).await.lines().filter_map(sample).collect()
}

#[tokio::test]
async fn every_stage_counts_every_transaction_and_together_they_fit_in_the_clients_wait() {
    let cluster = Cluster::start();
    let start = Instant::now();
    save(&cluster.pinned(0), &payments(0..1000)).await;
    let all_timed = |it: &BTreeMap<_, _>| it["stage_seconds_count{stage=receipt}"] == 1000.0;
    let metrics = eventually(async || Some(scrape(&cluster, 0).await).filter(all_timed)).await;
    let waited = start.elapsed().as_secs_f64();

    let of = |part| STAGES.map(|stage| metrics[&format!("stage_seconds_{part}{{stage={stage}}}")]);
    assert_eq!((of("count"), metrics["save_seconds_count"]), ([1000.0; 5], 1000.0));
    assert!(of("sum").iter().all(|seconds| *seconds > 0.0), "{:?}", of("sum"));
    let until_saved: f64 = of("sum")[..4].iter().sum();
    assert!((until_saved - metrics["save_seconds_sum"]).abs() < 1e-6);
    assert!(of("sum").iter().sum::<f64>() / 1000.0 < waited);
}

#[tokio::test]
async fn a_client_and_the_port_both_count_the_bytes_between_them() {
    let cluster = Cluster::start();
    let client = cluster.pinned(0);
    save(&client, &payments(0..1000)).await;
    let (traffic, metrics) = (client.traffic(), scrape(&cluster, 0).await);
    assert!(traffic[0].sent_bytes > 248_000 && traffic[0].received_bytes > 128, "{traffic:?}");
    assert_eq!(traffic[1..], [Default::default(); 3]);
    assert!(metrics["client_received_bytes_total"] > 248_000.0);
    assert!(metrics["client_sent_bytes_total"] >= traffic[0].received_bytes as f64);
}

#[tokio::test]
async fn useful_download_is_what_a_reader_lacked_and_less_than_it_received() {
    let cluster = Cluster::start();
    save(&cluster.pinned(0), &payments(0..1000)).await;
    let has_read = |it: &BTreeMap<_, _>| it["read_bytes_total"] == 248_000.0;
    let metrics = eventually(async || Some(scrape(&cluster, 1).await).filter(has_read)).await;
    // Of four validators, each has at most half of another's batch.
    let useful = metrics["useful_download_bytes_total"];
    assert!((124_000.0..=252_000.0).contains(&useful), "{useful}");
    assert!(useful < metrics["channel_received_bytes_total{channel=bulk}"]);
}

#[tokio::test]
async fn connections_that_are_made_again_are_counted_by_peer() {
    let mut cluster = Cluster::start();
    let series = "reconnects_total{channel=control,peer=2}";
    let is_connected = |it: &BTreeMap<_, _>| it["peers"] == 3.0;
    let before = eventually(async || Some(scrape(&cluster, 0).await).filter(is_connected)).await;
    assert!(!before.contains_key(series), "the first connection is no reconnect");
    cluster.stop(2);
    cluster.run(2);
    assert_eq!(eventually(async || scrape(&cluster, 0).await.remove(series)).await, 1.0);
}

#[tokio::test]
async fn every_series_has_help_under_its_own_name() {
    let cluster = Cluster::start();
    let page = page(&cluster, 0).await;
    for series in page.lines().filter(|line| !line.starts_with('#')) {
        let name = series.split(['{', ' ']).next().unwrap();
        let histogram = ["_bucket", "_sum", "_count"].iter().find_map(|end| name.strip_suffix(end));
        assert!(page.contains(&format!("# HELP {} ", histogram.unwrap_or(name))), "{name}");
    }
}
