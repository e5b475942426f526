//! A gateway's process, and an application that talks to it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::RequestBuilder;
use serde_json::Value;
use tidelog_client::{Client, Options, Read};
use tidelog_core::{Committee, Payment, Position, Receipt, Slot, ValidatorId, Validity};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_gateway::outbox::{Limits, Outbox, Standing};
use tidelog_node::port::Tamper;
use tidelog_node::{Config, Hooks};
use tidelog_store::{Disk, FolderDisk};
use tokio::sync::oneshot;
use tonic::transport::Channel;

use crate::harness::{Cluster, Process, TIMEOUT};

/// Starts a gateway with its outbox in `dir`, on the port `offset` after the validators', and waits
/// until it serves. The outbox is made if there is no such folder.
pub fn start_in(cluster: &Cluster, dir: &str, offset: u16, flags: &[&str]) -> (Process, App) {
    let listen = format!("127.0.0.1:{}", cluster.spare_port() + offset);
    let log = File::options().create(true).append(true).open(cluster.path("gateway.log")).unwrap();
    let mut command = cluster.command(&["gateway", "--listen", &listen, "--dir", dir]);
    command.args((!cluster.path(dir).exists()).then_some("--new"));
    command.arg("--stop-with-input").args(flags);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
    let mut process = Process(command.spawn().unwrap());
    let said = BufReader::new(process.0.stdout.take().unwrap()).lines().next();
    let said = said.unwrap_or_else(|| panic!("it did not start: {}", logged(cluster))).unwrap();
    (process, App::at(said.rsplit(' ').next().unwrap().to_owned()))
}

pub fn start(cluster: &Cluster, flags: &[&str]) -> (Process, App) {
    start_in(cluster, "outbox", 0, flags)
}

/// A running cluster whose validator 0 has `tamper` on its port, and runs until the sender is dropped.
pub fn tampered(tamper: impl Tamper + 'static) -> (Cluster, oneshot::Sender<()>) {
    let mut cluster = Cluster::created(4);
    let config = Config::load(&cluster.path(".tidelog/node-0/node.toml")).unwrap();
    let hooks = Hooks { port: Some(std::sync::Arc::new(tamper)), ..Hooks::default() };
    let (stop, stopped) = oneshot::channel();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    (cluster, stop)
}

/// A running cluster in which all but validator 0 only vote.
pub fn with_one_that_downloads() -> Cluster {
    let mut cluster = Cluster::created(4);
    for config in (1..4).map(|node| format!(".tidelog/node-{node}/node.toml")) {
        cluster.edit(&config, "\ndata = ", "\nvote_only = true\ndata = ");
        cluster.edit(&config, "[limits]", "[limits]\nwhole_log_mb = 1024");
    }
    cluster.start_all();
    cluster
}

/// Opens or makes "outbox".
pub fn opened(cluster: &Cluster) -> Outbox {
    let (folder, id) = (cluster.path("outbox"), committee(cluster).id());
    let disk: std::sync::Arc<dyn Disk> = std::sync::Arc::new(FolderDisk::open(&folder).unwrap());
    Outbox::create(&disk, id).unwrap();
    let limits = Limits { pending_bytes: 1 << 20, disk_bytes: 1 << 30, keep: Duration::MAX };
    Outbox::open(disk, &folder, id, limits).unwrap()
}

/// Leaves the outbox as a gateway would that is killed just as it sends a payment for each of `keys`,
/// whose data is its key. Returns those.
pub fn killed_while_sending(
    cluster: &Cluster,
    keys: &[impl AsRef<str>],
    validity: Validity,
) -> Vec<Payment> {
    let mut outbox = opened(cluster);
    outbox.pass_check(Standing::Checked).unwrap();
    let draft = |key: &str| outbox.identity().draft(key, &[], key.as_bytes()).unwrap();
    let drafts = Vec::from_iter(keys.iter().map(|key| draft(key.as_ref())));
    outbox.accept(&drafts, 0).unwrap();
    let payments = outbox.stamp(validity).unwrap();
    outbox.sync().unwrap();
    payments
}

pub fn logged(cluster: &Cluster) -> String {
    std::fs::read_to_string(cluster.path("gateway.log")).unwrap()
}

#[derive(Clone)]
pub struct App {
    pub http: reqwest::Client,
    pub address: String,
}

/// The status and the body of an answer. The status is 0 if none came.
pub async fn send(request: RequestBuilder) -> (u16, Value) {
    let answer = async {
        let response = request.timeout(TIMEOUT).send().await?;
        Ok::<_, reqwest::Error>((response.status().as_u16(), response.text().await?))
    };
    let (status, text) = answer.await.unwrap_or_default();
    (status, serde_json::from_str(&text).unwrap_or(text.into()))
}

