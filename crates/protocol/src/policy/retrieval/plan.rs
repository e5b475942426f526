//! Dividing some batches among the sources (rule R1).
//!
//! A batch comes whole from one peer that has it, if that is no more bytes and the peer has time.
//! Otherwise its missing chunks come from the peers that would finish soonest. Chunks exist as soon
//! as a batch is ordered and use everybody's uplink, but each carries a path. All that one peer is
//! to give goes into as few requests as will hold it.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::Slot;

use super::search::Search;
use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::sources::{AHEAD, WHOLE_BYTES};
use crate::wire::retrieval::{ANSWER_BYTES, Form, Question, REQUEST_SLOTS};

pub(super) struct Plan {
    forecasts: Vec<Forecast>,
    drafts: Vec<Draft>,
    /// The draft to which more can be added, for each kind of request.
    newest: BTreeMap<Kind, usize>,
}

/// What the batches in one request have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    /// The place of the peer's forecast.
    source: usize,
    form: Form,
    patience: u32,
}

struct Draft {
    kind: Kind,
    slots: Vec<Slot>,
    bytes: usize,
}

impl Plan {
    pub fn new(now: Duration, sources: &Sources) -> Self {
        let mut forecasts = sources.forecasts(now);
        // A source's last request can take only one batch, since it then has no room. So it waits for
        // a second, or a distant validator that has used up its requests would get one batch with each.
        forecasts.iter_mut().filter(|it| it.room == 1).for_each(|it| it.room = 0);
        Self { forecasts, drafts: Vec::new(), newest: BTreeMap::new() }
    }

    /// Finds sources for as much as it can of what `search` needs, and returns how many bytes that is.
    /// `None` if it must wait, because the best of them have as many requests as they may.
    pub fn add(&mut self, slot: Slot, search: &mut Search, sources: &Sources) -> Option<usize> {
        let (code, header, patience) = (search.code, search.header, search.patience);
        if let Some(source) =
            self.forecasts.iter().position(|it| it.is_due_for_trial && it.room > 0)
        {
            self.forecasts[source].is_due_for_trial = false;
            self.draft(Kind { source, form: Form::Chunk, patience: 0 }, slot, search);
        }
        if let Some(source) = self.whole_source(slot, search, sources) {
            search.asked_whole(self.forecasts[source].peer);
            return Some(self.draft(Kind { source, form: Form::Whole, patience }, slot, search));
        }
        let weight = Form::Chunk.weight(code, &header);
        let rank = |(place, it): (usize, &Forecast)| {
            Some((it.time_for(weight), place, it.peer.seat().filter(|seat| search.may_ask(*seat))?))
        };
        let mut ranked = Vec::from_iter(self.forecasts.iter().enumerate().filter_map(rank));
        ranked.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
        ranked.truncate(search.needs());
        if ranked.iter().any(|(_, source, _)| self.forecasts[*source].room == 0) {
            return None;
        }
        let ask = |(_, source, peer)| {
            let form = search.form(peer);
            search.asked(peer, form);
            self.draft(Kind { source, form, patience }, slot, search)
        };
        Some(ranked.into_iter().map(ask).sum())
    }

    fn whole_source(&self, slot: Slot, search: &Search, sources: &Sources) -> Option<usize> {
        let (code, header) = (search.code, &search.header);
        let whole = Form::Whole.weight(code, header);
        let chunks = search.needs() * Form::Chunk.weight(code, header);
        if !search.may_ask_whole()
            || whole > ANSWER_BYTES
            || whole as f64 > WHOLE_BYTES * chunks as f64
        {
            return None;
        }
        // Only the owner has a new batch whole, and then the reader may be in a hurry. It is the
        // more patient, the more of the chunks' bytes would be paths.
        let patience = AHEAD / 2.0 * chunks as f64 / whole as f64;
        let has_time = |it: &Forecast| match sources.offers_whole(it.peer, slot) {
            // A source that shares a thin downlink with all the others looks slow, but is not.
            true => it.is_idle() || it.time_for(whole) < 3.0 * AHEAD,
            false => it.peer == header.lane.into() && it.time_for(whole) < patience,
        };
        let holders =
            self.forecasts.iter().enumerate().filter(|(_, it)| it.room > 0 && has_time(it));
        let times = holders.map(|(place, it)| (place, it.time_for(whole)));
        times.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(place, _)| place)
    }

    fn draft(&mut self, kind: Kind, slot: Slot, search: &Search) -> usize {
        let (forecast, weight) =
            (&mut self.forecasts[kind.source], kind.form.weight(search.code, &search.header));
        forecast.add(weight);
        let fits =
            |it: &&mut Draft| it.bytes + weight <= ANSWER_BYTES && it.slots.len() < REQUEST_SLOTS;
        if let Some(draft) = self.newest.get(&kind).map(|at| &mut self.drafts[*at]).filter(fits) {
            draft.slots.push(slot);
            draft.bytes += weight;
        } else {
            forecast.room -= 1;
            self.newest.insert(kind, self.drafts.len());
            self.drafts.push(Draft { kind, slots: vec![slot], bytes: weight });
        }
        weight
    }

    pub fn send(self, now: Duration, sources: &mut Sources) {
        for Draft { kind: Kind { source, form, patience }, mut slots, bytes } in self.drafts {
            slots.sort_unstable();
            let question = Question::Batches { form, slots, bytes: bytes as u32 };
            sources.ask(now, self.forecasts[source].peer, question, patience);
        }
    }
}
