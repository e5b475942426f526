//! A shaper: one thread that drives a [`Wire`] with real sockets and the real clock.
//!
//! It accepts the connections that its nodes and their clients dial, and has a trunk to every other
//! shaper, on this machine or another. The lab runs each shaper as a process of its own: that keeps
//! the load's work out of its way, and spreads the sockets of 128 validators, two for each of
//! 24,000 connections, over several limits on descriptors.

mod diagnostics;
mod listener;
mod plan;
mod sockets;
mod trunk;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use mio::{Events, Interest, Poll, Token};

use super::agenda::{Agenda, Item};
use super::wire::{EndId, Wire};
use super::{Dialer, Sites, Tally};
use crate::scenario::{Node, Scenario};
use listener::Listener;
pub use listener::listener_ip;
pub use plan::Plan;
use sockets::Loopback;
use trunk::Trunk;

/// Turns are at least this far apart, so that a busy shaper works in batches.
const TURN: Duration = Duration::from_micros(500);
/// A packet is seen some time into a turn, and written some time into another. Writing it early by
/// as much keeps the mean delay right.
const EARLY: Duration = Duration::from_micros(400);
/// The longest sleep, and so the longest that the start or the end goes unnoticed.
const NAP: Duration = Duration::from_millis(20);

/// A shaper that is connected to all others.
pub struct Shaper {
    scenario: Arc<Scenario>,
    nodes: Vec<Node>,
    homes: Vec<usize>,
    index: usize,
    /// The wire's time counts from here.
    epoch: Instant,
    poll: Poll,
    sockets: Loopback,
    /// By shaper. There is none to this one, or to one that is gone.
    trunks: Vec<Option<Trunk>>,
    /// Trunks and then listeners have their place as their token, and sockets their [`EndId`].
    listeners: Vec<Listener>,
    wire: Wire,
}

impl Shaper {
    /// Waits until all the other shapers are there.
    pub fn connect(scenario: Arc<Scenario>, plan: Plan) -> anyhow::Result<Self> {
        let poll = Poll::new()?;
        let sites = Sites::new(scenario.clone());
        let is_here = |node: &Node| plan.homes[usize::from(*node)] == plan.index;
        let nodes: Vec<_> = (0..scenario.nodes).filter(is_here).collect();
        let members = nodes.iter().flat_map(|&it| [Dialer::Peer(it), Dialer::MemberClient(it)]);
        let outside = sites.outside().filter(|site| sites.home(*site).iter().any(is_here));
        let dialers = (members.chain(outside.map(Dialer::OutsideClient)))
            .chain([Dialer::RemoteClient, Dialer::DirectClient]);
        let mut listeners = dialers.map(Listener::open).collect::<Result<Vec<_>, _>>()?;
        for (token, listener) in (plan.shapers.len()..).map(Token).zip(&mut listeners) {
            poll.registry().register(&mut listener.socket, token, Interest::READABLE)?;
        }
        Ok(Self {
            nodes,
            index: plan.index,
            epoch: Instant::now(),
            listeners,
            sockets: Loopback::new(poll.registry().try_clone()?, plan.ports)?,
            trunks: trunk::connect_all(&plan, poll.registry())?,
            wire: Wire::new(sites, plan.index, plan.homes.clone()),
            homes: plan.homes,
            poll,
            scenario,
        })
    }

    /// The port that each of its callers dials, at the [`listener_ip`] of a validator.
    pub fn listeners(&self) -> Vec<(Dialer, u16)> {
        self.listeners.iter().map(|listener| (listener.dialer, listener.port)).collect()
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
                Ok(start) => agenda = Some(Agenda::new(&self.scenario, start - self.epoch)),
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            while let Some(item) = agenda.as_mut().and_then(|agenda| agenda.pop(now)) {
                match item {
                    Item::Change(time) => self.wire.set_time(Some(time)),
                    Item::Start => drop(self.tally(std::mem::take(&mut late))),
                    Item::Tally => report(self.tally(std::mem::take(&mut late))),
                }
            }
            self.notice(&events)?;
            late = late.max(self.wire.turn(now, now + EARLY, &mut self.sockets));
            self.forward();
            thread::sleep((now + TURN).saturating_sub(self.epoch.elapsed()));
        }
    }

    fn wait(&mut self, events: &mut Events, agenda: Option<&Agenda>) -> std::io::Result<()> {
        let change = agenda.map(Agenda::deadline);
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
                Token(index) if index < self.trunks.len() => {
                    let Some(trunk) = &mut self.trunks[index] else { continue };
                    trunk.notice(event);
                    if trunk.receive(self.epoch, |packet| self.wire.receive(packet)).is_err() {
                        self.lose_trunk(index);
                    }
                }
                Token(index) if index < self.trunks.len() + self.listeners.len() => {
                    self.accept(index - self.trunks.len())?;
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

    fn accept(&mut self, listener: usize) -> anyhow::Result<()> {
        while let Some((stream, route)) = self.listeners[listener].accept(self.scenario.nodes)? {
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
        Tally { late, traffic: traffic.collect(), ..Tally::default() }
    }
}
