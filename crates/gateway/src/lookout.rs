//! Looks in the log for proof that the outbox is old or a copy, and so lacks keys that have been paid.
//!
//! That proof is a [`Seal`](crate::outbox::Seal) which the outbox has not made. A seal proves itself, so one
//! validator's unverified word is enough, and nothing waits for f + 1 downloads. A validator that lies or
//! lags can hide a seal, but cannot make one up.
//!
//! All slots between the last that the outbox knew of and this start are read, which finds an old outbox.
//! After that only the newest slots are read now and then, which finds a copy that runs at the same time.

use std::sync::Arc;
use std::time::Duration;

use tidelog_client::{Client, Read};
use tidelog_core::{Payment, Position, Slot};
use tokio::time::sleep;

use crate::outbox::{Outbox, Sealing};
use crate::{Error, Refusal};

/// The pause between two looks doubles from the first of these to the second.
const PAUSES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));
/// How many slots a later look reads. A busy log makes them in more than the second between two seals.
const NEWEST_SLOTS: u64 = 256;

pub struct Lookout {
    client: Client,
    outbox: Arc<dyn Outbox>,
    /// The first slot that has not been read or skipped.
    next: Slot,
    /// The length of the log at this start. No slot before that is skipped.
    start: Option<Slot>,
}

impl Lookout {
    /// `None` if the outbox makes no seals.
    pub fn new(client: Client, outbox: Arc<dyn Outbox>) -> Option<Self> {
        let (next, start) = match outbox.sealing() {
            Sealing::Never => return None,
            Sealing::New => (Slot(0), Some(Slot(0))),
            Sealing::Since(slot) => (slot, None),
        };
        Some(Self { client, outbox, next, start })
    }

    /// Whether the outbox was made before this start, and so may be an old one.
    pub fn has_a_past(&self) -> bool {
        self.start.is_none()
    }

    /// Returns only if it finds proof.
    pub async fn run(mut self) -> Error {
        let mut pause = PAUSES.0;
        loop {
            sleep(pause).await;
            pause = (2 * pause).min(PAUSES.1);
            if let Err(proof) = self.look().await {
                return proof;
            }
        }
    }

    /// Reads as far as a validator has the log. Cancelling this loses nothing.
    pub async fn look(&mut self) -> Result<(), Error> {
        match self.first_foreign_seal().await {
            Ok(None) => {}
            Ok(Some(slot)) => return Err(Error::OldOrCopied(slot)),
            Err(failure) => tracing::debug!(%failure, "cannot look for seals in the log"),
        }
        Ok(())
    }

    async fn first_foreign_seal(&mut self) -> Result<Option<Slot>, Refusal> {
        let identity = self.outbox.identity();
        let read = |slot| {
            let read = Read { from: Position { slot, index: 0 }, verify: false, ..Read::default() };
            self.client.read_topic(identity.topic().to_vec().into(), read)
        };
        // A read from beyond the end says how far the validator is.
        let Some(end) = read(Slot(u64::MAX)).next().await.transpose()? else { return Ok(None) };
        let start = match self.start {
            Some(start) => start,
            None => *self.start.insert(Slot(self.client.status(end.validator).await?.ordered)),
        };
        if self.next >= start {
            self.next = self.next.max(end.retrieved.minus(NEWEST_SLOTS));
        }
        let mut pages = read(self.next);
        while let Some(page) = pages.next().await.transpose()? {
            for (position, bytes) in page.entries() {
                let Some(payment) = Payment::parse(bytes.clone()) else { continue };
                for seal in identity.seals(&payment) {
                    if !self.outbox.owns(seal, position.slot).await? {
                        return Ok(Some(position.slot));
                    }
                }
            }
            self.next = page.next;
        }
        Ok(None)
    }
}
