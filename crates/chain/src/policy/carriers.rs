//! Which validator carries the chain, and when it moves to another (rules X7 and X8).
//!
//! Unanswered batches go to one *carrier*, in order. The chain moves when that fails or falls silent.
//!
//! A late batch does not show whether its carrier is slow or the whole log. If every gateway moved in a slow log,
//! the moves would keep it slow. So the batch goes to a *rival* too, and the chain moves only if that proves it first.
//!
//! The chain also moves to a validator that has been *probed*: home after a while, or one that offers far more
//! while keys pile up. A takeover goes to several validators at once.

use std::time::Duration;

use tidelog_core::{CarryEvent, Digest, DropReason, SignedBatch, ValidatorId};

use super::failover::{Failover, Verdict};
use super::network::Network;
use super::parameters::*;
use super::patience::Patience;
use super::stream::Stream;
use super::survey::Survey;
use crate::calls::CallId;

/// What has been signed, and is not known to count or to be dead.
pub struct Outstanding<'a> {
    /// In the order of the chain.
    pub batches: Vec<(Digest, &'a SignedBatch)>,
    pub takeover: Option<&'a (Digest, SignedBatch)>,
    /// Since when the oldest key has waited that is in no batch, if this copy is the writer.
    pub unsigned_since: Option<Duration>,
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
    probe: Option<Stream>,
    probed_at: Duration,
    /// How many validators have been probed in the present overload.
    probes: usize,
    tried_home_at: Duration,
    survey: Survey,
    takeover: Option<Spread>,
    wants_takeover: bool,
    /// When a carrier last called a batch stale or dropped.
    failure_at: Option<Duration>,
    /// How long to wait for a proof.
    patience: Patience,
    failover: Failover,
    moved_at: Duration,
    /// When the last move or takeover ended.
    settled_at: Duration,
    other_way_after: Duration,
    home_after: Duration,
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
            probe: None,
            probed_at: now,
            probes: 0,
            tried_home_at: now,
            survey: Survey::default(),
            takeover: None,
            wants_takeover: false,
            failure_at: None,
            patience: Patience::new(SAVE_PATIENCE),
            failover: Failover::new(now),
            moved_at: now,
            settled_at: now,
            other_way_after: OTHER_WAY_AFTER,
            home_after: HOME_AFTER,
            signed_at: None,
            moves: 0,
        }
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
            self.rival.iter_mut().chain(&mut self.probe).chain(&mut self.failover.candidates);
        self.carrier.iter_mut().chain(others).chain(spread)
    }

    /// Takes news of a stream, and says whether that is open.
    pub fn hear(
        &mut self,
        now: Duration,
        network: &mut Network,
        call: CallId,
        event: &CarryEvent,
    ) -> bool {
        self.survey.end(network, call, Some(now));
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
                if let Some(loser) = self.carrier.as_ref().filter(|it| it.owes_proof(digest))
                    && let Some(rival) = self.rival.take_if(|it| it.id == call)
                {
                    self.survey.strike_off(loser.validator);
                    self.wants_takeover = loser.unanswered() - 1 > MOST_TO_RESEND;
                    self.move_to(now, network, rival);
                }
            }
            CarryEvent::Dropped(_, DropReason::Invalid | DropReason::Unavailable) => {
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
                if self.carrier.as_ref().is_some_and(|it| it.id == call) {
                    self.failover.note_advice(now);
                }
            }
            CarryEvent::Received(_) | CarryEvent::Dispersed(_) => {}
        }
        true
    }

    /// Gives up the stream `call`, if it is one.
    pub fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) {
        self.survey.end(network, call, None);
        let is_it = |it: &mut Stream| it.id == call;
        let spread = self.takeover.as_mut().and_then(|it| it.streams.extract_if(.., is_it).next());
        let carrier = self.carrier.take_if(is_it);
        if carrier.as_ref().is_some_and(|it| it.waits_since().is_some()) {
            self.note_move(now, network, carrier.as_ref().map(|it| it.validator));
        }
        let other = self.rival.take_if(is_it).or(self.probe.take_if(is_it));
        let candidate = self.failover.candidates.extract_if(.., is_it).next();
        let Some(stream) = carrier.or(spread).or(other).or(candidate) else { return };
        network.close(call);
        network.has_failed(now, stream.validator);
        self.survey.strike_off(stream.validator);
        if self.preferred == Some(stream.validator) {
            self.preferred = self.survey.nearest().next();
        }
    }

    fn note_move(&mut self, now: Duration, network: &Network, from: Option<ValidatorId>) {
        if from == Some(network.home()) {
            let is_soon = self.moves > 0 && now < self.moved_at + self.home_after;
            self.home_after =
                if is_soon { (self.home_after * 2).min(LONGEST_AWAY) } else { HOME_AFTER };
        }
        (self.moved_at, self.probed_at, self.failure_at) = (now, now, Some(now));
        (self.settled_at, self.tried_home_at) = (now, now);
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
        let Outstanding { batches, unsigned_since, .. } = outstanding;
        self.carrier.iter_mut().for_each(|it| it.keep(|it| batches.iter().any(|(d, _)| d == it)));
        self.wants_takeover &= !batches.is_empty();
        match &self.carrier {
            None => self.failover.close(network),
            Some(carrier) => match self.failover.advance(now, network, &mut self.survey, carrier) {
                Verdict::Stay => {}
                Verdict::MoveTo(candidate) => {
                    network.has_failed(now, carrier.validator);
                    self.move_to(now, network, *candidate);
                }
                Verdict::Reconnect => self.fail(now, network, carrier.id),
            },
        }
        self.race(now, network, batches.first());
        self.probe(now, network, *unsigned_since);
        if self.wants_takeover {
            return;
        }
        if self.carrier.is_none() && (!batches.is_empty() || unsigned_since.is_some()) {
            let validator = network.choose(now, self.preferred, &[]);
            self.carrier = validator.map(|it| Stream::open(now, network, it));
        }
        let Some(carrier) = &mut self.carrier else { return };
        if read_at >= self.failure_at {
            carrier.retry();
        }
        for (digest, batch) in batches {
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
        let is_over = |rival: &mut Stream| is_due || self.carrier.is_none() || !is_racing(rival);
        self.rival.take_if(is_over).inspect(|it| network.close(it.id));
        let Some((digest, batch)) = oldest.filter(|_| is_due) else { return };
        self.patience.grow(SAVE_PATIENCE_STEP);
        self.raced_at = now;
        self.rival = self.open_another(now, network, self.races);
        self.races += 1;
        self.rival.iter_mut().for_each(|it| it.send(now, network, *digest, batch));
    }

    fn race_at(&self) -> Option<Duration> {
        Some(self.carrier.as_ref()?.waits_since()?.max(self.raced_at) + self.patience.get())
    }

    /// A stream to another validator than the carrier. Further `tries` go ever further away, and then in turn.
    fn open_another(&self, now: Duration, network: &mut Network, tries: usize) -> Option<Stream> {
        let carrier = self.carrier()?;
        let near = self.survey.nearest().filter(|it| *it != carrier).nth(tries);
        network.choose(now, near, &[carrier]).map(|it| Stream::open(now, network, it))
    }

    /// Makes `stream` the carrier.
    fn move_to(&mut self, now: Duration, network: &mut Network, stream: Stream) {
        self.preferred = Some(stream.validator);
        let left = self.carrier.replace(stream).inspect(|it| network.close(it.id));
        self.note_move(now, network, left.map(|it| it.validator));
    }

    /// When keys will have piled up for too long. Those that waited for a move or a takeover are no sign of that.
    fn overloaded_at(&self, unsigned_since: Option<Duration>) -> Option<Duration> {
        Some(unsigned_since?.max(self.settled_at) + SAVE_PATIENCE)
    }

    /// Looks for a better carrier.
    fn probe(&mut self, now: Duration, network: &mut Network, unsigned_since: Option<Duration>) {
        let Some(carrier) = &self.carrier else {
            self.probe.take().inspect(|it| network.close(it.id));
            return;
        };
        let is_overloaded = self.overloaded_at(unsigned_since).is_some_and(|at| at <= now);
        let (home, is_link_full) = (network.home(), carrier.is_link_full(now));
        let Some(probe) = &self.probe else {
            // A full link is mostly the gateway's own, which no move helps. But the way may be long, or feigned.
            let may_gain = !is_link_full
                || self.survey.knows_nearer(carrier)
                || self.settled_at + self.other_way_after <= now;
            if !is_overloaded || is_link_full {
                self.probes = 0;
            }
            if carrier.validator != home && self.tried_home_at + self.home_after <= now {
                (self.probe, self.tried_home_at) = (Some(Stream::open(now, network, home)), now);
            } else if is_overloaded && may_gain && self.probed_at + OVERLOAD_PROBE_EVERY <= now {
                (self.probe, self.probed_at) = (self.open_another(now, network, self.probes), now);
                self.probes += 1;
            }
            return;
        };
        if probe.advice.is_none() && now < probe.opened_at + self.patience.get() {
            return;
        }
        let (present, load) = (carrier.advised_rate().unwrap_or(0.0), carrier.sent_rate(now));
        let is_better = probe.advised_rate().is_some_and(|offered| {
            if probe.validator == home || is_link_full {
                offered >= (WORTH_MOVING * load).min(present / WORTH_MOVING)
            } else {
                is_overloaded && offered >= WORTH_MOVING * present
            }
        });
        if is_link_full && probe.validator != home {
            self.survey.strike_off(if is_better { carrier.validator } else { probe.validator });
            self.other_way_after = (self.other_way_after * 2).min(LONGEST_AWAY);
        }
        match self.probe.take() {
            Some(probe) if is_better => self.move_to(now, network, probe),
            probe => probe.into_iter().for_each(|it| network.close(it.id)),
        }
    }

    /// Sends a takeover to three validators, and to one more whenever that has taken too long.
    fn spread(&mut self, now: Duration, network: &mut Network, takeover: &(Digest, SignedBatch)) {
        let (digest, batch) = takeover;
        self.wants_takeover = false;
        self.rival.take().into_iter().chain(self.probe.take()).for_each(|it| network.close(it.id));
        self.failover.close(network);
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
            spread.width = (spread.width + 1).min(MOST_TAKEOVER_CARRIERS);
            // Those that have said no, or else the oldest, make room for others.
            let is_full = spread.streams.len() >= spread.width.min(network.len());
            let oldest = spread.streams.first().map(|it| it.id).filter(|_| is_full);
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
        self.settled_at = now;
        ended.streams.sort_by_key(|it| (it.advice.is_none(), Some(it.validator) != self.preferred));
        let mut streams = ended.streams.into_iter();
        self.carrier = streams.next();
        self.carrier.iter_mut().for_each(|it| it.keep(|_| false));
        streams.for_each(|it| network.close(it.id));
    }

    /// Closes all streams of a copy that has nothing to send and is not the writer.
    pub fn stand_by(&mut self, network: &mut Network) {
        self.failover.close(network);
        self.carrier
            .take()
            .into_iter()
            .chain(self.rival.take())
            .chain(self.probe.take())
            .for_each(|it| network.close(it.id));
    }

    /// The most bytes and keys for a batch, if one should be signed now. It is signed as late as can be.
    pub fn room(&self, now: Duration, outstanding: &Outstanding) -> Option<(usize, usize)> {
        let carrier = self.carrier.as_ref().filter(|it| it.has_room() && !self.wants_takeover)?;
        let is_level = outstanding.batches.iter().all(|(digest, _)| carrier.carries(digest));
        let is_due = self.next_batch_at(outstanding.unsigned_since).is_none_or(|at| at <= now);
        carrier.size().filter(|_| is_level && is_due)
    }

    pub fn note_signed(&mut self, now: Duration) {
        self.signed_at = Some(now);
    }

    fn next_batch_at(&self, unsigned_since: Option<Duration>) -> Option<Duration> {
        let spacing = (self.patience.usual_wait() / BATCHES_PER_SAVE).min(LONGEST_INTERVAL);
        // Keys that did not fit the last batch do not wait for the advised interval. The carrier's queue paces them.
        let is_behind = unsigned_since.is_some_and(|since| Some(since) < self.signed_at);
        let interval = if is_behind { Duration::ZERO } else { self.carrier.as_ref()?.interval() };
        Some(self.signed_at? + interval.max(spacing))
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self, unsigned_since: Option<Duration>) -> impl Iterator<Item = Duration> {
        let (carrier, probe) = (self.carrier.as_ref(), self.probe.as_ref());
        let waits = [probe.map(|it| it.opened_at), self.takeover.as_ref().map(|it| it.widened_at)];
        let others = [
            self.next_batch_at(unsigned_since),
            self.race_at(),
            self.survey.timeout(),
            Some(self.settled_at + self.other_way_after),
            Some(self.tried_home_at + self.home_after),
            self.overloaded_at(unsigned_since)
                .map(|it| it.max(self.probed_at + OVERLOAD_PROBE_EVERY)),
        ];
        let waits = waits.into_iter().flatten().map(|since| since + self.patience.get());
        let silence = carrier.and_then(|it| self.failover.timeouts(it));
        waits.chain(others.into_iter().flatten()).chain(silence.into_iter().flatten())
    }
}
