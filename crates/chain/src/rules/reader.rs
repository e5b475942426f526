//! Reading the chain (rule X9): from any marked proof, back to the tip and then forwards.
//!
//! A batch is passed on only with its own marked proof, and only if that names the tip's hash. So no list
//! can hide or invent one. Lists only say which slots to ask for, and how old those are.
//!
//! A long gap is walked backwards a page at a time, of which only one proof is kept. Each page is listed
//! again when its turn comes, so memory hardly grows with the gap.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tidelog_core::{
    Account, Batch, ChainPage, ChainQuery, CountedBatch, Digest, OrderProof, Slot, Verifier,
};

use super::ages::{Age, Elapsed};
use super::retention::Horizon;
use crate::calls::{Answer, Question};
use crate::data::Tip;

/// A batch that is proven to count.
#[derive(Clone, Debug)]
pub struct Proven {
    pub proof: OrderProof,
    pub counted: CountedBatch,
    /// Its transactions, if it has none or they have been fetched.
    pub batch: Option<Batch>,
    walk: Walk,
}

impl Proven {
    pub fn age(&self) -> Age {
        Age::of(&self.proof.block, self.walk.elapsed.get())
    }
}

/// What the walk from the newest batch has found on its way back to some other.
#[derive(Clone, Debug, Default)]
struct Walk {
    elapsed: Elapsed,
    /// How many batches it has met that are old enough to begin at, as far as running time goes.
    outrun: usize,
}

/// A batch that a list has shown to count. Its slot is a hint.
#[derive(Clone, Debug)]
struct Listed {
    counted: CountedBatch,
    walk: Walk,
}

#[derive(Clone)]
pub struct Reader {
    pub cluster: Arc<dyn Verifier>,
    account: Account,
    pub horizon: Horizon,
    /// What is proven beyond the tip.
    proven: BTreeMap<Slot, Proven>,
    /// Oldest first: the batches that follow the tip, or else one that is nearer to it than any proven one.
    listed: VecDeque<Listed>,
}

impl Reader {
    pub fn new(cluster: Arc<dyn Verifier>, account: Account, horizon: Horizon) -> Self {
        let (proven, listed) = Default::default();
        Self { cluster, account, horizon, proven, listed }
    }

    /// Makes it look for a beginning, as for an empty folder.
    pub fn discard_history(&mut self) {
        (self.proven, self.listed) = Default::default();
        self.horizon.discard();
    }

    /// Whether it knows of no batch beyond the tip.
    pub fn is_idle(&self) -> bool {
        self.proven.is_empty()
    }

    /// The newest batch that is proven beyond the tip.
    pub fn newest(&self) -> Option<&CountedBatch> {
        self.proven.values().next_back().map(|it| &it.counted)
    }

    /// The oldest one.
    pub fn oldest(&self) -> Option<&CountedBatch> {
        self.proven.values().next().map(|it| &it.counted)
    }

    /// Whether the batch that has this chain hash before it is proven, and waits for an earlier one.
    pub fn has_successor_of(&self, hash: &Digest) -> bool {
        self.proven.values().any(|it| it.counted.before == *hash)
    }

    /// The question whose answer shows whether the chain has grown.
    pub fn poll(&self, tip: Option<&Tip>) -> ChainQuery {
        self.query(tip, None, 1)
    }

    /// Takes an order proof, and says whether it marks a batch of the account. No other proves anything (rule X5).
    pub fn prove(&mut self, tip: Option<&Tip>, proof: OrderProof, batch: Option<Batch>) -> bool {
        self.horizon.note_beat(proof.block.beat());
        let is_ours = |it: &CountedBatch| it.header.part.account == self.account;
        let Some(counted) = CountedBatch::of(&proof).filter(is_ours) else { return false };
        if tip.is_none_or(|tip| counted.slot >= tip.next_slot) {
            let listed = self.listed.iter().find(|it| it.counted.before == counted.before);
            let walk = listed.map(|it| it.walk.clone()).unwrap_or_default();
            let batch = batch.or_else(|| (counted.header.length == 0).then(Batch::default));
            let new = Proven { proof, counted, batch: None, walk };
            let proven = self.proven.entry(counted.slot).or_insert(new);
            proven.batch = proven.batch.take().or(batch);
        }
        true
    }

    /// Keeps only the newest proof. An empty folder would otherwise count back from the oldest.
    pub fn keep_newest(&mut self) {
        self.proven = self.proven.pop_last().into_iter().collect();
    }

    /// Drops the last proof but one, unless it is the oldest. A full folder would otherwise gain one with each poll.
    pub fn drop_former_newest(&mut self) {
        let former = self.proven.keys().skip(1).nth_back(1).copied();
        former.inspect(|slot| drop(self.proven.remove(slot)));
    }

    /// Where an empty folder begins, once that is known: at a batch whose keys may all be forgotten, or at
    /// the first. To begin too early is safe, so nothing here needs the newest proof that there is.
    pub fn beginning(&self) -> Option<Tip> {
        let Some(oldest @ Proven { counted, .. }) = self.proven.values().next() else {
            return Some(Tip::FIRST);
        };
        if counted.before == Digest::ZERO {
            return Some(Tip::FIRST);
        }
        let tip = Tip { hash: counted.before, next_slot: counted.slot, ..Tip::FIRST };
        self.horizon.may_begin_at(counted.slot, oldest.age()).then_some(tip)
    }

