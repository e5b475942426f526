//! `lure`: a validator that claims endless room, says that it has accepted everything, and keeps nothing.

use tidelog_api::submit_response::Outcome;
use tidelog_api::{SubmitResponse, Window};
use tidelog_protocol::{Event, Input, Refusal};

use super::liar::{Context, Strategy};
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

/// Refuses every submission, so that the port forgets it. [`boast`] tells the client the opposite.
pub(super) struct Lure;

impl Strategy for Lure {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Submit { ticket, .. } = input else { return Some(input) };
        cx.count_lie();
        cx.events.push(Event::Refused { ticket, why: Refusal::Overloaded });
        None
    }
}
