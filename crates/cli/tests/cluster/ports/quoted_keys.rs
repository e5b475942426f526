//! `Idempotency-Key` is a structured field, or the bare key.

use futures::stream;
use serde_json::Value;
use tidelog_gateway::api::{Payment, State, SubmitRequest};

use crate::gateway::harness::{App, position, send, start};
use crate::harness::Cluster;

async fn state_of(app: &App, key: &str) -> (u16, Value) {
    let path = String::from_iter(key.bytes().map(|byte| format!("%{byte:02x}")));
    send(app.get(&format!("/v1/transactions/{path}"))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn every_form_of_a_key_names_one_payment() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let forms = [
        ("order-7", &[r#""order-7""#, "order-7", r#""order-7";try=2"#, r#"%"order%2d7""#][..]),
        (r#"a"b\c"#, &[r#"a"b\c"#, r#""a\"b\\c""#]),
        (r#""quoted""#, &[r#""\"quoted\"""#, r#"%"%22quoted%22""#]),
        ("é", &["é", r#"%"%c3%a9""#]),
        ("a;b=1", &["a;b=1", r#""a;b=1""#]),
    ];
    for (key, headers) in forms {
        for header in headers {
            let paid = position(&app.pay(header, "", key).await);
            let (status, state) = state_of(&app, key).await;
            assert_eq!(status, 200, "{header} does not name {key}");
            assert_eq!(position(&state), paid, "{header}");
        }
    }
    assert_eq!(app.log(0, "").await.len(), forms.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_malformed_string_takes_no_key() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    for header in [r#""k"#, r#""k" x"#, r#""k", "l""#, r#""a\b""#, r#""é""#, r#""""#, r#"" k""#] {
        assert_eq!(send(app.post(header, "", "10")).await.0, 400, "{header}");
    }
    assert_eq!(app.log(0, "").await, []);
}

/// Over gRPC a key is taken as it stands, as earlier releases took the header.
#[tokio::test(flavor = "multi_thread")]
async fn a_payment_whose_key_has_the_quotes_is_not_paid_again_by_its_header() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let keys = [r#""order-7""#, r#""é""#];
    for key in keys {
        let payments = vec![Payment { key: key.into(), data: "10".into(), topics: vec![] }];
        let answers = app.grpc().submit(stream::iter([SubmitRequest { payments }])).await;
        let paid =
            answers.unwrap().into_inner().message().await.unwrap().unwrap().outcomes.remove(0);
        assert_eq!(paid.state(), State::Saved);
        assert_eq!(app.pay(key, "", "10").await["slot"], paid.slot);
    }
    assert_eq!(app.log(0, "").await.len(), keys.len());
}
