//! Payments with copies and late ones among them, and what a table must then hold.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use bytes::Bytes;
use tidelog_client::{Client, Options, Read};
use tidelog_core::{Payment, Slot, ValidatorId, Validity};

use crate::harness::Cluster;
use crate::signing::block_on;

/// Only turns a test that hangs into one that ends.
const MOST_ROUNDS: u32 = 20_000;

/// Submits at validators 1 and 2, on a thread of its own.
pub struct Load {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let (stop, clients) =
            (Arc::new(AtomicBool::new(false)), [1, 2].map(|it| client(cluster, it)));
        let stopped = stop.clone();
        let thread = std::thread::spawn(move || {
            block_on(async {
                let [one, other] = clients.map(|client| client());
                let (mut head, mut earlier) = (Slot(0), Vec::new());
                for round in (0..MOST_ROUNDS).take_while(|_| !stopped.load(Ordering::Relaxed)) {
                    let mut group = group(round, head);
                    head = save(&one, group.clone()).await;
                    // A copy comes some slots after the original, and so often after a restart.
                    group.truncate(10);
                    earlier.push(group);
                    if earlier.len() > 10 {
                        save(&other, earlier.swap_remove(rand::random_range(0..10))).await;
                    }
                }
            });
        });
        Self { stop, thread: Some(thread) }
    }

    pub fn finish(mut self) {
        self.stop.store(true, Ordering::Relaxed);
        self.thread.take().unwrap().join().unwrap();
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

/// Plain transactions, payments that live long, and payments that have expired, in any bytes at all.
fn group(round: u32, head: Slot) -> Vec<Bytes> {
    let transaction = |index: u32| {
        let key = [round, index].map(u32::to_be_bytes).concat();
        let data = Vec::from_iter((0..rand::random_range(0..100)).map(|_| rand::random::<u8>()));
        let topics: [&[u8]; 3] = [b"alice", b"bob", b"\0\xff"];
        let topics = topics.into_iter().filter(|_| rand::random());
        let validity = match index % 5 {
            0 => return [key, data].concat().into(),
            1 => Validity { expiry: head, lifetime: 1 },
            _ => Validity::after(head, 1000),
        };
        Payment::new(validity, &key, topics, &data).unwrap().bytes().clone()
    };
    (0..50).map(transaction).collect()
}

/// Returns the highest slot of them.
pub async fn save(client: &Client, transactions: Vec<Bytes>) -> Slot {
    let ((mut sender, mut saves), mut slot) = (client.pipeline(), Slot(0));
    let mut unsaved = sender.send(transactions).await.unwrap().count();
    while unsaved > 0 {
        let saved = saves.next().await.unwrap().unwrap();
        (unsaved, slot) = (unsaved - saved.numbers.count(), slot.max(saved.position.slot));
    }
    slot
}

/// What a table must hold, in the form of [`ROWS`].
pub struct Expected {
    pub rows: Vec<String>,
    pub next: u64,
    pub copies: usize,
    pub late: usize,
}

/// The query for the rows of a table, whose name follows.
pub const ROWS: &str = "SELECT slot, index, key, (SELECT string_agg(t::text, ',') FROM unnest(topics) t), \
                        topics IS NULL, expiry, data FROM";

/// Reads every transaction from slot 0, and applies the rule in the plainest way, with no bound on memory.
pub fn expected(cluster: &Cluster, from: u64, topic: Option<&str>) -> Expected {
    let hex =
        |bytes: &[u8]| bytes.iter().fold("\\x".to_owned(), |text, it| text + &format!("{it:02x}"));
    let (client, mut seen) = (client(cluster, 1), HashSet::new());
    let mut expected = Expected { rows: Vec::new(), next: 0, copies: 0, late: 0 };
    block_on(async {
        let mut reader = client().read(Read { current: true, ..Read::default() });
        while let Some(page) = reader.next().await {
            let page = page.unwrap();
            expected.next = page.next.0;
            for (position, transaction) in page.entries() {
                let columns = match Payment::parse(transaction.clone()) {
                    None if topic.is_some() => continue,
                    None => format!("||t||{}", hex(transaction)),
                    Some(it)
                        if topic
                            .is_some_and(|topic| it.topics().all(|it| it != topic.as_bytes())) =>
                    {
                        continue;
                    }
                    Some(it) if !it.validity().contains(position.slot) => {
                        expected.late += 1;
                        continue;
                    }
                    Some(_) if !seen.insert(transaction.clone()) => {
                        expected.copies += 1;
                        continue;
                    }
                    Some(it) => {
                        let (topics, expiry) =
                            (Vec::from_iter(it.topics().map(hex)).join(","), it.validity().expiry);
                        format!("{}|{topics}|f|{expiry}|{}", hex(it.key()), hex(&it.data()))
                    }
                };
                if position.slot.0 >= from {
                    expected.rows.push(format!("{}|{}|{columns}", position.slot, position.index));
                }
            }
        }
    });
    expected
}

/// What makes a client of `node`, on the runtime that calls it.
pub fn client(cluster: &Cluster, node: u16) -> impl FnOnce() -> Client + use<> {
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    let addresses = file.addresses.iter().map(|it| it.client.clone()).collect();
    let options = Options { home: ValidatorId(node), failover: false, ..Options::default() };
    move || Client::new(file.committee, addresses, options).unwrap()
}
