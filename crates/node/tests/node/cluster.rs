//! Four validators with real sockets and disks. Validator 0 is the one under test.

use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use tempfile::TempDir;
use tidelog_api::{Member, Overview};
use tidelog_client::{Client, Error, Options, Read, Saved, State, Status};
use tidelog_core::{Addresses, Committee, Position, Rules, ValidatorId};
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::Dealt;
use tidelog_node::port::{PortConfig, Tamper};
use tidelog_node::{Config, Hooks};
use tokio::sync::oneshot;

/// Every cluster's keys are dealt from this.
pub const SEED: [u8; 32] = [1; 32];
/// The least time for which a stop waits before it leaves threads behind.
const SHORTEST_GRACE: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub committee: Arc<Committee>,
    pub addresses: Vec<String>,
    configs: Vec<PathBuf>,
    running: Vec<Option<Running>>,
    ip: Ipv4Addr,
    folder: TempDir,
}

struct Running {
    stop: oneshot::Sender<()>,
    thread: JoinHandle<()>,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_at(own_address(), PortConfig::default(), None)
    }

    pub fn start_at(ip: Ipv4Addr, port: PortConfig, tamper: Option<Arc<dyn Tamper>>) -> Self {
        Self::start_with(Rules::for_size(4), ip, port, tamper)
    }

    /// A cluster in which these validators have never downloaded anything, not even a tick.
    pub fn with_vote_only(ids: impl IntoIterator<Item = usize>) -> Self {
        let cluster = Self::create(Rules::for_size(4), own_address(), PortConfig::default());
        ids.into_iter().for_each(|id| cluster.set_vote_only(id, true));
        cluster.run_all(None)
    }

    pub fn start_with(
        rules: Rules,
        ip: Ipv4Addr,
        port: PortConfig,
        tamper: Option<Arc<dyn Tamper>>,
    ) -> Self {
        Self::create(rules, ip, port).run_all(tamper)
    }

    fn create(rules: Rules, ip: Ipv4Addr, port: PortConfig) -> Self {
        let folder = TempDir::new().unwrap();
        let listen = |id| ports_of(ip, id).0;
        let addresses = (0..4).map(|id| ports_of(ip, id).1);
        let dealt = Dealt::new(addresses.collect(), rules, SEED).unwrap();
        dealt.write_cluster_file(&folder.path().join("cluster.toml")).unwrap();
        let create = |id| {
            let port = if id == 0 { port.clone() } else { PortConfig::default() };
            let file = NodeFile { port, ..NodeFile::new(listen(id)) };
            let folder = folder.path().join(format!("node-{id}"));
            dealt.create_node(ValidatorId(id), &folder, &file).unwrap()
        };
        Self {
            committee: dealt.cluster.committee.clone(),
            addresses: (0..4).map(|id| listen(id).clients.to_string()).collect(),
            configs: (0..4).map(create).collect(),
            running: (0..4).map(|_| None).collect(),
            ip,
            folder,
        }
    }

    /// Returns once all four vote.
    fn run_all(mut self, tamper: Option<Arc<dyn Tamper>>) -> Self {
        self.run_with(0, Hooks { port: tamper, ..Hooks::default() });
        (1..4).for_each(|id| self.run(id));
        // The caller's own runtime cannot be entered twice.
        std::thread::scope(|scope| _ = scope.spawn(|| self.wait_until_founded()));
        self
    }

    /// Asks only validator 1, because the port of validator 0 may be locked, or may lie.
    #[tokio::main(flavor = "current_thread")]
    async fn wait_until_founded(&self) {
        let client = self.pinned(1);
        let votes = |it: &Member| it.fresh_status().is_some_and(Status::can_vote);
        let all_vote = |it: &Overview| it.members.iter().filter(|it| votes(it)).count() == 4;
        eventually(async || client.overview(ValidatorId(1)).await.ok().filter(all_vote)).await;
    }

    pub fn run(&mut self, id: usize) {
        self.run_with(id, Hooks::default());
    }

    pub fn run_with(&mut self, id: usize, hooks: Hooks) {
        self.run_from(id, Config::load(&self.configs[id]).unwrap(), hooks);
    }

    pub fn is_running(&self, id: usize) -> bool {
        self.running[id].is_some()
    }

    /// Makes room for one more node, and returns its id, its folder and its ports.
    pub fn add_node(&mut self) -> (usize, PathBuf, Listen, Addresses) {
        let id = self.configs.len();
        let folder = self.folder.path().join(format!("node-{id}"));
        let (listen, addresses) = ports_of(self.ip, id as u16);
        self.addresses.push(listen.clients.to_string());
        self.configs.push(folder.join("node.toml"));
        self.running.push(None);
        (id, folder, listen, addresses)
    }

    pub fn run_from(&mut self, id: usize, config: Config, hooks: Hooks) {
        let (stop, stopped) = oneshot::channel();
        let stopped = stopped.map(|_| Ok(()));
        let thread =
            std::thread::spawn(|| tidelog_node::run_until(config, hooks, stopped).unwrap());
        self.running[id] = Some(Running { stop, thread });
    }

    /// A stop waits only a few seconds for a slow disk. The end of its process then frees the folder,
    /// but here the process goes on, so the threads that were left behind must end first.
    fn wait_until_unlocked(&self, id: usize) {
        let Ok(folder) = File::open(self.data_folder(id)) else { return };
        let began = Instant::now();
        while folder.try_lock().is_err() {
            assert!(began.elapsed() < LONG, "validator {id} never let go of its folder");
            std::thread::sleep(Duration::from_millis(10));
        }
        folder.unlock().unwrap();
    }

    pub fn stop(&mut self, id: usize) {
        let began = Instant::now();
        self.end(id);
        // A quicker stop has given up on nothing, and must have freed the folder by itself.
        if began.elapsed() >= SHORTEST_GRACE {
            self.wait_until_unlocked(id);
        }
    }

    fn end(&mut self, id: usize) {
        if let Some(Running { stop, thread }) = self.running[id].take() {
            drop(stop);
            assert!(thread.join().is_ok() || std::thread::panicking(), "validator {id} failed");
        }
    }

    pub fn config_file(&self, id: usize) -> &Path {
        &self.configs[id]
    }

    pub fn data_folder(&self, id: usize) -> PathBuf {
        self.configs[id].with_file_name("data")
    }

    /// Restarts a validator, with `vote_only` set or not.
    pub fn restart_as(&mut self, id: usize, vote_only: bool) {
        self.stop(id);
        self.set_vote_only(id, vote_only);
        self.run(id);
    }

    pub fn set_vote_only(&self, id: usize, vote_only: bool) {
        let (key, budget) = ("vote_only = true\n", "[limits]\nwhole_log_mb = 1024");
        let text = std::fs::read_to_string(&self.configs[id]).unwrap();
        let text = match vote_only {
            true => format!("{key}{}", text.replace("[limits]", budget)),
            false => text.replace(key, "").replace(budget, "[limits]"),
        };
        std::fs::write(&self.configs[id], text).unwrap();
    }

    /// Restarts a validator that has had no budget for its whole log.
    pub fn restart_with_log_budget(&mut self, id: usize, megabytes: u64) {
        self.stop(id);
        let text = std::fs::read_to_string(&self.configs[id]).unwrap();
        let text = text.replace("[limits]", &format!("[limits]\nwhole_log_mb = {megabytes}"));
        std::fs::write(&self.configs[id], text).unwrap();
        self.run(id);
    }

    pub async fn wait_until_ready(&self) {
        let client = self.roaming();
        for id in (0..4).map(ValidatorId) {
            let voting = |status: &Status| status.state() == State::Voting;
            eventually(async || client.status(id).await.ok().filter(voting)).await;
        }
    }

    pub fn client(&self, options: Options) -> Client {
        Client::new(self.committee.clone(), self.addresses.clone(), options).unwrap()
    }

    /// A client that starts at validator 0, and may use the others.
    pub fn roaming(&self) -> Client {
        self.client(Options { timeout: LONG, ..Options::default() })
    }

    pub fn pinned(&self, id: u16) -> Client {
        self.client(pinned(id))
    }

    /// The whole log as validator 1 has it, once that is current.
    pub async fn log(&self) -> Vec<(Position, Bytes)> {
        let client = self.pinned(1);
        eventually(async || read(&client, Read { current: true, ..Read::default() }).await.ok())
            .await
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.running.len()).for_each(|id| self.end(id));
    }
}

