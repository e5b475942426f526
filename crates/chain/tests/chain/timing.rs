//! Takeovers, deadlines and proxies, in the model's time.

use std::time::Duration;

use tidelog_chain::{Config, KeyHash, Role};
use tidelog_core::ValidatorId;

use crate::copy::{Copy, config};
use crate::world::{Conduct, TICK, World, seconds};

/// Offers a key at each tick.
fn stream(world: &mut World, copy: &mut Copy, time: Duration) {
    let end = world.now + time;
    while world.now < end {
        world.burst(copy, &format!("{:?}", world.now), 1);
        world.run_for(copy, TICK);
    }
}

fn is_done(copy: &Copy) -> bool {
    copy.payer.pending().is_empty()
}

#[test]
fn a_payment_takes_one_save_and_no_download_also_after_a_restart() {
    let mut world = World::new();
    let mut copy = world.start_writer(config(0));
    assert!(world.pay(&mut copy, "second") <= world.save + 2 * TICK);
    world.burst(&mut copy, "before", 30);
    world.run_for(&mut copy, 3 * TICK);
    copy.restart(world.now);
    world.run_until(&mut copy, is_done);
    copy.restart(world.now);
    assert!(world.pay(&mut copy, "third") <= world.save + 3 * TICK);
    assert_eq!((copy.downloads, world.log.takeovers()), (0, 1));
}

#[test]
fn a_standby_pays_in_two_saves_and_the_old_writer_yields_to_it_for_some_seconds() {
    let mut world = World::new();
    let (mut first, mut standby) = (world.start_writer(config(0)), world.start(config(0)));
    assert!(world.pay(&mut standby, "k") <= 2 * world.save + 4 * TICK);
    first.pay(world.now, "late", "data");
    world.run_until(&mut first, |it| it.payer.role() == Role::Yielding);
    let began = world.now;
    while !is_done(&first) {
        world.burst(&mut standby, &format!("{:?}", world.now), 1);
        (0..10).for_each(|_| world.tick(&mut [&mut first, &mut standby]));
    }
    assert!((seconds(5)..seconds(11)).contains(&(world.now - began)), "{:?}", world.now - began);
}

#[test]
fn a_writer_is_back_within_two_seconds_if_the_other_copy_dies_just_after_its_takeover() {
    for has_paid in [false, true] {
        let mut world = World::new();
        let (mut first, mut other) = (world.start_writer(config(0)), world.start(config(0)));
        other.pay(world.now, "k", "data");
        world.run_until(&mut other, |it| {
            it.payer.role() == Role::Writer && it.is_saved("k") == has_paid
        });
        world.void_lanes();
        assert!(world.pay(&mut first, "late") <= seconds(2));
    }
}

/// Saves take as long as on four continents, and each copy's home has failed with the other copy.
#[test]
fn a_copy_is_the_writer_within_two_seconds_though_its_home_hangs_also_after_a_failed_takeover() {
    let mut world = World::new();
    world.save = 10 * TICK;
    let (mut first, mut standby) = (world.start_writer(config(0)), world.start(config(0)));
    world.validators[0].conduct = Conduct::Hangs;
    for (copy, key) in [(&mut standby, "k"), (&mut first, "late")] {
        let takeovers = world.log.takeovers();
        copy.pay(world.now, key, "data");
        let began = world.now;
        while world.log.takeovers() == takeovers || copy.payer.role() != Role::Writer {
            world.run_for(copy, TICK);
        }
        println!("{:?}", world.now - began);
        assert!(world.now - began <= seconds(2), "{:?}", world.now - began);
        world.void_lanes();
    }
}

