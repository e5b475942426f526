//! Whom to ask for this validator's own chunks, when it has lost them (rule S7).
//!
//! A *helper* is a peer that says that it has the batch whole. A slot is asked of one at a time, and
//! of mirrors first, whose links and processors carry no votes. When no helper is left, or all mirrors and
//! f + 1 validators have failed, the batch is to be rebuilt, which takes k times the bytes.
//!
//! Nobody outside a mirror knows which of its shards has a slot. So they count as one helper: all
//! get the same request at once, and each sends what it has.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_core::{Header, NodeId, Peer, Sizes, Slot, ValidatorId};

use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::helpers::*;
use crate::wire::retrieval::{ANSWER_BYTES, OPEN_REQUESTS, Question, REQUEST_SLOTS, share_weight};

struct Wanted {
    header: Header,
    /// The helpers that were asked, once for each time.
    tried: Vec<Peer>,
    /// How many requests for it are open.
    awaited: usize,
}

/// A peer, or the shards of a mirror under the name of their coordinator.
struct Helper {
    name: Peer,
    is_sharded: bool,
    /// Whom its requests go to. There is at least one.
    members: Vec<Forecast>,
}

impl Helper {
    fn is_busy(&self) -> bool {
        self.members.iter().any(|it| !it.is_suspect && it.room + REQUESTS <= OPEN_REQUESTS)
    }

    fn time(&self) -> f64 {
        self.members.iter().map(|it| it.time_for(0)).fold(f64::MAX, f64::min)
    }
}

