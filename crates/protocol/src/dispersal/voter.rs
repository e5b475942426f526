//! Voting on one lane (rules L3, L7 and P6).
//!
//! A vote says only that this validator holds its chunk of that one batch, so a voter may skip
//! batches. An offer beyond the lane's quota waits in a short queue, for time or for a block to
//! free some. So does one that wants a vote as of a block which has not arrived here, and one whose
//! timestamp or beat is yet to come (rules T1 and T5).

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::{
    Batch, BatchId, BlockNumber, Digest, FingerprintedChunk, Header, HeaderPart, Height,
    MAX_TRANSACTION_BYTES, PayerHeader, Quota, Room, Statement, Thresholds, Tip, Vote, chunk_size,
};

use super::vote_limiter::{ORDERED_BURST, VoteLimiter};
use crate::charged_parking::allowance;
use crate::clock::MOST_AHEAD;
use crate::context::Context;
use crate::rate_limiter::batches_per_s;
use crate::step::Write;
use crate::wire::{DispersalMessage, Key, Offer, Record, SignedHeader};

/// The most offers that wait in one lane. An honest owner has fewer than this in flight.
const MOST_WAITING: usize = 34;
/// They have no more bytes than so many of the largest batch, and so many are checked free of charge.
const MOST_LARGE: usize = 8;

/// Whether an owner with these `unordered` batches waits before it seals another. After a stall they are
/// all ordered at once, and voters would slow the lane down for as long as they exceed the burst of any rate.
pub(super) fn is_backlog_full(
    unordered: impl Iterator<Item = Header>,
    quota: Quota,
    thresholds: Thresholds,
) -> bool {
    let (mut batches, mut transactions, mut bytes) = (0, 0, 0);
    for header in unordered {
        batches += 1;
        transactions += u64::from(header.count);
        bytes += u64::from(header.length);
    }
    let seconds = ORDERED_BURST.as_secs();
    batches >= quota.unordered_batches() as u64
        || batches >= seconds * batches_per_s(quota, thresholds)
        || transactions >= seconds * quota.transactions_per_s
        || bytes >= seconds * quota.bytes_per_s
}

/// The most bytes and transactions that a signed batch may have in a lane with this `quota` (rule X6). Voters would
/// hold the lane up after a larger one. Any lane takes a batch of one transaction.
pub(crate) fn largest_carried(quota: Quota) -> (u32, u64) {
    let seconds = ORDERED_BURST.as_secs();
    let bytes =
        (seconds * quota.bytes_per_s).max((Batch::LENGTH_BYTES + MAX_TRANSACTION_BYTES) as u64);
    (bytes.min(quota.largest_batch() as u64) as u32, seconds * quota.transactions_per_s)
}

/// Whether a signed batch has a listed key, format 2 and, unless it is empty, a timestamp (rules X1
/// and T1).
pub(super) fn may_be_carried(cx: &Context, PayerHeader { part, length, .. }: &PayerHeader) -> bool {
    cx.rules().payers.key(part.account, part.term.key).is_some()
        && part.context.is_some_and(|it| *length == 0 || it.timestamp.known().is_some())
}

/// Whether the clock has come to what `header` names (rules T1 and T5).
fn has_come(Context { clock, env, .. }: &mut Context, header: &Header) -> bool {
    header.timestamp().is_none_or(|it| clock.has_reached(env, it, MOST_AHEAD))
        && header.beat().is_none_or(|it| clock.allows_tick(env, it))
}

pub(super) struct Voter {
    /// The lane's tip after this validator's newest block.
    pub ordered: Tip,
    votes: BTreeMap<BatchId, Voted>,
    waiting: VecDeque<Waiting>,
    /// How many more offers it has checked free of charge than it has cast votes.
    unpaid_checks: usize,
    pub rates: VoteLimiter,
    /// Whether proof that the owner signed two headers for one height is on disk.
    pub accused: bool,
}

struct Voted {
    signed: SignedHeader,
    tip: Tip,
    /// Kept so that a repeated offer costs no signing.
    vote: Option<(BlockNumber, Vote)>,
}

struct Waiting {
    signed: SignedHeader,
    chunk: FingerprintedChunk,
    as_of: BlockNumber,
}

impl Voter {
    pub fn new(cx: &Context, ordered: Tip) -> Self {
        let quota = cx.rules().quota(ordered.lane);
        Self {
            ordered,
            votes: BTreeMap::new(),
            waiting: VecDeque::new(),
            unpaid_checks: 0,
            rates: VoteLimiter::new(quota, cx.thresholds()),
            accused: false,
        }
    }

