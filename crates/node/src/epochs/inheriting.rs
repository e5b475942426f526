//! A newcomer copies its seat's shares from its leaver (rule H15).
//!
//! Retrieval rebuilds them meanwhile, oldest first, at k times the bytes, and each share is taken from whichever is
//! quicker. The leaver is not trusted: a chunk counts only with both paths.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidelog_core::{Chunk, Header, Slot, ValidatorId, Verifier, chunk_size};
use tidelog_store::Store;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::{Answer, MOST_SHARE_BYTES, MOST_SLOTS, Request, call};
use super::tracker::Epochs;

/// The mesh does not pace a call. So each asks for what the downlink has left for this long, and one is made in that time.
const ROUND: Duration = Duration::from_millis(250);
const LEAST_BYTES: f64 = 64e3;
/// The pause after a call has failed, which doubles up to the second figure. The leaver may be gone for good.
const PAUSES: (Duration, Duration) = (ROUND, Duration::from_secs(10));

/// Runs for as long as there is a `store`, unless the validator has no leaver.
pub(super) async fn run(epochs: Arc<Epochs>, store: Weak<Store>) -> Option<()> {
    let (me, seat) = (epochs.config.me.node, epochs.config.me.seat()?);
    let leaver = || {
        let known = epochs.known();
        known.listings.iter().rfind(|it| it.seat == Some(seat) && it.node.id < me).cloned()
    };
    let (mut asked, mut asked_at, mut pause) = (BTreeSet::new(), Instant::now(), PAUSES.0);
    loop {
        let (leaver, began) = (leaver()?, Instant::now());
        let mut wanted = store.upgrade()?.shares_to_inherit();
        asked.retain(|slot| wanted.binary_search_by_key(slot, |it| it.0).is_ok());
        wanted.retain(|(slot, _)| !asked.contains(slot));
        wanted.reverse();
        wanted.truncate(MOST_SLOTS);
        if wanted.is_empty() && asked_at.elapsed() >= PAUSES.1 {
            // A read may have failed there, or it may have been inheriting too.
            asked.clear();
        } else if !wanted.is_empty() {
            asked_at = began;
            let bytes = epochs.mesh.download_budget() * ROUND.as_secs_f64();
            let bytes = bytes.clamp(LEAST_BYTES, MOST_SHARE_BYTES.into()) as u32;
            let (thresholds, mut sum) = (epochs.config.cluster.committee.thresholds(), 0);
            wanted.retain(|(_, header)| {
                let has_room = sum < bytes as usize;
                sum += chunk_size(thresholds, header.length);
                has_room
            });
            let named = wanted.iter().map(|(slot, header)| (*slot, header.digest()));
            let request = Request::Shares(named.collect(), bytes);
            let answer = call(&epochs, &epochs.known().own_key, &leaver, &request).await;
            if let Ok((_, Answer::Shares(shares))) = answer {
                asked.extend(wanted.iter().take(shares.len()).map(|it| it.0));
                let store = store.upgrade()?;
                spawn_blocking(move || keep(&store, seat, wanted, shares)).await.ok()?;
                pause = PAUSES.0;
            } else {
                sleep(pause).await;
                pause = PAUSES.1.min(2 * pause);
            }
        }
        sleep_until(began + ROUND).await;
    }
}

fn keep(store: &Store, seat: ValidatorId, wanted: Vec<(Slot, Header)>, shares: Vec<Option<Chunk>>) {
    for ((slot, header), share) in wanted.into_iter().zip(shares) {
        let is_true =
            |chunk: &Chunk| chunk.clone().has_both_paths(store.thresholds(), &header, seat);
        if let Some(chunk) = share.filter(is_true) {
            store.keep_share(slot, vec![(seat, chunk)]);
        }
    }
}
