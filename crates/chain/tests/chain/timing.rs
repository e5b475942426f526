//! What the policy achieves, in the model's time.

use std::time::Duration;

use tidelog_chain::{Config, Role};
use tidelog_core::{Advice, CarryEvent, DropReason, ValidatorId};

use crate::copy::{Copy, config};
use crate::log::counting;
use crate::world::{TICK, World, seconds};

fn writer(world: &mut World, config: Config) -> Copy {
    let mut copy = world.start(config);
    world.pay(&mut copy, "first");
    world.run_for(&mut copy, seconds(1));
    copy
}

fn burst(world: &World, copy: &mut Copy, name: &str, count: usize) {
    (0..count).for_each(|number| _ = copy.pay(world.now, &format!("{name} {number}"), "data"));
}

/// Offers a key at each tick.
fn stream(world: &mut World, copy: &mut Copy, time: Duration) {
    let end = world.now + time;
    while world.now < end {
        burst(world, copy, &format!("{:?}", world.now), 1);
        world.run_for(copy, TICK);
    }
}

fn is_done(copy: &Copy) -> bool {
    copy.payer.pending().is_empty()
}

#[test]
fn a_payment_takes_one_save_and_no_download_also_after_a_restart() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    assert!(world.pay(&mut copy, "second") <= world.save + 2 * TICK);
    burst(&world, &mut copy, "before", 30);
    world.run_for(&mut copy, 3 * TICK);
    copy.restart(world.now);
    world.run_until(&mut copy, is_done);
    copy.restart(world.now);
    assert!(world.pay(&mut copy, "third") <= world.save + 3 * TICK);
    assert_eq!((copy.downloads, world.log.takeovers()), (0, 1));
}

#[test]
fn a_standby_pays_in_two_saves_and_the_old_writer_yields_for_some_seconds() {
    let mut world = World::new();
    let (mut first, mut standby) = (writer(&mut world, config(0)), world.start(config(0)));
    assert!(world.pay(&mut standby, "k") <= 2 * world.save + 4 * TICK);
    first.pay(world.now, "late", "data");
    world.run_until(&mut first, |it| it.payer.role() == Role::Yielding);
    let wait = world.run_until(&mut first, is_done);
    assert!((seconds(5)..seconds(11)).contains(&wait), "{wait:?}");
}

#[test]
fn a_copy_yields_for_long_only_until_the_other_has_paid() {
    let mut world = World::new();
    let (mut first, mut second) = (world.start(config(0)), world.start(config(0)));
    // With each term in which it pays nothing, its wait doubles.
    for _ in 0..5 {
        for copy in [&mut first, &mut second] {
            world.run_for(copy, seconds(1));
            copy.payer.handle_claim(world.now);
            world.run_until(copy, |it| it.payer.role() == Role::Writer);
        }
    }
    world.run_for(&mut first, seconds(60));
    assert_eq!(first.payer.role(), Role::Yielding);
    world.pay(&mut second, "k");
    let wait = world.run_until(&mut first, |it| it.payer.role() == Role::Standby);
    assert!((seconds(5)..seconds(11)).contains(&wait), "{wait:?}");
}

/// Runs a copy whose only batch needs 20 s to arrive, beside one that is given a key every second, for ten minutes.
fn slow_beside_busy() -> (World, Copy) {
    let mut world = World::new();
    let (mut busy, mut slow) = (writer(&mut world, config(0)), world.start(config(0)));
    slow.pay(world.now, "slow", "data");
    for second in 0..600 {
        if busy.payer.role() != Role::Yielding {
            busy.pay(world.now, &second.to_string(), "data");
        }
        for _ in 0..20 {
            for stream in slow.streams.values_mut() {
                let has_keys = stream.batches.iter().any(|it| !it.bytes.is_empty());
                stream.next_turn = if has_keys { world.now + seconds(20) } else { world.now };
            }
            world.tick(&mut [&mut busy, &mut slow]);
        }
    }
    (world, slow)
}

