//! Disks that have never had a witness, of which only all peers together can tell that they are the newest (rule X18).

use std::fs;
use std::sync::{Arc, Mutex};

use super::{
    ALL, Restore, back_up, configure, folder, give_bucket_to, pay_and_stop, replace,
    trusts_its_disk, until_exposed,
};
use crate::harness::{Cluster, until};
use crate::s3_server::{Objects, serve};
use crate::upgrade::unpacked;

/// Four validators that have never run, each with a bucket for its witness.
fn founded() -> (Cluster, [Arc<Mutex<Objects>>; 4]) {
    with_buckets(Cluster::created(4))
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
fn a_founding_needs_no_operator_once_all_run_and_later_starts_need_only_a_quorum() {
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
            let helps = |it: &&str| it.contains("needs validator 0,") && it.contains("--moved`");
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
                cluster.say_moved(node);
            }
            replace(&folder(&cluster, node), &backup);
        }
        assert!(!trusts_its_disk(&mut cluster));
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn founding_folders_do_not_vote_if_all_are_put_back_and_all_witnesses_emptied() {
    let (mut cluster, buckets) = founded();
    let backups = ALL.map(|node| back_up(&cluster, node, Restore::ByCp));
    cluster.start_all();
    cluster.submit(0, "saved");
    ALL.into_iter().for_each(|node| cluster.kill(node));
    for node in ALL {
        replace(&folder(&cluster, node), &backups[node]);
        *buckets[node].lock().unwrap() = Objects::default();
        cluster.start(node);
    }
    let (votes, knows) = (
        |it| cluster.status(it)["state"] == "voting",
        |it| cluster.status(it)["disk_was_old"] == true,
    );
    until("they have judged their disks", || {
        ALL.into_iter().any(votes) || ALL.into_iter().all(knows)
    });
    assert!(ALL.into_iter().all(knows), "known issue: nothing tells this from the founding");
}

/// A stopped cluster with an earlier protocol, whose validator 3 has been put back to its last stamp. If 0.3.0 had
/// voted since then without a witness, only peers would know.
fn put_back_to_its_last_stamp(how: Restore) -> Cluster {
    let (mut cluster, _) = with_buckets(unpacked("190bdfcc"));
    cluster.start_all();
    pay_and_stop(&mut cluster, "before");
    replace(&folder(&cluster, 3), &back_up(&cluster, 3, how));
    cluster
}

#[test]
fn a_copy_needs_the_word_of_all_peers_while_0_3_0_can_run_the_cluster() {
    let mut cluster = put_back_to_its_last_stamp(Restore::ByCp);
    assert!(!trusts_its_disk(&mut cluster));
    cluster.start(0);
    cluster.submit(0, "after");
    cluster.until_voting(3);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_snapshot_from_before_a_rollback_without_a_witness_does_not_vote() {
    let mut cluster = put_back_to_its_last_stamp(Restore::InPlace);
    assert!(!trusts_its_disk(&mut cluster), "known issue: nothing tells this from a restart");
}
