//! Which validator carries the chain, and when it moves to another (rules X7 and X8).
//!
//! Unanswered batches go to one *carrier*, in order. The chain moves when that fails or [falls silent](Failover).
//!
//! A late batch does not show whether its carrier is slow or the whole log. If every gateway moved in a slow log,
//! the moves would keep it slow. So the batch goes to a *rival* too, and the chain moves only if that proves it first.
//!
//! It also moves when a [probe](Probes) finds a better carrier, and after a [notice](Notice). A takeover goes to several validators at once.

use std::time::Duration;

use tidelog_core::{CarryEvent, Digest, DropReason, SignedBatch, Timestamp, ValidatorId};

use super::brief_stays::BriefStays;
use super::broken_uploads::BrokenUploads;
use super::clock_reports::ClockReports;
use super::failover::{Failover, Verdict};
use super::network::Network;
use super::notice::Notice;
use super::parameters::*;
use super::patience::Patience;
use super::probes::{Probes, Unsigned};
use super::stream::Stream;
use super::survey::Survey;
use crate::calls::CallId;

/// What has been signed, and is not known to count or to be dead.
pub struct Outstanding<'a> {
    /// In the order of the chain.
    pub batches: Vec<(Digest, &'a SignedBatch)>,
    pub takeover: Option<&'a (Digest, SignedBatch)>,
    pub unsigned: Option<Unsigned>,
}

#[derive(Clone, Debug)]
pub struct Carriers {
    carrier: Option<Stream>,
    /// Who should carry next. Without one, the next in turn does.
    preferred: Option<ValidatorId>,
    rival: Option<Stream>,
    raced_at: Duration,
    /// How many rivals the oldest batch has had.
    races: usize,
    /// Whether a rival has proved one of the carrier's own batches since the carrier last proved any.
    is_outrun: bool,
    probes: Probes,
    survey: Survey,
    takeover: Option<Spread>,
    wants_takeover: bool,
    /// When a carrier last called a batch stale or dropped.
    failure_at: Option<Duration>,
    /// How long to wait for a proof.
    patience: Patience,
    failover: Failover,
    notice: Notice,
    brief_stays: BriefStays,
    broken_uploads: BrokenUploads,
    clock_reports: ClockReports,
    signed_at: Option<Duration>,
    moves: u64,
}

/// The streams that carry a takeover, oldest first.
#[derive(Clone, Debug)]
struct Spread {
    digest: Digest,
    streams: Vec<Stream>,
    width: usize,
    widened_at: Duration,
}

impl Carriers {
    pub fn new(now: Duration, home: ValidatorId) -> Self {
        Self {
            carrier: None,
            preferred: Some(home),
            rival: None,
            raced_at: now,
            races: 0,
            is_outrun: false,
            probes: Probes::new(now),
            survey: Survey::default(),
            takeover: None,
            wants_takeover: false,
            failure_at: None,
            patience: Patience::new(SAVE_PATIENCE),
            failover: Failover::new(now),
            notice: Notice::default(),
            brief_stays: BriefStays::default(),
            broken_uploads: BrokenUploads::default(),
            clock_reports: ClockReports::default(),
            signed_at: None,
            moves: 0,
        }
    }

    /// Forgets all that it has learnt of the validators. No stream may be open.
    pub fn start_afresh(&mut self, now: Duration, home: ValidatorId) {
        *self = Self { moves: self.moves, ..Self::new(now, home) };
    }

    pub fn carrier(&self) -> Option<ValidatorId> {
        self.carrier.as_ref().map(|it| it.validator)
    }

    /// How often the chain has left a carrier.
    pub fn moves(&self) -> u64 {
        self.moves
    }

    /// Whether the unanswered batches are better packed afresh.
    pub fn wants_takeover(&self) -> bool {
        self.wants_takeover
    }

    /// Whether every upload of `batch` breaks.
    pub fn keeps_breaking(&self, batch: Digest) -> bool {
        self.broken_uploads.keeps_breaking(batch)
    }

