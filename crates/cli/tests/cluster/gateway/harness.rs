//! A gateway's process, and an application that talks to it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use reqwest::RequestBuilder;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::Value;
use tidelog_client::{Client, Options, Read, Reason};
use tidelog_core::{Committee, Envelope, Meaning, Position, Receipt, Slot, ValidatorId};
use tidelog_gateway::api::gateway_client::GatewayClient;
use tidelog_node::port::Tamper;
use tidelog_node::{Config, Hooks};
use tokio::sync::oneshot;
use tonic::transport::Channel;

use crate::harness::{Cluster, Process, TIMEOUT};

/// The flags for the account of another firm, and for the spare key of the usual one.
pub const OTHER_FIRM: [&str; 2] = ["--payer-key", ".tidelog/payer-1/payer.key"];
pub const SPARE: [&str; 2] = ["--payer-key", ".tidelog/payer-0/spare-1.key"];
pub const PAYER: [&str; 2] = ["--payer-key", ".tidelog/payer-0/payer.key"];

/// Starts a gateway with its folder in `dir`, on the port `offset` after the validators', and waits
/// until it serves. It pays as `payer-0`, unless `flags` name a key.
pub fn start_in(cluster: &Cluster, dir: &str, offset: u16, flags: &[&str]) -> (Process, App) {
    let key = if flags.contains(&PAYER[0]) { &[][..] } else { &PAYER };
    start_with(cluster, offset, &[&["--dir", dir], key, flags].concat())
}

/// The same with no key and no folder but those of `flags`.
pub fn start_with(cluster: &Cluster, offset: u16, flags: &[&str]) -> (Process, App) {
    let listen = format!("127.0.0.1:{}", cluster.spare_port() + offset);
    let log = File::options().create(true).append(true).open(cluster.path("gateway.log")).unwrap();
    let mut command = cluster.command(&["gateway", "--listen", &listen]);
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

/// A cluster that is down, and a gateway that has read its empty chain before that, so that it takes keys.
pub async fn start_alone(flags: &[&str]) -> (Cluster, Process, App) {
    let mut cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, flags);
    assert_eq!(insist(app.get("/readyz")).await.0, 200);
    (0..4).for_each(|node| cluster.kill(node));
    (cluster, gateway, app)
}

/// A running cluster whose validator 0 has `tamper` on its port, and runs until the sender is dropped.
pub fn tampered(tamper: impl Tamper + 'static) -> (Cluster, oneshot::Sender<()>) {
    tampered_in(Cluster::created(4), tamper)
}

pub fn tampered_in(
    cluster: Cluster,
    tamper: impl Tamper + 'static,
) -> (Cluster, oneshot::Sender<()>) {
    hooked(cluster, Hooks { port: Some(std::sync::Arc::new(tamper)), ..Hooks::default() })
}

