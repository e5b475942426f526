//! Batches that another thread packs, while the machine goes on.

use std::time::Duration;

use tidelog_chain::{Packed, Payer};
use tidelog_core::Meaning;

use crate::copy::{Copy, config};
use crate::world::{TICK, World, seconds};

#[derive(Clone)]
pub struct Packer {
    /// How long a batch takes.
    pub delay: Duration,
    /// What it is packing, and since when.
    work: Option<(Packed, Duration)>,
}

impl Packer {
    /// One to which `payer` leaves all its batches.
    pub fn of(payer: &mut Payer, delay: Duration) -> Self {
        payer.hand_over_from(0);
        Self { delay, work: None }
    }

    /// Begins on what `payer` wants, and returns the batch that it has finished.
    pub fn work(&mut self, now: Duration, payer: &mut Payer) -> Option<Packed> {
        if let Some(packing) = payer.poll_packing() {
            assert!(self.work.replace((packing.pack(), now)).is_none(), "it wants two at once");
        }
        self.work.take_if(|(_, since)| now - *since >= self.delay).map(|(packed, _)| packed)
    }
}

/// A writer whose packer has the keys "a", "b" and "c" for a long time.
fn held_writer(world: &mut World) -> Copy {
    let mut copy = world.start_writer(config(0));
    copy.packer = Some(Packer::of(&mut copy.payer, Duration::MAX));
    copy.pay_together(world.now, &["a", "b", "c"].map(String::from), "data");
    world.run_for(&mut copy, seconds(1));
    assert_eq!((copy.payer.pending().len(), copy.payer.unanswered()), (3, 0));
    copy
}

fn finish(world: &mut World, copy: &mut Copy) {
    copy.packer.as_mut().unwrap().delay = TICK;
    world.run_until(copy, |it| it.payer.pending().is_empty());
}

#[test]
fn a_key_that_is_cancelled_while_its_batch_is_packed_is_not_paid() {
    let mut world = World::new();
    let mut copy = held_writer(&mut world);
    copy.cancel(world.now, "b");
    finish(&mut world, &mut copy);
    assert_eq!(["a", "b", "c"].map(|it| copy.is_saved(it)), [true, false, true]);
}

#[test]
fn a_key_that_a_standby_pays_while_its_batch_is_packed_counts_once() {
    for key in ["a", "b"] {
        let mut world = World::new();
        let mut copy = held_writer(&mut world);
        let mut standby = world.start(config(0));
        world.pay(&mut standby, key);
        world.run_for(&mut copy, seconds(30));
        assert!(copy.is_saved(key));
        finish(&mut world, &mut copy);
        assert_eq!(["a", "b", "c"].map(|it| world.log.count(it)), [1; 3]);
    }
}

#[test]
fn a_batch_that_was_packed_for_former_parties_is_sealed_for_the_new_ones() {
    let mut world = World::new();
    let mut copy = held_writer(&mut world);
    world.log.change_parties();
    finish(&mut world, &mut copy);
    let meanings = world.log.raw_meanings().into_iter().map(|(_, meaning, _)| meaning);
    assert_eq!(meanings.filter(|it| matches!(it, Some(Meaning::Sealed(..)))).count(), 3);
}
