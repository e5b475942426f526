//! The peer port, which nodes with lower ids dial, and which strangers can reach too.
//!
//! A new connection is *pending* until its first TLS message has arrived. If that holds an
//! [admission token](crate::token), the connection moves to a place that is kept for its
//! validator and channel, where only a newer one of the same validator can displace it. So the number
//! of strangers, and their addresses, do not matter to a validator's handshake.
//!
//! Any other caller stays pending, and the oldest is closed when there are too many. A few of
//! them a second get a handshake all the same. That is how a validator of another release or with a
//! wrong address learns what is wrong.

use std::collections::{BTreeMap, VecDeque};
use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::NodeId;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Calls;
use crate::connection::carry;
use crate::handshake::{Caller, Established, HANDSHAKE_TIME, Identity};
use crate::hello::Failure;
use crate::link::Link;
use crate::token::Token;
use crate::{Channel, PerChannel, RateLimiter};

/// How many connections may be pending.
const PENDING_CONNECTIONS: usize = 256;
/// Their sockets, including those that were told to close and have not yet done so.
const PENDING_SOCKETS: usize = PENDING_CONNECTIONS + 64;
/// The least time between two handshakes for callers without a token. A handshake costs far more
/// than asking for one, and the thread that does it also carries the votes.
const STRANGER_GAP: Duration = Duration::from_millis(10);
/// The least time between two handshakes, or two connections, on one link. Each connection makes the
/// protocol resend, so a liar must not be able to ask for that at will.
const RECONNECT_GAP: Duration = Duration::from_millis(200);
/// The pause after the system had no descriptor or memory for a new connection.
const ACCEPT_PAUSE: Duration = Duration::from_secs(1);

/// The most file descriptors that the mesh of so many `nodes` holds, whatever peers and strangers do.
///
/// A link has at most four sockets: its connection, a handshake, and one waiting to replace each.
/// There is also at most one [call](Calls) to each node, and one from each of its last two keys. The rest are the
/// listener and the callers that have proven nothing yet.
pub fn max_descriptors(nodes: usize) -> usize {
    1 + PENDING_SOCKETS + 4 * Channel::ALL.len() * nodes.saturating_sub(1) + 3 * nodes
}

pub(crate) struct Listener {
    expected: Mutex<Option<Arc<Expected>>>,
    strangers: RateLimiter,
    calls: Arc<Calls>,
}

/// The callers of one roster. A handshake keeps to the roster with which it began, so a key that is
/// replaced meanwhile leads only to its own link, which is retired.
pub(crate) struct Expected {
    pub identity: Arc<Identity>,
    pub callers: BTreeMap<NodeId, Arc<PerChannel<Reservation>>>,
}

/// The places kept for one validator and channel. If one is taken, a newcomer is dropped, and the
/// validator dials again.
pub(crate) struct Reservation {
    link: Arc<Link>,
    admissions: Mutex<Admissions>,
    callers: mpsc::Sender<Box<Caller>>,
    streams: mpsc::Sender<Box<Established>>,
}

#[derive(Default)]
struct Admissions {
    /// The time in the newest token so far.
    newest_token: u64,
    /// When the last caller was admitted, unless a handshake has succeeded since.
    unfinished: Option<Instant>,
}

impl Admissions {
    /// A token that is not the newest is a replay, or comes from a clock that was set back. So it
    /// gets the place only if that can displace no handshake.
    fn admit(&mut self, token: &Token) -> bool {
        let is_free = self.unfinished.is_none_or(|since| since.elapsed() > HANDSHAKE_TIME);
        let is_admitted = token.time > self.newest_token || is_free;
        if is_admitted {
            self.newest_token = self.newest_token.max(token.time);
            self.unfinished = Some(Instant::now());
        }
        is_admitted
    }
}

impl Reservation {
    /// Keeps a place for the peer that dials `link`, for as long as `tasks` run.
    pub fn new(link: Arc<Link>, listener: &Arc<Listener>, tasks: &mut JoinSet<()>) -> Self {
        let ((callers, waiting), (streams, arrivals)) = (mpsc::channel(1), mpsc::channel(1));
        let (listener, carried) = (listener.clone(), link.clone());
        // Boxed, so that a handshake's large state is held only while it runs.
        tasks.spawn(serve_newest(waiting, move |caller| Box::pin(listener.clone().admit(caller))));
        tasks.spawn(async move {
            serve_newest(arrivals, |stream: Box<Established>| carry(&carried, *stream)).await
        });
        Self { link, admissions: Mutex::default(), callers, streams }
    }
}

