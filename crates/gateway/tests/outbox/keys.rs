//! A key gets one envelope and one outcome.

use futures::FutureExt;
use tidelog_gateway::outbox::{Answer, Outbox};

use crate::fixture::{Folder, at, offer, outcome, pay, saved_at, validity};

/// What the outbox says to each of some payments with one key, given their topics and data.
fn answers(outbox: &mut Outbox, payments: &[(&[&str], &str)]) -> Vec<&'static str> {
    let draft = |(topics, data): &(&[&str], &str)| {
        let topics: Vec<_> = topics.iter().map(ToString::to_string).collect();
        outbox.identity().draft("key", &topics, data.as_bytes()).unwrap()
    };
    let drafts: Vec<_> = payments.iter().map(draft).collect();
    let word = |answer| match answer {
        Answer::Pending { new: true, .. } => "new",
        Answer::Pending { .. } => "pending",
        Answer::Settled(_) => "settled",
        Answer::Conflict => "conflict",
    };
    outbox.accept(&drafts, 0).unwrap().into_iter().map(word).collect()
}

#[test]
fn a_key_belongs_to_its_first_payment_within_a_group_while_pending_and_once_settled() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let group: [(&[&str], _); 5] = [
        (&["alice", "bob"], "10"),
        (&["bob", "alice"], "10"),
        (&[], "10"),
        (&["alice", "bob"], "11"),
        (&["carol"], "10"),
    ];
    assert_eq!(answers(&mut outbox, &group), ["new", "pending", "pending", "conflict", "conflict"]);
    let stamped = outbox.stamp(validity(0)).unwrap();
    assert_eq!(stamped.len(), 1);
    assert_eq!(answers(&mut outbox, &group)[2..], ["pending", "conflict", "conflict"]);
    outbox.settle(saved_at(5, &stamped[0]), 0).unwrap();
    outbox.sync().unwrap();
    assert_eq!(answers(&mut outbox, &group)[2..], ["settled", "conflict", "conflict"]);
}

#[test]
fn an_outcome_is_told_only_once_it_is_synced() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let mut promise = |key| match offer(&mut outbox, key, 0) {
        Ok(Answer::Pending { promise, .. }) => promise,
        other => panic!("{other:?}"),
    };
    let (first, second) = (promise("first"), promise("second"));
    let stamped = outbox.stamp(validity(0)).unwrap();
    outbox.settle(saved_at(5, &stamped[0]), 0).unwrap();
    assert_eq!(first.outcome().now_or_never(), None);
    outbox.sync().unwrap();
    assert_eq!(first.outcome().now_or_never(), Some(Some(at(5))));

    outbox.settle(saved_at(6, &stamped[1]), 0).unwrap();
    folder.disk.fail_sync_after(0);
    assert!(outbox.sync().is_err());
    drop(outbox);
    assert_eq!(second.outcome().now_or_never(), Some(None));
}

#[test]
fn a_second_outcome_is_never_written() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    offer(&mut outbox, "key", 0).unwrap();
    let payment = outbox.stamp(validity(0)).unwrap().remove(0);
    outbox.settle(saved_at(5, &payment), 0).unwrap();
    assert_eq!(outbox.unsettled(), []);
    outbox.sync().unwrap();
    assert!(outbox.settle(saved_at(6, &payment), 0).is_err() && outbox.sync().is_err());
    drop(outbox);
    assert_eq!(outcome(&mut folder.open(), "key"), Some(at(5)));
}

#[test]
fn a_start_reads_only_the_newest_records() {
    let folder = Folder::new(0);
    pay(&mut folder.open(), 0..100, 0).unwrap();
    folder.disk.flip_bit("settled/0000000001", 8 * 500);
    // Reading that segment would have failed.
    assert_eq!(outcome(&mut folder.open(), 0), Some(at(0)));
}

#[test]
fn after_a_restart_payments_are_sent_in_the_same_order() {
    let folder = Folder::new(0);
    let mut outbox = folder.open();
    let draft = |key: u32| outbox.identity().draft(&key.to_string(), &[], b"10").unwrap();
    let drafts = Vec::from_iter((0..100).map(draft));
    drafts.chunks(50).for_each(|group| drop(outbox.accept(group, 0).unwrap()));
    let sent = outbox.stamp(validity(0)).unwrap();
    outbox.sync().unwrap();
    drop(outbox);
    assert!(folder.open().unsettled() == sent);
}
