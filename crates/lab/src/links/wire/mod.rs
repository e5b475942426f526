//! A wide-area network as a pure state machine: TCP connections over first-in-first-out links.
//!
//! ```text
//! socket ─▶ window ─▶ uplink ─▶ distance, jitter ─▶ downlink ─▶ reordering ─▶ socket
//!              ▲                                        │
//!              └──── received or lost, by the way back ─┘
//! ```
//!
//! - A site's uplink and downlink are each one queue, shared by all its connections, and blind
//!   to what they carry. Headers and acknowledgements take their share.
//! - A socket is read only while its sender has room in its window and the uplink has room in
//!   its queue. Connections that wait for that room take turns, those with small messages first,
//!   which is kinder to votes than a real queue that drops some of them.
//! - A full downlink drops what arrives. The sender notices when a later segment has arrived, or
//!   else after a timeout. It shrinks its window and sends it again, and all that followed on that
//!   connection waits for it.
//! - Data that is lost on the way is sent again in the same manner. Acknowledgements are not lost.
//! - Nothing is sent, or sent again, faster than the socket's owner allows.
//! - Across a cut nothing is read, so a connection stalls as TCP would, until the cut heals or its
//!   owner gives up.
//!
//! One [`Wire`] serves some of the nodes, with the outside clients that start at them. It hands
//! out the packets that are for other wires, well before they are due there. All that it holds is
//! bounded by the windows of its connections.

mod end;
mod pace;
mod packet;
mod receiving;
mod sender;
mod sending;
mod timers;

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::mem::take;
use std::sync::Arc;
use std::time::Duration;

use rand_chacha::ChaCha8Rng;
use rustc_hash::FxHashMap;

use super::queue::Queue;
use super::{Conditions, Route, Sites, Traffic};
use crate::scenario::Node;
use end::End;
use packet::Body;
pub use packet::{EndId, Packet};
use timers::{Stop, Timers};

/// The most that is read from a socket at once.
const READ_BYTES: usize = 1 << 18;

/// The sockets at the ends of a wire's connections. None of them blocks.
pub trait Sockets {
    /// Connects `end` to the validator that `route` leads to.
    fn connect(&mut self, end: EndId, route: Route) -> io::Result<()>;
    /// As [`io::Read::read`].
    fn read(&mut self, end: EndId, buffer: &mut [u8]) -> io::Result<usize>;
    /// As [`io::Write::write_vectored`].
    fn write(&mut self, end: EndId, parts: &[IoSlice]) -> io::Result<usize>;
    /// The bytes a second to which the socket's owner has limited what it sends, if it has.
    fn max_pacing_rate(&mut self, end: EndId) -> Option<u64>;
    /// Closes it for good.
    fn close(&mut self, end: EndId);
}

/// The links of some nodes, and the ends of the connections that cross them.
pub struct Wire {
    sites: Arc<Sites>,
    conditions: Conditions,
    /// This wire's index, and the index of the wire that serves each node.
    index: usize,
    homes: Vec<usize>,
    links: Vec<SiteLink>,
    ends: FxHashMap<EndId, End>,
    dialed: u64,
    /// Ends that may have something to send, or to write. Each is listed at most once.
    to_read: Vec<EndId>,
    to_write: Vec<EndId>,
    timers: Timers,
    /// The latest time at which a packet has been handled.
    handled_until: Duration,
    outgoing: Vec<(usize, Packet)>,
    buffer: Box<[u8]>,
    rng: ChaCha8Rng,
    /// How many packets of data will still get through before one is lost.
    until_loss: usize,
}

#[derive(Default)]
struct SiteLink {
    up: Queue,
    down: Queue,
    waiting: Waiting,
}

/// The ends that found an uplink full. A real queue has no turns, and a small packet fits into it
/// where a full one does not. So small messages do not wait for a turn of every backlog.
#[derive(Default)]
struct Waiting {
    sparse: VecDeque<EndId>,
    backlogged: VecDeque<EndId>,
}

impl Waiting {
    fn push(&mut self, id: EndId, is_sparse: bool) {
        if is_sparse { &mut self.sparse } else { &mut self.backlogged }.push_back(id);
    }

    fn pop(&mut self) -> Option<EndId> {
        self.sparse.pop_front().or_else(|| self.backlogged.pop_front())
    }

    fn is_empty(&self) -> bool {
        self.sparse.is_empty() && self.backlogged.is_empty()
    }
}

impl Wire {
    /// The wire with this `index`, where node i is served by wire `homes[i]`.
    pub fn new(sites: Arc<Sites>, index: usize, homes: Vec<usize>) -> Self {
        let mut wire = Self {
            conditions: sites.conditions(None),
            index,
            links: (0..sites.count()).map(|_| SiteLink::default()).collect(),
            homes,
            ends: FxHashMap::default(),
            dialed: 0,
            to_read: Vec::new(),
            to_write: Vec::new(),
            timers: Timers::default(),
            handled_until: Duration::ZERO,
            outgoing: Vec::new(),
            buffer: vec![0; READ_BYTES].into(),
            rng: sites.scenario().rng(&format!("jitter {index}")),
            until_loss: 0,
            sites,
        };
        wire.draw_next_loss();
        wire.set_time(None);
        wire
    }

