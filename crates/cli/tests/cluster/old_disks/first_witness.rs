//! Disks that have never had a witness, of which only all peers together can tell that they are the newest (rule X18).

use std::fs;
use std::sync::{Arc, Mutex};

use super::{
    ALL, Restore, appoint, awaits_its_operator, back_up, configure, folder, give_bucket_to,
    pay_and_stop, replace, trusts_its_disk, until_exposed, until_recovering, without_first_witness,
};
use crate::harness::{Cluster, until};
use crate::s3_server::{Objects, serve};

/// Four validators that have never run, each with a bucket that it has been told is its first witness.
fn founded() -> (Cluster, [Arc<Mutex<Objects>>; 4]) {
    let (cluster, buckets) = with_buckets(without_first_witness(Cluster::created(4)));
    ALL.into_iter().for_each(|node| appoint(&cluster, node, &["--first"]));
    (cluster, buckets)
}

fn with_buckets(cluster: Cluster) -> (Cluster, [Arc<Mutex<Objects>>; 4]) {
    let buckets = ALL.map(|node| {
        let bucket = Arc::<Mutex<Objects>>::default();
        let served = bucket.clone();
        give_bucket_to(&cluster, node, &serve(move |it| served.lock().unwrap().serve(it)));
        configure(&cluster, node, "same_disk = false");
        bucket
    });
    (cluster, buckets)
}

#[test]
fn founders_wait_until_their_witnesses_are_appointed_and_need_no_restart_for_that() {
    let (mut cluster, _) = with_buckets(without_first_witness(Cluster::created(4)));
    ALL.into_iter().for_each(|node| cluster.start(node));
    for node in ALL {
        until("it waits", || awaits_its_operator(&cluster, node));
        until("it names the command", || cluster.logged(node).contains("with `--first` if"));
        assert_eq!(cluster.status(node)["state"], "starting");
    }
    ALL.into_iter().for_each(|node| appoint(&cluster, node, &["--first"]));
    cluster.submit(0, "first");
    ALL.into_iter().for_each(|node| cluster.until_voting(node));

    let again = ["witness", "--config", &cluster.config(0), "--first"];
    assert!(cluster.refusal(&again).contains("its data folder has had a witness"));
    cluster.kill(0);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    assert!(cluster.refusal(&again).contains("shows that this validator has run before"));
}

#[test]
fn a_founding_needs_all_validators_to_run_and_later_starts_need_only_a_quorum() {
    let (mut cluster, _) = founded();
    assert!(!trusts_its_disk(&mut cluster));
    assert!(cluster.detail(3).contains("first start with a witness"));
    cluster.start(0);
    let mut log = Vec::from(ALL.map(|node| cluster.submit(node, &format!("through {node}"))));
    ALL.into_iter().for_each(|node| cluster.until_voting(node));
    ALL.into_iter().for_each(|node| cluster.kill(node));
    assert!(trusts_its_disk(&mut cluster));
    log.push(cluster.submit(3, "needs its vote"));
    assert_eq!(cluster.log(1), log);
}

/// The others cannot tell this from founding folders that were put back, so they must wait for an operator.
#[test]
fn a_founding_with_one_empty_disk_names_that_validator_and_goes_on_after_either_remedy() {
    for has_founding_folder in [true, false] {
        let (mut cluster, _) = founded();
        fs::rename(cluster.data(0), cluster.path("founding")).unwrap();
        fs::create_dir(cluster.data(0)).unwrap();
        ALL.into_iter().for_each(|node| cluster.start(node));
        until("it says what it lacks", || cluster.detail(0).contains("the founding's `data`"));
        until("the table names it, and both remedies", || {
            let table = String::from_utf8(cluster.run(&["status"], b"").stdout).unwrap();
            let helps =
                |it: &&str| it.contains("needs validator 0,") && it.contains("cannot recover");
            table.lines().filter(helps).count() == 3
        });
        if has_founding_folder {
            cluster.kill(0);
            replace(&cluster.data(0), &cluster.path("founding"));
            cluster.start(0);
        } else {
            for node in 1..4 {
                cluster.kill(node);
                cluster.say_moved(node);
                cluster.start(node);
            }
        }
        let saved = cluster.submit(1, "first");
        ALL.into_iter().for_each(|node| cluster.until_voting(node));
        assert_eq!(cluster.log(1), [saved]);
    }
}

