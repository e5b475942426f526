//! Opening TCP connections to a name that has several addresses.
//!
//! The first address that takes a connection gets it. But a forwarder without a backend takes every one,
//! and would hide the addresses after it. So an address whose connection ended without an answer
//! goes to the back.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use tokio::net::{TcpStream, lookup_host};
use tonic::transport::Uri;
use tower::{BoxError, ServiceExt, service_fn};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Dials one name. Its clones share what they learn.
#[derive(Clone, Default)]
pub(crate) struct Dialer {
    /// Those of the name's addresses whose last connection brought no answer, the latest last.
    mute: Arc<Mutex<Vec<IpAddr>>>,
}

/// A connection's address, which is taken for mute if this is dropped before it has [answered](Self::on_read).
pub(crate) struct Probation {
    dialer: Dialer,
    address: Option<IpAddr>,
}

impl Dialer {
    pub async fn connect(&self, uri: Uri) -> Result<(TcpStream, Probation), BoxError> {
        let look_up =
            |name: Name| async move { lookup_host((name.as_str(), 0)).await.map(Vec::from_iter) };
        self.connect_with(uri, look_up).await
    }

    async fn connect_with<F: Future<Output = std::io::Result<Vec<SocketAddr>>> + Send>(
        &self,
        uri: Uri,
        look_up: impl Fn(Name) -> F + Clone + Send + Sync + 'static,
    ) -> Result<(TcpStream, Probation), BoxError> {
        let dialer = self.clone();
        let mut tcp = HttpConnector::new_with_resolver(service_fn(move |name| {
            let (dialer, found) = (dialer.clone(), look_up(name));
            async move { found.await.map(|found| dialer.in_order(found).into_iter()) }
        }));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let socket = tcp.oneshot(uri).await?.into_inner();
        let address = socket.peer_addr().ok().map(|it| it.ip());
        Ok((socket, Probation { dialer: self.clone(), address }))
    }

    fn in_order(&self, mut found: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let mut mute = self.mute.lock();
        mute.retain(|ip| found.iter().any(|it| it.ip() == *ip));
        found.sort_by_key(|it| mute.iter().position(|ip| it.ip() == *ip));
        found
    }
}

impl Probation {
    /// These `bytes` have come, inside TLS if there is any.
    pub fn on_read(&mut self, bytes: &[u8]) {
        if let Some(address) = self.address.take_if(|_| !bytes.is_empty()) {
            self.dialer.mute.lock().retain(|ip| *ip != address);
        }
    }
}

impl Drop for Probation {
    fn drop(&mut self) {
        if let Some(address) = self.address {
            let mut mute = self.dialer.mute.lock();
            mute.retain(|ip| *ip != address);
            mute.push(address);
        }
    }
}

/// Only Linux answers at every loopback address.
#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn addresses_take_turns_until_one_answers_and_that_one_is_kept() {
        let (name, _listeners) = loop {
            let first = TcpListener::bind("127.0.0.2:0").await.unwrap();
            let port = first.local_addr().unwrap().port();
            if let Ok(second) = TcpListener::bind(("127.0.0.3", port)).await {
                break ([&first, &second].map(|it| it.local_addr().unwrap()), [first, second]);
            }
        };
        let uri: Uri = format!("http://validator.test:{}", name[0].port()).parse().unwrap();
        let dialer = Dialer::default();
        for (expected, answer) in
            [(0, ""), (1, ""), (0, ""), (1, "yes"), (1, "yes"), (1, ""), (0, "")]
        {
            let dialed = dialer.connect_with(uri.clone(), move |_| async move { Ok(name.into()) });
            let (socket, mut probation) = dialed.await.unwrap();
            assert_eq!(socket.peer_addr().unwrap(), name[expected]);
            probation.on_read(answer.as_bytes());
        }
    }
}
