//! A standby takes over while f liars replay, reorder and withhold batches, and shorten lists (rules X8 and X9).

use std::collections::BTreeSet;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Shape};

use crate::{MOMENT, SECOND};

const KEYS: u32 = 60;
const LIES: [Lie; 4] = [Lie::CheatClients, Lie::ForgeBatches, Lie::Replay, Lie::Withhold];

/// Stops the writer in the middle of its payments, and retries them all at a standby. Returns how many takeovers
/// that needs to become the writer, and the lies that were told.
fn fail_over(seed: u64) -> (u64, Vec<&'static str>) {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let n = [4, 7, 10][seed as usize % 3];
    // The liars are neighbours, so a gateway that leaves one tries the next.
    let first = rng.random_range(0..n);
    let liars = Vec::from_iter((first..first + n / 3).map(|it| it % n));
    let shape = Shape { seed, ..Shape::of(n.into()).with_payers(1) };
    let mut cluster = Cluster::of(liars.iter().fold(shape, |shape, it| shape.with_liar(*it)));
    for liar in &liars {
        cluster.lie(*liar, LIES.into_iter().filter(|_| rng.random_ratio(2, 3)));
    }
    let [home, standbys_home] =
        [(); 2].map(|()| if rng.random_ratio(3, 4) { first } else { rng.random_range(0..n) });
    let writer = cluster.start_gateway(0, home);
    let early = rng.random::<bool>().then(|| cluster.start_gateway(0, standbys_home));
    cluster.run_until("the writer to pay", |it| it.pay(writer, 0));
    (1..rng.random_range(2..KEYS)).for_each(|key| _ = cluster.run_for(MOMENT / 5).pay(writer, key));
    cluster.stop_gateway(writer);

    let standby = early.unwrap_or_else(|| cluster.start_gateway(0, standbys_home));
    (0..KEYS).for_each(|key| _ = cluster.run_for(MOMENT / 2).pay(standby, key));
    cluster.run_until("the standby to pay", |it| {
        (0..KEYS).filter(|key| !it.pay(standby, *key)).count() == 0
    });
    // By then the liars have ordered all that they kept back.
    cluster.run_for(6 * SECOND).run_until("one more payment", |it| it.pay(standby, KEYS));
    liars.iter().for_each(|liar| _ = cluster.lie(*liar, []));
    assert_eq!(cluster.run_until_quiet().payments_read(), u64::from(KEYS) + 1, "seed {seed}");
    let (to_write, to_repack) = cluster.takeovers(standby);
    assert!(
        to_write <= 2 && to_repack <= cluster.hedges(standby),
        "seed {seed}: {to_write}, {to_repack}"
    );
    (to_write, cluster.lies_told().into_keys().collect())
}

#[test]
fn a_standby_is_the_writer_after_two_takeovers_and_sends_another_only_when_it_leaves_a_carrier() {
    let (takeovers, lies): (BTreeSet<_>, Vec<_>) = (0..60).map(fail_over).unzip();
    assert_eq!(takeovers, [1, 2].into());
    assert_eq!(BTreeSet::from_iter(lies.concat()), LIES.map(|it| it.name()).into());
}
