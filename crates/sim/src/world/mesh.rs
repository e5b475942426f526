//! A host's mesh: the real [`Pacing`], driven as `tidelog_net::Mesh` drives it, over simulated wires.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use tidelog_core::{ValidatorId, codec};
use tidelog_net::Channel;
use tidelog_net::pacing::{Action, Pacing, Upload};
use tidelog_protocol::retrieval::{Input, Transfer};

use super::{Alarm, Turn, World};
use crate::Shape;
use crate::network::{Frame, HostId, Payload, Place};

/// A socket that holds this much is given no more parts.
const SOCKET_BYTES: usize = 2 << 20;
/// The real mesh's timers are no finer than this.
const TIMER: Duration = Duration::from_millis(1);

pub(super) struct Mesh {
    pub pacing: Pacing,
    started: Duration,
    alarm: Alarm,
    /// The control messages that wait for their turn, each with its time, receiver and length.
    booked: VecDeque<(Duration, ValidatorId, Payload, usize)>,
}

impl Mesh {
    pub fn new(shape: &Shape, started: Duration) -> Self {
        let mut pacing = Pacing::new(shape.n);
        let mirrors = (0..).map(ValidatorId).skip(shape.n).take(shape.mirrors);
        mirrors.for_each(|mirror| pacing.add_mirror(mirror));
        Self { pacing, started, alarm: Alarm::default(), booked: VecDeque::new() }
    }
}

impl World {
    /// The host's mesh if it runs, and the time on its clock.
    fn mesh(&mut self, host: HostId) -> Option<(&mut Mesh, Duration)> {
        let mesh = &mut self.hosts[host].process.as_mut()?.mesh;
        let now = self.now - mesh.started;
        Some((mesh, now))
    }

    /// Sends a message of so many `bytes`, or only a stamp. Control messages wait for their turn.
    pub(super) fn send(&mut self, host: HostId, to: ValidatorId, payload: Payload, bytes: usize) {
        let is_paced = payload.channel() == Channel::Control && self.is_reachable(to);
        if let Some((mesh, now)) = self.mesh(host).filter(|_| is_paced) {
            let start = mesh.pacing.book(now, bytes);
            if !mesh.booked.is_empty() {
                return mesh.booked.push_back((start, to, payload, bytes));
            } else if start > now {
                mesh.booked.push_back((start, to, payload, bytes));
                return self.wake_mesh(host);
            }
        }
        self.write(host, to, payload, bytes);
    }

    fn write(&mut self, host: HostId, to: ValidatorId, payload: Payload, bytes: usize) {
        let (channel, is_reachable) = (payload.channel(), self.is_reachable(to));
        let mut frame = Frame { channel, bytes, stamp: None, is_part: false };
        if let Some((mesh, now)) = self.mesh(host).filter(|_| is_reachable) {
            frame.stamp = (channel == Channel::Control).then(|| mesh.pacing.stamp(now, to));
            if bytes > 0 {
                mesh.pacing.on_sent(now, to, bytes, channel);
            }
        }
        if let Some((liar, stamp)) =
            self.hosts[host].misbehaviour.as_ref().zip(frame.stamp.as_mut())
        {
            liar.falsify_stamp(stamp);
        }
        self.transmit(host, to, &payload, frame);
    }

    /// Tells a host's pacing of what it has read from a connection.
    pub(super) fn count(&mut self, host: HostId, from: ValidatorId, frame: Frame) {
        let Some((Mesh { pacing, .. }, now)) = self.mesh(host) else { return };
        let has_credit = frame.stamp.is_some_and(|stamp| pacing.on_stamp(now, from, stamp));
        if frame.is_part {
            pacing.on_part(now, from, frame.bytes);
        } else if frame.bytes > 0 {
            pacing.on_received(now, from, frame.bytes, frame.channel, true);
        }
        if has_credit || frame.is_part {
            self.wake_mesh(host);
        }
    }

    pub(super) fn transfer(&mut self, host: HostId, transfer: Transfer) {
        if matches!(transfer, Transfer::Upload { to, .. } if !self.is_reachable(to)) {
            return;
        }
        let Some((Mesh { pacing, .. }, _)) = self.mesh(host) else { return };
        match transfer {
            Transfer::Upload { to, tag, is_urgent, parts } => {
                let parts = parts.iter().map(codec::encode).collect();
                pacing.upload(to, Upload { tag, is_urgent, parts });
            }
            Transfer::Withdraw { to, tag } => pacing.withdraw(to, tag),
            Transfer::Expect { from, bytes } => pacing.expect(from, bytes),
        }
        self.wake_mesh(host);
    }

    /// All three connections of a host to `peer` are new or gone.
    pub(super) fn reset_pacing(&mut self, host: HostId, peer: ValidatorId) {
        let Some((mesh, _)) = self.mesh(host) else { return };
        mesh.booked.retain(|(_, to, ..)| *to != peer);
        mesh.pacing.reset_path(peer);
        mesh.pacing.reset_chunks(peer);
        mesh.pacing.reset_bulk(peer);
    }

    pub(super) fn wake_mesh(&mut self, host: HostId) {
        if self.mesh(host).is_some_and(|(mesh, _)| mesh.alarm.wake()) {
            self.give_turn(self.now, host, Turn::PollMesh);
        }
    }

    pub(super) fn poll_mesh(&mut self, host: HostId) {
        let Some(process) = &mut self.hosts[host].process else { return };
        let (mesh, mut actions) = (&mut process.mesh, Vec::new());
        let has_room = |to: ValidatorId| self.network.unsent((host, to.index())) < SOCKET_BYTES;
        let now = self.now - mesh.started;
        let deadline = mesh.pacing.poll(now, has_room, &mut actions);
        assert!(deadline > now, "pacing would spin");
        while let Some((_, to, payload, bytes)) =
            self.mesh(host).and_then(|(mesh, _)| mesh.booked.pop_front_if(|it| it.0 <= now))
        {
            self.write(host, to, payload, bytes);
        }
        actions.into_iter().for_each(|action| self.obey(host, action));

        let time = self.now;
        let Some((mesh, _)) = self.mesh(host) else { return };
        let deadline =
            mesh.booked.front().map_or(deadline, |it| it.0.max(now + TIMER).min(deadline));
        if let Some(at) = mesh.alarm.set(time, mesh.started + deadline) {
            self.give_turn(at, host, Turn::PollMesh);
        }
    }

    fn obey(&mut self, host: HostId, action: Action) {
        match action {
            Action::Send(to, part) => {
                let envelope = codec::decode(&part).expect("a part survives the wire");
                let (channel, bytes) = (Channel::Bulk, part.len());
                let frame = Frame { channel, bytes, stamp: None, is_part: true };
                self.transmit(host, to, &Payload::Bulk(Rc::new(envelope)), frame);
            }
            Action::Uploaded(to, tag) => self.tell_retriever(host, Input::Uploaded(to, tag)),
            Action::Stamp(to) if to == self.hosts[host].id => {}
            Action::Stamp(to) => self.send(host, to, Payload::Stamp, 0),
            Action::Limit(to, rate) => self.set_rate(Place::Socket(host, to.index()), rate),
            // The queues here drop nothing, so no packet is ever sent again.
            Action::Count(_) => {}
        }
    }
}
