//! Telling mirrors which chunks this validator has just stored (rule U4).

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use tidelog_core::{Header, Mirrors, NodeId, Peer};

use super::step::Step;
use crate::timer::Timer;
use crate::wire::retrieval::{BatchName, Message, NAMES, NOTICE_LEASE};

pub struct Notices {
    /// Until when each mirror is sent notices. There are at most [`Mirrors::MAX`].
    leases: BTreeMap<NodeId, Duration>,
    /// At most [`NAMES`]. A batch that is left out is downloaded once it is ordered.
    untold: Vec<BatchName>,
    gap: Duration,
    next_at: Duration,
}

impl Notices {
    /// Sends each mirror at most one notice in every `gap`.
    pub fn new(gap: Duration) -> Self {
        Self { leases: BTreeMap::new(), untold: Vec::new(), gap, next_at: Duration::ZERO }
    }

    pub fn subscribe(&mut self, now: Duration, mirror: NodeId) {
        if self.leases.len() < Mirrors::MAX || self.leases.contains_key(&mirror) {
            self.leases.insert(mirror, now + NOTICE_LEASE);
        }
    }

    pub fn add(&mut self, header: &Header) {
        if !self.leases.is_empty() && header.length > 0 && self.untold.len() < NAMES {
            self.untold.push(BatchName::of(header));
        }
    }

    pub fn poll(&mut self, timer: &mut Timer, step: &mut Step) {
        self.leases.retain(|_, until| timer.now < *until);
        if self.untold.is_empty() || !timer.reached(self.next_at) {
            return;
        }
        self.next_at = timer.now + self.gap;
        let names = mem::take(&mut self.untold);
        for mirror in self.leases.keys() {
            step.send(Peer::Mirror(*mirror), Message::Notice(names.clone()));
        }
    }
}
