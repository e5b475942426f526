//! Checks all that honest validators sign and pass on against what has really happened.
//!
//! A fork takes several accidents at once. But the validator that was fooled, or that skipped a
//! check, shows it at once, in what it does next. A run fails if an honest validator
//!
//! | does this | though |
//! | --- | --- |
//! | sends or keeps a proof | it is not [true](proofs) for the role, view and instance that it is used in |
//! | speaks in instance i | it lacks block i − W, or fewer than q have had block i − 2W (A11, K4) |
//! | speaks in a later view | fewer than q have signed a view change in the one before (A8) |
//! | sends a lock vote | the winner of an earlier view has a commit certificate for another cut, or another proposer has had votes in this leader view |
//! | sends a lock vote | the cut has a batch that it did not vote for, and that has no quorum of votes (L5) |
//! | sends a lock vote | no lock dictates the cut, and its timestamp is missing, out of place, ahead or too old by the [true time](time) (T2) |
//! | sends a lane vote | the batch's timestamp is ahead, or it has not waited for a tick's beat (T1, T5) |
//! | sends a commit vote | the ballot has no quorum of lock votes (A3) |
//! | releases its coin share | fewer than q proposers have a commit certificate (A5) |
//! | orders a batch | it has no quorum of votes, without those whose disk has been replaced and restored since (L5, K6) |
//! | takes a horizon | the instance that it counts from is not decided (K4) |
//!
//! Every quorum here may count on the liars, whether or not they signed.

mod epochs;
mod proofs;
mod signed;
mod time;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use tidelog_core::{
    Aggregate, Ballot, BlockNumber, Coin, Digest, FullBlock, Header, Height, Parked, Rules, Signer,
    Slot, Statement, Thresholds, Timestamp, Tip, ValidatorId, ValidatorSet, View,
};
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, LedgerMessage, Message, RecoveryMessage, ViewMessage,
};
use tidelog_protocol::{Event, retrieval};

pub(crate) use self::epochs::Epochs;
pub(crate) use self::signed::Signed;
use crate::clocks::WallClocks;
use crate::keys::Keys;
use crate::witness::Watched;

/// No instance this far beyond the newest block is open, with any window.
const FAR_AHEAD: u64 = 32;

pub(crate) struct Truth {
    pub signed: Arc<Signed>,
    pub epochs: Epochs,
    coins: HashMap<(BlockNumber, View), Coin>,
    true_aggregates: HashSet<(Statement, Aggregate)>,
    /// The highest block that each validator has ever had on its disk.
    reached: Vec<BlockNumber>,
    /// The same, of the blocks that its witness has covered.
    covered: Vec<BlockNumber>,
    instances: BTreeMap<BlockNumber, Instance>,
    /// The headers of the chunks that honest validators have stored, by digest.
    headers: HashMap<Digest, Header>,
    /// The ticks that each honest validator has voted for.
    voted_ticks: HashSet<(ValidatorId, Digest)>,
    /// The slot of each ordered batch, by its digest.
    slots: HashMap<Digest, Slot>,
    log: BTreeMap<Slot, Header>,
    /// The newest block of any honest validator, and each lane's tip in it.
    newest: (BlockNumber, Vec<Tip>),
    /// What that block lists as parked.
    parked: Vec<Parked>,
}

#[derive(Default)]
struct Instance {
    /// The tips of each cut that a proposer has shown in full.
    cuts: HashMap<Digest, Vec<Tip>>,
    /// The one proposer that has had honest votes in each leader view.
    leaders: BTreeMap<View, ValidatorId>,
    /// The proposers that have sent a true commit certificate in each view.
    committed: BTreeMap<View, ValidatorSet>,
    /// The earliest ballot of a winner among those.
    decided: Option<Ballot>,
    /// The timestamps with which proposers have shown each cut.
    timestamps: HashMap<Digest, BTreeSet<Timestamp>>,
    /// The views and proposers with which each cut has had honest lock votes.
    voted: HashMap<Digest, BTreeSet<(View, ValidatorId)>>,
}

impl Truth {
    pub fn new(keys: &Keys, shape: &crate::Shape) -> Self {
        let (thresholds, signed) = (shape.most_seats(), Arc::<Signed>::default());
        shape.liars.iter().for_each(|liar| signed.give_away(*liar));
        Self {
            signed,
            epochs: Epochs::new(keys),
            coins: HashMap::new(),
            true_aggregates: HashSet::new(),
            reached: vec![BlockNumber(0); thresholds.n],
            covered: vec![BlockNumber(0); thresholds.n],
            instances: BTreeMap::new(),
            headers: HashMap::new(),
            voted_ticks: HashSet::new(),
            slots: HashMap::new(),
            log: BTreeMap::new(),
            parked: Vec::new(),
            newest: (BlockNumber(0), thresholds.validators().map(Tip::none).collect()),
        }
    }

