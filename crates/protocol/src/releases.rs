//! The steps that are durable, and wait for the witness (rules X18 and K7).
//!
//! A real validator and the simulator both release through this, so that seeds try the same order.

use std::mem;

use crate::step::{Event, Step};
use crate::wire::WitnessStamp;

/// One incarnation's durable steps, each cut in two. The first part waits only for the step's
/// [basis](Step::basis), and the second for its stamp. Parts of one kind keep their order.
#[derive(Default)]
pub struct Releases {
    /// Each with the counter that the witness must have.
    waiting: Vec<(u64, Step)>,
    newest: Option<WitnessStamp>,
    covered: u64,
}

impl Releases {
    /// Takes the next `step`, whose writes are durable. They stay with its second part.
    pub fn on_durable(&mut self, mut step: Step) {
        self.newest = step.stamp.or(self.newest);
        let first = Step {
            epoch: step.epoch,
            entered: step.entered.take(),
            after_sync: mem::take(&mut step.after_sync),
            to_mirrors: mem::take(&mut step.to_mirrors),
            events: step.events.extract_if(.., |it| !Event::waits_for_witness(it)).collect(),
            ..Step::default()
        };
        let parts = [(step.basis, first), (self.newest.map_or(0, |it| it.counter), step)];
        self.waiting.extend(parts.into_iter().filter(|(_, part)| !part.is_empty()));
    }

    /// The newest stamp that is durable, unless the witness has it.
    pub fn uncovered(&self) -> Option<WitnessStamp> {
        self.newest.filter(|it| it.counter > self.covered)
    }

    /// The witness has `stamp`.
    pub fn on_covered(&mut self, stamp: WitnessStamp) {
        self.covered = self.covered.max(stamp.counter);
    }

    /// The parts that may leave now, in their order.
    pub fn take_due(&mut self) -> Vec<Step> {
        let due = self.waiting.extract_if(.., |(counter, _)| *counter <= self.covered);
        due.map(|(_, part)| part).collect()
    }
}