fn ports_of(ip: Ipv4Addr, id: u16) -> (Listen, Addresses) {
    let [peers, clients] = [17500, 17400].map(|first| SocketAddr::from((ip, first + id)));
    (
        Listen { peers, clients },
        Addresses { peer: peers.to_string(), client: format!("http://{clients}") },
    )
}

/// Long enough that only a test that hangs runs into it.
pub const LONG: Duration = Duration::from_secs(120);

pub fn pinned(id: u16) -> Options {
    Options { home: ValidatorId(id), failover: false, timeout: LONG, ..Options::default() }
}

/// A loopback address that no other test has, so ports can be fixed and survive restarts.
pub fn own_address() -> Ipv4Addr {
    static CLUSTERS: AtomicU8 = AtomicU8::new(1);
    let [.., high, low] = std::process::id().to_be_bytes();
    Ipv4Addr::new(127, high, low, CLUSTERS.fetch_add(1, Ordering::Relaxed) + 1)
}

pub async fn eventually<T>(attempt: impl AsyncFn() -> Option<T>) -> T {
    let insist = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    };
    tokio::time::timeout(LONG, insist).await.expect("it never happened")
}

pub async fn read(client: &Client, read: Read) -> Result<Vec<(Position, Bytes)>, Error> {
    let (mut reader, mut entries) = (client.read(read), Vec::new());
    while let Some(page) = reader.next().await {
        entries.extend(page?.entries().map(|(position, bytes)| (position, bytes.clone())));
    }
    Ok(entries)
}

pub fn payments(numbers: std::ops::Range<usize>) -> Vec<Bytes> {
    numbers.map(|number| format!("payment {number:0>240}").into()).collect()
}

/// Saves all of `transactions`, and returns what was said of them in the order of their numbers.
pub async fn save(client: &Client, transactions: &[Bytes]) -> Vec<Saved> {
    let (mut sender, mut saves) = client.pipeline();
    sender.send(transactions.to_vec()).await.unwrap();
    drop(sender);
    let mut all = Vec::new();
    while let Some(saved) = tokio::time::timeout(LONG, saves.next()).await.unwrap() {
        all.push(saved.unwrap());
    }
    all.sort_by_key(|saved| saved.numbers.start);
    assert!(all.iter().flat_map(|saved| saved.numbers.clone()).eq(0..transactions.len() as u64));
    all
}

pub fn positions(saved: &[Saved]) -> Vec<Position> {
    let each = |saved: &Saved| {
        let Position { slot, index } = saved.position;
        (index..).take(saved.transactions().len()).map(move |index| Position { slot, index })
    };
    saved.iter().flat_map(each).collect()
}
