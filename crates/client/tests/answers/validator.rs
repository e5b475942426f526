//! A client port that says what it is told to.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tidelog_api::submit_response::Outcome;
use tidelog_api::tidelog_server::{Tidelog, TidelogServer};
use tidelog_api::{
    BarrierProof, HeadRequest, Page, ReadRequest, Receipt, ReceiptRequest, Status, StatusRequest,
    SubmitRequest, SubmitResponse, Window,
};
use tidelog_client::{Client, Options};
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Streaming};

use crate::log::COMMITTEE;

pub enum Script {
    /// Says all this once it has been sent that many transactions.
    Submit(usize, Vec<Outcome>),
    Read(Box<dyn Fn(ReadRequest) -> Vec<Result<Page>> + Send + Sync>),
    /// The same, for pages that take time.
    Stream(Box<dyn Fn(ReadRequest) -> BoxStream<'static, Result<Page>> + Send + Sync>),
    Receipt(Box<Receipt>),
    /// Counts the requests for receipts, and knows none. Unless it is up, it is unavailable, and its
    /// streams fall silent.
    Counting {
        asked: Arc<AtomicUsize>,
        is_up: Arc<AtomicBool>,
    },
}

impl Script {
    /// A client whose four validators all follow this script.
    pub fn client(self, failover: bool) -> Client {
        self.client_with(Options { failover, ..Options::default() })
    }

    pub fn client_with(self, options: Options) -> Client {
        let options = Options { timeout: Duration::from_secs(600), ..options };
        Client::new(COMMITTEE.clone(), vec![self.serve(); 4], options).unwrap()
    }

    /// Returns its address.
    pub fn serve(self) -> String {
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = incoming.local_addr().unwrap().to_string();
        let incoming = incoming.with_nodelay(Some(true));
        tokio::spawn(Server::builder().serve_with_incoming(TidelogServer::new(self), incoming));
        address
    }

    fn require_up(&self) -> Result<()> {
        match self {
            Self::Counting { is_up, .. } if is_up.load(Relaxed) => Ok(()),
            _ => Err(unscripted()),
        }
    }
}

#[tonic::async_trait]
impl Tidelog for Script {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse>>;
    type ReadStream = BoxStream<'static, Result<Page>>;

    async fn submit(
        &self,
        requests: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        if let Self::Counting { .. } = self {
            let window = Outcome::Window(Window { bytes: 1 << 20, ..Window::default() });
            let window = SubmitResponse { outcome: Some(window) };
            let count = if self.require_up().is_ok() { usize::MAX } else { 1 };
            let windows = stream::repeat(window).take(count).then(async |window| {
                tokio::time::sleep(Duration::from_millis(50)).await;
                Ok(window)
            });
            return Ok(Response::new(windows.chain(stream::pending()).boxed()));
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
            _ => return Err(unscripted()),
        };
        // An error that is ready together with the pages before it could overtake them.
        let pages = pages.then(|page| async { (tokio::task::yield_now().await, page).1 });
        Ok(Response::new(pages.boxed()))
    }

    async fn attest(
        &self,
        _: Request<tidelog_api::AttestRequest>,
    ) -> Result<Response<tidelog_api::Attestations>> {
        Err(unscripted())
    }

    async fn get_receipt(&self, _: Request<ReceiptRequest>) -> Result<Response<Receipt>> {
        if let Self::Counting { asked, .. } = self {
            asked.fetch_add(1, Relaxed);
            self.require_up()?;
            return Err(tonic::Status::not_found("it knows no receipt"));
        }
        let Self::Receipt(receipt) = self else { return Err(unscripted()) };
        Ok(Response::new(Receipt::clone(receipt)))
    }

    async fn get_head(&self, _: Request<HeadRequest>) -> Result<Response<BarrierProof>> {
        Err(unscripted())
    }

    async fn get_overview(
        &self,
        _: Request<StatusRequest>,
    ) -> Result<Response<tidelog_api::Overview>> {
        Err(unscripted())
    }

    async fn get_status(&self, _: Request<StatusRequest>) -> Result<Response<Status>> {
        self.require_up().map(|()| Response::new(Status::default()))
    }
}

fn unscripted() -> tonic::Status {
    tonic::Status::unimplemented("the script has no answer to this")
}
