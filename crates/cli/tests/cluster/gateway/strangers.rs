//! Callers that try to delay a gateway's applications, or to use up its memory.

use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};

use futures::{StreamExt, stream};
use rustix::process::{Resource, getrlimit, setrlimit};
use tidelog_gateway::api::{Payment, State, SubmitRequest};
use tonic_health::pb::HealthCheckRequest;
use tonic_health::pb::health_client::HealthClient;

use super::harness::*;
use crate::harness::{Cluster, TIMEOUT};

fn connect(app: &App) -> TcpStream {
    let socket = TcpStream::connect(app.address.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Announces a payment of 1 MB. Once the gateway has begun to read it, it sends `sent` bytes of that.
fn stall(app: &App, sent: usize) -> TcpStream {
    let mut socket = announce(app, 1_000_000);
    socket.write_all(&vec![0; sent]).unwrap();
    socket
}

fn announce(app: &App, length: usize) -> TcpStream {
    let mut socket = connect(app);
    let head = format!(
        "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nIdempotency-Key: slow\r\n\
                Expect: 100-continue\r\nContent-Length: {length}\r\n\r\n"
    );
    socket.write_all(head.as_bytes()).unwrap();
    let mut answer = *b"HTTP/1.1 100 Continue\r\n\r\n";
    socket.read_exact(&mut answer).unwrap();
    socket
}

fn is_waiting(mut socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

pub fn allow_many_sockets() {
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    setrlimit(Resource::Nofile, descriptors).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue")]
async fn a_flood_from_its_own_address_cuts_off_no_connection_before_its_first_request() {
    allow_many_sockets();
    let cluster = Cluster::created(4);
    let (_gateway, app) = start(&cluster, &[]);
    let mut slow = connect(&app);
    let _flood = Vec::from_iter((0..8400).map(|_| connect(&app)));
    assert_eq!(insist(app.get("/livez")).await.0, 200);
    let sent = slow.write_all(b"GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n");
    sent.and_then(|()| slow.read_exact(&mut [0; 12])).expect("known issue: it is cut off");
}

#[tokio::test(flavor = "multi_thread")]
async fn idle_sockets_make_way_for_an_application() {
    allow_many_sockets();
    let (_cluster, _gateway, app) = start_alone(&[]).await;
    // This one is the first to time out, and the last to be evicted, since it is alone at its address.
    let lone = tokio::net::TcpSocket::new_v4().unwrap();
    lone.bind("127.0.0.2:0".parse().unwrap()).unwrap();
    let lone = lone.connect(connect(&app).peer_addr().unwrap()).await.unwrap().into_std().unwrap();
    let idle = Vec::from_iter((0..8400).map(|_| connect(&app)));
    assert_eq!(send(app.post("empty", "", "")).await.0, 400);
    assert_eq!((&idle[0]).read(&mut [0]).unwrap(), 0, "the oldest is closed");
    assert!(is_waiting(&lone), "the request waited for a time-out");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_passes_stalled_uploads() {
    let cluster = Cluster::created(4);
    let (_gateway, app) = start(&cluster, &[]);
    let stalled = Vec::from_iter([0, 999_999].repeat(40).into_iter().map(|sent| stall(&app, sent)));
    // A refusal that needs the whole body, and neither the disk nor the cluster.
    assert_eq!(send(app.post("1", "?topic=", "10")).await.0, 400);
    assert!(stalled.iter().all(is_waiting), "the payment waited for some to time out");
}

/// 400 would say that the key is not taken, and an earlier try may have taken it.
#[test]
fn an_upload_that_stalls_or_breaks_off_is_told_to_try_again() {
    let cluster = Cluster::created(4);
    let (_gateway, app) = start(&cluster, &[]);
    let (stalled, broken) = (stall(&app, 10), stall(&app, 10));
    broken.shutdown(Shutdown::Write).unwrap();
    for mut socket in [broken, stalled] {
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 503");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stranger_cannot_leave_a_large_health_check() {
    let cluster = Cluster::created(4);
    std::fs::write(cluster.path("token"), "secret").unwrap();
    let (_gateway, app) = start(&cluster, &["--listen-token-file", "token"]);
    let check = HealthCheckRequest { service: "x".repeat(2000) };
    let refusal = HealthClient::new(app.channel()).check(check).await.unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::OutOfRange, "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_that_nobody_takes_are_not_piled_up_and_hold_up_no_payment() {
    let cluster = Cluster::running(4);
    let (gateway, app) = start(&cluster, &[]);
    for key in 0..9 {
        app.pay(&key.to_string(), "", &"x".repeat(990_000)).await;
    }
    assert_eq!(app.log(0, "").await.len(), 9);
    let at_rest = peak_mb(&gateway);
    let ask = |_| {
        let (mut socket, mut status) = (connect(&app), [0; 12]);
        socket.write_all(b"GET /v1/log HTTP/1.1\r\nHost: localhost\r\n\r\n").unwrap();
        socket.read_exact(&mut status).unwrap();
        (&status != b"HTTP/1.1 429").then_some(socket)
    };
    let _unread = Vec::from_iter((0..60).map_while(ask));
    let grown = peak_mb(&gateway) - at_rest;
    assert!(grown < 500, "pages of 12 MB took {grown} MB");
    assert_eq!(send(app.post("small", "", "10")).await.0, 200);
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
    let mut responses = submit(vec![vec![Payment {
        key: "1".into(),
        data: "1".into(),
        topics,
        ..Payment::default()
    }]])
    .await;
    assert_eq!(responses.message().await.unwrap().unwrap().outcomes[0].state(), State::Invalid);
    let too_many = submit(vec![vec![Payment::default(); 2_000_000]]).await.message().await;
    let grown = peak_mb(&gateway) - at_rest;
    assert!(grown < 40, "two requests of 4 MB took {grown} MB");
    assert_eq!(too_many.map(drop).unwrap_err().code(), tonic::Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_is_half_closed_keeps_its_place_until_it_is_answered() {
    let (_cluster, _gateway, app) = start_alone(&[]).await;
    let submit = async |key: usize| {
        let payment = Payment { key: key.to_string(), data: "1".into(), ..Payment::default() };
        app.grpc().submit(stream::iter([SubmitRequest { payments: vec![payment] }])).await
    };
    let mut waiting = Vec::new();
    for key in 0..64 {
        waiting.push(submit(key).await.unwrap());
        app.state(&key.to_string()).await;
    }
    assert_eq!(submit(64).await.unwrap_err().code(), tonic::Code::ResourceExhausted);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payment_of_1_mb_gets_in_over_a_link_of_40_kb_a_second() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    // With its envelope, that is nearly the largest transaction.
    let data = "x".repeat(999_000);
    let mut socket = announce(&app, data.len());
    for part in data.as_bytes().chunks(40_000) {
        std::thread::sleep(std::time::Duration::from_secs(1));
        assert!(socket.write_all(part).is_ok(), "it was cut off");
    }
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 200");
    // The gateway knows the key only if it has taken the whole body, which a retry then does not conflict with.
    app.state("slow").await;
    app.pay("slow", "", &data).await;
}
