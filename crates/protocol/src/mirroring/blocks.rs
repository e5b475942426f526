//! Fetching the newest blocks, whose hashes f + 1 validators have acked (rule U3).
//!
//! The validator whose ack came first is near and has the block, so it is asked first. A mirror that
//! is far behind takes only the newest blocks here, and retrieval fills the gap (rule R7).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Thresholds, ValidatorId, ValidatorSet};

use super::acks::Acked;
use crate::timer::Timer;

/// How many blocks are fetched at once. One more pushes out the second oldest, so that the oldest
/// is sure to come, however slow the link.
const AT_ONCE: usize = 16;
/// After this long, which is more than any round trip, twice as many validators are asked.
const ASK_AGAIN: Duration = Duration::from_millis(500);

struct Fetch {
    hash: Digest,
    block: Option<Arc<FullBlock>>,
    /// All validators, the next to be asked first.
    sources: VecDeque<ValidatorId>,
    /// Who has been asked since the last timeout, and has not answered.
    awaited: ValidatorSet,
    /// How many more may refuse before it waits for the timeout.
    refusals_left: usize,
    /// How many are to be awaited.
    width: usize,
    timeout: Duration,
}

pub(super) struct Blocks {
    thresholds: Thresholds,
    fetches: BTreeMap<BlockNumber, Fetch>,
    /// How often each validator has been late or has lied. Those with the fewest are asked first.
    misses: Vec<u32>,
}

impl Blocks {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, fetches: BTreeMap::new(), misses: vec![0; thresholds.n] }
    }

    /// Starts on a block.
    pub fn want(&mut self, now: Duration, number: BlockNumber, acked: &Acked) {
        let mut sources = Vec::from_iter(acked.acks.iter().map(|ack| ack.signer));
        sources.sort_by_key(|id| self.misses[id.index()]);
        let signers: ValidatorSet = sources.iter().copied().collect();
        sources.extend(self.thresholds.validators().filter(|id| !signers.contains(*id)));
        self.fetches.entry(number).or_insert(Fetch {
            hash: acked.hash,
            block: None,
            sources: sources.into(),
            awaited: ValidatorSet::default(),
            refusals_left: self.thresholds.n,
            width: 1,
            timeout: now + ASK_AGAIN,
        });
        if self.fetches.len() > AT_ONCE
            && let Some(&second) = self.fetches.keys().nth(1)
        {
            self.fetches.remove(&second);
        }
    }

    /// Whether any block is being fetched.
    pub fn is_busy(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Keeps `full` if it is the block that was acked.
    pub fn handle_block(&mut self, from: ValidatorId, full: FullBlock) {
        let number = full.block.number;
        let Some(fetch) = self.fetches.get_mut(&number).filter(|it| it.block.is_none()) else {
            return;
        };
        if full.block.hash() == fetch.hash && full.is_consistent() {
            // The hash does not cover the decision, so the sender could have put anything there.
            fetch.block = Some(Arc::new(FullBlock { decision: Bytes::new(), ..full }));
        } else {
            self.misses[from.index()] = self.misses[from.index()].saturating_add(1);
            self.handle_refusal(from, number);
        }
    }

    pub fn handle_refusal(&mut self, from: ValidatorId, number: BlockNumber) {
        if let Some(fetch) = self.fetches.get_mut(&number).filter(|it| it.refusals_left > 0)
            && fetch.awaited.contains(from)
        {
            fetch.awaited.remove(from);
            fetch.refusals_left -= 1;
        }
    }

    /// The oldest block, if it has come. So blocks are taken in rising order.
    pub fn take(&mut self) -> Option<Arc<FullBlock>> {
        self.fetches.first_entry().filter(|it| it.get().block.is_some())?.remove().block
    }

    /// Whom to ask now, and for which block.
    pub fn poll(&mut self, timer: &mut Timer) -> Vec<(BlockNumber, ValidatorSet)> {
        let mut due = Vec::new();
        for (number, fetch) in self.fetches.iter_mut().filter(|(_, it)| it.block.is_none()) {
            if timer.reached(fetch.timeout) {
                for late in std::mem::take(&mut fetch.awaited).iter() {
                    self.misses[late.index()] = self.misses[late.index()].saturating_add(1);
                }
                fetch.width = (2 * fetch.width).min(self.thresholds.f + 1);
                (fetch.refusals_left, fetch.timeout) = (self.thresholds.n, timer.now + ASK_AGAIN);
                timer.reached(fetch.timeout);
            }
            let mut asked = ValidatorSet::default();
            while fetch.awaited.len() < fetch.width {
                if fetch.awaited.insert(fetch.sources[0]) {
                    asked.insert(fetch.sources[0]);
                }
                fetch.sources.rotate_left(1);
            }
            due.extend((!asked.is_empty()).then_some((*number, asked)));
        }
        due
    }
}
