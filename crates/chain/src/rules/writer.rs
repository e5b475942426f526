//! Writing the chain (rules X7, X8 and X10).
//!
//! The invariant: **no batch up to the tip has a pending key,** as far as keys are remembered, and each
//! pending key is in at most one unanswered batch. Those extend the tip, one after the other. So whatever is
//! signed names a chain hash beneath which none of its keys lies.
//!
//! A key gets its outcome only from a batch that is proven to count. That a batch is dead settles nothing,
//! since another copy may hold the same key.
//!
//! A payment that has no meaning in its block (rule T7) is not *had* by that batch. Its key stays
//! pending, and **rests** until it is put behind all others. A key that is cancelled while an unanswered
//! batch pays it **recalls** that batch, and nothing is signed until the batch has counted or is dead.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Batch, CodedBatch, Commitment, CountedBatch, Counting, Digest, MAX_BATCH_BYTES, Parties,
    PayerSigner, Placement, SealError, Signature, SignedBatch, Slot, Term, Thresholds, Timestamp,
    Verifier, ViewKeyring,
};

use super::contents::Contents;
use super::lists::Predecessors;
use super::packing::{Packed, Packing, Selection, Size};
use super::pending::{Backlog, Pending, Postponed};
use super::reader::Proven;
use crate::data::{Link, Number, Request, Signing, Tip, is_takeover};
use crate::window::{IN_DOUBT, WINDOW};

/// What gRPC's libraries take by default, less a page's own fields. A payee that does not ask for parts gets each
/// batch in one page, so none is made larger.
pub const GRPC_PAGE_BYTES: usize = (4 << 20) - 1024;
/// The most that a payment takes in such a page beside its envelope.
pub const GRPC_ENTRY_BYTES: usize = 112;

/// A writer takes over once its clock is this far behind a batch that it has signed, since no
/// carrier would keep that batch until its time (rule T1).
const MOST_CLOCK_FALL: Duration = Duration::from_secs(5);

/// What has become of a key that was offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It is pending from now on.
    New(Number),
    /// It was pending already, perhaps with other data.
    Pending(Number),
    /// The index was not asked at the machine's tip, or the folder is empty and has not read the chain yet.
    Unchecked,
}

/// A batch that this copy has signed, and that may still count.
#[derive(Clone, Debug)]
pub struct Unanswered {
    pub digest: Digest,
    pub signed: SignedBatch,
    pub numbers: Range<Number>,
    pub cancels_below: Number,
    code: Thresholds,
    batch: Batch,
    /// The chain hash after it.
    after: Digest,
    /// The running time at which it was signed, or a later one.
    signed_at: Duration,
    /// Whether one of its keys has been cancelled or postponed since.
    is_recalled: bool,
}

#[derive(Clone)]
pub struct Writer {
    cluster: Arc<dyn Verifier>,
    signer: PayerSigner,
    contents: Contents,
    /// `None` until an empty folder knows where to begin.
    tip: Option<Tip>,
    pending: Pending,
    /// The pending keys below this number rest.
    rests_below: Number,
    unanswered: VecDeque<Unanswered>,
    takeover: Option<(Digest, SignedBatch)>,
    /// The running time at which it learned of the last batch that was no takeover.
    answered_at: Option<Duration>,
    /// The running time from which a batch that extends the tip counts its `elapsed` (rule T6).
    tip_at: Duration,
    is_struck_off: bool,
}

impl Writer {
    pub fn new(
        cluster: Arc<dyn Verifier>,
        signer: PayerSigner,
        view_keys: Arc<ViewKeyring>,
        tip: Option<Tip>,
        mut backlog: Backlog,
    ) -> Self {
        let Backlog { running_time, answered_at, .. } = backlog;
        let signings = std::mem::take(&mut backlog.signings);
        let pending = Pending::restore(backlog);
        let (unanswered, takeover) = Default::default();
        let account = signer.account();
        let payer = cluster.rules().payers.name(account).unwrap_or_default().into();
        let mut writer = Self {
            cluster,
            signer,
            contents: Contents { view_keys, payer, account },
            tip,
            pending,
            rests_below: 0,
            unanswered,
            takeover,
            answered_at,
            tip_at: answered_at.unwrap_or(running_time),
            is_struck_off: false,
        };
        for signing in signings {
            writer.restore(running_time, signing);
        }
        writer.rests_below = writer.unanswered.front().map_or(0, |it| it.numbers.start);
        writer
    }

