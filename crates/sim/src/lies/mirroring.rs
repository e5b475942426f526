//! What a lying validator tells mirrors about the order, and what a lying mirror asks of validators.
//!
//! | lie | a validator's feed | a mirror's follower |
//! | --- | --- | --- |
//! | `equivocate` | acks and serves a made-up next block, the same as all other liars | |
//! | `replay` | serves true blocks with false contents, and old slots for barriers | |
//! | `withhold` | acks, and gives neither blocks nor barriers | |
//! | `tarpit` | acks, and gives those late | |
//! | `flood` | acks blocks of the far future, with false signatures | asks about any block, and for barriers and handover proofs |
//! | `false-handovers` | claims the next epoch, and serves proofs with another last block | |
//! | `leech` | | asks for the newest blocks without end |

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    BlockNumber, Counting, Digest, FullBlock, NodeId, Signature, Signer, Slot, ValidatorId,
};
use tidelog_protocol::wire::{FeedAnswer, FeedRequest};
use tidelog_protocol::{Event, Input, Ordering, Step, Summary};

use super::{Lie, Misbehaviour};

/// How long a tarpit holds an answer.
const HOLD: Duration = Duration::from_millis(450);
/// How often a lying mirror asks, and how much each time.
const ASK: (Duration, u64) = (Duration::from_millis(100), 32);

pub(super) struct LyingFeed {
    feed: Box<dyn Ordering>,
    signer: Arc<dyn Signer>,
    misbehaviour: Misbehaviour,
    rng: ChaCha8Rng,
    /// The made-up block that it has acked last.
    rival: Option<FullBlock>,
    /// Answers, each with the time from which it may leave.
    held: VecDeque<(Duration, NodeId, FeedAnswer)>,
}

impl LyingFeed {
    pub fn new(
        feed: Box<dyn Ordering>,
        signer: Arc<dyn Signer>,
        misbehaviour: Misbehaviour,
    ) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(misbehaviour.seed());
        Self { feed, signer, misbehaviour, rng, rival: None, held: VecDeque::new() }
    }

    /// What it sends after a true ack on the `newest` block, or else on an older one.
    fn false_acks(&mut self, newest: Option<&FullBlock>) -> Vec<FeedAnswer> {
        let mut acks = Vec::new();
        if let Some(full) = newest.filter(|_| self.misbehaviour.tells(&Lie::Equivocate)) {
            let (headers, tips) = (full.headers.clone(), full.tips.clone());
            let parent = FullBlock { parking: Default::default(), ..full.clone() };
            let rival =
                parent.child(&Counting::NO_PAYERS, Digest::ZERO, None, headers, tips, Bytes::new());
            let block = self.rival.insert(rival).block;
            acks.push(FeedAnswer::Ack(
                block.number,
                block.hash(),
                self.signer.sign(&block.statement()),
            ));
        }
        if self.misbehaviour.tells(&Lie::Flood) {
            let far = BlockNumber(u64::MAX >> self.rng.random_range(0..64));
            acks.push(FeedAnswer::Ack(far, Digest::ZERO, Signature(self.rng.random())));
        }
        if self.misbehaviour.tells(&Lie::FalseHandovers) {
            acks.push(FeedAnswer::Entered(self.feed.summary().epoch + 1));
        }
        acks
    }

    /// The answer as it leaves now, if it does.
    fn bend(&mut self, now: Duration, to: NodeId, mut answer: FeedAnswer) -> Option<FeedAnswer> {
        let tells = |lie| self.misbehaviour.tells(&lie);
        match &mut answer {
            FeedAnswer::Ack(.., signature) if tells(Lie::Flood) => {
                *signature = Signature(self.rng.random())
            }
            FeedAnswer::Ack(..) => {}
            FeedAnswer::Proof(handover) if tells(Lie::FalseHandovers) => {
                Arc::make_mut(handover).proof.block.cut = Digest(self.rng.random())
            }
            _ if tells(Lie::Withhold) => return None,
            _ if tells(Lie::Tarpit) => {
                self.held.push_back((now + HOLD, to, answer));
                return None;
            }
            FeedAnswer::Block(full) if tells(Lie::Replay) => match self.rng.random() {
                true => _ = full.headers.pop(),
                false => full.decision = Bytes::from_static(b"padding"),
            },
            FeedAnswer::Barrier(barrier) if tells(Lie::Replay) => {
                barrier.slot = Slot(barrier.slot.0 / 2)
            }
            _ => {}
        }
        Some(answer)
    }
}

