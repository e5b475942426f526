//! The runbooks of `docs/`, followed word for word. `docs/internals/testing.md` lists them all, with their tests.

mod alerts;
mod disks;
mod full_disk;
mod installing;
mod members;
mod mirrors;
mod settings;

use crate::harness::{Cluster, until};
use crate::manual::Page;
use crate::storage::caught_up_log;

const OPERATIONS: Page = Page("operations.md");

/// Fails if `page` no longer has the `words` that the test is about to follow.
#[track_caller]
pub fn says(page: impl AsRef<str>, words: &str) {
    let unwrapped = Vec::from_iter(page.as_ref().split_whitespace()).join(" ");
    assert!(unwrapped.contains(words), "the runbook no longer says: {words}");
}

/// Waits until `node` votes and notes nothing to restore.
pub fn until_the_cue(cluster: &Cluster, node: usize) {
    until("it gives the cue", || {
        let status = cluster.status(node);
        status["state"] == "voting" && status["unrestored_slots"] == 0
    });
}

/// Four validators that have all retrieved the returned log.
fn with_a_log() -> (Cluster, Vec<String>) {
    let cluster = Cluster::running(4);
    let log = Vec::from_iter((0..4).map(|node| cluster.submit(node, &format!("pay {node}"))));
    assert_all_read(&cluster, &log);
    (cluster, log)
}

fn assert_all_read(cluster: &Cluster, log: &[String]) {
    (0..4).for_each(|node| assert_eq!(caught_up_log(cluster, node), log, "at validator {node}"));
}
