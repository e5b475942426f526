//! The promises about signed batches (rules X3 to X9), checked against a model that knows what payers have signed.
//!
//! | promise | is broken if |
//! | --- | --- |
//! | marks | a block, however it was come by, has other marks or another table than the model |
//! | kinds | a reader's leaf has another kind than the model gives its slot |
//! | carried once | an honest lane orders a batch more often than it was sent there and not dropped |
//! | pays once | two envelopes with one key count in an account |
//! | remembered | a gateway lacks a key that an application may still send |
//! | deadlines | a payment with a deadline pays in a block that is unchecked or later, or readers give it another verdict |
//! | sealed | a gateway's payment counts in the clear while there are parties, or its first reader cannot open it |
//! | true answers | a gateway gives a key another outcome than readers find |

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_chain::{ContentHash, KeyHash, Link, Request, Stated};
use tidelog_core::{
    Account, Batch, Block, BlockNumber, ChainTip, CountedBatch, Counting, Digest, Envelope,
    FullBlock, Header, KeyNumber, KeyRetention, Leaf, Meaning, PayerHeader, Position, Sealed, Slot,
    SlotKind, Timestamp, ValidatorId, ValidatorSet, Verifier, ViewKeyring, ViewPublicKey,
};

use crate::clocks::check_not_backdated;
use crate::parked::ParkedBatches;
use crate::payers::add_view_keys;

/// Where a key was used, and what it has paid unless it was cancelled or has expired.
pub(crate) type Outcome = (Position, Option<ContentHash>);

pub(crate) struct Chains {
    /// That of the epoch that the model has reached, and those of later ones by their first blocks.
    verifier: Arc<dyn Verifier>,
    later: BTreeMap<BlockNumber, Arc<dyn Verifier>>,
    liars: ValidatorSet,
    /// All that gateways have sent. The model trusts no signature, unless its key is `stolen`.
    signed: HashSet<PayerHeader>,
    pub stolen: BTreeSet<(Account, KeyNumber)>,
    /// Each block as it was first seen. The model has gone through those up to `modelled`.
    blocks: BTreeMap<BlockNumber, FullBlock>,
    modelled: BlockNumber,
    chains: BTreeMap<Account, Vec<CountedBatch>>,
    parked: ParkedBatches,
    kinds: Vec<SlotKind>,
    /// How often each honest lane may still order each batch.
    sendings: BTreeMap<(ValidatorId, Digest), u32>,
    /// The epoch in which each honest lane last took each batch from its queue.
    taken_in: BTreeMap<(ValidatorId, Digest), u64>,
    /// What each reader opens payments with.
    keyrings: BTreeMap<ViewPublicKey, ViewKeyring>,
    read: BTreeMap<(Account, KeyHash), Outcome>,
    answered: BTreeSet<(Account, KeyHash, Position, Option<[u8; 16]>)>,
    /// The true time at which each key was first offered, and the place in `retentions` of the
    /// newest charter then.
    offered: BTreeMap<(Account, KeyHash), (Timestamp, usize)>,
    /// What each charter states, with the first slot of its epoch.
    retentions: Vec<(Slot, KeyRetention)>,
    /// The accounts that have had a gateway with a late clock.
    pub were_late: BTreeSet<Account>,
    /// How often each thing has happened that a history is meant to bring about.
    pub seen: BTreeMap<&'static str, u64>,
}

/// What rule T7 makes of an envelope in a counted slot, and the name of that.
fn judge(account: Account, leaf: &Leaf, envelope: Envelope) -> (Option<Meaning>, &'static str) {
    let time = leaf.time.exact();
    match envelope.not_after() {
        None if envelope.is_cancellation() => {
            (Some(Meaning::Cancellation(account, envelope)), "cancelled-key")
        }
        Some(deadline) if time.is_some_and(|it| it.time > deadline) => {
            (Some(Meaning::Expired(account, envelope)), "expired-key")
        }
        Some(_) if !time.is_some_and(|it| it.checked) => (None, "unchecked-deadline"),
        _ => (Some(Meaning::Payment(account, envelope)), "paid-key"),
    }
}

