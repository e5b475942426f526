//! The whole interface of retrieval's policy. Another policy needs these methods and no more.

use std::collections::BTreeMap;
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{BlockNumber, Header, NodeId, Peer, Sizes, Slot, ValidatorId, ValidatorSet};

use super::downloads::Downloads;
use super::fetches::{BlockFetch, LeafFetches};
use super::helpers::Helpers;
use super::interface::{Action, Reply};
use super::prefetch::Prefetch;
use super::readers::RecentBlocks;
use super::search::Search;
use super::sources::{End, Report, Sources};
use crate::timer::Timer;
use crate::wire::dealing::Load;
use crate::wire::retrieval::{BatchName, PREFETCH_TIME, Question, RequestId};

/// Decides whom to ask for what, and when.
pub struct RetrievalPolicy {
    sources: Sources,
    downloads: Downloads,
    prefetch: Prefetch,
    /// One for each search, by its place.
    blocks: BTreeMap<usize, BlockFetch>,
    are_blocks_quick: bool,
    leaves: LeafFetches,
    helpers: Helpers,
    recent: RecentBlocks,
}

/// Peers, the link and time.
impl RetrievalPolicy {
    pub fn new(me: Peer, sizes: &Sizes) -> Self {
        let thresholds = sizes.newest();
        Self {
            sources: Sources::new(me, thresholds),
            downloads: Downloads::new(sizes.clone()),
            prefetch: Prefetch::new(thresholds),
            blocks: BTreeMap::new(),
            are_blocks_quick: false,
            leaves: LeafFetches::default(),
            helpers: Helpers::new(me.chunk(), sizes.clone()),
            recent: RecentBlocks::default(),
        }
    }

    /// What it has decided since the last call, in order.
    pub fn take_actions(&mut self) -> Vec<Action> {
        mem::take(&mut self.sources.actions)
    }

    /// The other validators, and the mirrors that it has heard from.
    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.sources.peers()
    }

    /// The downlink has so many bytes a second for downloads.
    pub fn handle_budget(&mut self, bytes_per_s: f64) {
        self.sources.budget = bytes_per_s;
    }

    /// What each validator says that its link carries.
    pub fn handle_links(&mut self, now: Duration, rates: &[Option<f64>]) {
        self.sources.sparing.handle_links(now, rates);
    }

    /// The round trip to each validator, if it is connected.
    pub fn handle_round_trips(&mut self, round_trips: &[Option<Duration>]) {
        self.sources.handle_round_trips(round_trips);
    }

    /// The cluster has these shards, each with its coordinator.
    pub fn handle_shards(&mut self, shards: &BTreeMap<NodeId, NodeId>) {
        self.helpers.shards.clone_from(shards);
    }

    /// A new connection to `peer` is up, and all that was under way on the old one is lost.
    pub fn handle_connected(&mut self, now: Duration, peer: Peer) {
        self.sources.handle_connected(now, peer);
    }

    /// `peer` says that it has these slots `whole`.
    pub fn handle_progress(&mut self, peer: Peer, whole: Range<Slot>) {
        self.sources.handle_progress(peer, whole);
    }

    /// A new block begins with `first_slot`, and has these `headers`.
    pub fn handle_block(&mut self, now: Duration, first_slot: Slot, headers: &[Header]) {
        self.sources.sparing.handle_block(now, headers);
        self.recent.add(now, first_slot);
        self.sources.fresh_from = self.recent.fresh_from();
    }

    /// Whether a peer's `question` is to be answered before those that are not.
    pub fn is_urgent(&self, question: &Question) -> bool {
        self.recent.is_urgent(question)
    }

    /// Begins a poll: times requests out, and cancels overdue ones that are no longer wanted.
    pub fn advance(&mut self, now: Duration) {
        self.sources.advance(now);
        self.sources.cancel_overdue(|_, question| match question {
            Question::Batches { slots, .. } => {
                !slots.iter().any(|it| self.downloads.searches.contains_key(it))
            }
            Question::Shares { slots, .. } => !slots.iter().any(|it| self.helpers.is_wanted(*it)),
            Question::Unordered { .. } => true,
            Question::Leaf { slot, .. } => !self.leaves.is_wanted(*slot),
            Question::Blocks { .. } | Question::BlockHash(_) => false,
        });
    }

    /// What a shard tells its coordinator of its downloads.
    pub fn load(&self) -> Load {
        let ordered: usize = self.downloads.searches.values().map(Search::arrived).sum();
        let arrived = (ordered + self.prefetch.arrived()) as u64;
        Load { bytes_per_s: self.sources.pace() as u64, arrived }
    }

    /// Ends a poll: sets the timer for the next timeout.
    pub fn set_timer(&self, timer: &mut Timer) {
        let deadlines = self.sources.deadlines(timer.next.unwrap_or(Duration::MAX));
        timer.next = deadlines.into_iter().map(|it| it.0).min().or(timer.next);
    }
}

