//! Validators' folders that are put back or moved (rules X18 and X19). The default witness lies in such a
//! folder, and so goes back with it.

mod backing;
mod first_witness;
mod succession;
mod witnesses;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Cluster, until};
use crate::s3_server::{Objects, serve};
use crate::storage::{caught_up_log, config};

const ALL: [usize; 4] = [0, 1, 2, 3];

/// How a backup comes back.
#[derive(Clone, Copy, PartialEq)]
enum Restore {
    /// As new files.
    ByCp,
    /// As the very files that it was taken from, like a snapshot of the device.
    InPlace,
}

fn cp(flags: &str, from: &Path, to: &Path) {
    assert!(Command::new("cp").arg(flags).args([from, to]).status().unwrap().success());
}

fn replace(folder: &Path, with: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::rename(with, folder).unwrap();
}

/// The folder that holds the configuration of `node`, its data and its default witness.
fn folder(cluster: &Cluster, node: usize) -> PathBuf {
    cluster.data(node).parent().unwrap().to_owned()
}

/// Replaces the `[witness]` table of `node`.
pub fn configure(cluster: &Cluster, node: usize, table: &str) {
    let text = fs::read_to_string(cluster.path(&config(node))).unwrap();
    let rest = text.split("[witness]").next().unwrap();
    fs::write(cluster.path(&config(node)), format!("{rest}[witness]\n{table}\n")).unwrap();
}

/// Runs `tidelog witness` for `node`.
fn appoint(cluster: &Cluster, node: usize, word: &[&str]) {
    cluster.ok(&[&["witness", "--config", &config(node)], word].concat());
}

/// Takes back the word that `tidelog dev` has given, so that the cluster is as after a true founding.
fn without_first_witness(cluster: Cluster) -> Cluster {
    fs::remove_dir_all(cluster.path(".tidelog/first-witness")).unwrap();
    cluster
}

fn awaits_its_operator(cluster: &Cluster, node: usize) -> bool {
    cluster.detail(node).contains("it needs the command `tidelog witness`")
}

fn until_exposed(cluster: &Cluster, node: usize) {
    until("it finds out", || cluster.status(node)["disk_was_old"] == true);
}

/// Starts 1, 2 and 3, so that none can recover, and says whether 3 takes its disk for its newest.
fn trusts_its_disk(cluster: &mut Cluster) -> bool {
    (1..4).for_each(|node| cluster.start(node));
    let is = |state| cluster.status(3)["state"] == state;
    let has_judged = || is("voting") || is("recovering") || awaits_its_operator(cluster, 3);
    until("it has judged its disk", has_judged);
    is("voting")
}

pub fn give_bucket(cluster: &Cluster, endpoint: &str) {
    give_bucket_to(cluster, 3, endpoint);
}

fn give_bucket_to(cluster: &Cluster, node: usize, endpoint: &str) {
    let archive = format!(
        "[archive]\nbucket = 's3://logs/{node}'\noptions = {{ endpoint = '{endpoint}', allow_http = 'true', \
         access_key_id = 'test', secret_access_key = 'test' }}"
    );
    cluster.edit(&config(node), "[archive]", &archive);
}

/// Four validators that vote. With `has_witnesses`, those share the folder `witnesses`.
fn running(has_witnesses: bool) -> Cluster {
    let mut cluster = Cluster::created(4);
    if has_witnesses {
        fs::create_dir(cluster.path("witnesses")).unwrap();
        let table = "[witness]\nfolder = '../../witnesses'\n[limits]";
        ALL.iter().for_each(|node| cluster.edit(&config(*node), "[limits]", table));
    }
    cluster.start_all();
    cluster
}

fn stop_all(cluster: &mut Cluster) {
    ALL.into_iter().for_each(|node| assert!(cluster.terminate(node).success()));
}

/// Saves `text` once through each validator, so that each has promised something new, and stops all.
fn pay_and_stop(cluster: &mut Cluster, text: &str) -> Vec<String> {
    let saved = ALL.map(|node| cluster.submit(node, &format!("{text} {node}")));
    stop_all(cluster);
    saved.into()
}

