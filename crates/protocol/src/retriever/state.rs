//! The parts of a retriever, and what passes between its rules and its policy at any time.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Quota, Signer, Slot, Thresholds, ValidatorId, Verifier};

use crate::policy::parameters::retrieval::{schedule, search};
use crate::policy::retrieval::{Action, RetrievalPolicy};
use crate::retrieval::{
    Backfill, Backlog, CheckpointSigner, Checkpoints, DownloadBuffer, Holdings, Intervals,
    LegacyBounds, Proofs, Requests, Restoring, Serving, Step, Task,
};
use crate::wire::Channel;
use crate::wire::retrieval::{Legacy, Message};

/// One validator's retrieval.
pub struct Retriever {
    pub(super) me: ValidatorId,
    pub(super) thresholds: Thresholds,
    pub(super) policy: RetrievalPolicy,
    pub(super) backlog: Backlog,
    pub(super) requests: Requests,
    pub(super) holdings: Holdings,
    pub(super) buffer: DownloadBuffer,
    pub(super) backfill: Backfill,
    pub(super) serving: Serving,
    pub(super) signer: CheckpointSigner,
    pub(super) checkpoints: Checkpoints,
    pub(super) proofs: Proofs,
    pub(super) restoring: Restoring,
    pub(super) legacy: LegacyBounds,
    /// The slots that readers want, until the next poll.
    pub(super) recalls: Vec<Range<Slot>>,
    /// The unclean slots whose chunks are wanted, until the next poll.
    pub(super) evidence_recalls: Vec<Slot>,
    /// Whether the next poll looks for damage: at an inspection, and when a repair has ended.
    pub(super) is_repair_due: bool,
    /// Damage before this slot has had its turn, and waits for the next inspection.
    pub(super) repair_from: Slot,
    pub(super) inspect_at: Duration,
    /// How far all peers have been told that it has retrieved, and what of the legacy slots.
    pub(super) announced: (Slot, Legacy),
    pub(super) step: Step,
    pub(super) deadline: Duration,
}

impl Retriever {
    /// Goes on from a whole log of `retrieved` slots. Give it the newest stored block first.
    pub fn new(verifier: Arc<dyn Verifier>, signer: Arc<dyn Signer>, retrieved: Slot) -> Self {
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
            requests: Requests::new(largest_block),
            holdings: Holdings::new(me, thresholds),
            buffer: DownloadBuffer::new(thresholds, retrieved, schedule::APPEND_RETRY),
            backfill: Backfill::new(thresholds, intervals),
            serving: Serving::new(thresholds, schedule::BLOCK_LAG),
            signer: CheckpointSigner::new(signer),
            checkpoints: Checkpoints::new(verifier.clone(), intervals),
            proofs: Proofs::default(),
            restoring: Restoring::new(me, thresholds),
            legacy: LegacyBounds::new(me, verifier),
            recalls: Vec::new(),
            evidence_recalls: Vec::new(),
            is_repair_due: false,
            repair_from: Slot(0),
            inspect_at: Duration::ZERO,
            announced: Default::default(),
            step: Step::default(),
            deadline: Duration::ZERO,
        }
    }

    /// Does what the policy has decided.
    pub(super) fn act(&mut self) {
        for action in self.policy.take_actions() {
            match action {
                Action::Request(peer, request) => {
                    self.requests.open(peer, &request);
                    self.step.send(peer, Message::Request(request));
                }
                Action::Repeat(peer, request) => {
                    self.requests.repeat(peer, request.id);
                    self.step.send(peer, Message::Request(request));
                }
                Action::Cancel(peer, id) => {
                    self.requests.close(peer, id);
                    self.step.send(peer, Message::Cancel(id));
                }
                Action::LookUp(slots) => {
                    let with_header = |slot| Some((slot, *self.buffer.gathering(slot)?));
                    let wanted: Vec<_> = slots.iter().copied().filter_map(with_header).collect();
                    debug_assert_eq!(wanted.len(), slots.len(), "the policy knows what is wanted");
                    self.step.start(Task::LookUp(wanted));
                }
            }
        }
    }

    /// Tells the policy which chunks the buffer has gained, and which of `slots` need no more.
    pub(super) fn tell_progress(&mut self, now: Duration, slots: &[Slot]) {
        for slot in self.holdings.unclean.drain(..) {
            if let Some(header) = self.buffer.gathering(slot) {
                self.policy.want_unclean(now, slot, *header);
            }
        }
        for (slot, from, owner) in self.holdings.accepted.drain(..) {
            self.policy.handle_chunk(slot, from, owner);
        }
        for slot in slots.iter().filter(|slot| self.buffer.gathering(**slot).is_none()) {
            self.policy.cancel(now, *slot);
        }
        self.act();
    }
}
