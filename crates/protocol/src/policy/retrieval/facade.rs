//! All that the retriever may tell the policy or ask of it. The policy is shown only copies and shared
//! references, and the rules check every answer against their own record of its question.

use std::mem;
use std::time::Duration;

use tidelog_core::{Thresholds, ValidatorId};

use super::downloads::Downloads;
use super::fetches::{BlockFetch, LeafFetches};
use super::helpers::Helpers;
use super::interface::{Action, Needs, News};
use super::readers::RecentBlocks;
use super::sources::{Report, Sources};
use crate::timer::Timer;
use crate::wire::retrieval::{Form, Question};

/// Decides whom to ask for what, and when.
pub struct RetrievalPolicy {
    sources: Sources,
    downloads: Downloads,
    helpers: Helpers,
    blocks: BlockFetch,
    leaves: LeafFetches,
    recent: RecentBlocks,
}

impl RetrievalPolicy {
    pub fn new(me: ValidatorId, thresholds: Thresholds) -> Self {
        Self {
            sources: Sources::new(me, thresholds),
            downloads: Downloads::new(thresholds),
            helpers: Helpers::new(me, thresholds),
            blocks: BlockFetch::default(),
            leaves: LeafFetches::default(),
            recent: RecentBlocks::default(),
        }
    }

    pub fn tell(&mut self, now: Duration, news: News) {
        let Self { sources, downloads, .. } = self;
        match news {
            News::Budget(bytes_per_s) => sources.budget = bytes_per_s,
            News::Connected(peer) => sources.handle_connected(now, peer),
            News::Progress(peer, whole) => sources.handle_progress(peer, whole),
            News::Block(first_slot) => self.recent.add(now, first_slot),
            News::Wanted(batches) => downloads.start(now, batches),
            News::FalseBytes(slot, header, source) => {
                downloads.restart(slot, header);
                source.into_iter().for_each(|peer| sources.lied(now, peer));
            }
            News::Unclean(slot, header) => {
                downloads.start(now, &[(slot, header)]);
                downloads.searches.entry(slot).and_modify(|search| search.unclean());
            }
            News::Chunk { slot, from, owner } => {
                if let Some(search) = downloads.searches.get_mut(&slot) {
                    search.got_chunk(downloads.thresholds, from, owner);
                }
            }
            News::LookedUp(slots) => downloads.looked_up(slots),
            News::Unwanted(slots) => {
                while let Some((&slot, _)) = downloads.searches.range(slots.clone()).next() {
                    downloads.finish(slot, sources);
                }
            }
            News::Owed(batches) => self.helpers.start(now, batches),
            News::Settled(slot) => self.helpers.finish(slot),
            News::Reply(from, id, reply) => sources.handle_reply(now, from, id, reply),
            News::Lie(peer) => sources.lied(now, peer),
            News::BlocksFound => self.blocks = BlockFetch::default(),
        }
        self.note_ended_requests();
    }

    /// Whether a peer's `question` is to be answered before those that are not.
    pub fn is_urgent(&self, question: &Question) -> bool {
        self.recent.is_urgent(question)
    }

    /// How many bytes of new slots to take on now. Their own chunks are read at once, and would only
    /// fill the memory if they came long before their turn.
    pub fn bytes_to_admit(&self) -> usize {
        let ahead = self.sources.ahead();
        if self.downloads.unasked_bytes < ahead { ahead } else { 0 }
    }

    /// What to do now, in order.
    pub fn poll(&mut self, now: Duration, needs: &Needs) -> Vec<Action> {
        self.sources.advance(now);
        self.note_ended_requests();
        let (sources, timer) = (&mut self.sources, &mut Timer { now, next: None });
        if let Some(number) = needs.hash {
            for forecast in sources.forecasts(now).iter().filter(|it| it.room > 0) {
                sources.ask(now, forecast.peer, Question::BlockHash(number), 1);
            }
        }
        if let Some(blocks) = needs.blocks {
            self.blocks.poll(now, blocks, sources);
        }
        sources.mirrored = self.recent.first_fresh(now);
        // Restoring goes first, since the validator counts among the f until it is done.
        self.helpers.poll(needs.download_end, sources, timer);
        self.downloads.poll(needs.retrieved, sources, timer);
        self.leaves.poll(&needs.leaves, sources, timer);
        let next = sources.deadlines().map(|it| it.0).chain(timer.next).min();
        sources.actions.extend(next.map(Action::WakeAt));
        mem::take(&mut sources.actions)
    }

    fn note_ended_requests(&mut self) {
        for Report { peer, question, end } in self.sources.reports.drain(..) {
            match &question {
                Question::Batches { form: Form::Coded(_), slots, .. } => {
                    self.helpers.report(peer, slots, end);
                }
                Question::Batches { slots, .. } => self.downloads.report(peer, slots, end),
                Question::Blocks { last, .. } => self.blocks.report(peer, *last, end),
                Question::Leaf { slot, .. } => self.leaves.report(peer, *slot, end),
                Question::BlockHash(_) => {}
            }
        }
    }
}
