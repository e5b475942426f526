//! A thief has the account's first key, and signs what no gateway would.

use bytes::Bytes;
use tidelog_core::{
    Batch, CarryEvent, CountedBatch, Counting, Digest, Envelope, PayerSigner, Position, Slot,
    ValidatorId,
};
use tidelog_node::config::read_secret;

use super::harness::*;
use crate::harness::Cluster;

/// Takes the account over with the last counter there is, and has `batches` count, each with the longest `elapsed`.
async fn steal(cluster: &Cluster, batches: Vec<Vec<Bytes>>) -> Vec<Slot> {
    let (committee, key) = (committee(cluster), read_secret(&cluster.path(PAYER[1])).unwrap());
    let counting = Counting::of(&*committee);
    let signer = PayerSigner::new(&counting, &key).unwrap();
    let mut carrier = direct(cluster, 3).chains().carry(ValidatorId(3)).unwrap();
    let (mut previous, mut slots) = (Digest::ZERO, Vec::new());
    for transactions in [Vec::new()].into_iter().chain(batches) {
        let batch = Batch::of(transactions).unwrap();
        let mut signed = signer.sign(&counting, u64::MAX, previous, u64::MAX, &batch);
        signed.header.part.topics = Digest::of(b"false");
        signed.header = signer.sign_header(&counting, signed.header);
        carrier.send(signed);
        let counted = loop {
            match carrier.next().await.unwrap() {
                CarryEvent::Ordered(_, proof) => break CountedBatch::of(&proof).unwrap(),
                CarryEvent::Dropped(_, why) => panic!("{why}"),
                _ => {}
            }
        };
        previous = counted.after(&counting);
        slots.push(counted.slot);
    }
    slots.split_off(1)
}

fn payment(key: &[u8], data: &str) -> Bytes {
    Envelope::payment(key, ["bob"], data.as_bytes()).unwrap().bytes().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn odd_batches_change_no_answer_and_do_not_stop_the_spare() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    let before = position(&app.pay("before", "?topic=bob", "10").await);
    drop(gateway);

    let cancellation = |key: &[u8]| Envelope::cancellation(key).unwrap().bytes().clone();
    let odd = vec![
        "no envelope".into(),
        payment(b"twice", "10"),
        payment(b"twice", "11"),
        cancellation(b"twice"),
        cancellation(b"before"),
        cancellation(b"cancelled"),
        payment(b"cut short", "").slice(..14),
        payment(b"no data", ""),
        payment(b"\xff\0\n", "10"),
        payment(&[b'k'; 1024], "10"),
    ];
    // An empty folder trusts no `elapsed` of the newest batches, so more than those follow.
    let batches = [odd, vec![payment(b"before", "11")]].into_iter().chain(vec![Vec::new(); 40]);
    let slots = steal(&cluster, batches.collect()).await;

    for folder in ["outbox", "empty"] {
        let flags = [SPARE[0], SPARE[1], "--stolen-since", "0"];
        let (_gateway, app) = start_in(&cluster, folder, 0, &flags);
        assert_eq!(position(&app.pay("before", "?topic=bob", "10").await), before);
        let twice = app.pay("twice", "?topic=bob", "10").await;
        assert_eq!(position(&twice), Position { slot: slots[0], index: 1 });
        assert_eq!(proven(&committee(&cluster), &twice).data(), "10");
        for (key, status) in [("twice", 422), ("no data", 422), ("cancelled", 410)] {
            assert_eq!(insist(app.post(key, "", "11")).await.0, status, "{key}");
        }
        app.pay("cut short", "?topic=bob", "12").await;
        let read = app.log(0, "&topic=bob").await.into_iter().map(|(_, data)| data);
        assert_eq!(Vec::from_iter(read), ["10", "10", "11", "", "10", "10", "11", "12"]);
    }
}
