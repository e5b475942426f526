//! The state machine. The mesh tells it of all that crosses the link, and does what it answers.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use tidelog_core::{NodeId, Thresholds};

use super::action::Action;
use super::budget::{Budget, Rate};
use super::capacity::Capacity;
use super::grants::Grants;
use super::parameters::*;
use super::per_peer::PerPeer;
use super::queue::{self, Delay, Loss};
use super::soundings::{Finding, Soundings};
use super::stamp::Stamp;
use super::unreported::Unreported;
use super::uploads::{Upload, Uploads};
use crate::Channel;

/// The pacing of one node's link.
pub struct Pacing {
    /// Who holds each seat. Only the paths to these count in an estimate, since every mirror may lie.
    seats: Vec<NodeId>,
    paths: PerPeer<Path>,
    up: Budget,
    down: Budget,
    /// What it sends besides chunks and downloads.
    votes: Rate,
    soundings: Soundings,
    /// The peers that are due an echo at once, and when the uplink will have paid for all echoes.
    echoes: Vec<NodeId>,
    echoes_paid_at: Duration,
    /// When it has asked to be polled.
    poll_at: Duration,
    uploads: Uploads,
    grants: Grants,
    ticked_at: Duration,
    /// Since when and until when it exchanges regular stamps with everybody.
    busy_since: Duration,
    busy_until: Duration,
    /// For how long this process has lately stood still at most, and until when that may show as a delay.
    stall: (Duration, Duration),
}

/// What is known of the way to one peer and back.
#[derive(Clone, Default)]
struct Path {
    out: Delay,
    back: Delay,
    loss: Loss,
    heavy_loss_back: bool,
    /// What the next stamp reports.
    echo_us: Option<u32>,
    received: usize,
    /// The delay of a stamp that has asked for an echo. That goes first.
    asked_us: Option<u32>,
    unreported: Unreported,
    is_held_up: bool,
    stamped_at: Duration,
    heard_at: Duration,
    /// The peer's own word on its link.
    downlink: Option<f64>,
    is_peer_full: bool,
    pace: f64,
    /// Whether its bulk socket holds far more than the pace explains.
    is_backlogged: bool,
    /// Whether its first round trip was under [`NEAR`]. Later ones would mislead: a queue that stands
    /// makes the least delays grow, and a clock that jumps makes their sum shrink.
    is_near: Option<bool>,
    busy_until: Duration,
}

impl Path {
    fn overflows(&self) -> bool {
        self.is_held_up || self.loss.is_heavy()
    }

    /// A peer can claim any round trip, but none that is real is longer.
    fn round_trip(&self) -> Duration {
        self.out.round_trip(&self.back).unwrap_or_default().min(DRAIN)
    }
}

/// The present estimates, in bytes a second.
#[derive(Clone, Debug, PartialEq)]
pub struct Bandwidth {
    /// What the own uplink has left after votes.
    pub uplink: f64,
    /// What the own downlink carries.
    pub downlink: f64,
    /// The longer of the queues on the two.
    pub queue: Duration,
    /// What the holder of each seat says that its downlink carries.
    pub downlinks: Vec<Option<f64>>,
}

impl Default for Pacing {
    fn default() -> Self {
        Self {
            seats: Vec::new(),
            paths: PerPeer::default(),
            up: Budget::new(),
            down: Budget::new(),
            votes: Rate::default(),
            soundings: Soundings::default(),
            echoes: Vec::new(),
            echoes_paid_at: Duration::ZERO,
            poll_at: Duration::ZERO,
            uploads: Uploads::default(),
            grants: Grants::default(),
            ticked_at: Duration::ZERO,
            busy_since: Duration::ZERO,
            busy_until: Duration::ZERO,
            stall: Default::default(),
        }
    }
}

