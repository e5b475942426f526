//! `docs/runbooks/replacing-a-disk.md` and `docs/runbooks/disk-faults.md`.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use super::{assert_all_read, says, until_the_cue, with_a_log};
use crate::harness::{Cluster, until};
use crate::manual::Page;
use crate::old_disks::give_bucket;
use crate::s3_server::{Objects, serve};
use crate::storage::{caught_up_log, config, cramped, load};

const REPLACING: Page = Page("runbooks/replacing-a-disk.md");
const FAULTS: Page = Page("runbooks/disk-faults.md");

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Starts `node`, and waits for the cue. By then it must have all of `log` on its disk.
fn start_and_restore(cluster: &mut Cluster, node: usize, log: &[String]) {
    cluster.start(node);
    until_the_cue(cluster, node);
    let files = fs::read_dir(cluster.data(node).join("log")).unwrap();
    let files =
        Vec::from_iter(files.flat_map(|file| fs::read(file.unwrap().path()).unwrap_or_default()));
    for (_, text) in log.iter().filter_map(|line| line.split_once(' ')) {
        let is_held = files.windows(text.len()).any(|bytes| bytes == text.as_bytes());
        assert!(is_held, "validator {node} gives the cue without \"{text}\"");
    }
}

#[test]
fn every_disk_is_replaced_in_turn_by_an_empty_one() {
    let (mut cluster, mut log) = with_a_log();
    says(REPLACING, "Give the validator an empty data folder, with the same `node.key`");
    says(REPLACING, "Until `status` no longer notes chunks to restore, it counts as one of the f");
    for node in 0..4 {
        (0..4).for_each(|other| until_the_cue(&cluster, other));
        assert!(cluster.terminate(node).success());
        fs::remove_dir_all(cluster.data(node)).unwrap();
        fs::create_dir(cluster.data(node)).unwrap();
        start_and_restore(&mut cluster, node, &log);
        until("it logs that", || cluster.logged(node).contains("recovering"));
        log.push(cluster.submit(node, &format!("after disk {node}")));
    }
    assert_all_read(&cluster, &log);
}

#[test]
fn a_data_folder_is_copied_to_a_new_disk_and_goes_on_without_a_recovery() {
    let (mut cluster, mut log) = with_a_log();
    says(REPLACING, "Copy the data folder over, and run `tidelog node --config FILE --moved`");
    assert!(cluster.terminate(3).success());
    fs::rename(cluster.data(3), cluster.path("old-disk")).unwrap();
    copy(&cluster.path("old-disk"), &cluster.data(3));
    cluster.say_moved(3);
    start_and_restore(&mut cluster, 3, &log);

    cluster.kill(2);
    log.push(cluster.submit(3, "needs its vote"));
    assert_eq!(caught_up_log(&cluster, 3), log);
    assert!(!["recovering", "damage"].iter().any(|word| cluster.logged(3).contains(word)));
}

#[test]
fn a_backup_without_its_journal_recovers_and_keeps_its_log() {
    let (mut cluster, mut log) = with_a_log();
    cluster.kill(3);
    copy(&cluster.data(3), &cluster.path("backup"));
    start_and_restore(&mut cluster, 3, &log);
    log.push(cluster.submit(3, "after the backup"));
    assert_all_read(&cluster, &log);
    (0..4).for_each(|node| cluster.kill(node));
    says(REPLACING, "Restore a backup or a snapshot into an empty folder");
    fs::remove_dir_all(cluster.data(3)).unwrap();
    copy(&cluster.path("backup"), &cluster.data(3));

    says(REPLACING, "delete `data/safety/journal` before the start");
    fs::remove_file(cluster.data(3).join("safety/journal")).unwrap();
    // With no peer to tell it that its disk is old, or to give it any slot.
    cluster.start(3);
    until("it recovers, with the log that it has", || {
        let status = cluster.status(3);
        status["state"] == "recovering" && status["retrieved"].as_u64() > Some(0)
    });
    cluster.kill(3);
    (0..3).for_each(|node| cluster.start(node));
    start_and_restore(&mut cluster, 3, &log);
    cluster.kill(2);
    log.push(cluster.submit(3, "needs its vote"));
    assert_eq!(caught_up_log(&cluster, 3), log);
}

