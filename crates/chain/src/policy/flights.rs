//! The unanswered batches, and how far each of their sendings has got (rule X23).
//!
//! A late batch does not show whether its carrier is slow or the whole log. So a sending is judged
//! by others, as TCP's RACK judges a packet: it is **overtaken** once a later one, in another lane,
//! has got further. In a stall nothing is overtaken.

use std::time::Duration;

use tidelog_core::{Digest, SignedBatch, ValidatorId};

use super::parameters::*;
use crate::calls::CallId;

/// All but the last are only the carrier's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Sent,
    Received,
    Dispersed,
    Certified,
    Parked,
    Counted,
}

/// One batch on one stream.
#[derive(Clone, Debug)]
pub struct Sending {
    pub call: CallId,
    pub validator: ValidatorId,
    /// How many of the stream's bytes end with it.
    pub end: u64,
    pub bytes: usize,
    /// The bytes that had yet to reach its carrier once it was sent.
    pub on_the_way: usize,
    pub sent_at: Duration,
    /// How much longer than usual it may take, since its connections have yet to gather speed.
    pub grace: Duration,
    pub stage: Stage,
    /// When its upload is late, and whether it has ended before that.
    pub upload_due: Duration,
    pub was_prompt: bool,
    /// From when later uploads were clearly quicker than its own, so that its carrier's link is thin.
    pub outrun_at: Option<Duration>,
    /// When it was sent, its upload last progressed, or the one before it was dispersed.
    pub waits_since: Duration,
    /// When its carrier has called it dispersed, once it has.
    pub dispersed_at: Duration,
    /// The stage that it should have reached by now, and since when.
    pub overtaken: Option<(Stage, Duration)>,
    /// When its stream ended. It has a certificate, and so needs its carrier only for the proof.
    pub orphaned_at: Option<Duration>,
}

impl Sending {
    /// For how long it has been overtaken, beyond its grace.
    pub fn delay(&self, now: Duration) -> Duration {
        self.overtaken.map_or(Duration::ZERO, |(_, at)| now.saturating_sub(at + self.grace))
    }

    /// From when the batch no longer relies on it, if others may be ahead for so long a `window`.
    fn given_up_at(&self, window: Duration) -> Option<Duration> {
        // An upload can still be taken back at no cost to the log.
        if let (Stage::Sent, Some(at)) = (self.stage, self.outrun_at) {
            return Some(at + UPLOAD_OVERTAKEN_FOR);
        }
        // The hedge of a batch that is truly parked is answered from the log, and is no repeat.
        let window = if self.stage == Stage::Parked { OVERTAKEN_FOR } else { window };
        let orphaned_at = self.orphaned_at.filter(|_| self.stage < Stage::Parked);
        // A batch in a queue that moves is mostly sealed before a hedge could win, and one that has
        // just been dispersed is mostly certified. On a thin link, though, every step is slow.
        let moved_at = match self.stage {
            Stage::Received => Some(self.waits_since + window),
            Stage::Dispersed => Some(self.dispersed_at),
            _ => None,
        };
        let moved_at = moved_at.filter(|_| self.outrun_at.is_none());
        let overtaken_at = self.overtaken.and_then(|(_, at)| moved_at.max(Some(at + self.grace)));
        Some(orphaned_at.into_iter().chain(overtaken_at).min()? + window)
    }
}

/// A batch that may still count, and has no proof yet.
#[derive(Clone, Debug)]
pub struct Flight {
    pub digest: Digest,
    pub batch: SignedBatch,
    /// Oldest first. At most one is on each stream.
    pub sendings: Vec<Sending>,
    /// When it first had one.
    pub sent_at: Option<Duration>,
    /// The streams that still owe an answer for a sending which is no longer waited for.
    pub written_off: Vec<CallId>,
    /// How many streams have broken under it.
    pub breaks: u32,
    /// Those that have called it too large.
    pub refusers: Vec<ValidatorId>,
    /// When a carrier last showed it in a stale slot.
    pub stale_at: Option<Duration>,
    /// Since when a later batch has been proven, so that only this one's proof is missing.
    pub counted_at: Option<Duration>,
    /// The lane in which it has counted, if a carrier has proved that.
    pub lane: Option<ValidatorId>,
}

impl Flight {
    fn new(digest: Digest, batch: &SignedBatch) -> Self {
        let (sendings, sent_at, written_off, breaks, refusers, stale_at, counted_at, lane) =
            Default::default();
        let batch = batch.clone();
        Self {
            digest,
            batch,
            sendings,
            sent_at,
            written_off,
            breaks,
            refusers,
            stale_at,
            counted_at,
            lane,
        }
    }

    pub fn bytes(&self) -> usize {
        self.batch.bytes.len()
    }

    pub fn is_at(&self, validator: ValidatorId) -> bool {
        self.sendings.iter().any(|it| it.validator == validator && it.orphaned_at.is_none())
    }

