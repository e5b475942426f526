//! Validators that prove another log than the one which a reader has had.

use std::sync::Arc;

use tidelog_api::OrderedBatch;
use tidelog_client::{Client, Error, Landmark, Options, Select};
use tidelog_core::*;

use crate::signed_log::{SignedLog, TOPIC, committee};
use crate::validator::Script;

/// A client of a log that has a block for each of `letters`. The same letter gives the same header in any log.
fn client(letters: &str) -> Client {
    let thresholds = Thresholds::of(4);
    let mut head = FullBlock::genesis(thresholds);
    let order = |letter: u8| {
        let batch = Batch::of([[letter]]).unwrap();
        let commitment = Encoding::of(thresholds, batch.bytes()).commitment();
        let header = Header::after(&Tip::none(ValidatorId(0)), &batch, commitment, Digest::ZERO);
        head = head.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            vec![header],
            head.tips.clone(),
            "".into(),
        );
        (head.clone(), batch)
    };
    let (blocks, batches) = letters.bytes().map(order).unzip();
    let log = Arc::new(SignedLog { blocks, batches });
    let same = log.clone();
    let pages = Script::Read(Box::new(move |request| vec![Ok(log.page(&request))])).serve();
    let orders = Script::Batch(Box::new(move |request| OrderedBatch {
        order: Some((&same.order(request.slot as usize)).into()),
        ..OrderedBatch::default()
    }));
    let mut addresses = vec![pages; 4];
    addresses[3] = orders.serve();
    Client::new(committee(0), addresses, Options::default()).unwrap()
}

async fn landmark_of_topic(client: &Client) -> Option<Landmark> {
    let select = Select { topic: Some(TOPIC.into()), unsigned: true, ..Select::default() };
    client.entries(select).next().await.unwrap().unwrap().landmark
}

#[tokio::test]
async fn a_reader_of_one_topic_notices_a_fork_that_has_the_same_batch_in_its_last_slot() {
    let (log, fork) = ("abcdefghij", "Xbcdefghij");
    for slots in 2..=log.len() {
        let landmark = landmark_of_topic(&client(&log[..slots])).await;
        client(log).fork_watch(landmark, false).check().await.unwrap();
        let verdict = client(fork).fork_watch(landmark, false).check().await;
        assert!(matches!(verdict, Err(Error::Forked(_))), "after {slots} slots: {verdict:?}");
    }
}
