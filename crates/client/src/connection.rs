//! Connections to validators. None is made before it is needed.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use hyper_util::rt::TokioIo;
use tidelog_api::MAX_RESPONSE_BYTES;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_core::{NodeId, ValidatorId, read_credential, read_text};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_util::either::Either;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Channel, Endpoint, Uri};
use tower::{BoxError, service_fn};

use crate::Error;
use crate::congestion::with_bbr;
use crate::dialer::Dialer;
use crate::key_proof::MemberKeys;
use crate::liveness::{Activity, PING_EVERY, Pulse, Watched};
use crate::meter::{Arrived, Metered, Observer};
use crate::tls::{Handshake, Identity, OwnTls, Socket, Tls, Trust, server_name};

/// Long, because the link may have just collapsed.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(20);
/// A ping can wait behind a long upload, so only [`Watched`] gives a connection up.
const PING_TIMEOUT: Duration = Duration::from_hours(24);
/// The most that a ping's answer takes, with TLS. A read of so little is no sign that a call gets on.
const PONG_BYTES: usize = 46;
/// What opens a connection of HTTP/2: its preface, and empty settings.
const GREETING: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
/// Enough to fill 100 Mbps across an ocean.
const WINDOW_BYTES: u32 = 4 << 20;

/// How this client proves who it is, and recognises validators' ports.
#[derive(Clone, Default)]
pub struct Credentials {
    /// The token for the home validator, sent only over TLS or loopback. No other validator is shown it,
    /// since whoever has seen a token can use it. To fail over to locked ports, a client needs `identity` or `member_keys`.
    /// One from [`new_token`](crate::new_token) goes only to the node that it was made for, or to a URL in `via`.
    pub token: Option<String>,
    /// A client certificate with its key.
    pub identity: Option<Identity>,
    /// Keys of the charter, which admit it at every port that has TLS. A port goes by them only if it
    /// lists neither the token nor the certificate. They are not used with `own_tls`.
    pub member_keys: Option<Arc<MemberKeys>>,
    /// The certificates, in PEM, that `https` addresses are trusted by. One that is no authority's
    /// vouches only for the host that it names. They are refused if that leaves a doubt whose port it is.
    pub ca_pem: Option<Vec<u8>>,
    /// For a node that is listed here by its id, which for a founder is its seat, these certificates take the place of `ca_pem`. They vouch for
    /// no other validator, whatever they name, and even if they are an authority's.
    pub ca_pem_by_validator: BTreeMap<ValidatorId, Vec<u8>>,
    /// A folder with such certificates for the other nodes: `7.pem` for the node with id 7. It too takes the place of
    /// `ca_pem`. A newcomer's file can be added while the client runs.
    pub ca_folder: Option<PathBuf>,
    /// If this is given, the program does TLS itself, with its own certificates.
    pub own_tls: Option<OwnTls>,
}

