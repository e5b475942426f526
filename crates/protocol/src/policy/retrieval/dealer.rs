//! Which shard of a mirror fetches and keeps each batch (rule U8).
//!
//! A batch is dealt once k validators have given notice of it, or else once it is ordered. It goes to
//! the shard that would finish it first, with the names of its holders as those become known. If it
//! is late it goes to a second shard too, unless all links are full, and the slower of the two is
//! told to drop it. A mistake here costs only time, since a slot is retrieved only once some shard
//! has reported its leaf.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Leaf, NodeId, Slot, Thresholds, ValidatorId};

use super::noticed::Noticed;
use super::shards::{Shard, Shards, quickest};
use super::surveys::Surveys;
use crate::policy::parameters::retrieval::dealing::*;
use crate::timer::Timer;
use crate::wire::dealing::{Deal, Ordered, Progress, Report, SURVEY_SLOTS, Standing};
use crate::wire::retrieval::BatchName;

/// One shard's work on one batch.
struct Hand {
    shard: NodeId,
    /// When it began to fetch the batch, or to keep it.
    since: Duration,
    /// How long its bytes alone would then have taken, which for a large batch is longer than usual.
    expected: Duration,
    is_fetched: bool,
    /// Of how many holders it has been told, and whether of the slot.
    told: (usize, bool),
}

/// The order in which batches are dealt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Turn {
    Ordered(Slot),
    Noticed(Duration),
    /// Its slot is retrieved, and its shard has lost it.
    Repair(Slot),
}

struct Batch {
    turn: Turn,
    ordered: Option<Ordered>,
    /// At most two, the newer last.
    hands: Vec<Hand>,
    /// How often it has been late.
    repeats: u32,
}

impl Batch {
    fn is_repair(&self) -> bool {
        matches!(self.turn, Turn::Repair(_))
    }

    /// Gives it to `shard`, and takes it from the older of two others.
    fn hand_to(&mut self, now: Duration, shard: NodeId, expected: Duration) -> Option<NodeId> {
        self.hands.push(Hand { shard, since: now, expected, is_fetched: false, told: (0, false) });
        (self.hands.len() > 2).then(|| self.hands.remove(0).shard)
    }

    fn dropping(&self, name: BatchName) -> Deal {
        Deal::Drop(name, self.ordered.map(|it| it.slot))
    }
}

/// Decides what a coordinator tells its shards.
pub struct Dealer {
    thresholds: Thresholds,
    shards: Shards,
    surveys: Surveys,
    noticed: Noticed,
    /// The batches that no shard has kept yet, and the names of those that have slots.
    batches: BTreeMap<BatchName, Batch>,
    names: BTreeMap<Slot, BatchName>,
    /// How long a shard usually takes to fetch a batch, and to keep one that it has fetched.
    usual: [Duration; 2],
    /// The least that fetching has lately taken, which is with no queues.
    unqueued: Duration,
    /// When a shard last owed a repair.
    repaired_at: Duration,
    /// How many slots that no shard holds are being looked up in the coordinator's own log.
    looking_up: usize,
    last_round: Duration,
    next_heartbeat: Duration,
    deals: Vec<(NodeId, Deal)>,
}

impl Dealer {
    pub fn new(thresholds: Thresholds) -> Self {
        let (shards, surveys, noticed, batches, names, deals) = Default::default();
        let (looking_up, last_round, next_heartbeat) = Default::default();
        Self {
            thresholds,
            shards,
            surveys,
            noticed,
            batches,
            names,
            usual: [LATE, Duration::ZERO],
            unqueued: LATE,
            repaired_at: Duration::ZERO,
            looking_up,
            last_round,
            next_heartbeat,
            deals,
        }
    }

    /// What it has decided since the last call, in order.
    pub fn take_deals(&mut self) -> Vec<(NodeId, Deal)> {
        mem::take(&mut self.deals)
    }

    /// The mirror has these shards from now on.
    pub fn set_shards(&mut self, now: Duration, listed: &[NodeId]) {
        let left = self.shards.extract_if(.., |id, _| !listed.contains(id)).count();
        self.surveys.is_audit_due |= left > 0;
        listed.iter().for_each(|id| _ = self.shards.entry(*id).or_insert(Shard::listed_at(now)));
        self.batches.values_mut().for_each(|it| it.hands.retain(|it| listed.contains(&it.shard)));
    }

