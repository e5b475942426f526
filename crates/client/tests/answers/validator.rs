//! A client port that says what it is told to.

use std::sync::Arc;
use std::sync::atomic::{AtomicI32, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_server::{Tidelog, TidelogServer};
use tidelog_api::{
    BarrierProof, BatchRequest, CarryRequest, CarryResponse, ChainPage, ChainRequest, HeadRequest,
    OrderedBatch, Page, ReadRequest, Receipt, ReceiptRequest, Status, StatusRequest, SubmitRequest,
    SubmitResponse, Window,
};
use tidelog_client::{Client, Options};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Streaming};

use crate::log::{COMMITTEE, LONG, Log};
use crate::signed_log::SignedLog;

pub enum Script {
    /// Says all this once it has been sent that many transactions.
    Submit(usize, Vec<Outcome>),
    /// Reads nothing, and says all this again and again.
    Deaf(Vec<Outcome>),
    Read(Box<dyn Fn(ReadRequest) -> Vec<Result<Page>> + Send + Sync>),
    /// The same, for pages that take time.
    Stream(Box<dyn Fn(ReadRequest) -> BoxStream<'static, Result<Page>> + Send + Sync>),
    /// Reads as that does, but denies the head until it has been asked for it that often.
    Headless(Box<Script>, AtomicI32),
    /// Gives this for any challenge.
    Head(Box<BarrierProof>),
    /// Answers `GetBatch` in this way.
    Batch(Box<dyn Fn(BatchRequest) -> OrderedBatch + Send + Sync>),
    /// Serves the times and the whole batches of this log, and counts the latter.
    Whole(Arc<SignedLog>, Arc<AtomicUsize>),
    /// Answers `FindTime` in this way.
    Time(Box<tidelog_api::FoundTime>),
    /// The same, after it has refused so many times with this code.
    LateTime(tonic::Code, AtomicI32, Box<tidelog_api::FoundTime>),
    /// Answers `FindTime` with a barrier for each challenge, and reads as if its log were empty.
    NotYet(Box<dyn Fn(Bytes) -> BarrierProof + Send + Sync>),
    /// Answers `GetTopicProofs` in this way, or never.
    Shard(Box<dyn Fn(Vec<u64>) -> Option<tidelog_api::TopicProofs> + Send + Sync>),
    /// Gives this for any position.
    Receipt(Box<Receipt>),
    /// Refuses any receipt in this way.
    NoReceipt(tonic::Code),
}

impl Script {
    /// A client whose four validators all follow this script.
    pub fn client(self, failover: bool) -> Client {
        self.client_with(Options { failover, ..Options::default() })
    }

    pub fn client_with(self, options: Options) -> Client {
        let addresses = vec![self.serve(); 4];
        let options = Options { timeout: Duration::from_secs(600), ..options };
        Client::new(COMMITTEE.clone(), addresses, options).unwrap()
    }

    /// The address of a port that follows this script.
    pub fn serve(self) -> String {
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = incoming.local_addr().unwrap().to_string();
        let incoming = incoming.with_nodelay(Some(true));
        tokio::spawn(Server::builder().serve_with_incoming(TidelogServer::new(self), incoming));
        address
    }
}

#[tonic::async_trait]
impl Tidelog for Script {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse>>;
    type CarryStream = BoxStream<'static, Result<CarryResponse>>;
    type ReadStream = BoxStream<'static, Result<Page>>;

    async fn submit(
        &self,
        requests: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        if let Self::Deaf(outcomes) = self {
            let answers = stream::iter(outcomes.clone()).cycle().map(move |outcome| {
                let _kept_open = &requests;
                Ok(SubmitResponse { outcome: Some(outcome) })
            });
            return Ok(Response::new(answers.boxed()));
        }
        let Self::Submit(expected, outcomes) = self else { return Err(unscripted()) };
        let (mut missing, outcomes) = (*expected, outcomes.clone());
        let answers = requests.into_inner().flat_map(move |request| {
            missing = missing.wrapping_sub(request.map_or(0, |it| it.transactions.len()));
            stream::iter(if missing == 0 { outcomes.clone() } else { Vec::new() })
        });
        let window = Outcome::Window(Window { bytes: 1 << 20, ..Window::default() });
        let answers = stream::iter([window]).chain(answers);
        let answers = answers.map(|outcome| Ok(SubmitResponse { outcome: Some(outcome) }));
        Ok(Response::new(answers.boxed()))
    }

