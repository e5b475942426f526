//! Making up for lost chunks (rule K6).
//!
//! A validator that has lost chunks does not know which batches it voted for, and a certificate
//! with its vote may turn up at any later time. So it first has itself fenced (rule L10). From W
//! blocks after the fence no batch is taken on a vote from before. What was taken by then may still be
//! parked (rule X21), so it owes a share of each slot until all of that has one, and of no other.

use tidelog_core::{BlockNumber, FullBlock, Rules, ValidatorId};

use crate::env::Env;
use crate::wire::Restoration;

impl Restoration {
    /// The state of a validator that has never lost a chunk.
    pub const NONE: Self = Self::UpTo(BlockNumber(0));

    /// The next state, if `head` has the fence that it waits for.
    pub fn after(self, me: ValidatorId, head: &FullBlock, window: u64) -> Option<Self> {
        let fence = head.fences.of(me);
        matches!(self, Self::Unfenced(lost) if fence > lost).then(|| Self::UpTo(fence.plus(window)))
    }

    /// Whether a generation that is opened now would give a fence that is late enough.
    pub fn needs_fence(self, head: BlockNumber) -> bool {
        matches!(self, Self::Unfenced(lost) if head >= lost)
    }

    /// Whether nothing is left of what it promised while its newest block was `block`: a later
    /// fence has withdrawn the lane votes, and `head` is past every instance that was open.
    pub fn has_outlived(self, env: &Env, block: BlockNumber, head: BlockNumber) -> bool {
        let widest = u64::from(*Rules::WINDOWS.end());
        self.last_block(head).is_some_and(|last| {
            // The fence may be of an earlier epoch, and `last` counted from it with any window.
            let may_be_earlier =
                env.first_block > BlockNumber(0) && last < env.first_block.plus(widest);
            block.plus(if may_be_earlier { widest } else { env.window() }) < last
        })
    }

    /// The last block that may take a batch on a lost vote, once all such batches have slots by `block`.
    pub fn settled_block(self, block: &FullBlock) -> Option<BlockNumber> {
        let last = self.last_block(block.block.number)?;
        block.parking.list().iter().all(|it| it.block > last).then_some(last)
    }

    /// The same, once the log has reached it.
    fn last_block(self, head: BlockNumber) -> Option<BlockNumber> {
        match self {
            Self::UpTo(last) if last <= head => Some(last),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidelog_core::Thresholds;

    use super::*;

    #[test]
    fn a_stamp_from_after_the_fence_is_not_outlived_when_a_charter_narrows_the_window() {
        let rules = Rules { window: 1, ..Rules::for_size(4) };
        let mut env = Env::new(ValidatorId(0), Thresholds::of(4), rules, Duration::ZERO, 0);
        let (fence, head) = (BlockNumber(50), BlockNumber(200));
        env.first_block = BlockNumber(100);
        let restoration = Restoration::UpTo(fence.plus(8));
        assert!(!restoration.has_outlived(&env, fence, head));
        assert!(restoration.has_outlived(&env, fence.minus(1), head));
    }
}
