//! Reading the log: the [`Retriever`] joined to the stores, the mesh and the
//! client port.
//!
//! [`LogStores`] is all that lies between the state machine and the stores. It is synchronous, so the
//! simulator runs it too. A real validator runs it on these threads, none of which a vote waits for:
//!
//! | threads | do |
//! | --- | --- |
//! | `retrieval` | run the state machine, and talk to peers |
//! | `keeping` | rebuild and check batches, and write them |
//! | `serving` | read the stores and the archive for peers, and for the own chunks |
//! | `maintenance` | keep the stores within their budgets, look for damage, and repeat failed reads |
//!
//! The client port sees only the [`Reader`]. A shard runs the same state machine on a store of its
//! own, and its coordinator's readers get batches from there through a relay (rule U8).

mod archive_cost;
mod bucket_turns;
mod driver;
mod entries;
mod log_stores;
mod reader;
mod recalls;
mod relay;
mod shard;
mod shard_stores;
mod threads;
mod workers;

use std::io;
use std::sync::Arc;

use tidelog_core::{Chunk, Epoch, FullBlock, Header, Peer, Signer, Slot, ValidatorId, Verifier};
use tidelog_net::{Inbox, Mesh};
pub use tidelog_protocol::retrieval::Entry;
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::{Retriever, Retrieving, Summary};
use tidelog_store::Store;
use tokio::sync::{mpsc, watch};

use self::driver::{Driver, Running};
pub use self::log_stores::LogStores;
use self::reader::Shared;
pub use self::reader::{Portion, Reader, ReadingStatus, Stopped};
pub use self::recalls::{Payer, Share};
use self::relay::Relay;
pub(crate) use self::relay::{RELAY_BYTES, RELAY_SLOTS};
pub(crate) use self::shard::Shard;
pub(crate) use self::shard_stores::{Found, ShardStores};
use self::workers::Workers;

/// How many requests of readers may wait for the state machine. A reader repeats one that is dropped.
const READER_REQUESTS: usize = 1024;

/// What reading is made of.
pub struct Setup {
    /// The founders.
    pub verifier: Arc<dyn Verifier>,
    /// The validator's keys, or `None` if the stores are a mirror's.
    pub signer: Option<Arc<dyn Signer>>,
    /// Its stores.
    pub store: Arc<Store>,
    /// Its end of the mesh.
    pub mesh: Mesh,
    /// What arrives on the Bulk channel.
    pub inbox: Inbox,
    /// What arrives from a mirror's shards for its readers.
    pub relayed: Inbox,
    /// Whether it downloads only what it must restore (rule S8).
    pub vote_only: bool,
}

/// The running threads. Dropping this stops them, and waits until they have let go of the stores.
pub struct Reading {
    reader: Reader,
    inlet: Inlet,
    _driver: Running,
}

/// Starts the threads, and a mirror's relay on the current runtime. An honest validator's `wrap` is `|retriever| Box::new(retriever)`.
pub fn start(
    setup: Setup,
    wrap: impl FnOnce(Retriever) -> Box<dyn Retrieving>,
) -> io::Result<Reading> {
    let Setup { verifier, signer, store, mesh, inbox, relayed, vote_only } = setup;
    let stores = LogStores::new(store.clone()).with_vote_only(vote_only);
    let me = match store.me() {
        Peer::Mirror(id) => Some(id),
        Peer::Validator(_) => None,
    };
    let seats = verifier.thresholds().n;
    let retriever = wrap(match (store.me(), signer) {
        (Peer::Validator(_), Some(signer)) => Retriever::new(verifier, signer, store.log().len()),
        (Peer::Mirror(me), None) => Retriever::at_mirror(verifier, me, store.log().len()),
        (me, _) => return Err(io::Error::other(format!("these are not the keys of {me}"))),
    });

    let (request, requests) = mpsc::channel(READER_REQUESTS);
    let (done, outcomes) = mpsc::unbounded_channel();
    let (newest, blocks) = watch::channel(None);
    let (epoch, epochs) = watch::channel(None);
    let shared = Arc::new(Shared::new(
        stores.clone(),
        request.clone(),
        me.map(|me| Relay::start(me, &mesh, relayed)),
    ));
    let host = Box::new(Workers::start(&stores, shared.clone(), &mesh, &done)?);
    let inlet = Inlet { newest, epoch, request, stores: stores.clone() };
    let driver =
        Driver { retriever, me, host, mesh, seats, inbox, blocks, epochs, outcomes, requests };
    Ok(Reading { reader: Reader::new(shared), inlet, _driver: driver.spawn()? })
}

impl Reading {
    /// The handle for the client port.
    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    /// The handle for ordering.
    pub fn inlet(&self) -> Inlet {
        self.inlet.clone()
    }
}

/// How ordering tells reading what there is to read. No method waits.
#[derive(Clone)]
pub struct Inlet {
    newest: watch::Sender<Option<Arc<FullBlock>>>,
    epoch: watch::Sender<Option<Epoch>>,
    request: mpsc::Sender<Input>,
    stores: LogStores,
}

impl Inlet {
    /// The own chunk of this batch is durable. If retrieval is too busy to hear it, mirrors ask other validators.
    pub fn stored(&self, header: Header) {
        drop(self.request.try_send(Input::Stored(header.into())));
    }

    /// The last holder of a removed `seat` has given these shares. If retrieval is too busy, it is asked again.
    pub fn shares_of_leaver(&self, seat: ValidatorId, shares: Vec<(Slot, (ValidatorId, Chunk))>) {
        drop(self.request.try_send(Input::FromLeaver(seat, shares)));
    }

    /// This block is decided and durable. Only the newest is passed on, as the rest are in the store.
    pub fn block(&self, full: Arc<FullBlock>) {
        self.newest.send_replace(Some(full));
    }

    /// The node has durably entered `epoch`.
    pub fn epoch(&self, epoch: Epoch) {
        self.epoch.send_replace(Some(epoch));
    }

    /// This is how ordering stands now.
    pub fn summary(&self, summary: &Summary) {
        self.stores.note_summary(summary);
    }
}
