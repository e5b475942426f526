//! What floods of HTTP/2 frames leave behind in the client port's memory.
//!
//! This is a program of its own with a single test, because it measures the heap of the process.

use std::alloc::System;
use std::sync::Arc;
use std::time::Duration;

use cap::Cap;
use futures::future::join_all;
use tidelog_core::Digest;
use tidelog_node::port::{Admission, ClientEntry, Members, Port, PortConfig, Right};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

#[global_allocator]
static HEAP: Cap<System> = Cap::new(System, usize::MAX);

const CONNECTIONS: usize = 40;
const KB: usize = 1000;
/// This includes a connection's part of its client's 16 MB for waiting frames.
const CONNECTION_BYTES: usize = 700 * KB;
/// The same for one that has yet to make a request.
const NEWCOMER_BYTES: usize = 110 * KB;
const LONG: Duration = Duration::from_secs(120);

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RESET: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const WINDOW_UPDATE: u8 = 8;
const CONTINUATION: u8 = 9;
const UNKNOWN: u8 = 0xff;
const END_HEADERS: u8 = 4;

const REFLECTION: &str = "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo";
const LIST_SERVICES: &[u8] = &[0, 0, 0, 0, 2, 7 << 3 | 2, 0];

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

/// The head of a POST in HPACK, with no compression.
fn head(path: &str, token: &str) -> Vec<u8> {
    let bearer = format!("Bearer {token}");
    let fields = [
        (":method", "POST"),
        (":scheme", "http"),
        (":path", path),
        ("authorization", &bearer),
        ("content-type", "application/grpc"),
    ];
    let text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
    fields.iter().flat_map(|(name, value)| [vec![0], text(name), text(value)].concat()).collect()
}

fn post(stream: u32, path: &str, token: &str) -> Vec<u8> {
    frame(HEADERS, END_HEADERS, stream, &head(path, token))
}

fn ping(round: u64) -> Vec<u8> {
    frame(PING, 0, 0, &round.to_be_bytes())
}

/// Sends `frames` and a ping, and reads until that is answered or the connection is closed.
async fn send(socket: &mut TcpStream, frames: &[u8], round: u64) {
    let (mut reader, mut writer) = socket.split();
    let write = async {
        writer.write_all(frames).await?;
        writer.write_all(&ping(round)).await
    };
    let read = async {
        loop {
            let mut head = [0; 9];
            reader.read_exact(&mut head).await?;
            let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            reader.read_exact(&mut payload).await?;
            if head[3] == PING && payload == round.to_be_bytes() {
                return Ok(());
            }
        }
    };
    let _ = tokio::try_join!(write, read);
}

/// The size of the heap, once the port has done all that it can.
async fn settled_heap() -> usize {
    loop {
        let before = HEAP.total_allocated();
        tokio::time::sleep(Duration::from_millis(100)).await;
        if HEAP.total_allocated() - before < 10 * KB {
            return HEAP.allocated();
        }
    }
}

/// What a connection keeps after it was sent `opening` and each of `rounds`, with no answer read in between.
async fn cost(opening: &[u8], rounds: &[Vec<u8>]) -> usize {
    let client = ClientEntry {
        name: "client".into(),
        token_sha256: Some(Digest::of(b"client")),
        rights: vec![Right::Submit],
        requests: Some(u32::MAX),
        ..ClientEntry::default()
    };
    let config = PortConfig { clients: Some(vec![client]), ..PortConfig::default() };
    let (status, overview) = (Arc::new(Default::default), Arc::new(Default::default));
    let address = ([127, 0, 0, 1], 0).into();
    let access =
        Admission::new(&config, tidelog_core::Quota::for_size(4), 4096, Members::default());
    let port = Port::bind(address, access.unwrap(), status, overview, None).await.unwrap();
    let before = HEAP.allocated();
    let mut sockets = Vec::new();
    for _ in 0..CONNECTIONS {
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_recv_buffer_size(64 << 10).unwrap();
        let mut socket = socket.connect(port.address()).await.unwrap();
        let preface =
            [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(SETTINGS, 0, 0, &[]), opening];
        socket.write_all(&preface.concat()).await.unwrap();
        sockets.push(socket);
    }
    let mut after = settled_heap().await;
    for (round, frames) in (1..).zip(rounds) {
        join_all(sockets.iter_mut().map(|socket| send(socket, frames, round))).await;
        after = settled_heap().await;
    }
    after.saturating_sub(before) / CONNECTIONS
}

