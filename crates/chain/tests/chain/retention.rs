//! Every copy remembers keys for as long as any copy of its account has promised, whatever it is told itself.

use std::time::Duration;

use tidelog_chain::{Answer, Config, Outbox, Question, Reach, Retention, Role, WINDOW};
use tidelog_core::{Batch, Digest, Minute, Placement, Slot};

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
fn a_standby_reads_the_keys_of_a_writer_of_the_last_release_and_leaves_it_alone() {
    let mut world = World::new();
    world.log.order(
        world.now,
        &signer(0).sign(&counting(), Placement::takeover(0, Digest::ZERO), &Batch::default()),
    );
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

fn hours(key: u8, hours: u64) -> Config {
    with(key, |it| it.keep = Duration::from_hours(hours))
}

/// Has a gateway of 0.3.0 take over and pay a key an hour. It pays "k" over 30 hours before the end.
fn pay_as_last_release(world: &mut World) {
    let counter = world.log.row().map_or(0, |it| it.term.counter + 1);
    let takeover =
        signer(0).sign(&counting(), Placement::takeover(counter, Digest::ZERO), &Batch::default());
    world.log.order(world.now, &takeover);
    for hour in 0..200 {
        let key = if hour == 136 { "k".into() } else { hour.to_string() };
        append(world, 3_600_000, &batch_of(&key), |_| ());
    }
}

fn paid_by_the_last_release() -> World {
    let mut world = World::new();
    pay_as_last_release(&mut world);
    world
}

/// A standby of 0.3.0 that has only the last day's keys, just after its upgrade.
fn upgraded_with_a_day(world: &mut World, is_cramped: bool) -> Copy {
    let mut standby = world.start(hours(0, 24));
    standby.upgrade_from(world.now, standby.outcome("140").unwrap().0.slot, is_cramped);
    standby
}

fn stating(hours: u64) -> Config {
    with(0, |it| (it.keep, it.lowers) = (Duration::from_hours(hours), true))
}

#[test]
fn a_folder_of_the_last_release_does_not_take_its_own_hours_for_those_of_all() {
    let mut world = paid_by_the_last_release();
    let mut shorter = upgraded_with_a_day(&mut world, false);
    assert_knows_k(&mut world, &mut shorter);
    grow(&mut world, &mut shorter, WINDOW + 8);
    let mut empty = world.start(forgetful());
    assert_knows_k(&mut world, &mut empty);
    assert_eq!([shorter, empty].map(|it| it.payer.unstated_from()), [Some(Slot(1)); 2]);
}

#[test]
fn a_folder_that_cannot_hold_the_keys_of_the_last_release_keeps_its_own_until_the_operator_speaks()
{
    let mut world = paid_by_the_last_release();
    let mut full = upgraded_with_a_day(&mut world, true);
    let downloads = full.downloads;
    world.run_for(&mut full, seconds(20));
    assert!(full.payer.role() == Role::Starting && full.is_saved("199"));
    let mut other = world.start(stating(24));
    world.run_until(&mut other, |it| !it.payer.lowers());
    world.run_until(&mut full, |it| it.payer.role() == Role::Standby);
    assert!(full.downloads <= downloads + 1 && !world.start(config(0)).is_saved("k"));
}

#[test]
fn hours_that_were_raised_during_a_rollback_are_kept_by_every_copy() {
    let mut world = World::new();
    let mut running = world.start(forgetful());
    grow(&mut world, &mut running, 5);
    let rollback = Slot(world.log.slots.len() as u64);
    pay_as_last_release(&mut world);
    let mut empty = world.start(forgetful());
    assert_knows_k(&mut world, &mut empty);
    assert!(empty.payer.reach().first_slot > Slot(0), "it has read more than it must");
    world.run_until(&mut running, |it| it.is_saved("199"));
    assert_eq!([running, empty].map(|it| it.payer.unstated_from()), [Some(rollback.next()); 2]);
}

#[test]
fn a_lone_writer_of_the_last_release_does_not_speak_for_its_keys() {
    for key in [0, 1] {
        let mut world = paid_by_the_last_release();
        let mut writer = world.start(config(0));
        writer.config = config(key);
        writer.upgrade_as_writer(world.now, &world.log);
        world.pay(&mut writer, "upgraded");
        assert_eq!(writer.payer.unstated_from(), Some(Slot(1)));
        assert_eq!(world.start(config(key)).payer.unstated_from(), Some(Slot(1)));
    }
}

#[test]
fn a_writer_of_the_last_release_that_gets_more_hours_states_them_and_loses_no_key() {
    for key in [0, 1] {
        let mut world = paid_by_the_last_release();
        let mut writer = world.start(hours(0, 72));
        writer.config = hours(key, 100);
        writer.upgrade_as_writer(world.now, &world.log);
        assert_knows_k(&mut world, &mut writer);
        world.pay(&mut writer, "upgraded");
        let mut empty = world.start(config(key));
        assert!(empty.payer.keep() >= Duration::from_hours(100));
        assert_knows_k(&mut world, &mut empty);
    }
}

#[test]
fn a_standby_states_its_longer_retention_once_the_writer_is_upgraded() {
    let mut world = paid_by_the_last_release();
    let (mut standby, mut writer) = (world.start(hours(0, 72)), world.start(config(0)));
    world.run_for(&mut standby, seconds(5));
    world.pay(&mut writer, "upgraded");
    world.run_until(&mut standby, |it| it.payer.role() == Role::Writer);
    assert_eq!(world.start(config(0)).payer.keep(), Duration::from_hours(72));
}

#[test]
fn a_spare_of_the_last_release_hides_no_retention_that_was_stated_before() {
    let mut world = paid_by_the_last_release();
    let mut writer = world.start(stating(72));
    grow(&mut world, &mut writer, WINDOW + 8);
    world.log.order(
        world.now,
        &signer(1).sign(&counting(), Placement::takeover(0, Digest::ZERO), &Batch::default()),
    );
    let mut empty = world.start(with(1, |it| (it.keep, it.stolen_since) = (BRIEFLY, Slot(1000))));
    assert_knows_k(&mut world, &mut empty);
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
    for is_cramped in [false, true] {
        let mut world = paid_by_the_last_release();
        let mut first = upgraded_with_a_day(&mut world, is_cramped);
        first.config.retention.lowers = is_cramped;
        first.restart(world.now);
        world.run_until(&mut first, |it| it.payer.role() != Role::Starting);
        world.pay(&mut first, "by the first");

        let counter = world.log.row().unwrap().term.counter + 1;
        let takeover = signer(0).sign(
            &counting(),
            Placement::takeover(counter, Digest::ZERO),
            &Batch::default(),
        );
        world.log.order(world.now, &takeover);
        append(&mut world, 0, &batch_of("by the second"), |_| ());
        first.pay(world.now, "again", "data");
        world.run_until(&mut first, |it| {
            assert_ne!(it.payer.role(), Role::Starting);
            it.is_saved("by the second") && it.is_saved("again")
        });
    }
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
fn a_pair_of_the_last_release_with_one_hour_needs_no_flag_at_its_upgrade() {
    let mut world = paid_by_the_last_release();
    let mut standby = world.start(hours(0, 1));
    standby.upgrade_from(world.now, standby.outcome("160").unwrap().0.slot, false);
    assert_knows_k(&mut world, &mut standby);
    world.pay(&mut standby, "new");
    assert_eq!(standby.payer.keep(), Duration::from_hours(1));
}

#[test]
fn a_standby_keeps_an_old_lowering_when_it_gets_a_spare() {
    for (since, keep) in [(KEEP - seconds(1), KEEP), (2 * KEEP, BRIEFLY)] {
        let (mut world, _) = paid_a_while_ago(config(0));
        let (mut standby, mut lowered) = (world.start(forgetful()), world.start(lowering(0)));
        grow(&mut world, &mut lowered, 2);
        world.run_for(&mut standby, since);
        standby.config.signer = signer(1);
        standby.restart(world.now);
        world.run_for(&mut standby, seconds(5));
        assert_eq!(standby.payer.keep(), keep);
    }
}

/// A folder that has read keys of 0.3.0 and then another's word that they may be forgotten, and that other folder.
fn after_a_word(world: &mut World) -> (Copy, Copy) {
    let (mut usual, mut speaker) = (world.start(config(0)), world.start(lowering(0)));
    world.pay(&mut speaker, "stated");
    grow(world, &mut speaker, 4 * WINDOW);
    world.run_for(&mut usual, seconds(20));
    assert_eq!(usual.payer.unstated_from(), None);
    (usual, speaker)
}

#[test]
fn a_spare_takes_back_a_thiefs_word_about_keys_of_the_last_release() {
    for has_forgotten in [false, true] {
        let mut world = paid_by_the_last_release();
        let theft = Slot(world.log.slots.len() as u64);
        let (mut usual, _) = after_a_word(&mut world);
        if has_forgotten {
            usual.forget_before(world.now, theft);
        }
        usual.config = with(1, |it| (it.keep, it.stolen_since) = (BRIEFLY, theft));
        usual.restart(world.now);
        assert_knows_k(&mut world, &mut usual);
        grow(&mut world, &mut usual, 4 * WINDOW);
        let mut empty = world.start(usual.config.clone());
        assert_knows_k(&mut world, &mut empty);
        assert_eq!([usual, empty].map(|it| it.payer.unstated_from()), [Some(Slot(1)); 2]);
    }
}

#[test]
#[should_panic(expected = "known issue")]
fn a_spare_takes_back_a_thiefs_word_from_before_its_folder_began() {
    let mut world = paid_by_the_last_release();
    after_a_word(&mut world);
    let mut late = world.start(forgetful());
    world.run_for(&mut late, 2 * BRIEFLY);
    late.config.signer = signer(1);
    late.restart(world.now);
    world.run_until(&mut late, |it| it.payer.role() == Role::Writer);
    assert!(late.is_saved("k"), "known issue: k is new to it");
}

#[test]
fn a_spare_keeps_a_word_that_was_its_folders_own_came_before_the_theft_or_is_repeated() {
    let mut world = paid_by_the_last_release();
    let (mut vouched, mut own) = after_a_word(&mut world);
    let theft = Slot(world.log.slots.len() as u64);
    vouched.forget_before(world.now, vouched.outcome("stated").unwrap().0.slot);
    let [mut repeated, mut waiting] = [vouched.clone(), vouched.clone()];
    own.config = config(1);
    vouched.config = with(1, |it| it.stolen_since = theft);
    for copy in [&mut own, &mut vouched] {
        copy.restart(world.now);
        assert_eq!(copy.payer.unstated_from(), None);
    }

    repeated.config = with(1, |it| it.lowers = true);
    repeated.restart(world.now);
    world.pay(&mut repeated, "by the spare");
    repeated.config = config(1);
    waiting.config = config(1);
    for copy in [&mut repeated, &mut waiting] {
        copy.restart(world.now);
        world.run_until(copy, |it| it.payer.role() != Role::Starting);
        assert!(copy.payer.unstated_from().is_none() && !copy.is_saved("k"));
    }
}

/// A rollback in which 0.3.0 pays "k" in its 1,024th term. Returns a folder from before that.
fn roll_back_for_long(world: &mut World) -> Copy {
    let mut writer = world.start(config(0));
    world.pay(&mut writer, "before the rollback");
    let counter = world.log.row().unwrap().term.counter + 1023;
    let takeover =
        signer(0).sign(&counting(), Placement::takeover(counter, Digest::ZERO), &Batch::default());
    world.log.order(world.now, &takeover);
    pay_as_last_release(world);
    writer
}

#[test]
fn a_folder_that_has_read_the_takeovers_of_the_last_release_takes_none_for_a_statement() {
    let mut world = World::new();
    let mut usual = roll_back_for_long(&mut world);
    world.run_until(&mut usual, |it| it.is_saved("199"));
    world.pay(&mut usual, "upgraded again");
    assert_eq!(usual.payer.unstated_from(), usual.outcome("0").map(|it| it.0.slot));
}

#[test]
#[should_panic(expected = "known issue")]
fn no_number_of_takeovers_by_the_last_release_states_a_retention() {
    let mut world = World::new();
    roll_back_for_long(&mut world);
    assert!(world.start(config(0)).is_saved("k"), "known issue: k is new to it");
}

#[test]
fn a_spare_fills_its_folder_again_although_its_takeover_counts_before_any_poll_is_answered() {
    let (mut world, _) = paid_a_while_ago(forgetful());
    let mut spare = world.start(forgetful());
    spare.config = config(1);
    spare.restart(world.now);
    world.run_until(&mut spare, |it| it.payer.tip().is_none());
    for _ in 0..20 {
        while let Some((call, _)) = spare.questions.pop_first() {
            spare.payer.handle_failure(world.now, call);
            spare.drain();
        }
        world.tick(&mut [&mut spare]);
    }
    assert!(spare.payer.polled_at().is_none() && spare.payer.slots_behind() > 0);
    assert_knows_k(&mut world, &mut spare);
}
