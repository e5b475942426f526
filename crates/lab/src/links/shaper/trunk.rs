//! One TCP connection that carries all the packets between two shapers, in few and large writes.
//!
//! A packet is handed over when it enters its uplink, long before it is due on the other side. So
//! the trunk can hold it for company without making it late, and what the real network takes
//! disappears in the delay that is emulated. When the real network is busy, the packet that is due
//! first goes first.
//!
//! The two clocks need not agree. Every bundle says when it left, and the least difference that the
//! receiver has lately seen is its offset. That leaves the real network's fastest one-way time on
//! top of the emulated delay.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};

use socket2::SockRef;

use super::Plan;
use super::sockets::without_pacing;
use crate::links::wire::Packet;

/// A packet leaves this long before it is due, if it can, in case the real network is slow.
const MARGIN: Duration = Duration::from_millis(20);
/// Between machines, where each write is costly, small bundles are at least this far apart.
const SPACING: Duration = Duration::from_millis(4);
/// A bundle of this size has nothing to gain from waiting.
const BUNDLE_BYTES: usize = 1 << 17;
/// A bundle starts with the length of its packets and the nanosecond at which it left.
const HEAD_BYTES: usize = 16;
const READ_BYTES: usize = 1 << 18;
/// Clocks drift, so an offset is forgotten after one to two of these.
const OFFSET_PERIOD: Duration = Duration::from_secs(5);
const REDIAL: Duration = Duration::from_millis(50);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);

/// All that it holds is bounded by the windows of the connections that the trunk carries.
pub struct Trunk {
    stream: TcpStream,
    spacing: Duration,
    /// By arrival, and then in the order of pushing.
    waiting: BTreeMap<(Duration, u64), Packet>,
    direct: VecDeque<Packet>,
    /// The size of both.
    waiting_bytes: usize,
    pushed: u64,
    last_bundle: Duration,
    /// What the socket has not yet taken of that bundle.
    unsent: Vec<u8>,
    is_writable: bool,
    /// The first `received` bytes are bundles that are not complete.
    input: Vec<u8>,
    received: usize,
    offset: Offset,
}

/// The least of (our clock − their clock), in nanoseconds, in this period and the one before.
struct Offset {
    least: [i64; 2],
    period_start: Duration,
}

/// Dials the shapers before this one, and accepts those after it.
pub fn connect_all(plan: &Plan, registry: &Registry) -> anyhow::Result<Vec<Option<Trunk>>> {
    let listener = TcpListener::bind(plan.listen)
        .with_context(|| format!("cannot listen at {}: choose another --base-port", plan.listen))?;
    let mut streams: Vec<_> = plan.shapers.iter().map(|_| None).collect();
    for (index, address) in plan.shapers[..plan.index].iter().enumerate() {
        let mut stream = dial(*address);
        stream.write_all(&(plan.run ^ plan.index as u64).to_be_bytes())?;
        streams[index] = Some(stream);
    }
    while streams[plan.index + 1..].iter().any(Option::is_none) {
        let (mut stream, _) = listener.accept()?;
        let mut greeting = [0; 8];
        stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
        if stream.read_exact(&mut greeting).is_ok()
            && let Some(place) = streams.get_mut((u64::from_be_bytes(greeting) ^ plan.run) as usize)
        {
            *place = Some(stream);
        }
    }
    let trunks = streams.into_iter().enumerate().map(|(index, stream)| {
        let is_near = plan.shapers[index].ip() == plan.shapers[plan.index].ip();
        let spacing = if is_near { Duration::ZERO } else { SPACING };
        stream.map(|stream| Trunk::new(stream, spacing, Token(index), registry)).transpose()
    });
    Ok(trunks.collect::<io::Result<_>>()?)
}

fn dial(address: SocketAddr) -> std::net::TcpStream {
    loop {
        match std::net::TcpStream::connect(address) {
            Ok(stream) => return stream,
            Err(_) => thread::sleep(REDIAL),
        }
    }
}

