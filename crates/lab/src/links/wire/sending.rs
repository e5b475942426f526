//! From a socket, through the window and the uplink, to the far downlink.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::end::State;
use super::packet::{Body, Dialer, EndId, PAYLOAD_BYTES, Packet};
use super::{READ_BYTES, Sockets, Wire};
use crate::scenario::Node;

/// A read that gets less than this, and less than it asked for, has emptied its socket. Knowing so
/// saves a second system call for every small message.
const SMALL_READ_BYTES: usize = 4096;

impl Wire {
    /// Sends what `id` has and may. With `its_turn` it has waited for the uplink, and is first.
    pub(super) fn read(
        &mut self,
        now: Duration,
        id: EndId,
        mut its_turn: bool,
        sockets: &mut impl Sockets,
    ) {
        while let Some(end) = self.ends.get_mut(&id) {
            end.listed_for_reading = false;
            if !end.wants_to_send() {
                return;
            }
            if !self.weather.reaches(end.near, end.far) {
                // A long cut would otherwise collect a socket for every attempt to dial across it.
                if end.state == State::Dialing && end.hung_up {
                    self.remove(id, sockets);
                }
                return;
            }
            if end.state == State::Dialing {
                end.state = State::Open;
                let route = end.route;
                self.send(now, id, Body::Open(route));
                continue;
            }
            if end.state == State::Ended && end.sender.is_done() {
                self.send(now, id, Body::Close);
                return self.remove(id, sockets);
            }

            let (near, far) = (end.near.map(usize::from), end.far.map(usize::from));
            let up = near.map(|node| self.links[node].up.segment_bytes());
            let down = far.map(|node| self.links[node].down.segment_bytes());
            let segment_bytes = up.into_iter().chain(down).min().unwrap_or(READ_BYTES);
            let mut allowance = end.sender.allowance(segment_bytes).min(READ_BYTES);
            if !end.sender.has_lost() {
                allowance = allowance.min(end.sender.receiver_room());
            }
            if allowance == 0 {
                return;
            }
            if let Some(link) = near.map(|node| &mut self.links[node]) {
                if !std::mem::take(&mut its_turn)
                    && (!link.waiting.is_empty() || !link.up.has_room(now))
                {
                    end.listed_for_reading = true;
                    return link.waiting.push_back(id);
                }
                let room = link.up.room(now) / PAYLOAD_BYTES * PAYLOAD_BYTES;
                let share = if link.waiting.is_empty() { room } else { 0 };
                allowance = allowance.min(share.max(link.up.segment_bytes()));
            }

            match end.sender.resend(allowance.min(segment_bytes)) {
                Some(segment) => self.send(now, id, Body::Data(segment)),
                None => self.read_socket(now, id, allowance, segment_bytes, sockets),
            }
        }
    }

    fn read_socket(
        &mut self,
        now: Duration,
        id: EndId,
        allowance: usize,
        segment_bytes: usize,
        sockets: &mut impl Sockets,
    ) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        let count = match sockets.read(id, &mut self.buffer[..allowance]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return end.has_input = false,
            Ok(0) | Err(_) => return end.state = State::Ended,
            Ok(count) => count,
        };
        end.has_input = end.hung_up || count >= allowance.min(SMALL_READ_BYTES);
        for start in (0..count).step_by(segment_bytes) {
            let bytes =
                Bytes::copy_from_slice(&self.buffer[start..count.min(start + segment_bytes)]);
            let Some(end) = self.ends.get_mut(&id) else { return };
            let segment = end.sender.send(bytes);
            self.send(now, id, Body::Data(segment));
        }
    }

    /// Puts `body` on the uplink of `id`, for the opposite end.
    pub(super) fn send(&mut self, now: Duration, id: EndId, body: Body) {
        let Some(end) = self.ends.get(&id) else { return };
        let (near, far, far_wire) = (end.near, end.far, end.far_wire);
        let sent = near.map_or(now, |node| {
            let left = self.links[usize::from(node)].up.push(now, body.size());
            left + self.weather.link(node).extra_delay
        });
        let arrival = sent + self.distance(near, far);
        let Some(end) = self.ends.get_mut(&id) else { return };
        // Jitter delays a connection's packets, but does not reorder them.
        end.last_sent = end.last_sent.max(arrival);
        let is_direct = end.route.from == Dialer::DirectClient;
        let packet = Packet { arrival: end.last_sent, is_direct, to: id.opposite(), body };
        if far_wire == self.index {
            self.receive(packet);
        } else {
            self.outgoing.push((far_wire, packet));
        }
    }

    /// The time from one link to the other. A remote client is in its validator's region.
    fn distance(&mut self, near: Option<Node>, far: Option<Node>) -> Duration {
        match (&self.scenario.network, near.or(far), far.or(near)) {
            (Some(network), Some(from), Some(to)) => {
                let jitter = self.rng.random_range(0..=network.jitter.as_nanos() as u64);
                network.delay(from, to) + Duration::from_nanos(jitter)
            }
            _ => Duration::ZERO,
        }
    }

    pub(super) fn remove(&mut self, id: EndId, sockets: &mut impl Sockets) {
        self.ends.remove(&id);
        sockets.close(id);
    }
}
