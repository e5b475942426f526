//! Replacing the clients and the certificate of a port that is in use.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    date_time_ymd,
};
use tempfile::TempDir;
use tidelog_core::Digest;
use tidelog_node::port::{ClientEntry, Port, PortConfig, Right};
use tidelog_store::durable::{PRIVATE, write_file};

use super::raw::{Caller, client, listing, small_port};

#[tokio::test]
async fn clients_that_leave_or_lose_a_right_lose_their_streams_and_the_others_keep_theirs() {
    let names = ["stays", "leaves", "old token", "demoted"];
    let port = small_port(&listing(names.map(client))).await.unwrap();
    let mut callers = Vec::new();
    for name in names {
        let caller = Caller::new(port.address(), name).await;
        // A POST whose body never ends is a stream that stays open.
        let stream = caller.begin("POST", "/tidelog.v1.Tidelog/GetStatus").await;
        assert_eq!(caller.get("/v1/status").await, 200);
        callers.push((caller, stream));
    }

    let rekeyed = ClientEntry { name: "old token".into(), ..client("new token") };
    let demoted = ClientEntry { rights: vec![Right::Read], ..client("demoted") };
    port.reload(&listing([client("stays"), rekeyed, demoted, client("joins")])).unwrap();

    for (caller, _) in &mut callers[1..] {
        caller.until_closed().await;
    }
    let (_, (answer, mut request)) = callers.swap_remove(0);
    request.send_data(vec![0; 5].into(), true).unwrap();
    assert!(answer.await.unwrap().into_body().data().await.unwrap().is_ok());
    for (token, status) in [("leaves", 401), ("old token", 401), ("new token", 200), ("joins", 200)]
    {
        assert_eq!(Caller::new(port.address(), token).await.get("/v1/status").await, status);
    }
}

#[tokio::test]
async fn a_removed_client_loses_a_connection_that_another_opened() {
    let port = small_port(&listing([client("stays"), client("leaves")])).await.unwrap();
    let mut shared = Caller::new(port.address(), "stays").await;
    assert_eq!(shared.get("/v1/status").await, 200);
    shared.token = "leaves";
    assert_eq!(shared.get("/v1/status").await, 200);
    port.reload(&listing([client("stays")])).unwrap();
    shared.until_closed().await;
}

#[tokio::test]
async fn what_a_client_holds_counts_against_its_new_limit() {
    let limited =
        |requests| listing([ClientEntry { requests: Some(requests), ..client("teller") }]);
    let port = small_port(&limited(1)).await.unwrap();
    let teller = Caller::stalled(port.address(), "teller").await;
    let first = teller.open("/v1/status").await;
    port.reload(&limited(2)).unwrap();
    let (second, third) = (teller.open("/v1/status").await, teller.open("/v1/status").await);
    assert_eq!([first.status(), second.status(), third.status()], [200, 200, 429]);
}

/// Writes a new certificate and key, and returns a client that trusts only those.
fn certify(folder: &Path) -> (PortConfig, reqwest::Client) {
    certify_with(folder, |_| ())
}

fn certify_with(
    folder: &Path,
    change: fn(&mut CertificateParams),
) -> (PortConfig, reqwest::Client) {
    let mut params = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    change(&mut params);
    let key_pair = KeyPair::generate().unwrap();
    let made = params.self_signed(&key_pair).unwrap();
    let (certificate, key) = (folder.join("port.pem"), folder.join("port.key"));
    std::fs::write(&certificate, made.pem()).unwrap();
    write_file(&key, key_pair.serialize_pem().as_bytes(), PRIVATE).unwrap();
    let trusted = reqwest::Certificate::from_der(made.der()).unwrap();
    let https = reqwest::Client::builder().no_proxy().tls_certs_only([trusted]);
    let config = PortConfig {
        certificate: Some(certificate),
        key: Some(key),
        ..listing([client("teller")])
    };
    (config, https.pool_max_idle_per_host(0).build().unwrap())
}

async fn serves(port: &Port, https: &reqwest::Client) -> bool {
    let request = https.get(format!("https://{}/v1/status", port.address()));
    request.bearer_auth("teller").send().await.is_ok_and(|answer| answer.status() == 200)
}

