//! A witness takes over only from witnesses that it can retire, or on an operator's word (rule X18).
//!
//! Validator 3 has the rules of production here, so its witnesses are on another file system.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::TempDir;

use super::{
    ALL, Restore, appoint, assert_goes_on_without_a_recovery, awaits_its_operator, back_up,
    configure, cp, folder, give_bucket, pay_and_stop, replace, trusts_its_disk, until_exposed,
    without_first_witness,
};
use crate::harness::{Cluster, get, until};
use crate::members::{SUBMIT, approve_a_successor_of_1};
use crate::s3_server::{Objects, serve};
use crate::storage::{caught_up_log, config};

/// A file system apart from that of the clusters.
struct Volume(TempDir);

impl Volume {
    fn new() -> Self {
        Self(tempfile::tempdir_in("/dev/shm").unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn place(&self, name: &str) -> String {
        self.path(name).to_str().unwrap().to_owned()
    }

    /// Names its folder `name` as the witness of validator 3.
    fn serve(&self, name: &str, cluster: &Cluster) {
        fs::create_dir_all(self.path(name)).unwrap();
        configure(cluster, 3, &format!("same_disk = false\nfolder = '{}'", self.place(name)));
    }
}

/// A cluster that has saved a log and stopped. The witness of validator 3 is the folder `first`.
fn stopped() -> (Cluster, Volume, Vec<String>) {
    let (mut cluster, volume) = (without_first_witness(Cluster::created(4)), Volume::new());
    volume.serve("first", &cluster);
    appoint(&cluster, 3, &["--first"]);
    cluster.start_all();
    let log = pay_and_stop(&mut cluster, "before");
    (cluster, volume, log)
}

fn empty(folder: &Path) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
}

/// Starts all, and sees that validator 3 waits for the reason that it has `logged`, while the others save.
fn start_and_see_it_wait(cluster: &mut Cluster, logged: &str) {
    ALL.into_iter().for_each(|node| cluster.start(node));
    until("it waits", || awaits_its_operator(cluster, 3));
    until("it says why", || cluster.logged(3).contains(logged));
    cluster.submit(0, &format!("without its vote: {logged}"));
    assert_ne!(cluster.status(3)["state"], "voting");
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).unwrap().next().is_none()
}

fn vote_and_stop(cluster: &mut Cluster, text: &str) {
    ALL.into_iter().for_each(|node| cluster.until_voting(node));
    pay_and_stop(cluster, text);
}

/// Puts `backup` in the place of the folder of validator 3, which must find that out with no peer.
fn assert_is_exposed(cluster: &mut Cluster, backup: &Path) {
    replace(&folder(cluster, 3), backup);
    cluster.start(3);
    until_exposed(cluster, 3);
    cluster.kill(3);
}

#[test]
fn a_witness_that_is_replaced_together_with_the_disk_is_retired() {
    let (mut cluster, volume, _) = stopped();
    let backup = back_up(&cluster, 3, Restore::InPlace);
    volume.serve("second", &cluster);
    empty(&cluster.data(3));
    start_and_see_it_wait(&mut cluster, "nothing shows which witness came before");
    assert!(is_empty(&volume.path("second")));

    let mistake = ["witness", "--config", &config(3), "--former", &volume.place("")];
    assert!(cluster.refusal(&mistake).contains("has no note of this validator"));
    appoint(&cluster, 3, &["--former", &volume.place("first")]);
    vote_and_stop(&mut cluster, "after");
    assert_is_exposed(&mut cluster, &backup);
}

#[test]
fn a_former_witness_that_is_out_of_reach_is_waited_for_and_then_retired() {
    for says_moved in [false, true] {
        let (mut cluster, volume, _) = stopped();
        let backup = back_up(&cluster, 3, Restore::InPlace);
        fs::rename(volume.path("first"), volume.path("away")).unwrap();
        // A bare mount point is no better than none.
        fs::create_dir(volume.path("first")).unwrap();
        volume.serve("second", &cluster);
        if says_moved {
            cluster.say_moved(3);
        }
        start_and_see_it_wait(&mut cluster, &format!("--gone '{}'", volume.place("first")));

        fs::rename(volume.path("away"), volume.path("first")).unwrap();
        vote_and_stop(&mut cluster, "after");
        assert!(!cluster.logged(3).contains("will vote again"));
        assert_is_exposed(&mut cluster, &backup);
    }
}

