//! TLS, credentials, rights and limits.

use rcgen::{CertifiedKey, KeyPair, generate_simple_self_signed};
use tempfile::TempDir;
use tidelog_client::{Client, Credentials, Error, Identity, Options, Read};
use tidelog_core::{Digest, ValidatorId};
use tidelog_node::port::{ClientEntry, PortConfig, Right};
use tidelog_store::durable::{PRIVATE, write_file};
use tokio::net::TcpStream;

use crate::cluster::{Cluster, eventually, own_address, payments, pinned, read, save};

/// A cluster whose validator 0 has TLS, and knows a gateway's certificate and three tokens.
struct Locked {
    cluster: Cluster,
    port_pem: String,
    gateway: CertifiedKey<KeyPair>,
    _files: TempDir,
}

impl Locked {
    async fn start() -> Self {
        let address = own_address();
        let port = generate_simple_self_signed([address.to_string()]).unwrap();
        let gateway = generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let files = TempDir::new().unwrap();
        let write = |name: &str, pem: String| {
            write_file(&files.path().join(name), pem.as_bytes(), PRIVATE).unwrap();
            Some(files.path().join(name))
        };
        let token = |name: &str, rights: &[Right]| ClientEntry {
            name: name.into(),
            token_sha256: Some(Digest::of(name.as_bytes())),
            rights: rights.to_vec(),
            ..ClientEntry::default()
        };
        let clients = vec![
            ClientEntry {
                token_sha256: None,
                certificate_sha256: Some(Digest::of(gateway.cert.der())),
                ..token("gateway", &[Right::Submit, Right::Read])
            },
            ClientEntry { requests: Some(1), ..token("auditor", &[Right::Read]) },
            token("teller", &[Right::Submit]),
            ClientEntry { submit_bytes_per_s: Some(1), ..token("intern", &[Right::Submit]) },
        ];
        let certificate = write("port.pem", port.cert.pem());
        let key = write("port.key", port.signing_key.serialize_pem());
        let cluster = Cluster::start_at(
            address,
            PortConfig { certificate, key, clients: Some(clients) },
            None,
        );
        let locked = Self { cluster, port_pem: port.cert.pem(), gateway, _files: files };
        let teller = locked.with_token("teller");
        eventually(async || teller.status(ValidatorId(0)).await.ok()).await;
        locked
    }

    fn client(&self, credentials: Credentials) -> Client {
        let ca_pem = Some(self.port_pem.clone().into_bytes());
        self.cluster
            .client(Options { credentials: Credentials { ca_pem, ..credentials }, ..pinned(0) })
    }

    fn with_token(&self, token: &str) -> Client {
        self.client(Credentials { token: Some(token.into()), ..Credentials::default() })
    }

    fn with_certificate(&self, holder: &CertifiedKey<KeyPair>) -> Client {
        let identity = Identity::from_pem(holder.cert.pem(), holder.signing_key.serialize_pem());
        self.client(Credentials { identity: Some(identity), ..Credentials::default() })
    }

    async fn https(&self, method: &str, path: &str, token: &str) -> reqwest::Response {
        let trusted = reqwest::Certificate::from_pem(self.port_pem.as_bytes()).unwrap();
        let client =
            reqwest::Client::builder().no_proxy().tls_certs_only([trusted]).build().unwrap();
        let url = format!("https://{}{path}", self.cluster.addresses[0]);
        let request = client.request(method.parse().unwrap(), url).bearer_auth(token);
        request.body("pay alice".repeat(100)).send().await.unwrap()
    }
}

fn is_denied<T>(result: Result<T, Error>) -> bool {
    matches!(result, Err(Error::Denied { .. }))
}

#[tokio::test]
async fn a_stranger_gets_nothing_but_the_probes() {
    let locked = Locked::start().await;
    let other_certificate = generate_simple_self_signed(["gateway".to_owned()]).unwrap();
    let strangers = [
        locked.client(Credentials::default()),
        locked.with_token("guess"),
        locked.with_certificate(&other_certificate),
    ];
    for stranger in strangers {
        assert!(is_denied(stranger.submit("pay mallory".into()).await));
        assert!(is_denied(read(&stranger, Read { follow: true, ..Read::default() }).await));
        assert!(is_denied(stranger.status(ValidatorId(0)).await));
    }
    for path in ["/v1/log", "/v1/receipts/0/0", "/v1/status", "/metrics"] {
        assert_eq!(locked.https("GET", path, "guess").await.status(), 401, "{path}");
    }
    assert_eq!(locked.https("POST", "/v1/transactions", "guess").await.status(), 401);
    assert_eq!(locked.https("GET", "/livez", "guess").await.status(), 200);
    assert!(locked.cluster.pinned(0).status(ValidatorId(0)).await.is_err(), "plain text");
}

#[tokio::test]
async fn each_client_has_only_its_own_rights() {
    let locked = Locked::start().await;
    let (teller, auditor) = (locked.with_token("teller"), locked.with_token("auditor"));
    let gateway = locked.with_certificate(&locked.gateway);
    let from = teller.submit("pay alice".into()).await.unwrap().position;
    gateway.submit("pay bob".into()).await.unwrap();

    let current = Read { from, current: true, ..Read::default() };
    assert!(is_denied(read(&teller, current).await));
    assert!(is_denied(auditor.submit("pay mallory".into()).await));
    assert_eq!(read(&auditor, current).await.unwrap().len(), 2);
    assert_eq!(read(&gateway, current).await.unwrap().len(), 2);
    assert_eq!(locked.https("GET", "/v1/log", "teller").await.status(), 403);
}

#[tokio::test]
async fn a_client_over_its_limits_is_told_to_wait_and_nobody_else_is() {
    let locked = Locked::start().await;
    let teller = locked.with_token("teller");
    teller.submit("validator 0 is up".into()).await.unwrap();
    assert_eq!(locked.https("POST", "/v1/transactions", "intern").await.status(), 200);
    let second = locked.https("POST", "/v1/transactions", "intern").await;
    assert_eq!(second.status(), 429);
    assert_eq!(second.headers()["retry-after"], "1");

    let mut follower = locked.with_token("auditor").read(Read { follow: true, ..Read::default() });
    follower.next().await.unwrap().unwrap();
    assert_eq!(locked.https("GET", "/v1/log", "auditor").await.status(), 429);
    save(&teller, &payments(0..1000)).await;
}

#[tokio::test]
async fn strangers_that_hold_connections_open_do_not_keep_a_client_out() {
    let locked = Locked::start().await;
    let mut held = Vec::new();
    for _ in 0..4200 {
        held.push(TcpStream::connect(&locked.cluster.addresses[0]).await.unwrap());
    }
    locked.with_token("teller").submit("pay alice".into()).await.unwrap();
}
