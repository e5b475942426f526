//! The gRPC service of `proto/tidelog/v1/tidelog.proto`, with standard health and reflection.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::{StreamExt, TryStreamExt, stream};
use prost::Message;
use tidelog_api::tidelog_server::SERVICE_NAME;
use tidelog_api::{
    ApprovedCharter, BatchRequest, ChainPage, ChainRequest, DESCRIPTORS, HandoversRequest,
    HeadRequest, ReadRequest, Receipt, ReceiptRequest, StatusRequest,
};
use tidelog_core::{Position, Slot};
use tidelog_listener::grpc::{self, SMALL_REQUEST_BYTES, encode, respond_encoded, respond_with};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tonic::service::Routes;
use tonic_health::ServingStatus;

use super::Right;
use super::carrying;
use super::find_time;
use super::head::{self, head};
use super::permit::Permit;
use super::position_receipt;
use super::read_stream::ReadStream;
use super::rejection::Rejection;
use super::session::Session;
use super::shared::{Shared, require_no_lagging_mirror};
use super::tamper::Tamper;
use super::topic_proofs::topic_proofs;

/// Answers that may wait for a slow client. One of them may hold a batch.
const ANSWERS: usize = 2;
/// The number of `ApprovedCharter.approvals` in the schema.
const APPROVALS_FIELD: u32 = 2;
const HEALTH_EVERY: Duration = Duration::from_millis(500);

pub fn routes(shared: &Arc<Shared>, tasks: &mut JoinSet<()>) -> axum::Router {
    let (reporter, health) = tonic_health::server::health_reporter();
    let watched = shared.clone();
    tasks.spawn(async move {
        let mut reported = None;
        loop {
            let ready = watched.readiness().is_ok();
            let status = if ready { ServingStatus::Serving } else { ServingStatus::NotServing };
            if reported.replace(status) != Some(status) {
                reporter.set_service_status("", status).await;
                reporter.set_service_status(SERVICE_NAME, status).await;
            }
            tokio::time::sleep(HEALTH_EVERY).await;
        }
    });
    let reflection = || {
        tonic_reflection::server::Builder::configure()
            .register_encoded_file_descriptor_set(DESCRIPTORS)
            .register_encoded_file_descriptor_set(tonic_health::pb::FILE_DESCRIPTOR_SET)
    };
    let built = "the schemas were compiled with this program";
    let method = |name: &str| format!("/{SERVICE_NAME}/{name}");
    let methods = axum::Router::new()
        .route(&method("Submit"), post(submit))
        .route(&method("GetHead"), post(get_head))
        .route(&method("Read"), post(read))
        .route(&method("GetTopicProofs"), post(get_topic_proofs))
        .route(&method("FindTime"), post(find_time))
        .route(&method("GetReceipt"), post(get_receipt))
        .route(&method("Carry"), post(carry))
        .route(&method("GetChain"), post(get_chain))
        .route(&method("GetBatch"), post(get_batch))
        .route(&method("GetStatus"), post(get_status))
        .route(&method("GetOverview"), post(get_overview))
        .route(&method("GetHandovers"), post(get_handovers))
        .route(&method("ProposeCharter"), post(propose_charter))
        .route(&method("{*other}"), post(async || Failed(Rejection::Method)))
        .with_state(shared.clone());
    Routes::from(methods)
        .add_service(health.max_decoding_message_size(SMALL_REQUEST_BYTES))
        .add_service(
            reflection().build_v1().expect(built).max_decoding_message_size(SMALL_REQUEST_BYTES),
        )
        .add_service(
            reflection()
                .build_v1alpha()
                .expect(built)
                .max_decoding_message_size(SMALL_REQUEST_BYTES),
        )
        .into_axum_router()
}

