//! An exhaustive check of one agreement instance at n = 4, with one liar and restarts.
//!
//! With every rule in place, no schedule decides two cuts. With any one rule taken out, some
//! schedule does: run with `--nocapture` to read it.

mod complaints;
mod instance;
mod state;

use instance::{AGREEMENT, DECIDES_LATE, Instance, Rule, Schedule};
use state::View;
use stateright::{Checker, HasDiscoveries, Model};

const THREADS: usize = 8;

fn explore(instance: Instance) -> impl Checker<Instance> {
    let checker = instance.checker().threads(THREADS).symmetry();
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{instance:?}: {} states", checker.unique_state_count());
    checker
}

fn assert_safe(schedule: Schedule, views: View, leader_views: View) {
    let checker = explore(Instance { schedule, views, leader_views, without: None });
    checker.assert_no_discovery(AGREEMENT);
    checker.assert_any_discovery(DECIDES_LATE);
}

fn breaks(rule: Rule, views: View, leader_views: View) -> bool {
    let instance = Instance { schedule: Schedule::Any, views, leader_views, without: Some(rule) };
    let attack = explore(instance).discovery(AGREEMENT);
    attack.map(|path| println!("{:?}", path.into_actions())).is_some()
}

#[test]
fn five_views_decide_one_cut_with_up_to_three_leader_views() {
    (0..=3).for_each(|leader_views| assert_safe(Schedule::ViewByView, 5, leader_views));
}

#[test]
fn every_interleaving_of_three_views_decides_one_cut() {
    (0..=3).for_each(|leader_views| assert_safe(Schedule::Any, 3, leader_views));
}

#[test]
#[ignore = "14 million states four times over: minutes, and gigabytes"]
fn every_interleaving_of_four_views_decides_one_cut() {
    (0..=3).for_each(|leader_views| assert_safe(Schedule::Any, 4, leader_views));
}

/// Each rule, with enough views for its absence to show: without and with two leader views.
macro_rules! needed {
    ($($test:ident: $rule:ident, $asynchronous:literal, $with_leaders:literal;)*) => {$(
        #[test]
        fn $test() {
            assert!(breaks(Rule::$rule, $asynchronous, 0));
            assert!(breaks(Rule::$rule, $with_leaders, 2));
        }
    )*};
}

needed! {
    a_lock_vote_must_survive_a_restart: LockVoteIsDurable, 1, 1;
    a_lock_certificate_must_survive_a_restart: LockCertificateIsDurable, 2, 4;
    a_validator_must_stop_voting_before_its_view_change: StopBeforeViewChange, 2, 2;
    a_view_change_must_sign_its_view: ViewChangeSignsItsView, 3, 3;
    a_view_change_must_sign_the_view_of_its_lock: ViewChangeSignsLockView, 2, 2;
    a_losers_lock_must_count_for_nothing: OnlyWinnersLocksCount, 2, 4;
    only_a_quorum_of_view_changes_may_open_a_view: OnlyAQuorumOpensAView, 2, 2;
    a_proposer_must_propose_the_highest_lock: ProposeHighestLock, 2, 2;
    a_validator_must_adopt_the_lock_it_enters_by: AdoptLockOnEntry, 3, 5;
    a_validator_may_vote_only_in_its_current_view: VoteOnlyInCurrentView, 2, 2;
    a_validator_may_send_a_view_change_only_in_its_current_view: ViewChangeOnlyInCurrentView, 3, 3;
    the_view_must_survive_a_restart: ViewIsDurable, 2, 2;
    having_stopped_must_survive_a_restart: StopIsDurable, 2, 2;
    the_highest_lock_must_survive_a_restart: HighestLockIsDurable, 3, 2;
}

#[test]
fn without_adoption_three_views_look_safe_when_the_first_has_a_leader() {
    assert!(!breaks(Rule::AdoptLockOnEntry, 3, 1));
    assert!(breaks(Rule::AdoptLockOnEntry, 4, 1));
}
