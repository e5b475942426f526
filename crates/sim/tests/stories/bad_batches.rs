//! A liar that really gets 500 inconsistent batches a second into the log.
//!
//! Simulated time does not pass while a validator works. So the story counts the work.

use std::time::Duration;

use tidelog_core::Slot;
use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Shape};

use crate::{MOMENT, SECOND};

const LIAR: u16 = 0;
const HONEST: [u16; 3] = [1, 2, 3];
const SECONDS: usize = 5;

/// How many of the slots from `from` on the validator has judged invalid.
fn invalid_since(cluster: &Cluster, id: u16, from: Slot) -> usize {
    let judged = from..cluster.retrieved(id);
    cluster.invalid_slots().iter().filter(|slot| judged.contains(slot)).count()
}

/// The audit checks that all give each batch the same verdict.
#[test]
fn five_hundred_bad_batches_a_second_are_judged_in_time_and_cheaply_even_after_a_large_one() {
    // The default quota, or a longer round trip to its voters, would hold the liar far below that rate.
    let mut shape = Shape { sync_time: Duration::from_millis(1), ..Shape::of(4).with_liar(LIAR) };
    shape.rules.default_quota.batches_per_s = 1000;
    let mut cluster = Cluster::of(shape);
    cluster.set_conditions(Conditions { latency: Duration::from_millis(1), ..Conditions::CALM });

    // Its first bad batch is kept as the proof against it, so it chooses how large that is.
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 1.0, batch_bytes: 1_000_000 }]);
    let has_proof = |it: &Cluster, id| !it.stores(id).store().accused().is_empty();
    cluster.run_until("a proof everywhere", |it| HONEST.iter().all(|id| has_proof(it, *id)));
    cluster.lie(LIAR, [Lie::BadEncoding { batches_per_s: 700.0, batch_bytes: 100 }]);
    cluster.run_for(2 * SECOND);

    let (first, read_before) = (cluster.ordered(), HONEST.map(|id| cluster.disk(id).bytes_read()));
    for _ in 0..SECONDS {
        let (ordered, payment) = (cluster.ordered(), cluster.submit_any(1, 300));
        cluster.run_for(SECOND);
        assert!(cluster.is_saved(payment));
        assert!(HONEST.iter().all(|id| cluster.retrieved(*id) >= ordered), "reading lags a second");
    }
    for (id, read_before) in HONEST.into_iter().zip(read_before) {
        let invalid = invalid_since(&cluster, id, first);
        let read_for_each = (cluster.disk(id).bytes_read() - read_before) / invalid as u64;
        assert!(invalid >= 500 * SECONDS, "validator {id} judged only {invalid} invalid");
        assert!(read_for_each < 10_000, "validator {id} read {read_for_each} bytes for each");
    }
    cluster.lie(LIAR, []).run_for(MOMENT).kill(LIAR).run_until_quiet().read_everything();
}
