//! Signed batches in a validator's lane (rule X6).

use std::time::Duration;

use tidelog_core::{
    Account, Advice, Batch, BlockNumber, Counting, Digest, DropReason, Header, KeyNumber,
    NumberedKey, Payer, PayerKey, PayerSigner, Payers, Placement, Rules, SignedBatch, SlotKind,
    Statement, Timestamp,
};
use tidelog_protocol::wire::{DispersalMessage, LinkMessage, Message};
use tidelog_protocol::{CarryNews, CheckedBatch, Event, Input, StreamId, Ticket, Write};

use crate::harness::*;
use crate::{any, find};

pub const KEY: PayerKey = PayerKey { secret: [1; 32] };
pub const STREAM: StreamId = StreamId { client: 1, number: 0 };

pub fn rules() -> Rules {
    let keys = vec![NumberedKey { number: KeyNumber(0), public: KEY.public() }];
    let payers = Payers::new([Payer { account: Account(0), name: "acme".into(), keys }]).unwrap();
    Rules { payers, ..with_leaders() }
}

/// A batch of `transactions` that `label` tells from others. Without any, it is a takeover.
fn signed(label: u64, transactions: &[&[u8]]) -> SignedBatch {
    signed_at(if transactions.is_empty() { Timestamp::NONE } else { noon() }, label, transactions)
}

pub fn signed_at(timestamp: Timestamp, label: u64, transactions: &[&[u8]]) -> SignedBatch {
    let (verifier, batch) = (verifier(rules()), Batch::of(transactions).unwrap());
    let counting = Counting::of(&*verifier);
    PayerSigner::new(&counting, &KEY).unwrap().sign(
        &counting,
        Placement { counter: 1, previous: Digest::ZERO, elapsed: label, timestamp, height: 0 },
        &batch,
    )
}

/// Hands over `batch` without a poll, and returns its digest.
pub fn hand(solo: &mut Solo, stream: StreamId, batch: &SignedBatch) -> Digest {
    let verifier = verifier(rules());
    let counting = Counting::of(&*verifier);
    solo.input(Input::Carry(stream, Box::new(CheckedBatch::new(&counting, batch).unwrap())));
    batch.header.digest(&counting)
}

pub fn news(answers: &Answers) -> Vec<CarryNews> {
    answers.0.events.iter().filter_map(|it| find!([it], Event::Carried(_, news) => *news)).collect()
}

/// Validator 0 with one signed batch that is sealed after its opening, and that batch's digest.
fn carrying(transactions: &[&[u8]]) -> (Solo, Header, Digest) {
    let (mut solo, batch) = (Solo::with(rules()), signed(0, transactions));
    let digest = hand(&mut solo, STREAM, &batch);
    let answers = solo.wait(MOMENT);
    let header = answers.offered()[1];
    assert_eq!(
        (header.payer(), news(&answers)),
        (Some(batch.header), vec![CarryNews::Sealed(digest), CarryNews::Dispersed(digest)])
    );
    assert!(
        !any!(&answers.0.writes, Write::OwnBatch(..))
            && !any!(&answers.0.events, Event::Sealed(..))
    );
    (solo, header, digest)
}

/// Has the lane's next `count` batches certified and ordered as they come, and returns all after its opening.
fn serve(solo: &mut Solo, count: usize, mut meanwhile: impl FnMut(&mut Solo)) -> Vec<Header> {
    let (mut served, mut offered) = (Vec::<Header>::new(), Vec::new());
    for _ in 0..10_000 {
        meanwhile(solo);
        offered.extend(solo.wait(MOMENT).offered());
        let mut new = std::mem::take(&mut offered);
        new.sort_by_key(Header::id);
        new.dedup();
        new.retain(|it| !served.contains(it));
        for (id, header) in new.iter().flat_map(|header| [(1, header), (2, header)]) {
            let (tip, as_of) = (header.tip(), BlockNumber(0));
            solo.send(
                id,
                DispersalMessage::vote(
                    &tip,
                    as_of,
                    signer(id).vote(&Statement::Batch { tip, as_of }),
                ),
            );
        }
        if !new.is_empty() {
            offered = solo.order(&new).offered();
        }
        served.extend(new);
        if served.len() > count {
            return served[1..=count].to_vec();
        }
    }
    panic!("the lane stands still after {served:?}");
}

