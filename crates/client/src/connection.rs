//! Connections to validators. None is made before it is needed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hyper_util::rt::TokioIo;
use tidelog_api::MAX_RESPONSE_BYTES;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_core::ValidatorId;
use tokio::time::timeout;
use tokio_util::either::Either;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, service_fn};

use crate::Error;
use crate::dialer::Dialer;
use crate::meter::{Arrived, Metered};
use crate::tls::{Handshake, Identity, Tls, Trust, server_name};

const PING_EVERY: Duration = Duration::from_secs(5);
/// Long, because a ping queues behind receipts on a link that may have just collapsed. A TLS
/// handshake gets as long.
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// Enough to fill 100 Mbps across an ocean.
const WINDOW_BYTES: u32 = 4 << 20;

/// How this client proves who it is, and recognises validators' ports.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The token for the home validator, sent only over TLS or loopback. No other validator is shown it,
    /// since whoever has seen a token can use it. To fail over to locked ports, a client needs `identity`.
    pub token: Option<String>,
    /// A client certificate with its key.
    pub identity: Option<Identity>,
    /// The certificates, in PEM, that `https` addresses are trusted by. One that is no authority's
    /// vouches only for the host that it names. They are refused if that leaves a doubt whose port it is.
    pub ca_pem: Option<Vec<u8>>,
    /// For a validator that is listed here, or a mirror under its node id, these certificates take the place of `ca_pem`. They vouch for
    /// no other validator, whatever they name, and even if they are an authority's.
    pub ca_pem_by_validator: BTreeMap<ValidatorId, Vec<u8>>,
    /// For a node that is listed here, the program does TLS itself, with its own certificates.
    pub own_tls: BTreeMap<ValidatorId, Arc<dyn Handshake>>,
}

/// What a client has exchanged with one validator. Bytes include TLS, but not TCP/IP.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Bytes handed to the kernel.
    pub sent_bytes: u64,
    /// Bytes taken from the kernel.
    pub received_bytes: u64,
}

pub(crate) type Stub = TidelogClient<InterceptedService<Metered, Bearer>>;

#[derive(Clone)]
pub(crate) struct Bearer(Option<AsciiMetadataValue>);

impl Interceptor for Bearer {
    fn call(&mut self, mut request: tonic::Request<()>) -> tonic::Result<tonic::Request<()>> {
        if let Some(value) = &self.0 {
            request.metadata_mut().insert("authorization", value.clone());
        }
        Ok(request)
    }
}

/// The way to one validator.
#[derive(Clone)]
pub(crate) struct Connection {
    endpoint: Endpoint,
    /// Where to connect to, or why the address is of no use.
    uri: Result<Uri, String>,
    dialer: Dialer,
    tls: Option<Arc<dyn Handshake>>,
    bearer: Bearer,
    shared: OnceLock<Channel>,
    sent_bytes: Arc<AtomicU64>,
    received_bytes: Arc<AtomicU64>,
}

impl Connection {
    /// The way to each node, given the ids and `addresses` of the `validators` and then the mirrors.
    /// Only `home` is shown the token.
    ///
    /// Each firm chooses its own address, so one that is of no use only makes that validator unreachable,
    /// as long as another is left.
    pub fn to_each(
        addresses: &[(ValidatorId, String)],
        validators: usize,
        credentials: &Credentials,
        home: ValidatorId,
    ) -> Result<Arc<[Self]>, Error> {
        let Credentials { token, identity, ca_pem, ca_pem_by_validator, own_tls } = credentials;
        let host = |(_, address): &(_, String)| server_name(address.parse::<Uri>().ok()?.host()?);
        let hosts = &Vec::from_iter(addresses.iter().filter_map(host));
        let shared = ca_pem.as_ref().map(|pem| Trust::Shared { pem, hosts });
        let connect = |(validator, address): &(ValidatorId, String)| {
            let own = ca_pem_by_validator.get(validator).map(|pem| Trust::Own(pem));
            let own = own_tls.get(validator).map(Trust::Foreign).or(own);
            let token = token.as_deref().filter(|_| *validator == home);
            match Self::new(address, own.or(shared), identity.as_ref(), token) {
                // A client that only pays, or keeps to one validator, need not trust any mirror's port.
                Err(why) if validator.index() >= validators => {
                    Ok(Self { uri: Err(why.to_string()), ..Self::new("", None, None, None)? })
                }
                connection => connection,
            }
        };
        let all: Arc<[Self]> = addresses.iter().map(connect).collect::<Result<_, _>>()?;
        match all.iter().map(|it| it.uri.as_ref().err()).collect::<Option<Vec<_>>>().as_deref() {
            Some([why, ..]) => Err(Error::Setup(why.to_string())),
            _ => Ok(all),
        }
    }

