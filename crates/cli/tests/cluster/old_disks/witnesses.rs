//! Where a witness may be, and witnesses that are away, lost or changed (rule X18).

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::process::Signal;
use tidelog_node::Config;
use tidelog_protocol::wire::WitnessStamp;
use tidelog_store::{MemoryDisk, Witness};

use super::{
    ALL, Restore, assert_goes_on_without_a_recovery, awaits_its_operator, back_up, configure, cp,
    folder, give_bucket, pay_and_stop, replace, running, trusts_its_disk, until_exposed,
    until_recovering,
};
use crate::harness::{Cluster, until};
use crate::s3_server::{Objects, serve};
use crate::storage::{caught_up_log, config};

/// Backs up the running validator 3, which then votes for one more transaction. All are killed, and the backup
/// is copied over its data folder.
fn put_back_the_last_instant(cluster: &mut Cluster) {
    cluster.submit(3, "before");
    cluster.signal(3, Signal::STOP);
    let backup = back_up(cluster, 3, Restore::ByCp);
    cluster.signal(3, Signal::CONT);
    cluster.submit(3, "after");
    ALL.into_iter().for_each(|node| cluster.kill(node));
    cp("-a", &backup.join("data/."), &cluster.data(3));
    fs::remove_dir_all(cluster.data(3).join("trail")).ok();
}

#[test]
fn a_backup_from_the_last_instant_is_exposed_with_default_settings_and_no_peer() {
    let mut cluster = running(false);
    put_back_the_last_instant(&mut cluster);
    cluster.start(3);
    until_exposed(&cluster, 3);
}

#[test]
fn a_witness_that_is_added_after_a_restore_does_not_hide_it() {
    let mut cluster = running(false);
    put_back_the_last_instant(&mut cluster);
    fs::create_dir(cluster.path("new")).unwrap();
    configure(&cluster, 3, "folder = '../../new'");
    cluster.start(3);
    until_exposed(&cluster, 3);
}

#[test]
fn all_witnesses_can_be_changed_at_once() {
    let mut cluster = running(false);
    let mut log = pay_and_stop(&mut cluster, "before");
    for name in ["first", "second"] {
        fs::create_dir(cluster.path(name)).unwrap();
        ALL.into_iter().for_each(|it| configure(&cluster, it, &format!("folder = '../../{name}'")));
        cluster.start_all();
        log.extend(pay_and_stop(&mut cluster, name));
    }
    assert_goes_on_without_a_recovery(&mut cluster, log);
}

#[test]
fn witnesses_that_are_not_mounted_vouch_for_nothing_until_they_are() {
    let mut cluster = running(true);
    let mut log = pay_and_stop(&mut cluster, "before");
    fs::rename(cluster.path("witnesses"), cluster.path("away")).unwrap();
    fs::create_dir(cluster.path("witnesses")).unwrap();
    for node in 0..3 {
        cluster.start(node);
    }
    (0..3).for_each(|node| until_recovering(&cluster, node));
    assert!(cluster.detail(0).contains("its witness has lost its note"));
    fs::rename(cluster.path("away"), cluster.path("witnesses")).unwrap();
    (0..3).for_each(|node| cluster.until_voting(node));
    log.push(cluster.submit(0, "goes on"));
    assert_eq!(cluster.log(0), log);
}

#[test]
fn a_validator_whose_witness_is_emptied_while_it_runs_recovers_unaided() {
    let mut cluster = running(false);
    let mut log = vec![cluster.submit(3, "before")];
    fs::rename(folder(&cluster, 3).join("witness"), cluster.path("lost")).unwrap();
    log.push(cluster.submit(0, "after"));
    until("it has recovered", || cluster.logged(3).contains("will vote again"));
    cluster.until_voting(3);
    cluster.kill(2);
    log.push(cluster.submit(3, "needs its vote"));
    assert_eq!(caught_up_log(&cluster, 3), log);
}

