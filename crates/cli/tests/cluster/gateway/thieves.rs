//! A thief has the account's first key, and signs what no gateway would.

use std::time::{Duration, Instant, UNIX_EPOCH};

use bytes::Bytes;
use tidelog_core::{
    Batch, CarryEvent, ChainQuery, CountedBatch, Counting, Digest, Envelope, PayerSigner,
    Placement, Position, Slot, Timestamp, ValidatorId,
};
use tidelog_node::config::read_secret;
use tidelog_sim::lies::{Flaws, Lie, Misbehaviour, Miscoding};

use super::harness::*;
use crate::harness::{Cluster, TIMEOUT};

fn stolen_key(cluster: &Cluster) -> PayerSigner {
    key_in(cluster, PAYER[1])
}

fn key_in(cluster: &Cluster, file: &str) -> PayerSigner {
    let key = read_secret(&cluster.path(file)).unwrap();
    PayerSigner::new(&Counting::of(&*committee(cluster)), &key).unwrap()
}

/// Takes the account over with the last counter there is, and has `batches` count, each with the longest `elapsed`.
pub async fn steal(cluster: &Cluster, batches: Vec<Vec<Bytes>>) -> Vec<Slot> {
    steal_from(cluster, PAYER[1], batches).await
}

/// The same for the account whose key is in `file`.
pub async fn steal_from(cluster: &Cluster, file: &str, batches: Vec<Vec<Bytes>>) -> Vec<Slot> {
    let (committee, signer) = (committee(cluster), key_in(cluster, file));
    let counting = Counting::of(&*committee);
    let mut carrier = direct(cluster, 3).chains().carry(ValidatorId(3)).unwrap();
    let (mut previous, mut slots) = (Digest::ZERO, Vec::new());
    for transactions in [Vec::new()].into_iter().chain(batches) {
        let batch = Batch::of(transactions).unwrap();
        let mut signed = signer.sign(
            &counting,
            Placement {
                counter: u64::MAX,
                previous,
                elapsed: u64::MAX,
                timestamp: Timestamp::at(UNIX_EPOCH.elapsed().unwrap()),
                height: 0,
            },
            &batch,
        );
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
        previous = counted.after(&*committee);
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
        let (_gateway, app) = start_in(&cluster, folder, 0, &SPARE);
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

/// The newest batch of the account, once it has `count` transactions.
async fn until_newest_has(cluster: &Cluster, count: u32) -> CountedBatch {
    let (account, start) = (stolen_key(cluster).account(), Instant::now());
    let query = ChainQuery { account, below: None, known: Digest::ZERO, limit: 1 };
    loop {
        let page = direct(cluster, 3).chains().list(ValidatorId(3), query).await.unwrap();
        match page.and_then(|it| CountedBatch::of(&it.newest)) {
            Some(newest) if newest.header.count == count => return newest,
            _ => assert!(start.elapsed() < TIMEOUT, "the batch never counts"),
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_spare_finds_the_keys_of_a_mended_batch_paid_and_pays_those_of_an_invalid_one() {
    pay_after_miscoded_batches(Cluster::created(4)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_in_a_mended_batch_has_a_receipt_though_validators_only_vote_and_no_mirror_runs() {
    let receipts = pay_after_miscoded_batches(Cluster::created_with_mirrors(4, 1)).await;
    assert!(receipts.iter().all(|it| it["proof"]["whole"]["body"]["chunks"].is_array()));
}

/// Returns the receipts of the key in the mended batch. It starts none of the cluster's mirrors.
async fn pay_after_miscoded_batches(cluster: Cluster) -> Vec<serde_json::Value> {
    // No honest validator carries such batches, so the thief has an accomplice.
    let accomplice = Misbehaviour::new(0);
    let (cluster, _liar) = hooked(cluster, accomplice.hooks());
    let (committee, signer) = (committee(&cluster), stolen_key(&cluster));
    let counting = Counting::of(&*committee);
    let (gateway, app) = start(&cluster, &["--node", "1"]);
    app.pay("before", "?topic=bob", "1").await;
    drop(gateway);
    steal(&cluster, Vec::new()).await;

    let one_chunk = || [ValidatorId(0)].into_iter().collect();
    let mended = [payment(b"mended", "2"), payment(b"other", "3")];
    let (mut newest, mut slots) = (until_newest_has(&cluster, 0).await, Vec::new());
    for (payments, flaws) in [
        (&mended[..], Flaws { garbage_leaves: one_chunk(), ..Flaws::default() }),
        (&[payment(b"invalid", "4")], Flaws { spoiled: one_chunk(), ..Flaws::default() }),
    ] {
        let batch = Batch::of(payments).unwrap();
        let coding = Miscoding::of(counting.thresholds, &batch, &flaws);
        let mut header = signer
            .sign(
                &counting,
                Placement {
                    counter: u64::MAX,
                    previous: newest.after(&*committee),
                    elapsed: 0,
                    timestamp: Timestamp::at(UNIX_EPOCH.elapsed().unwrap()),
                    height: 0,
                },
                &batch,
            )
            .header;
        (header.root, header.prints) = (coding.commitment().root, coding.commitment().prints);
        accomplice.plant(signer.sign_header(&counting, header), coding);
        accomplice.set_lies(vec![Lie::ForgeBatches]);
        newest = until_newest_has(&cluster, batch.count()).await;
        slots.push(newest.slot);
    }
    accomplice.set_lies(Vec::new());

    let mut receipts = Vec::new();
    for folder in ["outbox", "empty"] {
        let (_gateway, app) = start_in(&cluster, folder, 0, &[SPARE[0], SPARE[1], "--node", "1"]);
        let answer = app.pay("mended", "?topic=bob", "2").await;
        assert_eq!(position(&answer), Position { slot: slots[0], index: 0 });
        assert_eq!(proven(&committee, &answer).data(), "2");
        cluster.piped(&["verify", "-"], answer["receipt"].to_string().as_bytes());
        receipts.push(answer["receipt"].clone());
        assert_eq!(insist(app.post("other", "", "9")).await.0, 422);
        assert!(position(&app.pay("invalid", "?topic=bob", "5").await).slot > slots[1]);
        if !cluster.has_metric(1, "tidelog_vote_only 1") {
            let read = app.log(0, "&topic=bob").await.into_iter().map(|(_, data)| data);
            assert_eq!(Vec::from_iter(read), ["1", "2", "3", "5"]);
        }
    }
    for node in 1..4 {
        let (_, receipt) = cluster.get(node, &format!("/v1/receipts/{}/0", slots[0]));
        cluster.piped(&["verify", "-"], receipt.as_bytes());
        receipts.push(serde_json::from_str(&receipt).unwrap());
    }
    receipts
}
