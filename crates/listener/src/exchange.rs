//! What every request passes through, whatever its route: it is charged before any handler runs,
//! and stays charged until the last byte of its answer has been written to the socket or dropped.
//!
//! The charge is its client's. If it has none, or that is over its limit, the charge is its
//! connection's, which has a few to spare. Beyond those the request is reset without an answer.
//!
//! A cancelled request stays charged until its handler has noticed, though its client no longer counts it.
//! So just after a cancellation, a request of a client at its limit waits for room, as unhandled input.
//!
//! An answer leaves in pieces, each of which holds the charge. The HTTP library drops a piece once
//! it is written, which is also how a reader that has stopped is told from one that is slow.
//!
//! Waiting pieces are few, because `h2`'s queue of them never shrinks either. An answer may always
//! have one, so that a stalled stream holds up no other, and borrows more from its connection.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::body::Body;
use axum::response::Response;
use axum::{BoxError, Router};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, Ready, err};
use hyper::Request;
use hyper::body::{Body as HttpBody, Frame, Incoming, SizeHint};
use hyper::header::{CACHE_CONTROL, CONNECTION, HeaderValue};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;
use tower::ServiceExt;

use crate::budget::{Budget, Charge, guarded};
use crate::client::{Caller, Client, Permit, Role};
use crate::connection::OpenRequest;
use crate::error::Denial;
use crate::input::WatchedBody;

const PIECE_BYTES: usize = 32 << 10;
/// How long the handler of a cancelled request is given to end.
const UNWINDING: Duration = Duration::from_secs(1);
/// The most that a request takes before its handler runs.
const WAITING_BYTES: usize = 64 << 10;

type Outcome = Result<Response<Answer>, h2::Error>;
type Responding = Either<BoxFuture<'static, Outcome>, Ready<Outcome>>;

/// Starts on a request. Handlers find a `Result<Permit, Denial>` among its extensions.
pub fn start<R: Role>(
    open: OpenRequest,
    client: Result<Arc<Client<R>>, Denial>,
    request: Request<Incoming>,
    routes: &Router,
) -> Responding {
    let (input, routes) = (open.connection.input.clone(), routes.clone());
    let mut request = request.map(|body| WatchedBody::new(body, input.clone()));
    let name = client.as_ref().ok().map(|it| it.name());
    request.extensions_mut().insert(Caller { name, address: open.connection.source });
    let admitted =
        client.clone().and_then(|client| client.clone().admit(client.has_priority(&request)));
    if admitted.is_err()
        && input.has_cancelled_within(UNWINDING)
        && let Ok(client) = client
        && let Some(waiting) = client.input.try_charge(WAITING_BYTES)
    {
        let admit_and_respond = async move {
            let admitted = client.admit_within(UNWINDING).await;
            drop(waiting);
            respond(open, admitted, request, routes).await
        };
        return Either::Left(admit_and_respond.boxed());
    }
    respond(open, admitted, request, routes)
}

fn respond<R: Role>(
    open: OpenRequest,
    admitted: Result<(Permit<R>, Charge), Denial>,
    mut request: Request<WatchedBody>,
    routes: Router,
) -> Responding {
    let connection = &open.connection;
    let (permit, charge, payer) = match admitted {
        Ok((permit, charge)) => {
            (Ok(permit.clone()), charge, Payer::Client(permit.answers().clone()))
        }
        Err(why) => match connection.spare_requests.try_charge(1) {
            Some(charge) => (Err(why), charge, Payer::Connection(connection.spare_bytes.clone())),
            None => return Either::Right(err(h2::Reason::REFUSED_STREAM.into())),
        },
    };
    request.extensions_mut().insert::<Result<Permit<R>, Denial>>(permit);
    let shared_pieces = connection.shared_pieces.clone();
    let exchange = Arc::new(Exchange { request: open, _charge: charge });
    let respond = routes.oneshot(request).map(|Ok(mut response)| {
        // A cache would give out "unknown key", "current" or "ready" after it has stopped being true.
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        // HTTP/2 has no such header, and is told by a frame instead.
        if response.headers().get(CONNECTION).is_some_and(|it| it == "close") {
            exchange.request.connection.retired.notify_one();
        }
        let (rest, own_piece) = (Bytes::new(), PollSemaphore::new(Arc::new(Semaphore::new(1))));
        Ok(response.map(|body| Answer { body, rest, exchange, payer, own_piece, shared_pieces }))
    });
    Either::Left(respond.boxed())
}

struct Exchange {
    request: OpenRequest,
    _charge: Charge,
}

/// Whose budget the bytes of an answer count against.
enum Payer {
    /// A handler waits for room in this before it builds a large answer.
    Client(Arc<Budget>),
    /// An answer that finds no room in this is broken off.
    Connection(Arc<Budget>),
}

pub struct Answer {
    body: Body,
    /// What is left of the body's last frame.
    rest: Bytes,
    exchange: Arc<Exchange>,
    payer: Payer,
    own_piece: PollSemaphore,
    shared_pieces: Arc<Semaphore>,
}

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        if self.rest.is_empty() {
            let frame = ready!(Pin::new(&mut self.body).poll_frame(context)?);
            let data = match frame.map(Frame::into_data) {
                Some(Ok(data)) => data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            };
            let charge = match &self.payer {
                Payer::Client(budget) => Some(budget.overdraw(data.len())),
                Payer::Connection(budget) => budget.try_charge(data.len()),
            };
            self.rest = charge.ok_or("too many answers are waiting")?.attach(data);
        }
        let place = match self.shared_pieces.clone().try_acquire_owned() {
            Ok(place) => place,
            Err(_) => ready!(self.own_piece.poll_acquire(context)).expect("it is never closed"),
        };
        let length = self.rest.len().min(PIECE_BYTES);
        self.exchange.request.piece_queued();
        let piece = Piece { exchange: self.exchange.clone(), _place: place };
        Poll::Ready(Some(Ok(Frame::data(guarded(self.rest.split_to(length), piece)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let exact = self.body.size_hint().exact();
        exact
            .map(|length| SizeHint::with_exact(length + self.rest.len() as u64))
            .unwrap_or_default()
    }
}

struct Piece {
    exchange: Arc<Exchange>,
    _place: OwnedSemaphorePermit,
}

impl Drop for Piece {
    fn drop(&mut self) {
        self.exchange.request.piece_written();
    }
}
