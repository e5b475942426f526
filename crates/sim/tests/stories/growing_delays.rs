//! Delays that grow without end, and faster than any timeout. Each message still arrives (rule R4).

use std::collections::BTreeSet;
use std::time::Duration;

use tidelog_protocol::wire::retrieval::{Message, Question};
use tidelog_sim::Cluster;

use crate::listening::Listen;
use crate::{FIRST, MOMENT, SECOND};

/// Enough for ten round trips, each of which more than doubles the time that has passed.
const LONG_ENOUGH: Duration = Duration::from_secs(40_000);

/// Lets validator 3's round trip be as long as all the time so far. `false` if it is never `done`.
fn drift_away(cluster: &mut Cluster, done: impl Fn(&mut Cluster) -> bool) -> bool {
    let start = cluster.release().now();
    while !done(cluster) && cluster.now() - start < LONG_ENOUGH {
        let round_trip = (10 * SECOND + (cluster.now() - start)).as_millis() as u64;
        let (near, far) = ([0, 0, 0, round_trip], [round_trip, round_trip, round_trip, 0]);
        cluster.set_regions([near, near, near, far]).run_for(SECOND);
    }
    done(cluster)
}

/// Validator 3 has heard nothing of so many `blocks`.
fn having_missed(blocks: u64) -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.run_until_quiet().lose(|it| it.to.0 == 3).run_for_blocks(0, blocks);
    cluster
}

/// Validator 3 has fast-forwarded, and has not yet fetched the blocks that it skipped.
fn with_a_gap() -> Cluster {
    let mut cluster = having_missed(40);
    cluster.release().lose(|it| it.is_bulk()).run_for_blocks(3, 1);
    assert!(has_a_gap(&cluster));
    cluster
}

fn has_a_gap(cluster: &Cluster) -> bool {
    cluster.stores(3).store().blocks().get(FIRST.plus(10)).unwrap().is_none()
}

/// Whether validator 3 gets all that is ordered now. Ticks go on making the log longer.
fn gets_everything(cluster: &mut Cluster) -> bool {
    let end = cluster.ordered();
    drift_away(cluster, |it| it.retrieved(3) >= end)
}

#[test]
fn a_validator_whose_delays_keep_growing_gets_the_blocks_that_it_has_missed() {
    let mut cluster = having_missed(40);
    let missed = cluster.newest_block();
    // The log goes on, so that each attempt to fast-forward has another target.
    assert!(drift_away(&mut cluster, |it| {
        it.submit_any(0, 100);
        it.summary(3).block >= missed
    }));
}

#[test]
fn it_downloads_their_batches() {
    assert!(gets_everything(&mut having_missed(3)));
}

#[test]
fn it_does_so_beside_a_peer_that_never_answers() {
    for silent in 0..3 {
        let mut cluster = having_missed(3);
        assert!(gets_everything(cluster.run_for(SECOND).kill(silent)), "{silent}");
    }
}

#[test]
fn it_fills_the_gap_that_a_fast_forward_has_left() {
    assert!(gets_everything(&mut with_a_gap()));
}

/// All that validator 3 is owed arrives each time that it has given up on the last of its three peers. If it
/// never does, that arrives once the time so far has grown eightfold, since nothing may be held for good.
#[test]
fn it_does_so_though_each_late_answer_comes_at_the_worst_moment() {
    let mut cluster = with_a_gap();
    let is_answer = |it: &tidelog_sim::Packet| it.to.0 == 3 && it.is_bulk();
    cluster.kill(3).release().hold(is_answer).overhear();
    let (start, mut asked, mut deliveries) = (cluster.start(3).now(), BTreeSet::new(), 0);
    let mut delivered_at = start;
    while has_a_gap(&cluster) && cluster.now() - start < LONG_ENOUGH {
        for packet in cluster.run_for(2 * MOMENT).overhear().iter().filter(|it| it.from.0 == 3) {
            match packet.envelope().map(|it| &it.message) {
                Some(Message::Request(it)) if matches!(it.question, Question::Blocks { .. }) => {
                    asked.insert(it.id);
                }
                Some(Message::Cancel(id)) if asked.len() % 3 == 0 && asked.last() == Some(id) => {
                    cluster.release().run_for(MOMENT).hold(is_answer);
                    (deliveries, delivered_at) = (deliveries + 1, cluster.now());
                }
                _ => {}
            }
        }
        if cluster.now() - start > 8 * (delivered_at.max(start + 10 * SECOND) - start) {
            cluster.release().run_for(MOMENT).hold(is_answer);
            (deliveries, delivered_at) = (deliveries + 1, cluster.now());
        }
    }
    assert!(deliveries >= 5 || !has_a_gap(&cluster), "its answers were held for good");
    assert!(!has_a_gap(&cluster), "{deliveries} deliveries have not filled the gap");
}
