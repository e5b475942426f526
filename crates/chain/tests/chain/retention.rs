//! Every copy remembers keys for as long as the charter says, by the log's beats and by running time.

use std::time::Duration;

use tidelog_chain::{Age, Answer, Config, IN_DOUBT, Outbox, Role, Stated};
use tidelog_core::{Beat, Slot};

use crate::copy::{Copy, KEEP, config};
use crate::log::signer;
use crate::traps::{append, batch_of, grow};
use crate::world::{World, seconds};

const WEEK: Duration = Duration::from_hours(7 * 24);

/// One in a log that had unsigned payments.
fn upgraded(outbox: Option<Outbox>) -> Config {
    let mut config = config(0);
    (config.retention.has_earlier, config.retention.outbox) = (true, outbox);
    config
}

fn stating(charters: &[(Slot, Duration)]) -> Config {
    let mut config = config(0);
    config.retention.stated = Stated(charters.to_vec());
    config
}

/// A world in which a writer has paid "k", and then a key a second for the time `since`.
fn paid(since: Duration) -> (World, Copy) {
    let mut world = World::new();
    let mut writer = world.start(config(0));
    world.pay(&mut writer, "k");
    let until = world.now + since;
    while world.now < until {
        grow(&mut world, &mut writer, 1);
    }
    (world, writer)
}

/// Has a thief sign that a week has passed, in more batches than a writer can have unanswered.
fn forge_a_week(world: &mut World) {
    for _ in 0..2 * IN_DOUBT {
        let key = format!("stolen at {}", world.log.slots.len());
        append(world, WEEK.as_millis() as u64, &batch_of(&key), |_| ());
    }
}

#[track_caller]
fn assert_knows_k(world: &mut World, copy: &mut Copy) {
    world.run_until(copy, |it| it.payer.role() != Role::Starting);
    world.pay(copy, "k");
    assert_eq!(world.log.count("k"), 1);
}

#[test]
fn a_key_expires_only_once_both_its_running_time_and_its_beats_have_reached_the_retention() {
    let mut copy = Copy::new(Duration::ZERO, config(0));
    copy.payer.handle_beat(Duration::ZERO, Beat(100));
    let may_lack =
        |running, beat| copy.payer.horizon().may_lack(Slot(1), Age { running, beat: Beat(beat) });
    // Beat 94 may have ended just after the key counted, and beat 100 may have just begun.
    assert!(may_lack(KEEP, 93) && !may_lack(WEEK, 94) && !may_lack(KEEP - seconds(1), 0));
}

#[test]
fn a_key_has_the_least_retention_that_any_charter_has_stated_since_it_counted() {
    let charters = [(0, 30), (100, 90), (200, 60), (300, 120)];
    let mut copy =
        Copy::new(Duration::ZERO, stating(&charters.map(|(at, it)| (Slot(at), seconds(it)))));
    copy.payer.handle_beat(Duration::ZERO, Beat(1000));
    let retention_before = |end| {
        let has_expired = |it: &u64| {
            let age = Age { running: seconds(*it), ..Age::default() };
            copy.payer.horizon().may_lack(Slot(end), age)
        };
        (0..).find(has_expired).unwrap()
    };
    assert_eq!([1, 100, 101, 200, 300, 301].map(retention_before), [30, 30, 60, 60, 60, 120]);
    assert_eq!(copy.payer.horizon().retention(), seconds(120));
}

#[test]
fn a_raised_retention_holds_for_later_keys_and_makes_no_copy_read_again() {
    let (mut world, mut writer) = paid(3 * KEEP);
    let mut standby = world.start(config(0));
    let (downloads, raised_at) = (standby.downloads, Slot(world.log.slots.len() as u64));
    let raised = stating(&[(Slot(0), KEEP), (raised_at, WEEK)]);
    standby.payer.handle_charters(world.now, raised.retention.stated.clone());
    world.run_for(&mut standby, seconds(5));
    assert_eq!((standby.payer.role(), standby.downloads), (Role::Standby, downloads));

    world.pay(&mut writer, "later");
    grow(&mut world, &mut writer, 3 * KEEP.as_secs() as usize);
    let empty = world.start(raised);
    assert!(empty.is_saved("later") && !empty.is_saved("k"));
}