#[test]
fn a_copy_that_comes_back_without_having_paid_is_given_longer() {
    let mut world = World::new();
    let (mut first, mut other) = (world.start_writer(config(0)), world.start(config(0)));
    let waits = ["a", "b", "c"].map(|key| {
        other.restart(world.now);
        world.run_for(&mut other, seconds(1));
        other.payer.handle_claim(world.now);
        world.run_until(&mut other, |it| it.payer.role() == Role::Writer);
        world.pay(&mut first, key).as_secs()
    });
    assert_eq!(waits, [1, 2, 4]);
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

/// Runs a copy whose only batch never arrives, beside one that is given a key every second, for ten minutes.
fn slow_beside_busy() -> (World, Copy) {
    let mut world = World::new();
    let (mut busy, mut slow) = (world.start_writer(config(0)), world.start(config(0)));
    slow.pay(world.now, "slow", "data");
    for second in 0..600 {
        if busy.payer.role() != Role::Yielding {
            busy.pay(world.now, &second.to_string(), "data");
        }
        for _ in 0..20 {
            // Only its takeovers are small enough to arrive.
            slow.streams.values_mut().for_each(|it| it.batches.retain(|it| it.bytes.is_empty()));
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

/// Runs a copy whose only payment takes so many seconds to upload, beside one that is given a key
/// every second, for twenty minutes. Returns when it was saved, and when the busy one has yielded.
fn uploading_beside_busy(upload_s: u32) -> (Option<u32>, Vec<u32>) {
    let mut world = World::new();
    let (mut busy, mut slow) = (world.start_writer(config(0)), world.start(config(0)));
    world.link_bytes_per_s = 900_000.0 / f64::from(upload_s);
    slow.pay(world.now, "slow", &"x".repeat(900_000));
    let (mut saved_at, mut yielded) = (None, Vec::new());
    for second in 0..1200 {
        match busy.payer.role() {
            Role::Yielding => yielded.push(second),
            _ => _ = busy.pay(world.now, &second.to_string(), "data"),
        }
        (0..20).for_each(|_| world.tick(&mut [&mut busy, &mut slow]));
        saved_at = saved_at.or(slow.is_saved("slow").then_some(second));
    }
    (saved_at, yielded)
}

#[test]
fn a_copy_on_a_slow_link_gets_its_key_paid_beside_a_busy_one() {
    let (saved_at, yielded) = uploading_beside_busy(20);
    println!("{saved_at:?} {}", yielded.len());
    assert!(saved_at.is_some_and(|at| at < 300 && yielded.iter().all(|it| *it < at + 10)));
}

#[test]
fn a_copy_whose_upload_outlasts_every_term_soon_stops_asking_for_long_ones() {
    let (_, yielded) = uploading_beside_busy(200);
    println!("{yielded:?}");
    let lately = yielded.iter().filter(|it| **it >= 600).count();
    assert!(lately < 30, "the busy one has yielded for {lately} of the last 600 s");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_copy_gets_its_key_paid_beside_a_busy_one_however_slow_its_link() {
    assert!(uploading_beside_busy(200).0.is_some(), "known issue: each takeover kills its batch");
}

/// Two copies are each given a key five times a second. One that yields refuses it, and it then goes
/// to the other if that `is_reachable`. Returns the takeovers of the third minute, and the longest
/// time for which either copy has refused all keys.
fn behind_a_round_robin(is_reachable: bool) -> (usize, Duration) {
    let mut world = World::new();
    let mut copies = [world.start_writer(config(0)), world.start(config(0))];
    let (mut before, mut longest, mut taken_at) = (0, Duration::ZERO, [world.now; 2]);
    for step in 0..900 {
        for place in 0..2 {
            let key = format!("{step} {place}");
            if copies[place].payer.role() != Role::Yielding {
                copies[place].pay(world.now, &key, "data");
                taken_at[place] = world.now;
                continue;
            }
            copies[place].payer.handle_refusal(world.now, KeyHash::of(key.as_bytes()));
            longest = longest.max(world.now - taken_at[place]);
            if is_reachable {
                copies[1 - place].pay(world.now, &key, "data");
            }
        }
        if is_reachable
            && let Some(place) = copies.iter().position(|it| it.payer.role() == Role::Yielding)
        {
            // Its applications were sent away, and retry at the other.
            for (_, request) in copies[place].payer.pending().clone().iter() {
                copies[1 - place].offer(world.now, request.clone());
            }
        }
        (0..4).for_each(|_| world.tick(&mut copies.each_mut()));
        before = if step == 600 { world.log.takeovers() } else { before };
    }
    (world.log.takeovers() - before, longest)
}

#[test]
fn two_copies_that_are_both_given_keys_settle_on_one_writer() {
    assert_eq!(behind_a_round_robin(true).0, 0);
}

#[test]
fn an_application_that_reaches_only_the_copy_that_yields_is_not_shut_out() {
    let (takeovers, longest) = behind_a_round_robin(false);
    assert!(takeovers > 0 && longest < seconds(11), "{takeovers} takeovers, and {longest:?}");
}

#[test]
fn payments_are_saved_however_long_a_save_takes() {
    let mut world = World::new();
    let mut copy = world.start_writer(config(0));
    world.save = seconds(120);
    world.burst(&mut copy, "slow", 200);
    world.run_until(&mut copy, is_done);
    // Once saves are quick again, so is leaving a validator that withholds.
    world.save = 4 * TICK;
    world.run_for(&mut copy, seconds(130));
    world.burst(&mut copy, "quick", 30);
    world.run_until(&mut copy, is_done);
    world.validators[copy.payer.carrier().unwrap().index()].conduct = Conduct::Withholds(2);
    assert!(world.pay(&mut copy, "k") < seconds(2));
}

#[test]
fn every_key_ends_when_saves_take_longer_than_the_deadline() {
    let mut world = World::new();
    let mut copy = world.start_writer(Config { deadline: Some(seconds(1)), ..config(0) });
    world.save = seconds(3);
    for round in 0..200 {
        world.burst(&mut copy, &round.to_string(), 1);
        world.run_for(&mut copy, 4 * TICK);
    }
    assert!(copy.payer.pending().len() < 60);
    assert!(world.run_until(&mut copy, is_done) < seconds(12));
}

#[test]
fn a_deadline_cancels_what_was_pending_before_a_start() {
    let mut world = World::new();
    let mut copy = world.start_writer(Config { deadline: Some(seconds(600)), ..config(0) });
    copy.pay(world.now, "k", "data");
    copy.restart(world.now);
    assert!(world.run_until(&mut copy, is_done) < seconds(1));
    assert!(!copy.is_saved("k"));
}

#[test]
fn batches_that_a_takeover_has_killed_are_not_sent_again_while_the_chain_is_read() {
    let mut world = World::new();
    let mut copy = world.start_writer(Config { deadline: Some(seconds(1)), ..config(0) });
    world.validators[0].proof_delay = seconds(600);
    stream(&mut world, &mut copy, 3 * TICK);
    world.validators[0].conduct = Conduct::Withholds(2);
    stream(&mut world, &mut copy, 3 * TICK);
    world.run_until(&mut copy, |it| it.sent.last().unwrap().bytes.is_empty());
    let (before, term) = (copy.sent.len(), copy.sent.last().unwrap().header.part.term);
    world.run_until(&mut copy, is_done);
    assert!(copy.sent[before..].iter().all(|it| it.header.part.term >= term));
}

#[test]
fn a_payment_that_is_too_large_for_the_proxy_holds_up_only_its_own_list() {
    let mut world = World::new();
    let mut copy = world.start_writer(Config { validators: vec![ValidatorId(0)], ..config(0) });
    world.most_stream_bytes = 100_000;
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
            world.run_for(&mut copy, TICK);
        }
    }
    let takeovers = world.log.takeovers();
    world.run_for(&mut copy, seconds(20));
    assert_eq!((copy.payer.pending().len(), world.log.takeovers()), (3, takeovers));

    // The list is still one, so a conflict withdraws what is behind it.
    world.most_stream_bytes = u64::MAX;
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
        world.set_all(|it| (it.advice.bytes, it.advice.count) = (4_000_000, 10_000));
        let mut copy = world.start_writer(Config { validators: vec![ValidatorId(0)], ..config(0) });
        world.most_stream_bytes = most_bytes;
        let (data, began) = ("x".repeat(10_000), world.now);
        (0..400).for_each(|number| _ = copy.pay(world.now, &number.to_string(), &data));
        while !is_done(&copy) {
            assert!(world.now < began + seconds(300), "it is stuck behind a limit of {most_bytes}");
            world.run_for(&mut copy, TICK);
        }
        assert_eq!(world.log.envelopes().len(), 401);
    }
}

#[test]
fn the_longest_deadline_is_never_missed() {
    let mut world = World::new();
    let copy = world.start_writer(Config { deadline: Some(Duration::MAX), ..config(0) });
    assert!(copy.is_saved("first"));
}
