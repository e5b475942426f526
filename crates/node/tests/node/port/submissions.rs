//! Submitting to honest validators.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidelog_client::{Error, Options, Receipts};
use tidelog_core::{MAX_TRANSACTION_BYTES, Position, Proof, ValidatorId};

use crate::cluster::{Cluster, LONG, payments, pinned, positions, save};

#[tokio::test]
async fn every_transaction_of_a_stream_is_in_the_log_where_its_receipt_says() {
    let cluster = Cluster::start();
    let mut sent = payments(0..20_000);
    sent.extend([vec![1; MAX_TRANSACTION_BYTES].into(), Bytes::from_static(b"x")]);
    let saved = save(&cluster.pinned(0), &sent).await;

    let claimed: BTreeMap<_, _> = positions(&saved).into_iter().zip(sent).collect();
    assert_eq!(Vec::from_iter(claimed), cluster.log().await);
    for saved in saved {
        let last = saved.receipt(saved.transactions().len() - 1);
        assert_eq!(last.verify(&*cluster.committee), Ok(()));
    }
}

#[tokio::test]
async fn each_compact_receipt_of_a_group_stands_on_its_own() {
    let cluster = Cluster::start();
    let client = cluster.client(Options { receipts: Receipts::Compact, ..pinned(0) });
    let (ours, theirs) = (payments(0..37), payments(100..150));
    let (saved, _) = tokio::join!(save(&client, &ours), save(&client, &theirs));
    for saved in saved {
        assert_eq!(saved.kind(), Receipts::Compact);
        for offset in 0..saved.transactions().len() {
            assert_eq!(saved.receipt(offset).verify(&*cluster.committee), Ok(()));
        }
    }
}

#[tokio::test]
async fn a_retry_gets_the_same_position_also_after_a_restart() {
    let mut cluster = Cluster::start();
    let first = positions(&save(&cluster.pinned(0), &payments(0..100)).await);
    let again = positions(&save(&cluster.pinned(0), &payments(50..150)).await);
    assert_eq!(first[50..], again[..50]);

    cluster.stop(0);
    cluster.run(0);
    let after = positions(&save(&cluster.pinned(0), &payments(0..200)).await);
    assert_eq!((&after[..100], &after[50..150]), (&first[..], &again[..]));
    assert_eq!(cluster.log().await.len(), 200);
}

#[tokio::test]
async fn the_same_bytes_twice_in_one_group_are_in_the_log_once() {
    let cluster = Cluster::start();
    let group = ["pay alice", "pay bob", "pay alice"].map(Bytes::from);
    let at = positions(&save(&cluster.pinned(0), &group).await);
    assert_eq!(at[0], at[2]);
    assert_eq!(cluster.log().await.len(), 2);
}

#[tokio::test]
async fn a_pinned_stream_outlasts_a_restart_of_its_validator_with_no_repeat() {
    let mut cluster = Cluster::start();
    let (mut sender, mut saves) = cluster.pinned(0).pipeline();
    sender.send(payments(0..30_000)).await.unwrap();
    drop(sender);
    let mut saved = saves.next().await.unwrap().unwrap().transactions().len();
    cluster.stop(0);
    cluster.run(0);
    while let Some(more) = saves.next().await {
        saved += more.unwrap().transactions().len();
    }
    assert_eq!((saved, cluster.log().await.len()), (30_000, 30_000));
}

#[tokio::test]
async fn a_client_whose_home_is_down_uses_another() {
    let mut cluster = Cluster::start();
    cluster.stop(0);
    let saved = cluster.roaming().submit("pay alice".into()).await.unwrap();
    assert_ne!(saved.validator, ValidatorId(0));
}

#[tokio::test]
async fn a_validator_gives_the_receipt_of_any_position_though_no_other_downloads() {
    let mut cluster = Cluster::start();
    [0, 1, 3].into_iter().for_each(|id| cluster.restart_as(id, true));
    let saved = cluster.pinned(0).submit("pay alice".into()).await.unwrap();
    let receipt = cluster.pinned(2).receipt(saved.position).await.unwrap();
    assert_eq!(receipt.transaction, "pay alice");
    assert!(matches!(receipt.proof, Proof::Pages { .. }));

    let beyond = cluster.pinned(2).receipt(Position { index: 1, ..saved.position }).await;
    assert!(matches!(beyond, Err(Error::NotFound { .. })), "{beyond:?}");
}

#[tokio::test]
async fn a_group_with_an_empty_or_oversized_transaction_is_not_sent() {
    let cluster = Cluster::start();
    let (mut sender, _saves) = cluster.pinned(0).pipeline();
    for length in [0, MAX_TRANSACTION_BYTES + 1] {
        let sent = sender.send(vec!["pay alice".into(), vec![0; length].into()]).await;
        assert!(matches!(sent, Err(Error::Size(said)) if said == length));
    }
    assert_eq!(sender.send(payments(0..2)).await.unwrap(), 0..2);
}

#[tokio::test]
async fn the_manuals_example_ends_though_it_sends_more_than_a_pipeline_holds() {
    let manual = std::fs::read_to_string("../../docs/client-port.md").unwrap();
    let example =
        manual.split_once("Options::default())?;\n").unwrap().1.split_once("```").unwrap().0;
    let words = |text: &str| String::from_iter(text.split_whitespace());
    assert!(words(include_str!("submissions.rs")).contains(&words(example)), "{example}");

    let cluster = Cluster::start();
    let client = cluster.client(Options { pipeline_bytes: 0, ..pinned(0) });
    // The smallest pipeline holds under four of these.
    let transactions =
        Vec::from_iter((1..6).map(|it| Bytes::from(vec![it; MAX_TRANSACTION_BYTES])));
    let example = async {
        let (mut sender, mut saves) = client.pipeline();
        // `send` waits while 64 MB have not come out of `saves`, so it needs a task of its own.
        let sending = tokio::spawn(async move { sender.send(transactions).await });
        // Each number comes once, verified. The loop ends when all have, and `sender` is dropped.
        while let Some(saved) = saves.next().await {
            let saved = saved?;
            println!("{:?} from {} on", saved.numbers, saved.position);
        }
        let numbers = sending.await??;
        Ok::<_, Box<dyn std::error::Error>>(numbers)
    };
    assert_eq!(tokio::time::timeout(LONG, example).await.unwrap().unwrap(), 0..5);
}
