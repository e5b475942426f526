//! How a coordinator gets from its shards what its own readers want (rule U8).
//!
//! It does not know which shard has a slot, so it asks them all, and each sends what it has. Whatever
//! does not come soon is rebuilt from the validators' chunks instead, like a thinned slot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{NodeId, Slot, codec};
use tidelog_net::{Channel, Event, Inbox, Mesh};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::shard_stores::{Found, Search, ShardStores};

/// The most slots in one request, and about the most bytes that their batches have.
pub const RELAY_SLOTS: usize = 256;
pub const RELAY_BYTES: usize = 4 << 20;
/// After this, a reader does not wait for a shard alone. Nor does any other, until that one has spoken.
pub const PATIENCE: Duration = Duration::from_millis(300);
/// A coordinator has given a request up by then.
const FOR_THE_ARCHIVE: Duration = Duration::from_secs(10);
/// How many requests may be open.
const OPEN_REQUESTS: usize = 64;
/// A shard reads nothing more while so much waits for the link to its coordinator.
const QUEUED_BYTES: usize = 8 << 20;

#[derive(Serialize, Deserialize)]
struct Request {
    id: u64,
    #[serde(deserialize_with = "codec::at_most::<RELAY_SLOTS, _, _>")]
    slots: Vec<Slot>,
    topic: Option<Bytes>,
}

/// One slot, or else the end of a shard's answer.
type Piece = Option<(Slot, Found)>;

#[derive(Default)]
struct State {
    open: BTreeMap<u64, mpsc::UnboundedSender<(NodeId, Piece)>>,
    /// Since when each shard has been asked something, and has sent nothing.
    silent_since: BTreeMap<NodeId, Instant>,
}

/// The coordinator's end.
pub(super) struct Relay {
    me: NodeId,
    mesh: Mesh,
    state: Arc<Mutex<State>>,
    turns: Semaphore,
    _receiving: AbortOnDropHandle<()>,
}

impl Relay {
    /// Takes the shards' answers from `inbox`, on the current runtime.
    pub fn start(me: NodeId, mesh: &Mesh, mut inbox: Inbox) -> Self {
        let state = Arc::<Mutex<State>>::default();
        let its_state = state.clone();
        let receiving = tokio::spawn(async move {
            loop {
                let event = inbox.recv().await;
                its_state.lock().silent_since.remove(&event.peer());
                if let Event::Message { peer, bytes, .. } = event
                    && let Ok((id, piece)) = codec::decode::<(u64, Piece)>(&bytes)
                {
                    its_state.lock().open.get(&id).inspect(|it| _ = it.send((peer, piece)));
                }
            }
        });
        let (mesh, turns) = (mesh.clone(), Semaphore::new(OPEN_REQUESTS));
        Self { me, mesh, state, turns, _receiving: AbortOnDropHandle::new(receiving) }
    }

    pub fn shards(&self) -> Vec<NodeId> {
        self.mesh.shards().iter().filter(|(_, it)| **it == self.me).map(|(id, _)| *id).collect()
    }

    /// Asks for the batches of `slots`, or else for what those list under `topic`, and has `take` each
    /// that comes. It ends once all have, or no shard that has lately spoken owes an answer, or nothing
    /// has come for the `longest` wait.
    pub async fn ask(
        &self,
        (slots, topic): (Vec<Slot>, Option<Bytes>),
        longest: Duration,
        mut take: impl FnMut(Slot, Found),
    ) {
        let Ok(_turn) = timeout(longest, self.turns.acquire()).await else { return };
        let now = Instant::now();
        let (id, mut missing) = (rand::random(), BTreeSet::from_iter(slots.iter().copied()));
        let (request, (sender, mut pieces)) =
            (codec::encode(&Request { id, slots, topic }), mpsc::unbounded_channel());
        let mut awaited = self.shards();
        awaited.retain(|it| self.mesh.is_connected(*it, Channel::Chunks) && !missing.is_empty());
        {
            let mut state = self.state.lock();
            state.open.retain(|_, it| !it.is_closed());
            state.open.insert(id, sender);
            awaited.iter().for_each(|it| self.mesh.send(*it, Channel::Chunks, request.clone()));
            let is_patient = longest > PATIENCE;
            awaited.retain(|it| {
                now < *state.silent_since.entry(*it).or_insert(now) + PATIENCE || is_patient
            });
        }
        while !missing.is_empty() && !awaited.is_empty() {
            match timeout(longest, pieces.recv()).await {
                Ok(Some((_, Some((slot, found))))) if missing.remove(&slot) => take(slot, found),
                Ok(Some((_, Some(_)))) => {}
                Ok(Some((shard, None))) => awaited.retain(|it| *it != shard),
                Ok(None) | Err(_) => break,
            }
        }
    }
}

/// The shard's end: answers what comes in `inbox`, for ever.
pub(super) async fn answer(stores: Arc<ShardStores>, mesh: Mesh, mut inbox: Inbox) {
    let [turns, archive_turns] = [(); 2].map(|()| Arc::new(Semaphore::new(2 * OPEN_REQUESTS)));
    loop {
        let Event::Message { peer, bytes, .. } = inbox.recv().await else { continue };
        let Ok(Request { id, slots, topic }) = codec::decode(&bytes) else { continue };
        // Its coordinator has given the earlier ones up, as it will this one.
        let Ok(turn) = turns.clone().try_acquire_owned() else { continue };
        let (stores, mesh, archive_turns) = (stores.clone(), mesh.clone(), archive_turns.clone());
        tokio::spawn(async move {
            let has_room = async || {
                while mesh.queued(peer, Channel::Chunks) > QUEUED_BYTES {
                    sleep(PATIENCE / 10).await;
                }
            };
            has_room().await;
            let send = async |piece: Piece| {
                has_room().await;
                mesh.send(peer, Channel::Chunks, codec::encode(&(id, piece)));
            };
            let search = Search { slots, topic, room: 2 * RELAY_BYTES };
            let (found, rest) = stores.find_on_disk(search).await;
            for piece in found {
                send(Some(piece)).await;
            }
            // The next request may need only the disk.
            drop(turn);
            let Ok(_turn) = archive_turns.try_acquire() else { return };
            let archived = timeout(FOR_THE_ARCHIVE, stores.find_archived(rest)).await;
            for piece in archived.unwrap_or_default().0.into_iter().map(Some).chain([None]) {
                send(piece).await;
            }
        });
    }
}
