//! Whom to ask for this validator's own chunks, when it has lost them (rule S7).
//!
//! A *helper* is a peer that says that it has the batch whole. A slot is asked of one at a time, and
//! of mirrors first, whose links and processors carry no votes. When no helper is left, or all mirrors and
//! f + 1 validators have failed, the batch is to be rebuilt, which takes k times the bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_core::{Header, Peer, Sizes, Slot, ValidatorId};

use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::helpers::*;
use crate::wire::retrieval::{ANSWER_BYTES, OPEN_REQUESTS, Question, REQUEST_SLOTS, share_weight};

struct Wanted {
    header: Header,
    tried: BTreeSet<Peer>,
    is_awaited: bool,
}

pub(super) struct Helpers {
    me: ValidatorId,
    sizes: Sizes,
    wanted: BTreeMap<Slot, Wanted>,
    /// The slots that wait for their next helper.
    unasked: BTreeSet<Slot>,
    /// The slots that had none.
    pub unhelped: BTreeSet<Slot>,
    /// The peers whose last answer brought nothing. A liar can say at once that it has nothing, and would
    /// otherwise be asked first for ever.
    asked_in_vain: BTreeSet<Peer>,
}

impl Helpers {
    pub fn new(me: ValidatorId, sizes: Sizes) -> Self {
        let (wanted, unasked, unhelped, asked_in_vain) = Default::default();
        Self { me, sizes, wanted, unasked, unhelped, asked_in_vain }
    }

    /// Adds what is new. Slots that had no helper get another chance, since one may have turned up.
    pub fn want(&mut self, wanted: &BTreeMap<Slot, Header>) {
        for (&slot, &header) in wanted {
            let new = Wanted { header, tried: BTreeSet::new(), is_awaited: false };
            if !self.wanted.entry(slot).or_insert(new).is_awaited {
                self.unasked.insert(slot);
            }
        }
        self.unhelped.clear();
    }

    pub fn is_wanted(&self, slot: Slot) -> bool {
        self.wanted.contains_key(&slot)
    }

    pub fn forget(&mut self, slot: Slot) {
        self.wanted.remove(&slot);
        self.unasked.remove(&slot);
        self.unhelped.remove(&slot);
    }

    /// The request to `peer` for `slots` has ended. Those that it has brought are forgotten before the next poll.
    pub fn report(&mut self, peer: Peer, slots: &[Slot]) {
        self.asked_in_vain.insert(peer);
        for slot in slots {
            if let Some(wanted) = self.wanted.get_mut(slot) {
                wanted.is_awaited = false;
                self.unasked.insert(*slot);
            }
        }
    }

    pub fn handle_shares(&mut self, peer: Peer) {
        self.asked_in_vain.remove(&peer);
    }

    /// Asks for the newest slots, while the link and their helpers have room.
    pub fn poll(&mut self, now: Duration, sources: &mut Sources) {
        let mut forecasts = Vec::new();
        while let Some(&slot) = self.unasked.last() {
            let owed = sources.owed(|question| matches!(question, Question::Shares { .. }));
            let room = ((sources.ahead() as f64 * PART_OF_AHEAD) as usize).saturating_sub(owed);
            // It waits until a good part is free, so that requests are large.
            if owed > 0 && room < ANSWER_BYTES.min(owed) {
                return;
            }
            if forecasts.is_empty() {
                forecasts = sources.forecasts(now);
            }
            let helpers = forecasts.iter().filter(|it| self.may_help(it, slot, sources));
            let is_busy = |it: &Forecast| it.room + REQUESTS <= OPEN_REQUESTS;
            let rank = |it: &Forecast| {
                (self.asked_in_vain.contains(&it.peer), !it.peer.is_mirror(), is_busy(it))
            };
            match helpers
                .min_by(|a, b| rank(a).cmp(&rank(b)).then(a.time_for(0).total_cmp(&b.time_for(0))))
            {
                Some(helper) if is_busy(helper) => return,
                Some(helper) => {
                    self.ask(now, helper, room.min(ANSWER_BYTES), sources);
                    forecasts.clear();
                }
                None => {
                    self.unasked.remove(&slot);
                    self.unhelped.insert(slot);
                }
            }
        }
    }

    /// A suspect is passed over. Rebuilding gives it its trial (rule R4).
    fn may_help(&self, peer: &Forecast, slot: Slot, sources: &Sources) -> bool {
        let tried = &self.wanted[&slot].tried;
        !peer.is_suspect
            && sources.has_whole(peer.peer, slot)
            && !tried.contains(&peer.peer)
            && (peer.peer.is_mirror()
                || tried.iter().filter(|it| !it.is_mirror()).count() <= self.sizes.newest().f)
    }

    /// Asks `helper` for the newest slot, and for as many more as it may have and as fit in `room`.
    fn ask(&mut self, now: Duration, helper: &Forecast, room: usize, sources: &mut Sources) {
        let (mut slots, mut bytes, mut coded) = (Vec::new(), 0, 0);
        for &slot in self.unasked.iter().rev().filter(|it| self.may_help(helper, **it, sources)) {
            let header = &self.wanted[&slot].header;
            let weight = share_weight(self.sizes.at(slot), header);
            let is_full =
                bytes + weight > room || coded >= CODED_BYTES || slots.len() == REQUEST_SLOTS;
            if is_full && !slots.is_empty() {
                break;
            }
            slots.push(slot);
            (bytes, coded) = (bytes + weight, coded + header.length as usize);
        }
        // The helper reads its stores in slot order.
        slots.reverse();
        for slot in &slots {
            self.unasked.remove(slot);
            self.wanted.entry(*slot).and_modify(|wanted| {
                wanted.tried.insert(helper.peer);
                wanted.is_awaited = true;
            });
        }
        let question = Question::Shares { seat: self.me, slots, bytes: bytes as u32 };
        sources.ask(now, helper.peer, question, 0);
    }
}
