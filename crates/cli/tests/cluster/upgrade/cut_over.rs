//! From the folders of c7995528 to protocol 5, by its own handover or by that of `dev` (rule H16).

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use tidelog_core::{Account, Protocol};

use super::{OUTBOX, as_stored, earlier_answers, pay, verify};
use crate::earlier_log::EarlierLog;
use crate::gateway::harness::{App, OTHER_FIRM, PAYER, cluster_file, send, start_in};
use crate::harness::{Cluster, Process, until};
use crate::old_disks::{configure, give_bucket};
use crate::s3_server::{Objects, serve};

/// Stopped before any charter, and just after it has ordered the cut-over.
const BEFORE: &str = "c7995528";
const AFTER: &str = "c7995528-cut-over";
const MIRRORS: [usize; 2] = [4, 5];
const CLUSTER_FILE: &str = ".tidelog/cluster.toml";

/// The data of the whole log at `mirror`, sorted.
fn entries(cluster: &Cluster, mirror: usize) -> Vec<String> {
    let log = cluster.log(mirror);
    let mut data = Vec::from_iter(log.iter().map(|it| it.split_once(' ').unwrap().1.to_owned()));
    data.sort();
    data
}

/// Unpacking has made copies of the folders, so their operators say that they are the newest. One
/// that has missed the cut-over is refused that until a peer has given it the proof.
fn start_moved(cluster: &mut Cluster, intact: &[usize]) {
    let is_cut_over = cluster_file(cluster).charter().terms().protocol == Protocol::CURRENT;
    for &node in intact {
        let proofs = cluster.data(node).join("handovers");
        if !is_cut_over && !proofs.exists() {
            let refusal = cluster.refusal(&["node", "--config", &cluster.config(node), "--moved"]);
            assert!(refusal.contains("nothing here shows"), "{refusal}");
            [0, node].into_iter().for_each(|it| cluster.start(it));
            until("it has entered the new epoch", || cluster.status(node)["epoch"] == 1);
            [0, node].into_iter().for_each(|it| cluster.kill(it));
        }
        cluster.say_moved(node);
    }
    cluster.start_all();
}

/// Starts everything, and requires all that the release has left and those `later` entries, each once.
async fn assert_nothing_is_lost(cluster: &mut Cluster, later: &[&str]) {
    start_moved(cluster, &[0, 1, 2, 3]);
    assert_nothing_was_lost(cluster, later).await
}

/// The same in a cluster that runs.
async fn assert_nothing_was_lost(cluster: &mut Cluster, later: &[&str]) {
    let (_first, first) = start_in(cluster, OUTBOX, 0, &[]);
    let flags = [&OTHER_FIRM[..], &["--keep-hours", "72"]].concat();
    let (_missed, missed) = start_in(cluster, ".tidelog/missed-gateway", 1, &flags);
    let left = ["accepted", "pay other", "pay pending", "pay settled", "plain bytes"];
    let mut expected = [&left, later].concat();
    until("the leftovers are saved unasked", || entries(cluster, 4).len() >= expected.len());

    // Every quorum now needs the validator that was down at the handover.
    cluster.kill(0);
    let answers = earlier_answers(cluster);
    for (app, old, new) in [(&first, "settled", "new"), (&missed, "other", "newer")] {
        assert_eq!(pay(app, old).await["receipt"], answers[old]["receipt"]);
        assert!(verify(cluster, &answers[old]).contains(&format!("pay {old}")));
        assert!(verify(cluster, &pay(app, new).await).contains(&format!("pay {new}")));
    }
    pay(&missed, "pending").await;
    expected.extend(["pay new", "pay newer"]);
    expected.sort_unstable();
    MIRRORS.into_iter().for_each(|mirror| assert_eq!(entries(cluster, mirror), expected));
    assert!(cluster.ok(&["verify", "plain-receipt.json"]).contains("plain bytes"));
    let statement = cluster.ok(&["verify", "statement"]);
    assert!(statement.contains("pay settled") && statement.contains("pay other"), "{statement}");
}

