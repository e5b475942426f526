//! A log that orders whatever it is given, and answers questions as an honest validator would.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{Answer, Question};
use tidelog_core::*;

use crate::parties::{Amended, PAYEES_KEYS, PAYER, PAYERS_KEYS};

pub const ACCOUNT: Account = Account(7);
/// Real beats are a little slower than the 10 s that they stand for.
pub const BEAT: Duration = Duration::from_millis(10_500);

pub fn secret(number: u8) -> PayerKey {
    PayerKey { secret: [number + 1; 32] }
}

pub static CLUSTER: LazyLock<Arc<Committee>> = LazyLock::new(|| cluster_with_keys(0..3));

pub fn cluster_with_keys(numbers: std::ops::Range<u8>) -> Arc<Committee> {
    let key = |it: u8| NumberedKey { number: KeyNumber(it.into()), public: secret(it).public() };
    let payer = Payer { account: ACCOUNT, name: "acme".into(), keys: numbers.map(key).collect() };
    let rules = Rules { payers: Payers::new([payer]).unwrap(), ..Rules::for_size(4) };
    Arc::new(deal(4, rules, &mut ChaCha8Rng::seed_from_u64(0)).unwrap().0)
}

pub fn counting() -> Counting<'static> {
    Counting::of(&**CLUSTER)
}

pub fn signer(number: u8) -> PayerSigner {
    PayerSigner::new(&counting(), &secret(number)).unwrap()
}

#[derive(Clone)]
pub struct Ordered {
    pub proof: OrderProof,
    /// `None` if it is invalid.
    pub batch: Option<Batch>,
    pub at: Duration,
}

/// What blocks have done with a batch.
pub enum Fate {
    Counted(Box<OrderProof>),
    Parked,
    Stale(Box<OrderProof>),
}

#[derive(Clone)]
pub struct Log {
    last: FullBlock,
    /// The end of each lane.
    tips: BTreeMap<ValidatorId, Tip>,
    /// Every batch that has no slot yet.
    parked: BTreeMap<Tip, (Header, SignedBatch)>,
    /// The slot in which each batch counts, or else its last.
    places: HashMap<PayerHeader, usize>,
    pub slots: Vec<Ordered>,
    /// The rules under which it orders.
    pub counting: Counting<'static>,
    /// Its newest epoch.
    pub cluster: Arc<dyn Verifier>,
    /// When it last got a beat.
    beat_at: Duration,
    /// The timestamp of its next cuts. Without one, their blocks are unchecked.
    pub checked_at: Option<Timestamp>,
}

impl Log {
    pub fn new() -> Self {
        let last = FullBlock::genesis(counting().thresholds);
        let (tips, parked, places, slots, beat_at, checked_at) = Default::default();
        Self {
            last,
            tips,
            parked,
            places,
            slots,
            counting: counting(),
            cluster: CLUSTER.clone(),
            beat_at,
            checked_at,
        }
    }

    /// Enters an epoch in which the payer has a new view key, or its first.
    pub fn change_parties(&mut self) {
        self.change_parties_and_rule(true);
    }

    /// The same, and that epoch `refuses` unowned topics or not.
    pub fn change_parties_and_rule(&mut self, refuses: bool) {
        self.cluster =
            Arc::new(Amended::after(&*self.cluster, self.last.block.end_slot(), refuses));
        self.counting.parties = self.cluster.epoch();
    }

    /// Gets the next beat if that is due. As in a real log, a stall or a leap adds only one.
    pub fn advance(&mut self, now: Duration) {
        if let Some(timing) = self.last.block.timing.as_mut().filter(|_| now >= self.beat_at + BEAT)
        {
            (timing.beat, self.beat_at) = (timing.beat.next(), now);
        }
    }

    pub fn beat(&self) -> Beat {
        self.last.block.beat()
    }

    /// Orders a batch that is not parked, and returns the proof of its slot.
    pub fn order(&mut self, at: Duration, signed: &SignedBatch) -> OrderProof {
        let slot = self.slots.len();
        self.take(ValidatorId(0), at, signed);
        self.slots[slot].proof.clone()
    }

    /// Lets a block take a batch from `lane`.
    pub fn take(&mut self, lane: ValidatorId, at: Duration, signed: &SignedBatch) {
        let tip = self.tips.entry(lane).or_insert(Tip::none(lane));
        let header = Header::carrying(tip, &signed.header, Digest::ZERO);
        *tip = header.tip();
        self.parked.insert(*tip, (header, signed.clone()));
        self.decide(at, header);
    }

    /// Evicts all that is parked. Nothing more is until the handover.
    pub fn order_charter(&mut self, at: Duration) {
        let opening = Header::opening(ValidatorId(0), Generation(1));
        self.decide(at, Header { part: Some(HeaderPart::Charter(Digest::ZERO)), ..opening });
    }

    pub fn hand_over(&mut self) {
        self.last.parking = Parking::default();
    }

