//! Lies about the order, told to mirrors and by them.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{BlockNumber, Digest, FullBlock, Slot, ValidatorSet};
use tidelog_protocol::wire::{LedgerMessage, Message, MirrorMessage, SharedBarrier};
use tidelog_protocol::{Event, Input, Ordering, Outgoing, Setup, Step, Summary};

use super::forger::made_up_block;
use super::liar::{Context, Strategy};
use super::{Lie, Misbehaviour};

const TICK: Duration = Duration::from_millis(20);

/// The block that all liars pretend comes after `real`.
fn made_up_child(real: &FullBlock) -> FullBlock {
    real.child(Digest::ZERO, Vec::new(), real.tips.clone(), Default::default())
}

/// A validator's `replay`, towards mirrors: acks on blocks that were never decided, false signatures,
/// made-up blocks, and old slots as barriers.
pub(super) struct FalseFeed;

impl Strategy for FalseFeed {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        if let Input::Message { from, message: Message::Mirror(MirrorMessage::WantBarrier(_)) } =
            input
        {
            let stale = SharedBarrier { slot: Slot(0), index: 0, path: Vec::new() };
            cx.send([from], MirrorMessage::Barrier(Box::new(stale)));
            cx.count_lie();
            return None;
        }
        Some(input)
    }

    fn say(&mut self, cx: &mut Context, mut outgoing: Outgoing) -> Option<Outgoing> {
        match &mut outgoing.message {
            Message::Mirror(MirrorMessage::Ack(number, hash, signature)) => {
                let false_hash = Digest::of(&hash.0);
                let signed =
                    cx.setup.signer.sign(&tidelog_core::Statement::Order { block: false_hash });
                match cx.rng.random_range(0..4) {
                    0 => (*hash, *signature) = (false_hash, signed),
                    1 => *signature = signed,
                    2 => *number = number.next(),
                    // A true ack makes the mirror ask this liar for the block.
                    _ => return Some(outgoing),
                }
            }
            Message::Mirror(MirrorMessage::Block(full)) => match cx.rng.random() {
                true => **full = made_up_block(full),
                false => full.tips.reverse(),
            },
            _ => return Some(outgoing),
        }
        cx.count_lie();
        Some(outgoing)
    }
}

/// The real follower of a mirror. With `leech` it asks validators for all that it may. With `flood` it
/// poses as a validator, and acks a made-up block to everybody.
pub(super) struct LyingFollower {
    follower: Box<dyn Ordering>,
    setup: Setup,
    misbehaviour: Misbehaviour,
    rng: ChaCha8Rng,
    peers: ValidatorSet,
    head: FullBlock,
    next_tick: Duration,
}

impl LyingFollower {
    pub fn new(follower: Box<dyn Ordering>, setup: &Setup, misbehaviour: Misbehaviour) -> Self {
        Self {
            follower,
            rng: ChaCha8Rng::seed_from_u64(misbehaviour.seed() ^ setup.seed),
            peers: ValidatorSet::default(),
            head: FullBlock::genesis(setup.verifier.thresholds()),
            next_tick: Duration::ZERO,
            setup: setup.clone(),
            misbehaviour,
        }
    }

    fn lies(&mut self) -> Vec<Message> {
        let mut lies = Vec::<Message>::new();
        if self.misbehaviour.tells(&Lie::Leech) {
            let old = BlockNumber(self.rng.random_range(0..=self.head.block.number.0));
            // It offers the nonce of an ordered header, which a validator must not use as it is.
            let nonce = self.head.headers.first().map_or(Digest::ZERO, |header| header.nonce);
            lies.push(MirrorMessage::WantBlock(old).into());
            lies.push(MirrorMessage::WantAck(old).into());
            lies.push(MirrorMessage::WantBarrier(nonce).into());
        }
        if self.misbehaviour.tells(&Lie::Flood) {
            let full = made_up_child(&self.head);
            let (number, hash) = (full.block.number, full.block.hash());
            let signature = self.setup.signer.sign(&full.block.statement());
            lies.push(LedgerMessage::Newest(number.plus(1000), signature).into());
            lies.push(MirrorMessage::Ack(number, hash, signature).into());
            lies.push(MirrorMessage::Block(Box::new(full)).into());
        }
        lies
    }
}

impl Ordering for LyingFollower {
    fn handle(&mut self, now: Duration, input: Input) {
        if let Input::Connected(peer) = input {
            self.peers.insert(peer);
        }
        self.follower.handle(now, input);
    }

    fn poll(&mut self, now: Duration) -> Step {
        let mut step = self.follower.poll(now);
        for event in &step.events {
            if let Event::Block(full) = event {
                self.head = (**full).clone();
            }
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            let to = self.peers.clone();
            let send = |message| Outgoing { to: to.clone(), message, lazy: false };
            step.now.extend(self.lies().into_iter().map(send));
        }
        step
    }

    fn deadline(&self) -> Duration {
        self.follower.deadline().min(self.next_tick)
    }

    fn summary(&self) -> Summary {
        self.follower.summary()
    }
}
