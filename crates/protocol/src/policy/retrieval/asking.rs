//! Who is asked for what (rules R1 and R4).
//!
//! The oldest slot that needs a request goes to the best peer, together with as many later ones as
//! make one piece. So a range of slots costs k − 1 requests for chunks, however many slots it has.
//! Chunks spread the load over all uplinks, and exist the moment a batch is ordered. A whole batch is
//! asked for instead when that is no more bytes, and a peer with time to spare is known to have it.

use std::time::Duration;

use tidelog_core::{Slot, Thresholds, ValidatorId};

use super::downloads::Downloads;
use super::in_flight::InFlight;
use super::search::Search;
use crate::policy::parameters::retrieval::request::MAX_WAIT;
use crate::policy::parameters::retrieval::search::{WHOLE_COST, WHOLE_NEEDED, WHOLE_POSSIBLE};
use crate::timer::Timer;
use crate::wire::retrieval::{ANSWER_BYTES, Form, Question, REQUEST_SLOTS};

/// How many times the bytes of the whole batch its missing chunks are.
fn overhead(thresholds: Thresholds, search: &Search) -> f64 {
    let chunks = search.missing(thresholds) * Form::Chunk.weight(thresholds, &search.header);
    chunks as f64 / Form::Whole.weight(thresholds, &search.header) as f64
}

impl Downloads {
    /// Sends requests while some slot needs one, and the downlink has room.
    pub(super) fn ask(&mut self, retrieved: Slot, in_flight: &mut InFlight, timer: &mut Timer) {
        while let Some(first) = self.next_pending(retrieved)
            && in_flight.has_room(timer)
        {
            self.new_slots_next = first < retrieved;
            match self.whole_source(timer.now, first, in_flight) {
                Some(peer) => self.ask_for_whole(timer.now, peer, first, in_flight),
                None => self.ask_for_chunks(first, in_flight, timer),
            }
        }
    }

    fn next_pending(&mut self, retrieved: Slot) -> Option<Slot> {
        loop {
            let new = self.pending.range(retrieved..).next();
            let slot = *new.filter(|_| self.new_slots_next).or(self.pending.first())?;
            let search = self.searches.get(&slot);
            if search.is_some_and(|search| search.needs_request(self.thresholds)) {
                return Some(slot);
            }
            self.pending.remove(&slot);
        }
    }

    /// The peer to ask for the whole batch at `slot`, if that is the better way to get it.
    fn whole_source(&self, now: Duration, slot: Slot, in_flight: &InFlight) -> Option<ValidatorId> {
        let thresholds = self.thresholds;
        let search = self.searches.get(&slot)?;
        if !suits_whole(thresholds, search) {
            return None;
        }
        let has = |peer| in_flight.has_whole(peer, slot) && !in_flight.is_suspect(peer);
        let is_needed = search.is_relayed() || overhead(thresholds, search) > WHOLE_NEEDED;
        in_flight.best(now, has).filter(|peer| is_needed || in_flight.cost(now, *peer) < WHOLE_COST)
    }

    fn ask_for_whole(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        first: Slot,
        in_flight: &mut InFlight,
    ) {
        let thresholds = self.thresholds;
        let fits = |slot, search: &Search| {
            in_flight.has_whole(peer, slot) && suits_whole(thresholds, search)
        };
        let room = (2 * in_flight.pacer.piece()).min(ANSWER_BYTES);
        let question = self.fill(Form::Whole, first, room, fits, Search::asked_whole);
        in_flight.ask(now, peer, question, MAX_WAIT);
    }

    /// Sends one request that begins with `first`, or ends that slot's round.
    fn ask_for_chunks(&mut self, first: Slot, in_flight: &mut InFlight, timer: &mut Timer) {
        let (now, thresholds) = (timer.now, self.thresholds);
        let Some(search) = self.searches.get_mut(&first) else { return };
        let max_wait = search.max_wait();
        if let Some(suspect) = in_flight.suspect_to_try(now, |peer| search.may_ask(peer)) {
            let form = search.form(thresholds, suspect);
            search.asked(suspect, false);
            let bytes = form.weight(thresholds, &search.header) as u32;
            let question = Question::Batches { form, slots: vec![first], bytes };
            in_flight.ask(now, suspect, question, max_wait);
        }
        let Some(peer) = in_flight.best(now, |peer| search.may_ask(peer)) else {
            let until = now + search.next_round();
            timer.reached(until);
            self.sleeping.insert((until, first));
            return;
        };

        // A suspect may be the best left for `first`, but a slot that has asked nobody can do better.
        let (is_trusted, form) = (!in_flight.is_suspect(peer), search.form(thresholds, peer));
        let kind = |form: Form| (form.owner(peer), form == Form::Unclean);
        let fits = |slot, search: &Search| {
            search.may_ask(peer)
                && kind(search.form(thresholds, peer)) == kind(form)
                && (slot == first || is_trusted || search.is_under_way())
        };
        let question =
            self.fill(form, first, in_flight.pacer.piece(), fits, |it| it.asked(peer, true));
        in_flight.ask(now, peer, question, max_wait);
    }

    /// A question for the pending slots from `first` on that `fit`, up to `room` bytes or one slot.
    fn fill(
        &mut self,
        form: Form,
        first: Slot,
        room: usize,
        fits: impl Fn(Slot, &Search) -> bool,
        note: impl Fn(&mut Search),
    ) -> Question {
        let (mut slots, mut bytes) = (Vec::new(), 0);
        for &slot in self.pending.range(first..).take(REQUEST_SLOTS) {
            if let Some(search) = self.searches.get_mut(&slot)
                && search.needs_request(self.thresholds)
                && fits(slot, search)
            {
                let weight = form.weight(self.thresholds, &search.header);
                if !slots.is_empty() && bytes + weight > room {
                    break;
                }
                note(search);
                slots.push(slot);
                bytes += weight;
            }
        }
        Question::Batches { form, slots, bytes: bytes as u32 }
    }
}

fn suits_whole(thresholds: Thresholds, search: &Search) -> bool {
    search.may_ask_whole()
        && Form::Whole.weight(thresholds, &search.header) <= ANSWER_BYTES
        && (search.is_relayed() || overhead(thresholds, search) > WHOLE_POSSIBLE)
}