/// Backs up a stopped validator. A start replaces its journal, so a link keeps the old file unchanged.
fn back_up(cluster: &Cluster, node: usize, how: Restore) -> PathBuf {
    let (data, backup) = (cluster.data(node), cluster.path(&format!("backup-{node}")));
    // A process that was just told to pause may still be renaming a file.
    until("the folder is copied", || {
        fs::remove_dir_all(&backup).ok();
        let mut copy = Command::new("cp");
        copy.arg("-a").args([&folder(cluster, node), &backup]).status().unwrap().success()
    });
    if how == Restore::InPlace {
        cp("-lf", &data.join("safety/journal"), &backup.join("data/safety/journal"));
    }
    backup
}

fn until_recovering(cluster: &Cluster, node: usize) {
    until("it recovers", || cluster.status(node)["state"] == "recovering");
}

fn one_is_put_back(has_witnesses: bool, how: Restore) {
    let mut cluster = running(has_witnesses);
    let mut log = pay_and_stop(&mut cluster, "before");
    let backup = back_up(&cluster, 3, how);
    cluster.start_all();
    log.extend(pay_and_stop(&mut cluster, "after"));
    replace(&folder(&cluster, 3), &backup);

    cluster.start(3);
    match (has_witnesses, how) {
        // It needs no peer to find out.
        (true, _) => until_recovering(&cluster, 3),
        (false, Restore::ByCp) => until("it says so", || cluster.detail(3).contains("is a copy")),
        (false, Restore::InPlace) => {}
    }
    (0..3).for_each(|node| cluster.start(node));
    until("it has recovered", || cluster.logged(3).contains("will vote again"));
    cluster.until_voting(3);

    // Its folder is bound anew, so that it needs no second recovery.
    cluster.kill(2);
    cluster.kill(3);
    cluster.start(3);
    log.push(cluster.submit(3, "needs its vote"));
    assert_eq!(caught_up_log(&cluster, 3), log);
}

#[test]
fn one_disk_that_is_put_back_with_cp_recovers() {
    one_is_put_back(false, Restore::ByCp);
    one_is_put_back(true, Restore::ByCp);
}

#[test]
fn one_disk_that_is_put_back_in_place_recovers() {
    one_is_put_back(false, Restore::InPlace);
    one_is_put_back(true, Restore::InPlace);
}

fn all_are_put_back(has_witnesses: bool, how: Restore) {
    let mut cluster = running(has_witnesses);
    let mut log = pay_and_stop(&mut cluster, "before");
    let backups = ALL.map(|node| back_up(&cluster, node, how));
    cluster.start_all();
    log.extend(pay_and_stop(&mut cluster, "after"));
    for (node, backup) in backups.iter().enumerate() {
        fs::rename(folder(&cluster, node), cluster.path(&format!("newest-{node}"))).unwrap();
        fs::rename(backup, folder(&cluster, node)).unwrap();
        cluster.start(node);
    }
    ALL.into_iter().for_each(|node| until_recovering(&cluster, node));
    cluster.refusal(&["submit", "pay mallory", "--timeout", "1"]);
    assert!(cluster.refusal(&["status"]).contains("When more than f are lost"));

    // The old disks have spoilt nothing for the newest, nor at the witnesses.
    stop_all(&mut cluster);
    for node in ALL {
        replace(&folder(&cluster, node), &cluster.path(&format!("newest-{node}")));
    }
    cluster.start_all();
    log.push(cluster.submit(0, "goes on"));
    assert_eq!(caught_up_log(&cluster, 0), log);
}

#[test]
fn when_all_disks_are_put_back_with_cp_nothing_is_saved() {
    all_are_put_back(false, Restore::ByCp);
    all_are_put_back(true, Restore::ByCp);
}

#[test]
fn when_all_disks_are_put_back_in_place_their_witnesses_let_nothing_be_saved() {
    all_are_put_back(true, Restore::InPlace);
}

#[test]
fn backups_that_are_copied_over_the_files_are_exposed_with_no_witness_and_no_peer() {
    let mut cluster = running(false);
    cluster.signal(3, Signal::STOP);
    let backup = back_up(&cluster, 3, Restore::ByCp);
    cluster.signal(3, Signal::CONT);
    pay_and_stop(&mut cluster, "after");
    cp("-a", &backup.join("data/."), &cluster.data(3));
    replace(&folder(&cluster, 3).join("witness"), &backup.join("witness"));
    cluster.start(3);
    until_recovering(&cluster, 3);
    until("it finds out", || cluster.has_metric(3, "tidelog_disk_was_old 1"));
}