    fn restore(&mut self, running: Duration, Signing { header, numbers, cancels_below }: Signing) {
        let Some(Tip { term, .. }) = self.tip else { return };
        let extends = Some(header.part.previous) == self.end() && Some(header.part.term) == term;
        if !extends || numbers.start < self.first_unsigned() || self.unanswered.len() == WINDOW {
            return;
        }
        let named = header.part.context.map_or(0, |it| it.parties);
        let parties = self.cluster.party_lists().changed_in(named);
        let selection = Selection { numbers, cancels_below };
        let (lists, envelopes) = (self.cluster.party_lists(), selection.envelopes(&self.pending));
        let batch = parties.and_then(|it| self.contents.batch(lists, it, &envelopes));
        let Some(batch) = batch else { return };
        let signed = SignedBatch { header, bytes: batch.bytes().clone() };
        // It may have counted under an earlier charter, which had its key and its number of seats.
        let is_code = |it: &Thresholds| Commitment::of(*it, batch.bytes()) == header.commitment();
        let code = self.cluster.sizes().all().find(is_code);
        if let Some(code) = code {
            self.remember(running, signed, batch, code, selection);
        }
    }

    pub fn tip(&self) -> Option<&Tip> {
        self.tip.as_ref()
    }

    pub fn pending(&self) -> &Pending {
        &self.pending
    }

    /// Oldest first.
    pub fn unanswered(&self) -> &VecDeque<Unanswered> {
        &self.unanswered
    }

    pub fn takeover(&self) -> Option<&(Digest, SignedBatch)> {
        self.takeover.as_ref()
    }

    /// The digest of a blank batch of its own key. The chain hash omits signatures, so a batch has
    /// its place before a device has signed it.
    pub fn blank(&self) -> Option<Digest> {
        let takeover = self.takeover.iter().map(|(digest, signed)| (*digest, signed));
        let mut all = takeover.chain(self.unanswered.iter().map(|it| (it.digest, &it.signed)));
        let is_own = |it: &SignedBatch| it.header.part.term.key == self.signer.number();
        all.find(|(_, it)| is_blank(it) && is_own(it)).map(|it| it.0)
    }

    /// Gives the batch with `digest` its signature, if it still has that batch.
    pub fn fill_in(&mut self, digest: Digest, signature: Signature) {
        let takeover = self.takeover.iter_mut().map(|(digest, signed)| (*digest, signed));
        let all = takeover.chain(self.unanswered.iter_mut().map(|it| (it.digest, &mut it.signed)));
        all.filter(|it| it.0 == digest).for_each(|(_, it)| it.header.part.signature = signature);
    }

    /// No pending key from this number on rests, or is in an unanswered batch.
    pub fn first_unsigned(&self) -> Number {
        self.unanswered.back().map_or(self.rests_below, |last| last.numbers.end)
    }

    /// The pending keys below this number have had no meaning in a batch that counts.
    pub fn rests_below(&self) -> Number {
        self.rests_below
    }

    /// Those keys.
    pub fn resting(&self) -> impl Iterator<Item = (Number, &Request)> {
        self.pending.within(0..self.rests_below)
    }

    /// Whether the newest takeover is this copy's and of the present format, and no other copy has
    /// written since.
    pub fn is_writer(&self) -> bool {
        let is_ours = |term: Term| term.key == self.signer.number();
        self.tip
            .is_some_and(|tip| tip.is_own && tip.height.is_some() && tip.term.is_some_and(is_ours))
    }

    /// Goes on in a `cluster` with another number of seats or other parties (rules H12 and Y2).
    pub fn resize(&mut self, cluster: Arc<dyn Verifier>) {
        let is_resized = cluster.thresholds() != self.cluster.thresholds();
        self.cluster = cluster;
        if let Some((_, SignedBatch { header, .. })) = self.takeover.take_if(|_| is_resized) {
            self.sign_takeover(header.part.term.counter, header.part.previous);
        }
    }

    /// Whether it has unanswered batches that are recalled, or are of a former code, protocol or
    /// list of parties. They are not sent again, and a takeover shows whether they have counted.
    pub fn is_outdated(&self) -> bool {
        let counting = Counting::of(&*self.cluster);
        let is_current = |it: &Unanswered| {
            it.code == counting.thresholds && it.signed.header.is_current(&counting)
        };
        self.unanswered.front().is_some_and(|it| !is_current(it))
            || self.unanswered.iter().any(|it| it.is_recalled)
    }