    pub fn restore(&mut self, signed: SignedHeader) {
        self.votes
            .insert(signed.header.id(), Voted { signed, tip: signed.header.tip(), vote: None });
    }

    /// The unordered batch that it voted for at `id`.
    pub fn voted(&self, id: BatchId) -> Option<(&Tip, &Header)> {
        self.votes.get(&id).map(|voted| (&voted.tip, &voted.signed.header))
    }

    pub fn highest(&self) -> Option<SignedHeader> {
        self.votes.values().next_back().map(|voted| voted.signed)
    }

    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn chunk_bytes(&self, cx: &Context) -> usize {
        self.votes.values().map(|it| chunk_size(cx.thresholds(), it.signed.header.length)).sum()
    }

    /// Forgets the votes that are now ordered or void, which frees their allowance.
    pub fn on_ordered(&mut self, cx: &mut Context, ordered: Tip) {
        self.ordered = ordered;
        while let Some(entry) = self.votes.first_entry().filter(|it| *it.key() <= ordered.id()) {
            cx.delete(Key::LaneVote(ordered.lane, entry.remove_entry().0));
        }
    }

    /// Takes up the lane's present part of the spare batches.
    pub fn on_loads(&mut self, cx: &Context) {
        self.rates.set_batches_per_s(cx.now(), cx.env.batches_per_s(self.ordered.lane));
    }

    pub fn forget_all(self, cx: &mut Context) {
        self.votes.keys().for_each(|id| cx.delete(Key::LaneVote(self.ordered.lane, *id)));
    }

    /// Forgets the votes whose chunks it no longer `has`, and says how many those were.
    pub fn forget_lost(&mut self, cx: &mut Context, has: impl Fn(&Header) -> bool) -> usize {
        let is_lost = |it: &Voted| it.signed.header.length > 0 && !has(&it.signed.header);
        let lost = self.votes.extract_if(.., |_, voted| is_lost(voted));
        lost.map(|(id, voted)| cx.delete(Key::LaneVote(voted.tip.lane, id))).count()
    }

    /// The quota pays for checking the offers that get a new vote, and the owner's budget for all
    /// others, beyond a few (rule M5).
    fn admits_check(&mut self, cx: &mut Context) -> bool {
        let is_free = self.unpaid_checks < MOST_LARGE;
        self.unpaid_checks += usize::from(is_free);
        is_free || cx.admits(self.ordered.lane, 4)
    }

    /// Checks an offer from this lane's owner and queues it, unless it comes too late.
    pub fn on_offer(
        &mut self,
        cx: &mut Context,
        offer: Offer,
        has_charter: impl Fn(&Digest) -> bool,
    ) {
        let Offer { signed, chunk, as_of } = offer;
        let (lane, header) = (self.ordered.lane, signed.header);
        if !self.admits_check(cx) {
            return;
        }
        let well_formed = header.lane == lane
            && header.generation.is_of(cx.epoch())
            && match header.height.0 {
                0 => false,
                1 => header == Header::opening_after(cx.origin, lane, header.generation),
                _ => header.length as usize <= cx.rules().quota(lane).largest_batch(),
            };
        let chunk = (well_formed && signed.verify(&*cx.verifier))
            .then(|| chunk.verify(cx.thresholds(), &header, cx.me()))
            .flatten()
            .and_then(|chunk| chunk.verify_row(cx.thresholds(), &header));
        let Some(chunk) = chunk else {
            return cx.env.ignore(lane, "a false offer");
        };
        // The owner may be honest, and have another list of payers. So this earns it no ban.
        let is_allowed = match header.part {
            Some(HeaderPart::Payer(_)) => header.payer().is_some_and(|it| may_be_carried(cx, &it)),
            Some(HeaderPart::Plain(timestamp)) => timestamp.known().is_some(),
            Some(HeaderPart::Charter(hash)) => header.length == 0 && has_charter(&hash),
            Some(HeaderPart::Tick { .. }) | None => header.length == 0,
            Some(HeaderPart::Consent(_)) => false,
        };
        if !is_allowed {
            return;
        }
        self.waiting
            .retain(|it| it.signed != signed && it.signed.header.generation >= header.generation);
        let room = MOST_LARGE * cx.rules().quota(lane).largest_batch() - header.length as usize;
        let bytes = |it: &Waiting| it.signed.header.length as usize;
        while self.waiting.len() >= MOST_WAITING
            || self.waiting.iter().map(bytes).sum::<usize>() > room
        {
            self.waiting.pop_front();
        }
        let place = self.waiting.partition_point(|it| it.signed.header.id() < header.id());
        self.waiting.insert(place, Waiting { signed, chunk, as_of });
    }