    fn decide(&mut self, at: Duration, header: Header) {
        self.advance(at);
        let (cut, tips) = ((Digest::ZERO, self.checked_at), self.last.tips.clone());
        let find = |it: &Parked| Some(self.parked[&it.tip].0);
        let block = self.last.child_with(&self.counting, cut, &[header], tips, [][..].into(), find);
        self.last = block.unwrap();
        for (slot, header) in self.last.slots() {
            let proof = self.last.prove(slot, Vec::new()).unwrap();
            let signed = self.parked.remove(&header.tip()).map(|(_, it)| it);
            if let Some(SignedBatch { header, .. }) = signed
                && self.places.get(&header).is_none_or(|it| self.slots[*it].proof.before.is_none())
            {
                self.places.insert(header, self.slots.len());
            }
            let batch = signed.and_then(|it| check(counting().thresholds, header, it.bytes).ok());
            self.slots.push(Ordered { proof, batch, at });
        }
    }

    /// What an honest validator says of a batch that a block has taken, from whichever lane.
    pub fn fate(&self, batch: &SignedBatch) -> Option<Fate> {
        let proof =
            self.places.get(&batch.header).map(|it| Box::new(self.slots[*it].proof.clone()));
        match proof {
            Some(proof) if proof.before.is_some() => Some(Fate::Counted(proof)),
            _ if self.parked.values().any(|(_, it)| it.header == batch.header) => {
                Some(Fate::Parked)
            }
            proof => proof.map(Fate::Stale),
        }
    }

    /// How many stale slots have payments.
    pub fn repeats(&self) -> usize {
        self.slots
            .iter()
            .filter(|it| it.proof.before.is_none() && it.proof.header.length > 0)
            .count()
    }

    /// That of the newest batch that counts.
    pub fn height(&self) -> u64 {
        let newest = self.chain().next_back().and_then(|it| it.proof.header.payer()?.part.context);
        newest.map_or(0, |it| it.height)
    }

    pub fn row(&self) -> Option<ChainTip> {
        self.last.accounts.get(ACCOUNT).copied()
    }

    /// The batches that count, oldest first.
    pub fn chain(&self) -> impl DoubleEndedIterator<Item = &Ordered> {
        self.slots.iter().filter(|it| it.proof.before.is_some())
    }

    /// What the payee makes of each transaction in the batches that count. Only the payer can open
    /// a cancellation.
    pub fn meanings(&self) -> Vec<(Position, Option<Meaning>, Duration)> {
        let open = |(position, meaning, at): (Position, _, _)| {
            let Some(Meaning::Sealed(account, sealed, effect)) = meaning else {
                return (position, meaning, at);
            };
            let keys = if effect == Effect::Cancels { &PAYERS_KEYS } else { &PAYEES_KEYS };
            let parties = self.cluster.party_lists().at(position.slot);
            let opened = keys.open(parties, PAYER, account, &sealed).ok();
            (position, opened.map(|it| effect.meaning(account, it.envelope)), at)
        };
        self.raw_meanings().into_iter().map(open).collect()
    }

    /// The same for a stranger.
    pub fn raw_meanings(&self) -> Vec<(Position, Option<Meaning>, Duration)> {
        let mut all = Vec::new();
        for Ordered { proof, batch, at } in self.chain() {
            let batch = batch.clone().unwrap_or_default();
            for (bytes, index) in batch.transactions().zip(0..) {
                let bytes = batch.bytes().slice_ref(bytes);
                let meaning = Meaning::of(proof.kind(), proof.block.slot_time(), &bytes);
                all.push((Position { slot: proof.slot, index }, meaning, *at));
            }
        }
        all
    }

    /// How many copies of payments have had no meaning.
    pub fn meaningless(&self) -> usize {
        self.meanings().iter().filter(|(_, meaning, _)| meaning.is_none()).count()
    }

    /// The envelopes that use up their keys.
    pub fn envelopes(&self) -> Vec<(Position, Envelope, Duration)> {
        let envelope = |(position, meaning, at)| match meaning? {
            Meaning::Payment(_, it) | Meaning::Cancellation(_, it) | Meaning::Expired(_, it) => {
                Some((position, it, at))
            }
            Meaning::Plain | Meaning::Unsigned(_) | Meaning::Sealed(..) => None,
        };
        self.meanings().into_iter().filter_map(envelope).collect()
    }

    /// How many envelopes with `key` count.
    pub fn count(&self, key: &str) -> usize {
        self.envelopes().iter().filter(|(_, it, _)| it.key() == key.as_bytes()).count()
    }

    pub fn takeovers(&self) -> usize {
        let headers = self.chain().filter_map(|it| it.proof.header.payer());
        headers.filter(|it| it.length == 0 && it.part.elapsed == 0).count()
    }

    pub fn answer(&self, question: Question) -> Option<Answer> {
        let at = |slot: Slot| self.slots.get(slot.0 as usize).cloned();
        Some(match question {
            Question::Order(slot) => Answer::Order(at(slot)?.proof.into()),
            Question::Batch(slot) => Answer::Batch(at(slot)?.proof.into(), at(slot)?.batch),
            Question::List(query) => Answer::List(self.list(query).map(Box::new)),
        })
    }

    fn list(&self, ChainQuery { below, known, limit, .. }: ChainQuery) -> Option<ChainPage> {
        let proofs = self.chain().rev().map(|it| &it.proof);
        let counted = |proof: &OrderProof| CountedBatch::of(proof).unwrap();
        let mut proofs = proofs
            .filter(|it| below.is_none_or(|end| it.slot < end))
            .take_while(|it| counted(it).after(&**CLUSTER) != known)
            .take(limit as usize);
        Some(ChainPage { newest: proofs.next()?.clone(), earlier: proofs.map(counted).collect() })
    }
}
