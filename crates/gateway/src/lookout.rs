//! Reads the outbox's seals in the log, to learn whether it is old, or a copy of it pays.
//!
//! Every slot is read once, with proof that no seal is left out, and the outbox remembers how far that
//! has got. An outbox waits for this only before its first payment after each opening: see [`Standing`].
//!
//! It follows the topic of seals, whose proof needs f + 1 validators that download. While that is
//! silent and the log is ahead, it catches up by a [`Scan`](tidelog_client::Scan), which needs only one.
//! Neither has a time limit, so a page on a thin link arrives in the end.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use tidelog_client::{Client, Page, Reader};
use tidelog_core::{Payment, Position, Slot};
use tokio::time::{sleep, timeout};

use crate::Refusal;
use crate::courier::pause;
use crate::metrics::Metrics;
use crate::outbox::{Handle, Sealer, Standing, Usage};

/// After a failure.
const PAUSE: Duration = Duration::from_secs(1);
/// Following the topic is given up if for this long the log is ahead, and less than this much arrives.
const LONGEST_LAG: Duration = Duration::from_secs(5);
const LEAST_BYTES: u64 = 20_000;

pub struct Lookout {
    /// With connections of its own, so that a long read never holds up receipts.
    pub client: Client,
    pub outbox: Handle,
    pub sealer: Sealer,
    pub metrics: Metrics,
}

impl Lookout {
    pub async fn run(&self) -> Infallible {
        loop {
            if let Err(failure) = self.look().await {
                tracing::debug!(%failure, "cannot read the outbox's seals");
                sleep(PAUSE).await;
            }
        }
    }

    /// Reads for as long as the outbox keeps its standing, or until it has caught up.
    async fn look(&self) -> Result<(), Refusal> {
        let (usage, unread) = self.outbox.call(|it, _| Ok((it.usage(), it.unread()))).await?;
        let Some(unread) = unread else {
            let head = self.client.head().await?;
            return self.outbox.call(move |outbox, _| outbox.inspect(&[], head)).await;
        };
        match usage.standing {
            Standing::Outdated(_) => std::future::pending().await,
            Standing::Moved => self.check(Standing::Moved, unread).await,
            Standing::Checked if usage.has_held => self.check(Standing::Checked, unread).await,
            Standing::Checked => tokio::select! {
                read = self.keep_up(unread) => read,
                () = self.until(|usage| usage.has_held || usage.standing == Standing::Moved) => Ok(()),
            },
            // One at home loses that standing when it is opened again after a halt.
            same @ (Standing::Converted | Standing::AtHome | Standing::Suspect(_)) => {
                tokio::select! {
                    read = self.keep_up(unread) => read,
                    () = self.until(|usage| usage.standing != same) => Ok(()),
                }
            }
        }
    }

    /// Reads all that was saved from `unread` until this call, for an outbox in `standing`.
    async fn check(&self, standing: Standing, unread: Slot) -> Result<(), Refusal> {
        let head = self.client.fresh_head().await?;
        self.scan(unread..head).await?;
        if standing == Standing::Checked {
            self.read_unsealed_until(head).await?;
        }
        self.outbox.call(move |it, _| it.pass_check(standing)).await
    }

    async fn keep_up(&self, unread: Slot) -> Result<(), Refusal> {
        let pages = self.client.follow_topic(self.sealer.topic().to_vec().into(), unread);
        let arrived = pages.meter();
        let missed = tokio::select! {
            ended = self.follow(pages) => return ended,
            missed = self.until_behind(arrived) => missed?,
        };
        self.scan(missed).await
    }

    /// Waits until some slots that are proven to exist have not been read in time, and returns them.
    async fn until_behind(&self, arrived: impl Fn() -> u64) -> Result<Range<Slot>, Refusal> {
        loop {
            let stamped_at = self.outbox.call(|it, _| Ok(it.last_stamped_at())).await?;
            let before = arrived();
            let (claimed, ()) = tokio::join!(self.claimed_length(), sleep(LONGEST_LAG));
            if arrived() >= before + LEAST_BYTES {
                continue;
            }
            let unread = self.outbox.call(|it, _| Ok(it.unread())).await?.unwrap_or_default();
            if let Some(stamped_at) = stamped_at.filter(|it| unread < *it) {
                return Ok(unread..stamped_at);
            }
            // A head costs a slot, so an idle log is not asked for one.
            if unread < claimed
                && let Ok(head) = self.client.fresh_head().await
            {
                return Ok(unread..head.next());
            }
        }
    }

    /// How many slots are ordered, by the word of home or of a random other validator.
    async fn claimed_length(&self) -> Slot {
        let ask = async |validator| {
            let status = timeout(LONGEST_LAG, self.client.status(validator)).await;
            status.ok().and_then(Result::ok).map_or(0, |it| it.ordered)
        };
        let home = self.client.home();
        let (own, other) = tokio::join!(ask(home), ask(self.client.another(home)));
        Slot(own.max(other))
    }

    /// Reads `slots`, or until the outbox is outdated.
    async fn scan(&self, slots: Range<Slot>) -> Result<(), Refusal> {
        // The goal stays the same through failures, or a reader that lags would never reach it.
        let (mut scan, mut has_failed) = (self.client.scan(&self.sealer.topic(), slots), false);
        loop {
            match scan.next().await {
                Ok(Some(page)) if self.is_outdated_by(&page).await? => return Ok(()),
                Ok(Some(_)) => {}
                Ok(None) => return Ok(()),
                Err(error) => pause("read the outbox's seals", &error, &mut has_failed).await,
            }
        }
    }

    /// Reads by topic, until the outbox is outdated.
    async fn follow(&self, mut pages: Reader) -> Result<(), Refusal> {
        while let Some(page) = pages.next().await.transpose()? {
            if self.is_outdated_by(&page).await? {
                break;
            }
        }
        Ok(())
    }

    /// Shows the outbox its seals in `page`.
    async fn is_outdated_by(&self, page: &Page) -> Result<bool, Refusal> {
        let (mut seals, mut unproven, next) = (Vec::new(), Vec::new(), page.next);
        for (position, bytes) in page.entries() {
            let listed = Payment::parse(bytes.clone()).filter(|it| self.sealer.lists(it));
            let Some(payment) = listed else { continue };
            match self.sealer.seals(&payment) {
                // A copy of a folder of the first format has drawn another secret.
                found if found.is_empty() => unproven.push((position, payment)),
                found => seals.extend(found.into_iter().map(|it| (position.slot, it))),
            }
        }
        if let Some((Position { slot: first, .. }, _)) = unproven.first().cloned() {
            // What a converted outbox makes of those depends on whether a seal of its own comes before.
            let earlier = Vec::from_iter(seals.iter().copied().filter(|(slot, _)| *slot < first));
            self.outbox.call(move |it, _| it.inspect(&earlier, first)).await?;
        }
        self.report_unknown(unproven).await?;
        let inspect = self.outbox.call(move |it, _| it.inspect(&seals, next).map(|()| it.usage()));
        Ok(matches!(inspect.await?.standing, Standing::Outdated(_)))
    }

    async fn until(&self, holds: impl Fn(&Usage) -> bool) {
        let _ = self.outbox.condition().wait_for(|it| it.as_ref().is_ok_and(&holds)).await;
    }
}
