//! Whether a vote was timely, by the true time at which it was signed (rules T1, T2 and T5).

use tidelog_core::{Ballot, Block, Statement, Timestamp, Tip, ValidatorId};

use super::Truth;
use crate::clocks::WallClocks;

impl Truth {
    /// Why `voter` had no grounds at the true time `at` for its lane vote on `tip`, if it had none.
    pub(super) fn untimely_lane_vote(
        &mut self,
        (voter, at): (ValidatorId, Timestamp),
        tip: &Tip,
        clocks: &WallClocks,
    ) -> Option<&'static str> {
        let (header, host) = (self.headers.get(&tip.digest)?, voter.index());
        if header.timestamp().is_some_and(|it| clocks.is_too_early(host, it, at)) {
            return Some("its timestamp lies ahead");
        }
        // A vote that is repeated for a later fence needs no second wait.
        let beat = header.beat().filter(|_| self.voted_ticks.insert((voter, tip.digest)))?;
        (!clocks.has_awaited(host, beat, at)).then_some("it has not waited for its beat")
    }

    /// The same for a lock vote.
    pub(super) fn untimely_lock_vote(
        &mut self,
        (voter, at): (ValidatorId, Timestamp),
        ballot: Ballot,
        clocks: &WallClocks,
    ) -> Option<&'static str> {
        let instance = self.instances.entry(ballot.instance).or_default();
        instance.voted.entry(ballot.cut).or_default().insert((ballot.view, ballot.proposer));
        let instance = &self.instances[&ballot.instance];
        let mut earlier = instance.voted[&ballot.cut].iter().filter(|it| it.0 < ballot.view);
        let is_dictated = earlier.any(|&(view, proposer)| {
            self.has_quorum(&Statement::Lock(Ballot { view, proposer, ..ballot }))
        });
        let has_leader = self.rules(ballot.instance).has_leader(ballot.view);
        let flaw = |timestamp: &Timestamp| match timestamp.known() {
            Some(_) if !has_leader => Some("the cut of an asynchronous view has a timestamp"),
            None if has_leader => Some("a leader's cut has no timestamp"),
            Some(it) if clocks.is_too_early(voter.index(), it, at) => Some("the cut lies ahead"),
            Some(it) if clocks.is_too_late(voter.index(), it, at) => Some("the cut is too old"),
            _ => None,
        };
        // A liar can show several timestamps under one digest, of which only one is true.
        let shown = instance.timestamps.get(&ballot.cut).filter(|_| !is_dictated)?;
        shown.iter().map(flaw).min().flatten()
    }

    /// Checks that a validator with a right clock has found the time of a checked block recent.
    pub(super) fn check_recent(&self, block: &Block, clocks: &WallClocks) {
        let Some(timing) = block.timing.filter(|it| it.checked) else { return };
        let (thresholds, liars) = (self.thresholds(block.number), self.signed.given_away());
        let is_right = |id: ValidatorId| !liars.contains(id) && !clocks.was_late(id.index());
        // Otherwise a quorum needs no right clock, and nothing is promised.
        if thresholds.validators().filter(|id| !is_right(*id)).count() >= thresholds.q {
            return;
        }
        let votes = self.signed.lock_votes(block.number, block.cut);
        let is_timely = |(id, at): &(ValidatorId, Timestamp)| {
            is_right(*id) && !clocks.is_too_late(id.index(), timing.time, *at)
        };
        assert!(
            votes.iter().any(is_timely),
            "recent if checked: {block:?} got its votes at {votes:?}"
        );
    }
}
