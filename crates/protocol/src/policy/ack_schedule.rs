//! Whom to send an order ack, and when (rule O3).
//!
//! An ack to everybody for every block would be the largest part of the control traffic, and would
//! set a limit to the rate of blocks. Only two kinds of peer wait for it: the owners of the block's
//! batches, and those that have lately asked for one. The others need only learn that they are
//! behind (rule O4), and are told of the newest block at intervals.

use std::time::Duration;

use tidelog_core::{FullBlock, ValidatorId, ValidatorSet};

use super::parameters::ordering::catch_up::ACK_INTERVAL;
use crate::env::Env;
use crate::wire::LedgerMessage;

pub(super) struct AckSchedule {
    peers: Vec<Peer>,
    /// When the first of the peers is due.
    next: Option<Duration>,
}

#[derive(Clone, Default)]
struct Peer {
    /// When to tell it of the newest block, unless it has been told.
    due: Option<Duration>,
    /// Until when it is told only of the blocks that it waits for.
    quiet_until: Duration,
    subscribed_until: Duration,
}

impl AckSchedule {
    pub fn new(env: &Env) -> Self {
        Self { peers: vec![Peer::default(); env.thresholds.n], next: None }
    }

    pub fn on_request(&mut self, env: &Env, from: ValidatorId) {
        self.peers[from.index()].subscribed_until = env.now + LedgerMessage::SUBSCRIPTION;
    }

    pub fn on_block(&mut self, env: &Env, block: &FullBlock) {
        let owners: ValidatorSet = block.headers.iter().map(|header| header.lane).collect();
        for (id, peer) in env.thresholds.validators().zip(&mut self.peers) {
            let waits = owners.contains(id) || env.now < peer.subscribed_until;
            peer.due = Some(if waits { env.now } else { peer.due.unwrap_or(peer.quiet_until) });
        }
        self.next = Some(env.now);
    }

    /// The peers to send the ack on the newest block now.
    pub fn take_due(&mut self, env: &mut Env) -> ValidatorSet {
        let mut due = ValidatorSet::default();
        if !self.next.is_some_and(|next| env.reached(next)) {
            return due;
        }
        for (id, peer) in env.thresholds.validators().zip(&mut self.peers) {
            if peer.due.take_if(|at| env.reached(*at)).is_some() {
                peer.quiet_until = env.now + ACK_INTERVAL * env.thresholds.n as u32;
                due.insert(id);
            }
        }
        self.next = self.peers.iter().filter_map(|peer| peer.due).min();
        due
    }
}