    /// Where the batch with this header is in the log, if it is.
    pub fn slot_of(&self, header: &Header) -> Option<Slot> {
        self.slots.get(&header.digest()).copied()
    }

    /// The header that is ordered at `slot`, if one is known to be.
    pub fn header_at(&self, slot: Slot) -> Option<&Header> {
        self.log.get(&slot)
    }

    /// The newest block that an honest validator has announced, or has had on its disk at a start.
    pub fn newest_block(&self) -> BlockNumber {
        self.newest.0
    }

    pub fn parked(&self) -> &[Parked] {
        &self.parked
    }

    /// Whether the batch at `tip` has been taken from its lane, and waits for its slot.
    pub fn is_parked(&self, tip: &Tip) -> bool {
        self.parked.iter().any(|it| it.tip == *tip)
    }

    /// Whether a later block can still order the batch at `tip`.
    pub fn is_unordered(&self, tip: &Tip) -> bool {
        let is_later =
            || tip.generation.epoch() > self.epochs.of_block(self.newest.0).verifier.epoch();
        self.newest.1.get(tip.lane.index()).map_or_else(is_later, |it| tip.id() > it.id())
    }

    pub fn on_chunk(&mut self, header: &Header) {
        self.headers.insert(header.digest(), *header);
    }

    /// Notes a message of anybody's as it leaves.
    pub fn overhear(&mut self, message: &Message) {
        match message {
            Message::Agreement(AgreementMessage { instance, body, .. }) => match body {
                // A flood of proposals for the far future must not fill the memory here.
                ViewMessage::Propose(it) if *instance <= self.newest.0.plus(FAR_AHEAD) => {
                    let known = self.instances.entry(*instance).or_default();
                    if let Some(compact) = &it.compact {
                        known.timestamps.entry(it.cut).or_default().insert(compact.timestamp);
                    }
                }
                ViewMessage::Cut(cut, _) => {
                    let known = self.instances.entry(*instance).or_default();
                    known.cuts.insert(cut.digest(), cut.tips.clone());
                    known.timestamps.entry(cut.digest()).or_default().insert(cut.timestamp);
                }
                ViewMessage::CommitCertificate(it) => {
                    if let Some(instance) = self.note_commit(it.ballot, &it.votes) {
                        instance
                            .committed
                            .entry(it.ballot.view)
                            .or_default()
                            .insert(it.ballot.proposer);
                    }
                }
                _ => {}
            },
            // A liar can make a decision from copies of the votes, and show it to nobody else.
            Message::Recovery(RecoveryMessage::Newest(_, newest)) => {
                if let Some(it) = &newest.decision {
                    self.note_commit(*it.ballot(), &it.certificate.votes);
                }
            }
            _ => {}
        }
    }

    /// Notes a commit certificate, and returns its instance if it is true.
    fn note_commit(&mut self, ballot: Ballot, votes: &Aggregate) -> Option<&mut Instance> {
        if !self.is_quorum(Statement::Commit(ballot), votes) {
            return None;
        }
        let has_won = self.has_won(&ballot);
        let instance = self.instances.entry(ballot.instance).or_default();
        if has_won && instance.decided.is_none_or(|earliest| ballot.view < earliest.view) {
            instance.decided = Some(ballot);
        }
        Some(instance)
    }

    /// Checks a message of an honest validator as it leaves.
    pub fn see(&mut self, sender: &Watched, epoch: u64, message: &Message, clocks: &WallClocks) {
        let who = sender.id();
        if let Message::Agreement(it) = message {
            self.epochs.check_instance(who, epoch, it.instance);
        }
        assert!(self.has_true_proofs(message), "validator {who} sends a false proof: {message:?}");
        match message {
            Message::Ledger(LedgerMessage::Newest(number, _) | LedgerMessage::Ack(number, _)) => {
                assert!(*number <= self.newest.0, "validator {who} acks undecided block {number}");
            }
            Message::Dispersal(DispersalMessage::Vote(_, _, vote, _)) => {
                if let Statement::Batch { tip, .. } = sender.statement(vote)
                    && let Some(flaw) =
                        self.untimely_lane_vote((who, sender.signed_at(vote)), &tip, clocks)
                {
                    let header = self.headers[&tip.digest];
                    panic!("validator {who} votes for a batch though {flaw}: {header:?}");
                }
            }
            // A story that speaks for more than f validators can fool the others in any way.
            Message::Agreement(it)
                if self.signed.given_away().len() <= self.thresholds(it.instance).f =>
            {
                if let Some(flaw) = self.flaw(sender, it, clocks) {
                    panic!("validator {who} says this though {flaw}: {it:?}");
                }
            }
            _ => {}
        }
    }

