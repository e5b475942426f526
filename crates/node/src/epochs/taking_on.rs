//! A member saves the pieces that a leaver hands on (rule H14).
//!
//! Nothing shows that the leaver accepted them while it had a seat, and its key may be stolen by now. So each leaver has
//! a limit that is never renewed, and all of them share a small part of the lane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{Batch, BlockNumber, Digest, Lease, NodeId, Quota, Slot, Verifier};
use tidelog_net::RateLimiter;
use tokio::task::spawn_blocking;

use super::known::Listing;
use super::piece_search::PieceSearch;
use super::tracker::Epochs;
use super::{notes, piece};
use crate::Config;
use crate::port::Port;
use crate::reading::LogStores;

/// All leavers together get this part of each of the lane's rates, and no more bytes than a thin link has to spare.
const PART_OF_LANE: f64 = 0.1;
const MOST_BYTES_PER_S: f64 = 100_000.0;

pub(super) struct TakingOn {
    config: Arc<Config>,
    port: Arc<Port>,
    lane: RateLimiter,
    searches: Mutex<BTreeMap<NodeId, PieceSearch>>,
}

/// What this member has saved for one leaver. It is a file in the data folder, so that no restart renews the limit.
#[derive(Default, Serialize, Deserialize)]
struct Taken {
    charged: u64,
    /// By the hashes of the pieces.
    slots: BTreeMap<Digest, Slot>,
}

impl TakingOn {
    pub fn new(config: Arc<Config>, port: Arc<Port>) -> Self {
        Self { config, port, lane: RateLimiter::new(Duration::ZERO), searches: Mutex::default() }
    }

    /// The block of a new barrier, which waits for the leavers' part of the lane. It takes that part for `piece`.
    pub async fn head(&self, stores: &LogStores, piece: &Batch) -> Option<BlockNumber> {
        self.lane.spend(time_for(piece, self.quota()?)).await;
        let (stores, slot) = (stores.clone(), self.port.barrier().await?);
        let block = spawn_blocking(move || stores.store().blocks().containing(slot).ok()?);
        Some(block.await.ok()??.block.number)
    }

    fn quota(&self) -> Option<Quota> {
        Some(self.config.cluster.committee.rules().quota(self.config.me.seat()?))
    }

    /// The slot of the piece with these `bytes`. If the log, as of now, lacks it, it is sealed with a lease up to the
    /// block `last`. This must run to its end before it is called again for the same `caller`. So this lane
    /// never has two copies on their way, and a crash can leave at most one piece uncharged.
    pub async fn save(
        &self,
        epochs: &Epochs,
        stores: &LogStores,
        caller: &Listing,
        bytes: Bytes,
        last: BlockNumber,
    ) -> Option<Slot> {
        let leaver = caller.node.id;
        let path = self.config.data().join(format!("leaver-{}", leaver.0));
        let parse = move || Some((Digest::of(&bytes), Batch::parse(bytes)?));
        let (hash, piece) = spawn_blocking(parse).await.ok()??;
        let mut taken: Taken = notes::read(&path).await.unwrap_or_default();
        if let Some(slot) = taken.slots.get(&hash) {
            return Some(*slot);
        }
        taken.charged += piece::charge(&piece)?;
        if taken.charged > piece::limit(self.quota()?) {
            return None;
        }
        let (left_at, now) =
            (epochs.known().last_blocks(caller).last()?, self.head(stores, &piece).await?);
        let search = self.searches.lock().remove(&leaver);
        let mut search = search.unwrap_or_else(|| PieceSearch::new(leaver, left_at));
        let (stores, sought) = (stores.clone(), piece.clone());
        let find = move || {
            let store = stores.store();
            (search.advance(store, now).map(|()| search.slot_of(store, &sought)), search)
        };
        let (found, search) = spawn_blocking(find).await.ok()?;
        self.searches.lock().insert(leaver, search);
        let (known, nonce) = (epochs.known(), Lease { leaver, last }.nonce());
        let slot = match found? {
            Some(slot) => slot,
            None if known.may_hand_on(caller) => self.port.order(piece.clone(), nonce).await?,
            None => return None,
        };
        tracing::info!(%leaver, %slot, "saved {} transactions for a leaver", piece.count());
        taken.slots.insert(hash, slot);
        notes::write(&path, &taken).await;
        Some(slot)
    }
}

/// How long the next piece must wait after this one.
fn time_for(piece: &Batch, quota: Quota) -> Duration {
    let (bytes, count) = (piece.bytes().len() as f64, f64::from(piece.count()));
    let of_lane = (1.0 / f64::from(quota.batches_per_s))
        .max(count / quota.transactions_per_s as f64)
        .max(bytes / quota.bytes_per_s as f64);
    Duration::from_secs_f64((of_lane / PART_OF_LANE).max(bytes / MOST_BYTES_PER_S))
}
