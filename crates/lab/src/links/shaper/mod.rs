//! A shaper: one thread that drives a [`Wire`] with real sockets and the real clock.
//!
//! It accepts the connections that its nodes dial at its [`Door`], and has a trunk to every other
//! shaper, on this machine or another. The lab runs each shaper as a process of its own: that keeps
//! the load's work out of its way, and spreads the sockets of 128 validators, two for each of
//! 24,000 connections, over several limits on descriptors.

mod door;
mod sockets;
mod trunk;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};
use serde::{Deserialize, Serialize};

use super::wire::{EndId, Wire};
use super::{Ports, Tally};
use crate::scenario::{Node, Scenario};
pub use door::Door;
use sockets::Loopback;
use trunk::Trunk;

/// Turns are at least this far apart, so that a busy shaper works in batches.
const TURN: Duration = Duration::from_micros(500);
/// A packet is seen some time into a turn, and written some time into another. Writing it early by
/// as much keeps the mean delay right.
const EARLY: Duration = Duration::from_micros(400);
/// The longest sleep, and so the longest that the start or the end goes unnoticed.
const NAP: Duration = Duration::from_millis(20);
/// Trunks have their index as their token, and sockets their [`EndId`].
const DOOR: Token = Token(EndId::FIRST as usize - 1);

/// One shaper's place among all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Which shaper this is.
    pub index: usize,
    /// Where it listens for trunks.
    pub listen: SocketAddr,
    /// Where each shaper of the run can be reached.
    pub shapers: Vec<SocketAddr>,
    /// The shaper of each node.
    pub homes: Vec<usize>,
    /// The same for all shapers of one run.
    pub run: u64,
    /// Where this machine's validators listen.
    pub ports: Ports,
}

/// A shaper that is connected to all others.
pub struct Shaper {
    scenario: Arc<Scenario>,
    nodes: Vec<Node>,
    homes: Vec<usize>,
    index: usize,
    /// The wire's time counts from here.
    epoch: Instant,
    poll: Poll,
    door: (Door, mio::net::TcpListener),
    sockets: Loopback,
    /// By shaper. There is none to this one, or to one that is gone.
    trunks: Vec<Option<Trunk>>,
    wire: Wire,
}

/// What is still to happen, once the start of the load is known. Times are the wire's.
struct Agenda {
    start: Duration,
    changes: VecDeque<Duration>,
    next_tally: Duration,
}

impl Shaper {
    /// Waits until all the other shapers are there.
    pub fn connect(scenario: Arc<Scenario>, plan: Plan) -> anyhow::Result<Self> {
        let poll = Poll::new()?;
        let mut door = Door::open()?;
        poll.registry().register(&mut door.1, DOOR, Interest::READABLE)?;
        Ok(Self {
            nodes: (0..scenario.nodes)
                .filter(|n| plan.homes[usize::from(*n)] == plan.index)
                .collect(),
            index: plan.index,
            epoch: Instant::now(),
            door,
            sockets: Loopback::new(poll.registry().try_clone()?, plan.ports),
            trunks: trunk::connect_all(&plan, poll.registry())?,
            wire: Wire::new(scenario.clone(), plan.index, plan.homes.clone()),
            homes: plan.homes,
            poll,
            scenario,
        })
    }

    /// Where its nodes and their machine's clients dial.
    pub fn door(&self) -> Door {
        self.door.0
    }

