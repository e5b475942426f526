//! Gets the unanswered batches ordered, through as many carriers as that takes (rules X22 and X23).
//!
//! ```text
//!   Pool ────▶ Choice ◀──── Flights ────▶ Hedging
//!   open       who gets     how far each  when a batch goes
//!   streams    a batch      sending is    to another too
//! ```
//!
//! This file takes the carriers' news to those parts, and does what they find due. A takeover is a
//! flight like any other, except that it goes to several carriers at once.

use std::time::Duration;

use tidelog_core::{CarryEvent, Digest, DropReason, Room, SignedBatch, ValidatorId};

use super::broken_uploads::BrokenUploads;
use super::choosing::{Choice, Unsigned, advised_size};
use super::clock_reports::ClockReports;
use super::flights::{Flight, Flights, Sending, Stage};
use super::hedging::Hedging;
use super::network::Network;
use super::parameters::*;
use super::pool::Pool;
use super::stream::Stream;
use crate::calls::CallId;
use crate::window::IN_DOUBT;

const NO_ROOM: Room = Room { batches: 0, bytes: 0 };

/// What has been signed, and has no proof that it counts or is dead.
pub struct Outstanding<'a> {
    /// In the order of the chain. A takeover is alone.
    pub batches: Vec<(Digest, &'a SignedBatch)>,
    pub is_takeover: bool,
    /// So many of them have counted, as the proof of a later one shows.
    pub counted: usize,
    /// What the account may have parked.
    pub room: Room,
}

#[derive(Clone, Debug, Default)]
pub struct Carriers {
    pool: Pool,
    flights: Flights,
    hedging: Hedging,
    broken_uploads: BrokenUploads,
    pub clock_reports: ClockReports,
    /// When a carrier last told of the progress of an upload that has outlasted [`QUIET`].
    upload_moved_at: Option<Duration>,
    room: Option<Room>,
    /// Until when it assumes that nothing is parked, since an early batch has just been stale.
    unparked_until: Duration,
    wants_takeover: bool,
    /// When there was last a reason to read the chain.
    failure_at: Option<Duration>,
    signed_at: Option<Duration>,
    /// The stream for which the next batch is being signed.
    chosen: Option<CallId>,
    /// Those whose lanes a suspect has been compared with. They take turns, or two slow liars that
    /// call themselves quick would only ever be compared with each other.
    compared_with: Vec<ValidatorId>,
    /// Who has got the last sending, and since when nobody else has got one.
    carrier: Option<(ValidatorId, Duration)>,
    hedges: u64,
}

/// What the payer asks.
impl Carriers {
    pub fn carrier(&self) -> Option<ValidatorId> {
        self.carrier.map(|(validator, _)| validator)
    }

    /// How many validators have unanswered batches.
    pub fn in_use(&self) -> usize {
        self.pool.streams().iter().filter(|it| self.flights.uses(it.id)).count()
    }

    /// How often a batch has been sent again.
    pub fn hedges(&self) -> u64 {
        self.hedges
    }

    /// Whether the unanswered batches are better packed afresh.
    pub fn wants_takeover(&self) -> bool {
        self.wants_takeover
    }

    /// Whether every upload of `batch` breaks.
    pub fn keeps_breaking(&self, batch: Digest) -> bool {
        self.broken_uploads.keeps_breaking(batch)
    }

    /// Whether a long upload has just been getting on.
    pub fn is_uploading(&self, now: Duration) -> bool {
        self.upload_moved_at.is_some_and(|at| now < at + MOVING_UPLOAD)
    }

    /// The shortest time that a save has lately taken.
    pub fn quickest_save(&self) -> Duration {
        self.hedging.quickest_save()
    }

    /// When there was last a reason to read the chain.
    pub fn failure_at(&self) -> Option<Duration> {
        self.failure_at
    }

    /// Until when a gap in the proofs is left to the carriers. Those of several lanes rarely come
    /// in order.
    pub fn awaits_proofs_until(&self) -> Option<Duration> {
        let oldest = self.flights.0.first()?;
        let is_owed = oldest.sendings.iter().any(|it| it.orphaned_at.is_none());
        Some(oldest.counted_at.filter(|_| is_owed)? + TOLERATED_DELAY)
    }

