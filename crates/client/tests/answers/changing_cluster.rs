//! Ports that serve one log across four handovers, each of which gives one more seat to a newcomer.
//! The first also adds the payer of account 1, and the second adds a mirror on which readers then rely.

use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::{Signer as _, SigningKey};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tidelog_api as api;
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_server::{Tidelog, TidelogServer};
use tidelog_client::{Client, Options};
use tidelog_core::*;
use tonic::codegen::http;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Status, Streaming};
use tower::util::MapResponseLayer;

use crate::log::Log;
use crate::mirrors::{reporting, truth};
use crate::report::{Report, attester};
use crate::signed_log::{LOG, PAID, PLAIN, committee};

/// The node that takes each seat, in the epoch after the seat's number. Secret keys are 32 bytes of the node's id.
pub const NEWCOMERS: [usize; 4] = [4, 5, 7, 8];
pub const MIRROR: usize = 6;
/// Where the only transaction is that a port saves.
pub const NOTE: Position = Position { slot: Slot(PLAIN as u64), index: 2 };

/// How one port behaves, and what it has been asked.
#[derive(Default)]
pub struct Conduct {
    /// The epoch in which it signs, with the keys of whoever has seats 1 and 2 then.
    pub epoch: u64,
    /// Another epoch, for the proofs on its streams of submissions.
    pub stream_epoch: Option<u64>,
    /// Another epoch to claim, with the proofs that it then serves.
    pub claim: Option<(u64, Vec<Arc<Handover>>)>,
    pub never_sends_proofs: bool,
    pub never_saves: bool,
    pub hides_a_payment: bool,
    pub has_left: bool,
    pub is_off: bool,
    pub calls: Vec<&'static str>,
    pub has_seen_token: bool,
    /// How many proofs it has sent.
    pub proofs: usize,
}

#[derive(Clone)]
pub struct ChangingCluster {
    /// The cluster file as of each epoch.
    pub files: Arc<Vec<Cluster>>,
    /// By node id.
    pub nodes: Arc<[Mutex<Conduct>; 9]>,
}

impl ChangingCluster {
    /// All nodes are in `epoch`, and those that have lost their seats say so.
    pub fn start(epoch: u64) -> Self {
        let sockets = [(); 9].map(|()| TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap());
        let node = |id: usize| {
            let client = format!("http://{}", sockets[id].local_addr().unwrap());
            let operator = Operator { name: format!("node-{id}"), contact: String::new() };
            Node {
                id: NodeId(id as u16),
                operator,
                addresses: Addresses { peer: "127.0.0.1:1".into(), client },
            }
        };
        let cluster = Self { files: Arc::new(files(node)), nodes: Arc::default() };
        cluster.enter(epoch);
        for (id, socket) in sockets.into_iter().enumerate() {
            let nodes = cluster.nodes.clone();
            let name_epoch = move |mut response: http::Response<tonic::body::Body>| {
                let node = nodes[id].lock();
                let epoch = node.claim.as_ref().map_or(node.epoch, |(epoch, _)| *epoch);
                if !node.is_off {
                    response.headers_mut().insert(api::EPOCH_HEADER, epoch.into());
                }
                response
            };
            let port = TidelogServer::new(Port { cluster: cluster.clone(), id });
            let server = Server::builder().layer(MapResponseLayer::new(name_epoch));
            tokio::spawn(server.serve_with_incoming(port, socket.with_nodelay(Some(true))));
        }
        cluster
    }

    pub fn enter(&self, epoch: u64) {
        for (id, node) in (0..).zip(self.nodes.iter()) {
            let mut node = node.lock();
            (node.epoch, node.has_left) = (epoch, id < epoch);
        }
    }

    /// A client whose cluster file is that of `epoch`.
    pub fn client(&self, epoch: usize, options: Options) -> Client {
        Client::of(
            self.files[epoch].clone(),
            Options { timeout: Duration::from_secs(600), ..options },
        )
        .unwrap()
    }

    pub fn count(&self, node: usize, call: &str) -> usize {
        self.nodes[node].lock().calls.iter().filter(|it| **it == call).count()
    }

    fn committee(&self, epoch: u64) -> Arc<Committee> {
        self.files[epoch as usize].charter().signers().clone()
    }

    pub fn acks(&self, epoch: u64, statement: Statement) -> Vec<Ack> {
        let (message, holders) =
            (self.committee(epoch).message(&statement), self.files[epoch as usize].validators());
        let ack = |signer: ValidatorId| {
            let key = SigningKey::from_bytes(&[holders[signer.index()].id.0 as u8; 32]);
            Ack { signer, signature: Signature(key.sign(&message).to_bytes()), epoch }
        };
        [1, 2].map(ValidatorId).map(ack).into()
    }

    fn order(&self, epoch: u64, order: OrderProof) -> OrderProof {
        OrderProof { acks: self.acks(epoch, order.block.statement()), ..order }
    }