/// The same with any `hooks`.
pub fn hooked(mut cluster: Cluster, hooks: Hooks) -> (Cluster, oneshot::Sender<()>) {
    let stop = run_hooked(&cluster, 0, hooks);
    (1..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
    (cluster, stop)
}

/// Runs `node` in this process with `hooks`, for as long as the result is kept.
pub fn run_hooked(cluster: &Cluster, node: usize, hooks: Hooks) -> oneshot::Sender<()> {
    let config = Config::load(&cluster.path(&cluster.config(node))).unwrap();
    let (stop, stopped) = oneshot::channel();
    let stopped = async { stopped.await.or(Ok(())) };
    std::thread::spawn(move || tidelog_node::run_until(config, hooks, stopped));
    stop
}

/// An entry for `--applications`, whose token is its name.
pub fn application(name: &str, rights: &[&str]) -> String {
    let hash = tidelog_core::Digest::of(name.as_bytes());
    format!("[[application]]\nname = {name:?}\ntoken_sha256 = \"{hash}\"\nrights = {rights:?}\n")
}

/// Pauses a child process, and waits until all its threads stand still. On a busy machine that takes a while.
pub fn pause(process: u32) {
    let process = Pid::from_raw(process as i32).unwrap();
    kill_process(process, Signal::STOP).unwrap();
    waitid(WaitId::Pid(process), WaitIdOptions::STOPPED | WaitIdOptions::NOWAIT).unwrap();
}

pub fn copy_folder(cluster: &Cluster, from: &str, to: &str) {
    let paths = [from, to].map(|name| cluster.path(name));
    assert!(std::process::Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

pub fn logged(cluster: &Cluster) -> String {
    std::fs::read_to_string(cluster.path("gateway.log")).unwrap()
}

pub fn assert_no_warning(cluster: &Cluster) {
    assert!(logged(cluster).lines().all(|line| line.contains(" INFO ")), "{}", logged(cluster));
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

    /// Waits until it has counted so many payments under `outcome`, which it does before it answers them.
    pub async fn until_counted(&self, outcome: &str, count: usize) {
        let line = format!("payments_total{{outcome=\"{outcome}\"}} {count}\n");
        let counted = async {
            while !insist(self.get("/metrics")).await.1.as_str().unwrap().contains(&line) {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(TIMEOUT, counted).await.expect(&line);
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

/// Waits for two more beats, which prove that all earlier keys are 10 s old (rule T6).
pub async fn until_all_keys_have_beaten_for_10_s(cluster: &Cluster) {
    let client = direct(cluster, 0);
    let beat = async || {
        let head = client.chains().fetch_order(client.fresh_head().await.unwrap()).await;
        head.unwrap().block.beat().0
    };
    let (start, first) = (Instant::now(), beat().await);
    while beat().await < first + 2 {
        assert!(start.elapsed() < TIMEOUT, "the log does not beat");
        tokio::time::sleep(Duration::from_millis(500)).await;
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

/// A client that uses validator `node` alone, and has the view keys of all payers of `tidelog dev`.
pub fn direct(cluster: &Cluster, node: u16) -> Client {
    let options = Options {
        home: ValidatorId(node),
        failover: false,
        timeout: TIMEOUT,
        view_key_files: vec![cluster.path(".tidelog/view.keys")],
        ..Options::default()
    };
    Client::of(cluster_file(cluster), options).unwrap()
}

/// The payment that the receipt in `answer` proves to count at the answer's position.
pub fn proven(committee: &Committee, answer: &Value) -> Envelope {
    let receipt: Receipt = serde_json::from_value(answer["receipt"].clone()).unwrap();
    receipt.verify(committee).unwrap();
    assert_eq!(receipt.position(), position(answer));
    match receipt.disclosed(&committee.id()) {
        Ok(Meaning::Payment(_, envelope)) => envelope,
        other => panic!("no payment: {other:?}"),
    }
}

/// For each key in the current log of `node`, where it is paid, or `None` if it is cancelled. No key may count twice.
pub async fn counted(cluster: &Cluster, node: u16) -> BTreeMap<String, Option<Position>> {
    let client = direct(cluster, node);
    let mut reader = client.read(Read { current: true, ..Read::default() });
    let mut found = BTreeMap::new();
    while let Some(page) = reader.next().await {
        let known = client.cluster();
        let mut opener = client.view_keys().opener(&known);
        for (position, _, meaning) in page.unwrap().meanings() {
            let meaning = match meaning {
                Meaning::Sealed(account, sealed, effect) => {
                    match opener.open(position, account, &sealed).unwrap() {
                        Ok(opened) => effect.meaning(account, opened.envelope),
                        Err(Reason::Broken) => continue,
                        Err(Reason::Foreign) => panic!("the test lacks the key of {position}"),
                    }
                }
                clear => clear,
            };
            let (envelope, position) = match meaning {
                Meaning::Payment(_, envelope) => (envelope, Some(position)),
                Meaning::Cancellation(_, envelope) | Meaning::Expired(_, envelope) => {
                    (envelope, None)
                }
                Meaning::Plain | Meaning::Unsigned(_) | Meaning::Sealed(..) => continue,
            };
            let key = String::from_utf8(envelope.key().to_vec()).unwrap();
            assert_eq!(found.insert(key.clone(), position), None, "{key} counts twice");
        }
    }
    found
}

/// Waits until `node` serves current reads. It refuses them while it lacks a batch that was ordered
/// over 8 s ago, as it may just after an outage.
pub async fn until_caught_up(cluster: &Cluster, node: u16) {
    let (client, start) = (direct(cluster, node), Instant::now());
    let read = || client.read(Read { current: true, ..Read::default() });
    while let Some(Err(why)) = read().next().await {
        assert!(why.may_pass() && start.elapsed() < TIMEOUT, "{why}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// The most memory that `gateway` has had.
pub fn peak_mb(gateway: &Process) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.0.id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1000
}
