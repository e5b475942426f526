//! Settles the payments that may have an earlier copy than their receipt's, by what the log shows.
//!
//! Each validity is searched on its own, from its first slot, so that an old payment holds up no newer one.
//! A payment is settled as soon as its first copy is found: with its receipt if that is the copy, and
//! otherwise once a proof has been fetched. All payments of one slot share that fetch.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use tidelog_client::{Error, FirstCopies};
use tidelog_core::{Payment, Position, ValidatorId, Validity};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Instant;

use crate::Refusal;
use crate::copies::{Copies, Timing, settlements_at};
use crate::courier::{Courier, pause};
use crate::outbox::Settlement;

/// Searches that run at once, and slots whose proofs are fetched at once. Each can hold a batch.
const SEARCHES: usize = 8;
const FETCHES: usize = 8;
/// For up to this many payments of a slot, their receipts are likely to be less to download than its batch.
const FEW: usize = 4;
/// The longest that one validator may be silent about a receipt. A few that hang must not take a payment's minute.
const MOST_PATIENCE: Duration = Duration::from_secs(15);

/// First copies in one slot, for which there is no proof yet.
struct Unproven {
    positions: Vec<Position>,
    patience: Duration,
    /// Whom to ask first.
    witness: ValidatorId,
    has_failed: bool,
}

impl Courier {
    /// Settles all that comes from `doubtful`. An early copy may come only once the log has reached its expiry.
    pub async fn search(&self, doubtful: UnboundedReceiver<Copies>) -> Result<Infallible, Refusal> {
        self.metrics.searching.set(0);
        // All that is in it is pending, and so within the outbox's limit.
        let (unproven, mut to_prove) = unbounded_channel();
        let fetches = stream::poll_fn(|context| to_prove.poll_recv(context));
        let fetches = fetches.map(|it| self.prove(it, &unproven)).buffer_unordered(FETCHES);
        tokio::select! {
            failure = self.search_by_validity(doubtful, &unproven) => failure,
            Err(failure) = fetches.try_collect::<()>() => Err(failure),
        }
    }

    /// What comes while its validity is being searched waits, and shares the next search.
    async fn search_by_validity(
        &self,
        mut doubtful: UnboundedReceiver<Copies>,
        unproven: &UnboundedSender<Unproven>,
    ) -> Result<Infallible, Refusal> {
        let (mut arrived, mut waiting) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        let (mut running, mut searches) = (BTreeSet::new(), FuturesUnordered::new());
        loop {
            tokio::select! {
                _ = doubtful.recv_many(&mut arrived, usize::MAX) => {}
                Some(ended) = searches.next() => {
                    running.remove(&ended?);
                }
            }
            for copies in arrived.drain(..) {
                self.metrics.searching.inc_by(copies.envelopes().len() as i64);
                let Validity { expiry, lifetime } = copies.validity;
                waiting.entry((expiry, lifetime)).or_default().push(copies);
            }
            while running.len() < SEARCHES
                && let Some((key, all)) =
                    waiting.extract_if(.., |key, _| !running.contains(key)).next()
            {
                running.insert(key);
                searches
                    .push(async move { self.find_first_copies(all, unproven).await.map(|()| key) });
            }
        }
    }

    /// Searches for `all`, which have one validity, as far as any of them needs.
    async fn find_first_copies(
        &self,
        mut all: Vec<Copies>,
        unproven: &UnboundedSender<Unproven>,
    ) -> Result<(), Refusal> {
        all.sort_by_key(Copies::position);
        let Some(last) = all.iter().max_by_key(|it| it.last_to_search()) else { return Ok(()) };
        let envelopes = all.iter().flat_map(Copies::envelopes).cloned();
        let payments = Vec::from_iter(envelopes.filter_map(Payment::parse));
        self.metrics.searched.inc_by(payments.len() as u64);
        let mut search = self.searcher.search(&payments, last.last_to_search(), last.witness());
        drop(payments);

        let mut has_failed = false;
        loop {
            match search.next().await {
                Ok(Some(found)) => self.settle_searched(sort(found, &all, unproven)).await?,
                Ok(None) => break,
                Err(error) => pause("look for earlier copies", &error, &mut has_failed).await,
            }
        }
        // For those without a valid receipt, all slots of the validity have been searched.
        let expired = |copies: &Copies| {
            let missing = copies.envelopes().iter().filter(|it| search.is_missing(it));
            Some(Vec::from_iter(missing.cloned())).filter(|it| !it.is_empty())
        };
        let invalid = all.iter().filter(|copies| !matches!(copies.timing(), Timing::Valid));
        self.settle_searched(invalid.filter_map(expired).map(Settlement::expired).collect()).await
    }

    /// After a failure the slot goes to the back of `unproven`, so that it holds up no other.
    async fn prove(
        &self,
        mut slot: Unproven,
        unproven: &UnboundedSender<Unproven>,
    ) -> Result<(), Refusal> {
        let began = Instant::now();
        match self.fetch(&slot).await {
            Ok(settlements) => self.settle_searched(settlements).await?,
            Err(error) => {
                pause("get a receipt", &error, &mut slot.has_failed).await;
                slot.patience = patience_after_failure(began.elapsed());
                slot.witness = self.searcher.another(slot.witness);
                drop(unproven.send(slot));
            }
        }
        Ok(())
    }

    async fn settle_searched(&self, settlements: Vec<Settlement>) -> Result<(), Refusal> {
        self.metrics.searching.dec_by(settlements.iter().map(|it| it.count() as i64).sum());
        self.settle(settlements).await
    }

    async fn fetch(
        &self,
        &Unproven { ref positions, patience, witness, .. }: &Unproven,
    ) -> Result<Vec<Settlement>, Error> {
        if positions.len() > FEW {
            let saved = self.searcher.saved_slot(witness, positions[0], patience).await?;
            return Ok(settlements_at(&saved, positions));
        }
        let receipts =
            positions.iter().map(|at| self.searcher.receipt_patiently(witness, *at, patience));
        Ok(try_join_all(receipts).await?.into_iter().map(Settlement::of_receipt).collect())
    }
}

/// The patience for a receipt, after a try that `took` so long has failed. An honest validator was among
/// those asked, so the own link may be what is slow, and too many receipts may share it.
fn patience_after_failure(took: Duration) -> Duration {
    (2 * took).min(MOST_PATIENCE)
}

/// Returns the settlements of what `receipts` prove, which are in the log's order, and queues the rest.
fn sort(
    found: FirstCopies,
    receipts: &[Copies],
    unproven: &UnboundedSender<Unproven>,
) -> Vec<Settlement> {
    let receipt_of = |position: Position| {
        let after = receipts.partition_point(|copies| copies.position() <= position);
        after.checked_sub(1).filter(|at| receipts[*at].holds(position))
    };
    let (mut proven, mut slots) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
    for (position, _) in found.copies {
        match receipt_of(position) {
            Some(at) => proven.entry(at).or_default().push(position),
            None => slots.entry(position.slot).or_default().push(position),
        }
    }
    for positions in slots.into_values() {
        drop(unproven.send(Unproven {
            positions,
            patience: Duration::ZERO,
            witness: found.validator,
            has_failed: false,
        }));
    }
    proven.into_iter().flat_map(|(at, positions)| receipts[at].settlements_at(&positions)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_long_outage_three_validators_that_hang_hold_a_payment_for_under_a_minute() {
        let minute = Duration::from_secs(60);
        assert!(3 * patience_after_failure(10 * minute) < minute);
    }
}
