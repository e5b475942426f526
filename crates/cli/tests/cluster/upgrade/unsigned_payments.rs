//! The unsigned payments in an earlier release's log count once, whoever has repeated them (rule E3).

use bytes::Bytes;
use tidelog_client::{Client, Options, Select};
use tidelog_core::{Payment, Position, Slot, Validity};

use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{cluster_file, direct};

/// One payment for each of `topics`.
fn make(validity: Validity, topics: &[&[&str]]) -> Vec<Bytes> {
    let key = || rand::random::<[u8; 16]>();
    let payment = |topics: &&[&str]| Payment::new(validity, &key(), *topics, b"10").unwrap();
    topics.iter().map(|topics| payment(topics).bytes().clone()).collect()
}

fn lasting() -> Validity {
    Validity::after(Slot(0), Validity::LONGEST)
}

/// Saves a copy of each payment, and returns their positions.
fn copy(log: &mut EarlierLog, payments: &[Bytes]) -> Vec<Position> {
    let slot = log.save(payments);
    (0..payments.len() as u32).map(|index| Position { slot, index }).collect()
}

fn pass(log: &mut EarlierLog, slot: Slot) {
    while log.save(["filler"]) < slot {}
}

/// Where the entries are that count from `from` on, up to the end of the current log.
async fn counted(client: &Client, from: Slot, topic: Option<&'static str>) -> Vec<Position> {
    let topic = topic.map(Bytes::from);
    let select = Select { from, topic, current: true, unsigned: true, ..Select::default() };
    let (mut reader, mut found) = (client.entries(select), Vec::new());
    while let Some(page) = reader.next().await {
        found.extend(page.unwrap().entries.iter().map(|entry| entry.position));
    }
    found
}

#[tokio::test]
async fn every_reader_counts_the_first_copy_wherever_it_starts() {
    let mut log = EarlierLog::new();
    copy(&mut log, &[]);
    let payments = make(lasting(), &[&["alice"], &["alice", "bob"], &[]]);
    let first = copy(&mut log, &payments[..2]);
    let plain = copy(&mut log, &["plain".into()])[0];
    let [second, third] = [(); 2].map(|()| copy(&mut log, &payments));
    let cluster = log.running();

    let (client, all) = (direct(&cluster, 0), [first[0], first[1], plain, second[2]]);
    for from in (0..=third[2].slot.0).map(Slot) {
        let rest =
            |all: &[Position]| Vec::from_iter(all.iter().copied().filter(|it| it.slot >= from));
        assert_eq!(counted(&client, from, None).await, rest(&all), "from {from}");
        assert_eq!(counted(&client, from, Some("alice")).await, rest(&first));
        assert_eq!(counted(&client, from, Some("bob")).await, rest(&first[1..]));
    }
}

#[tokio::test]
async fn a_copy_after_its_expiry_does_not_count() {
    let (mut log, validity) = (EarlierLog::new(), Validity::after(Slot(0), 20));
    copy(&mut log, &[]);
    let payments = make(validity, &[&["alice"], &["alice"]]);
    let paid = copy(&mut log, &payments[..1]);
    pass(&mut log, validity.expiry);
    copy(&mut log, &payments);
    let cluster = log.running();
    assert_eq!(counted(&direct(&cluster, 0), Slot(0), Some("alice")).await, paid);
}

#[tokio::test]
async fn a_copy_that_came_too_early_voids_nothing() {
    let (mut log, validity) = (EarlierLog::new(), Validity::after(Slot(20), 1000));
    let payment = make(validity, &[&["alice"]]);
    copy(&mut log, &payment);
    pass(&mut log, validity.first());
    let paid = copy(&mut log, &payment);
    let cluster = log.running();
    assert_eq!(counted(&direct(&cluster, 0), Slot(0), Some("alice")).await, paid);
}

#[tokio::test]
async fn junk_does_not_stop_a_reader_or_make_it_forget_and_costs_nothing_if_it_is_passed_over() {
    let mut log = EarlierLog::new();
    copy(&mut log, &[]);
    let mine = make(lasting(), &[&["alice"]]);
    let first = copy(&mut log, &mine);
    let junk = copy(&mut log, &make(lasting(), &[&["junk"][..]; 20]));
    let from = copy(&mut log, &mine)[0].slot;
    let cluster = log.running();
    let options = Options { remembered_payments: 10, ..Options::default() };
    let client = Client::of(cluster_file(&cluster), options).unwrap();

    assert_eq!(counted(&client, from, None).await, []);
    assert_eq!(counted(&client, Slot(0), None).await, [&first[..], &junk].concat());
    assert_eq!(counted(&client, Slot(0), Some("alice")).await, first);
    let reader =
        client.entries(Select { from, current: true, unsigned: true, ..Select::default() });
    let mut reader = reader.keep_only(|payment| payment.topics().all(|it| it != b"junk"));
    while let Some(page) = reader.next().await {
        assert_eq!(page.unwrap().entries, []);
    }
    assert_eq!(reader.remembered(), 1);
}
