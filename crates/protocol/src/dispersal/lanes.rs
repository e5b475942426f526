//! What a validator knows about the unordered end of every lane. Agreement and the ledger ask
//! here which tips they may rely on, and for the headers behind them.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::{
    BatchId, BlockNumber, Digest, Fences, FullBlock, Header, Height, Lease, Tip, ValidatorId,
    ValidatorSet,
};

use super::certificates::{Certificates, Held};
use super::voter::Voter;
use crate::context::Context;
use crate::wire::{AvailabilityCertificate, DispersalMessage, Key, Offer, Record, SignedHeader};

/// After this many versions there are about half as many new claims.
const VERIFY_AFTER: u64 = 16;

pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    /// The fences after each of the last W blocks, and never none. Every certificate in `lanes`
    /// [is usable](is_usable) at the newest.
    fences: BTreeMap<BlockNumber, Fences>,
    /// The lanes with an offer that waits.
    waiting: ValidatorSet,
    /// Rises whenever more tips may be relied on than before.
    version: u64,
    /// The version at which all claims were last verified ahead of a proposal.
    verified_at: u64,
}

/// Which of the owners' unverified certificates to verify.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claims {
    All,
    /// At most so many, of which each lane has an equal share, from its lowest on (rule V8).
    Lowest(usize),
    /// Those of the batches that it has not voted for, without which it cannot vouch (rule L5).
    Needed,
    /// None, so that it may be unable to vote for its own proposal (rule V8).
    None,
}

/// How far some lanes have certificates.
pub(crate) struct Certified {
    pub tips: Vec<Tip>,
    /// Those on the way to the tips that have been verified.
    pub certificates: Vec<AvailabilityCertificate>,
    /// The lanes that have others.
    pub unverified: ValidatorSet,
}

struct Lane {
    voter: Voter,
    certificates: Certificates,
    /// What the last W blocks have taken of it. An open instance's cut may name any of those.
    past: VecDeque<(BlockNumber, Tip)>,
    /// The highest batch whose offer it has called too late.
    too_late: BatchId,
}

/// Whether `certificate` is good in every instance that the `head` with these `fences` opens.
fn is_usable(
    cx: &Context,
    certificate: &AvailabilityCertificate,
    (head, fences): (BlockNumber, &Fences),
) -> bool {
    certificate.counts(cx.thresholds(), fences) && !cx.is_expiring(&certificate.header.nonce, head)
}

/// At `most` so many of `tips`, which come lane by lane and highest first. Lanes take turns, each
/// from its lowest on.
fn lowest(tips: &[Tip], most: usize) -> Vec<Tip> {
    let lanes = tips.chunk_by(|a, b| a.lane == b.lane);
    let mut turns = Vec::from_iter(lanes.flat_map(|lane| lane.iter().rev().enumerate()));
    turns.sort_by_key(|(turn, _)| *turn);
    let mut picked = Vec::from_iter(turns.into_iter().take(most).map(|(_, tip)| *tip));
    picked.sort_by_key(|tip| tip.lane);
    picked
}

impl Lanes {
    /// Takes the lanes up where the `recent` blocks, oldest first, and the records leave them.
    pub fn new(cx: &Context, records: &[Record], recent: &[&FullBlock]) -> Self {
        let head = recent.last().expect("there is always a head");
        let fences = recent.iter().map(|it| (it.block.number, it.fences.clone())).collect();
        let lane = |tip: &Tip| Lane {
            voter: Voter::new(cx, *tip),
            certificates: Certificates::new(cx, tip.id()),
            past: VecDeque::new(),
            too_late: BatchId::default(),
        };
        let mut lanes: Vec<_> = head.tips.iter().map(lane).collect();
        for record in records {
            match record {
                Record::LaneVote(signed) => {
                    lanes[signed.header.lane.index()].voter.restore(*signed)
                }
                Record::Equivocation(signed, _) => {
                    lanes[signed.header.lane.index()].voter.accused = true
                }
                _ => {}
            }
        }
        Self { lanes, fences, waiting: ValidatorSet::default(), version: 0, verified_at: 0 }
    }

    /// Drops all votes and certificates, and begins anew from the `first` block of an epoch. A seat whose key
    /// has `changed` is accused of nothing (rule H7).
    pub fn enter(&mut self, cx: &mut Context, first: &FullBlock, changed: &ValidatorSet) {
        let old = std::mem::replace(self, Self::new(cx, &[], &[first]));
        for Lane { voter, .. } in old.lanes {
            let owner = voter.ordered.lane;
            if !changed.contains(owner) {
                self.lanes[owner.index()].voter.accused = voter.accused;
            }
            voter.forget_all(cx);
        }
        changed.iter().for_each(|seat| cx.delete(Key::Equivocation(seat)));
    }

