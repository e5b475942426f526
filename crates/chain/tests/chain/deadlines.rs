//! Payments with deadlines (rule T7), and keys that are cancelled on request (rule X10).

use tidelog_chain::{Admission, Config, KeyHash, Role, Verdict};
use tidelog_core::Timestamp;

use crate::copy::{Copy, config, today};
use crate::world::{Conduct, TICK, World, seconds};

fn in_an_hour() -> Timestamp {
    today().plus(seconds(3600))
}

/// A writer in a log whose blocks are unchecked.
fn writer(config: Config) -> (World, Copy) {
    let mut world = World::new();
    let mut copy = world.start(config);
    world.pay(&mut copy, "first");
    (world, copy)
}

fn settle(world: &mut World, copy: &mut Copy) -> std::time::Duration {
    world.run_until(copy, |it| it.payer.pending().is_empty())
}

#[test]
fn a_writer_a_standby_and_an_empty_folder_give_the_same_verdicts() {
    let (mut world, mut copy) = writer(config(0));
    let mut standby = world.start(config(0));
    copy.pay_by(world.now, "late", today().minus(TICK));
    copy.pay_by(world.now, "punctual", today());
    world.run_until(&mut copy, |it| it.outcome("late").is_some());
    world.run_for(&mut standby, seconds(2));
    assert!(standby.outcome("late").is_some() && standby.outcome("punctual").is_none());

    world.log.checked_at = Some(today());
    settle(&mut world, &mut copy);
    world.run_for(&mut standby, seconds(2));
    assert!(copy.is_saved("punctual") && !copy.is_saved("late") && world.log.meaningless() > 0);
    assert_eq!((&standby.index, &world.start(config(0)).index), (&copy.index, &copy.index));
    assert_eq!(copy.pay(world.now, "late", "data"), None, "its key is used up");
}

#[test]
fn a_payment_without_a_meaning_is_signed_again_at_once_and_with_no_takeover() {
    let (mut world, mut copy) = writer(config(0));
    copy.pay_by(world.now, "a", in_an_hour());
    while world.log.meaningless() == 0 {
        world.tick(&mut [&mut copy]);
    }
    world.log.checked_at = Some(today());
    assert!(settle(&mut world, &mut copy) <= world.save + 2 * TICK);
    assert!(copy.is_saved("a"));
    assert_eq!((world.log.meaningless(), world.log.takeovers()), (1, 1));
}

#[test]
fn while_no_block_is_checked_a_payment_is_signed_rarely_and_holds_up_no_other() {
    let (mut world, mut copy) = writer(config(0));
    let usual = world.pay(&mut copy, "second");
    copy.pay_by(world.now, "a", in_an_hour());
    let end = world.now + seconds(60);
    for key in 0.. {
        assert!(world.pay(&mut copy, &key.to_string()) <= usual + TICK);
        assert!(copy.payer.waits_since().is_none_or(|it| world.now - it < seconds(1)));
        if world.now > end {
            break;
        }
    }
    println!("{} copies without a meaning", world.log.meaningless());
    assert!((8..16).contains(&world.log.meaningless()), "{}", world.log.meaningless());

    world.log.checked_at = Some(today());
    world.pay(&mut copy, "checked");
    assert!(settle(&mut world, &mut copy) <= usual + TICK);
    assert_eq!((copy.is_saved("a"), world.log.count("a"), world.log.takeovers()), (true, 1, 1));
}

#[test]
fn a_payment_expires_soon_after_its_deadline_though_no_block_is_ever_checked() {
    let (mut world, mut copy) = writer(config(0));
    copy.pay_by(world.now, "a", today().plus(seconds(1)));
    world.run_for(&mut copy, seconds(20));
    assert_eq!(copy.outcome("a"), None);
    copy.clock = today().plus(seconds(1) + TICK);
    assert!(settle(&mut world, &mut copy) < seconds(1));
    assert_eq!((copy.is_saved("a"), world.log.count("a")), (false, 1));
}

#[test]
fn a_payment_without_a_meaning_survives_a_restart_with_later_batches_unanswered() {
    let (mut world, mut copy) = writer(config(0));
    copy.pay_by(world.now, "a", in_an_hour());
    world.run_for(&mut copy, seconds(20));
    copy.pay(world.now, "b", "data");
    assert_eq!(copy.payer.unanswered(), 1);
    copy.restart(world.now);
    world.log.checked_at = Some(today());
    for key in 0..20 {
        copy.pay(world.now, &key.to_string(), "data");
        world.tick(&mut [&mut copy]);
    }
    assert!(copy.is_saved("a") && copy.is_saved("b"));
    assert_eq!((world.log.count("a"), copy.downloads), (1, 0));
}

#[test]
fn of_two_deadlines_for_one_key_the_first_that_has_a_meaning_holds() {
    let (mut world, mut copy) = writer(config(0));
    let mut standby = world.start(config(0));
    copy.pay_by(world.now, "a", in_an_hour());
    world.run_for(&mut copy, seconds(2));
    world.run_for(&mut standby, seconds(2));
    world.pay(&mut standby, "a");
    settle(&mut world, &mut copy);
    assert_eq!((copy.outcome("a"), world.log.count("a")), (standby.outcome("a"), 1));
}

