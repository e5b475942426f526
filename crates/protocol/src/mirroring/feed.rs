//! All that a validator does about the order for mirrors (rule U1).
//!
//! Any number of mirrors may lie. So their messages end here, and the orderer never sees one. All
//! mirrors share one budget for answers, and one barrier at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::merkle::Tree;
use tidelog_core::{Block, BlockNumber, Digest, Epoch, Mirrors, NodeId, Signer, Slot, codec};

use crate::rate_limiter::RateLimiter;
use crate::step::{Event, Input, Ordering, Step, Storage, Summary, Ticket};
use crate::wire::abridged::abridge;
use crate::wire::{FEED_BYTES_PER_S, FeedAnswer, FeedRequest, SharedBarrier};

/// A mirror may spend this much time's worth of its share on blocks at once. As much again is kept
/// for acks and refusals, so that one that has run out can turn to another validator at once.
const BURST: Duration = Duration::from_secs(1);
/// What a request is charged besides its answer, since it may cost a read and a signature.
const REQUEST_BYTES: usize = 512;
/// The least time between two barriers for mirrors.
const BARRIER_GAP: Duration = Duration::from_millis(100);
/// The ticket of those barriers. The client port counts its own up from zero.
const TICKET: Ticket = Ticket(u64::MAX);

/// A mirror that follows, or that has not yet earned what it has drawn.
struct Subscriber {
    until: Duration,
    budget: RateLimiter,
    /// Its newest challenge that no barrier has taken yet.
    challenge: Option<Digest>,
}

/// An orderer, with the answers to mirrors added. While none follows, it changes nothing.
pub struct Feed {
    orderer: Box<dyn Ordering>,
    /// The orderer's, unless that cannot change epochs.
    epoch: Option<Epoch>,
    /// Without a seat it has none, and serves only handover proofs.
    signer: Option<Arc<dyn Signer>>,
    storage: Box<dyn Storage>,
    newest: BlockNumber,
    /// At most [`Mirrors::MAX`].
    subscribers: BTreeMap<NodeId, Subscriber>,
    answers: Vec<(NodeId, FeedAnswer)>,
    /// The barrier that is under way: who shares it, in the order of the leaves of its tree.
    barrier: Option<(Vec<NodeId>, Tree)>,
    barrier_after: Duration,
    rng: ChaCha8Rng,
}

impl Feed {
    /// Wraps `orderer`, whose blocks are in `storage`. It signs with the key of that orderer's `epoch`, or with
    /// `signer` if there is none. `seed` must differ at every start.
    pub fn new(
        orderer: Box<dyn Ordering>,
        epoch: Option<Epoch>,
        signer: Arc<dyn Signer>,
        storage: Box<dyn Storage>,
        seed: u64,
    ) -> Self {
        // The orderer draws from the first stream of the same seed.
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let newest = orderer.summary().block;
        let (subscribers, answers, barrier, barrier_after) = Default::default();
        let signer = epoch.as_ref().map_or(Some(signer), |it| it.signer.clone());
        Self {
            orderer,
            epoch,
            signer,
            storage,
            newest,
            subscribers,
            answers,
            barrier,
            barrier_after,
            rng,
        }
    }

    fn subscribe(&mut self, now: Duration, mirror: NodeId) {
        self.subscribers.retain(|_, it| now < it.until.max(it.budget.ready_at() + BURST));
        let until = now + FeedRequest::LEASE;
        if let Some(subscriber) = self.subscribers.get_mut(&mirror) {
            subscriber.until = until;
        } else if self.subscribers.len() < Mirrors::MAX {
            let budget = RateLimiter::new(FEED_BYTES_PER_S as f64, BURST);
            self.subscribers.insert(mirror, Subscriber { until, budget, challenge: None });
        }
        let share = FEED_BYTES_PER_S as f64 / self.subscribers.len() as f64;
        self.subscribers.values_mut().for_each(|it| it.budget.set_rate(share));
    }

