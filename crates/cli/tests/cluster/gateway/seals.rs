//! No payment gets into the log without a seal there, whatever part of a sending is lost.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::Payment;
use tidelog_gateway::api;
use tidelog_node::port::Tamper;

use super::harness::*;
use crate::harness::TIMEOUT;

/// Orders something else in the place of each envelope with a seal, until it is told to stop.
#[derive(Clone, Default)]
struct LosesSeals {
    has_stopped: Arc<AtomicBool>,
    lost: Arc<AtomicUsize>,
    others: Arc<AtomicUsize>,
}

impl Tamper for LosesSeals {
    fn submission(&self, request: &mut SubmitRequest) {
        for bytes in request.transactions.iter_mut().filter(|_| !self.has_stopped.load(SeqCst)) {
            if Payment::parse(bytes.clone()).unwrap().topics().any(|topic| topic[0] == 0xfe) {
                *bytes = "something else".into();
                self.lost.fetch_add(1, SeqCst);
            } else {
                self.others.fetch_add(1, SeqCst);
            }
        }
    }

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {}
}

impl LosesSeals {
    /// By then the gateway has sent all that it would, and has begun again.
    async fn until_two_more_are_lost(&self) {
        let (start, wanted) = (Instant::now(), self.lost.load(SeqCst) + 2);
        while self.lost.load(SeqCst) < wanted {
            assert!(start.elapsed() < TIMEOUT, "the seal is not sent again");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

/// Sends two payments at once, of which at most one carries the seal.
async fn wait_for_their_seal(topics: usize, data: String) {
    let liar = LosesSeals::default();
    let (cluster, _stop) = tampered(liar.clone());
    let (gateway, app) = start(&cluster, &["--via", "0"]);
    let topics = Vec::from_iter((0..topics).map(|it| it.to_string()));
    let payment = |key: &str| api::Payment {
        key: key.into(),
        topics: topics.clone(),
        data: data.clone().into(),
    };
    let request = api::SubmitRequest { payments: vec![payment("first"), payment("second")] };
    let _answers = app.grpc().submit(futures::stream::iter([request])).await.unwrap();
    liar.until_two_more_are_lost().await;
    drop(gateway);
    let (_gateway, app) = start(&cluster, &["--via", "0"]);
    liar.until_two_more_are_lost().await;
    assert_eq!(liar.others.load(SeqCst), 0, "a payment was sent before its seal was saved");

    liar.has_stopped.store(true, SeqCst);
    for key in ["first", "second"] {
        app.pay(key, "", &data).await;
    }
    app.until_metric("pending", 0).await;
    assert_eq!(app.metric("settled_total{outcome=\"expired\"}").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn payments_with_no_room_for_their_seal_wait_until_it_is_saved_also_after_a_restart() {
    wait_for_their_seal(7, "10".into()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_do_those_that_are_too_much_to_download_again() {
    wait_for_their_seal(0, "1".repeat(600_000)).await;
}
