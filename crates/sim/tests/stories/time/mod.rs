//! The log's time, beats and deadlines (rules T1 to T7).
//!
//! Every story also fails if the log's time falls or gets ahead of the true time, if an entry is
//! backdated, if a checked block was not recent, or if a beat comes early.

mod beats;
mod deadlines;
mod every_outage;
mod gateways;
mod liars;
mod outages;
mod stalls;
mod wrong_clocks;

use std::time::Duration;

use tidelog_core::{Slot, SlotTime, Timestamp};
use tidelog_sim::{Cluster, Packet, Request, Shape};

use crate::SECOND;
use crate::listening::Listen;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);
const YEAR: i64 = 365 * 86_400;
const ALL: &[u16] = &[0, 1, 2, 3];

type Deed = fn(&mut Cluster, u16) -> &mut Cluster;

/// A validator keeps its count of the time through the first. After the second, it has only its
/// wall clock.
const STOPS: [Deed; 2] = [Cluster::kill, Cluster::cut_power];

/// A cluster that can hand over, and whose log has a time.
fn timed(shape: Shape) -> Cluster {
    let mut cluster = Cluster::of(Shape { hands_over: true, ..shape });
    cluster.run_until_on_time();
    cluster
}

fn seeded(n: usize, seed: u64) -> Shape {
    Shape { seed, ..Shape::of(n) }
}

/// A cluster with a gateway at validator 0 that has paid key 0.
fn paying(shape: Shape) -> (Cluster, u64) {
    let mut cluster = Cluster::of(shape.with_payers(2));
    let gateway = cluster.start_gateway(0, 0);
    pay(&mut cluster, gateway, 0);
    (cluster, gateway)
}

/// Pays `key`, and returns how long that took and the time that the payment got.
#[track_caller]
fn pay(cluster: &mut Cluster, gateway: u64, key: u32) -> (Duration, Option<Timestamp>) {
    let began = cluster.now();
    while !cluster.pay(gateway, key) {
        assert!(cluster.run_for(SECOND / 20).now() < began + 2 * MINUTE, "it is never saved");
    }
    let (took, slot) = (cluster.now() - began, cluster.answer(gateway, key).unwrap().slot);
    (took, cluster.run_for(SECOND).time_of(slot).get())
}

/// Offers `key` for five minutes, in which it must not be saved.
#[track_caller]
fn assert_payments_pause(cluster: &mut Cluster, gateway: u64, key: u32) -> &mut Cluster {
    for _ in 0..30 {
        assert!(!cluster.pay(gateway, key), "it was saved");
        cluster.run_for(10 * SECOND);
    }
    cluster
}

/// Pays `key` within `limit`, and at no earlier time than it was `sent` at.
#[track_caller]
fn assert_paid(
    cluster: &mut Cluster,
    (gateway, key): (u64, u32),
    sent: Timestamp,
    limit: Duration,
) {
    let (took, time) = pay(cluster, gateway, key);
    assert!(took < limit && time >= Some(sent), "{time:?} for {sent}, after {took:?}");
}

#[track_caller]
fn slot_when_saved(cluster: &mut Cluster, request: Request) -> Slot {
    cluster.run_until("a receipt", |it| it.is_saved(request)).outcome(request).saved.unwrap().slot
}

/// Waits for a receipt, whose time must be no earlier than `sent`, but for a clock's rounding.
#[track_caller]
fn assert_saved(cluster: &mut Cluster, request: Request, sent: Timestamp) -> SlotTime {
    let slot = slot_when_saved(cluster, request);
    let time = cluster.time_of(slot);
    assert!(time.get() >= Some(sent.minus(SECOND / 1000)), "{time:?} for {sent}");
    time
}

/// Submits at validator `at`, which must save that with the true time.
#[track_caller]
fn assert_saves(cluster: &mut Cluster, at: u16) -> SlotTime {
    let (sent, request) = (cluster.true_time(), cluster.submit_any(at, 100));
    assert_saved(cluster, request, sent)
}

fn set_clocks<'a>(cluster: &'a mut Cluster, of: &[u16], seconds: i64) -> &'a mut Cluster {
    of.iter().fold(cluster, |it, id| it.set_clock(*id, seconds))
}

/// Does one `deed`, such as [`Cluster::kill`], to each of these validators.
fn each<'a>(cluster: &'a mut Cluster, of: &[u16], deed: Deed) -> &'a mut Cluster {
    of.iter().copied().fold(cluster, deed)
}

/// Those of the validators that doubt their clocks.
fn doubters(cluster: &Cluster, of: &[u16]) -> Vec<u16> {
    of.iter().copied().filter(|id| cluster.summary(*id).clock_doubt.is_some()).collect()
}

fn is_offer(packet: &Packet) -> bool {
    packet.offer().is_some()
}
