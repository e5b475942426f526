//! One gRPC stream of submissions.
//!
//! A session does one thing at a time, and waits for its client to take each answer. So a client
//! that does not read is not read from, and holds up nobody else.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{
    MAX_REQUEST_BYTES, Numbers, PageProof, Placement, ReceiptWish, Refused, SavedCompact,
    SavedPages, SubmitRequest, SubmitResponse,
};
use tidelog_core::{Digest, Quota};
use tidelog_listener::grpc;
use tokio::sync::mpsc;
use tokio::time::{MissedTickBehavior, interval};

use super::Right;
use super::permit::Permit;
use super::receipt_room::ReceiptRoom;
use super::receipts::ReadyReceipts;
use super::rejection::Rejection;
use super::shared::{Services, Shared};
use super::submissions::{Mailbox, Notice, Place, Settled};
use super::unproven::Unproven;

/// The orderer takes or refuses a group as a whole, so larger ones are cut up.
const GROUP_BYTES: u64 = 64 << 10;
/// A lane stands still until a group is paid for, so this many of them fit a second of its quota.
const GROUPS_PER_S: u64 = 8;
/// The number of `SubmitRequest.transactions` in the schema.
const TRANSACTIONS_FIELD: u32 = 2;
/// How often a stream that waits for compact receipts looks whether they can still come (rule U6).
const CHECKPOINTS_CHECKED: Duration = Duration::from_secs(2);
const NO_CHECKPOINTS: &str =
    "too few validators still download the log for compact receipts; ask for page receipts";

pub struct Session {
    pub shared: Arc<Shared>,
    pub services: Arc<Services>,
    pub permit: Permit,
    pub answers: mpsc::Sender<Result<(SubmitResponse, Option<ReceiptRoom>), Rejection>>,
}

