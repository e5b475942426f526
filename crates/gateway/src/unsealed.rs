//! Looks for payments that an outbox of an earlier format may lack, and that left no seal which it can check.
//!
//! When such a folder is converted it may be a backup. So the log is read once by the outbox's own topic,
//! from its last payment until all that was under way at the conversion has expired. Anybody can write to
//! that topic, so what is found there raises an alarm and stops nothing.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Payment, Position, Slot, Validity};
use tokio::time::sleep;

use crate::Refusal;
use crate::courier::pause;
use crate::lookout::Lookout;

/// Between reads.
const PAUSE: Duration = Duration::from_secs(1);
/// The label is written whenever this many more slots have been read.
const NOTE_EVERY_SLOTS: u64 = 256;

impl Lookout {
    pub async fn read_unsealed(&self) -> Infallible {
        while let Err(failure) = self.read_unsealed_slots().await {
            tracing::debug!(%failure, "cannot look for payments without a seal");
            sleep(PAUSE).await;
        }
        std::future::pending().await
    }

    async fn read_unsealed_slots(&self) -> Result<(), Refusal> {
        let left = self.outbox.call(|it, _| Ok(it.unsealed_slots())).await?;
        let Some(mut left) = left else { return Ok(()) };
        if left.end == Slot(u64::MAX) {
            left.end = self.client.head().await?.plus(Validity::LONGEST.into()).next();
            self.leave(left.clone()).await?;
        }
        let (topic, mut noted, mut has_failed) = (self.sealer.own_topic(), left.start, false);
        while !left.is_empty() {
            // The slots that were read for seals are known to exist.
            let unread = self.outbox.call(|it, _| Ok(it.unread())).await?.unwrap_or_default();
            let mut scan = self.client.scan(&topic, left.start..left.end.min(unread));
            while let Some(page) = scan.next().await.transpose() {
                let page = match page {
                    Ok(page) => page,
                    Err(error) => {
                        pause("look for payments without a seal", &error, &mut has_failed).await;
                        continue;
                    }
                };
                let counts = |(position, bytes): (Position, &bytes::Bytes)| {
                    let payment = Payment::parse(bytes.clone())?;
                    let is_own = payment.topics().any(|it| it == topic);
                    (is_own && payment.validity().contains(position.slot))
                        .then_some((position, payment))
                };
                self.report_unknown(page.entries().filter_map(counts).collect()).await?;
                left.start = page.next;
                if left.is_empty() || left.start >= noted.plus(NOTE_EVERY_SLOTS) {
                    noted = left.start;
                    self.leave(left.clone()).await?;
                }
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn leave(&self, slots: Range<Slot>) -> Result<(), Refusal> {
        self.outbox.call(move |it, _| it.leave_unsealed(slots)).await
    }

    /// Raises the alarm if the outbox was converted, and does not hold all of `payments`.
    pub async fn report_unknown(&self, payments: Vec<(Position, Payment)>) -> Result<(), Refusal> {
        if payments.is_empty() {
            return Ok(());
        }
        let unknown = self.outbox.call(move |outbox, _| {
            let mut unknown = Vec::new();
            for (position, payment) in payments {
                if outbox.unsealed_slots().is_some() && outbox.is_stranger_to(&payment)? {
                    unknown.push(position);
                }
            }
            Ok(unknown)
        });
        let unknown = unknown.await?;
        // Only the first is logged, since a stranger can make any number.
        if self.metrics.unknown.inc_by(unknown.len() as u64) == 0
            && let Some(Position { slot, index }) = unknown.first()
        {
            tracing::error!(
                "slot {slot} holds, at index {index}, a payment in this outbox's name that it does not \
                 know. Unless a stranger has imitated it, the outbox is a backup or a copy from before \
                 an upgrade, and can pay keys twice; see \"An old or copied outbox\" in docs/gateway.md"
            );
        }
        Ok(())
    }
}