/// Returns a switch that makes the proxy answer in the bucket's place.
fn give_bucket_behind_a_proxy(cluster: &Cluster) -> Arc<AtomicBool> {
    let (is_away, objects) = (Arc::new(AtomicBool::new(false)), Objects::default());
    let has_no_route = is_away.clone();
    let endpoint = serve(move |request| match has_no_route.load(SeqCst) {
        true => request.answer(404, "404 page not found"),
        false => objects.serve(request),
    });
    give_bucket(cluster, &endpoint);
    is_away
}

#[test]
fn a_witness_moves_from_a_bucket_with_versions_to_its_own_and_bears_lost_answers_there() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    let loses_an_answer = Arc::new(AtomicBool::new(false));
    let is_due = loses_an_answer.clone();
    let endpoint = serve(move |request| match request.line() {
        ("put", target) if target.starts_with("/logs/3/witness-") => {
            objects.store(&request);
            request.answer_with(200, "etag: \"0\"\r\nx-amz-version-id: 7", "");
        }
        ("put", target) if target.contains("/witness-") && is_due.swap(false, SeqCst) => {
            objects.store(&request)
        }
        _ => objects.serve(request),
    });
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    until("it names the remedy", || cluster.detail(3).contains("`witness.bucket`"));
    pay_and_stop(&mut cluster, "before");

    configure(&cluster, 3, "same_disk = false\nbucket = 's3://notes/own'");
    cluster.start_all();
    cluster.submit(3, "in its own bucket");
    loses_an_answer.store(true, SeqCst);
    cluster.submit(3, "though an answer is lost");
    assert!(!loses_an_answer.load(SeqCst) && !cluster.detail(3).contains("`witness.bucket`"));
    let log = cluster.logged(3);
    assert!(!log.contains("cannot write to its witness") && !log.contains("will vote again"));

    put_back_the_last_instant(&mut cluster);
    cluster.start(3);
    until_exposed(&cluster, 3);
}

#[test]
fn votes_wait_for_a_bucket_that_is_the_only_witness() {
    let mut cluster = Cluster::created(4);
    let is_away = give_bucket_behind_a_proxy(&cluster);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    cluster.submit(3, "first");
    is_away.store(true, SeqCst);
    cluster.submit(0, "during the outage");
    until("it counts as down", || cluster.status(3)["state"] == "halted");
    is_away.store(false, SeqCst);
    cluster.until_voting(3);

    put_back_the_last_instant(&mut cluster);
    is_away.store(true, SeqCst);
    cluster.start(3);
    until("it says so", || cluster.detail(3).contains("cannot use its witness"));
    is_away.store(false, SeqCst);
    until_exposed(&cluster, 3);
    assert!(!folder(&cluster, 3).join("witness").exists());
}

#[test]
fn a_validator_with_a_folder_starts_and_votes_while_its_bucket_is_away() {
    let mut cluster = Cluster::created(4);
    give_bucket(&cluster, &serve(|request| request.answer(503, "")));
    fs::create_dir(cluster.path("witnesses")).unwrap();
    configure(&cluster, 3, "folder = '../../witnesses'");
    (1..4).for_each(|node| cluster.start(node));
    cluster.until_voting(3);
    let saved = cluster.submit(3, "needs its vote");
    assert_eq!(cluster.log(1), [saved]);
}

/// A stopped process stands for the snapshot, and a twin on a copy of its folder for all that came after.
#[test]
fn a_process_that_is_resumed_from_an_earlier_moment_promises_nothing_more() {
    let mut cluster = running(true);
    cluster.submit(0, "before");
    let snapshot = cluster.take_process(0).unwrap();
    snapshot.signal(Signal::STOP);
    fs::rename(back_up(&cluster, 0, Restore::ByCp), cluster.path(".tidelog/twin")).unwrap();
    let (twin, spare) = (".tidelog/twin/node.toml", cluster.spare_port());
    for (old, new) in [(cluster.client_port(0), spare), (cluster.peer_port(0), spare + 1)] {
        cluster.edit(twin, &format!(":{old}"), &format!(":{new}"));
    }
    cluster.ok(&["node", "--config", twin, "--moved"]);
    cluster.start_from(0, twin);
    cluster.kill(3);
    cluster.submit(1, "needs the twin's vote");
    (0..3).for_each(|node| cluster.kill(node));

    snapshot.signal(Signal::CONT);
    until("it finds out with no peer", || {
        cluster.refusal(&[
            "submit",
            "pay mallory",
            "--node",
            "0",
            "--no-failover",
            "--timeout",
            "1",
        ]);
        cluster.status(0)["disk_was_old"] == true
    });
}

