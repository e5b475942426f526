//! A small log of signed batches, made by hand, with proofs of each slot.

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::merkle::Tree;
use tidelog_core::*;

pub const ACME: Account = Account(0);
pub const BOLT: Account = Account(7);

pub fn key(account: Account, number: u16) -> PayerKey {
    PayerKey { secret: Hasher::new(b"a payer").number(account.0).number(number).finish().0 }
}

pub fn payer(account: Account, name: &str) -> Payer {
    let numbered = |it| NumberedKey { number: KeyNumber(it), public: key(account, it).public() };
    Payer { account, name: name.into(), keys: [0, 1].map(numbered).into() }
}

pub fn payment(key: &str, topic: &str) -> Bytes {
    Envelope::payment(key.as_bytes(), [topic], b"pay 10").unwrap().bytes().clone()
}

pub fn unsigned_payment() -> Bytes {
    Payment::new(Validity::after(Slot(0), 100), b"old", ["bob"], b"pay 10").unwrap().bytes().clone()
}

pub struct SignedLog {
    pub committee: Arc<Committee>,
    pub secrets: Vec<SecretKeys>,
    keys: Vec<Keyring>,
    pub blocks: Vec<FullBlock>,
    /// By slot.
    pub batches: Vec<Batch>,
}

impl SignedLog {
    pub fn empty(protocol: Protocol) -> Self {
        Self::with_parties(protocol, Parties::default())
    }

    pub fn with_parties(protocol: Protocol, parties: Parties) -> Self {
        let payers = Payers::new([payer(ACME, "acme"), payer(BOLT, "bolt")]).unwrap();
        let rules = Rules { protocol, payers, parties, ..Rules::for_size(4) };
        let (committee, secrets) = deal(4, rules, &mut ChaCha20Rng::seed_from_u64(1)).unwrap();
        let committee = Arc::new(committee);
        let keys = secrets.iter().map(|it| Keyring::new(committee.clone(), it).unwrap()).collect();
        let blocks = vec![FullBlock::genesis(committee.thresholds())];
        Self { committee, secrets, keys, blocks, batches: Vec::new() }
    }

    /// Slots of every kind, across the start of signing. Each plain or signed batch has the same three transactions,
    /// so that only the kind of its slot decides which of them count.
    pub fn of_every_kind() -> Self {
        let mut log = Self::empty(Protocol::UNSIGNED);
        let mixed = Batch::of([payment("invoice-1", "bob"), unsigned_payment(), "plain".into()]);
        let mixed = mixed.unwrap();
        log.order([log.plain(&mixed)]);
        log.order([log.plain(&mixed), log.takeover(ACME, 0, 1), log.takeover(BOLT, 1, 5)]);
        let paid = log.next(ACME, &mixed);
        let cancellation = Envelope::cancellation(b"invoice-2").unwrap().bytes().clone();
        let cancelled = log.next(BOLT, &Batch::of([cancellation, payment("b", "carol")]).unwrap());
        log.order([paid.clone(), paid, cancelled]);
        log
    }

