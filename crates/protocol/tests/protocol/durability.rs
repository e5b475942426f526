//! What a step writes, and what waits for that (rules K1, K2 and S5).

use std::time::Duration;

use tidelog_core::View;
use tidelog_protocol::wire::{
    AgreementMessage, DispersalMessage, LedgerMessage, Message, Proposal, RecoveryMessage,
    ViewMessage,
};
use tidelog_protocol::{Outgoing, VotingState, Write};

use crate::harness::*;
use crate::{any, find};

fn in_first_view(body: ViewMessage) -> Message {
    AgreementMessage { instance: FIRST, view: View(0), body }.into()
}

/// For each kind of promise, a message from validator 1 that gets one.
fn requests() -> [Message; 5] {
    let proposal =
        Proposal { cut: cut(1).digest(), compact: Some(cut(1).compact()), new_view: None };
    [
        DispersalMessage::Offer(Box::new(offer_after(&opening(1, 1).tip(), b"pay alice 10")))
            .into(),
        DispersalMessage::Certified(certificate(opening(1, 1))).into(),
        in_first_view(ViewMessage::Propose(Box::new(proposal))),
        in_first_view(ViewMessage::LockCertificate(lock_certificate(ballot(0, 1, &cut(1))))),
        in_first_view(ViewMessage::ViewChange(Box::new(view_change(1, 0, None)))),
    ]
}

fn is_promise(message: &Message) -> bool {
    matches!(message, Message::Dispersal(DispersalMessage::Vote(..)) | Message::Agreement(_))
}

#[test]
fn a_promise_waits_for_the_records_of_its_own_step_and_follows_a_higher_stamp() {
    for request in requests() {
        let mut solo = Solo::new();
        let before = find!(solo.restart().recovery(), RecoveryMessage::Stamp(it) => it.counter);
        solo.send(1, request.clone());
        let step = solo.wait(Duration::ZERO).0;

        let mut sooner = step.now.iter().chain(&step.after_sync);
        assert!(!sooner.any(|it| is_promise(&it.message)), "{request:?}");
        let promises =
            Vec::from_iter(step.after_witness.iter().filter(|it| is_promise(&it.message)));
        let records = step.writes.iter().filter(|it| matches!(it, Write::Record { .. }));
        assert!(!promises.is_empty() && records.count() >= 2, "the counter, and {request:?}");
        let first = &step.after_witness[0];
        assert!(
            any!([&first.message], Message::Recovery(RecoveryMessage::Stamp(it)) if it.counter > before.unwrap())
        );
        assert!(promises.iter().flat_map(|it| it.to.iter()).all(|id| first.to.contains(id)));
    }
}

#[test]
fn a_disk_from_before_any_promise_is_found_to_be_old() {
    for request in requests() {
        let mut solo = Solo::new();
        let before = solo.disk.contents().clone();
        let answers = solo.tell(1, request.clone());
        let stamp = answers
            .recovery()
            .filter_map(|it| find!([it], RecoveryMessage::Stamp(it) => *it))
            .last();

        let after = solo.disk.contents().clone();
        for (disk, is_old) in [(after, false), (before, true)] {
            *solo.disk.contents() = disk;
            solo.reboot().unwrap();
            solo.send(1, RecoveryMessage::YourStamp(0, stamp));
            assert_eq!(solo.summary().state != VotingState::Checking, is_old, "{request:?}");
        }
    }
}

#[test]
fn an_ack_waits_for_its_block_to_be_durable_and_follows_a_stamp_that_the_witness_has() {
    let mut solo = Solo::with(with_leaders());
    let covered = find!(solo.restart().recovery(), RecoveryMessage::Stamp(it) => it.counter);
    solo.witness_hangs = true;
    let step = solo.order(&[opening(1, 1)]).0;
    let is_ack = |it: &Outgoing| matches!(it.message, Message::Ledger(LedgerMessage::Newest(..)));
    assert!(any!(&step.writes, Write::Block(_)) && !step.now.iter().any(is_ack));
    let (stamp, ack) = (&step.after_sync[0], step.after_sync.iter().find(|it| is_ack(it)).unwrap());
    let counter =
        find!([&stamp.message], Message::Recovery(RecoveryMessage::Stamp(it)) => it.counter);
    assert_eq!(counter, Some(covered.unwrap()));
    assert!(ack.to.iter().all(|id| stamp.to.contains(id)));
}

#[test]
fn an_offer_waits_for_the_batch_to_be_durable() {
    let step = Solo::new().submit(1, &[b"pay alice 10"]).0;
    assert!(any!(&step.writes, Write::OwnBatch(..)));
    assert!(any!(
        step.after_witness.iter().map(|it| &it.message),
        Message::Dispersal(DispersalMessage::Offer(_))
    ));
    assert!(!any!(
        step.now.iter().chain(&step.after_sync).map(|it| &it.message),
        Message::Dispersal(_)
    ));
}

#[test]
fn a_block_prunes_the_records_of_its_instance_and_of_its_batches() {
    let mut solo = Solo::with(with_leaders());
    solo.order(&[]);
    let records = solo.disk.contents().records.len();
    let (header, _) = solo.offer(&opening(1, 1).tip(), b"pay alice 10");
    assert!(solo.announce(1, certificate(header)).proposed().is_some());
    assert!(solo.disk.contents().records.len() > records);
    solo.order(&[opening(1, 1), header]);
    assert_eq!(solo.disk.contents().records.len(), records);
}

#[test]
fn a_failed_read_stops_a_start_and_is_not_taken_for_damage() {
    let prepare: [fn(&mut Solo) -> Answers; 2] = [|it| it.order(&[]), |it| it.submit(1, &[b"pay"])];
    for prepare in prepare {
        let mut solo = Solo::with(with_leaders());
        prepare(&mut solo);
        solo.disk.contents().reads_fail = true;
        assert!(solo.reboot().is_err());
        solo.disk.contents().reads_fail = false;
        solo.restart();
        assert_eq!(solo.summary().state, VotingState::Voting);
    }
}

#[test]
fn a_damaged_record_starts_a_recovery_and_an_older_block_does_not() {
    let recovers = |damage: &dyn Fn(&Solo)| {
        let mut solo = Solo::with(with_leaders());
        (0..5).for_each(|_| _ = solo.order(&[]));
        damage(&solo);
        any!(solo.reboot().unwrap().recovery(), RecoveryMessage::WantNewest(_))
    };
    assert!(recovers(&|solo| _ = solo.disk.contents().records.insert(vec![99], "garbage".into())));
    assert!(!recovers(&|solo| _ = solo.disk.contents().blocks.remove(&FIRST)));
}

#[test]
fn a_record_that_names_a_stranger_is_damaged() {
    // A lock vote is written as its kind, instance, view and proposer, here of one byte each.
    for (proposer, is_damaged) in [(3, false), (4, true)] {
        let mut solo = Solo::new();
        let writes = solo.propose(2, 0, &cut(1), None).0.writes;
        let vote =
            find!(writes, Write::Record { key, value } if key[1..] == [1, 0, 2] => (key, value));
        let (key, mut value) = vote.map(|(key, value)| (key, value.to_vec())).unwrap();
        value[3] = proposer;
        solo.disk.contents().records.insert(key, value.into());
        let questions = solo.reboot().unwrap();
        assert_eq!(any!(questions.recovery(), RecoveryMessage::WantNewest(_)), is_damaged);
    }
}