/// What is wanted.
impl RetrievalPolicy {
    /// How many bytes of new slots to take on now. Their own chunks are read at once, and would only
    /// fill the memory if they came long before their turn.
    pub fn bytes_to_admit(&self) -> usize {
        let ahead = self.sources.ahead();
        if self.downloads.unasked_bytes < ahead { ahead } else { 0 }
    }

    /// These newly ordered batches are wanted.
    pub fn want(&mut self, now: Duration, batches: &[(Slot, Header)]) {
        self.downloads.start(now, batches);
    }

    /// These consecutive batches are recalled together.
    pub fn want_recalled(&mut self, now: Duration, batches: &[(Slot, Header)]) {
        self.downloads.start_recall(now, batches);
    }

    /// This batch is still wanted, because the bytes from `source`, or the own disk, were false.
    pub fn want_again(&mut self, now: Duration, slot: Slot, header: Header, source: Option<Peer>) {
        self.downloads.restart(slot, header);
        if let Some(peer) = source {
            self.sources.lied(now, peer);
        }
    }

    /// This batch is unclean. The search starts again, in the own stores and for `Form::Unclean`.
    pub fn want_unclean(&mut self, now: Duration, slot: Slot, header: Header) {
        self.downloads.start(now, &[(slot, header)]);
        self.downloads.searches.entry(slot).and_modify(|search| search.unclean());
    }

    /// The buffer has the chunk of `owner` at `slot`, which `from` gave.
    pub fn handle_chunk(&mut self, slot: Slot, from: ValidatorId, owner: ValidatorId) {
        if let Some(search) = self.downloads.searches.get_mut(&slot) {
            search.got_chunk(from, owner);
        }
    }

    /// An [`Action::LookUp`] of these slots is done.
    pub fn handle_looked_up(&mut self, slots: &[Slot]) {
        self.downloads.looked_up(slots);
    }

    /// Nothing more is wanted for the batch at `slot`.
    pub fn cancel(&mut self, now: Duration, slot: Slot) {
        self.downloads.finish(now, slot, &mut self.sources);
    }

    /// Nothing more is wanted for any batch so far.
    pub fn cancel_all(&mut self, now: Duration) {
        while let Some((&slot, _)) = self.downloads.searches.first_key_value() {
            self.cancel(now, slot);
        }
    }

    /// Asks for the wanted batches, as far as it is time to. `retrieved` slots are durable here.
    pub fn fetch_batches(&mut self, retrieved: Slot, timer: &mut Timer) {
        // What is ordered goes first, or a mirror on a full link would spend all of it on later batches.
        self.downloads.poll(retrieved, &mut self.sources, timer);
        let is_searched = |slot| self.downloads.searches.contains_key(&slot);
        let given_up = self.prefetch.poll(is_searched, &mut self.sources, timer);
        if !given_up.is_empty() {
            given_up.into_iter().for_each(|slot| self.downloads.end_prefetch(slot));
            self.downloads.poll(retrieved, &mut self.sources, timer);
        }
    }

    /// This validator's shares of these batches are wanted, and perhaps were before. Returns how many were not.
    pub fn want_shares(&mut self, wanted: &BTreeMap<Slot, Header>) -> usize {
        self.helpers.want(wanted)
    }

    /// The share of `slot` is wanted no more.
    pub fn cancel_share(&mut self, slot: Slot) {
        self.helpers.forget(slot);
    }

    /// Asks helpers for the wanted shares, as far as it is time to.
    pub fn fetch_shares(&mut self, now: Duration) {
        self.helpers.poll(now, &mut self.sources);
    }

    /// The newest slot for whose share the batch should be rebuilt. It is named again after the next
    /// [`Self::want_shares`].
    pub fn next_to_rebuild(&mut self) -> Option<Slot> {
        self.helpers.unhelped.pop_last()
    }

    /// Asks every validator for the hash of a block.
    pub fn fetch_hash(&mut self, now: Duration, number: BlockNumber) {
        for forecast in
            self.sources.forecasts(now).iter().filter(|it| it.room > 0 && !it.peer.is_mirror())
        {
            self.sources.ask(now, forecast.peer, Question::BlockHash(number), 1);
        }
    }

