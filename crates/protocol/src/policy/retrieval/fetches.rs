//! Whom to ask for blocks and leaves. One good answer is enough, so peers are tried one at a time.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidelog_core::{BlockNumber, Slot, ValidatorId, ValidatorSet};

use super::sources::Sources;
use crate::policy::parameters::retrieval::search::RETRY;
use crate::timer::Timer;
use crate::wire::retrieval::Question;

/// The search for the next blocks of a gap.
#[derive(Default)]
pub(super) struct BlockFetch {
    tried: ValidatorSet,
    /// The peer that is being asked, and the newest block that it is asked for.
    awaited: Option<(ValidatorId, BlockNumber)>,
    /// How often in a row everybody was asked in vain.
    failures: u32,
}

impl BlockFetch {
    /// Asks the next peer if it is time to. `false` once everybody has been asked in vain.
    pub fn poll(
        &mut self,
        (first, last): (BlockNumber, BlockNumber),
        sources: &mut Sources,
        timer: &mut Timer,
    ) -> bool {
        if self.awaited.is_some() {
            return true;
        }
        let Some(peer) = sources.best(timer.now, |peer| !self.tried.contains(peer)) else {
            *self = Self { failures: self.failures.saturating_add(1), ..Self::default() };
            return false;
        };
        self.tried.insert(peer);
        self.awaited = Some((peer, last));
        sources.ask(timer.now, peer, Question::Blocks { first, last }, self.failures);
        true
    }

    /// The request to `peer` for the blocks up to `last` has ended.
    pub fn report(&mut self, peer: ValidatorId, last: BlockNumber) {
        self.awaited.take_if(|awaited| *awaited == (peer, last));
    }
}

#[derive(Default)]
struct LeafFetch {
    tried: ValidatorSet,
    awaited: Option<ValidatorId>,
    ask_after: Duration,
    failures: u32,
}

/// The searches for the leaves that are wanted.
#[derive(Default)]
pub(super) struct LeafFetches(BTreeMap<Slot, LeafFetch>);

impl LeafFetches {
    /// Goes on with the `wanted` leaves, and forgets all others.
    pub fn poll<'a>(
        &mut self,
        wanted: impl Iterator<Item = (Slot, Slot, &'a ValidatorSet)>,
        sources: &mut Sources,
        timer: &mut Timer,
    ) {
        let (now, mut earlier) = (timer.now, mem::take(&mut self.0));
        for (slot, slots, signers) in wanted {
            let fetch = self.0.entry(slot).or_insert(earlier.remove(&slot).unwrap_or_default());
            if fetch.awaited.is_some() || !timer.reached(fetch.ask_after) {
                continue;
            }
            // Those that signed have the leaf for sure, but others may too by now.
            let untried = |peer| !fetch.tried.contains(peer);
            let signer = sources.best(now, |peer| untried(peer) && signers.contains(peer));
            fetch.awaited = signer.or_else(|| sources.best(now, untried));
            if let Some(peer) = fetch.awaited {
                fetch.tried.insert(peer);
                sources.ask(now, peer, Question::Leaf { slot, slots }, fetch.failures);
            } else {
                (fetch.tried, fetch.ask_after) = (ValidatorSet::default(), now + RETRY);
                fetch.failures = fetch.failures.saturating_add(1);
                timer.reached(fetch.ask_after);
            }
        }
    }

    /// The request to `peer` for the leaf of `slot` has ended.
    pub fn report(&mut self, peer: ValidatorId, slot: Slot) {
        if let Some(fetch) = self.0.get_mut(&slot) {
            fetch.awaited.take_if(|awaited| *awaited == peer);
        }
    }
}
