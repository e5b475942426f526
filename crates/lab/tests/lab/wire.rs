//! The model of the links, on a clock and sockets that are made up.

use std::collections::HashMap;
use std::io::{self, ErrorKind, IoSlice};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tidelog_lab::links::wire::{EndId, Packet, Sockets, Wire};
use tidelog_lab::links::{Dialer, Route, Sites};
use tidelog_lab::scenario::{Node, Scenario};

const STEP: Duration = Duration::from_micros(250);
/// What is left of a link for payload: 1,448 bytes of every 1,500.
const PAYLOAD: f64 = 1448.0 / 1500.0;
const FAR_APART: &str = "network = { regions = ['a', 'b'], rtt_ms = [[4, 100], [100, 4]] }";

/// Byte i of every stream is i modulo 251, so that a reader notices any byte out of place.
#[derive(Default)]
struct Socket {
    offered: u64,
    sent: u64,
    received: u64,
    max_pacing_rate: Option<u64>,
    is_frozen: bool,
    has_hung_up: bool,
    is_closed: bool,
}

#[derive(Default)]
struct Fakes {
    sockets: HashMap<EndId, Socket>,
}

impl Fakes {
    fn socket(&mut self, end: EndId) -> &mut Socket {
        self.sockets.entry(end).or_default()
    }
}

impl Sockets for Fakes {
    fn connect(&mut self, _: EndId, _: Route) -> io::Result<()> {
        Ok(())
    }

    fn read(&mut self, end: EndId, buffer: &mut [u8]) -> io::Result<usize> {
        let socket = self.socket(end);
        let count = (socket.offered - socket.sent).min(buffer.len() as u64) as usize;
        if count == 0 && !socket.has_hung_up {
            return Err(ErrorKind::WouldBlock.into());
        }
        for byte in &mut buffer[..count] {
            *byte = (socket.sent % 251) as u8;
            socket.sent += 1;
        }
        Ok(count)
    }

    fn write(&mut self, end: EndId, parts: &[IoSlice]) -> io::Result<usize> {
        let socket = self.socket(end);
        if socket.is_frozen {
            return Err(ErrorKind::WouldBlock.into());
        }
        for byte in parts.iter().flat_map(|part| part.iter()) {
            assert_eq!(*byte, (socket.received % 251) as u8, "a byte is out of place");
            socket.received += 1;
        }
        Ok(parts.iter().map(|part| part.len()).sum())
    }

    fn max_pacing_rate(&mut self, end: EndId) -> Option<u64> {
        self.socket(end).max_pacing_rate
    }

    fn close(&mut self, end: EndId) {
        self.socket(end).is_closed = true;
    }
}

/// Eight nodes, on two wires.
struct World {
    sites: Arc<Sites>,
    wires: [Wire; 2],
    fakes: Fakes,
    now: Duration,
    /// What is between the wires, and until when it is stuck there.
    trunk: Vec<(usize, Packet)>,
    stalled_until: Duration,
}

/// One direction of a connection: each end, and its wire.
#[derive(Clone, Copy)]
struct Stream {
    from: (EndId, usize),
    to: (EndId, usize),
}

impl Stream {
    fn back(self) -> Self {
        Self { from: self.to, to: self.from }
    }
}

impl World {
    fn new(tables: &[&str]) -> Self {
        let text = format!("nodes = 8\nseconds = 100\n{}", tables.join("\n"));
        let sites = Sites::new(Scenario::parse(&text, Path::new("wire.toml")).unwrap().into());
        let homes = vec![0, 0, 0, 0, 1, 1, 1, 1];
        let wires = [0, 1].map(|index| Wire::new(sites.clone(), index, homes.clone()));
        let now = Duration::ZERO;
        Self { sites, wires, fakes: Fakes::default(), now, trunk: Vec::new(), stalled_until: now }
    }

    fn dial_as(&mut self, from: Dialer, to: Node) -> Stream {
        let home = self.sites.of(from).and_then(|site| self.sites.home(site));
        let wire = usize::from(home.unwrap_or(to)) / 4;
        let end = self.wires[wire].accept(Route { from, to });
        Stream { from: (end, wire), to: (EndId(end.0 ^ 1), usize::from(to) / 4) }
    }

    fn dial(&mut self, from: Node, to: Node) -> Stream {
        self.dial_as(Dialer::Peer(from), to)
    }

