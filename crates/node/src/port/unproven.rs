//! A session's transactions that have their slots, and wait for order acks that must be asked for.
//!
//! It asks about a few slots at a time, in its client's turn. Dropping it ends all of that.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidelog_core::{OrderProof, Slot};
use tokio::task::JoinSet;

use super::permit::Permit;
use super::rejection::Rejection;
use super::shared::Services;
use super::submissions::Place;

/// Enough to use all turns for old blocks while a peer takes 400 ms to answer.
const AT_ONCE: usize = 8;

pub struct Unproven {
    services: Arc<Services>,
    permit: Permit,
    waiting: BTreeMap<Slot, Vec<Place>>,
    asked: BTreeMap<Slot, Vec<Place>>,
    /// These are tasks, so that none holds a turn while the session waits for its client.
    proofs: JoinSet<Result<OrderProof, Rejection>>,
}

impl Unproven {
    pub fn new(services: Arc<Services>, permit: Permit) -> Self {
        let (waiting, asked, proofs) = Default::default();
        Self { services, permit, waiting, asked, proofs }
    }

    pub fn add(&mut self, slot: Slot, places: Vec<Place>) {
        let list = if self.asked.contains_key(&slot) { &mut self.asked } else { &mut self.waiting };
        list.entry(slot).or_default().extend(places);
    }

    /// The next proof with its places, or `None` if none is waited for. Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Result<(OrderProof, Vec<Place>), Rejection>> {
        while self.asked.len() < AT_ONCE
            && let Some((slot, places)) = self.waiting.pop_first()
        {
            let (services, permit) = (self.services.clone(), self.permit.clone());
            self.proofs.spawn(async move { services.order.slot(slot, &permit).await });
            self.asked.insert(slot, places);
        }
        let proof = self.proofs.join_next().await?.unwrap_or_else(|_| Err(Rejection::away()));
        Some(proof.map(|order| {
            let places = self.asked.remove(&order.slot).unwrap_or_default();
            (order, places)
        }))
    }
}
