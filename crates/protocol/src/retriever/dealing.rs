//! A mirror that is a coordinator and shards (rule U8).
//!
//! Each is a [`Retriever`]. A coordinator gives its notices and its new slots to a [`Dealer`], and
//! takes leaves in place of batches. A shard has no blocks, and takes notices and slots from its
//! coordinator alone. It fetches, judges and stores them like any other node.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Header, NodeId, Peer, Slot};

use super::state::Retriever;
use crate::policy::parameters::retrieval::dealing::{HEARTBEAT, ROUND};
use crate::policy::retrieval::Dealer;
use crate::retrieval::{Event, Storage, Task};
use crate::timer::Timer;
use crate::wire::dealing::{Deal, MESSAGE_ITEMS, Progress, Report, SURVEY_SLOTS, Standing};
use crate::wire::retrieval::Message;

/// The coordinator's part.
impl Retriever {
    /// Begins to deal if this mirror has shards now, and goes back to downloading if it has none.
    pub(super) fn take_up_shards(&mut self, now: Duration) {
        self.policy.handle_shards(&self.shards);
        let own = self.shards.iter().filter(|(_, mirror)| Peer::Mirror(**mirror) == self.me);
        let own = Vec::from_iter(own.map(|(shard, _)| *shard));
        if own.is_empty() == self.dealer.is_some() {
            self.policy.cancel_all(now);
            self.act();
            self.buffer.begin_again(!own.is_empty());
            self.dealer = self.buffer.deals.then(|| Dealer::new(self.thresholds));
        }
        self.dealer.iter_mut().for_each(|it| it.set_shards(now, &own));
    }

    pub(super) fn handle_reports(&mut self, now: Duration, from: NodeId, reports: Vec<Report>) {
        let Some(dealer) = &mut self.dealer else { return };
        for report in reports {
            if let (true, Report::Kept(leaf)) = (dealer.handle_report(now, from, &report), report) {
                self.buffer.take_leaf(leaf);
            }
        }
    }

    /// Deals the slots that have just been `admitted`, and all else that is due.
    pub(super) fn poll_dealer(
        &mut self,
        admitted: &[(Slot, Header)],
        storage: &dyn Storage,
        timer: &mut Timer,
    ) {
        let Some(dealer) = &mut self.dealer else { return };
        for batch in admitted.iter().filter_map(|(slot, _)| self.buffer.dealt(*slot)) {
            dealer.want(timer.now, batch, false);
        }
        let (ordered, retrieved) = (self.backlog.ordered(), self.buffer.retrieved());
        let progress = Progress { epoch: self.epoch, ordered, retrieved };
        let unheld = dealer.poll(storage.first_slot(), progress, timer);
        if !unheld.is_empty() {
            self.step.start(Task::FindBare(unheld));
        }
        let mut by_shard = BTreeMap::<_, Vec<_>>::new();
        for (shard, deal) in dealer.take_deals() {
            by_shard.entry(shard).or_default().push(deal);
        }
        for (shard, deals) in by_shard {
            for deals in deals.chunks(MESSAGE_ITEMS) {
                self.step.send(Peer::Mirror(shard), Message::Deals(deals.to_vec()));
            }
        }
    }
}

/// The shard's part.
impl Retriever {
    pub(super) fn handle_deal(&mut self, now: Duration, deal: Deal) {
        match deal {
            Deal::Progress(progress) => self.step.events.push(Event::Coordinator(progress)),
            Deal::Fetch(name, holders) => {
                for seat in holders.iter().filter(|it| self.thresholds.contains(*it)) {
                    self.policy.handle_notice(now, seat, &[name]);
                }
            }
            // The keys and the code of a later epoch are unknown here.
            Deal::Keep(batch) if batch.epoch > self.epoch => {}
            Deal::Keep(batch) => {
                if self.buffer.take_deal(*batch, self.sizes.at(batch.slot)) {
                    let batches = [(batch.slot, batch.header)];
                    self.policy.want(now, &batches);
                    self.use_prefetched(now, &batches);
                }
            }
            Deal::Drop(name, slot) => {
                self.policy.forget_prefetched(&name);
                self.prefetched.take(&name);
                if let Some(slot) = slot.filter(|it| self.buffer.forget_deal(*it)) {
                    self.policy.cancel(now, slot);
                }
            }
            Deal::Survey { slots: Range { start, end }, with_leaves } => {
                let slots = start..end.clamp(start, start.plus(SURVEY_SLOTS as u64));
                self.step.start(Task::Survey(slots, with_leaves));
            }
        }
    }

    pub(super) fn poll_reports(&mut self, storage: &dyn Storage, timer: &mut Timer) {
        let mut reports = mem::take(&mut self.reports);
        let Some(coordinator) = self.coordinator() else { return };
        if timer.reached(self.report_at) {
            self.report_at = timer.now + HEARTBEAT;
            timer.reached(self.report_at);
            let stored = storage.standing();
            // It forgets its deals when the number of seats changes.
            let generation = stored.generation.wrapping_add(self.sizes.all().count() as u64);
            reports.push(Report::Standing(Standing { epoch: self.epoch, generation, ..stored }));
        }
        if timer.now >= self.load_at || !reports.is_empty() {
            self.load_at = timer.now + ROUND;
            reports.push(Report::Load(self.policy.load()));
        }
        for reports in reports.chunks(MESSAGE_ITEMS) {
            self.step.send(coordinator, Message::Reports(reports.to_vec()));
        }
    }
}
