//! What a validator knows about the unordered end of every lane. Agreement and the ledger ask
//! here which tips they may rely on, and for the headers behind them.

use std::collections::VecDeque;

use tidelog_core::{BatchId, FullBlock, Header, Height, Tip, ValidatorId, ValidatorSet};

use super::certificates::Certificates;
use super::voter::Voter;
use super::{Certificate, LaneMessage, Offer, SignedHeader};
use crate::context::Context;
use crate::record::Record;

/// How many of its last ordered tips a lane remembers, for outlines that are a little behind.
const PAST_TIPS: usize = 8;

pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    /// The lanes with an offer that waits.
    waiting: ValidatorSet,
    /// Rises whenever more tips may be relied on than before.
    version: u64,
}

struct Lane {
    voter: Voter,
    certificates: Certificates,
    past: VecDeque<Tip>,
}

impl Lanes {
    pub fn new(cx: &mut Context, records: &[Record], head: &FullBlock) -> Self {
        let lane = |tip: &Tip| Lane {
            voter: Voter::new(cx, *tip),
            certificates: Certificates::default(),
            past: VecDeque::new(),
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
        Self { lanes, waiting: ValidatorSet::default(), version: 0 }
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn on_offer(&mut self, cx: &mut Context, owner: ValidatorId, offer: Offer) {
        self.lanes[owner.index()].voter.on_offer(cx, offer);
        self.waiting.insert(owner);
    }

    /// The owner's word is kept as a claim. Anybody else's is verified now, or a liar could
    /// displace a lane's true certificates with false ones.
    pub fn on_certificate(
        &mut self,
        cx: &mut Context,
        from: ValidatorId,
        certificate: Certificate,
    ) {
        let (lane, id) =
            (&mut self.lanes[certificate.header.lane.index()], certificate.header.id());
        if id <= lane.voter.ordered.id() {
            return;
        }
        if from == certificate.header.lane {
            self.version += u64::from(lane.certificates.add(cx, certificate, from == cx.me));
        } else if lane.certificates.highest().is_none_or(|held| held.tip.id() < id) {
            match Certificate::verify_all(&*cx.verifier, [&certificate]) {
                true => self.add_verified(cx, certificate),
                false => cx.distrust(from, "a false certificate"),
            }
        }
    }

    pub fn add_verified(&mut self, cx: &Context, certificate: Certificate) {
        let lane = &mut self.lanes[certificate.header.lane.index()];
        if certificate.header.id() > lane.voter.ordered.id() {
            self.version += u64::from(lane.certificates.add(cx, certificate, true));
        }
    }

    pub fn on_block(&mut self, cx: &mut Context, block: &FullBlock) {
        for (lane, tip) in self.lanes.iter_mut().zip(&block.tips) {
            if lane.voter.ordered != *tip {
                lane.past.push_front(*tip);
                lane.past.truncate(PAST_TIPS);
                lane.voter.on_ordered(cx, *tip);
                lane.certificates.on_ordered(tip.id());
            }
        }
        self.version += 1;
    }

    /// Votes on the offers that are ready.
    pub fn drive(&mut self, cx: &mut Context) {
        for owner in std::mem::take(&mut self.waiting).iter() {
            let Lane { voter, certificates, .. } = &mut self.lanes[owner.index()];
            self.version += u64::from(voter.drive(cx, |cx, tip| certificates.proves(cx, tip)));
            if voter.is_waiting() {
                self.waiting.insert(owner);
            }
        }
    }

    /// Sends `to` this validator's own newest certificate, while no block has reached it (rule L6).
    pub fn resend(&self, cx: &mut Context, mut to: ValidatorSet) {
        to.remove(cx.me);
        if let Some(held) = self.lanes[cx.me.index()].certificates.highest() {
            cx.send_to(to, LaneMessage::Certified(held.certificate.clone()));
        }
    }

    /// Each lane's highest tip that has, or is claimed to have, a certificate and is unordered.
    pub fn claimed(&self) -> impl Iterator<Item = &Tip> {
        self.lanes.iter().filter_map(|lane| lane.certificates.highest()).map(|held| &held.tip)
    }

    /// The same, for one lane.
    pub fn claim(&self, lane: ValidatorId) -> Option<&Tip> {
        self.lanes[lane.index()].certificates.highest().map(|held| &held.tip)
    }

    /// Each lane's highest true certificate, where it is unordered and `wanted`.
    pub fn certified(
        &mut self,
        cx: &mut Context,
        wanted: impl Fn(&Tip) -> bool,
    ) -> Vec<Certificate> {
        let tips: Vec<_> = self.claimed().filter(|tip| wanted(tip)).copied().collect();
        self.verify_claims(cx, &tips);
        let highest =
            tips.iter().filter_map(|tip| self.lanes[tip.lane.index()].certificates.highest());
        highest.filter(|held| wanted(&held.tip)).map(|held| held.certificate.clone()).collect()
    }

    /// Those of `tips` that it cannot vouch for. It vouches for a tip that it voted for or holds a
    /// true certificate of, and for one that is too low to change any later block (rule A2).
    pub fn unvouched(&mut self, cx: &mut Context, tips: &[Tip]) -> Vec<Tip> {
        let at_hand = |tip: &Tip| {
            let voter = &self.lanes[tip.lane.index()].voter;
            tip.id() <= voter.ordered.id() || voter.voted(tip.id()).is_some_and(|it| it.0 == tip)
        };
        let mut others: Vec<_> = tips.iter().filter(|tip| !at_hand(tip)).copied().collect();
        self.verify_claims(cx, &others);
        others.retain(|tip| !self.lanes[tip.lane.index()].certificates.proves(cx, tip));
        others
    }

    fn verify_claims(&mut self, cx: &mut Context, tips: &[Tip]) {
        let held =
            tips.iter().filter_map(|tip| self.lanes[tip.lane.index()].certificates.get(tip.id()));
        let claims: Vec<_> = held.filter(|held| !held.verified).collect();
        let all_true =
            Certificate::verify_all(&*cx.verifier, claims.iter().map(|it| &it.certificate));
        for tip in claims.iter().map(|held| held.tip).collect::<Vec<_>>() {
            let certificates = &mut self.lanes[tip.lane.index()].certificates;
            if all_true {
                certificates.settle(cx, &tip, true);
            } else {
                certificates.proves(cx, &tip);
            }
        }
    }

    /// Its best guess at the tip that an outline means.
    pub fn guess(&self, lane: ValidatorId, id: BatchId) -> Option<Tip> {
        let Lane { voter, certificates, past } = &self.lanes[lane.index()];
        let certified = certificates.get(id).map(|held| held.tip);
        let ordered = || past.iter().find(|tip| tip.id() == id).copied();
        certified.or_else(|| voter.voted(id).map(|it| *it.0)).or_else(ordered)
    }

    /// The header of an unordered tip. Its digest proves it, whoever sent it.
    pub fn header(&self, tip: &Tip) -> Option<Header> {
        if tip.height == Height(1) {
            return Some(Header::opening(tip.lane, tip.generation)).filter(|it| it.tip() == *tip);
        }
        let Lane { voter, certificates, .. } = &self.lanes[tip.lane.index()];
        let certified = certificates.get(tip.id()).map(|it| (&it.tip, &it.certificate.header));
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