fn label(header: &Header) -> Option<u64> {
    header.payer().map(|it| it.part.elapsed)
}

fn advice(solo: &mut Solo, stream: StreamId) -> Advice {
    solo.input(Input::Advise(stream));
    find!(news(&solo.wait(Duration::ZERO)), CarryNews::Advice(it) => it).unwrap()
}

#[test]
fn a_signed_batch_is_sealed_unchanged_and_answered_with_its_slot_and_its_mark() {
    let (mut solo, header, digest) = carrying(&[]);
    let answers = solo.order(&[opening(0, 1), header]);
    let proof = find!(&answers.0.events, Event::Saved(it) if it.header == header => it).unwrap();
    assert_eq!(news(&answers), [CarryNews::Ordered(digest, proof.slot)]);
    assert_eq!(proof.kind(), SlotKind::Counted(Account(0)));
}

#[test]
fn a_batch_that_keeps_to_the_advice_is_sealed_on_arrival_also_right_after_another_clients() {
    let mut solo = Solo::with(rules());
    hand(&mut solo, STREAM, &signed(0, &[]));
    serve(&mut solo, 1, |_| ());
    solo.wait(SECOND);
    for client in 1..=3 {
        hand(&mut solo, StreamId { client, number: 0 }, &signed(client, &[b"pay"]));
        assert_eq!(
            solo.wait(Duration::ZERO).offered().pop().as_ref().and_then(label),
            Some(client)
        );
    }
}

/// Validator 0 with its lane open, whose pings take 230 ms.
fn far_carrier() -> Solo {
    let mut solo = Solo::with(rules());
    hand(&mut solo, STREAM, &signed(0, &[]));
    serve(&mut solo, 1, |_| ());
    let mut ping = || find!(solo.wait(MOMENT / 10).link(), LinkMessage::Ping(nonce, _) => *nonce);
    let nonce = std::iter::repeat_with(&mut ping).flatten().next().unwrap();
    solo.wait(Duration::from_millis(230));
    (1..4).for_each(|id| solo.send(id, LinkMessage::Pong { nonce, clock: Default::default() }));
    solo
}

#[test]
fn a_far_lane_takes_up_many_batches_within_a_round_trip_but_no_more_once_their_votes_are_late() {
    let mut solo = far_carrier();
    let mut is_taken_up = |label, wait| {
        solo.wait(wait);
        let digest = hand(&mut solo, STREAM, &signed(label, &[b"pay"]));
        news(&solo.wait(Duration::ZERO)).contains(&CarryNews::Dispersed(digest))
    };
    assert!((1..=20).all(|label| is_taken_up(label, Duration::from_millis(5))));
    assert!(!is_taken_up(21, SECOND));
}

#[test]
fn the_small_batches_of_one_client_wait_for_only_one_large_batch_of_a_client_with_a_backlog() {
    let mut solo = far_carrier();
    solo.input(Input::Bandwidth { uplink: 1e6, downlink: 1e6, downlinks: Vec::new() });
    let large = vec![0; advice(&mut solo, STREAM).bytes as usize - 10];
    (0..5).for_each(|_| _ = hand(&mut solo, STREAM, &signed(1, &[&large])));
    let light = StreamId { client: 2, number: 0 };
    (0..5).for_each(|_| _ = hand(&mut solo, light, &signed(2, &[b"pay"])));
    let mut labels = Vec::new();
    while labels.len() < 6 {
        let answers = solo.wait(MOMENT / 10);
        labels.extend(answers.offered().iter().map(|it| (it.id(), label(it))));
        labels.sort();
        labels.dedup();
    }
    assert_eq!(labels[..6].iter().filter(|it| it.1 == Some(2)).count(), 5, "{labels:?}");
}