#[test]
fn a_former_witness_that_is_declared_gone_is_never_waited_for_again_and_is_retired_if_it_returns() {
    let (mut cluster, volume, _) = stopped();
    let backup = back_up(&cluster, 3, Restore::InPlace);
    fs::rename(volume.path("first"), volume.path("away")).unwrap();
    volume.serve("second", &cluster);
    appoint(&cluster, 3, &["--gone", &volume.place("first")]);
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");

    volume.serve("third", &cluster);
    cluster.start_all();
    fs::rename(volume.path("away"), volume.path("first")).unwrap();
    until("it is retired", || cluster.logged(3).contains("has retired its former witness"));
    pay_and_stop(&mut cluster, "later");
    assert_is_exposed(&mut cluster, &backup);
}

#[test]
fn a_command_to_a_validator_that_votes_is_refused_and_leaves_nothing_for_its_next_start() {
    let (mut cluster, volume, mut log) = stopped();
    volume.serve("second", &cluster);
    cluster.start_all();
    log.push(cluster.submit(3, "with the second"));
    for (flag, place) in [("--former", "first"), ("--gone", "first"), ("--gone", "second")] {
        let refusal =
            cluster.refusal(&["witness", "--config", &config(3), flag, &volume.place(place)]);
        assert!(refusal.contains("does not wait for this command"), "{refusal}");
    }
    fs::remove_dir_all(volume.path("first")).unwrap();
    ALL.into_iter().for_each(|node| cluster.kill(node));
    assert_goes_on_without_a_recovery(&mut cluster, log);
}

/// This disk is the newest. But a backup as old as the copy would look the same, if no peer exposed it.
#[test]
fn a_copy_of_a_witness_vouches_for_nothing_once_its_original_is_gone() {
    let (mut cluster, volume, _) = stopped();
    cp("-a", &volume.path("first"), &volume.path("copy"));
    fs::remove_dir_all(volume.path("first")).unwrap();
    volume.serve("copy", &cluster);
    appoint(&cluster, 3, &["--gone", &volume.place("first")]);
    assert!(!trusts_its_disk(&mut cluster));
    assert_eq!(cluster.status(3)["state"], "recovering");
}

#[test]
fn a_copy_of_a_witness_beside_an_empty_disk_retires_its_original() {
    let (mut cluster, volume, _) = stopped();
    let backup = back_up(&cluster, 3, Restore::InPlace);
    cp("-a", &volume.path("first"), &volume.path("copy"));
    volume.serve("copy", &cluster);
    empty(&cluster.data(3));
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    assert_is_exposed(&mut cluster, &backup);
}

#[test]
fn a_backup_that_returns_to_a_retired_witness_retires_the_successor() {
    let (mut cluster, volume, _) = stopped();
    let first = cluster.path("first-backup");
    fs::rename(back_up(&cluster, 3, Restore::InPlace), &first).unwrap();
    volume.serve("second", &cluster);
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    let second = back_up(&cluster, 3, Restore::InPlace);

    assert_is_exposed(&mut cluster, &first);
    cluster.start_all();
    pay_and_stop(&mut cluster, "later");
    assert_is_exposed(&mut cluster, &second);
}

#[test]
fn an_emptied_witness_gets_no_note_until_its_operator_says_that_the_old_one_is_gone() {
    let (mut cluster, volume, _) = stopped();
    empty(&volume.path("first"));
    start_and_see_it_wait(&mut cluster, "its witness has been emptied, or is not mounted");
    assert!(is_empty(&volume.path("first")));
    appoint(&cluster, 3, &["--gone", &volume.place("first")]);
    until("it has recovered", || cluster.logged(3).contains("will vote again"));
    vote_and_stop(&mut cluster, "after");
    assert!(trusts_its_disk(&mut cluster));
}

#[test]
fn a_witness_under_a_second_name_takes_over_from_itself() {
    let (mut cluster, volume, log) = stopped();
    std::os::unix::fs::symlink(volume.path("first"), volume.path("link")).unwrap();
    volume.serve("link", &cluster);
    assert_goes_on_without_a_recovery(&mut cluster, log);
    assert_eq!(cluster.status(3)["halts"], 0);
}

#[test]
fn a_newcomer_is_appointed_by_its_charter_before_that_is_passed() {
    join_beside(None);
}

