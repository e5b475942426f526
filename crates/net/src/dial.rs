//! Keeps the three connections to one peer with a higher id.
//!
//! Only the control channel is dialed while the peer is away. Once it is up the other two follow,
//! and when it ends they are dropped too, since whatever killed it has most likely killed them. All
//! three are dropped as well when the peer is given a new address.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpStream, ToSocketAddrs, lookup_host};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::carry;
use crate::handshake::{Failure, HANDSHAKE_TIME, Identity, Stream};
use crate::link::Link;
use crate::{Channel, PerChannel};

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Shorter than the kernel's own timeout, during which it resends its SYN ever more rarely.
const CONNECT_TIME: Duration = Duration::from_secs(4);

pub(crate) struct Dialer {
    pub identity: Arc<Identity>,
    pub links: PerChannel<Arc<Link>>,
}

impl Dialer {
    pub async fn run(self: Arc<Self>, mut address: watch::Receiver<String>) {
        let mut backoff = Backoff::default();
        loop {
            let name = address.borrow_and_update().clone();
            let mut others = JoinSet::new();
            let session = async {
                // Only this channel looks the name up, so a peer whose name server is slow ties up
                // one thread at most.
                let (control, found) = self.connect(Channel::Control, &*name, &mut backoff).await;
                others.spawn(self.clone().keep(Channel::Chunks, found));
                others.spawn(self.clone().keep(Channel::Bulk, found));
                carry(&self.links[Channel::Control], control).await;
            };
            tokio::select! {
                () = session => {}
                Ok(()) = address.changed() => {}
            }
            others.shutdown().await;
        }
    }

    async fn keep(self: Arc<Self>, channel: Channel, address: SocketAddr) {
        let mut backoff = Backoff::default();
        loop {
            let (stream, _) = self.connect(channel, address, &mut backoff).await;
            carry(&self.links[channel], stream).await;
        }
    }

    async fn connect(
        &self,
        channel: Channel,
        address: impl ToSocketAddrs + Copy + std::fmt::Display,
        backoff: &mut Backoff,
    ) -> (Stream, SocketAddr) {
        let link = &self.links[channel];
        loop {
            backoff.wait().await;
            // Boxed, so that the handshake's large state is freed once it is over.
            match Box::pin(self.attempt(link, address)).await {
                Ok(connected) => return connected,
                Err(Failure::Mismatch(_, mismatch)) => link.report(mismatch),
                Err(Failure::Io(error)) => {
                    tracing::debug!(peer = %link.peer, %address, "cannot connect: {error}");
                }
            }
        }
    }

    async fn attempt(
        &self,
        link: &Link,
        address: impl ToSocketAddrs,
    ) -> Result<(Stream, SocketAddr), Failure> {
        let tcp = first_to_answer(address).await?;
        let found = tcp.peer_addr()?;
        let handshake = timeout(HANDSHAKE_TIME, self.identity.dial(link.peer, link.channel, tcp));
        let (introduction, stream) = handshake.await.map_err(io::Error::from)??;
        link.on_hello(self.identity.quotas, introduction);
        Ok((stream, found))
    }
}

/// Tries each address of a name in turn. The lookup has no time limit of ours, since it cannot be
/// cancelled: giving up would only start another beside it.
async fn first_to_answer(name: impl ToSocketAddrs) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in lookup_host(name).await? {
        match timeout(CONNECT_TIME, TcpStream::connect(address)).await {
            Ok(Ok(tcp)) => return Ok(tcp),
            Ok(Err(error)) => failure = error,
            Err(late) => failure = late.into(),
        }
    }
    Err(failure)
}

/// Spaces attempts that fail quickly. One that follows a lasting connection starts at once.
#[derive(Default)]
struct Backoff {
    last_attempt: Option<Instant>,
    wait: Duration,
}

impl Backoff {
    async fn wait(&mut self) {
        if self.last_attempt.is_some_and(|last| last.elapsed() < LONGEST_WAIT) {
            self.wait = (self.wait * 2).clamp(FIRST_WAIT, LONGEST_WAIT);
            sleep(self.wait).await;
        } else {
            self.wait = Duration::ZERO;
        }
        self.last_attempt = Some(Instant::now());
    }
}
