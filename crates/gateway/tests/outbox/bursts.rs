//! All that an outbox accepts can be settled, on a disk with just a quarter more than its budget.

use std::time::Duration;

use tidelog_gateway::Refusal;
use tidelog_gateway::outbox::{Limits, Outbox, Settlement};

use crate::fixture::{Folder, LIMITS, outcome, saved_at, validity};

const BUDGET: u64 = 8_000_000;
const QUARTER_MORE: u64 = BUDGET / 4 * 5;

fn open(disk: u64, keep: Duration) -> (Folder, Outbox) {
    let folder = Folder::new(0);
    folder.disk.leave_room(disk);
    let limits = Limits { disk_bytes: BUDGET, pending_bytes: 3 * BUDGET, keep };
    let outbox = folder.open_with(limits).unwrap();
    (folder, outbox)
}

/// Offers one request with `count` payments of `bytes` each, whose keys begin at `next`.
fn request(outbox: &mut Outbox, next: &mut u64, count: u64, bytes: usize) -> Result<(), Refusal> {
    let draft = |key: u64| outbox.identity().draft(&key.to_string(), &[], &vec![0; bytes]).unwrap();
    outbox.accept(&Vec::from_iter((*next..*next + count).map(draft)), 0)?;
    outbox.sync().unwrap();
    *next += count;
    Ok(())
}

/// Offers such requests until one is refused.
fn burst(outbox: &mut Outbox, next: &mut u64, count: u64, bytes: usize) -> Refusal {
    std::iter::repeat_with(|| request(outbox, next, count, bytes)).find_map(Result::err).unwrap()
}

/// With one sync, so that nothing that was pending is deleted meanwhile.
fn settle_all(outbox: &mut Outbox) {
    while !outbox.stamp(validity(0)).unwrap().is_empty() {}
    for payment in outbox.unsettled() {
        let bytes = payment.bytes().clone();
        let is_large = bytes.len() > 50_000;
        // Small payments would share their proof.
        let it = if is_large { saved_at(1, &payment) } else { Settlement::expired(vec![bytes]) };
        outbox.settle(it, 0).unwrap();
    }
    outbox.sync().unwrap();
}

#[test]
fn bursts_of_large_payments_wait_for_each_other_and_can_use_the_whole_budget() {
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    while burst(&mut outbox, &mut next, 1, 100_000) == Refusal::Busy {
        assert_eq!(outbox.usage().obstacle(), None);
        settle_all(&mut outbox);
    }
    settle_all(&mut outbox);
    assert!(next > 70, "{next}");
    assert!((0..next).all(|key| outcome(&mut outbox, key).is_some()));
}

/// A segment is closed only once it is over its limit, so it can hold far more than that.
#[test]
fn requests_that_are_larger_than_a_segment_do_not_fill_the_disk_either() {
    for count in [1, 4, 9, 15, 30] {
        let (_folder, mut outbox) = open(QUARTER_MORE, Duration::ZERO);
        let mut next = 0;
        for _ in 0..10 {
            let first = next;
            assert_eq!(burst(&mut outbox, &mut next, count, 100_000), Refusal::Busy);
            assert!(next > first);
            settle_all(&mut outbox);
        }
    }
}

#[test]
fn a_request_that_is_too_large_for_the_rest_of_the_disk_is_refused_but_its_payments_alone_are_not()
{
    let (_folder, mut outbox) = open(QUARTER_MORE, LIMITS.keep);
    let mut next = 0;
    while outbox.usage().disk_bytes < BUDGET / 8 * 7 {
        request(&mut outbox, &mut next, 1, 100_000).unwrap();
        settle_all(&mut outbox);
    }
    assert_eq!(request(&mut outbox, &mut next, 10_000, 150), Err(Refusal::Full));
    let first = next;
    assert_eq!(burst(&mut outbox, &mut next, 1, 150), Refusal::Busy);
    assert!(next > first + 500);
    settle_all(&mut outbox);
}

#[test]
fn on_a_roomy_disk_the_whole_budget_can_be_pending() {
    let (_folder, mut outbox) = open(3 * BUDGET, LIMITS.keep);
    let mut next = 0;
    assert_eq!(burst(&mut outbox, &mut next, 1, 100_000), Refusal::Full);
    assert_eq!(next, BUDGET / 100_000);
    settle_all(&mut outbox);
}