fn on_streams(count: u32, frames: impl Fn(u32) -> Vec<u8>) -> Vec<u8> {
    (0..count).flat_map(|index| frames(2 * index + 1)).collect()
}

fn cancel(stream: u32) -> Vec<u8> {
    frame(RESET, 0, stream, &8u32.to_be_bytes())
}

/// `frames` in the midst of an upload, which is then cancelled.
fn upload(token: &str, frames: Vec<u8>) -> Vec<Vec<u8>> {
    vec![[post(1, "/v1/transactions", token), frames, cancel(1)].concat()]
}

/// Many small answers on every stream, which pile up in front of the socket and are then cancelled.
fn unread_answers() -> Vec<Vec<u8>> {
    let wide_windows = [
        frame(SETTINGS, 0, 0, &[0, 4, 0x7f, 0, 0, 0]),
        frame(WINDOW_UPDATE, 0, 0, &[0x7f, 0, 0, 0]),
        on_streams(256, |id| post(id, REFLECTION, "client")),
    ];
    let requests = on_streams(256, |id| frame(DATA, 0, id, &LIST_SERVICES.repeat(40)));
    // The answer to this ping ends the reading of the second round early.
    let requests = [ping(2), requests].concat();
    vec![wide_windows.concat(), requests, on_streams(256, cancel)]
}

/// `count` header fields of five bytes.
fn fields(count: u16) -> Vec<u8> {
    let field = |at: u16| [0, 2, b'a' + (at / 26) as u8, b'a' + (at % 26) as u8, 0];
    (0..count).flat_map(field).collect()
}

/// A stranger's open requests, each with `count` such fields.
fn tiny_fields(count: u16) -> Vec<Vec<u8>> {
    let head = [head("/grpc.health.v1.Health/Watch", "guess"), fields(count)].concat();
    vec![on_streams(8, |id| frame(HEADERS, END_HEADERS, id, &head))]
}

#[test]
fn no_flood_of_frames_makes_a_connection_keep_much_memory() {
    let one_byte = frame(DATA, 0, 1, b"x");
    let endless_head = [
        frame(HEADERS, 0, 1, &head("/livez", "client")),
        frame(CONTINUATION, 0, 1, &[]).repeat(8000),
    ];
    let reset = |id| [post(id, "/livez", "client"), cancel(id)].concat();
    let floods = [
        ("one-byte frames", upload("client", one_byte.repeat(8000))),
        ("a stranger's one-byte frames", upload("guess", one_byte.repeat(2500))),
        ("empty frames", upload("client", frame(DATA, 0, 1, &[]).repeat(8000))),
        ("continuations", vec![endless_head.concat()]),
        ("settings", upload("client", frame(SETTINGS, 0, 0, &[]).repeat(1000))),
        ("pings", upload("client", ping(0).repeat(1000))),
        (
            "window updates",
            upload("client", frame(WINDOW_UPDATE, 0, 0, &[0, 0, 0, 1]).repeat(8000)),
        ),
        ("resets", vec![on_streams(1000, reset)]),
        ("unread answers", unread_answers()),
        ("220 header fields", tiny_fields(220)),
        ("450 header fields", tiny_fields(450)),
    ];
    // None of these is a whole request, so the connection stays a newcomer.
    let unfinished_head = frame(HEADERS, 0, 1, &[head("/livez", "guess"), fields(220)].concat());
    let large_frame = frame(UNKNOWN, 0, 0, &[0; 16_384]);
    let openings = [
        ("a newcomer's silence", vec![]),
        ("a newcomer's large frames", large_frame.repeat(3)),
        ("a newcomer's pings", ping(0).repeat(3000)),
        ("a newcomer's unfinished head", [&large_frame[..], &unfinished_head].concat()),
    ];
    let floods = floods.map(|(name, rounds)| (name, vec![], rounds, CONNECTION_BYTES));
    let openings = openings.map(|(name, opening)| (name, opening, vec![], NEWCOMER_BYTES));
    let mut too_costly = Vec::new();
    for (name, opening, rounds, limit) in floods.into_iter().chain(openings) {
        // Dropping the runtime frees all that one flood left, before the next is measured.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let measure = async { tokio::time::timeout(LONG, cost(&opening, &rounds)).await };
        let bytes = runtime.block_on(measure).expect("it hangs");
        println!("{name}: {} KB a connection", bytes / KB);
        too_costly.extend((bytes > limit).then_some(name));
    }
    assert!(too_costly.is_empty(), "{too_costly:?}");
}
