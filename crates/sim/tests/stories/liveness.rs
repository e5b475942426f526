//! Schedules that the liveness argument must survive.

use tidelog_sim::Cluster;

use crate::asynchronous;
use crate::listening::Listen;

#[test]
fn a_certificate_that_was_lost_is_sent_again_though_blocks_keep_coming() {
    let (mut cluster, owner) = (Cluster::of(asynchronous(4)), 3);
    cluster.lose(move |it| it.from.0 == owner && (it.is_certificate() || it.agreement().is_some()));
    let payment = cluster.submit(owner, "pay alice 10");
    cluster
        .run_for_blocks(0, 5)
        .release()
        .lose(move |it| it.from.0 == owner && it.agreement().is_some());

    assert!(cluster.run_for_blocks(0, 300).is_saved(payment));
}