    async fn read(&self, request: Request<ReadRequest>) -> Result<Response<Self::ReadStream>> {
        let pages = match self {
            Self::Read(pages) => stream::iter(pages(request.into_inner())).boxed(),
            Self::Stream(pages) => pages(request.into_inner()),
            Self::Whole(log, fetched) if request.get_ref().topic.is_none() => {
                let page = log.page(request.get_ref());
                fetched.fetch_add(page.slots.len(), Relaxed);
                stream::iter([Ok(page)]).boxed()
            }
            Self::NotYet(_) => stream::iter([Ok(Page::default())]).boxed(),
            Self::Headless(script, _) => return script.read(request).await,
            _ => return Err(unscripted()),
        };
        // An error that is ready together with the pages before it could overtake them.
        let pages = pages.then(|page| async { (tokio::task::yield_now().await, page).1 });
        Ok(Response::new(pages.boxed()))
    }

    async fn carry(
        &self,
        _: Request<Streaming<CarryRequest>>,
    ) -> Result<Response<Self::CarryStream>> {
        Err(unscripted())
    }

    async fn get_chain(&self, _: Request<ChainRequest>) -> Result<Response<ChainPage>> {
        Err(unscripted())
    }

    async fn get_batch(&self, request: Request<BatchRequest>) -> Result<Response<OrderedBatch>> {
        if let Self::Whole(log, fetched) = self {
            fetched.fetch_add(1, Relaxed);
            return Ok(Response::new(log.ordered_batch(request.get_ref().slot as usize)));
        }
        let Self::Batch(answer) = self else { return Err(unscripted()) };
        Ok(Response::new(answer(request.into_inner())))
    }

    async fn get_receipt(&self, _: Request<ReceiptRequest>) -> Result<Response<Receipt>> {
        match self {
            Self::Receipt(receipt) => Ok(Response::new(Receipt::clone(receipt))),
            Self::NoReceipt(code) => Err(tonic::Status::new(*code, "not here")),
            _ => Err(unscripted()),
        }
    }

    async fn get_head(&self, request: Request<HeadRequest>) -> Result<Response<BarrierProof>> {
        if let Self::Head(proof) = self {
            return Ok(Response::new(BarrierProof::clone(proof)));
        }
        if matches!(self, Self::Headless(_, denials) if denials.fetch_sub(1, Relaxed) > 0) {
            return Err(tonic::Status::unauthenticated("not now"));
        }
        Log::new(&request.get_ref().challenge)
            .page(0)
            .barrier
            .map(Response::new)
            .ok_or_else(unscripted)
    }

    async fn get_overview(
        &self,
        _: Request<StatusRequest>,
    ) -> Result<Response<tidelog_api::Overview>> {
        Err(unscripted())
    }

    async fn get_topic_proofs(
        &self,
        request: Request<tidelog_api::TopicProofsRequest>,
    ) -> Result<Response<tidelog_api::TopicProofs>> {
        let Self::Shard(answer) = self else { return Err(unscripted()) };
        match answer(request.into_inner().slots) {
            Some(proofs) => Ok(Response::new(proofs)),
            None => std::future::pending().await,
        }
    }

    async fn find_time(
        &self,
        request: Request<tidelog_api::TimeRequest>,
    ) -> Result<Response<tidelog_api::FoundTime>> {
        match self {
            Self::Whole(log, _) => {
                Ok(Response::new(log.time_proof(request.get_ref().time.try_into().unwrap()).into()))
            }
            Self::NotYet(barrier) => {
                let barrier = Some(barrier(request.into_inner().challenge));
                Ok(Response::new(tidelog_api::FoundTime { barrier, ..Default::default() }))
            }
            Self::LateTime(code, refusals, _) if refusals.fetch_sub(1, Relaxed) > 0 => {
                Err(tonic::Status::new(*code, "not now"))
            }
            Self::Time(found) | Self::LateTime(.., found) => Ok(Response::new((**found).clone())),
            _ => Err(tonic::Status::unimplemented("")),
        }
    }

    async fn get_handovers(
        &self,
        _: Request<tidelog_api::HandoversRequest>,
    ) -> Result<Response<tidelog_api::Handovers>> {
        Ok(Response::new(tidelog_api::Handovers::default()))
    }

    async fn propose_charter(
        &self,
        _: Request<tidelog_api::ApprovedCharter>,
    ) -> Result<Response<tidelog_api::Proposed>> {
        Err(unscripted())
    }

    async fn get_status(&self, _: Request<StatusRequest>) -> Result<Response<Status>> {
        Ok(Response::new(Status { retrieved: LONG, ..Status::default() }))
    }
}

fn unscripted() -> tonic::Status {
    tonic::Status::unimplemented("the script has no answer to this")
}
