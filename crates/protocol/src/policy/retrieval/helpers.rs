//! Whom to ask for the own chunks after a loss (rule S7).
//!
//! A *helper* is a mirror or a validator that says it has a batch whole. Each slot is asked of the
//! helper that would answer soonest, and of one after the other until one gives the chunk. With no helper
//! left the batch is rebuilt from k chunks, which is k times the bytes. So a slot first waits until peers
//! have had time to say what they have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_core::{Header, Slot, Thresholds, ValidatorId, ValidatorSet};

use super::interface::Action;
use super::sources::{End, Forecast, Sources};
use crate::policy::parameters::retrieval::schedule::INSPECTION;
use crate::policy::parameters::retrieval::search::CODED_BYTES;
use crate::policy::parameters::retrieval::sources::AHEAD;
use crate::timer::Timer;
use crate::wire::retrieval::{ANSWER_BYTES, Form, Question, REQUEST_SLOTS};

/// How many slots one poll names for rebuilding. If any is taken, another poll follows at once.
const REBUILT_AT_ONCE: usize = 64;

struct Search {
    header: Header,
    since: Duration,
    tried: ValidatorSet,
    /// A helper that was late or lost its connection may be asked again, but that happens only once.
    has_forgiven: bool,
}

#[derive(Default)]
struct Draft {
    slots: Vec<Slot>,
    bytes: usize,
    batch_bytes: usize,
}

pub(super) struct Helpers {
    form: Form,
    thresholds: Thresholds,
    /// Each is asked for, or else is in one of the three sets below.
    searches: BTreeMap<Slot, Search>,
    unasked: BTreeSet<Slot>,
    /// They have no helper, and wait for one or for the download.
    waiting: BTreeSet<Slot>,
    to_rebuild: BTreeSet<Slot>,
    /// When to look again for helpers for those that have none.
    look_at: Duration,
}

impl Helpers {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        let (searches, unasked, waiting, to_rebuild, look_at) = Default::default();
        Self { form: Form::Coded(me), thresholds, searches, unasked, waiting, to_rebuild, look_at }
    }

    pub fn start(&mut self, now: Duration, owed: &[(Slot, Header)]) {
        for &(slot, header) in owed {
            let tried = ValidatorSet::default();
            self.searches.insert(slot, Search { header, since: now, tried, has_forgiven: false });
            self.unasked.insert(slot);
        }
    }

    pub fn finish(&mut self, slot: Slot) {
        self.searches.remove(&slot);
        for set in [&mut self.unasked, &mut self.waiting, &mut self.to_rebuild] {
            set.remove(&slot);
        }
    }

    /// A request to `peer` for the chunks at `slots` has ended.
    pub fn report(&mut self, peer: ValidatorId, slots: &[Slot], end: End) {
        for slot in slots {
            let Some(search) = self.searches.get_mut(slot) else { continue };
            if end == End::Answered || std::mem::replace(&mut search.has_forgiven, true) {
                search.tried.insert(peer);
            }
            self.unasked.insert(*slot);
        }
    }

    /// Sends the requests that there is room for, and names the batches that are to be rebuilt.
    pub fn poll(&mut self, download_end: Slot, sources: &mut Sources, timer: &mut Timer) {
        let now = timer.now;
        if !self.searches.is_empty() && timer.reached(self.look_at) {
            self.look_at = now + INSPECTION;
            self.unasked.append(&mut self.waiting);
            self.unasked.append(&mut self.to_rebuild);
        }
        if !self.unasked.is_empty()
            && let Some(room) = sources.room()
        {
            for (peer, Draft { slots, bytes, .. }) in self.plan(now, room, download_end, sources) {
                let question = Question::Batches { form: self.form, slots, bytes: bytes as u32 };
                sources.ask(now, peer, question, 0);
            }
        }
        let oldest = Vec::from_iter(self.to_rebuild.iter().copied().take(REBUILT_AT_ONCE));
        sources.actions.extend((!oldest.is_empty()).then_some(Action::Rebuild(oldest)));
    }

    /// Divides about `room` bytes of the oldest unasked slots among their helpers.
    fn plan(
        &mut self,
        now: Duration,
        mut room: usize,
        download_end: Slot,
        sources: &Sources,
    ) -> Vec<(ValidatorId, Draft)> {
        let mut helpers = [sources.mirror_forecasts(now), sources.forecasts(now)].concat();
        let mut drafts = Vec::<(ValidatorId, Draft)>::new();
        while room > 0
            && let Some(&slot) = self.unasked.first()
        {
            let Search { header, since, tried, .. } = &self.searches[&slot];
            let (weight, length) =
                (self.form.weight(self.thresholds, header), header.length as usize);
            // A suspect that has rested is given one slot to prove itself with.
            let time = |it: &Forecast| if it.is_due_for_trial { 0.0 } else { it.time_for(weight) };
            let untried = helpers.iter_mut().filter(|it| {
                (!it.is_suspect || it.is_due_for_trial)
                    && !tried.contains(it.peer)
                    && sources.has_whole(it.peer, slot)
            });
            let Some(helper) = untried.min_by(|a, b| time(a).total_cmp(&time(b))) else {
                // Rebuilding is no faster than the download that will come to the slot anyway.
                let is_left = slot < download_end && tried.is_empty();
                let waits = is_left || now < *since + 2 * INSPECTION;
                if waits { &mut self.waiting } else { &mut self.to_rebuild }.insert(slot);
                self.unasked.remove(&slot);
                continue;
            };
            if time(helper) > AHEAD && !helper.is_idle() {
                break;
            }
            let newest = drafts.iter().rposition(|(peer, _)| *peer == helper.peer).filter(|at| {
                let Draft { slots, bytes, batch_bytes } = &drafts[*at].1;
                slots.len() < REQUEST_SLOTS
                    && bytes + weight <= ANSWER_BYTES
                    && batch_bytes + length <= CODED_BYTES
            });
            let at = newest.unwrap_or_else(|| {
                helper.room -= 1;
                drafts.push((helper.peer, Draft::default()));
                drafts.len() - 1
            });
            let (_, draft) = &mut drafts[at];
            draft.slots.push(slot);
            (draft.bytes, draft.batch_bytes) = (draft.bytes + weight, draft.batch_bytes + length);
            helper.is_due_for_trial = false;
            helper.add(weight);
            room = room.saturating_sub(weight);
            self.unasked.remove(&slot);
        }
        drafts
    }
}
