//! What a browser sends for a web page.

use prost::Message;
use tidelog_gateway::api::{Payment, SubmitRequest};

use super::harness::{send, start};
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn a_web_page_neither_pays_nor_reads_through_a_gateway_without_a_token() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let payment = Payment { key: "web".into(), data: "pay mallory".into(), ..Payment::default() };
    let message = SubmitRequest { payments: vec![payment] }.encode_to_vec();
    let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), &message].concat();
    let submit = format!("{}/tidelog.gateway.v1.Gateway/Submit", app.address);
    for (name, value) in [("origin", "http://evil.example"), ("sec-fetch-site", "cross-site")] {
        // A page may send this type to any address, without asking first.
        let grpc = app.http.post(&submit).header("content-type", "text/plain").body(framed.clone());
        for request in [app.get("/v1/transactions/web"), grpc, app.post("web", "", "x")] {
            assert_eq!(send(request.header(name, value)).await.0, 403);
        }
    }
    let old_form = app.http.post(&submit).header("content-type", "text/plain").body(framed);
    assert_eq!(send(old_form).await.0, 415);
    assert_eq!(send(app.get("/v1/transactions/web")).await.0, 404);
}
