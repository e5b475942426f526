//! A batch whose page is larger than gRPC's libraries take by default.

use std::future::ready;
use std::iter::once;
use std::time::Duration;

use futures::TryStreamExt;
use tidelog_gateway::api::{Page, ReadRequest};
use tidelog_node::{Config, Hooks};
use tidelog_protocol::{Input, Ordering, Setup, Step, Summary};
use tokio::sync::oneshot;

use super::harness::{insist, peak_mb, start};
use crate::harness::Cluster;

/// With their lengths, this many transactions of one byte make the largest submission.
const TINY: usize = 400_000;

/// An orderer that fills a batch with tiny transactions in place of each submission.
struct Crowding(Box<dyn Ordering>);

impl Ordering for Crowding {
    fn handle(&mut self, now: Duration, mut input: Input) {
        if let Input::Submit { transactions, .. } = &mut input {
            transactions.resize(TINY, "x".into());
        }
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        self.0.poll(now)
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn summary(&self) -> Summary {
        self.0.summary()
    }
}

/// A cluster whose validator 0 crowds its batches, and runs until the sender is dropped.
fn with_crowding() -> (Cluster, oneshot::Sender<()>) {
    let mut cluster = Cluster::created(4);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let crowding = |honest, _: &Setup| -> Box<dyn Ordering> { Box::new(Crowding(honest)) };
    let hooks = Hooks { ordering: Some(Box::new(crowding)), ..Hooks::default() };
    let (stop, stopped) = oneshot::channel();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    (cluster, stop)
}

fn submit_at(cluster: &Cluster, node: &str) {
    cluster.ok(&["submit", "--node", node, "--no-failover", "--timeout", "120", "x"]);
}

/// Each read ends with the first transaction, and has read the large batch ahead, which takes 48 MB.
#[tokio::test(flavor = "multi_thread")]
async fn reads_that_end_before_a_batch_of_many_tiny_transactions_do_not_each_keep_it() {
    let (cluster, _stop) = with_crowding();
    submit_at(&cluster, "1");
    submit_at(&cluster, "0");
    let (gateway, app) = start(&cluster, &["--node", "1"]);
    for _ in 0..32 {
        let (_, page) = insist(app.get("/v1/log?from=0&limit=1&current=true")).await;
        assert_eq!(page["entries"].as_array().unwrap().len(), 1);
    }
    assert!(peak_mb(&gateway) < 1000, "{} MB", peak_mb(&gateway));
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_do_followers_that_have_got_to_it() {
    let (cluster, _stop) = with_crowding();
    submit_at(&cluster, "0");
    let (gateway, app) = start(&cluster, &["--node", "1"]);
    let mut followers = Vec::new();
    for _ in 0..32 {
        let pages = app.grpc().read(ReadRequest { follow: true, ..ReadRequest::default() }).await;
        let mut pages = pages.unwrap().into_inner();
        while pages.message().await.unwrap().unwrap().entries.is_empty() {}
        followers.push(pages);
    }
    assert!(peak_mb(&gateway) < 1000, "{} MB", peak_mb(&gateway));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stock_client_reads_past_a_batch_of_many_tiny_transactions() {
    let (cluster, _stop) = with_crowding();
    submit_at(&cluster, "1");
    submit_at(&cluster, "0");
    let (_gateway, app) = start(&cluster, &["--node", "1"]);
    let read = async |from, limit| -> Vec<Page> {
        let request = ReadRequest { from, follow: true, limit, ..ReadRequest::default() };
        let pages = app.grpc().read(request).await.unwrap().into_inner();
        pages.try_filter(|it| ready(!it.entries.is_empty())).try_collect().await.unwrap()
    };
    let indices = |pages: &[Page]| {
        Vec::from_iter(pages.iter().flat_map(|it| &it.entries).map(|it| it.index as usize))
    };
    let pages = read(0, 2).await;
    assert!(indices(&pages).into_iter().eq(once(0).chain(0..TINY)));
    assert_eq!(pages[0].entries.len(), 1, "a page ends between batches where it can");
    let (last, parts) = pages.split_last().unwrap();
    assert!(parts.len() > 1 && last.next > last.entries[0].slot && last.next <= last.retrieved);

    // The stream breaks after each page in turn.
    for (number, part) in parts.iter().enumerate() {
        let rest = indices(&pages[number + 1..]);
        assert!(indices(&read(part.next, 1).await) == rest);
        let (_, over_http) =
            insist(app.get(&format!("/v1/log?from={}&current=true", part.next))).await;
        let entries = over_http["entries"].as_array().unwrap();
        assert!(entries.iter().map(|it| it["index"].as_u64().unwrap() as usize).eq(rest));
    }
}
