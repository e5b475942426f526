//! Validator 0 cheats its clients, and costs them only time.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tidelog_api::slot_proof::Body;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{
    Ack, BarrierProof, Page, Placement, ReadRequest, SlotProof, SubmitRequest, SubmitResponse,
    TopicSlot,
};
use tidelog_client::{Client, Error, Options, Read, Receipts};
use tidelog_core::{Batch, Slot, ValidatorId};
use tidelog_node::port::{PortConfig, Tamper};

use super::paying::{paid_to, pay_all, payment, with_payer};
use crate::cluster::{Cluster, LONG, own_address, payments, positions, read, save};

enum Cheat {
    Submission(fn(&mut SubmitRequest)),
    /// Changes the acks or the placements of a receipt of either kind.
    Receipt(fn(&mut Vec<Ack>, &mut Vec<Placement>)),
    Page(fn(&mut Page)),
    /// Answers every current read with the barrier of the first.
    OldBarrier(Mutex<Option<Box<BarrierProof>>>),
}

struct Cheater {
    cheat: Cheat,
    told: AtomicUsize,
}

impl Cheater {
    fn change<T: Clone + PartialEq>(&self, message: &mut T, change: impl FnOnce(&mut T)) {
        let before = message.clone();
        change(message);
        self.told.fetch_add(usize::from(*message != before), Ordering::Relaxed);
    }
}

impl Tamper for Cheater {
    fn submission(&self, request: &mut SubmitRequest) {
        if let Cheat::Submission(change) = self.cheat {
            self.change(request, change);
        }
    }

    fn answer(&self, response: &mut SubmitResponse) {
        let Cheat::Receipt(change) = self.cheat else { return };
        self.change(&mut response.outcome, |outcome| match outcome {
            Some(Outcome::Compact(saved)) => {
                change(&mut saved.log.as_mut().unwrap().acks, &mut saved.placements);
            }
            Some(Outcome::Pages(saved)) => {
                change(&mut saved.order.as_mut().unwrap().acks, &mut saved.placements);
            }
            _ => {}
        });
    }

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        match &self.cheat {
            Cheat::Page(change) => self.change(page, change),
            Cheat::OldBarrier(first) => {
                if let Some(barrier) = &mut page.barrier {
                    *barrier = (**first.lock().get_or_insert(barrier.clone().into())).clone();
                }
            }
            _ => {}
        }
    }
}

/// A cluster whose validator 0 is up and cheats.
async fn cheating(cheat: Cheat) -> (Cluster, Arc<Cheater>) {
    let cheater = Arc::new(Cheater { cheat, told: AtomicUsize::new(0) });
    let cluster = Cluster::start_at(own_address(), PortConfig::default(), Some(cheater.clone()));
    (cluster, cheater)
}

async fn submissions_survive(cheat: impl Fn() -> Cheat) {
    for receipts in [Receipts::Compact, Receipts::Pages] {
        let (cluster, cheater) = cheating(cheat()).await;
        let client = cluster.client(Options { receipts, timeout: LONG, ..Options::default() });
        let sent = payments(0..20);
        let saved = save(&client, &sent).await;
        assert!(cheater.told.load(Ordering::Relaxed) > 0);
        assert!(saved.iter().all(|saved| saved.validator != ValidatorId(0)));
        let log = cluster.log().await;
        assert!(positions(&saved).into_iter().zip(sent).all(|entry| log.contains(&entry)));
    }
}

#[tokio::test]
async fn dropped_submissions() {
    submissions_survive(|| Cheat::Submission(|request| request.transactions.clear())).await;
}

#[tokio::test]
async fn true_receipts_for_other_bytes() {
    let swap = |request: &mut SubmitRequest| request.transactions = payments(500..520);
    submissions_survive(|| Cheat::Submission(swap)).await;
}

#[tokio::test]
async fn a_forged_ack() {
    submissions_survive(|| Cheat::Receipt(|acks, _| acks[1].signature = vec![9; 64].into())).await;
}

#[tokio::test]
async fn one_ack_twice() {
    submissions_survive(|| Cheat::Receipt(|acks, _| acks[1] = acks[0].clone())).await;
}

#[tokio::test]
async fn too_few_acks() {
    submissions_survive(|| Cheat::Receipt(|acks, _| acks.truncate(1))).await;
}

#[tokio::test]
async fn a_wrong_index() {
    submissions_survive(|| Cheat::Receipt(|_, placements| placements[0].index += 1)).await;
}

