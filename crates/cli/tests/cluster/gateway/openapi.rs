//! Holds the OpenAPI description against the port that serves it, both ways: each answer must be described,
//! and each status, field and state that is described must turn up in an answer.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::sync::Mutex;
use std::time::Instant;

use futures::future::join_all;
use reqwest::{Method, RequestBuilder};
use serde_json::Value;

use super::cancellations::delete;
use super::changing_parties::expose_payments;
use super::harness::*;
use super::not_after::NOT_AFTER;
use super::proofs::{statement_path, verify};
use super::thieves::steal_from;
use crate::harness::{Cluster, TIMEOUT};

struct Description {
    document: Value,
    /// The JSON pointers of the parts that answers have matched.
    seen: Mutex<BTreeSet<String>>,
}

fn child(pointer: &str, name: &str) -> String {
    format!("{pointer}/{}", name.replace('/', "~1"))
}

impl Description {
    /// The part at `pointer` or that to which it refers, and where that is.
    fn visit(&self, pointer: String) -> (String, &Value) {
        let part = self.document.pointer(&pointer);
        let part = part.unwrap_or_else(|| panic!("{pointer} is not described"));
        self.seen.lock().unwrap().insert(pointer.clone());
        part["$ref"].as_str().map_or((pointer, part), |target| self.visit(target[1..].into()))
    }

    fn check(&self, schema: String, value: &Value) {
        let (at, schema) = self.visit(schema);
        let list = |name| schema.get(name).and_then(Value::as_array);
        let kind = match value {
            Value::Object(fields) => {
                let mut required = list("required").into_iter().flatten();
                assert!(required.all(|it| fields.contains_key(it.as_str().unwrap())), "{at}");
                for (name, field) in fields.iter().filter(|_| schema["properties"].is_object()) {
                    self.check(format!("{at}/properties/{name}"), field);
                }
                "object"
            }
            Value::Array(items) => {
                items.iter().for_each(|item| self.check(child(&at, "items"), item));
                "array"
            }
            Value::String(_) => "string",
            Value::Bool(_) => "boolean",
            Value::Number(number) if number.is_u64() => "integer",
            other => panic!("{at} is {other}"),
        };
        assert_eq!(schema["type"], kind, "{at}");
        if let Some(choices) = list("enum") {
            let choice = choices.iter().position(|it| it == value).expect("a described choice");
            self.visit(format!("{at}/enum/{choice}"));
        }
    }