#[test]
fn a_founding_with_one_copied_disk_needs_the_word_of_that_operator_alone() {
    let (mut cluster, _) = founded();
    cluster.start(0);
    until("its folder is bound", || cluster.detail(0).contains("first start with a witness"));
    cluster.kill(0);
    replace(&folder(&cluster, 0), &back_up(&cluster, 0, Restore::ByCp));
    ALL.into_iter().for_each(|node| cluster.start(node));
    until("it says why it doubts", || cluster.detail(0).contains("its folder is a copy"));
    until("the others name it", || (1..4).all(|it| cluster.detail(it).contains("validator 0,")));
    cluster.kill(0);
    cluster.say_moved(0);
    cluster.start(0);
    let saved = cluster.submit(1, "first");
    ALL.into_iter().for_each(|node| cluster.until_voting(node));
    assert_eq!(cluster.log(1), [saved]);
}

#[test]
fn founding_folders_that_are_put_back_beside_empty_witnesses_do_not_vote() {
    let (mut cluster, buckets) = founded();
    let backups = [2, 3].map(|node| (node, back_up(&cluster, node, Restore::ByCp)));
    // Validator 1 sleeps through the history that is lost, and so has nothing against those disks.
    ALL.into_iter().for_each(|node| cluster.say_moved(node));
    [0, 2, 3].into_iter().for_each(|node| cluster.start(node));
    cluster.until_voting(0);
    cluster.submit(0, "saved");
    [0, 2, 3].into_iter().for_each(|node| cluster.kill(node));
    for (node, backup) in backups {
        replace(&folder(&cluster, node), &backup);
        *buckets[node].lock().unwrap() = Objects::default();
        // The script that installs a machine repeats this, though it is no longer true.
        appoint(&cluster, node, &["--first"]);
    }
    assert!(!trusts_its_disk(&mut cluster));

    // A peer that has lost its own disk cannot say that they never voted.
    fs::rename(cluster.data(0), cluster.path("true")).unwrap();
    fs::create_dir(cluster.data(0)).unwrap();
    cluster.start(0);
    let has_refused = || {
        [2, 3].iter().all(|it| {
            cluster.logged(0).contains(&format!("cannot vouch for the disk of validator {it}"))
        })
    };
    let votes = || [2, 3].iter().any(|it| cluster.status(*it)["state"] == "voting");
    until("they have asked it", || has_refused() || votes());
    assert!(!votes());
    cluster.kill(0);
    replace(&cluster.data(0), &cluster.path("true"));
    cluster.start(0);
    [2, 3].into_iter().for_each(|node| until_exposed(&cluster, node));
}

#[test]
fn the_operators_word_for_one_disk_vouches_for_no_snapshot_from_before_the_first_start() {
    for is_emptied in [false, true] {
        let (mut cluster, buckets) = founded();
        ALL.into_iter().for_each(|node| cluster.say_moved(node));
        let backups = [1, 2, 3].map(|node| (node, back_up(&cluster, node, Restore::InPlace)));
        cluster.start_all();
        pay_and_stop(&mut cluster, "saved");
        for (node, backup) in backups {
            *buckets[node].lock().unwrap() = Objects::default();
            if is_emptied {
                fs::remove_dir_all(cluster.data(node)).unwrap();
                fs::create_dir(cluster.data(node)).unwrap();
                let moved = ["node", "--config", &cluster.config(node), "--moved"];
                assert!(cluster.refusal(&moved).contains("no intact journal"));
                // A newcomer's folder has none either, and could not begin with one.
                assert!(!cluster.data(node).join("safety/journal").exists());
            } else {
                appoint(&cluster, node, &["--gone", &format!("s3://logs/{node}")]);
                cluster.say_moved(node);
            }
            replace(&folder(&cluster, node), &backup);
        }
        assert!(!trusts_its_disk(&mut cluster));
    }
}

#[test]
fn founding_folders_do_not_vote_if_all_are_put_back_and_all_witnesses_emptied() {
    // `tidelog dev` has appointed the second cluster's witnesses itself.
    for (mut cluster, buckets) in [founded(), with_buckets(Cluster::created(4))] {
        let backups = ALL.map(|node| back_up(&cluster, node, Restore::ByCp));
        cluster.start_all();
        cluster.submit(0, "saved");
        ALL.into_iter().for_each(|node| cluster.kill(node));
        for node in ALL {
            replace(&folder(&cluster, node), &backups[node]);
            *buckets[node].lock().unwrap() = Objects::default();
            cluster.start(node);
        }
        let votes = || ALL.iter().any(|it| cluster.status(*it)["state"] == "voting");
        until("all wait", || votes() || ALL.iter().all(|it| awaits_its_operator(&cluster, *it)));
        cluster.refusal(&["submit", "pay mallory", "--timeout", "1"]);
        assert!(!votes());

        // The truth about their witnesses does not let them begin again either.
        for node in ALL {
            appoint(&cluster, node, &["--gone", &format!("s3://logs/{node}")]);
        }
        ALL.into_iter().for_each(|node| until_recovering(&cluster, node));
        cluster.refusal(&["submit", "pay mallory", "--timeout", "1"]);
        assert!(!votes());
    }
}
