//! Histories drawn from seeds. `cargo run -p tidelog-sim -- run --seeds N` plays any number more.

mod first_twenty;

use tidelog_core::View;
use tidelog_sim::{
    Tally, play, play_ailing, play_all, play_all_ailing, play_all_handovers,
    play_all_kept_archives, play_all_old_disks, play_all_payers, play_all_resizes,
    play_all_restoring, play_resizes, rehearse,
};

/// How many kinds of each the seeds draw.
const FAULTS: usize = 23;
const LIES: usize = 18;

fn assert_passed(tally: &Tally) {
    println!("{tally}");
    assert!(tally.failures.is_empty(), "replay with:\n{}", tally.failures.join("\n"));
}

#[test]
fn three_thousand_histories_keep_every_promise() {
    let tally = play_all(0..3000, None);
    assert_passed(&tally);

    let in_a_fourth_view: u64 = tally.highest_views.range(View(3)..).map(|(_, count)| count).sum();
    assert!(in_a_fourth_view > 500);
    assert!(tally.copies[0] == 0 && tally.copies[1] > 10_000, "{:?}", tally.copies);
    assert_eq!(tally.troubles.len(), FAULTS + LIES);
    for (trouble, times) in tally.troubles {
        // An owner can be silenced only from n = 7 on, and once in a phase.
        assert!(times > if trouble == "silence-owner" { 30 } else { 100 }, "{trouble} is rare");
    }
}

/// On one core, and only up to the first failure: `checks/mutants` can afford these for each mutant.
#[test]
fn three_hundred_more_histories_keep_every_promise() {
    for seed in 3000..3300 {
        println!("cargo run -p tidelog-sim -- replay {seed}");
        play(seed, None);
    }
}

#[test]
fn histories_of_a_validator_that_is_damaged_while_it_runs_keep_every_promise() {
    let tally = play_all_ailing(0..1000);
    assert_passed(&tally);
    let lies = ["false-batches", "false-verdicts"];
    let ailments = ["rot", "cut-files", "log-cut-back", "late-tasks", "late-answer"];
    for trouble in ailments.into_iter().chain(lies) {
        assert!(tally.troubles[trouble] > 100, "{trouble} is rare");
    }
}

#[test]
fn histories_of_archives_that_outlive_their_disks_keep_every_promise() {
    let tally = play_all_kept_archives(0..200);
    assert_passed(&tally);
    assert!(tally.troubles["adopted-slot"] > 10_000, "{:?}", tally.troubles);
}

#[test]
fn histories_in_which_gateways_pay_keep_every_promise() {
    let tally = play_all_payers(0..300);
    assert_passed(&tally);
    let batches =
        ["counted", "stale", "forged", "thief's", "void", "resent"].map(|it| format!("{it}-batch"));
    let others = [
        "takeover",
        "paid-key",
        "cancelled-key",
        "batch-ahead-of-log",
        "fork-gateway",
        "forgotten-key",
        "sealed-key",
        "lost-history",
        "late-folder",
        "expired-key",
        "unchecked-deadline",
    ];
    for what in batches.iter().map(String::as_str).chain(others) {
        assert!(tally.troubles.get(what) > Some(&20), "{what} is rare");
    }
}

#[test]
fn histories_of_disks_that_are_replaced_while_few_download_keep_every_promise() {
    let tally = play_all_restoring(0..100);
    assert_passed(&tally);
    assert!(tally.copies.iter().all(|copies| *copies > 10_000), "{:?}", tally.copies);
    for trouble in ["replace-disk", "released-slot", "invalid-slot"] {
        assert!(tally.troubles[trouble] > 300, "{trouble} is rare");
    }
}

#[test]
fn no_new_key_repeats_a_founders() {
    play_resizes(728_871_583);
    play_resizes(728_871_976);
}

#[test]
fn a_horizon_may_count_from_a_decision_that_only_a_liar_has_shown() {
    play(728_925_496, None);
}

#[test]
fn histories_of_witnesses_moves_and_old_disks_keep_every_promise() {
    let tally = play_all_old_disks(0..300);
    assert_passed(&tally);
    let of_witnesses = ["witness-outage", "witness-put-back", "witness-damage"];
    for trouble in ["move", "move-unannounced", "put-back"].into_iter().chain(of_witnesses) {
        assert!(tally.troubles[trouble] > 100, "{trouble} is rare");
    }
}

#[test]
fn histories_with_handovers_keep_every_promise() {
    let tally = play_all_handovers(0..100);
    assert_passed(&tally);
    let lies = ["race-charters", "false-handovers", "overstay", "former-keys"];
    for trouble in
        ["handover", "newcomer", "carried-over-batch", "rotated-view-key", "wipe", "roll-back"]
            .into_iter()
            .chain(lies)
    {
        assert!(tally.troubles[trouble] > 20, "{trouble} is rare");
    }
}