    /// The times at which something may become due. Past ones are among them.
    pub fn timeouts(&self, unsigned: Option<Unsigned>) -> impl Iterator<Item = Duration> {
        let window = self.hedging.window();
        let given_up = self.flights.0.iter().filter_map(move |it| it.given_up_at(window));
        let timer = self.flights.0.first().and_then(|it| self.hedging.timeout(it));
        // Keys that wait for a carrier may get another as the costs change.
        let next_batch = unsigned.map(|it| self.next_batch_at(&it));
        let quotas = self.pool.streams().iter().filter(move |_| unsigned.is_some());
        let quotas = quotas.map(|it| self.pool.standing(it).has_quota_at());
        let own = [timer, next_batch, self.awaits_proofs_until()];
        own.into_iter().flatten().chain(given_up).chain(quotas).chain(self.pool.timeouts())
    }
}

/// News.
impl Carriers {
    /// Takes news of a stream, and returns its validator if it is open.
    pub fn hear(
        &mut self,
        now: Duration,
        network: &mut Network,
        call: CallId,
        event: &CarryEvent,
    ) -> Option<ValidatorId> {
        let validator = self.pool.hear(now, call, event)?;
        match event {
            CarryEvent::Advice(_) => {}
            CarryEvent::Received(bytes) => self.note_received(now, call, *bytes),
            CarryEvent::Dispersed(batch) => self.note_stage(now, call, batch, Stage::Dispersed),
            CarryEvent::Certified(batch) => self.note_stage(now, call, batch, Stage::Certified),
            CarryEvent::Parked(batch) => self.note_stage(now, call, batch, Stage::Parked),
            CarryEvent::Ordered(batch, proof) if proof.before.is_some() => {
                network.has_served(validator);
                if let Some(place) = self.flights.place_of(batch) {
                    self.flights.0[place].lane = Some(proof.header.lane);
                }
                self.note_stage(now, call, batch, Stage::Counted);
            }
            CarryEvent::Ordered(batch, _) => self.note_stale(now, network, call, batch),
            CarryEvent::Dropped(batch, why) => {
                self.note_dropped(now, network, call, batch, *why);
            }
        }
        Some(validator)
    }

    fn note_received(&mut self, now: Duration, call: CallId, bytes: u64) {
        let Some((stream, times)) = self.pool.get_mut(call) else { return };
        if stream.note_received(now, bytes, times) {
            let is_long = |it: &Sending| it.stage == Stage::Sent && it.sent_at + QUIET <= now;
            if self.flights.on(call).any(is_long) {
                self.upload_moved_at = Some(now);
            }
            self.flights.note_received(now, call, bytes, stream.is_home);
        }
    }

    fn note_stage(&mut self, now: Duration, call: CallId, batch: &Digest, stage: Stage) {
        let Some(place) = self.flights.place_of(batch) else { return };
        let overtakes_at = |sent_at| self.hedging.overtakes_at(now, sent_at, stage);
        let Some(before) = self.flights.reach(now, place, call, stage, overtakes_at) else {
            return;
        };
        self.note_received(now, call, before.end);
        let (bytes, standing) =
            (self.flights.0[place].bytes(), self.pool.standing_mut(before.validator));
        // A validator that has found the batch in the log has not dispersed it.
        if before.stage == Stage::Dispersed {
            standing.certified_bytes = standing.certified_bytes.max(bytes);
            self.hedging.certificate.note(now - before.sent_at);
        }
        let has_caught_up = before.overtaken.is_some_and(|(by, _)| by <= stage);
        if has_caught_up && before.delay(now) > TOLERATED_DELAY {
            self.pool.note_late(now, before.validator, before.delay(now));
        }
    }

    /// Ends the sending of `batch` on `call`, and returns it with the place of its flight.
    fn take_failed(
        &mut self,
        now: Duration,
        call: CallId,
        batch: &Digest,
    ) -> Option<(usize, Sending)> {
        let place = self.flights.place_of(batch)?;
        let sending = self.flights.0[place].take_failed(call)?;
        self.note_received(now, call, sending.end);
        Some((place, sending))
    }

