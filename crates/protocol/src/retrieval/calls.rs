//! This validator's open requests: whom to ask, when to ask, and when to stop waiting.
//!
//! A *call* is one request with its answer so far. It is *late* once it is past the time that an
//! honest peer needs, however much is trickling in. A late call no longer counts for anything, so
//! somebody else is asked (rule R4), but its answer is still taken if it comes. It is *lost* when
//! its connection breaks or nothing more arrives.
//!
//! When a link falls to a twentieth of its rate, what was a quarter of a second of answers becomes
//! five seconds, and it is already in TCP's queues, among the votes. So a validator *hangs up* on a
//! peer that is late with much. That takes the bytes out again, whichever end has collapsed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Slot, Thresholds, ValidatorId, codec};

use super::holder::Holder;
use super::pace::{DOWNLINK_TARGET, Pace};
use super::{ANSWER_BYTES, Answer, Message, Part, Question, Request, RequestId, Step, Timer};

/// How long a peer may hold up a first request before it should rather say that it is busy.
pub(super) const PATIENCE: Duration = Duration::from_millis(500);
/// However patient the request, a peer is late this long after it could have answered.
const LONGEST_GRACE: Duration = Duration::from_secs(2);
/// While the own downlink is congested, nobody is late for this long.
const LONGEST_EXCUSE: Duration = Duration::from_secs(15);
/// Or else, if much is owed, the link has collapsed, and everybody is late after this long.
const STUCK: Duration = Duration::from_millis(400);
/// For the peer's disk and both processors.
const SLACK: Duration = Duration::from_millis(200);
/// A late call is lost after this much silence, or after its patience if that is longer.
const SILENCE: Duration = Duration::from_secs(3);

/// This many calls may be awaited whatever their size.
const FEW: usize = 3;

struct Call {
    peer: ValidatorId,
    question: Question,
    /// When the answer would have ended if the peer and the network took no time.
    ideal: Duration,
    /// When it becomes late, or if it is late, lost.
    deadline: Duration,
    late: bool,
    silence: Duration,
    received: Vec<u8>,
}

/// News of a call. Every call has one report that is not [`News::Late`], and that is its last.
pub(super) struct Report {
    pub peer: ValidatorId,
    pub question: Question,
    pub news: News,
}

pub(super) enum News {
    Late,
    Answered(Answer, Timing),
    Busy,
    Lost,
}

/// How quick an answer was, which counts for its sender only if it turns out good.
#[derive(Clone, Copy)]
pub(super) struct Timing {
    took: Duration,
    in_time: bool,
}

pub(super) struct Calls {
    me: ValidatorId,
    thresholds: Thresholds,
    /// No honest block is larger, with every lane's whole allowance in it.
    largest_block: usize,
    pub pace: Pace,
    holders: Vec<Holder>,
    /// At most [`OPEN_REQUESTS`](super::message::OPEN_REQUESTS) a peer.
    open: BTreeMap<RequestId, Call>,
    next_id: RequestId,
    /// The bytes of the calls that are not late.
    awaited: usize,
    /// The usual time to an answer in seconds, and when that was last brought up to date.
    latency: f64,
    answered: Duration,
    reports: Vec<Report>,
}

impl Calls {
    pub fn new(me: ValidatorId, thresholds: Thresholds, largest_block: usize) -> Self {
        Self {
            me,
            thresholds,
            largest_block,
            pace: Pace::new(DOWNLINK_TARGET),
            holders: vec![Holder::default(); thresholds.n],
            open: BTreeMap::new(),
            next_id: RequestId(0),
            awaited: 0,
            latency: 0.3,
            answered: Duration::ZERO,
            reports: Vec::new(),
        }
    }

    /// Whether the downlink has room for one more answer (rule R5). Besides the pace, what is awaited
    /// may be only a little more than is usual at that pace. So when the link collapses the asking
    /// stops with the answers, before any measurement could show it.
    pub fn has_room(&mut self, timer: &mut Timer) -> bool {
        let usual = self.pace.rate() * (1.25 * self.latency + 0.08);
        let is_few = || self.open.values().filter(|call| !call.late).count() < FEW;
        ((self.awaited as f64) < usual || is_few()) && timer.passes(self.pace.held_until())
    }

