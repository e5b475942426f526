//! What happens to clocks in a history with wrong ones, amid the ordinary faults.
//!
//! The true time leaps, sometimes by so much that operators must confirm their clocks. The liars'
//! clocks show anything, and so do those of f honest validators and of gateways. In a third of the
//! histories any other clock may be late too.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Block, BlockNumber};

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use super::{mirrors, resizes};
use crate::world::Host;
use crate::{Cluster, Shape};

/// In seconds. The outermost are before 1970 and after 9999.
const ERRORS: [i64; 16] =
    [i64::MIN, -86_400, -90, -20, -3, -1, 0, 0, 0, 1, 3, 20, 90, 1700, 86_400, 1 << 40];

/// Some clusters have mirrors, and half hand over. In every other run of 40 seeds, the number of
/// seats changes too.
pub(super) fn shape(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let mut shape = match rng.random_ratio(1, 3) {
        true => mirrors::shape(seed, accounts, rng).with_payers(accounts),
        false => draw::shape_with_payers(seed, accounts, rng),
    };
    shape.hands_over = rng.random();
    if seed / 40 % 2 == 1 {
        shape = resizes::shape(seed, rng).with_payers(accounts);
    }
    Shape { has_wrong_clocks: true, ..shape }
}

pub(super) fn act(Nemesis { cluster, rng, .. }: &mut Nemesis) {
    let host = rng.random_range(0..cluster.world.hosts.len());
    let (shape, error) = (&cluster.world.shape, one_of(rng, ERRORS));
    let mut trusted = cluster.world.honest().skip(shape.thresholds().f);
    let is_spare = (shape.n..shape.most_seats().n).contains(&host);
    let error = match is_spare || trusted.any(|it| it.id.index() == host) {
        true if shape.seed.is_multiple_of(3) => error.min(0),
        true => 0,
        false => error,
    };
    drop(trusted);
    let what = match rng.random_range(0..48) {
        0..4 => {
            let seconds = one_of(rng, [1, 3, 20, 60, 60, 3600]);
            (cluster.skip_time(Duration::from_secs(seconds)), "skipped-time").1
        }
        4..12 if error > 0 => (cluster.set_clock(host as u16, error), "fast-clock").1,
        4..12 => (cluster.set_clock(host as u16, error), "set-clock").1,
        // An operator whose clock is wrong may confirm it all the same.
        12..24 if doubts(&cluster.world.hosts[host]) => {
            (cluster.confirm_clock(host as u16), "confirmed-clock").1
        }
        24 => {
            let Some(id) = cluster.world.gateways.keys().copied().choose(rng) else { return };
            (cluster.set_gateway_clock(id, one_of(rng, ERRORS)), "gateway's-clock").1
        }
        _ => return,
    };
    tracing::info!(at = ?cluster.now(), host, error, "{what}");
    cluster.world.audit.chains.note(what);
}

fn doubts(host: &Host) -> bool {
    host.summary().is_some_and(|it| it.clock_doubt.is_some())
}

/// Once the faults have ended, the honest clocks are set right.
pub(super) fn mend(cluster: &mut Cluster) {
    let is_honest = |id: &u16| cluster.world.hosts[usize::from(*id)].misbehaviour.is_none();
    for id in Vec::from_iter((0..cluster.world.hosts.len() as u16).filter(is_honest)) {
        cluster.set_clock(id, 0);
    }
    for id in Vec::from_iter(cluster.world.gateways.keys().copied()) {
        cluster.set_gateway_clock(id, 0);
    }
    cluster.operators.get_or_insert(confirm_clocks);
}

/// Operators confirm right clocks, but only until f + 1 validators believe theirs. Where the
/// members change, those need not all be connected, so every operator does.
pub(super) fn confirm_clocks(cluster: &mut Cluster) {
    let world = &cluster.world;
    let is_right = |it: &&Host| world.audit.clocks.is_right(it.id.index());
    let running = || world.honest().filter(is_right).filter(|it| it.summary().is_some());
    let Some(doubter) = running().find(|it| doubts(it)).map(|it| it.id.0) else { return };
    let believers = running().filter(|it| !doubts(it)).count();
    if world.shape.hands_over || believers <= world.shape.thresholds().f {
        cluster.confirm_clock(doubter);
    }
}

/// The log's time and its beat must go on. Every validator then finds each time where it begins.
pub(super) fn finish(cluster: &mut Cluster) {
    let beat = cluster.skip_time(Duration::from_secs(60)).run_until_on_time().beat();
    cluster.run_until("the next beat", |it| it.beat() > beat);
    for id in Vec::from_iter(cluster.world.honest().map(|it| it.id.0)) {
        let store = cluster.stores(id).store().blocks();
        let block = |number| Some(store.get(BlockNumber(number)).ok()??.block);
        let blocks = Vec::from_iter((1..).map_while(block));
        let is_whole = blocks.last().map(|it| it.number) == store.newest_number();
        let steps = blocks.windows(2).filter(|it| is_whole && it[0].time() < it[1].time());
        let found = |step: &[Block]| {
            assert_eq!(store.around(step[1].time().unwrap()).unwrap().unwrap(), step)
        };
        for _ in 0..steps.map(found).count() {
            cluster.world.audit.chains.note("time-found");
        }
    }
}
