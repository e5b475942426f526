//! Room in memory for HTTP bodies, and for answers until they are written.
//!
//! All applications are one client of the port. So small bodies and receipts need no room: the limit
//! on open requests bounds them, and no stalled upload or unread page can hold up a usual payment.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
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

/// Reads a body, and charges `bodies` for what has arrived, not for what is announced. One that
/// has more than `limit` is cut off one byte too long.
pub async fn receive(
    body: Body,
    limit: usize,
    bodies: &Arc<Budget>,
) -> Result<(Vec<u8>, Charge), Refusal> {
    let incomplete = |error| Refusal::Interrupted(format!("the body is incomplete: {error}"));
    let (mut pace, stalled) =
        (Pace::new(BODY_WAIT), |why: Stalled| Refusal::Interrupted(why.to_string()));
    let (mut parts, mut kept) = (body.into_data_stream(), Some((Vec::new(), bodies.overdraw(0))));
    // It is read to its end in any case, or its sender would not see the refusal.
    while let Some(part) = pace.next(&mut parts).await.map_err(stalled)?.map_err(incomplete)? {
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
    let bytes = match &receipt.proof {
        Proof::Whole { order, .. } => order.header.length as usize,
        Proof::Pages { .. } | Proof::Compact { .. } => receipt.transaction.len(),
    };
    if bytes <= SMALL_BYTES { Ok(()) } else { check_room(permit) }
}

#[cfg(test)]
mod tests {
    use futures::{StreamExt, stream};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_body_is_waited_for_and_a_trickle_is_not() {
        for (bytes_per_s, expected) in [(4000, Some(400_000)), (1000, None)] {
            let parts = stream::iter(0..100).then(move |_| async move {
                tokio::time::sleep(Duration::from_secs(1)).await;
                std::io::Result::Ok(vec![0; bytes_per_s])
            });
            let received = receive(Body::from_stream(parts), 1 << 20, &Budget::new(1 << 20)).await;
            assert_eq!(received.ok().map(|(data, _)| data.len()), expected);
        }
    }
}
