//! Looking in the log for what an earlier outbox had sent and not yet settled, and for what it lacks.

use std::ops::Range;
use std::time::Duration;

use tidelog_client::{Page, Scan};
use tidelog_core::{Meaning, Payment, Position, Slot};

use super::answers::Import;
use super::keys::{Earlier, Lacks, Step};
use super::seals::{Made, Sealer};
use crate::Refusal;

const RETRY_AFTER: Duration = Duration::from_secs(1);

impl Import {
    /// Whether [`Self::search`] has yet to end.
    pub fn needs_search(&self) -> bool {
        matches!(self.earlier.step(), Step::Unchecked(..) | Step::Listed(_))
    }

    /// Decides every unsettled payment, by verified reads that are repeated for as long as they fail.
    /// `signed` is the slot of any batch that has counted, so no unsigned payment counts from there on.
    pub async fn search(&self, signed: Slot) -> Result<(), Refusal> {
        if let Step::Unchecked(mut search, sealer, made) = self.earlier.step() {
            if let Some(slot) = self.find_a_copy(&sealer, &made, signed).await {
                tracing::warn!(
                    "the earlier outbox is a backup or a copy, as slot {slot} shows, so the keys that it \
                     lacks are taken from the log"
                );
                search.include_missing(slot, Lacks::Yes);
            }
            self.blocking(|earlier| earlier.mark_checked(search)).await?;
        }
        let Step::Listed(search) = self.earlier.step() else { return Ok(()) };
        if let Some(slots) = search.slots {
            self.note_all(slots.start..slots.end.min(signed)).await?;
        }
        self.blocking(Earlier::mark_searched).await?;
        self.searched.send_replace(());
        Ok(())
    }

    /// The first slot before `end` with a seal that is not among those `made`.
    async fn find_a_copy(&self, sealer: &Sealer, made: &Made, end: Slot) -> Option<Slot> {
        let mut scan = self.client.scan(&sealer.topic, made.unread..end);
        loop {
            let page = next_page(&mut scan).await?;
            let found = unsigned(&page).find(|(at, it)| sealer.shows_a_copy(made, at.slot, it));
            if let Some((position, _)) = found {
                return Some(position.slot);
            }
        }
    }

    async fn note_all(&self, slots: Range<Slot>) -> Result<(), Refusal> {
        tracing::info!(
            "searching slots {} to {} for the earlier outbox's payments",
            slots.start,
            slots.end
        );
        let mut scan = self.client.scan(&self.earlier.topic, slots);
        while let Some(page) = next_page(&mut scan).await {
            let note = move |earlier: &Earlier| {
                let mut valid = unsigned(&page).filter(|(at, it)| it.validity().contains(at.slot));
                valid.try_for_each(|(position, payment)| earlier.note(position, payment))
            };
            self.blocking(note).await?;
        }
        Ok(())
    }
}

async fn next_page(scan: &mut Scan) -> Option<Page> {
    loop {
        match scan.next().await {
            Ok(page) => return page,
            Err(error) => {
                tracing::warn!("the search for the earlier outbox's payments waits: {error}");
                tokio::time::sleep(RETRY_AFTER).await;
            }
        }
    }
}

fn unsigned(page: &Page) -> impl Iterator<Item = (Position, Payment)> {
    page.meanings().filter_map(|(position, _, meaning)| match meaning {
        Meaning::Unsigned(payment) => Some((position, payment)),
        _ => None,
    })
}
