//! Chains and folders from before protocol 5 pay no key twice after it.

use std::time::Duration;

use tidelog_chain::{Age, Answer, Preceding, Question, Reach, Role};
use tidelog_core::{Batch, Counting, Digest, Placement, Protocol, Slot};

use crate::copy::{Copy, KEEP, config};
use crate::log::{counting, signer};
use crate::traps::{append, batch_of, grow};
use crate::world::{World, seconds};

fn before_the_cut_over() -> World {
    let mut world = World::new();
    world.log.counting = Counting { protocol: Protocol::EXPELLING, ..counting() };
    world
}

/// A log in which a gateway with this `counter` has paid "k" and then a key an hour for days, by
/// the times that it has signed. Protocol 5 has just begun.
fn after_the_cut_over(counter: u64) -> World {
    let mut world = before_the_cut_over();
    let placement = Placement::takeover(counter, Digest::ZERO);
    world.log.order(world.now, &signer(0).sign(&world.log.counting, placement, &Batch::default()));
    append(&mut world, 0, &batch_of("k"), |_| ());
    (0..200).for_each(|hour| append(&mut world, 3_600_000, &batch_of(&hour.to_string()), |_| ()));
    world.log.counting = counting();
    // This log has beats only from its first new block on, and a stale batch makes one.
    let stale = signer(0).sign(&counting(), placement, &batch_of("stale"));
    assert_eq!(world.log.order(world.now, &stale).before, None);
    world
}

/// A standby that lacks "k". By its own clock, that key is a day old.
fn former_standby(world: &mut World, is_cramped: bool) -> Copy {
    let mut standby = world.start(config(0));
    let age = Age { running: Duration::from_hours(24), ..Age::default() };
    let first_slot = standby.outcome("140").unwrap().0.slot;
    let reach = Reach { first_slot, preceding: Preceding::Aged(age), is_cramped };
    standby.restart_as_former(world.now, reach);
    standby
}

#[test]
fn a_batch_that_was_unanswered_at_the_cut_over_is_paid_once_whether_or_not_it_had_counted() {
    for has_counted in [false, true] {
        let mut world = before_the_cut_over();
        let (counting_before, mut writer) = (world.log.counting, world.start(config(0)));
        let takeover = Placement::takeover(0, Digest::ZERO);
        world.log.order(world.now, &signer(0).sign(&counting_before, takeover, &Batch::default()));
        world.run_until(&mut writer, |it| it.payer.tip().unwrap().term.is_some());
        let placement = Placement::takeover(0, world.log.row().unwrap().chain);
        let old = signer(0).sign(&counting_before, placement, &batch_of("k"));
        if has_counted {
            world.log.order(world.now, &old);
        }

        world.log.counting = counting();
        writer.restart_as_former_writer(world.now, "k", &old);
        assert_eq!(writer.payer.unanswered(), 1);
        world.run_until(&mut writer, |it| it.is_saved("k"));
        world.pay(&mut writer, "next");
        world.log.order(world.now, &old);
        assert_eq!((world.log.count("k"), writer.downloads), (1, 0));
        assert!(writer.sent.iter().all(|it| it.header.is_current(&counting())));
    }
}

#[test]
fn whatever_an_old_counter_states_an_empty_folder_holds_the_whole_chain_for_one_retention() {
    let one_second_replaces_all = (7 << 29) + (1 << 13) + (1 << 10);
    for counter in [0, one_second_replaces_all] {
        let mut world = after_the_cut_over(counter);
        let mut writer = world.start(config(0));
        world.pay(&mut writer, "new");
        world.run_for(&mut writer, KEEP - seconds(1));
        assert!(world.start(config(0)).is_saved("k") && world.start(config(1)).is_saved("k"));
    }
}

#[test]
fn an_empty_folder_leaves_the_old_batches_out_once_the_log_has_beaten_for_the_retention() {
    let mut world = after_the_cut_over(0);
    let mut writer = world.start(config(0));
    grow(&mut world, &mut writer, 2 * KEEP.as_secs() as usize);
    assert!(!world.start(config(0)).is_saved("k"));
}

#[test]
fn a_folder_that_began_by_signed_times_alone_is_filled_again_if_the_chain_fits() {
    let mut world = after_the_cut_over(0);
    let mut standby = former_standby(&mut world, false);
    assert_eq!(standby.payer.role(), Role::Starting);
    assert!(world.run_until(&mut standby, |it| it.payer.role() == Role::Standby) < KEEP / 2);
    world.pay(&mut standby, "k");
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn a_folder_that_could_not_be_filled_again_answers_its_keys_and_waits_for_the_retention() {
    for is_cramped in [false, true] {
        let mut world = after_the_cut_over(0);
        let mut standby = former_standby(&mut world, is_cramped);
        if !is_cramped {
            // It may not read.
            world.tamper = |_, question, answer| {
                if matches!(question, Question::Batch(_)) {
                    *answer = Answer::List(None);
                }
            };
        }
        assert_eq!(standby.payer.lacks_batches_for(), is_cramped.then_some(KEEP));
        let waited = world.run_until(&mut standby, |it| {
            assert!(it.is_saved("199"));
            it.payer.role() == Role::Standby
        });
        assert!(waited >= KEEP && waited < KEEP + seconds(20), "{waited:?}");
        world.pay(&mut standby, "new");
    }
}

#[test]
fn a_spare_fills_its_folder_again_although_its_takeover_counts_before_any_poll_is_answered() {
    let mut world = after_the_cut_over(0);
    let mut spare = former_standby(&mut world, false);
    spare.pay(world.now, "pending", "data");
    spare.config = config(1);
    spare.lose_history(world.now);
    for _ in 0..20 {
        while let Some((call, _)) = spare.questions.pop_first() {
            spare.payer.handle_failure(world.now, call);
            spare.drain();
        }
        world.tick(&mut [&mut spare]);
    }
    assert!(spare.payer.polled_at().is_none() && spare.payer.reach().first_slot == Slot(0));
    world.run_until(&mut spare, |it| it.is_saved("k") && it.is_saved("pending"));
}

#[test]
fn a_spare_that_only_reads_fills_its_folder_and_cuts_nobody_off() {
    let mut world = after_the_cut_over(0);
    let mut spare = Copy::new(world.now, config(1));
    spare.payer.only_read();
    world.run_until(&mut spare, |it| it.payer.role() == Role::Standby);
    world.run_for(&mut spare, KEEP);
    assert!(spare.is_saved("k") && spare.sent.is_empty());
}
