//! Adding and removing seats, in a history with handovers (rule H12).
//!
//! The cluster never has fewer seats than its founders, whose f bounds the liars and the harmed disks. Charters do not
//! wait for the restoring that the one before has called for. Only a seat that comes back does, since that
//! destroys its last holder's machine.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Terms, Thresholds};

use super::{draw, mirrors, payers};
use crate::{Cluster, Shape};

pub(super) fn shape(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let shape = match rng.random_ratio(1, 4) {
        true => mirrors::shape(seed, payers::ACCOUNTS, rng),
        false => draw::shape_for_handovers(seed, payers::ACCOUNTS, rng),
    };
    let mut shape = Shape { hands_over: true, spares: draw::one_of(rng, [1, 3, 3, 6]), ..shape };
    shape.lying_mirrors.iter_mut().for_each(|id| *id = id.plus(shape.spares as u16));
    let least_budget = |n| Shape { n, ..shape.clone() }.with_least_chunk_budget().chunk_budget;
    let budgets = (shape.n..=shape.most_seats().n).map(least_budget);
    Shape { chunk_budget: budgets.fold(shape.chunk_budget, u64::max), ..shape }
}

/// Gives `terms` any number of seats that may follow, and returns how many of the others may change besides.
pub(super) fn draft(cluster: &mut Cluster, terms: &mut Terms, rng: &mut ChaCha8Rng) -> usize {
    let (shape, sizes) = (&cluster.world.shape, cluster.verifier().sizes());
    let n = sizes.newest().n;
    let slack = |next: usize| n.min(next).checked_sub(Thresholds::of(n.max(next)).q);
    let may_grow = n == sizes.largest().n
        || cluster
            .world
            .honest()
            .all(|it| it.epoch_number() + 1 == terms.epoch && it.is_restored());
    let may_follow = |next: &usize| {
        let size = Thresholds::of(*next);
        slack(*next).is_some() && sizes.endangered(size.validators(), size.f).is_none()
    };
    let most = if may_grow { shape.most_seats().n } else { n };
    let choices = Vec::from_iter((shape.n..=most).filter(may_follow));
    let next = choices[rng.random_range(0..choices.len())];
    if next != n {
        cluster.resize(next, terms);
    }
    slack(next).unwrap_or(0)
}

/// Has a calm cluster change its size a few times, with batches of each code, so that the faults find seats to remove.
pub(super) fn begin(cluster: &mut Cluster, rng: &mut ChaCha8Rng) {
    let honest = Vec::from_iter(cluster.world.honest().map(|it| it.id.0));
    for _ in 0..rng.random_range(0..4) {
        cluster.run_until_quiet();
        honest.iter().for_each(|at| _ = cluster.submit_any(*at, 2000));
        let mut terms = cluster.draft();
        draft(cluster, &mut terms, rng);
        if terms.seats.len() > cluster.verifier().thresholds().n {
            cluster.hand_over(honest[0], &terms);
        }
    }
}
