//! Settles the drafts that [repeat a payment in the log](crate::outbox::Outbox::repeated), by that payment's receipt.

use futures::{StreamExt, TryStreamExt, stream};
use tidelog_client::Error;
use tidelog_core::{Payment, Position, Receipt, Slot, ValidatorId};

use crate::Refusal;
use crate::courier::{Courier, pause};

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
        let receipt = loop {
            match self.first_receipt(witness, position, read_from).await {
                Ok(receipt) => break receipt,
                Err(error) => pause("get a receipt", &error, &mut has_failed).await,
            }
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
    ) -> Result<Receipt, Error> {
        let receipt = self.searcher.receipt_from(witness, position).await?;
        let payment = Payment::parse(receipt.transaction.clone());
        if let Some(older) = payment.filter(|it| it.validity().first() < read_from) {
            let mut search = self.searcher.search(&[older], read_from, witness);
            while let Some(found) = search.next().await? {
                if let Some((first, _)) = found.copies.first() {
                    return self.searcher.receipt_from(found.validator, *first).await;
                }
            }
        }
        Ok(receipt)
    }
}
