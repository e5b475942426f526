//! Somebody foresees a payment, and has its envelope ordered before it is valid. That voids nothing (G13).

use std::sync::OnceLock;

use tidelog_api::submit_response::Outcome;
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::{Payment, Validity};
use tidelog_node::port::Tamper;

use super::harness::*;
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn somebody_who_foresees_a_payment_cannot_stop_it() {
    const LIFETIME: u16 = 100;
    /// So many leave no room for a seal or a salt, so the envelope can be foreseen.
    const TOPICS: &str = "?topic=1&topic=2&topic=3&topic=4&topic=5&topic=6&topic=bob";
    let cluster = Cluster::running(4);
    let flags = ["--via", "0", "--lifetime", &LIFETIME.to_string()];
    let (gateway, app) = start(&cluster, &flags);
    let january = proven(&committee(&cluster), &app.pay("rent-1", TOPICS, "pay 10").await);
    drop(gateway);

    let head = direct(&cluster, 0).head().await.unwrap();
    let guess = |ahead| {
        let validity = Validity::after(head.plus(ahead), LIFETIME);
        Payment::new(validity, b"rent-2", january.topics(), b"pay 10").unwrap()
    };
    // The guesses are all too early, and the gateway's head will be among theirs.
    let guesses = Vec::from_iter((20..80).map(guess));
    let (mut sender, mut saves) = direct(&cluster, 0).pipeline();
    let last = std::iter::once("the last".into());
    sender.send(guesses.iter().map(|it| it.bytes().clone()).chain(last).collect()).await.unwrap();
    saves.next().await.unwrap().unwrap();
    drop((sender, saves));
    pass(&cluster, head.plus(20)).await;

    let (_gateway, app) = start(&cluster, &flags);
    let february = proven(&committee(&cluster), &app.pay("rent-2", TOPICS, "pay 10").await);
    assert!(guesses.contains(&february), "it was not foreseen");
}

/// Orders payments before their validity.
#[derive(Default)]
struct TooEarly {
    /// If there is one: after its first receipt it orders nothing that it is sent, and gives that again.
    only_receipt: Option<OnceLock<SubmitResponse>>,
}

fn with_one_receipt() -> TooEarly {
    TooEarly { only_receipt: Some(OnceLock::new()) }
}

impl Tamper for TooEarly {
    fn takes_early_payments(&self) -> bool {
        true
    }

    fn submission(&self, request: &mut SubmitRequest) {
        if self.only_receipt.as_ref().is_some_and(|it| it.get().is_some()) {
            request.transactions.fill("something else".into());
        }
    }

    fn answer(&self, response: &mut SubmitResponse) {
        if let (Some(receipt), Some(Outcome::Pages(_))) = (&self.only_receipt, &response.outcome) {
            *response = receipt.get_or_init(|| response.clone()).clone();
        }
    }

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

/// Has validator 0 order `payment` too early, and then makes the log long enough for it.
async fn foresee(cluster: &Cluster, payment: &Payment) {
    let early = direct(cluster, 0).submit(payment.bytes().clone()).await.unwrap().position;
    assert!(early.slot < payment.validity().first());
    pass(cluster, payment.validity().first()).await;
}

async fn soon(cluster: &Cluster) -> Validity {
    Validity::after(direct(cluster, 1).head().await.unwrap().plus(20), Validity::LONGEST)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_turns_from_a_liar_that_proves_only_the_early_copy() {
    let (cluster, _stop) = tampered(with_one_receipt());
    let payment = killed_while_sending(&cluster, &["rent"], soon(&cluster).await).remove(0);
    foresee(&cluster, &payment).await;

    let (_gateway, app) = start(&cluster, &["--node", "0"]);
    assert_eq!(proven(&committee(&cluster), &app.pay("rent", "", "rent").await), payment);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_the_library() {
    let (cluster, _stop) = tampered(with_one_receipt());
    let payment = Payment::new(soon(&cluster).await, b"rent", ["bob"], b"pay 10").unwrap();
    foresee(&cluster, &payment).await;

    let receipt = roaming(&cluster, 0).pay(&payment).await.unwrap();
    assert!(payment.validity().contains(receipt.slot));
}

/// Its only validator has ordered them too early, and takes each sending for a retry (G8). Pending keys must still end (rule E4).
#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_gets_only_early_copies_learns_the_outcomes_at_the_expiry() {
    let (cluster, _stop) = tampered(TooEarly::default());
    let validity = Validity::after(direct(&cluster, 1).head().await.unwrap().plus(20), 20);
    let payments = killed_while_sending(&cluster, &["unpaid", "paid"], validity);
    save_all(&direct(&cluster, 0), &payments[..1]).await;
    foresee(&cluster, &payments[1]).await;
    let paid = direct(&cluster, 1).pay(&payments[1]).await.unwrap().position();

    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    assert_eq!(position(&app.pay("paid", "", "paid").await), paid);
    assert_eq!(insist(app.post("unpaid", "", "unpaid")).await.0, 410);
}