#[test]
fn a_copy_that_gets_nothing_paid_disturbs_a_busy_writer_ever_more_rarely() {
    let takeovers = slow_beside_busy().0.log.takeovers();
    assert!(takeovers < 22, "{takeovers}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_copy_on_a_slow_link_gets_its_key_paid_beside_a_busy_one() {
    assert!(slow_beside_busy().1.is_saved("slow"), "known issue: each takeover kills its batch");
}

#[test]
fn payments_are_saved_however_long_a_save_takes() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.save = seconds(120);
    burst(&world, &mut copy, "slow", 200);
    world.run_until(&mut copy, is_done);
    // Once saves are quick again, so is leaving a validator that withholds.
    world.save = 4 * TICK;
    world.run_for(&mut copy, seconds(130));
    burst(&world, &mut copy, "quick", 30);
    world.run_until(&mut copy, is_done);
    world.withholding.extend(copy.payer.carrier());
    assert!(world.pay(&mut copy, "k") < seconds(2));
}

#[test]
fn a_burst_on_a_slow_lane_only_waits() {
    let mut world = World::new();
    world.advice.iter_mut().for_each(|it| it.interval = 10 * TICK);
    let mut copy = writer(&mut world, config(0));
    let before = copy.sent.len();
    burst(&world, &mut copy, "burst", 600);
    assert!(world.run_until(&mut copy, is_done) <= 10 * TICK * 202);
    assert!(copy.index.values().all(|(_, verdict)| verdict.content().is_some()));
    assert_eq!((copy.payer.moves(), copy.sent.len() - before), (0, 201));
}

#[test]
fn a_chain_leaves_a_lane_that_cannot_take_its_load() {
    let mut world = World::new();
    world.advice[0].interval = 20 * TICK;
    let mut copy = writer(&mut world, config(0));
    burst(&world, &mut copy, "burst", 150);
    assert!(world.run_until(&mut copy, is_done) < seconds(6));
}

#[test]
fn a_chain_leaves_a_validator_that_withholds_and_comes_home_later() {
    for (keys, takeovers) in [(3, 1), (60, 2)] {
        let mut world = World::new();
        let mut copy = writer(&mut world, config(0));
        world.withholding.insert(ValidatorId(0));
        burst(&world, &mut copy, "burst", keys);
        assert!(world.run_until(&mut copy, is_done) < seconds(4));
        assert_eq!((copy.downloads, world.log.takeovers()), (0, takeovers));
        world.withholding.clear();
        world.run_until(&mut copy, |it| it.payer.carrier() == Some(ValidatorId(0)));
    }
}

#[test]
fn a_chain_stays_with_its_carrier_while_every_lane_is_slow() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.save = seconds(3);
    for round in 0..200 {
        burst(&world, &mut copy, &round.to_string(), 1);
        world.run_for(&mut copy, 3 * TICK);
    }
    assert!(world.run_until(&mut copy, is_done) <= world.save + 3 * TICK);
    assert_eq!((copy.payer.moves(), world.log.takeovers()), (0, 1));
}

#[test]
fn a_chain_leaves_a_silent_validator_for_the_nearest() {
    for nearest in 1..4 {
        let mut world = World::new();
        world.latency[1..].fill(4 * TICK);
        world.latency[nearest] = TICK;
        let mut copy = writer(&mut world, config(0));
        world.silent.insert(ValidatorId(0));
        assert!(world.pay(&mut copy, "k") < seconds(2));
        assert_eq!(copy.payer.carrier().map(ValidatorId::index), Some(nearest));
    }
}

#[test]
fn a_chain_behind_a_thin_link_fills_it_and_keeps_its_carrier() {
    let mut world = World::new();
    world.advice.iter_mut().for_each(|it| (it.bytes, it.count) = (4_000_000, 10_000));
    let mut copy = writer(&mut world, config(0));
    world.link_bytes_per_s = 250_000.0;
    let data = "x".repeat(10_000);
    (0..400).for_each(|number| _ = copy.pay(world.now, &number.to_string(), &data));
    // The link needs 16 s for these.
    assert!(world.run_until(&mut copy, is_done) < seconds(17));
    assert_eq!((copy.payer.moves(), world.log.takeovers()), (0, 1));
    assert!(copy.sent.iter().rev().take(20).all(|it| it.bytes.len() < 80_000), "it signs early");
}

#[test]
fn a_chain_does_not_blame_its_carrier_for_the_queue_of_its_own_batches() {
    let mut world = World::new();
    let slow = Advice { interval: seconds(1), bytes: 200_000, count: 10_000, ..world.advice[0] };
    world.advice = [slow; 4];
    let mut copy = writer(&mut world, config(0));
    let data = "x".repeat(10_000);
    (0..380).for_each(|number| _ = copy.pay(world.now, &number.to_string(), &data));
    // Nineteen fit a batch of the advised size.
    assert!(world.run_until(&mut copy, is_done) < seconds(22));
    assert_eq!(copy.payer.moves(), 0);
}

