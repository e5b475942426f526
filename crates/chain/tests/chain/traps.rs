//! One story for each way in which a nearly right design pays twice or gives a false answer.

use std::time::Duration;

use tidelog_chain::{Admission, Answer, Config, IN_DOUBT, Question, Role};
use tidelog_core::*;

use crate::copy::{Copy, KEEP, config, request, today};
use crate::log::{CLUSTER, counting, signer};
use crate::world::{Conduct, TICK, World, seconds};

/// Orders a batch that the holder of the first key has signed onto the chain's end.
pub fn append(world: &mut World, elapsed: u64, batch: &Batch, spoil: impl Fn(&mut SignedBatch)) {
    let row = world.log.row().unwrap();
    let placement = Placement {
        elapsed,
        timestamp: today(),
        height: world.log.height() + 1,
        ..Placement::takeover(row.term.counter, row.chain)
    };
    let mut signed = signer(0).sign(&world.log.counting, placement, batch);
    spoil(&mut signed);
    assert!(world.log.order(world.now, &signed).before.is_some());
}

pub fn batch_of(key: &str) -> Batch {
    Batch::of([request(key, "data").envelope().bytes()]).unwrap()
}

/// Lets the log grow by `count` batches that are a second apart.
pub fn grow(world: &mut World, copy: &mut Copy, count: usize) {
    for _ in 0..count {
        world.run_for(copy, seconds(1));
        world.pay(copy, &format!("filler at {:?}", world.now));
    }
}

#[test]
fn a_batch_that_was_signed_for_another_cluster_size_is_stale() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    let (row, larger) = (world.log.row().unwrap(), Thresholds::of(5));
    let placement = Placement::takeover(row.term.counter, row.chain);
    let header = signer(0).sign(&counting(), placement, &batch_of("k")).header;
    let header = signer(0).sign_header(&Counting { thresholds: larger, ..counting() }, header);
    let signed = SignedBatch { header, bytes: batch_of("k").bytes().clone() };
    assert_eq!(world.log.order(world.now, &signed).before, None);
}

#[test]
fn a_list_cannot_hide_the_batch_before_a_takeover() {
    let mut world = World::new();
    let (mut first, mut old) = (world.start(config(0)), world.start(config(0)));
    world.pay(&mut first, "known");
    world.run_until(&mut old, |it| it.is_saved("known"));
    let known = world.log.row().unwrap().chain;
    world.pay(&mut first, "hidden");
    let counter = world.log.row().unwrap().term.counter + 1;
    let takeover =
        signer(0).sign(&counting(), Placement::takeover(counter, known), &Batch::default());
    let proof = world.log.order(world.now, &takeover);
    let hiding = CountedBatch { before: known, ..CountedBatch::of(&proof).unwrap() };
    assert_ne!(hiding.after(&**CLUSTER), world.log.row().unwrap().chain);

    append(&mut world, 0, &batch_of("later"), |_| ());
    append(&mut world, 0, &batch_of("last"), |_| ());
    world.tamper = |validator, _, answer| match answer {
        Answer::List(Some(page)) if validator.0 == 0 && page.earlier.len() == 2 => {
            page.earlier[0].before = page.earlier.pop().unwrap().before;
        }
        _ => {}
    };
    world.pay(&mut old, "hidden");
    assert_eq!((old.outcome("hidden"), world.log.count("hidden")), (first.outcome("hidden"), 1));
}

#[test]
fn an_order_proof_without_the_mark_saves_nothing() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    world.pay(&mut copy, "first");
    world.run_for(&mut copy, TICK * 2);
    copy.pay(world.now, "k", "data");
    append(&mut world, 0, &batch_of("another copy's"), |_| ());
    let (&call, stream) = copy.streams.iter_mut().find(|it| !it.1.batches.is_empty()).unwrap();
    let batch = stream.batches.pop_front().unwrap();
    let stale = world.log.order(world.now, &batch).into();
    let event = CarryEvent::Ordered(batch.header.digest(&counting()), stale);
    copy.payer.handle_event(world.now, call, event);
    copy.drain();
    assert_eq!((copy.outcome("k"), world.log.count("k")), (None, 0));
    world.run_until(&mut copy, |it| it.is_saved("k"));
    assert_eq!(world.log.envelopes().last().map(|it| it.0), copy.outcome("k").map(|it| it.0));
}

