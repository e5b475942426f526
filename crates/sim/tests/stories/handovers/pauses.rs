//! How long saving pauses at a handover on four continents, in simulated time.

use std::time::Duration;

use tidelog_sim::lies::Lie;
use tidelog_sim::{Cluster, Conditions, Request, Shape};

use crate::delays::REGIONS;
use crate::{MOMENT, SECOND};

const TICK: Duration = Duration::from_millis(20);
const AIM: Duration = Duration::from_millis(2500);
const GATEWAYS: u16 = 4;

enum Asked {
    Transaction(u16, Request),
    Payment(u64, u32),
}

/// How long things have taken at most.
#[derive(Debug, Default)]
struct Longest {
    transaction: Duration,
    payment: Duration,
    /// With no receipt for anybody.
    silence: Duration,
    refusals: usize,
}

/// For `time`, gives each of the `owners` ten transactions a second, and each gateway fifty payments. What is refused
/// is sent again, and its time runs on.
fn load(
    cluster: &mut Cluster,
    owners: &[u16],
    gateways: &[u64],
    time: Duration,
    mut at_each_tick: impl FnMut(&mut Cluster, Duration),
) -> Longest {
    let (start, mut open, mut longest, mut last_receipt) =
        (cluster.now(), Vec::new(), Longest::default(), None);
    while cluster.now() < start + time || !open.is_empty() {
        let now = cluster.run_for(TICK).now();
        let tick = (now.as_millis() / TICK.as_millis()) as u32;
        assert!(now < start + 10 * time, "{} requests are never saved", open.len());
        at_each_tick(cluster, now - start);
        if now < start + time {
            let due = owners.iter().filter(|at| u32::from(**at) % 5 == tick % 5);
            open.extend(due.map(|at| (Asked::Transaction(*at, cluster.submit_any(*at, 100)), now)));
            open.extend(gateways.iter().map(|it| (Asked::Payment(*it, tick), now)));
        }
        open.retain_mut(|(asked, since)| {
            let (is_saved, wait) = match asked {
                Asked::Transaction(at, request) => {
                    if cluster.outcome(*request).refused.is_some() {
                        (*request, longest.refusals) =
                            (cluster.submit_any(*at, 100), longest.refusals + 1);
                    }
                    (cluster.is_saved(*request), &mut longest.transaction)
                }
                Asked::Payment(gateway, key) => (cluster.pay(*gateway, *key), &mut longest.payment),
            };
            *wait = (now - *since).max(*wait);
            if is_saved {
                longest.silence =
                    longest.silence.max(now - last_receipt.replace(now).unwrap_or(now));
            }
            !is_saved
        });
    }
    longest
}

/// The last f seats get new keys, and are `liars` meanwhile if so asked.
fn measure(n: u16, seed: u64, has_liars: bool) -> Longest {
    let (changed, shape) = (n - (n - 1) / 3..n, Shape::of(n.into()).with_payers(GATEWAYS));
    let vote_only = shape.thresholds().validators().collect();
    let liars = changed.clone().filter(|_| has_liars);
    let mut cluster = Cluster::starting(
        liars.clone().fold(Shape { seed, vote_only, hands_over: true, ..shape }, Shape::with_liar),
    );
    cluster.set_conditions(Conditions { latency: MOMENT / 33, ..Conditions::CALM });
    let mut terms = cluster.set_regions(REGIONS).run_until_quiet().draft();
    changed.clone().for_each(|seat| _ = cluster.rotate(seat, &mut terms));
    liars.for_each(|liar| _ = cluster.lie(liar, [Lie::FalseHandovers, Lie::Overstay]));
    let owners = Vec::from_iter(0..if has_liars { changed.start } else { n });
    let gateways = Vec::from_iter((0..GATEWAYS).map(|it| cluster.start_gateway(it, it)));

    load(&mut cluster, &owners, &gateways, 4 * SECOND, |_, _| {});
    let usual = load(&mut cluster, &owners, &gateways, 2 * SECOND, |_, _| {});
    let approved = cluster.approve(&terms);
    let longest = load(&mut cluster, &owners, &gateways, 8 * SECOND, |it, at| {
        if at == 2 * SECOND {
            it.propose(1, &approved);
        }
    });
    println!("n = {n}, liars: {has_liars}\n  without: {usual:?}\n  with a handover: {longest:?}");
    assert_eq!(cluster.epoch().number(), 1);
    longest
}

#[test]
fn no_receipt_takes_over_two_and_a_half_seconds_at_a_handover() {
    for has_liars in [false, true] {
        let Longest { transaction, payment, refusals, .. } = measure(16, 0, has_liars);
        assert!(transaction.max(payment) <= AIM && refusals == 0);
    }
}

#[test]
fn no_receipt_takes_over_two_and_a_half_seconds_at_a_handover_of_31() {
    let Longest { transaction, payment, refusals, .. } = measure(31, 0, false);
    assert!(transaction.max(payment) <= AIM && refusals == 0);
}

/// The longest wait at two gateways, of which one has a carrier in South America with this `fate`. Lanes have the quota
/// of batches that they would have among 128.
fn wait_at_the_gateway_of(fate: Fate, seed: u64) -> Duration {
    const HOME: u16 = 7;
    // The simulator keeps connections through a change of key, and a real validator takes about this long to make them again.
    const CONNECTING: Duration = Duration::from_millis(1200);
    let mut shape = Shape::of(8).with_payers(2);
    shape.rules.default_quota.batches_per_s = 5;
    let vote_only = shape.thresholds().validators().collect();
    let mut cluster = Cluster::starting(Shape { seed, vote_only, hands_over: true, ..shape });
    cluster.set_conditions(Conditions { latency: MOMENT / 33, ..Conditions::CALM });
    let mut terms = cluster.set_regions(REGIONS).run_until_quiet().draft();
    match fate {
        Fate::Stays => {}
        Fate::Leaves => _ = cluster.enrol(HOME, &mut terms),
        Fate::GetsNewKeys => _ = cluster.rotate(HOME, &mut terms),
    }
    let gateways = [cluster.start_gateway(0, 0), cluster.start_gateway(1, HOME)];
    load(&mut cluster, &[], &gateways, 4 * SECOND, |_, _| {});
    let (approved, mut entered_at) = (cluster.approve(&terms), None);
    let change = |it: &mut Cluster, at| {
        if at == 3 * SECOND + 3 * seed as u32 * TICK {
            it.propose(1, &approved);
        }
        if fate == Fate::GetsNewKeys && entered_at.is_none() && it.summary(HOME).epoch == 1 {
            entered_at = Some(at);
            it.cut_off(HOME);
        }
        if entered_at.is_some_and(|since| at == since + CONNECTING) {
            it.release();
        }
    };
    let longest = load(&mut cluster, &[], &gateways, 9 * SECOND, change);
    assert_eq!(cluster.epoch().number(), 1);
    longest.payment
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Stays,
    Leaves,
    GetsNewKeys,
}

#[test]
fn no_payment_takes_over_two_and_a_half_seconds_though_its_carrier_leaves_or_gets_new_keys() {
    let waits = [Fate::Stays, Fate::Leaves, Fate::GetsNewKeys]
        .map(|fate| (fate, [0, 3].map(|seed| wait_at_the_gateway_of(fate, seed))));
    assert!(waits.iter().flat_map(|it| it.1).all(|it| it <= AIM), "{waits:?}");
}