/// Pauses validator 3, which stands for a snapshot, and writes the one note that its original has
/// made since. Once resumed, it gives that counter to other votes, and has it on its disk first.
fn snapshot_with_one_later_note(endpoint: &str) -> Cluster {
    let mut cluster = Cluster::created(4);
    give_bucket(&cluster, endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    cluster.submit(3, "before");

    cluster.signal(3, Signal::STOP);
    let node = Config::load(&cluster.path(&config(3))).unwrap();
    let (settings, bucket) =
        (node.store_settings(), node.archive(Arc::new(MemoryDisk::new(0))).unwrap());
    let mut original = Witness::in_archive(bucket, settings.owner(), settings.archive_key.unwrap());
    until("the original has voted once more", || {
        let last = original.read::<WitnessStamp>().unwrap()[0];
        original.write(&WitnessStamp { counter: last.counter + 1, ..last }).is_ok()
    });
    cluster
}

#[test]
fn a_resumed_process_does_not_take_the_stamp_of_its_original_for_its_own() {
    let objects = Objects::default();
    let cluster = snapshot_with_one_later_note(&serve(move |request| objects.serve(request)));
    cluster.signal(3, Signal::CONT);
    cluster.submit(0, "after");
    until_exposed(&cluster, 3);
}

#[test]
fn a_resumed_process_is_exposed_though_it_is_restarted_before_its_witness_answers() {
    let [drops_puts, has_dropped] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let (objects, is_due, is_done) = (Objects::default(), drops_puts.clone(), has_dropped.clone());
    let mut cluster = snapshot_with_one_later_note(&serve(move |request| match request.line() {
        ("put", target) if target.contains("/witness-") && is_due.load(SeqCst) => {
            is_done.store(true, SeqCst);
            until("the process is gone", || !is_due.load(SeqCst));
        }
        _ => objects.serve(request),
    }));
    drops_puts.store(true, SeqCst);
    cluster.signal(3, Signal::CONT);
    until("it has a new stamp on its disk", || {
        cluster.submit(0, "after");
        has_dropped.load(SeqCst)
    });
    cluster.kill(3);
    drops_puts.store(false, SeqCst);
    cluster.start(3);
    until_exposed(&cluster, 3);
}

#[test]
fn a_former_witness_exposes_the_backup_from_before_the_change() {
    for (is_copied, says_moved) in [(false, false), (true, false), (false, true)] {
        let mut cluster = running(true);
        let log = pay_and_stop(&mut cluster, "before");
        let backup = back_up(&cluster, 3, Restore::ByCp);
        match is_copied {
            true => cp("-a", &cluster.path("witnesses"), &cluster.path("new")),
            false => fs::create_dir(cluster.path("new")).unwrap(),
        }
        configure(&cluster, 3, "folder = '../../new'");
        if says_moved {
            cluster.say_moved(3);
        }
        assert_goes_on_without_a_recovery(&mut cluster, log);
        pay_and_stop(&mut cluster, "after");
        replace(&folder(&cluster, 3), &backup);
        cluster.start(3);
        until_exposed(&cluster, 3);
    }
}

#[test]
fn a_former_witness_that_is_mounted_late_still_vouches() {
    let mut cluster = running(false);
    pay_and_stop(&mut cluster, "before");
    let former = folder(&cluster, 3).join("witness");
    fs::rename(&former, cluster.path("away")).unwrap();
    fs::create_dir(&former).unwrap();
    configure(&cluster, 3, "folder = '../..'");
    assert!(!trusts_its_disk(&mut cluster));
    fs::rename(cluster.path("away"), former).unwrap();
    cluster.until_voting(3);
}

#[test]
fn a_former_witness_that_comes_back_late_still_vouches() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    let hangs = Arc::new(AtomicBool::new(false));
    let holds_back = hangs.clone();
    let endpoint = serve(move |request| {
        until("the bucket is back", || !holds_back.load(SeqCst));
        objects.serve(request)
    });
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    pay_and_stop(&mut cluster, "before");
    hangs.store(true, SeqCst);
    configure(&cluster, 3, "folder = '../..'");
    (1..4).for_each(|node| cluster.start(node));
    until("it waits for the former", || awaits_its_operator(&cluster, 3));
    hangs.store(false, SeqCst);
    cluster.until_voting(3);
}