#[test]
fn a_start_waits_for_a_trail_that_cannot_be_read_just_now() {
    let mut cluster = running(false);
    cluster.kill(3);
    let trail = cluster.data(3).join("trail");
    std::fs::remove_dir_all(&trail).ok();
    std::os::unix::fs::symlink("trail", &trail).unwrap();
    cluster.start(3);
    until("it says why it waits", || cluster.logged(3).contains("symbolic links"));
    assert_ne!(cluster.get(3, "/readyz").0, 200);
    std::fs::remove_file(trail).unwrap();
    cluster.until_voting(3);
}

#[test]
fn kills_and_changed_times_and_modes_of_all_files_begin_no_recovery() {
    let mut cluster = running(false);
    let log = ALL.map(|node| cluster.submit(node, &format!("before {node}")));
    for node in ALL {
        cluster.kill(node);
        let change = ["-exec", "touch", "{}", "+", "-exec", "chmod", "g+r", "{}", "+"];
        assert!(
            Command::new("find").arg(cluster.data(node)).args(change).status().unwrap().success()
        );
    }
    assert_goes_on_without_a_recovery(&mut cluster, log.into());
}

#[test]
fn a_bucket_is_a_witness_by_default() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    give_bucket(&cluster, &serve(move |request| objects.serve(request)));
    cluster.start_all();
    pay_and_stop(&mut cluster, "before");
    let backup = back_up(&cluster, 3, Restore::InPlace);
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    replace(&folder(&cluster, 3), &backup);
    cluster.start(3);
    until("it finds out with no peer", || cluster.status(3)["disk_was_old"] == true);
}

fn assert_goes_on_without_a_recovery(cluster: &mut Cluster, mut log: Vec<String>) {
    cluster.start_all();
    log.push(cluster.submit(0, "goes on"));
    assert_eq!(caught_up_log(cluster, 0), log);
    assert!(ALL.iter().all(|node| !cluster.logged(*node).contains("will vote again")));
}

#[test]
fn when_all_witnesses_are_put_back_nobody_votes_until_the_operators_vouch() {
    let mut cluster = running(true);
    let mut log = pay_and_stop(&mut cluster, "before");
    cp("-a", &cluster.path("witnesses"), &cluster.path("backup"));
    // Each validator has one note there, and its lineage.
    assert_eq!(fs::read_dir(cluster.path("backup")).unwrap().count(), 8);
    cluster.start_all();
    log.extend(pay_and_stop(&mut cluster, "after"));
    replace(&cluster.path("witnesses"), &cluster.path("backup"));
    assert_waits_for_the_operators(&mut cluster, log);
}

fn move_all(cluster: &Cluster) {
    for node in ALL {
        replace(&folder(cluster, node), &back_up(cluster, node, Restore::ByCp));
    }
}

#[test]
fn folders_that_were_all_moved_name_the_flag_and_go_on_after_it() {
    let mut cluster = running(false);
    let log = pay_and_stop(&mut cluster, "before");
    move_all(&cluster);
    assert_waits_for_the_operators(&mut cluster, log);
}

fn assert_waits_for_the_operators(cluster: &mut Cluster, log: Vec<String>) {
    ALL.into_iter().for_each(|node| cluster.start(node));
    for node in ALL {
        until_recovering(cluster, node);
        let said = cluster.detail(node);
        assert!(said.contains("\"If it cannot recover\" in docs/runbooks/replacing-a-disk.md"));
        assert!(!(said + &cluster.logged(node)).contains("--moved"));
    }
    assert!(
        cluster.refusal(&["node", "--config", &config(0), "--moved"]).contains("another process")
    );
    stop_all(cluster);
    ALL.into_iter().for_each(|node| cluster.say_moved(node));
    assert_goes_on_without_a_recovery(cluster, log);
}

#[test]
fn folders_that_were_moved_after_a_clean_stop_need_no_flag_if_they_have_witnesses() {
    let mut cluster = running(true);
    let log = pay_and_stop(&mut cluster, "before");
    move_all(&cluster);
    assert_goes_on_without_a_recovery(&mut cluster, log);
}

