//! Three mirrors of 24 shards among 128 validators, on the links of iso-128.
//!
//! The dealer, each shard's policy and every node's pacing are the real ones. TCP is a sketch of
//! BBR, the shards' downlinks are queues of 50 ms, and validators know their own uplinks.
//!
//! This is the script of an experiment, and no part of any crate. To run it, copy `policy/retrieval`,
//! `policy/parameters/retrieval.rs` and `timer.rs` of `protocol` and `pacing` of `net` beside it, and
//! build it against `tidelog-core`, `tidelog-protocol`, `bytes` and `tracing`. It takes arguments such
//! as `m=2 out=9`. The copy of `pacing/machine.rs` needs these hooks:
//!
//! ```text
//! impl Pacing {
//!     pub fn force_down(&mut self, rate: f64) { self.down.capacity.rate = rate; self.down.rate = rate; }
//!     pub fn all_peers(&mut self) { (self.up.peers, self.down.peers) = (crate::N + 3 * crate::S + 2, crate::N + 3 * crate::S + 2) }
//!     pub fn others(&mut self, now: Duration, bytes: usize) { self.up.count_download(NodeId(5), bytes); self.up.take_turn(now, bytes) }
//!     pub fn force_up(&mut self, rate: f64) { self.up.capacity.rate = rate; }
//!     pub fn charge_up(&mut self, now: Duration, bytes: usize) { self.up.charge(now, bytes); }
//! }
//! ```
#![allow(dead_code, unused)]
mod pacing;
mod timer;
mod policy {
    pub mod parameters {
        pub mod retrieval;
    }
    pub mod retrieval;
}
mod wire {
    pub use tidelog_protocol::wire::dealing;
    pub use tidelog_protocol::wire::retrieval;
}
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Channel {
    Control,
    Chunks,
    Bulk,
}

use bytes::Bytes;
use pacing::{Pacing, Stamp, Upload};
use policy::parameters::retrieval::prefetch::LAG;
use policy::retrieval::{Action, Dealer, Reply, RetrievalPolicy};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tidelog_core::*;
use timer::Timer;
use wire::dealing::{Deal, Ordered, Progress, Report, Standing};
use wire::retrieval::{BatchName, Form, PART_BYTES, Question, Request, RequestId};

pub fn knob(name: &str, default: f64) -> f64 {
    std::env::args()
        .chain(std::env::var("K").unwrap_or_default().split(' ').map(String::from))
        .filter_map(|it| it.strip_prefix(name)?.strip_prefix('=')?.parse().ok())
        .last()
        .unwrap_or(default)
}
#[macro_export]
macro_rules! k {
    ($n:literal, $d:expr) => {{
        static V: std::sync::OnceLock<f64> = std::sync::OnceLock::new();
        *V.get_or_init(|| $crate::knob($n, $d as f64))
    }};
}

const N: usize = 128;
const K: usize = 43;
const S: usize = 24;
const MBPS: f64 = 125e3;
const MSS: f64 = 1448.0;
const RTT: [[f64; 4]; 4] =
    [[6., 93., 220., 115.], [93., 4., 160., 204.], [220., 160., 4., 328.], [115., 204., 328., 3.]];
static ZEROS: [u8; 9000] = [0; 9000];
fn me() -> usize {
    k!("m", 1) as usize
}
fn d(t: f64) -> Duration {
    Duration::from_secs_f64(t)
}
fn node(s: usize) -> NodeId {
    NodeId((N + 3 + s) as u16)
}
struct Rng(u64);
impl Rng {
    fn f(&mut self) -> f64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }
}

enum Ev {
    Wake(u8, u8),
    Packet(u8, u8, u32, u16),
    Resend(u8, u8, u32, u16),
    Arrived(u8, u8, u32, u16),
    ToV(u8, u8, Box<Msg>),
    StampAtLink(u8, u8, Box<Stamp>),
    StampAtShard(u8, u8, Box<Stamp>),
    Notice(u8, u8, u32),
    Deals(u8, Vec<Deal>),
    Reports(u8, Vec<Report>),
}
enum Msg {
    Request(Request),
    Cancel(RequestId),
    Stamp(Stamp),
}
struct Part {
    id: RequestId,
    bytes: usize,
    last: bool,
    missing: usize,
}

