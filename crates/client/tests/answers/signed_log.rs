//! A log that crosses the start of signing, with true proofs of all that is in it.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidelog_api as api;
use tidelog_core::merkle::Tree;
use tidelog_core::*;

use crate::log::{COMMITTEE, acks};

pub const TOPIC: &str = "bravo";
/// The first slot of the first block with a table of accounts.
pub const CUT_OVER: u64 = 2;
/// The slots of acme's payments, of a second copy of that batch, and of a validator's own batch after them.
pub const PAID: usize = 3;
pub const REPLAYED: usize = 4;
pub const PLAIN: usize = 5;

const NAMES: [&str; 2] = ["acme", "rival"];

pub static LOG: LazyLock<SignedLog> = LazyLock::new(SignedLog::new);

pub fn key(account: u16) -> PayerKey {
    PayerKey { secret: [100 + account as u8; 32] }
}

/// The cluster, as a file that lists the first `accounts` describes it.
pub fn committee(accounts: u16) -> Arc<Committee> {
    let payer = |account: u16| Payer {
        account: Account(account),
        name: NAMES[usize::from(account)].into(),
        keys: vec![NumberedKey { number: KeyNumber(0), public: key(account).public() }],
    };
    let mut membership = COMMITTEE.membership().clone();
    membership.rules.payers = Payers::new((0..accounts).map(payer)).unwrap();
    Arc::new(Committee::new(membership).unwrap())
}

pub fn envelope(key: &str, topic: &str, data: &str) -> Bytes {
    Envelope::payment(key.as_bytes(), [topic], data.as_bytes()).unwrap().bytes().clone()
}

/// It is valid in every slot of the log.
fn unsigned(key: &str) -> Payment {
    let validity = Validity { expiry: Slot(99), lifetime: 100 };
    Payment::new(validity, key.as_bytes(), [TOPIC], b"old").unwrap()
}

pub struct SignedLog {
    pub blocks: Vec<FullBlock>,
    pub batches: Vec<Batch>,
}

impl SignedLog {
    pub fn new() -> Self {
        let committee = committee(2);
        let (counting, parent) = (Counting::of(&*committee), Tip::none(ValidatorId(0)));
        let plain = |transactions: &[Bytes]| {
            let batch = Batch::of(transactions).unwrap();
            let commitment = Encoding::of(counting.thresholds, batch.bytes()).commitment();
            (Header::after(&parent, &batch, commitment, Digest::ZERO), batch)
        };
        let signed = |account, previous, transactions: &[Bytes]| {
            let batch = Batch::of(transactions).unwrap();
            let signer = PayerSigner::new(&counting, &key(account)).unwrap();
            let header = signer
                .sign(
                    &counting,
                    tidelog_core::Placement {
                        counter: 1,
                        previous,
                        elapsed: 0,
                        timestamp: tidelog_core::Timestamp::NONE,
                        height: 0,
                    },
                    &batch,
                )
                .header;
            (Header::carrying(&parent, &header, Digest::ZERO), batch)
        };
        let [acme, rival] = [0, 1].map(|account| signed(account, Digest::ZERO, &[]));
        let after = |(header, _): &(Header, Batch)| {
            header.payer().unwrap().chain_after(&counting, &Digest::ZERO)
        };
        let old = |key| unsigned(key).bytes().clone();
        let invoice = envelope("invoice-1", TOPIC, "1000");
        let cancellation = Envelope::cancellation(b"invoice-2").unwrap().bytes().clone();
        let other = envelope("invoice-3", "carol", "3");
        let paid =
            signed(0, after(&acme), &[invoice.clone(), cancellation, other, old("in a chain")]);
        let blocks = [
            // A signed batch with no takeover before it is stale, and does not start signing.
            vec![
                signed(0, Digest::ZERO, &[old("late"), old("early")]),
                plain(&[old("early"), "plain".into(), old("early"), invoice.clone()]),
            ],
            vec![acme, paid.clone(), paid, plain(&[invoice.clone(), old("late"), "note".into()])],
            vec![rival.clone(), signed(1, after(&rival), &[invoice])],
        ];
        let (mut head, mut batches) = (FullBlock::genesis(counting.thresholds), Vec::new());
        let child = |slots: Vec<(Header, Batch)>| {
            let headers = slots.iter().map(|(header, _)| *header).collect();
            batches.extend(slots.into_iter().map(|(_, batch)| batch));
            head =
                head.child(&counting, Digest::ZERO, None, headers, head.tips.clone(), Bytes::new());
            head.clone()
        };
        Self { blocks: blocks.map(child).into(), batches }
    }

