//! No entry is ordered into a block whose time is stale (rule X16).
//!
//! A cut names its entries by their digests, so each vote for it comes after they were sent. While the log's time is
//! behind its clock, a validator proposes and votes for entries only in a cut that has the ticks to make up for that.
//! Empty batches pass, so ticks, barriers, recoveries and handovers need not wait.

use tidelog_core::{BlockNumber, Clocks, Header, Minute, Tip};

use super::lanes::Lanes;
use crate::env::{AwaitedTime, Env};

impl Lanes {
    /// The [claimed](Self::claimed) tips, but short of any entry that must wait for the log's time.
    pub fn orderable(&self, env: &Env) -> Vec<Tip> {
        let claimed = Vec::from_iter(self.claimed().copied());
        if env.awaited.is_none() || self.has_awaited_ticks(env) {
            return claimed;
        }
        let chains = claimed.iter().filter_map(|tip| self.unordered(*tip));
        let ends = chains.filter_map(|it| it.into_iter().take_while(|it| it.length == 0).last());
        // A proposal has no certificate for an opening below a claimed tip (rule L5).
        ends.map(|it| it.tip()).filter(|it| it.height.0 > 1 || claimed.contains(it)).collect()
    }

    /// Whether the claimed tips would bring the minute that entries wait for.
    fn has_awaited_ticks(&self, env: &Env) -> bool {
        env.awaited.as_ref().is_some_and(|it| self.claimed_time(env, &it.clocks) >= Some(it.minute))
    }

    /// The time that the claimed tips would bring, after a block with these `clocks`.
    pub fn claimed_time(&self, env: &Env, clocks: &Clocks) -> Option<Minute> {
        let headers = self.claimed().filter_map(|tip| self.unordered(*tip)).flatten();
        clocks.after(&Vec::from_iter(headers), env.thresholds.n).median()
    }

    /// Whether entries wait for the time, and a fresh cut in `instance` could bring it, or the opening that makes room for a tick.
    pub fn can_bring_time(&self, env: &Env, instance: BlockNumber) -> bool {
        env.awaited.as_ref().filter(|it| instance == it.head.next()).is_some_and(|it| {
            self.has_awaited_ticks(env) || (it.is_supported && self.has_opening())
        })
    }

    /// Whether any claimed tip is an opening.
    pub fn has_opening(&self) -> bool {
        self.claimed().any(|it| it.height.0 == 1)
    }

    /// Whether the log's time allows a vote for a cut with these `tips`.
    pub fn is_timely(&self, env: &Env, instance: BlockNumber, tips: &[Tip]) -> bool {
        let Some(awaited) = &env.awaited else { return true };
        let chains: Option<Vec<_>> = tips.iter().map(|tip| self.unordered(*tip)).collect();
        let Some(headers) = chains.map(|it| it.concat()) else { return false };
        // A liar could take its tick back in a block between the head and a later instance.
        headers.iter().all(|it| it.length == 0)
            || (instance == awaited.head.next() && brings(env, awaited, &headers))
    }

    /// The headers that `tip` adds to the head, lowest first, if it has them all.
    fn unordered(&self, mut tip: Tip) -> Option<Vec<Header>> {
        let mut headers = Vec::new();
        while tip.height.0 > 0 && !self.is_ordered(&tip) {
            let header = self.header(&tip)?;
            tip = header.parent_tip();
            headers.push(header);
        }
        headers.reverse();
        Some(headers)
    }
}

fn brings(env: &Env, awaited: &AwaitedTime, headers: &[Header]) -> bool {
    awaited.clocks.after(headers, env.thresholds.n).median() >= Some(awaited.minute)
}