#[derive(Default)]
struct Conn {
    waiting: VecDeque<Request>,
    sending: Vec<(RequestId, u64, usize)>,
    parts: VecDeque<Part>,
    first_part: u32,
    unsent: VecDeque<(u32, u16)>,
    is_awake: bool,
    next_send: f64,
    limit: f64,
    last_arrival: f64,
    up_arrival: f64,
    stamp_arrival: f64,
    counts: (u32, u32),
    flight: VecDeque<f64>,
    round_end: f64,
    round_bytes: f64,
    was_idle: bool,
    round: u64,
    bw: VecDeque<(u64, f64)>,
    is_full: bool,
    full_bw: f64,
    stuck: u32,
    pace: f64,
    cwnd: f64,
    probe_at: f64,
    restart_at: f64,
    last_sent: f64,
}
struct Val {
    pacing: Pacing,
    due: f64,
    paused: f64,
    lane: f64,
}
#[derive(Default)]
struct Stats {
    received: f64,
    dropped: f64,
    link: f64,
    kept: f64,
    dealt: f64,
    asked: f64,
    blind: f64,
    requests: f64,
}
struct Shard {
    pacing: Pacing,
    due: f64,
    policy: RetrievalPolicy,
    busy: f64,
    dirty: bool,
    wake: f64,
    open: Vec<Vec<(RequestId, Question, usize, f64)>>,
    done: BTreeMap<RequestId, Question>,
    changed: Vec<usize>,
    chunks: HashMap<usize, u128>,
    gathering: HashSet<usize>,
    dealt: HashSet<usize>,
    reports: Vec<Report>,
    stats: Stats,
}
struct Batch {
    header: Header,
    name: BatchName,
    holders: u128,
    ordered_at: f64,
    story: String,
    kept: f64,
}
struct Mirror {
    dealer: Dealer,
    admitted: usize,
    kept: HashSet<usize>,
    delays: Vec<f64>,
    lease: f64,
}
struct World {
    ms: usize,
    now: f64,
    wheel: Vec<Vec<Ev>>,
    rng: Rng,
    trace: Vec<(f64, f64)>,
    conns: Vec<Conn>,
    vals: Vec<Val>,
    shards: Vec<Shard>,
    mirrors: Vec<Mirror>,
    log: Vec<Batch>,
    index: BTreeMap<BatchName, usize>,
    tag: u64,
    took: Vec<f64>,
}