#[tokio::test]
async fn a_new_certificate_is_used_at_once_and_a_bad_configuration_changes_nothing() {
    let (folder, elsewhere) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let (config, trusts_old) = certify(folder.path());
    let port = small_port(&config).await.unwrap();
    let (_, trusts_new) = certify(folder.path());
    assert!(serves(&port, &trusts_old).await && !serves(&port, &trusts_new).await);
    port.reload(&config).unwrap();
    assert!(!serves(&port, &trusts_old).await && serves(&port, &trusts_new).await);

    let with = |clients: Vec<_>| PortConfig { clients: Some(clients), ..config.clone() };
    let unset = ClientEntry { token_sha256: Some(Digest::of(b"")), ..client("other") };
    let mistakes = [
        (
            PortConfig { key: certify(elsewhere.path()).0.key, ..with(vec![client("other")]) },
            "port.key",
        ),
        (with(vec![client("other"), client("other")]), "credential of an earlier one"),
        (with(vec![unset]), "empty credential"),
    ];
    for (config, named) in mistakes {
        let refusal = port.reload(&config).unwrap_err().to_string();
        assert!(refusal.contains(named), "{refusal}");
        assert!(serves(&port, &trusts_new).await);
    }
}

#[tokio::test]
async fn a_new_certificate_that_clients_would_reject_is_refused() {
    let folder = TempDir::new().unwrap();
    let (config, trusts_old) = certify(folder.path());
    let port = small_port(&config).await.unwrap();
    type Flaw = fn(&mut CertificateParams);
    let flaws: [(Flaw, &str); 5] = [
        (|it| it.subject_alt_names.clear(), "subjectAltName"),
        (|it| it.not_after = date_time_ymd(2020, 1, 1), "has expired"),
        (|it| it.not_before = date_time_ymd(3000, 1, 1), "not valid yet"),
        (|it| it.is_ca = IsCa::Ca(BasicConstraints::Unconstrained), "CA:FALSE"),
        (|it| it.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth], "serverAuth"),
    ];
    for (flaw, named) in flaws {
        certify_with(folder.path(), flaw);
        let refusal = port.reload(&config).unwrap_err().to_string();
        assert!(refusal.contains(named), "{refusal}");
        assert!(serves(&port, &trusts_old).await);
    }
}

#[tokio::test]
async fn a_chain_is_refused_if_it_has_only_unusable_certificates_of_the_issuer() {
    let folder = TempDir::new().unwrap();
    let (config, trusts_old) = certify(folder.path());
    let port = small_port(&config).await.unwrap();
    let authority = |name: &str, until| {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.not_after = date_time_ymd(until, 1, 1);
        params
    };
    let [root_key, middle_key, key] = [(); 3].map(|()| KeyPair::generate().unwrap());
    let old_root = authority("root", 2020).self_signed(&root_key).unwrap().pem();
    let root = Issuer::new(authority("root", 3000), &root_key);
    let [expired, renewed] =
        [2020, 3000].map(|it| authority("middle", it).signed_by(&middle_key, &root).unwrap().pem());
    let middle = Issuer::new(authority("middle", 3000), &middle_key);
    let leaf = CertificateParams::new(["127.0.0.1".to_owned()]).unwrap().signed_by(&key, &middle);
    let leaf = leaf.unwrap().pem();
    std::fs::write(config.key.as_ref().unwrap(), key.serialize_pem()).unwrap();
    let reload = |chain: &[&str]| {
        std::fs::write(config.certificate.as_ref().unwrap(), chain.concat()).unwrap();
        port.reload(&config).map_err(|it| it.to_string())
    };

    let namesake = authority("middle", 3000).signed_by(&root_key, &root).unwrap().pem();
    let mut early = authority("middle", 3000);
    early.not_before = date_time_ymd(2999, 1, 1);
    let early = early.signed_by(&middle_key, &root).unwrap().pem();
    for issuer in [&expired, &namesake, &early] {
        assert!(reload(&[&leaf, issuer]).unwrap_err().contains("issuer's"));
    }
    assert!(serves(&port, &trusts_old).await);
    reload(&[&leaf, &expired, &renewed, &old_root]).unwrap();
    assert!(
        reload(&[&leaf, &expired]).is_err(),
        "the leaf is the one in use, but the chain is not"
    );
}

#[tokio::test]
async fn revoking_the_last_client_opens_the_port_to_nobody() {
    for emptied in [PortConfig::default(), listing([])] {
        let port = small_port(&listing([client("last")])).await.unwrap();
        port.reload(&emptied).unwrap();
        assert_eq!(Caller::new(port.address(), "last").await.get("/v1/status").await, 401);
    }
}

#[tokio::test]
async fn entries_that_wait_for_their_member_need_room_too() {
    let waiting = |number: u8| ClientEntry {
        member: Some("newcomer".into()),
        token_sha256: Some(Digest::of(&[number; 32])),
        ..client("waiting")
    };
    let crowded = listing((0..14).map(waiting));
    let port = small_port(&listing([client("first")])).await.unwrap();
    for refusal in [small_port(&crowded).await.err(), port.reload(&crowded).err()] {
        assert!(refusal.unwrap().to_string().contains("has 14 entries"));
    }
}
