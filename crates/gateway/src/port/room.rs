//! Room in memory for HTTP bodies, and for answers until they are written.
//!
//! Small bodies and receipts need no room: the limit on open requests bounds them, and no stalled
//! upload or unread page can hold up a usual payment. Large receipts of payments have a reserve.

use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use tidelog_core::{Proof, Receipt};
use tidelog_listener::{Budget, Charge, Pace, Stalled};
use tokio::time::timeout;

use super::listener::Permit;
use crate::Refusal;

/// A payment of up to this size is small. That is about what its connection takes anyway.
const SMALL_BYTES: usize = 16 << 10;
/// How long a body may stall.
const BODY_WAIT: Duration = Duration::from_secs(15);
/// How long a read waits for the pages before it to be taken.
const PAGE_WAIT: Duration = Duration::from_secs(5);

/// The parts of a body, which fail once it stalls.
pub fn parts(body: Body) -> impl Stream<Item = Result<Bytes, Refusal>> {
    stream::try_unfold((body.into_data_stream(), None), async |(mut parts, pace)| {
        let mut pace = pace.unwrap_or_else(|| Pace::new(BODY_WAIT));
        let incomplete = |error| Refusal::Interrupted(format!("the body is incomplete: {error}"));
        let stalled = |why: Stalled| Refusal::Interrupted(why.to_string());
        let part = pace.next(&mut parts).await.map_err(stalled)?.map_err(incomplete)?;
        Ok(part.map(|part| (part, (parts, Some(pace)))))
    })
}

/// At least the first `bytes` of `parts` if they have as many, and all of `parts` again.
pub async fn peek(
    parts: impl Stream<Item = Result<Bytes, Refusal>> + Send + 'static,
    bytes: usize,
) -> Result<(Bytes, impl Stream<Item = Result<Bytes, Refusal>>), Refusal> {
    let (mut parts, mut start) = (Box::pin(parts.fuse()), Vec::new());
    while start.len() < bytes
        && let Some(part) = parts.try_next().await?
    {
        start.extend(part);
    }
    let start = Bytes::from(start);
    Ok((start.clone(), stream::iter([Ok(start)]).chain(parts)))
}

/// The next of `parts`, until they have had more than `bytes`.
pub fn up_to(
    parts: &mut (impl Stream<Item = Result<Bytes, Refusal>> + Unpin),
    bytes: usize,
) -> impl Stream<Item = Result<Bytes, Refusal>> {
    let mut length = 0;
    stream::poll_fn(move |context| {
        if length > bytes {
            return Poll::Ready(None);
        }
        parts.poll_next_unpin(context).map_ok(|part| {
            length += part.len();
            part
        })
    })
}

/// Reads a body, and charges `bodies` for what has arrived, not for what is announced. One that
/// has more than `limit` is cut off one byte too long.
pub async fn receive(
    parts: impl Stream<Item = Result<Bytes, Refusal>>,
    limit: usize,
    bodies: &Arc<Budget>,
) -> Result<(Vec<u8>, Charge), Refusal> {
    let (mut parts, mut kept) = (pin!(parts), Some((Vec::new(), bodies.overdraw(0))));
    // It is read to its end in any case, or its sender would not see the refusal.
    while let Some(part) = parts.try_next().await? {
        kept = kept.and_then(|(mut data, mut charge)| {
            data.extend_from_slice(&part[..part.len().min(limit + 1 - data.len())]);
            (data.len() <= SMALL_BYTES || charge.try_resize(data.capacity()))
                .then_some((data, charge))
        });
    }
    kept.ok_or(Refusal::Busy)
}

/// Waits a little for room for a page, which is charged as it is handed to the connection.
pub async fn wait_for_room(permit: &Permit) -> Result<(), Refusal> {
    timeout(PAGE_WAIT, permit.answers().charge(0)).await.map(drop).map_err(|_| Refusal::Busy)
}

/// The same without waiting.
pub fn check_room(permit: &Permit) -> Result<(), Refusal> {
    permit.answers().try_charge(0).map(drop).ok_or(Refusal::Busy)
}

pub fn check_room_for_receipt(permit: &Permit, receipt: &Receipt) -> Result<(), Refusal> {
    if weight(receipt) <= SMALL_BYTES { Ok(()) } else { check_room(permit) }
}

/// The answer that `make` gives about a payment with this `receipt`. If its application's reads
/// have left no room, it is charged to the reserve.
pub fn with_room_for_payment(
    permit: &Permit,
    receipt: Option<&Receipt>,
    make: impl FnOnce() -> Response,
) -> Result<Response, Refusal> {
    let Some(receipt) = receipt.filter(|it| check_room_for_receipt(permit, it).is_err()) else {
        return Ok(make());
    };
    // As JSON it is larger, and a sealed one has its disclosure.
    let charge = permit.role().receipts.try_charge(2 * weight(receipt)).ok_or(Refusal::Busy)?;
    let keep_charge = move |error| {
        let _held = &charge;
        error
    };
    Ok(make().map(|body| Body::new(body.map_err(keep_charge))))
}

fn weight(receipt: &Receipt) -> usize {
    match &receipt.proof {
        Proof::Whole { order, .. } => order.header.length as usize,
        Proof::Pages { .. } | Proof::Compact { .. } => receipt.transaction.len(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_waited_for_and_a_trickle_is_not() {
        for (bytes_per_s, expected) in [(4000, Some(400_000)), (1000, None)] {
            let parts = stream::iter(0..100).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                std::io::Result::Ok(vec![0; bytes_per_s])
            });
            let parts = super::parts(Body::from_stream(parts));
            let received = receive(parts, 1 << 20, &Budget::new(1 << 20)).await;
            assert_eq!(received.ok().map(|(data, _)| data.len()), expected);
        }
    }
}
