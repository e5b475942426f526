//! All that a validator does about the order for mirrors (rules U2 and U5).
//!
//! Any number of mirrors may lie. So their messages end here, and the orderer never sees one. All
//! mirrors share one budget for answers, and one barrier at a time.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::merkle::Tree;
use tidelog_core::{
    Block, Digest, FullBlock, Hasher, Signer, Slot, Thresholds, ValidatorId, ValidatorSet, codec,
};

use crate::step::{Event, Input, Ordering, Outgoing, Step, Storage, Summary, Ticket};
use crate::wire::{Message, MirrorMessage, SharedBarrier};

/// The budget for answers, in bytes a second. The mirrors that follow have even shares of it.
const ANSWER_BYTES_PER_S: f64 = 256e3;
/// A mirror may spend this much time's worth of its share at once.
const BURST: Duration = Duration::from_secs(1);
/// What a request is charged besides its answer, since it may cost a read and a signature.
const REQUEST_BYTES: usize = 1024;
/// The least time between two barriers for mirrors.
const BARRIER_GAP: Duration = Duration::from_millis(100);
/// The ticket of those barriers. The client port counts its own up from zero.
const TICKET: Ticket = Ticket(u64::MAX);

#[derive(Default)]
struct Account {
    follows_until: Duration,
    /// Until when its share of the budget is spent.
    spent_until: Duration,
}

/// An orderer, with the answers to mirrors added. While none follows, it changes nothing.
pub struct Feed<O> {
    orderer: O,
    thresholds: Thresholds,
    signer: Arc<dyn Signer>,
    storage: Box<dyn Storage>,
    newest: Option<Block>,
    accounts: BTreeMap<ValidatorId, Account>,
    answers: Vec<Outgoing>,
    /// Each mirror's newest challenge that no barrier has taken yet.
    challenges: BTreeMap<ValidatorId, Digest>,
    /// The barrier that is under way: who shares it, in the order of the leaves of its tree.
    barrier: Option<(Vec<ValidatorId>, Tree)>,
    barrier_after: Duration,
    /// What the validator's own leaf of the next nonce is made from.
    salt: Digest,
}

impl<O: Ordering> Feed<O> {
    /// Wraps `orderer`, whose `newest` block is in `storage`. `seed` must differ at every start.
    pub fn new(
        orderer: O,
        thresholds: Thresholds,
        signer: Arc<dyn Signer>,
        storage: Box<dyn Storage>,
        newest: Option<Block>,
        seed: u64,
    ) -> Self {
        Self {
            orderer,
            thresholds,
            signer,
            storage,
            newest,
            accounts: BTreeMap::new(),
            answers: Vec::new(),
            challenges: BTreeMap::new(),
            barrier: None,
            barrier_after: Duration::ZERO,
            salt: Hasher::new(b"tidelog/feed/").number(seed).finish(),
        }
    }

    fn followers(&self, now: Duration) -> ValidatorSet {
        self.accounts.iter().filter(|(_, it)| now < it.follows_until).map(|(id, _)| *id).collect()
    }

    fn ack(&self, block: &Block) -> MirrorMessage {
        MirrorMessage::Ack(block.number, block.hash(), self.signer.sign(&block.statement()))
    }