/// Repeats a request for as long as the interface says that an application should.
pub async fn insist(request: RequestBuilder) -> (u16, Value) {
    let start = Instant::now();
    loop {
        match send(request.try_clone().unwrap()).await {
            (0 | 429 | 503 | 504, why) => assert!(start.elapsed() < TIMEOUT, "gave up: {why}"),
            answer => return answer,
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl App {
    pub fn at(address: String) -> Self {
        Self { http: reqwest::Client::builder().no_proxy().build().unwrap(), address }
    }

    pub fn get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.address))
    }

    pub fn post(&self, key: &str, query: &str, data: impl Into<Vec<u8>>) -> RequestBuilder {
        let request = self.http.post(format!("{}/v1/transactions{query}", self.address));
        request.header("Idempotency-Key", key.as_bytes()).body(data.into())
    }

    /// The answer to a payment that must be saved.
    pub async fn pay(&self, key: &str, query: &str, data: &str) -> Value {
        let (status, answer) = insist(self.post(key, query, data)).await;
        assert_eq!(status, 200, "{answer}");
        answer
    }

    /// The state of `key`, once it is known.
    pub async fn state(&self, key: &str) -> Value {
        let start = Instant::now();
        loop {
            match insist(self.get(&format!("/v1/transactions/{key}"))).await {
                (200, state) => return state,
                (status, why) => assert!(status == 404 && start.elapsed() < TIMEOUT, "{why}"),
            }
        }
    }

    /// The current log from `from` on, read page by page with `query`.
    pub async fn log(&self, mut from: u64, query: &str) -> Vec<(Position, String)> {
        let (mut entries, mut end) = (Vec::new(), None);
        while end.is_none_or(|end| from < end) {
            let path = format!("/v1/log?from={from}&current={}{query}", end.is_none());
            let (status, page) = insist(self.get(&path)).await;
            assert_eq!((status, page["current"].as_bool()), (200, Some(end.is_none())), "{page}");
            for entry in page["entries"].as_array().unwrap() {
                let data = STANDARD.decode(entry["data"].as_str().unwrap()).unwrap();
                entries.push((position(entry), String::from_utf8_lossy(&data).into()));
            }
            (from, end) = (page["next"].as_u64().unwrap(), end.or(page["retrieved"].as_u64()));
        }
        entries
    }

    /// The value of `tidelog_gateway_` and `name`.
    pub async fn metric(&self, name: &str) -> u64 {
        let (_, text) = insist(self.get("/metrics")).await;
        let name = format!("tidelog_gateway_{name} ");
        let value = text.as_str().unwrap().lines().find_map(|line| line.strip_prefix(&name));
        value.unwrap().parse().unwrap()
    }

    pub async fn until_metric(&self, name: &str, wanted: u64) {
        let start = Instant::now();
        loop {
            match self.metric(name).await {
                value if value == wanted => return,
                value => assert!(start.elapsed() < TIMEOUT, "{name} is still {value}"),
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    pub fn grpc(&self) -> GatewayClient<Channel> {
        GatewayClient::new(self.channel())
    }

    pub fn channel(&self) -> Channel {
        Channel::from_shared(self.address.clone()).unwrap().connect_lazy()
    }
}

pub fn position(answer: &Value) -> Position {
    let slot = Slot(answer["slot"].as_u64().unwrap());
    Position { slot, index: answer["index"].as_u64().unwrap() as u32 }
}

pub fn cluster_file(cluster: &Cluster) -> tidelog_core::Cluster {
    tidelog_core::Cluster::load(&cluster.path(".tidelog/cluster.toml")).unwrap()
}

pub fn committee(cluster: &Cluster) -> std::sync::Arc<Committee> {
    cluster_file(cluster).committee
}

/// A client that uses validator `node` alone.
pub fn direct(cluster: &Cluster, node: u16) -> Client {
    client(cluster, node, false)
}

/// A client that begins with validator `node`, and may turn to the others.
pub fn roaming(cluster: &Cluster, node: u16) -> Client {
    client(cluster, node, true)
}

fn client(cluster: &Cluster, node: u16, failover: bool) -> Client {
    let file = cluster_file(cluster);
    let options =
        Options { home: ValidatorId(node), failover, timeout: TIMEOUT, ..Options::default() };
    let addresses = file.addresses.into_iter().map(|addresses| addresses.client).collect();
    Client::new(file.committee, addresses, options).unwrap()
}

/// Has a copy of each of `payments` saved, whether it is valid there or not.
pub async fn save_all(client: &Client, payments: &[Payment]) {
    let (mut sender, mut saves) = client.pipeline();
    sender.send(payments.iter().map(|it| it.bytes().clone()).collect()).await.unwrap();
    drop(sender);
    while saves.next().await.transpose().unwrap().is_some() {}
}

/// Makes the log longer, until something is saved after `slot`.
pub async fn pass(cluster: &Cluster, slot: Slot) {
    let (client, mut last) = (direct(cluster, 1), Slot(0));
    while last <= slot {
        last = client.submit(format!("{last} to {slot}").into()).await.unwrap().position.slot;
    }
}

/// The payment that the receipt in `answer` proves to be validly at the answer's position.
pub fn proven(committee: &Committee, answer: &Value) -> Payment {
    let receipt: Receipt = serde_json::from_value(answer["receipt"].clone()).unwrap();
    receipt.verify(committee).unwrap();
    assert_eq!(receipt.position(), position(answer));
    let payment = Payment::parse(receipt.transaction).unwrap();
    assert!(payment.validity().contains(receipt.slot));
    payment
}

/// For each key in the current log of `node`, where its valid copies are. No key may have two envelopes.
pub async fn copies(cluster: &Cluster, node: u16) -> BTreeMap<String, Vec<Position>> {
    let mut reader = direct(cluster, node).read(Read { current: true, ..Read::default() });
    let mut found = BTreeMap::<_, (Payment, Vec<_>)>::new();
    while let Some(page) = reader.next().await {
        for (position, bytes) in page.unwrap().entries() {
            let Some(payment) = Payment::parse(bytes.clone()) else { continue };
            let key = String::from_utf8(payment.key().to_vec()).unwrap();
            let (first, positions) = found.entry(key).or_insert((payment.clone(), Vec::new()));
            assert_eq!(*first, payment, "one key has two envelopes");
            positions.extend(payment.validity().contains(position.slot).then_some(position));
        }
    }
    found.into_iter().map(|(key, (_, positions))| (key, positions)).collect()
}

/// The most memory that `gateway` has had.
pub fn peak_mb(gateway: &Process) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.0.id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1000
}
