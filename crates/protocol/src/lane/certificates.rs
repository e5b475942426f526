//! The certificates of one lane that no block has reached yet.
//!
//! Verifying one takes a millisecond, and most are never needed: a voter vouches for the batches
//! that it voted for (rule L5). So the owner's word is kept as a claim until somebody relies on it.

use std::collections::BTreeMap;

use tidelog_core::{BatchId, Tip};

use super::Certificate;
use crate::context::Context;

#[derive(Default)]
pub(super) struct Certificates(BTreeMap<BatchId, Held>);

pub(super) struct Held {
    pub certificate: Certificate,
    pub tip: Tip,
    pub verified: bool,
}

impl Certificates {
    /// Keeps the highest ones, as many as the lane's allowance. Returns whether this one is news.
    pub fn add(&mut self, cx: &Context, certificate: Certificate, verified: bool) -> bool {
        let tip = certificate.header.tip();
        if self.0.get(&tip.id()).is_some_and(|held| held.verified || !verified) {
            return false;
        }
        self.0.insert(tip.id(), Held { certificate, tip, verified });
        if self.0.len() > cx.rules.quota.unordered_batches() + 1 {
            self.0.pop_first();
        }
        true
    }

    pub fn get(&self, id: BatchId) -> Option<&Held> {
        self.0.get(&id)
    }

    pub fn highest(&self) -> Option<&Held> {
        self.0.values().next_back()
    }

    /// Whether it holds a true certificate for `tip`.
    pub fn proves(&mut self, cx: &mut Context, tip: &Tip) -> bool {
        let Some(held) = self.0.get(&tip.id()).filter(|held| held.tip == *tip) else {
            return false;
        };
        let holds = held.verified || Certificate::verify_all(&*cx.verifier, [&held.certificate]);
        self.settle(cx, tip, holds);
        holds
    }

    /// Records whether the claim for `tip` was true. After a false one, the owner's other claims
    /// are not worth verifying.
    pub fn settle(&mut self, cx: &mut Context, tip: &Tip, holds: bool) {
        if !holds {
            self.0.retain(|_, held| held.verified);
            cx.distrust(tip.lane, "a false certificate");
        } else if let Some(held) = self.0.get_mut(&tip.id()) {
            held.verified = true;
        }
    }

    pub fn on_ordered(&mut self, ordered: BatchId) {
        self.0.retain(|id, _| *id > ordered);
    }
}