#[test]
fn histories_in_which_the_number_of_seats_changes_keep_every_promise() {
    let tally = play_all_resizes(0..100);
    assert_passed(&tally);
    for trouble in ["more-seats", "fewer-seats"] {
        assert!(tally.troubles[trouble] > 10, "{trouble} is rare");
    }
}

#[test]
fn the_last_of_four_replaced_disks_catches_up() {
    tidelog_sim::play_kept_archives(13_013_215);
}

#[test]
fn histories_of_16_validators_keep_every_promise() {
    assert_passed(&play_all(0..30, Some(16)));
}

#[test]
fn histories_of_31_to_64_validators_keep_every_promise() {
    for (n, seeds) in [(31, 32), (40, 16), (64, 4)] {
        assert_passed(&play_all(0..seeds, Some(n)));
    }
}

#[test]
#[ignore = "up to half an hour, and 4 GB for each of three histories"]
fn histories_of_128_validators_keep_every_promise() {
    assert_passed(&play_all(0..3, Some(128)));
}

#[test]
fn a_bad_day_of_128_validators_keeps_every_promise() {
    let history = rehearse(128);
    assert!(history.highest_view >= View(2) && history.troubles.len() >= 3, "{history:?}");
}

/// A validator restarts behind a throttle at which a liar has queued an hour's worth of chunks.
#[test]
fn a_lifted_throttle_holds_up_nothing_beyond_the_end_of_the_faults() {
    play(7_087_135, None);
}

#[test]
fn one_seed_gives_one_history() {
    for seed in 0..20 {
        assert_eq!(play(seed, None), play(seed, None));
        assert_eq!(play_ailing(seed), play_ailing(seed));
    }
    assert_ne!(play(1, None).fingerprint, play(2, None).fingerprint);
}

#[test]
fn histories_of_mirrors_that_fail_and_lie_keep_every_promise() {
    let tally = tidelog_sim::play_all_mirrors(0..120);
    assert_passed(&tally);
    let faults = ["late-mirror", "roll-back-mirror", "lying-mirror", "replace-disk"];
    for what in faults.into_iter().chain(["mirror-proves-order", "payee-paid", "mirror-convicted"])
    {
        assert!(tally.troubles.get(what) > Some(&50), "{what} is rare");
    }
}

#[test]
fn histories_of_mirrors_that_follow_handovers_keep_every_promise() {
    let tally = tidelog_sim::play_all_mirrors_and_handovers(0..40);
    assert_passed(&tally);
    for what in ["handover", "mirror-enters", "late-mirror", "lying-mirror", "mirror-proves-order"]
    {
        assert!(tally.troubles.get(what) > Some(&20), "{what} is rare");
    }
}

#[test]
fn histories_with_time_and_wrong_clocks_keep_every_promise() {
    let tally = tidelog_sim::play_all_time(0..48);
    assert_passed(&tally);
    for what in ["handover", "fast-clock", "confirmed-clock", "false-clock", "time-found"] {
        assert!(tally.troubles.get(what) > Some(&20), "{what} is rare");
    }
}

#[test]
fn histories_in_which_leases_end_keep_every_promise() {
    let tally = tidelog_sim::play_all_leases(0..60);
    assert_passed(&tally);
    let [stalled, ordered] = ["stalled-piece", "ordered-piece"].map(|it| tally.troubles[it]);
    assert!(ordered > 15 && stalled > ordered + 15, "{ordered} of {stalled} pieces were ordered");
}

#[test]
fn histories_in_which_batches_are_parked_keep_every_promise() {
    let tally = tidelog_sim::play_all_parking(0..200);
    assert_passed(&tally);
    let faults = ["wipe", "power-cut", "damage", "fence", "fast-forward"]
        .map(|it| format!("{it}-while-parked"));
    let ends = [
        "released-batch",
        "evicted-batch",
        "evicted-by-blocks",
        "evicted-by-beats",
        "evicted-by-charter",
        "restored-after-parking",
    ];
    for what in faults.iter().map(String::as_str).chain(ends) {
        assert!(tally.troubles.get(what) > Some(&10), "{what} is rare");
    }
}

#[test]
fn a_gateway_does_not_leave_a_slow_chain_to_an_idle_copy_for_minutes() {
    tidelog_sim::play_mirrors(902_100_285);
}

#[test]
fn an_empty_folder_that_begins_after_the_batch_that_it_was_asking_for_reads_on() {
    tidelog_sim::play_time(105);
}

#[test]
fn a_bare_quorum_saves_within_three_minutes_of_wrong_clocks() {
    tidelog_sim::play_time(902_100_924);
}

#[test]
fn a_bare_quorum_with_three_late_clocks_saves_again() {
    tidelog_sim::play_time(902_101_665);
}

#[test]
fn a_mirror_passes_a_barrier_within_three_minutes_beside_liars() {
    tidelog_sim::play_mirrors(903_101_279);
}
