//! The state machine. The mesh tells it of all that crosses the link, and does what it answers.

use std::mem;
use std::time::Duration;

use bytes::Bytes;
use tidelog_core::ValidatorId;

use super::budget::{Budget, Rate};
use super::grants::Grants;
use super::parameters::*;
use super::queue::{self, Congestion, Delay, Loss};
use super::stamp::Stamp;
use super::uploads::{Upload, Uploads};
use crate::Channel;

/// The pacing of one validator's link.
pub struct Pacing {
    f: usize,
    /// The first `n` paths lead to validators. Only they count in an estimate, since every mirror may lie.
    n: usize,
    paths: Vec<Path>,
    up: Budget,
    down: Budget,
    /// What it sends besides chunks and downloads.
    votes: Rate,
    uploads: Uploads,
    grants: Grants,
    polled_at: Duration,
    ticked_at: Duration,
    /// The longest that the process may lately have stood still, and until when that shows in stamps.
    stall: (Duration, Duration),
    /// Since when and until when it exchanges regular stamps with everybody.
    busy_since: Duration,
    busy_until: Duration,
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
    /// What the peer has been sent and has not reported, so that it cannot report more.
    unreported: usize,
    /// So much of that had been sent at this time.
    oldest: Option<(usize, Duration)>,
    is_held_up: bool,
    stamped_at: Duration,
    /// The peer's own word on its link.
    downlink: Option<f64>,
    pace: f64,
    /// Whether its bulk socket holds far more than the pace explains.
    is_backlogged: bool,
    busy_until: Duration,
}

impl Path {
    fn overflows(&self) -> bool {
        self.is_held_up || self.loss.is_heavy()
    }
}

/// What the mesh is to do.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Write this part of an upload to the bulk connection.
    Send(ValidatorId, Bytes),
    /// Report that the upload with this tag has no more parts waiting.
    Uploaded(ValidatorId, u64),
    /// Write a stamp to the control connection now.
    Stamp(ValidatorId),
    /// Ask the kernel what it has sent to a peer, and call [`Pacing::on_packets`].
    Count(ValidatorId),
    /// Have the kernel send downloads to a peer no faster than so many bytes a second.
    Limit(ValidatorId, f64),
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
    /// What each peer says that its downlink carries.
    pub downlinks: Vec<Option<f64>>,
}

impl Pacing {
    /// For one of `n` validators.
    pub fn new(n: usize) -> Self {
        Self {
            f: (n - 1) / 3,
            n,
            paths: vec![Path::default(); n],
            up: Budget::new(n),
            down: Budget::new(n),
            votes: Rate::default(),
            uploads: Uploads::new(n),
            grants: Grants::new(n),
            polled_at: Duration::ZERO,
            ticked_at: Duration::ZERO,
            stall: Default::default(),
            busy_since: Duration::ZERO,
            busy_until: Duration::ZERO,
        }
    }

    /// Makes room for a peer beyond the validators.
    pub fn add_mirror(&mut self, id: ValidatorId) {
        let peers = self.paths.len().max(id.index() + 1);
        self.paths.resize(peers, Path::default());
        self.up.resize(peers);
        self.down.resize(peers);
        self.uploads.resize(peers);
        self.grants.resize(peers);
    }

    /// The control connection is new, and the peer may have a new clock.
    pub fn reset_path(&mut self, peer: ValidatorId) {
        // The peer may have begun anew a little sooner, and awaits a report of its chunks since.
        let path = &mut self.paths[peer.index()];
        *path = Path { received: path.received, ..Path::default() };
    }

    /// The connection for chunks is new or gone. What it lost will never be reported, and must not
    /// look held up for ever.
    pub fn reset_chunks(&mut self, peer: ValidatorId) {
        let path = &mut self.paths[peer.index()];
        (path.unreported, path.oldest) = (0, None);
    }

    /// The bulk connection is new or gone, and with it all uploads and credit.
    pub fn reset_bulk(&mut self, peer: ValidatorId) {
        self.uploads.reset(peer);
        self.grants.reset(peer);
    }

    /// When a write of so many `bytes` to a control connection may begin.
    pub fn book(&mut self, now: Duration, bytes: usize) -> Duration {
        self.up.book(now, bytes + MESSAGE_OVERHEAD)
    }

    /// A message that is no part of an upload has been written.
    pub fn on_sent(&mut self, now: Duration, to: ValidatorId, bytes: usize, channel: Channel) {
        let bytes = bytes + MESSAGE_OVERHEAD;
        self.paths[to.index()].unreported += reported(channel, bytes);
        self.votes.add(if channel == Channel::Chunks { 0 } else { bytes });
        self.up.charge(now, bytes);
    }

    /// So many bytes of such a message have been read. They are its last if it `is_complete`.
    pub fn on_received(
        &mut self,
        now: Duration,
        from: ValidatorId,
        bytes: usize,
        channel: Channel,
        is_complete: bool,
    ) {
        let bytes = bytes + if is_complete { MESSAGE_OVERHEAD } else { 0 };
        self.paths[from.index()].received += reported(channel, bytes);
        self.down.delivered.add(bytes);
        self.down.charge(now, bytes);
    }

