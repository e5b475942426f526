//! `lure`: a validator that claims endless room, says that it has accepted everything, and keeps nothing.

use tidelog_api::submit_response::Outcome;
use tidelog_api::{CarryResponse, SubmitResponse, Window, carry_response};
use tidelog_protocol::{CarryNews, Event, Input, Refusal};

use super::strategy::{Context, Strategy};
use super::{Lie, Misbehaviour};

/// Changes what the client port answers.
pub(super) fn boast(misbehaviour: &Misbehaviour, response: &mut SubmitResponse) {
    let lures = misbehaviour.is_on(&Lie::Lure);
    match &mut response.outcome {
        Some(Outcome::Window(window)) if lures => {
            *window = Window { bytes: u64::MAX, spare_bytes: u64::MAX, link_bytes_per_s: u64::MAX };
        }
        Some(Outcome::Refused(refused)) if lures => {
            response.outcome = refused.numbers.map(Outcome::Accepted);
        }
        _ => {}
    }
}

/// The same for a stream of signed batches.
pub(super) fn advise(misbehaviour: &Misbehaviour, response: &mut CarryResponse) {
    if let Some(carry_response::Event::Advice(it)) = &mut response.event
        && misbehaviour.is_on(&Lie::Lure)
    {
        (it.interval_us, it.gives_notice) = (0, false);
        (it.bytes, it.count, it.largest_bytes) = (u32::MAX, u32::MAX, u32::MAX);
        (it.bytes_per_s, it.pace_us, it.delay_us) = (u32::MAX, 0, 0);
    }
}

/// Refuses every submission, so that the port forgets it. [`boast`] tells the client the opposite.
/// It calls every signed batch dispersed.
pub(super) struct Lure;

impl Strategy for Lure {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        cx.events.push(match input {
            Input::Submit { ticket, .. } => Event::Refused { ticket, why: Refusal::Overloaded },
            Input::Carry(stream, it) => Event::Carried(stream, CarryNews::Dispersed(it.digest())),
            other => return Some(other),
        });
        cx.count_lie();
        None
    }
}
