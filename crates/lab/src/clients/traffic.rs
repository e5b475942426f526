//! Who sends what, and when. All of it follows from the scenario's seed, on every machine alike.
//!
//! A transaction is the AES encryption of one block after another of (client, number, due time,
//! block index). So its bytes are fresh and incompressible and cost a few nanoseconds a block, and
//! a reader on any machine learns from the first block whose it is and when it was due. A payment has
//! such bytes as its data, and their first block in hex as its key.

use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};
use aes::{Aes128, Block};
use bytes::Bytes;
use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Account, Payers};

use crate::record::grown;
use crate::scenario::{Node, Scenario};

/// A shorter transaction is saved and audited like any other, but no reader can recognise it.
pub const TRACEABLE_BYTES: usize = size_of::<Block>();

/// One client of one load.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Source {
    /// Its place among all clients.
    pub client: u32,
    /// Its load.
    pub load: usize,
    /// Where it connects first.
    pub node: Node,
    /// Its part of the load.
    pub tx_per_s: f64,
    /// If it sends payments, the account that it has to itself.
    pub account: Option<Account>,
}

/// What a transaction says about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Who sends it.
    pub client: u32,
    /// How many that client sent before it.
    pub number: u32,
    /// When it is due.
    pub due_ms: u32,
}

impl Label {
    /// Block number `index` of its transaction, before it is encrypted.
    fn block(self, index: u32) -> [u8; TRACEABLE_BYTES] {
        let [client, number, due_ms, index] =
            [self.client, self.number, self.due_ms, index].map(u128::from);
        (client << 96 | number << 64 | due_ms << 32 | index).to_be_bytes()
    }
}

/// A set of labels: for each client, a bit for each of its transactions.
#[derive(Default)]
pub struct Met(Vec<Vec<u64>>);

impl Met {
    /// Adds `label`, and says whether it is new.
    pub fn insert(&mut self, Label { client, number, .. }: Label) -> bool {
        let word = grown(grown(&mut self.0, client as usize), (number / u64::BITS) as usize);
        let bit = 1 << (number % u64::BITS);
        std::mem::replace(word, *word | bit) & bit == 0
    }
}

/// A transaction that is yet to be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// Whose it is, and when it is due.
    pub label: Label,
    /// Its length.
    pub bytes: usize,
}

/// All the transactions of a run.
pub struct Traffic {
    sources: Vec<Source>,
    /// For each load that sends payments, how many topics they have.
    topics: Vec<Option<u32>>,
    cipher: Aes128,
}