    /// Why an honest validator has no grounds for `message`, if it has none.
    fn flaw(
        &mut self,
        sender: &Watched,
        message: &AgreementMessage,
        clocks: &WallClocks,
    ) -> Option<&'static str> {
        let (&AgreementMessage { instance, view, ref body }, q) =
            (message, self.thresholds(message.instance).q);
        if !self.is_open(sender.id(), message) {
            return Some("it or a quorum lacks the block that opens the instance");
        }
        if view > View(0) && self.stopped_in(instance, view.minus(1)).len() < q {
            return Some("fewer than q have left the view before");
        }
        match body {
            ViewMessage::LockVote(_, vote)
            | ViewMessage::CommitVote(_, vote)
            | ViewMessage::VoteCopy(_, _, vote) => match sender.statement(vote) {
                Statement::Lock(ballot) => {
                    self.flaw_in_lock_vote(sender.id(), ballot).or_else(|| {
                        self.untimely_lock_vote(
                            (sender.id(), sender.signed_at(vote)),
                            ballot,
                            clocks,
                        )
                    })
                }
                Statement::Commit(ballot) if self.has_quorum(&Statement::Lock(ballot)) => None,
                _ => Some("the ballot has no lock certificate"),
            },
            ViewMessage::CoinShare(_) => {
                let done = self.instances.entry(instance).or_default().committed.get(&view);
                (done.map_or(0, ValidatorSet::len) < q)
                    .then_some("fewer than q have a commit certificate")
            }
            _ => None,
        }
    }

    fn flaw_in_lock_vote(&mut self, voter: ValidatorId, ballot: Ballot) -> Option<&'static str> {
        let Ballot { view, proposer, cut, .. } = ballot;
        let has_leader = self.rules(ballot.instance).has_leader(view);
        let instance = self.instances.entry(ballot.instance).or_default();
        if has_leader && *instance.leaders.entry(view).or_insert(proposer) != proposer {
            return Some("another proposer leads the view");
        }
        if instance.decided.is_some_and(|decided| decided.view < view && decided.cut != cut) {
            return Some("an earlier view has decided another cut");
        }
        let parent = |tip: &Tip| Some(self.headers.get(&tip.digest)?.parent_tip());
        let tips = self.instances[&ballot.instance].cuts.get(&cut).into_iter().flatten();
        let mut batches = tips.flat_map(|tip| {
            std::iter::successors(Some(*tip), parent)
                .take_while(|tip| tip.height > Height(1) && self.is_unordered(tip))
        });
        let can_vouch = |tip: Tip| {
            let voters = self.signed.answerable_for(&tip);
            voters.contains(voter) || voters.len() >= self.thresholds(ballot.instance).q
        };
        // A laggard may not know yet that a voter has been restored, but its vote comes too late.
        (ballot.instance > self.newest.0 && !batches.all(can_vouch))
            .then_some("it cannot vouch for a batch in the cut")
    }

    fn thresholds(&self, instance: BlockNumber) -> Thresholds {
        self.epochs.of_block(instance).verifier.thresholds()
    }

    /// How many of its seats must have had the block that is `age` before `instance`. Added seats need have none of an earlier epoch.
    fn quorum_behind(&self, instance: BlockNumber, age: u64) -> usize {
        let [now, then] =
            [instance, instance.minus(age)].map(|it| self.epochs.of_block(it).verifier.sizes());
        if now == then { now.newest().q } else { 0 }
    }

    fn rules(&self, instance: BlockNumber) -> &Rules {
        self.epochs.of_block(instance).verifier.rules()
    }

    fn has_quorum(&self, statement: &Statement) -> bool {
        self.signed.by(statement).len() >= self.epochs.of_statement(statement).thresholds().q
    }

    /// Only covered heads count (Lemma 3). What runs ahead of the witness may also be ahead of the
    /// speaker's own head (rule K7).
    fn is_open(&self, speaker: ValidatorId, message: &AgreementMessage) -> bool {
        let AgreementMessage { instance, view, ref body } = *message;
        let (window, liars) = (u64::from(self.rules(instance).window), self.signed.given_away());
        let has = |id: ValidatorId, age| self.covered[id.index()] >= instance.minus(age);
        let counts = |id: &ValidatorId| has(*id, 2 * window) || liars.contains(*id);
        let runs_ahead = match body {
            ViewMessage::Propose(_) => view == View(0) && self.rules(instance).has_leader(view),
            ViewMessage::WantCut(_)
            | ViewMessage::Cut(..)
            | ViewMessage::LockCertificate(_)
            | ViewMessage::CommitCertificate(_) => true,
            _ => false,
        };
        (runs_ahead || has(speaker, window))
            && self.thresholds(instance).validators().filter(counts).count()
                >= self.quorum_behind(instance, 2 * window)
    }

    /// An honest validator's witness has covered this block.
    pub fn on_covered_head(&mut self, who: ValidatorId, head: BlockNumber) {
        self.covered[who.index()] = self.covered[who.index()].max(head);
    }

    /// An honest validator has this block on its disk.
    pub fn on_head(&mut self, who: ValidatorId, head: BlockNumber) {
        self.reached[who.index()] = self.reached[who.index()].max(head);
    }

    /// The highest block that an honest validator has ever had on its disk.
    pub fn reached(&self, who: ValidatorId) -> BlockNumber {
        self.reached[who.index()]
    }

    fn stopped_in(&self, instance: BlockNumber, view: View) -> ValidatorSet {
        let locks = (0..=view.0).map(|lock| Some(View(lock))).chain([None]);
        let signers =
            locks.map(|lock| self.signed.by(&Statement::ViewChange { instance, view, lock }));
        signers.collect::<Vec<_>>().iter().flat_map(ValidatorSet::iter).collect()
    }

    /// Checks what an honest validator's orderer announces.
    pub fn on_event(&mut self, who: ValidatorId, event: &Event, clocks: &WallClocks) {
        match event {
            Event::Block(full) => {
                let is_true = self.epochs.is_first(full) || self.is_decided(full);
                assert!(is_true, "validator {who} takes a false decision: {full:?}");
                self.on_block(full, clocks);
                self.on_head(who, full.block.number);
            }
            Event::Saved(proof) => assert!(
                self.are_acks(&proof.block.statement(), &proof.acks),
                "saved stays: validator {who} gives false acks: {proof:?}"
            ),
            _ => {}
        }
    }

    /// Checks a block that an honest validator has on its disk.
    pub fn on_block(&mut self, full: &FullBlock, clocks: &WallClocks) {
        self.epochs.on_block(full);
        if full.block.number <= self.newest.0 {
            return;
        }
        self.check_recent(&full.block, clocks);
        self.newest = (full.block.number, full.tips.clone());
        let earlier = std::mem::replace(&mut self.parked, full.parking.list().to_vec());
        for header in full.kept_headers() {
            let (number, tip) = (full.block.number, header.tip());
            let is_held = *header == self.epochs.opening(header)
                || earlier.iter().any(|it| it.tip == tip)
                || self.signed.answerable_for(&tip).len() >= self.thresholds(number).q;
            assert!(is_held, "block {number} takes a batch that too few hold: {header:?}");
        }
        for (slot, header) in full.slots() {
            self.slots.insert(header.digest(), slot);
            self.log.insert(slot, *header);
        }
    }

    /// Checks a block that an honest validator has fetched for a gap, and is about to store.
    pub fn on_backfill(&mut self, who: ValidatorId, full: &FullBlock) {
        assert!(
            full.is_consistent() && (full.decision.is_empty() || self.is_decided(full)),
            "validator {who} fills a gap with a false block: {full:?}"
        );
    }

    /// Checks that a horizon is counted from an instance that has been decided (rule K4).
    pub fn on_horizon(&self, who: ValidatorId, epoch: u64, horizon: BlockNumber) {
        let from = horizon.minus(2 * u64::from(self.epochs.keys(epoch).verifier.rules().window));
        let is_decided = self.instances.get(&from).is_some_and(|it| it.decided.is_some());
        assert!(
            from <= self.newest.0 || is_decided,
            "validator {who} counts its horizon from undecided instance {from}"
        );
    }

    /// Checks what an honest validator's retriever announces.
    pub fn on_retrieval(&self, who: ValidatorId, event: &retrieval::Event) {
        let is_true = match event {
            retrieval::Event::Certified(it) => self.are_acks(&it.checkpoint.statement(), &it.acks),
            retrieval::Event::Proved(it) => self.are_acks(&it.checkpoint.statement(), &it.acks),
            _ => true,
        };
        assert!(is_true, "validator {who} has too few true checkpoint acks for {event:?}");
    }
}
