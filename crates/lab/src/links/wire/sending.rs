//! From a socket, through the window and the uplink, to the far downlink.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;

use super::end::State;
use super::packet::{Body, EndId, HEADER_BYTES, PAYLOAD_BYTES, Packet, Segment};
use super::timers::Stop;
use super::{READ_BYTES, Sockets, Wire};
use crate::links::Site;
use crate::links::queue::Queue;

/// A read that gets less than this, and less than it asked for, has emptied its socket. Knowing so
/// saves a second system call for every small message.
const SMALL_READ_BYTES: usize = 4096;
/// A segment is about this much of its slower link's time. Real packets overlap on the two links
/// of their way and segments do not, so this is also the most by which one is late.
const SEGMENT: Duration = Duration::from_millis(2);
const MOST_SEGMENT_PACKETS: usize = 44;

/// The payload of the largest segment that suits `queue`.
fn segment_bytes_of(queue: &Queue) -> usize {
    let packets = queue.bytes_in(SEGMENT) / (PAYLOAD_BYTES + HEADER_BYTES);
    packets.clamp(1, MOST_SEGMENT_PACKETS) * PAYLOAD_BYTES
}

/// How much of what is sent next from `near` either all gets through, or is the one packet that
/// does not. Segments are cut there, so that loss strikes single packets.
fn same_fate(near: Option<Site>, until_loss: usize) -> usize {
    near.map_or(usize::MAX, |_| until_loss.max(1).saturating_mul(PAYLOAD_BYTES))
}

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
                end.pace.is_behind = false;
                return;
            }
            let (near, far) = (end.near, end.far);
            if near.zip(far).is_some_and(|(near, far)| !self.conditions.reaches(near, far)) {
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

            let up = near.map(|site| segment_bytes_of(&self.links[site].up));
            let down = far.map(|site| segment_bytes_of(&self.links[site].down));
            let segment_bytes = up.into_iter().chain(down).min().unwrap_or(READ_BYTES);
            let mut allowance = end.sender.allowance(segment_bytes).min(READ_BYTES);
            if !end.sender.has_lost() {
                allowance = allowance.min(end.sender.receiver_room());
            }
            end.pace.is_behind |= allowance == 0 || end.sender.has_lost();
            if allowance == 0 {
                return;
            }
            match end.pace.allowance(now, || sockets.max_pacing_rate(id)) {
                Ok(bytes) => allowance = allowance.min(bytes),
                Err(time) => {
                    end.listed_for_reading = true;
                    return self.timers.set(time, Stop::Pace, id, Body::Lost);
                }
            }
            if let Some(link) = near.map(|site| &mut self.links[site]) {
                if !std::mem::take(&mut its_turn)
                    && (!link.waiting.is_empty() || !link.up.has_room(now))
                {
                    (end.listed_for_reading, end.pace.is_behind) = (true, true);
                    return link.waiting.push(id, end.is_sparse());
                }
                let room = link.up.room(now) / PAYLOAD_BYTES * PAYLOAD_BYTES;
                let share = if link.waiting.is_empty() { room } else { 0 };
                allowance = allowance.min(share.max(segment_bytes_of(&link.up)));
            }

            let limit = allowance.min(segment_bytes).min(same_fate(near, self.until_loss));
            match end.sender.resend(limit) {
                Some(segment) => self.send_data(now, id, segment),
                None => self.read_socket(now, id, allowance, segment_bytes, sockets),
            }
        }
    }

    pub(super) fn resume(&mut self, id: EndId) {
        if let Some(end) = self.ends.get_mut(&id) {
            end.listed_for_reading = false;
            end.list_for_reading(id, &mut self.to_read);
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
        end.note_read(count);
        let mut start = 0;
        while start < count {
            let Some(end) = self.ends.get_mut(&id) else { return };
            let length =
                (count - start).min(segment_bytes).min(same_fate(end.near, self.until_loss));
            let segment = end.sender.send(Bytes::copy_from_slice(&self.buffer[start..][..length]));
            self.send_data(now, id, segment);
            start += length;
        }
    }

    /// Sends a segment that is no longer than [`same_fate`] allows.
    fn send_data(&mut self, now: Duration, id: EndId, segment: Segment) {
        let Some(end) = self.ends.get_mut(&id) else { return };
        end.pace.on_sent(now, segment.bytes.len());
        let exposed = if end.near.is_some() { segment.packets() } else { 0 };
        let mut body = Body::Data(segment);
        match self.until_loss.checked_sub(exposed) {
            Some(left) => self.until_loss = left,
            None => {
                body = Body::Missing(body.size());
                self.draw_next_loss();
            }
        }
        self.send(now, id, body);
    }

    /// The gaps between independent losses are geometric.
    pub(super) fn draw_next_loss(&mut self) {
        let loss = self.sites.scenario().loss();
        let gap = self.rng.random::<f64>().ln() / (1.0 - loss).ln();
        self.until_loss = if loss > 0.0 { gap as usize } else { usize::MAX };
    }

    /// Puts `body` on the uplink of `id`, for the opposite end.
    pub(super) fn send(&mut self, now: Duration, id: EndId, body: Body) {
        let Some(end) = self.ends.get(&id) else { return };
        let (near, far, far_wire) = (end.near, end.far, end.far_wire);
        let arrival = near.zip(far).map_or(now, |(near, far)| {
            let left = self.links[near].up.push(now, body.size());
            let distance = self.sites.distance(near, far, &mut self.rng);
            left + self.conditions.link(near).extra_delay + distance
        });
        let Some(end) = self.ends.get_mut(&id) else { return };
        // Jitter delays a connection's packets, but does not reorder them.
        end.last_sent = end.last_sent.max(arrival);
        let is_direct = end.route.is_free();
        let packet = Packet { arrival: end.last_sent, is_direct, to: id.opposite(), body };
        if far_wire == self.index {
            self.receive(packet);
        } else {
            self.outgoing.push((far_wire, packet));
        }
    }

    pub(super) fn remove(&mut self, id: EndId, sockets: &mut impl Sockets) {
        self.ends.remove(&id);
        sockets.close(id);
    }
}