impl Chains {
    pub fn new(verifier: Arc<dyn Verifier>, liars: ValidatorSet) -> Self {
        let (signed, stolen, blocks, modelled, chains) = Default::default();
        let (kinds, sendings, read, answered, seen) = Default::default();
        Self {
            retentions: vec![(Slot(0), verifier.rules().key_retention.clone())],
            verifier,
            later: BTreeMap::new(),
            parked: ParkedBatches::default(),
            taken_in: BTreeMap::new(),
            offered: BTreeMap::new(),
            keyrings: BTreeMap::new(),
            were_late: BTreeSet::new(),
            liars,
            signed,
            stolen,
            blocks,
            modelled,
            chains,
            kinds,
            sendings,
            read,
            answered,
            seen,
        }
    }

    pub fn note(&mut self, what: &'static str) {
        *self.seen.entry(what).or_default() += 1;
    }

    pub fn on_epoch(&mut self, first: &Block, verifier: Arc<dyn Verifier>) {
        self.retentions.push((first.first_slot, verifier.rules().key_retention.clone()));
        self.later.insert(first.number, verifier);
    }

    pub fn on_signed(&mut self, header: PayerHeader) {
        self.signed.insert(header);
    }

    pub fn on_handed(&mut self, carrier: ValidatorId, batch: Digest) {
        *self.sendings.entry((carrier, batch)).or_default() += 1;
    }

    pub fn on_sealed(&mut self, carrier: ValidatorId, batch: Digest, epoch: u64) {
        self.taken_in.insert((carrier, batch), epoch);
    }

    /// An honest `carrier` has dropped or ordered one sending of `batch`.
    pub fn on_used(&mut self, carrier: ValidatorId, batch: Digest) {
        let left = self.sendings.entry((carrier, batch)).or_default();
        assert!(*left > 0, "carried once: validator {carrier} has used a sending of {batch} twice");
        *left -= 1;
    }

    /// The batches of `account` that count, oldest first.
    pub fn chain(&self, account: Account) -> &[CountedBatch] {
        self.chains.get(&account).map_or(&[], Vec::as_slice)
    }

    /// The first block that the model lacks.
    pub fn next_block(&self) -> BlockNumber {
        self.modelled.next()
    }

    pub fn on_block(&mut self, full: &FullBlock) {
        if self.verifier.rules().payers.is_empty() {
            return;
        }
        let number = full.block.number;
        let first = self.blocks.entry(number).or_insert_with(|| full.clone());
        let is_same = (&first.accounts, &first.counted) == (&full.accounts, &full.counted);
        assert!(is_same, "marks: block {number} is both {first:?} and {full:?}");
        while let Some(next) = self.blocks.get(&self.next_block()).cloned() {
            self.model(&next);
        }
    }

    fn model(&mut self, full: &FullBlock) {
        self.modelled = full.block.number;
        if let Some(verifier) = self.later.remove(&self.modelled) {
            self.verifier = verifier;
        }
        let marks = Vec::from_iter(full.slots().map(|(slot, header)| self.count(slot, header)));
        let seen = self.parked.follow(&Counting::of(&*self.verifier), full);
        seen.into_iter().for_each(|what| self.note(what));
        let is_cut_over =
            self.verifier.rules().protocol.is_signed_only() || !self.chains.is_empty();
        for ((slot, header), before) in full.slots().zip(marks) {
            assert_eq!(
                full.mark(slot).map(|it| it.before),
                before,
                "marks: slot {slot}, {header:?}"
            );
            self.kinds.push(match header.payer() {
                Some(payer) if before.is_some() => SlotKind::Counted(payer.part.account),
                Some(_) => SlotKind::Stale,
                None if is_cut_over => SlotKind::Plain,
                None => SlotKind::Legacy,
            });
        }
        let rows = self.chains.keys().filter_map(|account| Some((*account, self.tip(*account)?)));
        let table = full.accounts.iter().map(|(account, tip)| (account, *tip));
        assert!(table.eq(rows), "marks: block {} has a false table", self.modelled);
        assert_eq!(
            full.block.accounts_root.is_some(),
            is_cut_over,
            "marks: block {}",
            self.modelled
        );
    }

