//! When each wanted batch is searched for (rules R1 and R4).
//!
//! A slot is first looked up in this validator's own stores. Then it is *new*, until the downlink
//! has room for it and its requests leave. If one of them brings too little, the slot is *short*,
//! and asks others at once. When it has asked everybody it pauses, and begins another round.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Header, Peer, Sizes, Slot};

use super::interface::Action;
use super::plan::Plan;
use super::search::{Pause, Search};
use super::sources::{End, Sources};
use crate::policy::parameters::retrieval::search::*;
use crate::timer::Timer;
use crate::wire::retrieval::Question;

pub(super) struct Downloads {
    sizes: Sizes,
    /// One for each slot that the download buffer is gathering.
    pub searches: BTreeMap<Slot, Search>,
    new: BTreeSet<Slot>,
    /// The length of the batches that nobody has been asked for, as of the last poll.
    pub unasked_bytes: usize,
    short: BTreeSet<Slot>,
    /// The paused slots, by the time at which their pause ends.
    sleeping: BTreeSet<(Duration, Slot)>,
    /// Recalled slots go first every other time, so that neither kind starves the other.
    recalled_first: bool,
    /// The recalls that have slots in `searches`. They take turns, so that a short one need not wait for a long one.
    recalls: VecDeque<Range<Slot>>,
    /// The slots for the next look-up in the own stores, and how many look-ups are under way.
    to_look_up: BTreeSet<Slot>,
    looking_up: usize,
}

impl Downloads {
    pub fn new(sizes: Sizes) -> Self {
        let (searches, new, short, sleeping, to_look_up) = Default::default();
        Self {
            sizes,
            searches,
            new,
            short,
            sleeping,
            unasked_bytes: 0,
            recalled_first: false,
            recalls: VecDeque::new(),
            to_look_up,
            looking_up: 0,
        }
    }

    pub fn start(&mut self, now: Duration, wanted: &[(Slot, Header)]) {
        // An empty batch needs no download.
        for &(slot, header) in wanted.iter().filter(|(_, header)| header.length > 0) {
            let mut search = Search::new(header, self.sizes.at(slot));
            search.pause = Some(Pause::OwnStores);
            self.searches.insert(slot, search);
            self.sleeping.insert((now + LOOK_UP_TIMEOUT, slot));
            self.to_look_up.insert(slot);
        }
    }

    /// Has the search for `slot` wait for the chunks that are on their way, at most `until` then.
    pub fn await_prefetch(&mut self, now: Duration, slot: Slot, until: Duration) {
        if let Some(search) = self.searches.get_mut(&slot) {
            search.pause = Some(Pause::Prefetch);
            self.sleeping.remove(&(now + LOOK_UP_TIMEOUT, slot));
            self.sleeping.insert((until, slot));
        }
    }

    /// No more of those will come.
    pub fn end_prefetch(&mut self, slot: Slot) {
        if let Some(search) = self.searches.get_mut(&slot)
            && search.pause.take_if(|pause| *pause == Pause::Prefetch).is_some()
        {
            self.new.insert(slot);
        }
    }

    pub fn start_recall(&mut self, now: Duration, wanted: &[(Slot, Header)]) {
        if let Some(((first, _), (last, _))) = wanted.first().zip(wanted.last()) {
            self.recalls.retain(|slots| self.searches.range(slots.clone()).next().is_some());
            self.recalls.push_back(*first..last.next());
        }
        self.start(now, wanted);
    }

    /// Starts again on a batch whose whole bytes were false.
    pub fn restart(&mut self, slot: Slot, header: Header) {
        self.searches.insert(slot, Search::by_chunks(header, self.sizes.at(slot)));
        self.short.insert(slot);
    }

    /// Ends the search for `slot`, and cancels the requests that served nothing else.
    pub fn finish(&mut self, now: Duration, slot: Slot, sources: &mut Sources) {
        let Some(search) = self.searches.remove(&slot) else { return };
        self.new.remove(&slot);
        let is_wanted = |question: &Question| match question {
            Question::Batches { slots, .. } => {
                slots.iter().any(|it| self.searches.contains_key(it))
            }
            _ => true,
        };
        search.awaited().for_each(|peer| sources.cancel(now, peer, is_wanted));
    }

