//! A newcomer copies its seat's shares from its leaver (rule H15), and everybody may need those of a removed seat (rule H12).
//!
//! Retrieval rebuilds them meanwhile, newest first, at k times the bytes, and each share is taken from whichever is
//! quicker. The leaver is not trusted: a chunk counts only with both paths.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use tidelog_core::{Chunk, Header, Slot, ValidatorId, chunk_size};
use tidelog_store::Store;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::calls::{Answer, MOST_SHARE_BYTES, MOST_SLOTS, Request, call};
use super::known::Listing;
use super::tracker::Epochs;
use crate::reading::Inlet;

/// The mesh does not pace a call. So each asks for what the downlink has left for this long, and one is made in that time.
const ROUND: Duration = Duration::from_millis(250);
const LEAST_BYTES: f64 = 64e3;
/// For how long the newest owed share must have stayed the same before removed seats are asked.
const STANDSTILL: Duration = Duration::from_secs(1);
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
        if wanted.is_empty() && asked_at.elapsed() >= PAUSES.1 {
            // A read may have failed there, or it may have been inheriting too.
            asked.clear();
        } else if !wanted.is_empty() {
            asked_at = began;
            let bytes = epochs.mesh.download_budget() * ROUND.as_secs_f64();
            if let Some(shares) = ask(&epochs, &leaver, &wanted, bytes).await {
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

/// Gives retrieval the shares of removed seats, whenever restoring has stood still. The seats that stay usually have
/// enough, but not if some of an old batch's voters lie. Runs for as long as there is a `store`.
pub(super) async fn ask_removed_seats(
    epochs: Arc<Epochs>,
    store: Weak<Store>,
    reading: Inlet,
) -> Option<()> {
    let (mut newest, mut calls) = (None, BTreeMap::<_, JoinHandle<_>>::new());
    loop {
        sleep(STANDSTILL).await;
        let (known, store) = (epochs.known(), store.upgrade()?);
        let is_removed = |it: &&Listing| known.removal_of(it) == Some(it.last_epoch + 1);
        let leavers = Vec::from_iter(known.listings.iter().filter(is_removed).cloned());
        if leavers.is_empty() {
            continue;
        }
        let wanted = Arc::new(Vec::from_iter(store.shares_to_inherit().into_iter().rev()));
        let first = wanted.first().map(|(slot, _)| *slot);
        if std::mem::replace(&mut newest, first) != first || first.is_none() {
            continue;
        }
        let bytes = epochs.mesh.download_budget() * ROUND.as_secs_f64() / leavers.len() as f64;
        // A leaver that is gone holds up no other.
        calls.retain(|_, call| !call.is_finished());
        for leaver in leavers {
            let (epochs, wanted, reading) = (epochs.clone(), wanted.clone(), reading.clone());
            calls.entry(leaver.node.id).or_insert_with(|| {
                tokio::spawn(async move {
                    let shares = wanted.iter().zip(ask(&epochs, &leaver, &wanted, bytes).await?);
                    let shares = shares.filter_map(|((slot, _), share)| Some((*slot, share?)));
                    leaver.seat.inspect(|seat| reading.shares_of_leaver(*seat, shares.collect()))
                })
            });
        }
    }
}

/// What `leaver` says are its shares of the first of the `wanted` slots, up to about so many `bytes`.
async fn ask(
    epochs: &Epochs,
    leaver: &Listing,
    wanted: &[(Slot, Header)],
    bytes: f64,
) -> Option<Vec<Option<(ValidatorId, Chunk)>>> {
    let bytes = bytes.clamp(LEAST_BYTES, MOST_SHARE_BYTES.into()) as u32;
    let (known, mut sum) = (epochs.known(), 0);
    let fitting = wanted.iter().take(MOST_SLOTS).take_while(|(slot, header)| {
        let has_room = sum < bytes as usize;
        sum += chunk_size(known.cluster.sizes().at(*slot), header.length);
        has_room
    });
    let request =
        Request::Shares(fitting.map(|(slot, header)| (*slot, header.digest())).collect(), bytes);
    match call(epochs, &known.own_key, leaver, &request).await {
        Ok((_, Answer::Shares(shares))) => Some(shares),
        _ => None,
    }
}

fn keep(
    store: &Store,
    seat: ValidatorId,
    wanted: Vec<(Slot, Header)>,
    shares: Vec<Option<(ValidatorId, Chunk)>>,
) {
    for ((slot, header), share) in wanted.into_iter().zip(shares) {
        let code = store.sizes().at(slot);
        let own = code.chunk_of(seat);
        let is_true = |chunk: &Chunk| chunk.clone().has_both_paths(code, &header, own);
        if let Some(chunk) = share.map(|(_, chunk)| chunk).filter(is_true) {
            store.keep_share(slot, vec![(own, chunk)]);
        }
    }
}
