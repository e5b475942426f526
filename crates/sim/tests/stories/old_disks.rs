//! What no protocol can do about an old disk. `docs/guarantees.md` has the argument.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tidelog_sim::{Cluster, Shape};

use crate::SECOND;

#[test]
#[should_panic(expected = "known issue")]
fn an_old_disk_that_nobody_can_expose_does_not_fork_the_log_beside_f_liars() {
    let (liar, witness, absent, restored) = (0, 1, 2, 3);
    let mut cluster = Cluster::of(Shape::of(4).with_liar(liar));
    let backups = [liar, restored].map(|id| (id, cluster.disk(id).snapshot()));
    let first = cluster.kill(absent).submit(witness, "pay alice 10");
    cluster.run_until("a receipt", |cluster| cluster.is_saved(first)).kill(witness);

    // The liar pretends that nothing has happened, and the only honest witness is down.
    for (id, backup) in backups {
        cluster.roll_back(id, backup);
    }
    cluster.run_for(SECOND).start(liar).start(absent).start(restored);
    cluster.submit(absent, "pay bob 10");
    let Err(broken) = catch_unwind(AssertUnwindSafe(|| _ = cluster.run_for(60 * SECOND))) else {
        return;
    };
    let is_fork = broken.downcast_ref::<String>().is_some_and(|it| it.contains("is both"));
    assert!(!is_fork, "known issue: an old disk that nobody can expose votes, and the log forks");
    resume_unwind(broken);
}
