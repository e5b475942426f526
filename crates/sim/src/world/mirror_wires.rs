//! The connections that have a mirror at one end. They are as slow and as unreliable as all others.

use tidelog_core::{Epoch, NodeId, Peer, codec};
use tidelog_protocol::wire::retrieval::{Envelope, Message};
use tidelog_protocol::{Input, retrieval};

use super::mirror_state::{MirrorPacket, MirrorPayload};
use super::{Happening, World};
use crate::network::HostId;

/// A mirror's id follows the numbers of all hosts. Of two twins, it reaches only the first.
fn place(peer: Peer) -> HostId {
    match peer {
        Peer::Validator(seat) => seat.index(),
        Peer::Mirror(id) => id.0.into(),
    }
}

impl World {
    /// All validators and mirrors.
    pub fn peers(&self) -> Vec<Peer> {
        let validators = self.shape.most_seats().validators().map(Peer::Validator);
        validators.chain(self.shape.mirror_ids().map(Peer::Mirror)).collect()
    }

    /// Whether the charter of `one` lists the key of `other`. In epoch 0, the cluster file lists every mirror.
    fn admits(&self, one: Peer, other: Peer) -> bool {
        let epoch = match one {
            Peer::Validator(seat) => self.hosts[seat.index()].epoch.as_ref(),
            Peer::Mirror(id) => self.mirror(id).process.as_ref().map(|it| &it.epoch),
        };
        epoch.is_none_or(|Epoch { charter, .. }| match other {
            Peer::Validator(seat) => {
                self.hosts[seat.index()].keychain.as_ref().is_none_or(|it| it.is_listed_in(charter))
            }
            Peer::Mirror(id) => {
                charter.terms().epoch == 0
                    || charter.terms().mirrors.iter().any(|it| it.node.id == id)
            }
        })
    }

    /// Makes a `change` to some node's keys or epoch, and opens and closes mirrors' connections as that calls for.
    pub(super) fn reconnect_mirrors_after(&mut self, change: impl FnOnce(&mut Self)) {
        let mut before = Vec::new();
        for id in self.shape.mirror_ids() {
            let link = |peer| (id, peer, self.are_connected(Peer::Mirror(id), peer));
            before.extend(self.peers().into_iter().map(link));
        }
        change(self);
        for (id, peer, were_connected) in before {
            if were_connected != self.are_connected(Peer::Mirror(id), peer) {
                self.reconnect_mirror(id, peer);
            }
        }
    }

    pub fn are_connected(&self, one: Peer, other: Peer) -> bool {
        let reaches = |from, to| match from {
            Peer::Validator(seat) => self.hosts[seat.index()].is_running(),
            Peer::Mirror(id) => {
                self.mirror(id).process.is_some() && !self.mirror(id).cut_off.contains(&to)
            }
        };
        let is_open = |from, to| reaches(from, to) && self.admits(from, to);
        one != other && is_open(one, other) && is_open(other, one)
    }

    /// Gives a mirror a new connection to `peer`. Whatever was under way on the old one is lost.
    pub fn reconnect_mirror(&mut self, id: NodeId, peer: Peer) {
        let mirror = Peer::Mirror(id);
        for (from, to) in [(mirror, peer), (peer, mirror)] {
            self.network.reset((place(from), place(to)));
            if self.are_connected(from, to) {
                self.tell_any_retriever(to, retrieval::Input::Connected(from));
                from.seat().into_iter().for_each(|it| self.tell_follower(id, Input::Connected(it)));
            }
        }
    }

    pub(super) fn send_seatless(&mut self, from: Peer, to: Peer, payload: MirrorPayload) {
        tracing::trace!("to {to}: {:.200}", format!("{payload:?}"));
        if !self.are_connected(from, to) {
            return;
        }
        let traffic = self.mirror_traffic.entry((from, to)).or_default();
        match &payload {
            MirrorPayload::Answer(_, answer) => traffic.feed += codec::encode(answer).len(),
            MirrorPayload::Bulk(Envelope { message: Message::Part(part), .. }) => {
                traffic.bulk += part.bytes.len()
            }
            _ => {}
        }
        let hosts = (place(from), place(to));
        let channel = if matches!(payload, MirrorPayload::Bulk(_)) { 2 } else { 0 };
        let packet = MirrorPacket { from, to, connection: self.network.connection(hosts), payload };
        let arrivals = self.network.arrivals_on(self.now, (hosts, channel), 0, &mut self.rng);
        for at in arrivals.into_iter().flatten() {
            self.schedule(at, Happening::Seatless(Box::new(packet.clone())));
        }
    }

    pub(super) fn arrive_seatless(&mut self, packet: MirrorPacket) {
        let MirrorPacket { from, to, connection, payload } = packet;
        match (from, to, payload) {
            _ if connection != self.network.connection((place(from), place(to))) => {}
            (Peer::Mirror(from), Peer::Validator(to), MirrorPayload::Request(epoch, request)) => {
                if request.spans_epochs() || epoch == self.hosts[to.index()].epoch_number() {
                    self.tell_orderer(to.index(), Input::FromMirror { from, request })
                }
            }
            (Peer::Validator(from), Peer::Mirror(to), MirrorPayload::Answer(epoch, answer)) => {
                if answer.spans_epochs() || Some(epoch) == self.mirror(to).epoch_number() {
                    self.tell_follower(to, Input::FromFeed { from, answer })
                }
            }
            (_, _, MirrorPayload::Bulk(envelope)) => {
                self.tell_any_retriever(to, retrieval::Input::Message { from, envelope })
            }
            (.., payload) => panic!("{from} has sent {to} {payload:?}"),
        }
    }

    fn tell_any_retriever(&mut self, peer: Peer, input: retrieval::Input) {
        match peer {
            Peer::Validator(seat) => self.tell_retriever(seat.index(), input),
            Peer::Mirror(id) => self.tell_mirrors_retriever(id, input),
        }
    }
}
