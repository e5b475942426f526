//! "Changing a quota" in `docs/quotas.md`, and switching "Only voting" in `docs/operations.md`.

use super::{OPERATIONS, assert_all_read, says, until_the_cue, with_a_log};
use crate::harness::{Cluster, until};
use crate::manual::Page;
use crate::storage::config;

const QUOTAS: Page = Page("quotas.md");

fn restart(cluster: &mut Cluster, node: usize) {
    assert!(cluster.terminate(node).success());
    cluster.start(node);
    until_the_cue(cluster, node);
}

#[test]
fn a_quota_is_lowered_and_raised_by_restarts_in_turn_while_its_lane_goes_on_saving() {
    let (mut cluster, mut log) = with_a_log();
    says(QUOTAS, "All firms make the same edit, and restart, no more than f at a time.");
    says(
        QUOTAS,
        "To raise a quota, its owner restarts last. To lower one, its owner restarts first.",
    );
    let (usual, low) = ("\nid = 3\n", "\nid = 3\nquota = { transactions_per_s = 100 }\n");
    for (old, new, order) in [(usual, low, [3, 0, 1, 2]), (low, usual, [0, 1, 2, 3])] {
        cluster.edit(".tidelog/cluster.toml", old, new);
        for node in order {
            restart(&mut cluster, node);
            log.push(cluster.submit(3, &format!("pay {}", log.len())));
        }
        until("nobody is the odd one out", || (0..4).all(|it| cluster.detail(it).is_empty()));
    }
    assert_all_read(&cluster, &log);
}

#[test]
fn a_validator_that_has_only_voted_for_a_while_keeps_its_log_and_catches_up() {
    let (mut cluster, mut log) = with_a_log();
    says(
        OPERATIONS,
        "Switched on, the validator keeps the log that it has. Switched off, it downloads from where it stopped",
    );
    let (off, on) = ("\ndata = ", "\nvote_only = true\ndata = ");
    let held = cluster.status(3)["retrieved"].as_u64();
    cluster.edit(&config(3), off, on);
    says(OPERATIONS, "`vote_only = true` requires that setting");
    cluster.edit(&config(3), "[limits]", "[limits]\nwhole_log_mb = 1000");
    restart(&mut cluster, 3);
    log.push(cluster.submit(3, "while it only votes"));
    assert!(cluster.has_metric(3, "tidelog_vote_only 1"));
    assert!(cluster.status(3)["retrieved"].as_u64() >= held);
    cluster.refusal(&["read", "--node", "3"]);

    cluster.edit(&config(3), on, off);
    restart(&mut cluster, 3);
    assert_all_read(&cluster, &log);
}