    /// The batch after `tip`, if it is proven and its transactions are known. Another copy's
    /// keys need room, and their view key.
    pub fn next(
        &mut self,
        tip: &Tip,
        takes_keys: bool,
        is_own: impl Fn(&CountedBatch) -> bool,
    ) -> Option<Proven> {
        let first = self.proven.first_entry()?;
        let Proven { counted, batch, .. } = first.get();
        let fits = takes_keys || counted.header.length == 0;
        if counted.before != tip.hash || !((fits && batch.is_some()) || is_own(counted)) {
            return None;
        }
        self.listed.pop_front_if(|it| it.counted.before == tip.hash);
        Some(first.remove())
    }

    /// What it needs to go on, for at most `most` batches.
    pub fn questions(
        &self,
        tip: Option<&Tip>,
        is_own: impl Fn(&CountedBatch) -> bool,
        most: usize,
    ) -> Vec<Question> {
        let Some(lowest) = self.proven.values().next() else { return Vec::new() };
        let follows = |it: &CountedBatch| tip.is_some_and(|tip| it.before == tip.hash);
        let lacking = |counted: &CountedBatch| {
            let needs_batch = counted.header.length > 0 && !is_own(counted);
            match self.proven.get(&counted.slot).filter(|it| it.counted.before == counted.before) {
                Some(proven) if proven.batch.is_some() || !needs_batch => None,
                _ if needs_batch => Some(Question::Batch(counted.slot)),
                _ => Some(Question::Order(counted.slot)),
            }
        };
        // An empty folder can come to begin after the batch to which it was walking back.
        let is_passed =
            |it: &CountedBatch| !follows(it) && tip.is_some_and(|tip| it.slot < tip.next_slot);
        match self.listed.front().map(|it| &it.counted).filter(|it| !is_passed(it)) {
            Some(first) if follows(first) => {
                self.listed.iter().take(most).filter_map(|it| lacking(&it.counted)).collect()
            }
            _ if follows(&lowest.counted) => Vec::from_iter(lacking(&lowest.counted)),
            // A late answer can have proven an even earlier batch, from which the walk then goes on.
            Some(far) if far.slot < lowest.counted.slot && far.before != lowest.counted.before => {
                vec![Question::Order(far.slot)]
            }
            _ => {
                let below = Some(lowest.counted.slot);
                vec![Question::List(self.query(tip, below, ChainPage::MAX_BATCHES))]
            }
        }
    }

    fn query(&self, tip: Option<&Tip>, below: Option<Slot>, limit: u32) -> ChainQuery {
        let known = tip.map_or(Digest::ZERO, |tip| tip.hash);
        ChainQuery { account: self.account, below, known, limit }
    }

    /// Takes the answer to one of its [questions](Self::questions). False if that is of no use.
    pub fn take(&mut self, tip: Option<&Tip>, question: Question, answer: Answer) -> bool {
        let (slot, proof, batch) = match (question, answer) {
            (Question::List(query), Answer::List(Some(page))) => {
                return self.take_page(tip, &query, &page);
            }
            (Question::Order(slot), Answer::Order(proof)) => (slot, proof, None),
            // An invalid batch has no keys, for readers and for gateways alike.
            (Question::Batch(slot), Answer::Batch(proof, batch)) => {
                (slot, proof, Some(batch.unwrap_or_default()))
            }
            _ => return false,
        };
        let hint = self.listed.iter().find(|it| it.counted.slot == slot);
        let is_meant = hint.is_none_or(|it| proof.before == Some(it.counted.before));
        proof.slot == slot && is_meant && self.prove(tip, *proof, batch)
    }

    /// Forgets the slots that a list has named, since they may be lies.
    pub fn forget_list(&mut self) {
        self.listed.clear();
    }

    fn take_page(&mut self, tip: Option<&Tip>, query: &ChainQuery, page: &ChainPage) -> bool {
        let Some(anchor) = query.below.and_then(|slot| self.proven.get(&slot)) else { return true };
        let joins = |newest: CountedBatch| newest.after(&*self.cluster) == anchor.counted.before;
        if page.verify_links(&*self.cluster, query).is_err()
            || !page.batches().next().is_some_and(joins)
        {
            return false;
        }
        let (mut later, mut walk) = (anchor.counted, anchor.walk.clone());
        let mut listed = VecDeque::from([Listed { counted: later, walk: walk.clone() }]);
        for counted in page.batches() {
            walk.elapsed.step_back(&later.header, &counted.header);
            walk.outrun += usize::from(self.horizon.has_outrun(counted.slot, walk.elapsed.get()));
            listed.push_front(Listed { counted, walk: walk.clone() });
            if tip.is_some_and(|tip| counted.before == tip.hash) {
                self.listed = listed;
                return true;
            }
            // Only a batch's own proof has its beat. Each try goes twice as far back as the last.
            if tip.is_none() && walk.outrun > anchor.walk.outrun && walk.outrun.is_power_of_two() {
                break;
            }
            later = counted;
        }
        listed.truncate(1);
        self.listed = listed;
        true
    }
}
