//! A token goes only to the validator that it is for, and a port's certificate vouches only for that port.

use std::fs;
use std::process::Output;
use std::time::Duration;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use tidelog_client::{Client, Credentials, Options};
use tidelog_core::{Digest, ValidatorId};
use tokio::time::{sleep, timeout};

use crate::gateway::harness::cluster_file;
use crate::harness::{Cluster, TIMEOUT, until};

const TOKEN: [&str; 2] = ["--token-file", "token"];

/// Every port would take the token, so a command that shows it to another gets an answer there.
fn locked() -> Cluster {
    let cluster = Cluster::created(4);
    fs::write(cluster.path("token"), "sesame").unwrap();
    let hash = Digest::of(b"sesame");
    let client = format!(
        "[[port.clients]]\nname = 'ops'\ntoken_sha256 = '{hash}'\nrights = ['submit', 'read']\n[listen]"
    );
    (0..4)
        .for_each(|it| cluster.edit(&format!(".tidelog/node-{it}/node.toml"), "[listen]", &client));
    cluster
}

#[test]
fn while_home_is_away_no_other_validator_is_shown_its_token() {
    let mut cluster = locked();
    (1..4).for_each(|node| cluster.start(node));
    let submit = |flags: &[&str]| cluster.run(&[&["submit", "x"], flags, &TOKEN].concat(), b"");
    for node in ["1", "2", "3"] {
        until("it saves", || submit(&["--node", node]).status.success());
    }
    assert!(!submit(&["--node", "0"]).status.success());
    assert!(!submit(&["--node", "0", "--via", "0"]).status.success());
}

#[test]
fn a_token_for_nobody_and_flags_that_name_two_validators_are_refused() {
    let cluster = locked();
    for command in [&["submit", "x"][..], &["read"], &["gateway", "--dir", "outbox"]] {
        let refusal = |flags: &[&str]| cluster.refusal(&[command, flags].concat());
        assert!(refusal(&TOKEN).contains("which validator the token is for"));
        assert!(refusal(&["--via", "0", "--node", "1"]).contains("contradicts --via"));
    }
    let refusal = cluster.refusal(&[&["status"][..], &TOKEN].concat());
    assert!(refusal.contains("which validator the token is for"));
}

#[test]
fn an_empty_file_of_a_token_is_named_as_the_cause() {
    let cluster = locked();
    fs::write(cluster.path("token"), "\n").unwrap();
    let refusal = cluster.refusal(&[&["read", "--via", "0"][..], &TOKEN].concat());
    assert!(refusal.contains("the file of the token is empty"), "{refusal}");
}

fn port_of(hosts: &[&str]) -> CertificateParams {
    let mut params =
        CertificateParams::new(Vec::from_iter(hosts.iter().map(|&it| it.into()))).unwrap();
    params.distinguished_name.push(DnType::CommonName, hosts[0]);
    params.is_ca = IsCa::ExplicitNoCa;
    params
}

fn self_signed(hosts: &[&str]) -> CertifiedIssuer<'static, KeyPair> {
    CertifiedIssuer::self_signed(port_of(hosts), KeyPair::generate().unwrap()).unwrap()
}

fn start_with_tls(cluster: &mut Cluster, node: usize, certificate: String, key: String) {
    let folder = format!(".tidelog/node-{node}");
    fs::write(cluster.path(&format!("{folder}/port.pem")), certificate).unwrap();
    fs::write(cluster.path(&format!("{folder}/port.key")), key).unwrap();
    let port = "[port]\ncertificate = 'port.pem'\nkey = 'port.key'\n[listen]";
    cluster.edit(&format!("{folder}/node.toml"), "[listen]", port);
    cluster.start(node);
}

fn read_trusting(cluster: &Cluster, node: usize, trusted: String) -> Output {
    fs::write(cluster.path("ports.pem"), trusted).unwrap();
    let url = format!("https://127.0.0.1:{}", cluster.client_port(node));
    cluster.run(&["read", "--via", &url, "--ca", "ports.pem"], b"")
}

#[test]
fn another_firm_that_is_trusted_cannot_pose_as_a_port() {
    let mut cluster = Cluster::created(4);
    let (acme, mallory) = (self_signed(&["127.0.0.1"]), self_signed(&["mallory.example"]));
    let key = KeyPair::generate().unwrap();
    let forged = port_of(&["127.0.0.1"]).signed_by(&key, &mallory).unwrap();
    let greedy = self_signed(&["mallory.example", "127.0.0.1"]);
    let served = [
        (acme.pem(), acme.key().serialize_pem()),
        (forged.pem(), key.serialize_pem()),
        (greedy.pem(), greedy.key().serialize_pem()),
    ];
    for (node, (certificate, key)) in served.into_iter().enumerate() {
        start_with_tls(&mut cluster, node, certificate, key);
    }
    let read = |node, trusted| read_trusting(&cluster, node, trusted);
    let renewed = port_of(&["127.0.0.1", "acme.example"]).self_signed(acme.key()).unwrap();
    until("Acme is trusted", || {
        read(0, mallory.pem() + &acme.pem() + &renewed.pem()).status.success()
    });
    until("the greedy one serves", || read(2, greedy.pem()).status.success());

    let said = |node, trusted| String::from_utf8(read(node, trusted).stderr).unwrap();
    until("the forgery is refused", || {
        said(1, acme.pem() + &mallory.pem()).contains("invalid peer certificate")
    });
    assert!(said(2, acme.pem() + &greedy.pem()).contains("both name this host"));
}

