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
    assert_eq!((copy.payer.clock_lead(), copy.outcome("k")), (Some(Duration::from_hours(1)), None));

    copy.clock = today();
    world.run_until(&mut copy, |it| it.is_saved("k"));
    // The batch with the false time is dead, should a validator have kept it.
    copy.sent.iter().for_each(|batch| world.log.take(ValidatorId(0), world.now, batch));
    assert_eq!((world.log.count("k"), copy.payer.clock_lead()), (1, None));
}

#[test]
#[should_panic(expected = "known issue")]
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
    assert_eq!(first, last, "known issue");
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