#[test]
fn a_restart_ends_the_generation_of_an_unordered_signed_batch_and_never_seals_it_again() {
    let (mut solo, header, _) = carrying(&[b"pay"]);
    let own = solo.submit(1, &[b"plain"]).offered().pop().unwrap();
    let offered = solo.restart().offered();
    assert!(offered.contains(&opening(0, 3)) && !offered.contains(&header), "{offered:?}");
    let again = solo.order(&[opening(0, 3)]).offered();
    assert_eq!(Vec::from_iter(again.iter().map(|it| (it.root, it.payer()))), [(own.root, None)]);
}

#[test]
fn a_disk_that_lacks_the_last_signed_batch_never_signs_its_height_again() {
    let (mut solo, first, _) = carrying(&[b"pay"]);
    solo.order(&[opening(0, 1), first]);
    let covered = solo.disk.contents().clone();
    solo.witness_hangs = true;
    hand(&mut solo, STREAM, &signed(1, &[b"pay more"]));
    let answers = solo.wait(3 * MOMENT);
    let at_once = answers.0.now.iter().map(|it| &it.message);
    let forgotten =
        find!(at_once, Message::Dispersal(DispersalMessage::Offer(it)) => it.signed.header);

    (*solo.disk.contents(), solo.witness_hangs) = (covered, false);
    solo.restart();
    let offered = solo.submit(1, &[b"plain"]).offered();
    let is_later = |it: &Header| it.generation > forgotten.unwrap().generation;
    assert!(!offered.is_empty() && offered.iter().all(is_later), "{offered:?}");
}

#[test]
fn a_void_signed_batch_is_dropped_and_never_sealed_again_while_the_next_of_its_stream_goes_on() {
    let (mut solo, void, sealed) = carrying(&[b"pay"]);
    let waiting = hand(&mut solo, STREAM, &signed(1, &[b"pay more"]));
    let answers = solo.order(&[opening(0, 2)]);
    let told = [
        CarryNews::Dropped(sealed, DropReason::Void),
        CarryNews::Sealed(waiting),
        CarryNews::Dispersed(waiting),
    ];
    assert_eq!(news(&answers), told);
    assert!(
        solo.restart().offered().iter().chain(&answers.offered()).all(|it| it.part != void.part)
    );
}

#[test]
fn what_waits_for_a_client_that_has_gone_is_never_sealed() {
    let (mut solo, other) = (Solo::with(rules()), StreamId { number: 1, ..STREAM });
    hand(&mut solo, STREAM, &signed(1, &[b"pay"]));
    hand(&mut solo, other, &signed(2, &[b"pay"]));
    solo.input(Input::HangUp(STREAM));
    assert_eq!(Vec::from_iter(solo.wait(SECOND).offered().iter().filter_map(label)), [2]);
}

#[test]
fn a_batch_beyond_the_quota_or_the_bound_of_its_stream_is_dropped_and_one_beyond_the_advice_is_not()
{
    let mut tight = rules();
    (tight.default_quota.bytes_per_s, tight.default_quota.transactions_per_s) = (1000, 1);
    let mut solo = Solo::with(tight);
    let (large, many) = (vec![0; 600_000], [&b"x"[..]; 11]);
    assert!(advice(&mut solo, STREAM).bytes < 2000);
    for transactions in [&[&large[..], &large[..]][..], &many] {
        let digest = hand(&mut solo, STREAM, &signed(0, transactions));
        assert_eq!(news(&solo.wait(MOMENT)), [CarryNews::Dropped(digest, DropReason::TooLarge)]);
    }
    hand(&mut solo, STREAM, &signed(1, &[&large]));
    let queue = |label| hand(&mut solo, STREAM, &signed(label, &[]));
    let last = (2..=1 + StreamId::MOST_WAITING as u64).map(queue).fold(Digest::ZERO, |_, it| it);
    let answers = solo.wait(20 * SECOND);
    assert_eq!(news(&answers)[0], CarryNews::Dropped(last, DropReason::Unavailable));
    assert_eq!(Vec::from_iter(answers.offered().iter().filter_map(label)), [1]);
}

