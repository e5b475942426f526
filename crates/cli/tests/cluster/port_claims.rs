//! How tests in any process share the ports at which they listen on 127.0.0.1 or on all addresses.
//!
//! The tests of the lab and the store use this file too. `clients/python/tests/conftest.py` follows
//! the same rule.

use std::net::TcpListener;
use std::ops::Range;

/// Below the ports that the kernel hands out by itself, and apart from those that the lab and the
/// node's tests take without a claim. Their other loopback addresses are no protection, since an
/// enrolled node listens on all addresses.
const PORTS: Range<u16> = 19_000..24_000;
const PORT_BLOCK: u16 = 50;

/// Returns a claim on a block of ports, and the first of the 49 that the test may use.
pub fn claim_ports() -> (TcpListener, u16) {
    std::iter::repeat_with(try_a_block).flatten().next().unwrap()
}

/// Holding the first port of a block keeps other tests off the rest.
fn try_a_block() -> Option<(TcpListener, u16)> {
    let first = rand::random_range(PORTS) / PORT_BLOCK * PORT_BLOCK;
    let claim = TcpListener::bind(("127.0.0.1", first)).ok()?;
    (first + 1..first + PORT_BLOCK).all(is_free).then_some((claim, first + 1))
}

/// The probe never listens, so the copy that another test's child holds until its `exec` blocks
/// nobody.
fn is_free(port: u16) -> bool {
    let probe = tokio::net::TcpSocket::new_v4().unwrap();
    probe.set_reuseaddr(true).unwrap();
    probe.bind(([0, 0, 0, 0], port).into()).is_ok()
}
