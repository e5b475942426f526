//! Reads a stream's signed batches, checks each off the thread that orders, and hands them on in order.
//!
//! Where its client is at a limit, it stops reading. So a gateway that sends too much only waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidelog_api::{CarryRequest, MAX_REQUEST_BYTES, Malformed};
use tidelog_core::{
    Counting, Digest, DropReason, MAX_BATCH_BYTES, PayerHeader, SignedBatch, Thresholds,
};
use tidelog_listener::{Messages, grpc};
use tidelog_protocol::{CarryNews, CheckedBatch, Input, StreamId};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use super::streams::{Notice, Unanswered};
use crate::ordering::find_counted;
use crate::port::permit::Permit;
use crate::port::rejection::Rejection;
use crate::port::shared::Services;
use crate::port::storage::off_runtime;
use crate::port::timing::Timing;

/// A batch takes this many times its length in memory, with its chunks.
const COPIES: usize = 4;
/// An upload that has begun holds its client's memory, so it may pause only this long.
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

pub struct Intake<'a> {
    pub services: &'a Arc<Services>,
    pub permit: &'a Permit,
    pub stream: StreamId,
    pub notices: mpsc::UnboundedSender<Notice>,
    /// The bytes of all pieces so far.
    pub received: &'a AtomicU64,
}

impl Intake<'_> {
    /// Ends when the client has closed its side.
    pub async fn run(self, mut requests: Messages) -> Result<(), Rejection> {
        // This only makes digests, which change only with the number of seats.
        let verifier = self.services.epochs.verifier();
        let counting = Counting::of(&*verifier);
        let places = Arc::new(Semaphore::new(StreamId::MOST_WAITING));
        while let Some(first) = next(&mut requests).await? {
            let header = first.header.ok_or(Malformed("header on a batch's first piece"))?;
            let header = PayerHeader::try_from(header)?;
            if header.length as usize > MAX_BATCH_BYTES {
                let why = format!("a batch may have at most {MAX_BATCH_BYTES} bytes");
                return Err(Rejection::Invalid(why));
            }
            let _place = places.clone().acquire_owned().await.expect("it is never closed");
            let memory = Some(self.permit.room_to_carry(COPIES * header.length as usize).await);
            let bytes = self.upload(&mut requests, first.piece, header.length as usize).await?;
            let timing = Timing::new(header.count, Instant::now());
            self.permit.pay_to_carry(&header).await;

            let digest = header.digest(&counting);
            self.notify(Notice::Arrived(Box::new(Unanswered {
                header,
                digest,
                timing,
                memory,
                _place,
            })));
            self.hand_on(SignedBatch { header, bytes }, verifier.thresholds(), digest).await?;
        }
        Ok(())
    }

    /// The `length` bytes of a batch, from its first `piece` on.
    async fn upload(
        &self,
        requests: &mut Messages,
        mut piece: Bytes,
        length: usize,
    ) -> Result<Bytes, Rejection> {
        let wrong = || Rejection::Invalid("a batch's pieces must add up to its length".into());
        let mut bytes = Vec::with_capacity(length);
        loop {
            if bytes.len() + piece.len() > length {
                return Err(wrong());
            }
            bytes.extend_from_slice(&piece);
            self.received.fetch_add(piece.len() as u64, Relaxed);
            if bytes.len() == length {
                return Ok(bytes.into());
            }
            let paused = |_| Rejection::Unavailable("a batch's upload has stopped".into());
            let request = timeout(LONGEST_PAUSE, next(requests)).await.map_err(paused)??;
            let goes_on = |it: &CarryRequest| it.header.is_none() && !it.piece.is_empty();
            piece = request.filter(goes_on).ok_or_else(wrong)?.piece;
        }
    }

    /// Gives the orderer `batch`, unless it can be answered from here.
    async fn hand_on(
        &self,
        batch: SignedBatch,
        code: Thresholds,
        digest: Digest,
    ) -> Result<(), Rejection> {
        let services = self.services.clone();
        let verifier = services.epochs.verifier();
        if verifier.thresholds() != code {
            return Err(Rejection::Unavailable("the number of validators has changed".into()));
        }
        let judge = move || {
            let (counting, store) = (Counting::of(&*verifier), &services.order.store);
            let checked = CheckedBatch::new(&counting, &batch).map_err(|why| {
                tracing::debug!("dropped a signed batch: {why}");
                // Its gateway may have heard of a charter first.
                let is_early =
                    batch.header.part.context.is_some_and(|it| it.parties > verifier.epoch());
                let why = if is_early { DropReason::Unavailable } else { DropReason::Invalid };
                CarryNews::Dropped(digest, why)
            })?;
            match find_counted(store, &*verifier, &batch.header, digest) {
                Some(slot) => Err(CarryNews::Ordered(digest, slot)),
                None => Ok(Box::new(checked)),
            }
        };
        match off_runtime(judge).await? {
            Ok(checked) => self.services.streams.tell(Input::Carry(self.stream, checked)).await,
            Err(answer) => {
                self.notify(Notice::News(answer));
                Ok(())
            }
        }
    }

    fn notify(&self, notice: Notice) {
        // The session that receives them also runs this.
        let _ = self.notices.send(notice);
    }
}

async fn next(requests: &mut Messages) -> Result<Option<CarryRequest>, Rejection> {
    Ok(requests.next(MAX_REQUEST_BYTES).await?.map(grpc::decode).transpose()?)
}
