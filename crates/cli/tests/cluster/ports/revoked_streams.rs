//! Tokens and certificates are taken away in each way, at the TLS ports of a validator, a mirror and a gateway,
//! while their holders have open streams there.

use std::fs;

use futures::future::BoxFuture;
use futures::{FutureExt, stream};
use rustix::process::Signal;
use tidelog_api::tidelog_client::TidelogClient;
use tidelog_core::Digest;
use tidelog_gateway::api::gateway_client::GatewayClient;
use tokio::time::timeout;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity};
use tonic::{Code, Request, Response, Streaming};

use crate::gateway::harness::start;
use crate::harness::{Cluster, TIMEOUT, until};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Port {
    Node(usize),
    Gateway,
}

const MIRROR: Port = Port::Node(4);
const PORTS: [Port; 3] = [Port::Node(2), MIRROR, Port::Gateway];
const GATEWAY: [&str; 2] = ["--applications=applications.toml", "--listen-identity=port.pem"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Stays,
    /// The charter drops its member. A gateway's applications have none.
    LosesMember(&'static str),
    Unlisted,
    GetsAnotherCredential,
    LosesRights,
}

const FATES: [Fate; 7] = [
    Fate::Stays,
    Fate::LosesMember("node-3"),
    Fate::LosesMember("mirror-5"),
    Fate::LosesMember("payer-1"),
    Fate::Unlisted,
    Fate::GetsAnotherCredential,
    Fate::LosesRights,
];

struct Holder {
    name: String,
    token: String,
    port: Port,
    fate: Fate,
    writes: bool,
    certificate: Option<rcgen::CertifiedKey<rcgen::KeyPair>>,
}

fn holders(cluster: &Cluster) -> Vec<Holder> {
    let mut all = Vec::new();
    for (port, fate) in PORTS.into_iter().flat_map(|port| FATES.map(|fate| (port, fate))) {
        for (writes, has_certificate) in
            [(false, false), (false, true), (true, false), (true, true)]
        {
            let name = format!("holder-{}", all.len());
            let certificate = has_certificate
                .then(|| rcgen::generate_simple_self_signed([name.clone()]).unwrap());
            let token = match port {
                MIRROR => cluster.ok(&["token", "--config", &cluster.config(4)]).trim().into(),
                _ => name.clone(),
            };
            all.push(Holder { name, token, port, fate, writes, certificate });
        }
    }
    all.retain(|it| !matches!((it.port, it.fate), (Port::Gateway, Fate::LosesMember(_))));
    all.retain(|it| !(it.port == MIRROR && it.writes));
    all
}

/// Completes when its stream ends.
type Open = BoxFuture<'static, ()>;

fn drained<T: Send + 'static>(answers: Response<Streaming<T>>) -> Open {
    let mut answers = answers.into_inner();
    async move { while let Ok(Some(_)) = answers.message().await {} }.boxed()
}

impl Holder {
    fn entry(&self, is_revoked: bool) -> String {
        let is = |fate| is_revoked && self.fate == fate;
        let (table, writing) = match self.port {
            Port::Node(_) => ("port.clients", "submit"),
            Port::Gateway => ("application", "pay"),
        };
        let (kind, secret) = match &self.certificate {
            Some(it) => ("certificate", &it.cert.der()[..]),
            None => ("token", self.token.as_bytes()),
        };
        let hash = Digest::of(&secret[usize::from(is(Fate::GetsAnotherCredential))..]);
        let right = [if self.writes { writing } else { "read" }];
        let (name, rights) = (&self.name, &right[usize::from(is(Fate::LosesRights))..]);
        let entry = format!(
            "[[{table}]]\nname = '{name}'\n{kind}_sha256 = '{hash}'\nrights = {rights:?}\n"
        );
        match self.fate {
            Fate::Unlisted if is_revoked => String::new(),
            Fate::LosesMember(member) => format!("{entry}member = '{member}'\n"),
            _ => entry,
        }
    }

    fn request<T>(&self, message: T) -> Request<T> {
        let (mut request, token) = (Request::new(message), format!("Bearer {}", self.token));
        if self.certificate.is_none() {
            request.metadata_mut().insert("authorization", token.parse().unwrap());
        }
        request
    }

