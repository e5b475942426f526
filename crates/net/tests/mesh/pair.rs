//! Validator 0, which dials, and validator 1, which listens.

use std::net::SocketAddr;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use tidelog_core::{Digest, NodeId};
use tidelog_net::{
    Channel, Event, Hello, Inbox, Inboxes, Limits, Mesh, MeshConfig, Peer, PerChannel, Pin, Roster,
    WIRE_VERSIONS,
};
use tokio::net::TcpListener;

pub const DIALER: NodeId = NodeId(0);
pub const LISTENER: NodeId = NodeId(1);

pub const GENEROUS: Limits = Limits {
    message_bytes: 1 << 20,
    queued_bytes: 8 << 20,
    unprocessed_bytes: 1 << 20,
    bytes_per_second: 1 << 40,
    invited_bytes_per_second: 0,
    burst_bytes: 0,
    messages_per_second: 1 << 30,
};

pub fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

/// A member of a committee of three, all of whom it looks for at `address`.
pub fn config(me: NodeId, address: SocketAddr, limits: Limits) -> MeshConfig {
    let peer = |number: u8| Peer {
        id: NodeId(number.into()),
        key: key(number).verifying_key(),
        address: address.to_string(),
        limits: PerChannel::from_fn(|_| limits),
    };
    MeshConfig {
        me,
        hello: Hello {
            versions: WIRE_VERSIONS,
            cluster: Digest([1; 32]),
            quotas: Digest::ZERO,
            payers: Digest::ZERO,
            pin: Pin::InForce,
        },
        roster: Roster {
            shards: [].into(),
            key: key(me.0 as u8),
            seats: (0..3).map(peer).collect(),
            seatless: Vec::new(),
            shut_out: [].into(),
        },
        queued_bytes: usize::MAX,
    }
}

pub async fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

pub struct End {
    pub mesh: Mesh,
    pub ordering: Inbox,
    pub seatless: Inbox,
    pub bulk: Inbox,
}

impl End {
    pub fn on(listener: TcpListener, config: MeshConfig) -> Self {
        let (mesh, Inboxes { ordering, seatless, bulk, .. }) =
            Mesh::start(config, listener).unwrap();
        Self { mesh, ordering, seatless, bulk }
    }

    pub async fn dialing(config: MeshConfig) -> Self {
        Self::on(listen().await.0, config)
    }

    /// Waits for one new connection on each channel.
    pub async fn connected(&mut self) {
        let events =
            [self.ordering.recv().await, self.ordering.recv().await, self.bulk.recv().await];
        let channels = events.map(|event| match event {
            Event::Connected { channel, .. } => channel,
            other => panic!("{other:?} came before the connections"),
        });
        assert!(Channel::ALL.iter().all(|channel| channels.contains(channel)));
    }
}

/// A connected dialer and listener, each with its own limits.
pub async fn pair(dialer: Limits, listener: Limits) -> (End, End) {
    let (socket, address) = listen().await;
    let mut listener = End::on(socket, config(LISTENER, address, listener));
    let mut dialer = End::dialing(config(DIALER, address, dialer)).await;
    listener.connected().await;
    dialer.connected().await;
    (dialer, listener)
}

pub async fn next_message(inbox: &mut Inbox) -> Bytes {
    match inbox.recv().await {
        Event::Message { bytes, .. } => bytes,
        other => panic!("expected a message, got {other:?}"),
    }
}

pub async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
}
