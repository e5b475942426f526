//! Keeps the three connections to one peer with a higher id.
//!
//! Only the control channel knocks while the peer is away. Once it is up the other two follow, and
//! when it ends they are dropped too, since whatever killed it has most likely killed them.

use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::carry;
use crate::handshake::{Failure, HANDSHAKE_TIME, Identity, Stream};
use crate::link::Link;
use crate::{Channel, PerChannel};

const FIRST_WAIT: Duration = Duration::from_millis(50);
const LONGEST_WAIT: Duration = Duration::from_secs(1);
/// Shorter than the kernel's patience, whose pauses between attempts double.
const CONNECT_TIME: Duration = Duration::from_secs(4);

pub(crate) struct Dialer {
    pub identity: Arc<Identity>,
    pub address: String,
    pub links: PerChannel<Arc<Link>>,
}

impl Dialer {
    pub async fn run(self: Arc<Self>) {
        let mut backoff = Backoff::default();
        loop {
            let control = self.connect(Channel::Control, &mut backoff).await;
            let mut others = JoinSet::new();
            others.spawn(self.clone().keep(Channel::Chunks));
            others.spawn(self.clone().keep(Channel::Bulk));
            carry(&self.links[Channel::Control], control).await;
            others.shutdown().await;
        }
    }

    async fn keep(self: Arc<Self>, channel: Channel) {
        let mut backoff = Backoff::default();
        loop {
            let stream = self.connect(channel, &mut backoff).await;
            carry(&self.links[channel], stream).await;
        }
    }

    async fn connect(&self, channel: Channel, backoff: &mut Backoff) -> Stream {
        let link = &self.links[channel];
        loop {
            backoff.wait().await;
            // Boxed, so that the handshake's large state is freed once it is over.
            match Box::pin(self.attempt(link)).await {
                Ok(stream) => return stream,
                Err(Failure::Mismatch(_, mismatch)) => link.report(mismatch),
                Err(Failure::Io(error)) => {
                    tracing::debug!(peer = %link.peer, self.address, "cannot connect: {error}");
                }
            }
        }
    }

    async fn attempt(&self, link: &Link) -> Result<Stream, Failure> {
        let late = |elapsed| Failure::Io(std::io::Error::from(elapsed));
        let tcp =
            timeout(CONNECT_TIME, TcpStream::connect(&self.address)).await.map_err(late)??;
        let handshake = self.identity.dial(link.peer, link.channel, tcp);
        timeout(HANDSHAKE_TIME, handshake).await.map_err(late)?
    }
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
