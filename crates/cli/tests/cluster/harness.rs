//! A cluster in a temporary folder, with a process for each validator and mirror.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::port_claims::claim_ports;

/// Only turns a hang into a failure. No test depends on how fast anything is.
pub const TIMEOUT: Duration = Duration::from_secs(120);

pub struct Cluster {
    /// By node id: the validators, and then the mirrors.
    processes: Vec<Option<Process>>,
    validators: usize,
    folder: TempDir,
    base_port: u16,
    _claim: TcpListener,
}

/// A child that is killed when its test ends, however that ends.
pub struct Process(pub Child);

impl Process {
    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn terminate(mut self) -> ExitStatus {
        self.signal(Signal::TERM);
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Cluster {
    /// A folder and ports for `n` validators, and nothing in them.
    pub fn empty(n: usize) -> Self {
        let (claim, base_port) = claim_ports();
        let processes = (0..n).map(|_| None).collect();
        // Tokens and TLS keys may then have any mode.
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let folder = tempfile::Builder::new().permissions(private).tempdir().unwrap();
        Self { processes, validators: n, folder, base_port, _claim: claim }
    }

    /// Lets every user into its folder, so that a credential there must protect itself, as it must
    /// where the manual is followed.
    pub fn in_the_open(self) -> Self {
        let open = std::os::unix::fs::PermissionsExt::from_mode(0o755);
        fs::set_permissions(self.folder.path(), open).unwrap();
        self
    }

    /// The files of `n` validators, none of which runs.
    pub fn created(n: usize) -> Self {
        Self::created_with_mirrors(n, 0)
    }

    pub fn created_with_mirrors(n: usize, mirrors: usize) -> Self {
        Self::created_with_shards(n, mirrors, 0)
    }

    /// The same with so many `shards` for each mirror. They are the nodes after the mirrors.
    pub fn created_with_shards(n: usize, mirrors: usize, shards: usize) -> Self {
        let mut cluster = Self::empty(n);
        cluster.make_room_for(mirrors * (1 + shards));
        let [n, mirrors, shards, port] =
            [n, mirrors, shards, cluster.base_port.into()].map(|it| it.to_string());
        cluster.ok(&[
            "dev",
            "--no-run",
            "--nodes",
            &n,
            "--mirrors",
            &mirrors,
            "--shards",
            &shards,
            "--base-port",
            &port,
        ]);
        cluster
    }

    /// Takes the nodes after the validators for so many `mirrors`.
    pub fn make_room_for(&mut self, mirrors: usize) {
        self.processes.resize_with(self.validators + mirrors, || None);
    }

    /// Four validators that only vote, and so many `mirrors` that are ready. Those are the nodes from 4 on.
    pub fn mirrored(mirrors: usize) -> Self {
        let mut cluster = Self::created_with_mirrors(4, mirrors);
        cluster.start_all();
        cluster
    }

    /// `n` validators that all vote.
    pub fn running(n: usize) -> Self {
        let mut cluster = Self::created(n);
        cluster.start_all();
        cluster
    }

    pub fn start_all(&mut self) {
        (0..self.processes.len()).for_each(|node| self.start(node));
        (0..self.validators).for_each(|node| self.until_voting(node));
        (self.validators..self.processes.len()).for_each(|node| self.until_ready(node));
    }

    pub fn start(&mut self, node: usize) {
        self.start_from(node, &self.config(node));
    }

    pub fn start_from(&mut self, node: usize, config: &str) {
        self.start_with(node, &[self.role(node), "--config", config]);
    }

    pub fn start_with(&mut self, node: usize, args: &[&str]) {
        let log = File::options().create(true).append(true).open(self.log_path(node)).unwrap();
        let mut command = self.command(&[args, &["--stop-with-input"]].concat());
        let child = command.stdin(Stdio::piped()).stderr(log).spawn().unwrap();
        self.processes[node] = Some(Process(child));
    }

    /// Gives the operator's word that the folder of `node`, which is stopped, was only moved.
    pub fn say_moved(&self, node: usize) {
        self.ok(&["node", "--config", &format!(".tidelog/node-{node}/node.toml"), "--moved"]);
    }

    /// Leaves it to the caller when `node` ends, so that another can be started in its place.
    pub fn take_process(&mut self, node: usize) -> Option<Process> {
        self.processes[node].take()
    }

    /// SIGKILL.
    pub fn kill(&mut self, node: usize) {
        self.processes[node] = None;
    }

    /// SIGTERM.
    pub fn terminate(&mut self, node: usize) -> ExitStatus {
        self.processes[node].take().unwrap().terminate()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        self.processes[node].as_ref().unwrap().signal(signal);
    }

    pub fn process_id(&self, node: usize) -> u32 {
        self.processes[node].as_ref().unwrap().0.id()
    }

    pub fn client_port(&self, node: usize) -> u16 {
        self.base_port + if node < self.validators { node } else { 2 * node + 1 } as u16
    }

    pub fn peer_port(&self, node: usize) -> u16 {
        self.client_port(node) + if node < self.validators { self.validators as u16 } else { 1 }
    }

    /// A port that is no node's, and neither are those after it.
    pub fn spare_port(&self) -> u16 {
        self.peer_port(self.processes.len() - 1) + 1
    }

    /// Replaces `old`, which must be there, in the file `name`.
    pub fn edit(&self, name: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.path(name)).unwrap();
        assert!(text.contains(old), "{name} has no {old}");
        fs::write(self.path(name), text.replace(old, new)).unwrap();
    }

    /// A path in the folder in which all commands run. The cluster's files are in `.tidelog`.
    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn data(&self, node: usize) -> PathBuf {
        self.path(&self.config(node)).with_file_name("data")
    }

    pub fn config(&self, node: usize) -> String {
        let is_shard = self.path(&format!(".tidelog/shard-{node}")).exists();
        format!(".tidelog/{}-{node}/node.toml", if is_shard { "shard" } else { self.role(node) })
    }

    /// The command that runs `node`, after which its folder is named too.
    fn role(&self, node: usize) -> &'static str {
        if node < self.validators { "node" } else { "mirror" }
    }

