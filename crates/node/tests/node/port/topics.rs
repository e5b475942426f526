//! What reads by topic cost the reader and the validator, and how they look over HTTP (rule E7).

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::future::join_all;
use serde_json::{Value, from_value};
use tidelog_client::Select;
use tidelog_core::{Digest, OrderProof, Position, Slot, TopicPage, merkle, verify_acks};

use super::http::{get, json};
use super::metrics::scrape;
use super::paying::{paid_to, pay_all, payment, with_payer};
use crate::cluster::Cluster;

/// Saves `count` payments of about `bytes`, which go round the topics 0 to 99.
pub async fn pay(cluster: &Cluster, carrier: u16, count: usize, bytes: usize) -> Vec<Position> {
    let payment = |number: usize| payment([(number % 100).to_string()], &vec![7; bytes - 40]);
    pay_all(cluster, carrier, &Vec::from_iter((0..count).map(payment))).await
}

/// The same with payments of 2 KB, which have so many topics more that no batch gets an outline.
async fn pay_without_outlines(cluster: &Cluster, count: usize) -> Vec<Position> {
    let payment = |number: usize| {
        let more = (0..7).map(|_| Vec::from(rand::random::<[u8; 64]>()));
        payment(more.chain([(number % 100).to_string().into_bytes()]), &[7; 1520])
    };
    pay_all(cluster, 0, &Vec::from_iter((0..count).map(payment))).await
}

pub fn of_topic(saved: &[Position], topic: usize) -> Vec<Position> {
    let mut positions = Vec::from_iter(saved.iter().copied().skip(topic).step_by(100));
    positions.sort();
    positions
}

#[tokio::test]
async fn a_hundredth_of_the_log_costs_little_more_than_its_bytes_and_a_bounded_proof_a_slot() {
    let cluster = with_payer(None);
    let saved = pay(&cluster, 0, 40_000, 250).await;
    let reader = cluster.pinned(1);
    assert_eq!(paid_to(&reader, "17").await.unwrap(), of_topic(&saved, 17));
    let slots = saved.iter().max().unwrap().slot.0;
    let received = reader.traffic()[1].received_bytes;
    assert!(received < 400 * 265 + 450 * slots + 20_000, "{received} bytes for {slots} slots");
}

#[tokio::test]
async fn many_readers_share_one_pass_over_the_log_and_a_reader_of_old_slots_does_not_spoil_it() {
    let cluster = with_payer(None);
    let client = cluster.pinned(0);
    let indexed = async || scrape(&cluster, 0).await["topic_indexed_bytes_total"];
    // This is more than the validator keeps indexes for.
    let pay = async |count| pay_without_outlines(&cluster, count).await;
    let (old, new) = ([pay(20_000).await, pay(20_000).await].concat(), pay(5000).await);
    let from = new.iter().min().unwrap().slot;
    let read_new = async |topic: usize| {
        let topic = Some(format!("unused {topic}").into());
        let mut reader = client.entries(Select { from, topic, current: true, ..Select::default() });
        while reader.next().await.transpose().unwrap().is_some() {}
    };
    join_all((0..50).map(read_new)).await;
    let once = indexed().await;
    assert!((10e6..11e6).contains(&once), "{once}");

    let both = [of_topic(&old, 4), of_topic(&new, 4)].concat();
    for _ in 0..2 {
        assert_eq!(paid_to(&client, "4").await.unwrap(), both);
    }
    let before = indexed().await;
    assert!(before > 100e6, "the oldest indexes are not kept: {before}");
    join_all((0..50).map(read_new)).await;
    assert_eq!(indexed().await, before);
}

/// Readers of old slots share a few threads, so they would never catch up if each needed the whole log indexed.
#[tokio::test]
async fn a_late_reader_of_a_hundredth_of_the_log_costs_the_validator_little_more_than_that() {
    let cluster = with_payer(None);
    let client = cluster.pinned(0);
    let indexed = async || scrape(&cluster, 0).await["topic_indexed_bytes_total"];
    // 100 MB, which is more than the validator keeps indexes for.
    for _ in 0..4 {
        pay(&cluster, 0, 2500, 10_000).await;
    }
    paid_to(&client, "4").await.unwrap();
    let before = indexed().await;
    paid_to(&client, "5").await.unwrap();
    let cost = indexed().await - before;
    assert!(cost < 10e6, "it indexed {cost} bytes again for a late reader of 1 MB");
}

#[tokio::test]
async fn the_only_reader_of_a_long_log_does_not_have_all_of_it_indexed() {
    let cluster = with_payer(None);
    let client = cluster.pinned(0);
    let mut saved = pay(&cluster, 0, 2500, 10_000).await;
    let end = saved.iter().max().unwrap().slot.plus(300);
    while saved.iter().max().unwrap().slot < end {
        saved.extend(pay(&cluster, 0, 1, 100).await);
    }
    paid_to(&client, "4").await.unwrap();
    let cost = scrape(&cluster, 0).await["topic_indexed_bytes_total"];
    assert!(cost < 2.5e6, "it indexed {cost} bytes for a reader of 250 KB");
}

