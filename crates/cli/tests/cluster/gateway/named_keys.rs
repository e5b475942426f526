//! An answer over HTTP is about the key that it names, and comes from a gateway.

use super::harness::*;
use crate::harness::Cluster;

#[tokio::test(flavor = "multi_thread")]
async fn each_answer_names_its_key_and_a_path_that_a_proxy_has_decoded_is_refused() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    for (request, status, named) in [
        (app.post("acme/7", "", "10"), 200, Some("acme%2F7")),
        (app.post("acme/7", "", "11"), 422, Some("acme%2F7")),
        (app.get("/v1/transactions/acme%2F7"), 200, Some("acme%2F7")),
        (app.get("/v1/transactions?key=acme/7"), 200, Some("acme%2F7")),
        (app.get("/v1/transactions?key=acme//7"), 404, Some("acme%2F%2F7")),
        (app.get("/v1/transactions/acme/7"), 400, None),
        (app.post("q8+3 A==", "", "10"), 200, Some("q8%2B3%20A%3D%3D")),
        (app.get("/v1/transactions?key=q8%2B3%20A=="), 200, Some("q8%2B3%20A%3D%3D")),
        (app.get("/v1/transactions/q8+3%20A=="), 200, Some("q8%2B3%20A%3D%3D")),
        (app.get("/v1/transactions?key=q8+3%20A=="), 400, None),
        (super::cancellations::delete(&app, "?key=q8+3%20A=="), 400, None),
        (app.get("/v1/other"), 404, None),
    ] {
        let answer = loop {
            assert_eq!(insist(request.try_clone().unwrap()).await.0, status, "{request:?}");
            match request.try_clone().unwrap().send().await.unwrap() {
                answer if answer.status() == status => break answer,
                passing => assert_eq!(passing.status(), 503),
            }
        };
        assert_eq!(answer.headers().get("Tidelog-Key").map(|it| it.to_str().unwrap()), named);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_refuses_a_payment_that_is_meant_for_a_gateway() {
    let cluster = Cluster::running(4);
    let validator = App::at(format!("http://127.0.0.1:{}", cluster.client_port(0)));
    let (status, problem) = insist(validator.post("invoice", "", "pay bob 20")).await;
    assert!(status == 400 && problem.to_string().contains("your gateway"), "{status}");
    assert_eq!([cluster.submit(0, "last")], cluster.log(0)[..]);
}
