//! How much may be read from a connection, and so be kept by TLS and HTTP where no handler sees it:
//! handshakes, header lists, pipelined requests, and bodies that wait in HTTP/2's buffers.
//!
//! A stranger may send [`FREE_BYTES`] in all. For a client the count starts again whenever the
//! handlers have taken all that has arrived. What it sends beyond that much is charged to it, and
//! while its budget has no room, the connection is not read from.
//!
//! The count is of bytes from the socket, not of bytes in bodies, because a small piece of a body
//! keeps alive the whole buffer that it was read into.
//!
//! HTTP/2 frames that wait for a handler are limited too, since each takes an entry in a queue that
//! never shrinks. A connection has room for [`FREE_FRAMES`]. When that is full, a client's doubles,
//! and stays charged to it until the connection closes. If it cannot, reading waits for the handlers.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::task::AtomicWaker;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::budget::{Budget, Charge};

/// Room for a handshake with a chain of certificates, and a TLS record of the largest size.
const FREE_BYTES: usize = 32 << 10;
/// A stranger has nearly used that up once there is room for only a few more probes.
const NEARLY_ALL: usize = FREE_BYTES - (4 << 10);
/// About 32 KB of `h2`'s queue.
const FREE_FRAMES: usize = 128;
/// How many requests are read before the HTTP library must have passed them on. It would go on reading
/// for as long as there is input, and keep the heads of all that were cancelled meanwhile.
pub const NEW_REQUESTS: usize = 256;

#[derive(Default)]
pub struct Input {
    state: Mutex<State>,
    reader: AtomicWaker,
    running_out: Notify,
}

#[derive(Default)]
struct State {
    bytes: usize,
    /// How many bodies may have data that their handlers have not taken.
    behind: usize,
    /// `None` for a stranger.
    charge: Option<Charge>,
    paused: bool,
    frames: FrameQueue,
    /// HEADERS frames since the HTTP library was last polled.
    new_requests: usize,
    last_cancel: Option<Instant>,
}

/// What some bytes of HTTP/2 held.
#[derive(Default)]
pub struct FrameCounts {
    pub data: usize,
    pub headers: usize,
    pub resets: usize,
}

/// What is known of `h2`'s queue of received frames.
#[derive(Default)]
struct FrameQueue {
    /// It also counts frames that `h2` has discarded, until the handlers have next caught up.
    waiting: usize,
    /// Room beyond [`FREE_FRAMES`], and the charge for it. A stranger has none.
    extra: usize,
    charge: Option<Charge>,
    paused: bool,
}

impl Input {
    /// The connection is a client's from now on.
    pub fn charge_to(&self, bytes: &Arc<Budget>, frames: &Arc<Budget>) {
        let mut state = self.state.lock();
        (state.charge, state.frames.charge) = (Some(bytes.overdraw(0)), Some(frames.overdraw(0)));
        self.reader.wake();
    }

    pub fn is_stranger(&self) -> bool {
        self.state.lock().charge.is_none()
    }

    pub fn may_read(&self) -> bool {
        let State { bytes, charge, paused, .. } = &mut *self.state.lock();
        *paused = *bytes >= FREE_BYTES && !charge.as_mut().is_some_and(|it| it.try_resize(*bytes));
        !*paused
    }

    pub fn count(&self, bytes: usize) {
        let mut state = self.state.lock();
        state.bytes += bytes;
        if state.bytes >= NEARLY_ALL && state.charge.is_none() {
            self.running_out.notify_one();
        }
    }

    /// How many more frames may be read, if any.
    pub fn room_for_frames(&self) -> Option<usize> {
        let State { frames, new_requests, .. } = &mut *self.state.lock();
        let FrameQueue { waiting, extra, charge, paused } = frames;
        let doubled = FREE_FRAMES + 2 * *extra;
        let is_full = *waiting >= FREE_FRAMES + *extra;
        if is_full && charge.as_mut().is_some_and(|charge| charge.try_resize(doubled)) {
            *extra = doubled;
        }
        let room = (FREE_FRAMES + *extra).saturating_sub(*waiting);
        *paused = room == 0;
        Some(room.min(NEW_REQUESTS - *new_requests)).filter(|room| *room > 0)
    }