    /// Runs until the sender of `start` is dropped. From the instant that it sends, the scenario's
    /// clock runs, and `report` gets a tally for every second.
    pub fn run(
        mut self,
        start: &Receiver<Instant>,
        mut report: impl FnMut(Tally),
    ) -> anyhow::Result<()> {
        let mut events = Events::with_capacity(4096);
        let mut agenda: Option<Agenda> = None;
        let mut late = Duration::ZERO;
        loop {
            self.wait(&mut events, agenda.as_ref())?;
            let now = self.epoch.elapsed();
            match start.try_recv() {
                Ok(start) => agenda = Some(self.agenda(start)),
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            if let Some(agenda) = &mut agenda {
                while let Some(time) = agenda.changes.pop_front_if(|at| agenda.start + *at <= now) {
                    self.wire.set_weather(self.scenario.weather(Some(time)));
                }
                while agenda.next_tally <= now {
                    let tally = self.tally(std::mem::take(&mut late));
                    if agenda.next_tally > agenda.start {
                        report(tally);
                    }
                    agenda.next_tally += Duration::from_secs(1);
                }
            }
            self.notice(&events)?;
            late = late.max(self.wire.turn(now, now + EARLY, &mut self.sockets));
            self.forward();
            thread::sleep((now + TURN).saturating_sub(self.epoch.elapsed()));
        }
    }

    fn agenda(&self, start: Instant) -> Agenda {
        let start = start.saturating_duration_since(self.epoch);
        Agenda { start, changes: self.scenario.weather_changes().into(), next_tally: start }
    }

    fn wait(&mut self, events: &mut Events, agenda: Option<&Agenda>) -> std::io::Result<()> {
        let change = agenda.and_then(|agenda| Some(agenda.start + *agenda.changes.front()?));
        let flushes = self.trunks.iter().flatten().filter_map(Trunk::deadline);
        let deadline = flushes.chain(self.wire.deadline()).chain(change).min();
        let left = deadline.map_or(NAP, |due| due.saturating_sub(self.epoch.elapsed() + EARLY));
        // The system would round up to whole milliseconds. The rest is waited out in turns.
        let timeout = Duration::from_millis(left.min(NAP).as_millis() as u64);
        match self.poll.poll(events, Some(timeout)) {
            Err(error) if error.kind() == std::io::ErrorKind::Interrupted => Ok(()),
            result => result,
        }
    }

    fn notice(&mut self, events: &Events) -> anyhow::Result<()> {
        for event in events {
            match event.token() {
                DOOR => self.accept()?,
                Token(index) if index < self.trunks.len() => {
                    let Some(trunk) = &mut self.trunks[index] else { continue };
                    trunk.notice(event);
                    if trunk.receive(self.epoch, |packet| self.wire.receive(packet)).is_err() {
                        self.lose_trunk(index);
                    }
                }
                Token(id) => {
                    let hung_up = event.is_read_closed() || event.is_error();
                    if event.is_readable() || hung_up {
                        self.wire.readable(EndId(id as u64), hung_up);
                    }
                    if event.is_writable() || hung_up {
                        self.wire.writable(EndId(id as u64));
                    }
                }
            }
        }
        Ok(())
    }

    fn accept(&mut self) -> anyhow::Result<()> {
        while let Some((stream, route)) = door::accept(&self.door.1, self.scenario.nodes)? {
            let home = self.homes[usize::from(route.to)];
            if home == self.index || self.trunks[home].is_some() {
                self.sockets.adopt(self.wire.accept(route), stream)?;
            }
        }
        Ok(())
    }

    fn forward(&mut self) {
        for (shaper, packet) in self.wire.outgoing() {
            if let Some(Some(trunk)) = self.trunks.get_mut(shaper) {
                trunk.push(packet);
            }
        }
        for index in 0..self.trunks.len() {
            let Some(trunk) = &mut self.trunks[index] else { continue };
            if trunk.flush(self.epoch).is_err() {
                self.lose_trunk(index);
            }
        }
    }

    /// To the validators here, a machine that has gone looks like peers that have crashed.
    fn lose_trunk(&mut self, index: usize) {
        self.trunks[index] = None;
        self.wire.abandon(index, &mut self.sockets);
    }

    fn tally(&mut self, late: Duration) -> Tally {
        let traffic = self.nodes.iter().map(|node| (*node, self.wire.take_traffic(*node)));
        Tally { late, traffic: traffic.collect() }
    }
}
