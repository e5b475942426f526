//! A writer signs its wall clock and the height, and a wrong clock costs only time.

use std::time::Duration;

use tidelog_chain::Role;
use tidelog_core::{Digest, Timestamp, ValidatorId};

use crate::copy::{Copy, config, today};
use crate::world::{World, seconds};

#[test]
fn batches_have_the_writers_clock_and_count_up_from_its_takeover_across_a_restart() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    (0..7).for_each(|key| _ = copy.pay(world.now, &key.to_string(), "data"));
    world.run_until(&mut copy, |it| it.payer.pending().is_empty());
    copy.restart(world.now);
    world.pay(&mut copy, "after the restart");
    let contexts = world.log.chain().map(|it| it.proof.header.payer().unwrap().part.context);
    let found = Vec::from_iter(contexts.flatten().map(|it| (it.height, it.timestamp)));
    let later = (1..=4).map(|height| (height, today()));
    assert_eq!(found, Vec::from_iter([(0, Timestamp::NONE)].into_iter().chain(later)));
}

#[test]
fn a_writer_whose_clock_is_ahead_says_so_and_pays_once_that_is_set_back() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    copy.clock = today().plus(Duration::from_hours(1));
    copy.pay(world.now, "k", "data");
    world.run_until(&mut copy, |it| it.payer.clock_lead().is_some());
    world.run_for(&mut copy, seconds(30));
    // The test's clocks stand still, while the copy counts on from what each carrier has said.
    let minutes = copy.payer.clock_lead().map(|it| it.as_secs().div_ceil(60));
    assert_eq!((minutes, copy.outcome("k")), (Some(60), None));

    copy.clock = today();
    world.run_until(&mut copy, |it| it.is_saved("k"));
    // The batch with the false time is dead, should a validator have kept it.
    copy.sent.iter().for_each(|batch| world.log.take(ValidatorId(0), world.now, batch));
    assert_eq!((world.log.count("k"), copy.payer.clock_lead()), (1, None));
}

#[test]
fn a_key_from_before_a_leap_of_the_clock_is_paid_at_once_and_is_not_dated_before_it_was_taken() {
    let mut world = World::new();
    let mut copy = world.start(config(0));
    for late in &mut world.validators[..2] {
        late.clock = today().minus(Duration::from_hours(9));
    }
    copy.pay(world.now, "k", "data");
    copy.clock = today().plus(Duration::from_hours(1));
    copy.restart(world.now);
    assert!(world.run_until(&mut copy, |it| it.is_saved("k")) < seconds(5));
    let header = world.log.chain().last().unwrap().proof.header.payer().unwrap();
    assert!((today()..today().plus(seconds(5))).contains(&header.part.context.unwrap().timestamp));
    assert!(copy.payer.clock_lead().is_some() && copy.payer.awaits_beats());

    // The validators were wrong after all, and have set their clocks.
    copy.payer.handle_time(world.now, copy.clock);
    assert_eq!(copy.payer.clock_lead(), None);
}

#[test]
fn a_copy_whose_clock_is_ahead_stops_taking_the_chain_from_a_busy_one() {
    let mut world = World::new();
    let (mut busy, mut ahead) = (world.start(config(0)), Copy::new(world.now, config(0)));
    ahead.config.seed = Digest::of(b"ahead");
    ahead.restart(world.now);
    world.run_until(&mut ahead, |it| it.payer.role() == Role::Standby);
    ahead.clock = today().plus(Duration::from_hours(1));
    ahead.pay(world.now, "k", "data");
    let mut takeovers_after_a_minute = |world: &mut World| {
        for _ in 0..60 {
            busy.pay(world.now, &format!("{:?}", world.now), "data");
            (0..20).for_each(|_| world.tick(&mut [&mut busy, &mut ahead]));
        }
        world.log.takeovers()
    };
    let [first, .., last] = [(); 5].map(|()| takeovers_after_a_minute(&mut world));
    assert_eq!(first, last);
}

#[test]
fn a_key_that_a_fast_clock_has_taken_is_paid_beside_a_busy_copy_once_that_time_has_come() {
    let mut world = World::new();
    let (mut busy, mut ahead) = (world.start_writer(config(0)), world.start(config(0)));
    let began = world.now;
    ahead.clock = today().plus(seconds(60));
    ahead.pay(world.now, "k", "data");
    while !ahead.is_saved("k") {
        assert!(world.now < began + seconds(65) && world.log.takeovers() < 7);
        busy.pay(world.now, &format!("{:?}", world.now), "data");
        let time = today().plus(world.now - began);
        world.set_all(|it| it.clock = time);
        (busy.clock, ahead.clock) = (time, time.plus(seconds(60)));
        (0..4).for_each(|_| world.tick(&mut [&mut busy, &mut ahead]));
    }
}

#[test]
fn one_carrier_whose_clock_is_late_makes_no_writer_doubt_its_own() {
    let mut world = World::new();
    world.validators[0].clock = today().minus(Duration::from_hours(1));
    let mut copy = world.start(config(0));
    copy.pay(world.now, "k", "data");
    world.run_until(&mut copy, |it| {
        assert_eq!(it.payer.clock_lead(), None);
        it.is_saved("k")
    });
    assert!(copy.payer.hedges() > 0, "the late carrier was never tried");
}

#[test]
fn repeating_a_cancellation_does_not_put_off_the_keys_of_a_fast_clock() {
    let mut world = World::new();
    let (mut ahead, began) = (world.start(config(0)), world.now);
    ahead.clock = today().plus(seconds(20));
    ["kept", "cancelled"].into_iter().for_each(|key| _ = ahead.pay(world.now, key, "data"));
    while !ahead.is_saved("kept") {
        assert!(world.now < began + seconds(30));
        ahead.cancel(world.now, "cancelled");
        let time = today().plus(world.now - began);
        world.set_all(|it| it.clock = time);
        ahead.clock = time.plus(seconds(20));
        (0..4).for_each(|_| world.tick(&mut [&mut ahead]));
    }
}