    /// The view key without which it can neither write nor read a batch at `slot`, if it lacks that.
    pub fn lack_at(&self, slot: Slot) -> Option<SealError> {
        self.contents.lack(self.cluster.party_lists().at(slot))
    }

    /// The same for new batches.
    pub fn lack(&self) -> Option<SealError> {
        self.contents.lack(self.parties())
    }

    fn parties(&self) -> &Parties {
        self.cluster.party_lists().newest()
    }

    /// Whether its `clock` has fallen far behind the timestamp of an unanswered batch.
    pub fn has_signed_ahead_of(&self, clock: Timestamp) -> bool {
        let mut contexts = self.unanswered.iter().filter_map(|it| it.signed.header.part.context);
        contexts.any(|it| it.timestamp.since(clock) >= MOST_CLOCK_FALL)
    }

    /// Notes that a charter has dropped its key, so that nothing more that it signs can count (rule H1).
    pub fn strike_off(&mut self) {
        (self.is_struck_off, self.takeover) = (true, None);
    }

    pub fn is_struck_off(&self) -> bool {
        self.is_struck_off
    }

    /// The counter with which its key can take over from `term`, if it can.
    pub fn counter_after(&self, term: Option<Term>) -> Option<u64> {
        match term.filter(|term| term.key >= self.signer.number()) {
            _ if self.is_struck_off => None,
            None => Some(0),
            Some(term) if term.key == self.signer.number() => term.counter.checked_add(1),
            Some(_) => None,
        }
    }

    /// Whether a lower key than its own can still sign after `term`.
    pub fn outranks(&self, term: Option<Term>) -> bool {
        let lowest_listed = || {
            let mut payers = self.cluster.rules().payers.iter();
            Some(payers.find(|it| it.account == self.signer.account())?.keys.first()?.number)
        };
        term.map(|it| it.key).or_else(lowest_listed).is_some_and(|it| it < self.signer.number())
    }

    pub fn has_signed(&self, counted: &CountedBatch) -> bool {
        let is_same = |it: &Unanswered| it.signed.header.part.previous == counted.before;
        let own = self.unanswered.iter().find(|it| is_same(it));
        own.is_some_and(|it| it.digest == counted.digest(&*self.cluster))
    }

    /// Gives an empty folder its first tip.
    pub fn begin(&mut self, tip: Tip) {
        self.tip.get_or_insert(tip);
    }

    /// Goes on as with an empty folder, but for its pending keys. What it has signed is read like another's.
    pub fn discard_history(&mut self) {
        (self.tip, self.answered_at) = (None, None);
        self.unanswered.clear();
    }

    /// Drops the pending keys that no unanswered batch has. They get no outcome, and may be given again.
    pub fn withdraw_unsigned(&mut self) {
        let unsigned = self.pending.within(self.first_unsigned()..Number::MAX);
        self.pending.settle(Vec::from_iter(unsigned.map(|(_, request)| request.key())));
    }

    /// Takes a key that no batch has up to the chain hash `absent_at`.
    ///
    /// An empty folder takes none. By the time that it has read the chain, the key's batch could be too old to be read.
    pub fn take(&mut self, now: Duration, request: &Request, absent_at: Digest) -> Admission {
        if let Some(number) = self.pending.number_of(request.key()) {
            return Admission::Pending(number);
        }
        if self.tip.is_none_or(|tip| tip.hash != absent_at) {
            return Admission::Unchecked;
        }
        Admission::New(self.pending.push(request.clone(), Some(now)))
    }

    /// Notes that a key has been taken or cancelled by this time of the `wall` clock.
    pub fn note_intake(&mut self, wall: Timestamp) {
        self.pending.taken_by = wall;
    }

    /// The time to sign by a `wall` clock that carriers find ahead by this `lead`. They may be the
    /// ones that are wrong, so it is never before the keys were taken.
    pub fn time_to_sign(&self, wall: Timestamp, lead: Duration) -> Timestamp {
        wall.minus(lead).max(self.pending.taken_by).min(wall)
    }

    pub fn place_behind(&mut self, number: Number, predecessors: Predecessors) {
        self.pending.place_behind(number, predecessors);
    }

    /// Puts a cancellation in the place of the payment with `number`, and says whether that was pending.
    pub fn cancel(&mut self, number: Number) -> bool {
        let is_new = self.pending.cancel(number);
        if is_new {
            let pays =
                |it: &&mut Unanswered| it.numbers.contains(&number) && number >= it.cancels_below;
            self.unanswered.iter_mut().filter(pays).for_each(|it| it.is_recalled = true);
        }
        is_new
    }

