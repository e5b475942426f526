//! Payers that scatter their batches over the lanes, so that batches are parked while the faults strike (rule X21).
//!
//! Two copies of one payer sign rivals, send them in any order and to any validator, repeat them, and
//! hold the oldest back. Another payer lies about its heights, and fills its room with batches that can
//! never count. The gateways, strangers and thieves of [`super::payers`] go on beside them.

use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Batch, Digest, Placement, Room, SignedBatch};

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use super::{mirrors, payers, resizes};
use crate::{Cluster, Scatterer, Shape};

/// The accounts that follow the gateways'.
const HONEST: u16 = payers::ACCOUNTS;
const LYING: u16 = HONEST + 1;
/// How far ahead of its chain the honest payer signs.
const MOST_UNCOUNTED: usize = 10;

/// A cluster of the kinds that have payers. Many have small chunk stores, which must evict around parked chunks.
pub(super) fn shape(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let mut shape = match rng.random_range(0..8) {
        0 => resizes::shape(seed, rng),
        1 => mirrors::shape(seed, payers::ACCOUNTS, rng),
        2 | 3 => Shape { hands_over: true, ..draw::shape_with_payers(seed, payers::ACCOUNTS, rng) },
        _ => draw::shape_with_payers(seed, payers::ACCOUNTS, rng),
    };
    // Only without liars may a disk of so small a cluster be harmed.
    if rng.random() {
        (shape.liars, shape.twins) = Default::default();
    }
    shape.with_payers(LYING + 1)
}

pub(super) fn begin(cluster: &mut Cluster, _: &mut ChaCha8Rng) {
    if cluster.scatterers.is_empty() {
        cluster.scatterers = [HONEST, HONEST, LYING].map(|it| cluster.new_scatterer(it)).into();
    }
}

/// What the payers do in one moment. Honest disks are then searched for the chunks that they owe.
pub(super) fn act(Nemesis { cluster, rng, .. }: &mut Nemesis) {
    let mut payers = std::mem::take(&mut cluster.scatterers);
    let [payer, copy, liar] = &mut payers[..] else { return };
    scatter(cluster, payer, rng);
    match rng.random_range(0..16) {
        0 => scatter(cluster, copy, rng),
        1..4 => lie(cluster, liar, rng),
        _ => {}
    }
    cluster.scatterers = payers;
    if let Some(host) = cluster.world.honest().map(|it| it.id.index()).choose(rng) {
        cluster.world.check_holding(host);
        cluster.world.check_parked_shares(host);
    }
}

fn send(cluster: &mut Cluster, payer: &mut Scatterer, batch: &SignedBatch, rng: &mut ChaCha8Rng) {
    cluster.scatter(payer, rng.random_range(0..cluster.world.hosts.len() as u16), batch);
}

fn scatter(cluster: &mut Cluster, payer: &mut Scatterer, rng: &mut ChaCha8Rng) {
    let uncounted = cluster.look_at_chain(payer);
    let has_no_chain = cluster.world.audit.chains.tip(payer.account()).is_none();
    let batch = match rng.random_range(0..100) {
        _ if has_no_chain && uncounted == 0 => Some(cluster.sign_takeover(payer)),
        0 if rng.random() => Some(cluster.sign_takeover(payer)),
        0..50 if uncounted < MOST_UNCOUNTED => {
            let batch = cluster.sign_next(payer, one_of(rng, [10, 2000, 8000]));
            batch.filter(|_| rng.random_ratio(3, 4))
        }
        50..65 => payer.uncounted().choose(rng).cloned(),
        65..72 => payer.uncounted().first().cloned(),
        _ => None,
    };
    batch.iter().for_each(|it| send(cluster, payer, it, rng));
}

/// Signs true and false extensions of its chain with any heights.
fn lie(cluster: &mut Cluster, liar: &mut Scatterer, rng: &mut ChaCha8Rng) {
    let Some(next) = cluster.sign_next(liar, 10).map(|it| it.header.part) else {
        let takeover = cluster.sign_takeover(liar);
        return send(cluster, liar, &takeover, rng);
    };
    let chains = &cluster.world.audit.chains;
    let row = chains.chain(liar.account()).last().and_then(|it| it.header.part.context);
    let (height, timestamp) = (row.unwrap_or_default().height, cluster.true_time());
    for _ in 0..one_of(rng, [1, 1, 4, 12]) {
        let placement = Placement {
            counter: next.term.counter,
            previous: one_of(rng, [next.previous, Digest::ZERO]),
            elapsed: rng.random(),
            timestamp,
            height: height + rng.random_range(0..Room::MOST_AHEAD + 4),
        };
        let garbage = Batch::of([vec![0; one_of(rng, [1, 6000])]]).expect("within limits");
        let batch = cluster.sign_at(liar, placement, &garbage);
        send(cluster, liar, &batch, rng);
    }
    if let Some(batch) = liar.uncounted().first().filter(|_| rng.random()) {
        send(cluster, liar, batch, rng);
    }
}

/// All that the honest payer has signed must count, unless its copy wins, though it is sent last first.
/// Every honest carrier must then answer for all that it has called parked.
pub(super) fn finish(cluster: &mut Cluster) {
    let mut payers = std::mem::take(&mut cluster.scatterers);
    let Some(payer) = payers.first_mut() else { return };
    let (mut sent_at, mut turn) = (None, 0);
    cluster.run_until("the scattered batches to count", |cluster| {
        if sent_at.is_none_or(|at| cluster.now() > at + Duration::from_secs(10)) {
            sent_at = Some(cluster.now());
            let carriers = Vec::from_iter(cluster.world.honest().map(|it| it.id.0));
            for batch in payer.uncounted().iter().rev() {
                turn += 1;
                cluster.scatter(payer, carriers[turn % carriers.len()], batch);
            }
        }
        cluster.look_at_chain(payer) == 0
    });
    cluster.run_until("all that was called parked and has a slot to be answered", |cluster| {
        !cluster.world.owes_answer_for_released()
    });
    cluster.scatterers = payers;
}