#[tokio::test]
async fn folders_go_on_from_the_handover_that_c7995528_has_ordered_even_if_they_missed_it() {
    assert_nothing_is_lost(&mut as_stored(AFTER), &["pay late"]).await;
}

/// Its folder stands for one that was never copied, and so needs no `--moved`. Only the proof that
/// is lent for that command lets a test make such a folder from a stored one.
#[tokio::test]
async fn a_validator_that_has_missed_the_cut_over_fetches_its_proof_and_votes_in_one_run() {
    let mut cluster = as_stored(AFTER);
    let lent = cluster.data(3).join("handovers");
    fs::copy(cluster.data(0).join("handovers"), &lent).unwrap();
    (0..4).for_each(|node| cluster.say_moved(node));
    fs::remove_file(lent).unwrap();
    cluster.start_all();
    assert_nothing_was_lost(&mut cluster, &["pay late"]).await;
}

#[test]
fn empty_disks_come_back_with_a_cluster_file_from_before_the_cut_over() {
    let mut cluster = as_stored(AFTER);
    [3, 5].into_iter().for_each(|node| fs::remove_dir_all(cluster.data(node)).unwrap());
    start_moved(&mut cluster, &[0, 1, 2]);
    cluster.kill(0);
    cluster.submit(3, "after");
    assert_eq!(entries(&cluster, 5), ["after", "pay other", "pay settled", "plain bytes"]);
}

#[tokio::test]
async fn dev_cuts_a_folder_of_c7995528_over_and_keeps_each_accounts_retention() {
    let mut cluster = as_stored(BEFORE);
    cluster.ok(&["dev", "--no-run"]);
    let terms = cluster_file(&cluster).charter().terms().clone();
    let hours = [0, 1].map(|it| terms.settings().key_retention.of(Account(it)).as_secs() / 3600);
    assert_eq!((terms.protocol, hours), (Protocol::CURRENT, [24, 72]));
    assert_nothing_is_lost(&mut cluster, &[]).await;
}

#[test]
fn dev_keeps_a_block_that_only_one_validator_has_stored() {
    let mut log = EarlierLog::new();
    log.save(["everywhere"]);
    log.save_at(&[2], ["at one"]);
    let cluster = log.running();
    cluster.submit(0, "later");
    (0..4).for_each(|node| assert_eq!(entries(&cluster, node), ["at one", "everywhere", "later"]));
}

#[test]
fn dev_cuts_nothing_over_while_a_higher_block_could_exist() {
    let mut cluster = as_stored(BEFORE);
    let assert_refused = |cluster: &Cluster, reason: &str| {
        let refusal = cluster.refusal(&["dev", "--no-run"]);
        assert!(refusal.contains(reason), "{refusal}");
        assert_eq!(cluster_file(cluster).epoch(), 0);
    };
    cluster.start(1);
    until("it runs", || cluster.get(1, "/v1/status").0 == 200);
    assert_refused(&cluster, "cannot look at validator 1");
    cluster.kill(1);

    fs::rename(cluster.path(".tidelog/node-1"), cluster.path("elsewhere")).unwrap();
    assert_refused(&cluster, "cannot look at validator 1");
    fs::rename(cluster.path("elsewhere"), cluster.path(".tidelog/node-1")).unwrap();

    [1, 2].into_iter().for_each(|node| fs::remove_dir_all(cluster.data(node)).unwrap());
    assert_refused(&cluster, "2 validators have lost their records");
}

fn files_in(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let files = |path: PathBuf| match path.is_dir() {
        true => files_in(&path),
        false => [(path.clone(), fs::read(path).unwrap())].into(),
    };
    paths.flat_map(files).collect()
}

/// Runs a command, and returns once it has said that it waits for the handover.
fn waiting(cluster: &Cluster, args: &[&str]) -> Process {
    let mut process = Process(cluster.command(args).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(process.0.stderr.as_mut().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().contains("waiting for the handover to protocol 5")));
    process
}

