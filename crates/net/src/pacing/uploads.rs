//! The answers that wait for the uplink, and whose turn it is (rule B5).
//!
//! They wait here and not in a socket, so that they can still be withdrawn. Peers with credit take
//! turns, those that keep up with the log before the others. All shards of a mirror together get
//! as many turns as one peer (rule U8).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::NodeId;

use super::action::Action;
use super::parameters::LAGGARDS_TURN;
use super::per_peer::PerPeer;

/// Each shard with its coordinator.
pub(super) type Shards = Arc<BTreeMap<NodeId, NodeId>>;

/// One answer to a peer.
pub struct Upload {
    /// The caller's name for it.
    pub tag: u64,
    /// Whether the peer keeps up with the log.
    pub is_urgent: bool,
    /// Its messages. Each should be small, since it is sent as one.
    pub parts: VecDeque<Bytes>,
}

#[derive(Default)]
struct Peer {
    waiting: VecDeque<Upload>,
    /// What it has been sent on this connection, what of that has arrived, and how far it allows that
    /// to go. All wrap.
    sent: u32,
    arrived: u32,
    credit: u32,
}

impl Peer {
    fn has_credit(&self) -> bool {
        self.credit.wrapping_sub(self.sent) as i32 > 0
    }
}

#[derive(Default)]
pub(super) struct Uploads {
    peers: PerPeer<Peer>,
    /// The peers for which something waits, in the order of their turns.
    line: VecDeque<NodeId>,
    turns: u32,
    pub shards: Shards,
}

impl Uploads {
    pub fn forget(&mut self, to: NodeId) {
        self.reset(to);
        self.peers.remove(to);
    }

    pub fn add(&mut self, to: NodeId, upload: Upload) {
        let peer = &mut self.peers[to];
        if peer.waiting.is_empty() {
            self.line.push_back(to);
        }
        peer.waiting.push_back(upload);
    }

    pub fn withdraw(&mut self, to: NodeId, is_meant: impl Fn(u64) -> bool) {
        let peer = &mut self.peers[to];
        peer.waiting.retain(|upload| !is_meant(upload.tag));
        if peer.waiting.is_empty() {
            self.line.retain(|id| *id != to);
        }
    }

    /// The credit stays, since the first for a new connection may come before the connection does.
    pub fn reset(&mut self, to: NodeId) {
        self.withdraw(to, |_| true);
        let peer = &mut self.peers[to];
        (peer.sent, peer.arrived) = (0, 0);
    }

    /// The bytes that the socket has taken, and that have not been reported to have arrived.
    pub fn under_way(&self, to: NodeId) -> usize {
        let peer = &self.peers[to];
        peer.sent.wrapping_sub(peer.arrived) as usize
    }

    /// Returns how many more have arrived. A count from an earlier connection is ignored.
    pub fn set_arrived(&mut self, to: NodeId, arrived: u32) -> usize {
        let more = arrived.wrapping_sub(self.peers[to].arrived) as usize;
        if more > self.under_way(to) {
            return 0;
        }
        self.peers[to].arrived = arrived;
        more
    }

    /// Says whether something waits for this credit.
    pub fn set_credit(&mut self, to: NodeId, credit: u32) -> bool {
        let peer = &mut self.peers[to];
        peer.credit = credit;
        peer.has_credit() && !peer.waiting.is_empty()
    }

    /// The place in the line of the peer whose turn is next, among those whose socket `has_room`.
    pub fn next(&self, has_room: impl Fn(NodeId) -> bool) -> Option<usize> {
        let wants_urgent = !self.turns.is_multiple_of(LAGGARDS_TURN);
        let places = self.line.iter().enumerate();
        let mut ready = places.filter(|(_, id)| self.peers[**id].has_credit() && has_room(**id));
        let first = ready.next()?;
        let is_wanted =
            |(_, id): &(usize, &NodeId)| self.peers[**id].waiting[0].is_urgent == wants_urgent;
        Some(std::iter::once(first).chain(ready).find(is_wanted).unwrap_or(first).0)
    }

    /// Sends about `bytes` to the peer at that place, and returns who that is and how many they were.
    pub fn take_turn(
        &mut self,
        place: usize,
        bytes: usize,
        actions: &mut Vec<Action>,
    ) -> (NodeId, usize) {
        let to = self.line.remove(place).expect("the place is in the line");
        let (peer, mut sent) = (&mut self.peers[to], 0);
        while sent < bytes
            && peer.has_credit()
            && let Some(upload) = peer.waiting.front_mut()
        {
            if let Some(part) = upload.parts.pop_front() {
                sent += part.len();
                peer.sent = peer.sent.wrapping_add(part.len() as u32);
                actions.push(Action::Send(to, part));
            }
            if let Some(done) = peer.waiting.pop_front_if(|upload| upload.parts.is_empty()) {
                actions.push(Action::Uploaded(to, done.tag));
            }
        }
        if !peer.waiting.is_empty() {
            self.line.push_back(to);
        }
        if !self.shards.is_empty() {
            let mirror_of = |id: &NodeId| *self.shards.get(id).unwrap_or(id);
            self.line.make_contiguous().sort_by_key(|it| mirror_of(it) == mirror_of(&to));
        }
        self.turns = self.turns.wrapping_add(1);
        (to, sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_shards_of_a_mirror_share_the_turns_of_one_peer() {
        let shards = Arc::new((10..14).map(|it| (NodeId(it), NodeId(9))).collect());
        let mut uploads = Uploads { shards, ..Uploads::default() };
        for id in [10, 11, 12, 13, 1].map(NodeId) {
            let parts = vec![Bytes::from_static(b"part"); 100].into();
            uploads.add(id, Upload { tag: 0, is_urgent: true, parts });
            uploads.set_credit(id, 1000);
        }
        let turn = |_| uploads.take_turn(uploads.next(|_| true).unwrap(), 1, &mut Vec::new()).0.0;
        assert_eq!(Vec::from_iter((0..9).map(turn)), [10, 1, 11, 1, 12, 1, 13, 1, 10]);
    }
}
