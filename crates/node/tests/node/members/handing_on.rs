//! What a leaver has accepted gets into the log (rule H14).

use bytes::Bytes;
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{Membership, SubmitRequest};
use tidelog_client::Read;

use super::consortium::Consortium;
use crate::cluster::{eventually, payments, read};

/// Sends `transactions` once, and hangs up as soon as they are accepted.
async fn have_accepted(address: &str, transactions: Vec<Bytes>) -> Option<()> {
    let mut port = TidelogClient::connect(format!("http://{address}")).await.ok()?;
    let request = SubmitRequest { transactions, ..SubmitRequest::default() };
    let mut answers = port.submit(futures::stream::iter([request])).await.ok()?.into_inner();
    loop {
        if let Some(Outcome::Accepted(_)) = answers.message().await.ok()??.outcome {
            return Some(());
        }
    }
}

#[tokio::test]
async fn a_leaver_that_missed_the_handover_has_a_member_save_what_it_had_accepted() {
    let mut cluster = Consortium::start().await;
    let ((newcomer, terms), sent) = (cluster.enrol(3), payments(1000..1010));
    cluster.save_at(3).await;
    (0..3).for_each(|node| cluster.nodes.stop(node));
    eventually(async || have_accepted(&cluster.nodes.addresses[3], sent.clone()).await).await;
    cluster.nodes.stop(3);

    (0..3).for_each(|node| cluster.nodes.run(node));
    cluster.run_newcomer(newcomer, &terms);
    cluster.pass(terms).await;
    cluster.nodes.run(3);
    cluster.wait_for(3, |it| it.membership() == Membership::Left).await;
    cluster.wipe(3);

    let (client, current) = (cluster.client(0), Read { current: true, ..Read::default() });
    let log = eventually(async || read(&client, current).await.ok()).await;
    assert!(sent.iter().all(|it| log.iter().any(|(_, saved)| saved == it)));
}
