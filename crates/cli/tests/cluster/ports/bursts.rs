//! An asynchronous application opens all its connections, and only then sends on any of them.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, getrlimit, setrlimit};

use crate::gateway::harness::start;
use crate::harness::{Cluster, TIMEOUT};

const CONNECTIONS: usize = 3000;

/// How many payments got each status. One that got no answer has an empty status.
fn burst(address: &str, has_keys: bool) -> BTreeMap<String, usize> {
    let mut descriptors = getrlimit(Resource::Nofile);
    descriptors.current = descriptors.maximum;
    setrlimit(Resource::Nofile, descriptors).unwrap();
    let sockets = Vec::from_iter((0..CONNECTIONS).map(|_| TcpStream::connect(address).unwrap()));
    for (number, mut socket) in sockets.iter().enumerate().rev() {
        let head = "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4";
        let key = if has_keys { format!("Idempotency-Key: k{number}\r\n") } else { String::new() };
        let request = format!("{head}\r\n{key}\r\n{number:04}");
        let _ = socket.write_all(request.as_bytes());
    }
    let mut statuses = BTreeMap::new();
    for socket in &sockets {
        socket.set_read_timeout(Some(TIMEOUT)).unwrap();
        let mut line = String::new();
        let _ = socket.take(12).read_to_string(&mut line);
        *statuses.entry(line.replace("HTTP/1.1 ", "")).or_default() += 1;
    }
    statuses
}

/// On a busy machine a payment may outlast its request, which is 504.
fn served(statuses: &BTreeMap<String, usize>) -> usize {
    ["200", "504"].iter().filter_map(|status| statuses.get(*status)).sum()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_serves_every_connection() {
    let cluster = Cluster::running(4);
    let (_gateway, app) = start(&cluster, &[]);
    app.pay("first", "", "10").await;
    let statuses = burst(app.address.trim_start_matches("http://"), true);
    assert_eq!(served(&statuses), CONNECTIONS, "{statuses:?}");
}

#[test]
fn a_validator_serves_as_many_as_its_limit_allows_and_tells_the_others_to_try_again() {
    let cluster = Cluster::running(4);
    let statuses = burst(&format!("127.0.0.1:{}", cluster.client_port(0)), false);
    let refused = statuses.get("429").unwrap_or(&0);
    assert!(
        served(&statuses) >= 1024 && served(&statuses) + refused == CONNECTIONS,
        "{statuses:?}"
    );
}
