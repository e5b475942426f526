//! Getting to a recent block without the blocks before it (rule O5).
//!
//! f + 1 acks prove the block, and the block holds every lane's tip, which is all that voting
//! needs. The last W blocks are taken in full, so that none is skipped before k honest validators
//! have it on disk. Retrieval fills the gap later.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Signature, ValidatorId, ValidatorSet};

use crate::backoff::Backoff;
use crate::context::Context;
use crate::wire::{Decision, LedgerMessage};

const ASK_AGAIN: Duration = Duration::from_secs(1);

pub(super) struct FastForward {
    pub target: BlockNumber,
    /// Not verified until there is a block to verify them against.
    acks: BTreeMap<ValidatorId, Signature>,
    /// The blocks that each of the few peers that were asked has sent so far, in order.
    received: BTreeMap<ValidatorId, Vec<FullBlock>>,
    /// The peers that have sent all their blocks.
    complete: ValidatorSet,
    /// Whether an ack or a last block has come since the acks were last verified.
    changed: bool,
    ask_again: Backoff,
}

/// The numbers of the W blocks that end with `last`, as far as they follow the epoch's first.
pub(super) fn recent_blocks(
    cx: &Context,
    last: BlockNumber,
) -> impl Iterator<Item = BlockNumber> + use<> {
    (last.minus(cx.env.window()).max(cx.env.first_block).next().0..=last.0).map(BlockNumber)
}

impl FastForward {
    pub fn start(cx: &mut Context, target: BlockNumber, sources: Vec<ValidatorId>) -> Self {
        cx.send_now(sources.iter().copied(), LedgerMessage::WantRecentBlocks(target));
        cx.send_now(cx.thresholds().validators(), LedgerMessage::WantAck(target));
        Self {
            target,
            acks: BTreeMap::new(),
            received: sources.into_iter().map(|source| (source, Vec::new())).collect(),
            complete: ValidatorSet::default(),
            changed: false,
            ask_again: Backoff::new(cx.now(), ASK_AGAIN),
        }
    }

    pub fn on_ack(&mut self, from: ValidatorId, number: BlockNumber, signature: Signature) {
        if number == self.target {
            self.changed |= self.acks.insert(from, signature).is_none();
        }
    }

    pub fn on_block(&mut self, cx: &mut Context, from: ValidatorId, block: FullBlock) {
        let Some(blocks) = self.received.get_mut(&from) else { return };
        if recent_blocks(cx, self.target).nth(blocks.len()) != Some(block.block.number) {
            return;
        }
        let decided = Decision::of_consistent(&block, cx.thresholds())
            .is_some_and(|decision| decision.proof.is_decision(&*cx.verifier));
        let chained = blocks.last().is_none_or(|parent| parent.block.hash() == block.block.parent);
        if !(decided && chained) {
            return cx.env.ignore(from, "a false block");
        }
        if block.block.number == self.target {
            self.changed |= self.complete.insert(from);
        }
        blocks.push(block);
    }

    /// The blocks to apply, once f + 1 acks prove the last of them.
    pub fn drive(&mut self, cx: &mut Context) -> Option<Vec<FullBlock>> {
        if self.ask_again.due(&mut cx.env) {
            let silent = cx.thresholds().validators().filter(|peer| !self.acks.contains_key(peer));
            cx.send_now(silent, LedgerMessage::WantAck(self.target));
        }
        let f = cx.thresholds().f;
        if self.acks.len() <= f || !std::mem::take(&mut self.changed) {
            return None;
        }
        let proven = self.complete.iter().find(|source| {
            self.received[source].last().is_some_and(|last| {
                let statement = last.block.statement();
                let mut true_acks =
                    self.acks.iter().filter(|it| cx.verifier.verify(*it.0, &statement, it.1));
                true_acks.nth(f).is_some()
            })
        });
        self.received.remove(&proven?)
    }
}
