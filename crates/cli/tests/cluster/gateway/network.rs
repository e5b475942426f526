//! Relays in front of the validators' client ports.

use std::collections::VecDeque;
use std::fs;
use std::sync::{Arc, Mutex};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::harness::Cluster;

/// What the gateway has sent on one connection.
type Record = Arc<Mutex<Vec<u8>>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Open,
    /// Nothing is delivered until it opens again.
    Cut,
    /// From then on the gateway hears the validators at half speed, so they seem alive and lag.
    Lagging(Instant),
}

/// The network between one gateway and the validators. It records all that the gateway sends, also
/// while it delivers nothing, as a validator would that lies or is cut off itself.
pub struct Network {
    pub mode: watch::Sender<Mode>,
    sent: Arc<Mutex<Vec<Record>>>,
}

impl Network {
    /// Also writes the cluster `file` that leads through it.
    pub async fn new(cluster: &Cluster, file: &str) -> Self {
        let network = Self { mode: watch::Sender::new(Mode::Open), sent: Arc::default() };
        let mut text = fs::read_to_string(cluster.path(".tidelog/cluster.toml")).unwrap();
        for node in 0..4 {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (near, far) = (listener.local_addr().unwrap(), cluster.client_port(node));
            let peer = cluster.peer_port(node);
            text += &format!(
                "[[address]]\nid = {node}\npeer = \"127.0.0.1:{peer}\"\nclient = \"http://{near}\"\n"
            );
            let (mode, sent) = (network.mode.subscribe(), network.sent.clone());
            tokio::spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    let record = sent.lock().unwrap().push_mut(Arc::default()).clone();
                    tokio::spawn(Self::relay(near, far, mode.clone(), record));
                }
            });
        }
        fs::write(cluster.path(file), text).unwrap();
        network
    }

    async fn relay(
        mut near: TcpStream,
        far: u16,
        mut mode: watch::Receiver<Mode>,
        record: Record,
    ) -> std::io::Result<()> {
        let mut far = TcpStream::connect(("127.0.0.1", far)).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (mut up, mut read, mut down) = (Vec::new(), Vec::new(), VecDeque::new());
        loop {
            let now = *mode.borrow_and_update();
            let due = down.front().and_then(|(came, _): &(Instant, Vec<u8>)| match now {
                Mode::Open => Some(*came),
                Mode::Cut => None,
                Mode::Lagging(since) => Some(*came + came.saturating_duration_since(since)),
            });
            if now != Mode::Cut {
                far.write_all(&std::mem::take(&mut up)).await?;
            }
            let is_open = tokio::select! {
                length = near.read_buf(&mut up) => {
                    let length = length?;
                    record.lock().unwrap().extend(&up[up.len() - length..]);
                    length > 0
                }
                length = far.read_buf(&mut read) => {
                    down.push_back((Instant::now(), std::mem::take(&mut read)));
                    length? > 0
                }
                () = sleep_until(due.unwrap_or_else(Instant::now)), if due.is_some() => {
                    near.write_all(&down.pop_front().unwrap().1).await.is_ok()
                }
                changed = mode.changed() => changed.is_ok(),
            };
            if !is_open {
                return Ok(());
            }
        }
    }

    pub fn sent(&self) -> Vec<Vec<u8>> {
        self.sent.lock().unwrap().iter().map(|it| it.lock().unwrap().clone()).collect()
    }
}
