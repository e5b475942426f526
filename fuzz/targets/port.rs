//! A client sends a running validator any gRPC request, or a bent HTTP one. No thread may panic,
//! and an allocation that takes the heap more than [`MEMORY_PER_REQUEST`] further aborts the process.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node/tests/node/cluster.rs"]
mod cluster;

use std::alloc::System;
use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use cap::Cap;
use cluster::{Cluster, payments, save};
use prost::Message;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_api::{Ack, ApprovedCharter, ReadRequest, ReceiptRequest, SubmitRequest};
use tidelog_fuzz::{Edit, RUNTIME, bend};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

/// A client's budget for messages. The heap is that of four running validators, so a bound that follows
/// the few hundred bytes of a request would be lost in their own work.
const MEMORY_PER_REQUEST: usize = 64 << 20;
/// Many requests rightly wait for ever.
const TIMEOUT: Duration = Duration::from_millis(40);
const HTTP: [&str; 8] = [
    "GET /v1/handovers?from_epoch=1 HTTP/1.1\r\nHost: [::1]\r\n\r\n",
    "POST /v1/charters HTTP/1.1\r\nHost: [::1]\r\nContent-Length: 33\r\n\r\n{\"charter\":\"AAAA\",\"approvals\":[]}",
    "POST /v1/transactions HTTP/1.1\r\nHost: [::1]\r\nContent-Length: 3\r\n\r\npay",
    "GET /v1/log?from=1.1&limit=5&proofs=true&current=false&follow=false HTTP/1.1\r\nHost: [::1]\r\n\r\n",
    "GET /v1/receipts/1.0 HTTP/1.1\r\nHost: [::1]\r\nAuthorization: Bearer t\r\n\r\n",
    "GET /v1/cluster HTTP/1.1\r\nHost: [::1]\r\n\r\n",
    "GET /v1/status HTTP/1.1\r\nHost: [::1]\r\n\r\n",
    "GET /metrics HTTP/1.1\r\nHost: [::1]\r\n\r\n",
];

static CLUSTER: LazyLock<Cluster> = LazyLock::new(|| {
    let cluster = Cluster::start();
    RUNTIME.block_on(async { save(&cluster.roaming(), &payments(0..20)).await });
    cluster
});

#[derive(Arbitrary, Debug)]
enum Request {
    Submit(Vec<Vec<Edit>>),
    Read(Vec<Edit>),
    Receipt(Vec<Edit>),
    Propose(Vec<Edit>),
    Http(u8, Vec<Edit>),
}

fn bent<T: Message + Default>(message: T, edits: &[Edit]) -> Option<T> {
    T::decode(&bend(&message.encode_to_vec(), edits)[..]).ok()
}

async fn send(address: &str, request: Request) -> Option<()> {
    let stub = async || TidelogClient::connect(format!("http://{address}")).await.ok();
    match request {
        Request::Submit(each) => {
            let wish = tidelog_api::ReceiptWish { kind: tidelog_api::ReceiptKind::Pages.into() };
            let usual = SubmitRequest { first: 1, transactions: payments(0..2), wish: Some(wish) };
            let requests = Vec::from_iter(each.iter().filter_map(|it| bent(usual.clone(), it)));
            let mut answers = stub().await?.submit(futures::stream::iter(requests)).await.ok()?;
            while answers.get_mut().message().await.ok()?.is_some() {}
        }
        Request::Read(edits) => {
            let usual = ReadRequest { from: 1, limit: 3, proofs: true, ..ReadRequest::default() };
            let mut pages = stub().await?.read(bent(usual, &edits)?).await.ok()?;
            while pages.get_mut().message().await.ok()?.is_some() {}
        }
        Request::Receipt(edits) => {
            let request = bent(ReceiptRequest { slot: 1, index: 1 }, &edits)?;
            stub().await?.get_receipt(request).await.ok()?;
        }
        Request::Propose(edits) => {
            let approval = |signer| Ack { signer, signature: vec![1; 64].into(), epoch: 0 };
            let usual = ApprovedCharter {
                charter: "terms".into(),
                approvals: (0..3).map(approval).collect(),
            };
            assert!(stub().await?.propose_charter(bent(usual, &edits)?).await.is_err());
        }
        Request::Http(which, edits) => {
            let mut tcp = TcpStream::connect(address).await.ok()?;
            tcp.write_all(&bend(HTTP[which as usize % HTTP.len()].as_bytes(), &edits))
                .await
                .ok()?;
            tcp.read_u8().await.ok()?;
        }
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|request: Request| {
    let address = &CLUSTER.addresses[0];
    HEAP.set_limit(HEAP.allocated() + MEMORY_PER_REQUEST).unwrap();
    RUNTIME.block_on(async { tokio::time::timeout(TIMEOUT, send(address, request)).await.ok() });
});
