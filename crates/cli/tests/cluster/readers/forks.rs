//! All validators go back to their founding, and begin another log under the same keys.

use std::fs;

use crate::gateway::harness::copy_folder;
use crate::harness::{Cluster, until};

/// Starts a `cluster` that can later be [forked](fork).
pub fn start_with_backups(cluster: &mut Cluster) {
    copy_folder(cluster, ".tidelog", "founding");
    cluster.start_all();
}

/// Puts back all that the validators had at the founding, witnesses included. Mirror 4 keeps its folder.
pub fn fork(cluster: &mut Cluster) {
    (0..4).for_each(|node| cluster.kill(node));
    let is_validators = |it: &fs::DirEntry| it.path().is_dir() && it.file_name() != "mirror-4";
    let folders = |name| fs::read_dir(cluster.path(name)).unwrap().flatten().filter(is_validators);
    folders(".tidelog").for_each(|it| fs::remove_dir_all(it.path()).unwrap());
    for backup in folders("founding") {
        fs::rename(backup.path(), cluster.path(".tidelog").join(backup.file_name())).unwrap();
    }
    (0..4).for_each(|node| cluster.start(node));
    (0..4).for_each(|node| cluster.until_voting(node));
}

/// Saves transactions, a block each, until the log has over twice as many blocks as it had `slots`.
pub fn outgrow(cluster: &Cluster, slots: u64) {
    (0..=2 * slots).for_each(|number| drop(cluster.submit(0, &format!("other {number}"))));
}

#[test]
fn a_mirror_never_follows_validators_that_contradict_its_blocks() {
    for sleeps in [false, true] {
        let mut cluster = Cluster::created_with_mirrors(4, 1);
        start_with_backups(&mut cluster);
        cluster.submit(0, "lost");
        cluster.log(4);
        (0..4).for_each(|node| cluster.kill(node));
        let ordered = |cluster: &Cluster| cluster.status(4)["ordered"].as_u64().unwrap();
        let held = ordered(&cluster);
        if sleeps {
            cluster.terminate(4);
        }
        fork(&mut cluster);
        outgrow(&cluster, held);
        if sleeps {
            cluster.start(4);
        }
        until("it raises the alarm", || cluster.logged(4).contains("the log has forked"));
        until("it counts as stalled", || cluster.status(4)["stalled_ms"].as_u64() > Some(7000));
        assert!(ordered(&cluster) < 2 * held && cluster.get(4, "/readyz").0 == 503);
    }
}
