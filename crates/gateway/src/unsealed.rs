//! Looks for payments that an outbox of an earlier format may lack, and that left no seal which it can check.
//!
//! When such a folder is converted it may be a backup. So the log is read once by the outbox's own topic:
//! to its head, before which nothing is stamped, and on until all that was under way has expired. What is
//! found there is [not paid again](crate::outbox::Outbox::note). Anybody can write to that topic, so it raises an alarm and stops nothing.

use std::convert::Infallible;
use std::sync::Once;
use std::time::Duration;

use tidelog_core::{Payment, Position, Slot, Validity};
use tokio::time::sleep;

use crate::Refusal;
use crate::courier::pause;
use crate::lookout::Lookout;
use crate::outbox::Conversion;

/// Between reads.
const PAUSE: Duration = Duration::from_secs(1);
/// The label is written whenever this many more slots have been read.
const RECORD_EVERY_SLOTS: u64 = 256;

impl Lookout {
    pub async fn read_unsealed(&self) -> Infallible {
        while let Err(failure) = self.read_unsealed_slots().await {
            tracing::debug!(%failure, "cannot look for payments without a seal");
            sleep(PAUSE).await;
        }
        std::future::pending().await
    }

    async fn read_unsealed_slots(&self) -> Result<(), Refusal> {
        let conversion = self.outbox.call(|it, _| Ok(it.conversion())).await?;
        let Some(mut conversion) = conversion else { return Ok(()) };
        if conversion.end.is_none() {
            let from = conversion.next;
            tracing::info!(
                "after the upgrade, new payments wait until the log is read from slot {from}"
            );
            let head = self.client.fresh_head().await?;
            self.read_until(head, &mut conversion).await?;
            conversion.end = Some(head.plus(Validity::LONGEST.into()).next());
            self.record(&conversion).await?;
            tracing::info!("the log is read, and new payments no longer wait for that");
        }
        while let Some(end) = conversion.end.filter(|end| conversion.next < *end) {
            // The slots that were read for seals are known to exist.
            let unread = self.outbox.call(|it, _| Ok(it.unread())).await?.unwrap_or_default();
            self.read_until(end.min(unread), &mut conversion).await?;
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn read_until(&self, until: Slot, conversion: &mut Conversion) -> Result<(), Refusal> {
        let (topic, mut has_failed) = (self.sealer.own_topic(), false);
        let mut scan = self.client.scan(&topic, conversion.next..until);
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
            let mut payments = Vec::from_iter(page.entries().filter_map(counts));
            let all = payments.clone();
            if !self.outbox.call(move |it, now| it.note(&all, now)).await? {
                report_overflow(page.next);
            }
            payments.retain(|(position, _)| position.slot >= conversion.last_paid);
            self.report_unknown(payments).await?;
            let before = std::mem::replace(&mut conversion.next, page.next);
            let is_over = conversion.end.is_some_and(|end| page.next >= end);
            if is_over || before.0 / RECORD_EVERY_SLOTS < page.next.0 / RECORD_EVERY_SLOTS {
                self.record(conversion).await?;
            }
        }
        Ok(())
    }

    async fn record(&self, &Conversion { next, end, .. }: &Conversion) -> Result<(), Refusal> {
        self.outbox.call(move |it, _| it.advance_conversion(next, end)).await
    }

    /// Raises the alarm if the outbox was converted, and does not hold all of `payments`.
    pub async fn report_unknown(&self, payments: Vec<(Position, Payment)>) -> Result<(), Refusal> {
        if payments.is_empty() {
            return Ok(());
        }
        let unknown = self.outbox.call(move |outbox, _| {
            let mut unknown = Vec::new();
            for (position, payment) in payments {
                if outbox.conversion().is_some() && outbox.is_stranger_to(&payment)? {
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

fn report_overflow(before: Slot) {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        tracing::error!(
            "before slot {before} the log holds more unknown payments in this outbox's name than \
             it has room to note. If it is a backup, it pays the others again on a retry"
        );
    });
}
