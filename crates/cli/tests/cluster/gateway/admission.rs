//! Gateways that no access list names, at ports that admit them by their keys in the charter (rule Y7).

use std::fs;
use std::sync::Arc;

use rustix::process::Signal;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tidelog_client::{Client, Credentials, Error, MemberKeys, Options, Read, Right};
use tidelog_core::{
    Binding, Digest, KEY_PROOF_ALPN, KeyOffer, PayerKey, PayerProof, Protocol, ValidatorId,
    ViewKey, ViewKeyFile, ViewProof, read_secret,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use super::handovers::Load;
use super::harness::*;
use crate::earlier_log::EarlierLog;
use crate::harness::{Cluster, TIMEOUT, until};

pub const CA: [&str; 2] = ["--ca", "port.pem"];
const PAYEE: [&str; 4] = ["--ca", "port.pem", "--view-keys", ".tidelog/payer-1/view.keys"];

/// Starts the first `nodes` of `cluster` with TLS. Each lists only `operator.pem`, and these `entries`.
pub fn start_locked(mut cluster: Cluster, nodes: usize, entries: &str) -> Cluster {
    let certify = || rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (port, operator, unlisted) = (certify(), certify(), certify());
    let (pem, key) = (cluster.path("port.pem"), cluster.path("port.key"));
    fs::write(&pem, port.cert.pem()).unwrap();
    fs::write(&key, port.signing_key.serialize_pem()).unwrap();
    for (name, it) in [("operator.pem", &operator), ("unlisted.pem", &unlisted)] {
        fs::write(cluster.path(name), it.cert.pem() + &it.signing_key.serialize_pem()).unwrap();
    }
    let hash = Digest::of(operator.cert.der());
    let locked = format!(
        "[port]\ncertificate = {pem:?}\nkey = {key:?}\n[[port.clients]]\nname = 'operator'\n\
         certificate_sha256 = '{hash}'\nrights = ['submit', 'read']\n{entries}\n[listen]"
    );
    for node in 0..nodes {
        let address = format!("://127.0.0.1:{}", cluster.client_port(node));
        cluster.edit(
            ".tidelog/cluster.toml",
            &format!("http{address}"),
            &format!("https{address}"),
        );
        cluster.edit(&cluster.config(node), "[listen]", &locked);
    }
    (0..nodes).for_each(|node| cluster.start(node));
    for node in ["0", "1", "2", "3"] {
        let submit = ["submit", "up", "--via", node, "--identity", "operator.pem", CA[0], CA[1]];
        until("it saves", || cluster.run(&submit, b"").status.success());
    }
    cluster
}

fn with_three_payers() -> Cluster {
    let cluster = Cluster::empty(4);
    cluster.ok(&[
        "dev",
        "--no-run",
        "--payers=3",
        &format!("--base-port={}", cluster.client_port(0)),
    ]);
    cluster
}

/// A client of validator 0 that proves the key in this file of `.tidelog`.
fn holder_of(cluster: &Cluster, file: &str) -> Client {
    let path = cluster.path(&format!(".tidelog/{file}"));
    let keys = match file.ends_with(ViewKeyFile::NAME) {
        true => MemberKeys::new(None, ViewKeyFile::read(&path).unwrap().keys, Vec::new()),
        false => {
            let key: PayerKey = read_secret(&path).unwrap();
            MemberKeys::new(Some(Arc::new(key)), Vec::new(), Vec::new())
        }
    };
    proving(cluster, keys)
}

fn proving(cluster: &Cluster, keys: Arc<MemberKeys>) -> Client {
    let trust = Credentials::read(None, None, Some(&cluster.path("port.pem"))).unwrap();
    let credentials = Credentials { member_keys: Some(keys), ..trust };
    let options = Options { failover: false, timeout: TIMEOUT, credentials, ..Options::default() };
    Client::of(cluster_file(cluster), options).unwrap()
}

/// Whether validator 0 lets `client` submit, and whether it lets it read.
async fn rights(client: &Client) -> [bool; 2] {
    let has = async |right| {
        let judge = async {
            loop {
                match client.try_right(ValidatorId(0), right).await {
                    Ok(()) => return true,
                    Err(Error::Denied { .. }) => return false,
                    Err(_) => tokio::task::yield_now().await,
                }
            }
        };
        tokio::time::timeout(TIMEOUT, judge).await.unwrap()
    };
    [has(Right::Submit).await, has(Right::Read).await]
}

/// Follows the log, once it has had a page, and returns the error that ends that.
async fn follow(client: Client) -> tokio::task::JoinHandle<Error> {
    let mut reader = client.read(Read { follow: true, ..Read::default() });
    reader.next().await.unwrap().unwrap();
    tokio::spawn(async move {
        loop {
            if let Err(error) = reader.next().await.unwrap() {
                return error;
            }
        }
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payer_and_a_payee_that_nobody_lists_use_validators_mirrors_and_shards() {
    let mut cluster = start_locked(Cluster::created_with_shards(4, 1, 2), 7, "");
    // Its certificate has been renewed, and nobody has been told.
    let (_payer, payer) = start(&cluster, &[CA[0], CA[1], "--identity", "unlisted.pem"]);
    let (_payee, payee) = start_with(&cluster, 1, &PAYEE);
    let first = payer.pay("first", "?to=payer-1", "10").await;
    cluster.kill(0);
    let second = payer.pay("second", "?to=payer-1", "20").await;
    cluster.start(0);
    let paid = [(position(&first), "10".into()), (position(&second), "20".into())];
    assert_eq!(payee.log(0, "&topic=payer-1").await, paid);

    // A mirror can stand in for its shards, so each node is asked by itself.
    cluster.ok(&["view-key", "new", "payer-1", "--dir", ".tidelog/payer-1"]);
    for wanted in [["200", "401"], ["401", "200"]] {
        let keys = ViewKeyFile::read(&cluster.path(PAYEE[3])).unwrap().keys;
        for node in 1..7 {
            let status = async |key| {
                let (mut stream, binding) = connect(&cluster, node).await;
                let proof = ViewProof::new(key, challenge(&mut stream).await, &binding);
                status_after(stream, &[&[1], proof.0.as_flattened()].concat()).await
            };
            let follows =
                async { while [status(&keys[0]).await, status(&keys[1]).await] != wanted {} };
            tokio::time::timeout(TIMEOUT, follows).await.unwrap();
        }
        if wanted[0] == "200" {
            cluster.change_charter(&["--party=payer-1.party"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_charter_ends_the_admission_of_the_keys_that_it_drops_also_on_open_streams() {
    let mut cluster = start_locked(with_three_payers(), 4, "");
    let files =
        ["payer-0/spare-1.key", "payer-1/view.keys", "payer-2/payer.key", "payer-2/view.keys"];
    let dropped = files.map(|file| holder_of(&cluster, file));
    assert_eq!([rights(&dropped[0]).await, rights(&dropped[1]).await], [[true; 2], [false, true]]);
    let streams = futures::future::join_all(dropped.iter().cloned().map(follow)).await;
    let (_payer, payer) = start(&cluster, &CA);
    let (_payee, payee) = start_with(&cluster, 1, &PAYEE);
    payer.pay("before", "?to=payer-1", "10").await;
    assert_eq!(payee.log(0, "&topic=payer-1").await.len(), 1);

    let load = Load::start(&payer, "load");
    cluster.ok(&["view-key", "new", "payer-1", "--dir", ".tidelog/payer-1"]);
    cluster.change_charter(&[
        "--party=payer-1.party",
        "--strike-key=payer-0=1",
        "--strike-key=payer-2=all",
    ]);
    for (stream, client) in streams.into_iter().zip(&dropped) {
        let ending = tokio::time::timeout(TIMEOUT, stream).await.unwrap().unwrap();
        assert!(ending.to_string().contains("denies access"), "{ending}");
        assert_eq!(rights(client).await, [false; 2]);
    }
    load.end().await;
    // The payee's gateway has found its new key by itself.
    payer.pay("after", "?to=payer-1", "20").await;
    assert_eq!(payee.log(0, "&topic=payer-1").await.len(), 2);

    // It has nobody from whom it could learn of the charter again.
    (0..4).for_each(|node| cluster.kill(node));
    cluster.start(0);
    for client in &dropped {
        assert_eq!(rights(client).await, [false; 2]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_supervisor_is_admitted_by_its_oldest_key_among_those_of_any_number_of_parties() {
    let cluster = start_locked(Cluster::created(4), 4, "");
    for (parties, each) in [(1, 300), (40, 3), (200, 8)] {
        let mut keys = ViewKeyFile::read(&cluster.path(PAYEE[3])).unwrap().keys;
        let unlisted = |it| ViewKey { party: format!("p{}", it % parties), secret: rand::random() };
        keys.extend((0..parties * each).map(unlisted));
        let client = proving(&cluster, MemberKeys::new(None, keys, Vec::new()));
        assert_eq!(rights(&client).await, [false, true], "{parties} parties");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_payee_that_was_down_for_a_rotation_and_one_that_gets_its_key_late_are_admitted() {
    let cluster = start_locked(Cluster::created(4), 4, "");
    fs::copy(cluster.path(PAYEE[3]), cluster.path("late.keys")).unwrap();
    cluster.ok(&["view-key", "new", "payer-1", "--dir", ".tidelog/payer-1"]);
    cluster.change_charter(&["--party=payer-1.party"]);
    let (_payer, payer) = start(&cluster, &CA);
    payer.pay("key", "?to=payer-1", "10").await;
    let (_payee, payee) = start_with(&cluster, 1, &PAYEE);
    assert_eq!(payee.log(0, "&topic=payer-1").await.len(), 1);

    let (_late, late) = start_with(&cluster, 2, &[CA[0], CA[1], "--view-keys", "late.keys"]);
    let (status, problem) = send(late.get("/v1/log?topic=payer-1")).await;
    assert!(status == 503 && problem.to_string().contains("denies access"), "{problem}");
    fs::copy(cluster.path(PAYEE[3]), cluster.path("late.keys")).unwrap();
    assert_eq!(late.log(0, "&topic=payer-1").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_entry_with_a_members_name_gives_its_keys_their_rights_and_their_one_rate() {
    let entries = "[[port.clients]]\nname = '*'\ncharter_keys = true\nrights = ['read', 'submit']\n\
                   [[port.clients]]\nname = 'payer-2'\ncharter_keys = true\nrights = []\n\
                   [[port.clients]]\nname = 'payer-1'\ncharter_keys = true\nrights = ['read']\n\
                   [[port.clients]]\nname = 'payer-0'\nrights = ['read', 'submit']\n\
                   submit_bytes_per_s = 1\ntoken_sha256 = 'HASH'";
    let entries = entries.replace("HASH", &Digest::of(b"secret").to_string());
    let cluster = start_locked(with_three_payers(), 4, &entries);
    let [limited, reading, other] =
        [0, 1, 2].map(|payer| holder_of(&cluster, &format!("payer-{payer}/payer.key")));
    assert_eq!([rights(&reading).await, rights(&other).await], [[false, true], [false; 2]]);

    // One receipt takes hours of that rate, from the payer's other keys too.
    limited.submit(b"first".to_vec().into()).await.unwrap();
    let spare: PayerKey = read_secret(&cluster.path(SPARE[1])).unwrap();
    let (mut stream, binding) = connect(&cluster, 0).await;
    let post = "POST /v1/transactions HTTP/1.0\r\ncontent-length: 6\r\n\r\nsecond";
    stream.write_all(&[payer_proof(&spare, &binding), post.into()].concat()).await.unwrap();
    let mut answer = String::new();
    _ = stream.read_to_string(&mut answer).await;
    assert!(answer.contains(" 429 ") && answer.contains("payer-0"), "{answer}");

    let stream = follow(reading).await;
    cluster.edit(&cluster.config(0), "rights = ['read']\n", "rights = []\n");
    cluster.signal(0, Signal::HUP);
    let ending = tokio::time::timeout(TIMEOUT, stream).await.unwrap().unwrap();
    assert!(ending.to_string().contains("denies access"), "{ending}");

    // The entry with the token admits no key by itself.
    let all = "'*'\ncharter_keys = true\nrights = ";
    cluster.edit(&cluster.config(0), &format!("{all}['read', 'submit']"), &format!("{all}[]"));
    cluster.signal(0, Signal::HUP);
    let denied = async { while rights(&limited).await != [false; 2] {} };
    tokio::time::timeout(TIMEOUT, denied).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_firm_that_is_only_paid_reads_until_its_key_is_struck_off_whichever_nodes_leave() {
    let mut cluster = Cluster::mirrored(1);
    for name in ["mirror-4", "crow"] {
        cluster.ok(&["view-key", "new", name, "--dir", &format!(".tidelog/keys-{name}")]);
    }
    cluster.change_charter(&["--party", "mirror-4.party", "crow.party"]);
    cluster.change_charter(&["--remove-mirror=mirror-4", "--agree=0", "--strike-key=crow=all"]);
    (0..4).for_each(|node| until("it has entered", || cluster.status(node)["epoch"] == 2));
    (0..5).for_each(|node| cluster.kill(node));
    let certified = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let (pem, key) = (cluster.path("port.pem"), cluster.path("port.key"));
    fs::write(&pem, certified.cert.pem()).unwrap();
    fs::write(&key, certified.signing_key.serialize_pem()).unwrap();
    let locked = format!("[port]\ncertificate = {pem:?}\nkey = {key:?}\nclients = []\n[listen]");
    cluster.edit(&cluster.config(0), "[listen]", &locked);
    cluster.start(0);
    let listens = || std::net::TcpStream::connect(("127.0.0.1", cluster.client_port(0))).is_ok();
    until("it listens", listens);
    for (name, wanted) in [("mirror-4", "200"), ("crow", "401")] {
        let file = cluster.path(&format!(".tidelog/keys-{name}/view.keys"));
        let key = ViewKeyFile::read(&file).unwrap().keys.remove(0);
        let (mut stream, binding) = connect(&cluster, 0).await;
        let proof = ViewProof::new(&key, challenge(&mut stream).await, &binding);
        assert_eq!(status_after(stream, &[&[1], proof.0.as_flattened()].concat()).await, wanted);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_gives_no_right_to_a_firm_that_the_list_has_left_out_or_limited() {
    let hash = Digest::of(b"secret");
    let limited = format!(
        "[[port.clients]]\nname = 'its gateway'\nmember = 'payer-0'\nrights = ['submit']\n\
         token_sha256 = '{hash}'"
    );
    let cluster = start_locked(EarlierLog::under(Protocol::TIMED).cut_over(), 4, &limited);
    let firms = [0, 1].map(|payer| holder_of(&cluster, &format!("payer-{payer}/payer.key")));
    assert_eq!([rights(&firms[0]).await, rights(&firms[1]).await], [[false; 2]; 2]);

    let all = "[[port.clients]]\nname = '*'\ncharter_keys = true\nrights = ['submit', 'read']";
    cluster.edit(&cluster.config(0), &limited, all);
    cluster.signal(0, Signal::HUP);
    let admitted = async { while rights(&firms[1]).await != [true; 2] {} };
    tokio::time::timeout(TIMEOUT, admitted).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_admits_nobody_on_another_connection_though_its_challenge_is_passed_on() {
    let cluster = start_locked(Cluster::created(4), 4, "");
    let key: PayerKey = read_secret(&cluster.path(PAYER[1])).unwrap();
    let view_key = ViewKeyFile::read(&cluster.path(PAYEE[3])).unwrap().keys.remove(0);
    let (own, seen) = connect(&cluster, 0).await;
    assert_eq!(status_after(own, &payer_proof(&key, &seen)).await, "200");
    for node in [0, 1] {
        let (stream, _) = connect(&cluster, node).await;
        assert_eq!(status_after(stream, &payer_proof(&key, &seen)).await, "");

        let (stream, binding) = connect(&cluster, node).await;
        let mut widened = PayerProof::new(&key, &seen);
        widened.connections.push(binding.digest());
        assert_eq!(status_after(stream, &widened.to_bytes()).await, "");

        let (mut stream, _) = connect(&cluster, node).await;
        let proof = ViewProof::new(&view_key, challenge(&mut stream).await, &seen);
        assert_eq!(status_after(stream, &[&[1], proof.0.as_flattened()].concat()).await, "");
    }
    let (stream, binding) = connect(&cluster, 0).await;
    let unlisted = PayerKey { secret: [7; 32] };
    assert_eq!(status_after(stream, &payer_proof(&unlisted, &binding)).await, "401");
    let (stream, _) = connect(&cluster, 0).await;
    assert_eq!(status_after(stream, &[KeyOffer::Nothing as u8]).await, "401");
}

async fn connect(cluster: &Cluster, node: usize) -> (TlsStream<TcpStream>, Binding) {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_file(cluster.path("port.pem")).unwrap()).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = rustls::ClientConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap();
    let mut config = config.with_root_certificates(roots).with_no_client_auth();
    config.alpn_protocols = vec![KEY_PROOF_ALPN.into()];
    let socket = TcpStream::connect(("127.0.0.1", cluster.client_port(node))).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let stream = connector.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
    let binding = stream.get_ref().1.export_keying_material([0; 32], Binding::LABEL, None);
    (stream, Binding(binding.unwrap()))
}

fn payer_proof(key: &PayerKey, binding: &Binding) -> Vec<u8> {
    PayerProof::new(key, binding).to_bytes()
}

async fn challenge(stream: &mut TlsStream<TcpStream>) -> [u8; 32] {
    let mut challenge = [0; 32];
    stream.write_u8(KeyOffer::View as u8).await.unwrap();
    stream.read_exact(&mut challenge).await.unwrap();
    challenge
}

/// The status with which a request is answered after `proof`. It is empty if the port hangs up.
async fn status_after(mut stream: TlsStream<TcpStream>, proof: &[u8]) -> String {
    stream.write_all(&[proof, b"GET /v1/status HTTP/1.0\r\n\r\n"].concat()).await.unwrap();
    let mut answer = String::new();
    _ = stream.read_to_string(&mut answer).await;
    answer.split(' ').nth(1).unwrap_or_default().into()
}
