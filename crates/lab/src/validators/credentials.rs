//! The TLS certificates of the validators' client ports, and of their clients.
//!
//! The keys of the authority and of all clients follow from the scenario's seed, so a client trusts, and is
//! known to, the validators of every machine without anything being passed around.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use rand::RngExt;
use rcgen::{
    BasicConstraints, Certificate, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair,
};
use tidelog_core::Digest;
use tidelog_node::port::{ClientEntry, PortConfig, Right};
use tidelog_store::durable::{PRIVATE, write_file};

use crate::clients::traffic::{Source, Traffic};
use crate::scenario::Scenario;

/// What comes before the 32 bytes of an Ed25519 key in PKCS #8 (RFC 8410).
const ED25519_PKCS8: [u8; 16] =
    [0x30, 0x2e, 2, 1, 0, 0x30, 5, 6, 3, 0x2b, 0x65, 0x70, 4, 0x22, 4, 0x20];
/// The lab's readers and probes share one certificate, and are many.
const LAB_REQUESTS: u32 = 4096;

/// Signs the ports' certificates, and makes the clients'.
pub struct Authority<'a> {
    scenario: &'a Scenario,
    issuer: CertifiedIssuer<'static, KeyPair>,
}

impl<'a> Authority<'a> {
    /// That of `scenario`.
    pub fn new(scenario: &'a Scenario) -> anyhow::Result<Self> {
        let key = seeded_key(scenario, "authority")?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "tidelog-lab");
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Ok(Self { scenario, issuer: CertifiedIssuer::self_signed(params, key)? })
    }

    /// The certificate by which the ports are trusted, in PEM.
    pub fn pem(&self) -> String {
        self.issuer.pem()
    }

    /// The certificate and the key, in PEM, of one client of a load, or else of the lab's readers and probes.
    pub fn identity(&self, client: Option<&Source>) -> anyhow::Result<String> {
        let (certificate, key) = self.certify(client)?;
        Ok(certificate.pem() + &key.serialize_pem())
    }

    /// Locks a port that is called at `ips`, and writes its certificate and key into `folder`.
    pub fn port(&self, ips: &[IpAddr], folder: &Path) -> anyhow::Result<PortConfig> {
        let key = KeyPair::generate()?;
        let names: Vec<_> = ips.iter().map(IpAddr::to_string).collect();
        let certificate = CertificateParams::new(names)?.signed_by(&key, &self.issuer)?;
        let [certificate_path, key_path] = ["port.crt", "port.key"].map(|name| folder.join(name));
        fs::create_dir_all(folder)?;
        fs::write(&certificate_path, certificate.pem())?;
        write_file(&key_path, key.serialize_pem().as_bytes(), PRIVATE)?;

        let lab = ClientEntry { requests: Some(LAB_REQUESTS), ..self.entry(None)? };
        let traffic = Traffic::new(self.scenario);
        let clients = traffic.sources().iter().map(|source| self.entry(Some(source)));
        let clients = clients.chain([Ok(lab)]).collect::<anyhow::Result<_>>()?;
        Ok(PortConfig {
            certificate: Some(certificate_path),
            key: Some(key_path),
            clients: Some(clients),
        })
    }

    fn entry(&self, client: Option<&Source>) -> anyhow::Result<ClientEntry> {
        let certificate_sha256 = Some(Digest::of(self.certify(client)?.0.der()));
        let rights = vec![Right::Submit, Right::Read];
        Ok(ClientEntry { name: name(client), certificate_sha256, rights, ..ClientEntry::default() })
    }

    /// Ed25519 signs without randomness, so every machine makes the same certificate.
    fn certify(&self, client: Option<&Source>) -> anyhow::Result<(Certificate, KeyPair)> {
        let key = seeded_key(self.scenario, &format!("key of {}", name(client)))?;
        Ok((CertificateParams::default().self_signed(&key)?, key))
    }
}

fn seeded_key(scenario: &Scenario, purpose: &str) -> anyhow::Result<KeyPair> {
    let seed: [u8; 32] = scenario.rng(purpose).random();
    Ok(KeyPair::try_from([ED25519_PKCS8.as_slice(), &seed].concat())?)
}

fn name(client: Option<&Source>) -> String {
    client.map_or("lab".into(), |source| format!("client-{}", source.client))
}
