//! Every copy remembers keys for as long as any copy of its account has promised, whatever it is told itself.

use std::time::Duration;

use tidelog_chain::{Answer, Config, Outbox, Question, Reach, Retention, Role, WINDOW};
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

/// One in a log that had unsigned payments.
fn upgraded(outbox: Option<Outbox>) -> Config {
    with(0, |it| (it.has_earlier, it.outbox) = (true, outbox))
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
        let (began, mut first) = (world.now, world.start(upgraded(Some(WHOLE))));
        world.pay(&mut first, "new");
        let mut other = world.start(upgraded(outbox));
        other.pay(world.now, "old", "data");
        world.run_until(&mut other, |it| it.payer.lacks_earlier_for().is_none());
        assert!((began + KEEP..began + KEEP + seconds(5)).contains(&world.now));
        world.pay(&mut other, "newer");
        assert_eq!(world.log.count("old"), 0);
        assert_eq!(world.start(upgraded(None)).payer.lacks_earlier_for(), None);
    }
}

#[test]
fn a_key_that_was_taken_before_the_chain_told_of_an_outbox_is_never_paid() {
    let mut world = World::new();
    let mut cut_off = world.start(upgraded(None));
    let mut first = world.start(upgraded(Some(WHOLE)));
    world.pay(&mut first, "new");
    cut_off.pay(world.now, "old", "data");
    world.run_for(&mut first, 2 * KEEP);
    world.run_until(&mut cut_off, |it| it.payer.pending().is_empty());
    assert_eq!(world.log.count("old"), 0);
}

/// A block's time can be far older than the block, as after an outage.
#[test]
fn an_earlier_keys_times_are_not_believed_whatever_the_logs_time_says() {
    let (mut world, _) = paid_a_while_ago(config(0));
    (0..1100).for_each(|it| append(&mut world, 60_000, &batch_of(&it.to_string()), |_| ()));
    for (slot, ordered) in (1..).zip(&mut world.log.slots) {
        ordered.proof.block.minute = Some(Minute::at(Duration::from_mins(slot)));
    }
    assert!(world.start(config(1)).is_saved("k"));
}

#[test]
fn an_empty_folder_waits_for_the_outbox_however_long_that_takes() {
    let mut world = World::new();
    let mut empty = world.start(upgraded(None));
    world.run_for(&mut empty, 2 * KEEP);
    assert_eq!((empty.payer.lacks_earlier_for(), world.log.takeovers()), (Some(KEEP), 0));
}

/// A gateway of 0.3.0 has paid "k" over 30 hours ago. Also returns its folder, upgraded with 72 hours.
fn paid_by_the_last_release() -> (World, Copy) {
    let mut world = World::new();
    world.log.order(world.now, &signer(0).sign(&counting(), 0, Digest::ZERO, 0, &Batch::default()));
    for hour in 0..200 {
        let key = if hour == 136 { "k".into() } else { hour.to_string() };
        append(&mut world, 3_600_000, &batch_of(&key), |_| ());
    }
    let mut writer = world.start(with(0, |it| it.keep = Duration::from_hours(72)));
    writer.upgrade(world.now, true);
    (world, writer)
}

#[test]
fn the_retention_of_the_last_release_is_unknown_until_its_writer_is_upgraded() {
    for has_failed_over in [false, true] {
        let (mut world, mut writer) = paid_by_the_last_release();
        if has_failed_over {
            let mut whole = world.start(config(0));
            grow(&mut world, &mut whole, 2);
        }
        let mut standby = world.start(config(0));
        assert!(standby.payer.is_keep_unsaid() && !standby.is_saved("k"));
        world.run_for(&mut writer, seconds(5));
        world.run_until(&mut standby, |it| it.is_saved("k") && it.payer.role() == Role::Standby);
        let empty = world.start(config(0));
        assert!([writer, standby, empty].iter().all(|it| !it.payer.is_keep_unsaid()));
    }
}

#[test]
fn a_writer_of_the_last_release_states_its_retention_also_with_more_hours_or_a_spare() {
    for (key, hours) in [(0, 100), (1, 72)] {
        let (mut world, mut writer) = paid_by_the_last_release();
        writer.config = with(key, |it| it.keep = Duration::from_hours(hours));
        writer.restart(world.now);
        world.run_for(&mut writer, seconds(30));
        assert!(!writer.payer.is_keep_unsaid());
        assert!(!world.start(config(key)).payer.is_keep_unsaid());
    }
}