impl Pacing {
    /// The nodes from now on, this one included: the holders of the `seats` in their order, and the
    /// `seatless`. What was learned of the own link stays.
    pub fn set_nodes(&mut self, seats: &[NodeId], seatless: &[NodeId]) {
        let nodes = BTreeSet::from_iter(seats.iter().chain(seatless).copied());
        let known = BTreeSet::from_iter(self.paths.iter().map(|(id, _)| id));
        known.difference(&nodes).for_each(|gone| self.forget(*gone));
        nodes.difference(&known).for_each(|new| self.paths[*new] = Path::default());
        self.seats = seats.into();
        let peers = nodes.len().saturating_sub(1);
        (self.up.peers, self.down.peers) = (peers, peers);
    }

    /// These nodes are shards, which share the turns of their coordinators.
    pub fn set_shards(&mut self, shards: super::uploads::Shards) {
        self.uploads.shards = shards;
    }

    /// A node without a seat is there to download, and has no votes that a queue could delay.
    pub fn set_seated(&mut self, is_seated: bool) {
        if self.down.capacity.seatless.is_none() != is_seated {
            let rate = if is_seated { UNTESTED } else { seatless::UNTESTED };
            self.down.capacity = Capacity::new();
            self.down.capacity.rate = rate;
            self.down.capacity.seatless = (!is_seated).then(Default::default);
        }
    }

    fn forget(&mut self, peer: NodeId) {
        self.paths.remove(peer);
        self.up.forget(peer);
        self.down.forget(peer);
        self.soundings.forget(peer);
        self.uploads.forget(peer);
        self.grants.reset(peer);
    }

    fn seated_paths(&self) -> impl ExactSizeIterator<Item = &Path> {
        self.seats.iter().map(|id| &self.paths[*id])
    }

    /// The control connection is new, and the peer may have a new clock.
    pub fn reset_path(&mut self, peer: NodeId) {
        // The peer may have begun anew a little sooner, and awaits a report of its chunks since.
        let path = &mut self.paths[peer];
        *path = Path { received: path.received, ..Path::default() };
    }

    /// The connection for chunks is new or gone. What it lost will never be reported, and must not
    /// look held up for ever.
    pub fn reset_chunks(&mut self, peer: NodeId) {
        self.paths[peer].unreported = Unreported::default();
    }

    /// The bulk connection is new or gone, and with it all uploads and credit.
    pub fn reset_bulk(&mut self, peer: NodeId) {
        self.uploads.reset(peer);
        self.grants.reset(peer);
    }

    /// When a write of so many `bytes` to a control connection, or of chunks, may begin.
    pub fn book(&mut self, now: Duration, bytes: usize, is_chunk: bool) -> Duration {
        self.up.book(now, bytes + MESSAGE_OVERHEAD, is_chunk)
    }

    /// The sum of the uplink's pauses. A chunk that has been booked waits for any further one too.
    pub fn paused_for(&self) -> Duration {
        self.up.paused_for
    }

    /// A message that is no part of an upload has been written. Says whether there is a reason to
    /// [`poll`](Self::poll).
    pub fn on_sent(&mut self, now: Duration, to: NodeId, bytes: usize, channel: Channel) -> bool {
        let bytes = bytes + MESSAGE_OVERHEAD;
        self.paths[to].unreported.bytes += reported(channel, bytes);
        self.votes.add(if channel == Channel::Chunks { 0 } else { bytes });
        self.up.charge(now, bytes);
        self.soundings.due_at(now, self.up.spending(now)).is_some_and(|at| at < self.poll_at)
    }

    /// So many bytes of such a message have been read. They are its last if it `is_complete`.
    pub fn on_received(
        &mut self,
        now: Duration,
        from: NodeId,
        bytes: usize,
        channel: Channel,
        is_complete: bool,
    ) {
        let bytes = bytes + if is_complete { MESSAGE_OVERHEAD } else { 0 };
        self.paths[from].received += reported(channel, bytes);
        self.down.delivered.add(bytes);
        self.down.charge(now, bytes);
    }

    /// Whether a part of an upload that this peer begins now was asked for.
    pub fn has_credit(&self, from: NodeId) -> bool {
        self.grants.has_credit(from)
    }

