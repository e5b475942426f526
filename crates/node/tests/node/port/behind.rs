//! What a validator answers while it has not caught up (rule O8).

use std::path::Path;
use std::time::Duration;

use tidelog_client::{Error, Read, State, Status};
use tidelog_core::{Position, Slot, ValidatorId};
use tidelog_node::Hooks;
use tidelog_protocol::retrieval::{Input, Step, Storage};
use tidelog_protocol::wire::retrieval::{Message, Question};
use tidelog_protocol::{Retriever, Retrieving, Setup};

use super::http::{get, json};
use crate::cluster::{Cluster, eventually, read};

/// Validator 0 has one transaction and is stopped. The others save more, and are stopped too.
/// Returns the position of the last.
async fn leave_behind() -> (Cluster, Position) {
    let mut cluster = Cluster::start();
    let client = cluster.pinned(0);
    let first = client.submit("pay alice".into()).await.unwrap().position;
    eventually(async || client.receipt(first).await.ok()).await;
    cluster.stop(0);
    let missed = cluster.pinned(1).submit("pay bob".into()).await.unwrap().position;
    (1..4).for_each(|id| cluster.stop(id));
    (cluster, missed)
}

/// Starts validator 0 alone, and waits until it has opened its disk.
async fn start_alone(cluster: &mut Cluster) {
    cluster.run(0);
    let request = tidelog_api::ReadRequest { follow: true, ..Default::default() };
    let address = format!("http://{}", cluster.addresses[0]);
    eventually(async || {
        let stub = tidelog_api::tidelog_client::TidelogClient::connect(address.clone()).await;
        stub.ok()?.read(request.clone()).await.ok()
    })
    .await;
}

async fn assert_no_receipt_is_denied(cluster: &Cluster, position: Position) {
    let (path, client) = (format!("/v1/receipts/{}/0", position.slot), cluster.pinned(0));
    let (http, grpc) = tokio::join!(get(cluster, &path), client.receipt(position));
    assert_eq!(http.status(), 503);
    assert!(matches!(grpc, Err(Error::Unavailable { .. })), "{grpc:?}");
}

#[tokio::test]
async fn an_old_disk_serves_what_it_has_and_never_says_that_the_log_ends_there() {
    let (mut cluster, missed) = leave_behind().await;
    start_alone(&mut cluster).await;
    let page = json(get(&cluster, "/v1/log?limit=1").await).await;
    assert_eq!(page["entries"].as_array().map(Vec::len), Some(1), "{page}");
    for query in ["", "?topic=alice", &format!("?from={}", missed.slot)] {
        assert_eq!(get(&cluster, &format!("/v1/log{query}")).await.status(), 503, "{query}");
    }
    let mut reader = cluster.pinned(0).read(Read { verify: false, ..Read::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().entries().count(), 1);
    assert!(matches!(reader.next().await, Some(Err(Error::Unavailable { .. }))));
    assert_no_receipt_is_denied(&cluster, missed).await;
}

#[tokio::test]
async fn an_empty_disk_never_says_that_the_log_is_empty() {
    let (mut cluster, missed) = leave_behind().await;
    std::fs::remove_dir_all(cluster.data_folder(0)).unwrap();
    std::fs::create_dir(cluster.data_folder(0)).unwrap();
    start_alone(&mut cluster).await;
    assert_eq!(get(&cluster, "/v1/log").await.status(), 503);
    let all = read(&cluster.pinned(0), Read::default()).await;
    assert!(matches!(all, Err(Error::Unavailable { .. })), "{all:?}");
    assert_no_receipt_is_denied(&cluster, missed).await;
}

#[tokio::test]
async fn a_slot_is_said_not_to_exist_only_by_a_validator_that_can_order_a_barrier() {
    let mut cluster = Cluster::start();
    let far = Position { slot: Slot(1_000_000), index: 0 };
    let is_denied =
        async || (get(&cluster, "/v1/receipts/1000000/0").await.status() == 404).then_some(());
    eventually(is_denied).await;
    // For all that it knows, the others are now going on without it.
    (1..4).for_each(|id| cluster.stop(id));
    assert_no_receipt_is_denied(&cluster, far).await;
}

/// Retrieval whose requests for batches are lost, so that it neither downloads nor repairs.
struct Starved(Retriever);

impl Retrieving for Starved {
    fn handle(&mut self, now: Duration, input: Input) {
        self.0.handle(now, input);
    }

    fn poll(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        let mut step = self.0.poll(now, storage);
        step.sends.retain(|(_, sent)| match &sent.message {
            Message::Request(request) => !matches!(request.question, Question::Batches { .. }),
            _ => true,
        });
        step
    }

    fn deadline(&self) -> Duration {
        self.0.deadline()
    }

    fn retrieved(&self) -> Slot {
        self.0.retrieved()
    }

    fn behind_since(&self) -> Option<Duration> {
        self.0.behind_since()
    }
}

/// Validator 0 retrieves two transactions, and comes back after `harm` to its data folder. It then
/// votes, has something to restore, and lags. Returns the position of the second.
async fn lag_after(harm: fn(&Path)) -> (Cluster, Position) {
    let mut cluster = Cluster::start();
    let (home, other) = (cluster.pinned(0), cluster.pinned(1));
    let retrieve = async |text: &'static str| {
        let position = other.submit(text.into()).await.unwrap().position;
        eventually(async || home.receipt(position).await.ok()).await;
        position
    };
    // The commit of the second records that the log has the first.
    retrieve("pay alice").await;
    let last = retrieve("pay bob").await;
    cluster.stop(0);
    harm(&cluster.data_folder(0));
    let starved = |honest, _: Option<&Setup>| -> Box<dyn Retrieving> { Box::new(Starved(honest)) };
    cluster.run_with(0, Hooks { retrieval: Some(Box::new(starved)), ..Hooks::default() });
    other.submit("pay carol".into()).await.unwrap();
    let lags = |it: &Status| {
        let knows_of_loss = it.unrestored_slots > 0 && !it.first_pass;
        it.state() == State::Voting && knows_of_loss && it.retrieved < it.ordered
    };
    eventually(async || home.status(ValidatorId(0)).await.ok().filter(lags)).await;
    (cluster, last)
}

#[tokio::test]
async fn a_voting_validator_that_has_lost_its_log_never_says_that_it_is_empty() {
    let (cluster, _) = lag_after(|data| std::fs::remove_dir_all(data.join("log")).unwrap()).await;
    assert_eq!(get(&cluster, "/v1/log").await.status(), 503);
}

#[tokio::test]
async fn a_validator_that_votes_again_after_a_lost_disk_never_says_that_the_log_is_empty() {
    let empty = |data: &Path| std::fs::remove_dir_all(data).and(std::fs::create_dir(data)).unwrap();
    let (cluster, _) = lag_after(empty).await;
    assert_eq!(get(&cluster, "/v1/log").await.status(), 503);
}

#[tokio::test]
async fn a_loss_that_leaves_the_prefix_as_long_as_it_was_fails_no_read() {
    let (cluster, last) = lag_after(|data| {
        for file in std::fs::read_dir(data.join("log")).unwrap().map(|it| it.unwrap().path()) {
            let mut bytes = std::fs::read(&file).unwrap_or_default();
            if let Some(at) = bytes.windows(5).position(|it| it == b"alice") {
                bytes[at] ^= 1;
                std::fs::write(file, bytes).unwrap();
            }
        }
    })
    .await;
    let page = json(get(&cluster, &format!("/v1/log?from={}", last.slot)).await).await;
    assert_eq!(page["entries"].as_array().map(Vec::len), Some(1), "{page}");
}