#[test]
fn a_copy_is_not_taken_for_moved_until_its_bookmark_says_that_all_must_be_read() {
    let (mut cluster, _) = with_a_log();
    cluster.kill(3);
    fs::rename(cluster.data(3), cluster.path("original")).unwrap();
    copy(&cluster.path("original"), &cluster.data(3));
    let (moved, draft) = (["node", "--config", &config(3), "--moved"], "scrub/draft");
    fs::create_dir_all(cluster.data(3).join(draft)).unwrap();
    assert!(cluster.refusal(&moved).contains("scrub/bookmark"));

    fs::remove_dir(cluster.data(3).join(draft)).unwrap();
    cluster.ok(&moved);
    assert!(cluster.data(3).join("scrub/bookmark").exists());
}

fn damage_the_first_payment(cluster: &Cluster, node: usize) {
    let segment = cluster.data(node).join("log/0000000000");
    let mut bytes = fs::read(&segment).unwrap();
    let at = bytes.windows(5).position(|text| text == b"pay 0").unwrap();
    bytes[at] ^= 1;
    fs::write(segment, bytes).unwrap();
}

#[test]
fn after_a_plain_fsck_alone_there_is_no_cue_until_the_damage_is_repaired() {
    let (mut cluster, _) = with_a_log();
    // A start reads only the last segment of the log.
    load(&cluster, 30);
    caught_up_log(&cluster, 3);
    cluster.kill(3);
    damage_the_first_payment(&cluster, 3);
    let fsck = ["fsck", "--config", &config(3)];
    cluster.refusal(&fsck);
    let note = cluster.data(3).join("fsck-has-failed");
    assert!(note.exists());

    cluster.start(3);
    until_the_cue(&cluster, 3);
    cluster.kill(3);
    assert!(!note.exists());
    // A check that passes takes back the note of an earlier one.
    std::fs::write(&note, "").unwrap();
    cluster.ok(&fsck);
    assert!(!note.exists());
}

#[test]
fn after_an_interrupted_fsck_the_next_start_searches_everything() {
    let mut cluster = Cluster::created(4);
    let (objects, [hangs, has_hung]) =
        (Objects::default(), [(); 2].map(|()| Arc::new(AtomicBool::new(false))));
    let (is_due, is_done) = (hangs.clone(), has_hung.clone());
    let endpoint = serve(move |request| {
        is_done.fetch_or(is_due.load(SeqCst), SeqCst);
        until("the check is gone", || !is_due.load(SeqCst));
        objects.serve(request)
    });
    give_bucket(&cluster, &endpoint);
    hangs.store(true, SeqCst);
    let mut check = cluster.command(&["fsck", "--config", &config(3)]).spawn().unwrap();
    until("it reads the archive", || has_hung.load(SeqCst));
    check.kill().and_then(|()| check.wait()).unwrap();
    hangs.store(false, SeqCst);

    cluster.start(3);
    until("it says so", || cluster.logged(3).contains("so all stores are searched"));
}

#[test]
fn a_failed_fsck_does_not_write_through_a_link_in_the_place_of_its_note() {
    let (mut cluster, _) = with_a_log();
    cluster.kill(3);
    damage_the_first_payment(&cluster, 3);
    let other = cluster.path("other");
    fs::write(&other, "not the validator's").unwrap();
    symlink(&other, cluster.data(3).join("fsck-has-failed")).unwrap();
    cluster.refusal(&["fsck", "--config", &config(3)]);
    assert_eq!(fs::read_to_string(other).unwrap(), "not the validator's");
}