    fn handle_request(&mut self, now: Duration, from: ValidatorId, request: MirrorMessage) {
        let account = self.accounts.entry(from).or_default();
        if request == MirrorMessage::Follow {
            account.follows_until = now + MirrorMessage::LEASE;
        }
        let debt = account.spent_until.saturating_sub(now);
        if now >= account.follows_until || debt > 2 * BURST {
            return;
        }
        let block = |number| self.storage.block(number).ok().flatten();
        let answer = match request {
            MirrorMessage::WantBarrier(challenge) => {
                self.challenges.insert(from, challenge);
                return;
            }
            MirrorMessage::Follow => self.newest.map(|newest| self.ack(&newest)),
            MirrorMessage::WantAck(number) => block(number).map(|full| self.ack(&full.block)),
            // The second half of the burst is kept for refusals, so that a mirror can turn to another at once.
            MirrorMessage::WantBlock(number) => {
                Some(match (debt <= BURST).then(|| block(number)).flatten() {
                    Some(full) => {
                        let full = FullBlock { decision: Bytes::new(), ..(*full).clone() };
                        MirrorMessage::Block(Box::new(full))
                    }
                    None => MirrorMessage::NoBlock(number),
                })
            }
            _ => return,
        };
        let bytes = REQUEST_BYTES + answer.as_ref().map_or(0, |it| codec::encode(it).len());
        let share = ANSWER_BYTES_PER_S / self.followers(now).len() as f64;
        let spent_until = now + debt + Duration::from_secs_f64(bytes as f64 / share);
        self.accounts.entry(from).or_default().spent_until = spent_until;
        self.answers.extend(answer.map(|answer| outgoing([from].into_iter().collect(), answer)));
    }

    /// When the next barrier is to be issued, if one is wanted.
    fn barrier_due(&self) -> Option<Duration> {
        (self.barrier.is_none() && !self.challenges.is_empty()).then_some(self.barrier_after)
    }

    fn issue_barrier(&mut self, now: Duration) {
        let (sharers, mut leaves): (Vec<_>, Vec<_>) =
            mem::take(&mut self.challenges).into_iter().unzip();
        // At least one leaf is the validator's own, so that no mirror can choose a header's nonce.
        self.salt = Hasher::new(b"tidelog/feed/salt/").digest(&self.salt).finish();
        let own = Hasher::new(b"tidelog/feed/leaf/").digest(&self.salt).finish();
        leaves.resize((leaves.len() + 1).next_power_of_two(), own);
        let tree = Tree::new(leaves);
        self.orderer.handle(now, Input::Barrier { ticket: TICKET, nonce: tree.root() });
        (self.barrier, self.barrier_after) = (Some((sharers, tree)), now + BARRIER_GAP);
    }

    fn barrier_passed(&mut self, slot: Slot) {
        let Some((sharers, tree)) = self.barrier.take() else { return };
        for (index, mirror) in sharers.into_iter().enumerate() {
            let barrier = SharedBarrier { slot, index: index as u32, path: tree.path(index) };
            let message = MirrorMessage::Barrier(Box::new(barrier));
            self.answers.push(outgoing([mirror].into_iter().collect(), message));
        }
    }

    /// Acts on one of the orderer's events, and says whether to pass it on.
    fn observe(&mut self, now: Duration, event: &Event) -> bool {
        match *event {
            Event::Block(ref full) => {
                self.newest = Some(full.block);
                let followers = self.followers(now);
                if !followers.is_empty() {
                    self.answers.push(outgoing(followers, self.ack(&full.block)));
                }
                return true;
            }
            Event::BarrierPassed { ticket: TICKET, slot } => self.barrier_passed(slot),
            Event::Refused { ticket: TICKET, .. } => self.barrier = None,
            _ => return true,
        }
        false
    }
}

fn outgoing(to: ValidatorSet, message: MirrorMessage) -> Outgoing {
    Outgoing { to, message: message.into(), lazy: false }
}

impl<O: Ordering> Ordering for Feed<O> {
    fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Message { from, message } if self.thresholds.is_mirror(from) => {
                if let Message::Mirror(request) = message {
                    self.handle_request(now, from, request);
                }
            }
            Input::Connected(peer) if self.thresholds.is_mirror(peer) => {}
            input => self.orderer.handle(now, input),
        }
    }

    fn poll(&mut self, now: Duration) -> Step {
        if self.barrier_due().is_some_and(|due| now >= due) {
            self.issue_barrier(now);
        }
        let mut step = self.orderer.poll(now);
        step.events.retain(|event| self.observe(now, event));
        // An ack must not leave before its block is durable (rule O3).
        step.after_sync.append(&mut self.answers);
        step
    }

    fn deadline(&self) -> Duration {
        self.orderer.deadline().min(self.barrier_due().unwrap_or(Duration::MAX))
    }

    fn summary(&self) -> Summary {
        self.orderer.summary()
    }
}
