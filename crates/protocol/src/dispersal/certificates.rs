//! The certificates of one lane that no block has reached yet.
//!
//! Verifying one takes a millisecond, and most are never needed: a voter vouches for the batches
//! that it voted for (rule L5). So a certificate from the owner is kept as an unverified *claim*
//! until somebody relies on it.

use std::collections::{BTreeMap, VecDeque};

use tidelog_core::{BatchId, Digest, Header, Tip};

use crate::context::Context;
use crate::wire::AvailabilityCertificate;

pub(super) struct Certificates {
    held: BTreeMap<BatchId, Held>,
    ordered: BatchId,
    /// How many unordered batches of the lane one validator votes for.
    allowance: usize,
    /// The highest tip that has a certificate for itself and for all that is unordered before it.
    end: Option<Tip>,
    origin: Digest,
}

pub(super) struct Held {
    pub certificate: AvailabilityCertificate,
    pub tip: Tip,
    pub verified: bool,
    /// Whether an offer of its batch has been dropped for it.
    has_superseded: bool,
}

impl Certificates {
    pub fn new(cx: &Context, ordered: BatchId) -> Self {
        let allowance = cx.rules().largest_quota().unordered_batches() + 1;
        Self { held: BTreeMap::new(), ordered, allowance, end: None, origin: cx.origin }
    }

    /// The header of `tip`, if that is an opening of this epoch.
    pub fn opening(&self, tip: &Tip) -> Option<Header> {
        let opening = Header::opening_after(self.origin, tip.lane, tip.generation);
        (tip.height.0 == 1 && opening.tip() == *tip).then_some(opening)
    }

    /// The batch before `header`, if a block that takes `header` may have to take that too. An opening
    /// batch has nothing in it that anybody need hold.
    pub fn unordered_parent(&self, header: &Header) -> Option<Tip> {
        Some(header.parent_tip())
            .filter(|it| it.height.0 > 0 && it.id() > self.ordered && self.opening(it).is_none())
    }

    /// Returns whether this one is new. Claims never displace a verified certificate, and there is
    /// room for all that a liar can get by asking different voters: twice its allowance.
    pub fn add(&mut self, certificate: AvailabilityCertificate, verified: bool) -> bool {
        let tip = certificate.header.tip();
        let stays = |held: &Held| match (held.verified, verified) {
            (true, false) => true,
            (false, true) => false,
            // An owner makes a second certificate for a batch when a fence has spoilt the first.
            _ => held.tip != tip || held.certificate == certificate,
        };
        if tip.id() <= self.ordered || self.held.get(&tip.id()).is_some_and(stays) {
            return false;
        }
        self.held.insert(tip.id(), Held { certificate, tip, verified, has_superseded: false });
        self.trim(false, self.allowance);
        self.trim(true, 2 * self.allowance);
        self.find_end();
        true
    }

    /// Keeps `most` of the claims, or of the `verified`. Of one generation the lowest stay, since
    /// the others are of no use without them.
    fn trim(&mut self, verified: bool, most: usize) {
        let alike = self.held.iter().filter(|(_, held)| held.verified == verified);
        let mut ids: VecDeque<_> = alike.map(|(id, _)| *id).collect();
        while ids.len() > most {
            let one_generation = ids[0].generation == ids[ids.len() - 1].generation;
            let spare = if one_generation { ids.pop_back() } else { ids.pop_front() };
            self.held.retain(|id, _| Some(*id) != spare);
        }
    }

    /// The chain is no longer than the allowance, so that a cut's certificates fit one message.
    fn find_end(&mut self) {
        let (mut end, mut length) = (None, 0);
        for Held { certificate, tip, .. } in self.held.values() {
            match self.unordered_parent(&certificate.header) {
                None => (end, length) = (Some(*tip), 1),
                parent if parent == end && length < self.allowance => {
                    (end, length) = (Some(*tip), length + 1);
                }
                Some(_) => {}
            }
        }
        self.end = end;
    }

    pub fn end(&self) -> Option<&Tip> {
        self.end.as_ref()
    }

    /// The certificates that a cut with the end as its tip rests on, highest first.
    pub fn chain(&self) -> impl Iterator<Item = &Held> {
        let parent = |held: &&Held| self.of(&self.unordered_parent(&held.certificate.header)?);
        std::iter::successors(self.end.and_then(|end| self.of(&end)), parent)
    }

    pub fn all(&self) -> impl Iterator<Item = &Held> {
        self.held.values()
    }

    pub fn at(&self, id: BatchId) -> Option<&Held> {
        self.held.get(&id)
    }

    pub fn of(&self, tip: &Tip) -> Option<&Held> {
        self.at(tip.id()).filter(|held| held.tip == *tip)
    }

    /// Whether an offer of `header` is not worth checking, since a verified certificate has overtaken
    /// it (rule V8). Only one is dropped: an owner that repeats it has lost that certificate.
    pub fn supersedes(&mut self, header: &Header) -> bool {
        let held = self.held.get_mut(&header.id());
        held.filter(|it| it.verified && it.certificate.header == *header)
            .is_some_and(|it| !std::mem::replace(&mut it.has_superseded, true))
    }

    pub fn confirm(&mut self, id: BatchId) {
        self.held.entry(id).and_modify(|held| held.verified = true);
    }

    /// After a false claim, the owner's other claims are not worth verifying.
    pub fn drop_claims(&mut self) {
        self.held.retain(|_, held| held.verified);
        self.find_end();
    }

    pub fn retain(&mut self, stays: impl Fn(&AvailabilityCertificate) -> bool) {
        self.held.retain(|_, held| stays(&held.certificate));
        self.find_end();
    }

    pub fn on_ordered(&mut self, ordered: BatchId) {
        self.ordered = ordered;
        self.held.retain(|id, _| *id > ordered);
        self.find_end();
    }
}
