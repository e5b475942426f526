//! Settles the drafts that [repeat a payment in the log](crate::outbox::Outbox::repeated), by that payment's receipt.

use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tidelog_client::Error;
use tidelog_core::{Payment, Position, Receipt, Slot, ValidatorId};
use tokio::time::Instant;

use crate::Refusal;
use crate::courier::{Courier, patience_after_failure, pause};

/// Receipts that are fetched at once.
const FETCHES: usize = 16;

impl Courier {
    /// Settles those that hold up the next stamping.
    pub async fn adopt_repeated(&self) -> Result<(), Refusal> {
        let asked = self.outbox.call(|it, _| Ok((it.repeated()?, it.conversion())));
        let (positions, Some(conversion)) = asked.await? else { return Ok(()) };
        let adoptions = stream::iter(positions).map(|it| self.adopt(it, conversion.from));
        adoptions.buffer_unordered(FETCHES).try_collect().await
    }

    async fn adopt(&self, position: Position, read_from: Slot) -> Result<(), Refusal> {
        let (mut witness, mut has_failed) = (self.searcher.home(), false);
        let mut patience = Duration::ZERO;
        let receipt = loop {
            let began = Instant::now();
            match self.first_receipt(witness, position, read_from, patience).await {
                Ok(receipt) => break receipt,
                Err(error) => pause("get a receipt", &error, &mut has_failed).await,
            }
            patience = patience_after_failure(began);
            witness = self.searcher.another(witness);
        };
        self.metrics.saved.inc();
        self.outbox.call(move |outbox, now| outbox.adopt(receipt, now)).await
    }

    /// That of the first valid copy of the payment at `position`, which is its first since `read_from`.
    async fn first_receipt(
        &self,
        witness: ValidatorId,
        position: Position,
        read_from: Slot,
        patience: Duration,
    ) -> Result<Receipt, Error> {
        let receipt = self.searcher.receipt_patiently(witness, position, patience).await?;
        let payment = Payment::parse(receipt.transaction.clone());
        if let Some(older) = payment.filter(|it| it.validity().first() < read_from) {
            let mut search = self.searcher.search(&[older], read_from, witness);
            while let Some(found) = search.next().await? {
                if let Some((first, _)) = found.copies.first() {
                    return self
                        .searcher
                        .receipt_patiently(found.validator, *first, patience)
                        .await;
                }
            }
        }
        Ok(receipt)
    }
}
