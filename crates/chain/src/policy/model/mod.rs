//! Many gateways that share 128 lanes, over links with limits, which the simulator lacks.
//!
//! The policy is the real one. Around it are the loads, links and regions of `scenarios/main-job`, and
//! a sketch of the lanes and of agreement, whose times are those of traced runs on 128 machines.
//! Bytes are only counted, so a minute takes a few seconds. The figures are in
//! journal/decisions/gateway/a-predicted-finish.md, and `HISTORIES=3` with `--no-capture` prints them.

mod firm;
mod lane;
mod stories;
mod world;

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

const N: usize = 128;
const K: f64 = 44.0;
const Q: f64 = 86.0;
const MBPS: f64 = 125e3;
const STEP: Duration = Duration::from_millis(5);
/// Validator i is in region i mod 4, and the leader in the first.
const ROUND_TRIPS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];

const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn round_trip(a: usize, b: usize) -> Duration {
    ms(ROUND_TRIPS[a % 4][b % 4] + 5)
}

/// A random delay with this `mean`, and a long tail.
fn noise(rng: &mut ChaCha8Rng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - rng.random::<f64>()).ln())
}

/// A moving average of an amount a second, over about a second.
#[derive(Clone, Copy, Default)]
struct Rate(f64);

impl Rate {
    fn add(&mut self, amount: f64) {
        self.0 += amount;
    }

    fn step(&mut self) {
        self.0 *= 1.0 - STEP.as_secs_f64();
    }
}