    /// The coordinator's log has another length than it knew of, so it asks the shards anew.
    pub fn forget_slots(&mut self) {
        (self.batches, self.names, self.surveys) = Default::default();
        self.shards.values_mut().for_each(|it| it.standing = None);
    }

    /// Repeats all that `shard` may have missed or forgotten.
    pub fn handle_connected(&mut self, shard: NodeId) {
        let hands = self.batches.values_mut().flat_map(|it| &mut it.hands);
        hands.filter(|it| it.shard == shard).for_each(|it| it.told = (0, false));
        self.deals.extend(self.surveys.owed_by(shard).map(|it| (shard, it)));
    }

    /// `from` says that it has its chunks of these batches.
    pub fn handle_notice(&mut self, now: Duration, from: ValidatorId, names: &[BatchName]) {
        for name in names {
            if self.noticed.add(now, from, *name, self.thresholds.k) {
                let batch = Batch {
                    turn: Turn::Noticed(now),
                    ordered: None,
                    hands: Vec::new(),
                    repeats: 0,
                };
                self.batches.entry(*name).or_insert(batch);
            }
        }
    }

    /// This batch is to be kept. It `is_repair` if its slot is retrieved already.
    pub fn want(&mut self, now: Duration, ordered: Ordered, is_repair: bool) {
        let (name, slot) = (BatchName::of(&ordered.header), ordered.slot);
        let turn = if is_repair { Turn::Repair(slot) } else { Turn::Ordered(slot) };
        self.noticed.take(now, name);
        self.names.insert(slot, name);
        let new = Batch { turn, ordered: None, hands: Vec::new(), repeats: 0 };
        let batch = self.batches.entry(name).or_insert(new);
        (batch.turn, batch.ordered) = (turn, Some(ordered));
        batch.hands.iter_mut().filter(|it| it.is_fetched).for_each(|it| it.since = now);
        // Payees wait from here on, so this waits for no round.
        self.tell(name);
    }

    /// Takes note of what a shard reports. Returns whether `from` is one.
    pub fn handle_report(&mut self, now: Duration, from: NodeId, report: &Report) -> bool {
        let Some(shard) = self.shards.get_mut(&from) else { return false };
        (shard.heard_at, shard.is_gone) = (now, false);
        match report {
            Report::Standing(standing) => self.handle_standing(from, *standing),
            Report::Load(load) => shard.load = Some(*load),
            Report::Fetched(name) => self.handle_done(now, from, *name, false),
            Report::Kept(leaf) => self.handle_kept(now, from, leaf),
            Report::Holds(slots, held) => self.surveys.handle_holds(from, slots, held),
        }
        true
    }

    /// Of the slots that [`Self::poll`] has returned, the coordinator's own log lacks these `batches`.
    /// Unless that `is_complete`, some could not be looked up.
    pub fn want_again(&mut self, now: Duration, batches: &[Ordered], is_complete: bool) {
        self.surveys.is_audit_due |= !is_complete;
        self.looking_up = 0;
        batches.iter().for_each(|it| self.want(now, *it, true));
    }

    fn handle_standing(&mut self, from: NodeId, standing: Standing) {
        let before = self.shards.get_mut(&from).and_then(|it| it.standing.replace(standing));
        if before.is_none_or(|it| it.generation != standing.generation) {
            self.surveys.is_audit_due = true;
            self.surveys.uncounted.end = self.surveys.uncounted.end.max(standing.end);
            self.handle_connected(from);
        }
    }

    fn handle_kept(&mut self, now: Duration, from: NodeId, leaf: &Leaf) {
        let fits = |name: &BatchName| self.batches[name].ordered.is_some_and(|it| it.fits(leaf));
        if let Some(name) = self.names.get(&leaf.slot).copied().filter(fits) {
            self.handle_done(now, from, name, true);
            self.batches.remove(&name);
            self.names.remove(&leaf.slot);
        }
    }

