//! A gateway whose key is in SoftHSM, which is slow, hangs, fails, restarts, lies or is missing.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tidelog_core::{PayerKey, read_secret};

use super::admission::{CA, start_locked};
use super::handovers::Load;
use super::harness::*;
use crate::harness::{Cluster, TIMEOUT, until};

const SOFTHSM: &str = "/usr/lib/softhsm/libsofthsm2.so";
const PIN: &str = "pin-86420975";
const URI: &str = "pkcs11:token=acme;object=payer?module-path=./faulty_hsm.so&pin-source=pin";
const IN_HSM: [&str; 4] = ["--payer-key", URI, "--view-keys", ".tidelog/payer-0/view.keys"];

fn succeed(command: &mut Command, cluster: &Cluster) {
    let output =
        command.current_dir(cluster.path("")).env("SOFTHSM2_CONF", "softhsm2.conf").output();
    let output = output.expect("run checks/setup");
    assert!(output.status.success(), "{output:?}");
}

/// Makes a token that holds `key`, the file with its PIN, and the module of [`URI`].
fn install(cluster: &Cluster, key: &PayerKey) {
    // The start of an Ed25519 key in PKCS#8.
    let der = [hex::decode("302e020100300506032b657004220420").unwrap(), key.secret.into()];
    let pem = STANDARD.encode(der.concat());
    let pem = format!("-----BEGIN PRIVATE KEY-----\n{pem}\n-----END PRIVATE KEY-----\n");
    fs::write(cluster.path("key.pem"), pem).unwrap();
    fs::create_dir(cluster.path("tokens")).unwrap();
    fs::write(cluster.path("softhsm2.conf"), "directories.tokendir = tokens\n").unwrap();
    for step in [
        "--init-token --free --label acme --so-pin officer",
        "--import key.pem --token acme --label payer --id 01",
    ] {
        succeed(Command::new("softhsm2-util").args(step.split(' ')).args(["--pin", PIN]), cluster);
    }
    write_pin(cluster, PIN);
    fs::write(cluster.path("faulty_hsm.c"), include_str!("faulty_hsm.c")).unwrap();
    let build = "-shared -fPIC -o faulty_hsm.so faulty_hsm.c -ldl".split(' ');
    succeed(Command::new("cc").args(build).arg(format!("-DSOFTHSM={SOFTHSM:?}")), cluster);
}

fn write_pin(cluster: &Cluster, pin: &str) {
    fs::write(cluster.path("next-pin"), format!("{pin}\n")).unwrap();
    fs::set_permissions(cluster.path("next-pin"), fs::Permissions::from_mode(0o600)).unwrap();
    fs::rename(cluster.path("next-pin"), cluster.path("pin")).unwrap();
}

/// `cluster`, with the key of `payer-0` in an HSM too.
fn with_hsm(cluster: Cluster) -> Cluster {
    install(&cluster, &read_secret(&cluster.path(PAYER[1])).unwrap());
    cluster
}

fn set_fault(cluster: &Cluster, name: &str, is_on: bool) {
    let path = cluster.path(&format!("hsm-{name}"));
    if is_on { fs::write(path, "") } else { fs::remove_file(path) }.unwrap();
}

