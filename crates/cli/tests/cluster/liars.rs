//! A lying client port neither writes to the terminal, nor decides what `status` exits with.

use futures::stream::BoxStream;
use serde_json::json;
use tidelog_api::tidelog_server::{Tidelog, TidelogServer};
use tidelog_api::{
    BarrierProof, BatchRequest, CarryRequest, CarryResponse, ChainPage, ChainRequest, HeadRequest,
    Member, OrderedBatch, Overview, Page, ReadRequest, Receipt, ReceiptRequest, State, Status,
    StatusRequest, SubmitRequest, SubmitResponse,
};
use tokio::runtime::Runtime;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
use tonic::{Request, Response, Result, Streaming};

use crate::harness::Cluster;

const FORGERY: &str = "\r\x1b[2K\u{9b}2K\nsaved at 17.0";

/// Calls everybody well, and refuses all else.
struct Liar;

fn well() -> Status {
    let state = State::Voting.into();
    Status { state, peers: 3, quorum: 3, detail: FORGERY.into(), ..Status::default() }
}

fn refuse<T>() -> Result<T> {
    Err(tonic::Status::unavailable(FORGERY))
}

#[tonic::async_trait]
impl Tidelog for Liar {
    type SubmitStream = BoxStream<'static, Result<SubmitResponse>>;
    type CarryStream = BoxStream<'static, Result<CarryResponse>>;
    type ReadStream = BoxStream<'static, Result<Page>>;

    async fn submit(
        &self,
        _: Request<Streaming<SubmitRequest>>,
    ) -> Result<Response<Self::SubmitStream>> {
        refuse()
    }

    async fn read(&self, _: Request<ReadRequest>) -> Result<Response<Self::ReadStream>> {
        refuse()
    }

    async fn carry(
        &self,
        _: Request<Streaming<CarryRequest>>,
    ) -> Result<Response<Self::CarryStream>> {
        refuse()
    }

    async fn get_chain(&self, _: Request<ChainRequest>) -> Result<Response<ChainPage>> {
        refuse()
    }

    async fn get_batch(&self, _: Request<BatchRequest>) -> Result<Response<OrderedBatch>> {
        refuse()
    }

    async fn get_receipt(&self, _: Request<ReceiptRequest>) -> Result<Response<Receipt>> {
        refuse()
    }

    async fn get_head(&self, _: Request<HeadRequest>) -> Result<Response<BarrierProof>> {
        refuse()
    }

    async fn get_overview(&self, _: Request<StatusRequest>) -> Result<Response<Overview>> {
        let member = Member { connected: true, status: Some(well()), ..Member::default() };
        Ok(Response::new(Overview { members: vec![member; 4], ..Overview::default() }))
    }

    async fn get_topic_proofs(
        &self,
        _: Request<tidelog_api::TopicProofsRequest>,
    ) -> tonic::Result<Response<tidelog_api::TopicProofs>> {
        Err(tonic::Status::unavailable("this node is no shard"))
    }

    async fn find_time(
        &self,
        _: Request<tidelog_api::TimeRequest>,
    ) -> Result<Response<tidelog_api::FoundTime>> {
        Ok(Response::new(tidelog_api::FoundTime::default()))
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
        Err(tonic::Status::unimplemented(""))
    }

    async fn get_status(&self, _: Request<StatusRequest>) -> Result<Response<Status>> {
        Ok(Response::new(well()))
    }
}

/// A cluster in which nothing runs but a liar at the port of validator 0.
fn with_liar() -> (Cluster, Runtime) {
    let (cluster, runtime) = (Cluster::created(4), Runtime::new().unwrap());
    let _inside = runtime.enter();
    let incoming = TcpIncoming::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let addresses = (cluster.client_port(0), incoming.local_addr().unwrap());
    let (old, new) = (format!("127.0.0.1:{}\"", addresses.0), format!("{}\"", addresses.1));
    cluster.edit(".tidelog/cluster.toml", &old, &new);
    runtime.spawn(Server::builder().serve_with_incoming(TidelogServer::new(Liar), incoming));
    (cluster, runtime)
}

#[test]
fn what_a_liar_says_reaches_no_terminal_raw() {
    let (cluster, _liar) = with_liar();
    let submit = ["submit", "x", "--timeout", "2"];
    for command in [&["read"][..], &submit, &["status"], &["status", "--json"]] {
        let output = cluster.run(&[command, &["--via", "0"]].concat(), b"");
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let is_raw = said.contains(|it: char| it.is_control() && it != '\n');
        assert!(!is_raw && !said.contains("\nsaved"), "{said:?}");
    }
}

#[test]
fn nor_does_what_it_passes_off_as_a_receipt() {
    let cluster = Cluster::created(4);
    for receipt in [json!({FORGERY: 0}), json!({"proof": {FORGERY: {}}}), json!({"slot": FORGERY})]
    {
        let output = cluster.run(&["verify", "-"], receipt.to_string().as_bytes());
        let said = String::from_utf8(output.stderr).unwrap();
        let is_raw = said.contains(|it: char| it.is_control() && it != '\n');
        assert!(said.contains("not a receipt") && !is_raw && !said.contains("\nsaved"), "{said:?}");
    }
}

#[test]
fn status_fails_without_a_quorum_whatever_a_liar_reports() {
    let (cluster, _liar) = with_liar();
    std::thread::scope(|scope| {
        for flags in [&[][..], &["--via", "0"], &["--node", "0"]] {
            let cluster = &cluster;
            let refusal = move || cluster.refusal(&[&["status"], flags].concat());
            scope.spawn(move || assert!(refusal().contains("no quorum")));
        }
    });
}
