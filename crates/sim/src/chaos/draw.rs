//! What a seed draws before anything happens.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{LaneRates, ValidatorId};
use tidelog_store::ReadFault;

use crate::lies::Lie;
use crate::{Conditions, EarlierRelease, Shape, Signatures};

/// One seed in this many, of those with four validators, uses real signatures.
const REAL_EVERY: u64 = 250;

pub(super) fn one_of<T: Copy, const N: usize>(rng: &mut ChaCha8Rng, choices: [T; N]) -> T {
    choices[rng.random_range(0..N)]
}

pub(super) fn shape(seed: u64, n: Option<usize>, rng: &mut ChaCha8Rng) -> Shape {
    let real = seed.is_multiple_of(REAL_EVERY) && n.is_none();
    let drawn = match rng.random_range(0..1000) {
        _ if real => 4,
        0..640 => 4,
        640..800 => 5,
        800..987 => 7,
        987..997 => 16,
        _ => one_of(rng, [31, 31, 31, 40, 40, 64]),
    };
    let mut shape = Shape { seed, ..Shape::of(n.unwrap_or(drawn)) };
    let f = shape.thresholds().f;
    let liars = one_of(rng, [0, f, f, f / 2]);
    shape.liars = shape.thresholds().validators().sample(rng, liars);
    shape.twins = shape.liars.iter().copied().filter(|_| rng.random_ratio(1, 3)).take(3).collect();
    shape.signatures = if real { Signatures::Real } else { Signatures::Modelled };
    shape.rules.window = one_of(rng, [1, 1, 2, 2, 3, 4]);
    shape.rules.leader_views = one_of(rng, [0, 0, 1, 2, 3, 3]);
    shape.tuning.view_timeout_ms = one_of(rng, [None, None, Some(0), Some(150)]);
    shape.rules.default_quota.batches_per_s =
        one_of(rng, [4, 8, shape.rules.default_quota.batches_per_s]);
    shape.rules.default_quota.unordered_bytes = 4_000_000;
    shape.sync_time = Duration::from_millis(one_of(rng, [0, 2, 10, 40]));
    shape.witness_time = Duration::from_millis([0, 0, 0, 0, 0, 50, 200][(seed % 7) as usize]);
    if rng.random_ratio(1, 3) && !real {
        shape = with_small_stores(shape, rng);
    }
    let vote_only = one_of(rng, [0, 0, 0, 0, 0, 0, 1, f, f + 1, shape.n]);
    shape.vote_only = shape.thresholds().validators().sample(rng, vote_only);
    if rng.random_ratio(1, 3) {
        let tight = |transactions| LaneRates {
            transactions_per_s: Some(transactions),
            ..LaneRates::default()
        };
        let member = ValidatorId(rng.random_range(0..shape.n as u16));
        shape.rules.lane_rates.insert(member, LaneRates { bytes_per_s: Some(50_000), ..tight(5) });
        shape.rules.lane_rates.extend(shape.liars.iter().map(|liar| (*liar, tight(100))));
    }
    shape
}

/// A cluster for [ailments](super::ailments). Most have room for one harmed disk beside their liars,
/// small chunk stores and few members that download, so that chunks spill.
pub(super) fn ailing_shape(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let (n, liars) = one_of(rng, [(4, 0), (4, 1), (7, 1), (7, 1)]);
    let mut shape = Shape { twins: Vec::new(), ..self::shape(seed, Some(n), rng) };
    let thresholds = shape.thresholds();
    shape.liars = thresholds.validators().sample(rng, liars);
    let most = [0, n - thresholds.f, n - 1, n];
    let vote_only = if liars < thresholds.f { one_of(rng, most) } else { 0 };
    shape.vote_only = thresholds.validators().sample(rng, vote_only);
    if vote_only > 0 && rng.random() { with_small_stores(shape, rng) } else { shape }
}

/// A cluster whose archives outlive their disks, wholly or in part, and hold most of the log.
pub(super) fn shape_with_kept_archives(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let (n, liars) = one_of(rng, [(4, 0), (4, 0), (7, 1)]);
    let shape = self::shape(seed, Some(n), rng);
    Shape {
        liars: shape.thresholds().validators().sample(rng, liars),
        twins: Vec::new(),
        signatures: Signatures::Modelled,
        log_budget: Some(one_of(rng, [4000, 32_000])),
        kept_archives: Some(one_of(rng, [1.0, 1.0, 0.95, 0.7])),
        ..shape
    }
}

/// For how many seconds keys are kept. Most are forgotten after two beats.
pub(super) fn key_retention(rng: &mut ChaCha8Rng) -> u32 {
    one_of(rng, [2, 2, 4, 10, 10, 20, 60])
}

