//! Before the cut-over, unsigned payments count once, whoever repeats them (rules E3 and E4).

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use serde_json::Value;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{Numbers, Page, ReadRequest, SubmitRequest, SubmitResponse, submit_response};
use tidelog_client::{Client, Error, Options, Select};
use tidelog_core::{Payment, Position, Slot, Validity};
use tidelog_node::port::Tamper;

use super::paying::current_positions;
use crate::cluster::{Cluster, LONG, pinned, positions, save};

/// One payment for each of `topics`, valid for `lifetime` slots from now.
async fn make(client: &Client, lifetime: u16, topics: &[&[&str]]) -> Vec<Payment> {
    let validity = Validity::after(client.head().await.unwrap(), lifetime);
    let key = || rand::random::<[u8; 16]>();
    topics.iter().map(|topics| Payment::new(validity, &key(), *topics, b"10").unwrap()).collect()
}

/// Saves a copy of each payment, and returns their positions.
async fn copy(client: &Client, payments: &[Payment]) -> Vec<Position> {
    let bytes: Vec<_> = payments.iter().map(|it| it.bytes().clone()).collect();
    positions(&save(client, &bytes).await)
}

/// Where the entries are that count from `from` on, up to the end of the current log.
async fn counted(
    client: &Client,
    from: Slot,
    topic: Option<&'static str>,
) -> Result<Vec<Position>, Error> {
    let select =
        Select { from, topic: topic.map(Bytes::from), unsigned: true, ..Select::default() };
    current_positions(client, select).await
}

/// Saves a copy of `payment`, which must be valid where it lands.
async fn valid_copy(client: &Client, payment: &Payment) -> Position {
    let position = client.submit(payment.bytes().clone()).await.unwrap().position;
    assert!(payment.validity().contains(position.slot), "{position}");
    position
}

async fn pass(client: &Client, slot: Slot) {
    let tick = || Bytes::copy_from_slice(&rand::random::<[u8; 16]>());
    while client.submit(tick()).await.unwrap().position.slot < slot {}
}

#[tokio::test]
async fn every_reader_counts_the_first_copy_wherever_it_starts() {
    let cluster = Cluster::before_cut_over(None);
    let client = cluster.pinned(0);
    let payments = make(&client, Validity::LONGEST, &[&["alice"], &["alice", "bob"], &[]]).await;
    let first = copy(&cluster.pinned(0), &payments[..2]).await;
    let plain = client.submit("plain".into()).await.unwrap().position;
    let second = copy(&cluster.pinned(1), &payments).await;
    let third = copy(&cluster.pinned(2), &payments).await;

    let all = [first[0], first[1], plain, second[2]];
    for from in (0..=third[2].slot.0).map(Slot) {
        let rest =
            |all: &[Position]| Vec::from_iter(all.iter().copied().filter(|it| it.slot >= from));
        assert_eq!(counted(&client, from, None).await.unwrap(), rest(&all), "from {from}");
        assert_eq!(counted(&client, from, Some("alice")).await.unwrap(), rest(&first));
        assert_eq!(counted(&client, from, Some("bob")).await.unwrap(), rest(&first[1..]));
    }
}

#[tokio::test]
async fn a_copy_after_its_expiry_does_not_count() {
    let cluster = Cluster::before_cut_over(None);
    let client = cluster.pinned(0);
    let payments = make(&client, 20, &[&["alice"], &["alice"]]).await;
    let paid = valid_copy(&client, &payments[0]).await;
    pass(&client, payments[0].validity().expiry).await;
    copy(&cluster.pinned(1), &payments).await;
    assert_eq!(counted(&client, Slot(0), Some("alice")).await.unwrap(), [paid]);
}

/// Orders payments before their validity, as only a liar does.
struct TooEarly;