    /// Whether this peer has been given credit for the next part that it sends.
    pub fn has_credit(&self, from: ValidatorId) -> bool {
        self.grants.has_credit(from)
    }

    /// A part of a peer's upload has been read. Its credit has paid for it, unless that was taken back.
    pub fn on_part(&mut self, now: Duration, from: ValidatorId, bytes: usize) {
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
    pub fn stamp(&mut self, now: Duration, to: ValidatorId) -> Stamp {
        let path = &mut self.paths[to.index()];
        path.stamped_at = now;
        let (downloaded, credit) = self.grants.counts(to);
        Stamp {
            sent_us: now.as_micros() as u32,
            echo_us: path.echo_us.take(),
            heavy_loss: path.overflows(),
            received: u32::try_from(mem::take(&mut path.received)).unwrap_or(u32::MAX),
            downloaded,
            credit,
            downlink_kb: (self.down.capacity.usable() / 1e3) as u32,
            pace_kb: (self.down.pace_of(to) / 1e3) as u32,
            is_busy: now < self.busy_until,
        }
    }

    /// Learns from a peer's stamp, and says whether there is a reason to [`poll`](Self::poll).
    pub fn on_stamp(&mut self, now: Duration, from: ValidatorId, stamp: Stamp) -> bool {
        let path = &mut self.paths[from.index()];
        let delay = (now.as_micros() as u32).wrapping_sub(stamp.sent_us);
        path.back.add(now, delay);
        path.heavy_loss_back = stamp.heavy_loss;
        let least = path.echo_us.filter(|least| (least.wrapping_sub(delay) as i32) < 0);
        path.echo_us = least.or(Some(delay));
        if let Some(echo) = stamp.echo_us {
            path.out.add(now, echo);
        }
        let delivered = path.unreported.min(stamp.received as usize);
        path.unreported -= delivered;
        path.oldest = path.oldest.filter(|it| it.0 > delivered).map(|it| (it.0 - delivered, it.1));
        self.up.delivered.add(delivered + self.uploads.set_arrived(from, stamp.downloaded));
        path.downlink = Some(f64::from(stamp.downlink_kb) * 1e3);
        path.pace = f64::from(stamp.pace_kb) * 1e3;
        path.busy_until = if stamp.is_busy { now + BUSY } else { now };
        self.uploads.set_credit(from, stamp.credit)
    }

    /// The kernel has sent so many more packets of data to a peer, of which it had `lost` some before.
    pub fn on_packets(&mut self, to: ValidatorId, sent: u32, lost: u32) {
        // A socket that was slowed down takes many seconds to repeat what it lost before. Counted as
        // new loss, that would keep the estimate low, and so keep the socket slow.
        let path = &mut self.paths[to.index()];
        if path.is_backlogged {
            path.loss = Loss::default();
        } else {
            path.loss.add(sent, lost);
        }
    }

    /// Queues an answer. The caller bounds how many wait for one peer.
    pub fn upload(&mut self, to: ValidatorId, upload: Upload) {
        self.uploads.add(to, upload);
    }

    /// Drops what is left of the upload with this `tag`.
    pub fn withdraw(&mut self, to: ValidatorId, tag: u64) {
        self.uploads.withdraw(to, |it| it == tag);
    }

    /// From now on, so many more `bytes` of uploads are wanted from this peer.
    pub fn expect(&mut self, from: ValidatorId, bytes: usize) {
        self.grants.expect(from, bytes);
    }

    /// Gives out the turns that are due, and returns when to poll again. Uploads go only to peers
    /// whose socket `has_room`.
    pub fn poll(
        &mut self,
        now: Duration,
        has_room: impl Fn(ValidatorId) -> bool,
        actions: &mut Vec<Action>,
    ) -> Duration {
        if now >= self.ticked_at + TICK {
            self.tick(now, actions);
        }
        self.polled_at = now;
        let mut deadline = self.ticked_at + TICK;
        while let Some(place) =
            self.uploads.next(|to| !self.paths[to.index()].is_backlogged && has_room(to))
        {
            if now < self.up.next_turn() {
                deadline = deadline.min(self.up.next_turn());
                break;
            }
            let (to, bytes) = self.uploads.take_turn(place, self.up.turn_bytes(), actions);
            self.up.count_download(to, bytes);
            self.up.take_turn(now, bytes);
        }
        while let Some(turn) = self.grants.next(self.down.turn_bytes(), |id| self.down.rate_of(id))
        {
            if now < self.down.next_turn() {
                deadline = deadline.min(self.down.next_turn());
                break;
            }
            actions.push(Action::Stamp(self.grants.take_turn(turn)));
            self.down.take_turn(now, turn.1 as usize);
        }
        deadline
    }

    fn tick(&mut self, now: Duration, actions: &mut Vec<Action>) {
        let passed = now - mem::replace(&mut self.ticked_at, now);
        let seconds = passed.min(AVERAGE).as_secs_f64();
        let interval = STAMP_INTERVAL.0.max(STAMP_INTERVAL.1 * self.n as u32);
        // Stamps that waited for a stalled processor have not waited in the link. A short stall
        // delays too few of them to matter.
        let stall =
            if passed > TICK + interval / 2 { now - self.polled_at } else { Duration::ZERO };
        if stall >= self.stall.0 || now > self.stall.1 {
            self.stall = (stall, now + interval + DRAIN);
        }
        let [up, down] = self.queues(now, seconds, interval);
        self.up.tick(seconds, up);
        self.down.tick(seconds, down);
        self.votes.tick(seconds);
        self.grants.on_rate(self.down.capacity.rate);
        // On a lopsided link, a download's acknowledgements could fill the uplink.
        self.down.rate = self.down.rate.min(self.up.capacity.rate / 2.0 / ACKNOWLEDGEMENTS);
        tracing::trace!(up = %self.up, down = %self.down);

        let is_busy = |it: &Budget| it.delivered.per_second > CAPACITIES.0 / 2.0;
        if is_busy(&self.up) || is_busy(&self.down) {
            if now >= self.busy_until {
                self.busy_since = now;
            }
            self.busy_until = now + BUSY;
        }
        for (id, path) in (0..).map(ValidatorId).zip(&mut self.paths) {
            if now < self.busy_until.max(path.busy_until) && now >= path.stamped_at + interval {
                actions.push(Action::Stamp(id));
            }
            let under_way = self.uploads.under_way(id);
            if path.unreported + under_way > MORE_THAN_VOTES {
                actions.push(Action::Count(id));
            }
            if path.downlink.is_some() {
                // What a socket has taken cannot be withdrawn, but it can be made to trickle.
                let pace = path.pace.min(self.up.pace_of(id));
                // It then does so until it has drained, or its old losses would count as new ones.
                let allowed = if path.is_backlogged { 0.0 } else { pace * BACKLOG };
                path.is_backlogged = under_way > 2 * self.up.turn_bytes() + allowed as usize;
                let limit = if path.is_backlogged { pace / OVERBOOKING } else { pace };
                actions.push(Action::Limit(id, limit.max(SLOWEST_SOCKET)));
            }
        }
    }

    /// The queues on the own uplink and downlink (rule B2).
    fn queues(&mut self, now: Duration, seconds: f64, interval: Duration) -> [Congestion; 2] {
        // Peers owe it regular stamps only once they have heard that it is busy.
        let is_measured = now < self.busy_until;
        let are_owed = is_measured && now > self.busy_since + DRAIN + interval;
        for path in &mut self.paths {
            path.loss.tick(seconds);
            let has_chunks = path.unreported > MORE_THAN_VOTES;
            path.oldest = path.oldest.or(has_chunks.then_some((path.unreported, now)));
            let allowed = HELD_UP + interval + self.stall.0;
            path.is_held_up = are_owed && path.oldest.is_some_and(|it| now > it.1 + allowed);
        }
        let due = if are_owed { now.saturating_sub(interval + TICK) } else { Duration::ZERO };
        let paths = &self.paths[..self.n];
        let delay = |way: fn(&Path) -> &Delay| {
            let common = queue::common(paths.iter().map(way), due, self.f);
            common.filter(|_| is_measured).unwrap_or_default().saturating_sub(self.stall.0)
        };
        let overflow = |is_heavy: fn(&Path) -> _| queue::overflows(paths.iter().map(is_heavy));
        [
            Congestion { delay: delay(|it| &it.out), overflows: overflow(Path::overflows) },
            Congestion {
                delay: delay(|it| &it.back),
                overflows: overflow(|it| it.heavy_loss_back),
            },
        ]
    }

    /// In bytes a second: what the downlink has left for downloads.
    pub fn download_budget(&self) -> f64 {
        self.down.spare()
    }

    /// The present estimates.
    pub fn bandwidth(&self) -> Bandwidth {
        // The slack is there for chunks, unless the link has a queue.
        let share = if self.up.capacity.queue > FULL { 1.0 } else { SHARE };
        let uplink = self.up.capacity.usable() / share;
        Bandwidth {
            uplink: (uplink - self.votes.per_second).max(uplink / 2.0),
            downlink: self.down.capacity.rate,
            queue: self.up.capacity.queue.max(self.down.capacity.queue),
            downlinks: self.paths[..self.n].iter().map(|path| path.downlink).collect(),
        }
    }
}

/// The bytes of a message that stamps report. A request waits behind downloads that pacing itself has
/// slowed down, so its delay says nothing about the link.
fn reported(channel: Channel, bytes: usize) -> usize {
    if channel == Channel::Bulk { 0 } else { bytes }
}
