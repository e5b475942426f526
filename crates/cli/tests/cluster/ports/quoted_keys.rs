//! `Idempotency-Key` is a structured field, or the bare key.

use serde_json::Value;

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