impl Tamper for TooEarly {
    fn takes_early_payments(&self) -> bool {
        true
    }

    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

#[tokio::test]
async fn a_copy_that_comes_too_early_voids_nothing() {
    let cluster = Cluster::before_cut_over(Some(Arc::new(TooEarly)));
    let client = cluster.pinned(0);
    let validity = Validity::after(client.head().await.unwrap().plus(20), 1000);
    let payment = Payment::new(validity, b"17", ["alice"], b"10").unwrap();
    let early = copy(&client, std::slice::from_ref(&payment)).await[0];
    assert!(early.slot < validity.first());
    pass(&client, validity.first()).await;
    let retried = client.submit(payment.bytes().clone()).await.unwrap().position;
    assert!(retried.slot < validity.first(), "a retry keeps its position (G8)");
    let position = valid_copy(&cluster.pinned(1), &payment).await;
    assert_eq!(counted(&client, Slot(0), Some("alice")).await.unwrap(), [position]);
}

/// Sends `transactions` to `validator` once, and returns the numbers of those that it refuses.
async fn refused(cluster: &Cluster, validator: usize, transactions: Vec<Bytes>) -> Vec<u64> {
    let mut stub =
        TidelogClient::connect(format!("http://{}", cluster.addresses[validator])).await.unwrap();
    let request = SubmitRequest { transactions, ..SubmitRequest::default() };
    let mut answers = stub.submit(futures::stream::iter([request])).await.unwrap().into_inner();
    let mut refused = Vec::new();
    while let Some(answer) = answers.message().await.unwrap() {
        if let Some(submit_response::Outcome::Refused(it)) = answer.outcome {
            let Numbers { first, count } = it.numbers.unwrap();
            refused.extend(first..first + u64::from(count));
        }
    }
    refused
}

/// Had they been ordered, each validator would take the payer's sending for a retry (G8).
#[tokio::test]
async fn every_validator_refuses_a_copy_that_comes_too_early() {
    let cluster = Cluster::before_cut_over(None);
    let client = cluster.roaming();
    let validity = Validity::after(client.head().await.unwrap().plus(40), 10);
    let payment = Payment::new(validity, b"17", ["alice"], b"10").unwrap();
    for validator in 0..4 {
        let group = vec!["before".into(), payment.bytes().clone(), "after".into()];
        assert_eq!(refused(&cluster, validator, group).await, [1]);
        let url = format!("http://{}/v1/transactions", cluster.addresses[validator]);
        let http = reqwest::Client::builder().no_proxy().build().unwrap();
        let posted = http.post(url).body(payment.bytes().clone()).send().await;
        assert_eq!(posted.unwrap().status(), 503);
    }
    pass(&client, validity.first()).await;
    valid_copy(&client, &payment).await;
}

#[tokio::test]
async fn a_payment_that_is_not_valid_yet_holds_up_no_other_and_is_saved_once_it_is() {
    let cluster = Cluster::before_cut_over(None);
    let client = cluster.pinned(0);
    let validity = Validity::after(client.head().await.unwrap().plus(20), Validity::LONGEST);
    let payment = Payment::new(validity, b"17", ["alice"], b"10").unwrap();
    let (mut sender, mut saves) = client.pipeline();
    sender.send(vec![payment.bytes().clone(), "plain".into()]).await.unwrap();
    assert_eq!(saves.next().await.unwrap().unwrap().numbers, 1..2);
    pass(&client, validity.first()).await;
    assert!(validity.contains(saves.next().await.unwrap().unwrap().position.slot));
}

#[tokio::test]
async fn a_validator_that_restarts_in_an_idle_log_takes_a_payment_that_is_valid() {
    let mut cluster = Cluster::before_cut_over(None);
    let payments = make(&cluster.pinned(0), Validity::LONGEST, &[&[]]).await;
    cluster.restart_as(0, false);
    valid_copy(&cluster.pinned(0), &payments[0]).await;
}

/// A large retry cache takes a while to read, and clients send again as soon as the port is back.
#[tokio::test]
async fn a_retry_at_a_validator_that_is_starting_is_not_taken_for_too_early() {
    let mut cluster = Cluster::before_cut_over(None);
    let client = cluster.pinned(0);
    save(&client, &Vec::from_iter((0..8).map(|it| vec![it; 900_000].into()))).await;
    let payment = make(&client, Validity::LONGEST, &[&[]]).await.remove(0);
    let slot = valid_copy(&client, &payment).await.slot;

    let url = format!("http://{}/v1/transactions", cluster.addresses[0]);
    let http = reqwest::Client::builder().no_proxy().timeout(LONG).build().unwrap();
    cluster.restart_as(0, false);
    let began = Instant::now();
    let saved: Value = loop {
        assert!(began.elapsed() < LONG, "the retry is never answered");
        let Ok(answer) = http.post(&url).body(payment.bytes().clone()).send().await else {
            continue;
        };
        let (status, text) = (answer.status(), answer.text().await.unwrap());
        assert!(!text.contains("not valid before"), "{text}");
        if status == 200 {
            break serde_json::from_str(&text).unwrap();
        }
    };
    assert_eq!(saved["slot"], slot.0);
}

#[tokio::test]
async fn a_head_needs_no_download_and_no_particular_validator() {
    let mut cluster = Cluster::before_cut_over(None);
    (1..4).for_each(|id| cluster.restart_as(id, true));
    let saved = cluster.pinned(1).submit("before".into()).await.unwrap().position;
    cluster.stop(0);
    assert!(cluster.roaming().head().await.unwrap() > saved.slot);
}

#[tokio::test]
async fn junk_does_not_stop_a_reader_or_make_it_forget_and_costs_nothing_if_it_is_passed_over() {
    let cluster = Cluster::before_cut_over(None);
    let client = cluster.client(Options { remembered_payments: 10, ..pinned(0) });
    let mine = make(&client, Validity::LONGEST, &[&["alice"]]).await;
    let first = copy(&client, &mine).await;
    let junk = copy(&client, &make(&client, Validity::LONGEST, &[&["junk"][..]; 20]).await).await;
    let from = copy(&cluster.pinned(1), &mine).await[0].slot;

    assert_eq!(counted(&client, from, None).await.unwrap(), []);
    assert_eq!(counted(&client, Slot(0), None).await.unwrap(), [&first[..], &junk].concat());
    assert_eq!(counted(&client, Slot(0), Some("alice")).await.unwrap(), first);
    let reader =
        client.entries(Select { from, current: true, unsigned: true, ..Select::default() });
    let mut reader = reader.keep_only(|payment| payment.topics().all(|it| it != b"junk"));
    while let Some(page) = reader.next().await {
        assert_eq!(page.unwrap().entries, []);
    }
    assert_eq!(reader.remembered(), 1);
}