    fn note_stale(&mut self, now: Duration, network: &mut Network, call: CallId, batch: &Digest) {
        self.failure_at = Some(now);
        let Some((place, sending)) = self.take_failed(now, call, batch) else { return };
        if self.flights.0[place].stale_at.replace(now).is_some() {
            network.has_failed(now, sending.validator);
            self.pool.note_failed(now, sending.validator);
        }
        // While others are parked, it has only found its account's room full.
        let mut sendings = self.flights.0.iter().flat_map(|it| &it.sendings);
        if sendings.any(|it| it.stage == Stage::Parked) {
            return;
        }
        // It was early, and was not parked. Nor will the later ones be, so all go again in one lane.
        if sending.stage < Stage::Parked && self.flights.0[place].sendings.is_empty() {
            self.unparked_until = now + UNPARKED_FOR;
            for later in &mut self.flights.0[place + 1..] {
                if later.sendings.iter().all(|it| it.stage < Stage::Parked) {
                    later.write_off(later.sendings.len());
                }
            }
        }
    }

    fn note_dropped(
        &mut self,
        now: Duration,
        network: &mut Network,
        call: CallId,
        batch: &Digest,
        why: DropReason,
    ) {
        let Some((place, Sending { validator, sent_at, .. })) = self.take_failed(now, call, batch)
        else {
            return;
        };
        let is_leaving = self.pool.get(call).is_some_and(Stream::has_given_notice);
        self.failure_at = Some(now);
        self.pool.note_failed(now, validator);
        match why {
            // What is signed cannot be split. A few liars' word is not worth a takeover.
            DropReason::TooLarge => {
                let refusers = &mut self.flights.0[place].refusers;
                refusers.push(validator);
                let others = self.pool.streams().iter().filter(|it| it.advice.is_some());
                let is_hopeless = others.map(|it| it.validator).all(|it| refusers.contains(&it));
                if refusers.len() >= MOST_REFUSERS || is_hopeless {
                    refusers.clear();
                    self.wants_takeover = true;
                    network.has_failed(now, validator);
                }
            }
            // The stream may name its batches by a former charter.
            DropReason::Invalid => self.fail(now, network, call),
            DropReason::Ahead(clock) => {
                self.clock_reports.note(sent_at, validator, clock);
                self.fail(now, network, call);
            }
            // What a leaver has sealed is mostly still ordered.
            DropReason::Unavailable if !is_leaving => self.fail(now, network, call),
            _ if network.is_resting(now, validator) => {}
            _ => network.has_failed(now, validator),
        }
    }

    /// Notes that the stream `call` has broken, if it is one.
    pub fn note_broken(&mut self, now: Duration, network: &mut Network, call: CallId) {
        let is_stuck = |it: &Sending| it.call == call && it.stage < Stage::Dispersed;
        // A stream that was never answered shows only an outage.
        let is_answered = self.pool.get(call).is_some_and(|it| it.advice.is_some());
        for (place, flight) in self.flights.0.iter_mut().enumerate() {
            if is_answered && flight.sendings.iter().any(is_stuck) {
                flight.breaks += 1;
                self.wants_takeover |=
                    place == 0 && self.broken_uploads.note(now, flight.digest, flight.bytes());
            }
        }
        self.fail(now, network, call);
    }

    /// Gives up the stream `call`, and leaves its validator alone for a while.
    fn fail(&mut self, now: Duration, network: &mut Network, call: CallId) {
        let Some(Stream { validator, .. }) = self.pool.close(network, call) else { return };
        network.has_failed(now, validator);
        self.pool.standing_mut(validator).note_absent(now);
        if self.flights.uses(call) {
            self.failure_at = Some(now);
            self.pool.note_failed(now, validator);
        }
        self.flights.note_closed(now, call, true);
    }

