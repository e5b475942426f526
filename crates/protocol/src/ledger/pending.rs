//! A decision on its way to being a block (rules O1 and O2).

use std::cell::Cell;
use std::collections::BTreeMap;

use tidelog_core::{Counting, FullBlock, Header, Parked, Tip, codec};

use super::parked_headers::ParkedHeaders;
use crate::context::Context;
use crate::dispersal::Lanes;
use crate::wire::{Cut, Decision, ElectedCertificate, LedgerMessage};

pub(super) struct Pending {
    pub proof: ElectedCertificate,
    pub cut: Option<Cut>,
    /// The headers that the cut's tips lead to, each under its own tip. Until the block before is
    /// at hand, a tip that looks new may be a stale one that no voter checked (rule A2), with any
    /// digest in it and any chain behind it.
    headers: BTreeMap<Tip, Header>,
}

impl Pending {
    pub fn new(proof: ElectedCertificate) -> Self {
        Self { proof, cut: None, headers: BTreeMap::new() }
    }

    pub fn offer_cut(&mut self, cut: &Cut) {
        if self.cut.is_none() && cut.digest() == self.proof.ballot().cut {
            self.cut = Some(cut.clone());
        }
    }

    pub fn offer_headers(
        &mut self,
        cx: &Context,
        head: &FullBlock,
        lanes: &Lanes,
        headers: &[Header],
    ) {
        let is_next = self.proof.ballot().instance == head.block.number.next();
        if is_next
            || self.headers.len()
                < cx.thresholds().n * cx.rules().largest_quota().unordered_batches()
        {
            let offered: BTreeMap<_, _> = headers.iter().map(|it| (it.tip(), *it)).collect();
            self.gather(head, |tip| offered.get(tip).copied().or_else(|| lanes.header(tip)));
        }
    }

    /// Follows parent digests from each tip down to what `head` has ordered. Returns, for each
    /// lane where that fails, the tip whose header is missing.
    fn gather(&mut self, head: &FullBlock, find: impl Fn(&Tip) -> Option<Header>) -> Vec<Tip> {
        let mut missing = Vec::new();
        for mut tip in self.cut.iter().flat_map(|cut| cut.tips.iter().copied()) {
            while is_new(&tip, head) {
                let Some(header) = self.headers.get(&tip).copied().or_else(|| find(&tip)) else {
                    missing.push(tip);
                    break;
                };
                self.headers.insert(tip, header);
                tip = header.parent_tip();
            }
        }
        missing
    }

    /// The block after `head`, or else the request for what is missing.
    pub fn assemble(
        &mut self,
        counting: &Counting,
        head: &FullBlock,
        lanes: &Lanes,
        parked: &ParkedHeaders,
    ) -> Result<FullBlock, LedgerMessage> {
        let ballot = *self.proof.ballot();
        assert_eq!(ballot.instance, head.block.number.next(), "blocks are made in order (rule O1)");
        let missing = self.gather(head, |tip| lanes.header(tip));
        match &self.cut {
            Some(cut) if missing.is_empty() => self
                .block(counting, head, cut, parked)
                .map_err(|lacking| LedgerMessage::WantHeaders(lacking.block, vec![lacking.tip])),
            Some(_) => Err(LedgerMessage::WantHeaders(ballot.instance, missing)),
            None => Err(LedgerMessage::WantCut(ballot.instance, ballot.cut)),
        }
    }

    /// Each lane moves to the cut's tip if that is higher. The new batches are taken lane
    /// after lane, and the first lane rotates so that none is always first. The error is a parked
    /// batch that gets a slot, and whose header is missing.
    fn block(
        &self,
        counting: &Counting,
        head: &FullBlock,
        cut: &Cut,
        parked: &ParkedHeaders,
    ) -> Result<FullBlock, Parked> {
        let first = (head.block.number.next().0 % head.tips.len() as u64) as usize;
        let (last_lanes, first_lanes) =
            cut.tips.split_at(cut.tips.partition_point(|it| it.lane.index() < first));
        let (mut headers, mut tips) = (Vec::new(), head.tips.clone());
        for tip in first_lanes.iter().chain(last_lanes).filter(|tip| is_new(tip, head)) {
            let (start, mut next) = (headers.len(), *tip);
            while let Some(header) = self.headers.get(&next).filter(|_| is_new(&next, head)) {
                headers.push(*header);
                next = header.parent_tip();
            }
            headers[start..].reverse();
            tips[tip.lane.index()] = *tip;
        }
        let decision = codec::encode(&Decision { proof: self.proof.clone(), cut: cut.clone() });
        let last_sought = Cell::new(None);
        let find = |batch: &Parked| {
            last_sought.set(Some(*batch));
            parked.get(batch)
        };
        let cut = (self.proof.ballot().cut, cut.timestamp.known());
        let block = head.child_with(counting, cut, &headers, tips, decision, find);
        block.ok_or_else(|| last_sought.get().expect("only a missing header stops a block"))
    }
}

/// Whether `tip` is a batch beyond what `head` has ordered of its lane. A tie keeps the old tip.
fn is_new(tip: &Tip, head: &FullBlock) -> bool {
    tip.height.0 > 0
        && head.tips.get(tip.lane.index()).is_some_and(|ordered| tip.id() > ordered.id())
}
