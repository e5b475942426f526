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
use tidelog_net::{Event, Limits, MAX_BULLETIN_BYTES, WIRE_VERSION};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const LIMITS: Limits = Limits { message_bytes: 300, ..GENEROUS };
/// The hello up to and including its channel. Any digest of quotas and process id may follow.
const FIXED_BYTES: usize = 39;
const HELLO_BYTES: usize = 79;

fn messages_in(channel: u8, mut rest: &[u8]) -> Vec<&[u8]> {
    let mut messages = Vec::new();
    while let Some((word, after)) = rest.split_first_chunk() {
        let word = u32::from_be_bytes(*word);
        let length = (word << 2 >> 2) as usize;
        let (is_message, fits) = match (word >> 30, channel) {
            (0, _) | (3, 2) => (true, length <= LIMITS.message_bytes),
            (1, 0) => (false, length == Stamp::BYTES),
            (2, _) => (false, length <= MAX_BULLETIN_BYTES),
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
    let hello = [&b"TLOG"[..], &WIRE_VERSION.to_be_bytes(), &[1; 32], &[0], &[0; 40]].concat();
    let sent = [&bend(&hello, input.0.as_slice()), input.1].concat();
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
    let greeted = sent.starts_with(&hello[..FIXED_BYTES - 1])
        && sent.len() >= HELLO_BYTES
        && sent.get(FIXED_BYTES - 1).is_some_and(|channel| *channel < 3);
    let expected =
        if greeted { messages_in(sent[FIXED_BYTES - 1], &sent[HELLO_BYTES..]) } else { Vec::new() };
    assert_eq!(Vec::from_iter(delivered), expected);
});