#[test]
fn a_newcomer_votes_and_the_log_goes_on_though_another_validator_is_dead() {
    join_beside(Some(2));
}

fn join_beside(dead: Option<usize>) {
    let (mut cluster, volume) = (Cluster::running(4), Volume::new());
    approve_a_successor_of_1(&cluster);
    let table = format!("[witness]\nsame_disk = false\nfolder = '{}'\n[limits]", volume.place(""));
    cluster.edit("bank/node.toml", "[limits]", &table);
    let flags = ["--config", "bank/node.toml", "--charter", "next.charter"];
    cluster.ok(&[&["witness", "--first"], &flags[..]].concat());
    let _leaver = cluster.take_process(1);
    cluster.start_with(1, &[&["node"], &flags[..]].concat());
    dead.into_iter().for_each(|node| cluster.kill(node));
    cluster.ok(&SUBMIT);
    until("it votes", || get(cluster.spare_port(), "/v1/status").1.contains("\"voting\""));
    cluster.submit(0, "after the handover");
}

/// The last release left the same files, but for the lineage.
fn forget_lineage(witness: &Path) {
    let mut files = fs::read_dir(witness).unwrap().map(|it| it.unwrap().path());
    fs::remove_file(files.find(|it| it.to_string_lossy().contains("/lineage-")).unwrap()).unwrap();
}

#[test]
fn a_note_of_the_last_release_needs_no_operator_beside_its_newest_disk() {
    for witness in ["first", "second"] {
        let (mut cluster, volume, log) = stopped();
        forget_lineage(&volume.path("first"));
        volume.serve(witness, &cluster);
        assert_goes_on_without_a_recovery(&mut cluster, log);
    }
}

/// That release may have retired it, and did not say for which other.
#[test]
fn a_note_of_the_last_release_that_is_ahead_of_the_disk_needs_its_operator() {
    let (mut cluster, volume, _) = stopped();
    let backup = back_up(&cluster, 3, Restore::InPlace);
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    forget_lineage(&volume.path("first"));
    replace(&folder(&cluster, 3), &backup);
    start_and_see_it_wait(&mut cluster, "nothing shows which witness came before");
    appoint(&cluster, 3, &["--former", &volume.place("first")]);
    until("it has recovered", || cluster.logged(3).contains("will vote again"));
    cluster.until_voting(3);
}

/// The same with a bucket as the witness. Returns its server too.
fn stopped_with_a_bucket() -> (Cluster, String, Vec<String>) {
    let (mut cluster, objects) = (Cluster::created(4), Arc::new(Objects::default()));
    let endpoint = serve(move |request| objects.serve(request));
    give_bucket(&cluster, &endpoint);
    configure(&cluster, 3, "same_disk = false");
    cluster.start_all();
    let log = pay_and_stop(&mut cluster, "before");
    (cluster, endpoint, log)
}

#[test]
fn a_former_prefix_on_the_same_server_is_retired_unaided_even_without_a_journal() {
    for has_journal in [true, false] {
        let (mut cluster, _, mut log) = stopped_with_a_bucket();
        let backup = back_up(&cluster, 3, Restore::InPlace);
        cluster.edit(&config(3), "s3://logs/3", "s3://logs/other");
        if !has_journal {
            fs::remove_file(cluster.data(3).join("safety/journal")).unwrap();
        }
        cluster.start_all();
        log.push(cluster.submit(3, "goes on"));
        assert_eq!(caught_up_log(&cluster, 0), log);
        assert_eq!(cluster.logged(3).contains("will vote again"), !has_journal);
        pay_and_stop(&mut cluster, "after");
        assert_is_exposed(&mut cluster, &backup);
    }
}

#[test]
fn a_validator_does_not_leave_a_bucket_on_another_server_unasked_even_without_a_journal() {
    for has_journal in [true, false] {
        let ((mut cluster, former, _), objects) = (stopped_with_a_bucket(), Objects::default());
        cluster.edit(&config(3), &former, &serve(move |request| objects.serve(request)));
        match has_journal {
            true => cluster.say_moved(3),
            false => fs::remove_file(cluster.data(3).join("safety/journal")).unwrap(),
        }
        let place = format!("s3://logs/3 at {former}");
        start_and_see_it_wait(&mut cluster, &format!("--gone '{place}'"));
        assert!(cluster.logged(3).contains("If only the `endpoint` is new"));
        appoint(&cluster, 3, &["--gone", &place]);
        vote_and_stop(&mut cluster, "after");
        assert_eq!(cluster.logged(3).contains("will vote again"), !has_journal);
    }
}