    /// `address` is a URL, or `host:port`, which means TLS if there are certificates to trust.
    fn new(
        address: &str,
        trust: Option<Trust>,
        identity: Option<&Identity>,
        token: Option<&str>,
    ) -> Result<Self, Error> {
        let wrong = |what: &dyn std::fmt::Display| Error::Setup(format!("{address}: {what}"));
        let url = match (address.contains("://"), trust) {
            (true, _) => address.to_owned(),
            (false, Some(_)) => format!("https://{address}"),
            (false, None) => format!("http://{address}"),
        };
        let uri = dialable(&url).map_err(|why| format!("{address}: {why}"));
        // TLS is added in `transient`. Given an https address, tonic may try to add its own.
        let mut endpoint = Endpoint::from_static("http://validator")
            .http2_keep_alive_interval(PING_EVERY)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES);
        let mut tls = None;
        if let Ok(uri) = &uri {
            endpoint = endpoint.origin(uri.clone());
            let host = uri.host().unwrap_or_default();
            if uri.scheme_str() == Some("https") {
                let trust = trust.ok_or_else(|| wrong(&"TLS needs the certificates to trust"))?;
                tls = Some(Tls::to(host, trust, identity).map_err(|error| wrong(&error))?);
            } else if token.is_some() && !is_loopback(host) {
                return Err(wrong(&"the token would travel in plain text; use https"));
            }
        }
        let token = token.map(|token| format!("Bearer {token}").parse());
        let token = token.transpose().map_err(|_| wrong(&"the token is not one line of ASCII"))?;
        let (dialer, shared, sent_bytes, received_bytes) = Default::default();
        Ok(Self {
            endpoint,
            uri,
            dialer,
            tls,
            bearer: Bearer(token),
            shared,
            sent_bytes,
            received_bytes,
        })
    }

    /// The same way, without the lasting connection. Its traffic is counted together with this one's.
    pub fn separate(&self) -> Self {
        Self { shared: OnceLock::new(), ..self.clone() }
    }

    /// What has crossed all its connections so far.
    pub fn traffic(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }

    /// A stub on a connection that lasts as long as the client.
    pub fn shared(&self) -> Stub {
        self.open(true).0
    }

    /// A stub on a connection of its own, which closes with it.
    pub fn transient(&self) -> Stub {
        self.open(false).0
    }

    /// A stub of either kind, with the count of what arrives for it.
    pub fn open(&self, is_shared: bool) -> (Stub, Arrived) {
        let channel = match is_shared {
            true => self.shared.get_or_init(|| self.channel()).clone(),
            false => self.channel(),
        };
        let arrived = Arrived::new(self.received_bytes.clone());
        let metered = Metered { channel, arrived: arrived.clone() };
        let stub = TidelogClient::with_interceptor(metered, self.bearer.clone());
        (stub.max_decoding_message_size(MAX_RESPONSE_BYTES), arrived)
    }

    fn channel(&self) -> Channel {
        let (sent, received) = (self.sent_bytes.clone(), self.received_bytes.clone());
        let way = (self.dialer.clone(), self.uri.clone(), self.tls.clone(), sent, received);
        let connector = service_fn(move |_: Uri| {
            let (dialer, uri, tls, sent, received) = way.clone();
            async move {
                let (socket, mut probation) = dialer.connect(uri?).await?;
                let socket = InspectReader::new(socket, add_lengths_to(received));
                let socket = InspectWriter::new(socket, add_lengths_to(sent));
                let socket = match tls {
                    Some(tls) => {
                        Either::Left(timeout(PING_TIMEOUT, tls.secure(Box::new(socket))).await??)
                    }
                    None => Either::Right(socket),
                };
                let socket = InspectReader::new(socket, move |it: &[u8]| probation.on_read(it));
                Ok::<_, BoxError>(TokioIo::new(socket))
            }
        });
        self.endpoint.connect_with_connector_lazy(connector)
    }
}

fn dialable(url: &str) -> Result<Uri, &'static str> {
    let malformed = "not an address; write host:port or https://host:port";
    let uri: Uri = url.parse().map_err(|_| malformed)?;
    let host = uri.host().ok_or(malformed)?;
    if uri.scheme_str() == Some("https") && server_name(host).is_none() {
        return Err("no certificate can name this host");
    }
    Ok(uri)
}

fn add_lengths_to(total: Arc<AtomicU64>) -> impl FnMut(&[u8]) {
    move |bytes| _ = total.fetch_add(bytes.len() as u64, Relaxed)
}

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}