    pub fn tip(&self, account: Account) -> Option<ChainTip> {
        let last = self.chain(account).last()?;
        let chain = last.after(&*self.verifier);
        Some(ChainTip { term: last.header.part.term, slot: last.slot, chain })
    }

    /// The chain hash before the batch at `slot`, if that counts.
    fn count(&mut self, slot: Slot, header: &Header) -> Option<Digest> {
        let (epoch, was_parked) = (header.generation.epoch(), self.parked.contains(header));
        let (lane, header, verifier) = (header.lane, header.payer()?, self.verifier.clone());
        let (part, counting) = (header.part, Counting::of(&*verifier));
        if !self.liars.contains(lane) {
            self.on_used(lane, header.digest(&counting));
        }
        if self.taken_in.get(&(lane, header.digest(&counting))).is_some_and(|it| *it < epoch) {
            self.note("carried-over-batch");
        }
        let is_own = self.signed.contains(&header);
        let is_thiefs =
            self.stolen.contains(&(part.account, part.term.key)) && header.is_signed(&counting);
        // A payer signs the number of seats too, and a liar can keep a takeover until that has changed (rule H12).
        let mut others = verifier.sizes().all().filter(|it| *it != counting.thresholds);
        let is_outdated =
            others.any(|thresholds| header.is_signed(&Counting { thresholds, ..counting }));
        // Nor does a batch count that has the format of another protocol.
        let is_outdated =
            is_outdated || part.context.is_some() != verifier.rules().protocol.has_timestamps();
        // Nor one that has payments, and is sealed for other parties (rule Y2).
        let names_others = part.context.is_some_and(|it| it.parties != counting.parties);
        let is_outdated = is_outdated || (names_others && header.length > 0);
        let tip = self.tip(part.account);
        // A parked batch counts only right after its predecessor, by the heights that both claim.
        let height = |it: &PayerHeader| it.part.context.map(|it| it.height);
        let is_released = self.chain(part.account).last().is_some_and(|last| {
            last.slot.next() == slot && height(&last.header).map(|it| it + 1) == height(&header)
        });
        let (counts, what) = match tip {
            _ if was_parked && !is_released => (false, "stale-batch"),
            _ if !is_own && !is_thiefs => (false, "forged-batch"),
            _ if is_outdated => (false, "outdated-batch"),
            Some(tip) if tip.term == part.term && tip.chain == part.previous => {
                (true, if is_own { "counted-batch" } else { "thief's-batch" })
            }
            Some(tip) if tip.term >= part.term => (false, "stale-batch"),
            _ if header.length > 0 => (false, "stale-batch"),
            _ => (true, "takeover"),
        };
        self.note(what);
        let before = counts.then(|| tip.map_or(Digest::ZERO, |tip| tip.chain))?;
        self.chains.entry(part.account).or_default().push(CountedBatch { slot, header, before });
        Some(before)
    }

    /// A reader has been given this valid batch, for the first time.
    pub fn on_batch(&mut self, leaf: &Leaf, batch: &Batch) {
        let Some(account) = leaf.kind.account() else { return };
        for (index, bytes) in (0..).zip(batch.transactions()) {
            let bytes = batch.bytes().slice_ref(bytes);
            let Some(envelope) = self.open(leaf.slot, account, &bytes) else { continue };
            let (meaning, what) = judge(account, leaf, envelope.clone());
            let found = Meaning::of(leaf.kind, leaf.time, &bytes).map(|meaning| match meaning {
                Meaning::Sealed(account, _, effect) => effect.meaning(account, envelope.clone()),
                clear => clear,
            });
            assert_eq!(found, meaning, "deadlines: {leaf:?}");
            self.note(what);
            let Some(meaning) = meaning else { continue };
            let (is_paid, request) =
                (matches!(meaning, Meaning::Payment(..)), Request::new(envelope));
            let outcome = (Position { slot: leaf.slot, index }, is_paid.then(|| request.content()));
            let earlier = self.read.insert((account, request.key()), outcome);
            assert_eq!(earlier, None, "pays once: a key of account {account} is also {outcome:?}");
            if let Some((sent, _)) = self.offered.get(&(account, request.key()))
                && !self.were_late.contains(&account)
            {
                check_not_backdated(leaf, *sent);
            }
        }
    }