#[test]
fn a_retention_that_was_lowered_and_raised_again_loses_no_key_that_applications_still_retry() {
    let (mut world, mut writer) = paid(3 * KEEP / 4);
    let lowered_at = Slot(world.log.slots.len() as u64);
    grow(&mut world, &mut writer, 5);
    let raised_at = Slot(world.log.slots.len() as u64);
    let mut config = stating(&[(Slot(0), KEEP), (lowered_at, seconds(1)), (raised_at, KEEP)]);
    assert!(!world.start(config.clone()).is_saved("k"));

    config.retention.needed = KEEP;
    let mut empty = world.start(config);
    assert_knows_k(&mut world, &mut empty);
}

#[test]
fn a_restart_reads_nothing_again_and_needs_no_validator() {
    let (mut world, _) = paid(3 * KEEP);
    let mut standby = world.start(config(0));
    let (downloads, takeovers) = (standby.downloads, world.log.takeovers());
    standby.restart(world.now);
    assert_eq!((standby.payer.role(), standby.outcome("k")), (Role::Standby, None));
    world.run_for(&mut standby, seconds(20));
    assert_eq!((standby.downloads, world.log.takeovers()), (downloads, takeovers));
}

#[test]
fn a_thiefs_times_age_no_key_at_an_empty_folder_with_the_stolen_key_or_the_spare() {
    for key in [0, 1] {
        let (mut world, _) = paid(KEEP - seconds(5));
        forge_a_week(&mut world);
        let mut empty = world.start(config(key));
        assert_knows_k(&mut world, &mut empty);
    }
}

#[test]
fn a_folder_that_began_after_a_theft_knows_the_young_keys_when_it_gets_the_spare() {
    let (mut world, _) = paid(seconds(5));
    forge_a_week(&mut world);
    let mut late = world.start(config(0));
    world.run_for(&mut late, KEEP / 2);
    late.config.signer = signer(1);
    late.restart(world.now);
    assert_knows_k(&mut world, &mut late);
}

#[test]
fn a_spare_reads_no_further_back_than_the_beats_require_whatever_a_thief_has_signed() {
    let (mut world, _) = paid(10 * KEEP);
    forge_a_week(&mut world);
    let spare = world.start(config(1));
    let young = world.log.envelopes().into_iter().filter(|(.., at)| *at + KEEP >= world.now);
    let young = Vec::from_iter(young.map(|(_, it, _)| it.key_as_text().into_owned()));
    assert!(young.iter().all(|key| spare.is_saved(key)));
    assert!(spare.downloads < 3 * young.len(), "{} for {}", spare.downloads, young.len());
}

/// Blocks of any time have only the beats that validators have run for.
#[test]
fn an_outage_of_a_week_with_a_thiefs_times_ages_no_key() {
    let (mut world, _) = paid(seconds(5));
    world.now += WEEK;
    forge_a_week(&mut world);
    let mut empty = world.start(config(0));
    assert_knows_k(&mut world, &mut empty);
}

#[test]
fn a_leap_of_the_monotonic_clock_adds_at_most_twenty_seconds_of_running_time() {
    let (world, mut writer) = paid(seconds(5));
    writer.payer.handle_timeout(world.now);
    let before = writer.payer.running_time();
    writer.payer.handle_timeout(world.now + WEEK);
    assert_eq!(writer.payer.running_time(), before + seconds(20));
}

#[test]
fn a_key_is_cancelled_after_a_pause_that_is_longer_than_its_deadline() {
    let mut world = World::new();
    let mut copy = world.start(Config { deadline: Some(seconds(600)), ..config(0) });
    copy.pay(world.now, "k", "data");
    world.now += WEEK;
    world.run_until(&mut copy, |it| it.outcome("k").is_some());
    assert!(!copy.is_saved("k"));
}

