//! What the handlers of all requests share.

use super::attester::Attester;
use super::carrying::Streams;
use super::member_metrics::OverviewSource;
use super::metrics::{Metrics, StatusSource};
use super::order_proofs::OrderProofs;
use super::receipts::Receipts;
use super::rejection::Rejection;
use super::submissions::Submissions;
use super::tamper::Tamper;
use super::topic_indexes::TopicIndexes;
use crate::reading::Reader;
use bytes::Bytes;
use parking_lot::RwLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use tidelog_api::{State, Status};
use tidelog_core::{Quota, Slot, Verifier};
use tidelog_daemon::DiskWatch;
use tokio::sync::watch;

/// What requests are served from, for as long as a [`Backend`](super::Backend) lasts.
pub struct Services {
    pub submissions: Submissions,
    pub streams: Arc<Streams>,
    pub verifier: Arc<dyn Verifier>,
    /// Whether unsigned payments have ceased to count (rule X17).
    pub is_cut_over: Arc<AtomicBool>,
    /// How many slots are ordered here. Whatever is submitted from now on gets a later one.
    pub ordered: watch::Receiver<Slot>,
    pub receipts: Arc<Receipts>,
    pub log: Reader,
    pub order: OrderProofs,
    pub topics: TopicIndexes,
    /// Only a mirror has one.
    pub attester: Option<Arc<Attester>>,
}

impl Services {
    /// Fails at a mirror, which has no lane for what is submitted.
    pub fn require_seat(&self) -> Result<(), Rejection> {
        if self.attester.is_some() { Err(Rejection::Mirror) } else { Ok(()) }
    }

    /// Whether `transaction` may be submitted as plain bytes: nobody should take its receipt for a payment's.
    pub fn check_plain(&self, transaction: &Bytes) -> Result<(), Rejection> {
        self.require_seat()?;
        Rejection::check_unsigned(transaction, self.is_cut_over.load(Relaxed))
    }
}

/// What all connections share.
pub struct Shared {
    pub services: RwLock<Option<Arc<Services>>>,
    pub status: StatusSource,
    pub overview: OverviewSource,
    /// That of this validator's lane.
    pub quota: Quota,
    pub disk: OnceLock<DiskWatch>,
    pub metrics: Arc<Metrics>,
    pub tamper: Option<Arc<dyn Tamper>>,
}

impl Shared {
    pub fn services(&self) -> Result<Arc<Services>, Rejection> {
        self.services.read().clone().ok_or_else(Rejection::away)
    }

    /// Why this validator's prefix may be shorter than one that it has served before, if it may.
    pub fn why_not_caught_up(&self, log: &Reader) -> Option<&'static str> {
        let status = (self.status)();
        let is_restoring =
            status.retrieved < status.ordered.min(log.stores().prefix_before_loss().0);
        match status.state() {
            State::Voting => is_restoring.then_some("restoring what it has lost"),
            state => Some(state.name()),
        }
    }

    pub fn why_submissions_wait(&self) -> Option<&'static str> {
        self.services.read().as_ref()?.submissions.why_held_up()
    }

    /// Whether clients should be sent here, or why not.
    pub fn readiness(&self) -> Result<(), Rejection> {
        let disk = self.disk.get().map_or(Ok(()), DiskWatch::check);
        disk.map_err(|hang| Rejection::Unavailable(hang.to_string()))?;
        self.progress()?;
        self.why_submissions_wait().map_or(Ok(()), |why| Err(Rejection::Unavailable(why.into())))
    }

    /// Whether the validator is voting and making progress, or why not.
    pub fn progress(&self) -> Result<(), Rejection> {
        let status = self.require_voting()?;
        let seconds = status.stalled_ms / 1000;
        let why = || Rejection::Unavailable(format!("the log has not moved here for {seconds} s"));
        (!status.is_stalled()).then_some(()).ok_or_else(why)
    }

    /// The validator's status if it is voting, or why it is not.
    pub fn require_voting(&self) -> Result<Status, Rejection> {
        let status = (self.status)();
        let why = match status.state() {
            State::Voting => return Ok(status),
            state if status.detail.is_empty() => format!("this validator is {}", state.name()),
            state => format!("this validator is {}: {}", state.name(), status.detail),
        };
        Err(Rejection::Unavailable(why))
    }
}
