//! Telling a dead connection from a slow one.
//!
//! A node is pinged whenever it has been quiet for a moment, so a sound connection always brings
//! something. Silence alone proves nothing, since the link may be full or the node may be stalled,
//! and to give up then would only lose what has arrived. So a second connection is tried beside it.
//! If the node answers there and stays silent here, a firewall has forgotten this connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::{BoxFuture, FutureExt};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep, sleep_until, timeout_at};

/// A node is pinged once it has been quiet for this long.
pub(crate) const PING_EVERY: Duration = Duration::from_millis(500);
/// The least time that the answer to a ping gets.
const PONG_TIME: Duration = Duration::from_millis(400);
/// A ping leaves behind all that was written before it, on a link that may be this slow.
const SLOWEST_BYTES_PER_S: f64 = 8000.0;
/// After the node has answered elsewhere, it gets this long here, and so many times as long as that
/// answer has taken. A full link delays both.
const GRACE: Duration = Duration::from_millis(200);
const GRACE_PER_TRY: u32 = 4;
/// A connection is given up after this much silence in any case.
pub(crate) const LONGEST_SILENCE: Duration = Duration::from_secs(25);
/// A connection that seems dead at a lesser age doubles the patience with the next one, so that a
/// lossy link, or a proxy which passes data in bursts, cannot keep every transfer from ending. A
/// firewall takes minutes to forget a connection.
const YOUNG: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: u32 = 5;

/// What all connections of a client to one node know of it.
#[derive(Default)]
pub(crate) struct Pulse(Mutex<Known>);

#[derive(Default)]
struct Known {
    silent_from: Option<Instant>,
    doublings: u32,
}

impl Pulse {
    /// Whether the node owes an answer to a ping or to a new connection, and has sent nothing since.
    pub fn is_silent(&self) -> bool {
        self.0.lock().silent_from.is_some_and(|at| at <= Instant::now())
    }

    /// The result of `dial`. A machine that refuses the connection is not silent.
    pub async fn dial<T, E>(&self, dial: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let due = Instant::now() + PING_EVERY + PONG_TIME;
        self.0.lock().silent_from.get_or_insert(due);
        dial.await.inspect_err(|_| _ = self.0.lock().silent_from.take_if(|_| Instant::now() < due))
    }
}

/// What one connection's socket has done. TLS shows nothing of a record until it is whole, so this
/// is told from beneath it.
#[derive(Clone)]
pub(crate) struct Activity {
    pulse: Arc<Pulse>,
    /// When it last read anything, and how many of the bytes that it has written may still have been
    /// on their way.
    last: Arc<Mutex<(Instant, usize)>>,
}

impl Activity {
    pub fn new(pulse: Arc<Pulse>) -> Self {
        Self { pulse, last: Arc::new(Mutex::new((Instant::now(), 0))) }
    }

    pub fn on_read(&self) {
        let (now, (heard, unsent)) = (Instant::now(), &mut *self.last.lock());
        let sent = |time: Duration| (time.as_secs_f64() * SLOWEST_BYTES_PER_S) as usize;
        *unsent = (*unsent).min(sent(LONGEST_SILENCE)).saturating_sub(sent(now - *heard));
        *heard = now;
        self.pulse.0.lock().silent_from = None;
    }

    pub fn on_written(&self, bytes: usize) {
        self.last.lock().1 += bytes;
    }
}

/// Tries a new connection, and says whether the node has sent anything on it.
pub(crate) type Probe = Arc<dyn Fn() -> BoxFuture<'static, bool> + Send + Sync>;

/// A socket whose reads fail once it is dead.
pub(crate) struct Watched<S> {
    socket: S,
    activity: Activity,
    probe: Probe,
    born: Instant,
    doublings: u32,
    patience: Duration,
    timer: Pin<Box<Sleep>>,
    /// Ends if the silence that began at this time shows it to be dead.
    doubt: Option<(Instant, BoxFuture<'static, ()>)>,
}

impl<S> Watched<S> {
    /// Watches a `socket` whose handshakes are over. TCP's own has taken a `round_trip`.
    pub fn new(socket: S, activity: Activity, round_trip: Duration, probe: Probe) -> Self {
        let (born, doublings) = (Instant::now(), activity.pulse.0.lock().doublings);
        // A device may have taken long to sign for the handshake.
        activity.last.lock().0 = born;
        let patience = (PING_EVERY + PONG_TIME.max(2 * round_trip)) * (1 << doublings);
        let timer = Box::pin(sleep_until(born));
        Self { socket, activity, probe, born, doublings, patience, timer, doubt: None }
    }