#[test]
fn a_start_waits_for_its_witness_and_serves_meanwhile_and_a_later_outage_halts_the_validator() {
    let mut cluster = Cluster::created(4);
    let (witnesses, away) = (cluster.path("witnesses"), cluster.path("unmounted"));
    fs::create_dir(&witnesses).unwrap();
    cluster.edit(&config(3), "[limits]", "[witness]\nfolder = '../../witnesses'\n[limits]");
    cluster.start_all();
    let log = [cluster.submit(3, "before")];
    caught_up_log(&cluster, 3);
    fs::rename(&witnesses, &away).unwrap();
    until("it says so", || {
        cluster.refusal(&["submit", "waits", "--node", "3", "--no-failover", "--timeout", "1"]);
        cluster.detail(3).contains("cannot write to its witness")
    });
    assert!(cluster.has_metric(3, "tidelog_state{state=\"halted\"} 1"));

    cluster.kill(3);
    cluster.start(3);
    until("it says so", || cluster.detail(3).contains("it waits for its witness"));
    until("it serves", || {
        let read = cluster.run(&["read", "--node", "3", "--limit", "1"], b"");
        String::from_utf8_lossy(&read.stdout).contains(&log[0])
    });
    assert_eq!(cluster.status(3)["state"], "starting");
    fs::rename(&away, &witnesses).unwrap();
    cluster.until_voting(3);
    until("the alarm ends", || !cluster.detail(3).contains("witness"));
}

#[test]
fn a_witness_that_hangs_raises_the_alarm() {
    let mut cluster = running(true);
    pay_and_stop(&mut cluster, "before");
    // Nobody writes to these pipes, so a read of one never returns. They have the names of notes with a content.
    for note in fs::read_dir(cluster.path("witnesses")).unwrap().collect::<Vec<_>>() {
        let note = note.unwrap().path();
        fs::remove_file(&note).unwrap();
        let note = note.with_extension("").with_extension("");
        assert!(Command::new("mkfifo").arg(note).status().unwrap().success());
    }
    ALL.into_iter().for_each(|node| cluster.start(node));
    until("it says so", || cluster.logged(3).contains("witness: it has not answered"));
    assert!(cluster.has_metric(3, "tidelog_alarm 1"));
    until("status refers to the notes", || cluster.refusal(&["status"]).contains("none is away"));
    stop_all(&mut cluster);
}

/// A mount whose server never answers. Whoever looks into it waits until this is dropped.
struct DeadMount(PathBuf, Option<fs::File>);

impl DeadMount {
    fn at(folder: PathBuf) -> Self {
        let device = fs::File::options().read(true).write(true).open("/dev/fuse").unwrap();
        let mut mount = Command::new("mount");
        mount.args(["-i", "-t", "fuse", "-o", "fd=0,rootmode=40000,user_id=0,group_id=0", "dead"]);
        assert!(mount.arg(&folder).stdin(device.try_clone().unwrap()).status().unwrap().success());
        Self(folder, Some(device))
    }
}

impl Drop for DeadMount {
    fn drop(&mut self) {
        self.1.take();
        _ = Command::new("umount").arg("-l").arg(&self.0).status();
    }
}

#[test]
#[ignore = "needs root and mount, for a mount that hangs"]
fn a_validator_whose_witness_is_on_a_dead_mount_says_so_stops_and_can_be_given_another() {
    let mut cluster = running(true);
    pay_and_stop(&mut cluster, "before");
    fs::rename(cluster.path("witnesses"), cluster.path("rescued")).unwrap();
    fs::create_dir(cluster.path("witnesses")).unwrap();
    fs::create_dir(cluster.path("new")).unwrap();
    let _dead = DeadMount::at(cluster.path("witnesses"));
    let dead = |node| format!(".tidelog/node-{node}/../../witnesses");
    for node in 0..3 {
        cluster.edit(&config(node), "witnesses", "rescued");
        appoint(&cluster, node, &["--gone", &dead(node)]);
        cluster.say_moved(node);
    }
    ALL.into_iter().for_each(|node| cluster.start(node));
    until("it says so", || cluster.detail(3).contains("cannot use its witness"));
    assert!(cluster.terminate(3).success());
    cluster.edit(&config(3), "witnesses", "new");
    cluster.start(3);
    until("it names the former", || cluster.logged(3).contains("witnesses, is out of reach"));
    assert!(cluster.terminate(3).success());
    appoint(&cluster, 3, &["--gone", &dead(3)]);
    cluster.start(3);
    cluster.until_voting(3);
    pay_and_stop(&mut cluster, "goes on");
}