    /// Whether the last full answer about blocks came in its usual time, and none was late since.
    /// Otherwise more requests at once would only wait for the same disks or the same link.
    pub fn are_blocks_quick(&self) -> bool {
        self.are_blocks_quick
    }

    /// Goes on asking for the blocks from a first to a last, for the search at this `place`. `false`
    /// once it has asked everybody.
    pub fn fetch_blocks(
        &mut self,
        place: usize,
        blocks: (BlockNumber, BlockNumber),
        timer: &mut Timer,
    ) -> bool {
        self.blocks.entry(place).or_default().poll(blocks, &mut self.sources, timer)
    }

    /// Goes on asking for leaves, each given as its slot and its checkpoint's length and signers.
    pub fn fetch_leaves<'a>(
        &mut self,
        leaves: impl Iterator<Item = (Slot, Slot, &'a ValidatorSet)>,
        timer: &mut Timer,
    ) {
        self.leaves.poll(leaves, &mut self.sources, timer);
    }
}

/// Fetching ahead of the order, at a mirror.
impl RetrievalPolicy {
    /// `from` says that it has its chunks of these batches.
    pub fn handle_notice(&mut self, now: Duration, from: ValidatorId, names: &[BatchName]) {
        names.iter().for_each(|name| self.prefetch.handle_notice(now, from, *name));
    }

    /// It has been asked for one of those, and does not have it.
    pub fn handle_false_notice(&mut self, now: Duration, from: ValidatorId) {
        self.sources.disappointed(now, from.into());
    }

    /// `None` if no more chunks of this batch are wanted, and otherwise its slot if it has one.
    pub fn wants_prefetched(&self, name: &BatchName) -> Option<Option<Slot>> {
        self.prefetch.wants(name)
    }

    /// No more chunks of this batch are wanted after all.
    pub fn forget_prefetched(&mut self, name: &BatchName) {
        self.prefetch.forget(name);
    }

    /// One more of its chunks has come.
    pub fn handle_prefetched(&mut self, name: &BatchName) {
        self.prefetch.handle_chunk(name);
    }

    /// It is the batch at `slot`, which has just been given to [`Self::want`].
    pub fn handle_ordered(&mut self, now: Duration, name: &BatchName, slot: Slot) {
        if self.prefetch.handle_ordered(now, name, slot) {
            self.downloads.await_prefetch(now, slot, now + PREFETCH_TIME);
        }
    }
}

/// How requests fared.
impl RetrievalPolicy {
    pub fn handle_reply(&mut self, now: Duration, from: Peer, id: RequestId, reply: Reply) {
        self.sources.average(now);
        self.sources.handle_reply(now, from, id, reply);
    }

    /// Works through the requests that have ended, up to the next that has an answer to be checked.
    pub fn next_answer(&mut self) -> Option<(Peer, RequestId)> {
        loop {
            let Report { id, peer, question, end, time } = self.sources.reports.pop_front()?;
            // Its search has gone on, and may be waiting for another answer of the same peer.
            if end == End::Overdue {
                return Some((peer, id));
            }
            match (&question, peer.seat()) {
                (Question::Batches { slots, .. }, _) => self.downloads.report(peer, slots, end),
                (Question::Shares { slots, .. }, _) => self.helpers.report(peer, slots),
                (Question::Unordered { names, .. }, Some(seat)) => {
                    self.prefetch.report(time.end, seat, names, time.end - time.start)
                }
                (Question::Blocks { last, .. }, Some(seat)) => {
                    self.are_blocks_quick &= !matches!(end, End::Late(_));
                    self.blocks.values_mut().for_each(|it| it.report(seat, *last, end))
                }
                (Question::Leaf { slot, .. }, Some(seat)) => self.leaves.report(seat, *slot, end),
                (Question::BlockHash(_), _) | (_, None) => {}
            }
            if end == End::Answered {
                return Some((peer, id));
            }
        }
    }

    /// An answer had a lie in it.
    pub fn handle_lie(&mut self, now: Duration, from: Peer) {
        self.sources.lied(now, from);
    }

    /// An answer had shares that were wanted.
    pub fn handle_shares(&mut self, from: Peer) {
        self.helpers.handle_shares(from);
    }

    /// An answer had blocks that the search at `place` wanted. It `is_full` if they were all that fit.
    pub fn handle_blocks(&mut self, now: Duration, place: usize, from: ValidatorId, is_full: bool) {
        let fetch = self.blocks.entry(place).or_default();
        fetch.got_blocks(now, from, is_full);
        fetch.cancel(now, &mut self.sources);
        if is_full {
            self.are_blocks_quick = !fetch.is_patient_enough;
        }
    }
}
