//! What the gateway needs of an outbox, wherever that is kept.

use std::sync::Arc;

use tidelog_core::{Payment, Slot, Validity};

use super::digests::{Fingerprint, KeyHash};
use super::identity::{Draft, Identity, Seal};
use super::promise::Promise;
use super::settlement::{Outcome, Settlement};
use super::usage::Condition;
use crate::Refusal;

/// The durable record of keys. Several gateways may share one.
///
/// - **Nothing is returned before it is durable**, whichever gateway wrote it.
/// - **A key gets one envelope and one outcome.** The first stamp and the first outcome win.
/// - **While the store is away**, calls fail with [`Refusal::Halted`], which applications see as 503.
///   A call that failed or was cancelled may have taken effect. The outbox reconnects by itself.
///
/// Many requests call `accept` and `status` at once, and should share commits. The other calls come from
/// one courier, which after any failure begins again with [`unsettled`](Self::unsettled).
#[tonic::async_trait]
pub trait Outbox: Send + Sync {
    /// What makes the drafts for this outbox.
    fn identity(&self) -> Identity;

    /// How much it holds, or why it cannot be used. This must not wait for the store.
    fn condition(&self) -> Condition;

    /// Answers each of `drafts`, and adds those with new keys. A key may come twice.
    ///
    /// If some key is new and there is no room, none is added, and the refusal is [`Refusal::Busy`]
    /// for memory or [`Refusal::Full`] for the disk.
    async fn accept(&self, drafts: Arc<[Draft]>) -> Result<Vec<Answer>, Refusal>;

    /// What has become of the payment with `key`, if there is one.
    async fn status(&self, key: KeyHash) -> Result<Option<Known>, Refusal>;

    /// The stamped payments without an outcome that this gateway is to send, in the order in which they
    /// were first sent. Payments that lie side by side in the log share a proof.
    async fn unsettled(&self) -> Result<Vec<Payment>, Refusal>;

    /// Waits until [`stamp`](Self::stamp) is likely to return something. An idle courier waits here, and
    /// asks for no head of the log.
    async fn until_work(&self);

    /// Gives about a megabyte of the oldest payments without a validity this one, and returns them for
    /// sending. It may also return payments that another gateway has stamped and then left, as they are.
    /// If there are none it may wait a second for some, which are then accepted and stamped in one commit.
    async fn stamp(&self, validity: Validity) -> Result<Vec<Payment>, Refusal>;

    /// Records the outcomes of payments that `unsettled` or `stamp` has returned. One that another
    /// gateway has settled first stays as it is.
    async fn settle(&self, settlements: Vec<Settlement>) -> Result<(), Refusal>;

    /// Whether it puts [seals](Seal) on payments. If so, the gateway shows those that it finds in the log
    /// to [`owns`](Self::owns).
    fn sealing(&self) -> Sealing {
        Sealing::Never
    }

    /// Whether this very outbox has made `seal`, which is in the log at `slot`. If not, it is old or a
    /// copy, and must remember that and never open again.
    async fn owns(&self, _seal: Seal, _slot: Slot) -> Result<bool, Refusal> {
        Ok(true)
    }
}

/// Where the log could hold a seal of an outbox's identity that the outbox has not made.
#[derive(Clone, Copy, Debug)]
pub enum Sealing {
    /// Nowhere, for it makes none.
    Never,
    /// Only in slots to come, for this start has made the outbox.
    New,
    /// From this slot on, which is the last that it knew of when it was opened.
    Since(Slot),
}

/// The answer to a payment.
#[derive(Debug)]
pub enum Answer {
    /// It is pending: since now if it is `new`, or since an earlier request.
    Pending {
        /// Its outcome, whichever gateway writes that.
        promise: Promise,
        /// Whether this request added it.
        new: bool,
    },
    /// An earlier request added it, and it is settled.
    Settled(Outcome),
    /// Its key belongs to another payment.
    Conflict,
}

/// What is known of a key.
#[derive(Debug)]
pub enum Known {
    /// Its payment has no outcome yet.
    Pending,
    /// Its payment has an outcome.
    Settled(Settled),
}

/// What is kept of a payment that has an outcome.
#[derive(Debug)]
pub struct Settled {
    /// That outcome.
    pub outcome: Outcome,
    /// Tells a retry from another payment, and the right receipt from a wrong one.
    pub fingerprint: Fingerprint,
    /// The settlement that holds it. An old key has none, and its receipt is fetched from the log.
    pub settlement: Option<Arc<Settlement>>,
}
