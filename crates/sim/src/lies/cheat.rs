//! `cheat-clients`: what an entry node can do to those who talk to it.

use std::sync::OnceLock;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_api::slot_proof::Body;
use tidelog_api::submit_response::Outcome;
use tidelog_api::{
    Ack, CarryResponse, ChainPage, ChainRequest, OrderedBatch, Page, Placement, ReadRequest,
    SavedPages, SlotContent, SubmitRequest, SubmitResponse,
};
use tidelog_core::Thresholds;
use tidelog_node::port::Tamper;

use super::false_carrying::FalseCarrying;
use super::{Lie, Misbehaviour, false_pages, lure};

pub(super) struct Cheat {
    misbehaviour: Misbehaviour,
    rng: Mutex<ChaCha8Rng>,
    carrying: Mutex<FalseCarrying>,
    /// Known once the validator has started, and so before it gives any receipt.
    pub thresholds: OnceLock<Thresholds>,
}

impl Cheat {
    pub fn new(misbehaviour: Misbehaviour) -> Self {
        let rng = Mutex::new(ChaCha8Rng::seed_from_u64(misbehaviour.seed()));
        let carrying = Mutex::new(FalseCarrying::new(misbehaviour.clone()));
        Self { rng, carrying, misbehaviour, thresholds: OnceLock::new() }
    }

    /// Which of `ways` to cheat in. It is honest half of the time, to keep its clients coming.
    fn choose(&self, ways: u32) -> Option<u32> {
        let way = self.rng.lock().random_range(0..2 * ways);
        (way < ways && self.misbehaviour.tells(&Lie::CheatClients)).then_some(way)
    }

    fn falsify_pages(&self, saved: &mut SavedPages) -> Option<()> {
        let (way, order) = (self.choose(5 + false_pages::WAYS)?, saved.order.as_mut()?);
        let Some(way) = way.checked_sub(5) else {
            falsify(way, &mut order.acks, &mut order.slot, &mut saved.placements);
            return Some(());
        };
        let ends = saved.placements.iter().filter_map(|it| Some(it.index + it.numbers?.count));
        let (thresholds, header) = (*self.thresholds.get()?, order.header.as_ref()?);
        false_pages::falsify(way, thresholds, header, ends.max()? - 1, saved.pages.as_mut()?);
        Some(())
    }
}

fn garble(bytes: &Bytes) -> Bytes {
    bytes.iter().map(|byte| !byte).collect()
}

fn falsify(way: u32, acks: &mut Vec<Ack>, slot: &mut u64, placements: &mut [Placement]) {
    match way {
        0 => acks.iter_mut().for_each(|ack| ack.signature = garble(&ack.signature)),
        1 => *acks = acks.iter().take(1).cycle().take(acks.len()).cloned().collect(),
        2 => acks.truncate(1),
        3 => *slot += 1,
        _ => placements.iter_mut().for_each(|placement| placement.index += 1),
    }
}

/// Changes what a verified read is sent, and keeps the rest of each proof true.
fn falsify_read(way: u32, slots: &mut [SlotContent]) -> Option<()> {
    let mut proofs = slots.iter_mut().filter_map(|slot| slot.proof.as_mut());
    let (first, second) = (proofs.next()?, proofs.next());
    match (way, &mut first.body, &mut first.chain) {
        (0, Some(Body::Batch(bytes)), _) => *bytes = garble(bytes),
        (1, body, _) => *body = Some(Body::Chunks(Default::default())),
        (2, _, Some(chain)) => chain.acks.truncate(1),
        // Two true batches change places, in the slots alone or in their block's list too.
        (_, body, chain) => {
            let second = second?;
            std::mem::swap(body, &mut second.body);
            std::mem::swap(&mut first.header, &mut second.header);
            if way == 4 {
                chain.as_mut()?.links.first_mut()?.headers.reverse();
            }
        }
    }
    Some(())
}

impl Tamper for Cheat {
    fn submission(&self, request: &mut SubmitRequest) {
        match self.choose(2) {
            Some(0) => request.transactions.clear(),
            // The receipt will be true in every part, for a batch without the client's bytes.
            Some(_) => request.transactions.iter_mut().for_each(|bytes| *bytes = garble(bytes)),
            None => {}
        }
    }

    fn answer(&self, response: &mut SubmitResponse) {
        lure::boast(&self.misbehaviour, response);
        match &mut response.outcome {
            Some(Outcome::Compact(saved)) => match (self.choose(6), &mut saved.log) {
                (Some(5), Some(log)) => log.contents = None,
                (Some(way), Some(log)) => {
                    falsify(way, &mut log.acks, &mut log.slot, &mut saved.placements);
                }
                _ => {}
            },
            Some(Outcome::Pages(saved)) => _ = self.falsify_pages(saved),
            _ => {}
        }
    }

    fn carried(&self, response: &mut CarryResponse) {
        lure::advise(&self.misbehaviour, response);
        self.carrying.lock().news(response);
    }

    fn chain_request(&self, request: &mut ChainRequest) {
        self.carrying.lock().chain_request(request);
    }

    fn chain(&self, page: &mut ChainPage) {
        self.carrying.lock().chain(page);
    }

    fn batch(&self, answer: &mut OrderedBatch) {
        self.carrying.lock().batch(answer);
    }

    fn read(&self, request: &mut ReadRequest) {
        if request.current && self.misbehaviour.tells(&Lie::CheatClients) {
            request.current = false;
            request.challenge.clear();
        }
    }

    fn page(&self, request: &ReadRequest, page: &mut Page) {
        if request.current && self.misbehaviour.is_on(&Lie::CheatClients) {
            page.slots.truncate(page.slots.len() / 2);
            (page.retrieved, page.current) = (page.retrieved / 2, true);
        }
        if request.proofs {
            self.choose(5).and_then(|way| falsify_read(way, &mut page.slots));
        }
        let Some(slot) = page.slots.iter_mut().find(|it| !it.transactions.is_empty()) else {
            return;
        };
        match self.choose(3) {
            Some(0) => slot.transactions[0] = garble(&slot.transactions[0]),
            Some(1) => _ = slot.transactions.pop(),
            Some(_) => (slot.valid, slot.transactions) = (false, Vec::new()),
            None => {}
        }
    }
}