    /// By how much this many `carriers` have found the wall clock ahead.
    pub fn clock_lead(&self, carriers: usize) -> Option<Duration> {
        self.clock_reports.lead_found_by(carriers)
    }

    /// Notes that the chain has grown, so that the batches found ahead have counted or died.
    pub fn forget_clock_reports(&mut self) {
        self.clock_reports = ClockReports::default();
    }

    /// The shortest time that a save has lately taken.
    pub fn usual_save(&self) -> Duration {
        self.patience.usual_wait()
    }

    /// When there was last a reason to read the chain.
    pub fn failure_at(&self) -> Option<Duration> {
        self.failure_at
    }

    pub fn prefer(&mut self, validator: ValidatorId) {
        self.preferred = Some(validator);
    }

    fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        let spread = self.takeover.iter_mut().flat_map(|it| &mut it.streams);
        let others =
            self.rival.iter_mut().chain(&mut self.probes.open).chain(&mut self.failover.candidates);
        self.carrier.iter_mut().chain(others).chain(&mut self.notice.candidates).chain(spread)
    }

    /// Takes news of a stream, and says whether that is open.
    pub fn hear(
        &mut self,
        now: Duration,
        clock: Timestamp,
        network: &mut Network,
        call: CallId,
        event: &CarryEvent,
    ) -> bool {
        self.survey.end(now, network, call, true);
        let is_leaving =
            self.carrier.as_ref().is_some_and(|it| it.id == call && self.notice.is_leaving(it));
        let Some(stream) = self.streams().find(|it| it.id == call) else { return false };
        stream.hear(now, event);
        let validator = stream.validator;
        match event {
            CarryEvent::Ordered(digest, proof) if proof.before.is_some() => {
                if let Some(sent_at) = stream.sent_at(digest) {
                    network.has_served(validator);
                    self.patience.answered(now - sent_at);
                    self.races = 0;
                    self.preferred.get_or_insert(validator);
                }
                self.judge_race(now, network, call, digest, proof.header.lane);
            }
            CarryEvent::Dropped(_, DropReason::Unavailable) if is_leaving => {}
            CarryEvent::Dropped(_, DropReason::Invalid | DropReason::Unavailable) => {
                self.fail(now, network, call);
            }
            CarryEvent::Dropped(_, DropReason::Ahead(carriers_clock)) => {
                self.clock_reports.note(validator, clock.since(*carriers_clock));
                self.fail(now, network, call);
            }
            CarryEvent::Ordered(..) | CarryEvent::Dropped(..) => {
                self.failure_at = Some(now);
                // What is signed cannot be split. If the carrier's advice led to it, the next one does better.
                if matches!(event, CarryEvent::Dropped(_, DropReason::TooLarge)) {
                    let adviser = self.carrier.as_ref().map_or(call, |it| it.id);
                    self.fail(now, network, adviser);
                    self.wants_takeover = self.takeover.is_none();
                }
            }
            CarryEvent::Advice(_) => {
                let mut offers = self.probes.open.iter().chain(&self.notice.candidates);
                if self.carrier.as_ref().is_some_and(|it| it.id == call) {
                    self.failover.note_advice(now);
                } else if offers.any(|it| it.id == call)
                    && self.brief_stays.discredit(now, validator)
                {
                    self.fail(now, network, call);
                }
            }
            CarryEvent::Received(_)
            | CarryEvent::Dispersed(_)
            | CarryEvent::Certified(_)
            | CarryEvent::Parked(_) => {}
        }
        true
    }

    /// Gives up the stream `call`, if it is one.
    pub fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) {
        self.survey.end(now, network, call, false);
        let is_it = |it: &mut Stream| it.id == call;
        let spread = self.takeover.as_mut().and_then(|it| it.streams.extract_if(.., is_it).next());
        let carrier = self.carrier.take_if(is_it);
        if carrier.as_ref().is_some_and(|it| it.waits_since().is_some()) {
            self.note_move(now, network, carrier.as_ref().map(|it| it.validator));
        }
        if let Some((batch, bytes)) = carrier.as_ref().and_then(Stream::stuck_upload) {
            let is_answered = carrier.as_ref().is_some_and(|it| it.advice.is_some());
            self.wants_takeover |= self.broken_uploads.note(now, batch, bytes, is_answered);
        }
        let other = self.rival.take_if(is_it).or(self.probes.open.extract_if(.., is_it).next());
        let candidate = self.failover.candidates.extract_if(.., is_it).next();
        let candidate = candidate.or(self.notice.candidates.extract_if(.., is_it).next());
        let Some(stream) = carrier.or(spread).or(other).or(candidate) else { return };
        network.close(call);
        network.has_failed(now, stream.validator);
        self.survey.note_failure(now, &stream);
        if self.preferred == Some(stream.validator) {
            self.preferred = self.survey.nearest().next();
        }
    }

    fn note_move(&mut self, now: Duration, network: &Network, from: Option<ValidatorId>) {
        self.probes.note_move(now, from == Some(network.home()));
        (self.failure_at, self.is_outrun) = (Some(now), false);
        self.moves += 1;
    }

    /// Opens, closes and sends what is due. The chain was last read by a poll that began at `read_at`.
    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        outstanding: &Outstanding,
        read_at: Option<Duration>,
    ) {
        if self.carrier.is_some() {
            self.survey.advance(now, network);
        }
        self.end_takeover(now, network, outstanding.takeover.map(|(digest, _)| *digest));
        if let Some(takeover) = outstanding.takeover {
            return self.spread(now, network, takeover);
        }
        let Outstanding { batches, unsigned, .. } = outstanding;
        self.carrier.iter_mut().for_each(|it| it.keep(|it| batches.iter().any(|(d, _)| d == it)));
        self.wants_takeover &= !batches.is_empty();
        self.reconsider(now, network, *unsigned);
        self.race(now, network, batches.first());
        if self.wants_takeover {
            return;
        }
        if self.carrier.is_none() && (!batches.is_empty() || unsigned.is_some()) {
            let mut wanted = self.preferred.into_iter().chain(self.survey.nearest());
            let rested = wanted.find(|it| !network.is_resting(now, *it));
            let validator = network.choose(now, rested, &[]);
            self.carrier = validator.map(|it| Stream::open(now, network, it));
        }
        let Some(carrier) = &mut self.carrier else { return };
        if read_at >= self.failure_at && !self.notice.is_leaving(carrier) {
            carrier.retry();
        }
        for (digest, batch) in batches {
            if carrier.advice.is_none() && self.broken_uploads.awaits_answer(*digest) {
                break;
            }
            if carrier.has_room() && !carrier.carries(digest) {
                carrier.send(now, network, *digest, batch);
            }
        }
    }

    /// Sends the `oldest` batch to a rival if it is late, and to another whenever that is late too.
    fn race(
        &mut self,
        now: Duration,
        network: &mut Network,
        oldest: Option<&(Digest, &SignedBatch)>,
    ) {
        let is_due = self.race_at().is_some_and(|at| at <= now);
        let is_racing = |rival: &Stream| oldest.is_some_and(|(digest, _)| rival.carries(digest));
        let is_over = |rival: &mut Stream| is_due || !is_racing(rival);
        self.rival.take_if(is_over).inspect(|it| network.close(it.id));
        let Some((digest, batch)) = oldest.filter(|_| is_due) else { return };
        self.patience.grow(SAVE_PATIENCE_STEP);
        self.raced_at = now;
        let rival = self.carrier().and_then(|it| self.survey.another(now, network, it, self.races));
        self.rival = rival.map(|it| Stream::open(now, network, it));
        self.races += 1;
        self.rival.iter_mut().for_each(|it| it.send(now, network, *digest, batch));
    }

    /// The stream `call` has proved that `batch` counts in `lane`. If it is the rival and came first, the chain moves.
    fn judge_race(
        &mut self,
        now: Duration,
        network: &mut Network,
        call: CallId,
        batch: &Digest,
        lane: ValidatorId,
    ) {
        let Some(carrier) = &self.carrier else { return };
        self.is_outrun &= carrier.id != call;
        if !carrier.owes_proof(batch) {
            return;
        }
        // If the carrier has ordered it, its own proof is mostly a moment behind. But it may be keeping that back.
        let wins = |rival: &mut Stream| {
            rival.id == call
                && (lane != carrier.validator || std::mem::replace(&mut self.is_outrun, true))
        };
        if let Some(rival) = self.rival.take_if(wins) {
            self.survey.strike_off(carrier.validator);
            self.wants_takeover |= carrier.unanswered() - 1 > MOST_TO_RESEND;
            self.move_to(now, network, rival);
        }
    }

    fn race_at(&self) -> Option<Duration> {
        Some(self.carrier.as_ref()?.waits_since()?.max(self.raced_at) + self.patience.get())
            .max(self.holds_until())
    }

    fn holds_until(&self) -> Option<Duration> {
        self.probes.holds_until().max(self.notice.holds_until())
    }

    /// Makes `stream` the carrier.
    fn move_to(&mut self, now: Duration, network: &mut Network, stream: Stream) {
        self.preferred = Some(stream.validator);
        let left = self.carrier.replace(stream).inspect(|it| network.close(it.id));
        self.close_others(network);
        self.note_move(now, network, left.map(|it| it.validator));
    }

    /// Leaves a carrier that is silent, has given notice, or is worse than another.
    fn reconsider(&mut self, now: Duration, network: &mut Network, unsigned: Option<Unsigned>) {
        let Self { carrier: Some(carrier), survey, failover, probes, notice, .. } = self else {
            self.carrier = self.notice.take(0.0).inspect(|it| self.preferred = Some(it.validator));
            return self.close_others(network);
        };
        let better = match failover.advance(now, network, survey, carrier) {
            Verdict::Stay => match notice.advance(now, network, survey, carrier) {
                None if !notice.explains_backlog(now) => {
                    probes.advance(now, network, survey, carrier, unsigned)
                }
                next => next,
            }
            .inspect(|_| self.brief_stays.note_end(now, carrier)),
            Verdict::MoveTo(candidate) => {
                network.has_failed(now, carrier.validator);
                Some(*candidate)
            }
            Verdict::Reconnect => {
                let call = carrier.id;
                return self.fail(now, network, call);
            }
        };
        better.into_iter().for_each(|it| self.move_to(now, network, it));
    }

    /// Closes the streams that were opened to be compared with the carrier.
    fn close_others(&mut self, network: &mut Network) {
        self.rival.take().inspect(|it| network.close(it.id));
        self.probes.close(network);
        self.failover.close(network);
        self.notice.close(network);
    }

    /// Sends a takeover to three validators, and to one more whenever that has taken too long.
    fn spread(&mut self, now: Duration, network: &mut Network, takeover: &(Digest, SignedBatch)) {
        let (digest, batch) = takeover;
        self.wants_takeover = false;
        self.close_others(network);
        let spread = self.takeover.get_or_insert_with(|| {
            // Closing a stream drops its uploads, which the takeover would wait behind.
            self.carrier.take_if(|it| it.is_uploading()).inspect(|it| network.close(it.id));
            let mut streams = Vec::from_iter(self.carrier.take());
            streams.iter_mut().for_each(|it| it.keep(|_| false));
            Spread { digest: *digest, streams, width: TAKEOVER_CARRIERS, widened_at: now }
        });
        if spread.widened_at + self.patience.get() <= now {
            self.patience.grow(SAVE_PATIENCE_STEP);
            (spread.widened_at, self.failure_at) = (now, Some(now));
            let lacks_others = spread.streams.len() < spread.width;
            spread.width = (spread.width + 1).min(MOST_TAKEOVER_CARRIERS);
            // Those that have said no, or else the oldest, make room for others. Its connection may be dead.
            let is_full = spread.streams.len() >= spread.width.min(network.len());
            let oldest = spread.streams.first().map(|it| it.id).filter(|_| is_full || lacks_others);
            for stream in
                spread.streams.extract_if(.., |it| it.has_failure() || Some(it.id) == oldest)
            {
                network.close(stream.id);
                self.preferred.take_if(|it| *it == stream.validator);
            }
        }
        while spread.streams.len() < spread.width {
            let busy = Vec::from_iter(spread.streams.iter().map(|it| it.validator));
            let Some(validator) = network.choose(now, self.preferred, &busy) else { break };
            spread.streams.push(Stream::open(now, network, validator));
        }
        for stream in spread.streams.iter_mut().filter(|it| !it.carries(digest)) {
            stream.send(now, network, *digest, batch);
        }
    }

    /// Once a takeover has counted or died, the preferred of its streams carries on, if it has been heard from.
    fn end_takeover(&mut self, now: Duration, network: &mut Network, present: Option<Digest>) {
        let Some(mut ended) = self.takeover.take_if(|it| Some(it.digest) != present) else {
            return;
        };
        self.probes.note_takeover(now);
        ended.streams.sort_by_key(|it| (it.advice.is_none(), Some(it.validator) != self.preferred));
        let mut streams = ended.streams.into_iter();
        self.carrier = streams.next();
        self.carrier.iter_mut().for_each(|it| it.keep(|_| false));
        streams.for_each(|it| network.close(it.id));
    }

    /// Closes all streams of a copy that has nothing to send and is not the writer.
    pub fn stand_by(&mut self, network: &mut Network) {
        self.carrier.take().inspect(|it| network.close(it.id));
        self.close_others(network);
    }

    /// The most bytes and keys for a batch, if one should be signed now. It is signed as late as can be.
    pub fn room(&self, now: Duration, outstanding: &Outstanding) -> Option<(usize, usize)> {
        let carrier = self.carrier.as_ref().filter(|it| it.has_room() && !self.wants_takeover)?;
        let is_level = outstanding.batches.iter().all(|(digest, _)| carrier.carries(digest));
        let is_due = self.next_batch_at(outstanding.unsigned).is_none_or(|at| at <= now);
        let (bytes, count) =
            carrier.size().filter(|_| is_level && is_due && !carrier.is_backed_up(now))?;
        Some((bytes.min(self.broken_uploads.most_bytes(now)), count))
    }

    pub fn note_signed(&mut self, now: Duration) {
        self.signed_at = Some(now);
    }

    fn next_batch_at(&self, unsigned: Option<Unsigned>) -> Option<Duration> {
        let spacing = (self.patience.usual_wait() / BATCHES_PER_SAVE).min(LONGEST_INTERVAL);
        // Keys that did not fit the last batch do not wait for the advised interval. The carrier's queue paces them.
        let is_behind = unsigned.is_some_and(|it| Some(it.since) < self.signed_at);
        let interval = if is_behind { Duration::ZERO } else { self.carrier.as_ref()?.interval() };
        Some(self.signed_at? + interval.max(spacing)).max(self.holds_until())
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self, unsigned: Option<Unsigned>) -> impl Iterator<Item = Duration> {
        let widen_at = self.takeover.as_ref().map(|it| it.widened_at + self.patience.get());
        let own = [
            self.next_batch_at(unsigned),
            self.race_at(),
            widen_at,
            self.survey.timeout(),
            self.holds_until(),
        ];
        let silence = self.carrier.as_ref().and_then(|it| self.failover.timeouts(it));
        own.into_iter().flatten().chain(silence.into_iter().flatten()).chain(self.probes.timeouts())
    }
}
