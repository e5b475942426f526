//! The mesh's pacing together with the policies that read it (rules B3 to B5).

use tidelog_sim::Cluster;

use crate::{MOMENT, SECOND};

#[test]
fn a_validator_that_catches_up_on_a_thin_link_fills_most_of_it_and_still_saves_quickly() {
    let mut cluster = Cluster::new(4);
    cluster.kill(3);
    for at in (0..3).cycle().take(120) {
        cluster.submit_any(at, 100_000);
        cluster.run_for(MOMENT);
    }
    // Those 12 MB take a link of 4 Mbps 24 seconds.
    cluster.run_until_quiet().throttle(3, 500e3, 500e3).start(3).run_for(10 * SECOND);

    let (before, mut quick) = (cluster.retrieved(3), 0);
    for _ in 0..20 {
        let payment = cluster.submit_any(3, 100);
        quick += usize::from(cluster.run_for(3 * MOMENT).is_saved(payment));
        cluster.run_for(2 * MOMENT);
    }
    assert!(quick >= 18, "{quick} of 20 payments were saved within 0.3 s");
    let bytes = (cluster.retrieved(3).0 - before.0) * 100_000;
    assert!(bytes > 5_000_000 * 65 / 100 && cluster.retrieved(3).0 < 120, "{bytes} bytes in 10 s");
}
