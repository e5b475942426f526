//! The congestion control of a connection to a node.
//!
//! CUBIC takes each lost packet for congestion, which holds a long way to a few MB a second. So connections use
//! BBR. But that settles on the rate of its first round trips, and needs seconds to rise from there. A gateway
//! opens connections just when its link overflows, so a young one begins anew several times.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::OwnedReadHalf;

const RESTARTS: u32 = 3;
const RESTART_AFTER: Duration = Duration::from_millis(700);

/// Restarts are made when something is read. A carrier's advice comes often enough for that.
struct Reader {
    socket: OwnedReadHalf,
    started_at: Instant,
    restarts: u32,
}

/// Where BBR is not to be had, the connection is only slower.
pub(crate) fn with_bbr(socket: TcpStream) -> impl AsyncRead + AsyncWrite {
    let restarts = if choose(&socket, b"bbr") { RESTARTS } else { 0 };
    let (socket, writer) = socket.into_split();
    tokio::io::join(Reader { socket, started_at: Instant::now(), restarts }, writer)
}

impl AsyncRead for Reader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.restarts > 0 && self.started_at.elapsed() >= RESTART_AFTER {
            (self.restarts, self.started_at) = (self.restarts - 1, Instant::now());
            // Choosing the present one does nothing, and every kernel has Reno.
            choose(self.socket.as_ref(), b"reno");
            choose(self.socket.as_ref(), b"bbr");
        }
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

#[cfg(target_os = "linux")]
fn choose(socket: &TcpStream, algorithm: &[u8]) -> bool {
    socket2::SockRef::from(socket).set_tcp_congestion(algorithm).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn choose(_: &TcpStream, _: &[u8]) -> bool {
    false
}
