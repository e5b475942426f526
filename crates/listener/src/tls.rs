//! The port's TLS. Clients are known by the hash of their certificate, so no authority is involved:
//! the handshake proves only that a client holds its certificate's key, and `access_list` does the rest.

use std::fmt::Display;
use std::sync::Arc;
use std::time::Duration;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::danger::HandshakeSignatureValid;
use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use tokio_rustls::rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, ServerConfig,
    SignatureScheme,
};
use x509_cert::der::Decode;
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::{Certificate, TbsCertificate};

use crate::client::{Credential, Entry};
use crate::error::UnusablePem;

/// A certificate with its key, ready to be served.
#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    /// The port's own certificate comes first.
    pub(crate) chain: Vec<CertificateDer<'static>>,
    /// When the first certificate of the chain to expire does so, since the Unix epoch.
    pub(crate) expiry: Option<Duration>,
}

impl Tls {
    /// Takes a chain and its key in PEM, for a port with these `clients`. One text may hold both.
    pub fn new<R>(chain: &[u8], key: &[u8], clients: &[Entry<R>]) -> Result<Self, UnusablePem> {
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(chain).collect();
        let chain = chain.map_err(|error| unusable("certificate", error))?;
        if chain.is_empty() {
            return Err(unusable("certificate", "it holds no certificate"));
        }
        let parsed = chain.iter().filter_map(|it| Certificate::from_der(it).ok());
        let expiry =
            parsed.map(|it| it.tbs_certificate.validity.not_after.to_unix_duration()).min();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|error| unusable("key", error))?;

        let provider = Arc::new(crypto::aws_lc_rs::default_provider());
        let verifier = Arc::new(KeyHolder {
            algorithms: provider.signature_verification_algorithms,
            // Browsers prompt their users when asked, so ask only if some client has a certificate.
            ask: clients.iter().any(|it| matches!(it.credential, Credential::Certificate(_))),
        });
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_client_cert_verifier(verifier).with_single_cert(chain.clone(), key)
            })
            .map_err(|error| unusable("key", error))?;
        server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(Self { acceptor: Arc::new(server).into(), chain, expiry })
    }

    /// The same for a port at which callers may prove keys of the charter.
    #[must_use]
    pub fn with_key_proofs(self) -> Self {
        let mut server = ServerConfig::clone(self.acceptor.config());
        let names = [tidelog_core::KEY_PROOFS_ALPN, tidelog_core::KEY_PROOF_ALPN];
        server.alpn_protocols.splice(..0, names.map(Vec::from));
        Self { acceptor: Arc::new(server).into(), ..self }
    }

    /// Why clients would reject the port's certificate now, even if they trust its issuer.
    pub(crate) fn certificate_problem(&self) -> Option<&'static str> {
        // The library checks all else before it looks for an issuer, of which it is given none.
        let now = UnixTime::now();
        use CertificateError::*;
        match self.verify(&RootCertStore::empty(), now).err()? {
            Error::InvalidCertificate(UnknownIssuer) => self.problem_of_names_or_issuer(now),
            Error::InvalidCertificate(Expired | ExpiredContext { .. }) => {
                Some("has expired; renew it")
            }
            Error::InvalidCertificate(NotValidYet | NotValidYetContext { .. }) => {
                Some("is not valid yet; check its dates and this machine's clock")
            }
            Error::InvalidCertificate(InvalidPurpose | InvalidPurposeContext { .. }) => {
                Some("is not for servers; make one with `extendedKeyUsage=serverAuth`")
            }
            _ => Some("is an authority's, or malformed; make one with `basicConstraints=CA:FALSE`"),
        }
    }

    /// Certificates beyond the issuer's are not judged, since clients may have a path around them.
    fn problem_of_names_or_issuer(&self, now: UnixTime) -> Option<&'static str> {
        let parse = |it: &CertificateDer| Some(Certificate::from_der(it).ok()?.tbs_certificate);
        let own = parse(&self.chain[0])?;
        if matches!(own.get::<SubjectAltName>(), Ok(None)) {
            return Some("names no host; make one with a `subjectAltName`");
        }
        let issuers = self.chain[1..].iter().filter_map(|it| Some((it, parse(it)?)));
        let mut issuers = issuers.filter(|(_, it)| it.subject == own.issuer).peekable();
        issuers.peek()?;
        let is_usable = issuers.any(|(issuer, TbsCertificate { validity, .. })| {
            let [from, until] =
                [validity.not_before, validity.not_after].map(|it| it.to_unix_duration().as_secs());
            let mut trusted = RootCertStore::empty();
            _ = trusted.add(issuer.clone());
            (from..=until).contains(&now.as_secs())
                && self.verify(&trusted, now) != Err(CertificateError::BadSignature.into())
        });
        (!is_usable).then_some(
            "comes with an issuer's certificate that is not valid now, or has another key; replace that",
        )
    }

    fn verify(&self, trusted: &RootCertStore, now: UnixTime) -> Result<(), Error> {
        let own = ParsedCertificate::try_from(&self.chain[0])?;
        let algorithms = crypto::aws_lc_rs::default_provider().signature_verification_algorithms;
        verify_server_cert_signed_by_trust_anchor(&own, trusted, &[], now, algorithms.all)
    }
}

fn unusable(part: &'static str, problem: impl Display) -> UnusablePem {
    UnusablePem { part, problem: problem.to_string() }
}

/// Lets through a client with no certificate, or with any whose key it holds.
#[derive(Debug)]
struct KeyHolder {
    algorithms: WebPkiSupportedAlgorithms,
    ask: bool,
}

impl ClientCertVerifier for KeyHolder {
    fn offer_client_auth(&self) -> bool {
        self.ask
    }

    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}
