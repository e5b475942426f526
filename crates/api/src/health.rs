//! What the figures of a [`Status`] amount to, so that validators and commands judge them alike.

use crate::{Member, Overview, State, Status};

/// A validator that has needed a block, or heard no quorum, for this long is stalled.
const STALL_MS: u64 = 7000;
/// A live peer's figures are never this old.
const SILENCE_MS: u64 = 7000;
/// With this much lag, a node refuses current reads.
const LAGGING_MS: u64 = 8000;
/// An honest lane that is full uses 90% of its quota. Many lanes have a single client, which the
/// default rate holds to 75%, and that must show too.
const FULL_PERCENT: u32 = 65;

impl Status {
    /// Whether it votes in `epoch` or a later one, and owes no share.
    pub fn is_restored_in(&self, epoch: u64) -> bool {
        // A node that knows that it has lost its seat counts nothing as owed, even before it stops voting.
        self.membership() == crate::Membership::Member
            && self.epoch >= epoch
            && self.state() == State::Voting
            && self.unrestored_slots == 0
    }

    /// Whether it votes, also for new batches.
    pub fn can_vote(&self) -> bool {
        self.state() == State::Voting && !self.chunk_store_full && !self.lacks_time
    }

    /// Whether the log should have moved at this validator, and has not.
    pub fn is_stalled(&self) -> bool {
        self.stalled_ms >= STALL_MS
    }

    /// Whether it is connected to too few peers to make a quorum.
    pub fn is_cut_off(&self) -> bool {
        self.peers.saturating_add((!self.mirror).into()) < self.quorum
    }

    /// "validator" or "mirror".
    pub fn role(&self) -> &'static str {
        if self.mirror { "mirror" } else { "validator" }
    }

    /// Whether it is a mirror at which a reader would not find the newest slots.
    pub fn is_lagging_mirror(&self) -> bool {
        self.mirror && (self.catching_up || self.lag_ms >= LAGGING_MS)
    }

    /// Whether it is a mirror that keeps up with the log. One that is outdated or removed sees no lag, since it hears of no block.
    pub fn is_ready_mirror(&self) -> bool {
        self.membership() == crate::Membership::Member
            && self.state() == State::Mirroring
            && !self.is_stalled()
            && !self.is_lagging_mirror()
    }

    /// Whether a lane lives at its quota, going by its entry in `quota_used_percent`.
    pub fn is_at_quota(percent: u32) -> bool {
        percent >= FULL_PERCENT
    }
}

impl Overview {
    /// The validator, mirror or shard with this node `id`.
    pub fn node(&self, id: u32) -> Option<&Member> {
        let shards = self.mirrors.iter().flat_map(|it| &it.shards);
        self.members.iter().chain(&self.mirrors).chain(shards).find(|it| it.id == id)
    }

    /// The status of the node whose view this is.
    pub fn own_status(&self) -> Option<&Status> {
        self.node(self.validator)?.status.as_ref()
    }
}

impl Member {
    /// Its status, unless it has fallen silent since.
    pub fn fresh_status(&self) -> Option<&Status> {
        self.status.as_ref().filter(|_| self.connected && self.age_ms < SILENCE_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_is_ready_only_while_it_keeps_up() {
        let ready = || Status {
            mirror: true,
            state: State::Mirroring.into(),
            lag_ms: 7999,
            ..Status::default()
        };
        assert!(ready().is_ready_mirror());
        assert!(!Status { lag_ms: 8000, ..ready() }.is_ready_mirror());
        assert!(!Status { stalled_ms: 7000, ..ready() }.is_ready_mirror());
        assert!(!Status { catching_up: true, ..ready() }.is_ready_mirror());
        let membership = crate::Membership::Outdated.into();
        assert!(!Status { membership, ..ready() }.is_ready_mirror());
    }
}