    pub fn order(&self, slot: usize) -> OrderProof {
        let prove = |full: &FullBlock| full.prove(Slot(slot as u64), acks(full.block.statement()));
        self.blocks.iter().find_map(prove).unwrap()
    }

    pub fn chain(&self) -> ChainProof {
        let links = Vec::from_iter(self.blocks.iter().map(ChainLink::of));
        ChainProof { acks: acks(links.last().unwrap().block.statement()), links }
    }

    pub fn leaf(&self, slot: usize) -> Leaf {
        let order = self.order(slot);
        Leaf::new(
            order.slot,
            &order.header,
            order.kind(),
            order.block.slot_time(),
            &Ok(self.batches[slot].clone()),
        )
    }

    /// Where the log reaches `time`, which is after its first block's and no later than its last.
    pub fn time_proof(&self, time: Timestamp) -> TimeProof {
        let at = self.blocks.partition_point(|it| it.block.time() < Some(time));
        let (parent, block) = (self.blocks[at - 1].block, self.blocks[at].block);
        TimeProof { parent, parent_acks: Vec::new(), block, acks: acks(block.statement()) }
    }

    pub fn ordered_batch(&self, slot: usize) -> api::OrderedBatch {
        let (order, body) = (self.order(slot), Body::Batch(self.batches[slot].bytes().clone()));
        let body = SlotProof { chain: None, header: order.header, body };
        api::OrderedBatch {
            order: Some((&order).into()),
            body: Some((&body).into()),
            ..Default::default()
        }
    }

    fn tree(&self) -> (Tree, Checkpoint) {
        let tree = Tree::new((0..self.batches.len()).map(|slot| self.leaf(slot).hash()).collect());
        let checkpoint = Checkpoint { slots: Slot(self.batches.len() as u64), root: tree.root() };
        (tree, checkpoint)
    }

    pub fn checkpoint_proof(&self, slot: usize) -> CheckpointProof {
        let (tree, checkpoint) = self.tree();
        let (acks, path) = (acks(checkpoint.statement()), tree.path(slot));
        CheckpointProof { checkpoint, acks, leaf: self.leaf(slot), path }
    }

    /// The true answer to `request`, up to the log's end.
    pub fn page(&self, request: &api::ReadRequest) -> api::Page {
        let (slots, retrieved) = (request.from as usize..self.batches.len(), self.batches.len());
        let page = api::Page { retrieved: retrieved as u64, ..api::Page::default() };
        if slots.is_empty() {
            return page;
        }
        if let Some(topic) = &request.topic {
            let narrow = |slot| {
                let leaf = self.leaf(slot);
                TopicSlot::new(
                    &leaf,
                    &TopicIndex::of(&self.batches[slot], leaf.kind, leaf.time),
                    topic,
                )
            };
            let (tree, checkpoint) = self.tree();
            let (acks, path) = (acks(checkpoint.statement()), tree.range_path(slots.clone()));
            let topic = TopicPage { slots: slots.map(narrow).collect(), path, checkpoint, acks };
            return api::Page { topic: Some(topic.into()), ..page };
        }
        let content = |slot: usize| {
            let proof = SlotProof {
                chain: (slot == slots.start).then(|| self.chain()),
                header: self.order(slot).header,
                body: Body::Batch(self.batches[slot].bytes().clone()),
            };
            api::SlotContent {
                slot: slot as u64,
                proof: Some((&proof).into()),
                ..Default::default()
            }
        };
        api::Page { slots: slots.clone().map(content).collect(), ..page }
    }
}