impl Session {
    /// Serves until the client has sent its last request and all are answered.
    pub async fn serve(&self, body: Body) -> Result<(), Rejection> {
        let received = Arc::new(AtomicU64::new(0));
        let total = received.clone();
        let count = move |bytes: &Bytes| _ = total.fetch_add(bytes.len() as u64, Relaxed);
        let requests =
            self.permit.messages(Body::from_stream(body.into_data_stream().inspect_ok(count)));
        // What had arrived at the last window, unless a request has been completed since.
        let mut reported = None;
        // As a stream, a message that is half read survives being interrupted by a notice.
        let mut requests = pin!(stream::try_unfold(requests, async |mut requests| {
            Ok::<_, Rejection>(requests.next(MAX_REQUEST_BYTES).await?.map(|it| (it, requests)))
        }));
        let (mailbox, mut notices) = Mailbox::new(self.permit.client_id());
        let mut mailbox = Some(mailbox);
        let mut pending = FuturesUnordered::new();
        let mut unproven = Unproven::new(self.services.clone(), self.permit.clone());
        let mut wish: Option<ReceiptWish> = None;
        let mut windows = self.services.submissions.windows();
        let mut checks = interval(CHECKPOINTS_CHECKED);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let kind = wish.unwrap_or_default().kind();
            tokio::select! {
                _ = checks.tick(), if !pending.is_empty() => {
                    if let Err(Rejection::Invalid(_)) = self.shared.require_receipts(kind) {
                        return Err(Rejection::Unavailable(NO_CHECKPOINTS.into()));
                    }
                }
                Ok(()) = windows.changed(), if mailbox.is_some() => {
                    let window = *windows.borrow_and_update();
                    self.send(Outcome::Window(self.permit.narrow(window))).await;
                    let bytes = received.load(Relaxed);
                    if reported.replace(bytes).is_some_and(|it| it < bytes) {
                        self.send(Outcome::Received(bytes)).await;
                    }
                }
                request = requests.next(), if mailbox.is_some() => match (request, &mailbox) {
                    (Some(message), Some(mailbox)) => {
                        reported = None;
                        self.admit(mailbox, message?, &mut wish).await?;
                    }
                    _ => mailbox = None,
                },
                Some(notice) = notices.recv() => match notice {
                    Notice::Refused(place, why) => self.refuse(numbers(&place), why).await,
                    Notice::Accepted { first, count } => {
                        self.send(Outcome::Accepted(Numbers { first, count })).await;
                    }
                    Notice::Settled(it) if self.services.epochs.are_stale(&it.order.acks) => {
                        unproven.add(it.order.slot, it.places);
                    }
                    Notice::Settled(settled) => {
                        let wait = self.services.receipts.prepare(settled, kind, &self.permit).await?;
                        pending.push(wait);
                    }
                    Notice::Ordered(slot, places) => unproven.add(slot, places),
                },
                Some(proven) = unproven.next() => {
                    let (order, places) = proven?;
                    let settled = Settled::new(order.into(), places, &self.shared.metrics.save_seconds);
                    let wait = self.services.receipts.prepare(settled, kind, &self.permit).await?;
                    pending.push(wait);
                }
                Some(due) = pending.next() => self.deliver(due?).await?,
                else => return Ok(()),
            }
        }
    }

    async fn admit(
        &self,
        mailbox: &Mailbox,
        message: Bytes,
        wish: &mut Option<ReceiptWish>,
    ) -> Result<(), Rejection> {
        // The list of many tiny transactions is larger than their message.
        let count = grpc::count(&message, TRANSACTIONS_FIELD)?;
        let _list = self.permit.message(count * size_of::<Bytes>())?;
        let transactions = Vec::with_capacity(count);
        let mut request = SubmitRequest { transactions, ..SubmitRequest::default() };
        request.merge(message).map_err(|error| Rejection::Invalid(error.to_string()))?;
        let wished = request.wish.or(*wish).unwrap_or_default();
        if wish.replace(wished) != Some(wished) {
            self.shared.require_receipts(wished.kind())?;
        }
        if let Some(tamper) = &self.shared.tamper {
            tamper.submission(&mut request);
        }
        request.transactions.iter().try_for_each(|bytes| Rejection::check_size(bytes))?;
        let Quota { bytes_per_s, transactions_per_s, .. } = self.shared.quota;
        let most_bytes = (bytes_per_s / GROUPS_PER_S).min(GROUP_BYTES) as usize;
        let most_transactions = (transactions_per_s / GROUPS_PER_S) as usize;
        let mut first = request.first;
        let mut transactions =
            request.transactions.into_iter().map(|it| (Rejection::check_plain(&it), it)).peekable();
        // Payments that are refused get groups of their own, so that no other is refused with them.
        while let Some((start, head)) = transactions.next() {
            let (mut bytes, mut group) = (head.len(), vec![head]);
            while group.len() < most_transactions
                && let Some((_, next)) = transactions.next_if(|(its, next)| {
                    its.is_ok() == start.is_ok() && bytes + next.len() <= most_bytes
                })
            {
                bytes += next.len();
                group.push(next);
            }
            let count = group.len() as u32;
            match start.and_then(|()| self.permit.room(count, bytes)) {
                Ok(room) => self.services.submissions.submit(mailbox, first, group, room).await?,
                Err(why) => self.refuse(Numbers { first, count }, why).await,
            }
            first = first.wrapping_add(count.into());
        }
        Ok(())
    }

    async fn refuse(&self, numbers: Numbers, why: Rejection) {
        let refused = Refused { numbers: Some(numbers), reason: why.to_string() };
        self.send(Outcome::Refused(refused)).await;
    }

    async fn deliver(&self, due: ReadyReceipts) -> Result<(), Rejection> {
        let metrics = &self.shared.metrics;
        // For the batch or the paths, and what of them goes into the answer.
        let mut charge = self.permit.receipt_room(2 * due.weight()).await;
        match due {
            ReadyReceipts::Pages(settled) => {
                let pages =
                    PageProof::from(self.services.receipts.pages(&settled, &self.permit).await?);
                let bytes = pages.encoded_len();
                charge.shrink_to(bytes);
                metrics.page_receipts.inc_by(count(&settled.places));
                metrics.page_proof_bytes.inc_by(bytes as u64);
                let placements = settled.places.iter().map(|place| placement(place, &[])).collect();
                let (order, pages) = (Some((&*settled.order).into()), Some(pages));
                let saved = Outcome::Pages(SavedPages { order, placements, pages });
                self.send_proof(saved, charge).await;
                metrics.time_stages(&settled.places);
            }
            ReadyReceipts::Compact { places, paths, log } => {
                metrics.compact_receipts.inc_by(count(&places));
                let both = places.iter().zip(&paths);
                let placements = both.map(|(place, path)| placement(place, path)).collect();
                let log = Some((&*log).into());
                let compact = Outcome::Compact(SavedCompact { log, placements });
                self.send_proof(compact, charge).await;
                metrics.time_stages(&places);
            }
        }
        Ok(())
    }

    async fn send(&self, outcome: Outcome) {
        self.send_charged(outcome, None).await;
    }

    async fn send_proof(&self, outcome: Outcome, charge: ReceiptRoom) {
        self.permit.charge_proof(Right::Submit, outcome.encoded_len());
        self.send_charged(outcome, Some(charge)).await;
    }

    async fn send_charged(&self, outcome: Outcome, charge: Option<ReceiptRoom>) {
        let mut response = SubmitResponse { outcome: Some(outcome) };
        if let Some(tamper) = &self.shared.tamper {
            tamper.answer(&mut response);
        }
        // If the client has gone, whoever runs this session is about to notice.
        let _ = self.answers.send(Ok((response, charge))).await;
    }
}

fn numbers(place: &Place) -> Numbers {
    Numbers { first: place.first, count: place.count }
}

fn placement(place: &Place, path: &[Digest]) -> Placement {
    Placement { numbers: Some(numbers(place)), index: place.index, path: tidelog_api::path(path) }
}

fn count(places: &[Place]) -> u64 {
    places.iter().map(|place| u64::from(place.count)).sum()
}
