//! A member saves the pieces that a leaver hands on (rule H14).
//!
//! Nothing shows that the leaver accepted them while it had a seat, and its key may be stolen by now. So each leaver has
//! a limit that is never renewed, and all of them share a small part of the lane.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{Batch, Digest, NodeId, Quota, Slot, Verifier, codec};
use tidelog_net::RateLimiter;
use tidelog_store::durable;
use tokio::task::spawn_blocking;

use super::known::{Known, Listing};
use super::piece;
use super::piece_search::PieceSearch;
use crate::Config;
use crate::port::Port;
use crate::reading::LogStores;

/// All leavers together get this part of each of the lane's rates, and no more bytes than a thin link has to spare.
const PART_OF_LANE: f64 = 0.1;
const MOST_BYTES_PER_S: f64 = 100_000.0;
const WRITE_AGAIN: Duration = Duration::from_secs(5);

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

    /// The slot of the piece with these `bytes`, once it has one. This must run to its end before it is called again
    /// for the same `caller`. So a crash can leave at most one piece uncharged.
    ///
    /// It seals the piece only if the log, as of now, lacks it, and it still `is_wanted`. A leaver that has given up
    /// waiting has turned to another member.
    pub async fn save(
        &self,
        known: &Known,
        stores: &LogStores,
        caller: &Listing,
        bytes: Bytes,
        is_wanted: impl Fn() -> bool,
    ) -> Option<Slot> {
        let leaver = known.may_hand_on(caller).then_some(caller.node.id)?;
        let quota = self.config.cluster.committee.rules().quota(self.config.me.seat()?);
        let path = self.config.data().join(format!("leaver-{}", leaver.0));
        let parse = move || Some((Digest::of(&bytes), Batch::parse(bytes)?));
        let (hash, piece) = spawn_blocking(parse).await.ok()??;
        let mut taken = Taken::read(path.clone()).await?;
        if let Some(slot) = taken.slots.get(&hash) {
            return Some(*slot);
        }
        taken.charged += piece::charge(&piece)?;
        if taken.charged > piece::limit(quota) {
            return None;
        }
        self.lane.spend(time_for(&piece, quota)).await;
        let (left_at, now) = (known.last_blocks(caller).last()?, self.port.barrier().await?);
        let search = self.searches.lock().remove(&leaver);
        let mut search = search.unwrap_or_else(|| PieceSearch::new(leaver, left_at));
        let (stores, sought) = (stores.clone(), piece.clone());
        let find = move || {
            let store = stores.store();
            (search.advance(store, now).map(|()| search.slot_of(store, &sought)), search)
        };
        let (found, search) = spawn_blocking(find).await.ok()?;
        self.searches.lock().insert(leaver, search);
        let slot = match found? {
            Some(slot) => slot,
            None if is_wanted() => self.port.order(piece.clone(), piece::nonce(leaver)).await?,
            None => return None,
        };
        tracing::info!(%leaver, %slot, "saved {} transactions for a leaver", piece.count());
        taken.slots.insert(hash, slot);
        taken.write(path).await.map(|()| slot)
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

impl Taken {
    /// A failed read decides nothing. A file that is lost or damaged counts as empty.
    async fn read(path: PathBuf) -> Option<Self> {
        let read = move || match std::fs::read(path) {
            Err(error) if error.kind() != ErrorKind::NotFound => None,
            found => Some(codec::decode(&found.unwrap_or_default()).unwrap_or_default()),
        };
        spawn_blocking(read).await.ok()?
    }

    /// Tries until it succeeds, or the node stops.
    async fn write(self, path: PathBuf) -> Option<()> {
        let bytes = codec::encode(&self);
        let write = move || durable::write_file(&path, &bytes, 0o666);
        while let Err(error) = spawn_blocking(write.clone()).await.ok()? {
            tracing::warn!(
                "cannot record what it has saved for a leaver, which must wait: {error}"
            );
            tokio::time::sleep(WRITE_AGAIN).await;
        }
        Some(())
    }
}