async fn assert_refused_for(request: reqwest::RequestBuilder, reason: &str) {
    let (status, problem) = send(request).await;
    let problem = problem.to_string();
    assert!(status == 503 && problem.contains("HSM") && problem.contains(reason), "{problem}");
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn a_slow_or_restarted_hsm_refuses_no_payment_and_each_counts_once() {
    let cluster = with_hsm(Cluster::running(4));
    let (gateway, app) = start(&cluster, &IN_HSM);
    app.pay("first", "", "10").await;
    let load = Load::start(&app, "load");
    for round in ["quick", "slow"] {
        set_fault(&cluster, "restarts", true);
        until("it has restarted", || !cluster.path("hsm-restarts").exists());
        app.pay(round, "", "10").await;
        set_fault(&cluster, "is-slow", true);
    }
    let (paid, counted) = (load.end().await, counted(&cluster, 0).await);
    assert_eq!(counted.len(), paid.len() + 3);
    for (key, answer) in paid {
        assert_eq!(proven(&committee(&cluster), &answer).key(), key.as_bytes());
        assert_eq!(counted[&key], Some(position(&answer)));
    }
    assert_no_warning(&cluster);
    assert!(gateway.terminate().success());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn an_hsm_that_hangs_fails_or_lies_gets_503_while_the_gateway_reads_on_new_connections() {
    let mut cluster = with_hsm(start_locked(Cluster::created(4), 4, ""));
    let (_gateway, app) = start(&cluster, &[&IN_HSM[..], &CA].concat());
    let first = app.pay("first", "", "first").await;
    let faults = [("hangs", "not answered"), ("fails", "DeviceRemoved"), ("lies", "does not hold")];
    for (paid, (fault, reason)) in (1..).zip(faults) {
        set_fault(&cluster, fault, true);
        assert_refused_for(app.post(fault, "", fault), reason).await;
        assert_refused_for(app.get("/readyz"), reason).await;
        assert_eq!(send(app.post("first", "", "first")).await, (200, first.clone()));
        (0..4).for_each(|node| cluster.kill(node));
        (0..4).for_each(|node| cluster.start(node));
        assert_eq!(app.log(0, "&payer=payer-0").await.len(), paid);

        set_fault(&cluster, fault, false);
        app.pay(fault, "", fault).await;
        assert_eq!(insist(app.get("/readyz")).await.0, 200);
    }
    let log = app.log(0, "&payer=payer-0").await.into_iter().map(|(_, data)| data);
    assert_eq!(Vec::from_iter(log), ["first", "hangs", "fails", "lies"]);
    assert!(!logged(&cluster).contains("dropped a batch"), "{}", logged(&cluster));
}

/// Each stream to a carrier is a new connection, which the HSM must prove before that is given up.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn a_crawling_hsm_pays_at_locked_ports_also_once_its_carrier_is_dead() {
    let mut cluster = with_hsm(start_locked(Cluster::created(7), 7, ""));
    set_fault(&cluster, "crawls", true);
    let (_gateway, app) = start(&cluster, &[&IN_HSM[..], &CA].concat());
    app.pay("first", "", "10").await;
    cluster.kill(app.metric("carrier").await as usize);
    app.pay("second", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn an_hsm_whose_every_signature_is_overdue_still_pays() {
    let cluster = with_hsm(Cluster::running(4));
    let (_gateway, app) = start(&cluster, &IN_HSM);
    app.pay("first", "", "10").await;
    set_fault(&cluster, "is-overdue", true);
    app.pay("second", "", "10").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn a_batch_that_was_stored_before_the_hsm_had_signed_it_counts_once_after_a_restart() {
    let cluster = with_hsm(Cluster::running(4));
    for (key, after) in [("in the hsm", &IN_HSM[..]), ("in a file", &PAYER)] {
        let (gateway, app) = start(&cluster, &IN_HSM);
        app.pay(&format!("before {key}"), "", "10").await;
        set_fault(&cluster, "hangs", true);
        let unanswered = tokio::spawn(send(app.post(key, "", "10")));
        assert_refused_for(app.post(key, "", "10"), "not answered").await;
        assert_eq!(unanswered.await.unwrap().0, 503);
        let was_taken = app.metric("pending").await == 1;
        drop(gateway);
        set_fault(&cluster, "hangs", false);

        let (_gateway, app) = start(&cluster, after);
        assert_eq!(insist(app.get("/readyz")).await.0, 200);
        app.until_metric("pending", 0).await;
        until_caught_up(&cluster, 0).await;
        assert_eq!(counted(&cluster, 0).await.contains_key(key), was_taken);
        let paid = app.pay(key, "", "10").await;
        assert_eq!(counted(&cluster, 0).await[key], Some(position(&paid)));
    }
    assert!(!logged(&cluster).contains("dropped a batch"), "{}", logged(&cluster));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn a_gateway_waits_for_its_hsm_and_tries_a_wrong_pin_once_and_never_shows_a_pin() {
    let cluster = with_hsm(Cluster::running(4));
    write_pin(&cluster, "pin-wrong");
    fs::rename(cluster.path("tokens"), cluster.path("away")).unwrap();
    let flags = [&IN_HSM[..], &["--log", "trace", "--audit-log", "audit"]].concat();
    let (gateway, app) = start(&cluster, &flags);
    assert_refused_for(app.post("key", "", "10"), "").await;
    assert_refused_for(app.get("/v1/transactions/key"), "").await;
    assert_refused_for(app.get("/readyz"), "").await;
    assert_eq!(app.metric("can_pay").await, 0);
    assert_eq!(app.log(0, "").await, []);

    fs::rename(cluster.path("away"), cluster.path("tokens")).unwrap();
    until("it has tried the PIN", || logged(&cluster).contains("refused the PIN"));
    assert_refused_for(app.post("key", "", "10"), "refused the PIN").await;
    // It would have tried again twice in this time.
    tokio::time::sleep(std::time::Duration::from_millis(2500)).await;
    assert_eq!(fs::read_to_string(cluster.path("hsm-logins")).unwrap(), ".");
    write_pin(&cluster, PIN);
    app.pay("key", "", "10").await;

    let shown = ["cmdline", "environ"].map(|it| format!("/proc/{}/{it}", gateway.0.id()).into());
    let files = shown.into_iter().chain(["gateway.log", "audit"].map(|it| cluster.path(it)));
    let mut texts = Vec::from_iter(files.map(|it| fs::read_to_string(it).unwrap()));
    for mistake in [format!("pin-value={PIN}"), format!("pin-source={PIN}"), PIN.into()] {
        let uri = URI.replace("pin-source=pin", &mistake);
        texts.push(cluster.refusal(&["gateway", "--dir", "other", "--payer-key", &uri]));
        texts.push(cluster.refusal(&["found", "payer", "acme", "--payer-key", &uri]));
    }
    for text in texts {
        assert!(!text.contains(PIN) && !text.contains("pin-wrong"), "{text}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn restarts_try_a_wrong_pin_once_and_never_spend_a_tokens_last_try() {
    let cluster = with_hsm(Cluster::running(4));
    let logins = || fs::read_to_string(cluster.path("hsm-logins")).unwrap();
    write_pin(&cluster, "pin-wrong");
    for _ in 0..3 {
        let (_gateway, app) = start(&cluster, &IN_HSM);
        until_refused_for(&app, "refused the PIN").await;
        assert_eq!(logins(), ".");
    }
    // The same PIN may be right for a token that is named otherwise.
    let other = URI.replace("token=acme;", "token=acme;model=SoftHSM%20v2;");
    let (gateway, app) = start(&cluster, &[IN_HSM[0], &other, IN_HSM[2], IN_HSM[3]]);
    until_refused_for(&app, "refused the PIN").await;
    drop(gateway);
    set_fault(&cluster, "has-one-try", true);
    write_pin(&cluster, PIN);
    let (_gateway, app) = start(&cluster, &IN_HSM);
    until_refused_for(&app, "one more wrong PIN").await;
    assert_eq!(logins(), "..");
    set_fault(&cluster, "has-one-try", false);
    app.pay("key", "", "10").await;
}

async fn until_refused_for(app: &App, why: &str) {
    let refused = async { while !send(app.get("/readyz")).await.1.to_string().contains(why) {} };
    tokio::time::timeout(TIMEOUT, refused).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SoftHSM"]
async fn a_payer_whose_key_was_never_in_its_folder_joins_by_a_charter_and_pays() {
    let cluster = start_locked(Cluster::created(4), 4, "");
    install(&cluster, &PayerKey { secret: rand::random() });
    let uri = URI.replace("./faulty_hsm.so", SOFTHSM);
    succeed(&mut cluster.command(&["found", "payer", "acme", "--payer-key", &uri]), &cluster);
    assert!(
        !cluster.path("payer/payer.key").exists() && cluster.path("payer/spare-1.key").exists()
    );
    cluster.change_charter(&["--add-payer", "exchange/acme.payer"]);

    let flags = ["--payer-key", URI, "--view-keys", "payer/view.keys", CA[0], CA[1]];
    let (_gateway, app) = start(&cluster, &flags);
    let paid = app.pay("key", "", "10").await;
    assert_eq!(app.log(0, "&payer=acme").await, [(position(&paid), "10".into())]);
}
