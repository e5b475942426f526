//! From a TCP connection to an authenticated stream on a known channel.
//!
//! After TLS, the dialer and then the listener each send a hello of 79 bytes:
//!
//! | bytes | content |
//! | --- | --- |
//! | 4 | `TLOG` |
//! | 2 | the wire version, big-endian |
//! | 32 | the cluster id |
//! | 1 | the channel: 0 control, 1 chunks, 2 bulk |
//! | 32 | the digest of all lanes' quotas |
//! | 8 | the random id of the sender's [process](crate::processes) |
//!
//! The listener answers even a hello that it refuses, so that both operators learn why. Quotas
//! that differ are reported but not refused, so that they can be changed at one validator after another.

use std::io;
use std::time::{Duration, Instant};

use rustls::pki_types::ServerName;
use rustls::server::Acceptor;
use tidelog_core::{Digest, ValidatorId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake, TlsStream};

use crate::Channel;
use crate::socket::Socket;
use crate::tls::Tls;
use crate::token::{Token, TokenKeys};

const MAGIC: &[u8; 4] = b"TLOG";
/// Rises with every change to the framing or to the encoding of a message.
pub const WIRE_VERSION: u16 = 5;
/// The time allowed at first from the first packet to the last hello: four round trips on a crowded link.
pub(crate) const HANDSHAKE_TIME: Duration = Duration::from_secs(10);

pub(crate) type Stream = TlsStream<Socket>;

/// A connection whose handshake is over.
pub(crate) struct Established {
    pub stream: Stream,
    /// How long the handshake took, which is at least a round trip.
    pub handshake: Duration,
}

/// Why no connection came about.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    /// Caused by the network, or by a caller that is no validator. Trying again may help.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A member of the committee is set up differently. An operator must act.
    #[error("{1}")]
    Mismatch(ValidatorId, Mismatch),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Mismatch {
    #[error("it speaks wire version {0}, not {WIRE_VERSION}; run the same release on both")]
    Version(u16),
    #[error("its cluster file describes another cluster; compare the fingerprints")]
    Cluster,
    #[error("its address is answered by validator {0}; correct the address")]
    Address(ValidatorId),
    #[error("its hello is not Tidelog's")]
    Hello,
}

/// A connection whose first TLS message has arrived, and has cost no cryptography yet.
pub(crate) struct Caller(StartHandshake<Socket>);

impl Caller {
    pub async fn hear(tcp: TcpStream) -> io::Result<Self> {
        LazyConfigAcceptor::new(Acceptor::default(), Socket::new(tcp)?).await.map(Self)
    }

    pub fn token(&self, identity: &Identity) -> Option<Token> {
        identity.tokens.verify(self.0.client_hello().server_name()?)
    }
}

/// What this validator says about itself to every peer.
pub(crate) struct Identity {
    pub tls: Tls,
    pub tokens: TokenKeys,
    pub cluster: [u8; 32],
    pub quotas: Digest,
    pub process: u64,
}

/// What a peer has said about itself, beyond what had to match.
pub(crate) struct Introduction {
    pub quotas: Digest,
    pub process: u64,
    /// TLS has shown that the process was alive at some moment after this one.
    pub began: Instant,
}

impl Introduction {
    async fn read(stream: &mut Stream, began: Instant) -> io::Result<Self> {
        let mut quotas = Digest::ZERO;
        stream.read_exact(&mut quotas.0).await?;
        Ok(Self { quotas, process: stream.read_u64().await?, began })
    }
}

impl Identity {
    /// Opens `channel` to `peer`.
    pub async fn dial(
        &self,
        peer: ValidatorId,
        channel: Channel,
        tcp: TcpStream,
    ) -> Result<(Introduction, Stream), Failure> {
        let began = Instant::now();
        // The verifier looks only at the key, so the server name is free to carry the token.
        let name = ServerName::try_from(self.tokens.issue(peer, channel));
        let name = name.map_err(io::Error::other)?;
        let mut stream = self.tls.connector.connect(name, Socket::new(tcp)?).await?.into();
        let answering = self.peer_of(&stream)?;
        if answering != peer {
            return Err(Failure::Mismatch(peer, Mismatch::Address(answering)));
        }
        self.greet(&mut stream, channel as u8).await?;
        let answer = Hello::read(&mut stream).await?;
        answer.check(self.cluster).map_err(|mismatch| Failure::Mismatch(peer, mismatch))?;
        Ok((Introduction::read(&mut stream, began).await?, stream))
    }

    /// Learns who has dialed, and for which channel.
    pub async fn answer(
        &self,
        caller: Caller,
    ) -> Result<(ValidatorId, Channel, Introduction, Stream), Failure> {
        let began = Instant::now();
        let mut stream = caller.0.into_stream(self.tls.server.clone()).await?.into();
        let peer = self.peer_of(&stream)?;
        let hello = Hello::read(&mut stream).await?;
        self.greet(&mut stream, hello.channel).await?;
        let channel =
            hello.check(self.cluster).map_err(|mismatch| Failure::Mismatch(peer, mismatch))?;
        Ok((peer, channel, Introduction::read(&mut stream, began).await?, stream))
    }

    async fn greet(&self, stream: &mut Stream, channel: u8) -> io::Result<()> {
        let fields = [
            &MAGIC[..],
            &WIRE_VERSION.to_be_bytes(),
            &self.cluster,
            &[channel],
            &self.quotas.0,
            &self.process.to_be_bytes(),
        ];
        stream.write_all(&fields.concat()).await?;
        stream.flush().await
    }

    fn peer_of(&self, stream: &Stream) -> io::Result<ValidatorId> {
        self.tls.peer_of(stream.get_ref().1).ok_or(io::ErrorKind::PermissionDenied.into())
    }
}

/// The part of a hello that is the same in every wire version.
#[derive(Default)]
struct Hello {
    magic: [u8; 4],
    version: u16,
    cluster: [u8; 32],
    channel: u8,
}

impl Hello {
    async fn read(stream: &mut Stream) -> io::Result<Self> {
        let mut hello = Self::default();
        stream.read_exact(&mut hello.magic).await?;
        hello.version = stream.read_u16().await?;
        stream.read_exact(&mut hello.cluster).await?;
        hello.channel = stream.read_u8().await?;
        Ok(hello)
    }

    fn check(&self, cluster: [u8; 32]) -> Result<Channel, Mismatch> {
        if self.magic != *MAGIC {
            Err(Mismatch::Hello)
        } else if self.version != WIRE_VERSION {
            Err(Mismatch::Version(self.version))
        } else if self.cluster != cluster {
            Err(Mismatch::Cluster)
        } else {
            Channel::ALL.get(usize::from(self.channel)).copied().ok_or(Mismatch::Hello)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hello_of_another_version_or_for_no_channel_is_refused() {
        let cluster = [7; 32];
        let hello = |channel| Hello { magic: *MAGIC, version: WIRE_VERSION, cluster, channel };
        assert_eq!(hello(2).check(cluster), Ok(Channel::Bulk));
        assert_eq!(hello(3).check(cluster), Err(Mismatch::Hello));
        let newer = Hello { version: WIRE_VERSION + 1, ..hello(0) };
        assert_eq!(newer.check(cluster), Err(Mismatch::Version(WIRE_VERSION + 1)));
    }
}