    /// All that `node` has logged, over all its starts.
    pub fn logged(&self, node: usize) -> String {
        fs::read_to_string(self.log_path(node)).unwrap_or_default()
    }

    fn log_path(&self, node: usize) -> PathBuf {
        self.path(&format!("node-{node}.log"))
    }

    pub fn command(&self, args: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tidelog"));
        command.args(args).current_dir(self.folder.path());
        command.env_remove("TIDELOG_CLUSTER").env_remove("TIDELOG_LOG").env_remove("TIDELOG_VIA");
        command.env("TIDELOG_STATE", self.path("state"));
        command
    }

    pub fn run(&self, args: &[&str], input: &[u8]) -> Output {
        let mut command = self.command(args);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let mut stdin = child.stdin.take().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(move || stdin.write_all(input));
            child.wait_with_output().unwrap()
        })
    }

    /// The standard output of a command that must succeed.
    pub fn ok(&self, args: &[&str]) -> String {
        self.piped(args, b"")
    }

    /// The same, for a command that is given `input`.
    pub fn piped(&self, args: &[&str], input: &[u8]) -> String {
        let Output { status, stdout, stderr } = self.run(args, input);
        assert!(status.success(), "{args:?} failed: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap()
    }

    /// The standard error of a command that must fail.
    pub fn refusal(&self, args: &[&str]) -> String {
        let Output { status, stderr, .. } = self.run(args, b"");
        assert_eq!(status.code(), Some(1), "{args:?} was not refused");
        String::from_utf8(stderr).unwrap()
    }

    /// Saves `text` through `node`, and returns the line that `read` will show for it.
    pub fn submit(&self, node: usize, text: &str) -> String {
        let (node, timeout) = (node.to_string(), TIMEOUT.as_secs().to_string());
        let args = ["submit", text, "--node", &node, "--no-failover", "--timeout", &timeout];
        let said = self.ok(&args);
        format!("{} {text}", said.split(' ').nth(2).unwrap())
    }

    /// The current log according to `node`, an entry a line.
    pub fn log(&self, node: usize) -> Vec<String> {
        let read = self.ok(&["read", "--current", "--node", &node.to_string()]);
        read.lines().map(String::from).collect()
    }

    pub fn status(&self, node: usize) -> Value {
        let output = self.run(&["status", "--json", "--node", &node.to_string()], b"");
        serde_json::from_slice::<Value>(&output.stdout).unwrap()[0].take()
    }

    /// What the status of `node` has to tell an operator.
    pub fn detail(&self, node: usize) -> String {
        self.status(node)["detail"].as_str().unwrap_or_default().into()
    }

    /// Its slots to restore, unless only its first pass makes it count one.
    pub fn known_losses(&self, node: usize) -> Option<u64> {
        let status = self.status(node);
        status["unrestored_slots"].as_u64().filter(|_| status["first_pass"] == false)
    }

    pub fn get(&self, node: usize, path: &str) -> (u16, String) {
        get(self.client_port(node), path)
    }

    pub fn has_metric(&self, node: usize, sample: &str) -> bool {
        let (status, page) = self.get(node, "/metrics");
        assert_ne!(status, 0, "node {node} does not answer");
        page.lines().any(|line| line.trim_end_matches(".0") == sample)
    }

    pub fn until_ready(&self, node: usize) {
        until("a node is ready", || self.get(node, "/readyz").0 == 200);
    }

    pub fn until_voting(&self, node: usize) {
        until("a validator votes", || self.status(node)["state"] == "voting");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in 0..self.processes.len() {
                eprintln!("node {node} logged:\n{}", self.logged(node));
            }
            if let Ok(logged) = fs::read_to_string(self.path("gateway.log")) {
                eprintln!("the gateways logged:\n{logged}");
            }
        }
    }
}

/// The status and the body of the answer to a GET of `path` at `port`. The status is 0 if none came.
pub fn get(port: u16, path: &str) -> (u16, String) {
    let answer = || {
        let (mut stream, mut text) = (TcpStream::connect(("127.0.0.1", port)).ok()?, String::new());
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).ok()?;
        stream.read_to_string(&mut text).ok()?;
        Some((text.split(' ').nth(1)?.parse().ok()?, text.split_once("\r\n\r\n")?.1.to_owned()))
    };
    answer().unwrap_or_default()
}

pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < TIMEOUT, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}