pub(super) struct Helpers {
    me: ValidatorId,
    sizes: Sizes,
    /// Every shard, with its coordinator.
    pub shards: BTreeMap<NodeId, NodeId>,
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
        let (shards, wanted, unasked, unhelped, asked_in_vain) = Default::default();
        Self { me, sizes, shards, wanted, unasked, unhelped, asked_in_vain }
    }

    /// Adds what is new, and counts that. Slots that had no helper get another chance, since one may
    /// have turned up.
    pub fn want(&mut self, wanted: &BTreeMap<Slot, Header>) -> usize {
        let before = self.wanted.len();
        for (&slot, &header) in wanted {
            let new = Wanted { header, tried: Vec::new(), awaited: 0 };
            if self.wanted.entry(slot).or_insert(new).awaited == 0 {
                self.unasked.insert(slot);
            }
        }
        self.unhelped.clear();
        self.wanted.len() - before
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
                wanted.awaited = wanted.awaited.saturating_sub(1);
                self.unasked.extend((wanted.awaited == 0).then_some(*slot));
            }
        }
    }

    pub fn handle_shares(&mut self, peer: Peer) {
        self.asked_in_vain.remove(&peer);
    }

    /// Asks for the newest slots, while the link and their helpers have room.
    pub fn poll(&mut self, now: Duration, sources: &mut Sources) {
        let mut helpers = None;
        while let Some(&slot) = self.unasked.last() {
            let owed = sources.owed(|question| matches!(question, Question::Shares { .. }));
            let room = ((sources.ahead() as f64 * PART_OF_AHEAD) as usize).saturating_sub(owed);
            // It waits until a good part is free, so that requests are large.
            let must_wait = |members: usize| owed > 0 && room < owed.min(members * ANSWER_BYTES);
            if must_wait(1) {
                return;
            }
            let all = helpers.get_or_insert_with(|| self.helpers(now, sources));
            let rank = |it: &Helper| {
                let is_in_vain = it.members.iter().all(|it| self.asked_in_vain.contains(&it.peer));
                (is_in_vain, !it.name.is_mirror(), it.is_busy())
            };
            let able = all.iter().filter(|it| self.may_help(it, slot, sources));
            match able.min_by(|a, b| rank(a).cmp(&rank(b)).then(a.time().total_cmp(&b.time()))) {
                Some(helper) if helper.is_busy() || must_wait(helper.members.len()) => return,
                Some(helper) => {
                    self.ask(now, helper, (room / helper.members.len()).min(ANSWER_BYTES), sources);
                    helpers = None;
                }
                None => {
                    self.unasked.remove(&slot);
                    self.unhelped.insert(slot);
                }
            }
        }
    }

    /// A suspect is passed over. Rebuilding gives it its trial (rule R4), but asks no shard.
    fn helpers(&self, now: Duration, sources: &Sources) -> Vec<Helper> {
        let mut helpers = Vec::<Helper>::new();
        for forecast in sources.forecasts(now) {
            let coordinator = match forecast.peer {
                Peer::Mirror(id) => self.shards.get(&id).copied().map(Peer::Mirror),
                Peer::Validator(_) => None,
            };
            let (name, is_sharded) = (coordinator.unwrap_or(forecast.peer), coordinator.is_some());
            if forecast.is_suspect && !(is_sharded && forecast.is_due_for_trial) {
                continue;
            }
            match helpers.iter_mut().find(|it| is_sharded && it.is_sharded && it.name == name) {
                Some(helper) => helper.members.push(forecast),
                None => helpers.push(Helper { name, is_sharded, members: vec![forecast] }),
            }
        }
        helpers
    }

    fn tries(&self, helper: &Helper, slot: Slot) -> usize {
        self.wanted[&slot].tried.iter().filter(|it| **it == helper.name).count()
    }

    fn may_help(&self, helper: &Helper, slot: Slot, sources: &Sources) -> bool {
        if helper.is_sharded {
            return self.tries(helper, slot) < TRIES_AT_SHARDS;
        }
        let validators = self.wanted[&slot].tried.iter().filter(|it| !it.is_mirror());
        sources.has_whole(helper.name, slot)
            && self.tries(helper, slot) == 0
            && (helper.name.is_mirror() || validators.count() <= self.sizes.newest().f)
    }

    /// Asks `helper` for the newest slot, and for as many more as it may have and as fit in the
    /// `room` that each of its members has.
    fn ask(&mut self, now: Duration, helper: &Helper, room: usize, sources: &mut Sources) {
        let mut able = self.unasked.iter().rev().filter(|it| self.may_help(helper, **it, sources));
        let Some(&newest) = able.next() else { return };
        let tries = self.tries(helper, newest);
        // Among how many members the slots are taken to be spread.
        let spread = if tries == 0 { helper.members.len().div_ceil(UNEVEN) } else { 1 };
        let (mut slots, mut bytes, mut coded) = (Vec::new(), 0, 0);
        let (mut total, mut heaviest) = (0, 0);
        for slot in [newest].into_iter().chain(able.copied()) {
            let header = &self.wanted[&slot].header;
            let weight = share_weight(self.sizes.at(slot), header);
            (total, heaviest) = (total + weight, weight.max(heaviest));
            // Each slot takes a byte to say that it is missing.
            let needed = total.min(total / spread + heaviest + slots.len());
            let is_full =
                needed > room || coded >= spread * CODED_BYTES || slots.len() == REQUEST_SLOTS;
            if !slots.is_empty() && (is_full || self.tries(helper, slot) != tries) {
                break;
            }
            slots.push(slot);
            (bytes, coded) = (needed, coded + header.length as usize);
        }
        // The helper reads its stores in slot order.
        slots.reverse();
        for slot in &slots {
            self.unasked.remove(slot);
            self.wanted.entry(*slot).and_modify(|wanted| {
                wanted.tried.push(helper.name);
                wanted.awaited = helper.members.len();
            });
        }
        let question = Question::Shares { seat: self.me, slots, bytes: bytes as u32 };
        let patience = if helper.is_sharded { PATIENCE_WITH_SHARDS } else { 0 };
        for member in &helper.members {
            sources.ask(now, member.peer, question.clone(), patience);
        }
    }
}