    pub fn receipt(&self, epoch: u64) -> Receipt {
        let proof =
            Proof::Pages { order: self.order(epoch, LOG.order(PLAIN)), pages: pages_of_note() };
        Receipt {
            slot: NOTE.slot,
            index: NOTE.index,
            transaction: "note".into(),
            proof,
            disclosure: None,
        }
    }
}

fn pages_of_note() -> PageProof {
    Pages::of(Thresholds::of(4), &LOG.batches[PLAIN]).prove([NOTE.index]).unwrap()
}

fn files(node: impl Fn(usize) -> Node) -> Vec<Cluster> {
    let mut vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../../../docs/vectors/16.json")).unwrap();
    let spare_keys: Vec<Member> =
        serde_json::from_value(vectors["charter"]["members"].take()).unwrap();
    let (addresses, operators) = (0..4).map(&node).map(|it| (it.addresses, it.operator)).unzip();
    let mut files = vec![Cluster::new(committee(1), addresses, operators)];
    for (seat, id) in NEWCOMERS.into_iter().enumerate() {
        let mut file = files[seat].clone();
        let (present, mut terms) = (file.charter(), file.charter().draft_next());
        terms.seats[seat].node = node(id);
        terms.seats[seat].keys = Member { signing_key: attester(id as u8).key, ..spare_keys[id] };
        terms.payers = committee(2).rules().payers.clone();
        if seat == 1 {
            let mirror = Mirror::new(node(MIRROR), attester(MIRROR as u8).key);
            terms.mirrors = Mirrors::new(vec![mirror], 1).unwrap();
        }
        terms.last_node = terms.nodes().map(|(it, _)| it.id).max().unwrap();
        let (charter, FullBlock { block, accounts, .. }) =
            (Charter::new(terms).unwrap(), LOG.blocks[2].clone());
        let message = present
            .signers()
            .message(&Statement::Handover { block: block.hash(), charter: charter.hash() });
        let sign = |(signer, holder): (u16, Node)| {
            let signature = SigningKey::from_bytes(&[holder.id.0 as u8; 32]).sign(&message);
            Ack {
                signer: ValidatorId(signer),
                signature: Signature(signature.to_bytes()),
                epoch: seat as u64,
            }
        };
        let signatures = (0..3).zip(file.validators()).map(sign).collect();
        let proof = HandoverProof { block, charter: charter.bytes().clone(), signatures };
        file.follow(Arc::new(Handover { proof, accounts })).unwrap();
        files.push(file);
    }
    files
}

struct Port {
    cluster: ChangingCluster,
    id: usize,
}

impl Port {
    /// Notes the call, and returns the epoch in which to answer it.
    fn admit<T>(&self, call: &'static str, request: &Request<T>) -> Result<u64> {
        let mut node = self.cluster.nodes[self.id].lock();
        node.calls.push(call);
        node.has_seen_token |= request.metadata().contains_key("authorization");
        if node.is_off || (node.has_left && call != "handovers") {
            return Err(Status::unavailable("it has left"));
        }
        Ok(node.stream_epoch.filter(|_| ["submit", "carry"].contains(&call)).unwrap_or(node.epoch))
    }
}

type Answers<T> = BoxStream<'static, Result<T>>;

#[tonic::async_trait]
impl Tidelog for Port {
    type SubmitStream = Answers<api::SubmitResponse>;
    type CarryStream = Answers<api::CarryResponse>;
    type ReadStream = Answers<api::Page>;

    async fn submit(
        &self,
        requests: Request<Streaming<api::SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        let order = self.cluster.order(self.admit("submit", &requests)?, LOG.order(PLAIN));
        let saved = requests.into_inner().map(move |request| {
            let numbers = Some(api::Numbers { first: request?.first, count: 1 });
            let placements = vec![api::Placement { numbers, index: NOTE.index, path: Vec::new() }];
            let (order, pages) = (Some((&order).into()), Some(pages_of_note().into()));
            Ok(Outcome::Pages(api::SavedPages { order, placements, pages }))
        });
        let (nodes, id) = (self.cluster.nodes.clone(), self.id);
        let saved = saved.filter(move |_| {
            let mut node = nodes[id].lock();
            node.calls.push("transaction");
            std::future::ready(!node.never_saves)
        });
        let window = Outcome::Window(api::Window { bytes: 1 << 20, ..Default::default() });
        let answers = stream::iter([Ok(window)]).chain(saved);
        Ok(Response::new(
            answers.map(|it| it.map(|it| api::SubmitResponse { outcome: Some(it) })).boxed(),
        ))
    }

