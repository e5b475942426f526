//! The gRPC service of `proto/tidelog/v1/tidelog.proto`, with standard health and reflection.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tidelog_api::tidelog_server::{SERVICE_NAME, Tidelog, TidelogServer};
use tidelog_api::{
    CompactReceipt, DESCRIPTORS, MAX_REQUEST_BYTES, Page, ReadRequest, ReceiptRequest, Status,
    StatusRequest, SubmitRequest, SubmitResponse,
};
use tidelog_core::{Position, Slot};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tonic::service::Routes;
use tonic::service::interceptor::InterceptedService;
use tonic::{Request, Response, Streaming};
use tonic_health::ServingStatus;

use super::door::Pass;
use super::pager::{self, Pager};
use super::rejection::Rejection;
use super::session::Session;
use super::{Right, Shared};

/// Answers that may wait for a slow client. One of them may hold a batch.
const ANSWERS: usize = 2;
/// Health and reflection need no credentials, and so take only small requests.
const OPEN_REQUEST_BYTES: usize = 1024;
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
    let service = TidelogServer::new(Service(shared.clone()));
    let (service, shared) = (service.max_decoding_message_size(MAX_REQUEST_BYTES), shared.clone());
    Routes::from(axum::Router::new())
        .add_service(InterceptedService::new(service, move |request| admit(&shared, request)))
        .add_service(health.max_decoding_message_size(OPEN_REQUEST_BYTES))
        .add_service(
            reflection().build_v1().expect(built).max_decoding_message_size(OPEN_REQUEST_BYTES),
        )
        .add_service(
            reflection()
                .build_v1alpha()
                .expect(built)
                .max_decoding_message_size(OPEN_REQUEST_BYTES),
        )
        .into_axum_router()
}

struct Service(Arc<Shared>);

/// Runs before a request's message is read, so that a stranger's is never held in memory.
fn admit(shared: &Shared, mut request: Request<()>) -> tonic::Result<Request<()>> {
    let pass = shared.guests.admit(request.metadata().as_ref(), request.extensions())?;
    request.extensions_mut().insert(pass);
    Ok(request)
}

fn unpack<T>(mut request: Request<T>, right: Right) -> Result<(Pass, T), Rejection> {
    let pass = request.extensions_mut().remove::<Pass>().ok_or(Rejection::Unknown)?;
    Ok((pass.may(right)?, request.into_inner()))
}

#[tonic::async_trait]
impl Tidelog for Service {
    type SubmitStream = BoxStream<'static, tonic::Result<SubmitResponse>>;
    type ReadStream = BoxStream<'static, tonic::Result<Page>>;

    async fn submit(
        &self,
        request: Request<Streaming<SubmitRequest>>,
    ) -> tonic::Result<Response<Self::SubmitStream>> {
        let (pass, requests) = unpack(request, Right::Submit)?;
        let office = self.0.office()?;
        if office.desk.is_closed() {
            return Err(Rejection::away().into());
        }
        let (answers, mut receiver) = mpsc::channel(ANSWERS);
        let session = Session { shared: self.0.clone(), office, pass, answers };
        tokio::spawn(async move {
            let ending = tokio::select! {
                biased;
                () = session.answers.closed() => Ok(()),
                () = session.office.desk.closed() => Err(Rejection::away().into()),
                ending = session.serve(requests) => ending,
            };
            if let Err(status) = ending {
                let _ = session.answers.send(Err(status)).await;
            }
        });
        Ok(Response::new(stream::poll_fn(move |context| receiver.poll_recv(context)).boxed()))
    }

    async fn read(
        &self,
        request: Request<ReadRequest>,
    ) -> tonic::Result<Response<Self::ReadStream>> {
        let (pass, asked) = unpack(request, Right::Read)?;
        let (tamper, mut served) = (self.0.tamper.clone(), asked.clone());
        if let Some(tamper) = &tamper {
            tamper.read(&mut served);
        }
        let pager = Pager::open(self.0.office()?, pass, &served).await?;
        let pages = stream::try_unfold(pager, async |mut pager| {
            Ok::<_, Rejection>(pager.next().await?.map(|page| (page, pager)))
        });
        let finish = move |page: Result<Page, Rejection>| {
            let mut page = page?;
            if let Some(tamper) = &tamper {
                tamper.page(&asked, &mut page);
            }
            Ok(page)
        };
        Ok(Response::new(pages.map(finish).boxed()))
    }

    async fn get_receipt(
        &self,
        request: Request<ReceiptRequest>,
    ) -> tonic::Result<Response<CompactReceipt>> {
        let (pass, ReceiptRequest { slot, index }) = unpack(request, Right::Read)?;
        let position = Position { slot: Slot(slot), index };
        let (transaction, log, path) = pager::receipt(&self.0, &pass, position).await?;
        let (log, path) = (Some((&log).into()), tidelog_api::path(&path));
        Ok(Response::new(CompactReceipt { transaction, log, path }))
    }

    async fn get_status(&self, _: Request<StatusRequest>) -> tonic::Result<Response<Status>> {
        Ok(Response::new((self.0.status)()))
    }
}
