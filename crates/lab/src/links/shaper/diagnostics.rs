//! Asks Linux about the other end of a loopback connection, as `ss` does. That needs no privilege.

use std::io::{self, Read, Write};
use std::net::SocketAddr;

use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::inet::nlas::Nla;
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use netlink_packet_sock_diag::{AF_INET, IPPROTO_TCP, SockDiagMessage};
use nix::libc::{AF_NETLINK, NETLINK_SOCK_DIAG};
use socket2::{Socket, Type};

/// Where `struct tcp_info` has `tcpi_max_pacing_rate`. The structure only ever grows at its end.
const MAX_PACING_RATE_AT: usize = 112;
const ANY_COOKIE: [u8; 8] = [0xff; 8];

pub struct Diagnostics(Socket);

impl Diagnostics {
    pub fn open() -> io::Result<Self> {
        // The kernel answers while it takes a request, so there is never anything to wait for.
        let kind = Type::DGRAM.nonblocking();
        Socket::new(AF_NETLINK.into(), kind, Some(NETLINK_SOCK_DIAG.into())).map(Self)
    }

    /// The `SO_MAX_PACING_RATE` of the socket that sends `from` one address `to` another, if it is
    /// still there and has one.
    pub fn max_pacing_rate(&mut self, from: SocketAddr, to: SocketAddr) -> Option<u64> {
        let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
            family: AF_INET,
            protocol: IPPROTO_TCP,
            extensions: ExtensionFlags::INFO,
            states: StateFlags::all(),
            socket_id: SocketId {
                source_address: from.ip(),
                source_port: from.port(),
                destination_address: to.ip(),
                destination_port: to.port(),
                interface_id: 0,
                cookie: ANY_COOKIE,
            },
        }));
        request.header.flags = NLM_F_REQUEST;
        request.finalize();
        let mut buffer = [0; 2048];
        request.serialize(&mut buffer);
        self.0.write_all(&buffer[..request.buffer_len()]).ok()?;
        let length = self.0.read(&mut buffer).ok()?;
        let answer = NetlinkMessage::deserialize(&buffer[..length]).ok()?.payload;
        let NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(socket)) = answer else {
            return None;
        };
        let rate = socket.nlas.iter().find_map(|attribute| match attribute {
            Nla::TcpInfo(info) => info.get(MAX_PACING_RATE_AT..)?.first_chunk().copied(),
            _ => None,
        });
        rate.map(u64::from_ne_bytes).filter(|rate| *rate < u64::from(u32::MAX))
    }
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use nix::sys::socket::setsockopt;
    use nix::{libc, setsockopt_impl, sockopt_impl};

    use super::Diagnostics;

    sockopt_impl!(MaxPacingRate, SetOnly, libc::SOL_SOCKET, libc::SO_MAX_PACING_RATE, u32);

    #[test]
    fn each_direction_has_the_limit_of_its_sender() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let called = listener.local_addr().unwrap();
        let stream = TcpStream::connect(called).unwrap();
        let (_accepted, caller) = listener.accept().unwrap();
        setsockopt(&stream, MaxPacingRate, &123_456).unwrap();
        let mut diagnostics = Diagnostics::open().unwrap();
        assert_eq!(diagnostics.max_pacing_rate(called, called), None);
        assert_eq!(diagnostics.max_pacing_rate(called, caller), None);
        assert_eq!(diagnostics.max_pacing_rate(caller, called), Some(123_456));
    }
}