    async fn carry(
        &self,
        requests: Request<Streaming<api::CarryRequest>>,
    ) -> Result<Response<Self::CarryStream>> {
        let order = self.cluster.order(self.admit("carry", &requests)?, LOG.order(PAID));
        let ordered = CarryEvent::Ordered(Digest::ZERO, order.into());
        let answers = requests.into_inner().take(1).map(move |_| Ok(ordered.clone().into()));
        Ok(Response::new(answers.chain(stream::pending()).boxed()))
    }

    async fn read(&self, request: Request<api::ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let (epoch, request) = (self.admit("read", &request)?, request.into_inner());
        let chain = ChainProof {
            acks: self.cluster.acks(epoch, LOG.blocks[2].block.statement()),
            ..LOG.chain()
        };
        let pages = if request.attested || request.attestations {
            let mut report =
                Report { committee: self.cluster.committee(epoch), chain, ..truth(&LOG) };
            if self.cluster.nodes[self.id].lock().hides_a_payment {
                report = report.lying(PAID, None);
            }
            reporting(&report)(self.id as u8, request)
        } else {
            let mut page = LOG.page(&request);
            page.slots
                .iter_mut()
                .take(1)
                .for_each(|it| it.proof.as_mut().unwrap().chain = Some((&chain).into()));
            page.topic = page.topic.map(|page| {
                let page = TopicPage::try_from(page).unwrap();
                TopicPage { acks: self.cluster.acks(epoch, page.checkpoint.statement()), ..page }
                    .into()
            });
            stream::iter([Ok(page)]).chain(stream::pending().take(request.follow.into())).boxed()
        };
        Ok(Response::new(pages.map(move |page| Ok(api::Page { epoch, ..page? })).boxed()))
    }

    async fn get_chain(
        &self,
        request: Request<api::ChainRequest>,
    ) -> Result<Response<api::ChainPage>> {
        let newest = self.cluster.order(self.admit("chain", &request)?, LOG.order(PAID));
        Ok(Response::new(Some(ChainPage { newest, earlier: Vec::new() }).into()))
    }

    async fn get_batch(
        &self,
        request: Request<api::BatchRequest>,
    ) -> Result<Response<api::OrderedBatch>> {
        let order = self
            .cluster
            .order(self.admit("batch", &request)?, LOG.order(request.get_ref().slot as usize));
        Ok(Response::new(api::OrderedBatch { order: Some((&order).into()), ..Default::default() }))
    }

    async fn get_receipt(
        &self,
        request: Request<api::ReceiptRequest>,
    ) -> Result<Response<api::Receipt>> {
        Ok(Response::new(self.cluster.receipt(self.admit("receipt", &request)?).into()))
    }

    async fn get_head(
        &self,
        request: Request<api::HeadRequest>,
    ) -> Result<Response<api::BarrierProof>> {
        let barrier = Log::new(&request.get_ref().challenge).page(0).barrier.unwrap();
        let order = self.cluster.order(
            self.admit("head", &request)?,
            barrier.order.clone().unwrap().try_into().unwrap(),
        );
        Ok(Response::new(api::BarrierProof { order: Some((&order).into()), ..barrier }))
    }

    async fn get_topic_proofs(
        &self,
        _: Request<tidelog_api::TopicProofsRequest>,
    ) -> Result<Response<tidelog_api::TopicProofs>> {
        Err(tonic::Status::unavailable("this node is no shard"))
    }

    async fn find_time(&self, _: Request<api::TimeRequest>) -> Result<Response<api::FoundTime>> {
        Ok(Response::new(api::FoundTime::default()))
    }

    async fn get_handovers(
        &self,
        request: Request<api::HandoversRequest>,
    ) -> Result<Response<api::Handovers>> {
        let epoch = self.admit("handovers", &request)?;
        let node = &self.cluster.nodes[self.id];
        if node.lock().never_sends_proofs {
            return std::future::pending().await;
        }
        let truth = (epoch, self.cluster.files[epoch as usize].handovers().to_vec());
        let (epoch, proofs) = node.lock().claim.clone().unwrap_or(truth);
        let page = api::Handovers::page(&proofs, request.get_ref().from_epoch);
        node.lock().proofs += page.handovers.len();
        Ok(Response::new(api::Handovers { epoch, ..page }))
    }

    async fn propose_charter(
        &self,
        request: Request<api::ApprovedCharter>,
    ) -> Result<Response<api::Proposed>> {
        self.admit("propose", &request)?;
        Err(Status::invalid_argument("it lacks approvals"))
    }

    async fn get_overview(
        &self,
        _: Request<api::StatusRequest>,
    ) -> Result<Response<api::Overview>> {
        Ok(Response::new(api::Overview::default()))
    }

    async fn get_status(
        &self,
        request: Request<api::StatusRequest>,
    ) -> Result<Response<api::Status>> {
        self.cluster.nodes[self.id].lock().has_seen_token |=
            request.metadata().contains_key("authorization");
        Ok(Response::new(api::Status::default()))
    }
}