#[test]
fn after_the_remedy_that_fsck_prints_there_is_no_cue_until_the_damage_is_repaired() {
    let (mut cluster, log) = with_a_log();
    (0..4).for_each(|node| cluster.kill(node));
    damage_the_first_payment(&cluster, 3);

    let fsck = ["fsck", "--config", &config(3)];
    says(cluster.refusal(&fsck), "run this with --rebuild");
    says(
        cluster.refusal(&[&fsck[..], &["--rebuild"]].concat()),
        "remedy: check the hardware, and start it",
    );
    cluster.start(3);
    until("it says what it lacks", || cluster.known_losses(3) > Some(0));
    cluster.kill(3);
    (0..3).for_each(|node| cluster.start(node));
    start_and_restore(&mut cluster, 3, &log);
    assert!(cluster.terminate(3).success());
    cluster.ok(&fsck);
}

#[test]
fn fsck_does_not_say_that_a_validator_lacks_the_chunks_that_it_has_restored() {
    let mut cluster = cramped();
    cluster.start_all();
    load(&cluster, 4);
    caught_up_log(&cluster, 3);
    assert!(cluster.terminate(3).success());
    let segment = cluster.data(3).join("chunks/0000000000");
    assert!(segment.with_file_name("0000000001").exists(), "it is closed");
    let mut bytes = fs::read(&segment).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(segment, bytes).unwrap();

    cluster.start(3);
    until_the_cue(&cluster, 3);
    assert!(cluster.terminate(3).success());
    says(FAULTS, "is listed as damaged for as long as the validator keeps it");
    let refusal = cluster.refusal(&["fsck", "--config", &config(3)]);
    assert!(!refusal.contains("lacks data"), "{refusal}");
    says(&refusal, "has damaged segments");
}

#[test]
#[ignore = "needs root, to give a folder to another user"]
fn a_rebuild_by_root_leaves_nothing_that_the_validator_s_user_cannot_write() {
    let cluster = Cluster::created(4);
    let data = cluster.data(3);
    assert!(Command::new("chown").args(["-R", "7400"]).arg(&data).status().unwrap().success());

    says(FAULTS, "Run that as the validator's user");
    let fsck = ["fsck", "--config", &config(3)];
    cluster.ok(&fsck);
    let rebuilt = cluster.run(&[&fsck[..], &["--rebuild"]].concat(), b"");
    let of_root = Command::new("find").arg(&data).args(["-user", "0"]).output().unwrap().stdout;
    assert_eq!(String::from_utf8_lossy(&of_root), "");
    says(String::from_utf8_lossy(&rebuilt.stderr), "remedy: run this as the validator's user");
}

#[test]
fn a_file_that_stays_unreadable_is_given_up_whichever_it_is() {
    let (mut cluster, mut log) = with_a_log();
    says(FAULTS, "Stop the validator, and **move the file out of the data folder**.");
    says(
        FAULTS,
        "Run `tidelog fsck --rebuild --config FILE` as that user, and start the validator.",
    );
    let segments = ["own", "chunks", "blocks", "log"].map(|it| format!("{it}/0000000000"));
    let others = ["log/tree", "losses/list", "owner", "safety/journal"].map(String::from);
    for name in segments.into_iter().chain(others) {
        // A link to itself fails every read as a broken device does, and needs no privilege.
        let file = cluster.data(3).join(&name);
        cluster.kill(3);
        fs::remove_file(&file).unwrap();
        symlink(&file, &file).unwrap();
        cluster.start(3);
        until("it names the file", || cluster.detail(3).contains(&name));

        assert!(cluster.terminate(3).success());
        fs::rename(file, cluster.path("given-up")).unwrap();
        let rebuilt = cluster.run(&["fsck", "--config", &config(3), "--rebuild"], b"");
        assert!(rebuilt.stdout.starts_with(b"safety records"), "without {name}: {rebuilt:?}");
        start_and_restore(&mut cluster, 3, &log);
        log.push(cluster.submit(3, &format!("without {name}")));
        assert_all_read(&cluster, &log);
    }
}
