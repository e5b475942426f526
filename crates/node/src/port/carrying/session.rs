//! One gRPC stream of signed batches: all that its client is told.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use futures::FutureExt;
use tidelog_api::CarryResponse;
use tidelog_core::{CarryEvent, Digest, OrderProof, Slot};
use tidelog_listener::Messages;
use tidelog_protocol::{CarryNews, Input, StreamId};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::intake::Intake;
use super::streams::{Notice, Unanswered};
use crate::ordering::find_counted;
use crate::port::metrics::Metrics;
use crate::port::permit::Permit;
use crate::port::rejection::Rejection;
use crate::port::shared::Services;
use crate::port::storage::off_runtime;
use crate::port::timing::Timing;

/// Advice comes from the orderer, after its writes. So its absence shows a validator that is frozen, or whose
/// disk hangs.
const ADVICE_EVERY: Duration = Duration::from_millis(250);
/// Acks that have not come this long after their batch was ordered may have been lost.
const ACKS_OVERDUE: Duration = Duration::from_secs(1);

type Answers = mpsc::Sender<Result<CarryResponse, Rejection>>;

/// Serves until the client has gone, or has sent its last batch and all are answered.
pub async fn serve(
    services: Arc<Services>,
    metrics: Arc<Metrics>,
    permit: Permit,
    requests: Messages,
    answers: Answers,
) {
    let ((notify, notices), received) = (mpsc::unbounded_channel(), &AtomicU64::new(0));
    let stream = services.streams.open(permit.client_id(), notify.clone());
    let (services, permit, (taken, all_taken)) = (&services, &permit, oneshot::channel());
    let intake = Intake { services, permit, stream, notices: notify, received };
    let intake = intake.run(requests).map(|ending| ending.map(|()| _ = taken.send(())));
    let (unanswered, proofs, reported) = Default::default();
    let session = Session {
        services,
        permit,
        stream,
        metrics: &metrics,
        answers: &answers,
        received,
        reported,
        unanswered,
        proofs,
    };
    let work = futures::future::try_join(intake, session.run(notices, all_taken));
    let ending = tokio::select! {
        biased;
        () = answers.closed() => Ok(()),
        () = services.streams.ended() => Err(Rejection::away()),
        ending = services.epochs.while_member(work) => ending.map(drop),
    };
    services.streams.close(stream).await;
    if let Err(why) = ending {
        let _ = answers.send(Err(why)).await;
    }
}

struct Session<'a> {
    services: &'a Arc<Services>,
    permit: &'a Permit,
    stream: StreamId,
    metrics: &'a Metrics,
    answers: &'a Answers,
    received: &'a AtomicU64,
    /// What the client was last told of `received`.
    reported: u64,
    /// Those that have no slot yet, oldest first.
    unanswered: Vec<Unanswered>,
    /// These are tasks, so that none holds a turn while the session waits for its client.
    proofs: JoinSet<Result<(Unanswered, OrderProof), Rejection>>,
}

