//! Fetching the newest blocks, and taking those whose hashes f + 1 validators have acked (rule U1).
//!
//! The validator whose ack comes first is asked for the block at once, so that the block is usually
//! here before the last ack. If it is not, the signer that has lately been quickest is asked too, and
//! more whenever that takes longer than usual. A mirror that is far behind takes only the newest
//! blocks here, and retrieval fills the gap (rule R7).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::{BlockNumber, Digest, FullBlock, Slot, Thresholds, ValidatorId};

use super::acks::Acked;
use crate::timer::Timer;
use crate::wire::FeedRequest;
use crate::wire::abridged::complete;

/// How many acked blocks are fetched at once. One more pushes out the second oldest, so that the
/// oldest is sure to come, however slow the link.
const AT_ONCE: usize = 16;
/// How many blocks after the head may be asked for before their acks are complete.
const EARLY: u64 = 4;
/// The least and the most time for which answers are awaited, before more validators are asked.
const WAIT: (Duration, Duration) = (Duration::from_millis(50), Duration::from_secs(4));
/// What a validator is expected to take before it has been asked.
const FIRST_GUESS: Duration = Duration::from_millis(100);
/// How long a validator is passed over after a refusal, and after a false block.
const REST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

#[derive(Clone, Copy)]
struct Source {
    /// How long its last answer took, or was awaited in vain.
    took: Duration,
    rests_until: Duration,
}

/// A request for a block whose hash is not known yet.
struct Early {
    asked: (ValidatorId, Duration),
    block: Option<FullBlock>,
}

struct Fetch {
    hash: Digest,
    block: Option<Arc<FullBlock>>,
    /// Who is yet to be asked in this round: at first the signers, and then all validators.
    unasked: Vec<ValidatorId>,
    /// Who owes an answer, and since when.
    awaited: BTreeMap<ValidatorId, Duration>,
    /// How many to ask at the next poll.
    to_ask: usize,
    /// How often the wait has run out, and when it does next.
    timeouts: u32,
    timeout: Duration,
    /// Whether an answer was false. The cause may be the mirror's own table of accounts, as after a
    /// fork, so the block is then asked for with all rows.
    is_doubted: bool,
}

pub(super) struct Blocks {
    thresholds: Thresholds,
    sources: Vec<Source>,
    early: BTreeMap<BlockNumber, Early>,
    fetches: BTreeMap<BlockNumber, Fetch>,
}

impl Blocks {
    pub fn new(thresholds: Thresholds) -> Self {
        let sources = vec![Source { took: FIRST_GUESS, rests_until: Duration::ZERO }; thresholds.n];
        Self { thresholds, sources, early: BTreeMap::new(), fetches: BTreeMap::new() }
    }

    /// Whether to ask `from` for a block that it alone may have acked so far.
    pub fn asks_early(
        &mut self,
        now: Duration,
        head: BlockNumber,
        from: ValidatorId,
        number: BlockNumber,
    ) -> bool {
        self.early.retain(|number, _| *number > head);
        let is_due = (head.next()..=head.plus(EARLY)).contains(&number)
            && !(self.early.contains_key(&number) || self.fetches.contains_key(&number))
            && now >= self.sources[from.index()].rests_until;
        self.early.extend(is_due.then_some((number, Early { asked: (from, now), block: None })));
        is_due
    }

    /// Starts on a block after the `head` whose acks are complete.
    pub fn want(&mut self, now: Duration, head: &FullBlock, number: BlockNumber, acked: &Acked) {
        let early = self.early.remove(&number);
        let awaited = early.iter().filter(|it| it.block.is_none()).map(|it| it.asked);
        let awaited = BTreeMap::from_iter(awaited);
        let signers = acked.acks.iter().map(|ack| ack.signer);
        self.fetches.entry(number).or_insert(Fetch {
            hash: acked.hash,
            block: None,
            unasked: signers.filter(|id| !awaited.contains_key(id)).collect(),
            awaited,
            to_ask: 0,
            timeouts: 0,
            timeout: now,
            is_doubted: false,
        });
        if let Some(Early { asked: (from, _), block: Some(full) }) = early {
            self.handle_block(now, head, from, full);
        }
        if self.fetches.len() > AT_ONCE
            && let Some(&second) = self.fetches.keys().nth(1)
        {
            self.fetches.remove(&second);
        }
    }

