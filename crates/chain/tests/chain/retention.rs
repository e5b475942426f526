//! Every copy remembers keys for as long as any copy of its account has promised, whatever it is told itself.

use std::time::Duration;

use tidelog_chain::{Config, Outbox, Retention, Role, WINDOW};
use tidelog_core::{Batch, Digest, Minute, Slot};

use crate::copy::{Copy, KEEP, config};
use crate::log::{counting, signer};
use crate::traps::{append, batch_of, grow};
use crate::world::{World, seconds};

const BRIEFLY: Duration = seconds(2);
const WHOLE: Outbox = Outbox { is_whole: true, has_unpaid: false };

fn with(key: u8, change: impl FnOnce(&mut Retention)) -> Config {
    let mut config = config(key);
    change(&mut config.retention);
    config
}

fn forgetful() -> Config {
    with(0, |it| it.keep = BRIEFLY)
}

/// A world in which `writer` has paid "k" longer ago than [`BRIEFLY`], and not as long ago as [`KEEP`].
fn paid_a_while_ago(writer: Config) -> (World, Copy) {
    let mut world = World::new();
    let mut writer = world.start(writer);
    world.pay(&mut writer, "k");
    grow(&mut world, &mut writer, WINDOW + 8);
    (world, writer)
}

#[track_caller]
fn assert_knows_k(world: &mut World, copy: &mut Copy) {
    world.run_until(copy, |it| it.payer.role() != Role::Starting);
    world.pay(copy, "k");
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn a_standby_with_a_shorter_retention_keeps_the_writers_promise_and_passes_it_on() {
    let (mut world, _) = paid_a_while_ago(config(0));
    for key in ["second", "third"] {
        let mut standby = world.start(forgetful());
        world.pay(&mut standby, key);
        assert_knows_k(&mut world, &mut standby);
        assert_eq!(standby.payer.least_age(), Some(KEEP));
    }
}

#[test]
fn a_raised_retention_makes_every_copy_read_further_back() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    let (mut raised, mut running) = (world.start(forgetful()), world.start(forgetful()));
    assert_eq!((raised.outcome("k"), running.outcome("k")), (None, None));
    raised.config.retention.keep = KEEP;
    raised.restart(world.now);
    assert_knows_k(&mut world, &mut raised);
    // It has no key to pay, and takes over only to tell the others.
    world.run_until(&mut raised, |it| it.payer.role() == Role::Writer);
    world.pay(&mut running, "k");
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn a_restart_with_the_same_retention_reads_nothing_again_and_needs_no_validator() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    let mut standby = world.start(forgetful());
    let (downloads, takeovers) = (standby.downloads, world.log.takeovers());
    standby.restart(world.now);
    assert_eq!(standby.payer.role(), Role::Standby);
    world.run_for(&mut standby, seconds(20));
    assert_eq!((standby.downloads, world.log.takeovers()), (downloads, takeovers));
}

#[test]
fn only_the_operators_word_lowers_the_accounts_retention() {
    for (lowers, keep) in [(false, KEEP), (true, BRIEFLY)] {
        let (mut world, mut writer) = paid_a_while_ago(config(0));
        writer.config.retention = Retention { lowers, ..forgetful().retention };
        writer.restart(world.now);
        world.pay(&mut writer, "next");
        assert_eq!([writer.payer.keep(), world.start(forgetful()).payer.keep()], [keep; 2]);
    }
}

#[test]
fn a_spare_that_takes_over_before_it_has_read_the_chain_loses_no_promise() {
    let mut world = World::new();
    let (mut old, mut writer) = (world.start(forgetful()), world.start(config(0)));
    world.pay(&mut writer, "k");
    old.config.signer = signer(1);
    old.restart(world.now);
    grow(&mut world, &mut old, WINDOW + 8);
    let mut empty = world.start(with(1, |it| it.keep = BRIEFLY));
    assert_knows_k(&mut world, &mut empty);
}