/// A reader that must keep to the cheater is told so, and any other reads the true log.
async fn reads_survive(cheat: Cheat) {
    let (cluster, _) = cheating(cheat).await;
    let current = Read { current: true, ..Read::default() };
    let _ = read(&cluster.pinned(0), current).await;
    save(&cluster.pinned(1), &payments(0..20)).await;

    let told = read(&cluster.pinned(0), current).await;
    assert!(matches!(told, Err(Error::FalseAnswer { .. })), "{told:?}");
    assert_eq!(read(&cluster.roaming(), current).await.unwrap(), cluster.log().await);
}

/// The proofs of the slots that hold transactions.
fn filled(page: &mut Page) -> impl Iterator<Item = &mut SlotProof> {
    let proofs = page.slots.iter_mut().filter_map(|slot| slot.proof.as_mut());
    proofs.filter(|proof| proof.header.as_ref().is_some_and(|header| header.count > 0))
}

#[tokio::test]
async fn a_transaction_left_out_of_a_page() {
    reads_survive(Cheat::Page(|page| {
        let fewer = Batch::of(payments(0..19)).unwrap();
        filled(page).for_each(|proof| proof.body = Some(Body::Batch(fewer.bytes().clone())));
    }))
    .await;
}

#[tokio::test]
async fn a_slot_left_out_of_a_page() {
    reads_survive(Cheat::Page(|page| {
        filled(page).for_each(|proof| proof.body = None);
        page.slots.retain(|slot| slot.proof.as_ref().is_some_and(|proof| proof.body.is_some()));
    }))
    .await;
}

#[tokio::test]
async fn a_valid_batch_called_invalid() {
    reads_survive(Cheat::Page(|page| {
        filled(page).for_each(|proof| proof.body = Some(Body::Chunks(Default::default())));
    }))
    .await;
}

#[tokio::test]
async fn a_current_read_that_ends_early() {
    reads_survive(Cheat::Page(|page| page.slots.truncate(1))).await;
}

#[tokio::test]
async fn a_current_read_with_no_barrier() {
    reads_survive(Cheat::Page(|page| page.barrier = None)).await;
}

#[tokio::test]
async fn a_current_read_with_a_true_but_old_barrier() {
    reads_survive(Cheat::OldBarrier(Mutex::default())).await;
}

/// A reader of a topic that must keep to the cheater is told so, and any other finds every payment.
async fn topic_reads_survive(cheat: fn(&mut Page)) {
    let cheater = Cheater { cheat: Cheat::Page(cheat), told: AtomicUsize::new(0) };
    let cluster = with_payer(Some(Arc::new(cheater)));
    let paid = ["alice", "bob", "alice"].map(|topic| payment([topic], b"10"));
    let saved = pay_all(&cluster, 1, &paid).await;

    let told = paid_to(&cluster.pinned(0), "alice").await;
    assert!(matches!(told, Err(Error::FalseAnswer { .. })), "{told:?}");
    // If the topic's proof only fails to come, the whole slots are read, about which this cheater is honest.
    let scanned = async |client: Client| {
        let (mut scan, mut found) =
            (client.scan(b"alice", Slot(0)..saved[2].slot.next()), Vec::new());
        while let Some(page) = scan.next().await? {
            found.extend(page.entries().map(|(position, _)| position));
        }
        Ok::<_, Error>(found)
    };
    match scanned(cluster.pinned(0)).await {
        Ok(found) => assert!(found.contains(&saved[2]), "it is not called unpaid"),
        Err(error) => assert!(matches!(error, Error::FalseAnswer { .. }), "{error:?}"),
    }
    let roaming = cluster.roaming();
    assert_eq!(paid_to(&roaming, "alice").await.unwrap(), [saved[0], saved[2]]);
    assert!(scanned(roaming).await.unwrap().contains(&saved[2]));
}

fn topic_slots(page: &mut Page) -> impl Iterator<Item = &mut TopicSlot> {
    page.topic.iter_mut().flat_map(|it| &mut it.slots)
}

#[tokio::test]
async fn a_payment_left_out_of_its_topic() {
    topic_reads_survive(|page| {
        topic_slots(page).flat_map(|it| &mut it.topic).for_each(|it| drop(it.payments.pop()));
    })
    .await;
}

#[tokio::test]
async fn a_batch_with_payments_of_a_topic_called_invalid() {
    topic_reads_survive(|page| topic_slots(page).for_each(|slot| slot.topic = None)).await;
}

#[tokio::test]
async fn slots_passed_over_with_no_proof_that_they_lack_the_topic() {
    topic_reads_survive(|page| page.topic = None).await;
}

#[tokio::test]
async fn a_topic_proven_by_too_few_acks() {
    topic_reads_survive(|page| page.topic.iter_mut().for_each(|it| it.acks.truncate(1))).await;
}