impl Traffic {
    /// The traffic of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let (mut sources, mut accounts) = (Vec::new(), (0..Payers::MAX_ACCOUNTS).map(Account));
        for (index, load) in scenario.loads.iter().enumerate() {
            let mut ranked = load.nodes.clone();
            ranked.shuffle(&mut scenario.rng(&format!("ranks of load {index}")));
            let weights = (1..=ranked.len()).map(|rank| (rank as f64).powf(-load.zipf));
            let total = weights.clone().sum::<f64>() * f64::from(load.clients_per_node);
            for (node, weight) in ranked.into_iter().zip(weights) {
                for _ in 0..load.clients_per_node {
                    let (client, tx_per_s) = (sources.len() as u32, load.tx_per_s * weight / total);
                    let account = load.payments.and_then(|_| accounts.next());
                    sources.push(Source { client, load: index, node, tx_per_s, account });
                }
            }
        }
        let key: [u8; 16] = scenario.rng("transactions").random();
        let topics = scenario.loads.iter().map(|load| Some(load.payments?.topics)).collect();
        Self { sources, topics, cipher: Aes128::new(&key.into()) }
    }

    /// Every client, on whichever machine it runs.
    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    /// The bytes of `arrivals`, in one allocation.
    pub fn make(&self, arrivals: &[Arrival]) -> Vec<Bytes> {
        let blocks_of = |arrival: &Arrival| arrival.bytes.div_ceil(TRACEABLE_BYTES);
        let mut plain = Vec::with_capacity(arrivals.iter().map(blocks_of).sum());
        for arrival in arrivals {
            plain.extend((0..blocks_of(arrival) as u32).map(|index| arrival.label.block(index)));
        }
        self.cipher.encrypt_blocks(Block::cast_slice_from_core_mut(&mut plain));
        let mut rest = Bytes::from(plain.into_flattened());
        let cut = |arrival| rest.split_to(blocks_of(arrival) * TRACEABLE_BYTES);
        let padded = arrivals.iter().map(cut).zip(arrivals);
        padded
            .map(|(mut bytes, arrival)| {
                bytes.truncate(arrival.bytes);
                bytes
            })
            .collect()
    }

    /// The account of `client`, if it pays.
    pub fn account(&self, client: u32) -> Option<Account> {
        self.sources[client as usize].account
    }

    /// The topic of the transaction with `label`, if that is a payment.
    pub fn topic(&self, Label { client, number, .. }: Label) -> Option<u32> {
        Some((client + number) % self.topics[self.sources[client as usize].load]?)
    }

    /// An application's key for the payment with `label`.
    pub fn key(&self, label: Label) -> String {
        let mut block = Block::from(label.block(0));
        self.cipher.encrypt_block(&mut block);
        let mut text = vec![0; 2 * TRACEABLE_BYTES];
        hex::encode_to_slice(block, &mut text).expect("a block has half as many bytes");
        String::from_utf8(text).expect("hex is text")
    }

    /// What [`key`](Self::key) was given, if it made `key`.
    pub fn recognise_key(&self, key: &[u8]) -> Option<Label> {
        let mut block = [0; TRACEABLE_BYTES];
        hex::decode_to_slice(key, &mut block).ok()?;
        self.recognise(&block)
    }

    /// The label of `transaction`, if one of this run's clients made it. Give it a payment's data.
    pub fn recognise(&self, transaction: &[u8]) -> Option<Label> {
        let mut block = Block::from(*transaction.first_chunk::<TRACEABLE_BYTES>()?);
        self.cipher.decrypt_block(&mut block);
        let plain = u128::from_be_bytes(block.into());
        let [client, number, due_ms, index] = [96, 64, 32, 0].map(|shift| (plain >> shift) as u32);
        let ours = index == 0 && (client as usize) < self.sources.len();
        ours.then_some(Label { client, number, due_ms })
    }

    /// The bytes that all loads offer, on average.
    pub fn bytes(scenario: &Scenario) -> f64 {
        let loads = scenario.loads.iter().map(|load| {
            let (min, max) = (load.tx_bytes.0 as f64, load.tx_bytes.1 as f64);
            let mean = if min < max { (max - min) / (max / min).ln() } else { min };
            mean * load.tx_per_s * load.until.saturating_sub(load.from).as_secs_f64()
        });
        loads.sum()
    }
}

impl Source {
    /// The seat of its first validator, by which the library and the gateway name that.
    pub fn seat(&self, scenario: &Scenario) -> tidelog_core::ValidatorId {
        scenario.membership.seat(self.node).expect("a load names only nodes that get a seat")
    }

    /// Its transactions, in the order in which they are due.
    pub fn arrivals(&self, scenario: &Scenario) -> impl Iterator<Item = Arrival> + use<> {
        let Self { client, load, tx_per_s, .. } = *self;
        let load = &scenario.loads[load];
        let (min, max) = load.tx_bytes;
        let spread = (max + 1) as f64 / min as f64;
        let mut sizes = scenario.rng(&format!("sizes of client {client}"));
        let times = poisson(
            scenario.rng(&format!("times of client {client}")),
            tx_per_s,
            load.from.as_secs_f64()..load.until.as_secs_f64(),
        );
        (0..).zip(times).map(move |(number, due_ms)| {
            let bytes =
                if min == max { min } else { (min as f64 * spread.powf(sizes.random())) as usize };
            Arrival { label: Label { client, number, due_ms }, bytes: bytes.min(max) }
        })
    }
}

/// What payments call the topic with this number.
pub fn topic_name(topic: u32) -> String {
    format!("member-{topic:02}")
}

/// The moments of a Poisson process during `seconds`, in milliseconds.
pub fn poisson(
    mut rng: ChaCha8Rng,
    per_second: f64,
    seconds: std::ops::Range<f64>,
) -> impl Iterator<Item = u32> {
    let mut time = seconds.start;
    std::iter::from_fn(move || {
        time -= (1.0 - rng.random::<f64>()).ln() / per_second;
        (time < seconds.end).then_some((time * 1e3) as u32)
    })
}
