//! One large transaction on an uplink that all of a client's streams share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_api::Window;
use tidelog_client::routing::{Command, Router, Run};
use tidelog_core::ValidatorId;

const BYTES: u64 = 1_000_000;
const WINDOW: Window =
    Window { bytes: 4 * BYTES, spare_bytes: 2 * BYTES, link_bytes_per_s: 20 * BYTES };
const HOME: ValidatorId = ValidatorId(0);

/// After how many seconds it is saved, if that is within an hour, and how many streams were opened.
fn upload(router: impl FnOnce(Instant) -> Router, bytes_per_s: u64) -> (Option<u64>, usize) {
    upload_past(0, router, bytes_per_s)
}

/// The same, if the first so many validators that are sent it ignore it.
fn upload_past(
    deaf: usize,
    router: impl FnOnce(Instant) -> Router,
    bytes_per_s: u64,
) -> (Option<u64>, usize) {
    let mut ignoring = BTreeSet::new();
    let start = Instant::now();
    let mut router = router(start);
    router.submit(start, Run::new(0, vec![vec![7; BYTES as usize].into()]));
    // What each open stream has yet to carry, if it was given the transaction.
    let (mut streams, mut opened) = (BTreeMap::<_, Option<u64>>::new(), 0);
    for second in 0..3600 {
        let now = start + Duration::from_secs(second);
        let share = bytes_per_s / streams.values().flatten().count().max(1) as u64;
        for (validator, left) in &mut streams {
            router.window(now, *validator, WINDOW);
            *left = left.map(|it| it.saturating_sub(share));
            if left.take_if(|it| *it == 0).is_some() && !ignoring.contains(validator) {
                return (Some(second), opened);
            }
        }
        for command in router.poll(now) {
            match command {
                Command::Open(validator) => {
                    opened += 1;
                    router.opened(now, validator);
                    streams.insert(validator, None)
                }
                Command::Send(validator, _) => {
                    ignoring.extend((ignoring.len() < deaf).then_some(validator));
                    streams.insert(validator, Some(BYTES))
                }
                Command::Close(validator) => streams.remove(&validator),
            };
        }
    }
    (None, opened)
}

fn roaming(n: u16) -> impl FnOnce(Instant) -> Router {
    move |now| Router::roaming(now, HOME, n, &mut ChaCha8Rng::seed_from_u64(1))
}

#[test]
fn a_pinned_client_sends_1_mb_at_5_kb_a_second_without_starting_again() {
    assert_eq!(upload(|now| Router::pinned(now, HOME), 5000), (Some(201), 1));
}

#[test]
fn a_stream_that_carries_nothing_is_still_opened_again() {
    assert_eq!(upload(|now| Router::pinned(now, HOME), 0), (None, 8));
}

#[test]
fn a_client_that_fails_over_sends_1_mb_at_20_kb_a_second() {
    for n in [4, 16, 128] {
        assert!(upload(roaming(n), 20_000).0.is_some(), "with {n} validators");
    }
}

#[test]
fn a_client_that_fails_over_sends_1_mb_at_5_kb_a_second() {
    assert!(upload(roaming(4), 5000).0.is_some());
}

#[test]
fn copies_take_at_most_half_of_the_link() {
    for (n, kb) in [4, 16, 128].into_iter().flat_map(|n| [5, 10, 20, 50, 100].map(|kb| (n, kb))) {
        let seconds = upload(roaming(n), 1000 * kb).0;
        assert!(seconds.is_some_and(|it| it <= 2000 / kb), "{seconds:?} with {n} at {kb} KB/s");
    }
}

#[test]
fn validators_that_ignore_it_are_passed_on_thick_and_thin_links() {
    for (deaf, kb, most) in [(1, 1000, 8), (5, 1000, 29), (1, 100, 100), (1, 10, 1200)] {
        let seconds = upload_past(deaf, roaming(16), 1000 * kb).0;
        assert!(seconds.is_some_and(|it| it <= most), "{seconds:?} past {deaf} at {kb} KB/s");
    }
}