    fn head(&self) -> (BlockNumber, &Fences) {
        let (number, fences) = self.fences.last_key_value().expect("there is always a head");
        (*number, fences)
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// Checks an offer, and queues it for a vote. `has_charter` says which charters are checked and stored.
    pub fn on_offer(
        &mut self,
        cx: &mut Context,
        owner: ValidatorId,
        offer: Offer,
        has_charter: impl Fn(&Digest) -> bool,
    ) {
        let Lane { voter, certificates, too_late, .. } = &mut self.lanes[owner.index()];
        let header = &offer.signed.header;
        let is_ordered = header.height.0 > 0 && header.id() <= voter.ordered.id();
        if !is_ordered && !certificates.supersedes(header) {
            self.waiting.insert(owner);
            voter.on_offer(cx, offer, has_charter);
        } else if header.id() > *too_late {
            // Silence would make the owner take it for stuck, and leave it out of many batches (rule D2).
            *too_late = header.id();
            cx.send_now([owner], DispersalMessage::TooLate(header.id()));
        }
    }

    pub fn on_want_vote(
        &mut self,
        cx: &mut Context,
        owner: ValidatorId,
        id: BatchId,
        as_of: BlockNumber,
    ) {
        if as_of <= self.head().0 && cx.admits(owner, 1) {
            self.lanes[owner.index()].voter.send_vote(cx, id, as_of);
        }
    }

    /// A certificate from the owner is kept as a claim. Any other is verified now, or a liar could
    /// displace a lane's true certificates with false ones. So is one that replaces a verified one.
    /// A claim keeps out only its equal, since it may be false and not be found out for a long time.
    pub fn on_certificate(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        certificate: AvailabilityCertificate,
    ) {
        let (owner, tip) = (certificate.header.lane, certificate.header.tip());
        let (Lane { voter, certificates, .. }, head @ (_, fences)) =
            (&self.lanes[owner.index()], self.head());
        let (relayed, held) = (from != owner, certificates.of(&tip));
        if tip.id() <= voter.ordered.id()
            || held
                .is_some_and(|held| (relayed && held.verified) || held.certificate == certificate)
            || !is_usable(cx, &certificate, head)
        {
            return;
        }
        let verify = from != cx.me() && (relayed || held.is_some_and(|held| held.verified));
        if verify {
            if !cx.may_verify_for(from) {
                return;
            }
            if !AvailabilityCertificate::verify_all(&*cx.verifier, fences, [&certificate]) {
                return cx.env.ignore(from, "a false certificate");
            }
        }
        let certificates = &mut self.lanes[owner.index()].certificates;
        self.version += u64::from(certificates.add(certificate, verify || from == cx.me()));
        // The lane's quota bounds what is news, and a leader must take all that is forwarded (V3).
        if verify && !(relayed && certificates.of(&tip).is_some()) {
            cx.verified_in_vain(from, 1);
        }
    }

    pub fn on_block(&mut self, cx: &mut Context, block: &FullBlock) {
        let (head, fenced) = (block.block.number, *self.head().1 != block.fences);
        // A batch is charged once, by the block that takes it from its lane (rule L7).
        let is_new = |it: &Header| it.id() > self.lanes[it.lane.index()].voter.ordered.id();
        let taken = Vec::from_iter(block.kept_headers().copied().filter(is_new));
        cx.env.loads.on_ordered(&taken);
        for (lane, tip) in self.lanes.iter_mut().zip(&block.tips) {
            lane.voter.on_loads(cx);
            while lane.past.pop_front_if(|it| it.0.plus(cx.env.window()) <= head).is_some() {}
            if lane.voter.ordered != *tip {
                lane.voter.on_ordered(cx, *tip);
                lane.certificates.on_ordered(tip.id());
            }
            let is_expiring = |held: &Held| cx.is_expiring(&held.certificate.header.nonce, head);
            if fenced || lane.certificates.all().any(is_expiring) {
                lane.certificates.retain(|it| is_usable(cx, it, (head, &block.fences)));
            }
        }
        for header in &taken {
            let lane = &mut self.lanes[header.lane.index()];
            lane.voter.rates.on_ordered(cx.now(), header);
            lane.past.push_back((head, header.tip()));
        }
        self.fences.insert(block.block.number, block.fences.clone());
        self.fences.retain(|number, _| number.plus(cx.env.window()) > block.block.number);
        self.version += 1;
        debug_assert!(
            self.lanes
                .iter()
                .flat_map(|it| it.certificates.all())
                .all(|held| held.certificate.counts(cx.thresholds(), &block.fences))
        );
    }

    /// Forgets the votes whose chunks it no longer `has`, and says how many those were.
    pub fn forget_lost(&mut self, cx: &mut Context, has: impl Fn(&Header) -> bool) -> usize {
        self.lanes.iter_mut().map(|lane| lane.voter.forget_lost(cx, &has)).sum()
    }

    /// Votes on the offers that are ready. With no `room` for chunks, only on those that add none.
    pub fn drive(&mut self, cx: &mut Context, room: impl Fn() -> bool) {
        let (head, _) = self.head();
        for owner in std::mem::take(&mut self.waiting).iter() {
            let voter = &mut self.lanes[owner.index()].voter;
            self.version += u64::from(voter.drive(cx, head, room()));
            if voter.is_waiting() {
                self.waiting.insert(owner);
            }
        }
    }

    /// Sends `to` this validator's own certificates that no block has reached (rule L6).
    pub fn resend(&self, cx: &mut Context, mut to: ValidatorSet) {
        to.remove(cx.me());
        for held in self.lanes[cx.me().index()].certificates.all() {
            cx.send_to(to.clone(), DispersalMessage::Certified(held.certificate.clone()));
        }
    }

    /// For each lane, how far its unordered batches all have, or are claimed to have, certificates.
    pub fn claimed(&self) -> impl Iterator<Item = &Tip> {
        self.lanes.iter().filter_map(|lane| lane.certificates.end())
    }

    /// The same, for one lane.
    fn claim(&self, lane: ValidatorId) -> Option<&Tip> {
        self.lanes[lane.index()].certificates.end()
    }

    /// Whether its lane is ordered as far as `tip`.
    pub fn is_ordered(&self, tip: &Tip) -> bool {
        tip.id() <= self.lanes[tip.lane.index()].voter.ordered.id()
    }

    /// Whether `tip` is ordered, or has a certificate that is verified.
    pub fn is_proven(&self, tip: &Tip) -> bool {
        let held = self.lanes[tip.lane.index()].certificates.of(tip);
        self.is_ordered(tip) || held.is_some_and(|it| it.verified)
    }

    /// The batches of `lane` that follow those with certificates and have its own vote, lowest first.
    /// Ticks are left out. Nobody waits for one, and an idle lane's link may have become slow since its last.
    /// They end before a leaver's piece, which may have expired. Each comes with its length.
    pub fn uncertified(&self, lane: ValidatorId) -> impl Iterator<Item = (Tip, u32)> {
        let voter = &self.lanes[lane.index()].voter;
        let child = move |parent: &Tip| {
            let id = BatchId { height: parent.height.next(), ..parent.id() };
            voter
                .voted(id)
                .filter(|it| it.1.parent_tip() == *parent && Lease::of(&it.1.nonce).is_none())
        };
        let first = child(self.claim(lane).unwrap_or(&voter.ordered));
        let batches = std::iter::successors(first, move |(parent, _)| child(parent));
        batches
            .filter(|(_, header)| header.beat().is_none())
            .map(|(tip, header)| (*tip, header.length))
    }

    /// Verifies the claims that have come, if they are enough to share the work. A proposer or a
    /// voter would otherwise have to verify them all just when a block waits for it.
    pub fn verify_ahead(&mut self, cx: &mut Context, which: Claims) {
        if self.version >= self.verified_at + VERIFY_AFTER {
            self.verified_at = self.version;
            self.verify_chains(cx, &cx.env.everyone(), which);
        }
    }

    fn chains(&self, lanes: &ValidatorSet) -> impl Iterator<Item = &Held> {
        lanes.iter().flat_map(|lane| self.lanes[lane.index()].certificates.chain())
    }

    fn verify_chains(&mut self, cx: &mut Context, lanes: &ValidatorSet, which: Claims) {
        let has_vote = |tip: &Tip| {
            self.lanes[tip.lane.index()].voter.voted(tip.id()).is_some_and(|it| it.0 == tip)
        };
        let claims = Vec::from_iter(self.chains(lanes).filter(|it| !it.verified).map(|it| it.tip));
        let picked = match which {
            Claims::All => claims,
            Claims::Lowest(most) => lowest(&claims, most),
            Claims::Needed => claims.into_iter().filter(|tip| !has_vote(tip)).collect(),
            Claims::None => Vec::new(),
        };
        self.verify_claims(cx, picked);
    }

    /// How far each of `lanes` is certified, once `which` claims have been verified. The claims that
    /// [`Claims::Lowest`] has left over are not trusted, and so end their lanes.
    pub fn certified(
        &mut self,
        cx: &mut Context,
        lanes: &ValidatorSet,
        which: Claims,
    ) -> Certified {
        self.verify_chains(cx, lanes, which);
        let (mut tips, mut relied_on) = (Vec::new(), Vec::new());
        for lane in lanes.iter() {
            let mut chain = Vec::from_iter(self.lanes[lane.index()].certificates.chain());
            if let Claims::Lowest(_) = which
                && let Some(lowest_claim) = chain.iter().rposition(|it| !it.verified)
            {
                chain.drain(..=lowest_claim);
            }
            tips.extend(chain.first().map(|it| it.tip));
            relied_on.append(&mut chain);
        }
        let (verified, claims): (Vec<_>, Vec<_>) =
            relied_on.into_iter().partition(|it| it.verified);
        Certified {
            tips,
            certificates: verified.iter().map(|held| held.certificate.clone()).collect(),
            unverified: claims.iter().map(|held| held.tip.lane).collect(),
        }
    }

    /// The certificates that prove how far each of `lanes` is truly certified.
    pub fn certificates(
        &mut self,
        cx: &mut Context,
        lanes: &ValidatorSet,
    ) -> Vec<AvailabilityCertificate> {
        self.certified(cx, lanes, Claims::All).certificates
    }

    /// The lanes in which it cannot vouch for every batch between its ordered tip and the one in
    /// `tips` (rule A2), even with the `shown` certificates, and how many of those it has verified and
    /// could not keep. `None` if one of them is false, or does not count in `instance`.
    pub fn unvouched(
        &mut self,
        cx: &mut Context,
        instance: BlockNumber,
        tips: &[Tip],
        shown: &[AvailabilityCertificate],
    ) -> Option<(ValidatorSet, usize)> {
        let claimed =
            |tip: &Tip| Some(self.lanes[tip.lane.index()].certificates.of(tip)?.certificate.header);
        let relied_on =
            tips.iter().flat_map(|tip| self.not_voted_for(cx, instance, tip, claimed).0).collect();
        self.verify_claims(cx, relied_on);

        let shown: BTreeMap<_, _> = shown.iter().map(|it| (it.header.tip(), it)).collect();
        let verified =
            |tip: &Tip| self.lanes[tip.lane.index()].certificates.of(tip).filter(|it| it.verified);
        let certified = |tip: &Tip| {
            Some(verified(tip).map(|it| &it.certificate).or(shown.get(tip).copied())?.header)
        };
        let (mut unvouched, mut used) = (ValidatorSet::default(), Vec::new());
        for tip in tips {
            let (links, complete) = self.not_voted_for(cx, instance, tip, certified);
            used.extend(
                links.iter().filter(|link| verified(link).is_none()).map(|link| shown[link]),
            );
            if !complete {
                unvouched.insert(tip.lane);
            }
        }
        // Everybody who takes part in the instance has this block, though some have newer ones.
        let (_, fences) = self.fences.range(instance.minus(cx.env.window())..).next()?;
        AvailabilityCertificate::verify_all(&*cx.verifier, fences, used.iter().copied())
            .then_some(())?;
        let mut not_kept = 0;
        for certificate in used {
            let counts = is_usable(cx, certificate, self.head());
            let certificates = &mut self.lanes[certificate.header.lane.index()].certificates;
            self.version += u64::from(counts && certificates.add(certificate.clone(), true));
            let is_kept = certificates.of(&certificate.header.tip()).is_some_and(|it| it.verified);
            not_kept += usize::from(!is_kept);
        }
        Some((unvouched, not_kept))
    }

    /// Follows parents from `tip` down to what is ordered. Returns the batches on that path which
    /// it did not vote for and `certified` knows, and whether every batch on the path is one or the
    /// other, and has not expired in `instance`.
    fn not_voted_for(
        &self,
        cx: &Context,
        instance: BlockNumber,
        tip: &Tip,
        certified: impl Fn(&Tip) -> Option<Header>,
    ) -> (Vec<Tip>, bool) {
        let Lane { voter, certificates, .. } = &self.lanes[tip.lane.index()];
        let is_in_time = |it: &Header| !cx.has_expired(&it.nonce, instance);
        let (ordered, mut links) = (voter.ordered.id(), Vec::new());
        let mut next = Some(*tip).filter(|tip| tip.id() > ordered);
        while let Some(tip) = next {
            let voted = voter.voted(tip.id()).filter(|it| *it.0 == tip).map(|it| *it.1);
            let header = voted.or_else(|| certified(&tip).inspect(|_| links.push(tip)));
            let Some(header) = header.filter(is_in_time) else {
                return (links, false);
            };
            next = certificates.unordered_parent(&header);
        }
        (links, true)
    }

    /// Verifies the claims for `tips` all together, or if that fails, lane by lane.
    fn verify_claims(&mut self, cx: &mut Context, mut tips: Vec<Tip>) {
        let held = |tip: &Tip| self.lanes[tip.lane.index()].certificates.of(tip);
        tips.retain(|tip| held(tip).is_some_and(|held| !held.verified));
        let hold = |tips: &[Tip]| {
            AvailabilityCertificate::verify_all(
                &*cx.verifier,
                self.head().1,
                tips.iter().filter_map(held).map(|it| &it.certificate),
            )
        };
        let all_hold = hold(&tips);
        let lanes = tips.chunk_by(|a, b| a.lane == b.lane);
        for (claims, holds) in
            lanes.map(|claims| (claims, all_hold || hold(claims))).collect::<Vec<_>>()
        {
            let certificates = &mut self.lanes[claims[0].lane.index()].certificates;
            if holds {
                claims.iter().for_each(|claim| certificates.confirm(claim.id()));
            } else {
                certificates.drop_claims();
                cx.env.ignore(claims[0].lane, "a false certificate");
            }
        }
    }

    /// The tip that a compact cut most likely means. The cut's digest tells whether it is right.
    pub fn likely_tip(&self, lane: ValidatorId, id: BatchId) -> Option<Tip> {
        let Lane { voter, certificates, past, .. } = &self.lanes[lane.index()];
        let certified = certificates.at(id).map(|held| held.tip);
        let ordered = || past.iter().map(|it| it.1).find(|tip| tip.id() == id);
        certified.or_else(|| voter.voted(id).map(|it| *it.0)).or_else(ordered)
    }

    /// The header of an unordered tip. Its digest proves it, whoever sent it.
    pub fn header(&self, tip: &Tip) -> Option<Header> {
        let Lane { voter, certificates, .. } = &self.lanes[tip.lane.index()];
        if tip.height == Height(1) {
            return certificates.opening(tip);
        }
        let certified = certificates.at(tip.id()).map(|it| (&it.tip, &it.certificate.header));
        voter.voted(tip.id()).into_iter().chain(certified).find(|it| it.0 == tip).map(|it| *it.1)
    }

    /// The highest unordered header of `lane` that it voted for.
    pub fn highest_vote(&self, lane: ValidatorId) -> Option<SignedHeader> {
        self.lanes[lane.index()].voter.highest()
    }

    pub fn chunk_bytes(&self, cx: &Context) -> usize {
        self.lanes.iter().map(|lane| lane.voter.chunk_bytes(cx)).sum()
    }

    pub fn accused(&self) -> Vec<ValidatorId> {
        let accused = self.lanes.iter().filter(|lane| lane.voter.accused);
        accused.map(|lane| lane.voter.ordered.lane).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use bytes::Bytes;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use tidelog_core::{Counting, Generation, Keyring, Rules, deal};

    use super::*;

    /// Two leaders may take turns, and the later cut then names a batch in the midst of the earlier.
    #[test]
    fn a_compact_cut_may_name_any_batch_that_one_of_the_last_blocks_has_taken() {
        let (committee, secrets) =
            deal(4, Rules::for_size(4), &mut ChaCha8Rng::seed_from_u64(0)).unwrap();
        let committee = Arc::new(committee);
        let signer = Arc::new(Keyring::new(committee.clone(), &secrets[0]).unwrap());
        let cx = &mut Context::new(committee.clone(), signer, Duration::ZERO, 0);
        let mut block = FullBlock::genesis(cx.thresholds());
        let mut lanes = Lanes::new(cx, &[], &[&block]);
        let first = Header::opening(ValidatorId(1), Generation(1));
        let second = Header { height: Height(2), parent: first.digest(), ..first };
        let (mut taken, mut tips) = (vec![first, second], block.tips.clone());
        tips[1] = second.tip();

        let is_known = (0..=cx.env.window()).map(|_| {
            let (counting, taken) = (Counting::of(&*committee), std::mem::take(&mut taken));
            block = block.child(&counting, Digest::ZERO, None, taken, tips.clone(), Bytes::new());
            lanes.on_block(cx, &block);
            lanes.likely_tip(first.lane, first.id()) == Some(first.tip())
        });
        assert_eq!(Vec::from_iter(is_known), [true, true, true, true, false]);
    }
}