#[test]
fn batches_of_a_void_lane_are_each_sent_once_more() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    let before = copy.sent.len();
    burst(&world, &mut copy, "burst", 7);
    world.run_for(&mut copy, 3 * TICK);
    world.void_lanes();
    let stream = copy.streams.values_mut().next().unwrap();
    for batch in &copy.sent[before..] {
        let void = CarryEvent::Dropped(batch.header.digest(&counting()), DropReason::Void);
        stream.news.push((world.now, void));
    }
    assert!(world.run_until(&mut copy, is_done) < seconds(1));
    assert_eq!((copy.sent.len() - before, copy.payer.moves()), (6, 0));
}

#[test]
fn every_key_ends_when_saves_take_longer_than_the_deadline() {
    let mut world = World::new();
    let mut copy = writer(&mut world, Config { deadline: Some(seconds(1)), ..config(0) });
    world.save = seconds(3);
    for round in 0..200 {
        burst(&world, &mut copy, &round.to_string(), 1);
        world.run_for(&mut copy, 4 * TICK);
    }
    assert!(copy.payer.pending().len() < 60);
    assert!(world.run_until(&mut copy, is_done) < seconds(12));
}

#[test]
fn a_deadline_cancels_what_was_pending_before_a_start() {
    let mut world = World::new();
    let mut copy = writer(&mut world, Config { deadline: Some(seconds(600)), ..config(0) });
    copy.pay(world.now, "k", "data");
    copy.restart(world.now);
    assert!(world.run_until(&mut copy, is_done) < seconds(1));
    assert!(!copy.is_saved("k"));
}

#[test]
fn a_chain_passes_over_neighbours_that_hang_with_its_carrier_and_needs_no_takeover() {
    let mut world = World::new();
    world.latency[3] = 5 * TICK;
    let mut copy = writer(&mut world, config(0));
    world.silent.extend((0..3).map(ValidatorId));
    stream(&mut world, &mut copy, 10 * TICK);
    assert!(world.run_until(&mut copy, is_done) <= seconds(1));
    assert_eq!((copy.payer.moves(), world.log.takeovers()), (1, 1));
}

#[test]
fn a_chain_stays_if_nobody_else_answers_either_for_a_moment() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.silent.extend((0..4).map(ValidatorId));
    stream(&mut world, &mut copy, seconds(1));
    world.silent.clear();
    world.run_until(&mut copy, is_done);
    assert_eq!(copy.payer.moves(), 0);
}

#[test]
fn a_chain_stays_if_a_proof_is_just_late_and_leaves_if_proofs_are_kept_back() {
    for (delay, moves) in [(35 * TICK, 0), (seconds(600), 1)] {
        let mut world = World::new();
        let mut copy = writer(&mut world, config(0));
        world.proof_delay[0] = delay;
        for key in ["a", "b", "c"] {
            assert!(world.pay(&mut copy, key) < seconds(3));
            world.run_for(&mut copy, seconds(1));
        }
        assert_eq!(copy.payer.moves(), moves);
    }
}

#[test]
fn a_chain_soon_leaves_a_lane_that_admits_to_less_than_its_load() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.advice[0] = Advice { interval: 4 * TICK, count: 1, ..world.advice[0] };
    stream(&mut world, &mut copy, 28 * TICK);
    assert_eq!((copy.payer.moves(), world.log.takeovers()), (1, 1));
}

#[test]
fn a_chain_stays_with_a_lane_whose_advice_has_fallen_in_a_stall() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.save = seconds(10);
    stream(&mut world, &mut copy, seconds(3));
    world.advice[0].interval = seconds(1);
    stream(&mut world, &mut copy, seconds(5));
    assert_eq!(copy.payer.moves(), 0);
}

#[test]
fn a_chain_leaves_a_collapsed_link_also_while_the_order_is_late_and_passes_over_thin_neighbours() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.save = seconds(10);
    stream(&mut world, &mut copy, seconds(3));
    world.advice[..3].iter_mut().for_each(|it| it.bytes_per_s = 1);
    stream(&mut world, &mut copy, seconds(2));
    assert_eq!((copy.payer.moves(), copy.payer.carrier()), (1, Some(ValidatorId(3))));
}