/// A cluster with so many `accounts`.
pub(super) fn shape_with_payers(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let n = one_of(rng, [4, 4, 4, 5, 7, 7]);
    let mut shape = self::shape(seed, Some(n), rng).with_payers(accounts);
    shape.rules.key_retention.seconds = key_retention(rng);
    shape
}

/// A cluster with room for a lost disk beside its liars. At first at least a quorum downloads.
pub(super) fn restoring_shape(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let (n, liars) = one_of(rng, [(4, 0), (7, 1), (7, 1), (7, 1), (8, 1), (10, 2)]);
    let shape = self::shape(seed, Some(n), rng);
    let (all, vote_only) =
        (shape.thresholds().validators(), rng.random_range(0..=shape.thresholds().f));
    let liars = all.clone().sample(rng, liars);
    Shape {
        vote_only: all.filter(|id| !liars.contains(id)).sample(rng, vote_only),
        liars,
        twins: Vec::new(),
        signatures: Signatures::Modelled,
        log_budget: one_of(rng, [None, Some(32_000)]),
        kept_archives: one_of(rng, [None, None, None, Some(1.0), Some(0.7)]),
        ..shape
    }
}

/// A release that all who download have signed, and of which any number have heard.
pub(super) fn earlier_release(shape: &Shape, rng: &mut ChaCha8Rng) -> EarlierRelease {
    let thresholds = shape.thresholds();
    let signers = thresholds.validators().filter(|id| !shape.vote_only.contains(id));
    let signers = Vec::from_iter(signers.map(|id| id.0));
    let honest = thresholds.validators().filter(|id| !shape.liars.contains(id)).map(|id| id.0);
    let count = one_of(rng, [1, thresholds.f, thresholds.f + 2, shape.n, shape.n]);
    EarlierRelease { signers, released: honest.sample(rng, count) }
}

fn with_small_stores(mut shape: Shape, rng: &mut ChaCha8Rng) -> Shape {
    shape.rules.default_quota.unordered_bytes = one_of(rng, [48_000, 48_000, 200_000]);
    shape.rules.default_quota.batches_per_s = shape.rules.default_quota.batches_per_s.min(20);
    shape.log_budget = one_of(rng, [None, Some(32_000)]);
    // Liars that squat take their full share of it. A validator refuses to start with less.
    shape.with_least_chunk_budget()
}

/// A cluster for [old disks](super::old_disks). Most have witnesses.
pub(super) fn shape_for_old_disks(seed: u64, rng: &mut ChaCha8Rng) -> Shape {
    let n = one_of(rng, [4, 4, 4, 5, 7]);
    Shape { has_witnesses: rng.random_ratio(3, 4), ..self::shape(seed, Some(n), rng) }
}

/// A cluster that [hands over](super::handovers). Some have so many `accounts`, and some have witnesses.
pub(super) fn shape_for_handovers(seed: u64, accounts: u16, rng: &mut ChaCha8Rng) -> Shape {
    let n = one_of(rng, [4, 4, 4, 5, 7, 7]);
    let mut shape = match rng.random_ratio(1, 3) {
        _ if seed.is_multiple_of(REAL_EVERY) => self::shape(seed, None, rng),
        true => shape_with_payers(seed, accounts, rng),
        false => self::shape(seed, Some(n), rng),
    };
    (shape.hands_over, shape.has_witnesses) = (true, rng.random_ratio(1, 4));
    // Some pay in the clear, until a charter lists parties.
    if seed % 3 == 1 {
        shape.rules.parties = Default::default();
    }
    shape
}

pub(super) fn theme(shape: &Shape, rng: &mut ChaCha8Rng) -> Theme {
    let is_cheap = shape.n <= 16 && shape.signatures == Signatures::Modelled;
    let has_spare = shape.liars.len() < shape.thresholds().f;
    match rng.random_range(0..8) {
        0 if is_cheap => Theme::Laggard,
        1 if is_cheap && has_spare => Theme::Replacements,
        // Only from f = 2 on is there room for a liar, or an owner that is cut off, as well.
        2..5 if is_cheap && has_spare && shape.thresholds().f > 1 => Theme::Replacements,
        _ => Theme::Mixed,
    }
}

pub(super) fn conditions(rng: &mut ChaCha8Rng) -> Conditions {
    Conditions {
        latency: Duration::from_millis(one_of(rng, [10, 25, 25, 60, 150])),
        stragglers: one_of(rng, [0.0, 0.002, 0.03]),
        unreliable: one_of(rng, [None, None, None, Some(0.0), Some(0.01), Some(0.08)]),
    }
}

