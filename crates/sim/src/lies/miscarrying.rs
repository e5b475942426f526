//! What `cheat-clients` does with the signed batches that it is given.

use std::time::Duration;

use rand::seq::IndexedRandom;
use tidelog_core::{Counting, Digest, DropReason};
use tidelog_protocol::{CarryNews, CheckedBatch, Event, Input, StreamId};

use super::Misbehaviour;
use super::false_carrying::STALE_PROOF;
use super::strategy::{Context, Strategy};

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
    /// The stream whose next batch is to overtake one that it keeps.
    overtaken: Option<StreamId>,
    /// That batch. It is ordered twice, so that one copy is parked and the other is truly stale.
    doubled: Option<(StreamId, Digest)>,
}

impl Miscarry {
    pub fn new(misbehaviour: Misbehaviour) -> Self {
        Self { misbehaviour, kept: Vec::new(), overtaken: None, doubled: None }
    }

    fn answer_with_stale_copy(&mut self, cx: &mut Context) -> Option<()> {
        let ((stream, digest), full) = (self.doubled?, cx.block.clone()?);
        let counting = Counting::of(&*cx.setup.verifier);
        let mut stale = full.slots().filter(|(slot, _)| full.mark(*slot).is_none());
        let (slot, _) =
            stale.find(|(_, it)| it.payer().is_some_and(|it| it.digest(&counting) == digest))?;
        cx.events.push(Event::Carried(stream, CarryNews::Ordered(digest, slot)));
        cx.extra_inputs.push(Input::Prove { slot, block: full.block.number });
        self.doubled = None;
        Some(())
    }
}

impl Strategy for Miscarry {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Carry(stream, batch) = &input else { return Some(input) };
        if self.overtaken.take() == Some(*stream) {
            self.doubled = Some((*stream, batch.digest()));
            cx.extra_inputs.extend([(); 2].map(|()| Input::Carry(OWN, batch.clone())));
            return None;
        }
        // Only reordering gives it a stale proof to falsify. Once that trick alone is left, it does nothing else.
        let lacks_stale = self.misbehaviour.unplayed_tricks() == STALE_PROOF;
        let (tricks, delays) =
            if lacks_stale { (&TRICKS[..1], &DELAYS[2..]) } else { (TRICKS, &DELAYS[..]) };
        let Some(trick) = self.misbehaviour.trick(tricks, &mut cx.rng) else { return Some(input) };
        if self.kept.len() < MOST_KEPT {
            let delay = Duration::from_millis(*delays.choose(&mut cx.rng)?);
            self.kept.push((cx.now + delay, batch.clone()));
        }
        let why = match trick {
            "batch called void" => DropReason::Void,
            "batch called too large" => DropReason::TooLarge,
            "batch called invalid" => DropReason::Invalid,
            "replayed batch" => return Some(input),
            _ => {
                self.overtaken = (trick == "reordered batch").then_some(*stream);
                return None;
            }
        };
        cx.events.push(Event::Carried(*stream, CarryNews::Dropped(batch.digest(), why)));
        None
    }

    fn act(&mut self, cx: &mut Context) {
        self.answer_with_stale_copy(cx);
        let due = Vec::from_iter(self.kept.extract_if(.., |(at, _)| cx.reached(*at)));
        cx.extra_inputs.extend(due.into_iter().map(|(_, batch)| Input::Carry(OWN, batch)));
    }
}