#[test]
fn a_writer_of_the_last_release_is_taken_to_have_promised_its_default() {
    let mut world = World::new();
    world.log.order(world.now, &signer(0).sign(&counting(), 0, Digest::ZERO, 0, &Batch::default()));
    append(&mut world, 0, &batch_of("k"), |_| ());
    (0..2 * WINDOW).for_each(|it| append(&mut world, 60_000, &batch_of(&it.to_string()), |_| ()));
    let mut standby = world.start(forgetful());
    world.run_for(&mut standby, seconds(20));
    assert_eq!(world.log.takeovers(), 1, "it disturbs that writer");
    assert_knows_k(&mut world, &mut standby);
}

#[test]
fn an_earlier_keys_times_are_believed_only_on_the_operators_word() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    for (stolen_since, knows) in [(Slot(0), true), (Slot(1000), false)] {
        let spare = world.start(with(1, |it| (it.keep, it.stolen_since) = (BRIEFLY, stolen_since)));
        assert_eq!(spare.is_saved("k"), knows);
    }
}

#[test]
fn a_spare_cuts_off_an_earlier_key_that_has_never_paid() {
    let mut world = World::new();
    let mut spare = world.start(config(1));
    world.run_for(&mut spare, seconds(5));
    assert_eq!(world.start(config(0)).payer.role(), Role::CutOff);
}

#[test]
fn an_outbox_with_payments_to_offer_has_the_whole_chain_read() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    let outbox = Some(Outbox { has_unpaid: true, ..WHOLE });
    let mut backup = world.start(with(0, |it| (it.keep, it.outbox) = (BRIEFLY, outbox)));
    assert_eq!(backup.payer.least_age(), None);
    assert_knows_k(&mut world, &mut backup);
}

#[test]
fn a_copy_without_the_whole_outbox_pays_nothing_while_its_keys_may_be_retried() {
    for outbox in [None, Some(Outbox { is_whole: false, ..WHOLE })] {
        let mut world = World::new();
        let (began, mut upgraded) = (world.now, world.start(with(0, |it| it.outbox = Some(WHOLE))));
        world.pay(&mut upgraded, "new");
        let mut other = world.start(with(0, |it| it.outbox = outbox));
        other.pay(world.now, "old", "data");
        world.run_until(&mut other, |it| it.payer.lacks_earlier_for().is_none());
        assert!((began + KEEP..began + KEEP + seconds(5)).contains(&world.now));
        world.pay(&mut other, "newer");
        assert_eq!(world.log.count("old"), 0);
        assert_eq!(world.start(config(0)).payer.lacks_earlier_for(), None);
    }
}

#[test]
fn a_key_that_was_taken_before_the_chain_told_of_an_outbox_is_never_paid() {
    let mut world = World::new();
    let mut cut_off = world.start(config(0));
    let mut upgraded = world.start(with(0, |it| it.outbox = Some(WHOLE)));
    world.pay(&mut upgraded, "new");
    cut_off.pay(world.now, "old", "data");
    world.run_for(&mut upgraded, 2 * KEEP);
    world.run_until(&mut cut_off, |it| it.payer.pending().is_empty());
    assert_eq!(world.log.count("old"), 0);
}

#[test]
fn an_earlier_keys_times_are_believed_as_far_as_the_logs_time_bears_them_out() {
    for (signed_ms, agreed_minutes, knows) in [(60_000, 1, false), (60_000, 0, true), (1, 1, true)]
    {
        let (mut world, _) = paid_a_while_ago(config(0));
        (0..1100).for_each(|it| append(&mut world, signed_ms, &batch_of(&it.to_string()), |_| ()));
        for (slot, ordered) in (0..).zip(&mut world.log.slots) {
            ordered.proof.block.minute =
                Some(Minute::at(Duration::from_mins(1 + slot * agreed_minutes)));
        }
        assert_eq!(world.start(config(1)).is_saved("k"), knows);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_writer_of_the_last_release_may_have_promised_more_than_its_default() {
    let mut world = World::new();
    world.log.order(world.now, &signer(0).sign(&counting(), 0, Digest::ZERO, 0, &Batch::default()));
    append(&mut world, 0, &batch_of("k"), |_| ());
    (0..2 * WINDOW)
        .for_each(|it| append(&mut world, 3_600_000, &batch_of(&it.to_string()), |_| ()));
    assert!(world.start(config(0)).is_saved("k"), "known issue: it reads back only for a day");
}
