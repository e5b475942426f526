//! A socket that counts what crosses it.

use std::io;
use std::ops::Add;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

use crate::tcp::{Tcp, Throttle};

/// A buffer size that turns buffering off: reads larger than the buffer bypass it, and all of TLS's
/// are.
pub(crate) const NO_READ_AHEAD: usize = 1;

/// What has crossed some connections since the process started. Bytes include TLS, but not TCP/IP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes handed to the kernel.
    pub bytes_sent: u64,
    /// Bytes taken from the kernel.
    pub bytes_received: u64,
    /// Writes to a socket. Each starts a packet, and a small one is exactly one packet.
    pub writes: u64,
    /// Messages written.
    pub messages_sent: u64,
    /// Messages read.
    pub messages_received: u64,
    /// Connections established.
    pub connections: u64,
}

impl Add for Traffic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            bytes_sent: self.bytes_sent + other.bytes_sent,
            bytes_received: self.bytes_received + other.bytes_received,
            writes: self.writes + other.writes,
            messages_sent: self.messages_sent + other.messages_sent,
            messages_received: self.messages_received + other.messages_received,
            connections: self.connections + other.connections,
        }
    }
}

/// The running counts behind one link's [`Traffic`].
#[derive(Default)]
pub(crate) struct Meter {
    pub bytes_sent: AtomicU64,
    pub bytes_received: AtomicU64,
    pub writes: AtomicU64,
    pub messages_sent: AtomicU64,
    pub messages_received: AtomicU64,
    pub connections: AtomicU64,
}

impl Meter {
    pub fn read(&self) -> Traffic {
        Traffic {
            bytes_sent: self.bytes_sent.load(Relaxed),
            bytes_received: self.bytes_received.load(Relaxed),
            writes: self.writes.load(Relaxed),
            messages_sent: self.messages_sent.load(Relaxed),
            messages_received: self.messages_received.load(Relaxed),
            connections: self.connections.load(Relaxed),
        }
    }
}

/// The socket beneath TLS.
pub(crate) struct Socket {
    /// Absent only for a moment inside `adopt`.
    stream: Option<BufReader<Tcp>>,
    meter: Arc<Meter>,
}

impl Socket {
    /// A socket with no buffer and a meter of its own: it may yet belong to a stranger.
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        Ok(Self {
            stream: Some(BufReader::with_capacity(NO_READ_AHEAD, Tcp::new(stream)?)),
            meter: Arc::default(),
        })
    }

    /// Counts on a link's meter from now on, reads ahead, and ends with a reset. Called once, so no
    /// byte is buffered.
    pub fn adopt(&mut self, meter: Arc<Meter>, read_ahead: usize) -> Throttle {
        self.meter = meter;
        self.stream =
            self.stream.take().map(|old| BufReader::with_capacity(read_ahead, old.into_inner()));
        self.stream
            .as_ref()
            .map(|stream| stream.get_ref().adopt(self.meter.read().bytes_sent))
            .unwrap_or_default()
    }

    fn stream(&mut self) -> io::Result<Pin<&mut BufReader<Tcp>>> {
        self.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }

    fn count_write(&self, bytes: usize) -> Poll<io::Result<usize>> {
        self.meter.bytes_sent.fetch_add(bytes as u64, Relaxed);
        self.meter.writes.fetch_add(1, Relaxed);
        Poll::Ready(Ok(bytes))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(self.stream()?.poll_read(context, buffer))?;
        self.meter.bytes_received.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(self.stream()?.poll_write(context, bytes))?;
        self.count_write(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(self.stream()?.poll_write_vectored(context, slices))?;
        self.count_write(written)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream()?.poll_shutdown(context)
    }
}
