//! Looks for payments that an outbox of an earlier format may lack, and that left no seal which it can check.
//!
//! When such a folder is converted it may be a backup. So the log is read once by the outbox's own topic, to its
//! head and on until all that was under way has expired, and it has paid. Its [`Conversion`] says what it may do meanwhile.

use std::convert::Infallible;
use std::time::Duration;

use tidelog_core::{Payment, Position, Slot, Validity};
use tokio::time::{Instant, sleep};

use crate::Refusal;
use crate::courier::pause;
use crate::lookout::Lookout;
use crate::outbox::Conversion;

/// Between reads.
const PAUSE: Duration = Duration::from_secs(1);
/// The label is written whenever this many more slots have been read.
const RECORD_EVERY_SLOTS: u64 = 256;
/// The same once it only waits for its first payment, which may never come. Each label stays on the disk.
const IDLE_RECORD_EVERY_SLOTS: u64 = 32_768;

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
        while conversion.goes_on() {
            let Some(end) = conversion.end else {
                let head = self.client.fresh_head().await?;
                self.read_until(head, &mut conversion).await?;
                conversion.end = Some(head.plus(Validity::LONGEST.into()).next());
                self.record(&mut conversion).await?;
                continue;
            };
            // The slots that were read for seals are known to exist.
            let unread = self.outbox.call(|it, _| Ok(it.unread())).await?.unwrap_or_default();
            let until = if conversion.is_read() { unread } else { end.min(unread) };
            self.read_until(until, &mut conversion).await?;
            if conversion.is_cleared() {
                sleep(PAUSE).await;
            } else {
                self.move_the_log().await?;
            }
        }
        Ok(())
    }

    /// Before its first payment, since an original that still runs the earlier release leaves no seal.
    pub async fn read_unsealed_until(&self, head: Slot) -> Result<(), Refusal> {
        let conversion = self.outbox.call(|it, _| Ok(it.conversion())).await?;
        match conversion.filter(|it| it.first_seal.is_none()) {
            Some(mut conversion) => self.read_until(head, &mut conversion).await,
            None => Ok(()),
        }
    }

    /// Nothing expires in an idle log, so the wait would never end. Each head takes a slot.
    async fn move_the_log(&self) -> Result<(), Refusal> {
        let began = Instant::now();
        while began.elapsed() < PAUSE {
            self.client.fresh_head().await?;
        }
        Ok(())
    }

    async fn read_until(&self, until: Slot, conversion: &mut Conversion) -> Result<(), Refusal> {
        let (topic, mut has_failed) = (self.sealer.own_topic(), false);
        let mut scan = self.client.scan(&topic, conversion.next..until);
        while conversion.goes_on()
            && let Some(page) = scan.next().await.transpose()
        {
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
            let was_read = conversion.is_read();
            let every = if was_read { IDLE_RECORD_EVERY_SLOTS } else { RECORD_EVERY_SLOTS };
            let before = std::mem::replace(&mut conversion.next, page.next);
            let is_due = before.0 / every < page.next.0 / every || conversion.is_read() != was_read;
            if is_due || !conversion.goes_on() {
                self.record(conversion).await?;
            }
        }
        Ok(())
    }

    /// Tells the outbox how far the reading has got, and learns what that has made of it.
    async fn record(&self, conversion: &mut Conversion) -> Result<(), Refusal> {
        let Conversion { next, end, .. } = *conversion;
        let record = self
            .outbox
            .call(move |it, _| it.advance_conversion(next, end).map(|()| it.conversion()));
        *conversion = record.await?.unwrap_or(*conversion);
        Ok(())
    }

    /// Raises the alarm if the outbox was converted, and does not hold all of `payments`.
    pub async fn report_unknown(&self, payments: Vec<(Position, Payment)>) -> Result<(), Refusal> {
        if payments.is_empty() {
            return Ok(());
        }
        let unknown = self.outbox.call(move |it, _| it.inspect_unsealed(&payments)).await?;
        // Only the first is logged, since a stranger can make any number.
        if self.metrics.unknown.get() == 0
            && let Some(Position { slot, index }) = unknown.first()
        {
            tracing::error!(
                "slot {slot} holds, at index {index}, a payment in this outbox's name that it does not \
                 know. Unless a stranger has imitated it, the outbox is a backup or a copy from before \
                 an upgrade; see \"An outbox of an earlier release\" in docs/gateway.md"
            );
        }
        self.metrics.unknown.inc_by(unknown.len() as u64);
        Ok(())
    }
}
