//! Getting to a recent block without the blocks before it (rule O5).
//!
//! f + 1 acks prove the block, and the block holds every lane's tip, which is all that voting
//! needs. The jumper takes the last W blocks in full, so that it never skips one before k honest
//! validators have it on disk. Retrieval fills the gap later.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Signature, ValidatorId, ValidatorSet};

use super::acks::Acks;
use super::{Decision, LedgerMessage};
use crate::context::Context;
use crate::pace::Backoff;

/// Each new attempt has twice as long as the last, since a slow link is no reason to give up.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);

pub(super) struct Jump {
    pub target: BlockNumber,
    acks: BTreeMap<ValidatorId, Signature>,
    /// What each of the few peers that were asked has sent so far, in order.
    landings: BTreeMap<ValidatorId, Vec<FullBlock>>,
    ask_again: Backoff,
    /// Peers whose landing is complete and not yet proven.
    complete: ValidatorSet,
    news: bool,
    pub attempt: u32,
    pub give_up_at: Duration,
}

/// The blocks that a jump to `target` takes in full.
pub(super) fn landing(
    cx: &Context,
    target: BlockNumber,
) -> impl Iterator<Item = BlockNumber> + use<> {
    (target.minus(cx.window()).next().0..=target.0).map(BlockNumber)
}

impl Jump {
    pub fn start(cx: &mut Context, acks: &Acks, target: BlockNumber, attempt: u32) -> Self {
        let sources = cx.pick(acks.holders(target), 1 + attempt.min(2) as usize);
        cx.ask(sources.iter().copied(), LedgerMessage::WantLanding(target));
        cx.ask(cx.thresholds.validators(), LedgerMessage::WantAck(target));
        Self {
            target,
            acks: BTreeMap::new(),
            landings: sources.into_iter().map(|source| (source, Vec::new())).collect(),
            ask_again: Backoff::new(cx.now, FIRST_PATIENCE),
            complete: ValidatorSet::default(),
            news: false,
            attempt,
            give_up_at: cx.now + FIRST_PATIENCE * 2u32.pow(attempt.min(3)),
        }
    }

    pub fn on_ack(&mut self, from: ValidatorId, number: BlockNumber, signature: Signature) {
        if number == self.target {
            self.news |= self.acks.insert(from, signature).is_none();
        }
    }

    pub fn on_landing(&mut self, cx: &mut Context, from: ValidatorId, block: FullBlock) {
        let Some(blocks) = self.landings.get_mut(&from) else { return };
        if landing(cx, self.target).nth(blocks.len()) != Some(block.block.number) {
            return;
        }
        let decided = Decision::of_sound(&block, cx.thresholds)
            .is_some_and(|decision| decision.proof.is_decision(&*cx.verifier));
        let chained = blocks.last().is_none_or(|parent| parent.block.hash() == block.block.parent);
        if !(decided && chained) {
            return cx.distrust(from, "a false block");
        }
        if block.block.number == self.target {
            self.news |= self.complete.insert(from);
        }
        blocks.push(block);
    }

    /// The blocks to land on, once f + 1 acks prove the last of them.
    pub fn drive(&mut self, cx: &mut Context) -> Option<Vec<FullBlock>> {
        if self.ask_again.due(cx) {
            let silent = cx.thresholds.validators().filter(|peer| !self.acks.contains_key(peer));
            cx.ask(silent, LedgerMessage::WantAck(self.target));
        }
        let f = cx.thresholds.f;
        if self.acks.len() <= f || !std::mem::take(&mut self.news) {
            return None;
        }
        let proven = self.complete.iter().find(|source| {
            self.landings[source].last().is_some_and(|last| {
                let statement = last.block.statement();
                let mut true_acks =
                    self.acks.iter().filter(|it| cx.verifier.verify(*it.0, &statement, it.1));
                true_acks.nth(f).is_some()
            })
        });
        self.landings.remove(&proven?)
    }
}