    /// The envelope in a `transaction` of `account`, as its first reader gets it with no other
    /// party's keys.
    fn open(&mut self, slot: Slot, account: Account, transaction: &Bytes) -> Option<Envelope> {
        let newest = self.later.values().next_back().unwrap_or(&self.verifier).clone();
        let parties = newest.party_lists().at(slot);
        let Some(sealed) = Sealed::parse(transaction.clone()) else {
            let envelope = Envelope::parse(transaction.clone())?;
            let is_offered = self.offered.contains_key(&(account, KeyHash::of(envelope.key())));
            assert!(parties.is_empty() || !is_offered, "sealed: slot {slot} is in the clear");
            return Some(envelope);
        };
        let payer = newest.rules().payers.name(account).expect("it is listed");
        let reader = parties.readers(parties.get(payer)?, sealed.topics())[0];
        let keyring = self.keyrings.entry(reader.view_key).or_insert_with(|| {
            let keyring = ViewKeyring::new(newest.cluster(), []);
            add_view_keys(&keyring, &*newest, &reader.name);
            keyring
        });
        let opened = keyring.open(parties, payer, account, &sealed);
        self.note(if parties.changed_in() == 0 { "sealed-key" } else { "rotated-view-key" });
        Some(opened.unwrap_or_else(|why| panic!("sealed: slot {slot}: {why}")).envelope)
    }

    pub fn on_offered(&mut self, account: Account, key: KeyHash, now: Timestamp) {
        self.offered.entry((account, key)).or_insert((now, self.retentions.len() - 1));
    }

    /// What readers have found under `key`.
    pub fn outcome(&self, account: Account, key: KeyHash) -> Option<Outcome> {
        self.read.get(&(account, key)).copied()
    }

    /// What the charters so far say of the retention of `account`.
    pub fn stated(&self, account: Account) -> Stated {
        Stated(self.retentions.iter().map(|(slot, it)| (*slot, it.of(account))).collect())
    }

    /// Whether an application may send `key`. It has the least retention of any charter since it
    /// was first offered (rule T6).
    pub fn may_send(&self, account: Account, key: KeyHash, now: Timestamp) -> bool {
        self.offered.get(&(account, key)).is_none_or(|(since, charter)| {
            self.retentions[*charter..].iter().all(|(_, it)| now < since.plus(it.of(account)))
        })
    }

    /// A gateway of `account` has no batch from before `first_slot`, and takes keys all the same.
    pub fn check_forgotten(&self, account: Account, first_slot: Slot, now: Timestamp) {
        for ((owner, key), (position, _)) in &self.read {
            let is_lacking = *owner == account && position.slot < first_slot;
            let is_promised =
                self.offered.contains_key(&(account, *key)) && self.may_send(account, *key, now);
            assert!(!is_lacking || !is_promised, "remembered: the key at {position} is forgotten");
        }
    }

    /// A gateway of `account` will answer the keys of `link` from now on.
    pub fn on_link(&mut self, account: Account, link: &Link) {
        self.answered.extend(link.keys.iter().map(|it| {
            let position = Position { slot: link.proof.slot, index: it.index };
            (account, it.key, position, it.verdict.content().map(|content| content.0))
        }));
    }

    /// Checks the kinds of the `leaves` that readers were given, and what gateways have said about those slots.
    pub fn check(&self, leaves: &BTreeMap<Slot, Leaf>) {
        for (slot, kind) in (0..).map(Slot).zip(&self.kinds) {
            assert!(
                leaves.get(&slot).is_none_or(|it| it.kind == *kind),
                "kinds: slot {slot} is {kind:?}"
            );
        }
        for (account, key, position, content) in &self.answered {
            let found = self.read.get(&(*account, *key));
            assert!(
                !leaves.contains_key(&position.slot)
                    || found == Some(&(*position, content.map(ContentHash))),
                "true answers: a gateway has a key at {position}, and readers have {found:?}"
            );
        }
    }
}