#[test]
fn a_founding_on_empty_volumes_names_its_remedy_which_works() {
    let mut cluster = Cluster::created(4);
    let founded = |cluster: &Cluster, node| cluster.path(&format!("founded-{node}"));
    for node in ALL {
        fs::rename(cluster.data(node), founded(&cluster, node)).unwrap();
        cluster.start(node);
    }
    for node in ALL {
        until("it says so", || cluster.detail(node).contains("the founding's `data`"));
    }
    assert!(cluster.refusal(&["status"]).contains("the `data` folder of its founding"));
    stop_all(&mut cluster);
    for node in ALL {
        fs::remove_dir_all(cluster.data(node)).unwrap();
        cp("-r", &founded(&cluster, node), &cluster.data(node));
    }
    assert_goes_on_without_a_recovery(&mut cluster, Vec::new());
}

#[test]
fn a_reload_refuses_a_witness_or_a_bucket_that_a_start_would_refuse() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    give_bucket(&cluster, &serve(move |request| objects.serve(request)));
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    let original = fs::read_to_string(cluster.path(&config(3))).unwrap();
    let mistakes = [
        ("allow_http", "alow_http", "correct `archive.bucket`"),
        ("same_disk = false", "same_disk = false\nfolder = '..'", "the data folder's file system"),
    ];
    for (count, (old, new, reason)) in (1..).zip(mistakes) {
        fs::write(cluster.path(&config(3)), original.replace(old, new)).unwrap();
        cluster.signal(3, Signal::HUP);
        let reloads = |outcome| cluster.status(3)["reloads"][outcome].as_u64().unwrap_or(0);
        until("it has reloaded", || reloads("refused") + reloads("needs_restart") == count);
        assert_eq!(reloads("needs_restart"), 0, "with {new}");
        until("it says why", || cluster.logged(3).contains(reason));
    }
}

#[test]
fn a_validator_stays_halted_until_its_witness_has_taken_a_write() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    // Once the test has a receiver here, each put of a note waits to be told whether it works.
    let puts = Arc::new(Mutex::new(None::<mpsc::Sender<mpsc::Sender<bool>>>));
    let watched = puts.clone();
    let endpoint = serve(move |request| {
        let (verdict, works) = mpsc::channel();
        let is_note = matches!(request.line(), ("put", target) if target.contains("/witness-"));
        let test = watched.lock().unwrap().clone().filter(|_| is_note);
        match test.is_some_and(|it| it.send(verdict).is_ok()) && works.recv() == Ok(false) {
            true => request.answer(403, ""),
            false => objects.serve(request),
        }
    });
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    cluster.submit(3, "first");
    let (put, waiting) = mpsc::channel();
    *puts.lock().unwrap() = Some(put);
    cluster.submit(0, "makes a new stamp");
    let next = || waiting.recv_timeout(Duration::from_secs(120)).unwrap();
    // A put that has waited for a second is given up and repeated, so its refusal may reach nobody.
    let mut hanging = next();
    while cluster.status(3)["halts"] == 0 {
        hanging.send(false).unwrap();
        hanging = next();
    }

    // It has read its witness again, and has begun anew. Its first vote waits for this put.
    assert_eq!(cluster.status(3)["state"], "halted");
    assert_eq!(cluster.get(3, "/readyz").0, 503);
    drop((waiting, hanging));
    cluster.until_voting(3);
}

/// A link into the data folder stands for a mount that is gone.
#[test]
fn a_fault_of_the_witness_in_use_holds_up_no_reload() {
    let cluster = running(true);
    fs::rename(cluster.path("witnesses"), cluster.path("away")).unwrap();
    std::os::unix::fs::symlink(cluster.data(3), cluster.path("witnesses")).unwrap();
    cluster.signal(3, Signal::HUP);
    let has = |outcome| cluster.status(3)["reloads"][outcome] == 1;
    until("it has reloaded", || has("refused") || has("applied"));
    assert!(has("applied"));
}

#[test]
fn a_pending_change_beside_a_lost_mount_holds_up_no_revocation() {
    let cluster = running(true);
    fs::rename(cluster.path("witnesses"), cluster.path("away")).unwrap();
    std::os::unix::fs::symlink(cluster.data(3), cluster.path("witnesses")).unwrap();
    cluster.edit(&config(3), "[witness]", "[port]\nclients = []\n[witness]\nwait = false");
    cluster.signal(3, Signal::HUP);
    let has_said = |text| cluster.logged(3).contains(text);
    until("it has reloaded", || has_said("refused to reload") || has_said("a start would refuse"));
    assert_eq!(cluster.get(3, "/v1/status").0, 401);
}