    /// A part of a peer's upload has been read. Its credit has paid for it, unless that was taken back.
    pub fn on_part(&mut self, now: Duration, from: NodeId, bytes: usize) {
        self.down.delivered.add(bytes);
        self.down.count_download(from, bytes);
        let unpaid = self.grants.on_received(from, bytes);
        if unpaid > 0 {
            self.down.owe(now, unpaid);
        }
        let acknowledgements = (bytes as f64 * ACKNOWLEDGEMENTS) as usize;
        self.up.charge(now, acknowledgements);
        self.up.delivered.add(acknowledgements);
    }

    /// The stamp for a write to the control connection that happens now.
    pub fn stamp(&mut self, now: Duration, to: NodeId) -> Stamp {
        let path = &mut self.paths[to];
        let asked_us = path.asked_us.take();
        if asked_us.is_none() {
            path.stamped_at = now;
        }
        let (downloaded, credit) = self.grants.counts(to);
        Stamp {
            sent_us: now.as_micros() as u32,
            echo_us: asked_us.or_else(|| path.echo_us.take()),
            heavy_loss: path.overflows(),
            received: u32::try_from(mem::take(&mut path.received)).unwrap_or(u32::MAX),
            downloaded,
            credit,
            downlink_kb: (self.down.capacity.usable() / 1e3) as u32,
            pace_kb: (self.down.pace_of(to) / 1e3) as u32,
            is_busy: now < self.busy_until,
            is_full: self.up.capacity.queue.max(self.down.capacity.queue) > FULL,
            asks_echo: self.soundings.on_stamp(now, to, self.up.spending(now).all),
            is_answer: asked_us.is_some(),
        }
    }

    /// Learns from a peer's stamp, and says whether there is a reason to [`poll`](Self::poll).
    pub fn on_stamp(&mut self, now: Duration, from: NodeId, stamp: Stamp) -> bool {
        let path = &mut self.paths[from];
        let delay = (now.as_micros() as u32).wrapping_sub(stamp.sent_us);
        path.back.add(now, delay);
        path.heard_at = now;
        path.heavy_loss_back = stamp.heavy_loss;
        let least = path.echo_us.filter(|least| (least.wrapping_sub(delay) as i32) < 0);
        path.echo_us = least.or(Some(delay));
        match stamp.echo_us {
            Some(echo) if stamp.is_answer => {
                path.out.excess_of(echo).inspect(|queue| self.soundings.on_echo(from, *queue));
            }
            Some(echo) => path.out.add(now, echo),
            None => {}
        }
        if stamp.asks_echo
            && path.asked_us.replace(delay).is_none()
            && self.echoes_paid_at <= now + soundings::SPAN
        {
            let cost = soundings::ECHO_BYTES / (soundings::ECHOES_SHARE * self.up.rate);
            self.echoes_paid_at = self.echoes_paid_at.max(now) + Duration::from_secs_f64(cost);
            self.echoes.push(from);
        }
        if path.out.has_jumped(&path.back) {
            (path.out, path.back) = Default::default();
        }
        path.is_near = path.is_near.or(path.out.round_trip(&path.back).map(|it| it < NEAR));
        let delivered = path.unreported.on_report(stamp.received as usize);
        self.up.delivered.add(delivered + self.uploads.set_arrived(from, stamp.downloaded));
        path.downlink = Some(f64::from(stamp.downlink_kb) * 1e3);
        path.is_peer_full = stamp.is_full;
        path.pace = f64::from(stamp.pace_kb) * 1e3;
        path.busy_until = if stamp.is_busy { now + BUSY } else { now };
        self.uploads.set_credit(from, stamp.credit) || !self.echoes.is_empty()
    }

    /// The kernel has sent so many more packets of data to a peer, of which it had `lost` some before.
    pub fn on_packets(&mut self, to: NodeId, sent: u32, lost: u32) {
        // A socket that was slowed down takes many seconds to repeat what it lost before. Counted as
        // new loss, that would keep the estimate low, and so keep the socket slow.
        let path = &mut self.paths[to];
        if path.is_backlogged {
            path.loss = Loss::default();
        } else {
            path.loss.add(sent, lost);
        }
    }