    /// `from` has fetched the batch, and has also stored it if it `is_kept`.
    fn handle_done(&mut self, now: Duration, from: NodeId, name: BatchName, is_kept: bool) {
        let Some(batch) = self.batches.get_mut(&name) else { return };
        let (is_repair, dropping) = (batch.is_repair(), batch.dropping(name));
        match batch.hands.iter_mut().find(|it| it.shard == from) {
            Some(hand) if is_kept || !hand.is_fetched => {
                let usual = &mut self.usual[usize::from(hand.is_fetched)];
                if !is_repair {
                    *usual = usual.mul_f64(1.0 - USUAL_WEIGHT)
                        + (now - hand.since).mul_f64(USUAL_WEIGHT);
                }
                (hand.since, hand.is_fetched) = (now, true);
            }
            _ if is_kept => {}
            _ => return,
        }
        let beaten = batch.hands.extract_if(.., |it| it.shard != from);
        self.deals.extend(beaten.map(|it| (it.shard, dropping.clone())));
    }

    /// What a batch costs a shard's link.
    fn weight(&self, name: &BatchName) -> usize {
        self.thresholds.k * name.weight(self.thresholds)
    }

    /// How many slots of the coordinator's log, which has those `retrieved`, may be held by no shard.
    pub fn unheld(&self, retrieved: Range<Slot>) -> u64 {
        (self.looking_up + self.names.range(..retrieved.end).count()) as u64
            + self.surveys.unaudited(retrieved)
    }

    /// Deals what is due. The coordinator's log begins at `first`, and has come as far as `progress`.
    /// Returns slots that no shard holds, which [`Self::want_again`] must follow.
    pub fn poll(&mut self, first: Slot, progress: Progress, timer: &mut Timer) -> Vec<Slot> {
        let now = timer.now;
        if !timer.reached(self.last_round + ROUND) {
            return Vec::new();
        }
        timer.reached(now + ROUND);
        let time = now - mem::replace(&mut self.last_round, now);
        // It must not get used to the queues that repairs make.
        let drift = if now >= self.repaired_at + GONE { UNQUEUED_DRIFT } else { 0.0 };
        self.unqueued = self.usual[0].min(self.unqueued + time.mul_f64(drift));
        for (id, shard) in &mut self.shards {
            // The coordinator may itself have stood still.
            shard.heard_at += time.saturating_sub(LATE).min(now - shard.heard_at);
            if now >= shard.heard_at + GONE && !mem::replace(&mut shard.is_gone, true) {
                self.surveys.is_audit_due = true;
            }
            self.deals
                .extend((now >= self.next_heartbeat).then_some((*id, Deal::Progress(progress))));
        }
        if now >= self.next_heartbeat {
            self.next_heartbeat = now + HEARTBEAT;
        }
        while let Some((name, _)) = self.noticed.pop_expired(now) {
            if self.batches.get(&name).is_some_and(|it| it.ordered.is_none()) {
                self.batches.remove(&name);
            }
        }
        self.deal_all(now);
        let wanted = self.names.last_key_value().map_or(Slot(0), |(slot, _)| slot.next());
        let may_audit =
            self.looking_up == 0 && self.names.range(..progress.retrieved).count() < SURVEY_SLOTS;
        let log = (first..progress.retrieved, wanted);
        let unheld = self.surveys.poll(now, &self.shards, log, may_audit, &mut self.deals);
        self.looking_up += unheld.len();
        unheld
    }

    fn deal_all(&mut self, now: Duration) {
        self.shards.values_mut().for_each(|it| it.owed = 0);
        let (mut turns, unqueued) = (Vec::new(), self.unqueued + REPAIR_DELAY);
        for (name, batch) in &self.batches {
            let weight = self.weight(name);
            for hand in batch.hands.iter().filter(|it| !it.is_fetched) {
                self.shards.entry(hand.shard).and_modify(|it| it.owed += weight);
                self.repaired_at = if batch.is_repair() { now } else { self.repaired_at };
            }
            turns.push((batch.turn, *name));
        }
        turns.sort_unstable();
        // Once one batch finds no room, no later one overtakes it.
        let mut has_room = true;
        for (place, (turn, name)) in turns.into_iter().enumerate() {
            if !self.batches[&name].hands.is_empty() {
                self.deal_again_if_late(now, name, place == 0);
            } else if has_room {
                let may_be_held =
                    matches!(turn, Turn::Ordered(it) if self.surveys.uncounted.contains(&it));
                let is_repair = matches!(turn, Turn::Repair(_));
                let takes_it =
                    |it: &Shard| it.has_room() && (!is_repair || it.is_done_within(unqueued));
                has_room = !may_be_held && self.deal(now, name, takes_it);
            }
            self.tell(name);
        }
    }

