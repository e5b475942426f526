//! kill -9 of the gateway and of validators, at random moments under load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::{TryStreamExt, stream};
use serde_json::Value;
use tidelog_core::{Position, Slot};
use tidelog_gateway::api::{Outcome, Payment, State, SubmitRequest};
use tokio::time::sleep;

use super::harness::*;
use crate::harness::{Cluster, TIMEOUT, until};

const KILLS: usize = 16;
/// Between groups, so that a fast machine does not make the log long.
const PAUSE: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Load {
    pub answered: AtomicUsize,
    cancelled: AtomicUsize,
    pub is_over: AtomicBool,
}

fn data_of(key: &str) -> String {
    format!("{key:.<100}")
}

/// Where a payment is saved, or `None` if it is cancelled.
fn fate(outcome: &Outcome) -> Option<Position> {
    assert!(matches!(outcome.state(), State::Saved | State::Cancelled), "{outcome:?}");
    let position = Position { slot: Slot(outcome.slot), index: outcome.index };
    (outcome.state() == State::Saved).then_some(position)
}

fn is_final(outcome: &Outcome) -> bool {
    outcome.state() != State::Unavailable
}

/// Sends `keys` on one stream, and on new ones until one has answered them all.
async fn stream_all(app: &App, keys: &[String]) -> Vec<Option<Position>> {
    let payment = |key: &String| Payment {
        key: key.clone(),
        data: data_of(key).into(),
        ..Payment::default()
    };
    let request = |keys: &[String]| SubmitRequest { payments: keys.iter().map(payment).collect() };
    let (requests, start) = (Vec::from_iter(keys.chunks(50).map(request)), Instant::now());
    loop {
        let attempt = async {
            let responses = app.grpc().submit(stream::iter(requests.clone())).await?.into_inner();
            responses.map_ok(|response| response.outcomes).try_concat().await
        };
        match tokio::time::timeout(TIMEOUT, attempt).await.unwrap() {
            Ok(outcomes) if outcomes.len() == keys.len() && outcomes.iter().all(is_final) => {
                return outcomes.iter().map(fate).collect();
            }
            other => assert!(start.elapsed() < TIMEOUT, "gave up: {:?}", other.err()),
        }
        sleep(PAUSE).await;
    }
}

pub async fn over_grpc(app: App, name: usize, load: Arc<Load>) -> Vec<(String, Option<Position>)> {
    let mut answers = Vec::new();
    while !load.is_over.load(Relaxed) {
        let keys: Vec<_> =
            (answers.len()..).take(200).map(|it| format!("grpc-{name}-{it}")).collect();
        let positions = stream_all(&app, &keys).await;
        load.cancelled.fetch_add(positions.iter().filter(|it| it.is_none()).count(), Relaxed);
        answers.extend(keys.into_iter().zip(positions));
        load.answered.fetch_add(1, Relaxed);
        sleep(PAUSE).await;
    }
    answers
}