#[test]
fn a_note_in_the_bucket_that_was_not_waited_for_is_judged_before_it_is_overwritten() {
    let mut cluster = Cluster::created(4);
    let is_away = give_bucket_behind_a_proxy(&cluster);
    configure(&cluster, 3, "wait = false");
    cluster.start_all();
    pay_and_stop(&mut cluster, "before");
    let backups = ALL.map(|node| back_up(&cluster, node, Restore::InPlace));
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    ALL.into_iter().for_each(|node| replace(&folder(&cluster, node), &backups[node]));
    is_away.store(true, SeqCst);
    cluster.start_all();
    cluster.submit(3, "makes a new stamp");
    is_away.store(false, SeqCst);
    until_exposed(&cluster, 3);
}

#[test]
fn a_bucket_that_refuses_every_condition_serves_only_beside_a_witness_folder() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    let endpoint = serve(move |request| match request.header("if-match") {
        Some(_) => request.answer(412, ""),
        None => objects.serve(request),
    });
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start(3);
    until("it says what to do", || cluster.logged(3).contains("name a `witness.folder`"));
    assert_ne!(cluster.status(3)["state"], "voting");
    cluster.kill(3);

    configure(&cluster, 3, "");
    cluster.start_all();
    cluster.submit(3, "is saved");
    assert_eq!(cluster.status(3)["halts"], 0);
}

#[test]
fn a_bucket_that_is_away_at_first_and_then_fails_the_trial_is_refused_for_that_reason() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    let is_away = Arc::new(AtomicBool::new(true));
    let is_starting = is_away.clone();
    let endpoint = serve(move |request| match is_starting.load(SeqCst) {
        true => request.answer(503, ""),
        false if objects.has(&request) => objects.serve(request),
        false => objects.serve(request.without("if-match")),
    });
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    ALL.into_iter().for_each(|node| cluster.start(node));
    until("it has failed once", || cluster.logged(3).contains("cannot use the witness"));
    is_away.store(false, SeqCst);
    until("it says why", || cluster.logged(3).contains("ignores If-Match for a missing object"));
    assert_eq!(cluster.status(3)["state"], "starting");
}

#[test]
fn the_operators_word_does_not_stay_on_the_disk() {
    let mut cluster = running(false);
    pay_and_stop(&mut cluster, "before");
    cluster.say_moved(3);
    fs::remove_dir_all(folder(&cluster, 3).join("witness")).unwrap();
    assert!(!trusts_its_disk(&mut cluster));
}

#[test]
fn a_note_that_trails_in_a_bucket_vouches_for_no_copy() {
    let (mut cluster, objects) = (Cluster::created(4), Objects::default());
    give_bucket(&cluster, &serve(move |request| objects.serve(request)));
    cluster.start_all();
    pay_and_stop(&mut cluster, "before");
    replace(&folder(&cluster, 3), &back_up(&cluster, 3, Restore::ByCp));
    assert!(!trusts_its_disk(&mut cluster));
}

/// The note of validator 3 in the folder `witnesses`.
fn note(cluster: &Cluster) -> PathBuf {
    let mut notes = fs::read_dir(cluster.path("witnesses")).unwrap().map(|it| it.unwrap().path());
    notes.find(|it| it.to_string_lossy().contains("/witness-3.")).unwrap()
}

/// Moves all that validator 3 has in the folder `from` to the folder `to`, and its note last.
fn move_files(cluster: &Cluster, from: &str, to: &str) {
    fs::create_dir_all(cluster.path(to)).unwrap();
    let names = fs::read_dir(cluster.path(from)).unwrap().map(|it| it.unwrap().file_name());
    for name in BTreeSet::from_iter(names.filter(|it| it.to_string_lossy().contains("witness-3.")))
    {
        fs::rename(cluster.path(from).join(&name), cluster.path(to).join(&name)).unwrap();
    }
}