impl Session<'_> {
    async fn run(
        mut self,
        mut notices: mpsc::UnboundedReceiver<Notice>,
        mut all_taken: oneshot::Receiver<()>,
    ) -> Result<(), Rejection> {
        let (mut ticks, mut has_asked) = (interval(ADVICE_EVERY), false);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let is_idle = self.unanswered.is_empty() && self.proofs.is_empty();
            tokio::select! {
                biased;
                Some(notice) = notices.recv() => {
                    has_asked &= !matches!(notice, Notice::News(CarryNews::Advice(_)));
                    self.handle(notice).await;
                }
                Some(proven) = self.proofs.join_next() => {
                    let (batch, proof) = proven.map_err(|_| Rejection::away())??;
                    self.deliver(batch, proof).await;
                }
                _ = &mut all_taken, if is_idle && notices.is_empty() => return Ok(()),
                _ = ticks.tick() => {
                    self.report_progress().await;
                    if !std::mem::replace(&mut has_asked, true) {
                        self.services.streams.tell(Input::Advise(self.stream)).await?;
                    }
                }
            }
        }
    }

    async fn handle(&mut self, notice: Notice) {
        match notice {
            Notice::Arrived(batch) => {
                self.unanswered.push(*batch);
                self.report_progress().await;
            }
            Notice::News(CarryNews::Advice(advice)) => {
                self.send(CarryEvent::Advice(self.permit.narrow_advice(advice))).await;
            }
            Notice::News(CarryNews::Sealed(digest)) => {
                self.end_stage(digest, |it| &mut it.accepted)
            }
            Notice::News(CarryNews::Certified(digest)) => {
                self.end_stage(digest, |it| &mut it.certified);
                if self.unanswered.iter().any(|it| it.digest == digest) {
                    self.send(CarryEvent::Certified(digest)).await;
                }
            }
            Notice::News(CarryNews::Dispersed(digest)) => {
                self.free_memory(digest);
                self.send(CarryEvent::Dispersed(digest)).await;
            }
            Notice::News(CarryNews::Parked(digest)) => {
                self.free_memory(digest);
                self.send(CarryEvent::Parked(digest)).await;
            }
            Notice::News(CarryNews::Dropped(digest, why)) => {
                self.take(digest);
                self.send(CarryEvent::Dropped(digest, why)).await;
            }
            Notice::News(CarryNews::Ordered(digest, slot)) => self.prove(digest, slot, None),
            Notice::Proving(digest, slot, proof) => self.prove(digest, slot, Some(proof)),
        }
    }

    fn free_memory(&mut self, digest: Digest) {
        let mut same = self.unanswered.iter_mut().filter(|it| it.digest == digest);
        drop(same.find_map(|batch| batch.memory.take()));
    }

    fn end_stage(&mut self, digest: Digest, end: fn(&mut Timing) -> &mut Option<Instant>) {
        for batch in self.unanswered.iter_mut().filter(|it| it.digest == digest) {
            end(&mut batch.timing).get_or_insert_with(Instant::now);
        }
    }

    async fn deliver(&self, batch: Unanswered, proof: OrderProof) {
        let (timing, counts) =
            (Timing { saved: Some(Instant::now()), ..batch.timing }, proof.before.is_some());
        self.send(CarryEvent::Ordered(batch.digest, Box::new(proof))).await;
        if counts {
            self.metrics.save_seconds.observe(timing.arrived.elapsed(), timing.transactions);
            self.metrics.time(&timing);
        }
    }

    fn take(&mut self, digest: Digest) -> Option<Unanswered> {
        let place = self.unanswered.iter().position(|batch| batch.digest == digest)?;
        Some(Unanswered { memory: None, ..self.unanswered.remove(place) })
    }

    fn prove(&mut self, digest: Digest, slot: Slot, coming: Option<oneshot::Receiver<OrderProof>>) {
        let Some(mut batch) = self.take(digest) else { return };
        batch.timing.ordered = Some(Instant::now());
        let (services, permit) = (self.services.clone(), self.permit.clone());
        self.proofs.spawn(async move {
            let came = async { timeout(ACKS_OVERDUE, coming?).await.ok()?.ok() };
            let mut proof = match came.await.filter(|it| !services.epochs.are_stale(&it.acks)) {
                Some(proof) => proof,
                None => services.order.slot(slot, &permit).await?,
            };
            // This copy may be stale only because another lane has carried the batch first.
            if proof.before.is_none() {
                let (shared, header) = (services.clone(), batch.header);
                let find = move || {
                    find_counted(&shared.order.store, &*shared.epochs.verifier(), &header, digest)
                };
                if let Some(slot) = off_runtime(find).await? {
                    proof = services.order.slot(slot, &permit).await?;
                }
            }
            Ok((batch, proof))
        });
    }

    async fn report_progress(&mut self) {
        let received = self.received.load(Relaxed);
        if std::mem::replace(&mut self.reported, received) < received {
            self.send(CarryEvent::Received(received)).await;
        }
    }

    async fn send(&self, event: CarryEvent) {
        // If the client has gone, `serve` is about to notice.
        let _ = self.answers.send(Ok(event.into())).await;
    }
}
