//! A client's socket. It holds one of the port's descriptors, and is read only as far as the
//! connection's [`Input`] allows.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use prometheus_client::metrics::counter::Counter;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;

use crate::input::Input;

/// What the kernel takes beyond what is in flight. By default a reader that has stopped could park
/// megabytes there, out of the memory that the mesh's sockets need too.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 128 << 10;

/// The bytes that have crossed a port. Clones share their values.
#[derive(Clone, Default)]
pub struct Traffic {
    pub sent: Counter,
    pub received: Counter,
}

/// A connection's TCP stream, below TLS.
pub struct Socket {
    stream: TcpStream,
    input: Arc<Input>,
    traffic: Traffic,
    /// After the stream, so that it is given back only once that is closed.
    _descriptor: OwnedSemaphorePermit,
}

impl Socket {
    pub fn new(
        stream: TcpStream,
        input: Arc<Input>,
        traffic: Traffic,
        descriptor: OwnedSemaphorePermit,
    ) -> Self {
        // These fail only if the other end has gone, which the first read reports.
        let _ = stream.set_nodelay(true);
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&stream).set_tcp_notsent_lowat(UNSENT_BYTES);
        // CUBIC takes each lost packet for congestion, which can hold a far reader below the rate of its topic.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&stream).set_tcp_congestion(b"bbr");
        Self { stream, input, traffic, _descriptor: descriptor }
    }

    fn count_sent(&self, written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
        written.map_ok(|bytes| {
            self.traffic.sent.inc_by(bytes as u64);
            bytes
        })
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if !self.input.may_read() {
            // `Input` wakes the task when the handlers catch up, and so does its check each second.
            return Poll::Pending;
        }
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(context, buffer))?;
        let bytes = buffer.filled().len() - before;
        self.input.count(bytes);
        self.traffic.received.inc_by(bytes as u64);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write(context, bytes);
        self.count_sent(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, slices);
        self.count_sent(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