#[test]
fn keys_do_not_age_while_no_gateway_runs() {
    let (mut world, mut writer) = paid(Duration::ZERO);
    (0..2 * IN_DOUBT).for_each(|key| _ = world.pay(&mut writer, &key.to_string()));
    world.idle(10 * KEEP);
    writer.restart(world.now);
    (0..2 * IN_DOUBT).for_each(|key| _ = world.pay(&mut writer, &format!("later {key}")));
    let mut empty = world.start(config(0));
    assert_knows_k(&mut world, &mut empty);
}

#[test]
fn an_idle_writer_tells_of_its_quiet_time_until_its_keys_have_expired() {
    let (mut world, mut writer) = paid(seconds(1));
    world.run_for(&mut writer, KEEP - seconds(2));
    assert!(world.start(config(0)).is_saved("k"));
    world.run_for(&mut writer, KEEP);
    let slots = world.log.slots.len();
    world.run_for(&mut writer, 10 * KEEP);
    assert_eq!((world.log.slots.len(), world.log.takeovers()), (slots, 1));
    assert!(!world.start(config(0)).is_saved("k"));
}

#[test]
fn a_standby_that_takes_over_tells_of_the_quiet_time_that_it_has_seen() {
    let (mut world, _) = paid(seconds(1));
    let mut standby = world.start(config(0));
    world.run_for(&mut standby, 2 * KEEP);
    world.pay(&mut standby, "next");
    assert!(!world.start(config(0)).is_saved("k"));
}

#[test]
fn a_writer_that_was_cut_off_ages_no_key_by_the_time_for_which_it_lacked_the_outcome() {
    let (mut world, mut writer) = paid(Duration::ZERO);
    world.set_all(|it| it.proof_delay = WEEK);
    world.tamper = |_, _, answer| *answer = Answer::List(None);
    writer.pay(world.now, "late", "data");
    world.run_for(&mut writer, 3 * KEEP);
    assert!(writer.outcome("late").is_none() && world.log.count("late") == 1);
    world.set_all(|it| it.proof_delay = Duration::ZERO);
    world.tamper = |_, _, _| ();
    world.run_until(&mut writer, |it| it.is_saved("late"));
    world.run_for(&mut writer, KEEP / 2);
    assert!(world.start(config(0)).is_saved("late"));
}

#[test]
fn a_spare_cuts_off_an_earlier_key_that_has_never_paid() {
    let mut world = World::new();
    let mut spare = world.start(config(1));
    world.run_for(&mut spare, seconds(5));
    assert_eq!(world.start(config(0)).payer.role(), Role::CutOff);
}

#[test]
fn a_copy_without_the_whole_outbox_pays_nothing_while_its_keys_may_be_retried() {
    for outbox in [None, Some(Outbox::Partial)] {
        let mut world = World::new();
        let (began, mut first) = (world.now, world.start(upgraded(Some(Outbox::Whole))));
        world.pay(&mut first, "new");
        let mut other = world.start(upgraded(outbox));
        other.pay(world.now, "old", "data");
        world.run_until(&mut other, |it| it.payer.lacks_earlier_for().is_none());
        // The beat in which the chain began does not count, and beats are a little slow.
        assert!((began + KEEP..began + KEEP + seconds(15)).contains(&world.now));
        world.pay(&mut other, "newer");
        assert_eq!(world.log.count("old"), 0);
        assert_eq!(world.start(upgraded(None)).payer.lacks_earlier_for(), None);
    }
}

#[test]
fn a_key_that_was_taken_before_the_chain_told_of_an_outbox_is_never_paid() {
    let mut world = World::new();
    let mut cut_off = world.start(upgraded(None));
    let mut first = world.start(upgraded(Some(Outbox::Whole)));
    world.pay(&mut first, "new");
    cut_off.pay(world.now, "old", "data");
    world.run_for(&mut first, 2 * KEEP);
    world.run_until(&mut cut_off, |it| it.payer.pending().is_empty());
    assert_eq!(world.log.count("old"), 0);
}

#[test]
fn an_empty_folder_waits_for_the_outbox_however_long_that_takes() {
    let mut world = World::new();
    let mut empty = world.start(upgraded(None));
    world.run_for(&mut empty, 2 * KEEP);
    assert_eq!((empty.payer.lacks_earlier_for(), world.log.takeovers()), (Some(KEEP), 0));
}
