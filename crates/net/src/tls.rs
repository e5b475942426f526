//! TLS 1.3 with raw Ed25519 public keys (RFC 7250): no certificates, authorities or expiry dates.
//!
//! Each side accepts only the key of a listed node. The caller then checks that it is the key of the
//! validator that it meant to talk to. Sessions are never resumed, so every connection proves its
//! key afresh.

use std::collections::BTreeMap;
use std::sync::Arc;

use ed25519_dalek::{SigningKey, VerifyingKey};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, CommonState, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tidelog_core::NodeId;
use tokio_rustls::TlsConnector;

/// What precedes the 32 bytes of an Ed25519 public key in DER (RFC 8410, section 4).
const PUBLIC_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// What precedes the 32 bytes of an Ed25519 secret key in DER (RFC 8410, section 7).
const SECRET_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// TLS refused to work with this validator's key.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the validator's key for TLS: {0}")]
pub struct UnusableKey(#[from] Error);

/// Both ends of TLS for one validator.
pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub server: Arc<ServerConfig>,
    members: Arc<Members>,
}

impl Tls {
    pub fn new(
        key: &SigningKey,
        members: impl Iterator<Item = (NodeId, VerifyingKey)>,
    ) -> Result<Self, UnusableKey> {
        Self::build(key, members, false)
    }

    /// The same, except that it dials any key.
    pub fn for_calls(
        key: &SigningKey,
        callers: impl Iterator<Item = (NodeId, VerifyingKey)>,
    ) -> Result<Self, UnusableKey> {
        Self::build(key, callers, true)
    }

    fn build(
        key: &SigningKey,
        members: impl Iterator<Item = (NodeId, VerifyingKey)>,
        dials_any_key: bool,
    ) -> Result<Self, UnusableKey> {
        let mut provider = aws_lc_rs::default_provider();
        provider.cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(provider);
        let members = Arc::new(Members {
            by_key: members.map(|(id, key)| (public_der(&key), id)).collect(),
            dials_any_key,
            algorithms: provider.signature_verification_algorithms,
        });
        let secret = PrivatePkcs8KeyDer::from([SECRET_PREFIX, key.as_bytes()].concat());
        let identity = Arc::new(CertifiedKey::new(
            vec![public_der(&key.verifying_key()).into()],
            provider.key_provider.load_private_key(secret.into())?,
        ));

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(members.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                identity.clone(),
            )));
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(members.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(identity)));
        server.session_storage = Arc::new(NoServerSessionStorage {});
        server.send_tls13_tickets = 0;

        Ok(Self { connector: Arc::new(client).into(), server: Arc::new(server), members })
    }

    /// The validator whose key the other end of a finished handshake proved.
    pub fn peer_of(&self, session: &CommonState) -> Option<NodeId> {
        self.members.owner_of(session.peer_certificates()?.first()?).ok()
    }
}

/// The key that the other end of a finished handshake proved.
pub(crate) fn proven_key(session: &CommonState) -> Option<[u8; 32]> {
    session.peer_certificates()?.first()?.strip_prefix(PUBLIC_PREFIX)?.try_into().ok()
}

fn public_der(key: &VerifyingKey) -> Vec<u8> {
    [PUBLIC_PREFIX, key.as_bytes()].concat()
}

/// Accepts exactly the listed nodes' keys.
#[derive(Debug)]
struct Members {
    by_key: BTreeMap<Vec<u8>, NodeId>,
    dials_any_key: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Members {
    fn owner_of(&self, key: &CertificateDer<'_>) -> Result<NodeId, Error> {
        self.by_key.get(key.as_ref()).copied().ok_or(CertificateError::UnknownIssuer.into())
    }

    fn verify(
        &self,
        message: &[u8],
        key: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let key = key.as_ref().into();
        verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
    }
}

/// The methods that the verifiers of servers and of clients have in common.
macro_rules! signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.verify(message, key, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Members {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if !self.dials_any_key {
            self.owner_of(key)?;
        }
        Ok(ServerCertVerified::assertion())
    }

    signature_checks!();
}

impl ClientCertVerifier for Members {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.owner_of(key).map(|_| ClientCertVerified::assertion())
    }

    signature_checks!();
}
