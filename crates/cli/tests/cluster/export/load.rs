//! Payments with stale batches and cancellations among them, and what a table must then hold.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;

use bytes::Bytes;
use tidelog_client::{Client, Options, Read};
use tidelog_core::{Envelope, Payment, Slot, ValidatorId, Validity};

use crate::earlier_log::EarlierLog;
use crate::harness::Cluster;
use crate::signing::{Writer, block_on};

/// Only turns a test that hangs into one that ends.
const MOST_ROUNDS: u32 = 20_000;
/// So many that exporters are killed again and again before they have reached the start of signing.
const UNSIGNED_ROUNDS: u32 = 2000;

/// Pays through validator 1 and submits at validator 2, on a thread of its own.
pub struct Load {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
}

impl Load {
    pub fn start(cluster: &Cluster) -> Self {
        let (stop, mut writer) = (Arc::new(AtomicBool::new(false)), Writer::new(cluster, 0));
        let (stopped, client) = (stop.clone(), client(cluster, 2));
        let thread = std::thread::spawn(move || {
            for round in (0..MOST_ROUNDS).take_while(|_| !stopped.load(Ordering::Relaxed)) {
                let batch = Vec::from_iter((0..50).map(|index| envelope(round, index)));
                writer.extend(&batch);
                writer.fork(&batch[..10]);
                let plain = [key(round, 0), any_data()].concat();
                block_on(async { save(&client(), vec![plain.into()]).await });
            }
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

fn key(round: u32, index: u32) -> Vec<u8> {
    [round, index].map(u32::to_be_bytes).concat()
}

fn any_data() -> Vec<u8> {
    (0..rand::random_range(0..100)).map(|_| rand::random()).collect()
}

fn any_topics() -> impl Iterator<Item = &'static [u8]> {
    [&b"alice"[..], b"bob", b"\0\xff"].into_iter().filter(|_| rand::random())
}

fn envelope(round: u32, index: u32) -> Bytes {
    let envelope = match index % 5 {
        0 => Envelope::cancellation(&key(round, index)),
        _ => Envelope::payment(&key(round, index), any_topics(), &any_data()),
    };
    envelope.unwrap().bytes().clone()
}

/// A log of an earlier release, in which a copy of a payment comes some slots after the original.
/// The slot is that of its last original.
pub fn unsigned_history() -> (EarlierLog, Slot) {
    let (mut log, mut earlier) = (EarlierLog::new(), Vec::new());
    let mut head = log.save(["first"]);
    for round in 0..UNSIGNED_ROUNDS {
        let group = unsigned_group(round, head);
        earlier.push(group[..10].to_vec());
        head = log.save(group);
        if earlier.len() > 10 {
            log.save(earlier.swap_remove(rand::random_range(0..10)));
        }
    }
    (log, head)
}

/// Unsigned payments that live long, and some that have expired.
fn unsigned_group(round: u32, head: Slot) -> Vec<Bytes> {
    let payment = |index| {
        let late = Validity { expiry: head, lifetime: 1 };
        let validity = if index % 5 == 0 { late } else { Validity::after(head, 1000) };
        let payment = Payment::new(validity, &key(round, index), any_topics(), &any_data());
        payment.unwrap().bytes().clone()
    };
    (0..50).map(payment).collect()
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
    pub stale: usize,
}

/// The query for the rows of a table, whose name follows.
pub const ROWS: &str = "SELECT slot, index, payer, key, (SELECT string_agg(t::text, ',') FROM unnest(topics) t), \
                        topics IS NULL, expiry, data FROM";

/// Reads every transaction from slot 0, and applies the rule in the plainest way, with no bound on memory.
pub fn expected(cluster: &Cluster, from: u64, topic: Option<&str>) -> Expected {
    let hex =
        |bytes: &[u8]| bytes.iter().fold("\\x".to_owned(), |text, it| text + &format!("{it:02x}"));
    let (client, mut seen) = (client(cluster, 1), HashSet::new());
    let mut expected = Expected { rows: Vec::new(), next: 0, copies: 0, late: 0, stale: 0 };
    block_on(async {
        let mut reader = client().read(Read { current: true, ..Read::default() });
        while let Some(page) = reader.next().await {
            let page = page.unwrap();
            expected.next = page.next.0;
            for (position, transaction) in page.entries() {
                let columns = match Payment::parse(transaction.clone()) {
                    None if let Some(it) = Envelope::parse(transaction.clone()) => {
                        // The load puts an envelope in a stale batch only after it has counted.
                        let is_stale = !seen.insert(transaction.clone());
                        expected.stale += usize::from(is_stale);
                        let is_wanted =
                            topic.is_none_or(|topic| it.topics().any(|it| it == topic.as_bytes()));
                        if is_stale || it.is_cancellation() || !is_wanted {
                            continue;
                        }
                        let topics = Vec::from_iter(it.topics().map(hex)).join(",");
                        format!("payer-0|{}|{topics}|f||{}", hex(it.key()), hex(&it.data()))
                    }
                    None if topic.is_some() => continue,
                    None => format!("|||t||{}", hex(transaction)),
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
                        format!("|{}|{topics}|f|{expiry}|{}", hex(it.key()), hex(&it.data()))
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
pub fn client(cluster: &Cluster, node: u16) -> impl Fn() -> Client + use<> {
    let file = tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap();
    let options = Options { home: ValidatorId(node), failover: false, ..Options::default() };
    move || Client::of(file.clone(), options.clone()).unwrap()
}