#[test]
fn a_gateway_with_a_deadline_of_its_own_cancels_a_payment_that_rests() {
    let (mut world, mut copy) = writer(Config { deadline: Some(seconds(20)), ..config(0) });
    copy.pay_by(world.now, "a", in_an_hour());
    assert!((seconds(20)..seconds(21)).contains(&settle(&mut world, &mut copy)));
    assert_eq!((copy.is_saved("a"), world.log.count("a")), (false, 1));
}

#[test]
fn a_key_that_is_unknown_or_unsigned_is_cancelled_with_no_takeover() {
    let (mut world, mut copy) = writer(config(0));
    for key in ["signed", "unsigned", "other"] {
        copy.pay(world.now, key, "data");
    }
    copy.cancel(world.now, "unsigned");
    copy.cancel(world.now, "unknown");
    assert!(matches!(copy.pay(world.now, "unknown", "data"), Some(Admission::Pending(_))));
    settle(&mut world, &mut copy);
    let saved = ["signed", "unsigned", "other", "unknown"].map(|it| copy.is_saved(it));
    assert_eq!((saved, world.log.envelopes().len()), ([true, false, true, false], 5));
    assert_eq!(world.log.takeovers(), 1);
}

#[test]
fn a_cancellation_kills_the_batch_that_has_its_payment_and_outlasts_a_restart() {
    for restarts in [false, true] {
        let (mut world, mut copy) = writer(config(0));
        world.set_all(|it| it.conduct = Conduct::Withholds(2));
        for key in ["a", "b"] {
            copy.pay(world.now, key, "data");
            world.run_for(&mut copy, 2 * TICK);
        }
        let withheld = copy.sent.clone();
        copy.cancel(world.now, "a");
        if restarts {
            copy.restart(world.now);
        }
        world.set_all(|it| it.conduct = Conduct::Honest);
        settle(&mut world, &mut copy);
        withheld.iter().for_each(|it| _ = world.log.order(world.now, it));
        assert_eq!((copy.is_saved("a"), copy.is_saved("b")), (false, true));
        assert_eq!((world.log.count("a"), world.log.count("b")), (1, 1));
    }
}

#[test]
fn a_payment_that_wins_against_its_cancellation_is_saved_and_uses_its_key_once() {
    let (mut world, mut copy) = writer(config(0));
    for key in ["before", "a", "b"] {
        copy.pay(world.now, key, "data");
    }
    world.run_for(&mut copy, 2 * TICK);
    copy.cancel(world.now, "a");
    settle(&mut world, &mut copy);
    assert!(copy.is_saved("a") && copy.is_saved("b") && copy.payer.role() == Role::Writer);
    assert_eq!((world.log.count("a"), world.log.count("b")), (1, 1));
    assert_eq!(world.start(config(0)).index, copy.index);
}

#[test]
fn the_rest_of_a_list_stays_behind_an_entry_that_is_cancelled() {
    let (mut world, mut copy) = writer(config(0));
    copy.pay(world.now, "signed", "data");
    for key in ["list/0", "list/1", "list/2"] {
        let Some(Admission::New(number)) = copy.pay(world.now, key, "data") else { panic!() };
        copy.payer.place_behind(number, Vec::from_iter(std::iter::once(number - 1..number)));
    }
    let mut outdated = copy.clone();
    copy.cancel(world.now, "list/1");
    settle(&mut world, &mut copy);
    let places = ["list/0", "list/1", "list/2"].map(|it| copy.outcome(it).unwrap().0);
    assert!(places.is_sorted() && !copy.is_saved("list/1") && copy.is_saved("list/2"));

    // Another list takes the place first.
    let (mut world, mut other) = writer(config(0));
    outdated.cancel(world.now, "list/1");
    other.pay(world.now, "list/1", "other data");
    settle(&mut world, &mut other);
    settle(&mut world, &mut outdated);
    assert!(outdated.is_saved("list/1") && !outdated.index.contains_key(&KeyHash::of(b"list/2")));
}

#[test]
fn a_conflict_earlier_in_its_list_does_not_withdraw_a_cancellation() {
    let (mut world, mut copy) = writer(config(0));
    let mut other = world.start(config(0));
    other.pay(world.now, "list/0", "other data");
    settle(&mut world, &mut other);
    for key in ["list/0", "list/1", "list/2"] {
        let Some(Admission::New(number)) = copy.pay(world.now, key, "data") else { panic!() };
        copy.payer.place_behind(number, Vec::from_iter(std::iter::once(number - 1..number)));
    }
    copy.cancel(world.now, "list/1");
    settle(&mut world, &mut copy);
    assert_eq!(copy.outcome("list/1").map(|it| it.1), Some(Verdict::Cancelled));
    assert_eq!(copy.outcome("list/2"), None);
}