    fn offer(&mut self, stream: Stream, bytes: u64) {
        self.fakes.socket(stream.from.0).offered += bytes;
        self.wires[stream.from.1].readable(stream.from.0, false);
    }

    fn flood(&mut self, from: Node, to: Node) -> Stream {
        let stream = self.dial(from, to);
        self.offer(stream, 1 << 40);
        stream
    }

    fn hang_up(&mut self, stream: Stream) {
        self.fakes.socket(stream.from.0).has_hung_up = true;
        self.wires[stream.from.1].readable(stream.from.0, true);
    }

    fn received(&mut self, stream: Stream) -> u64 {
        self.fakes.socket(stream.to.0).received
    }

    fn step(&mut self) {
        for index in [0, 1] {
            if self.now.subsec_nanos() == 0 {
                self.wires[index].set_time(Some(self.now));
            }
            self.wires[index].turn(self.now, self.now, &mut self.fakes);
            self.trunk.extend(self.wires[index].outgoing());
            if self.now >= self.stalled_until {
                self.trunk.drain(..).for_each(|(wire, packet)| self.wires[wire].receive(packet));
            }
        }
        self.now += STEP;
    }

    fn run_until(&mut self, second: u64) {
        while self.now < Duration::from_secs(second) {
            self.step();
        }
    }

    /// The payload that `streams` deliver together between two times.
    fn mbps(&mut self, streams: &[Stream], from: u64, until: u64) -> f64 {
        let [before, after] = [from, until].map(|second| {
            self.run_until(second);
            streams.iter().map(|stream| self.received(*stream)).sum::<u64>()
        });
        (after - before) as f64 * 8e-6 / (until - from) as f64
    }

    /// How long a small message takes.
    fn one_way_ms(&mut self, stream: Stream) -> f64 {
        let (start, goal) = (self.now, self.received(stream) + 100);
        self.offer(stream, 100);
        while self.received(stream) < goal {
            self.step();
        }
        (self.now - STEP - start).as_secs_f64() * 1e3
    }
}

#[track_caller]
pub fn assert_near(measured: f64, expected: f64, share: f64) {
    assert!((measured / expected - 1.0).abs() <= share, "{measured} is not about {expected}");
}

#[test]
fn an_uplink_is_shared_by_all_connections_and_pays_for_their_headers() {
    let mut world = World::new(&[FAR_APART, "link = [{ nodes = '0', up_mbps = 40 }]"]);
    let streams = [1, 2, 5, 6].map(|to| world.flood(0, to));
    assert_near(world.mbps(&streams, 3, 8), 40.0 * PAYLOAD, 0.005);
    assert_near(world.mbps(&streams[..1], 8, 12), 10.0 * PAYLOAD, 0.2);
}

#[test]
fn a_downlink_drops_what_it_cannot_hold_and_stays_full_and_in_order() {
    let links = "link = [{ mbps = 1000 }, { nodes = '0', down_mbps = 20 }]";
    let mut world = World::new(&[FAR_APART, links]);
    let streams = [1, 2, 5, 6].map(|from| world.flood(from, 0));
    assert_near(world.mbps(&streams, 3, 13), 20.0 * PAYLOAD, 0.01);
    assert!(world.wires[0].take_traffic(0).down.dropped_bytes > 0);
}

#[test]
fn one_connection_fills_a_long_fast_link_and_follows_a_throttle() {
    let event = "event = [{ at = 8, for = 10, nodes = '5', do = 'throttle', mbps = 10 }]";
    let mut world = World::new(&[FAR_APART, "link = [{ mbps = 200 }]", event]);
    let stream = [world.flood(0, 5)];
    assert_near(world.mbps(&stream, 3, 8), 200.0 * PAYLOAD, 0.01);
    world.run_until(9);
    world.wires[1].take_traffic(5);
    world.run_until(18);
    assert_near(world.wires[1].take_traffic(5).down.bytes as f64 * 8e-6 / 9.0, 10.0, 0.05);
    assert_near(world.mbps(&stream, 40, 42), 200.0 * PAYLOAD, 0.01);
}