#[test]
fn a_key_is_cancelled_only_by_a_cancellation_that_counts() {
    let mut world = World::new();
    let mut other = world.start(config(0));
    let mut copy = world.start(Config { deadline: Some(seconds(1)), ..config(0) });
    world.pay(&mut copy, "first");
    world.validators[0].conduct = Conduct::Withholds(2);
    copy.pay(world.now, "k", "data");
    let (takeovers, term) = (world.log.takeovers(), copy.payer.tip().unwrap().term);
    world.run_until(&mut copy, |it| it.payer.tip().unwrap().term > term);
    assert_eq!((world.log.takeovers(), copy.outcome("k")), (takeovers + 1, None));

    // Its batch is dead, and yet another copy can still pay the key.
    world.set_all(|it| it.conduct = Conduct::Honest);
    world.void_lanes();
    world.pay(&mut other, "k");
    world.run_until(&mut copy, |it| it.outcome("k").is_some());
    assert!(copy.is_saved("k") && world.log.count("k") == 1);
}

#[test]
fn a_cancelled_key_is_paid_by_no_copy_and_no_withheld_batch() {
    let mut world = World::new();
    let mut copy = world.start(Config { deadline: Some(seconds(1)), ..config(0) });
    world.pay(&mut copy, "first");
    world.validators[0].conduct = Conduct::Withholds(2);
    let mut resumed = copy.clone();
    world.pay(&mut copy, "k");
    copy.sent.iter().for_each(|batch| world.log.take(ValidatorId(0), world.now, batch));
    world.pay(&mut resumed, "k");
    assert!(!copy.is_saved("k") && resumed.outcome("k") == copy.outcome("k"));
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn batches_that_were_signed_before_a_key_was_answered_do_not_age_it() {
    let mut world = World::new();
    let mut first = world.start(config(0));
    grow(&mut world, &mut first, 3);
    // The log stalls for far longer than keys are kept, and then orders a whole window at once.
    append(&mut world, 0, &batch_of("k"), |_| ());
    for number in 1..IN_DOUBT {
        append(&mut world, KEEP.as_millis() as u64, &batch_of(&number.to_string()), |_| ());
    }
    // The log goes on, while no gateway runs that could tell an application of the outcome.
    world.idle(2 * KEEP);
    append(&mut world, 0, &batch_of("last"), |_| ());
    let mut empty = world.start(config(0));
    world.pay(&mut empty, "k");
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn no_time_before_a_batchs_answer_ages_it_however_many_are_unanswered() {
    let mut world = World::new();
    let mut copy = world.start_writer(config(0));
    let first = world.log.chain().count();
    world.save = seconds(3);
    world.burst(&mut copy, "burst", 600);
    // When each batch was signed and answered, to within a tick.
    let (mut signed_at, mut answered_at, mut deepest) = (Vec::new(), Vec::new(), 0);
    while !copy.payer.pending().is_empty() {
        world.run_for(&mut copy, TICK);
        let next_slot = copy.payer.tip().unwrap().next_slot;
        let answered = world.log.chain().filter(|it| it.proof.slot < next_slot).count() - first;
        answered_at.resize(answered, world.now);
        signed_at.resize(answered + copy.payer.unanswered(), world.now);
        deepest = deepest.max(copy.payer.unanswered());
    }
    assert!(deepest > IN_DOUBT + 16, "{deepest}");
    let elapsed =
        world.log.chain().skip(first).map(|it| it.proof.header.payer().unwrap().part.elapsed);
    let elapsed = Vec::from_iter(elapsed.map(Duration::from_millis));
    for (batch, answered_at) in answered_at.into_iter().enumerate() {
        let mut age = Duration::ZERO;
        for later in batch + IN_DOUBT + 1..elapsed.len() {
            age += elapsed[later];
            assert!(
                age <= (signed_at[later] + TICK).saturating_sub(answered_at),
                "{batch} {later}"
            );
        }
    }
}

#[test]
fn an_empty_folder_reads_back_as_far_as_keys_are_kept_and_no_further() {
    let mut world = World::new();
    let mut first = world.start(config(0));
    grow(&mut world, &mut first, 700);
    let empty = world.start(config(0));
    for (position, envelope, at) in world.log.envelopes() {
        let known = empty.outcome(str::from_utf8(envelope.key()).unwrap()).map(|it| it.0);
        assert!(known == Some(position) || (known.is_none() && at + KEEP < world.now));
    }
    assert!(empty.downloads < 100, "{} downloads", empty.downloads);
}

#[test]
fn an_empty_folder_takes_no_key_until_it_has_read_the_chain() {
    let mut world = World::new();
    let mut first = world.start(config(0));
    world.pay(&mut first, "k");
    let mut cut_off = Copy::new(world.now, config(0));
    let admission = cut_off.pay(world.now, "k", "data");
    grow(&mut world, &mut first, 100);
    world.run_for(&mut cut_off, seconds(20));
    assert_eq!((world.log.count("k"), admission), (1, Some(Admission::Unchecked)));
}

#[test]
fn an_old_folder_reads_all_that_it_has_missed() {
    for loses_history in [false, true] {
        let mut world = World::new();
        let (mut first, mut old) = (world.start(config(0)), world.start(config(0)));
        world.pay(&mut first, "k");
        old.pay(world.now, "k", "data");
        grow(&mut world, &mut first, 2 * ChainPage::MAX_BATCHES as usize);
        if loses_history {
            old.lose_history(world.now)
        } else {
            old.restart(world.now)
        }
        world.run_until(&mut old, |it| it.outcome("k").is_some());
        assert_eq!((old.outcome("k"), world.log.count("k")), (first.outcome("k"), 1));
    }
}

#[test]
fn a_spare_pays_after_a_thief_has_signed_invalid_batches_and_false_times() {
    let mut world = World::new();
    let mut first = world.start(config(0));
    world.pay(&mut first, "paid");
    append(&mut world, 0, &batch_of("invalid"), |it| it.bytes = vec![1; it.bytes.len()].into());
    append(&mut world, 0, &Batch::of(["no envelope"]).unwrap(), |_| ());
    for number in 0..2 * IN_DOUBT {
        append(&mut world, u64::MAX, &batch_of(&format!("stolen {}", number / 2)), |_| ());
    }
    let last_term =
        signer(0).sign(&counting(), Placement::takeover(u64::MAX, Digest::ZERO), &Batch::default());
    world.log.order(world.now, &last_term);
    world.run_until(&mut first, |it| it.payer.role() == Role::CutOff);

    let mut spare = world.start(config(1));
    world.run_until(&mut spare, |it| it.payer.role() == Role::Writer);
    for key in ["paid", "invalid", "stolen 0"] {
        world.pay(&mut spare, key);
    }
    assert_eq!(["paid", "invalid", "stolen 0"].map(|it| world.log.count(it)), [1, 1, 2]);
}

#[test]
fn a_slot_that_a_list_names_falsely_costs_only_time() {
    let mut world = World::new();
    let (mut first, mut old) = (world.start(config(0)), world.start(config(0)));
    grow(&mut world, &mut first, 10);
    world.tamper = |validator, question, answer| match (question, answer) {
        (Question::List(_), Answer::List(Some(page))) if validator.0 == 0 => {
            page.earlier.iter_mut().for_each(|it| it.slot = it.slot.minus(1));
        }
        _ => {}
    };
    world.pay(&mut old, "k");
    assert!(first.index.iter().all(|(key, outcome)| old.index.get(key) == Some(outcome)));
}

#[test]
fn no_batch_is_too_large_for_one_grpc_page_whatever_the_advice() {
    let mut world = World::new();
    world.set_all(|it| (it.advice.bytes, it.advice.count) = (4_000_000, 100_000));
    let (mut copy, data) = (world.start(config(0)), "x".repeat(250));
    for key in 0..150_000 {
        copy.payer.handle_request(world.now, &request(&key.to_string(), &data), Digest::ZERO);
    }
    copy.drain();
    world.run_until(&mut copy, |it| it.payer.pending().is_empty());
    let pages = copy.sent.iter().map(|it| it.header.length + 108 * it.header.count);
    let largest = pages.max().unwrap();
    assert!((4_000_000..4 << 20).contains(&largest), "{largest}");
}
