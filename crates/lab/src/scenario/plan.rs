//! A scenario once it has been checked, with nothing left to chance or to defaults.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};
use tidelog_client::Receipts;

use super::trace::Trace;
use super::{Episode, Expect, Membership, Network, Node, PayeeTerms, PayerTerms, Signers};

/// A checked scenario file. Every list of nodes in it is sorted, and names no node twice.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// One line on what it shows.
    pub about: String,
    /// How many nodes there are: the founders, then the spares, then the mirrors, and then their shards.
    pub nodes: u16,
    /// Which of them have seats, and when.
    pub membership: Membership,
    /// Fixes the keys, the load and every random choice.
    pub seed: u64,
    /// The length of the load. When it ends, faults end and caps lift.
    pub length: Duration,
    /// How long the cluster then has to save everything and catch up.
    pub settle: Duration,
    /// Where the validators are, if distance matters.
    pub network: Option<Network>,
    /// What each validator may use.
    pub limits: Limits,
    /// Who submits what.
    pub loads: Vec<Load>,
    /// Who reads what.
    pub readers: Vec<Reader>,
    /// Every repeat of every event, by start.
    pub episodes: Vec<Episode>,
    /// The nodes that lie at any time. The validators among them count against f for the whole run.
    pub liars: Vec<Node>,
    /// The nodes that vote without downloading the log.
    pub vote_only: Vec<Node>,
    /// What must hold.
    pub expects: Vec<Expect>,
    /// What a reader of the report should know about the plan, such as a skipped repeat.
    pub remarks: Vec<String>,
    pub(super) links: Vec<LinkEntry>,
}

/// One `[[link]]` table.
#[derive(Clone, Debug)]
pub struct LinkEntry {
    pub nodes: Vec<Node>,
    pub up_mbps: Option<f64>,
    pub down_mbps: Option<f64>,
    pub trace: Trace,
    pub queue: Option<Duration>,
}

/// Settings that are handed to every validator. `None` keeps its default.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    /// The budget of the chunk store.
    pub chunk_store_mb: Option<u64>,
    /// The budget of the whole log.
    pub whole_log_mb: Option<u64>,
    /// Every lane's quota of batches.
    pub lane_batches_per_s: Option<u32>,
    /// Every lane's quota of bytes.
    pub lane_bytes_per_s: Option<u64>,
    /// Every lane's quota of transactions.
    pub lane_transactions_per_s: Option<u64>,
    /// What is added to each sync of a node's or a gateway's folder.
    pub sync_time: Duration,
    /// What is added to each write to a witness.
    pub witness_time: Duration,
}

/// An open-loop stream of transactions.
#[derive(Clone, Debug, PartialEq)]
pub struct Load {
    /// What expectations call it.
    pub name: String,
    /// Where its clients connect first.
    pub nodes: Vec<Node>,
    /// The mean rate of all its clients together.
    pub tx_per_s: f64,
    /// The smallest and the largest transaction. Sizes between them are drawn log-uniformly.
    pub tx_bytes: (usize, usize),
    /// The skew over `nodes`; 0 is even.
    pub zipf: f64,
    /// How many clients share each node's part.
    pub clients_per_node: u32,
    /// Whether a client may move to another validator.
    pub failover: bool,
    /// Whether a client's traffic crosses its validator's link. Only ever set for
    /// [`Place::Anywhere`].
    pub remote: bool,
    /// Where its clients are.
    pub place: Place,
    /// Which receipts its clients ask for.
    pub receipts: Receipts,
    /// If it sends payments, and not plain bytes.
    pub payments: Option<PayerTerms>,
    /// When it starts.
    pub from: Duration,
    /// When it ends.
    pub until: Duration,
}

impl Load {
    /// Whether each of its clients is an application with a real gateway.
    pub fn via_gateway(&self) -> bool {
        self.payments.is_some()
    }

    /// How long after it was due each of its payments may still count, if that is limited.
    pub fn deadline(&self) -> Option<Duration> {
        self.payments?.deadline
    }
}

/// Where a client is, which decides the links that its traffic crosses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Place {
    /// It has a free way to every validator, unless its load is `remote`.
    Anywhere,
    /// In its first validator's building. It reaches that one for free, and any other over both
    /// members' links and the distance between them.
    Member,
    /// In its first validator's region, behind a link of its own, and over each validator's link.
    Outside {
        /// The rate of each client's own link, each way; above 0.
        mbps: f64,
    },
}

/// One reader at each of some nodes.
#[derive(Clone, Debug, PartialEq)]
pub struct Reader {
    /// The nodes that are read.
    pub nodes: Vec<Node>,
    /// How they are read.
    pub mode: ReadMode,
    /// Whether it reads through the client library, and counts only what that has verified.
    pub verify: bool,
    /// Whose word a payee takes that its topic is complete, unless that is the product's default.
    pub signers: Option<Signers>,
}

/// How a reader reads.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadMode {
    /// It follows the log from its start.
    Follow,
    /// It asks for current reads.
    Current {
        /// How often, at each node.
        reads_per_s: f64,
    },
    /// It follows the payments that count.
    Payee(PayeeTerms),
}

impl Scenario {
    /// Whether `node` must have the whole order when the run ends: it never lies, has not left, and is no shard.
    pub fn must_catch_up(&self, node: Node) -> bool {
        let members = &self.membership;
        !self.liars.contains(&node) && members.stays(node) && !members.all_shards().contains(&node)
    }

    /// The nodes that never lie.
    pub fn honest(&self) -> Vec<Node> {
        (0..self.nodes).filter(|node| !self.liars.contains(node)).collect()
    }

    /// The honest nodes that download the log, and stay.
    pub fn readable(&self) -> Vec<Node> {
        (0..self.nodes)
            .filter(|node| self.must_catch_up(*node) && !self.vote_only.contains(node))
            .collect()
    }

    /// The readers of payments: the place of each among all readers, its terms, and its nodes.
    pub fn payees(&self) -> impl Iterator<Item = (usize, PayeeTerms, &[Node])> {
        self.readers.iter().enumerate().filter_map(|(index, reader)| match reader.mode {
            ReadMode::Payee(terms) => Some((index, terms, &reader.nodes[..])),
            _ => None,
        })
    }

    /// Randomness that the seed fixes. Each purpose has its own, so that drawing more for one
    /// never changes another.
    pub fn rng(&self, purpose: &str) -> ChaCha8Rng {
        seeded(self.seed, purpose)
    }
}

pub(super) fn seeded(seed: u64, purpose: &str) -> ChaCha8Rng {
    let key = Sha256::new().chain_update(seed.to_le_bytes()).chain_update(purpose).finalize();
    ChaCha8Rng::from_seed(key.into())
}