    /// Answers the offers that need wait no longer. Returns whether it cast a new vote.
    ///
    /// With no `room`, an offer with a new chunk is dropped, and its owner offers it again. All
    /// others are answered, since they lead to the blocks that free room.
    pub fn drive(&mut self, cx: &mut Context, head: BlockNumber, room: bool) -> bool {
        let (mut voted, mut is_within_rates) = (false, true);
        for offer in std::mem::take(&mut self.waiting) {
            let (header, is_due) = (&offer.signed.header, offer.as_of <= head);
            if is_due && (self.answer_without_new_vote(cx, &offer) || (!room && header.length > 0))
            {
                continue;
            }
            let is_next = is_due && self.has_allowance(cx, header) && has_come(cx, header);
            // Smaller batches must not overtake one that waits for the rates, since none is ordered before it.
            is_within_rates =
                is_within_rates && (!is_next || cx.env.reached(self.rates.ready_at(header)));
            if is_next && is_within_rates {
                self.vote(cx, offer);
                voted = true;
            } else {
                self.waiting.push_back(offer);
            }
        }
        voted
    }

    /// Deals with an offer that is late, repeated or in conflict, and says whether it was.
    fn answer_without_new_vote(&mut self, cx: &mut Context, offer: &Waiting) -> bool {
        let offered = &offer.signed;
        let (lane, id) = (self.ordered.lane, offered.header.id());
        if id <= self.ordered.id() {
            return true;
        }
        if let Some(voted) = self.votes.get(&id) {
            if voted.signed.header == offered.header {
                self.send_vote(cx, id, offer.as_of);
                return true;
            }
            if !std::mem::replace(&mut self.accused, true) {
                tracing::warn!(validator = %lane, height = %id.height, "two headers for one height");
                cx.store(&Record::Equivocation(voted.signed, *offered));
            }
            cx.send(lane, DispersalMessage::Conflict(voted.signed));
            return true;
        }
        let newer = self.highest().filter(|it| it.header.generation > id.generation);
        newer.inspect(|newer| cx.send(lane, DispersalMessage::Conflict(*newer))).is_some()
    }

    /// An opening batch needs no allowance, or a lane that is full of forgotten batches could never
    /// void them (rule L8).
    fn has_allowance(&self, cx: &Context, header: &Header) -> bool {
        let quota = cx.rules().quota(header.lane);
        let Room { batches, bytes } = match header.length {
            // Ticks must pass, since beats end the wait of parked batches.
            0 => allowance(quota),
            _ => cx.charged_parking.leaves(header.lane, quota),
        };
        let lengths = self.votes.values().map(|voted| u64::from(voted.signed.header.length));
        let has_allowance =
            self.votes.len() <= batches && lengths.sum::<u64>() + u64::from(header.length) <= bytes;
        header.height == Height(1) || has_allowance
    }

    fn vote(&mut self, cx: &mut Context, offer: Waiting) {
        let (signed, header) = (offer.signed, offer.signed.header);
        let tip = header.tip();
        let is_new = tip.id() > self.ordered.id() && !self.votes.contains_key(&tip.id());
        assert!(is_new, "a voter votes once for each height (rule L3)");
        if header.height == Height(1) {
            // Anybody can derive an opening header, so one is enough to keep.
            for (id, _) in self.votes.extract_if(.., |id, _| id.height == Height(1)) {
                cx.delete(Key::LaneVote(tip.lane, id));
            }
        }
        self.rates.on_voted(cx.now(), &header);
        self.unpaid_checks = self.unpaid_checks.saturating_sub(1);
        if header.length > 0 {
            cx.write(Write::Chunk(header, offer.chunk.into_chunk()));
        }
        cx.promise(&Record::LaneVote(signed));
        self.restore(signed);
        self.send_vote(cx, tip.id(), offer.as_of);
    }

    /// Sends the owner a vote on the batch at `id`, if it holds its chunk of one.
    pub fn send_vote(&mut self, cx: &mut Context, id: BatchId, as_of: BlockNumber) {
        let Some(Voted { tip, vote, .. }) = self.votes.get_mut(&id) else { return };
        if vote.is_some_and(|(signed_as_of, _)| signed_as_of != as_of) {
            // The quota paid for the first signature only.
            if !cx.admits(tip.lane, 4) {
                return;
            }
            *vote = None;
        }
        let sign = || (as_of, cx.signer.vote(&Statement::Batch { tip: *tip, as_of }));
        let (_, vote) = *vote.get_or_insert_with(sign);
        cx.send(tip.lane, DispersalMessage::vote(tip, as_of, vote));
    }
}
