//! A key in a device, which signs each batch some time after that is made.

use std::time::Duration;

use tidelog_chain::Role;
use tidelog_core::Digest;

use crate::copy::{Copy, config};
use crate::world::{TICK, World, seconds};

#[derive(Clone)]
pub struct Device {
    /// How long a signature takes.
    pub delay: Duration,
    /// What it is signing, and since when.
    work: Option<(Digest, Duration)>,
}

impl Device {
    pub fn taking(delay: Duration) -> Self {
        Self { delay, work: None }
    }

    /// Begins on the `wanted` digest unless it is busy, and returns the one that it has finished.
    pub fn work(&mut self, now: Duration, wanted: Option<Digest>) -> Option<Digest> {
        self.work = self.work.or(wanted.map(|it| (it, now)));
        self.work.take_if(|(_, since)| now - *since >= self.delay).map(|(digest, _)| digest)
    }
}

/// A writer whose device has hung with the batch of the key "k".
fn hung_writer(world: &mut World) -> Copy {
    let mut copy = world.start_writer(config(0));
    copy.move_key_to(world.now, Device::taking(TICK));
    world.pay(&mut copy, "signed by the device");
    copy.device.as_mut().unwrap().delay = Duration::MAX;
    copy.pay(world.now, "k", "data");
    world.run_for(&mut copy, seconds(5));
    assert_eq!((copy.payer.unanswered(), copy.outcome("k")), (1, None));
    copy
}

#[test]
fn a_writer_whose_device_hangs_learns_what_a_standby_has_paid() {
    let mut world = World::new();
    let mut hung = hung_writer(&mut world);
    let mut standby = world.start(config(0));
    world.pay(&mut standby, "k");
    world.run_for(&mut hung, seconds(2));
    assert_eq!(hung.outcome("k"), standby.outcome("k"));
    assert_ne!(hung.payer.role(), Role::Writer);
}

#[test]
fn a_key_that_is_cancelled_while_its_batch_is_blank_is_not_paid() {
    let mut world = World::new();
    let mut copy = hung_writer(&mut world);
    copy.cancel(world.now, "k");
    copy.device.as_mut().unwrap().delay = TICK;
    world.run_until(&mut copy, |it| it.outcome("k").is_some());
    assert!(!copy.is_saved("k"));
}

/// A new connection may wait for three signatures. A carrier that seems so far away is given up
/// again and again, just before it would answer.
#[test]
#[should_panic(expected = "known issue")]
fn a_slow_device_delays_the_first_payment_at_locked_ports_only_by_its_signatures() {
    let signature = seconds(1);
    let [open, locked] = [Duration::ZERO, 3 * signature].map(|admission| {
        let mut world = World::new();
        world.admission = admission;
        let mut copy = world.start(config(0));
        copy.move_key_to(world.now, Device::taking(signature));
        world.pay(&mut copy, "first")
    });
    assert!(locked <= open + 3 * signature, "known issue: {locked:?}, against {open:?}");
}
