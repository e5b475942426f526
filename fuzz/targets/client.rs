//! A running validator bends its receipts and pages. The client may fail or wait, but all that it
//! hands its caller must be true.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/node/tests/node/cluster.rs"]
mod cluster;

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use cluster::{Cluster, own_address, payments, pinned, positions, read, save};
use parking_lot::Mutex;
use prost::Message;
use tidelog_api::{Page, ReadRequest, SubmitRequest, SubmitResponse};
use tidelog_client::{Options, Read, Receipts};
use tidelog_core::Position;
use tidelog_fuzz::{Edit, RUNTIME, bend};
use tidelog_node::port::{PortConfig, Tamper};

const TIMEOUT: Duration = Duration::from_millis(40);

static EDITS: Mutex<Vec<Edit>> = Mutex::new(Vec::new());
/// With the whole log. Submitting the same payments again gives their first positions.
static CLUSTER: LazyLock<(Cluster, Vec<(Position, Bytes)>)> = LazyLock::new(|| {
    let cluster = Cluster::start_at(own_address(), PortConfig::default(), Some(Arc::new(Bender)));
    let log = RUNTIME.block_on(async {
        cluster.wait_until_ready().await;
        save(&cluster.pinned(0), &payments(0..3)).await;
        save(&cluster.pinned(0), &payments(3..5)).await;
        cluster.log().await
    });
    (cluster, log)
});

struct Bender;

fn bend_in_place<T: Message + Default>(message: &mut T) {
    if let Ok(bent) = T::decode(&bend(&message.encode_to_vec(), &EDITS.lock())[..]) {
        *message = bent;
    }
}

impl Tamper for Bender {
    fn submission(&self, _: &mut SubmitRequest) {}

    fn answer(&self, response: &mut SubmitResponse) {
        bend_in_place(response);
    }

    fn read(&self, _: &mut ReadRequest) {}

    fn page(&self, _: &ReadRequest, page: &mut Page) {
        bend_in_place(page);
    }
}

#[derive(Arbitrary, Debug)]
enum Call {
    Submit { compact: bool },
    Read { verify: bool, current: bool },
}

async fn make(call: Call, cluster: &Cluster, log: &[(Position, Bytes)]) {
    match call {
        Call::Submit { compact } => {
            let receipts = if compact { Receipts::Compact } else { Receipts::Pages };
            let (mut sender, mut saves) =
                cluster.client(Options { receipts, ..pinned(0) }).pipeline();
            sender.send(payments(1..4)).await.unwrap();
            drop(sender);
            while let Some(Ok(saved)) = saves.next().await {
                let places = positions(std::slice::from_ref(&saved)).into_iter();
                let mut claims = places.zip(saved.transactions().iter().cloned());
                assert!(claims.all(|claim| log.contains(&claim)));
                assert_eq!(saved.receipt(0).verify(&*cluster.committee), Ok(()));
            }
        }
        Call::Read { verify, current } => {
            let wish = Read { verify, current, mark_repeats: Some(2), ..Read::default() };
            if let Ok(entries) = read(&cluster.pinned(0), wish).await {
                assert!(!verify || log.starts_with(&entries));
                assert!(!(verify && current) || entries.len() == log.len());
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: (Call, Vec<Edit>)| {
    let (cluster, log) = &*CLUSTER;
    *EDITS.lock() = input.1;
    RUNTIME
        .block_on(async { tokio::time::timeout(TIMEOUT, make(input.0, cluster, log)).await.ok() });
});