    /// Judges the carriers of a `flight` that has counted or died, and perhaps `was_alone`.
    fn judge(&mut self, now: Duration, network: &mut Network, flight: &Flight, was_alone: bool) {
        let last_sent_at = flight.sendings.last().map_or(now, |it| it.sent_at);
        for sending in &flight.sendings {
            let Sending { call, validator, sent_at, stage, .. } = *sending;
            let (is_ordered, delay) = (flight.lane == Some(validator), sending.delay(now));
            let is_hedged = flight.bytes() > 0 && sent_at + TOLERATED_DELAY <= last_sent_at;
            if is_ordered && stage == Stage::Counted {
                self.pool.praise(now, validator, sent_at);
                if flight.sent_at < Some(sent_at) {
                    self.hedging.note_won(now - sent_at);
                }
            } else if is_hedged && (was_alone || delay > TOLERATED_DELAY) {
                // After a stall any sending may come first, so a lost race alone shows little.
                match stage {
                    _ if is_ordered => self.pool.note_late(now, validator, now - sent_at),
                    Stage::Sent => self.pool.note_failed(now, validator),
                    _ => self.pool.note_withheld(now, validator),
                }
                if !is_ordered {
                    self.withdraw(now, network, call);
                }
            } else if delay > TOLERATED_DELAY {
                self.pool.note_late(now, validator, delay);
            } else if stage < Stage::Dispersed
                && flight.bytes() > SMALL_BATCH_BYTES
                && !self.flights.uses(call)
            {
                self.withdraw(now, network, call);
            }
        }
        if let Some(prover) = flight.sendings.iter().find(|it| it.stage == Stage::Counted) {
            self.hedging.note_saved(now - prover.sent_at);
        }
    }

    /// Closes the stream `call`, so that its carrier drops what it has not sealed.
    fn withdraw(&mut self, now: Duration, network: &mut Network, call: CallId) {
        self.pool.close(network, call);
        self.flights.note_closed(now, call, false);
    }
}