/// Acme's port has its certificate from an authority, so the client holds none to compare Mallory's with.
#[test]
fn nor_can_one_that_names_the_host_of_a_firm_with_an_authority() {
    let mut cluster = Cluster::created(4);
    let mut authority = port_of(&["acme.example"]);
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let acme = port_of(&["127.0.0.1"]).signed_by(&key, &authority).unwrap();
    let greedy = self_signed(&["mallory.example", "127.0.0.1"]);
    start_with_tls(&mut cluster, 0, acme.pem(), key.serialize_pem());
    start_with_tls(&mut cluster, 1, greedy.pem(), greedy.key().serialize_pem());
    cluster.start(2);
    let is_read = |node, trusted| read_trusting(&cluster, node, trusted).status.success();
    until("Acme is trusted", || is_read(0, authority.pem()));
    until("the greedy one serves", || is_read(1, greedy.pem()));

    let poses = is_read(1, authority.pem() + &greedy.pem());
    assert!(!poses, "a trusted certificate can name another firm's host");
}

/// Makes `hosts` those of the first validators' ports, with TLS.
fn move_ports(cluster: &Cluster, hosts: &[&str]) {
    for (node, host) in hosts.iter().enumerate() {
        let port = cluster.client_port(node);
        let (old, new) = (format!("http://127.0.0.1:{port}"), format!("https://{host}:{port}"));
        cluster.edit(".tidelog/cluster.toml", &old, &new);
    }
}

#[test]
fn certificates_that_leave_a_doubt_whose_port_a_host_is_are_refused_with_the_way_on() {
    let cluster = Cluster::created(4);
    move_ports(&cluster, &["acme.example", "mallory.example", "bob.example"]);
    let pem = |hosts: &[&str]| self_signed(hosts).pem();
    let with_the_same_names = pem(&["acme.example"]) + &pem(&["acme.example"]);
    let where_acme_has_none = pem(&["bob.example"]) + &pem(&["mallory.example", "acme.example"]);
    for trusted in [with_the_same_names, where_acme_has_none] {
        fs::write(cluster.path("ports.pem"), trusted).unwrap();
        for flag in ["--node", "--via"] {
            let refusal = cluster.refusal(&["read", "--ca", "ports.pem", flag, "0"]);
            assert!(refusal.contains("could pose as") && refusal.contains("0.pem"), "{refusal}");
        }
    }
}

/// All ports are on one host, so no name tells them apart.
#[test]
fn a_certificate_in_a_folder_vouches_for_its_validator_alone() {
    let mut cluster = Cluster::created(4);
    move_ports(&cluster, &["127.0.0.1"; 4]);
    let [acme, renewed, mallory] = [(); 3].map(|()| self_signed(&["127.0.0.1"]));
    for (node, served) in [&acme, &mallory, &mallory, &mallory].into_iter().enumerate() {
        start_with_tls(&mut cluster, node, served.pem(), served.key().serialize_pem());
    }
    fs::create_dir(cluster.path("ports")).unwrap();
    for (node, trusted) in
        [renewed.pem() + &acme.pem(), mallory.pem(), acme.pem()].iter().enumerate()
    {
        fs::write(cluster.path(&format!("ports/{node}.pem")), trusted).unwrap();
    }
    let read = |via| cluster.run(&["read", "--via", via, "--ca", "ports"], b"");
    for via in ["0", "1"] {
        until("it is trusted", || read(via).status.success());
    }
    for via in ["2", "3"] {
        until("Mallory is not taken for it", || {
            String::from_utf8(read(via).stderr).unwrap().contains("invalid peer certificate")
        });
    }
    let refusal = cluster.refusal(&["read", "--via", "https://127.0.0.1:1", "--ca", "ports"]);
    assert!(refusal.contains("give --ca that file"));
}

#[tokio::test]
async fn a_certificate_can_be_added_to_the_folder_while_a_client_runs() {
    let mut cluster = Cluster::created(4);
    move_ports(&cluster, &["127.0.0.1"; 4]);
    let port = self_signed(&["127.0.0.1"]);
    start_with_tls(&mut cluster, 0, port.pem(), port.key().serialize_pem());
    fs::create_dir(cluster.path("ports")).unwrap();
    let credentials =
        Credentials { ca_folder: Some(cluster.path("ports")), ..Credentials::default() };
    let client =
        Client::of(cluster_file(&cluster), Options { credentials, ..Options::default() }).unwrap();
    let is_untrusted = async {
        while !client.status(ValidatorId(0)).await.unwrap_err().to_string().contains("invalid peer")
        {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(TIMEOUT, is_untrusted).await.unwrap();
    fs::write(cluster.path("ports/0.pem"), port.pem()).unwrap();
    client.status(ValidatorId(0)).await.unwrap();
}

#[test]
fn a_token_file_as_windows_saves_it_holds_the_same_token() {
    let mut cluster = locked();
    (1..4).for_each(|node| cluster.start(node));
    let text = "\u{feff}sesame\r\n";
    for saved in [text.into(), Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))] {
        fs::write(cluster.path("token"), saved).unwrap();
        let submit = [&["submit", "x", "--node", "1"][..], &TOKEN].concat();
        until("it saves", || cluster.run(&submit, b"").status.success());
    }
}

