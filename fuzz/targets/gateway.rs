//! An application sends a running gateway a bent request, or has it judge a bent receipt or statement.
//! No thread may panic, a bent receipt proves nothing new, and an allocation that takes the heap more
//! than [`MEMORY_PER_REQUEST`] further aborts the process.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node/tests/node/cluster.rs"]
mod cluster;

use std::alloc::System;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use cap::Cap;
use cluster::{Cluster, eventually, own_address};
use prost::Message;
use serde_json::Value;
use tempfile::TempDir;
use tidelog_client::Options;
use tidelog_core::{Account, Rules, read_secret};
use tidelog_fuzz::{Edit, RUNTIME, bend};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_gateway::api::{Payment, ReadRequest, StatementRequest, SubmitRequest};
use tidelog_gateway::{Config, Gateway, Listen, Paying, SigningKey};
use tidelog_node::found::DealtPayers;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// What one application's answers may take. The heap is also that of four running validators.
const MEMORY_PER_REQUEST: usize = 64 << 20;
/// Many requests rightly wait for long.
const TIMEOUT: Duration = Duration::from_millis(40);
const SINCE: &str = "2020-01-01T01:00:00.5+01:00";
const PAYMENT: &str = "POST /v1/transactions?to=payer-1&topic=t HTTP/1.1\r\n\
    Idempotency-Key: %\"%c3%a9\"\r\nTidelog-Not-After: 2999-01-09T23:14:12.000Z";
/// Each lacks the headers that all have.
const HEADS: [&str; 8] = [
    PAYMENT,
    "GET /v1/transactions?key=%C3%A9 HTTP/1.1",
    "DELETE /v1/transactions/order-7 HTTP/1.1",
    "GET /v1/log?from=0&limit=5&topic=t&payer=payer-0&wait=1ms&current=false HTTP/1.1",
    "GET /v1/log?from=oldest&since=2020-01-01T00:00:00.001Z&until=2999-01-01&unsigned=true HTTP/1.1",
    "GET /v1/receipts/1/0 HTTP/1.1",
    "GET /v1/statements?topic=t&since=2020-01-01&until=2020-01-02T00:00:00Z HTTP/1.1",
    "GET /v1/handovers?after=0 HTTP/1.1",
];
const VERIFY: &str = "POST /v1/verify HTTP/1.1";

struct Running {
    address: SocketAddr,
    /// That of a sealed payment with a deadline, with its disclosure.
    receipt: Vec<u8>,
    verdict: Vec<u8>,
    /// One that has this payment.
    statement: Vec<u8>,
    _kept: (Cluster, TempDir),
}

static RUNNING: LazyLock<Running> = LazyLock::new(|| {
    let (payers, folder) = (DealtPayers::new(2, [1; 32]).unwrap(), TempDir::new().unwrap());
    let rules = Rules { payers: payers.list(), parties: payers.parties(), ..Rules::for_size(4) };
    let cluster = Cluster::start_with(rules, own_address(), Default::default(), None);
    let key = read_secret(&payers.write(Account(0), &folder.path().join("key")).unwrap()).unwrap();
    let paying = Paying {
        key: SigningKey::InMemory(key),
        folder: folder.path().join("folder"),
        disk_bytes: 1 << 30,
        pending_bytes: 1 << 20,
        deadline: None,
        needed_retention: Duration::ZERO,
        forgets_earlier_keys: false,
    };
    let address = ([127, 0, 0, 1], 0).into();
    let listen = Listen { address, identity: None, token_file: None, applications: None };
    let config = Config { listen, paying: Some(paying), signers: None, audit_log: None };
    RUNTIME.block_on(async {
        let options = Options { view_keys: payers.view_keys().to_vec(), ..Options::default() };
        let gateway = Gateway::open(cluster.client(options), config).await.unwrap();
        let address = gateway.address();
        tokio::spawn(gateway.serve(signal(SignalKind::hangup()).unwrap()));
        let paid = eventually(async || http(address, PAYMENT.as_bytes(), b"pay").await).await;
        let paid: Value = serde_json::from_slice(&paid).unwrap();
        let receipt = serde_json::to_vec(&paid["receipt"]).unwrap();
        let verdict = http(address, VERIFY.as_bytes(), &receipt).await.unwrap();
        tokio::time::sleep(Duration::from_millis(2)).await;
        let until = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        let head = format!("GET /v1/statements?topic=t&since=2020-01-01&until={until} HTTP/1.0");
        let statement = eventually(async || http(address, head.as_bytes(), b"").await).await;
        http(address, VERIFY.as_bytes(), &statement).await.unwrap();
        Running { address, receipt, verdict, statement, _kept: (cluster, folder) }
    })
});