    fn handle_request(&mut self, now: Duration, from: NodeId, request: FeedRequest) {
        if request == FeedRequest::Follow {
            self.subscribe(now, from);
        }
        let may_ask = |it: &&mut Subscriber| now < it.until && it.budget.ready_at() <= now + BURST;
        let Some(subscriber) = self.subscribers.get_mut(&from).filter(may_ask) else { return };
        let block = |number| self.signer.as_ref().and_then(|_| self.storage.block(number).ok()?);
        let ack_on = |number| Some(ack(self.signer.as_deref()?, &block(number)?.block));
        let handovers = self.epoch.as_ref().map_or(&[][..], |it| &it.handovers);
        let has_budget = subscriber.budget.ready_at() <= now;
        let block_since = |number, since| match has_budget.then(|| block(number)).flatten() {
            Some(full) => FeedAnswer::Block(abridge(&full, since).into()),
            None => FeedAnswer::NoBlock(number),
        };
        let answer = match request {
            FeedRequest::Barrier(challenge) => {
                subscriber.challenge = Some(challenge);
                None
            }
            FeedRequest::Follow => {
                let epoch = self.epoch.as_ref().map(Epoch::number).filter(|it| *it > 0);
                self.answers.extend(epoch.map(|it| (from, FeedAnswer::Entered(it))));
                ack_on(self.newest)
            }
            FeedRequest::WantProof(epoch) => {
                let proof = usize::try_from(epoch).ok().and_then(|it| handovers.get(it));
                proof.filter(|_| has_budget).cloned().map(FeedAnswer::Proof)
            }
            FeedRequest::Ack(number) => ack_on(number),
            FeedRequest::Block(number) => Some(block_since(number, Slot(0))),
            FeedRequest::Abridged(number, since) => Some(block_since(number, since)),
        };
        let bytes = REQUEST_BYTES + answer.as_ref().map_or(0, |it| codec::encode(it).len());
        subscriber.budget.spend(now, bytes);
        self.answers.extend(answer.map(|answer| (from, answer)));
    }

    /// When the next barrier is to be issued, if one is wanted.
    fn barrier_due(&self) -> Option<Duration> {
        let is_wanted = self.subscribers.values().any(|it| it.challenge.is_some());
        (is_wanted && self.barrier.is_none()).then_some(self.barrier_after)
    }

    fn issue_barrier(&mut self, now: Duration) {
        let subscribers = self.subscribers.iter_mut();
        let (sharers, mut leaves): (Vec<_>, Vec<_>) =
            subscribers.filter_map(|(id, it)| Some((*id, it.challenge.take()?))).unzip();
        // At least one leaf is the validator's own, so that no mirror can choose a header's nonce.
        leaves.resize((leaves.len() + 1).next_power_of_two(), Digest(self.rng.random()));
        let tree = Tree::new(leaves);
        self.orderer.handle(now, Input::Barrier { ticket: TICKET, nonce: tree.root() });
        (self.barrier, self.barrier_after) = (Some((sharers, tree)), now + BARRIER_GAP);
    }

    fn barrier_passed(&mut self, slot: Slot) {
        let Some((sharers, tree)) = self.barrier.take() else { return };
        for (index, mirror) in sharers.into_iter().enumerate() {
            let barrier = SharedBarrier { slot, index: index as u32, path: tree.path(index) };
            self.answers.push((mirror, FeedAnswer::Barrier(barrier)));
        }
    }

    fn announce(&mut self, now: Duration, block: &Block) {
        self.newest = self.newest.max(block.number);
        let (Some(signer), mut signed) = (self.signer.as_deref(), None) else { return };
        for (mirror, _) in self.subscribers.iter().filter(|(_, it)| now < it.until) {
            let signed = signed.get_or_insert_with(|| ack(signer, block));
            self.answers.push((*mirror, signed.clone()));
        }
    }

    fn enter(&mut self, epoch: &Epoch) {
        // Acks of the epoch before would look false in this one.
        self.answers.retain(|(_, it)| !matches!(it, FeedAnswer::Ack(..)));
        // A mirror that has been dropped must not keep the place of its successor.
        let listed = &epoch.charter.terms().mirrors;
        self.subscribers.retain(|id, _| listed.iter().any(|it| it.node.id == *id));
        let news = FeedAnswer::Entered(epoch.number());
        self.answers.extend(self.subscribers.keys().map(|mirror| (*mirror, news.clone())));
        (self.signer, self.epoch) = (epoch.signer.clone(), Some(epoch.clone()));
    }

    /// Acts on one of the orderer's events, and says whether to pass it on.
    fn observe(&mut self, now: Duration, event: &Event) -> bool {
        match *event {
            Event::BarrierPassed { ticket: TICKET, slot } => self.barrier_passed(slot),
            Event::Refused { ticket: TICKET, .. } => self.barrier = None,
            Event::Block(ref full) => {
                self.announce(now, &full.block);
                return true;
            }
            _ => return true,
        }
        false
    }
}

fn ack(signer: &dyn Signer, block: &Block) -> FeedAnswer {
    FeedAnswer::Ack(block.number, block.hash(), signer.sign(&block.statement()))
}

impl Ordering for Feed {
    fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::FromMirror { from, request } => self.handle_request(now, from, request),
            input => self.orderer.handle(now, input),
        }
    }

    fn poll(&mut self, now: Duration) -> Step {
        if self.barrier_due().is_some_and(|due| now >= due) {
            self.issue_barrier(now);
        }
        let mut step = self.orderer.poll(now);
        step.entered.iter().for_each(|epoch| self.enter(epoch));
        step.events.retain(|event| self.observe(now, event));
        step.to_mirrors.append(&mut self.answers);
        step
    }

    fn deadline(&self) -> Duration {
        self.orderer.deadline().min(self.barrier_due().unwrap_or(Duration::MAX))
    }

    fn summary(&self) -> Summary {
        self.orderer.summary()
    }
}
