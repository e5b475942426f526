//! The client port of a mirror that has nothing but a copy of its archive (rule U9).
//!
//! It has no key, no peer and no data folder, and writes nothing. It speaks the part of the gRPC
//! service that needs no living validator, and only on loopback.

mod archives;
mod history;
mod pages;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Request, State};
use axum::middleware::map_response_with_state;
use axum::response::Response;
use axum::routing::post;
use futures::stream;
use prost::Message;
use tidelog_api::tidelog_server::SERVICE_NAME;
use tidelog_api::{
    EPOCH_HEADER, FoundTime, Handovers, HandoversRequest, ReadRequest, Receipt, ReceiptRequest,
    TimeRequest,
};
use tidelog_core::{Position, Slot, Verifier};
use tidelog_listener::Listener;
use tidelog_listener::grpc::{self, encode, respond_encoded, respond_with};

pub use self::archives::Archives;
pub use self::history::Unusable;
use self::pages::Pages;
use super::access::{Admission, connection_limit};
use super::config::PortConfig;
use super::error::PortError;
use super::members::Members;
use super::permit::Permit;
use super::rejection::Rejection;
use super::storage::off_runtime;

/// Serves `archives` at `address` for ever.
pub async fn serve(archives: Archives, address: SocketAddr) -> Result<(), PortError> {
    if !address.ip().is_loopback() {
        return Err(PortError::Setting {
            problem: format!(
                "an offline mirror admits everybody, and {address} is not on loopback"
            ),
            remedy:
                "listen on 127.0.0.1, and reach that through a tunnel or run it where the reader is"
                    .into(),
        });
    }
    let history = archives.last_seen();
    let quota = history.cluster.committee.rules().default_quota;
    let admission =
        Admission::new(&PortConfig::default(), quota, connection_limit(0)?, Members::default())?;
    let listener = Listener::open(address, admission.list.clone())?;
    let (archives, method) = (Arc::new(archives), |name| format!("/{SERVICE_NAME}/{name}"));
    tracing::info!(clients_at = %listener.address, "serving {history}");
    let routes = axum::Router::new()
        .route(&method("Read"), post(read))
        .route(&method("FindTime"), post(find_time))
        .route(&method("GetReceipt"), post(get_receipt))
        .route(&method("GetHandovers"), post(get_handovers))
        .fallback(refuse)
        .layer(map_response_with_state(archives.clone(), name_epoch))
        .with_state(archives);
    match listener.serve(routes).await {}
}

async fn read(State(archives): State<Arc<Archives>>, request: Request) -> Response {
    let open = async {
        let asked = only_message::<ReadRequest>(request).await?;
        Pages::open(off_runtime(move || archives.look()).await??, asked)
    };
    let pages = match open.await {
        Ok(pages) => pages,
        Err(why) => return refusal(why),
    };
    respond_encoded(stream::try_unfold(pages, async |mut pages| {
        off_runtime(move || Ok::<_, Rejection>(pages.next()?.map(|it| (encode(&it), pages))))
            .await?
    }))
}

async fn find_time(State(archives): State<Arc<Archives>>, request: Request) -> Response {
    answer(request, move |TimeRequest { time, .. }| {
        let time = tidelog_api::timestamp(time)?;
        archives.find(|history| history.find_time(time)).map(FoundTime::from)
    })
    .await
}

async fn get_receipt(State(archives): State<Arc<Archives>>, request: Request) -> Response {
    answer(request, move |ReceiptRequest { slot, index }| {
        let position = Position { slot: Slot(slot), index };
        archives.find(|history| history.receipt(position)).map(Receipt::from)
    })
    .await
}

async fn get_handovers(State(archives): State<Arc<Archives>>, request: Request) -> Response {
    answer(request, move |HandoversRequest { from_epoch }| {
        Ok(Handovers::page(archives.look()?.cluster.handovers(), from_epoch))
    })
    .await
}

async fn refuse(request: Request) -> Response {
    let why = Rejection::Invalid(
        "this mirror is offline, and serves only `tidelog read`, `receipt` and `statement` with --offline".into(),
    );
    if grpc::is_call(&request) {
        refusal(why)
    } else {
        axum::response::IntoResponse::into_response(why)
    }
}

/// Answers a call of one message with what `work` makes of that. It may wait for the archive.
async fn answer<Q: Message + Default + 'static, A: Message + 'static>(
    request: Request,
    work: impl FnOnce(Q) -> Result<A, Rejection> + Send + 'static,
) -> Response {
    let answer = async {
        let asked = only_message(request).await?;
        off_runtime(move || work(asked)).await?
    };
    answer.await.map_or_else(refusal, respond_with)
}

async fn only_message<T: Message + Default>(request: Request) -> Result<T, Rejection> {
    let permit = Permit::of(request.extensions())?;
    Ok(grpc::only_message(permit.messages(request.into_body())).await?)
}

fn refusal(why: Rejection) -> Response {
    tonic::Status::from(why).into_http::<Body>()
}

async fn name_epoch(State(archives): State<Arc<Archives>>, mut response: Response) -> Response {
    response.headers_mut().insert(EPOCH_HEADER, archives.last_seen().cluster.epoch().into());
    response
}
