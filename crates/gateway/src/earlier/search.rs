//! Looking in the log for what an earlier outbox had sent and not yet settled.

use std::time::Duration;

use tidelog_core::{Meaning, Slot};

use super::answers::Import;
use super::keys::{Earlier, Step};
use crate::Refusal;

const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Import {
    /// Whether [`Self::search`] has yet to end.
    pub fn needs_search(&self) -> bool {
        matches!(self.earlier.step(), Step::Listed { .. })
    }

    /// Decides every unsettled payment, by a verified read that is repeated for as long as it fails.
    /// `signed` is the slot of any batch that has counted, so no unsigned payment counts from there on.
    pub async fn search(&self, signed: Slot) -> Result<(), Refusal> {
        let Step::Listed { slots, .. } = self.earlier.step() else { return Ok(()) };
        let slots = slots.start..slots.end.min(signed);
        tracing::info!(
            "searching slots {} to {} for the earlier outbox's payments",
            slots.start,
            slots.end
        );
        let mut scan = self.client.scan(&self.earlier.topic, slots);
        loop {
            let page = match scan.next().await {
                Ok(Some(page)) => page,
                Ok(None) => break,
                Err(error) => {
                    tracing::warn!("the search for the earlier outbox's payments waits: {error}");
                    tokio::time::sleep(RETRY_AFTER).await;
                    continue;
                }
            };
            let note = move |earlier: &Earlier| {
                page.meanings().try_for_each(|(position, _, meaning)| match meaning {
                    Meaning::Unsigned(it) if it.validity().contains(position.slot) => {
                        earlier.note(position, it)
                    }
                    _ => Ok(()),
                })
            };
            self.blocking(note).await?;
        }
        self.blocking(Earlier::mark_searched).await?;
        self.searched.send_replace(());
        Ok(())
    }
}