/// Slots in the archive and those of older releases have no outlines either, and are read in the same way.
#[tokio::test]
#[should_panic(expected = "known issue")]
async fn a_late_reader_of_slots_without_outlines_costs_little_more_than_its_payments() {
    let cluster = with_payer(None);
    let client = cluster.pinned(0);
    let indexed = async || scrape(&cluster, 0).await["topic_indexed_bytes_total"];
    // The indexes of 64 MiB are kept, so over 30 MB become old.
    for _ in 0..2 {
        pay_without_outlines(&cluster, 25_000).await;
    }
    paid_to(&client, "4").await.unwrap();
    let before = indexed().await;
    paid_to(&client, "5").await.unwrap();
    let cost = indexed().await - before;
    assert!(cost < 10e6, "known issue: it indexed {cost} bytes again for a late reader of 1 MB");
}

#[tokio::test]
async fn sixteen_late_readers_get_all_their_payments_for_less_than_one_pass_over_the_old_slots() {
    let cluster = with_payer(None);
    let client = cluster.pinned(0);
    let indexed = async || scrape(&cluster, 0).await["topic_indexed_bytes_total"];
    // The indexes of 64 MiB are kept, so over 30 MB become old. Slots without outlines lie among them.
    let mut saved = Vec::new();
    for _ in 0..10 {
        saved.extend(pay(&cluster, 0, 1000, 10_000).await);
        saved.extend(pay_without_outlines(&cluster, 100).await);
    }
    paid_to(&client, "99").await.unwrap();
    let before = indexed().await;
    let read = async |topic: &'static str| {
        let found = paid_to(&client, topic).await.unwrap();
        assert_eq!(found, of_topic(&saved, topic.parse().unwrap()));
    };
    join_all("0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15".split(' ').map(read)).await;
    let cost = indexed().await - before;
    assert!((5e6..30e6).contains(&cost), "{cost}");
}

#[tokio::test]
async fn a_follower_of_a_topic_misses_and_repeats_nothing_across_restarts() {
    let mut cluster = with_payer(None);
    let select = Select { topic: Some("5".into()), follow: true, ..Select::default() };
    let mut reader = cluster.pinned(0).entries(select);
    for _ in 0..3 {
        let (due, mut seen) = (of_topic(&pay(&cluster, 2, 300, 100).await, 5), Vec::new());
        while seen.len() < due.len() {
            let page = reader.next().await.unwrap().unwrap();
            seen.extend(page.entries.iter().map(|entry| entry.position));
        }
        assert_eq!(seen, due);
        cluster.stop(0);
        cluster.run(0);
    }
}

#[tokio::test]
async fn a_raw_read_by_topic_needs_no_download_but_that_of_its_validator() {
    let mut cluster = with_payer(None);
    (1..4).for_each(|id| cluster.restart_as(id, true));
    let due = of_topic(&pay(&cluster, 0, 100, 100).await, 5);
    let select =
        Select { topic: Some("5".into()), follow: true, verify: false, ..Select::default() };
    let mut reader = cluster.pinned(0).entries(select);
    let entry = loop {
        if let Some(entry) = reader.next().await.unwrap().unwrap().entries.pop() {
            break entry;
        }
    };
    assert_eq!([entry.position], due[..]);
}

#[tokio::test]
async fn over_http_a_head_and_a_topic_come_with_their_proofs() {
    let cluster = with_payer(None);
    let paid = ["alice", "bob"].map(|topic| payment([topic], topic.as_bytes()));
    let saved = pay_all(&cluster, 0, &paid).await;

    let challenge = Digest::of(b"fresh");
    let mut head = json(get(&cluster, &format!("/v1/head?challenge={challenge}")).await).await;
    let order: OrderProof = from_value(head["order"].take()).unwrap();
    let path: Vec<Digest> = from_value(head["path"].take()).unwrap();
    let [index, count] = ["index", "count"].map(|name| head[name].as_u64().unwrap());
    let nonce = merkle::root_from_path(merkle::leaf(&challenge.0), index, count, &path);
    assert_eq!((order.verify(&*cluster.committee), nonce), (Ok(()), Some(order.header.nonce)));
    assert!(order.slot > saved[1].slot);

    let plain = json(get(&cluster, "/v1/log?topic=bob&current=true").await).await;
    let [entry] = &plain["entries"].as_array().unwrap()[..] else { panic!("{plain}") };
    assert_eq!(entry["data"], STANDARD.encode("bob"));
    assert_eq!(plain["next"], plain["retrieved"]);

    let mut proven: Value = json(get(&cluster, "/v1/log?topic=bob&proofs=true").await).await;
    let (mut next, mut found) = (Slot(0), Vec::new());
    for page in from_value::<Vec<TopicPage>>(proven["topic_pages"].take()).unwrap() {
        page.verify_paths(next, b"bob").unwrap();
        verify_acks(&*cluster.committee, &page.checkpoint.statement(), &page.acks).unwrap();
        found.extend(page.payments(next).map(|(position, _)| position));
        next = next.plus(page.slots.len() as u64);
    }
    assert_eq!((found, &proven["next"]), (vec![saved[1]], &next.0.into()));
}

#[tokio::test]
async fn over_http_a_topic_need_not_be_text() {
    let cluster = with_payer(None);
    pay_all(&cluster, 0, &[payment([b"\xff a+"], b"10")]).await;
    let page = json(get(&cluster, "/v1/log?topic=%FF+a%2B&current=true").await).await;
    assert_eq!(page["entries"][0]["data"], STANDARD.encode("10"));
}