/// The note that trails there must not pass for that of a witness in charge.
#[test]
fn a_bucket_that_only_had_a_trailing_note_does_not_take_over_beside_an_empty_disk() {
    let (mut cluster, volume, _) = stopped();
    let objects = Objects::default();
    give_bucket(&cluster, &serve(move |request| objects.serve(request)));
    cluster.start_all();
    pay_and_stop(&mut cluster, "after");
    configure(&cluster, 3, "same_disk = false");
    empty(&cluster.data(3));
    start_and_see_it_wait(&mut cluster, "nothing shows which witness came before");
    appoint(&cluster, 3, &["--former", &volume.place("first")]);
    cluster.until_voting(3);
}

/// The volume that was left behind still has the note that fits the original disk.
#[test]
fn a_disk_that_is_moved_to_another_machine_does_not_leave_its_witness_behind_unasked() {
    let (mut cluster, volume, log) = stopped();
    fs::rename(volume.path("first"), volume.path("left-behind")).unwrap();
    fs::create_dir(volume.path("first")).unwrap();
    let refusal = cluster.refusal(&["node", "--config", &config(3), "--moved"]);
    assert!(refusal.contains("its witness has been emptied, or is not mounted"), "{refusal}");
    assert!(is_empty(&volume.path("first")));

    fs::remove_dir_all(volume.path("left-behind")).unwrap();
    appoint(&cluster, 3, &["--gone", &volume.place("first")]);
    cluster.say_moved(3);
    assert_goes_on_without_a_recovery(&mut cluster, log);
}

/// Nothing tells files that were moved from files that were copied.
#[test]
fn a_witness_that_was_copied_to_the_same_path_on_another_machine_waits_until_the_original_is_gone()
{
    for names_another in [false, true] {
        let (mut cluster, volume, log) = stopped();
        fs::rename(volume.path("first"), volume.path("left-behind")).unwrap();
        cp("-a", &volume.path("left-behind"), &volume.path("first"));
        if names_another {
            volume.serve("second", &cluster);
            cluster.say_moved(3);
        } else {
            let refusal = cluster.refusal(&["node", "--config", &config(3), "--moved"]);
            assert!(refusal.contains("were copied or moved there"), "{refusal}");
        }
        cluster.start(3);
        until("it waits", || awaits_its_operator(&cluster, 3));
        until("it says why", || cluster.logged(3).contains("were copied or moved there"));
        cluster.kill(3);

        fs::remove_dir_all(volume.path("left-behind")).unwrap();
        // A shell completes the name of a folder with a slash.
        appoint(&cluster, 3, &["--gone", &volume.place("first/")]);
        cluster.say_moved(3);
        assert_goes_on_without_a_recovery(&mut cluster, log);
    }
}

/// Without a lineage, as with one of 0.4.0, only the age of the note tells the two cases apart.
#[test]
fn an_untied_witness_vouches_for_a_copy_of_the_data_only_if_it_was_not_copied_too() {
    for is_copied_too in [false, true] {
        let (mut cluster, volume, mut log) = stopped();
        cluster.start_all();
        log.extend(pay_and_stop(&mut cluster, "in a second run"));
        let (first, backup) = (volume.path("first"), back_up(&cluster, 3, Restore::ByCp));
        replace(&folder(&cluster, 3), &backup);
        let mut files = fs::read_dir(&first).unwrap().map(|it| it.unwrap().path());
        fs::remove_file(files.find(|it| it.to_str().unwrap().contains("lineage-")).unwrap())
            .unwrap();
        if is_copied_too {
            cp("-a", &first, &volume.path("copy"));
            replace(&first, &volume.path("copy"));
            let refusal = cluster.refusal(&["node", "--config", &config(3), "--moved"]);
            assert!(refusal.contains("were copied or moved there"), "{refusal}");
            cluster.start(3);
            until("it says why it waits", || cluster.logged(3).contains("were copied or moved"));
            cluster.kill(3);
            appoint(&cluster, 3, &["--gone", &volume.place("first")]);
            cluster.say_moved(3);
        }
        assert_goes_on_without_a_recovery(&mut cluster, log);
    }
}
