//! The parts of a retriever, and what passes between its rules and its policy at any time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Quota, Signer, Slot, Thresholds, ValidatorId, ValidatorSet, Verifier};

use crate::policy::parameters::retrieval::{schedule, search};
use crate::policy::retrieval::{News, RetrievalPolicy};
use crate::retrieval::{
    Backfill, Backlog, CheckpointSigner, Checkpoints, DownloadBuffer, Holdings, Intervals, Proofs,
    Requests, Restoring, Serving, Step,
};
use crate::wire::Channel;

/// The retrieval of one validator or mirror.
pub struct Retriever {
    pub(super) me: ValidatorId,
    pub(super) thresholds: Thresholds,
    pub(super) policy: RetrievalPolicy,
    pub(super) backlog: Backlog,
    pub(super) requests: Requests,
    pub(super) holdings: Holdings,
    pub(super) buffer: DownloadBuffer,
    pub(super) restoring: Restoring,
    pub(super) backfill: Backfill,
    pub(super) serving: Serving,
    pub(super) signer: CheckpointSigner,
    pub(super) checkpoints: Checkpoints,
    pub(super) proofs: Proofs,
    /// The slots that readers want, until the next poll.
    pub(super) recalls: Vec<Range<Slot>>,
    pub(super) inspect_at: Duration,
    /// How far all peers have been told that it has retrieved.
    pub(super) announced: Slot,
    /// The mirrors that have connected, and so are told as well.
    pub(super) mirrors: ValidatorSet,
    pub(super) step: Step,
    pub(super) deadline: Duration,
}

impl Retriever {
    /// Goes on from a whole log of `retrieved` slots. Give it the newest stored block first.
    /// `random` must be drawn afresh at every start, to keep its requests apart from earlier ones.
    pub fn new(
        verifier: Arc<dyn Verifier>,
        signer: Arc<dyn Signer>,
        retrieved: Slot,
        random: u64,
    ) -> Self {
        let (me, thresholds) = (signer.id(), verifier.thresholds());
        // An old block was made under the quota of its time, which may have been the highest.
        let highest = Quota { batches_per_s: u32::MAX, ..verifier.rules().default_quota };
        let largest_block = Channel::Control.largest_message(thresholds, highest);
        let ack_resend =
            schedule::ACK_RESEND * thresholds.n.max(schedule::ACK_RESEND_LEAST_N) as u32;
        let intervals = Intervals {
            backfill_retry: search::RETRY,
            hash_timeout: search::HASH_TIMEOUT,
            collection: schedule::COLLECTION * thresholds.n as u32,
            ack_resend,
        };
        Self {
            me,
            thresholds,
            policy: RetrievalPolicy::new(me, thresholds),
            backlog: Backlog::default(),
            requests: Requests::new(largest_block, random),
            holdings: Holdings::new(me, thresholds),
            buffer: DownloadBuffer::new(thresholds, retrieved, schedule::APPEND_RETRY),
            restoring: Restoring::new(me, thresholds),
            backfill: Backfill::new(thresholds, intervals),
            serving: Serving::new(thresholds, schedule::BLOCK_LAG),
            signer: CheckpointSigner::new(signer, thresholds.n),
            checkpoints: Checkpoints::new(verifier, intervals),
            proofs: Proofs::default(),
            recalls: Vec::new(),
            inspect_at: Duration::ZERO,
            announced: Slot(0),
            mirrors: ValidatorSet::default(),
            step: Step::default(),
            deadline: Duration::ZERO,
        }
    }

    /// Tells the policy which chunks the buffer has gained, and which of `slots` need no more.
    pub(super) fn tell_progress(&mut self, now: Duration, slots: &[Slot]) {
        for (slot, from, owner) in self.holdings.accepted.drain(..) {
            self.policy.tell(now, News::Chunk { slot, from, owner });
        }
        for slot in slots.iter().filter(|slot| self.buffer.gathering(**slot).is_none()) {
            self.policy.tell(now, News::Unwanted(*slot..slot.next()));
        }
    }
}
