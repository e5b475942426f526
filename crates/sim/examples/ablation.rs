//! Plays the cases of `docs/tuning.md` in virtual time, to compare a validator with and without a loop:
//! `cargo run -p tidelog-sim --example ablation [CASE…]`. Links and loads are a tenth of the lab's.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Shape};

const MBPS: f64 = 125e3;
const STEP: Duration = Duration::from_millis(10);
const REGIONS: [[u64; 4]; 4] =
    [[6, 93, 220, 115], [93, 4, 160, 204], [220, 160, 4, 328], [115, 204, 328, 3]];
/// A run has this many steps. Its fault begins, and measuring with it, after the first of them.
const STEPS: (usize, usize) = (500, 2000);

struct Case {
    name: &'static str,
    n: u16,
    /// The validators that are handed a transaction of so many bytes, 20 times a second each.
    owners: std::ops::Range<u16>,
    bytes: usize,
    fault: fn(&mut Cluster, u16),
}

const fn case(name: &'static str, first_owner: u16, fault: fn(&mut Cluster, u16)) -> Case {
    Case { name, n: 16, owners: first_owner..16, bytes: 4000, fault }
}

/// Throttles the validators below `count`, among which is the first leader.
fn thin(cluster: &mut Cluster, id: u16, count: u16, up: f64, down: f64) {
    if id < count {
        cluster.throttle(id, up * MBPS, down * MBPS);
    }
}

fn lie(cluster: &mut Cluster, id: u16, lies: &[Lie]) {
    if id < 5 {
        cluster.lie(id, lies.to_vec());
    }
}

const CASES: [Case; 11] = [
    case("good-day", 0, |_, _| {}),
    case("drop", 5, |it, id| thin(it, id, 5, 2.0, 2.0)),
    case("more-than-f-drop", 6, |it, id| thin(it, id, 6, 3.0, 3.0)),
    case("lopsided", 6, |it, id| thin(it, id, 6, 1.0, 20.0)),
    case("late-readers", 5, |it, id| match id {
        0..5 => _ = it.wipe(id).start(id),
        _ => _ = it.throttle(id, 14.0 * MBPS, 20.0 * MBPS),
    }),
    case("lying-sources", 5, |it, id| lie(it, id, &[Lie::Withhold, Lie::Tarpit])),
    Case { bytes: 100, ..case("hide-decision", 5, |it, id| lie(it, id, &[Lie::HideDecision])) },
    Case { bytes: 100, ..case("slow-disks", 0, |it, id| _ = it.slow_disk(id, 40 * STEP)) },
    Case { bytes: 100, ..case("slower-disks", 0, |it, id| _ = it.slow_disk(id, 80 * STEP)) },
    Case { n: 64, bytes: 100, ..case("few-lanes-64", 14, |_, _| {}) },
    Case { n: 64, owners: 56..64, ..case("drop-64", 0, |it, id| thin(it, id, 21, 2.0, 2.0)) },
];

/// The kilobytes a second that were saved, the median and the 99th percentile of the milliseconds
/// that this took, those until the median validator had read a slot, and the share that the slowest has.
fn play(case: &Case) -> [f64; 6] {
    let liars = 0..if case.name.contains("lying") || case.name.contains("hide") { 5 } else { 0 };
    let shape = liars.fold(Shape::of(case.n.into()), Shape::with_liar);
    let mut cluster = Cluster::starting(shape);
    cluster.set_conditions(Conditions { latency: STEP / 3, ..Conditions::CALM });
    cluster.set_regions(REGIONS).run_until_quiet();
    (0..case.n).for_each(|id| _ = cluster.throttle(id, 20.0 * MBPS, 20.0 * MBPS));

    let (mut open, mut unread) = (Vec::new(), VecDeque::new());
    let (mut waits, mut lags, mut saved, mut slowest) = (Vec::new(), Vec::new(), 0, 0);
    for step in 0..STEPS.1 {
        if step == STEPS.0 {
            (0..case.n).for_each(|id| (case.fault)(&mut cluster, id));
            (waits, lags, saved) = Default::default();
        }
        let owners = case.owners.clone().filter(|id| usize::from(*id) % 5 == step % 5);
        open.extend(owners.map(|id| (cluster.submit_any(id, case.bytes), step)));
        unread.push_back((cluster.run_for(STEP).ordered(), step));

        let is_over = step + 1 == STEPS.1;
        open.retain(|(request, _)| cluster.outcome(*request).refused.is_none());
        saved += open.iter().filter(|(request, _)| cluster.is_saved(*request)).count();
        let done = open.extract_if(.., |(request, _)| is_over || cluster.is_saved(*request));
        waits.extend(done.map(|(_, since)| step + 1 - since));
        let mut read = Vec::from_iter((0..case.n).map(|id| cluster.retrieved(id)));
        read.sort_unstable();
        slowest = read.iter().find(|slot| slot.0 > 0).map_or(0, |slot| slot.0);
        while let Some((_, since)) =
            unread.pop_front_if(|it| is_over || it.0 <= read[read.len() / 2])
        {
            lags.push(step - since);
        }
    }
    let ms = |steps: &mut Vec<usize>, percent: usize| {
        steps.sort_unstable();
        (STEP * steps[steps.len() * percent / 100] as u32).as_millis() as f64
    };
    let seconds = (STEP * (STEPS.1 - STEPS.0) as u32).as_secs_f64();
    let rate = (saved * case.bytes) as f64 / 1e3 / seconds;
    let share = 100.0 * slowest as f64 / cluster.ordered().0 as f64;
    [rate, ms(&mut waits, 50), ms(&mut waits, 99), ms(&mut lags, 50), ms(&mut lags, 99), share]
}

fn main() {
    let chosen = Vec::from_iter(std::env::args().skip(1));
    println!("KB/s; ms to save, p50 and p99; ms to read; slowest reader's %");
    for case in CASES.iter().filter(|it| chosen.is_empty() || chosen.contains(&it.name.into())) {
        let figures = String::from_iter(play(case).map(|figure| format!("{figure:7.0}")));
        println!("{:18}{figures}", case.name);
    }
}