    fn poll_death(&mut self, context: &mut Context) -> Poll<io::Error> {
        let (heard, written) = *self.activity.last.lock();
        self.doubt.take_if(|(since, _)| *since != heard);
        while self.doubt.is_none() {
            ready!(self.timer.poll_unpin(context));
            let upload = Duration::from_secs_f64(written as f64 / SLOWEST_BYTES_PER_S);
            let (now, due) = (Instant::now(), heard + LONGEST_SILENCE.min(self.patience + upload));
            if now < due {
                self.timer.as_mut().reset(due.min(now + self.patience));
            } else {
                self.activity.pulse.0.lock().silent_from.get_or_insert(now);
                // This process may have been paused, so its ping may leave only now.
                let end = (heard + LONGEST_SILENCE).max(now + self.patience);
                let confirmed = timeout_at(end, confirm_death(self.probe.clone()));
                self.doubt = Some((heard, confirmed.map(drop).boxed()));
            }
        }
        ready!(self.doubt.as_mut().expect("the loop has ended").1.poll_unpin(context));
        self.doubt = None;
        let is_young = heard < self.born + YOUNG * (1 << self.doublings);
        self.activity.pulse.0.lock().doublings =
            if is_young { MOST_DOUBLINGS.min(self.doublings + 1) } else { 0 };
        Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, "the connection has fallen silent"))
    }
}

async fn confirm_death(probe: Probe) {
    loop {
        let began = Instant::now();
        if probe().await {
            return sleep(GRACE + began.elapsed() * GRACE_PER_TRY).await;
        }
        sleep(PING_EVERY).await;
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Watched<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        match Pin::new(&mut self.socket).poll_read(context, buffer) {
            Poll::Pending => self.poll_death(context).map(Err),
            read => read,
        }
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Watched<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, empty, join};

    use super::*;

    /// After how many ms a connection that falls silent at this `age` is given up, if a new one is
    /// answered after `probe_ms`.
    async fn lifetime(pulse: &Arc<Pulse>, age: Duration, probe_ms: u64) -> u128 {
        let probe = move || sleep(Duration::from_millis(probe_ms)).map(|()| true).boxed();
        let (activity, (socket, _far)) = (Activity::new(pulse.clone()), tokio::io::duplex(1));
        let socket = join(socket, empty());
        let mut watched = Watched::new(socket, activity.clone(), Duration::ZERO, Arc::new(probe));
        sleep(age).await;
        activity.on_read();
        let began = Instant::now();
        watched.read_u8().await.unwrap_err();
        assert!(pulse.is_silent());
        began.elapsed().as_millis()
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_is_given_up_soon_only_if_a_new_one_is_answered_soon() {
        let (pulse, old) = (Arc::default(), Duration::from_secs(600));
        assert_eq!(lifetime(&pulse, old, 20).await, 1200);
        assert_eq!(lifetime(&pulse, old, 2000).await, 11_100);
        assert_eq!(lifetime(&pulse, old, 60_000).await, 25_000);
    }

    #[tokio::test(start_paused = true)]
    async fn connections_that_keep_dying_young_are_given_ever_longer() {
        let pulse = Arc::default();
        for expected in [1100, 2000, 3800, 7400] {
            assert_eq!(lifetime(&pulse, Duration::ZERO, 0).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_answer_in_the_middle_of_an_upload_does_not_show_that_all_of_it_has_left() {
        let activity = Activity::new(Arc::default());
        activity.on_written(80_000);
        for left in [48_000, 16_000, 0] {
            sleep(Duration::from_secs(4)).await;
            activity.on_read();
            assert_eq!(activity.last.lock().1, left);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn connections_that_a_lossy_link_silences_every_half_minute_are_given_ever_longer() {
        let pulse = Arc::default();
        for expected in [1100, 2000, 3800, 7400] {
            assert_eq!(lifetime(&pulse, Duration::from_secs(30), 0).await, expected);
        }
    }
}
