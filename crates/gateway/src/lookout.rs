//! Reads the outbox's seals in the log, to learn whether it is old, or a copy of it pays.
//!
//! Every slot is read once, with proof that no seal is left out, and the outbox remembers how far that
//! has got. An outbox at home does not wait for this. A moved one does: see [`Standing`].

use std::convert::Infallible;
use std::time::Duration;

use tidelog_client::{Client, Page};
use tidelog_core::{Payment, Slot};
use tokio::time::{sleep, timeout};

use crate::Refusal;
use crate::courier::pause;
use crate::outbox::{Handle, Sealer, Standing, Usage};

/// After a failure.
const PAUSE: Duration = Duration::from_secs(1);
/// A read is begun anew after this long, so that a liar who trickles cannot keep it.
const LONGEST_READ: Duration = Duration::from_secs(60);

pub struct Lookout {
    /// With connections of its own, so that a long read never holds up receipts.
    pub client: Client,
    pub outbox: Handle,
    pub sealer: Sealer,
}

impl Lookout {
    pub async fn run(self) -> Infallible {
        loop {
            if let Err(failure) = self.look().await {
                tracing::debug!(%failure, "cannot read the outbox's seals");
                sleep(PAUSE).await;
            }
        }
    }

    /// Reads for as long as the outbox keeps its standing, or for a while.
    async fn look(&self) -> Result<(), Refusal> {
        let ask = self.outbox.call(|it, _| Ok((it.usage(), it.unread(), it.last_stamped_at())));
        let (usage, unread, last_stamped_at) = ask.await?;
        let Some(unread) = unread else {
            let head = self.client.head().await?;
            return self.outbox.call(move |outbox, _| outbox.inspect(&[], head)).await;
        };
        match usage.standing {
            Standing::Outdated(_) => std::future::pending().await,
            Standing::Moved => self.check(Standing::Moved, unread).await,
            Standing::Checked if usage.has_held => self.check(Standing::Checked, unread).await,
            Standing::Checked => tokio::select! {
                read = self.follow(unread, None) => read,
                () = self.until(|usage| usage.has_held || usage.standing == Standing::Moved) => Ok(()),
            },
            // Validators take turns at a read that has an end.
            Standing::AtHome => {
                self.follow(unread, last_stamped_at.filter(|it| *it > unread)).await
            }
        }
    }

    /// Reads all that was saved from `unread` until this call, for an outbox in `standing`.
    async fn check(&self, standing: Standing, unread: Slot) -> Result<(), Refusal> {
        let head = self.client.fresh_head().await?;
        // The goal stays the same through failures, or a reader that lags would never reach it.
        let (mut scan, mut has_failed) =
            (self.client.scan(&self.sealer.topic(), unread..head), false);
        loop {
            match scan.next().await {
                Ok(Some(page)) if self.show(&page).await? != standing => return Ok(()),
                Ok(Some(_)) => {}
                Ok(None) => return self.outbox.call(move |it, _| it.pass_check(standing)).await,
                Err(error) => pause("check the moved outbox", &error, &mut has_failed).await,
            }
        }
    }

    /// Reads by topic, for at most [`LONGEST_READ`] and until the outbox is outdated.
    async fn follow(&self, from: Slot, until: Option<Slot>) -> Result<(), Refusal> {
        let mut pages = self.client.follow_topic(self.sealer.topic().into(), from, until);
        let read = async {
            while let Some(page) = pages.next().await.transpose()? {
                if let Standing::Outdated(_) = self.show(&page).await? {
                    break;
                }
            }
            Ok(())
        };
        timeout(LONGEST_READ, read).await.unwrap_or(Ok(()))
    }

    /// Shows the outbox its seals in `page`, and returns its standing after that.
    async fn show(&self, page: &Page) -> Result<Standing, Refusal> {
        let (mut seals, next) = (Vec::new(), page.next);
        for (position, bytes) in page.entries() {
            let found = Payment::parse(bytes.clone()).map(|it| self.sealer.seals(&it));
            seals.extend(found.into_iter().flatten().map(|seal| (position.slot, seal)));
        }
        self.outbox.call(move |it, _| it.inspect(&seals, next).map(|()| it.usage().standing)).await
    }

    async fn until(&self, holds: impl Fn(&Usage) -> bool) {
        let _ = self.outbox.condition().wait_for(|it| it.as_ref().is_ok_and(&holds)).await;
    }
}