    /// Whether it has been dispersed or hedged, and is not late. A batch that is sent now will then
    /// hardly be ordered before it.
    pub fn is_well_ahead(&self, now: Duration) -> bool {
        let is_on_time = |it: &Sending| {
            it.overtaken
                .is_none_or(|(_, at)| it.stage >= Stage::Certified && now < at + TOLERATED_DELAY)
        };
        let is_ahead =
            |it: &Sending| it.stage >= Stage::Dispersed || Some(it.sent_at) > self.sent_at;
        self.sendings.iter().any(|it| is_ahead(it) && is_on_time(it))
    }

    /// From when it relies on none of its sendings.
    pub fn given_up_at(&self, window: Duration) -> Option<Duration> {
        let later = |at: Duration, it: &Sending| Some(at.max(it.given_up_at(window)?));
        self.sendings.iter().try_fold(Duration::ZERO, later)
    }

    /// Stops waiting for its oldest `count` sendings.
    pub fn write_off(&mut self, count: usize) {
        self.written_off.extend(self.sendings.drain(..count).map(|it| it.call));
    }

    /// Takes out the sending that `call` has answered without a proof, unless that was written off.
    pub fn take_failed(&mut self, call: CallId) -> Option<Sending> {
        if let Some(place) = self.written_off.iter().position(|it| *it == call) {
            self.written_off.swap_remove(place);
            return None;
        }
        self.sendings.extract_if(.., |it| it.call == call).next()
    }
}

/// In the order of the chain.
#[derive(Clone, Debug, Default)]
pub struct Flights(pub Vec<Flight>);

impl Flights {
    /// Makes these the flights, and returns those that have ended.
    pub fn follow(&mut self, batches: &[(Digest, &SignedBatch)]) -> Vec<Flight> {
        if self.0.iter().map(|it| it.digest).eq(batches.iter().map(|it| it.0)) {
            return Vec::new();
        }
        let mut former = std::mem::take(&mut self.0);
        for (digest, batch) in batches {
            let known = former.iter().position(|it| it.digest == *digest);
            self.0.push(known.map_or_else(|| Flight::new(*digest, batch), |it| former.remove(it)));
        }
        former
    }

    /// Notes that the first `count` have counted, so that their carriers owe their proofs. So does
    /// one that calls the next parked, since that has no predecessor to wait for.
    pub fn note_counted(&mut self, now: Duration, count: usize) {
        for (place, flight) in self.0.iter_mut().enumerate().take(count + 1) {
            if place < count {
                flight.counted_at.get_or_insert(now);
            }
            for sending in &mut flight.sendings {
                if place < count || sending.stage == Stage::Parked {
                    let since = sending.overtaken.map_or(now, |(_, at)| at);
                    sending.overtaken = Some((Stage::Counted, since));
                }
            }
        }
    }

    /// Says whether the flight at `place` has been called parked for too long. If so, whatever else
    /// that carrier calls parked is given up too.
    pub fn doubt_parking(&mut self, now: Duration, place: usize) -> bool {
        let mut claims = self.0[place].sendings.iter().filter(|it| it.stage == Stage::Parked);
        let Some(call) = claims.next_back().map(|it| it.call) else { return false };
        let since = now.saturating_sub(OVERTAKEN_FOR);
        for other in self.0.iter_mut().flat_map(|it| &mut it.sendings) {
            if (other.call, other.stage, other.orphaned_at) == (call, Stage::Parked, None) {
                other.overtaken.get_or_insert((Stage::Counted, since));
            }
        }
        true
    }

    pub fn place_of(&self, digest: &Digest) -> Option<usize> {
        self.0.iter().position(|it| it.digest == *digest)
    }

    /// The sendings on the stream `call`.
    pub fn on(&self, call: CallId) -> impl Iterator<Item = &Sending> + Clone {
        self.0.iter().flat_map(|it| &it.sendings).filter(move |it| it.call == call)
    }

    pub fn uses(&self, call: CallId) -> bool {
        self.on(call).next().is_some()
    }

