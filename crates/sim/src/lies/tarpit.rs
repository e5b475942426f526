//! `tarpit`: a source that attracts requests, and answers each truly and as late as it can.
//!
//! It knows nothing of a reader's timeouts, so that it stays a threat when those change. It holds
//! each request a little longer than the last, until the reader cancels one, and then backs off.
//! For a part of each cycle it answers at once, to look fast. The liars take turns at that.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::Peer;
use tidelog_protocol::retrieval::Input;
use tidelog_protocol::wire::retrieval::{Message, RequestId};

const PROMPT: Duration = Duration::from_secs(3);
const CYCLE: Duration = Duration::from_secs(15);
const FIRST_HOLD: Duration = Duration::from_millis(500);
/// Each answer that was not cancelled adds this to the hold.
const BOLDER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Tarpit(BTreeMap<Peer, Asker>);

struct Asker {
    hold: Duration,
    /// When it last cancelled a request that was held.
    cancelled_at: Duration,
    /// Its requests, each with the time at which it came.
    held: VecDeque<(Duration, RequestId, Input)>,
}

impl Tarpit {
    /// Whether liar `me` is in the slow part of its cycle.
    pub fn is_slow(now: Duration, me: Peer) -> bool {
        (now + PROMPT * me.chunk().0.into()).as_millis() % CYCLE.as_millis() >= PROMPT.as_millis()
    }

    /// Keeps `input` if it is a request, and otherwise hands it back.
    pub fn hold(&mut self, now: Duration, input: Input) -> Option<Input> {
        let Input::Message { from, envelope } = &input else { return Some(input) };
        let new = || Asker { hold: FIRST_HOLD, cancelled_at: now, held: VecDeque::new() };
        let asker = self.0.entry(*from).or_insert_with(new);
        match &envelope.message {
            Message::Request(request) => {
                asker.held.push_back((now, request.id, input));
                return None;
            }
            Message::Cancel(id) => {
                asker.held.retain(|(_, held, _)| held != id);
                // A reader that gives up cancels all its requests, which is one lesson.
                if now > asker.cancelled_at + PROMPT {
                    (asker.hold, asker.cancelled_at) = (FIRST_HOLD.max(asker.hold * 3 / 4), now);
                }
            }
            _ => {}
        }
        Some(input)
    }

    /// The requests to answer now: those that have been held long enough, or else `all`.
    pub fn release(&mut self, now: Duration, all: bool) -> Vec<Input> {
        let mut due = Vec::new();
        for Asker { hold, held, .. } in self.0.values_mut() {
            while let Some((.., request)) = held.pop_front_if(|it| all || now >= it.0 + *hold) {
                *hold += if all { Duration::ZERO } else { BOLDER };
                due.push(request);
            }
        }
        due
    }
}
