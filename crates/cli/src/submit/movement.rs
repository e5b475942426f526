//! Connections to a gateway that tell when a transfer has last moved, so that a thin link is not
//! taken for a gateway that hangs.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use tokio::time::Instant;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, ServiceExt, service_fn};

/// A machine that crashes closes no connection. So one that is silent for this long is probed, so many times.
const SILENCE: Duration = Duration::from_secs(5);
const PROBES: u32 = 3;
/// A transfer moves each time that this much more has crossed, so that pings do not count.
const STEP_BYTES: usize = 4096;
/// The kernel would otherwise take a whole payment at once, and hide how it leaves.
#[cfg(target_os = "linux")]
const UNSENT_BYTES: u32 = 32 << 10;

/// When a transfer has last moved, and the bytes that have crossed since.
#[derive(Clone)]
pub struct Movement(Arc<Mutex<(Instant, usize)>>);

impl Movement {
    /// A channel to `endpoint` that connects when it is needed, and what moves on it.
    pub fn on_channel_to(endpoint: &Endpoint) -> (Channel, Self) {
        let movement = Self(Arc::new(Mutex::new((Instant::now(), 0))));
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(SILENCE * PROBES));
        tcp.set_keepalive(Some(SILENCE));
        tcp.set_keepalive_interval(Some(SILENCE));
        tcp.set_keepalive_retries(Some(PROBES));
        let shared = movement.clone();
        let connector = service_fn(move |uri: Uri| {
            let (tcp, read, written) = (tcp.clone(), shared.clone(), shared.clone());
            async move {
                let socket = tcp.oneshot(uri).await?.into_inner();
                #[cfg(target_os = "linux")]
                socket2::SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_BYTES)?;
                let socket = InspectReader::new(socket, move |it: &[u8]| read.add(it));
                let socket = InspectWriter::new(socket, move |it: &[u8]| written.add(it));
                Ok::<_, BoxError>(TokioIo::new(socket))
            }
        });
        (endpoint.connect_with_connector_lazy(connector), movement)
    }

    pub fn last(&self) -> Instant {
        self.0.lock().expect("nothing panics").0
    }

    fn add(&self, bytes: &[u8]) {
        let mut state = self.0.lock().expect("nothing panics");
        state.1 += bytes.len();
        if state.1 >= STEP_BYTES {
            *state = (Instant::now(), 0);
        }
    }
}
