//! What happens to clocks in a history with time, amid the ordinary faults.
//!
//! Minutes pass quickly. The liars name any minute, and so does one honest validator. Any other clock may be late.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Block, BlockNumber, Protocol};

use super::draw::{self, one_of};
use super::nemesis::Nemesis;
use super::{mirrors, resizes};
use crate::{Cluster, Shape};

/// In seconds. The outermost are before 1970 and after 9999.
const ERRORS: [i64; 10] = [i64::MIN, -86_400, -90, -20, 0, 0, 20, 90, 86_400, 1 << 40];

/// A cluster that has time from its founding, or gets it by a charter. Some have mirrors. In every other run of
/// 40 seeds, the number of seats changes too.
pub(super) fn shape(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let mut shape = match rng.random_ratio(1, 3) {
        true => mirrors::shape(seed, accounts, rng).with_payers(accounts),
        false => draw::shape_with_payers(seed, accounts, rng),
    };
    shape.hands_over = rng.random();
    if seed / 40 % 2 == 1 {
        shape = resizes::shape(seed, rng).with_payers(accounts);
    }
    shape.has_wrong_clocks = true;
    if !shape.hands_over || rng.random() {
        shape.rules.protocol = Protocol::TIMED;
    }
    shape
}

pub(super) fn act(Nemesis { cluster, rng, .. }: &mut Nemesis) {
    if rng.random_ratio(1, 8) {
        cluster.skip_time(Duration::from_secs(one_of(rng, [20, 60, 60, 3600])));
    }
    if rng.random_ratio(1, 6) {
        let (host, error) = (rng.random_range(0..cluster.world.hosts.len()), one_of(rng, ERRORS));
        let may_be_ahead = cluster.world.honest().skip(1).all(|it| it.id.index() != host);
        let error = if may_be_ahead { error } else { error.min(0) };
        tracing::info!(at = ?cluster.now(), "the clock of host {host} is {error} s ahead");
        let chains = &mut cluster.set_clock(host as u16, error).world.audit.chains;
        chains.note(if error > 0 { "fast-clock" } else { "set-clock" });
    }
}

/// Once the honest clocks are right, so is the log's time. Every validator then finds each minute where it begins.
pub(super) fn finish(cluster: &mut Cluster) {
    let honest = Vec::from_iter(cluster.world.honest().map(|it| it.id.0));
    honest.iter().for_each(|id| _ = cluster.set_clock(*id, 0));
    cluster.skip_time(Duration::from_secs(60)).run_until_on_time();
    for id in honest {
        let store = cluster.stores(id).store().blocks();
        let block = |number| Some(store.get(BlockNumber(number)).ok()??.block);
        let blocks = Vec::from_iter((1..).map_while(block));
        let is_whole = blocks.last().map(|it| it.number) == store.newest_number();
        let steps = blocks.windows(2).filter(|it| is_whole && it[0].time() < it[1].time());
        let found = |step: &[Block]| {
            assert_eq!(store.around(step[1].time().unwrap()).unwrap().unwrap(), step)
        };
        for _ in 0..steps.map(found).count() {
            cluster.world.audit.chains.note("minute-found");
        }
    }
}