    /// Bursts of chunks have passed the uplink at this `rate`, behind a queue too brief for stamps.
    /// A link that is kept full shows its queue to those too. So a false rate, which late voters can
    /// bring about, never takes the estimate down to what is being delivered.
    pub fn on_burst(&mut self, rate: f64) {
        let least = (self.up.delivered.per_second / BURSTS_SHARE).max(CAPACITIES.0);
        self.up.capacity.rate = self.up.capacity.rate.min(rate.max(least));
    }

    /// Queues an answer. The caller bounds how many wait for one peer.
    pub fn upload(&mut self, to: NodeId, upload: Upload) {
        self.uploads.add(to, upload);
    }

    /// Drops what is left of the upload with this `tag`.
    pub fn withdraw(&mut self, to: NodeId, tag: u64) {
        self.uploads.withdraw(to, |it| it == tag);
    }

    /// From now on, so many more `bytes` of uploads are wanted from this peer.
    pub fn expect(&mut self, from: NodeId, bytes: usize) {
        self.grants.expect(from, bytes);
    }

    /// Gives out the turns that are due, and returns when to poll again. Uploads go only to peers
    /// whose socket `has_room`.
    pub fn poll(
        &mut self,
        now: Duration,
        has_room: impl Fn(NodeId) -> bool,
        actions: &mut Vec<Action>,
    ) -> Duration {
        if now >= self.ticked_at + TICK {
            self.tick(now, actions);
        }
        actions.extend(self.echoes.drain(..).map(Action::Stamp));
        let mut deadline = self.ticked_at + TICK;
        while let Some(place) =
            self.uploads.next(|to| !self.paths[to].is_backlogged && has_room(to))
        {
            if now < self.up.next_turn() {
                deadline = deadline.min(self.up.next_turn());
                break;
            }
            let (to, bytes) = self.uploads.take_turn(place, self.up.turn_bytes(), actions);
            self.up.count_download(to, bytes);
            self.up.take_turn(now, bytes);
        }
        while let Some(turn) = self.grants.next(self.down.turn_bytes()) {
            if now < self.down.next_turn() {
                deadline = deadline.min(self.down.next_turn());
                break;
            }
            actions.push(Action::Stamp(self.grants.take_turn(turn)));
            self.down.take_turn(now, turn.1 as usize);
        }
        self.poll_at = self.sound(now, actions).map_or(deadline, |at| at.min(deadline));
        self.poll_at
    }

    /// Sounds the uplink if that is due, and returns when it next is (rule B6).
    fn sound(&mut self, now: Duration, actions: &mut Vec<Action>) -> Option<Duration> {
        let spending = self.up.spending(now);
        if now >= self.soundings.due_at(now, spending)? {
            match self.soundings.judge(now, spending) {
                Some(Finding::Room(rate)) => self.up.on_room(rate),
                Some(Finding::Tight) => self.up.capacity.on_tight(),
                Some(Finding::Full { rate, pause }) => {
                    tracing::debug!(
                        mbps = (rate / 125e3) as u64,
                        ?pause,
                        "soundings found a queue"
                    );
                    if self.soundings.begin_check(now, spending.rate) {
                        let seats =
                            self.seats.iter().filter(|it| self.paths[**it].is_near.is_some());
                        let asked = seats.filter(|it| self.soundings.ask(now, **it));
                        actions.extend(asked.copied().map(Action::Stamp));
                    }
                    let least = self.soundings.least_rate().max(2.0 * self.votes.per_second);
                    self.up.correct(rate.max(least).min(spending.rate));
                    self.up.pause(now, pause);
                }
                None => {}
            }
            actions.extend(self.soundings.sound(now, spending).map(Action::Stamp));
        }
        self.soundings.due_at(now, spending)
    }