    /// Takes on the rates, delays and cuts of this time of the load, or of before it.
    pub fn set_time(&mut self, time: Option<Duration>) {
        self.conditions = self.sites.conditions(time);
        for (site, link) in self.links.iter_mut().enumerate() {
            let (rates, queue) = (self.conditions.link(site), self.sites.queue(site));
            link.up.set_rate(rates.up_mbps, queue);
            link.down.set_rate(rates.down_mbps, queue);
        }
        for (id, end) in &mut self.ends {
            end.list_for_reading(*id, &mut self.to_read);
        }
    }

    /// Takes on a socket that was dialled along `route`.
    pub fn accept(&mut self, route: Route) -> EndId {
        self.dialed += 1;
        let id = EndId::dialer(self.index, self.dialed);
        let mut end = End::dialer(route, &self.sites, self.homes[usize::from(route.to)]);
        end.list_for_reading(id, &mut self.to_read);
        self.ends.insert(id, end);
        id
    }

    /// Notes that a socket has bytes to read, or that its owner has hung up.
    pub fn readable(&mut self, id: EndId, hung_up: bool) {
        if let Some(end) = self.ends.get_mut(&id) {
            end.has_input = true;
            end.hung_up |= hung_up;
            end.list_for_reading(id, &mut self.to_read);
        }
    }

    /// Notes that a socket takes bytes again.
    pub fn writable(&mut self, id: EndId) {
        if let Some(end) = self.ends.get_mut(&id).filter(|end| end.has_output()) {
            end.list_for_writing(id, &mut self.to_write);
        }
    }

    /// Takes a packet that another wire handed out, with its arrival on this wire's clock.
    pub fn receive(&mut self, packet: Packet) {
        if let Body::Open(route) = packet.body
            && usize::from(route.to) < self.homes.len()
        {
            let end = End::listener(route, &self.sites, packet.to.dialing_wire());
            self.ends.insert(packet.to, end);
        }
        if let Some(end) = self.ends.get_mut(&packet.to) {
            // A change in the offset between two wires' clocks must not reorder a connection.
            end.last_received = end.last_received.max(packet.arrival);
            self.timers.set(end.last_received, Stop::Downlink, packet.to, packet.body);
        }
    }

    /// Closes every connection that leads to a wire that is gone.
    pub fn abandon(&mut self, wire: usize, sockets: &mut impl Sockets) {
        for (id, _) in self.ends.extract_if(|_, end| end.far_wire == wire) {
            sockets.close(id);
        }
    }

    /// Reads what may be sent at `now`, and writes what is due by `until`. Returns how overdue the
    /// oldest packet was.
    pub fn turn(&mut self, now: Duration, until: Duration, sockets: &mut impl Sockets) -> Duration {
        for site in 0..self.links.len() {
            while self.links[site].up.has_room(now)
                && let Some(id) = self.links[site].waiting.pop()
            {
                self.read(now, id, true, sockets);
            }
        }
        for id in take(&mut self.to_read) {
            self.read(now, id, false, sockets);
        }
        let overdue = self.timers.next().map_or(Duration::ZERO, |due| now.saturating_sub(due));
        while let Some((time, stop, id, body)) = self.timers.pop(until) {
            self.handled_until = self.handled_until.max(time);
            match stop {
                Stop::Downlink => self.enter_downlink(time, id, body),
                Stop::End => self.deliver(time, id, body, sockets),
                Stop::Timeout => self.time_out(time, id),
                Stop::Pace => self.resume(id),
                Stop::Gap => self.send(time, id, body),
            }
        }
        for id in take(&mut self.to_write) {
            self.write(now, id, sockets);
        }
        overdue
    }

    /// When the next turn has work to do, unless a socket or a packet brings some sooner.
    pub fn deadline(&self) -> Option<Duration> {
        let at_once = (!self.to_read.is_empty()).then_some(Duration::ZERO);
        let waited_for = self.links.iter().filter(|link| !link.waiting.is_empty());
        waited_for.map(|link| link.up.has_room_at()).chain(self.timers.next()).chain(at_once).min()
    }

    /// The packets for other wires, each with the index of its wire.
    pub fn outgoing(&mut self) -> impl Iterator<Item = (usize, Packet)> {
        self.outgoing.drain(..)
    }

    /// What has crossed the uplink and the downlink of `node` since this was last asked.
    pub fn take_traffic(&mut self, node: Node) -> Traffic {
        let link = &mut self.links[usize::from(node)];
        Traffic { up: take(&mut link.up.carried), down: take(&mut link.down.carried) }
    }
}