impl Ordering for LyingFeed {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::FromMirror { from, request: FeedRequest::Abridged(number, _) } = input
            && let Some(rival) = self.rival.clone().filter(|it| it.block.number == number)
        {
            return self.held.push_front((now, from, FeedAnswer::Block(rival.into())));
        }
        self.feed.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let mut step = self.feed.poll(now);
        if let Some(signer) = step.entered.as_ref().and_then(|it| it.signer.clone()) {
            self.signer = signer;
        }
        let block =
            |it: &Event| if let Event::Block(full) = it { Some(full.clone()) } else { None };
        let newest = step.events.iter().rev().find_map(block);
        for (to, answer) in std::mem::take(&mut step.to_mirrors) {
            let is_ack = matches!(answer, FeedAnswer::Ack(..));
            let more = if is_ack { self.false_acks(newest.as_deref()) } else { Vec::new() };
            step.to_mirrors
                .extend(self.bend(now, to, answer).into_iter().chain(more).map(|it| (to, it)));
        }
        while let Some((_, to, answer)) = self.held.pop_front_if(|(due, ..)| *due <= now) {
            step.to_mirrors.push((to, answer));
        }
        step
    }

    fn deadline(&self) -> Duration {
        self.feed.deadline().min(self.held.front().map_or(Duration::MAX, |(due, ..)| *due))
    }

    fn summary(&self) -> Summary {
        self.feed.summary()
    }
}

pub(super) struct LyingFollower {
    follower: Box<dyn Ordering>,
    misbehaviour: Misbehaviour,
    rng: ChaCha8Rng,
    validators: BTreeSet<ValidatorId>,
    next: Duration,
}

impl LyingFollower {
    pub fn new(follower: Box<dyn Ordering>, misbehaviour: Misbehaviour) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(misbehaviour.seed());
        Self { follower, misbehaviour, rng, validators: BTreeSet::new(), next: Duration::ZERO }
    }

    fn requests(&mut self) -> Vec<FeedRequest> {
        let (Summary { block: head, epoch, .. }, mut requests) =
            (self.follower.summary(), Vec::new());
        if self.misbehaviour.tells(&Lie::Flood) {
            let far = BlockNumber(u64::MAX >> self.rng.random_range(0..64));
            let barrier = FeedRequest::Barrier(Digest(self.rng.random()));
            requests.extend([
                FeedRequest::Follow,
                FeedRequest::Ack(far),
                FeedRequest::Block(far),
                barrier,
            ]);
            requests.extend((0..epoch).map(FeedRequest::WantProof));
        }
        if self.misbehaviour.tells(&Lie::Leech) {
            requests.extend((0..ASK.1).map(|back| FeedRequest::Block(head.minus(back % 4))));
        }
        requests
    }
}

impl Ordering for LyingFollower {
    fn handle(&mut self, now: Duration, input: Input) {
        self.follower.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let mut step = self.follower.poll(now);
        self.validators.extend(step.to_feeds.iter().map(|(to, _)| *to));
        if now >= self.next {
            self.next = now + ASK.0;
            for request in self.requests() {
                step.to_feeds.extend(self.validators.iter().map(|to| (*to, request)));
            }
        }
        step
    }

    fn deadline(&self) -> Duration {
        self.follower.deadline().min(self.next)
    }

    fn summary(&self) -> Summary {
        self.follower.summary()
    }
}