async fn over_http(app: App, name: usize, load: Arc<Load>) -> Vec<(String, Value)> {
    let mut answers = Vec::new();
    while !load.is_over.load(Relaxed) {
        let key = format!("http-{name}-{}", answers.len());
        answers.push((key.clone(), app.pay(&key, "", &data_of(&key)).await));
    }
    answers
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn each_payment_counts_once_at_the_position_that_its_application_was_told() {
    let mut cluster = Cluster::running(4);
    // Segments of 1 MB, so that kills also meet their ends and the index.
    let flags = ["--disk-mb", "64"];
    let (mut gateway, app) = start(&cluster, &flags);
    let load = Arc::new(Load::default());
    let streams: Vec<_> =
        (0..4).map(|it| tokio::spawn(over_grpc(app.clone(), it, load.clone()))).collect();
    let posts: Vec<_> =
        (0..4).map(|it| tokio::spawn(over_http(app.clone(), it, load.clone()))).collect();

    for kill in 0..KILLS {
        // Every other time it is killed again at once, perhaps while it still recovers.
        let enough = load.answered.load(Relaxed) + 8 * (kill % 2);
        until("payments are answered", || load.answered.load(Relaxed) >= enough);
        sleep(Duration::from_millis(rand::random_range(0..150))).await;
        match kill % 4 {
            1 => {
                cluster.kill(0);
                let enough = load.answered.load(Relaxed) + 8;
                until("it has failed over", || load.answered.load(Relaxed) >= enough);
            }
            2 => cluster.start(0),
            _ => {}
        }
        drop(gateway);
        gateway = start(&cluster, &flags).0;
    }
    load.is_over.store(true, Relaxed);

    let (mut told, committee) = (BTreeMap::new(), committee(&cluster));
    let mut receipts = Vec::new();
    for task in streams {
        told.extend(task.await.unwrap().into_iter().map(|(key, at)| (key, at.unwrap())));
    }
    for task in posts {
        receipts.extend(task.await.unwrap());
    }
    drop(gateway);
    let (_gateway, app) = start(&cluster, &flags);
    for (key, answer) in receipts {
        assert_eq!(proven(&committee, &answer).data(), data_of(&key));
        assert_eq!(app.pay(&key, "", &data_of(&key)).await, answer);
        told.insert(key, position(&answer));
    }
    let keys: Vec<_> = told.keys().cloned().collect();
    assert!(stream_all(&app, &keys).await.into_iter().eq(told.values().copied().map(Some)));

    let expected = told.iter().map(|(key, at)| (key.clone(), Some(*at)));
    assert!(counted(&cluster, 1).await.into_iter().eq(expected));
    let mut expected: Vec<_> = told.iter().map(|(key, at)| (*at, data_of(key))).collect();
    expected.sort();
    assert!(app.log(0, "&limit=5000").await == expected);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn with_any_validators_killed_a_payment_is_cancelled_only_if_it_does_not_count() {
    let mut cluster = Cluster::running(4);
    let flags = ["--disk-mb", "64", "--deadline", "1s"];
    let (mut gateway, app) = start(&cluster, &flags);
    let load = Arc::new(Load::default());
    let streams: Vec<_> =
        (0..4).map(|it| tokio::spawn(over_grpc(app.clone(), it, load.clone()))).collect();

    for round in (0..).take_while(|round| *round < KILLS / 2 || load.cancelled.load(Relaxed) == 0) {
        let enough = load.answered.load(Relaxed) + 8;
        until("payments are answered", || load.answered.load(Relaxed) >= enough);
        sleep(Duration::from_millis(rand::random_range(0..150))).await;
        let victims = Vec::from_iter((0..4).filter(|_| round % 4 == 0 || rand::random()));
        victims.iter().for_each(|node| cluster.kill(*node));
        sleep(Duration::from_millis(rand::random_range(0..150))).await;
        drop(gateway);
        victims.iter().for_each(|node| cluster.start(*node));
        let home = ((round + 1) % 4).to_string();
        gateway = start(&cluster, &[&flags[..], &["--node", &home]].concat()).0;
    }
    load.is_over.store(true, Relaxed);

    let mut told = BTreeMap::new();
    for task in streams {
        told.extend(task.await.unwrap());
    }
    drop(gateway);
    let (_gateway, app) = start(&cluster, &flags);
    assert!(stream_all(&app, &Vec::from_iter(told.keys().cloned())).await.iter().eq(told.values()));
    assert!(told.values().any(Option::is_some));
    assert!(counted(&cluster, 1).await == told);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn applications_that_turn_to_a_backup_or_an_empty_folder_after_each_kill_pay_once() {
    let cluster = Cluster::running(4);
    let (mut gateway, app) = start_in(&cluster, "0", 0, &["--disk-mb", "64"]);
    let load = Arc::new(Load::default());
    let streams: Vec<_> =
        (0..4).map(|it| tokio::spawn(over_grpc(app.clone(), it, load.clone()))).collect();
    for kill in 0..KILLS / 2 {
        let enough = load.answered.load(Relaxed) + 8;
        until("payments are answered", || load.answered.load(Relaxed) >= enough);
        sleep(Duration::from_millis(rand::random_range(0..150))).await;
        drop(gateway);
        let [folder, home] = [rand::random_range(0..=kill + 1), kill % 4].map(|it| it.to_string());
        gateway = start_in(&cluster, &folder, 0, &["--disk-mb", "64", "--node", &home]).0;
    }
    load.is_over.store(true, Relaxed);
    let mut told = BTreeMap::new();
    for task in streams {
        told.extend(task.await.unwrap());
    }
    assert!(told.values().all(Option::is_some) && counted(&cluster, 1).await == told);
}
