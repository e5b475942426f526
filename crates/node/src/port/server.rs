//! Opens the port, and connects it to the validator behind it.

use super::access::Admission;
use super::attested_read::attestations;
use super::carrying::Streams;
use super::config::PortConfig;
use super::epochs::Epochs;
use super::error::PortError;
use super::member_metrics::OverviewSource;
use super::members::Members;
use super::metrics::{Metrics, StatusSource};
use super::order_acks::OrderAcks;
use super::order_proofs::OrderProofs;
use super::proposals::Proposals;
use super::receipts::Receipts;
use super::shared::{Services, Shared};
use super::storage::wait_until_retrieved;
use super::submissions::Submissions;
use super::tamper::Tamper;
use super::topic_indexes::TopicIndexes;
use super::{events, grpc, http};
use crate::notice::Notice;
use crate::reading::{Reader, ShardStores};
use axum::extract::State;
use axum::middleware::map_response_with_state;
use axum::response::Response;
use ed25519_dalek::SigningKey;
use parking_lot::RwLock;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidelog_api::EPOCH_HEADER;
use tidelog_core::{Ack, Attestation, Batch, Block, Digest, Epoch, Keychain, Slot};
use tidelog_daemon::DiskWatch;
use tidelog_listener::Listener;
use tidelog_protocol::{Event, Input};
use tidelog_store::{AtHand, Store};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

const CATCH_UP_RETRY: Duration = Duration::from_millis(200);

/// One incarnation of the validator behind the port.
pub struct Backend {
    /// To the orderer.
    pub inputs: mpsc::Sender<Input>,
    /// From the orderer. When it closes, this incarnation is over.
    pub events: mpsc::UnboundedReceiver<Event>,
    /// How many slots are ordered here, from the first moment on.
    pub ordered: watch::Receiver<Slot>,
    /// What the port may promise to payers.
    pub notice: watch::Receiver<Option<Notice>>,
    /// The node's newest durable epoch, which changes before any event of the new one.
    pub epoch: watch::Receiver<Epoch>,
    /// For the founding charter.
    pub keychain: Arc<dyn Keychain>,
    /// The retrieved log.
    pub log: Reader,
    /// For the blocks, and the validator's own recent batches.
    pub store: Arc<Store>,
    /// A mirror's key. A validator's is in its epoch.
    pub mirror_key: Option<SigningKey>,
}

/// The open port. Dropping it closes every connection.
pub struct Port {
    shared: Arc<Shared>,
    access: Arc<Admission>,
    address: SocketAddr,
    _tasks: JoinSet<()>,
}

impl Port {
    /// Starts serving at `address`. Until a backend is attached, only probes and status work.
    pub async fn bind(
        address: SocketAddr,
        access: Admission,
        status: StatusSource,
        overview: OverviewSource,
        tamper: Option<Arc<dyn Tamper>>,
    ) -> Result<Self, PortError> {
        if !address.ip().is_loopback() {
            access.lock();
        }
        let (quota, access) = (access.quota, Arc::new(access));
        let listener = Listener::open(address, access.list.clone())?;
        let shared = Arc::new(Shared {
            services: RwLock::new(None),
            shard: OnceLock::new(),
            metrics: Arc::new(Metrics::new(status.clone(), overview.clone(), listener.metrics())),
            status,
            overview,
            quota,
            disk: OnceLock::new(),
            tamper,
        });
        let (address, mut tasks) = (listener.address, JoinSet::new());
        let routes = http::routes(shared.clone()).merge(grpc::routes(&shared, &mut tasks));
        let routes = routes
            .fallback(http::no_such_route)
            .layer(map_response_with_state(shared.clone(), name_epoch));
        tasks.spawn(async move { match listener.serve(routes).await {} });
        Ok(Self { shared, access, address, _tasks: tasks })
    }

    /// Replaces the list of clients, and the port's certificate and key, all at once. After an
    /// error nothing has changed. It reads those two files, and so may block.
    ///
    /// A client that keeps its credential and its rights keeps its connections, and what it is
    /// charged for. The connections of any other are closed.
    pub fn reload(&self, config: &PortConfig) -> Result<(), PortError> {
        let checked = config.check(self.address);
        checked.map_err(|(problem, remedy)| PortError::Setting { problem, remedy })?;
        self.access.reload(config)
    }

    /// Shuts out the clients of all but these `members`, and closes their connections.
    pub(crate) fn set_members(&self, members: Members) {
        self.access.set_members(members);
    }

    /// Takes from the clients the open files that a mesh of so many `nodes` needs.
    pub(crate) fn leave_room_for(&self, nodes: usize) -> Result<(), PortError> {
        Ok(self.access.list.set_limit(super::access::connection_limit(nodes)?)?)
    }

    /// Calls `report` with the reason when clients begin to reject the port's certificate, and with
    /// `None` when they accept it again.
    pub async fn watch_certificate(&self, report: impl Fn(Option<PortError>)) -> Infallible {
        self.access
            .list
            .watch_certificate(|problem| report(problem.map(PortError::Certificate)))
            .await
    }