#[test]
fn the_operators_word_stands_for_a_lost_writer_of_the_last_release() {
    let (mut world, _) = paid_by_the_last_release();
    let mut assured = world.start(with(0, |it| it.lowers = true));
    world.run_for(&mut assured, seconds(5));
    assert!(!assured.payer.is_keep_unsaid() && !world.start(config(0)).payer.is_keep_unsaid());
}

#[test]
fn a_spare_of_the_last_release_does_not_pass_for_one_that_has_promised_a_day() {
    let (mut world, mut writer) = paid_by_the_last_release();
    world.run_for(&mut writer, seconds(5));
    world.log.order(world.now, &signer(1).sign(&counting(), 0, Digest::ZERO, 0, &Batch::default()));
    let empty = world.start(with(1, |it| it.stolen_since = Slot(1000)));
    assert!(empty.payer.is_keep_unsaid());
}

#[test]
fn a_copy_that_may_not_read_keeps_a_history_that_it_could_not_fill_again() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    let mut copy = world.start(forgetful());
    world.pay(&mut copy, "recent");
    world.tamper = |_, question, answer| {
        if matches!(question, Question::Batch(_)) {
            *answer = Answer::List(None);
        }
    };
    copy.config.retention.keep = KEEP;
    copy.restart(world.now);
    world.run_for(&mut copy, seconds(5));
    assert!(copy.payer.role() == Role::Starting && copy.is_saved("recent"));
    // Its history becomes long enough by itself.
    world.run_until(&mut copy, |it| it.payer.role() == Role::Writer);
    world.pay(&mut copy, "new");
}

#[test]
fn a_full_standby_learns_of_a_lowered_retention() {
    let (mut world, mut writer) = paid_a_while_ago(config(0));
    let mut standby = world.start(forgetful());
    standby.payer.handle_folder(world.now, standby.payer.reach(), 0);
    world.pay(&mut writer, "unread");
    world.run_for(&mut standby, seconds(5));
    assert!(standby.payer.least_age() == Some(KEEP) && !standby.is_saved("unread"));

    writer.config.retention = Retention { lowers: true, ..forgetful().retention };
    writer.restart(world.now);
    world.pay(&mut writer, "later");
    world.run_for(&mut standby, seconds(5));
    assert_eq!(standby.payer.least_age(), Some(BRIEFLY));
    let reach = Reach { first_slot: Slot(1), age: Some(BRIEFLY), ..standby.payer.reach() };
    standby.payer.handle_folder(world.now, reach, u64::MAX);
    world.run_until(&mut standby, |it| it.is_saved("later"));
    assert!(standby.payer.keep() == BRIEFLY && standby.is_saved("k"), "it has begun anew");
}

fn lowering(key: u8) -> Config {
    with(key, |it| (it.keep, it.lowers) = (BRIEFLY, true))
}

#[test]
fn the_word_to_lower_is_spent_at_once_and_undoes_no_later_raise() {
    let (mut world, _) = paid_a_while_ago(config(0));
    let mut lowered = world.start(lowering(0));
    world.run_for(&mut lowered, seconds(5));
    assert_eq!(world.start(forgetful()).payer.keep(), BRIEFLY);

    let mut raised = world.start(config(0));
    world.pay(&mut raised, "promised");
    world.pay(&mut lowered, "next");
    assert_eq!([lowered.payer.keep(), world.start(forgetful()).payer.keep()], [KEEP; 2]);
}

#[test]
fn a_spare_undoes_a_lowering_that_may_be_a_thiefs() {
    let (mut world, _) = paid_a_while_ago(config(0));
    let (mut usual, theft) = (world.start(forgetful()), Slot(world.log.slots.len() as u64));
    let mut thief = world.start(lowering(0));
    grow(&mut world, &mut thief, 2);
    world.run_for(&mut usual, seconds(5));

    usual.config = with(1, |it| (it.keep, it.stolen_since) = (BRIEFLY, theft));
    usual.restart(world.now);
    assert_eq!(usual.payer.keep(), KEEP);
    let mut empty = world.start(usual.config.clone());
    assert_knows_k(&mut world, &mut empty);

    let mut lowered = world.start(lowering(1));
    world.run_for(&mut lowered, seconds(5));
    assert_eq!(world.start(usual.config).payer.keep(), BRIEFLY);
}

