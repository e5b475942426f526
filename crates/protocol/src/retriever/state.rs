//! The parts of a retriever, and what passes between its rules and its policy at any time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{NodeId, Peer, Quota, Signer, Sizes, Slot, Thresholds, Verifier};

use crate::policy::parameters::retrieval::{prefetch, schedule, search};
use crate::policy::retrieval::{Action, Dealer, RetrievalPolicy};
use crate::retrieval::{
    Backfills, Backlog, CheckpointSigner, Checkpoints, DownloadBuffer, Holdings, Intervals,
    Notices, Prefetched, Proofs, Requests, Restoring, Serving, Step, Task,
};
use crate::wire::Channel;
use crate::wire::dealing::Report;
use crate::wire::retrieval::Message;

/// What a validator does, and a mirror does not.
pub(super) struct Duties {
    pub signer: CheckpointSigner,
    pub restoring: Restoring,
    pub notices: Notices,
}

/// The retrieval of one validator or mirror.
pub struct Retriever {
    pub(super) me: Peer,
    pub(super) thresholds: Thresholds,
    pub(super) sizes: Sizes,
    pub(super) policy: RetrievalPolicy,
    pub(super) backlog: Backlog,
    pub(super) requests: Requests,
    pub(super) holdings: Holdings,
    pub(super) buffer: DownloadBuffer,
    pub(super) prefetched: Prefetched,
    pub(super) backfill: Backfills,
    pub(super) serving: Serving,
    pub(super) checkpoints: Checkpoints,
    pub(super) proofs: Proofs,
    pub(super) duties: Option<Duties>,
    /// The epoch that it is in.
    pub(super) epoch: u64,
    /// Every shard of the cluster, with its coordinator.
    pub(super) shards: Arc<BTreeMap<NodeId, NodeId>>,
    /// Only at a mirror that has shards.
    pub(super) dealer: Option<Dealer>,
    /// At a shard: what to tell its coordinator in the next poll, and when to say how it is doing.
    pub(super) reports: Vec<Report>,
    pub(super) report_at: Duration,
    /// From when on a poll tells it of the load, even with nothing else to report.
    pub(super) load_at: Duration,
    /// The slots that readers want, until the next poll.
    pub(super) recalls: Vec<Range<Slot>>,
    /// The unclean slots whose chunks are wanted, until the next poll.
    pub(super) evidence_recalls: Vec<Slot>,
    /// Whether the next poll looks for damage: at an inspection, and when a repair has ended.
    pub(super) is_repair_due: bool,
    /// Damage before this slot has had its turn, and waits for the next inspection.
    pub(super) repair_from: Slot,
    pub(super) inspect_at: Duration,
    /// While many shares are wanted, when the stores are asked for more between two inspections.
    pub(super) more_shares_at: Option<Duration>,
    /// How far all peers have been told that it has retrieved.
    pub(super) announced: Slot,
    pub(super) step: Step,
    pub(super) deadline: Duration,
}

impl Retriever {
    /// Goes on from a whole log of `retrieved` slots. Give it the newest stored block first.
    pub fn new(verifier: Arc<dyn Verifier>, signer: Arc<dyn Signer>, retrieved: Slot) -> Self {
        let me = signer.id();
        let duties = Duties {
            signer: CheckpointSigner::new(signer),
            restoring: Restoring::new(me, verifier.sizes().clone()),
            notices: Notices::new(prefetch::NOTICE_GAP),
        };
        Self::with(verifier, me.into(), Some(duties), retrieved)
    }

    /// The same at a mirror, which signs nothing and owes no share (rule U3).
    pub fn at_mirror(verifier: Arc<dyn Verifier>, me: NodeId, retrieved: Slot) -> Self {
        Self::with(verifier, Peer::Mirror(me), None, retrieved)
    }

    fn with(
        verifier: Arc<dyn Verifier>,
        me: Peer,
        duties: Option<Duties>,
        retrieved: Slot,
    ) -> Self {
        let (thresholds, sizes) = (verifier.thresholds(), verifier.sizes().clone());
        // An old block was made under the quota of its time, which may have been the highest.
        let highest = Quota { batches_per_s: u32::MAX, ..verifier.rules().default_quota };
        let largest_block = Channel::Control.largest_message(sizes.largest(), highest);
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
            policy: RetrievalPolicy::new(me, &sizes),
            backlog: Backlog::default(),
            requests: Requests::new(largest_block),
            holdings: Holdings::new(me, thresholds),
            buffer: DownloadBuffer::new(sizes.largest(), retrieved, schedule::APPEND_RETRY),
            prefetched: Prefetched::default(),
            backfill: Backfills::new(thresholds, intervals),
            serving: Serving::new(&sizes, schedule::BLOCK_LAG),
            checkpoints: Checkpoints::new(verifier, intervals),
            proofs: Proofs::default(),
            duties,
            epoch: 0,
            shards: Arc::default(),
            dealer: None,
            reports: Vec::new(),
            report_at: Duration::ZERO,
            load_at: Duration::ZERO,
            recalls: Vec::new(),
            evidence_recalls: Vec::new(),
            is_repair_due: false,
            repair_from: Slot(0),
            inspect_at: Duration::ZERO,
            more_shares_at: None,
            announced: Default::default(),
            step: Step::default(),
            deadline: Duration::ZERO,
            sizes,
        }
    }

    /// Begins every search anew, since what f + 1 seats have said may be the word of too few, or of too many
    /// liars, once there is another number of them (rule H12). It goes on answering its peers and readers.
    pub(super) fn resize(&mut self, now: Duration, verifier: Arc<dyn Verifier>) {
        self.policy.cancel_all(now);
        self.act();
        self.requests.poll(&mut self.step);
        let fresh = Self::with(verifier, self.me, self.duties.take(), self.buffer.retrieved());
        let old = std::mem::replace(self, fresh);
        (self.backlog, self.proofs, self.step) = (old.backlog, old.proofs, old.step);
        self.serving.take_over(old.serving);
        self.buffer.take_over(old.buffer);
        self.shards = old.shards;
        if let Some((duties, me)) = self.duties.as_mut().zip(self.me.seat()) {
            duties.restoring = Restoring::new(me, self.sizes.clone());
        }
    }

    /// Whose it is.
    pub fn me(&self) -> Peer {
        self.me
    }

    /// Those of its cluster.
    pub fn thresholds(&self) -> Thresholds {
        self.thresholds
    }

    /// `None` unless this is a shard.
    pub(super) fn coordinator(&self) -> Option<Peer> {
        let Peer::Mirror(me) = self.me else { return None };
        self.shards.get(&me).copied().map(Peer::Mirror)
    }

    /// A mirror does, and passes on to a shard only what that needs.
    pub(super) fn takes_notices(&self) -> bool {
        self.me.is_mirror() && self.coordinator().is_none()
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