    /// Notes that the carrier of `call` has more of the stream's bytes: so many in all. Unless it
    /// `is_home`, they have passed the gateway's own link, and so overtake the late uploads to others.
    pub fn note_received(&mut self, now: Duration, call: CallId, bytes: u64, is_home: bool) {
        let mut uploads = Vec::new();
        for flight in &mut self.0 {
            let length = flight.bytes();
            let is_uploading = |it: &&mut Sending| it.call == call && it.stage == Stage::Sent;
            uploads.extend(flight.sendings.iter_mut().filter(is_uploading).map(|it| (it, length)));
        }
        uploads.sort_by_key(|(it, _)| it.end);
        let (mut allowed, mut prompt) = (Duration::ZERO, None);
        for (sending, length) in uploads {
            // An upload that progresses is not late.
            allowed += Duration::from_secs_f64(length as f64 / SLOWEST_UPLOAD);
            sending.waits_since = now.min(sending.sent_at + allowed);
            if sending.end <= bytes {
                (sending.stage, sending.waits_since) = (Stage::Received, now);
                sending.was_prompt = now < sending.upload_due;
                sending.overtaken.take_if(|(by, _)| *by == Stage::Received);
                sending.outrun_at.take_if(|at| now < *at);
                prompt = sending.was_prompt.then_some((sending.sent_at, length)).or(prompt);
            }
        }
        let Some((sent_at, bytes)) = prompt.filter(|_| !is_home) else { return };
        for other in self.comparable_with(bytes) {
            if other.call != call && other.stage == Stage::Sent && other.sent_at < sent_at {
                // On a shared link, all uploads go at about the same rate.
                let alike = (now - sent_at)
                    .mul_f64(other.on_the_way as f64 / bytes.max(LEAST_UPLOAD_BYTES) as f64);
                let due = other.upload_due.max(other.sent_at + 2 * alike);
                other
                    .overtaken
                    .get_or_insert((Stage::Received, *other.outrun_at.get_or_insert(now.max(due))));
            }
        }
    }

    /// The sendings that one of so many `bytes` can overtake. A much smaller batch is quicker anywhere.
    fn comparable_with(&mut self, bytes: usize) -> impl Iterator<Item = &mut Sending> {
        let flights =
            self.0.iter_mut().filter(move |it| it.bytes() <= 2 * bytes + SMALL_BATCH_BYTES);
        flights.flat_map(|it| &mut it.sendings)
    }

    /// Moves the sending of the flight at `place` on `call` to `stage`. If that is news, it returns
    /// the sending as it was. `overtakes_at` says from when one that was made at some time overtakes.
    pub fn reach(
        &mut self,
        now: Duration,
        place: usize,
        call: CallId,
        stage: Stage,
        overtakes_at: impl Fn(Duration) -> Duration,
    ) -> Option<Sending> {
        let Flight { sent_at, lane, .. } = self.0[place];
        let bytes = self.0[place].bytes();
        let sending =
            self.0[place].sendings.iter_mut().find(|it| it.call == call && it.stage < stage)?;
        let before = sending.clone();
        sending.stage = stage;
        if stage == Stage::Dispersed {
            sending.dispersed_at = now;
        }
        sending.overtaken.take_if(|(by, _)| *by <= stage);
        // Any of a batch's sendings may be the one that a block has taken, unless a proof names it.
        let is_own = stage == Stage::Certified || lane == Some(before.validator);
        let sent_at = sent_at.filter(|_| !is_own).unwrap_or(before.sent_at);
        let reached = stage.min(Stage::Parked);
        for other in self.comparable_with(bytes).filter(|_| stage >= Stage::Certified) {
            // If both uploads were slow, they have shared the gateway's own link.
            let is_behind =
                other.stage < reached && (before.was_prompt || other.stage > Stage::Sent);
            if other.call != call && other.sent_at < sent_at && is_behind {
                let (by, _) = other.overtaken.get_or_insert((reached, overtakes_at(sent_at)));
                *by = (*by).max(Stage::Certified);
            }
        }
        // The time behind the stream's own batches is not the carrier's fault.
        let queued = self.0.iter_mut().flat_map(|it| &mut it.sendings);
        for other in queued.filter(|it| it.call == call && it.stage == Stage::Received) {
            other.waits_since =
                if before.stage < Stage::Dispersed { now } else { other.waits_since };
        }
        Some(before)
    }

    /// Notes that the stream `call` has ended. What it has had certified still comes to count, if its
    /// carrier `is_believed`.
    pub fn note_closed(&mut self, now: Duration, call: CallId, is_believed: bool) {
        for flight in &mut self.0 {
            flight.written_off.retain(|it| *it != call);
            flight
                .sendings
                .retain(|it| it.call != call || (is_believed && it.stage >= Stage::Certified));
            for sending in flight.sendings.iter_mut().filter(|it| it.call == call) {
                sending.orphaned_at = Some(now);
            }
        }
    }

    /// Whether the flight at `place` must wait until those before it are dispersed. It may be what
    /// breaks its streams, and they would be lost with it each time.
    pub fn is_held_back(&self, place: usize) -> bool {
        let is_safe = |flight: &Flight| {
            flight.counted_at.is_some()
                || flight.sendings.iter().any(|it| it.stage >= Stage::Dispersed)
        };
        self.0[place].breaks > 1 && !self.0[..place].iter().all(is_safe)
    }

    /// Whether the stream `call` has been sent the first `count`, in order, as far as they have not
    /// counted. The next one then needs no parking there.
    pub fn are_in_line_on(&self, call: CallId, count: usize) -> bool {
        let mut open = self.0[..count].iter().filter(|it| it.counted_at.is_none());
        let next = |last: u64, flight: &Flight| {
            flight.sendings.iter().find(|it| it.call == call && it.end >= last).map(|it| it.end)
        };
        open.try_fold(0, next).is_some()
    }
}
