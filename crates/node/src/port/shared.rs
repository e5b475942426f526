//! What the handlers of all requests share.

use super::carrying::Streams;
use super::epochs::Epochs;
use super::member_metrics::OverviewSource;
use super::metrics::{Metrics, StatusSource};
use super::order_proofs::OrderProofs;
use super::permit::Permit;
use super::proposals::Proposals;
use super::receipt_room::ReceiptRoom;
use super::receipts::Receipts;
use super::rejection::Rejection;
use super::submissions::Submissions;
use super::tamper::Tamper;
use super::topic_indexes::TopicIndexes;
use crate::notice::Notice;
use crate::reading::{Reader, ShardStores};
use parking_lot::RwLock;
use prost::Message;
use std::sync::{Arc, OnceLock};
use tidelog_api::{Handovers, Membership, Overview, Proposed, ReceiptKind, State, Status};
use tidelog_core::{ApprovedCharter, Quota, Slot};
use tidelog_daemon::DiskWatch;
use tokio::sync::watch;

/// What requests are served from, for as long as a [`Backend`](super::Backend) lasts.
pub struct Services {
    pub submissions: Submissions,
    pub streams: Arc<Streams>,
    pub epochs: Epochs,
    pub proposals: Proposals,
    /// How many slots are ordered here. Whatever is submitted from now on gets a later one.
    pub ordered: watch::Receiver<Slot>,
    pub notice: watch::Receiver<Option<Notice>>,
    pub receipts: Arc<Receipts>,
    pub log: Reader,
    pub order: OrderProofs,
    pub topics: TopicIndexes,
}

impl Services {
    /// What messages call this node.
    pub fn role(&self) -> &'static str {
        if self.epochs.is_mirror() { "mirror" } else { "validator" }
    }

    /// Whether `slot` is, or will be, in this node's own log.
    pub fn downloads(&self, slot: Slot) -> bool {
        !self.log.stores().is_vote_only() && slot >= self.log.first_slot()
    }
}