#[test]
fn busy_clients_and_the_validator_itself_have_equal_shares_however_many_streams_they_open() {
    let mut slow = rules();
    // With more bytes the lane would get spare batches, and its interval would change meanwhile.
    (slow.default_quota.batches_per_s, slow.default_quota.bytes_per_s) = (4, 8000);
    let mut solo = Solo::with(slow);
    let streams =
        [(1, 0), (2, 1), (2, 2), (2, 3)].map(|(client, number)| StreamId { client, number });
    for stream in streams {
        (0..20).for_each(|_| _ = hand(&mut solo, stream, &signed(stream.number, &[b"pay"])));
    }
    let mut ticket = 0;
    let served = serve(&mut solo, 27, |solo| {
        ticket += 1;
        let transactions = vec![format!("plain {ticket}").into()];
        solo.input(Input::Submit { ticket: Ticket(ticket), client: 3, session: 0, transactions });
    });
    let share = |of| served.iter().filter(|it| label(it) == of).count();
    assert_eq!([None, Some(0), Some(1), Some(2), Some(3)].map(share), [9, 9, 3, 3, 3]);
}

#[test]
fn a_batch_that_is_larger_than_advised_uses_up_more_turns() {
    let mut tight = rules();
    tight.default_quota.transactions_per_s = 40;
    let mut solo = Solo::with(tight);
    let advised = advice(&mut solo, STREAM).count as usize;
    for (client, times) in [(1, 1), (2, 3)] {
        let batch = signed(client, &vec![&b"pay"[..]; times * advised]);
        (0..20).for_each(|_| _ = hand(&mut solo, StreamId { client, number: 0 }, &batch));
    }
    let served = serve(&mut solo, 12, |_| ());
    assert_eq!(served.iter().filter(|it| label(it) == Some(2)).count(), 3);
}

#[test]
fn a_signed_batch_with_the_bytes_of_an_own_one_neither_settles_that_nor_keeps_it() {
    let (mut solo, signed, _) = carrying(&[b"the same"]);
    let own = solo.submit(1, &[b"the same"]).offered().pop().unwrap();
    assert_eq!(own.root, signed.root);
    assert!(!any!(solo.order(&[opening(0, 1), signed]).0.events, Event::Ordered { .. }));
    hand(&mut solo, STREAM, &self::signed(1, &[b"the same"]));
    solo.wait(MOMENT);
    solo.order(&[own]);
    assert!(solo.disk.contents().own_batches.is_empty());
}

#[test]
fn a_validator_without_the_list_of_payers_makes_no_block_with_a_signed_batch() {
    let header = Header::carrying(&opening(1, 1).tip(), &signed(0, &[]).header, Digest::ZERO);
    for (rules, blocks) in [(with_leaders(), 0), (rules(), 1)] {
        let mut solo = Solo::with(rules);
        solo.decide(1, &cut_at(&[header]), &[opening(1, 1), header]);
        assert_eq!(solo.summary().block, BlockNumber(blocks));
    }
}

#[test]
fn a_batch_that_was_checked_under_other_payers_is_not_sealed() {
    let mut solo = Solo::with(with_leaders());
    let digest = hand(&mut solo, STREAM, &signed(0, &[]));
    assert_eq!(news(&solo.wait(MOMENT)), [CarryNews::Dropped(digest, DropReason::Invalid)]);
}

/// Two orderers with one history stand for a process and its snapshot, whose witness takes no more stamps.
#[test]
#[should_panic(expected = "known issue")]
fn a_process_that_is_resumed_from_a_snapshot_offers_no_second_header_for_a_height() {
    let [original, resumed] = [false, true].map(|is_resumed| {
        let mut solo = Solo::with(rules());
        hand(&mut solo, STREAM, &signed_at(noon(), 0, &[b"before the snapshot"]));
        solo.wait(MOMENT);
        solo.witness_hangs = is_resumed;
        hand(&mut solo, STREAM, &signed_at(noon(), 1 + u64::from(is_resumed), &[b"after it"]));
        solo.wait(MOMENT).offered().into_iter().find(|it| it.height.0 == 3)
    });
    assert!(original.is_some());
    assert!(resumed.is_none_or(|it| Some(it) == original), "known issue: voters will accuse it");
}
