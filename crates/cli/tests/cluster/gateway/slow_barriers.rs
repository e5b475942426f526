//! No payment is held up for good by a barrier that is slow, or by one that cannot be ordered.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use tidelog_api::{BarrierProof, Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_core::Parties;
use tidelog_gateway::api::{self, Payment};
use tidelog_node::port::Tamper;

use super::harness::*;

/// While it is set, each head takes longer than a reader waits for one.
struct SlowHeads(Arc<AtomicBool>);

impl Tamper for SlowHeads {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, _: &mut SubmitResponse) {}

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, _: &mut Page) {}

    fn head(&self, _: &mut BarrierProof) {
        if self.0.load(SeqCst) {
            tokio::task::block_in_place(|| std::thread::sleep(Duration::from_secs(11)));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_one_validator_pays_though_each_barrier_takes_over_10_s() {
    let is_slow = Arc::new(AtomicBool::new(false));
    let (cluster, _stop) = tampered(SlowHeads(is_slow.clone()));
    let (_gateway, app) = start(&cluster, &["--via=0"]);
    app.pay("first", "", "10").await;
    is_slow.store(true, SeqCst);
    // No lease lasts longer.
    tokio::time::sleep(Parties::NOTICE).await;
    app.pay("second", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_an_outage_unknown_payees_all_over_a_request_keep_none_of_its_other_payments_out() {
    let (_cluster, _gateway, app) = start_alone(&[]).await;
    let payment = |number: usize| Payment {
        key: number.to_string(),
        data: "10".into(),
        to: Vec::from_iter(number.is_multiple_of(2000).then(|| "nobody".into())),
        ..Payment::default()
    };
    let request = api::SubmitRequest { payments: (0..30_000).map(payment).collect() };
    let _answers = app.grpc().submit(futures::stream::iter([request])).await.unwrap();
    app.until_metric("pending", 30_000 - 15).await;
}
