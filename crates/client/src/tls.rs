//! TLS to validators' client ports.
//!
//! The cryptography is that of the rustls provider which the program has installed as its default.
//! Without one it is Graviola's, which builds without a C compiler, and needs a 64-bit ARM or x86
//! processor of about 2014 or later.

use std::error::Error;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::BoxFuture;
use tidelog_core::{KEY_PROOF_ALPN, KEY_PROOFS_ALPN, NodeId, read_text};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::CryptoProvider;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::key_proof::MemberKeys;
use crate::trust;

/// A connection, with or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// The client's end of TLS to one host.
pub trait Handshake: Send + Sync {
    /// Secures `socket` for HTTP/2. It must fail unless the host has proved who it is.
    fn secure(&self, socket: Box<dyn Socket>) -> BoxFuture<'_, io::Result<Box<dyn Socket>>>;
}

/// Makes the [`Handshake`] for the node with this id at this URL.
pub type OwnTls = Arc<dyn Fn(NodeId, &str) -> Arc<dyn Handshake> + Send + Sync>;

/// What one validator's port is trusted by.
#[derive(Clone, Copy)]
pub enum Trust<'a> {
    /// Whatever the program's own TLS trusts.
    Foreign(&'a Arc<dyn Handshake>),
    /// The certificates in this file, which may be put there later.
    File(&'a Path),
    /// Certificates in PEM that were given for this validator.
    Own(&'a [u8]),
    /// Certificates in PEM that were given for all validators, whose ports are at `hosts`.
    Shared { pem: &'a [u8], hosts: &'a [ServerName<'static>] },
}

/// A client certificate with its key.
#[derive(Clone)]
pub struct Identity {
    chain: Vec<u8>,
    key: Vec<u8>,
}

impl Identity {
    /// From a certificate chain and a private key in PEM. One text may hold both.
    pub fn from_pem(chain: impl AsRef<[u8]>, key: impl AsRef<[u8]>) -> Self {
        Self { chain: chain.as_ref().into(), key: key.as_ref().into() }
    }
}

/// The library's own [`Handshake`].
pub(crate) struct Tls {
    connector: TlsConnector,
    host: ServerName<'static>,
    keys: Option<Arc<MemberKeys>>,
}

impl Tls {
    pub fn to(
        host: &str,
        trust: Trust,
        identity: Option<&Identity>,
        keys: Option<&Arc<MemberKeys>>,
    ) -> Result<Arc<dyn Handshake>, Box<dyn Error>> {
        let (name, host) = (host, server_name(host).ok_or("no certificate can name this host")?);
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match trust {
            Trust::Foreign(handshake) => return Ok(handshake.clone()),
            Trust::File(path) => match read_text(path) {
                Ok(pem) => certificates(pem.as_bytes())?,
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    let untrusting = Self::to(name, Trust::Own(&[]), identity, keys)?;
                    let (host, path, identity) = (name.into(), path.into(), identity.cloned());
                    let keys = keys.cloned();
                    return Ok(Arc::new(AwaitingFile { host, path, identity, keys, untrusting }));
                }
                Err(error) => return Err(format!("cannot read {}: {error}", path.display()).into()),
            },
            Trust::Own(pem) => certificates(pem)?,
            Trust::Shared { pem, hosts } => trust::vouching_for(&host, hosts, &certificates(pem)?)?,
        });
        let provider = CryptoProvider::get_default().cloned();
        let provider = provider.unwrap_or_else(|| Arc::new(rustls_graviola::default_provider()));
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let mut config = match identity {
            Some(Identity { chain, key }) => {
                let key = PrivateKeyDer::from_pem_slice(key);
                let key = key.map_err(|_| "the identity holds no private key in PEM")?;
                builder.with_client_auth_cert(certificates(chain)?, key)?
            }
            None => builder.with_no_client_auth(),
        };
        config.alpn_protocols =
            keys.iter().flat_map(|_| [KEY_PROOFS_ALPN, KEY_PROOF_ALPN]).map(Vec::from).collect();
        config.alpn_protocols.push(b"h2".into());
        Ok(Arc::new(Self { connector: Arc::new(config).into(), host, keys: keys.cloned() }))
    }
}

impl Handshake for Tls {
    fn secure(&self, socket: Box<dyn Socket>) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        let connecting = self.connector.connect(self.host.clone(), socket);
        Box::pin(async {
            Ok(match &self.keys {
                Some(keys) => Box::new(keys.prove(connecting.await?).await?) as _,
                None => Box::new(connecting.await?) as _,
            })
        })
    }
}

/// TLS to a port whose certificate is not in its file yet. It looks again at each connection.
struct AwaitingFile {
    host: String,
    path: PathBuf,
    identity: Option<Identity>,
    keys: Option<Arc<MemberKeys>>,
    untrusting: Arc<dyn Handshake>,
}

impl Handshake for AwaitingFile {
    fn secure(&self, socket: Box<dyn Socket>) -> BoxFuture<'_, io::Result<Box<dyn Socket>>> {
        let load = || {
            Tls::to(&self.host, Trust::File(&self.path), self.identity.as_ref(), self.keys.as_ref())
        };
        let tls = if self.path.exists() { load() } else { Ok(self.untrusting.clone()) };
        let tls = tls.map_err(|error| io::Error::other(error.to_string()));
        Box::pin(async { tls?.secure(socket).await })
    }
}

/// The `host` of a URL, as certificates name it.
pub(crate) fn server_name(host: &str) -> Option<ServerName<'static>> {
    host.trim_matches(['[', ']']).to_owned().try_into().ok()
}

fn certificates(pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, String> {
    let all = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>();
    all.map_err(|error| format!("a certificate is not in PEM: {error}"))
}