#[test]
fn a_chain_leaves_a_carrier_that_advises_more_than_it_takes() {
    let mut world = World::new();
    world.boasting.insert(ValidatorId(0));
    world.advice[0].interval = seconds(1);
    let mut copy = writer(&mut world, config(0));
    burst(&world, &mut copy, "burst", 300);
    assert!(world.run_until(&mut copy, is_done) < seconds(30));
}

#[test]
fn batches_that_a_takeover_has_killed_are_not_sent_again_while_the_chain_is_read() {
    let mut world = World::new();
    let mut copy = writer(&mut world, Config { deadline: Some(seconds(1)), ..config(0) });
    world.proof_delay[0] = seconds(600);
    stream(&mut world, &mut copy, 3 * TICK);
    world.withholding.insert(ValidatorId(0));
    stream(&mut world, &mut copy, 3 * TICK);
    world.run_until(&mut copy, |it| it.sent.last().unwrap().bytes.is_empty());
    let (before, term) = (copy.sent.len(), copy.sent.last().unwrap().header.part.term);
    world.run_until(&mut copy, is_done);
    assert!(copy.sent[before..].iter().all(|it| it.header.part.term >= term));
}

#[test]
fn a_chain_behind_a_thin_link_fills_it_however_rare_its_turns_are() {
    let mut world = World::new();
    let rare = Advice { interval: 12 * TICK, bytes: 4_000_000, count: 10_000, ..world.advice[0] };
    world.advice = [rare; 4];
    let mut copy = writer(&mut world, config(0));
    world.link_bytes_per_s = 250_000.0;
    let data = "x".repeat(10_000);
    (0..400).for_each(|number| _ = copy.pay(world.now, &number.to_string(), &data));
    // The link needs 16 s for these.
    assert!(world.run_until(&mut copy, is_done) < seconds(18));
}

#[test]
fn a_chain_whose_lane_has_collapsed_signs_nothing_until_it_has_found_an_ample_one() {
    let mut world = World::new();
    world.latency = [Duration::ZERO, TICK, TICK, 5 * TICK];
    let mut copy = writer(&mut world, config(0));
    stream(&mut world, &mut copy, seconds(3));
    let load = copy.sent.last().unwrap().bytes.len() as u64 * 10 / 3;
    for (advice, rate) in world.advice.iter_mut().zip([1, 1, 3 * load]) {
        advice.bytes_per_s = rate;
    }
    stream(&mut world, &mut copy, 2 * TICK);
    let sent = copy.sent.len();
    stream(&mut world, &mut copy, 3 * TICK);
    assert_eq!(copy.sent.len(), sent);
    stream(&mut world, &mut copy, 4 * TICK);
    assert_eq!((copy.payer.moves(), copy.payer.carrier()), (1, Some(ValidatorId(3))));
}

#[test]
fn a_chain_signs_no_more_than_two_batches_for_a_carrier_that_hangs() {
    let mut world = World::new();
    let mut copy = writer(&mut world, config(0));
    world.silent.insert(ValidatorId(0));
    stream(&mut world, &mut copy, 10 * TICK);
    assert_eq!((copy.payer.moves(), copy.payer.unanswered()), (0, 2));
}

#[test]
fn a_near_validator_that_did_not_answer_the_survey_is_found_once_it_is_back() {
    for nearest in 1..4 {
        let mut world = World::new();
        world.latency[1..].fill(4 * TICK);
        world.latency[nearest] = TICK;
        world.silent.insert(ValidatorId(nearest as u16));
        let mut copy = writer(&mut world, config(0));
        world.run_for(&mut copy, seconds(5));
        world.silent.clear();
        world.run_for(&mut copy, seconds(20));
        world.silent.insert(ValidatorId(0));
        world.latency = [TICK; 4];
        world.pay(&mut copy, "k");
        assert_eq!(copy.payer.carrier().map(ValidatorId::index), Some(nearest));
    }
}

#[test]
fn an_offer_does_not_look_ample_because_a_batch_has_just_been_signed() {
    let mut world = World::new();
    world.latency = [Duration::ZERO, TICK, TICK, 5 * TICK];
    let mut copy = writer(&mut world, config(0));
    stream(&mut world, &mut copy, seconds(10));
    let load = copy.sent.iter().map(|it| it.bytes.len() as u64).sum::<u64>() / 10;
    for (advice, rate) in world.advice.iter_mut().zip([1, 1, 4 * load]) {
        advice.bytes_per_s = rate;
    }
    world.advice.iter_mut().for_each(|it| it.count = 100);
    stream(&mut world, &mut copy, seconds(1));
    assert_eq!((copy.payer.moves(), copy.payer.carrier()), (1, Some(ValidatorId(3))));
}