#[test]
fn a_former_witness_is_retired_after_the_operators_word_however_late_it_is_in_reach() {
    for is_away in [false, true] {
        let mut cluster = running(true);
        pay_and_stop(&mut cluster, "before");
        let (backup, note) = (back_up(&cluster, 3, Restore::ByCp), note(&cluster));
        if is_away {
            move_files(&cluster, "witnesses", "away");
        }
        configure(&cluster, 3, "");
        cluster.say_moved(3);
        cluster.start_all();
        pay_and_stop(&mut cluster, "after");
        cluster.start_all();
        if is_away {
            move_files(&cluster, "away", "witnesses");
        }
        until("the note is replaced", || !note.exists());
        ALL.into_iter().for_each(|node| cluster.kill(node));
        replace(&folder(&cluster, 3), &backup);
        cluster.start(3);
        until_exposed(&cluster, 3);
    }
}

#[test]
fn a_former_witness_is_retired_though_the_journal_was_lost_meanwhile() {
    let mut cluster = running(true);
    pay_and_stop(&mut cluster, "before");
    let note = note(&cluster);
    configure(&cluster, 3, "");
    fs::remove_file(cluster.data(3).join("safety/journal")).unwrap();
    cluster.start_all();
    until("the note is replaced", || !note.exists());
}

#[test]
fn a_former_witness_is_retired_though_the_disk_or_the_new_witness_was_lost_meanwhile() {
    for lost in ["data", "witness"] {
        let mut cluster = running(true);
        pay_and_stop(&mut cluster, "before");
        let (backup, note) = (back_up(&cluster, 3, Restore::ByCp), note(&cluster));
        move_files(&cluster, "witnesses", "away");
        configure(&cluster, 3, "");
        cluster.start_all();
        pay_and_stop(&mut cluster, "after");

        fs::remove_dir_all(folder(&cluster, 3).join(lost)).unwrap();
        fs::create_dir(folder(&cluster, 3).join(lost)).unwrap();
        cluster.start_all();
        move_files(&cluster, "away", "witnesses");
        until("the note is replaced", || !note.exists());
        ALL.into_iter().for_each(|node| cluster.kill(node));
        replace(&folder(&cluster, 3), &backup);
        cluster.start(3);
        until_exposed(&cluster, 3);
    }
}

#[test]
fn the_operators_word_holds_if_another_witness_is_named_before_the_start() {
    let mut cluster = running(true);
    pay_and_stop(&mut cluster, "before");
    fs::remove_file(note(&cluster)).unwrap();
    configure(&cluster, 3, "folder = '..'");
    cluster.say_moved(3);
    configure(&cluster, 3, "folder = '../..'");
    assert!(trusts_its_disk(&mut cluster));
}

#[test]
fn a_validator_does_not_start_without_a_witness_that_is_apart_from_its_data() {
    let cluster = Cluster::created(4);
    let refusal = || cluster.refusal(&["node", "--config", &config(0)]);
    fs::create_dir(cluster.data(0).join("notes")).unwrap();
    std::os::unix::fs::symlink(cluster.data(0).join("notes"), cluster.path("link")).unwrap();
    configure(&cluster, 0, "folder = '../../link'");
    assert!(refusal().contains("is inside the data folder"));

    let dial = "[dial]\n0 = 'a.invalid:1'\n2 = 'b.invalid:1'\n3 = 'c.invalid:1'\n[limits]";
    cluster.edit(&config(1), "[limits]", dial);
    assert!(cluster.refusal(&["node", "--config", &config(1)]).contains("has no witness"));

    cluster.edit(".tidelog/cluster.toml", "peer = \"127.0.0.1", "peer = \"validator.invalid");
    configure(&cluster, 0, "");
    assert!(refusal().contains("[witness]\nfolder = "));
    configure(&cluster, 0, "folder = '..'");
    assert!(refusal().contains("is on the data folder's file system"));
}