#[derive(Arbitrary, Debug)]
enum Request {
    Http(u8, Vec<Edit>),
    VerifyReceipt(Vec<Edit>),
    VerifyStatement(Vec<Edit>),
    Submit { is_in_order: bool, each: Vec<Vec<Edit>> },
    Read(Vec<Edit>),
    Statement(Vec<Edit>),
}

/// The body of the answer, if its status is 200.
async fn http(address: SocketAddr, head: &[u8], body: &[u8]) -> Option<Vec<u8>> {
    let rest = format!("\r\nHost: [::1]\r\nConnection: close\r\nContent-Length: {}", body.len());
    let (mut tcp, mut answer) = (TcpStream::connect(address).await.ok()?, Vec::new());
    tcp.write_all(&[head, rest.as_bytes(), b"\r\n\r\n", body].concat()).await.ok()?;
    tcp.read_to_end(&mut answer).await.ok()?;
    let end_of_head = answer.windows(4).position(|it| it == b"\r\n\r\n")?;
    answer[8..].starts_with(b" 200").then(|| answer.split_off(end_of_head + 4))
}

fn bent<T: Message + Default>(message: T, edits: &[Edit]) -> Option<T> {
    T::decode(&bend(&message.encode_to_vec(), edits)[..]).ok()
}

async fn send(running: &Running, request: Request) -> Option<()> {
    let address = running.address;
    let stub = async || GatewayClient::connect(format!("http://{address}")).await.ok();
    match request {
        Request::Http(which, edits) => {
            let head = HEADS[usize::from(which) % HEADS.len()];
            http(address, &bend(head.as_bytes(), &edits), b"pay").await?;
        }
        Request::VerifyReceipt(edits) => {
            let verdict = http(address, VERIFY.as_bytes(), &bend(&running.receipt, &edits)).await?;
            assert_eq!(str::from_utf8(&verdict), str::from_utf8(&running.verdict));
        }
        Request::VerifyStatement(edits) => {
            http(address, VERIFY.as_bytes(), &bend(&running.statement, &edits)).await?;
        }
        Request::Submit { is_in_order, each } => {
            let payment = |key: &str, not_after_ms| Payment {
                key: key.into(),
                data: "pay".into(),
                topics: vec!["u".into()],
                to: vec!["payer-1".into()],
                not_after_ms,
            };
            let usual = SubmitRequest { payments: vec![payment("a", 0), payment("b", 1 << 42)] };
            let requests = Vec::from_iter(each.iter().filter_map(|it| bent(usual.clone(), it)));
            let (mut stub, requests) = (stub().await?, futures::stream::iter(requests));
            let answers = match is_in_order {
                true => stub.submit_in_order(requests).await,
                false => stub.submit(requests).await,
            };
            let mut answers = answers.ok()?.into_inner();
            while answers.message().await.ok()?.is_some() {}
        }
        Request::Read(edits) => {
            let (topic, payer, since) = ("t".into(), "payer-0".into(), SINCE.into());
            let usual = ReadRequest { limit: 3, topic, payer, since, ..ReadRequest::default() };
            let mut pages = stub().await?.read(bent(usual, &edits)?).await.ok()?;
            while pages.get_mut().message().await.ok()?.is_some() {}
        }
        Request::Statement(edits) => {
            let (topic, since, until) = ("t".into(), SINCE.into(), "2020-01-02".into());
            let request = bent(StatementRequest { topic, since, until }, &edits)?;
            let mut parts = stub().await?.get_statement(request).await.ok()?;
            while parts.get_mut().message().await.ok()?.is_some() {}
        }
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|request: Request| {
    let running = &*RUNNING;
    HEAP.set_limit(HEAP.allocated() + MEMORY_PER_REQUEST).unwrap();
    RUNTIME.block_on(async { tokio::time::timeout(TIMEOUT, send(running, request)).await.ok() });
});