#[test]
fn a_folder_that_is_filled_again_obeys_no_lowering_that_has_been_undone() {
    let (mut world, _) = paid_a_while_ago(config(0));
    let mut writer = world.start(lowering(0));
    (0..2 * WINDOW).for_each(|it| _ = world.pay(&mut writer, &format!("lowered {it}")));
    let mut standby = world.start(forgetful());
    writer.config = config(0);
    writer.restart(world.now);
    world.pay(&mut writer, "raised");
    world.run_until(&mut standby, |it| it.is_saved("k"));
    world.run_until(&mut standby, |it| {
        assert_eq!(it.payer.least_age(), Some(KEEP));
        it.payer.role() == Role::Standby
    });
}

#[test]
fn gateways_of_the_last_release_are_upgraded_in_turn_while_the_other_pays() {
    let (mut world, mut writer) = paid_by_the_last_release();
    let mut standby = world.start(config(0));
    standby.upgrade(world.now, false);
    world.run_for(&mut standby, seconds(5));
    assert!(!standby.payer.is_keep_unsaid() && world.log.takeovers() == 1);

    world.run_for(&mut writer, seconds(5));
    let counter = writer.payer.tip().unwrap().term.unwrap().counter + 1;
    world.log.order(
        world.now,
        &signer(0).sign(&counting(), counter, Digest::ZERO, 0, &Batch::default()),
    );
    world.run_for(&mut writer, seconds(5));
    assert!(!writer.payer.is_keep_unsaid() && !world.start(config(0)).payer.is_keep_unsaid());
}

#[test]
fn a_folder_of_the_last_release_states_its_retention_before_it_gives_up_its_history() {
    let (mut world, mut writer) = paid_by_the_last_release();
    writer.config.retention.keep = Duration::from_hours(100);
    writer.restart(world.now);
    world.run_until(&mut writer, |it| !it.is_saved("k"));
    assert_eq!(world.log.takeovers(), 2);
}

#[test]
fn a_spare_undoes_no_lowering_that_was_its_folders_own_or_came_before_the_theft() {
    let (mut world, _) = paid_a_while_ago(config(0));
    let (mut standby, mut own) = (world.start(forgetful()), world.start(lowering(0)));
    grow(&mut world, &mut own, 2);
    world.run_for(&mut standby, seconds(5));
    for (copy, stolen_since) in [(&mut own, Slot(0)), (&mut standby, Slot(1000))] {
        copy.config = with(1, |it| (it.keep, it.stolen_since) = (BRIEFLY, stolen_since));
        copy.restart(world.now);
        assert_eq!(copy.payer.keep(), BRIEFLY);
    }

    // Once the spare has paid, that needs no flag any more.
    world.pay(&mut standby, "by the spare");
    standby.config.retention.stolen_since = Slot(0);
    standby.restart(world.now);
    assert_eq!(standby.payer.keep(), BRIEFLY);
}

#[test]
#[should_panic(expected = "known issue")]
fn a_folder_of_the_last_release_does_not_take_its_own_hours_for_those_of_all() {
    let (mut world, _) = paid_by_the_last_release();
    let mut shorter = world.start(config(0));
    shorter.upgrade(world.now, false);
    world.run_for(&mut shorter, seconds(5));
    assert!(shorter.is_saved("k") || shorter.payer.is_keep_unsaid(), "known issue: k is new to it");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_pair_of_the_last_release_with_one_hour_needs_no_flag_at_its_upgrade() {
    let (mut world, _) = paid_by_the_last_release();
    let mut standby = world.start(with(0, |it| it.keep = Duration::from_hours(1)));
    standby.upgrade(world.now, false);
    assert_eq!(standby.payer.keep(), Duration::from_hours(1), "known issue: it must hold a day");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_standby_keeps_an_old_lowering_when_it_gets_a_spare() {
    let (mut world, _) = paid_a_while_ago(config(0));
    let (mut standby, mut lowered) = (world.start(forgetful()), world.start(lowering(0)));
    grow(&mut world, &mut lowered, 2);
    world.run_for(&mut standby, 2 * KEEP);
    standby.config.signer = signer(1);
    standby.restart(world.now);
    world.run_for(&mut standby, seconds(5));
    assert_eq!(standby.payer.keep(), BRIEFLY, "known issue: it takes that for a thief's");
}