    /// Gives the batch to the quickest shard that does not have it, if that is `good_enough`.
    fn deal(
        &mut self,
        now: Duration,
        name: BatchName,
        good_enough: impl Fn(&Shard) -> bool,
    ) -> bool {
        let weight = self.weight(&name);
        let Some(batch) = self.batches.get_mut(&name) else { return false };
        let eligible = |id, shard: &Shard| {
            shard.has_entered(batch.ordered.map_or(0, |it| it.epoch))
                && (!batch.is_repair() || shard.takes_repairs())
                && batch.hands.iter().all(|it| it.shard != id)
        };
        let quickest = quickest(&self.shards, now, weight, eligible);
        let Some(id) = quickest.filter(|id| good_enough(&self.shards[id])) else {
            return false;
        };
        let expected =
            Duration::from_secs_f64((weight as f64 / self.shards[&id].rate()).min(AHEAD));
        self.shards.entry(id).and_modify(|it| (it.owed, it.dealt_at) = (it.owed + weight, now));
        self.deals.extend(batch.hand_to(now, id, expected).map(|it| (it, batch.dropping(name))));
        true
    }

    /// A second deal costs a second download, so it must not take a link from other batches unless
    /// the first shard is far slower. Only the batch that `is_first`, and holds up all others, may.
    fn deal_again_if_late(&mut self, now: Duration, name: BatchName, is_first: bool) {
        let batch = &self.batches[&name];
        let is_stranded = batch.hands.iter().all(|it| !self.shards[&it.shard].is_sound(now));
        if is_stranded && self.deal(now, name, |it| it.is_sound(now)) {
            return;
        }
        let batch = &self.batches[&name];
        let Some(newest) = batch.hands.last() else { return };
        let late = if batch.is_repair() { REPAIR_LATE } else { LATE };
        let usual =
            if newest.is_fetched { self.usual[1] } else { self.usual[0].max(newest.expected) };
        // Waits vary by as much as the shards' queues are long.
        let queues = self.usual[0].saturating_sub(self.unqueued);
        let late = if is_first || newest.is_fetched { late } else { late + queues };
        let wait = (usual + late) * (1 << batch.repeats.min(DOUBLINGS));
        let awaits_slot = newest.is_fetched && batch.ordered.is_none();
        if awaits_slot || now < newest.since + wait {
            return;
        }
        let (weight, unqueued) = (self.weight(&name), self.unqueued + SPARE_DELAY);
        let held_for = self.shards[&newest.shard].time_for(0);
        let is_worth_it = |it: &Shard| {
            is_first || it.is_done_within(unqueued) || FAR_SLOWER * it.time_for(weight) < held_for
        };
        let is_dealt = self.deal(now, name, |it| it.is_sound(now) && is_worth_it(it));
        if !is_dealt && !is_first {
            return;
        }
        let Some(batch) = self.batches.get_mut(&name) else { return };
        batch.repeats += 1;
        // With no other shard to turn to, those that have it are told again. They may have had no room.
        for hand in batch.hands.iter_mut().filter(|_| !is_dealt) {
            (hand.since, hand.told) = (now, (0, false));
        }
    }

    /// Tells the shards that have a batch what they do not know of it yet.
    fn tell(&mut self, name: BatchName) {
        let Some(Batch { hands, ordered, .. }) = self.batches.get_mut(&name) else { return };
        let holders = self.noticed.known.get(&name).map(|it| &it.holders);
        for Hand { shard, is_fetched, told, .. } in hands {
            if let Some(holders) =
                holders.filter(|it| it.len() > told.0 && (told.0 == 0 || !*is_fetched))
            {
                told.0 = holders.len();
                self.deals.push((*shard, Deal::Fetch(name, holders.clone())));
            }
            if let Some(ordered) =
                ordered.filter(|it| !told.1 && self.shards[shard].has_entered(it.epoch))
            {
                told.1 = true;
                self.deals.push((*shard, Deal::Keep(ordered.into())));
            }
        }
    }
}