    pub fn count_frames(&self, FrameCounts { data, headers, resets }: FrameCounts) {
        let mut state = self.state.lock();
        state.frames.waiting += data + headers;
        state.new_requests += headers;
        if resets > 0 {
            state.last_cancel = Some(Instant::now());
        }
    }

    pub fn has_cancelled_within(&self, time: Duration) -> bool {
        self.state.lock().last_cancel.is_some_and(|at| at.elapsed() < time)
    }

    fn frame_taken(&self) {
        let frames = &mut self.state.lock().frames;
        frames.waiting = frames.waiting.saturating_sub(1);
        if std::mem::take(&mut frames.paused) {
            self.reader.wake();
        }
    }

    /// Starts the counts again if nothing waits. The connection's task calls this before and after
    /// each time that it polls the HTTP library, since only then has every request that was read
    /// reached a handler.
    pub fn settle(&self, context: &Context<'_>) {
        self.reader.register(context.waker());
        let mut state = self.state.lock();
        if std::mem::take(&mut state.new_requests) == NEW_REQUESTS {
            context.waker().wake_by_ref();
        }
        let State { bytes, behind: 0, charge, paused, frames, .. } = &mut *state else {
            return;
        };
        frames.waiting = 0;
        let mut resume = std::mem::take(&mut frames.paused);
        if let Some(charge) = charge {
            *bytes = 0;
            charge.shrink_to(0);
            resume |= std::mem::take(paused);
        }
        if resume {
            self.reader.wake();
        }
    }

    /// Has a connection that belongs to no client closed once its requests are answered.
    pub fn send_away(&self) {
        self.running_out.notify_one();
    }

    /// Completes when a stranger has nearly used up its bytes, or is sent away.
    pub async fn running_out(&self) {
        self.running_out.notified().await;
        if !self.is_stranger() {
            std::future::pending().await
        }
    }

    fn change_behind(&self, behind: bool) {
        let mut state = self.state.lock();
        state.behind = if behind { state.behind + 1 } else { state.behind - 1 };
        if state.behind == 0 && (state.bytes >= FREE_BYTES || state.frames.paused) {
            self.reader.wake();
        }
    }
}

/// A request's body, which tells its connection whether data may be waiting in it. That is so at
/// first, and from each time that it is woken until it is next found empty.
pub struct WatchedBody {
    body: Incoming,
    watch: Arc<Watch>,
}

struct Watch {
    input: Arc<Input>,
    handler: AtomicWaker,
    phase: Mutex<Phase>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Woken,
    Reading,
    Empty,
    Ended,
}

impl Watch {
    fn advance(&self, next: impl FnOnce(Phase) -> Phase) {
        let behind = |phase| matches!(phase, Phase::Woken | Phase::Reading);
        let mut phase = self.phase.lock();
        let new = if *phase == Phase::Ended { Phase::Ended } else { next(*phase) };
        if behind(std::mem::replace(&mut *phase, new)) != behind(new) {
            self.input.change_behind(behind(new));
        }
    }
}

impl Wake for Watch {
    fn wake(self: Arc<Self>) {
        self.advance(|_| Phase::Woken);
        self.handler.wake();
    }
}

impl WatchedBody {
    pub fn new(body: Incoming, input: Arc<Input>) -> Self {
        // The request's HEADERS frame has left the queue.
        input.frame_taken();
        let watch = Watch { input, handler: AtomicWaker::new(), phase: Mutex::new(Phase::Empty) };
        watch.advance(|_| if body.is_end_stream() { Phase::Ended } else { Phase::Woken });
        Self { body, watch: Arc::new(watch) }
    }
}

impl Body for WatchedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.watch.handler.register(context.waker());
        self.watch.advance(|_| Phase::Reading);
        let waker = Waker::from(self.watch.clone());
        let frame = Pin::new(&mut self.body).poll_frame(&mut Context::from_waker(&waker));
        self.watch.advance(|phase| match frame {
            Poll::Pending if phase == Phase::Reading => Phase::Empty,
            Poll::Ready(None) => Phase::Ended,
            _ => phase,
        });
        if let Poll::Ready(Some(_)) = frame {
            self.watch.input.frame_taken();
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for WatchedBody {
    fn drop(&mut self) {
        self.watch.advance(|_| Phase::Ended);
    }
}
