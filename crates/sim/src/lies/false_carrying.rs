//! What `cheat-clients` tells a payer about its batches and its chain.

use std::collections::VecDeque;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_api::carry_response::Event;
use tidelog_api::slot_proof::Body;
use tidelog_api::{
    Advice, CarryResponse, ChainPage, ChainRequest, OrderProof, OrderedBatch, header,
};

use super::Misbehaviour;
use super::pool::keep;

const ADVICE: &[&str] = &["advice of nothing", "advice of no limit", "advice to wait for ever"];
const PROOF: &[&str] = &[
    "proof without its mark",
    "proof with a false mark",
    "proof with one ack repeated",
    "proof of another slot",
    "true proof of an earlier batch",
];
pub(super) const STALE_PROOF: &[&str] = &["mark on a stale batch"];
const REQUEST: &[&str] = &["chain without its end"];
const HEAD: &[&str] = &["no chain", "chain with an unmarked end"];
const LIST: &[&str] = &["chain with a gap", "chain with false slots", "chain cut short"];
const BODY: &[&str] = &["batch with other bytes", "batch without bytes"];
pub(super) const TRICKS: [&[&str]; 7] = [ADVICE, PROOF, STALE_PROOF, REQUEST, HEAD, LIST, BODY];

pub(super) struct FalseCarrying {
    misbehaviour: Misbehaviour,
    rng: ChaCha8Rng,
    /// True marked proofs, newest first.
    proofs: VecDeque<OrderProof>,
}

impl FalseCarrying {
    pub fn new(misbehaviour: Misbehaviour) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(misbehaviour.seed());
        Self { misbehaviour, rng, proofs: VecDeque::new() }
    }

    fn trick(&mut self, tricks: &[&'static str]) -> Option<&'static str> {
        self.misbehaviour.trick(tricks, &mut self.rng)
    }

    pub fn news(&mut self, response: &mut CarryResponse) -> Option<()> {
        match response.event.as_mut()? {
            Event::Advice(advice) => self.advice(advice),
            Event::Ordered(proof) => self.proof(proof),
            _ => None,
        }
    }

    fn advice(&mut self, advice: &mut Advice) -> Option<()> {
        let (size, interval_us) = match self.trick(ADVICE)? {
            "advice of nothing" => (0, 0),
            "advice of no limit" => (u32::MAX, 0),
            _ => (advice.bytes, u32::MAX),
        };
        let (bytes, count, largest_bytes) = (size, size, size);
        *advice =
            Advice { interval_us, bytes, count, largest_bytes, gives_notice: false, ..*advice };
        (advice.bytes_per_s, advice.pace_us, advice.delay_us) = (size, interval_us, interval_us);
        Some(())
    }

    fn proof(&mut self, proof: &mut OrderProof) -> Option<()> {
        if proof.before.is_none() {
            self.trick(STALE_PROOF)?;
            let header::Part::Payer(part) = proof.header.as_ref()?.part.as_ref()? else {
                return None;
            };
            proof.before = Some(part.previous.clone());
            return Some(());
        }
        keep(&mut self.proofs, proof.clone());
        let earlier = self.proofs.iter().find(|it| it.slot != proof.slot)?.clone();
        match self.trick(PROOF)? {
            "proof without its mark" => proof.before = None,
            "proof with a false mark" => proof.before = earlier.before,
            "proof with one ack repeated" => {
                proof.acks = vec![proof.acks.first()?.clone(); proof.acks.len()];
            }
            "proof of another slot" => proof.slot += 1,
            _ => *proof = earlier,
        }
        Some(())
    }

    /// The answer will be true in every part.
    pub fn chain_request(&mut self, request: &mut ChainRequest) -> Option<()> {
        let slot = self.proofs.front()?.slot;
        self.trick(REQUEST).map(|_| request.below = Some(slot))
    }

    pub fn chain(&mut self, page: &mut ChainPage) -> Option<()> {
        let newest = page.newest.as_mut()?;
        match self.trick(if page.earlier.len() < 2 { HEAD } else { LIST })? {
            "no chain" => *page = ChainPage::default(),
            "chain with an unmarked end" => newest.before = None,
            "chain with a gap" => _ = page.earlier.remove(0),
            "chain with false slots" => page.earlier.iter_mut().for_each(|it| it.slot ^= 1),
            _ => page.earlier.truncate(1),
        }
        Some(())
    }

    pub fn batch(&mut self, answer: &mut OrderedBatch) -> Option<()> {
        if let Some(Body::Batch(bytes)) = answer.body.as_mut().and_then(|it| it.body.as_mut())
            && let Some((last, rest)) = bytes.split_last()
            && let Some(trick) = self.trick(BODY)
        {
            let other = (trick == "batch with other bytes").then(|| [rest, &[!last]].concat());
            *bytes = other.unwrap_or_default().into();
            return Some(());
        }
        self.proof(answer.order.as_mut()?)
    }
}
