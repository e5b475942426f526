//! From a TCP connection to an authenticated stream on a known channel.
//!
//! After TLS, the dialer and then the listener each send a [hello](crate::hello). The listener
//! answers even one that it refuses, so that both operators learn why.

use std::io;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use tidelog_core::NodeId;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsStream};

use crate::Channel;
use crate::hello::{Failure, Head, Hello, Mismatch, Pin};
use crate::socket::Socket;
use crate::tls::Tls;
use crate::token::{Token, TokenKeys};

/// The time allowed at first from the first packet to the last hello: four round trips on a crowded link.
pub(crate) const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

pub(crate) type Stream = TlsStream<Socket>;

/// A connection whose handshake is over.
pub(crate) struct Established {
    pub stream: Stream,
    pub peer: NodeId,
    pub channel: Channel,
    /// What the peer has said, and the id of its process.
    pub hello: Hello,
    pub process: u64,
    /// The pin in this node's own hello.
    pub said: Pin,
    /// TLS has shown that the peer's process was alive at some moment after this one.
    pub began: Instant,
    /// How long the handshake took, which is at least a round trip.
    pub handshake: Duration,
}

/// A connection whose first TLS message has arrived, and has cost no cryptography yet.
pub(crate) struct Caller(StartHandshake<Socket>);

impl Caller {
    pub async fn hear(tcp: TcpStream) -> io::Result<Self> {
        LazyConfigAcceptor::new(Acceptor::default(), Socket::new(tcp)?).await.map(Self)
    }

    pub fn token(&self, identity: &Identity) -> Option<Token> {
        identity.tokens.verify(&self.server_name())
    }

    pub fn server_name(&self) -> String {
        self.0.client_hello().server_name().unwrap_or_default().into()
    }

    pub async fn accept(self, tls: &Tls) -> io::Result<Stream> {
        Ok(self.0.into_stream(tls.server.clone()).await?.into())
    }
}

/// How this node proves who it is, and recognises the peers of one roster.
pub(crate) struct Identity {
    pub tls: Tls,
    pub tokens: TokenKeys,
    pub hello: watch::Receiver<Hello>,
    pub process: u64,
}

impl Identity {
    /// Opens `channel` to `peer`.
    pub async fn dial(
        &self,
        peer: NodeId,
        channel: Channel,
        tcp: TcpStream,
    ) -> Result<Established, Failure> {
        let began = Instant::now();
        // The verifier looks only at the key, so the server name is free to carry the token.
        let name = ServerName::try_from(self.tokens.issue(peer, channel));
        let name = name.map_err(io::Error::other)?;
        let mut stream = self.tls.connector.connect(name, Socket::new(tcp)?).await?.into();
        let answering = self.peer_of(&stream)?;
        if answering != peer {
            return Err(Failure::Mismatch(peer, Mismatch::Address(answering)));
        }
        let ours = self.greet(&mut stream, channel as u8).await?;
        let head = Head::read(&mut stream).await?;
        Self::finish(stream, peer, head, &ours, began).await
    }

    /// Learns who has dialed, and for which channel.
    pub async fn answer(&self, caller: Caller) -> Result<Established, Failure> {
        let began = Instant::now();
        let mut stream = caller.accept(&self.tls).await?;
        let peer = self.peer_of(&stream)?;
        let head = Head::read(&mut stream).await?;
        let ours = self.greet(&mut stream, head.channel).await?;
        Self::finish(stream, peer, head, &ours, began).await
    }

    /// Returns what it has said.
    async fn greet(&self, stream: &mut Stream, channel: u8) -> io::Result<Hello> {
        let hello = self.hello.borrow().clone();
        stream.write_all(&hello.encode(channel, self.process)).await?;
        stream.flush().await.map(|()| hello)
    }

    async fn finish(
        mut stream: Stream,
        peer: NodeId,
        head: Head,
        ours: &Hello,
        began: Instant,
    ) -> Result<Established, Failure> {
        let (hello, channel, process) = head.read_rest(&mut stream, peer, ours).await?;
        let (said, handshake) = (ours.pin, began.elapsed());
        Ok(Established { stream, peer, channel, hello, process, said, began, handshake })
    }

    fn peer_of(&self, stream: &Stream) -> io::Result<NodeId> {
        self.tls.peer_of(stream.get_ref().1).ok_or(io::ErrorKind::PermissionDenied.into())
    }
}
