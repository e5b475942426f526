//! One QUIC connection to each peer, all on one UDP socket with the peer port's number.
//!
//! The validator with the lower id dials, and opens a stream for each channel, which begins with the
//! cluster id. Streams are sent in this order: control, chunks, requests, and answers by their age.
//! When one of the first three ends, so does the connection.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, RecvStream, SendStream,
    ServerConfig, TokioRuntime, TransportConfig,
};
use tokio::net::{TcpListener, lookup_host};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::carry;
use crate::link::Link;
use crate::tls::Tls;
use crate::window::Factory;
use crate::{Channel, PerChannel, answers};

/// 1 Gbps for 330 ms, and a little more.
const STREAM_WINDOW: u32 = 48 << 20;
/// One socket takes the packets of all peers.
const SOCKET_BYTES: usize = 8 << 20;
/// quinn hands the kernel ten packets at once, which must fit in one datagram.
const LARGEST_PACKET: u16 = 6500;
const CONNECT_TIME: Duration = Duration::from_secs(4);
const RETRY_GAP: Duration = Duration::from_millis(200);

type Links = PerChannel<Arc<Link>>;

/// The most file descriptors that the mesh holds.
pub fn max_descriptors(_validators: usize) -> usize {
    8
}

pub(crate) struct Port {
    endpoint: Endpoint,
    server: ServerConfig,
    tls: Tls,
    cluster: [u8; 32],
    _tcp: TcpListener,
}

/// The largest packet is the route's, which is also what TCP starts from.
fn transport(peer: SocketAddr) -> io::Result<Arc<TransportConfig>> {
    let probe = UdpSocket::bind("0.0.0.0:0")?;
    probe.connect(peer)?;
    let mtu = (getsockopt(&probe, sockopt::IpMtu)? - 28).min(LARGEST_PACKET.into()) as u16;
    let mut acks = AckFrequencyConfig::default();
    acks.ack_eliciting_threshold(7u32.into()).reordering_threshold(1u32.into());
    let mut config = TransportConfig::default();
    config
        .stream_receive_window(STREAM_WINDOW.into())
        .send_window(4 * u64::from(STREAM_WINDOW))
        .max_concurrent_bidi_streams(3u32.into())
        .max_concurrent_uni_streams(128u32.into())
        .send_fairness(false)
        .initial_rtt(Duration::from_millis(150))
        .initial_mtu(mtu)
        .min_mtu(mtu)
        .mtu_discovery_config(None)
        .ack_frequency_config(Some(acks))
        .congestion_controller_factory(Arc::new(Factory));
    Ok(Arc::new(config))
}

impl Port {
    pub fn open(tls: Tls, cluster: [u8; 32], tcp: TcpListener) -> Self {
        let socket = tcp.local_addr().and_then(UdpSocket::bind).expect("the UDP port is free too");
        let _ = setsockopt(&socket, sockopt::RcvBufForce, &SOCKET_BYTES)
            .or_else(|_| setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BYTES));
        let _ = setsockopt(&socket, sockopt::SndBufForce, &SOCKET_BYTES)
            .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SOCKET_BYTES));
        let crypto = QuicServerConfig::try_from(tls.server.clone()).expect("it has AES-128-GCM");
        let server = ServerConfig::with_crypto(Arc::new(crypto));
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(LARGEST_PACKET).expect("it is within QUIC's limits");
        let endpoint = Endpoint::new(config, Some(server.clone()), socket, Arc::new(TokioRuntime));
        Self { endpoint: endpoint.expect("the socket is new"), server, tls, cluster, _tcp: tcp }
    }

    /// Keeps a connection to a peer with a higher id.
    pub async fn dial(self: Arc<Self>, links: Links, mut address: watch::Receiver<String>) {
        loop {
            let name = address.borrow_and_update().clone();
            tokio::select! {
                Err(error) = self.call(&links, &name) => {
                    tracing::debug!(address = name, "no connection: {error}");
                }
                Ok(()) = address.changed() => {}
            }
            sleep(RETRY_GAP).await;
        }
    }

    async fn call(&self, links: &Links, name: &str) -> io::Result<std::convert::Infallible> {
        let address = lookup_host(name).await?.find(SocketAddr::is_ipv4);
        let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let crypto = QuicClientConfig::try_from(self.tls.client.clone());
        let mut config = ClientConfig::new(Arc::new(crypto.map_err(io::Error::other)?));
        config.transport_config(transport(address)?);
        let call = self.endpoint.connect_with(config, address, "tidelog");
        let connection = timeout(CONNECT_TIME, call.map_err(io::Error::other)?).await??;
        if self.tls.peer_of(&connection) != Some(links[Channel::Control].peer) {
            links[Channel::Control].warn("a peer's address is answered by another validator");
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        let open = async || {
            let mut stream = connection.open_bi().await?;
            stream.0.write_all(&self.cluster).await?;
            io::Result::Ok(stream)
        };
        serve(links, &connection, [open().await?, open().await?, open().await?]).await;
        Err(io::ErrorKind::ConnectionReset.into())
    }

    /// Answers the peers with lower ids. A peer's newer connection replaces its older one.
    pub async fn answer(self: Arc<Self>, expected: Vec<Links>) {
        let mut tasks = JoinSet::new();
        let places = expected.into_iter().map(|links| {
            let (place, mut arrivals) = mpsc::channel::<(Connection, [Stream; 3])>(1);
            tasks.spawn(async move {
                let mut next = arrivals.recv().await;
                while let Some((connection, streams)) = next {
                    next = tokio::select! {
                        next = arrivals.recv() => next,
                        () = serve(&links, &connection, streams) => arrivals.recv().await,
                    };
                }
            });
            place
        });
        let places: Arc<[_]> = places.collect();
        while let Some(incoming) = self.endpoint.accept().await {
            while tasks.try_join_next().is_some() {}
            let (port, places) = (self.clone(), places.clone());
            let admit = async move {
                let mut server = port.server.clone();
                server.transport_config(transport(incoming.remote_address()).ok()?);
                let connection = incoming.accept_with(Arc::new(server)).ok()?.await.ok()?;
                let place = places.get(port.tls.peer_of(&connection)?.index())?;
                let accept = async || {
                    let (mut stream, mut cluster) = (connection.accept_bi().await.ok()?, [0; 32]);
                    stream.1.read_exact(&mut cluster).await.ok()?;
                    (cluster == port.cluster).then_some(stream)
                };
                let streams = [accept().await?, accept().await?, accept().await?];
                place.send((connection, streams)).await.ok()
            };
            tasks.spawn(async { _ = timeout(3 * CONNECT_TIME, admit).await });
        }
    }
}

type Stream = (SendStream, RecvStream);

struct CloseOnDrop<'a>(&'a Connection);

impl Drop for CloseOnDrop<'_> {
    fn drop(&mut self) {
        self.0.close(0u32.into(), b"");
    }
}

async fn serve(links: &Links, connection: &Connection, streams: [Stream; 3]) {
    let _close = CloseOnDrop(connection);
    for ((stream, _), priority) in streams.iter().zip([3, 2, 1]) {
        let _ = stream.set_priority(priority);
    }
    let ([control, chunks, requests], bulk) = (streams, &links[Channel::Bulk]);
    bulk.throttle.adopt(connection);
    let uploads = answers::write(bulk, connection);
    tokio::select! {
        biased;
        () = carry(&links[Channel::Control], control) => {}
        () = carry(&links[Channel::Chunks], chunks) => {}
        () = carry(bulk, requests) => {}
        _ = uploads => {}
        _ = answers::read(bulk, connection) => {}
    }
}
