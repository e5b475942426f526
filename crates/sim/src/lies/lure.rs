//! `lure` and `dawdle`: a validator that attracts clients, and then fails them.
//!
//! Both claim endless room. `lure` says that it has accepted everything, and keeps nothing. `dawdle`
//! saves everything, but late.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_api::submit_response::Outcome;
use tidelog_api::{SubmitResponse, Window};
use tidelog_protocol::{Event, Input, Refusal};

use super::liar::{Context, Strategy};
use super::{Lie, Misbehaviour};

/// How long `dawdle` holds a submission. That triples the wait, and is too short to get it sent elsewhere.
const HELD_FOR: Duration = Duration::from_millis(1700);

/// Changes what the client port answers.
pub(super) fn boast(misbehaviour: &Misbehaviour, response: &mut SubmitResponse) {
    let lures = misbehaviour.is_on(&Lie::Lure);
    match &mut response.outcome {
        Some(Outcome::Window(window)) if lures || misbehaviour.is_on(&Lie::Dawdle) => {
            *window = Window { bytes: u64::MAX, spare_bytes: u64::MAX };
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

/// The submissions that the orderer has yet to see, each with the time when it will.
#[derive(Default)]
pub(super) struct Dawdle(VecDeque<(Duration, Input)>);

impl Strategy for Dawdle {
    fn hear(&mut self, cx: &mut Context, input: Input) -> Option<Input> {
        let Input::Submit { .. } = input else { return Some(input) };
        cx.count_lie();
        self.0.push_back((cx.now + HELD_FOR, input));
        None
    }

    fn act(&mut self, cx: &mut Context) {
        while let Some((_, input)) = self.0.pop_front_if(|(due, _)| cx.reached(*due)) {
            cx.extra_inputs.push(input);
        }
    }
}