/// What all connections share.
pub struct Shared {
    pub services: RwLock<Option<Arc<Services>>>,
    /// A shard has this, and never any services.
    pub shard: OnceLock<Arc<ShardStores>>,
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
        let why_not = || match (self.status)() {
            it if matches!(it.membership(), Membership::Newcomer | Membership::Outdated) => {
                Rejection::Unavailable(it.detail)
            }
            it if it.shard => Rejection::Unavailable("this is a shard; ask its mirror".into()),
            _ => Rejection::away(),
        };
        let services = self.services.read().clone();
        services.ok_or_else(why_not)
    }

    /// The same for a submission, which a mirror has no lane for.
    pub fn services_with_lane(&self) -> Result<Arc<Services>, Rejection> {
        let services =
            Some(self.services()?).filter(|it| !it.epochs.is_mirror()).ok_or(Rejection::Mirror)?;
        services.epochs.require_member().map(|()| services)
    }

    /// The proofs that a client in `from_epoch` lacks, or as many as fit an answer.
    pub async fn handovers(
        &self,
        permit: &Permit,
        from_epoch: u64,
    ) -> Result<(Handovers, ReceiptRoom), Rejection> {
        let services = self.services()?;
        let mut page = Handovers::page(&services.epochs.newest().handovers, from_epoch);
        let notice = services.notice.borrow().map(|it| it.left_in(page.epoch));
        page.notice_ms = Some(notice.unwrap_or_default().as_millis() as u32);
        // Pages that fill the client's budget may be waiting for these very proofs, so this may take its reserve.
        let room = permit.receipt_room(2 * page.encoded_len()).await;
        Ok((page, room))
    }

    /// Has `approved` ordered, unless it is refused or has been.
    pub async fn propose(
        &self,
        permit: &Permit,
        approved: ApprovedCharter,
    ) -> Result<Proposed, Rejection> {
        let services = self.services()?;
        let propose = async {
            self.services_with_lane()?;
            self.require_at_work()?;
            services.proposals.propose(approved.clone(), permit).await
        };
        // It is asked afterwards, since the charter may take effect while it is being checked.
        match (propose.await, services.proposals.is_in_force(&approved)) {
            (Err(why), false) => Err(why),
            (_, in_force) => Ok(Proposed { in_force }),
        }
    }

    /// Fails, and says where to read, unless this node downloads the log `from` that slot on. What a validator
    /// that only votes has of the log is old, and would never grow.
    pub fn require_log(&self, services: &Services, from: Slot) -> Result<(), Rejection> {
        if services.downloads(from) {
            return Ok(());
        }
        if !services.log.stores().is_vote_only() {
            return Err(Rejection::BeforeFirstSlot(services.log.first_slot()));
        }
        let mirrors = Vec::from_iter((self.overview)().mirrors.into_iter().map(|it| it.name));
        Err(Rejection::VoteOnly(match mirrors.is_empty() {
            true => "another validator".into(),
            false => format!("a mirror: {}", mirrors.join(", ")),
        }))
    }

    /// Fails if a receipt of this `kind` may never come. When a quorum says that it only votes, at most f
    /// honest validators download, and they cannot certify a checkpoint (rule U6). Where validators
    /// are known to only vote, so may those that have not been heard from.
    pub fn require_receipts(&self, kind: ReceiptKind) -> Result<(), Rejection> {
        if kind == ReceiptKind::Pages {
            return Ok(());
        }
        let Overview { members, quorum, agree, .. } = (self.overview)();
        let says = members.iter().map(|it| it.status.as_ref().map(|it| it.vote_only));
        let [voters, unheard] =
            [Some(true), None].map(|it| says.clone().filter(|said| *said == it).count());
        if voters + unheard < quorum as usize || (voters == 0 && agree == 0) {
            return Ok(());
        }
        if voters < quorum as usize {
            return Err(Rejection::Unavailable(
                "it has yet to hear that enough validators download the log for compact receipts, so \
                 nothing was submitted".into(),
            ));
        }
        Err(Rejection::Invalid(
            "too few validators download the log for compact receipts, so nothing was submitted; ask for \
             page receipts, in gRPC with a `wish` for RECEIPT_KIND_PAGES".into(),
        ))
    }

    /// Why this node's prefix may be shorter than one that it has served before, if it may.
    pub fn why_not_caught_up(
        &self,
        Services { log, epochs, .. }: &Services,
    ) -> Option<&'static str> {
        if epochs.require_member().is_err() {
            return Some("taking no part in its epoch");
        }
        let status = (self.status)();
        let is_restoring =
            status.retrieved < status.ordered.min(log.stores().prefix_before_loss().0);
        match status.state() {
            State::Mirroring if status.catching_up => Some("catching up"),
            State::Voting | State::Mirroring => {
                is_restoring.then_some("restoring what it has lost")
            }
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
        let status = self.progress()?;
        if status.membership() != Membership::Member {
            return Err(Rejection::Unavailable(status.detail));
        }
        require_no_lagging_mirror(&status)?;
        let why = self.services.read().as_ref().and_then(|it| it.submissions.why_all_are_held_up());
        why.map_or(Ok(()), |why| Err(Rejection::Unavailable(why.into())))
    }

    /// The node's status if it is at work and making progress, or why it is not.
    pub fn progress(&self) -> Result<Status, Rejection> {
        let status = self.require_at_work()?;
        let seconds = status.stalled_ms / 1000;
        let why = || Rejection::Unavailable(format!("the log has not moved here for {seconds} s"));
        (!status.is_stalled()).then_some(status).ok_or_else(why)
    }

    /// The node's status if it is voting or mirroring, or why it is not.
    pub fn require_at_work(&self) -> Result<Status, Rejection> {
        let status = (self.status)();
        let role = status.role();
        let why = match status.state() {
            state if state.is_at_work() => return Ok(status),
            state if status.detail.is_empty() => format!("this {role} is {}", state.name()),
            state => format!("this {role} is {}: {}", state.name(), status.detail),
        };
        Err(Rejection::Unavailable(why))
    }
}

pub fn require_no_lagging_mirror(status: &Status) -> Result<(), Rejection> {
    let Status { retrieved, ordered, .. } = status;
    let why =
        || format!("this mirror is catching up, and is at slot {retrieved} of {ordered} or more");
    if status.is_lagging_mirror() { Err(Rejection::Unavailable(why())) } else { Ok(()) }
}