impl Credentials {
    /// Those in these files. `identity` holds a certificate with its key, and `ca` may be a [folder](Self::ca_folder).
    pub fn read(
        token: Option<&Path>,
        identity: Option<&Path>,
        ca: Option<&Path>,
    ) -> Result<Self, Error> {
        // No error quotes a path, since a secret may have been given in its place.
        let read = |what, how: fn(&Path) -> std::io::Result<String>| {
            move |path: &Path| {
                how(path).map_err(|why| {
                    Error::Setup(format!("cannot read the file of the {what}: {why}"))
                })
            }
        };
        let token = token
            .map(read("token", read_credential))
            .transpose()?
            .map(|token| token.trim().to_owned());
        if token.as_deref() == Some("") {
            return Err(Error::Setup("the file of the token is empty".into()));
        }
        Ok(Self {
            token,
            identity: identity
                .map(read("identity", read_credential))
                .transpose()?
                .map(|pem| Identity::from_pem(&pem, &pem)),
            ca_pem: ca
                .filter(|it| !it.is_dir())
                .map(read("certificates to trust", read_text))
                .transpose()?
                .map(String::into_bytes),
            ca_folder: ca.filter(|it| it.is_dir()).map(PathBuf::from),
            ..Self::default()
        })
    }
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

/// The way to one node. Clones share one connection, which lasts as long as any of them or of its stubs.
#[derive(Clone)]
pub(crate) struct Connection {
    node: NodeId,
    address: Arc<str>,
    /// Where to connect to, or why the address is of no use.
    uri: Result<Uri, String>,
    dialer: Dialer,
    tls: Option<Arc<dyn Handshake>>,
    bearer: Bearer,
    shared: Arc<OnceLock<Channel>>,
    sent_bytes: Arc<AtomicU64>,
    received_bytes: Arc<AtomicU64>,
    /// The same without the answers to pings.
    answer_bytes: Arc<AtomicU64>,
    pulse: Arc<Pulse>,
}

impl Connection {
    /// The way to `node`, whose host is one of all nodes' `hosts`. It is shown the token only if it `is_home`.
    ///
    /// `address` is a URL, or `host:port`, which means TLS if there are certificates to trust.
    pub fn new(
        (node, address): (NodeId, &str),
        hosts: &[ServerName<'static>],
        credentials: &Credentials,
        is_home: bool,
    ) -> Result<Self, Error> {
        let Credentials {
            token,
            identity,
            member_keys,
            ca_pem,
            ca_pem_by_validator,
            ca_folder,
            own_tls,
        } = credentials;
        let (token, identity) = (token.as_deref().filter(|_| is_home), identity.as_ref());
        // No port takes a user or a password, and errors quote the address.
        let scheme = address.split_inclusive("://").next().filter(|it| it.ends_with("://"));
        let bare = address.rsplit_once('@').map(|it| [scheme.unwrap_or_default(), it.1].concat());
        let address = bare.as_deref().unwrap_or(address);
        let foreign = own_tls.as_ref().map(|make| make(node, address));
        let file = ca_folder.as_ref().map(|folder| folder.join(format!("{node}.pem")));
        let trust = (foreign.as_ref().map(Trust::Foreign))
            .or(ca_pem_by_validator.get(&ValidatorId(node.0)).map(|pem| Trust::Own(pem)))
            .or(file.as_deref().map(Trust::File))
            .or(ca_pem.as_ref().map(|pem| Trust::Shared { pem, hosts }));
        let wrong = |what: &dyn std::fmt::Display| Error::Setup(format!("{address}: {what}"));
        let url = match (address.contains("://"), trust) {
            (true, _) => address.to_owned(),
            (false, Some(_)) => format!("https://{address}"),
            (false, None) => format!("http://{address}"),
        };
        let uri = dialable(&url).map_err(|why| format!("{address}: {why}"));
        let mut tls = None;
        if let Ok(uri) = &uri {
            let host = uri.host().unwrap_or_default();
            if uri.scheme_str() == Some("https") {
                let trust = trust.ok_or_else(|| wrong(&"TLS needs the certificates to trust"))?;
                tls = Some(
                    Tls::to(host, trust, identity, member_keys.as_ref())
                        .map_err(|error| wrong(&error))?,
                );
            } else if token.is_some() && !is_loopback(host) {
                return Err(wrong(&"the token would travel in plain text; use https"));
            }
        }
        let token = token.map(|token| format!("Bearer {token}").parse());
        let token = token.transpose().map_err(|_| wrong(&"the token is not one line of ASCII"))?;
        Ok(Self {
            uri,
            tls,
            bearer: Bearer(token),
            ..Self::unreachable((node, address), String::new())
        })
    }

    /// A way on which every call fails with this `fault`.
    pub fn unreachable((node, address): (NodeId, &str), fault: String) -> Self {
        let (dialer, tls, shared, sent_bytes, received_bytes) = Default::default();
        let (address, uri, bearer) = (address.into(), Err(fault), Bearer(None));
        let (answer_bytes, pulse) = Default::default();
        Self {
            node,
            address,
            uri,
            dialer,
            tls,
            bearer,
            shared,
            sent_bytes,
            received_bytes,
            answer_bytes,
            pulse,
        }
    }

    /// The node that it leads to, and its address.
    pub fn way(&self) -> (NodeId, &str) {
        (self.node, &self.address)
    }

    /// Why it is of no use, if it is not.
    pub fn fault(&self) -> Option<&String> {
        self.uri.as_ref().err()
    }

    /// Goes on counting where the connection that it replaces has got to.
    pub fn count_with(&mut self, before: &Self) {
        self.sent_bytes.clone_from(&before.sent_bytes);
        self.received_bytes.clone_from(&before.received_bytes);
    }

    /// The same way, with a connection of its own. Its traffic is counted together with this one's.
    pub fn separate(&self) -> Self {
        Self { shared: Arc::default(), ..self.clone() }
    }

    /// What has crossed all its connections so far.
    pub fn traffic(&self) -> Traffic {
        Traffic {
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
        }
    }

    /// A stub, with the count of what arrives for it.
    pub fn open(&self, observer: Option<Observer>) -> (Stub, Arrived) {
        let arrived = Arrived::new(self.answer_bytes.clone(), self.pulse.clone());
        (self.stub(arrived.clone(), observer), arrived)
    }

    /// A stub that adds what arrives for it to that count.
    pub fn stub(&self, arrived: Arrived, observer: Option<Observer>) -> Stub {
        let channel = self.shared.get_or_init(|| self.channel()).clone();
        let metered = Metered { channel, arrived, observer };
        let stub = TidelogClient::with_interceptor(metered, self.bearer.clone());
        stub.max_decoding_message_size(MAX_RESPONSE_BYTES)
    }

    fn channel(&self) -> Channel {
        // The channel must not keep itself alive.
        let way = self.separate();
        let connector =
            service_fn(move |_: Uri| way.clone().connect().map(|it| it.map(TokioIo::new)).boxed());
        // The connector adds TLS. Given an https address, tonic may try to add its own.
        let endpoint = Endpoint::from_static("http://validator")
            .http2_keep_alive_interval(PING_EVERY)
            .keep_alive_while_idle(true)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(WINDOW_BYTES)
            .initial_connection_window_size(4 * WINDOW_BYTES);
        self.uri
            .iter()
            .cloned()
            .fold(endpoint, Endpoint::origin)
            .connect_with_connector_lazy(connector)
    }

    async fn connect(self) -> Result<Watched<impl Socket>, BoxError> {
        let began = Instant::now();
        let (socket, mut probation) =
            self.pulse.dial(self.dialer.connect(self.uri.clone()?)).await?;
        let (round_trip, activity) = (began.elapsed(), Activity::new(self.pulse.clone()));
        let (way, reading) = (self.clone(), activity.clone());
        let socket = InspectReader::new(with_bbr(socket), move |it: &[u8]| {
            reading.on_read();
            way.received_bytes.fetch_add(it.len() as u64, Relaxed);
            if it.len() > PONG_BYTES {
                way.answer_bytes.fetch_add(it.len() as u64, Relaxed);
            }
        });
        let (sent_bytes, writing) = (self.sent_bytes.clone(), activity.clone());
        let socket = InspectWriter::new(socket, move |it: &[u8]| {
            writing.on_written(it.len());
            sent_bytes.fetch_add(it.len() as u64, Relaxed);
        });
        let socket = match &self.tls {
            Some(tls) => {
                Either::Left(timeout(HANDSHAKE_TIMEOUT, tls.secure(Box::new(socket))).await??)
            }
            None => Either::Right(socket),
        };
        let socket = InspectReader::new(socket, move |it: &[u8]| probation.on_read(it));
        let probe = move || self.clone().probe().map(|it| it.is_ok()).boxed();
        Ok(Watched::new(socket, activity, round_trip, Arc::new(probe)))
    }

    /// Succeeds once the node sends anything on a new connection. TLS is never shown that answer, so
    /// no device is asked to sign.
    async fn probe(self) -> Result<(), BoxError> {
        let (socket, mut probation) = self.dialer.connect(self.uri?).await?;
        let ((mut reader, mut writer), (mut near, mut far)) =
            (socket.into_split(), tokio::io::duplex(1 << 14));
        let greet = async {
            match self.tls {
                Some(tls) => drop(tls.secure(Box::new(near)).await?),
                None => near.write_all(GREETING).await?,
            }
            std::future::pending::<Result<u8, BoxError>>().await
        };
        let answer = tokio::select! {
            answer = reader.read_u8() => answer?,
            failure = greet => failure?,
            _ = tokio::io::copy(&mut far, &mut writer) => return Err("it has hung up".into()),
        };
        probation.on_read(&[answer]);
        Ok(())
    }
}

/// The hosts of `addresses`, as certificates name them.
pub(crate) fn hosts<'a>(addresses: impl Iterator<Item = &'a str>) -> Vec<ServerName<'static>> {
    addresses.filter_map(|it| server_name(it.parse::<Uri>().ok()?.host()?)).collect()
}

/// The result of a call to `validator`, if it comes within `limit`.
pub(crate) async fn answered<T>(
    validator: ValidatorId,
    limit: Duration,
    call: impl Future<Output = tonic::Result<T>>,
) -> Result<T, Error> {
    match timeout(limit, call).await {
        Ok(result) => result.map_err(|status| Error::from_status(validator, &status)),
        Err(_) => Err(Error::unavailable(validator, format!("no answer within {limit:?}"))),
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

fn is_loopback(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}
