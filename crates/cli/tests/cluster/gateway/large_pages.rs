//! A batch whose page is larger than gRPC's libraries take by default.

use std::time::Duration;

use futures::TryStreamExt;
use tidelog_gateway::api::ReadRequest;
use tidelog_node::{Config, Hooks};
use tidelog_protocol::{Input, Ordering, Setup, Step, Summary};

use super::harness::start;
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

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_stock_client_reads_past_a_batch_of_many_tiny_transactions() {
    let mut cluster = Cluster::created(4);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let crowding = |honest, _: &Setup| -> Box<dyn Ordering> { Box::new(Crowding(honest)) };
    let hooks = Hooks { ordering: Some(Box::new(crowding)), ..Hooks::default() };
    let (_stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    cluster.ok(&["submit", "--node", "0", "--no-failover", "--timeout", "120", "x"]);

    let (_gateway, app) = start(&cluster, &["--node", "1"]);
    let count = async |mut client: tidelog_gateway::api::gateway_client::GatewayClient<_>| {
        let pages = client.read(ReadRequest { follow: true, limit: 1, ..ReadRequest::default() });
        let lengths = pages.await?.into_inner().map_ok(|page| page.entries.len());
        lengths.try_fold(0, async |sum, length| Ok(sum + length)).await
    };
    assert_eq!(count(app.grpc().max_decoding_message_size(128 << 20)).await.unwrap(), TINY);
    let stock = count(app.grpc()).await;
    assert!(stock.is_ok(), "known issue: a page holds a whole batch, however large: {stock:?}");
}
