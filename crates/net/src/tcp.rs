//! A TCP socket, with the options that make an untuned Linux fit for lossy, shared links.
//!
//! Other systems have none of them, and work as well as their defaults allow.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const PACKET_BYTES: u64 = 1400;
/// After a burst, the kernel waits for as long as that takes at the socket's limit, even if the limit
/// is raised meanwhile. No limit is so low that the wait is longer than this many seconds, in which
/// the slowest socket that pacing asks for sends one ordinary packet.
const LONGEST_WAIT: f64 = 1.5;
/// The most that the kernel sends as one burst.
const LARGEST_BURST: u32 = 64 << 10;
/// Its bursts halve with each so many microseconds of the least round trip that it has measured.
const HALVING_US: u32 = 512;

/// Its connection reads and writes it, while pacing sets its rate through a [`Throttle`].
pub(crate) struct Tcp(Arc<Mutex<TcpStream>>);

/// Sets how fast the kernel sends on a socket and asks what it has sent, while the socket is open.
#[derive(Default)]
pub(crate) struct Throttle {
    socket: Weak<Mutex<TcpStream>>,
    bytes_per_s: f64,
    packets: (u32, u32),
    /// What the kernel may hold unread, if it does not decide that itself.
    unread_bytes: Option<usize>,
    #[cfg(target_os = "linux")]
    may_restart: Option<bool>,
}

/// Has the kernel end the connection once the other machine has acknowledged nothing for `limit`,
/// which is 2 s or more. It lasts until [`Tcp::adopt`], from when on heartbeats do that.
pub(crate) fn limit_silence(stream: &TcpStream, limit: Duration) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    SockRef::from(stream).set_tcp_user_timeout(Some(limit))?;
    let probes = TcpKeepalive::new().with_time(limit / 2).with_interval(limit / 2);
    SockRef::from(stream).set_tcp_keepalive(&probes)
}

impl Tcp {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        SockRef::from(&stream).set_tcp_notsent_lowat(linux::UNSENT_BYTES)?;
        Ok(Self(Arc::new(Mutex::new(stream))))
    }

    /// Prepares it for a peer's messages, on a link to which so many bytes have been `written`.
    pub fn adopt(&self, written: u64) -> Throttle {
        let stream = self.0.lock();
        // After an ordinary close the kernel keeps what is unsent for minutes, where no budget
        // counts it, and a peer that reconnects without ever reading could pile that up.
        let _ = SockRef::from(&*stream).set_linger(Some(Duration::ZERO));
        let _ = SockRef::from(&*stream).set_keepalive(false);
        #[cfg(target_os = "linux")]
        {
            let _ = SockRef::from(&*stream).set_tcp_user_timeout(None);
            linux::choose(&stream, linux::BBR);
        }
        Throttle {
            socket: Arc::downgrade(&self.0),
            bytes_per_s: f64::INFINITY,
            packets: ((written / PACKET_BYTES) as u32, 0),
            unread_bytes: None,
            #[cfg(target_os = "linux")]
            may_restart: None,
        }
    }
}

impl Throttle {
    /// About how many packets were sent since the last call, given all the bytes `written` to its
    /// link so far, and how many of them not for the first time.
    pub fn new_packets(&mut self, written: u64) -> (u32, u32) {
        let (before, mut again) = (self.packets, self.packets.1);
        #[cfg(target_os = "linux")]
        if let Some(socket) = self.socket.upgrade() {
            again = linux::retransmissions(&socket.lock()).unwrap_or(again);
        }
        self.packets = ((written / PACKET_BYTES) as u32, again);
        let again = again.wrapping_sub(before.1);
        (self.packets.0.wrapping_sub(before.0).saturating_add(again), again)
    }

    /// Has the kernel take only about so many `bytes` ahead of the reader, if a process may ask for
    /// that much. Left alone, it takes up to 32 MB from a peer that floods, as fast as the link
    /// carries them. Returns false if the socket is stuck with an earlier, lower limit.
    pub fn limit_unread(&mut self, bytes: usize) -> bool {
        #[cfg(target_os = "linux")]
        if self.unread_bytes < Some(bytes)
            && let Some(socket) = self.socket.upgrade()
            && linux::limit_unread(&socket.lock(), bytes)
        {
            self.unread_bytes = Some(bytes);
        }
        self.unread_bytes.is_none_or(|it| it >= bytes)
    }

    /// Has BBR begin anew, unless data waits for the path, when what it has learned is needed.
    pub fn restart_bbr(&mut self) {
        #[cfg(target_os = "linux")]
        self.restart(linux::BBR);
    }

    #[cfg(target_os = "linux")]
    fn restart(&mut self, algorithm: &[u8]) {
        if *self.may_restart.get_or_insert_with(|| linux::may_return_to(algorithm))
            && let Some(socket) = self.socket.upgrade()
        {
            linux::restart(&socket.lock(), algorithm);
        }
    }

    /// This also holds back what the kernel has taken already, and what it sends again after a loss.
    pub fn set(&mut self, bytes_per_s: f64) {
        let Some(socket) = self.socket.upgrade() else { return };
        let stream = socket.lock();
        // The kernel is asked each time, since its bursts grow when it measures a shorter round trip.
        let bytes_per_s = match bytes_per_s * LONGEST_WAIT < f64::from(LARGEST_BURST) {
            true => bytes_per_s.max(f64::from(burst_of(&stream)) / LONGEST_WAIT),
            false => bytes_per_s,
        };
        let is_worth_a_call = !(0.8..1.25).contains(&(bytes_per_s / self.bytes_per_s));
        if is_worth_a_call {
            self.bytes_per_s = bytes_per_s;
            #[cfg(target_os = "linux")]
            linux::limit_rate(&stream, bytes_per_s);
        }
    }
}

