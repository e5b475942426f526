//! The interfaces through which a load is saved.

use std::io::{BufRead, BufReader, BufWriter, Write};
use std::pin::pin;
use std::process::Stdio;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::{StreamExt, stream};
use tidelog_core::{Position, Slot};
use tidelog_gateway::api::{Payment, State, SubmitRequest};

use crate::gateway::{self, App};
use crate::harness::Cluster;
use crate::load::{KEY, Load};

/// The position of each payment, and the latency of each request if the interface shows that.
pub type Answers = (Vec<Position>, Vec<Duration>);

/// How many payments have been answered so far.
pub static ANSWERED: AtomicUsize = AtomicUsize::new(0);

#[derive(serde::Deserialize)]
struct Saved {
    slot: Slot,
    index: u32,
}

fn take_answer(json: &[u8]) -> Position {
    ANSWERED.fetch_add(1, Relaxed);
    let Saved { slot, index } = serde_json::from_slice(json).unwrap();
    Position { slot, index }
}

/// One `Submit` stream.
pub async fn grpc(app: &App, load: Load) -> Answers {
    let (sender, mut unanswered) = tokio::sync::mpsc::channel(load.open);
    let offered =
        load.requests().zip(stream::repeat(sender)).then(|(request, sender)| async move {
            sender.send(request.0).await.unwrap();
            SubmitRequest { payments: request.1 }
        });
    let mut responses = app.grpc().submit(offered).await.unwrap().into_inner();
    let (mut positions, mut latencies) = (Vec::new(), Vec::new());
    while let Some(response) = responses.message().await.unwrap() {
        latencies.push(unanswered.recv().await.unwrap().elapsed());
        ANSWERED.fetch_add(response.outcomes.len(), Relaxed);
        for outcome in response.outcomes {
            assert_eq!(outcome.state(), State::Saved);
            positions.push(Position { slot: Slot(outcome.slot), index: outcome.index });
        }
    }
    assert!(unanswered.is_empty() && positions.len() == latencies.len() * load.group);
    (positions, latencies)
}

/// HTTP/1, with a connection for each unanswered request.
pub async fn http(app: &App, load: Load) -> Answers {
    let answers = load.requests().map(|(due, mut payments)| {
        let (Payment { key, data, topics, .. }, app) = (payments.remove(0), app.clone());
        tokio::spawn(async move {
            let request = app.post(&key, &format!("?topic={}", topics[0]), data);
            let body = request.send().await.unwrap().error_for_status().unwrap().bytes().await;
            (take_answer(&body.unwrap()), due.elapsed())
        })
    });
    answers.buffered(load.open).map(Result::unwrap).unzip().await
}

/// `tidelog submit --lines`.
pub async fn command(cluster: &Cluster, app: &App, load: Load) -> Answers {
    let mut command = cluster.command(&["submit", "--lines", "-", "--json", "--key", KEY]);
    command.args(["--topic", "firm-0", "--gateway", &app.address]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(child.stdout.take().unwrap()).split(b'\n');
    let answers = std::thread::spawn(|| lines.map(|it| take_answer(&it.unwrap())).collect());
    let (mut input, mut requests) =
        (BufWriter::new(child.stdin.take().unwrap()), pin!(load.requests()));
    while let Some((_, payments)) = requests.next().await {
        for Payment { data, .. } in payments {
            input.write_all(&data).and_then(|()| writeln!(input)).unwrap();
        }
    }
    drop(input.into_inner().unwrap());
    assert!(child.wait().unwrap().success());
    (answers.join().unwrap(), Vec::new())
}

/// The Rust library's pipeline, which takes only the data, and itself verifies each answer.
pub async fn library(cluster: &Cluster, load: Load) {
    let (mut sender, mut saves) = gateway::direct(cluster, 0).pipeline();
    let sending = tokio::spawn(async move {
        let (mut requests, mut sent) = (pin!(load.requests()), 0);
        while let Some((_, payments)) = requests.next().await {
            // Equal bytes would count as a retry.
            let unique = |(number, it): (u64, Payment)| {
                [&number.to_be_bytes(), it.data.get(8..).unwrap_or_default()].concat().into()
            };
            sent = sender.send((sent..).zip(payments).map(unique).collect()).await.unwrap().end;
        }
        sent
    });
    while let Some(saved) = saves.next().await {
        ANSWERED.fetch_add(saved.unwrap().numbers.count(), Relaxed);
    }
    assert_eq!(ANSWERED.load(Relaxed) as u64, sending.await.unwrap());
}
