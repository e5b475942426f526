//! Keeping parked batches from filling a small chunk store (rule S2).
//!
//! A store must hold every lane's allowance (rule L7), but need not hold the accounts' rooms (rule
//! X21) beside them. A validator with such a store *charges* each parked batch to the allowance of
//! the lane that has carried it, both as a voter and as that lane's owner.
//!
//! A payer could then use up the lane. So the owner also gives each account only a part of what the
//! others leave, and a smaller part to batches that are ahead of their turn.

use std::sync::Arc;

use tidelog_core::{Account, FullBlock, Header, PayerHeader, Quota, Room, ValidatorId};

/// The part for batches that are ahead, in quarters. Their predecessor has one quarter more.
const QUARTERS_AHEAD: u64 = 2;

/// The head, if the batches that it lists are charged.
#[derive(Default)]
pub(crate) struct ChargedParking(pub Option<Arc<FullBlock>>);

/// What a lane with this `quota` may have unordered.
pub(crate) fn allowance(quota: Quota) -> Room {
    Room { batches: quota.unordered_batches(), bytes: quota.unordered_bytes }
}

impl ChargedParking {
    /// The account and the length of each batch with bytes that is charged to `lane`.
    fn of(&self, lane: ValidatorId) -> impl Iterator<Item = (Account, u32)> {
        let parked = self.0.iter().flat_map(|head| head.parking.list());
        parked
            .filter(move |it| it.tip.lane == lane && it.length > 0)
            .map(|it| (it.account, it.length))
    }

    /// What the parked batches leave of the allowance of `lane`, for batches with bytes.
    pub fn leaves(&self, lane: ValidatorId, quota: Quota) -> Room {
        allowance(quota).without(self.of(lane).map(|it| it.1))
    }

    /// Whether the account of `next` has room for it in `lane`, which has these `unordered` batches.
    pub fn admits<'a>(
        &self,
        (lane, quota): (ValidatorId, Quota),
        unordered: impl Iterator<Item = &'a Header>,
        next: &PayerHeader,
    ) -> bool {
        let Some(head) = self.0.as_ref().filter(|_| next.length > 0) else { return true };
        let signed = unordered.filter_map(|it| Some((it.payer()?.part.account, it.length)));
        let (own, others): (Vec<_>, Vec<_>) =
            signed.chain(self.of(lane)).partition(|it| it.0 == next.part.account);
        let is_ahead = head.parking.is_ahead(&head.accounts, next);
        let quarters = QUARTERS_AHEAD + u64::from(!is_ahead);
        let Room { batches, bytes } = allowance(quota).without(others.iter().map(|it| it.1));
        let part = Room { batches: batches * quarters as usize / 4, bytes: bytes / 4 * quarters };
        // An account can go on one batch at a time, with any that need not wait for parked ones.
        (own.is_empty() && !is_ahead && self.leaves(lane, quota).holds([next.length]))
            || part.holds(own.iter().map(|it| it.1).chain([next.length]))
    }
}