    /// Puts the pending keys with `numbers` and the rest of their lists behind all others.
    pub fn postpone(&mut self, numbers: BTreeSet<Number>) -> Vec<Postponed> {
        let postponed = self.pending.postpone(numbers);
        for batch in &mut self.unanswered {
            batch.is_recalled |= postponed.iter().any(|it| batch.numbers.contains(&it.from));
        }
        postponed
    }

    pub fn may_sign(&self) -> bool {
        let has_keys = self.pending.within(self.first_unsigned()..Number::MAX).next().is_some();
        has_keys
            && self.is_writer()
            && !self.is_outdated()
            && self.takeover.is_none()
            && self.unanswered.len() < WINDOW
            // Keys gather while a slow device signs, and no queue of signatures does.
            && self.unanswered.back().is_none_or(|it| !is_blank(&it.signed))
    }

    /// Selects the oldest keys that no unanswered batch has, as cancellations if they are below
    /// `cancels_below`.
    pub fn select(&self, size: Size, cancels_below: Number) -> Option<Packing> {
        if !self.may_sign() {
            return None;
        }
        let mut keys = self.pending.within(self.first_unsigned()..Number::MAX).peekable();
        let first = keys.peek()?.0;
        let (mut bytes, mut page_bytes, most_bytes) = (0, 0, size.bytes.min(MAX_BATCH_BYTES));
        let fitting = keys.take(size.count.max(1)).take_while(|(number, request)| {
            let length =
                Contents::most_bytes(self.parties(), &request.envelope_at(*number, cancels_below));
            bytes += Batch::LENGTH_BYTES + length;
            page_bytes += GRPC_ENTRY_BYTES + length;
            *number == first || (bytes <= most_bytes && page_bytes <= GRPC_PAGE_BYTES)
        });
        let numbers = first..fitting.last()?.0 + 1;
        let selection = Selection { numbers, cancels_below };
        Some(Packing::new(&self.cluster, &self.contents, &self.pending, selection, size))
    }

    /// Whether the first key of a batch is still the next to be signed.
    pub fn is_next(&self, packed: &Packed) -> bool {
        let next = self.pending.within(self.first_unsigned()..Number::MAX).next();
        next.is_some_and(|(number, _)| number == packed.selection.numbers.start)
    }

    /// Signs a batch that [is next](Self::is_next). It is packed again if its keys or the charter
    /// have changed meanwhile, and at once, so that no run of changes holds it up.
    pub fn sign(&mut self, running: Duration, clock: Timestamp, packed: Packed) -> Option<Signing> {
        if !self.may_sign() || !self.is_next(&packed) {
            return None;
        }
        let Packed { selection, batch, .. } = match packed.holds(&self.cluster, &self.pending) {
            true => packed,
            false => self.select(packed.size, packed.selection.cancels_below)?.pack(),
        };
        let since = self.unanswered.back().map_or(self.tip_at, |last| last.signed_at);
        // Its `elapsed` will age the keys of every batch but the last few, so those must be answered.
        let since = if self.unanswered.len() > IN_DOUBT { running } else { since };
        self.append(since..running, clock, selection, &batch?)
    }

    /// Since when it has been the writer with nothing to do, as far as the chain does not tell that.
    pub fn idle_since(&self) -> Option<Duration> {
        let is_busy =
            !self.pending.is_empty() || !self.unanswered.is_empty() || self.takeover.is_some();
        self.answered_at.filter(|_| self.is_writer() && !is_busy)
    }

    /// Signs an empty batch, which tells other copies for how long it has been idle (rule T6).
    pub fn sign_idle_time(&mut self, running: Duration, clock: Timestamp) -> Option<Signing> {
        let next = self.pending.next_number();
        let selection = Selection { numbers: next..next, cancels_below: 0 };
        let batch = CodedBatch::of(self.cluster.thresholds(), Batch::default());
        self.append(self.idle_since()?..running, clock, selection, &batch)
    }

