//! One large transaction on an uplink that all of a client's streams share.

use std::collections::BTreeMap;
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
            if *left == Some(0) {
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
                Command::Send(validator, _) => streams.insert(validator, Some(BYTES)),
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
#[should_panic(expected = "known issue")]
fn a_client_that_fails_over_sends_1_mb_at_5_kb_a_second() {
    assert!(upload(roaming(4), 5000).0.is_some(), "known issue: its copies share the link");
}
