//! What `cheat-clients` does with the signed batches that it is given.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidelog_core::DropReason;
use tidelog_protocol::{CarryNews, CheckedBatch, Event, Input, StreamId};

use super::Misbehaviour;
use super::liar::{Context, Strategy};

pub(super) const TRICKS: &[&str] = &[
    "reordered batch",
    "replayed batch",
    "kept batch",
    "batch called void",
    "batch called too large",
    "batch called invalid",
];
/// How long it keeps a batch before it orders that after all, in milliseconds.
const DELAYS: [u64; 4] = [20, 300, 2000, 5000];
const MOST_KEPT: usize = 16;
/// Its own stream, which outlasts the payer's.
const OWN: StreamId = StreamId { client: u64::MAX, number: u64::MAX };

pub(super) struct Miscarry {
    misbehaviour: Misbehaviour,
    /// What it will order behind its payer's back, and when.
    kept: Vec<(Duration, Box<CheckedBatch>)>,
    /// What it will order after the next batch, which is then truly stale.
    overtaken: Option<Input>,
}

impl Miscarry {
    pub fn new(misbehaviour: Misbehaviour) -> Self {
        Self { misbehaviour, kept: Vec::new(), overtaken: None }
    }
}

impl Strategy for Miscarry {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Carry(stream, batch) = &input else { return Some(input) };
        if let Some(earlier) = self.overtaken.take() {
            cx.extra_inputs.push(earlier);
            return Some(input);
        }
        let Some(trick) = self.misbehaviour.trick(TRICKS, &mut cx.rng) else { return Some(input) };
        if self.kept.len() < MOST_KEPT {
            let delay = Duration::from_millis(*DELAYS.choose(&mut cx.rng)?);
            self.kept.push((cx.now + delay, batch.clone()));
        }
        let why = match trick {
            "batch called void" => DropReason::Void,
            "batch called too large" => DropReason::TooLarge,
            "batch called invalid" => DropReason::Invalid,
            "replayed batch" => return Some(input),
            _ => {
                self.overtaken = (trick == "reordered batch").then_some(input);
                return None;
            }
        };
        cx.events.push(Event::Carried(*stream, CarryNews::Dropped(batch.digest(), why)));
        None
    }

    fn act(&mut self, cx: &mut Context) {
        let due = Vec::from_iter(self.kept.extract_if(.., |(at, _)| cx.reached(*at)));
        cx.extra_inputs.extend(due.into_iter().map(|(_, batch)| Input::Carry(OWN, batch)));
    }
}
