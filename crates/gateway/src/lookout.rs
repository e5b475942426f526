//! Reads the outbox's seals in the log, to learn whether it is old, or a copy of it pays.
//!
//! Every slot is read once, with proof that no seal is left out, and the outbox remembers how far that
//! has got. An outbox at home does not wait for this. A moved one does: see [`Standing`].

use std::convert::Infallible;
use std::time::Duration;

use tidelog_client::Client;
use tidelog_core::{Payment, Slot};
use tokio::time::{sleep, timeout};

use crate::Refusal;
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
        let look = async {
            loop {
                if let Err(failure) = self.look().await {
                    tracing::debug!(%failure, "cannot read the outbox's seals");
                    sleep(PAUSE).await;
                }
            }
        };
        tokio::select! {
            never = look => never,
            never = self.send_lone_seals() => never,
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
            Standing::Moved => self.check(Standing::Moved).await,
            Standing::Checked if usage.has_held => self.check(Standing::Checked).await,
            Standing::Checked => tokio::select! {
                read = self.read(None) => read,
                _ = self.until(|usage| usage.has_held || usage.standing == Standing::Moved) => Ok(()),
            },
            // Validators take turns at a read that has an end.
            Standing::AtHome => self.read(last_stamped_at.filter(|slot| *slot > unread)).await,
        }
    }

    /// Reads all that was saved before this call, for an outbox in `standing`.
    async fn check(&self, standing: Standing) -> Result<(), Refusal> {
        let head = self.client.fresh_head().await?;
        // The goal stays the same through failures, or a reader that lags would never reach it.
        loop {
            let ask = self.outbox.call(|outbox, _| Ok((outbox.usage().standing, outbox.unread())));
            let (now, unread) = ask.await?;
            if now != standing || unread >= Some(head) {
                return self.outbox.call(move |outbox, _| outbox.pass_check(standing)).await;
            }
            if self.read(Some(head)).await.is_err() {
                sleep(PAUSE).await;
            }
        }
    }

    /// Shows the outbox its seals, for at most [`LONGEST_READ`] and until it is outdated.
    async fn read(&self, until: Option<Slot>) -> Result<(), Refusal> {
        let from = self.outbox.call(|outbox, _| Ok(outbox.unread())).await?.unwrap_or_default();
        let mut pages = self.client.follow_topic(self.sealer.topic().into(), from, until);
        let read = async {
            while let Some(page) = pages.next().await.transpose()? {
                let mut seals = Vec::new();
                for (position, bytes) in page.entries() {
                    let found = Payment::parse(bytes.clone()).map(|it| self.sealer.seals(&it));
                    seals.extend(found.into_iter().flatten().map(|seal| (position.slot, seal)));
                }
                let next = page.next;
                let inspect = self.outbox.call(move |outbox, _| {
                    outbox.inspect(&seals, next).map(|()| outbox.usage().standing)
                });
                if let Standing::Outdated(_) = inspect.await? {
                    break;
                }
            }
            Ok(())
        };
        timeout(LONGEST_READ, read).await.unwrap_or(Ok(()))
    }

    async fn send_lone_seals(&self) -> Infallible {
        let mut sent = None;
        loop {
            let due =
                self.until(|usage| usage.lone_seal.is_some() && usage.lone_seal != sent).await;
            let Some(seal) = due.lone_seal else { continue };
            match self.client.submit(self.sealer.alone(seal).bytes().clone()).await {
                Ok(_) => sent = Some(seal),
                Err(_) => sleep(PAUSE).await,
            }
        }
    }

    async fn until(&self, holds: impl Fn(&Usage) -> bool) -> Usage {
        let mut condition = self.outbox.condition();
        let found = condition.wait_for(|it| it.as_ref().is_ok_and(&holds)).await;
        match found.ok().and_then(|it| it.clone().ok()) {
            Some(usage) => usage,
            None => std::future::pending().await,
        }
    }
}