    /// The peers that can take a request.
    pub fn available(&self, now: Duration) -> impl Iterator<Item = ValidatorId> + '_ {
        let can =
            move |id: &ValidatorId| *id != self.me && self.holders[id.index()].is_available(now);
        self.thresholds.validators().filter(can)
    }

    /// Of the peers that are `eligible`, the one that would probably answer first. Ties go to the
    /// next after this validator, so that not everybody starts with the same.
    pub fn best(
        &self,
        now: Duration,
        eligible: impl Fn(ValidatorId) -> bool,
    ) -> Option<ValidatorId> {
        let rank =
            |id: ValidatorId| ((self.cost(now, id) * 1e4) as u64, id.0.wrapping_sub(self.me.0));
        self.available(now).filter(|id| eligible(*id)).min_by_key(|id| rank(*id))
    }

    /// An `eligible` suspect whose second chance is due.
    pub fn suspect_to_try(
        &mut self,
        now: Duration,
        eligible: impl Fn(ValidatorId) -> bool,
    ) -> Option<ValidatorId> {
        let mut peers = self.thresholds.validators();
        peers.find(|id| eligible(*id) && self.holders[id.index()].take_chance(now))
    }

    pub fn handle_progress(&mut self, peer: ValidatorId, whole: Range<Slot>) {
        self.holders[peer.index()].whole = whole;
    }

    pub fn has_whole(&self, peer: ValidatorId, slot: Slot) -> bool {
        self.holders[peer.index()].whole.contains(&slot)
    }

    /// In seconds, how long one more request to `peer` would probably take.
    pub fn cost(&self, now: Duration, peer: ValidatorId) -> f64 {
        self.holders[peer.index()].cost(now, self.pace.rate())
    }

    pub fn is_suspect(&self, peer: ValidatorId) -> bool {
        self.holders[peer.index()].is_suspect()
    }

    pub fn ask(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        question: Question,
        patience: Duration,
        step: &mut Step,
    ) {
        let (id, bytes, rate) = (self.next_id, question.bytes(), self.pace.rate());
        self.next_id.0 += 1;
        self.pace.spend(bytes);
        self.awaited += bytes;
        let holder = &mut self.holders[peer.index()];

        let ideal = now + Duration::from_secs_f64(bytes as f64 / rate);
        holder.asked(id, bytes, ideal);
        // Nobody is to blame for the queue on the own downlink.
        let journey = holder.round_trip() + Duration::from_secs_f64(self.pace.queue());
        let deadline = ideal + 2 * journey + patience.min(LONGEST_GRACE) + SLACK;
        let request = Request {
            id,
            question: question.clone(),
            bytes_per_s: rate as u32,
            patience_ms: patience.as_millis() as u32,
        };
        step.send(peer, Message::Request(request));
        let (silence, received) = (SILENCE.max(patience), Vec::new());
        self.open
            .insert(id, Call { peer, question, ideal, deadline, late: false, silence, received });
    }

    pub fn handle_part(&mut self, now: Duration, from: ValidatorId, part: Part) {
        let Some(call) = self.open.get_mut(&part.id).filter(|call| call.peer == from) else {
            return;
        };
        let limit = match call.question {
            Question::Blocks { .. } => ANSWER_BYTES + self.largest_block,
            _ => call.question.bytes() + 16,
        };
        if part.offset as usize != call.received.len() {
            return;
        }
        if call.received.len() + part.bytes.len() > limit {
            self.lied(now, from);
            return self.end(part.id, News::Lost);
        }
        if call.late {
            call.deadline = now + call.silence;
        }
        let whole = if part.last && call.received.is_empty() {
            &part.bytes[..]
        } else {
            call.received.extend_from_slice(&part.bytes);
            &call.received[..]
        };
        if part.last {
            let timing = Timing { took: now.saturating_sub(call.ideal), in_time: !call.late };
            self.pace.refund(call.question.bytes().saturating_sub(whole.len()));
            let news = codec::decode(whole).map(|answer| News::Answered(answer, timing));
            if news.is_err() {
                self.lied(now, from);
            }
            self.end(part.id, news.unwrap_or(News::Lost));
        }
    }

    pub fn handle_busy(&mut self, now: Duration, from: ValidatorId, id: RequestId) {
        if let Some(call) = self.open.get(&id).filter(|call| call.peer == from) {
            self.pace.refund(call.question.bytes());
            self.holders[from.index()].was_busy(now);
            self.end(id, News::Busy);
        }
    }

    pub fn handle_connected(&mut self, peer: ValidatorId) {
        let lost = self.open.iter().filter(|(_, call)| call.peer == peer);
        for id in lost.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.end(id, News::Lost);
        }
    }

    /// An answer was true, though it lacked the share `misses` of what was asked for.
    pub fn was_good(&mut self, now: Duration, peer: ValidatorId, timing: Timing, misses: f64) {
        let weight =
            (now - std::mem::replace(&mut self.answered, now)).as_secs_f64().clamp(0.002, 0.05);
        self.latency += weight * (timing.took.as_secs_f64().min(0.8) - self.latency);
        self.holders[peer.index()].answered(now, timing.took, misses, timing.in_time);
    }

    pub fn lied(&mut self, now: Duration, peer: ValidatorId) {
        self.holders[peer.index()].failed(now);
    }

    /// All news since the last time.
    pub fn reports(&mut self, now: Duration, step: &mut Step) -> Vec<Report> {
        let is_stuck = |call: &Call| {
            let holder = &self.holders[call.peer.index()];
            let is_overdue = !call.late && now > call.ideal + holder.round_trip() + STUCK;
            self.pace.is_congested() && is_overdue && holder.owes_much()
        };
        let due = self.open.iter().filter(|(_, call)| call.deadline <= now || is_stuck(call));
        for id in due.map(|(id, _)| *id).collect::<Vec<_>>() {
            self.expire(now, id, step);
        }
        std::mem::take(&mut self.reports)
    }

    fn expire(&mut self, now: Duration, id: RequestId, step: &mut Step) {
        let Some(call) = self.open.get_mut(&id).filter(|call| !call.late) else {
            return self.end(id, News::Lost);
        };
        let holder = &mut self.holders[call.peer.index()];
        if holder.owes_much() {
            step.hang_ups.push(call.peer);
        } else if self.pace.is_congested() && now < call.ideal + LONGEST_EXCUSE {
            // The own downlink is to blame, and to ask somebody else would add to it.
            call.deadline = now + PATIENCE;
            return;
        }
        (call.late, call.deadline) = (true, now + call.silence);
        self.awaited -= call.question.bytes();
        holder.failed(now);
        let (peer, question) = (call.peer, call.question.clone());
        self.reports.push(Report { peer, question, news: News::Late });
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.open.values().map(|call| call.deadline).min()
    }

    fn end(&mut self, id: RequestId, news: News) {
        if let Some(Call { peer, question, late, .. }) = self.open.remove(&id) {
            self.holders[peer.index()].ended(id);
            self.awaited -= if late { 0 } else { question.bytes() };
            self.reports.push(Report { peer, question, news });
        }
    }
}
