//! Unsigned payments, and what enemies do with those that they see. They count only in the stored
//! blocks of protocol 1, and never in a later one (rule X17).

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{ValidatorId, Validity};

use crate::Cluster;
use crate::counting::TOPICS;

/// Copies and forgeries are mostly of this many newest payments, so that many race with the original.
const RECENT: usize = 8;

/// Fills some blocks of a calm cluster with payments, copies and forgeries.
pub(super) fn pay_many(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    for _ in 0..900 {
        pay(cluster, rng.random_range(0..cluster.world.shape.n as u16), rng);
        cluster.run_for(Duration::from_millis(5));
    }
}

/// Hands validator `at` a new payment, a copy of an old one, or another one under an old key.
pub(super) fn pay(cluster: &mut Cluster, at: u16, rng: &mut ChaCha8Rng) {
    let (head, counting) = (cluster.ordered(), &mut cluster.world.audit.counting);
    let among = if rng.random_ratio(1, 4) { usize::MAX } else { RECENT };
    let old = counting.made[counting.made.len().saturating_sub(among)..].choose(rng).cloned();
    let topics = TOPICS.into_iter().filter(|_| rng.random()).collect();
    let (key, data) = rng.random::<([u8; 8], [u8; 8])>();
    let payment = match (old, rng.random_range(0..6)) {
        (Some(old), 0..3) => old,
        (Some(old), 3) => counting.make(old.validity(), old.key(), topics, &data),
        _ => {
            // A payer that counts from a false head makes copies that come too early.
            let ahead = if rng.random_ratio(1, 5) { rng.random_range(0..30) } else { 0 };
            let longest = *[10, 30, 100, Validity::LONGEST].choose(rng).unwrap_or(&1);
            let validity = Validity::after(head.plus(ahead), rng.random_range(1..=longest));
            counting.make(validity, &key, topics, &data)
        }
    };
    if !cluster.world.audit.was_handed(ValidatorId(at), payment.bytes()) {
        cluster.submit(at, payment.bytes());
    }
}
