//! Callers that try to use up a validator's memory or descriptors through its client port.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit, setrlimit};
use tidelog_core::Digest;

use crate::harness::{Cluster, Process, until};

const CONFIG: &str = ".tidelog/node-0/node.toml";
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const SETTINGS: u8 = 4;
const PING: u8 = 6;

fn connect(cluster: &Cluster) -> TcpStream {
    let socket = TcpStream::connect(("127.0.0.1", cluster.client_port(0))).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    socket
}

/// Asks for `path` over HTTP/1. If that is answered, it returns the connection, still open.
fn get(cluster: &Cluster, path: &str) -> Option<TcpStream> {
    let (mut socket, mut status) = (connect(cluster), [0; 12]);
    write!(socket, "GET {path} HTTP/1.1\r\nhost: localhost\r\n\r\n").ok()?;
    socket.read_exact(&mut status).ok()?;
    (&status == b"HTTP/1.1 200").then_some(socket)
}

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// Opens `streams` HTTP/2 streams with a window of 0, so that no answer can leave the validator.
/// Each sends `body`, if there is one. It returns once the validator has seen them all.
fn stall(cluster: &Cluster, token: &str, path: &str, streams: u32, body: &[u8]) -> TcpStream {
    let bearer = format!("Bearer {token}");
    let method = if body.is_empty() { "GET" } else { "POST" };
    let fields = [
        (":method", method),
        (":scheme", "http"),
        (":path", path),
        ("authorization", &bearer),
        ("content-type", "application/grpc"),
    ];
    let literal = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    let head =
        fields.map(|(name, value)| [vec![0], literal(name), literal(value)].concat()).concat();

    let mut bytes = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".to_vec();
    bytes.extend(frame(SETTINGS, 0, 0, &[0, 4, 0, 0, 0, 0]));
    bytes.extend(frame(SETTINGS, 1, 0, &[]));
    for stream in (0..streams).map(|number| 2 * number + 1) {
        bytes.extend(frame(HEADERS, 4 | u8::from(body.is_empty()), stream, &head));
        if !body.is_empty() {
            bytes.extend(frame(DATA, 1, stream, body));
        }
    }
    bytes.extend(frame(PING, 0, 0, &[0; 8]));
    let mut socket = connect(cluster);
    socket.write_all(&bytes).unwrap();
    let mut head = [0; 9];
    while socket.read_exact(&mut head).is_ok() && head[3] != PING {
        let length = u32::from_be_bytes([0, head[0], head[1], head[2]]);
        let _ = socket.read_exact(&mut vec![0; length as usize]);
    }
    socket
}

fn peak_megabytes(cluster: &Cluster) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.process_id(0))).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1000
}

fn allow_many_sockets() {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
}

/// A shell that starts validator 0 with a limit of `descriptors`.
fn limited(cluster: &Cluster, descriptors: u32) -> Command {
    let mut command = Command::new("sh");
    command.arg("-c").arg(format!("ulimit -n {descriptors} && exec \"$0\" node --config {CONFIG}"));
    command.arg(env!("CARGO_BIN_EXE_tidelog")).current_dir(cluster.path(""));
    command
}

#[test]
fn strangers_and_a_reader_that_take_no_answers_cost_little_memory() {
    let mut cluster = Cluster::created(4);
    let hash = Digest::of(b"auditor");
    let entry = format!(
        "\n[[port.clients]]\nname = \"auditor\"\ntoken_sha256 = \"{hash}\"\nrights = [\"read\"]\n"
    );
    let config = fs::read_to_string(cluster.path(CONFIG)).unwrap() + &entry;
    fs::write(cluster.path(CONFIG), config).unwrap();
    fs::write(cluster.path("token"), "auditor").unwrap();
    (0..4).for_each(|node| cluster.start(node));
    cluster.until_voting(1);
    let lines: String = (0..8).map(|digit| digit.to_string().repeat(1_000_000) + "\n").collect();
    cluster.piped(&["submit", "--lines", "-", "--node", "1", "--no-failover"], lines.as_bytes());
    let read = ["read", "--current", "--node", "0", "--token-file", "token"];
    until("validator 0 has the log", || cluster.run(&read, b"").stdout.len() > lines.len());

    let before = peak_megabytes(&cluster);
    let mut reader = stall(&cluster, "auditor", "/v1/log", 100, b"");
    let mut held = vec![stall(&cluster, "auditor", "/tidelog.v1.Tidelog/Read", 150, &[0; 5])];
    held.extend((0..400).map(|_| stall(&cluster, "guess", "/openapi.json", 256, b"")));
    assert!(get(&cluster, "/livez").is_some());
    // By the time that the reader is cut off, all that will be built for it has been.
    let cut_off = reader.read_to_end(&mut Vec::new());
    let grown = peak_megabytes(&cluster) - before;
    assert!(grown < 500, "it grew by {grown} MB");
    assert!(cut_off.err().is_none_or(|error| error.kind() == std::io::ErrorKind::ConnectionReset));
}

#[test]
fn clients_cannot_take_the_descriptors_that_the_stores_need() {
    allow_many_sockets();
    let mut cluster = Cluster::created(4);
    let limited = Process(limited(&cluster, 1024).spawn().unwrap());
    (1..4).for_each(|node| cluster.start(node));
    cluster.until_voting(0);

    let mut held = Vec::new();
    for _ in 0..600 {
        held.push(get(&cluster, "/v1/status").expect("a client was not served"));
        held.push(connect(&cluster));
    }
    let open = fs::read_dir(format!("/proc/{}/fd", limited.0.id())).unwrap().count();
    assert!(open < 512, "it has {open} of 1,024 descriptors open");
    let saved = cluster.submit(0, "pay alice");
    assert_eq!(cluster.log(0), [saved]);
}

#[test]
fn too_low_a_limit_on_descriptors_is_refused_at_start() {
    let cluster = Cluster::created(4);
    let mut command = limited(&cluster, 256);
    let log = fs::File::create(cluster.path("log")).unwrap();
    let mut process = Process(command.stderr(log).spawn().unwrap());
    until("it gives up", || process.0.try_wait().unwrap().is_some());
    let refusal = fs::read_to_string(cluster.path("log")).unwrap();
    assert!(refusal.contains("only 256 files") && refusal.contains("ulimit -n"), "{refusal}");
}

#[test]
fn the_port_says_once_that_it_has_no_descriptors_and_serves_again_when_it_has() {
    const WARNING: &str = "cannot accept clients";
    let cluster = Cluster::running(4);
    let process = Pid::from_raw(cluster.process_id(0) as i32);
    let none = Rlimit { current: Some(0), ..getrlimit(Resource::Nofile) };
    let before = prlimit(process, Resource::Nofile, none).unwrap();
    std::thread::scope(|scope| {
        let probe = scope.spawn(|| get(&cluster, "/livez"));
        until("accepting fails", || cluster.logged(0).contains(WARNING));
        cluster.submit(1, "pay alice");
        prlimit(process, Resource::Nofile, before).unwrap();
        assert!(probe.join().unwrap().is_some());
    });
    assert_eq!(cluster.logged(0).matches(WARNING).count(), 1);
}