#[test]
fn every_reader_refuses_a_credential_that_everybody_may_read() {
    let cluster = Cluster::created(4);
    set_mode(&cluster, "", 0o755);
    fs::write(cluster.path("open"), "hunter2").unwrap();
    set_mode(&cluster, "open", 0o644);
    let port = "[port]\ncertificate = '../../open'\nkey = '../../open'\n[listen]";
    cluster.edit(&cluster.config(0), "[listen]", port);
    let bucket = "[archive]\nbucket = 's3://b'\noptions = { endpoint = 'http://127.0.0.1:1', \
                  access_key_id = 'a', secret_access_key = 'hunter2' }";
    cluster.edit(&cluster.config(1), "[archive]", bucket);
    set_mode(&cluster, &cluster.config(1), 0o644);
    for folder in [".tidelog", ".tidelog/node-1"] {
        set_mode(&cluster, folder, 0o755);
    }
    let database = "export-tables create --database=postgresql://user@127.0.0.1:1/ledger";
    for command in [
        "status --via=0 --token-file=open",
        "status --identity=open",
        "gateway --listen-token-file=open",
        "gateway --listen-identity=open",
        "submit --key=k --gateway-token-file=open data",
        &format!("{database} --database-password-file=open"),
        &format!("{database} --database-identity=open"),
        &format!("node --config={}", cluster.config(0)),
    ] {
        let said = cluster.refusal(&Vec::from_iter(command.split(' ')));
        assert!(
            said.contains("its mode is 0644") && !said.contains("hunter2"),
            "{command}: {said}"
        );
    }
    // A node's own settings are closed instead, so that an upgrade does not stop it.
    cluster.ok(&["charter", "rotate", "--config", &cluster.config(1)]);
    let mode = cluster.path(&cluster.config(1)).metadata().unwrap();
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&mode) & 0o777, 0o640);
}

#[test]
fn a_credential_is_taken_in_the_ways_in_which_systems_hand_it_over() {
    let cluster = Cluster::empty(0);
    set_mode(&cluster, "", 0o755);
    let is_taken = |name| tidelog_core::read_credential(&cluster.path(name)).is_ok();
    let link = |to, name| std::os::unix::fs::symlink(to, cluster.path(name)).unwrap();
    for (folder, folder_mode, mode, is_private) in [
        ("debian", 0o710, 0o640, true),
        ("systemd", 0o755, 0o440, true),
        ("umask-007", 0o755, 0o660, true),
        ("home", 0o750, 0o644, true),
        ("unlisted", 0o711, 0o644, false),
        ("pod/..2027", 0o755, 0o644, false),
    ] {
        fs::create_dir_all(cluster.path(folder)).unwrap();
        let file = format!("{folder}/key");
        fs::write(cluster.path(&file), "secret").unwrap();
        set_mode(&cluster, &file, mode);
        set_mode(&cluster, folder, folder_mode);
        assert_eq!(
            tidelog_core::read_credential(&cluster.path(&file)).is_ok(),
            is_private,
            "{file}"
        );
    }
    // It is the file's own place that counts.
    link("../unlisted/key", "home/link");
    link("../home/key", "unlisted/link");
    assert_eq!(["home/link", "unlisted/link"].map(is_taken), [false, true]);
    link("..2027", "pod/..data");
    link("..data/key", "pod/key");
    assert!(is_taken("pod/key"));
}

fn set_mode(cluster: &Cluster, name: &str, mode: u32) {
    let mode = std::os::unix::fs::PermissionsExt::from_mode(mode);
    fs::set_permissions(cluster.path(name), mode).unwrap();
}

#[test]
fn a_name_that_the_cluster_file_lacks_is_refused_with_the_remedy_for_a_newcomer() {
    let said = Cluster::running(4).refusal(&["status", "--via", "bank-7"]);
    assert!(said.contains("or a newcomer's URL"), "{said}");
}

#[test]
fn the_token_of_a_node_that_no_charter_has_goes_to_no_listed_url() {
    let (cluster, other) = (Cluster::running(4), Cluster::created(4));
    fs::write(
        cluster.path("token"),
        other.run(&["token", "--config", &other.config(0)], b"").stdout,
    )
    .unwrap();
    let listed = format!("http://127.0.0.1:{}", cluster.client_port(1));
    let said = cluster.refusal(&["status", "--via", &listed, "--token-file", "token"]);
    assert!(said.contains("the token is not for node-1"), "{said}");
}
