//! Counts the bytes of an answer as they arrive, since gRPC shows nothing of a message until it is whole. The epoch
//! that each answer names is noticed here too, so that no call has to think of it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use futures::future::{BoxFuture, FutureExt};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tidelog_api::{EPOCH_HEADER, READ_RATE_HEADER};
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::{Channel, Error};
use tower::Service;

use crate::liveness::Pulse;

/// The largest frame of HTTP/2 that the client accepts.
const FRAME_BYTES: u64 = 16 << 10;

/// How much has come for the calls of one stub. Clones share the count, and each response has one as an extension.
#[derive(Clone)]
pub(crate) struct Arrived {
    /// All that was read from the source's sockets, but for the answers to pings.
    socket: Arc<AtomicU64>,
    pub pulse: Arc<Pulse>,
    /// Once an answer has begun: the bytes of whole frames, and what `socket` was after the last of them.
    frames: Arc<Mutex<Option<(u64, u64)>>>,
    /// The `read_bytes_per_s` to which the source says that it holds this client.
    pub rate: Arc<OnceLock<u64>>,
}

impl Arrived {
    pub fn new(socket: Arc<AtomicU64>, pulse: Arc<Pulse>) -> Self {
        Self { socket, pulse, frames: Arc::default(), rate: Arc::default() }
    }

    /// On a very thin link one frame takes many seconds. So up to a frame of what the sockets have read since the
    /// last is counted too, though it may belong to another call.
    pub fn bytes(&self) -> u64 {
        let Some((framed, then)) = *self.frames.lock() else { return 0 };
        framed + self.socket.load(Relaxed).saturating_sub(then).min(FRAME_BYTES)
    }

    pub fn add(&self, bytes: usize) {
        let mut frames = self.frames.lock();
        let framed = frames.map_or(0, |(framed, _)| framed) + bytes as u64;
        *frames = Some((framed, self.socket.load(Relaxed)));
    }
}

/// Is given the epoch that an answer names, or `None` if the connection has failed. The answer waits for it.
pub(crate) type Observer = Arc<dyn Fn(Option<u64>) -> BoxFuture<'static, ()> + Send + Sync>;

/// A channel whose answers are counted.
#[derive(Clone)]
pub(crate) struct Metered {
    pub channel: Channel,
    pub arrived: Arrived,
    pub observer: Option<Observer>,
}

impl Service<Request<Body>> for Metered {
    type Response = Response<Body>;
    type Error = Error;
    type Future = BoxFuture<'static, Result<Response<Body>, Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Error>> {
        self.channel.poll_ready(context)
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let arrived = self.arrived.clone();
        let count = move |body: Body| {
            arrived.add(0);
            Body::new(body.map_frame(move |frame| {
                frame.data_ref().inspect(|data| arrived.add(data.len()));
                frame
            }))
        };
        let (call, observer) = (self.channel.call(request), self.observer.clone());
        let arrived = self.arrived.clone();
        async move {
            let response = call.await;
            if let Some(observer) = observer {
                observer(response.as_ref().ok().map(|it| number(it, EPOCH_HEADER).unwrap_or(0)))
                    .await;
            }
            let mut response = response?;
            number(&response, READ_RATE_HEADER).inspect(|it| _ = arrived.rate.set(*it));
            response.extensions_mut().insert(arrived);
            Ok(response.map(count))
        }
        .boxed()
    }
}

fn number(response: &Response<Body>, header: &str) -> Option<u64> {
    response.headers().get(header)?.to_str().ok()?.parse().ok()
}