    /// Whether any acked block is being fetched.
    pub fn is_busy(&self) -> bool {
        !self.fetches.is_empty()
    }

    /// Keeps `full` if it is the block that was acked, or until that can be told.
    pub fn handle_block(
        &mut self,
        now: Duration,
        head: &FullBlock,
        from: ValidatorId,
        full: FullBlock,
    ) {
        let (number, source) = (full.block.number, &mut self.sources[from.index()]);
        let is_owed = |it: &&mut Early| it.asked.0 == from && it.block.is_none();
        if let Some(early) = self.early.get_mut(&number).filter(is_owed) {
            (source.took, early.block) = (now - early.asked.1, Some(full));
        } else if let Some(fetch) = self.fetches.get_mut(&number).filter(|it| it.block.is_none())
            && let Some(asked_at) = fetch.awaited.remove(&from)
        {
            let full =
                if fetch.is_doubted && full.is_consistent() { full } else { complete(full, head) };
            if full.block.hash() == fetch.hash && full.is_consistent() {
                source.took = now - asked_at;
                // The hash does not cover the decision, so the sender could have put anything there.
                fetch.block = Some(Arc::new(FullBlock { decision: Bytes::new(), ..full }));
            } else {
                (source.rests_until, fetch.to_ask) = (now + REST.1, fetch.to_ask + 1);
                fetch.is_doubted = true;
            }
        }
    }

    pub fn handle_refusal(&mut self, now: Duration, from: ValidatorId, number: BlockNumber) {
        let source = &mut self.sources[from.index()];
        source.rests_until = source.rests_until.max(now + REST.0);
        self.early.retain(|of, early| (*of, early.asked.0) != (number, from));
        if let Some(fetch) = self.fetches.get_mut(&number) {
            fetch.to_ask += usize::from(fetch.awaited.remove(&from).is_some());
        }
    }

    /// The oldest acked block, if it has come. So blocks are taken in rising order.
    pub fn take(&mut self, now: Duration) -> Option<Arc<FullBlock>> {
        let fetch = self.fetches.first_entry().filter(|it| it.get().block.is_some())?.remove();
        for (slower, asked_at) in fetch.awaited {
            let took = &mut self.sources[slower.index()].took;
            *took = (now - asked_at).max(*took);
        }
        fetch.block
    }

    /// Whom to ask now, and for what. The mirror's newest block ends at slot `ordered`.
    pub fn poll(&mut self, ordered: Slot, timer: &mut Timer) -> Vec<(ValidatorId, FeedRequest)> {
        let (now, mut due) = (timer.now, Vec::new());
        let source = |id: &ValidatorId| self.sources[id.index()];
        for (number, fetch) in self.fetches.iter_mut().filter(|(_, it)| it.block.is_none()) {
            let is_late = timer.reached(fetch.timeout);
            if !is_late && fetch.to_ask == 0 {
                continue;
            }
            if is_late && fetch.unasked.is_empty() {
                fetch.unasked.extend(self.thresholds.validators());
            }
            fetch.unasked.sort_by_key(|id| (now < source(id).rests_until, source(id).took));
            if is_late {
                let factor = 1 << fetch.timeouts.min(8);
                let usual = (2 * source(&fetch.unasked[0]).took).max(WAIT.0);
                fetch.to_ask = (factor as usize).min(self.thresholds.f + 1);
                fetch.timeouts = fetch.timeouts.saturating_add(1);
                fetch.timeout = now + (usual * factor).min(WAIT.1);
                timer.reached(fetch.timeout);
            }
            let count = std::mem::take(&mut fetch.to_ask).min(fetch.unasked.len());
            let since = if fetch.is_doubted { Slot(0) } else { ordered };
            for id in fetch.unasked.drain(..count) {
                fetch.awaited.entry(id).or_insert(now);
                due.push((id, FeedRequest::Abridged(*number, since)));
            }
        }
        due
    }
}