async fn submit(State(shared): State<Arc<Shared>>, request: Request) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Submit)?;
    let services = shared.services_with_lane()?;
    if services.submissions.is_closed() {
        return Err(Rejection::away().into());
    }
    let requests = request.into_body();
    let (answers, mut receiver) = mpsc::channel(ANSWERS);
    let session = Session { shared, services, permit, answers };
    tokio::spawn(async move {
        let ending = tokio::select! {
            biased;
            () = session.answers.closed() => Ok(()),
            () = session.services.submissions.closed() => Err(Rejection::away()),
            ending = session.services.epochs.while_member(session.serve(requests)) => ending,
        };
        if let Err(why) = ending {
            let _ = session.answers.send(Err(why)).await;
        }
    });
    let answers = stream::poll_fn(move |context| receiver.poll_recv(context));
    Ok(respond_encoded(answers.map_ok(|(answer, room)| match room {
        Some(room) => room.hand_over(encode(&answer)),
        None => encode(&answer),
    })))
}

async fn carry(State(shared): State<Arc<Shared>>, request: Request) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Submit)?.for_paying();
    let requests = permit.messages(request.into_body());
    let (answers, mut receiver) = mpsc::channel(ANSWERS);
    tokio::spawn(carrying::serve(
        shared.services_with_lane()?,
        shared.metrics.clone(),
        permit,
        requests,
        answers,
    ));
    let answers = stream::poll_fn(move |context| receiver.poll_recv(context));
    Ok(grpc::respond(answers.map_ok(move |it| tampered(&shared, it, Tamper::carried))))
}

async fn get_chain(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.for_paying();
    let asked: ChainRequest = only_message(request, &permit).await?;
    let query =
        tampered(&shared, asked, Tamper::chain_request).try_into().map_err(Rejection::from)?;
    // Until it votes or has caught up, its disk may be old or empty, and it would pass off an early end
    // as the chain's.
    require_no_lagging_mirror(&shared.require_at_work()?)?;
    let services = shared.services()?;
    let page = services.epochs.while_member(carrying::chain(&services, &permit, query)).await?;
    Ok(respond_with(tampered(&shared, ChainPage::from(page), Tamper::chain)))
}

async fn get_batch(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let mut permit = Permit::of(request.extensions())?.for_paying();
    let asked: BatchRequest = only_message(request, &permit).await?;
    if asked.body || asked.descendants {
        permit = permit.require(Right::Read)?;
    }
    let mut bill = permit.bill();
    bill.admit().await;
    let services = shared.services()?;
    let (answer, room) =
        services.epochs.while_member(carrying::batch(&services, &permit, asked)).await?;
    let answer = tampered(&shared, answer, Tamper::batch);
    let Some(room) = room else { return Ok(respond_with(answer)) };
    let answer = room.hand_over(encode(&answer));
    bill.add(answer.len());
    Ok(respond_encoded(bill.pace(answer, permit.answers()).map(Ok::<_, Rejection>)))
}

async fn get_head(State(shared): State<Arc<Shared>>, request: Request) -> Result<Response, Failed> {
    let mut permit = Permit::of(request.extensions())?;
    if request.headers().contains_key(tidelog_api::PAYING_HEADER) {
        permit = permit.for_paying();
    }
    let HeadRequest { challenge, accounts } = only_message(request, &permit).await?;
    let services = shared.services()?;
    let mut barrier = head(&services, &permit, &challenge).await?;
    if let Some(order) = barrier.order.as_ref().filter(|_| accounts) {
        barrier.accounts = Some(head::accounts(&services, Slot(order.slot)).await?);
    }
    Ok(respond_with(tampered(&shared, barrier, Tamper::head)))
}

