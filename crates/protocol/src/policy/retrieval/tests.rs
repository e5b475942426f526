//! What mirrors receive and how late they are, among 128 validators. `--nocapture` shows the figures.
//!
//! Paths, envelopes and notices alone make 1.10 bytes for each of the usual log, and 1.055 at the peak.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Generation, Header, Peer, Sizes, Slot, ValidatorId};

use super::model::{Day, Outcome};
use super::{Action, Reply, RetrievalPolicy};
use crate::timer::Timer;
use crate::wire::retrieval::{Question, Request};

fn usual() -> Day {
    Day { downlink_mbps: 2000.0, ..Day::default() }
}

fn peak(downlink_mbps: f64) -> Day {
    Day { peak: true, downlink_mbps, ..usual() }
}

#[track_caller]
fn assert_within(day: Day, bytes: f64, delay_ms: [u128; 2]) -> Outcome {
    let outcome = day.run();
    println!("{day:?}: {outcome:?}");
    let is_prompt = outcome.delay_ms.iter().zip(&delay_ms).all(|(delay, most)| delay <= most);
    assert!(outcome.bytes <= bytes && is_prompt, "{outcome:?}");
    outcome
}

#[test]
fn batches_come_before_their_blocks_when_a_third_of_the_links_drop() {
    assert_within(Day { drop: true, ..usual() }, 1.17, [0, 100]);
}

#[test]
fn at_the_peak_mirrors_leave_the_uplinks_of_heavy_lanes_alone() {
    assert!(assert_within(peak(2000.0), 1.12, [0, 100]).hub_mbps < 3.0);
}

#[test]
fn a_link_with_a_tenth_more_than_the_log_keeps_up_and_with_fewer_requests() {
    assert!(assert_within(peak(800.0), 1.095, [150, 500]).messages_per_s < 1200);
}

#[test]
fn a_link_that_is_thinner_than_the_log_carries_hardly_a_needless_chunk() {
    assert_within(peak(700.0), 1.085, [3500, 6000]);
}

#[test]
fn a_mirror_that_has_fallen_behind_at_the_peak_catches_up() {
    assert_within(Day { outage: Duration::from_secs(3), ..peak(1200.0) }, 1.12, [100, 7000]);
}

#[test]
fn f_validators_that_answer_late_or_never_hold_a_mirror_up_only_briefly() {
    for liars_delay in [Duration::from_millis(700), Duration::from_secs(1000)] {
        assert_within(Day { liars_delay, ..usual() }, 1.19, [100, 600]);
    }
}

/// Searches for the unclean slot 0, and a little later for slot 1 too, and nobody answers in time. Validator 1 answers its oldest
/// request at each of the `answer_times`. Returns when a request about slot 0 was the first to be cancelled, and the slots of its answers.
fn search_with_late_answers(answer_times: &[u64]) -> (Vec<u64>, Vec<Slot>) {
    let (me, peer) = (ValidatorId(0), Peer::from(ValidatorId(1)));
    let header = Header { length: 1000, ..Header::opening(me, Generation(1)) };
    let mut policy = RetrievalPolicy::new(me.into(), &Sizes::of(4));
    let (mut open, mut cancelled, mut answered) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for second in 0..100_000 {
        let now = Duration::from_secs(second);
        match second {
            0 => policy.want_unclean(now, Slot(0), header),
            200 => policy.want(now, &[(Slot(1), header)]),
            _ => {}
        }
        if answer_times.contains(&second)
            && let Some((id, slots)) = open.pop_first()
        {
            policy.handle_reply(now, peer, id, Reply::Last(1));
            answered.extend(slots);
        }
        policy.advance(now);
        while policy.next_answer().is_some() {}
        policy.fetch_batches(Slot(0), &mut Timer { now, next: None });
        for action in policy.take_actions() {
            match action {
                Action::Request(to, Request { id, question: Question::Batches { slots, .. } })
                    if to == peer =>
                {
                    open.insert(id, slots);
                }
                Action::Cancel(_, id) => open.remove(&id).into_iter().for_each(|slots| {
                    cancelled.entry(second).or_insert(slots == [Slot(0)]);
                }),
                _ => {}
            }
        }
    }
    cancelled.retain(|_, is_worst| *is_worst);
    (cancelled.into_keys().collect(), answered)
}

#[test]
fn a_late_answer_about_each_wanted_batch_counts_in_the_end_however_it_is_timed() {
    let (mut worst_moments, _) = search_with_late_answers(&[]);
    worst_moments.retain(|second| *second > 300);
    let (_, answered) = search_with_late_answers(&worst_moments);
    assert!(answered.len() > 3, "its answers were held for good");
    assert!(answered.contains(&Slot(1)), "all are about slot 0, which that peer may lack");
}