    /// Signs the next batch. `span` is the running time that it accounts for, and ends now.
    fn append(
        &mut self,
        span: Range<Duration>,
        clock: Timestamp,
        selection: Selection,
        batch: &CodedBatch,
    ) -> Option<Signing> {
        let (counter, previous) = (self.tip?.term?.counter, self.end()?);
        let height = self.tip?.height? + self.unanswered.len() as u64 + 1;
        let elapsed = span.end.saturating_sub(span.start).as_millis() as u64;
        let placement = Placement { counter, previous, elapsed, timestamp: clock, height };
        let signed = self.signer.sign_coded(&Counting::of(&*self.cluster), placement, batch);
        let (header, Selection { numbers, cancels_below }) = (signed.header, selection.clone());
        self.remember(
            span.end,
            signed,
            batch.batch().clone(),
            self.cluster.thresholds(),
            selection,
        );
        Some(Signing { header, numbers, cancels_below })
    }

    /// Signs a takeover above the proven `term`, unless one is unanswered.
    pub fn take_over(&mut self, term: Option<Term>, random: Digest) {
        let Some(counter) = self.counter_after(term).filter(|_| self.takeover.is_none()) else {
            return;
        };
        self.sign_takeover(counter, random);
    }

    fn sign_takeover(&mut self, counter: u64, random: Digest) {
        let counting = Counting::of(&*self.cluster);
        let signed =
            self.signer.sign(&counting, Placement::takeover(counter, random), &Batch::default());
        self.takeover = Some((signed.header.digest(&counting), signed));
    }

    /// Moves the tip over the batch that follows it, and settles that batch's keys.
    pub fn extend(&mut self, running: Duration, proven: Proven) -> Link {
        let age = proven.age();
        let Proven { proof, counted, batch, .. } = proven;
        let (digest, term) = (counted.digest(&*self.cluster), counted.header.part.term);
        let mut is_own = true;
        // A takeover has no `elapsed`, so the next batch takes up the time before it.
        self.answered_at.take_if(|_| !is_takeover(&counted.header));
        self.tip_at = *self.answered_at.get_or_insert(running);
        let keys_in = |batch: &Batch| {
            self.contents.keys(self.cluster.party_lists().at(proof.slot), &proof, batch)
        };
        let (batch, keys) = match self.unanswered.pop_front_if(|it| it.digest == digest) {
            Some(own) => {
                self.tip_at = own.signed_at;
                // The time until now must not age this one.
                if let Some(last) = self.unanswered.get_mut(IN_DOUBT - 1) {
                    last.signed_at = running;
                }
                self.rests_below = own.numbers.end;
                let requests = self.pending.within(own.numbers).map(|(_, request)| request);
                let keys = match own.is_recalled {
                    true => keys_in(&own.batch),
                    false => Contents::own_keys(&proof, &own.batch, requests),
                };
                (own.batch, keys)
            }
            // It has taken the place of the first unanswered batch, so all of those are dead.
            None => {
                // A takeover may count as it was signed before the number of seats changed.
                let counting = Counting::at(&*self.cluster, counted.slot);
                is_own = self
                    .takeover
                    .as_ref()
                    .is_some_and(|(_, own)| own.header.digest(&counting) == digest);
                self.unanswered.clear();
                let batch =
                    batch.expect("the reader passes on another's batch only with its bytes");
                let keys = keys_in(&batch);
                self.pending.withdraw_behind_conflict(&keys);
                (batch, keys)
            }
        };
        self.pending.settle(keys.iter().map(|record| record.key));
        self.takeover.take_if(|(_, own)| own.header.part.term <= term);
        let (hash, next_slot) = (counted.after(&*self.cluster), counted.slot.next());
        let height = counted.header.part.context.map(|it| it.height);
        let tip = *self.tip.insert(Tip { hash, next_slot, term: Some(term), is_own, height });
        Link { proof, batch, keys, age, tip }
    }

    /// The chain hash that the next batch extends.
    fn end(&self) -> Option<Digest> {
        self.unanswered.back().map(|last| last.after).or(self.tip.map(|tip| tip.hash))
    }

    fn remember(
        &mut self,
        signed_at: Duration,
        signed: SignedBatch,
        batch: Batch,
        code: Thresholds,
        Selection { numbers, cancels_below }: Selection,
    ) {
        let (counting, header) =
            (Counting { thresholds: code, ..Counting::of(&*self.cluster) }, signed.header);
        let digest = header.digest(&counting);
        let after = header.chain_after(&counting, &header.part.previous);
        self.unanswered.push_back(Unanswered {
            digest,
            signed,
            numbers,
            cancels_below,
            batch,
            code,
            after,
            signed_at,
            is_recalled: false,
        });
    }
}

/// Whether a device has yet to sign `batch`, so that it cannot be sent.
pub fn is_blank(batch: &SignedBatch) -> bool {
    batch.header.part.signature == Signature::BLANK
}