#[test]
fn what_was_lost_in_a_collapse_is_sent_again_no_faster_than_its_socket_allows() {
    let event = "event = [{ at = 4, nodes = '5', do = 'throttle', mbps = 10 }]";
    let mut world = World::new(&[FAR_APART, "link = [{ mbps = 200 }]", event]);
    let stream = world.flood(0, 5);
    world.run_until(4);
    world.fakes.socket(stream.from.0).max_pacing_rate = Some(250_000);
    world.run_until(5);
    world.wires[0].take_traffic(0);
    world.run_until(7);
    assert_near(world.wires[0].take_traffic(0).up.bytes as f64 * PAYLOAD, 500_000.0, 0.01);
    world.fakes.socket(stream.from.0).max_pacing_rate = None;
    assert_near(world.mbps(&[stream], 20, 30), 10.0 * PAYLOAD, 0.05);
}

#[test]
fn distance_and_added_delay_apply_to_each_way() {
    let event = "event = [{ at = 2, nodes = '0', do = 'delay', ms = 30 }]";
    let mut world = World::new(&[FAR_APART, "link = [{ mbps = 200 }]", event]);
    let stream = world.dial(0, 5);
    world.run_until(1);
    assert_near(world.one_way_ms(stream), 50.0, 0.01);
    world.run_until(3);
    assert_near(world.one_way_ms(stream), 80.0, 0.01);
    assert_near(world.one_way_ms(stream.back()), 50.0, 0.01);
}

#[test]
fn jitter_adds_up_to_its_bound() {
    let network = "network = { regions = ['a'], rtt_ms = [[20]], jitter_ms = 8 }";
    let mut world = World::new(&[network]);
    let stream = world.dial(0, 5);
    let times: Vec<_> = (0..400).map(|_| world.one_way_ms(stream)).collect();
    assert!(times.iter().all(|ms| (10.0..=18.25).contains(ms)));
    assert_near(times.iter().sum::<f64>() / 400.0, 14.0, 0.04);
}

#[test]
fn a_vote_waits_behind_a_download_but_no_longer_than_the_queue_holds() {
    let mut world = World::new(&["link = [{ mbps = 20 }]"]);
    let (votes, _) = (world.dial(0, 1), world.flood(0, 2));
    world.run_until(3);
    assert_near(world.one_way_ms(votes), 100.0, 0.05);
}

#[test]
fn a_vote_does_not_wait_for_a_turn_of_each_of_many_uploads() {
    let mut world = World::new(&["link = [{ nodes = '0', up_mbps = 10, queue_ms = 50 }]"]);
    let votes = world.dial(0, 1);
    (0..200).for_each(|_| _ = world.flood(0, 2));
    world.run_until(3);
    assert_near(world.one_way_ms(votes), 50.0, 0.1);
    world.offer(votes, 5000);
    world.run_until(4);
    assert_near(world.one_way_ms(votes), 50.0, 0.1);
}

#[test]
fn a_queue_holds_as_much_as_the_file_says() {
    let mut world = World::new(&["link = [{ mbps = 20, queue_ms = 400 }]"]);
    let (votes, _) = (world.dial(0, 1), world.flood(0, 2));
    world.run_until(5);
    assert_near(world.one_way_ms(votes), 400.0, 0.05);
}

#[test]
fn loss_strikes_its_share_of_packets_and_holds_a_connection_to_the_rate_of_real_tcp() {
    let network = "network = { regions = ['a'], rtt_ms = [[20]], loss_percent = 1 }";
    let mut world = World::new(&[network, "link = [{ mbps = 1000 }]"]);
    let stream = [world.flood(0, 5)];
    // Mathis et al.: 1.22 packets in a round trip, over the square root of the loss.
    assert_near(world.mbps(&stream, 5, 65), 1.22 * 1448.0 * 8e-6 / 0.02 / 0.1, 0.25);
    let (sent, arrived) = (world.wires[0].take_traffic(0).up, world.wires[1].take_traffic(5).down);
    assert_near(1.0 - arrived.bytes as f64 / sent.bytes as f64, 0.01, 0.2);
}

#[test]
fn a_lost_message_that_nothing_follows_waits_for_a_timeout() {
    let network = "network = { regions = ['a'], rtt_ms = [[100]], loss_percent = 10 }";
    let mut world = World::new(&[network]);
    let stream = world.dial(0, 5);
    let times = (1..100).map(|second| {
        world.run_until(2 * second);
        world.one_way_ms(stream)
    });
    assert_near(times.filter(|ms| *ms > 51.0).reduce(f64::min).unwrap(), 350.0, 0.01);
}

