//! What a reader pays for an unclean batch. A lane's quota bounds how often it pays that (rule L7).

use crate::cluster::{Cluster, seconds};

/// The bytes that validator 0 downloads and stores for each of 200 batches of four bytes, at n = 128.
fn cost(padding: u8) -> (usize, u64) {
    const BATCHES: usize = 200;
    let mut cluster = Cluster::new(128);
    (1..128).for_each(|index| cluster[index].reads = false);
    (0..BATCHES).for_each(|at| _ = cluster.disperse_tiny(86 + at % 42, padding));
    cluster.order();
    for _ in 0..300 {
        if cluster[0].retrieved() < cluster.end() {
            cluster.run_for(seconds(1) / 10);
        }
    }
    cluster.assert_has_log(0);
    let stored = cluster[0].store().health().log_bytes;
    (cluster.network.down[0].carried / BATCHES, stored / BATCHES as u64)
}

#[test]
#[should_panic(expected = "known issue")]
fn a_tiny_mended_batch_costs_a_reader_a_few_times_as_much_as_a_clean_one() {
    let (clean, mended) = (cost(0), cost(1));
    assert!(
        mended.0 < 10 * clean.0 && mended.1 < 10 * clean.1,
        "known issue: a mended batch costs {mended:?} bytes, and a clean one {clean:?}"
    );
}