async fn read(State(shared): State<Arc<Shared>>, request: Request) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Read)?;
    let asked: ReadRequest = only_message(request, &permit).await?;
    let (tamper, mut served) = (shared.tamper.clone(), asked.clone());
    if let Some(tamper) = &tamper {
        tamper.read(&mut served);
    }
    let read_stream = ReadStream::open(&shared, permit.clone(), &served).await?;
    let pages = stream::try_unfold(read_stream, async |mut read_stream| {
        let page = read_stream.next().await?;
        Ok::<_, Rejection>(page.map(|page| ((page, read_stream.take_bill()), read_stream)))
    });
    let rate = permit.bill().bytes_per_s;
    let paced = pages.map_ok(move |((mut page, _charge), bill)| {
        if let Some(tamper) = &tamper {
            tamper.page(&asked, &mut page);
        }
        bill.pace(encode(&page), permit.answers()).map(Ok::<_, Rejection>)
    });
    let mut response = respond_encoded(paced.try_flatten());
    if let Some(rate) = rate {
        response.headers_mut().insert(tidelog_api::READ_RATE_HEADER, rate.into());
    }
    Ok(response)
}

async fn get_topic_proofs(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Read)?;
    let (asked, mut bill) = (only_message(request, &permit).await?, permit.bill());
    let (proofs, _charge) = topic_proofs(&shared, &permit, &bill, asked).await?;
    let answer = encode(&proofs);
    bill.add(answer.len());
    Ok(respond_encoded(bill.pace(answer, permit.answers()).map(Ok::<_, Rejection>)))
}

async fn find_time(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Read)?;
    let (asked, services) = (only_message(request, &permit).await?, shared.services()?);
    Ok(respond_with(find_time::find_time(&services, &permit, asked).await?))
}

async fn get_receipt(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?.require(Right::Read)?;
    let ReceiptRequest { slot, index } = only_message(request, &permit).await?;
    let position = Position { slot: Slot(slot), index };
    let receipt = position_receipt::receipt(&shared, &permit, position).await?;
    Ok(respond_with(Receipt::from(receipt)))
}

async fn get_status(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?;
    let StatusRequest {} = only_message(request, &permit).await?;
    Ok(respond_with((shared.status)()))
}

async fn get_overview(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?;
    let StatusRequest {} = only_message(request, &permit).await?;
    // In a large cluster this is a large answer.
    drop(permit.answers().charge(0).await);
    Ok(respond_with((shared.overview)()))
}

async fn get_handovers(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?;
    let HandoversRequest { from_epoch } = only_message(request, &permit).await?;
    let (page, room) = shared.handovers(&permit, from_epoch).await?;
    Ok(respond_encoded(stream::iter([Ok::<_, Rejection>(room.hand_over(encode(&page)))])))
}

async fn propose_charter(
    State(shared): State<Arc<Shared>>,
    request: Request,
) -> Result<Response, Failed> {
    let permit = Permit::of(request.extensions())?;
    let receive = async {
        let (most_approvals, most_bytes) = shared.services()?.proposals.limits();
        let message = grpc::only_bytes(permit.messages(request.into_body()), most_bytes).await?;
        if grpc::count(&message, APPROVALS_FIELD)? > most_approvals {
            return Err(Rejection::Invalid(format!(
                "a charter has at most {most_approvals} approvals"
            )));
        }
        Ok(grpc::decode::<ApprovedCharter>(message)?.try_into()?)
    };
    Ok(respond_with(shared.propose(&permit, receive.await?).await?))
}

fn tampered<T>(shared: &Shared, mut message: T, hook: fn(&(dyn Tamper + 'static), &mut T)) -> T {
    shared.tamper.iter().for_each(|tamper| hook(&**tamper, &mut message));
    message
}

async fn only_message<T: Message + Default>(
    request: Request,
    permit: &Permit,
) -> Result<T, Rejection> {
    Ok(grpc::only_message(permit.messages(request.into_body())).await?)
}

/// A rejection before the first message.
struct Failed(Rejection);

impl From<Rejection> for Failed {
    fn from(rejection: Rejection) -> Self {
        Self(rejection)
    }
}

impl IntoResponse for Failed {
    fn into_response(self) -> Response {
        tonic::Status::from(self.0).into_http::<Body>()
    }
}
