//! Signed payments, for tests of those who read them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::UNIX_EPOCH;

use bytes::Bytes;
use tidelog_client::{Client, Error, Select};
use tidelog_core::{
    Account, Batch, CarryEvent, CountedBatch, Counting, Digest, Envelope, KeyNumber, NumberedKey,
    Payer, PayerKey, PayerSigner, Payers, Placement, Position, Rules, SignedBatch, Timestamp,
};
use tidelog_node::port::{PortConfig, Tamper};

use crate::cluster::{Cluster, eventually, own_address};

const KEY: PayerKey = PayerKey { secret: [1; 32] };
const BATCH_BYTES: usize = 250_000;
const UNANSWERED: usize = 16;

/// A cluster with one payer, whose validator 0 has `tamper`.
pub fn with_payer(tamper: Option<Arc<dyn Tamper>>) -> Cluster {
    let keys = vec![NumberedKey { number: KeyNumber(0), public: KEY.public() }];
    let payers = Payers::new([Payer { account: Account(0), name: "acme".into(), keys }]).unwrap();
    let rules = Rules { payers, ..Rules::for_size(4) };
    Cluster::start_with(rules, own_address(), PortConfig::default(), tamper)
}

/// A payment under a new key.
pub fn payment(topics: impl IntoIterator<Item = impl AsRef<[u8]>>, data: &[u8]) -> Bytes {
    Envelope::payment(&rand::random::<[u8; 16]>(), topics, data).unwrap().bytes().clone()
}

/// Takes the account over, and has validator `carrier` save `payments`, which are of about one size.
pub async fn pay_all(cluster: &Cluster, carrier: u16, payments: &[Bytes]) -> Vec<Position> {
    static TERMS: AtomicU64 = AtomicU64::new(0);
    let (counting, term) =
        (Counting::of(&*cluster.committee), TERMS.fetch_add(1, Ordering::Relaxed));
    let (signer, client) = (PayerSigner::new(&counting, &KEY).unwrap(), cluster.pinned(carrier));
    let takeover = signer.sign(
        &counting,
        Placement::takeover(term, Digest(rand::random())),
        &Batch::default(),
    );
    let first = carry(&client, &[takeover]).await[0];
    let mut chain = first.header.chain_after(&counting, &first.before);
    let batches = Vec::from_iter(payments.chunks(BATCH_BYTES / payments[0].len()).map(|it| {
        let signed = signer.sign(
            &counting,
            Placement {
                counter: term,
                previous: chain,
                elapsed: 0,
                timestamp: Timestamp::at(UNIX_EPOCH.elapsed().unwrap()),
                height: 0,
            },
            &Batch::of(it).unwrap(),
        );
        chain = signed.header.chain_after(&counting, &chain);
        signed
    }));
    let mut positions = Vec::new();
    for batches in batches.chunks(UNANSWERED) {
        for CountedBatch { slot, header, .. } in carry(&client, batches).await {
            positions.extend((0..header.count).map(|index| Position { slot, index }));
        }
    }
    positions
}

/// Sends `batches` until all count.
async fn carry(client: &Client, batches: &[SignedBatch]) -> Vec<CountedBatch> {
    eventually(async || {
        let (mut carrier, mut counted) =
            (client.chains().carry(client.home()).unwrap(), Vec::new());
        batches.iter().for_each(|batch| carrier.send(batch.clone()));
        while counted.len() < batches.len() {
            match carrier.next().await.ok()? {
                CarryEvent::Ordered(_, proof) => counted.push(CountedBatch::of(&proof)?),
                CarryEvent::Dropped(..) => return None,
                _ => {}
            }
        }
        counted.sort_by_key(|it| it.slot);
        Some(counted)
    })
    .await
}

/// Where the payments of `topic` are in the current log.
pub async fn paid_to(client: &Client, topic: &'static str) -> Result<Vec<Position>, Error> {
    let select = Select { topic: Some(topic.into()), ..Select::default() };
    current_positions(client, select).await
}

pub async fn current_positions(client: &Client, select: Select) -> Result<Vec<Position>, Error> {
    let (mut reader, mut found) = (client.entries(Select { current: true, ..select }), Vec::new());
    while let Some(page) = reader.next().await {
        found.extend(page?.entries.iter().map(|entry| entry.position));
    }
    Ok(found)
}