/// How many moments a phase has, and how long each is. A block takes a few of them.
pub(super) fn length(
    shape: &Shape,
    conditions: &Conditions,
    rng: &mut ChaCha8Rng,
) -> (usize, Duration) {
    let most = match (shape.signatures, shape.n) {
        (Signatures::Real, _) | (_, 17..) => 30,
        (_, 8..) => 60,
        _ => 160,
    };
    let moment = conditions.latency * one_of(rng, [1, 2, 4]) * shape.n.div_ceil(16) as u32;
    (rng.random_range(most / 4..=most), moment)
}

pub(super) fn read_fault(rng: &mut ChaCha8Rng) -> ReadFault {
    let folders = ["", "", "safety", "own", "chunks", "blocks", "blocks/index", "log", "archive"];
    if rng.random_ratio(1, 4) {
        return ReadFault::NoDescriptors;
    }
    let (prefix, good) =
        (one_of(rng, folders).into(), rng.random_range(0..=20) / one_of(rng, [1, 5]));
    ReadFault::Passing { prefix, good, bad: one_of(rng, [1, 1, 5, u64::MAX]) }
}

/// The largest size of most transactions of a phase. Large ones fill a small chunk store many
/// times.
pub(super) fn usual_bytes(shape: &Shape, rng: &mut ChaCha8Rng) -> usize {
    let is_tight = shape.chunk_budget < Shape::of(shape.n).chunk_budget;
    if is_tight { one_of(rng, [300, 20_000, 20_000]) } else { 300 }
}

pub(super) fn lies(shape: &Shape, rng: &mut ChaCha8Rng) -> Vec<Lie> {
    let thresholds = shape.thresholds();
    let victims = vec![ValidatorId(rng.random_range(0..thresholds.n as u16))];
    let (batches_per_s, batch_bytes) = (one_of(rng, [1.0, 10.0]), one_of(rng, [4, 300, 3000]));
    let bad_encoding = Lie::BadEncoding { batches_per_s, batch_bytes };
    let squat =
        Lie::Squat { batch_bytes: one_of(rng, [20, 3000, 30_000]), bare_quorum: rng.random() };
    // Some lies cost every validator much, so a large committee has only a few who tell them.
    let noise = (5.0 / thresholds.f as f64).min(1.0);
    let odds = [
        (Lie::Equivocate, 0.5),
        (bad_encoding, 0.2 * noise),
        (Lie::Miscode { batches_per_s, batch_bytes }, 0.25 * noise),
        (squat, 0.15 * noise),
        // Beyond the default quota, there would be too much to simulate.
        (Lie::ExceedQuota, if shape.rules.lane_rates.is_empty() { 0.0 } else { 0.3 * noise }),
        (Lie::Reveal, 0.3),
        (Lie::Withhold, 0.25),
        (Lie::BadChunks, 0.25),
        (Lie::Censor { victims }, 0.2),
        (Lie::Stall, 0.15),
        (Lie::HideDecision, 0.15),
        (Lie::SlowLeader, 0.15),
        (Lie::FalseReports, 0.1),
        (Lie::Leech, 0.03 * noise),
        (Lie::Replay, 0.5),
        (Lie::Flood, 0.06 * noise),
        (Lie::FalseClock, if shape.has_wrong_clocks { 0.6 } else { 0.25 }),
        (Lie::FalseTicks, 0.25 * noise),
    ];
    // It comes first, since only the first lie that takes over the lane gets its votes.
    let forgery = shape.has_payers().then_some((Lie::ForgeBatches, 0.6));
    let of_handovers = [
        (Lie::RaceCharters, 0.5),
        (Lie::FalseHandovers, 0.5),
        (Lie::Overstay, 0.5),
        (Lie::FormerKeys, 0.2),
    ];
    let odds = forgery
        .into_iter()
        .chain(odds)
        .chain(of_handovers.into_iter().filter(|_| shape.hands_over));
    odds.filter(|(_, odds)| rng.random_bool(*odds)).map(|(lie, _)| lie).collect()
}

/// What a phase is about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Theme {
    /// Any faults, as long as liars and harmed disks together stay within f.
    Mixed,
    /// One validator falls behind again and again, with few other faults to slow the rest.
    Laggard,
    /// Disks are replaced in turn, with few other faults and no other harm to disks.
    Replacements,
    /// Anybody may be wiped, on top of any other faults.
    TooManyWipes,
    /// One validator has [ailments](super::ailments), with few other faults.
    Ailing,
}
