//! Barriers for current reads.
//!
//! A read may share a barrier only if it arrived before that barrier was issued. So one barrier at
//! a time waits for its batch, and all reads that arrive meanwhile share the next. Its nonce is the
//! Merkle root of their challenges, which lets each reader verify that the batch is younger than
//! its request. However many read, the lane makes no more batches than it would under load.
//!
//! A mirror has no lane, so its root becomes a leaf of a validator's nonce. Both trees are filled up to a
//! power of two of leaves. They then make one tree, and a reader checks one path as always.

use std::collections::HashMap;

use tidelog_core::merkle::Tree;
use tidelog_core::{Digest, Slot};
use tidelog_protocol::wire::SharedBarrier;
use tidelog_protocol::{Input, Ticket};
use tokio::sync::oneshot;

use crate::port::rejection::Rejection;

/// The most reads that share a barrier.
const SHARERS: usize = 4096;

/// An ordered barrier, and the Merkle path from one read's challenge to its nonce.
pub struct Barrier {
    pub slot: Slot,
    pub index: u32,
    pub count: u32,
    pub path: Vec<Digest>,
}

type Reply = oneshot::Sender<Result<Barrier, Rejection>>;

#[derive(Default)]
pub struct Barriers {
    /// With the leaf of each one's challenge.
    waiting: Vec<(Digest, Reply)>,
    /// The barrier that is not yet in a batch, and its nonce.
    unsealed: Option<(Ticket, Digest)>,
    /// No more than the lane may have unordered batches.
    issued: HashMap<Ticket, (Tree, Vec<Reply>)>,
}

impl Barriers {
    pub fn join(&mut self, challenge: Digest, reply: Reply) {
        if self.waiting.len() >= SHARERS {
            self.waiting.retain(|(_, reply)| !reply.is_closed());
        }
        if self.waiting.len() < SHARERS {
            self.waiting.push((challenge, reply));
        } else {
            let _ = reply.send(Err(Rejection::Unavailable("too many reads are waiting".into())));
        }
    }

    pub fn is_due(&self) -> bool {
        self.unsealed.is_none() && !self.waiting.is_empty()
    }

    pub fn issue(&mut self, ticket: Ticket) -> Input {
        let (mut challenges, replies): (Vec<_>, _) = self.waiting.drain(..).unzip();
        // A leaf of our own makes the nonce fresh even if no reader sent a challenge.
        challenges.resize(leaves(challenges.len()), Digest(rand::random()));
        let tree = Tree::new(challenges);
        let nonce = tree.root();
        self.unsealed = Some((ticket, nonce));
        self.issued.insert(ticket, (tree, replies));
        Input::Barrier { ticket, nonce }
    }

    pub fn sealed(&mut self, nonce: Digest) {
        self.unsealed.take_if(|(_, unsealed)| *unsealed == nonce);
    }

    /// `outer` leads from the root of the barrier's tree to its batch's nonce. At a validator it is empty.
    pub fn passed(&mut self, ticket: Ticket, outer: SharedBarrier) {
        let Some((tree, replies)) = self.finish(ticket) else { return };
        let inner = leaves(replies.len()) as u32;
        for (place, reply) in (0..).zip(replies) {
            let (index, count) = (outer.index * inner + place, inner << outer.path.len());
            let path = [&tree.path(place as usize)[..], &outer.path].concat();
            let _ = reply.send(Ok(Barrier { slot: outer.slot, index, count, path }));
        }
    }

    pub fn refused(&mut self, ticket: Ticket, why: &Rejection) {
        for reply in self.finish(ticket).into_iter().flat_map(|(_, replies)| replies) {
            let _ = reply.send(Err(why.clone()));
        }
    }

    fn finish(&mut self, ticket: Ticket) -> Option<(Tree, Vec<Reply>)> {
        self.unsealed.take_if(|(unsealed, _)| *unsealed == ticket);
        self.issued.remove(&ticket)
    }
}

/// How many leaves the tree for so many `reads` has.
fn leaves(reads: usize) -> usize {
    (reads + 1).next_power_of_two()
}