impl Listener {
    /// It admits nobody until it is told whom to [`expect`](Self::expect).
    pub fn new(calls: Arc<Calls>) -> Arc<Self> {
        Arc::new(Self {
            expected: Mutex::default(),
            strangers: RateLimiter::new(Duration::ZERO),
            calls,
        })
    }

    pub fn expect(&self, expected: Expected) {
        *self.expected.lock() = Some(Arc::new(expected));
    }

    /// Accepts as fast as it can: a slower pace would let strangers fill the kernel's queue, which
    /// turns validators away too.
    pub async fn accept(self: Arc<Self>, port: TcpListener) {
        let mut pending = Pending::default();
        loop {
            pending.make_room().await;
            match port.accept().await {
                Ok((tcp, _)) => pending.enter(self.clone().screen(tcp)),
                // The caller's doing, and no reason to keep the next one waiting.
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!("cannot accept a connection on the peer port: {error}");
                    sleep(ACCEPT_PAUSE).await;
                }
            }
        }
    }

    /// All that happens to a connection while it is pending.
    async fn screen(self: Arc<Self>, tcp: TcpStream) {
        let Ok(Ok(caller)) = timeout(HANDSHAKE_TIME, Caller::hear(tcp)).await else {
            return tracing::debug!("turned a caller away: it did not begin a TLS handshake");
        };
        if Calls::is_made_by(&caller) {
            let stranger = self.calls.redeem(caller);
            if let Some(caller) = stranger.filter(|_| self.strangers.try_spend(STRANGER_GAP)) {
                _ = timeout(HANDSHAKE_TIME, self.calls.serve(caller)).await;
            }
            return;
        }
        let Some(expected) = self.expected.lock().clone() else { return };
        if let Some(reservation) = expected.redeem(&caller) {
            if !reservation.link.is_shunned() {
                let _ = reservation.callers.try_send(Box::new(caller));
            }
        } else if self.strangers.try_spend(STRANGER_GAP) {
            _ = timeout(HANDSHAKE_TIME, Box::pin(self.admit(Box::new(caller)))).await;
        }
    }

    /// Finishes the handshake, and hands the connection to its link. A caller in its own place
    /// needs no time limit, since it is in nobody's way and its next call displaces it.
    async fn admit(self: Arc<Self>, caller: Box<Caller>) {
        let Some(expected) = self.expected.lock().clone() else { return };
        match expected.identity.answer(*caller).await {
            Ok(established) => {
                if let Some(reservations) = expected.callers.get(&established.peer) {
                    let reservation = &reservations[established.channel];
                    reservation.admissions.lock().unfinished = None;
                    reservation.link.on_handshake(&established);
                    let _ = reservation.streams.try_send(Box::new(established));
                }
            }
            Err(Failure::Mismatch(peer, mismatch)) => {
                if let Some(reservations) = expected.callers.get(&peer) {
                    reservations[Channel::Control].link.report(mismatch);
                }
            }
            Err(Failure::Io(error)) => tracing::debug!("turned a caller away: {error}"),
        }
    }
}

impl Expected {
    fn redeem(&self, caller: &Caller) -> Option<&Reservation> {
        let token = caller.token(&self.identity)?;
        let reservation = &self.callers.get(&token.dialer)?[token.channel];
        reservation.admissions.lock().admit(&token).then_some(reservation)
    }
}

/// Serves each arrival until the next one comes, since the old one may be dead without this side
/// knowing yet.
async fn serve_newest<T, F: Future>(mut arrivals: mpsc::Receiver<T>, serve: impl Fn(T) -> F) {
    let mut next = arrivals.recv().await;
    while let Some(arrival) = next {
        let replacement = async {
            sleep(RECONNECT_GAP).await;
            arrivals.recv().await
        };
        tokio::pin!(replacement);
        next = tokio::select! {
            next = &mut replacement => next,
            _ = serve(arrival) => replacement.await,
        };
    }
}

/// A task for each connection that has not shown a token.
#[derive(Default)]
struct Pending {
    /// A task is counted here until it has been joined, by when its socket is closed.
    tasks: JoinSet<()>,
    /// Those that have not been aborted, oldest first.
    waiting: VecDeque<AbortHandle>,
}

impl Pending {
    async fn make_room(&mut self) {
        while self.tasks.try_join_next().is_some() {}
        if self.tasks.len() >= PENDING_SOCKETS {
            self.tasks.join_next().await;
        }
    }

    fn enter(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.waiting.retain(|task| !task.is_finished());
        if self.waiting.len() >= PENDING_CONNECTIONS
            && let Some(oldest) = self.waiting.pop_front()
        {
            oldest.abort();
        }
        self.waiting.push_back(self.tasks.spawn(task));
    }
}