    pub fn counting(&self) -> Counting<'_> {
        Counting::of(&*self.committee)
    }

    pub fn head(&self) -> &FullBlock {
        self.blocks.last().unwrap()
    }

    pub fn signer(&self, account: Account, number: u16) -> PayerSigner {
        PayerSigner::new(&self.counting(), &key(account, number)).unwrap()
    }

    pub fn carried(signed: &SignedBatch) -> (Header, Batch) {
        let parent = Header::opening(ValidatorId(2), Generation(1)).tip();
        let header = Header::carrying(&parent, &signed.header, Digest::of(b"nonce"));
        (header, Batch::parse(signed.bytes.clone()).unwrap())
    }

    pub fn plain(&self, batch: &Batch) -> (Header, Batch) {
        let commitment = Encoding::of(self.committee.thresholds(), batch.bytes()).commitment();
        let parent = Header::opening(ValidatorId(1), Generation(1)).tip();
        (Header::after(&parent, batch, commitment, Digest::of(b"nonce")), batch.clone())
    }

    pub fn takeover(&self, account: Account, number: u16, counter: u64) -> (Header, Batch) {
        let (signer, random) = (self.signer(account, number), Digest::of(b"random"));
        Self::carried(&signer.sign(
            &self.counting(),
            Placement::takeover(counter, random),
            &Batch::default(),
        ))
    }

    /// `batch`, signed to extend the chain of `account` as the newest block has it.
    pub fn sign_next(&self, account: Account, batch: &Batch) -> SignedBatch {
        self.sign_next_at(Timestamp::NONE, account, batch)
    }

    /// The same by a gateway whose clock shows `timestamp`.
    pub fn sign_next_at(
        &self,
        timestamp: Timestamp,
        account: Account,
        batch: &Batch,
    ) -> SignedBatch {
        let ChainTip { term, chain, slot } = *self.head().accounts.get(account).unwrap();
        let newest = self.order_proof(slot).header.payer().unwrap().part;
        let height = newest.context.unwrap_or_default().height + 1;
        let placement =
            Placement { counter: term.counter, previous: chain, elapsed: 250, timestamp, height };
        self.signer(account, term.key.0).sign(&self.counting(), placement, batch)
    }

    pub fn next(&self, account: Account, batch: &Batch) -> (Header, Batch) {
        Self::carried(&self.sign_next(account, batch))
    }

    /// Adds a block, and returns the kinds of its slots.
    pub fn order(&mut self, slots: impl IntoIterator<Item = (Header, Batch)>) -> Vec<SlotKind> {
        self.order_at(None, slots)
    }

    /// The same by a cut that may have a `timestamp`.
    pub fn order_at(
        &mut self,
        timestamp: Option<Timestamp>,
        slots: impl IntoIterator<Item = (Header, Batch)>,
    ) -> Vec<SlotKind> {
        let (headers, batches): (Vec<_>, Vec<_>) = slots.into_iter().unzip();
        let (head, cut) = (self.head(), Digest::of(b"cut"));
        let block =
            head.child(&self.counting(), cut, timestamp, headers, head.tips.clone(), Bytes::new());
        assert!(block.is_consistent());
        let kinds = block.slots().map(|(slot, _)| block.kind(slot).unwrap()).collect();
        self.blocks.push(block);
        self.batches.extend(batches);
        kinds
    }

    pub fn acks(&self, statement: Statement) -> Vec<Ack> {
        let ack =
            |key: &Keyring| Ack { signer: key.id(), signature: key.sign(&statement), epoch: 0 };
        self.keys[..2].iter().map(ack).collect()
    }

    pub fn order_proof(&self, slot: Slot) -> OrderProof {
        let full = self.blocks.iter().find(|it| it.block.contains(slot)).unwrap();
        full.prove(slot, self.acks(full.block.statement())).unwrap()
    }

    pub fn chain_proof(&self) -> ChainProof {
        let links = self.blocks[1..].iter().map(ChainLink::of).collect();
        ChainProof { links, acks: self.acks(self.head().block.statement()) }
    }

    pub fn leaves(&self) -> Vec<Leaf> {
        let leaf = |(slot, batch): (u64, &Batch)| {
            let order = self.order_proof(Slot(slot));
            let time = order.block.slot_time();
            Leaf::new(order.slot, &order.header, order.kind(), time, &Ok(batch.clone()))
        };
        (0..).zip(&self.batches).map(leaf).collect()
    }

    pub fn checkpoint(&self) -> (Checkpoint, Vec<Ack>, Tree) {
        let tree = Tree::new(self.leaves().iter().map(Leaf::hash).collect());
        let checkpoint = Checkpoint { slots: self.head().block.end_slot(), root: tree.root() };
        (checkpoint, self.acks(checkpoint.statement()), tree)
    }

    /// Each kind of receipt of a position.
    pub fn receipts(&self, slot: usize, index: u32) -> [Receipt; 3] {
        let (batch, (checkpoint, acks, tree)) = (&self.batches[slot], self.checkpoint());
        let (leaf, path) = (self.leaves()[slot], tree.path(slot));
        let log = CheckpointProof { checkpoint, acks, leaf, path };
        let pages = Pages::of(self.committee.thresholds(), batch).prove([index]).unwrap();
        let transaction =
            batch.bytes().slice_ref(batch.transactions().nth(index as usize).unwrap());
        let proofs = [
            Proof::Pages { order: self.order_proof(leaf.slot), pages },
            Proof::Compact { log, path: batch.tree().path(index as usize) },
            Proof::Whole {
                order: self.order_proof(leaf.slot),
                body: WholeBatch::Batch(batch.bytes().clone()),
            },
        ];
        proofs.map(|proof| Receipt {
            slot: leaf.slot,
            index,
            transaction: transaction.clone(),
            proof,
            disclosure: None,
        })
    }

    /// All slots, as a reader of `topic` is sent them.
    pub fn topic_page(&self, topic: &str) -> TopicPage {
        let (checkpoint, acks, tree) = self.checkpoint();
        let slot = |(leaf, batch): (Leaf, &Batch)| {
            TopicSlot::new(&leaf, &TopicIndex::of(batch, leaf.kind, leaf.time), topic.as_bytes())
        };
        let slots = Vec::from_iter(self.leaves().into_iter().zip(&self.batches).map(slot));
        TopicPage { path: tree.range_path(0..slots.len()), slots, checkpoint, acks }
    }
}
