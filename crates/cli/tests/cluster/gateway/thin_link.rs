//! A gateway behind a thin link to a real validator, in simulated time.
//!
//! Its clock advances as bytes cross the link. So a page takes as long as its size says, however busy the machine is.

use std::convert::Infallible;
use std::io;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tidelog_client::{Client, Options};
use tidelog_core::Validity;
use tidelog_gateway::outbox::{Assurance, Limits};
use tidelog_gateway::{Config, Gateway, Listen, Settings};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, advance};

use super::harness::{App, cluster_file};
use crate::harness::Cluster;

/// The link passes on this much time's worth of bytes at once.
const STEP: Duration = Duration::from_millis(100);
/// A silent link must not stop the clock, or a pause after a failure would never end. So it also creeps, this many times slower than the real one.
const SLOWDOWN: u32 = 20;

pub struct Running {
    stop: mpsc::Sender<Infallible>,
    thread: JoinHandle<Duration>,
}

impl Running {
    /// Returns for how long the gateway has run, by its own clock.
    pub fn stop(self) -> Duration {
        drop(self.stop);
        self.thread.join().unwrap()
    }
}

/// Starts a gateway on "outbox" that uses validator 0 alone.
pub fn start(cluster: &Cluster, bytes_per_second: u32) -> (Running, App) {
    let file = cluster_file(cluster);
    let config = Config {
        folder: cluster.path("outbox"),
        new: false,
        assurance: Assurance::None,
        listen: Listen { address: ([127, 0, 0, 1], 0).into(), tls_pem: None, token: None },
        limits: Limits { pending_bytes: 1 << 30, disk_bytes: 1 << 30, keep: Duration::MAX },
        settings: Settings { lifetime: Validity::LONGEST },
    };
    let ((stop, stopped), (opened, address)) = (mpsc::channel(), mpsc::channel());
    let run = async move {
        // While a blocking task runs, the clock does not leap to the next timer.
        let (stopped, began) = (spawn_blocking(move || stopped.recv()), Instant::now());
        let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut addresses = Vec::from_iter(file.addresses.into_iter().map(|it| it.client));
        let near = format!("http://{}", link.local_addr().unwrap());
        let far = std::mem::replace(&mut addresses[0], near).replace("http://", "");
        tokio::spawn(async move {
            while let Ok((near, _)) = link.accept().await {
                tokio::spawn(throttle(near, far.clone(), bytes_per_second));
            }
        });
        tokio::spawn(creep());
        let options = Options { failover: false, ..Options::default() };
        let client = Client::new(file.committee.clone(), addresses, options).unwrap();
        let gateway = Gateway::open(&file.committee, client, config).await.unwrap();
        opened.send(gateway.address()).unwrap();
        tokio::select! {
            never = gateway.serve() => match never {},
            _ = stopped => began.elapsed(),
        }
    };
    let thread = thread::spawn(move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_all().start_paused(true).build().unwrap().block_on(run)
    });
    (Running { stop, thread }, App::at(format!("http://{}", address.recv().unwrap())))
}

/// Connects `near` to `far`, and lets the time pass that its answers take.
async fn throttle(mut near: TcpStream, far: String, bytes_per_second: u32) -> io::Result<()> {
    near.set_nodelay(true)?;
    let mut far = TcpStream::connect(far).await?;
    let ((mut requests, mut to_near), (mut answers, mut to_far)) = (near.split(), far.split());
    let per_byte = Duration::from_secs(1) / bytes_per_second;
    let mut buffer = vec![0; STEP.div_duration_f64(per_byte) as usize];
    let slowly = async {
        while let length @ 1.. = answers.read(&mut buffer).await? {
            advance(per_byte * length as u32).await;
            to_near.write_all(&buffer[..length]).await?;
        }
        Ok(())
    };
    tokio::try_join!(tokio::io::copy(&mut requests, &mut to_far), slowly).map(drop)
}

async fn creep() {
    while spawn_blocking(|| thread::sleep(STEP)).await.is_ok() {
        advance(STEP / SLOWDOWN).await;
    }
}