#[test]
fn a_chain_leaves_a_crowded_lane_only_for_a_near_one_with_room() {
    for (roomy, carrier) in [(2, 2), (3, 0)] {
        let mut world = World::new();
        world.latency[3] = 6 * TICK;
        let mut copy = writer(&mut world, config(0));
        for (id, advice) in world.advice.iter_mut().enumerate() {
            (advice.is_crowded, advice.count) = (id != roomy, 100);
        }
        stream(&mut world, &mut copy, seconds(60));
        assert_eq!(copy.payer.carrier(), Some(ValidatorId(carrier)));
        assert_eq!((copy.payer.moves(), world.log.takeovers()), (u64::from(carrier != 0), 1));
    }
}

#[test]
fn a_carrier_has_as_long_as_a_stall_has_lasted_to_work_off_its_backlog() {
    for is_crowded in [false, true] {
        let mut world = World::new();
        let mut copy = writer(&mut world, config(0));
        let usual = std::mem::replace(&mut world.save, seconds(8));
        stream(&mut world, &mut copy, seconds(8));
        world.advice[1..].iter_mut().for_each(|it| it.count = 100);
        // It keeps up with new keys, but either says that it is crowded or gains nothing.
        (world.save, world.advice[0].is_crowded) = (usual, is_crowded);
        world.advice[0].count = if is_crowded { 3 } else { 1 };
        stream(&mut world, &mut copy, seconds(7));
        assert_eq!(copy.payer.moves(), 0, "crowded: {is_crowded}");
        stream(&mut world, &mut copy, seconds(15));
        assert_eq!(copy.payer.moves(), 1, "crowded: {is_crowded}");
    }
}

/// Home and the two nearest others, as may be among ten or more.
const LIARS: [ValidatorId; 3] = [ValidatorId(0), ValidatorId(1), ValidatorId(2)];

/// Each liar offers room until it carries the chain, and then gives the `lie` as advice. Returns how many of 2,400 keys
/// were pending at most, which come over two minutes.
fn most_pending_among_liars(mut world: World, lie: fn(Advice) -> Advice) -> usize {
    world.latency = [Duration::ZERO, TICK, TICK, 3 * TICK];
    let (mut copy, offer) = (writer(&mut world, config(0)), world.advice[0]);
    let pending = (0..2400).map(|_| {
        for liar in LIARS {
            let carries = copy.payer.carrier() == Some(liar);
            world.advice[liar.index()] = if carries { lie(offer) } else { offer };
        }
        stream(&mut world, &mut copy, TICK);
        copy.payer.pending().len()
    });
    pending.max().unwrap()
}

#[test]
fn liars_that_take_their_offers_back_cannot_pass_a_chain_around_for_ever() {
    let lies: [fn(Advice) -> Advice; 3] = [
        |it| Advice { bytes_per_s: 0, ..it },
        |it| Advice { bytes_per_s: 1, ..it },
        |it| Advice { count: 1, interval: seconds(1), ..it },
    ];
    for (lie, withholds) in lies.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new();
        world.withholding.extend(LIARS.into_iter().filter(|_| withholds));
        let most = most_pending_among_liars(world, lie);
        assert!(most < 400, "{most} keys are pending");
    }
}

#[test]
fn a_chain_gets_past_several_near_carriers_that_advise_more_than_they_take() {
    let mut world = World::new();
    world.boasting.extend(LIARS);
    world.advice[..LIARS.len()].iter_mut().for_each(|it| it.interval = seconds(1));
    let most = most_pending_among_liars(world, |it| it);
    // Each liar may have it for 20 s.
    assert!(most < 1400, "{most} keys are pending");
}

/// The proxy ends each stream that would have more than `most_bytes`.
fn tick_behind_a_proxy(world: &mut World, copy: &mut Copy, most_bytes: u64) {
    let ended = copy.streams.extract_if(.., |_, stream| {
        let waiting = stream.batches.iter().map(|it| it.bytes.len() as u64);
        stream.received + waiting.sum::<u64>() > most_bytes
    });
    for (call, _) in ended {
        copy.payer.handle_event(world.now, call, CarryEvent::Advice(world.advice[0]));
        copy.payer.handle_failure(world.now, call);
    }
    world.run_for(copy, TICK);
}

