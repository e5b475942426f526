//! Packets on their way from one host's state machine to another's.

use std::cmp::Reverse;
use std::rc::Rc;
use std::time::Duration;

use tidelog_core::{Peer, ValidatorId, ValidatorSet};
use tidelog_protocol::wire::Message;
use tidelog_protocol::wire::retrieval::Envelope;
use tidelog_protocol::{Input, retrieval};

use super::mirror_state::MirrorPayload;
use super::{Happening, Turn, World};
use crate::Signatures;
use crate::network::{HostId, ObstacleId, Packet, Payload};

impl World {
    pub fn send_order(
        &mut self,
        host: HostId,
        epoch: u64,
        to: &ValidatorSet,
        mut message: Message,
    ) {
        tracing::trace!("to {:?}: {message:?}", to.iter().map(|id| id.0).collect::<Vec<_>>());
        if self.shape.signatures == Signatures::Real {
            let bytes = message.to_wire(epoch);
            let thresholds = self.truth.epochs.keys(epoch).verifier.thresholds();
            let largest =
                message.channel().largest_message(thresholds, self.shape.rules.largest_quota());
            assert!(bytes.len() <= largest, "a message is too large");
            message = Message::from_wire(&bytes, epoch).expect("a message survives the wire");
        }
        self.truth.overhear(&message);
        if let Some(scheduler) = &mut self.scheduler {
            scheduler.overhear(
                self.truth.epochs.keys(epoch),
                &mut self.rng,
                self.hosts[host].id,
                &message,
            );
        }
        let payload = Payload::Order(Rc::new(message));
        to.iter().for_each(|peer| self.send(host, epoch, peer, &payload));
    }

    pub(super) fn send_bulk(&mut self, host: HostId, to: Peer, it: Envelope) {
        let Peer::Validator(to) = to else {
            return self.send_seatless(self.hosts[host].id.into(), to, MirrorPayload::Bulk(it));
        };
        tracing::trace!("to {to}: {:.200}", format!("{it:?}"));
        for part in self.late_answer(host, to, &it).into_iter().flatten() {
            self.send(to.index(), 0, self.hosts[host].id, &Payload::Bulk(Rc::new(part)));
        }
        self.send(host, 0, to, &Payload::Bulk(Rc::new(it)));
    }

    fn send(&mut self, host: HostId, epoch: u64, to: ValidatorId, payload: &Payload) {
        let twin = self
            .shape
            .twins
            .iter()
            .position(|id| *id == to)
            .map(|at| self.shape.most_seats().n + at);
        for receiver in [to.index()].into_iter().chain(twin) {
            let (from, hosts) = (self.hosts[host].id, (host, receiver));
            let connection = self.network.connection(hosts);
            let packet = Packet { from, to, payload: payload.clone(), epoch, hosts, connection };
            if let Some(overheard) = &mut self.overheard {
                overheard.push(packet.clone());
            }
            if self.hosts[receiver].is_running() {
                self.launch(packet);
            }
        }
    }

    fn launch(&mut self, packet: Packet) {
        let [first, again] = self.network.arrivals(self.now, &packet, &mut self.rng);
        if let Some(at) = again {
            self.schedule(at, Happening::Arrival(packet.clone()));
        }
        if let Some(at) = first {
            self.schedule(at, Happening::Arrival(packet));
        }
    }

    pub(super) fn arrive(&mut self, packet: Packet) {
        if self.scheduler.as_ref().is_some_and(|scheduler| scheduler.catches(&self.keys, &packet)) {
            return;
        }
        let Some(packet) = self.network.pass(packet).filter(|it| self.is_heard(it)) else { return };
        let (from, host) = (packet.from.into(), packet.hosts.1);
        let _span = tracing::info_span!("host", host, at = ?self.now).entered();
        match packet.payload {
            Payload::Order(_) => self.hand_to_orderer(host, packet),
            Payload::Bulk(envelope) => {
                let envelope = Rc::unwrap_or_clone(envelope);
                self.tell_retriever(host, retrieval::Input::Message { from, envelope });
            }
        }
    }

    /// Has all that is under way arrive `within` this time, in the order in which it was sent.
    pub fn drain_queues(&mut self, within: Duration) {
        let latest = self.now + within;
        let mut agenda = std::mem::take(&mut self.agenda).into_vec();
        for Reverse((nanos, _, place)) in &mut agenda {
            if matches!(
                self.happenings[*place],
                Some(Happening::Arrival(_) | Happening::Seatless(_))
            ) {
                *nanos = (*nanos).min(latest.as_nanos() as u64);
            }
        }
        self.agenda = agenda.into();
        self.network.drain_by(latest);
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
            self.give_turn(self.now, one, Turn::Connected(ids.1));
            self.give_turn(self.now, other, Turn::Connected(ids.0));
        }
    }

    /// Tells the orderers of the throttles, as their meshes would. One that restarts later is not
    /// told, and must do without.
    pub fn report_links(&mut self) {
        let throttle =
            |host| self.network.throttles.get(&host).map(|(bytes_per_s, _)| *bytes_per_s);
        let downlinks: Vec<_> = (0..self.shape.n).map(throttle).collect();
        for host in 0..self.hosts.len() {
            let rate = self.network.loads.get(&host).map_or(25e6, |it| it.machine.bytes_per_s);
            self.tell_orderer(
                host,
                Input::Bandwidth { uplink: rate, downlink: rate, downlinks: downlinks.clone() },
            );
        }
    }

    pub fn lift(&mut self, id: ObstacleId) {
        let Some(obstacle) = self.network.lift(id) else { return };
        for packet in obstacle.held {
            self.schedule(self.now, Happening::Arrival(packet));
        }
        obstacle.broken.into_iter().for_each(|(from, to)| self.reconnect(from, to));
    }
}
