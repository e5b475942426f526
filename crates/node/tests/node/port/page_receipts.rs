//! Page receipts: what they cost, that they outlast restarts, and why order acks are not enough.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::Receipts;
use tidelog_core::{
    Ack, Counting, Digest, FullBlock, Header, Keyring, Proof, Rules, Signer, Slot, Thresholds,
    ValidatorId, deal,
};
use tidelog_node::port::{PortConfig, Tamper};

use crate::cluster::{Cluster, SEED, own_address, payments, positions, save};

async fn bytes_sent_in_page_proofs(cluster: &Cluster) -> u64 {
    metric(cluster, "tidelog_page_proof_bytes_total").await
}

async fn metric(cluster: &Cluster, name: &str) -> u64 {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    let metrics = client.get(format!("http://{}/metrics", cluster.addresses[0])).send().await;
    let metrics = metrics.unwrap().text().await.unwrap();
    let mut lines = metrics.lines();
    let value = lines.find_map(|line| line.strip_prefix(name));
    value.unwrap().trim().parse().unwrap()
}

#[tokio::test]
async fn a_client_is_not_sent_back_what_it_submitted() {
    let cluster = Cluster::start();
    let saved = save(&cluster.pinned(0), &payments(0..5000)).await;
    assert!(saved.iter().all(|saved| saved.kind() == Receipts::Pages));
    // A length for each, and a short path for each batch.
    let batches = BTreeSet::from_iter(saved.iter().map(|saved| saved.position.slot)).len() as u64;
    assert!(bytes_sent_in_page_proofs(&cluster).await <= 3 * 5000 + 500 * batches);
}

/// Each retry is a stream of its own, whose one transaction is somewhere in a large batch.
#[tokio::test]
async fn one_payment_among_thousands_has_a_small_receipt_also_after_a_restart() {
    let mut cluster = Cluster::start();
    let sent = payments(0..20_000);
    let first = positions(&save(&cluster.pinned(0), &sent).await);
    for _ in 0..2 {
        let before = bytes_sent_in_page_proofs(&cluster).await;
        for number in [0, 7777, 19_999] {
            let saved = save(&cluster.pinned(0), &sent[number..=number]).await;
            let receipt = saved[0].receipt(0);
            assert!(matches!(receipt.proof, Proof::Pages { .. }));
            assert_eq!(receipt.verify(&*cluster.committee), Ok(()));
            assert_eq!((receipt.position(), &receipt.transaction), (first[number], &sent[number]));
        }
        assert!(bytes_sent_in_page_proofs(&cluster).await - before < 3 * 100_000);
        cluster.stop(0);
        cluster.run(0);
        cluster.wait_until_ready().await;
    }
}

#[tokio::test]
async fn what_was_accepted_before_a_restart_and_is_ordered_after_it_gets_its_receipt() {
    let mut cluster = Cluster::start();
    save(&cluster.pinned(0), &payments(0..1)).await;
    [2, 3].into_iter().for_each(|id| cluster.stop(id));
    let (mut sender, mut saves) = cluster.pinned(0).pipeline();
    sender.send(payments(1..101)).await.unwrap();
    while metric(&cluster, "tidelog_transactions_total{outcome=\"accepted\"}").await < 101 {
        tokio::task::yield_now().await;
    }
    cluster.stop(0);
    [0, 2, 3].into_iter().for_each(|id| cluster.run(id));

    let saved = saves.next().await.unwrap().unwrap();
    assert_eq!(saved.kind(), Receipts::Pages);
    assert_eq!(saved.receipt(0).verify(&*cluster.committee), Ok(()));
    assert_eq!(cluster.log().await.len(), 101);
}

/// Shows its clients true order acks on a header of its own making, as a proposer can.
struct Proposer {
    change: fn(&mut Header),
    signers: Vec<Keyring>,
}

impl Tamper for Proposer {
    fn answer(&self, response: &mut SubmitResponse) {
        let Some(Outcome::Pages(saved)) = &mut response.outcome else { return };
        let mut header: Header = saved.order.take().unwrap().header.unwrap().try_into().unwrap();
        (self.change)(&mut header);
        let genesis = FullBlock::genesis(Thresholds::of(4));
        let full = genesis.child(
            &Counting::NO_PAYERS,
            Digest::ZERO,
            None,
            vec![header],
            genesis.tips.clone(),
            "".into(),
        );
        let ack = |keys: &Keyring| Ack {
            signer: keys.id(),
            signature: keys.sign(&full.block.statement()),
            epoch: 0,
        };
        let proof = full.prove(Slot(0), self.signers.iter().map(ack).collect()).unwrap();
        saved.order = Some((&proof).into());
    }

    fn submission(&self, _: &mut SubmitRequest) {}
    fn read(&self, _: &mut ReadRequest) {}
    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

async fn is_believed(change: fn(&mut Header)) -> bool {
    let (committee, secrets) =
        deal(4, Rules::for_size(4), &mut ChaCha20Rng::from_seed(SEED)).unwrap();
    let committee = Arc::new(committee);
    let signers = secrets.iter().map(|keys| Keyring::new(committee.clone(), keys).unwrap());
    let proposer = Arc::new(Proposer { change, signers: signers.collect() });
    let cluster = Cluster::start_at(own_address(), PortConfig::default(), Some(proposer));
    let saved = save(&cluster.roaming(), &payments(0..10)).await;
    saved.iter().any(|saved| saved.position.slot == Slot(0) && saved.validator == ValidatorId(0))
}

#[tokio::test]
async fn order_acks_on_a_batch_that_will_turn_out_invalid_are_no_receipt() {
    assert!(is_believed(|_| {}).await, "with a valid batch, the same acks are enough");
    assert!(!is_believed(|header| header.root.0[0] ^= 1).await);
    assert!(!is_believed(|header| header.prints.0[0] ^= 1).await);
    assert!(!is_believed(|header| header.length += 1).await);
    assert!(!is_believed(|header| header.count = u32::MAX).await);
}
