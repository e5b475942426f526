//! The machines that share a run. Each does its part straight from the file.
//!
//! They tell each other how far they have got, so that none stops its validators while another
//! still needs them. That is all: nothing that one machine says makes another do anything.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};

use crate::scenario::Node;

const REDIAL: Duration = Duration::from_millis(500);

/// One of the machines of a run. Validators are dealt round the machines in turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Machine {
    /// Which one it is, from 0.
    pub index: usize,
    /// How many there are.
    pub count: usize,
}

impl Machine {
    /// Whether `node` runs here.
    pub fn hosts(self, node: Node) -> bool {
        usize::from(node) % self.count == self.index
    }

    /// The validators that run here, in a cluster of `nodes`.
    pub fn share_of(self, nodes: u16) -> Vec<Node> {
        (0..nodes).filter(|node| self.hosts(*node)).collect()
    }
}

/// A barrier for all the machines of a run. The default is for a run on one.
#[derive(Default)]
pub struct Rendezvous {
    others: Mutex<Vec<TcpStream>>,
}

impl Rendezvous {
    /// Connects the machine at `addresses[index]` to all others. `run` is a fingerprint of what it
    /// was asked to do, which must be theirs too.
    pub async fn join(
        addresses: &[SocketAddr],
        index: usize,
        run: u64,
        deadline: Instant,
    ) -> anyhow::Result<Self> {
        let port = addresses[index].port();
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
            .await
            .with_context(|| format!("cannot listen on port {port}: choose another --base-port"))?;
        let dial = try_join_all(addresses[..index].iter().map(|address| async move {
            let stream = timeout_at(deadline, dial(*address)).await;
            stream.with_context(|| format!("the lab at {address} did not answer in time"))
        }));
        let accept = async {
            let mut streams = Vec::new();
            for missing in (1..addresses.len() - index).rev() {
                let accepted = timeout_at(deadline, listener.accept()).await;
                streams
                    .push(accepted.with_context(|| format!("{missing} machines never came"))??.0);
            }
            Ok(streams)
        };
        let (mut others, later) = tokio::try_join!(dial, accept)?;
        others.extend(later);
        for answer in exchange(&mut others, run, deadline).await {
            anyhow::ensure!(
                answer == Some(run),
                "another machine failed, or was given another scenario or other options"
            );
        }
        Ok(Self { others: Mutex::new(others) })
    }

    /// Waits until every machine has made this call, and returns the highest of their values.
    /// A machine that has gone, or has not come by `deadline`, is left out of this meeting.
    pub async fn meet(&self, value: u64, deadline: Instant) -> u64 {
        let mut others = self.others.lock().await;
        exchange(&mut others, value, deadline).await.into_iter().flatten().fold(value, u64::max)
    }
}

async fn dial(address: SocketAddr) -> TcpStream {
    loop {
        match TcpStream::connect(address).await {
            Ok(stream) => return stream,
            Err(_) => sleep(REDIAL).await,
        }
    }
}

/// Tells each stream `value` and hears its own. One that does not answer is closed, since its late
/// answer would be taken for its next.
async fn exchange(streams: &mut Vec<TcpStream>, value: u64, deadline: Instant) -> Vec<Option<u64>> {
    let answers = join_all(streams.iter_mut().map(|stream| async move {
        stream.write_u64(value).await.ok()?;
        timeout_at(deadline, stream.read_u64()).await.ok()?.ok()
    }))
    .await;
    let mut answered = answers.iter();
    streams.retain(|_| answered.next().is_some_and(Option::is_some));
    answers
}