/// The most that the kernel sends at once on a slowed socket. That goes by the socket's own round
/// trip, which ends at the first proxy and is known from the handshake on.
fn burst_of(_stream: &TcpStream) -> u32 {
    #[cfg(target_os = "linux")]
    if let Some((segment_bytes, round_trip_us)) = linux::segment_and_least_round_trip(_stream) {
        return burst(segment_bytes, round_trip_us);
    }
    LARGEST_BURST
}

/// The rule of Linux's `tcp_tso_autosize`, with its default settings.
fn burst(segment_bytes: u32, round_trip_us: u32) -> u32 {
    LARGEST_BURST.checked_shr(round_trip_us / HALVING_US).unwrap_or(0).max(segment_bytes)
}

#[cfg(target_os = "linux")]
mod linux {
    use std::sync::Once;

    use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};
    use socket2::{Domain, Socket, Type};

    use super::{SockRef, TcpStream};

    /// Unsent bytes that the kernel may hold. The rest waits in the send queue, where it is counted
    /// and where later messages can still join it.
    pub const UNSENT_BYTES: u32 = 128 << 10;

    sockopt_impl!(MaxPacingRate, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);

    sockopt_impl!(WindowClamp, SetOnly, libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP, u32);

    /// The start of the kernel's `struct tcp_info`, which ends with `tcpi_total_retrans`. Asking for
    /// no more than that works on every version.
    type InfoWords = [u32; 26];

    sockopt_impl!(Info, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, InfoWords);

    /// More of it, up to `tcpi_min_rtt`.
    type LongerInfoWords = [u32; 38];

    sockopt_impl!(LongerInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, LongerInfoWords);

    fn longer_info(stream: &TcpStream) -> Option<LongerInfoWords> {
        // nix panics on the shorter answer of a kernel before 4.6. Those have no cookies either.
        SockRef::from(stream).cookie().ok()?;
        nix::sys::socket::getsockopt(stream, LongerInfo).ok()
    }

    /// In bytes and in microseconds.
    pub fn segment_and_least_round_trip(stream: &TcpStream) -> Option<(u32, u32)> {
        let [_, _, _, _, segment_bytes, .., round_trip_us] = longer_info(stream)?;
        // All ones stand for a round trip that has not been measured.
        (round_trip_us != u32::MAX).then_some((segment_bytes, round_trip_us))
    }

    pub fn retransmissions(stream: &TcpStream) -> Option<u32> {
        nix::sys::socket::getsockopt(stream, Info).ok()?.last().copied()
    }

    pub fn limit_rate(stream: &TcpStream, bytes_per_s: f64) {
        let _ = nix::sys::socket::setsockopt(stream, MaxPacingRate, &(bytes_per_s as u32));
    }

    /// Returns whether it has. The kernel silently cuts a size to `net.core.rmem_max`, and never
    /// tunes that socket again, so the size is tried on another socket.
    pub fn limit_unread(stream: &TcpStream, bytes: usize) -> bool {
        // The kernel doubles the size, to allow for its bookkeeping.
        let takes = |socket: &Socket| {
            socket.set_recv_buffer_size(bytes).is_ok()
                && socket.recv_buffer_size().is_ok_and(|it| it / 2 >= bytes)
        };
        Socket::new(Domain::IPV4, Type::STREAM, None).is_ok_and(|it| takes(&it))
            // The window would otherwise stay as small as it was when the connection began.
            && nix::sys::socket::setsockopt(stream, WindowClamp, &(bytes as u32)).is_ok()
            && takes(&SockRef::from(stream))
    }

    /// A route or a default can give a socket an algorithm that this process may not choose. A restart would then
    /// leave it with Reno for good, so that is tried on another socket.
    pub fn may_return_to(algorithm: &[u8]) -> bool {
        Socket::new(Domain::IPV4, Type::STREAM, None).is_ok_and(|socket| {
            [b"reno", algorithm].iter().all(|it| socket.set_tcp_congestion(it).is_ok())
        })
    }

    pub fn restart(stream: &TcpStream, algorithm: &[u8]) {
        let Some([states, .., unsent_bytes, _]) = longer_info(stream) else { return };
        let (socket, is_recovering) = (SockRef::from(stream), states.to_ne_bytes()[1] != 0);
        let has_it = || socket.tcp_congestion().is_ok_and(|name| name.starts_with(algorithm));
        if unsent_bytes == 0 && !is_recovering && has_it() {
            // Choosing the present one does nothing, and every kernel has Reno.
            let _ = socket.set_tcp_congestion(b"reno");
            choose(stream, algorithm);
        }
    }

    /// The default takes each lost packet for congestion, and then carries 2 Mbps between continents
    /// that lose one in two hundred.
    pub const BBR: &[u8] = b"bbr";

    /// This is done once connected, since a route can override a choice that was made before.
    pub fn choose(stream: &TcpStream, algorithm: &[u8]) {
        static WARNED: Once = Once::new();
        if let Err(error) = SockRef::from(stream).set_tcp_congestion(algorithm) {
            WARNED.call_once(|| {
                tracing::warn!(
                    "cannot choose BBR, so a link that loses packets will be slow: {error}; run \
                     `modprobe tcp_bbr`, see that the sysctl `net.ipv4.tcp_allowed_congestion_control` \
                     lists it, and restart"
                );
            });
        }
    }
}

impl AsyncRead for Tcp {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_read(context, buffer)
    }
}

impl AsyncWrite for Tcp {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.0.lock()).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.0.lock()).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
