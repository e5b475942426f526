//! Which validator carries the chain, and when it moves to another (rules X7 and X8).
//!
//! Unanswered batches go to one *carrier*, in order. The chain moves when that fails, or when its oldest
//! batch has waited too long. It also moves to a validator that has been *probed*: home after a while, or
//! one that offers far more while keys pile up. A takeover goes to several validators at once.

use std::time::Duration;

use tidelog_core::{CarryEvent, Digest, DropReason, SignedBatch, ValidatorId};

use super::network::Network;
use super::parameters::*;
use super::patience::Patience;
use super::stream::Stream;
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
    probe: Option<Stream>,
    probed_at: Duration,
    takeover: Option<Spread>,
    wants_takeover: bool,
    /// When a carrier last called a batch stale or dropped.
    failure_at: Option<Duration>,
    patience: Patience,
    moved_at: Duration,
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
            probe: None,
            probed_at: now,
            takeover: None,
            wants_takeover: false,
            failure_at: None,
            patience: Patience::new(SAVE_PATIENCE),
            moved_at: now,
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

    /// When there was last a reason to read the chain.
    pub fn failure_at(&self) -> Option<Duration> {
        self.failure_at
    }

    pub fn prefer(&mut self, validator: ValidatorId) {
        self.preferred = Some(validator);
    }

    fn streams(&mut self) -> impl Iterator<Item = &mut Stream> {
        let spread = self.takeover.iter_mut().flat_map(|it| &mut it.streams);
        self.carrier.iter_mut().chain(&mut self.probe).chain(spread)
    }

    /// Takes news of a stream, and says whether that is open.
    pub fn hear(
        &mut self,
        now: Duration,
        network: &mut Network,
        call: CallId,
        event: &CarryEvent,
    ) -> bool {
        let Some(stream) = self.streams().find(|it| it.id == call) else { return false };
        stream.hear(now, event);
        let validator = stream.validator;
        match event {
            CarryEvent::Ordered(digest, proof) if proof.before.is_some() => {
                if let Some(sent_at) = stream.sent_at(digest) {
                    network.has_served(validator);
                    self.patience.answered(now - sent_at);
                    self.preferred.get_or_insert(validator);
                }
            }
            CarryEvent::Dropped(_, DropReason::Invalid | DropReason::Unavailable) => {
                self.fail(now, network, call);
            }
            CarryEvent::Ordered(..) | CarryEvent::Dropped(..) => {
                self.failure_at = Some(now);
                // What is signed cannot be split. If the carrier's advice led to it, the next one does better.
                if matches!(event, CarryEvent::Dropped(_, DropReason::TooLarge)) {
                    self.fail(now, network, call);
                    self.wants_takeover = self.takeover.is_none();
                }
            }
            _ => {}
        }
        true
    }

    /// Gives up the stream `call`, if it is one.
    pub fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) {
        let is_it = |it: &mut Stream| it.id == call;
        let spread = self.takeover.as_mut().and_then(|it| it.streams.extract_if(.., is_it).next());
        let carrier = self.carrier.take_if(is_it);
        if carrier.as_ref().is_some_and(|it| it.waits_since().is_some()) {
            self.note_move(now, network, carrier.as_ref().map(|it| it.validator));
        }
        let Some(stream) = carrier.or(spread).or(self.probe.take_if(is_it)) else { return };
        network.close(call);
        network.has_failed(now, stream.validator);
        self.preferred.take_if(|it| *it == stream.validator);
    }

    fn note_move(&mut self, now: Duration, network: &Network, from: Option<ValidatorId>) {
        if from == Some(network.home()) {
            let is_soon = self.moves > 0 && now < self.moved_at + self.home_after;
            self.home_after =
                if is_soon { (self.home_after * 2).min(LONGEST_AWAY) } else { HOME_AFTER };
        }
        (self.moved_at, self.probed_at, self.failure_at) = (now, now, Some(now));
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
        self.end_takeover(network, outstanding.takeover.map(|(digest, _)| *digest));
        if let Some(takeover) = outstanding.takeover {
            return self.spread(now, network, takeover);
        }
        let Outstanding { batches, unsigned_since, .. } = outstanding;
        self.carrier.iter_mut().for_each(|it| it.keep(|it| batches.iter().any(|(d, _)| d == it)));
        self.wants_takeover &= !batches.is_empty();
        let waits_since = self.carrier.as_ref().and_then(|it| match it.advice {
            Some(_) => it.waits_since(),
            None => Some(it.opened_at),
        });
        if let Some(carrier) = &self.carrier
            && waits_since.is_some_and(|since| since + self.patience.get() <= now)
        {
            self.patience.grow(SAVE_PATIENCE_STEP);
            self.fail(now, network, carrier.id);
        }
        let has_moved = self.probe(now, network, *unsigned_since);
        // After a start the batches have mostly counted already, and sending them brings their proofs.
        if (has_moved || (self.carrier.is_none() && self.moves > 0))
            && batches.len() > MOST_TO_RESEND
        {
            self.wants_takeover = true;
        }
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

    /// Looks for a better carrier, and says whether it has moved to one.
    fn probe(
        &mut self,
        now: Duration,
        network: &mut Network,
        unsigned_since: Option<Duration>,
    ) -> bool {
        let Some(carrier) = &self.carrier else {
            self.probe.take().inspect(|it| network.close(it.id));
            return false;
        };
        let is_overloaded = unsigned_since.is_some_and(|since| since + SAVE_PATIENCE <= now);
        let Some(probe) = &self.probe else {
            let home = Some(network.home()).filter(|_| self.probed_at + self.home_after <= now);
            let validator = match home.filter(|home| *home != carrier.validator) {
                None if is_overloaded && self.probed_at + OVERLOAD_PROBE_EVERY <= now => {
                    network.choose(now, None, &[carrier.validator])
                }
                home => home,
            };
            self.probe = validator.map(|it| Stream::open(now, network, it));
            self.probed_at = if self.probe.is_some() { now } else { self.probed_at };
            return false;
        };
        if probe.advice.is_none() && now < probe.opened_at + self.patience.get() {
            return false;
        }
        let is_better = match (probe.advised_rate(), carrier.rate()) {
            (Some(offered), Some(present)) if is_overloaded => offered >= WORTH_MOVING * present,
            (offered, _) => offered.is_some() && probe.validator == network.home(),
        };
        if is_better {
            self.preferred = Some(probe.validator);
            self.note_move(now, network, Some(carrier.validator));
            std::mem::swap(&mut self.carrier, &mut self.probe);
        }
        self.probe.take().inspect(|it| network.close(it.id));
        is_better
    }

    /// Sends a takeover to three validators, and to one more whenever that has taken too long.
    fn spread(&mut self, now: Duration, network: &mut Network, takeover: &(Digest, SignedBatch)) {
        let (digest, batch) = takeover;
        self.wants_takeover = false;
        self.probe.take().inspect(|it| network.close(it.id));
        let spread = self.takeover.get_or_insert_with(|| {
            // Closing a stream drops its uploads, which the takeover would wait behind.
            self.carrier.take_if(|it| it.uploads() > 0).inspect(|it| network.close(it.id));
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
    fn end_takeover(&mut self, network: &mut Network, present: Option<Digest>) {
        let Some(mut ended) = self.takeover.take_if(|it| Some(it.digest) != present) else {
            return;
        };
        ended.streams.sort_by_key(|it| (it.advice.is_none(), Some(it.validator) != self.preferred));
        let mut streams = ended.streams.into_iter();
        self.carrier = streams.next();
        self.carrier.iter_mut().for_each(|it| it.keep(|_| false));
        streams.for_each(|it| network.close(it.id));
    }

    /// Closes all streams of a copy that has nothing to send and is not the writer.
    pub fn stand_by(&mut self, network: &mut Network) {
        self.carrier
            .take()
            .into_iter()
            .chain(self.probe.take())
            .for_each(|it| network.close(it.id));
    }

    /// The most bytes and keys for a batch, if one should be signed now. It is signed as late as can be.
    pub fn room(&self, now: Duration, outstanding: &Outstanding) -> Option<(usize, usize)> {
        let carrier = self.carrier.as_ref().filter(|it| it.has_room() && !self.wants_takeover)?;
        let is_level = outstanding.batches.iter().all(|(digest, _)| carrier.carries(digest));
        let is_due = self.next_batch_at().is_none_or(|at| at <= now);
        carrier.size().filter(|_| is_level && is_due)
    }

    pub fn note_signed(&mut self, now: Duration) {
        self.signed_at = Some(now);
    }

    fn next_batch_at(&self) -> Option<Duration> {
        let spacing = (self.patience.usual_wait() / BATCHES_PER_SAVE).min(LONGEST_INTERVAL);
        Some(self.signed_at? + self.carrier.as_ref()?.interval().max(spacing))
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self, unsigned_since: Option<Duration>) -> impl Iterator<Item = Duration> {
        let (carrier, probe) = (self.carrier.as_ref(), self.probe.as_ref());
        let waits = [
            carrier.and_then(Stream::waits_since),
            carrier.map(|it| it.opened_at),
            probe.map(|it| it.opened_at),
            self.takeover.as_ref().map(|it| it.widened_at),
        ];
        let others = [
            self.next_batch_at(),
            Some(self.probed_at + self.home_after),
            unsigned_since
                .map(|it| (it + SAVE_PATIENCE).max(self.probed_at + OVERLOAD_PROBE_EVERY)),
        ];
        let waits = waits.into_iter().flatten().map(|since| since + self.patience.get());
        waits.chain(others.into_iter().flatten())
    }
}
