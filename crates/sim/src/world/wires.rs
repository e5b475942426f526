//! Packets on their way from one host's state machine to another's: through the sender's socket and
//! uplink, across the network, and through the receiver's downlink.

use std::rc::Rc;

use tidelog_core::{ValidatorId, ValidatorSet, codec};
use tidelog_net::Channel;
use tidelog_protocol::wire::Message;
use tidelog_protocol::wire::retrieval::Envelope;
use tidelog_protocol::{Input, retrieval};

use super::{Happening, Turn, World};
use crate::Signatures;
use crate::network::{Frame, HostId, ObstacleId, Packet, Payload, Place};

impl World {
    pub fn send_order(&mut self, host: HostId, to: &ValidatorSet, mut message: Message) {
        tracing::trace!("to {:?}: {message:?}", to.iter().map(|id| id.0).collect::<Vec<_>>());
        let length = codec::encoded_length(&message);
        if self.shape.signatures == Signatures::Real {
            let thresholds = self.keys.verifier.thresholds();
            let largest =
                message.channel().largest_message(thresholds, self.shape.rules.largest_quota());
            assert!(length <= largest, "a message is too large");
            message = codec::decode(&codec::encode(&message)).expect("a message survives the wire");
        }
        self.truth.overhear(&message);
        if let Some(scheduler) = &mut self.scheduler {
            scheduler.overhear(&self.keys, &mut self.rng, self.hosts[host].id, &message);
        }
        let payload = Payload::Order(Rc::new(message));
        to.iter().for_each(|peer| self.send(host, peer, payload.clone(), length));
    }

    pub(super) fn send_bulk(&mut self, host: HostId, to: ValidatorId, it: Envelope) {
        tracing::trace!("to {to}: {:.200}", format!("{it:?}"));
        let length = codec::encoded_length(&it);
        self.send(host, to, Payload::Bulk(Rc::new(it)), length);
    }

    /// The host of a validator, and its twin.
    fn hosts_of(&self, id: ValidatorId) -> impl Iterator<Item = HostId> + use<> {
        let first_twin = self.shape.n + self.shape.mirrors;
        let twin = self.shape.twins.iter().position(|it| *it == id).map(|at| first_twin + at);
        [id.index()].into_iter().chain(twin)
    }

    pub(super) fn is_reachable(&self, id: ValidatorId) -> bool {
        self.hosts_of(id).any(|host| self.hosts[host].is_running())
    }

    /// Writes to a connection.
    pub(super) fn transmit(&mut self, host: HostId, to: ValidatorId, it: &Payload, frame: Frame) {
        for receiver in self.hosts_of(to) {
            let (from, hosts) = (self.hosts[host].id, (host, receiver));
            let (connection, payload) = (self.network.connection(hosts), it.clone());
            let packet = Packet { from, to, payload, hosts, connection, frame: Some(frame) };
            if let Some(overheard) = self.overheard.as_mut().filter(|_| frame.bytes > 0) {
                overheard.push(packet.clone());
            }
            if self.hosts[receiver].is_running() {
                let is_bulk = frame.channel == Channel::Bulk;
                let place = if is_bulk { Place::Socket(host, receiver) } else { Place::Up(host) };
                self.enqueue(place, packet);
            }
        }
    }

    pub(super) fn enqueue(&mut self, place: Place, packet: Packet) {
        self.network.queue(place).push(self.now, packet.wire_bytes(), packet);
        self.drain(place);
    }

    /// What waits in that queue goes on at the new rate.
    pub fn set_rate(&mut self, place: Place, bytes_per_s: f64) {
        self.network.queue(place).bytes_per_s = bytes_per_s;
        self.drain(place);
    }

    pub(super) fn drain(&mut self, place: Place) {
        while let Some(packet) = self.network.queue(place).pop(self.now) {
            match place {
                Place::Socket(host, _) => self.enqueue(Place::Up(host), packet),
                Place::Up(_) => self.launch(packet),
                Place::Down(_) => self.arrive(packet),
            }
        }
        if let Some(at) = self.network.queue(place).next_due() {
            self.schedule(at, Happening::Drain(place));
        }
    }

    fn launch(&mut self, mut packet: Packet) {
        let [in_order, first, again] = self.network.arrivals(self.now, &mut packet, &mut self.rng);
        if self.network.conditions.unreliable.is_some() {
            let message = std::mem::replace(&mut packet.payload, Payload::Stamp);
            for at in [first, again].into_iter().flatten() {
                let copy = Packet { payload: message.clone(), frame: None, ..packet };
                self.schedule(at, Happening::Arrival(copy));
            }
        }
        if let Some(at) = in_order {
            self.schedule(at, Happening::Arrival(packet));
        }
    }

    /// The frame and the message pass the obstacles apart. So a partition stops both, but a story that
    /// holds back one kind of message does not reorder a connection's stamps.
    pub(super) fn arrive(&mut self, packet: Packet) {
        let (from, host) = (packet.from, packet.hosts.1);
        let _span = tracing::info_span!("host", host, at = ?self.now).entered();
        if let Some(frame) = packet.frame
            && self.network.pass(Packet { payload: Payload::Stamp, ..packet }).is_some()
        {
            self.count(host, from, frame);
        }
        if matches!(packet.payload, Payload::Stamp)
            || self.scheduler.as_ref().is_some_and(|it| it.catches(&self.keys, &packet))
        {
            return;
        }
        match self.network.pass(Packet { frame: None, ..packet }).map(|it| it.payload) {
            Some(Payload::Order(message)) => {
                let message = Rc::unwrap_or_clone(message);
                self.tell_orderer(host, Input::Message { from, message });
            }
            Some(Payload::Bulk(envelope)) => {
                let envelope = Rc::unwrap_or_clone(envelope);
                self.tell_retriever(host, retrieval::Input::Message { from, envelope });
            }
            Some(Payload::Stamp) | None => {}
        }
    }

    /// Gives two hosts a new connection. Whatever was under way on the old one is lost.
    pub fn reconnect(&mut self, one: HostId, other: HostId) {
        let ids = (self.hosts[one].id, self.hosts[other].id);
        if ids.0 == ids.1 {
            return;
        }
        self.network.reset((one, other));
        self.network.reset((other, one));
        if self.hosts[one].is_running() && self.hosts[other].is_running() {
            for (host, peer) in [(one, ids.1), (other, ids.0)] {
                self.reset_pacing(host, peer);
                self.give_turn(self.now, host, Turn::Connected(peer));
            }
        }
    }

    pub fn lift(&mut self, id: ObstacleId) {
        let Some(obstacle) = self.network.lift(id) else { return };
        // At once, so that nothing which is due now overtakes them.
        obstacle.held.into_iter().for_each(|packet| self.arrive(packet));
        obstacle.broken.into_iter().for_each(|(from, to)| self.reconnect(from, to));
    }
}