#[test]
fn a_members_client_shares_its_link_except_on_the_way_to_its_own_validator() {
    let mut world = World::new(&[FAR_APART, "link = [{ nodes = '0', mbps = 20 }]"]);
    let [home, abroad] = [0, 5].map(|to| world.dial_as(Dialer::MemberClient(0), to));
    world.run_until(1);
    assert_near(world.one_way_ms(abroad), 50.0, 0.01);
    world.offer(abroad, 1 << 40);
    let both = [abroad, world.flood(0, 1)];
    assert_near(world.mbps(&both, 4, 8), 20.0 * PAYLOAD, 0.01);
    assert!(world.one_way_ms(home) < 1.0);
}

#[test]
fn an_outside_client_crosses_its_own_link_and_the_validators() {
    let load = "load = [{ name = 'x', tx_per_s = 1, place = 'outside', mbps = 10 }]";
    let mut world = World::new(&[FAR_APART, load, "link = [{ nodes = '2', mbps = 4 }]"]);
    let [far, slow] = [(0, 5), (2, 2)].map(|(home, to)| {
        let client = world.sites.client(0, home, 0);
        world.dial_as(client, to)
    });
    world.run_until(1);
    assert_near(world.one_way_ms(far), 50.0, 0.01);
    [far, slow].iter().for_each(|stream| world.offer(stream.back(), 1 << 40));
    assert_near(world.mbps(&[far.back()], 4, 24), 10.0 * PAYLOAD, 0.03);
    assert_near(world.mbps(&[slow.back()], 24, 28), 4.0 * PAYLOAD, 0.01);
}

#[test]
fn packets_are_not_dropped_because_the_lab_was_late_with_them() {
    let mut world = World::new(&[FAR_APART, "link = [{ nodes = '5', mbps = 20 }]"]);
    let (far, near) = (world.dial(0, 5), world.dial(7, 5));
    world.stalled_until = Duration::from_millis(400);
    for _ in 0..200 {
        world.offer(far, 100);
        world.offer(near, 100);
        (0..10).for_each(|_| world.step());
    }
    assert_eq!(world.wires[1].take_traffic(5).down.dropped_bytes, 0);
}

#[test]
fn a_frozen_receiver_holds_its_sender_back() {
    let mut world = World::new(&["link = [{ mbps = 200 }]"]);
    let stream = world.flood(0, 5);
    world.fakes.socket(stream.to.0).is_frozen = true;
    world.run_until(3);
    assert_eq!(world.fakes.socket(stream.from.0).sent, 16 << 20);
    world.fakes.socket(stream.to.0).is_frozen = false;
    world.wires[1].writable(stream.to.0);
    assert_near(world.mbps(&[stream], 4, 5), 200.0 * PAYLOAD, 0.01);
}

#[test]
fn a_one_way_cut_silences_a_node_to_all_but_direct_clients_until_it_heals() {
    let event = "event = [{ at = 1, for = 2, nodes = '0', do = 'cut', one_way = true }]";
    let mut world = World::new(&[FAR_APART, event]);
    let peer = world.dial(5, 0);
    let [remote, direct] =
        [Dialer::RemoteClient, Dialer::DirectClient].map(|c| world.dial_as(c, 0));
    let streams = [peer, peer.back(), remote.back(), direct.back()];
    world.run_until(2);
    streams.iter().for_each(|stream| world.offer(*stream, 10));
    world.run_until(3);
    assert_eq!(streams.map(|stream| world.received(stream)), [10, 0, 0, 10]);
    world.run_until(4);
    assert_eq!(streams.map(|stream| world.received(stream)), [10, 10, 10, 10]);
}

#[test]
fn a_call_across_a_cut_is_forgotten_when_its_caller_gives_up() {
    let mut world = World::new(&["event = [{ at = 0, nodes = '0', do = 'cut' }]"]);
    let stream = world.dial(0, 5);
    world.run_until(1);
    world.hang_up(stream);
    world.run_until(2);
    assert!(world.fakes.socket(stream.from.0).is_closed);
}

#[test]
fn a_close_arrives_after_all_that_was_sent_before_it() {
    let mut world = World::new(&[FAR_APART, "link = [{ nodes = '5', mbps = 5 }]"]);
    let stream = world.dial(0, 5);
    world.offer(stream, 2_000_000);
    world.hang_up(stream);
    while !world.fakes.socket(stream.to.0).is_closed {
        world.step();
    }
    assert_eq!(world.received(stream), 2_000_000);
}
