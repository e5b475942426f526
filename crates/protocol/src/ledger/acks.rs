//! Order acks (rule O3): how far each peer says it is, and f + 1 signatures for the blocks that
//! somebody waits on. A signature is verified only if a proof will carry it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Ack, BlockNumber, FullBlock, Signature, Slot, ValidatorId, ValidatorSet};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::step::Event;
use crate::wire::LedgerMessage;

/// Acks are kept for this many blocks before and after the head.
const NEARBY: u64 = 16;
/// The most blocks that proofs are being collected for. Beyond that the oldest is given up.
const MOST_WANTED: usize = 256;
const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(super) struct Acks {
    /// The newest block of each validator, by its own word.
    newest: Vec<BlockNumber>,
    /// The same, highest first.
    ranked: Vec<BlockNumber>,
    /// Those that have named one since the start, this validator included.
    pub heard: ValidatorSet,
    nearby: BTreeMap<BlockNumber, BTreeMap<ValidatorId, Signature>>,
    wanted: BTreeMap<BlockNumber, Wanted>,
    /// Until when the peers send their acks on all new blocks, since it has asked them for one.
    subscribed_until: Duration,
}

struct Wanted {
    block: Arc<FullBlock>,
    slots: BTreeSet<Slot>,
    acks: Vec<Ack>,
    ask_again: Backoff,
}

impl Wanted {
    fn add(&mut self, cx: &mut Context, signer: ValidatorId, signature: Signature) {
        if self.acks.len() > cx.thresholds().f || self.acks.iter().any(|ack| ack.signer == signer) {
            return;
        }
        match cx.verifier.verify(signer, &self.block.block.statement(), &signature) {
            true => self.acks.push(Ack { signer, signature, epoch: cx.verifier.epoch() }),
            false => cx.env.ignore(signer, "a false order ack"),
        }
    }
}

impl Acks {
    pub fn new(cx: &Context) -> Self {
        let newest = vec![BlockNumber(0); cx.thresholds().n];
        let (heard, nearby, wanted, subscribed_until) = Default::default();
        Self { ranked: newest.clone(), newest, heard, nearby, wanted, subscribed_until }
    }

    /// Begins anew at the `first` block of an epoch. The proofs that still lack acks get them from its keys.
    pub fn enter(&mut self, cx: &mut Context, first: BlockNumber) {
        for Wanted { block, slots, .. } in
            std::mem::replace(self, Self::new(cx)).wanted.into_values()
        {
            slots.into_iter().for_each(|slot| self.want(cx, first, &block, slot));
        }
    }

    /// The newest block that `count` validators say they have reached.
    pub fn reached_by(&self, count: usize) -> BlockNumber {
        self.ranked[count - 1]
    }

    pub fn newest(&self) -> &[BlockNumber] {
        &self.newest
    }

    pub fn on_newest(&mut self, from: ValidatorId, number: BlockNumber) {
        // The validator's own seat may be yet to come, or gone.
        let Some(newest) = self.newest.get_mut(from.index()) else { return };
        self.heard.insert(from);
        let before = std::mem::replace(newest, number);
        self.ranked.remove(self.ranked.partition_point(|other| *other > before));
        self.ranked.insert(self.ranked.partition_point(|other| *other > number), number);
    }

    pub fn on_ack(&mut self, cx: &mut Context, head: BlockNumber, number: BlockNumber, ack: Ack) {
        if (head.minus(NEARBY)..=head.plus(NEARBY)).contains(&number) {
            self.nearby.entry(number).or_default().insert(ack.signer, ack.signature);
        }
        if let Some(wanted) = self.wanted.get_mut(&number) {
            wanted.add(cx, ack.signer, ack.signature);
        }
    }

    /// Starts on the proof of `slot`. Acks come by themselves only for a new block, and only to the
    /// owners of its batches and to subscribers.
    pub fn want(
        &mut self,
        cx: &mut Context,
        head: BlockNumber,
        block: &Arc<FullBlock>,
        slot: Slot,
    ) {
        let number = block.block.number;
        let wanted = self.wanted.entry(number).or_insert_with(|| {
            let ask_again = Backoff::new(cx.now(), ASK_AGAIN);
            let mut wanted = Wanted {
                block: block.clone(),
                slots: BTreeSet::new(),
                acks: Vec::new(),
                ask_again,
            };
            wanted.add(cx, cx.me(), cx.signer.sign(&block.block.statement()));
            for (signer, signature) in self.nearby.get(&number).into_iter().flatten() {
                wanted.add(cx, *signer, *signature);
            }
            let is_told = cx.now() < self.subscribed_until
                || block.headers.iter().any(|header| header.lane == cx.me());
            if (number < head || !is_told) && wanted.acks.len() <= cx.thresholds().f {
                self.subscribed_until = cx.now() + LedgerMessage::SUBSCRIPTION;
                cx.send_now(cx.thresholds().validators(), LedgerMessage::WantAck(number));
            }
            wanted
        });
        wanted.slots.insert(slot);
        if self.wanted.len() > MOST_WANTED {
            self.wanted.pop_first();
        }
    }

    /// Asks a `peer` with a new connection for the acks that it still waits for.
    pub fn ask(&self, cx: &mut Context, peer: ValidatorId) {
        for (number, wanted) in &self.wanted {
            if wanted.acks.iter().all(|ack| ack.signer != peer) {
                cx.send_now([peer], LedgerMessage::WantAck(*number));
            }
        }
    }

    /// Announces the proofs that are complete, and asks again for the others.
    pub fn drive(&mut self, cx: &mut Context, head: BlockNumber) {
        self.nearby.retain(|number, _| *number >= head.minus(NEARBY));
        self.wanted.retain(|number, Wanted { block, slots, acks, ask_again }| {
            let complete = acks.len() > cx.thresholds().f;
            if complete {
                let proofs = slots.iter().filter_map(|slot| block.prove(*slot, acks.clone()));
                proofs.for_each(|proof| cx.emit(Event::Saved(proof)));
            } else if ask_again.due(&mut cx.env) {
                let silent = cx
                    .thresholds()
                    .validators()
                    .filter(|it| acks.iter().all(|ack| ack.signer != *it));
                cx.send_now(silent, LedgerMessage::WantAck(*number));
            }
            !complete
        });
    }
}