    /// Chooses the neighbours, and undoes a fall that the seats have not confirmed.
    fn review_soundings(&mut self, now: Duration, f: usize) {
        let is_neighbour = |id: &NodeId| {
            let Path { out, back, is_peer_full, .. } = &self.paths[*id];
            !is_peer_full && out.round_trip(back).is_some_and(|it| it < soundings::NEAR)
        };
        // A queue that lasts is the business of the regular stamps.
        let may_sound = self.down.capacity.seatless.is_none() && self.up.capacity.queue <= FULL;
        self.soundings.neighbours =
            self.seats.iter().copied().filter(|it| may_sound && is_neighbour(it)).collect();
        let is_found_if = |silent_ones_have: bool| {
            let has = |id: NodeId| self.soundings.confirms(id).unwrap_or(silent_ones_have);
            let words = self.seats.iter().map(|id| (has(*id), self.paths[*id].is_peer_full));
            !queue::overflow(words, f).is_zero()
        };
        let verdict = Some(is_found_if(false)).filter(|it| *it == is_found_if(true));
        if let Some(rate) = self.soundings.end_check(now, verdict) {
            tracing::debug!("the seats did not confirm a queue");
            self.up.capacity.undo_correction(rate);
        }
    }

    fn tick(&mut self, now: Duration, actions: &mut Vec<Action>) {
        let lateness =
            if self.ticked_at.is_zero() { Duration::ZERO } else { now - self.ticked_at - TICK };
        if lateness >= self.stall.0 || now >= self.stall.1 {
            self.stall = (lateness, now + STALL_MEMORY);
        }
        let stall = if self.stall.0 > FULL { self.stall.0 + TICK } else { Duration::ZERO };
        let seconds = (now - mem::replace(&mut self.ticked_at, now)).min(AVERAGE).as_secs_f64();
        let interval = STAMP_INTERVAL.0.max(STAMP_INTERVAL.1 * self.seats.len() as u32);
        let f = Thresholds::of(self.seats.len()).f;
        // Peers owe it regular stamps only once they have heard that it is busy.
        let is_measured = now < self.busy_until;
        let are_owed = is_measured && now > self.busy_since + DRAIN + interval;
        let due = if are_owed { now.saturating_sub(interval + TICK) } else { Duration::ZERO };
        let queue = |delay: fn(&Path) -> Delay| {
            let paths = self.seated_paths().map(|it| (delay(it), it.is_peer_full));
            is_measured.then(|| queue::common(paths, due, f)).flatten().unwrap_or_default()
        };
        let (up, down, mut tolerated) = (queue(|it| it.out), queue(|it| it.back), stall);
        if let Some(estimate) = &mut self.down.capacity.seatless {
            estimate.delay = down.saturating_sub(stall);
            tolerated = stall.max(seatless::TOLERATED);
        }
        let (up, down) = (up.saturating_sub(tolerated), down.saturating_sub(tolerated));
        let full_peers = self.seated_paths().filter(|it| it.is_peer_full).count();
        // A longer route or a busy processor would mostly delay the other direction too. And while
        // at most f seats yield, the others have enough chunks of every batch.
        self.up.yields =
            self.up.capacity.has_standing_queue() && up > 2 * FULL.max(down) && full_peers < f;
        for (_, path) in self.paths.iter_mut() {
            path.loss.tick(seconds);
            let limit = path.downlink.unwrap_or(UNTESTED).max(CAPACITIES.0);
            path.unreported.tick(now, limit * seconds);
            // A peer that stands still reports nothing, whatever the own link does.
            if now > path.heard_at + interval + SILENCE {
                path.unreported.time_afresh();
            }
            let allowed = 2 * path.round_trip() + interval + AVERAGE + stall;
            path.is_held_up = are_owed && path.unreported.age(now) > allowed;
        }
        let overflow = |is_heavy: fn(&Path) -> _| {
            queue::overflow(self.seated_paths().map(|it| (is_heavy(it), it.is_peer_full)), f)
        };
        // Chunks that are held up wait in the sockets, which is a long queue that stamps overtake.
        let held_up = overflow(|it| it.is_held_up);
        let up =
            queue::combined(up, overflow(Path::overflows), self.up.is_overrated()).max(3 * held_up);
        let down =
            queue::combined(down, overflow(|it| it.heavy_loss_back), self.down.is_overrated());
        // Only the busy lanes send it chunks, so their losses need not be on half of all paths.
        let has_collapsed = down > FULL && self.down.is_overrated() && self.down.is_choked();
        let down = if has_collapsed { down.max(queue::COLLAPSED) } else { down };
        self.up.capacity.needed = HEADROOM * self.up.unasked.per_second;
        self.down.capacity.needed = HEADROOM * self.down.unasked.per_second;
        self.up.capacity.are_peers_full = full_peers + f + 1 >= self.seats.len();
        self.up.capacity.holds_sockets_back =
            self.seated_paths().filter(|it| it.is_backlogged).count() > f;
        self.up.tick(seconds, up);
        self.down.tick(seconds, down);
        self.review_soundings(now, f);
        if self.down.capacity.seatless.is_some() {
            // It asks other validators for each batch, and has no votes that their sockets could delay.
            self.down.peers = self.up.peers.min(self.grants.busy_sources() + seatless::NEWCOMERS);
        }
        self.votes.tick(seconds);
        self.grants.on_rate(self.down.capacity.rate);
        // On a lopsided link, a download's acknowledgements could fill the uplink.
        self.down.rate = self.down.rate.min(self.up.rate / 2.0 / ACKNOWLEDGEMENTS);
        for (id, path) in self.paths.iter() {
            let round_trip = path.round_trip();
            self.grants
                .set_under_way(id, self.down.rate_of(id) * (round_trip + TICK / 2).as_secs_f64());
        }

        tracing::trace!(up = %self.up, down = %self.down);

        let is_busy = |it: &Budget| it.delivered.per_second > CAPACITIES.0 / 2.0;
        if is_busy(&self.up) || is_busy(&self.down) {
            if now >= self.busy_until {
                self.busy_since = now;
            }
            self.busy_until = now + BUSY;
        }
        for (id, path) in self.paths.iter_mut() {
            if now < self.busy_until.max(path.busy_until) && now >= path.stamped_at + interval {
                actions.push(Action::Stamp(id));
            }
            let under_way = self.uploads.under_way(id);
            if path.unreported.bytes + under_way > SMALLEST_TURN / 4 {
                actions.push(Action::Count(id));
            }
            if let Some(downlink) = path.downlink {
                let chunks = downlink.min(self.up.capacity.rate).max(CAPACITIES.0);
                // What a socket has taken cannot be withdrawn, but it can be made to trickle. All
                // paces together are four times what is spare, so all trickles together fill it.
                let pace = path.pace.min(self.up.pace_of(id));
                path.is_backlogged =
                    under_way > 2 * self.up.turn_bytes() + (pace * BACKLOG) as usize;
                let bulk = if path.is_backlogged { pace / 4.0 } else { pace.min(chunks) };
                let least =
                    if path.is_near == Some(true) { SLOWEST_NEAR_SOCKET } else { SLOWEST_SOCKET };
                actions.push(Action::Limit { to: id, chunks, bulk: bulk.max(least) });
            }
        }
    }

    /// In bytes a second: what the downlink has left for downloads.
    pub fn download_budget(&self) -> f64 {
        self.down.spare()
    }

    /// The round trip to the holder of each seat, without queues, if that is known.
    pub fn round_trips(&self) -> Vec<Option<Duration>> {
        self.seated_paths().map(|it| it.out.round_trip(&it.back).map(|_| it.round_trip())).collect()
    }

    /// How long ago the downlink last had a queue.
    pub fn since_downlink_was_full(&self) -> Duration {
        self.down.capacity.since_full
    }

    /// The present estimates.
    pub fn bandwidth(&self) -> Bandwidth {
        Bandwidth {
            uplink: (self.up.rate - self.votes.per_second).max(self.up.rate / 2.0),
            downlink: self.down.capacity.rate,
            queue: self.up.capacity.queue.max(self.down.capacity.queue),
            downlinks: self.seated_paths().map(|path| path.downlink).collect(),
        }
    }
}

/// The bytes of a message that stamps report. A request waits behind downloads that pacing itself has
/// slowed down, so its delay says nothing about the link.
fn reported(channel: Channel, bytes: usize) -> usize {
    if channel == Channel::Bulk { 0 } else { bytes }
}