impl Trunk {
    fn new(
        stream: std::net::TcpStream,
        spacing: Duration,
        token: Token,
        registry: &Registry,
    ) -> io::Result<Self> {
        let socket = SockRef::from(&stream);
        without_pacing(&socket)?;
        // What is in the socket or in the real network's queues can no longer be overtaken.
        socket.set_tcp_notsent_lowat(BUNDLE_BYTES as u32)?;
        socket.set_send_buffer_size(4 * BUNDLE_BYTES)?;
        stream.set_nonblocking(true)?;
        let mut stream = TcpStream::from_std(stream);
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self {
            stream,
            spacing,
            waiting: BTreeMap::new(),
            direct: VecDeque::new(),
            waiting_bytes: 0,
            pushed: 0,
            last_bundle: Duration::ZERO,
            unsent: Vec::new(),
            is_writable: true,
            input: Vec::new(),
            received: 0,
            offset: Offset { least: [i64::MAX; 2], period_start: Duration::ZERO },
        })
    }

    pub fn notice(&mut self, event: &Event) {
        self.is_writable |= event.is_writable();
    }

    pub fn push(&mut self, packet: Packet) {
        self.pushed += 1;
        self.waiting_bytes += packet.size();
        if packet.is_direct {
            self.direct.push_back(packet);
        } else {
            self.waiting.insert((packet.arrival, self.pushed), packet);
        }
    }

    /// When the next bundle must leave.
    pub fn deadline(&self) -> Option<Duration> {
        let at_once = self.direct.front().map(|_| Duration::ZERO);
        let due = at_once.or(self.first_due()).filter(|_| self.is_writable)?;
        if self.waiting_bytes >= BUNDLE_BYTES {
            return Some(Duration::ZERO);
        }
        Some(due.saturating_sub(MARGIN).max(self.last_bundle + self.spacing))
    }

    /// Sends what must leave by now, as far as the socket takes it.
    pub fn flush(&mut self, epoch: Instant) -> io::Result<()> {
        while self.is_writable {
            if self.unsent.is_empty() {
                match self.deadline().map(|deadline| (deadline, epoch.elapsed())) {
                    Some((deadline, now)) if deadline <= now => self.bundle(now),
                    _ => break,
                }
            }
            match self.stream.write(&self.unsent) {
                Ok(count) => drop(self.unsent.drain(..count)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_writable = false,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn first_due(&self) -> Option<Duration> {
        self.waiting.first_key_value().map(|((due, _), _)| *due)
    }

    /// No link limits what direct clients send, so they yield to whatever they could make late.
    fn pop(&mut self, now: Duration) -> Option<Packet> {
        if self.direct.is_empty() || self.first_due().is_some_and(|due| due <= now + 2 * MARGIN) {
            self.waiting.pop_first().map(|(_, packet)| packet)
        } else {
            self.direct.pop_front()
        }
    }

    fn bundle(&mut self, now: Duration) {
        self.unsent.resize(HEAD_BYTES, 0);
        while self.unsent.len() < BUNDLE_BYTES
            && let Some(packet) = self.pop(now)
        {
            self.waiting_bytes -= packet.size();
            postcard::to_io(&packet, &mut self.unsent).expect("a vector takes any packet");
        }
        let length = (self.unsent.len() - HEAD_BYTES) as u64;
        self.unsent[..8].copy_from_slice(&length.to_be_bytes());
        self.unsent[8..HEAD_BYTES].copy_from_slice(&(now.as_nanos() as u64).to_be_bytes());
        self.last_bundle = now;
    }

    /// Hands over all packets that have come, with their arrival on our clock.
    pub fn receive(&mut self, epoch: Instant, mut take: impl FnMut(Packet)) -> io::Result<()> {
        loop {
            if self.input.len() < self.received + READ_BYTES {
                self.input.resize(self.received + READ_BYTES, 0);
            }
            match self.stream.read(&mut self.input[self.received..]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.received += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error),
            }
            let now = epoch.elapsed();
            let mut rest = &self.input[..self.received];
            while let Some((left_at, mut packets, after)) = split_bundle(rest) {
                let offset = self.offset.observe(now, left_at);
                while !packets.is_empty() {
                    let mut packet: Packet;
                    (packet, packets) =
                        postcard::take_from_bytes(packets).map_err(io::Error::other)?;
                    let nanos = (packet.arrival.as_nanos() as u64).saturating_add_signed(offset);
                    packet.arrival =
                        if packet.is_direct { now } else { Duration::from_nanos(nanos) };
                    take(packet);
                }
                rest = after;
            }
            let used = self.received - rest.len();
            if used > 0 {
                self.input.copy_within(used..self.received, 0);
                self.received -= used;
            }
        }
    }
}

/// The first bundle's time and packets, and what follows it.
fn split_bundle(bytes: &[u8]) -> Option<(i64, &[u8], &[u8])> {
    let (length, rest) = bytes.split_first_chunk()?;
    let (left_at, rest) = rest.split_first_chunk()?;
    let (packets, after) = rest.split_at_checked(u64::from_be_bytes(*length) as usize)?;
    Some((i64::from_be_bytes(*left_at), packets, after))
}

impl Offset {
    fn observe(&mut self, now: Duration, left_at: i64) -> i64 {
        if now >= self.period_start + OFFSET_PERIOD {
            *self = Self { least: [i64::MAX, self.least[0]], period_start: now };
        }
        self.least[0] = self.least[0].min((now.as_nanos() as i64).saturating_sub(left_at));
        self.least[0].min(self.least[1])
    }
}
