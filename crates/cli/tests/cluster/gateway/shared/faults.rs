//! Two real gateways on one database, while gateways and servers are killed, frozen and replaced.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use rand::seq::SliceRandom;
use rustix::process::Signal;
use tidelog_core::Position;
use tokio::time::sleep;

use crate::gateway::crashes::{data_of, stream_all};
use crate::gateway::harness::*;
use crate::harness::{Cluster, Process, until};
use crate::postgres::Postgres;

/// The gateways have the first spare ports, and the servers those from here on.
const SERVERS: u16 = 2;

/// Starts gateway `which`, with a home of its own, on whichever of three servers is the primary.
fn gateway(cluster: &Cluster, which: u16, flags: &[&str]) -> (Process, App) {
    let hosts = [0, 1, 2].map(|it| format!("127.0.0.1:{}", cluster.spare_port() + SERVERS + it));
    let outbox = format!("postgres://postgres@{}/postgres?connect_timeout=1", hosts.join(","));
    let own = ["--outbox", &outbox, "--node", &which.to_string()];
    start_with(cluster, which, &[&own, flags].concat())
}

#[derive(Default)]
struct Load {
    rounds: AtomicUsize,
    is_over: AtomicBool,
}

/// Offers each key to both gateways at once, on streams and over HTTP. Both must give the same answer.
async fn race(apps: [App; 2], name: usize, load: Arc<Load>) -> BTreeMap<String, Position> {
    let mut told = BTreeMap::new();
    while !load.is_over.load(Relaxed) {
        let keys = Vec::from_iter((told.len()..).take(200).map(|it| format!("{name}-{it}")));
        let offer = async |app: &App| {
            let mut keys = keys.clone();
            keys.shuffle(&mut rand::rng());
            let data = data_of(&keys[0]);
            let (streamed, posted) =
                tokio::join!(stream_all(app, &keys), app.pay(&keys[0], "", &data));
            assert_eq!(streamed[0], Some(position(&posted)));
            BTreeMap::from_iter(keys.into_iter().zip(streamed.into_iter().map(Option::unwrap)))
        };
        let (left, right) = tokio::join!(offer(&apps[0]), offer(&apps[1]));
        assert_eq!(left, right);
        told.extend(left);
        load.rounds.fetch_add(1, Relaxed);
        sleep(Duration::from_millis(20)).await;
    }
    told
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn keys_that_race_at_two_gateways_are_paid_once_through_kills_and_two_promotions() {
    let cluster = Cluster::running(4);
    let port = |server| cluster.spare_port() + SERVERS + server;
    let mut primary = Postgres::running(port(0));
    let (first, left) = gateway(&cluster, 0, &["--new"]);
    let (second, right) = gateway(&cluster, 1, &[]);
    let (mut gateways, apps) = ([Some(first), Some(second)], [left, right]);
    let mut standby = primary.synchronous_standby(port(1));
    let load = Arc::new(Load::default());
    let racers =
        Vec::from_iter((0..4).map(|it| tokio::spawn(race(apps.clone(), it, load.clone()))));
    let pay_a_while = async || {
        let enough = load.rounds.load(Relaxed) + 8;
        until("payments are answered", || {
            assert!(!racers.iter().any(|it| it.is_finished()), "{}", logged(&cluster));
            load.rounds.load(Relaxed) >= enough
        });
        sleep(Duration::from_millis(rand::random_range(0..150))).await;
    };

    for fault in 0..9 {
        pay_a_while().await;
        let victim = fault % 2;
        if fault % 3 != 1 {
            gateways[usize::from(victim)] = None;
        }
        match fault {
            1 | 2 => {
                primary.kill();
                primary.start();
            }
            // The standby dies first, so that the primary has commits which it never gets.
            4 | 8 => {
                standby.kill();
                sleep(Duration::from_millis(300)).await;
                primary.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
                sleep(Duration::from_millis(700)).await;
                primary.kill();
                standby.start();
                standby.query("SELECT pg_promote()");
                primary = standby;
                standby = primary.synchronous_standby(port(if fault == 4 { 2 } else { 0 }));
            }
            _ => {}
        }
        gateways[usize::from(victim)].get_or_insert_with(|| gateway(&cluster, victim, &[]).0);
    }
    pay_a_while().await;
    load.is_over.store(true, Relaxed);

    let mut told = BTreeMap::new();
    for racer in racers {
        told.extend(racer.await.unwrap());
    }
    let keys = Vec::from_iter(told.keys().cloned());
    for app in &apps {
        assert!(stream_all(app, &keys).await.into_iter().eq(told.values().copied().map(Some)));
        let answer = app.state(&keys[0]).await;
        assert_eq!(proven(&committee(&cluster), &answer).data(), data_of(&keys[0]));
    }
    // This fails if a key has two envelopes.
    let copies = copies(&cluster, 2).await;
    let repeated = copies.values().filter(|positions| positions.len() > 1).count();
    eprintln!("{} payments, of which {repeated} are in the log more than once", told.len());
    assert!(copies.keys().eq(told.keys()));
    assert!(copies.iter().all(|(key, positions)| positions.contains(&told[key])));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn what_a_dead_or_frozen_gateway_has_taken_on_is_finished_with_no_further_request() {
    let mut cluster = Cluster::created(4);
    let postgres = Postgres::running(cluster.spare_port() + SERVERS);
    let pending = || postgres.query("SELECT count(*) FROM tidelog_pending");
    let (frozen, app) = gateway(&cluster, 0, &["--new"]);
    let waiting = tokio::spawn(send(app.post("frozen", "", "10")));
    let (dead, other) = gateway(&cluster, 1, &[]);
    tokio::spawn(send(other.post("dead", "", "20")));
    until("both are taken on", || pending() == "2");
    frozen.signal(Signal::STOP);
    drop(dead);

    cluster.start_all();
    let (_survivor, survivor) = gateway(&cluster, 1, &[]);
    until("both are settled", || pending() == "0");
    let answer = survivor.state("frozen").await;
    frozen.signal(Signal::CONT);
    waiting.await.unwrap();
    assert_eq!(app.pay("frozen", "", "10").await["receipt"], answer["receipt"]);
    assert!(copies(&cluster, 2).await.keys().eq(["dead", "frozen"]));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs PostgreSQL: run checks/all"]
async fn with_a_frozen_primary_and_only_a_standby_it_says_503_until_that_is_promoted() {
    let cluster = Cluster::running(4);
    let mut primary = Postgres::running(cluster.spare_port() + SERVERS);
    let standby = primary.synchronous_standby(cluster.spare_port() + SERVERS + 1);
    let (_gateway, app) = gateway(&cluster, 0, &["--new"]);
    let answer = app.pay("1", "", "10").await;

    primary.signal(Signal::STOP);
    let mut answers = vec![send(app.post("2", "", "20")).await];
    for path in ["/v1/transactions/1", "/v1/transactions/3", "/readyz"] {
        answers.push(send(app.get(path)).await);
    }
    let metrics = send(app.get("/metrics")).await.1;
    standby.query("SELECT pg_promote()");
    let again = app.pay("1", "", "10").await;
    primary.kill();

    for (status, why) in answers {
        assert!(
            status == 503 && why.to_string().contains("its database is away"),
            "{status} {why}"
        );
    }
    assert!(metrics.as_str().unwrap().contains("tidelog_gateway_halted 1"));
    assert_eq!(again, answer);
    app.pay("2", "", "20").await;
    assert!(copies(&cluster, 2).await.keys().eq(["1", "2"]));
}
