//! One fixed bad day, for committees so large that a random one would take hours.

use std::time::Duration;

use tidelog_core::ValidatorId;

use crate::lies::Lie;
use crate::{Cluster, History, Shape};

/// Of `n` validators f are liars, among them both first leaders. The leaders are dead from the
/// start, so that the first instance needs an asynchronous view, and a few others lie. Later all
/// liars fall silent, so that every quorum needs every honest validator, and one of those loses power.
///
/// # Panics
///
/// If a promise is broken, or a validator panics.
pub fn rehearse(n: usize) -> History {
    let mut shape = Shape::of(n);
    let (f, last) = (shape.thresholds().f as u16, n as u16 - 1);
    shape.liars = (0..f).map(ValidatorId).collect();
    shape.rules.window = 1;
    let mut cluster = Cluster::starting(shape);
    let bad_encoding = Lie::BadEncoding { batches_per_s: 0.2, batch_bytes: 1000 };
    let lies = [Lie::Equivocate, Lie::Withhold, Lie::BadChunks, bad_encoding];
    (0..f.min(2)).for_each(|leader| _ = cluster.kill(leader));
    (2..f).zip(lies).for_each(|(liar, lie)| _ = cluster.lie(liar, [lie]));

    let save = |cluster: &mut Cluster| {
        let requests = [cluster.submit_any(f, 5000), cluster.read_current(last)];
        cluster.run_until("receipts", |cluster| requests.iter().all(|it| cluster.is_saved(*it)));
        tracing::info!(at = ?cluster.now(), "saved in block {}", cluster.newest_block());
    };
    (2..f.min(4)).for_each(|liar| _ = cluster.submit_any(liar, 100));
    save(&mut cluster);
    (0..f).for_each(|liar| _ = cluster.kill(liar));
    cluster.restart(last);
    let start = cluster.now();
    save(&mut cluster);
    cluster.run_until_quiet().read_everything().run_for(Duration::from_millis(100));
    cluster.world.check_bounds();
    History::of(&cluster, cluster.now() - start, Default::default())
}
