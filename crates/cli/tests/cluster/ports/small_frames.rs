//! A client may send each transaction in a frame of its own, as most of gRPC's libraries do.

use futures::{StreamExt, stream};
use rustix::process::Signal;
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{ReceiptKind, ReceiptWish, SubmitRequest};
use tokio::sync::{oneshot, watch};
use tokio::time::timeout;

use crate::harness::{Cluster, TIMEOUT};

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_has_paused_answers_all_the_small_requests_that_have_piled_up() {
    const COUNT: u64 = 20_000;
    let cluster = Cluster::running(4);
    let ((go, paused), (counter, mut sent)) = (oneshot::channel(), watch::channel(0));
    let requests = stream::once(paused).flat_map(|_| stream::iter(0..COUNT)).then(move |first| {
        counter.send_replace(first + 1);
        let wish = Some(ReceiptWish { kind: ReceiptKind::Pages.into() });
        let request = SubmitRequest { first, transactions: vec![first.to_string().into()], wish };
        async { (tokio::task::yield_now().await, request).1 }
    });
    let stub = TidelogClient::connect(format!("http://127.0.0.1:{}", cluster.client_port(0))).await;
    let mut responses = stub.unwrap().submit(requests).await.unwrap().into_inner();
    cluster.signal(0, Signal::STOP);
    go.send(()).unwrap();
    _ = timeout(TIMEOUT / 8, sent.wait_for(|it| *it == COUNT)).await;
    cluster.signal(0, Signal::CONT);

    let mut answered = 0;
    while answered < COUNT {
        let response = timeout(TIMEOUT, responses.message()).await.unwrap();
        answered += u64::from(match response.expect("the stream broke").unwrap().outcome {
            Some(Outcome::Accepted(numbers)) => numbers.count,
            Some(Outcome::Refused(refused)) => refused.numbers.unwrap().count,
            _ => 0,
        });
    }
}