#[test]
fn a_payment_that_is_too_large_for_the_proxy_holds_up_only_its_own_list() {
    let mut world = World::new();
    let mut copy = writer(&mut world, Config { validators: vec![ValidatorId(0)], ..config(0) });
    let (large, began) = (copy.payer.pending().next_number(), world.now);
    copy.pay(world.now, "large", &"x".repeat(500_000));
    for (number, key) in (large + 1..).zip(["second", "third"]) {
        copy.pay(world.now, key, "data");
        copy.payer.place_behind(number, Vec::from_iter(Some(number - 1..number)));
    }
    for key in ["other", "another"] {
        copy.pay(world.now, key, "data");
        while !copy.is_saved(key) {
            assert!(world.now < began + seconds(20), "{key} is held up");
            tick_behind_a_proxy(&mut world, &mut copy, 100_000);
        }
    }
    let takeovers = world.log.takeovers();
    (0..400).for_each(|_| tick_behind_a_proxy(&mut world, &mut copy, 100_000));
    assert_eq!((copy.payer.pending().len(), world.log.takeovers()), (3, takeovers));

    // The list is still one, so a conflict withdraws what is behind it.
    let mut rival = world.start(config(0));
    rival.pay(world.now, "second", "other data");
    world.run_until(&mut rival, is_done);
    world.run_until(&mut copy, is_done);
    assert!(copy.is_saved("large") && !copy.is_saved("third"));
}

#[test]
fn a_backlog_gets_past_a_proxy_that_ends_each_stream_after_so_many_bytes() {
    for most_bytes in [1_000_000, 100_000] {
        let mut world = World::new();
        world.advice.iter_mut().for_each(|it| (it.bytes, it.count) = (4_000_000, 10_000));
        let mut copy = writer(&mut world, Config { validators: vec![ValidatorId(0)], ..config(0) });
        let (data, began) = ("x".repeat(10_000), world.now);
        (0..400).for_each(|number| _ = copy.pay(world.now, &number.to_string(), &data));
        while !is_done(&copy) {
            assert!(world.now < began + seconds(300), "it is stuck behind a limit of {most_bytes}");
            tick_behind_a_proxy(&mut world, &mut copy, most_bytes);
        }
        assert_eq!(world.log.envelopes().len(), 401);
    }
}

#[test]
fn the_longest_deadline_is_never_missed() {
    let mut world = World::new();
    let copy = writer(&mut world, Config { deadline: Some(Duration::MAX), ..config(0) });
    assert!(copy.is_saved("first"));
}

/// A gateway brings so many `mbps` over a link of 100, and its home hangs. Returns the longest wait of the payments that come
/// 2 to 4 s later. Each lane takes 96 Mbps from one client and saves in 0.9 s, as among 128 busy validators.
fn longest_wait_after_a_move(mbps: usize) -> Duration {
    let mut world = World::new();
    let (bytes, bytes_per_s) = (1_200_000, 12_000_000);
    world.advice =
        [Advice { interval: 2 * TICK, bytes, bytes_per_s, count: 10_000, ..world.advice[0] }; 4];
    (world.save, world.link_bytes_per_s) = (18 * TICK, 12.5e6);
    let (mut copy, data) = (writer(&mut world, config(0)), "x".repeat(25_000));
    let (mut open, mut longest, mut tick) = (Vec::new(), Duration::ZERO, 0);
    while tick < 160 || !open.is_empty() {
        assert!(tick < 2000, "{} payments are never saved", open.len());
        if tick == 80 {
            world.silent.insert(ValidatorId(0));
            world.void_lanes();
        }
        for key in (0..mbps / 4).filter(|_| tick < 160).map(|it| format!("{tick} {it}")) {
            copy.pay(world.now, &key, &data);
            open.extend((tick >= 120).then_some((key, world.now)));
        }
        world.run_for(&mut copy, TICK);
        longest = open.first().map_or(longest, |(_, since)| longest.max(world.now - *since));
        open.retain(|(key, _)| !copy.is_saved(key));
        tick += 1;
    }
    assert!(copy.payer.moves() > 0);
    longest
}

#[test]
#[should_panic(expected = "known issue")]
fn a_gateway_that_nearly_fills_a_lane_soon_works_off_the_backlog_of_a_move() {
    let [light, heavy] = [24, 92].map(longest_wait_after_a_move);
    assert!(light < 30 * TICK, "{light:?}");
    assert!(heavy < 50 * TICK, "known issue: later payments still wait {heavy:?}");
}