    /// Has the probes and the metrics show when that disk hangs.
    pub fn watch_disk(&self, disk: DiskWatch) {
        self.shared.disk.get_or_init(|| disk);
    }

    /// Why submissions have been waiting for some seconds, if they have.
    pub fn why_submissions_wait(&self) -> Option<&'static str> {
        self.shared.why_submissions_wait()
    }

    /// Waits until the prefix holds all that was saved before this call, and so all that this node can have
    /// served from an earlier disk. Only a barrier shows that (rule O8).
    pub async fn catch_up(&self) {
        let attempt = async || {
            let services = self.shared.services()?;
            let barrier = services.submissions.barrier(&[]).await?;
            wait_until_retrieved(&services.log, barrier.slot).await
        };
        while attempt().await.is_err() {
            tokio::time::sleep(CATCH_UP_RETRY).await;
        }
    }

    /// A slot after all that was ordered before this call, unless the lane refuses a barrier or the orderer stops.
    pub(crate) async fn barrier(&self) -> Option<Slot> {
        Some(self.shared.services_with_lane().ok()?.submissions.barrier(&[]).await.ok()?.slot)
    }

    /// Has the lane seal `batch` as it is, with this `nonce`. Returns its slot, unless it is refused or the orderer stops.
    pub(crate) async fn order(&self, batch: Batch, nonce: Digest) -> Option<Slot> {
        self.shared.services_with_lane().ok()?.submissions.order(batch, nonce).await
    }

    /// The newest epoch's acks on `block`, which has slots, unless the node is away. Those of a block
    /// that `is_new` are at hand as a rule, and take no turn.
    pub(crate) async fn acks_on(&self, block: &Block, is_new: bool) -> Option<Vec<Ack>> {
        self.shared.services().ok()?.order.acks.wait_for(block, !is_new, None).await.ok()
    }

    /// This node's attestations from the block that holds the slot `from` on, and their epoch. It
    /// waits until that block is retrieved.
    pub(crate) async fn attestations(&self, from: Slot) -> Option<(Vec<Attestation>, u64)> {
        let services = self.shared.services().ok().filter(|it| it.downloads(from))?;
        attestations(&services, from, u64::MAX).await.ok()
    }

    /// Waits until more than so many `slots` are ordered, but only for a moment if the node is away.
    pub(crate) async fn wait_for_order(&self, slots: Slot) {
        let ordered = self.shared.services().map(|it| it.ordered.clone());
        let wait = async { ordered.ok()?.wait_for(|end| *end > slots).await.ok().map(drop) };
        if wait.await.is_none() {
            tokio::time::sleep(CATCH_UP_RETRY).await;
        }
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves a shard's proofs from `stores` from now on.
    pub(crate) fn attach_shard(&self, stores: Arc<ShardStores>) {
        self.shared.shard.get_or_init(|| stores);
    }

    /// Serves from `backend` from now on. This needs a tokio runtime.
    pub fn attach(&self, backend: Backend) {
        let Backend { inputs, events, ordered, notice, epoch, keychain, log, store, mirror_key } =
            backend;
        let epochs = Epochs::new(epoch.clone(), mirror_key);
        let proposals = Proposals::new(epochs.clone(), keychain, inputs.clone());
        let reader = log.clone();
        on_each_epoch(epoch, inputs.clone(), move |epoch| {
            reader.forget_checkpoints_before(epoch.number());
        });
        let receipts = Arc::new(Receipts::new(AtHand::of(&store), log.clone()));
        let acks = Arc::new(OrderAcks::new(inputs.clone(), epochs.clone()));
        let order = OrderProofs { store: AtHand::of(&store), acks: acks.clone(), log: log.clone() };
        let streams = Arc::new(Streams::new(inputs.clone()));
        let (for_submissions, its_events) = mpsc::unbounded_channel();
        tokio::spawn(events::route(events, acks, streams.clone(), for_submissions));
        let submissions = Submissions::start(
            inputs,
            its_events,
            store,
            receipts.clone(),
            self.shared.metrics.clone(),
            self.shared.status.clone(),
        );
        let topics = TopicIndexes::new(log.clone(), self.shared.metrics.clone());
        *self.shared.services.write() = Some(Arc::new(Services {
            submissions,
            streams,
            epochs,
            proposals,
            ordered,
            notice,
            receipts,
            log,
            order,
            topics,
        }));
    }
}

/// Calls `enter` with the present epoch at once, and with each later one until the `orderer` has gone.
fn on_each_epoch(
    mut epochs: watch::Receiver<Epoch>,
    orderer: mpsc::Sender<Input>,
    enter: impl Fn(&Epoch) + Send + 'static,
) {
    let present = epochs.borrow_and_update().clone();
    enter(&present);
    tokio::spawn(async move {
        loop {
            tokio::select! {
                Ok(()) = epochs.changed() => {}
                () = orderer.closed() => return,
            }
            let next = epochs.borrow_and_update().clone();
            enter(&next);
        }
    });
}

async fn name_epoch(State(shared): State<Arc<Shared>>, mut response: Response) -> Response {
    if let Ok(services) = shared.services() {
        response.headers_mut().insert(EPOCH_HEADER, services.epochs.number().into());
    }
    response
}
