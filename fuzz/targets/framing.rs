//! A member of the committee proves its key, and then sends a bent hello and any bytes. The mesh
//! must deliver exactly the messages that rules M2 and M3 find in them.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/net/tests/mesh/pair.rs"]
mod pair;
#[allow(dead_code)]
#[path = "../../crates/net/src/tls.rs"]
mod tls;

use std::net::SocketAddr;

use pair::{DIALER, End, GENEROUS, LISTENER, config, key, listen};
use tidelog_fuzz::{Edit, RUNTIME, bend};
use tidelog_net::pacing::Stamp;
use tidelog_net::{Event, Limits, MAX_BULLETIN_BYTES, WIRE_VERSIONS};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const LIMITS: Limits = Limits { message_bytes: 300, ..GENEROUS };

fn hello() -> Vec<u8> {
    let version = WIRE_VERSIONS.end().to_be_bytes();
    [&b"TLOG"[..], &version, &[1; 32], &[0], &[0, 75], &version, &[0; 72], &[2]].concat()
}

/// The channel and the frames in `sent`, unless its hello is refused or has other payers.
fn after_hello(sent: &[u8]) -> Option<(u8, &[u8])> {
    let (fixed, _) = sent.split_first_chunk::<116>()?;
    let number = |at: usize| u16::from_be_bytes([fixed[at], fixed[at + 1]]);
    let (highest, channel, length, lowest) = (number(4), fixed[38], number(39), number(41));
    let is_welcome = fixed[..4] == *b"TLOG"
        && lowest.max(*WIRE_VERSIONS.start()) <= highest.min(*WIRE_VERSIONS.end())
        && fixed[6..38] == [1; 32]
        && channel < 3
        && (75..=1024).contains(&length)
        && (fixed[83..115] == [0; 32] || channel == 2)
        && fixed[115] < 3;
    Some((channel, sent.get(41 + usize::from(length)..)?)).filter(|_| is_welcome)
}

fn messages_in(channel: u8, mut rest: &[u8]) -> Vec<&[u8]> {
    let mut messages = Vec::new();
    while let Some((word, after)) = rest.split_first_chunk() {
        let word = u32::from_be_bytes(*word);
        let length = (word << 3 >> 3) as usize;
        let (is_message, fits) = match (word >> 29, channel) {
            (0, _) | (3, 2) => (true, length <= LIMITS.message_bytes),
            (1, 0) => (false, length == Stamp::BYTES),
            (2, _) => (false, length <= MAX_BULLETIN_BYTES),
            (4, 0) => (false, length == 1 && after.first().is_some_and(|pin| *pin < 3)),
            _ => break,
        };
        let Some((body, after)) = after.split_at_checked(length).filter(|_| fits) else { break };
        messages.extend((is_message && length > 0).then_some(body));
        rest = after;
    }
    messages
}

/// Returns once the listener has hung up.
async fn say(address: SocketAddr, bytes: &[u8]) -> std::io::Result<()> {
    let members = [DIALER, LISTENER].map(|id| (id, key(id.0 as u8).verifying_key()));
    let tls = tls::Tls::new(&key(0), members.into_iter()).unwrap();
    let tcp = TcpStream::connect(address).await.unwrap();
    tcp.set_nodelay(true)?;
    let mut stream = tls.connector.connect(address.ip().into(), tcp).await.unwrap();
    stream.write_all(bytes).await?;
    stream.shutdown().await?;
    stream.read_to_end(&mut Vec::new()).await.map(drop)
}

libfuzzer_sys::fuzz_target!(|input: (Option<Edit>, &[u8])| {
    let sent = [&bend(&hello(), input.0.as_slice()), input.1].concat();
    let End { mut ordering, mut bulk, .. } = RUNTIME.block_on(async {
        let (socket, address) = listen().await;
        let listener = End::on(socket, config(LISTENER, address, LIMITS));
        say(address, &sent).await.ok();
        listener
    });

    let events = std::iter::from_fn(|| ordering.try_recv().or_else(|| bulk.try_recv()));
    let delivered = events.filter_map(|event| match event {
        Event::Message { bytes, .. } => Some(bytes),
        Event::Connected { .. } | Event::Uploaded { .. } => None,
    });
    let expected =
        after_hello(&sent).map_or(Vec::new(), |(channel, rest)| messages_in(channel, rest));
    assert_eq!(Vec::from_iter(delivered), expected);
});
