//! Callers that try to delay a gateway's applications, or to use up its memory.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use futures::{StreamExt, stream};
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_gateway::api::{Payment, State, SubmitRequest};

use super::applications::list;
use super::harness::*;
use crate::harness::{Cluster, Process, TIMEOUT};

fn connect(app: &App) -> TcpStream {
    let socket = TcpStream::connect(app.address.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Announces a payment of 1 MB, and sends none of it. Returns once the gateway has begun to read it, or
/// has refused it.
fn stall(app: &App, token: &str) -> (TcpStream, bool) {
    let mut socket = connect(app);
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {token}\r\n\
         Idempotency-Key: slow\r\nExpect: 100-continue\r\nContent-Length: 1000000\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).unwrap();
    let mut answer = *b"HTTP/1.1 100 Continue\r\n\r\n";
    socket.read_exact(&mut answer).unwrap();
    (socket, answer.starts_with(b"HTTP/1.1 100"))
}

fn is_waiting(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

fn peak_mb(gateway: &Process) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{}/status", gateway.0.id())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1000
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_sockets_make_way_for_an_application() {
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    setrlimit(Resource::Nofile, descriptors).unwrap();
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    // This one is the first to time out, and the last to be evicted, since it is alone at its address.
    let lone = tokio::net::TcpSocket::new_v4().unwrap();
    lone.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let lone = lone.connect(connect(&app).peer_addr().unwrap()).await.unwrap().into_std().unwrap();
    let idle = Vec::from_iter((0..4200).map(|_| connect(&app)));
    assert_eq!(send(app.post("1", "", "10")).await.0, 200);
    assert!(!is_waiting(&idle[0]), "the oldest is closed");
    assert!(is_waiting(&lone), "the payment waited for a time-out");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_passes_stalled_uploads() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    let stalled = Vec::from_iter((0..70).map(|_| stall(&app, "").0));
    assert_eq!(send(app.post("1", "", "10")).await.0, 200);
    assert!(stalled.iter().all(is_waiting), "the payment waited for some to time out");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_application_that_stalls_uses_up_only_its_own_room() {
    let cluster = Cluster::running(4);
    list(&cluster, &[("careless", "rights = ['pay']"), ("careful", "rights = ['pay']")]);
    let (_gateway, app) = start(&cluster, &["--applications", "applications.toml"]);
    let stalled = Vec::from_iter((0..70).map(|_| stall(&app, "careless")));
    assert_eq!(stalled.iter().filter(|(_, is_taken)| *is_taken).count(), 68, "64 MiB and one more");
    assert_eq!(send(app.post("1", "", "10").bearer_auth("careless")).await.0, 429);
    assert_eq!(send(app.post("1", "", "10").bearer_auth("careful")).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_payments_and_topics_take_no_more_memory_than_is_stated() {
    let cluster = Cluster::created(4);
    std::fs::write(cluster.path("token"), "secret").unwrap();
    let (gateway, app) = start(&cluster, &["--listen-token-file", "token"]);
    let at_rest = peak_mb(&gateway);
    let submit = async |requests: Vec<Vec<Payment>>| {
        let requests = stream::iter(requests).map(|payments| SubmitRequest { payments });
        let mut request = tonic::Request::new(requests);
        request.metadata_mut().insert("authorization", "Bearer secret".parse().unwrap());
        let mut client = app.grpc().max_decoding_message_size(usize::MAX);
        client.submit(request).await.unwrap().into_inner()
    };

    let topics = vec![String::new(); 2_000_000];
    let mut responses =
        submit(vec![vec![Payment { key: "1".into(), data: "1".into(), topics }]]).await;
    assert_eq!(responses.message().await.unwrap().unwrap().outcomes[0].state(), State::Invalid);
    let too_many = submit(vec![vec![Payment::default(); 2_000_000]]).await.message().await;
    let grown = peak_mb(&gateway) - at_rest;
    assert!(grown < 40, "two requests of 4 MB took {grown} MB");
    assert_eq!(too_many.map(drop).unwrap_err().code(), tonic::Code::InvalidArgument);

    // Each of these has 100 KB, and an answer of 7 MB. Nobody reads those until all have been sent.
    let mut streams = Vec::new();
    for _ in 0..100 {
        streams.push(submit(vec![vec![Payment::default(); 50_000]]).await);
    }
    let read = async |mut responses: tonic::Streaming<_>| {
        let response: tidelog_gateway::api::SubmitResponse =
            responses.message().await.unwrap().unwrap();
        assert_eq!(response.outcomes.len(), 50_000);
    };
    futures::future::join_all(streams.into_iter().map(read)).await;
    let grown = peak_mb(&gateway) - at_rest;
    assert!(grown < 400, "one application took {grown} MB");
}
