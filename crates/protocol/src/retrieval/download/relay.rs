//! Passing a light log from hand to hand in a large committee (rule R10).
//!
//! At n = 128 a batch of 4 KB is 44 chunks, each with a path longer than itself and each read from
//! another disk. If everybody gathered those, it would cost more than ordering does. So in each
//! group of sixteen only the first does. It tells four others how far it has got, they take the
//! batches whole, and each tells four more. A relay that fails costs a wait, and nothing else.

use std::time::Duration;

use tidelog_core::{Slot, Thresholds, ValidatorId};

use crate::retrieval::{Message, Step, Timer};

/// In a smaller committee, chunks are cheap enough.
const LARGE: usize = 64;
const GROUP: usize = 16;
const FAN_OUT: usize = 4;
/// A range is light if it has at least this many slots and at most this many bytes. With fewer, as
/// in a nearly idle cluster, the time that relaying takes would matter more than the work it saves.
const LIGHT: (usize, usize) = (16, 3 << 20);
/// How long a light range waits for the parent.
const WAIT: Duration = Duration::from_secs(3);
/// A parent that has not moved on for this long is not waited for.
const STUCK: Duration = Duration::from_secs(6);
/// Children are told no more often than this.
const SPACING: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Relay {
    parent: Option<ValidatorId>,
    /// How far the parent has retrieved, and when that last changed.
    parents_prefix: Slot,
    parent_moved: Duration,
    children: Vec<ValidatorId>,
    told: Slot,
    tell_after: Duration,
}

impl Relay {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        if thresholds.n < LARGE {
            return Self::default();
        }
        let parent_of = |id: ValidatorId| {
            let place = id.index() % GROUP;
            let parents_place = place.checked_sub(1)? / FAN_OUT;
            Some(id.minus((place - parents_place) as u16))
        };
        let children = thresholds.validators().filter(|id| parent_of(*id) == Some(me)).collect();
        Self { parent: parent_of(me), children, ..Self::default() }
    }

    /// Until when a new range of so many `slots` and `bytes` waits for the parent, if it is relayed.
    pub fn wait(&self, now: Duration, slots: usize, bytes: usize) -> Option<Duration> {
        let is_light = slots >= LIGHT.0 && bytes <= LIGHT.1;
        let is_moving = now < self.parent_moved + STUCK;
        (self.parent.is_some() && is_light && is_moving).then(|| now + WAIT)
    }

    pub fn parent_has(&self, slot: Slot) -> bool {
        slot < self.parents_prefix
    }

    /// `peer` has `retrieved` slots. Says whether that is news of the parent.
    pub fn handle_progress(&mut self, now: Duration, peer: ValidatorId, retrieved: Slot) -> bool {
        let is_news = Some(peer) == self.parent && retrieved != self.parents_prefix;
        if is_news {
            (self.parents_prefix, self.parent_moved) = (retrieved, now);
        }
        is_news
    }

    pub fn poll(&mut self, retrieved: Slot, timer: &mut Timer, step: &mut Step) {
        if retrieved != self.told && !self.children.is_empty() && timer.reached(self.tell_after) {
            (self.told, self.tell_after) = (retrieved, timer.now + SPACING);
            self.children.iter().for_each(|child| step.send(*child, Message::Blank));
        }
    }
}
