//! The sockets between a shaper and its validators and clients.

use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use nix::errno::Errno;
use rustc_hash::FxHashMap;
use socket2::{Domain, Socket, Type};

use super::diagnostics::Diagnostics;
use crate::links::wire::{EndId, Sockets};
use crate::links::{Dialer, Ports, Route};

/// What waits in a shaper's socket has left the validator but has not reached the link: a queue
/// that a real network does not have. Loopback would let it grow to megabytes.
const RECEIVE_BUFFER_BYTES: usize = 32 << 10;
/// Loopback's own segments are as large as that buffer, which stalls TCP.
const SEGMENT_BYTES: u32 = 8 << 10;

/// A socket that pushes back on its peer as soon as it is not read.
pub fn narrow_socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
    socket.set_tcp_mss(SEGMENT_BYTES)?;
    without_pacing(&socket)?;
    Ok(socket)
}

/// A shaper's bytes must leave when it writes them. A system's default may be BBR, which would
/// spread them out at the rate that it last saw; Reno never does, and every Linux has it.
pub fn without_pacing(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_congestion(b"reno")
}

pub struct Loopback {
    registry: Registry,
    ports: Ports,
    streams: FxHashMap<EndId, TcpStream>,
    diagnostics: Diagnostics,
}

impl Loopback {
    pub fn new(registry: Registry, ports: Ports) -> io::Result<Self> {
        let diagnostics = Diagnostics::open()?;
        Ok(Self { registry, ports, streams: FxHashMap::default(), diagnostics })
    }

    pub fn adopt(&mut self, end: EndId, mut stream: TcpStream) -> io::Result<()> {
        let interest = Interest::READABLE | Interest::WRITABLE;
        self.registry.register(&mut stream, Token(end.0 as usize), interest)?;
        self.streams.insert(end, stream);
        Ok(())
    }

    fn stream(&mut self, end: EndId) -> io::Result<&mut TcpStream> {
        self.streams.get_mut(&end).ok_or(ErrorKind::NotConnected.into())
    }
}

fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = narrow_socket()?;
    match socket.connect(&address.into()) {
        Err(error) if error.raw_os_error() != Some(Errno::EINPROGRESS as i32) => Err(error),
        _ => Ok(TcpStream::from_std(socket.into())),
    }
}

impl Sockets for Loopback {
    fn connect(&mut self, end: EndId, route: Route) -> io::Result<()> {
        let stream = dial(match route.from {
            Dialer::Peer(_) => self.ports.peers(route.to),
            _ => self.ports.clients(route.to),
        })?;
        self.adopt(end, stream)
    }

    fn read(&mut self, end: EndId, buffer: &mut [u8]) -> io::Result<usize> {
        self.stream(end)?.read(buffer)
    }

    fn write(&mut self, end: EndId, parts: &[IoSlice]) -> io::Result<usize> {
        self.stream(end)?.write_vectored(parts)
    }

    fn max_pacing_rate(&mut self, end: EndId) -> Option<u64> {
        let stream = self.streams.get(&end)?;
        self.diagnostics.max_pacing_rate(stream.peer_addr().ok()?, stream.local_addr().ok()?)
    }

    fn close(&mut self, end: EndId) {
        self.streams.remove(&end);
    }
}