impl World {
    fn at(&mut self, t: f64, ev: Ev) {
        let ms = ((t * 1e3).ceil() as usize).clamp(self.ms + 1, self.ms + 4000);
        self.wheel[ms % 4096].push(ev)
    }
    fn row(&self, id: usize) -> (f64, f64) {
        self.trace[((self.now + k!("t0", 15)) as usize / 5 * N + id) % self.trace.len()]
    }
    fn vlink(&self, v: usize) -> f64 {
        self.row(v).0 * MBPS * k!("vs", 1)
    }
    fn slink(&self, s: usize) -> f64 {
        let out = (k!("out_at", 8)..k!("out_at", 8) + k!("out", 0)).contains(&self.now);
        let thin = (k!("thin_at", 15)..k!("thin_at", 15) + k!("thin", 0)).contains(&self.now)
            && s % 8 == 1;
        self.row(s).0
            * MBPS
            * k!("ss", 1)
            * if out {
                0.25
            } else if thin {
                0.1
            } else {
                1.0
            }
    }
    fn way(&self, v: usize, s: usize) -> f64 {
        RTT[v % 4][s / S] / 2e3 + 0.0025
    }
    fn down(&self, v: usize, s: usize) -> f64 {
        self.way(v, s) + self.row(v).1
    }
    fn up(&self, v: usize, s: usize) -> f64 {
        self.way(v, s) + self.row(s).1 + if self.vlink(v) < 65.0 * MBPS { 0.03 } else { 0.0 }
    }
    fn to_v(&mut self, v: usize, s: usize, m: Msg) {
        let t = (self.now + self.up(v, s) + 0.005 * (self.rng.f() - 0.5))
            .max(self.conns[v * 72 + s].up_arrival);
        self.conns[v * 72 + s].up_arrival = t;
        self.at(t, Ev::ToV(v as u8, s as u8, m.into()))
    }
    fn seal(&mut self) {
        let total: f64 = (0..N).map(|v| (self.vlink(v) - 60.0 * MBPS).max(0.0)).sum();
        let mut x = self.rng.f() * total;
        let owner = (0..N)
            .find(|v| {
                x -= (self.vlink(*v) - 60.0 * MBPS).max(0.0);
                x <= 0.0
            })
            .unwrap_or(0);
        let length = (k!("load", 2550) * MBPS / 280.0 * (0.3 + 1.4 * self.rng.f())) as u32;
        let slot = self.log.len();
        let header = Header {
            height: Height(slot as u64),
            length,
            ..Header::opening(ValidatorId(owner as u16), Generation(1))
        };
        let (name, mut holders) = (BatchName::of(&header), 0u128);
        self.vals[owner].lane += 3.0 * length as f64;
        let span = self.vals[owner].lane / self.vlink(owner);
        for v in 0..N {
            if v != owner
                && self.rng.f() > (0.8 * self.vlink(v) / (k!("load", 2550) * MBPS / 43.0)).min(0.98)
            {
                continue;
            }
            holders |= 1 << v;
            let stored = self.now
                + RTT[owner % 4][v % 4] / 2e3
                + span.min(0.3) * self.rng.f()
                + 0.02
                + 0.06 * self.rng.f();
            for m in [me()] {
                if self.now <= self.mirrors[m].lease {
                    let t = (stored / 0.04).ceil() * 0.04 + self.down(v, m * S);
                    self.at(t.max(self.vals[v].paused), Ev::Notice(m as u8, v as u8, slot as u32));
                }
            }
        }
        self.index.insert(name, slot);
        self.log.push(Batch {
            header,
            name,
            holders,
            story: String::new(),
            kept: 0.0,
            ordered_at: ((self.now + k!("order", 0.8)) / 0.12).ceil() * 0.12,
        });
    }
    fn send(&mut self, v: usize, s: usize) {
        let (now, down) = (self.now, self.down(v, s));
        let rtt = down + self.up(v, s);
        loop {
            let jitter = self.rng.f();
            let c = &mut self.conns[v * 72 + s];
            if c.unsent.is_empty() {
                (c.is_awake, c.was_idle) = (false, true);
                return;
            }
            if c.cwnd == 0.0 {
                (c.cwnd, c.probe_at, c.restart_at, c.pace) =
                    (10.0, now + 10.0 * jitter, now + 2.0 * jitter, 2.89 * 10.0 * MSS / rtt)
            }
            // The connection's task restarts it on time, unless it then has unsent bytes.
            if k!("restart", 0) > 0.0 && now >= c.restart_at {
                let was_empty = c.last_sent < c.restart_at && !c.is_awake;
                if was_empty || k!("restart", 0) > 1.0 {
                    c.bw.clear();
                    (c.is_full, c.full_bw, c.stuck, c.probe_at, c.pace) =
                        (false, 0.0, 0, now + 10.0, 2.89 * c.cwnd * MSS / rtt);
                }
                c.restart_at = now + k!("every", 2);
            }
            c.is_awake = true;
            while c.flight.pop_front_if(|it| *it + rtt <= now).is_some() {
                let target = c.bw.front().map_or(0.0, |it| it.1) * rtt / MSS
                    * if c.is_full { 2.0 } else { 2.89 }
                    + 8.0;
                c.cwnd = if c.is_full {
                    (c.cwnd + 1.0).min(target)
                } else if c.cwnd < target || c.bw.is_empty() && c.cwnd < 20.0 {
                    c.cwnd + 1.0
                } else {
                    c.cwnd
                };
            }
            if now >= c.round_end {
                let sample = std::mem::take(&mut c.round_bytes) / rtt.max(0.01);
                c.round += 1;
                if !c.was_idle || c.bw.front().is_none_or(|it| sample >= it.1) {
                    while c.bw.pop_back_if(|it| it.1 <= sample).is_some() {}
                    c.bw.push_back((c.round, sample));
                    while c.bw[0].0 + 10 < c.round {
                        c.bw.pop_front();
                    }
                }
                let bw = c.bw[0].1;
                if !c.was_idle {
                    if bw >= 1.25 * c.full_bw {
                        (c.full_bw, c.stuck) = (bw, 0)
                    } else {
                        c.stuck += 1;
                        c.is_full |= c.stuck >= 3
                    }
                }
                c.pace = if c.is_full {
                    bw * [1.25, 0.75, 1., 1., 1., 1., 1., 1.][c.round as usize % 8]
                } else {
                    c.pace.max(2.89 * bw)
                }
                .max(MSS / rtt);
                (c.round_end, c.was_idle) = (now + rtt.max(0.01), false);
            }
            if now >= c.probe_at + 0.2 + 2.0 * rtt
                || now >= c.probe_at && c.flight.is_empty() && c.last_sent + rtt < c.probe_at
            {
                c.probe_at = now + 10.0
            }
            let (mut cwnd, mut pace) = (
                if now >= c.probe_at {
                    c.was_idle = true;
                    4.0
                } else {
                    c.cwnd
                },
                c.pace,
            );
            if k!("nobbr", 0) > 0.0 {
                (cwnd, pace) = (1e9, 1e12)
            }
            let ready = if c.flight.len() as f64 >= cwnd {
                c.next_send.max(c.flight[0] + rtt + 1e-6)
            } else {
                c.next_send
            };
            if ready > now {
                return self.at(ready, Ev::Wake(v as u8, s as u8));
            }
            let (part, bytes) = c.unsent.pop_front().unwrap();
            let rate = if c.limit > 0.0 { pace.min(c.limit) } else { pace };
            c.next_send = c.next_send.max(now - 0.001) + (bytes as f64 + 52.0) / rate;
            c.flight.push_back(now);
            (c.last_sent, c.round_bytes) = (now, c.round_bytes + bytes as f64);
            c.counts.0 += 1;
            c.last_arrival = c.last_arrival.max(now + down + 0.005 * (jitter - 0.5));
            let t = c.last_arrival;
            self.at(t, Ev::Packet(v as u8, s as u8, part, bytes));
        }
    }
    fn serve(&mut self, v: usize, s: usize) {
        while self.conns[v * 72 + s].sending.len() < 2
            && let Some(request) = self.conns[v * 72 + s].waiting.pop_front()
        {
            let mut left = request.question.bytes();
            if let Question::Batches { slots, form, .. } = &request.question {
                for b in slots
                    .iter()
                    .map(|it| &self.log[it.0 as usize])
                    .filter(|it| it.holders >> v & 1 == 0)
                {
                    left -= form.weight(Thresholds::of(N), &b.header) - 1
                }
            }
            self.tag += 1;
            let parts = (0..left)
                .step_by(PART_BYTES)
                .map(|at| Bytes::from_static(&ZEROS[..(left - at).min(PART_BYTES) + 60]))
                .collect();
            self.conns[v * 72 + s].sending.push((request.id, self.tag, left));
            let is_urgent = true;
            self.vals[v].pacing.upload(node(s), Upload { tag: self.tag, is_urgent, parts });
            self.vals[v].due = 0.0;
        }
    }
    fn handle(&mut self, ev: Ev) {
        let now = self.now;
        match ev {
            Ev::Wake(v, s) => self.send(v.into(), s.into()),
            Ev::Packet(v, s, part, bytes) => {
                let (link, rtt, random) = (
                    self.slink(s.into()),
                    self.down(v.into(), s.into()) + self.up(v.into(), s.into()),
                    self.rng.f(),
                );
                let shard = &mut self.shards[s as usize];
                if shard.busy - now > 0.05 || random < 0.0002 {
                    shard.stats.dropped += bytes as f64;
                    let c = &mut self.conns[v as usize * 72 + s as usize];
                    let is_tail = c.unsent.is_empty() && c.last_arrival <= now;
                    c.round_bytes -= (bytes as f64).min(c.round_bytes);
                    let down = self.down(v.into(), s.into());
                    return self.at(
                        now - down + if is_tail { 2.0 * rtt + 0.02 } else { 1.25 * rtt + 0.03 },
                        Ev::Resend(v, s, part, bytes),
                    );
                }
                shard.busy = shard.busy.max(now - 0.001) + (bytes as f64 + 60.0) / link;
                shard.stats.received += bytes as f64 + 60.0;
                let t = shard.busy;
                self.at(t, Ev::Arrived(v, s, part, bytes));
            }
            Ev::Resend(v, s, part, bytes) => {
                let c = &mut self.conns[v as usize * 72 + s as usize];
                c.unsent.push_front((part, bytes));
                c.counts.1 += 1;
                if !c.is_awake {
                    self.send(v.into(), s.into())
                }
            }
            Ev::Arrived(v, s, part, bytes) => {
                let measure = now > k!("from", 10);
                let (c, shard) =
                    (&mut self.conns[v as usize * 72 + s as usize], &mut self.shards[s as usize]);
                c.parts[(part - c.first_part) as usize].missing -= bytes as usize;
                while let Some(part) = c.parts.pop_front_if(|it| it.missing == 0) {
                    c.first_part += 1;
                    shard.pacing.on_part(d(now), NodeId(v.into()), part.bytes + 60);
                    (shard.dirty, shard.due) = (true, 0.0);
                    shard.changed.push(v.into());
                    let open = &mut shard.open[v as usize];
                    let Some(at) = open.iter().position(|it| it.0 == part.id) else { continue };
                    open[at].2 += part.bytes;
                    if part.last && measure {
                        self.took.push(now - open[at].3)
                    }
                    if part.last {
                        shard.done.insert(part.id, open.remove(at).1);
                    }
                    shard.policy.handle_reply(
                        d(now),
                        ValidatorId(v.into()).into(),
                        part.id,
                        if part.last { Reply::Last(part.bytes) } else { Reply::Part(part.bytes) },
                    );
                }
            }
            Ev::ToV(v, s, m) if self.vals[v as usize].paused > now => {
                let t = self.vals[v as usize].paused;
                self.at(t, Ev::ToV(v, s, m))
            }
            Ev::ToV(v, s, m) => {
                let (v, s) = (v as usize, s as usize);
                let (c, val) = (&mut self.conns[v * 72 + s], &mut self.vals[v]);
                match *m {
                    Msg::Stamp(stamp) => {
                        if val.pacing.on_stamp(d(now), node(s), stamp) {
                            val.due = 0.0
                        }
                    }
                    Msg::Request(it) => c.waiting.push_back(it),
                    Msg::Cancel(id) => {
                        c.waiting.retain(|it| it.id != id);
                        c.sending
                            .extract_if(.., |it| it.0 == id)
                            .for_each(|it| val.pacing.withdraw(node(s), it.1));
                    }
                }
                self.serve(v, s);
            }
            Ev::StampAtLink(v, s, stamp) => {
                let t = self.shards[s as usize].busy.min(now + 0.05);
                self.at(t, Ev::StampAtShard(v, s, stamp))
            }
            Ev::StampAtShard(v, s, stamp) => {
                _ = self.shards[s as usize].pacing.on_stamp(d(now), NodeId(v.into()), *stamp)
            }
            Ev::Notice(m, v, slot) => self.mirrors[m as usize].dealer.handle_notice(
                d(now),
                ValidatorId(v.into()),
                &[self.log[slot as usize].name],
            ),
            Ev::Deals(s, deals) => deals.into_iter().for_each(|it| self.deal(s.into(), it)),
            Ev::Reports(s, reports) => {
                for report in reports {
                    let mirror = &mut self.mirrors[s as usize / S];
                    mirror.dealer.handle_report(d(now), node(s.into()), &report);
                    if let Report::Kept(leaf) = report
                        && self.log[leaf.slot.0 as usize].kept == 0.0
                    {
                        let b = &mut self.log[leaf.slot.0 as usize];
                        b.kept = now - b.ordered_at;
                        b.story += &format!(" by {s}")
                    }
                    if let Report::Kept(leaf) = report
                        && leaf.slot.0 as usize >= mirror.delays.len()
                    {
                        mirror.kept.insert(leaf.slot.0 as usize);
                    }
                }
            }
        }
    }
    fn take_chunk(&mut self, s: usize, slot: usize, from: u128) {
        let (now, shard, b) = (d(self.now), &mut self.shards[s], &self.log[slot]);
        if !shard.gathering.contains(&slot) {
            return;
        }
        let held = shard.chunks.entry(slot).or_default();
        (0..N).filter(|v| (from & !*held) >> v & 1 == 1).for_each(|v| {
            shard.policy.handle_chunk(
                Slot(slot as u64),
                ValidatorId(v as u16),
                ValidatorId(v as u16),
            )
        });
        *held |= from;
        if held.count_ones() as usize >= K {
            shard.chunks.remove(&slot);
            shard.gathering.remove(&slot);
            shard.policy.cancel(now, Slot(slot as u64));
            shard.stats.kept += b.header.length as f64;
            let leaf = Leaf {
                slot: Slot(slot as u64),
                header: b.name.header,
                contents: None,
                kind: SlotKind::Plain,
                time: Default::default(),
            };
            self.at(self.now + 0.025, Ev::Reports(s as u8, vec![Report::Kept(leaf)]));
        }
    }
    fn deal(&mut self, s: usize, deal: Deal) {
        if let Some(slot) = match &deal {
            Deal::Fetch(name, _) => Some(self.index[name]),
            Deal::Keep(it) => Some(it.slot.0 as usize),
            _ => None,
        } && !self.shards[s].dealt.contains(&slot)
        {
            let text = format!(
                " [{:.2} to {s} link {:.0} pace {:.0}]",
                self.now - self.log[slot].ordered_at,
                self.slink(s) / MBPS,
                self.shards[s].policy.load().bytes_per_s as f64 / MBPS
            );
            self.log[slot].story += &text;
        }
        let (now, shard) = (d(self.now), &mut self.shards[s]);
        shard.dirty = true;
        match deal {
            Deal::Fetch(name, holders) => {
                if shard.dealt.insert(self.index[&name]) {
                    shard.stats.dealt += name.length as f64
                }
                holders.iter().for_each(|seat| shard.policy.handle_notice(now, seat, &[name]))
            }
            Deal::Keep(it) => {
                if shard.gathering.insert(it.slot.0 as usize) {
                    if shard.dealt.insert(it.slot.0 as usize) {
                        shard.stats.dealt += it.header.length as f64
                    }
                    shard.policy.want(now, &[(it.slot, it.header)]);
                    shard.policy.handle_ordered(now, &BatchName::of(&it.header), it.slot);
                    let held = shard.chunks.remove(&(it.slot.0 as usize)).unwrap_or(0);
                    self.take_chunk(s, it.slot.0 as usize, held);
                }
            }
            Deal::Drop(name, slot) => {
                shard.policy.forget_prefetched(&name);
                shard.chunks.remove(&self.index[&name]);
                if let Some(slot) = slot.filter(|it| shard.gathering.remove(&(it.0 as usize))) {
                    shard.policy.cancel(now, slot)
                }
            }
            Deal::Progress(_) => shard
                .reports
                .push(Report::Standing(Standing { is_ready: true, ..Standing::default() })),
            Deal::Survey { slots, .. } => shard.reports.push(Report::Holds(
                slots.clone(),
                (slots.start.0..slots.end.0).map(Slot).collect(),
            )),
        }
    }
    fn poll_shard(&mut self, s: usize) {
        let now = d(self.now);
        let link = self.slink(s);
        let shard = &mut self.shards[s];
        if k!("orc", 0) > 0.0 {
            shard.pacing.force_down(k!("orc", 0) * link)
        }
        if self.ms % 100 == s {
            shard.policy.handle_round_trips(&shard.pacing.round_trips());
            let links = Vec::from_iter((0..N).map(|v| Some(self.vlink(v).min(250.0 * MBPS))));
            self.shards[s].policy.handle_links(now, &links);
        }
        let shard = &mut self.shards[s];
        if (self.ms + s) % 8 == 0 && (shard.dirty || self.now >= shard.wake) {
            shard.dirty = false;
            shard.policy.handle_budget(shard.pacing.download_budget());
            shard.policy.advance(now);
            while let Some((Peer::Validator(from), id)) = self.shards[s].policy.next_answer() {
                let bit = 1u128 << from.0;
                match self.shards[s].done.remove(&id) {
                    Some(Question::Unordered { names, .. }) => {
                        for name in names {
                            let (shard, slot) = (&mut self.shards[s], self.index[&name]);
                            let Some(ordered) = shard.policy.wants_prefetched(&name) else {
                                continue;
                            };
                            shard.policy.handle_prefetched(&name);
                            if ordered.is_some() {
                                self.take_chunk(s, slot, bit)
                            } else {
                                *shard.chunks.entry(slot).or_default() |= bit;
                                if shard.policy.wants_prefetched(&name).is_none() {
                                    shard.reports.push(Report::Fetched(name))
                                }
                            }
                        }
                    }
                    Some(Question::Batches { slots, form, .. }) => {
                        for slot in slots {
                            let holders = self.log[slot.0 as usize].holders;
                            self.take_chunk(
                                s,
                                slot.0 as usize,
                                if form == Form::Whole { holders } else { holders & bit },
                            );
                        }
                    }
                    _ => {}
                }
            }
            let mut timer = Timer { now, next: None };
            self.shards[s].policy.fetch_batches(Slot(0), &mut timer);
            self.shards[s].wake =
                timer.next.map_or(1e9, |it| it.as_secs_f64()).min(self.now + 0.04);
            for action in self.shards[s].policy.take_actions() {
                let shard = &mut self.shards[s];
                match action {
                    Action::Request(Peer::Validator(v), request) => {
                        shard.stats.asked += request.question.bytes() as f64;
                        shard.stats.requests += 1.0;
                        if matches!(request.question, Question::Batches { .. }) {
                            shard.stats.blind += request.question.bytes() as f64
                        }
                        shard.open[v.index()].push((
                            request.id,
                            request.question.clone(),
                            0,
                            self.now,
                        ));
                        shard.changed.push(v.index());
                        self.to_v(v.index(), s, Msg::Request(request));
                    }
                    Action::Cancel(Peer::Validator(v), id) => {
                        shard.open[v.index()].retain(|it| it.0 != id);
                        shard.changed.push(v.index());
                        self.to_v(v.index(), s, Msg::Cancel(id));
                    }
                    Action::LookUp(slots) => {
                        shard.policy.handle_looked_up(&slots);
                        shard.dirty = true
                    }
                    _ => {}
                }
            }
            let shard = &mut self.shards[s];
            for v in std::mem::take(&mut shard.changed) {
                let rest = |it: &(RequestId, Question, usize, f64)| {
                    let rest = it.1.bytes() - it.2;
                    rest + (rest / PART_BYTES + 1) * 72
                };
                shard.pacing.expect(NodeId(v as u16), shard.open[v].iter().map(rest).sum());
                shard.due = 0.0;
            }
            if k!("pull", 1) > 0.0 {
                shard.reports.push(Report::Load(shard.policy.load()))
            }
            let reports = std::mem::take(&mut shard.reports);
            if !reports.is_empty() {
                self.at(self.now + 0.005, Ev::Reports(s as u8, reports))
            }
        }
        if self.now >= self.shards[s].due {
            let mut actions = Vec::new();
            self.shards[s].due =
                self.shards[s].pacing.poll(now, |_| true, &mut actions).as_secs_f64();
            for action in actions {
                if let pacing::Action::Stamp(to) = action
                    && (to.0 as usize) < N
                {
                    let stamp = self.shards[s].pacing.stamp(now, to);
                    self.to_v(to.0.into(), s, Msg::Stamp(stamp));
                }
            }
        }
    }
    fn poll_validator(&mut self, v: usize) {
        let (now, link) = (d(self.now), self.vlink(v));
        if self.rng.f() < k!("pauses", 0.1) * 0.001 {
            self.vals[v].paused = self.now + 0.05 + 0.45 * self.rng.f()
        }
        let val = &mut self.vals[v];
        if val.paused > self.now {
            return;
        }
        let lane = val.lane.min(link * 0.001);
        val.lane -= lane;
        val.pacing.force_up(0.9 * link);
        val.pacing.charge_up(now, (lane + 4.0 * MBPS * 0.001) as usize);
        if self.now < val.due {
            return;
        }
        let mut actions = Vec::new();
        val.due = val.pacing.poll(now, |_| true, &mut actions).as_secs_f64();
        for action in actions {
            let Some(s) = (action.peer().0 as usize).checked_sub(N + 3) else { continue };
            let c = &mut self.conns[v * 72 + s];
            match action {
                pacing::Action::Send(_, part) => {
                    let answer = c.sending.iter_mut().find(|it| it.2 > 0).unwrap();
                    answer.2 -= part.len() - 60;
                    self.vals[v].pacing.others(now, 2 * part.len());
                    let number = c.first_part + c.parts.len() as u32;
                    c.parts.push_back(Part {
                        id: answer.0,
                        bytes: part.len() - 60,
                        last: answer.2 == 0,
                        missing: part.len(),
                    });
                    c.unsent.extend(
                        (0..part.len())
                            .step_by(1448)
                            .map(|at| (number, (part.len() - at).min(1448) as u16)),
                    );
                    if !c.is_awake {
                        self.send(v, s)
                    }
                }
                pacing::Action::Uploaded(_, tag) => {
                    c.sending.retain(|it| it.1 != tag);
                    self.serve(v, s)
                }
                pacing::Action::Count(to) => {
                    let (sent, lost) = std::mem::take(&mut c.counts);
                    self.vals[v].pacing.on_packets(to, sent, lost)
                }
                pacing::Action::Limit { bulk, .. } => {
                    if !(0.8..1.25).contains(&(bulk / c.limit)) {
                        c.limit = bulk * k!("sock", 1)
                    }
                }
                pacing::Action::Stamp(to) => {
                    let stamp = self.vals[v].pacing.stamp(now, to);
                    let t = self.now + self.down(v, s) + 0.005 * (self.rng.f() - 0.5);
                    self.at(t, Ev::StampAtLink(v as u8, s as u8, stamp.into()));
                }
            }
        }
    }
    fn poll_mirror(&mut self, m: usize) {
        let (now, mirror) = (d(self.now), &mut self.mirrors[m]);
        while let Some(b) = self
            .log
            .get(mirror.admitted)
            .filter(|it| it.ordered_at <= self.now && mirror.admitted < mirror.delays.len() + 6900)
        {
            mirror.dealer.want(
                now,
                Ordered {
                    slot: Slot(mirror.admitted as u64),
                    header: b.header,
                    kind: SlotKind::Plain,
                    time: Default::default(),
                    epoch: 0,
                },
                false,
            );
            mirror.admitted += 1;
        }
        while mirror.kept.remove(&mirror.delays.len()) {
            mirror.delays.push(self.now - self.log[mirror.delays.len()].ordered_at)
        }
        if self
            .log
            .get(mirror.delays.len())
            .is_none_or(|it| self.now < it.ordered_at + LAG.as_secs_f64())
        {
            mirror.lease = self.now + 2.5
        }
        let progress =
            Progress { retrieved: Slot(mirror.delays.len() as u64), ..Progress::default() };
        if !mirror.dealer.poll(Slot(0), progress, &mut Timer { now, next: None }).is_empty() {
            mirror.dealer.want_again(now, &[], true)
        }
        let mut by_shard = BTreeMap::<usize, Vec<Deal>>::new();
        mirror
            .dealer
            .take_deals()
            .into_iter()
            .for_each(|(id, deal)| by_shard.entry(id.0 as usize - N - 3).or_default().push(deal));
        for (s, deals) in by_shard {
            let t = (self.now + 0.05).min(self.shards[s].busy).max(self.now) + 0.005;
            self.at(t.max(self.now + 0.02), Ev::Deals(s as u8, deals))
        }
    }
}

