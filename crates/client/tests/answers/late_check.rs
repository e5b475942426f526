//! A client goes on hearing a late signer, whatever becomes of the read that has passed it (rule X15).

use std::time::Duration;

use tidelog_client::{Alerts, Client, EntryReader, Error, Options, Select};
use tidelog_core::{Signers, Slot};
use tokio::time::{sleep, timeout};

use crate::changing_cluster::ChangingCluster;
use crate::mirrors::*;
use crate::report::attester;
use crate::signed_log::{CUT_OVER, TOPIC};

fn reader(client: &Client, from: u64, follow: bool) -> EntryReader {
    client.entries(Select {
        from: Slot(from),
        topic: Some(TOPIC.into()),
        follow,
        ..Select::default()
    })
}

async fn until(is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("the late signer is never heard");
}

#[tokio::test]
async fn a_read_is_told_what_to_discard_however_its_requests_have_ended() {
    for ending in ["pause", "resume", "end", "drop"] {
        let (client, gate) = misled_client(2);
        let mut first = reader(&client, 0, ending != "end");
        assert_eq!(first.next().await.unwrap().unwrap().next, Slot(4));
        match ending {
            "pause" => first.pause(),
            "resume" => first.resume(true, false),
            "end" => while first.next().await.transpose().unwrap().is_some() {},
            _ => first = reader(&client, 4, true),
        }
        gate.send_replace(true);
        until(|| client.last_refuted().is_some()).await;
        for _ in 0..2 {
            assert!(matches!(first.next().await, Some(Err(Error::Misled(Slot(2))))), "{ending}");
            first.resume(true, false);
        }
    }
}

#[tokio::test]
async fn a_read_of_a_period_does_not_succeed_while_one_of_its_pages_is_contested() {
    let (client, gate) = misled_client(2);
    let (topic, until) = (Some(TOPIC.into()), Some(time_of(3)));
    let mut reader = client.entries(Select { topic, until, ..Select::default() });
    assert_eq!(reader.next().await.unwrap().unwrap().next, Slot(3));
    reader.pause();
    gate.send_replace(true);
    while client.alerts() == Alerts::default() {
        tokio::task::yield_now().await;
    }
    while let Some(page) = reader.next().await {
        if let Err(error) = page {
            return assert!(matches!(error, Error::Misled(Slot(2))), "{error}");
        }
    }
    panic!("the read has succeeded");
}

#[tokio::test]
async fn a_page_that_is_refuted_before_it_is_taken_is_read_again() {
    let (client, gate) = misled_client(1);
    let mut reader = reader(&client, 0, true);
    drop(reader.peek().await.unwrap().unwrap());
    reader.pause();
    gate.send_replace(true);
    until(|| client.last_refuted().is_some()).await;
    assert_eq!(reader.next().await.unwrap().unwrap().entries[1].key().unwrap(), b"2");
}

#[tokio::test]
async fn any_read_behind_a_refuted_slot_is_told_unless_it_continues_no_other() {
    let (client, gate) = misled_client(1);
    let (topic, end) = (Some(TOPIC.into()), Some(time_of(3)));
    client
        .entries(Select { topic, until: end, ..Select::default() })
        .next()
        .await
        .unwrap()
        .unwrap();
    gate.send_replace(true);
    until(|| client.last_refuted().is_some()).await;
    assert!(matches!(reader(&client, 4, false).next().await, Some(Err(Error::Misled(Slot(2))))));
    assert!(reader(&client, 3, false).afresh().next().await.unwrap().is_ok());
}

#[tokio::test]
async fn liars_cannot_end_the_late_check_by_making_the_read_fall_back() {
    let (log, lying) = false_slot_2();
    // They attest up to the lie, and then say nothing.
    let mut short = lying.clone();
    short.chain.links.truncate(3);
    let liar = || two_faced(paged(&lying), reporting(&short));
    let (gate, honest) = gated(reporting(&truth(&log)));
    let (client, _) = client(&log, [liar(), liar(), two_faced(dead(), honest)], Options::default());
    let mut reader = reader(&client, 0, true);
    while reader.next().await.unwrap().unwrap().next < Slot(4) {}
    assert!(client.alerts().reading_whole.is_some());
    gate.send_replace(true);
    let outcome = timeout(Duration::from_secs(60), reader.next()).await.unwrap();
    assert!(matches!(outcome, Some(Err(Error::Misled(Slot(2))))), "{outcome:?}");
}

#[tokio::test]
async fn a_signer_that_is_heard_only_after_a_handover_still_contests_an_earlier_page() {
    let cluster = ChangingCluster::start(1);
    cluster.nodes[3].lock().is_off = true;
    let signers = Signers::new([2, 3].map(attester).into(), 1).ok();
    let client = cluster.client(1, Options { signers, ..Options::default() });
    let mut reader = reader(&client, CUT_OVER, true);
    assert!(!reader.next().await.unwrap().unwrap().entries.is_empty());
    cluster.enter(2);
    assert_eq!(client.update().await.unwrap().epoch(), 2);
    drop(timeout(Duration::ZERO, reader.next()).await);
    cluster.nodes[3].lock().hides_a_payment = true;
    cluster.nodes[3].lock().is_off = false;
    until(|| client.alerts().dissenting.len() == 2).await;
}