    /// Repeats `request` until it gets `status`, and checks every answer on the way.
    async fn expect(&self, status: u16, request: RequestBuilder) -> Value {
        let start = Instant::now();
        loop {
            let (client, request) = request.try_clone().unwrap().timeout(TIMEOUT).build_split();
            let request = request.unwrap();
            let path = match request.url().path() {
                path if path.starts_with("/v1/transactions/") => "/v1/transactions/{key}",
                path if path.starts_with("/v1/receipts/") => "/v1/receipts/{slot}/{index}",
                path => path,
            };
            let operation =
                child(&child("/paths", path), &request.method().as_str().to_lowercase());
            let response = client.execute(request).await.unwrap();
            let got = response.status().as_u16();
            let (at, _) = self.visit(format!("{operation}/responses/{got}"));
            if let Some(value) = response.headers().get("Tidelog-Exposed") {
                let (header, _) = self.visit(format!("{at}/headers/Tidelog-Exposed"));
                let value = serde_json::from_slice(value.as_bytes()).unwrap();
                self.check(child(&header, "schema"), &value);
            }
            let media = response.headers()["content-type"].to_str().unwrap().split(';').next();
            let content = child(&child(&at, "content"), media.unwrap());
            let text = response.text().await.unwrap();
            let body = serde_json::from_str(&text).unwrap_or(Value::String(text));
            self.check(child(&content, "schema"), &body);
            if got == status {
                return body;
            }
            assert!(start.elapsed() < TIMEOUT, "{operation} gives {got}, not {status}: {body}");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }

    /// The statuses, fields and choices beneath `pointer` that no answer has had.
    fn unseen(&self, pointer: &str) -> Vec<String> {
        let names = match self.document.pointer(pointer).unwrap() {
            Value::Object(fields) => fields.keys().cloned().collect(),
            Value::Array(items) => (0..items.len()).map(|it| it.to_string()).collect(),
            _ => Vec::new(),
        };
        let must_be_seen =
            ["/responses", "/properties", "/enum"].iter().any(|it| pointer.ends_with(it));
        let beneath = |part: String| {
            let is_missing = must_be_seen && !self.seen.lock().unwrap().contains(&part);
            if is_missing { vec![part] } else { self.unseen(&part) }
        };
        names.iter().map(|name| child(pointer, name)).flat_map(beneath).collect()
    }

    /// The port refuses other methods, and names the parameters that it takes when it is given another.
    async fn check_methods_and_parameters(&self, app: &App) {
        for (path, operations) in self.document["paths"].as_object().unwrap() {
            for method in [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE] {
                let operation = &operations[method.as_str().to_lowercase()];
                let request = app.http.request(method, format!("{}{path}?other=1", app.address));
                let request = request.bearer_auth("all").header("Idempotency-Key", "k");
                let parameters = operation["parameters"].as_array().into_iter().flatten();
                let in_query = parameters.filter(|it| it["in"] == "query");
                let names =
                    Vec::from_iter(in_query.filter_map(|it| it["name"].as_str())).join(", ");
                if operation.is_null() {
                    assert_eq!(send(request).await.0, 405, "{path}");
                } else if !names.is_empty() {
                    let problem = self.expect(400, request).await;
                    let detail = problem["detail"].as_str().unwrap();
                    assert_eq!(detail.split_once("this path takes ").unwrap().1, names);
                }
            }
        }
    }
}

/// `receipt` with acks that claim an epoch which only the validators could prove.
fn of_a_later_epoch(receipt: &Value) -> Value {
    let mut receipt = receipt.clone();
    let acks = receipt["proof"]["pages"]["order"]["acks"].as_array_mut().unwrap();
    acks.iter_mut().for_each(|ack| ack["epoch"] = 1.into());
    receipt
}

#[tokio::test(flavor = "multi_thread")]
async fn the_port_gives_every_answer_that_it_describes_and_describes_each_that_it_gives() {
    let mut cluster = Cluster::created(4);
    let all = ["pay", "read", "monitor"];
    let list = [application("all", &all), application("none", &[]), application("busy", &all)];
    fs::write(cluster.path("list.toml"), list.concat() + "requests = 1").unwrap();
    let (_gateway, app) = start(&cluster, &["--applications", "list.toml"]);
    let flags = [OTHER_FIRM, ["--deadline", "1s"]].concat();
    let (_hasty, hasty) = start_in(&cluster, "hasty", 1, &flags);
    let document = send(hasty.get("/openapi.json")).await.1;
    let api = Description { document, seen: Mutex::default() };
    let get = |path| app.get(path).bearer_auth("all");
    let post = |key, data: &str| app.post(key, "?topic=t", data).bearer_auth("all");
    let expect_all = async |cases: Vec<(u16, RequestBuilder)>| {
        join_all(cases.into_iter().map(|(status, request)| api.expect(status, request))).await;
    };

    api.check_methods_and_parameters(&app).await;
    let need_no_right = ["/openapi.json", "/v1/handovers"];
    let guarded = || {
        let paths = need_no_right.into_iter().chain([
            "/v1/transactions/k",
            "/v1/transactions?key=k",
            "/v1/log",
            "/v1/receipts/0/0",
            "/v1/statements",
            "/metrics",
        ]);
        let others = [
            app.post("k", "", ""),
            delete(&app, "/k"),
            delete(&app, "?key=k"),
            verify(&app, "", ""),
        ];
        paths.map(|path| app.get(path)).chain(others)
    };
    expect_all(guarded().map(|it| (401, it)).collect()).await;
    expect_all(guarded().skip(2).map(|it| (403, it.bearer_auth("none"))).collect()).await;
    for path in need_no_right {
        api.expect(403, hasty.get(path).header("Origin", "https://example.com")).await;
    }

    cluster.start_all();
    let mut upload = TcpStream::connect(app.address.trim_start_matches("http://")).unwrap();
    let head = "Host: localhost\r\nAuthorization: Bearer busy\r\nContent-Length: 1\r\nExpect: 100-continue";
    write!(upload, "POST /v1/transactions HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    // Once it is told to go on, it is the one request that its application may have.
    upload.peek(&mut [0]).unwrap();
    expect_all(guarded().map(|it| (429, it.bearer_auth("busy"))).collect()).await;

    let paid = api.expect(200, post("paid", "10").header(NOT_AFTER, "9999-01-01T00:00:00Z")).await;
    let statement = || app.get(&statement_path("t", &paid, &paid)).bearer_auth("all");
    let check = |proof: &str| verify(&app, "", proof).bearer_auth("all");
    let mut moved = paid["receipt"].clone();
    moved["index"] = 1.into();
    let stated = api.expect(200, statement()).await;
    expect_all(vec![
        (200, app.get(&format!("/v1/receipts/{}/0", paid["slot"])).bearer_auth("all")),
        (400, get("/v1/receipts/1/x")),
        (404, get("/v1/receipts/1000000/0")),
        (200, check(&paid["receipt"].to_string())),
        (200, check(stated.as_str().unwrap())),
        (413, check(&" ".repeat(16_000_001))),
        (422, check(&moved.to_string())),
        (200, get("/v1/transactions/paid")),
        (200, get("/v1/transactions?key=paid")),
        (200, delete(&app, "/paid").bearer_auth("all")),
        (200, delete(&app, "?key=paid").bearer_auth("all")),
        (400, delete(&app, "/%ff").bearer_auth("all")),
        (410, post("expired", "10").header(NOT_AFTER, "2000-01-01T00:00:00Z")),
        (200, get("/v1/log?current=true")),
        (200, get("/metrics")),
        (200, app.get("/v1/handovers?after=0").bearer_auth("none")),
        (200, app.get("/openapi.json").bearer_auth("none")),
        (200, app.get("/livez")),
        (200, hasty.get("/readyz")),
        (400, get("/v1/transactions/%ff")),
        (404, get("/v1/transactions/unknown")),
        (404, get("/v1/transactions?key=unknown")),
        (413, post("k", &"x".repeat(1_000_000))),
        (415, post("k", "10").header("Content-Encoding", "gzip")),
        (422, post("paid", "20")),
        (501, post("k", "10").header("Transfer-Encoding", "gzip, chunked")),
    ])
    .await;

    (0..4).for_each(|node| cluster.kill(node));
    let (_empty, empty) = start_in(&cluster, "empty", 2, &[]);
    expect_all(vec![
        (504, hasty.post("late", "", "10")),
        (503, empty.post("k", "", "10")),
        (503, empty.get("/v1/transactions/k")),
        (503, empty.get("/v1/transactions?key=k")),
        (503, delete(&empty, "/k")),
        (503, delete(&empty, "?key=k")),
        (503, empty.get("/v1/log")),
        (503, empty.get("/v1/receipts/0/0")),
        (503, empty.get(&statement_path("t", &paid, &paid))),
        (503, verify(&empty, "", &of_a_later_epoch(&paid["receipt"]).to_string())),
        (503, empty.get("/readyz")),
    ])
    .await;
    // The takeover that cancels the first key is under way, so this one is not signed before its deadline.
    tokio::spawn(send(hasty.post("later", "", "10")));
    api.expect(200, hasty.get("/v1/transactions/later")).await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.start_all();
    api.expect(410, hasty.post("later", "", "10")).await;
    api.expect(200, hasty.get("/v1/transactions/later")).await;

    // A thief's payment to payer-0 is broken for `app`, and one with no topic is foreign to it.
    let junk = |topics: &[u8]| [b"\xfftidekey\x03", topics, &[0; 80]].concat().into();
    let batch = vec![junk(b"\x01\x07payer-0"), junk(b"\0")];
    steal_from(&cluster, OTHER_FIRM[1], vec![batch]).await;
    api.expect(200, get("/v1/log?current=true")).await;
    fs::remove_file(cluster.path(".tidelog/view.keys")).unwrap();
    let (_keyless, keyless) = start_with(&cluster, 3, &[]);
    api.expect(200, keyless.get("/v1/log?current=true")).await;

    let flags = ["--payer-key", ".tidelog/payer-1/spare-1.key", "--node=0"];
    let start_exposing = |cluster: &Cluster| start_in(cluster, "exposing", 4, &flags);
    expose_payments(&mut cluster, start_exposing).await;
    let (_gateway, exposing) = start_exposing(&cluster);
    for (key, status) in [("exposed", 200), ("exposed-late", 410)] {
        for (status, request) in [
            (status, exposing.post(key, "", "10")),
            (200, exposing.get(&format!("/v1/transactions/{key}"))),
            (200, exposing.get(&format!("/v1/transactions?key={key}"))),
            (200, delete(&exposing, &format!("/{key}"))),
            (200, delete(&exposing, &format!("?key={key}"))),
        ] {
            api.expect(status, request.try_clone().unwrap()).await;
            let answer = request.send().await.unwrap();
            assert_eq!(answer.headers()["Tidelog-Exposed"], "true", "{}", answer.url());
        }
    }

    // These take mirrors that lie or are late, which the gateway's own tests of refutations have.
    let need_liars = [
        "/components/schemas/Page/properties/discarded",
        "/components/schemas/Page/properties/tail",
        "/components/schemas/Problem/properties/slot",
        "/components/responses/Misled",
        "/paths/~1v1~1log/get/responses/409",
        "/paths/~1v1~1statements/get/responses/409",
    ];
    assert_eq!(BTreeSet::from_iter(api.unseen("")), need_liars.map(String::from).into());
}