#[tokio::test]
async fn programs_that_are_switched_before_the_cut_over_say_so_and_change_no_file() {
    let mut cluster = as_stored(BEFORE);
    let stored = files_in(&cluster.path(".tidelog"));
    (0..6).for_each(|node| cluster.start(node));
    for node in 0..6 {
        until("it says what to do", || cluster.detail(node).contains("switch back"));
        assert_eq!(cluster.status(node)["membership"], "outdated");
        let port = App::at(format!("http://127.0.0.1:{}", cluster.client_port(node)));
        let (status, problem) = send(port.get("/v1/log")).await;
        assert!(status == 503 && problem.to_string().contains("switch back"), "{problem}");
    }
    let gateway = waiting(&cluster, &[&["gateway", "--dir", OUTBOX][..], &PAYER].concat());
    assert!(gateway.terminate().success());
    (0..6).for_each(|node| assert!(cluster.terminate(node).success()));
    let moved = cluster.refusal(&["node", "--config", ".tidelog/node-0/node.toml", "--moved"]);
    assert!(moved.contains("run this command with the earlier release"), "{moved}");
    assert!(files_in(&cluster.path(".tidelog")) == stored);
}

#[test]
fn charter_wait_returns_with_the_proof_and_leaves_that_in_the_cluster_file() {
    let mut cluster = as_stored(AFTER);
    let refusal = cluster.refusal(&["charter", "wait", "--protocol", "6"]);
    assert!(refusal.contains("does not know protocol 6"), "{refusal}");
    fs::copy(cluster.path(CLUSTER_FILE), cluster.path("own.toml")).unwrap();
    let mut wait = waiting(&cluster, &["charter", "wait", "--protocol=5", "--cluster=own.toml"]);
    // This one has missed the handover.
    cluster.start(3);
    until("it answers", || cluster.detail(3).contains("switch back"));
    assert!(wait.0.try_wait().unwrap().is_none());
    cluster.start(0);
    assert!(wait.0.wait().unwrap().success());
    assert_eq!(tidelog_core::Cluster::load(&cluster.path("own.toml")).unwrap().epoch(), 1);
}

#[test]
fn a_cut_over_is_not_drafted_with_a_guess_for_an_accounts_retention() {
    let cluster = as_stored(BEFORE);
    let draft = ["charter", "draft", "--protocol=5", "--key-retention=payer-0=1h"];
    let refusal = cluster.refusal(&draft);
    assert!(refusal.contains("--key-retention 1=TIME"), "{refusal}");
    let charter = cluster.ok(&[&draft[..], &["--key-retention=1=3d"]].concat());
    fs::write(cluster.path("next.charter"), charter).unwrap();
    let shown = cluster.ok(&["charter", "show", "next.charter"]);
    assert!(shown.contains("(payer-1): its retention of idempotency keys is 3days"), "{shown}");
}

#[test]
fn a_validator_whose_witness_this_release_refuses_does_not_approve_the_cut_over() {
    let (cluster, objects) = (as_stored(BEFORE), Objects::default());
    let draft =
        ["charter", "draft", "--protocol=5", "--key-retention=0=1d", "--key-retention=1=3d"];
    fs::write(cluster.path("next.charter"), cluster.ok(&draft)).unwrap();
    let endpoint = serve(move |request| match objects.has(&request) {
        true => objects.serve(request),
        false => objects.serve(request.without("if-match")),
    });
    give_bucket(&cluster, &endpoint);
    let config = format!("--config={}", cluster.config(3));
    let (check, approve) =
        (["witness", "--check", &config], ["charter", "approve", "next.charter", &config]);
    for (folder, reason) in
        [("", "ignores If-Match for a missing object"), ("folder = '.'", "folder's file system")]
    {
        configure(&cluster, 3, &format!("same_disk = false\n{folder}"));
        for command in [&check[..], &approve] {
            let refusal = cluster.refusal(command);
            assert!(refusal.contains(reason), "{refusal}");
        }
        assert!(!cluster.path("approvals").exists());
    }
    let apart = tempfile::tempdir_in("/dev/shm").unwrap();
    configure(&cluster, 3, &format!("same_disk = false\nfolder = '{}'", apart.path().display()));
    cluster.ok(&check);
    cluster.ok(&approve);
    assert!(files_in(apart.path()).is_empty());
}
