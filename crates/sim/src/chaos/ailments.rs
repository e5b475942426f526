//! The faults of a machine that is sick and goes on running: its stores are damaged, its writes
//! fail, and its background tasks end late.
//!
//! Any phase may have them, one at a time. But they do most harm together, while a liar gives the
//! late tasks different outcomes. So some phases bring them in bouts.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::draw::one_of;
use crate::world::Stall;
use crate::{Cluster, Cut};

/// The folders that are damaged.
const STORES: [&str; 8] =
    ["chunks/", "blocks/", "log/", "log/", "log/", "log/", "archive/", "archive/spilled"];

/// Flips bits in one of the host's stores.
pub(super) fn rot(cluster: &mut Cluster, host: u16, rng: &mut ChaCha8Rng) {
    let (store, bits) = (one_of(rng, STORES), one_of(rng, [1, 3, 30, 300]));
    tracing::info!("{bits} bits flip in {store} of host {host}");
    cluster.flip_bits(host, store, bits);
}

/// Cuts files of one of its stores. Writes to it may fail until that is remedied, since a store
/// looks at all its files again only after a write has failed.
pub(super) fn cut_files(cluster: &mut Cluster, host: u16, rng: &mut ChaCha8Rng) {
    let (store, share) = (one_of(rng, STORES), one_of(rng, [0.3, 1.0, 1.0]));
    let cut = one_of(rng, [Cut::Remove, Cut::Truncate]);
    tracing::info!("{cut:?} {share} of the files in {store} of host {host}");
    cluster.disk(host).fail_writes(None);
    cluster.cut_files(host, store, share, cut);
    cluster.disk(host).fail_writes(rng.random_ratio(3, 4).then_some(store));
}

/// Makes some of its tasks late, for some tens of moments.
pub(super) fn stall(cluster: &mut Cluster, host: u16, moment: Duration, rng: &mut ChaCha8Rng) {
    let mut late = |shares, longest| (one_of(rng, shares), moment * one_of(rng, longest));
    let (judging, writing, reading) =
        (late([0.7, 1.0], [20, 60]), late([0.0, 1.0], [2, 5]), late([0.0, 0.2], [2, 20]));
    let until = cluster.now() + moment * one_of(rng, [20, 40, 80]);
    cluster.world.hosts[usize::from(host)].stall = Some(Stall { until, judging, writing, reading });
}
