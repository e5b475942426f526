//! Several gateways for one account: standbys, copies, backups, resumed machines and spare keys.

use std::time::Instant;

use futures::future::join_all;
use futures::stream;
use rustix::process::Signal;
use tidelog_api as port;
use tidelog_gateway::api::SubmitRequest;
use tidelog_node::port::Tamper;
use tokio::time::timeout;

use super::grpc::payment;
use super::harness::*;
use crate::harness::{Cluster, TIMEOUT, until};

/// Leaves "outbox" and its copy "copy", which both have paid the key "before".
async fn with_a_copy() -> Cluster {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    drop(gateway);
    copy_folder(&cluster, "outbox", "copy");
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_reads_along_and_gives_the_same_answers_when_it_takes_over() {
    let cluster = Cluster::running(4);
    let (first, app) = start(&cluster, &[]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &["--node", "1"]);
    let paid = app.pay("1", "?topic=bob", "10").await;
    assert_eq!(position(&standby.state("1").await), position(&paid));
    assert_eq!((standby.metric("writer").await, app.metric("writer").await), (0, 1));
    drop(first);

    let (again, committee) = (standby.pay("1", "?topic=bob", "10").await, committee(&cluster));
    assert_eq!(
        (position(&again), proven(&committee, &again)),
        (position(&paid), proven(&committee, &paid))
    );
    assert_eq!(send(standby.post("1", "?topic=bob", "11")).await.0, 422);
    standby.pay("2", "", "10").await;
    assert_eq!(standby.metric("takeovers_total").await, 1);
    assert!(counted(&cluster, 2).await.keys().eq(["1", "2"]));
    assert_no_warning(&cluster);
}

/// The times that it prints are those of journal/decisions/gateway/a-predicted-finish.md.
#[tokio::test(flavor = "multi_thread")]
async fn a_writer_pays_again_once_the_standby_has_died_just_after_its_takeover() {
    let cluster = Cluster::running(4);
    let (_writer, app) = start(&cluster, &[]);
    let (standby, other) = start_in(&cluster, "standby", 1, &["--node", "1"]);
    app.pay("1", "", "10").await;
    other.state("1").await;
    let began = Instant::now();
    other.pay("2", "", "10").await;
    println!("the standby has paid after {:?}", began.elapsed());
    drop(standby);

    let began = Instant::now();
    app.pay("3", "", "10").await;
    println!("the writer has paid again after {:?}", began.elapsed());
    assert_eq!(app.metric("takeovers_total").await, 2);
    assert!(counted(&cluster, 2).await.keys().eq(["1", "2", "3"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_given_a_key_before_it_can_read_the_log_does_not_pay_it_again() {
    let mut cluster = with_a_copy().await;
    let (gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("since", "", "10").await);
    app.pay("reused", "", "10").await;
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));

    let (_backup, app) = start_in(&cluster, "copy", 0, &[]);
    app.pay("before", "", "10").await;
    let retries = [("since", "10"), ("reused", "11"), ("new", "10")];
    let answers = retries.map(|(key, data)| tokio::spawn(insist(app.post(key, "", data))));
    for (key, _) in retries {
        assert_eq!(app.state(key).await["state"], "pending");
    }
    cluster.start_all();
    let answers = Vec::from_iter(join_all(answers).await.into_iter().map(Result::unwrap));
    assert!(answers.iter().map(|(status, _)| *status).eq([200, 422, 200]));
    assert_eq!(position(&answers[0].1), paid);
    assert_eq!(counted(&cluster, 0).await.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_that_counts_is_not_refused_for_another_that_is_only_pending() {
    let mut cluster = with_a_copy().await;
    let (gateway, app) = start(&cluster, &[]);
    let others = [("data", "?topic=bob", "11"), ("topics", "?topic=bob&topic=carol", "10")];
    let paid = join_all(others.map(|(key, ..)| app.pay(key, "?topic=bob", "10"))).await;
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));

    let (_backup, app) = start_in(&cluster, "copy", 0, &[]);
    for (key, topics, data) in others {
        tokio::spawn(send(app.post(key, topics, data)));
        assert_eq!(app.state(key).await["state"], "pending");
    }
    let retries = others.map(|(key, ..)| tokio::spawn(insist(app.post(key, "?topic=bob", "10"))));
    app.until_counted("conflict", 1).await;
    app.until_counted("recognised", 1).await;
    cluster.start_all();
    for (retry, paid) in retries.into_iter().zip(paid) {
        let (status, answer) = retry.await.unwrap();
        assert_eq!(status, 200, "{answer}");
        assert_eq!(position(&answer), position(&paid));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_copies_that_get_the_same_keys_at_once_give_the_same_positions() {
    let cluster = with_a_copy().await;
    let (_original, original) = start(&cluster, &[]);
    let (_twin, twin) = start_in(&cluster, "copy", 1, &["--node", "1"]);
    for round in 0..3 {
        let keys = Vec::from_iter((0..20).map(|it| format!("{round}-{it}")));
        let pay_all = async |app: &App| {
            let answers = join_all(keys.iter().map(|key| app.pay(key, "", "10"))).await;
            Vec::from_iter(answers.iter().map(position))
        };
        let (here, there) = tokio::join!(pay_all(&original), pay_all(&twin));
        assert_eq!(here, there);
    }
    assert_eq!(counted(&cluster, 2).await.len(), 61);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_has_lost_its_account_leaves_it_for_a_while_and_then_pays_again() {
    let cluster = Cluster::running(4);
    let (_first, first) = start(&cluster, &[]);
    let (_second, second) = start_in(&cluster, "second", 1, &["--node", "1"]);
    first.pay("1", "", "10").await;
    second.pay("2", "", "10").await;
    first.state("2").await;
    first.pay("3", "", "10").await;
    assert_eq!(first.metric("takeovers_total").await, 2);
    until("it has said so", || logged(&cluster).contains("another gateway has just taken"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_wakes_up_does_not_pay_what_its_replacement_has_paid() {
    let cluster = Cluster::running(4);
    let (frozen, app) = start(&cluster, &[]);
    app.pay("before", "", "10").await;
    frozen.signal(Signal::STOP);
    copy_folder(&cluster, "outbox", "copy");
    let retry = tokio::spawn(insist(app.post("since", "", "10")));
    let (_copy, replacement) = start_in(&cluster, "copy", 1, &["--via", "1"]);
    let paid = position(&replacement.pay("since", "", "10").await);
    frozen.signal(Signal::CONT);
    assert_eq!(position(&retry.await.unwrap().1), paid);
    assert!(counted(&cluster, 2).await.keys().eq(["before", "since"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_spare_key_cuts_a_thief_off_unasked_and_knows_what_was_paid() {
    let cluster = Cluster::running(4);
    let (_thief, thief) = start_in(&cluster, "thief", 1, &["--node", "1"]);
    let paid = position(&thief.pay("1", "", "10").await);
    let (_gateway, app) = start(&cluster, &SPARE);
    thief.until_metric("cut_off", 1).await;
    for request in [thief.post("2", "", "10"), thief.get("/readyz")] {
        let (status, problem) = send(request).await;
        assert!(status == 503 && problem.to_string().contains("a spare key"), "{problem}");
    }
    assert_eq!(position(&app.pay("1", "", "10").await), paid);
    app.pay("3", "", "10").await;
    assert!(counted(&cluster, 2).await.keys().eq(["1", "3"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn whoever_waits_at_a_gateway_that_is_cut_off_is_sent_to_the_spare() {
    let (mut cluster, old, app) = start_alone(&[]).await;
    let waiting = tokio::spawn({
        let request = SubmitRequest { payments: vec![payment("pending", "10")] };
        let mut stub = app.grpc();
        async move { stub.submit(stream::iter([request])).await?.into_inner().message().await }
    });
    app.state("pending").await;
    pause(old.0.id());
    cluster.start_all();
    let (_gateway, spare) = start_in(&cluster, "spare", 1, &SPARE);
    spare.pay("other", "", "10").await;
    old.signal(Signal::CONT);
    let refusal = timeout(TIMEOUT, waiting).await.expect("it waits for ever").unwrap().unwrap_err();
    assert!(refusal.message().contains("a spare key"), "{refusal}");
    spare.pay("pending", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_calls_no_key_unknown_before_it_has_read_the_log() {
    let mut cluster = with_a_copy().await;
    let (gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("since", "", "10").await);
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));

    let (_gateway, app) = start_in(&cluster, "copy", 0, &[]);
    let (status, problem) = send(app.get("/v1/transactions/since")).await;
    assert!(status == 503 && problem.to_string().contains("still reading"), "{problem}");
    cluster.start_all();
    assert_eq!(position(&app.state("since").await), paid);
    assert_eq!(insist(app.get("/v1/transactions/never")).await.0, 404);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_knows_a_key_as_soon_as_its_validator_has_called_it_saved() {
    let cluster = Cluster::running(4);
    let (_writer, app) = start(&cluster, &["--via", "0"]);
    let (_standby, standby) = start_in(&cluster, "standby", 1, &["--via", "0"]);
    for key in 0..5 {
        let paid = position(&app.pay(&key.to_string(), "", "10").await);
        let (status, state) = insist(standby.get(&format!("/v1/transactions/{key}"))).await;
        assert_eq!(status, 200, "{state}");
        assert_eq!(position(&state), paid);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_folder_goes_on_with_a_spare_key_and_finishes_its_pending_keys() {
    let (mut cluster, gateway, app) = start_alone(&[]).await;
    tokio::spawn(send(app.post("pending", "", "10")));
    app.state("pending").await;
    drop(gateway);
    cluster.start_all();
    let (_gateway, app) = start(&cluster, &SPARE);
    app.until_metric("pending", 0).await;
    assert_eq!(app.state("pending").await["state"], "saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn old_batches_are_read_without_their_acks_and_still_give_one_receipt_for_good() {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let paid = position(&app.pay("0", "", "10").await);
    for key in 1..30 {
        app.pay(&key.to_string(), "", "10").await;
    }
    drop(gateway);

    // This validator has never gathered acks on those blocks.
    let (gateway, app) = start_in(&cluster, "empty", 0, &["--via", "2"]);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    let answer = app.pay("0", "", "10").await;
    assert_eq!(position(&answer), paid);
    proven(&committee(&cluster), &answer);
    assert!(cluster.path("empty/acks/0000000000").exists());
    drop(gateway);
    (0..4).for_each(|node| cluster.kill(node));
    let (_gateway, app) = start_in(&cluster, "empty", 0, &[]);
    assert_eq!(app.pay("0", "", "10").await, answer);
}

/// Says that no account has ever paid, as a validator far behind would, and with `true` forges the table to fit.
struct HidesChains(bool);

impl Tamper for HidesChains {
    fn submission(&self, _: &mut port::SubmitRequest) {}
    fn answer(&self, _: &mut port::SubmitResponse) {}
    fn read(&self, _: &mut port::ReadRequest) {}
    fn page(&self, _: &port::ReadRequest, _: &mut port::Page) {}

    fn chain(&self, page: &mut port::ChainPage) {
        *page = port::ChainPage::default();
    }

    fn head(&self, proof: &mut port::BarrierProof) {
        proof.accounts.iter_mut().filter(|_| self.0).for_each(|table| table.rows.clear());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_whose_home_hides_the_end_of_the_chain_calls_no_saved_key_unknown() {
    for forges_table in [false, true] {
        let (cluster, _liar) = tampered(HidesChains(forges_table));
        let (_writer, writer) = start_in(&cluster, "outbox", 0, &["--node", "1"]);
        let (_standby, standby) = start_in(&cluster, "copy", 1, &["--node", "0"]);
        assert_eq!(insist(standby.get("/v1/transactions/never")).await.0, 404);
        for key in ["a", "b", "c"] {
            let paid = writer.pay(key, "", "10").await;
            let (status, found) = insist(standby.get(&format!("/v1/transactions/{key}"))).await;
            assert_eq!(status, 200, "{found}");
            assert_eq!(position(&found), position(&paid));
        }
    }
}