/// Sending.
impl Carriers {
    /// Opens, closes and sends what is due. The chain was last read by a poll that began at `read_at`.
    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        outstanding: &Outstanding,
        read_at: Option<Duration>,
    ) {
        let ended = self.flights.follow(&outstanding.batches);
        let was_alone =
            ended.len() + self.flights.0.iter().filter(|it| it.sent_at.is_some()).count() == 1;
        ended.iter().for_each(|it| self.judge(now, network, it, was_alone));
        self.flights.note_counted(now, outstanding.counted);
        self.room = Some(outstanding.room).filter(|_| self.unparked_until <= now);
        self.wants_takeover &= !outstanding.is_takeover && !outstanding.batches.is_empty();
        for call in self.pool.silent(now, |it| self.flights.uses(it)) {
            self.note_broken(now, network, call);
        }
        // A device may sign the batch much later. Without its choice, it would be placed as a hedge is.
        if self.flights.0.last().is_some_and(|it| it.sent_at.is_none())
            && let Some(call) = self.chosen.take()
            && self.pool.get(call).is_some_and(|it| {
                self.pool.is_alive(now, it) && !network.is_resting(now, it.validator)
            })
        {
            self.send(now, network, self.flights.0.len() - 1, call);
        }
        self.pool.review(now, network, |it| self.flights.uses(it));
        if self.wants_takeover {
            return;
        }
        self.time_out(now, network);
        match outstanding.is_takeover {
            true => self.spread(now, network, read_at),
            false => self.send_again(now, network, read_at),
        }
    }

    /// Closes all streams, and forgets what was sent on them.
    pub fn hang_up(&mut self, network: &mut Network) {
        for call in Vec::from_iter(self.pool.streams().iter().map(|it| it.id)) {
            self.pool.close(network, call);
        }
        (self.flights, self.chosen, self.carrier) = Default::default();
        self.wants_takeover = false;
    }

    /// The same, and forgets all that it has learnt of the validators.
    pub fn start_afresh(&mut self, network: &mut Network) {
        self.hang_up(network);
        *self = Self { hedges: self.hedges, ..Self::default() };
    }

    fn choice<'a>(&'a self, now: Duration, network: &'a Network) -> Choice<'a> {
        Choice {
            now,
            network,
            pool: &self.pool,
            flights: &self.flights,
            usual_certificate: self.hedging.certificate.get(),
            usual_save: self.hedging.save.get(),
            unevenness: self.hedging.unevenness(),
            room: self.room.unwrap_or(NO_ROOM),
        }
    }

    /// Sends the flight at `place` on the stream `call`.
    fn send(&mut self, now: Duration, network: &mut Network, place: usize, call: CallId) {
        let (speeds, flight) = (self.pool.speeds, &mut self.flights.0[place]);
        let Some((stream, times)) = self.pool.get_mut(call) else { return };
        let (validator, slow_start) = (stream.validator, stream.slow_start(flight.bytes()));
        let dispersal = speeds.dispersal(stream.advice.and_then(|it| it.speed), flight.bytes());
        let (end, upload_due) = stream.send(now, network, &flight.batch, dispersal, times);
        let on_the_way = stream.on_the_way();
        let standing = self.pool.standing_mut(validator);
        standing.note_sent(now);
        let warm_bytes = standing.warm_bytes(network.len());
        self.pool.batch_bytes = flight.bytes();
        self.hedges += u64::from(flight.sent_at.is_some() && flight.bytes() > 0);
        flight.sent_at.get_or_insert(now);
        flight.sendings.push(Sending {
            call,
            validator,
            end,
            bytes: flight.bytes(),
            on_the_way,
            sent_at: now,
            grace: slow_start.min(LONGEST_SLOW_START)
                + self.hedging.grace(warm_bytes, flight.bytes()),
            stage: Stage::Sent,
            upload_due,
            was_prompt: false,
            outrun_at: None,
            waits_since: now,
            dispersed_at: Duration::ZERO,
            overtaken: None,
            orphaned_at: None,
        });
        if self.carrier() != Some(validator) {
            self.carrier = Some((validator, now));
        }
    }

    /// Sends the batches that no carrier has, and hedges those that have been given up.
    fn send_again(&mut self, now: Duration, network: &mut Network, read_at: Option<Duration>) {
        let window = self.hedging.window();
        for place in 0..self.flights.0.len() {
            let flight = &self.flights.0[place];
            if flight.counted_at.is_some() || flight.given_up_at(window).is_none_or(|at| now < at) {
                continue;
            }
            if self.flights.is_held_back(place) {
                return;
            }
            let needs_credit =
                place > 0 && flight.sendings.iter().any(|it| it.orphaned_at.is_none());
            // The chain may show why it was stale.
            if read_at < flight.stale_at || (needs_credit && !self.hedging.has_credit()) {
                continue;
            }
            let Some(call) = self.choice(now, network).for_flight(place).map(|it| it.id) else {
                return;
            };
            if needs_credit {
                self.hedging.spend();
            }
            if self.flights.doubt_parking(now, place) {
                self.failure_at = Some(now);
            }
            // Behind another queue, it might not be sealed any sooner.
            if self.flights.on(call).all(|it| it.stage != Stage::Received) {
                self.recall(now, network, place);
            }
            self.send(now, network, place, call);
        }
    }

    /// Takes the flight at `place` back from the carriers that have not dispersed it, so that its hedge
    /// is no second copy in the log. That closes their streams, and so must cost no other batch.
    fn recall(&mut self, now: Duration, network: &mut Network, place: usize) {
        for Sending { call, validator, sent_at, stage, .. } in
            self.flights.0[place].sendings.clone()
        {
            let is_under_way =
                |it: &Sending| matches!(it.stage, Stage::Dispersed | Stage::Certified);
            if stage <= Stage::Received && !self.flights.on(call).any(is_under_way) {
                self.pool.note_late(now, validator, (now - sent_at) * RECALL_WEIGHT);
                self.pool.close(network, call);
                self.flights.note_closed(now, call, true);
            }
        }
    }

    /// Sends a takeover to the first validators that answer, and to home before it has.
    fn spread(&mut self, now: Duration, network: &mut Network, read_at: Option<Duration>) {
        while let Some(flight) = self.flights.0.first()
            && flight.sendings.len() < TAKEOVER_CARRIERS
            && read_at >= flight.stale_at
        {
            let home = self
                .pool
                .to(network.home())
                .filter(|it| it.advice.is_none() && flight.sent_at.is_none());
            let stream = home.or_else(|| self.choice(now, network).for_oldest());
            let Some(call) = stream.map(|it| it.id) else { return };
            self.send(now, network, 0, call);
        }
    }

    /// Hedges the oldest batch if its timer has run out.
    fn time_out(&mut self, now: Duration, network: &mut Network) {
        let Some(oldest) = self.flights.0.first().filter(|it| it.counted_at.is_none()) else {
            return;
        };
        if self.hedging.timeout(oldest).is_none_or(|at| now < at) {
            return;
        }
        self.failure_at = Some(now);
        let is_repeated = self.hedging.time_out(now);
        if network.len() == 1 && oldest.bytes() > 0 {
            return;
        }
        self.flights.doubt_parking(now, 0);
        let oldest = &mut self.flights.0[0];
        oldest.write_off(
            (oldest.sendings.len() + 1).saturating_sub(MOST_SENDINGS.min(network.len())),
        );
        let best = self.choice(now, network).for_oldest().map(|it| it.validator);
        let busy =
            Vec::from_iter(self.flights.0[0].sendings.iter().map(|it| it.validator).chain(best));
        let drawn = if is_repeated || best.is_none() { network.draw(now, &busy) } else { None };
        for validator in best.into_iter().chain(drawn) {
            let call = self.pool.open(now, network, validator);
            self.send(now, network, 0, call);
        }
    }

    /// Chooses the carrier of a batch of these `unsigned` keys, if one should be signed now, and
    /// returns the most bytes and keys for it. It is signed as late as can be.
    pub fn choose(
        &mut self,
        now: Duration,
        network: &Network,
        unsigned: &Unsigned,
    ) -> Option<(usize, usize)> {
        let is_unsent = |it: &Flight| it.sendings.is_empty() && it.counted_at.is_none();
        if self.wants_takeover
            || now < self.next_batch_at(unsigned)
            || self.flights.0.iter().any(is_unsent)
        {
            return None;
        }
        let (choice, suspect) = (self.choice(now, network), self.suspect(now));
        let other_than = |tried: &[ValidatorId]| {
            let suspect = suspect?;
            let is_fit = |it: &Stream| it.validator != suspect && !tried.contains(&it.validator);
            choice.for_keys(unsigned, is_fit).filter(|it| !it.is_far())
        };
        let untried = other_than(&self.compared_with);
        let other = untried.or_else(|| other_than(&[]));
        let stream = other.or_else(|| choice.for_keys(unsigned, |_| true))?;
        let compared = suspect.zip(other.map(|it| it.validator));
        let have_all_had_turns = untried.is_none();
        let bytes = choice.most_bytes(stream).min(self.broken_uploads.most_bytes(now));
        let (_, count) = advised_size(stream);
        // The window's second half is for a load that the first cannot hold, and not for a slow log.
        let is_full =
            unsigned.count >= count || unsigned.count.saturating_mul(unsigned.mean_bytes) >= bytes;
        if self.flights.0.len() >= IN_DOUBT && !is_full {
            return None;
        }
        (self.chosen, self.signed_at) = (Some(stream.id), Some(now));
        self.hedging.earn(1);
        if let Some((suspect, other)) = compared {
            self.pool.standing_mut(suspect).comparisons += 1;
            self.compared_with.retain(|_| !have_all_had_turns);
            self.compared_with.push(other);
        }
        Some((bytes, count))
    }

    /// The carrier that has had all batches for a while, if saves are slow. Only another lane can show
    /// whether that is its fault.
    fn suspect(&self, now: Duration) -> Option<ValidatorId> {
        let is_slow = self.hedging.save.get() > GOOD_SAVE && self.room.is_some();
        let (validator, since) = self.carrier.filter(|_| is_slow)?;
        let comparisons = self.pool.standing(self.pool.to(validator)?).comparisons;
        let pause = COMPARE_EVERY * 4u32.pow(comparisons.min(2));
        (since + pause <= now).then_some(validator)
    }

    fn next_batch_at(&self, unsigned: &Unsigned) -> Duration {
        let Some(signed_at) = self.signed_at else { return Duration::ZERO };
        let spacing = (self.hedging.quickest_save() / BATCHES_PER_SAVE).min(LONGEST_INTERVAL);
        // Keys that did not fit the last batch wait for no interval. The carriers' queues pace them.
        let is_behind = unsigned.since < signed_at;
        signed_at
            + if is_behind { spacing.min(BACKLOG_SPACING) } else { self.interval().max(spacing) }
    }

    /// What the last carrier advises, since it knows the account, unless most others say far less.
    fn interval(&self) -> Duration {
        let answered = self.pool.streams().iter().filter(|it| it.advice.is_some());
        let mut all = Vec::from_iter(answered.map(Stream::interval));
        all.sort_unstable();
        let most = all.get(all.len() / 2).map_or(Duration::ZERO, |it| *it * 2);
        self.carrier()
            .and_then(|it| self.pool.to(it))
            .map_or(most / 2, |it| it.interval().min(most))
    }
}