    pub fn looked_up(&mut self, slots: &[Slot]) {
        self.looking_up = self.looking_up.saturating_sub(1);
        for slot in slots {
            if let Some(search) = self.searches.get_mut(slot)
                && search.pause.take_if(|pause| *pause == Pause::OwnStores).is_some()
            {
                self.new.insert(*slot);
            }
        }
    }

    /// A request to `peer` for the batches at `slots` has ended.
    pub fn report(&mut self, peer: Peer, slots: &[Slot], end: End) {
        for slot in slots {
            if let Some(search) = self.searches.get_mut(slot) {
                search.ended(peer, end);
                self.short.insert(*slot);
            }
        }
    }

    /// Sends the requests and look-ups that are due. `retrieved` slots are durable here.
    pub fn poll(&mut self, retrieved: Slot, sources: &mut Sources, timer: &mut Timer) {
        self.wake(timer);
        self.send_requests(retrieved, sources, timer);
        let unasked = self.searches.values().rev().take_while(|it| it.may_ask_whole());
        self.unasked_bytes = unasked.map(|it| it.header.length as usize).sum();
        self.to_look_up.retain(|slot| self.searches.contains_key(slot));
        if self.looking_up < LOOK_UPS && !self.to_look_up.is_empty() {
            sources
                .actions
                .push(Action::LookUp(mem::take(&mut self.to_look_up).into_iter().collect()));
            self.looking_up += 1;
        }
    }

    fn send_requests(&mut self, retrieved: Slot, sources: &mut Sources, timer: &mut Timer) {
        let needs = |slot: &Slot| self.searches.get(slot).is_some_and(|it| it.needs() > 0);
        self.short.retain(needs);
        let mut room = (!self.new.is_empty()).then(|| sources.room()).flatten();
        if self.short.is_empty() && room.is_none() {
            return;
        }
        let mut plan = Plan::new(timer.now, sources);
        for slot in mem::take(&mut self.short) {
            if self.ask(slot, &mut plan, sources, timer).is_none() {
                self.short.insert(slot);
            }
        }
        self.recalled_first ^= room.is_some();
        let from =
            if self.recalled_first && room.is_some() { self.next_recall() } else { retrieved };
        while let Some(left) = room
            && let Some(&slot) = self.new.range(from..).next().or(self.new.first())
            && let Some(bytes) = self.ask(slot, &mut plan, sources, timer)
        {
            self.new.remove(&slot);
            room = left.checked_sub(bytes);
        }
        plan.send(timer.now, sources);
    }

    /// Where the recall begins whose turn it is.
    fn next_recall(&mut self) -> Slot {
        let waits = |slots: &Range<Slot>| self.new.range(slots.clone()).next().is_some();
        let Some(place) = self.recalls.iter().position(waits) else { return Slot(0) };
        let start = self.recalls[place].start;
        self.recalls.rotate_left(place + 1);
        start
    }

    /// Adds the requests that `slot` needs to the `plan`, and returns their bytes. `None` if it must wait.
    fn ask(
        &mut self,
        slot: Slot,
        plan: &mut Plan,
        sources: &Sources,
        timer: &mut Timer,
    ) -> Option<usize> {
        let Some(search) = self.searches.get_mut(&slot) else { return Some(0) };
        let bytes = plan.add(slot, search, sources)?;
        if search.needs() > 0 {
            let until = timer.now + search.next_round();
            timer.reached(until);
            self.sleeping.insert((until, slot));
        }
        Some(bytes)
    }

    /// Ends the pauses that are over.
    fn wake(&mut self, timer: &mut Timer) {
        while let Some(&(at, slot)) = self.sleeping.first() {
            if let Some(search) = self.searches.get_mut(&slot).filter(|it| it.pause.is_some()) {
                if !timer.reached(at) {
                    break;
                }
                if search.pause.take() != Some(Pause::NextRound) {
                    self.new.insert(slot);
                } else {
                    // A chunk that no peer had may have turned up in the own stores.
                    self.to_look_up.insert(slot);
                    self.short.insert(slot);
                }
            }
            self.sleeping.pop_first();
        }
    }
}