    /// Opens the stream that its right allows, on a connection of its own, once the port serves.
    async fn open(&self, cluster: &Cluster) -> Result<Open, Code> {
        let trusted = Certificate::from_pem(fs::read(cluster.path("port.pem")).unwrap());
        let mut tls = ClientTlsConfig::new().ca_certificate(trusted);
        if let Some(it) = &self.certificate {
            tls = tls.identity(Identity::from_pem(it.cert.pem(), it.signing_key.serialize_pem()));
        }
        let port = match self.port {
            Port::Node(node) => cluster.client_port(node),
            Port::Gateway => cluster.spare_port(),
        };
        let endpoint = Channel::from_shared(format!("https://127.0.0.1:{port}")).unwrap();
        let channel = endpoint.tls_config(tls).unwrap().connect_lazy();
        let (mut node, mut gateway) =
            (TidelogClient::new(channel.clone()), GatewayClient::new(channel));
        let insist = async {
            loop {
                let opened = match (self.port, self.writes) {
                    (Port::Node(_), true) => {
                        node.submit(self.request(stream::pending())).await.map(drained)
                    }
                    (Port::Gateway, true) => {
                        gateway.submit(self.request(stream::pending())).await.map(drained)
                    }
                    (Port::Node(_), false) => {
                        let read = tidelog_api::ReadRequest { follow: true, ..Default::default() };
                        node.read(self.request(read)).await.map(drained)
                    }
                    (Port::Gateway, false) => {
                        let read = tidelog_gateway::api::ReadRequest {
                            follow: true,
                            ..Default::default()
                        };
                        gateway.read(self.request(read)).await.map(drained)
                    }
                };
                match opened.map_err(|status| status.code()) {
                    Err(Code::Unavailable) => tokio::time::sleep(TIMEOUT / 1000).await,
                    outcome => return outcome,
                }
            }
        };
        timeout(TIMEOUT, insist).await.expect("the port never serves")
    }

    async fn assert_fate(&self, cluster: &Cluster) {
        let expected = match self.fate {
            Fate::Stays => None,
            Fate::LosesRights => Some(Code::PermissionDenied),
            _ => Some(Code::Unauthenticated),
        };
        assert_eq!(
            self.open(cluster).await.err(),
            expected,
            "{:?}: {}",
            self.port,
            self.entry(false)
        );
    }
}

fn list(cluster: &Cluster, holders: &[Holder], are_revoked: bool) {
    for port in PORTS {
        let entries = holders.iter().filter(|it| it.port == port).map(|it| it.entry(are_revoked));
        let (path, head) = match port {
            Port::Gateway => (cluster.path("applications.toml"), String::new()),
            Port::Node(node) => {
                let path = cluster.path(&cluster.config(node));
                let settings = fs::read_to_string(&path).unwrap();
                let tls = "\n[port]\ncertificate = '../../port.pem'\nkey = '../../port.pem'\n";
                (path, settings.split(tls).next().unwrap().to_owned() + tls)
            }
        };
        fs::write(path, head + &String::from_iter(entries)).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn each_revocation_ends_its_holders_streams_and_no_others_and_outlasts_a_restart() {
    let mut cluster = Cluster::created_with_mirrors(4, 2);
    let holders = holders(&cluster);
    let port = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    fs::write(cluster.path("port.pem"), port.cert.pem() + &port.signing_key.serialize_pem())
        .unwrap();
    cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--agree=0"]);
    list(&cluster, &holders, false);
    (0..6).for_each(|node| cluster.start(node));
    [0, 1, 3].into_iter().for_each(|node| cluster.until_ready(node));
    let (gateway, _) = start(&cluster, &GATEWAY);
    let mut streams = Vec::new();
    for holder in &holders {
        streams.push((holder, tokio::spawn(holder.open(&cluster).await.unwrap())));
    }
    let mut assert_out = async |cluster: &Cluster, is_out: fn(Fate) -> bool| {
        for (holder, stream) in Vec::from_iter(streams.extract_if(.., |it| is_out(it.0.fate))) {
            assert!(timeout(TIMEOUT, stream).await.is_ok(), "still open: {}", holder.entry(false));
            holder.assert_fate(cluster).await;
        }
        for (holder, stream) in &streams {
            assert!(!stream.is_finished(), "{:?} has closed {}", holder.port, holder.entry(false));
        }
    };

    let spare = cluster.spare_port();
    let (peer, url) =
        (format!("127.0.0.1:{}", spare + 1), format!("http://127.0.0.1:{}", spare + 2));
    cluster.ok(&["charter", "enrol", "bank", "--peer", &peer, "--client", &url]);
    cluster.change_charter(&[
        "--seat=3=bank.member",
        "--remove-mirror=mirror-5",
        "--strike-key=payer-1=all",
    ]);
    assert_out(&cluster, |fate| matches!(fate, Fate::LosesMember(_))).await;

    list(&cluster, &holders, true);
    [2, 4].into_iter().for_each(|node| cluster.signal(node, Signal::HUP));
    gateway.signal(Signal::HUP);
    assert_out(&cluster, |fate| fate != Fate::Stays).await;

    for node in [2, 4] {
        until("the proofs are stored", || cluster.data(node).join("handovers").exists());
        cluster.kill(node);
        cluster.start(node);
    }
    drop(gateway);
    let _gateway = start(&cluster, &GATEWAY);
    for holder in &holders {
        holder.assert_fate(&cluster).await;
    }
}