fn main() {
    let rows = include_str!("../../../scenarios/traces/tidewater-128.csv").lines().skip(1);
    let trace = rows
        .map(|it| {
            let it = Vec::from_iter(it.split(',').map(|x| x.parse::<f64>().unwrap()));
            (it[2], it[4] / 1e3)
        })
        .collect();
    let (seats, seatless) = (
        Vec::from_iter((0..N as u16).map(NodeId)),
        Vec::from_iter((N as u16..N as u16 + 75).map(NodeId)),
    );
    let shards =
        Arc::new(BTreeMap::from_iter((0..72).map(|s| (node(s), NodeId((N + s / S) as u16)))));
    let pacing = |is_seated| {
        let mut it = Pacing::default();
        it.set_nodes(
            if is_seated { &seats[..4] } else { &seats },
            &seatless[3 + me() * S..3 + me() * S + S],
        );
        it.all_peers();
        it.set_shards(shards.clone());
        it.set_seated(is_seated);
        it
    };
    let mut w = World {
        ms: 0,
        now: 0.0,
        wheel: (0..4096).map(|_| Vec::new()).collect(),
        rng: Rng(0x9E3779B97F4A7C15 ^ k!("seed", 0) as u64),
        trace,
        conns: (0..N * 72).map(|_| Conn::default()).collect(),
        vals: (0..N)
            .map(|_| Val { pacing: pacing(true), due: 0.0, paused: 0.0, lane: 0.0 })
            .collect(),
        shards: (0..72)
            .map(|s| Shard {
                pacing: pacing(false),
                due: 0.0,
                policy: RetrievalPolicy::new(Peer::Mirror(node(s)), &Sizes::of(N)),
                busy: 0.0,
                dirty: false,
                wake: 0.0,
                open: vec![Vec::new(); N],
                done: Default::default(),
                changed: Vec::new(),
                chunks: Default::default(),
                gathering: Default::default(),
                dealt: Default::default(),
                reports: Vec::new(),
                stats: Stats::default(),
            })
            .collect(),
        mirrors: (0..3)
            .map(|m| {
                let mut dealer = Dealer::new(Thresholds::of(N));
                dealer.set_shards(Duration::ZERO, &Vec::from_iter((m * S..m * S + S).map(node)));
                Mirror {
                    dealer,
                    admitted: 0,
                    kept: Default::default(),
                    delays: Vec::new(),
                    lease: 9.0,
                }
            })
            .collect(),
        log: Vec::new(),
        index: BTreeMap::new(),
        tag: 0,
        took: Vec::new(),
    };
    let (from, end) = (k!("from", 8), k!("end", 24));
    let (mut lags, mut backlog) = (vec![String::new(); 3], [[0.0; 2]; 3]);
    while w.now < end {
        w.ms += 1;
        w.now = w.ms as f64 / 1e3;
        while (w.log.len() as f64) < (w.now - 0.5) * 280.0 {
            w.seal()
        }
        for ev in std::mem::take(&mut w.wheel[w.ms % 4096]) {
            w.handle(ev)
        }
        (0..N).for_each(|v| w.poll_validator(v));
        (me() * S..me() * S + S).for_each(|s| {
            w.shards[s].stats.link += w.slink(s) * 0.001;
            w.poll_shard(s)
        });
        if w.ms % 5 == 0 {
            w.poll_mirror(me())
        }
        if w.ms == (from * 1e3) as usize {
            w.shards.iter_mut().for_each(|it| it.stats = Stats::default())
        }
        if w.ms % 3000 == 0 {
            for m in 0..3 {
                lags[m] += &format!(
                    " {:.1}",
                    w.log
                        .get(w.mirrors[m].delays.len())
                        .map_or(0.0, |it| w.now - it.ordered_at)
                        .max(0.0)
                )
            }
        }
    }
    let slots = Vec::from_iter(
        (0..w.log.len()).filter(|it| (from..end - 2.0).contains(&w.log[*it].ordered_at)),
    );
    let delay = |m: usize, slot: usize| {
        w.mirrors[m].delays.get(slot).copied().unwrap_or(end - w.log[slot].ordered_at)
    };
    let show = |mut all: Vec<f64>| {
        all.sort_by(f64::total_cmp);
        format!("p50 {:.2} p99 {:.2}", all[all.len() / 2], all[all.len() * 99 / 100])
    };
    print!("{:40}", Vec::from_iter(std::env::args().skip(1)).join(" "));
    for m in [me()] {
        let sum = |of: fn(&Stats) -> f64| {
            w.shards[m * S..m * S + S].iter().map(|it| of(&it.stats)).sum::<f64>()
        };
        let kept = sum(|it| it.kept);
        println!(
            " {} used {:.0}% kept {:.0}% drop {:.1}% dealt {:.2} asked {:.2} blind {:.2} req {:.0} took {} lag{}",
            show(slots.iter().map(|it| delay(m, *it)).collect()),
            100.0 * sum(|it| it.received) / sum(|it| it.link),
            100.0 * kept / sum(|it| it.link),
            100.0 * sum(|it| it.dropped) / sum(|it| it.received),
            sum(|it| it.dealt) / kept,
            sum(|it| it.asked) / kept,
            sum(|it| it.blind) / kept,
            sum(|it| it.requests) / 24.0 / (end - from),
            {
                w.took.sort_by(f64::total_cmp);
                [50, 90, 98].map(|p| format!("{:.2}", w.took[w.took.len() * p / 100])).join("/")
            },
            lags[m]
        );
    }
    if k!("worst", 0) > 0.0 {
        let mut all = slots.clone();
        all.sort_by(|a, b| w.log[*b].kept.total_cmp(&w.log[*a].kept));
        for it in all.iter().step_by(2).take(12) {
            let b = &w.log[*it];
            println!(
                "  at {:.1} {} KB kept {:.2}{}",
                b.ordered_at,
                b.header.length / 1000,
                b.kept,
                b.story
            )
        }
    }
    if k!("shards", 0) > 0.0 {
        for s in me() * S..me() * S + S {
            let it = &w.shards[s].stats;
            println!(
                "  {s} link {:.0} used {:.0}% kept {:.0}% drop {:.1}% dealt {:.2} asked {:.2}",
                it.link / MBPS / (end - from),
                100.0 * it.received / it.link,
                100.0 * it.kept / it.link,
                100.0 * it.dropped / it.received,
                it.dealt / it.kept,
                it.asked / it.kept
            )
        }
    }
}
