//! Which streams a writer keeps open (rule X22): those that it uses, its home's, a few to the nearest
//! quick ones, and two to validators that are too far away to fail with those.
//!
//! It finds the near ones by opening streams to many, a few at a time, and timing the first advice.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{CarryEvent, LaneSpeed, ValidatorId};

use super::network::Network;
use super::parameters::*;
use super::penalty::Penalty;
use super::speeds::{Speeds, Way};
use super::standing::Standing;
use super::stream::Stream;
use super::upload_times::UploadTimes;
use crate::calls::CallId;

#[derive(Clone, Debug, Default)]
pub struct Pool {
    /// At most one to each validator.
    streams: Vec<Stream>,
    /// Of every validator to which it has had a stream.
    standings: BTreeMap<ValidatorId, Standing>,
    /// What is held against all that have not served of late, since several have just withheld batches.
    /// The nearest may all lie, and to try each would cost a hedge for each.
    caution: Penalty,
    withholders: BTreeMap<ValidatorId, Duration>,
    /// When the streams are next compared with those that it wants.
    review_at: Duration,
    pub speeds: Speeds,
    pub upload_times: UploadTimes,
    /// The length of the last batch, which the spares should suit.
    pub batch_bytes: usize,
}

impl Pool {
    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    pub fn get(&self, call: CallId) -> Option<&Stream> {
        self.streams.iter().find(|it| it.id == call)
    }

    /// The stream `call`, with the times that its uploads go by and add to.
    pub fn get_mut(&mut self, call: CallId) -> Option<(&mut Stream, &mut UploadTimes)> {
        Some((self.streams.iter_mut().find(|it| it.id == call)?, &mut self.upload_times))
    }

    pub fn to(&self, validator: ValidatorId) -> Option<&Stream> {
        self.streams.iter().find(|it| it.validator == validator)
    }

    pub fn standing(&self, stream: &Stream) -> &Standing {
        &self.standings[&stream.validator]
    }

    pub fn standing_mut(&mut self, validator: ValidatorId) -> &mut Standing {
        self.standings.entry(validator).or_default()
    }

    /// What a batch can expect of `validator`, which states that `speed`.
    pub fn way(&self, now: Duration, validator: ValidatorId, speed: Option<LaneSpeed>) -> Way {
        self.speeds.way(speed, self.upload_times.seconds_per_byte(now, validator))
    }

    /// What is held against the carrier of `stream`. A hedge had better go to one that has just served.
    pub fn penalty(&self, now: Duration, stream: &Stream, is_hedge: bool) -> Duration {
        let Standing { penalty, served_at, .. } = self.standing(stream);
        // While a batch is held up, no later one counts in any lane.
        let latest = self.streams.iter().filter_map(|it| self.standing(it).served_at).max();
        let behind = served_at.zip(latest).map_or(Duration::MAX, |(own, latest)| latest - own);
        let caution = match is_hedge {
            true => behind.min(HEDGE_CAUTION),
            false => {
                self.caution.get(now) * u32::from(served_at.is_none_or(|at| at + MEMORY <= now))
            }
        };
        penalty.get(now) + caution
    }

    /// Notes that `validator` has held a batch up for so long, though it has then gone on.
    pub fn note_late(&mut self, now: Duration, validator: ValidatorId, delay: Duration) {
        let standing = self.standing_mut(validator);
        standing.penalty.nudge(now, delay);
        standing.comparisons = 0;
    }

    /// Notes that `validator` has not carried a batch.
    pub fn note_failed(&mut self, now: Duration, validator: ValidatorId) {
        let standing = self.standing_mut(validator);
        standing.penalty.raise(now, FAILURE_PENALTY);
        (standing.served_at, standing.comparisons) = (None, 0);
    }

    /// The same if it had the whole batch and kept answering, so that only a hedge has shown that.
    pub fn note_withheld(&mut self, now: Duration, validator: ValidatorId) {
        self.note_failed(now, validator);
        self.standing_mut(validator).is_suspect = true;
        self.withholders.retain(|_, at| now < *at + MEMORY);
        self.withholders.insert(validator, now);
        if self.withholders.len() >= WITHHOLDERS_FOR_CAUTION || self.caution.is_recent(now) {
            self.caution.raise(now, CAUTION);
        }
    }

    /// Notes that a batch which `validator` was sent at `sent_at` has counted in its lane.
    pub fn praise(&mut self, now: Duration, validator: ValidatorId, sent_at: Duration) {
        let standing = self.standing_mut(validator);
        standing.penalty.lower(sent_at);
        standing.is_suspect = false;
        standing.served_at = Some(now).filter(|_| standing.penalty.get(now) < CAUTION);
    }

    /// The stream to `validator`, which is opened if there is none.
    pub fn open(&mut self, now: Duration, network: &mut Network, validator: ValidatorId) -> CallId {
        if let Some(stream) = self.to(validator) {
            return stream.id;
        }
        self.standings.entry(validator).or_default();
        let stream = Stream::open(now, network, validator);
        let id = stream.id;
        self.streams.push(stream);
        id
    }

    pub fn close(&mut self, network: &mut Network, call: CallId) -> Option<Stream> {
        let stream = self.streams.extract_if(.., |it| it.id == call).next()?;
        network.close(call);
        self.review_at = Duration::ZERO;
        Some(stream)
    }

    /// Notes that the stream `call` has brought `event`, and returns its validator if it is open.
    pub fn hear(&mut self, now: Duration, call: CallId, event: &CarryEvent) -> Option<ValidatorId> {
        let stream = self.streams.iter_mut().find(|it| it.id == call)?;
        let (standing, silence) =
            (self.standings.get_mut(&stream.validator)?, now - stream.heard_at);
        if let CarryEvent::Advice(advice) = event {
            if stream.advice.replace(*advice).is_none() {
                standing.note_latency(now, now - stream.opened_at);
                // Home's stream is never opened anew, so one late first advice would count against it for good.
                let least = standing.latency.filter(|_| stream.is_home);
                stream.note_round_trip(least.unwrap_or(now - stream.opened_at) / 2);
                self.review_at = Duration::ZERO;
            }
            standing.silence.answered(silence);
            standing.speed = advice.speed.map(|it| (it, now));
        }
        stream.note_heard(now);
        self.upload_times.note_heard(now);
        Some(stream.validator)
    }

    /// Whether `stream` has been answered, and its carrier has not fallen silent since.
    pub fn is_alive(&self, now: Duration, stream: &Stream) -> bool {
        stream.advice.is_some() && now < self.silent_at(stream)
    }

    fn silent_at(&self, stream: &Stream) -> Duration {
        // A lost packet takes two round trips to come again.
        let repeated = (HEARD_EVERY + stream.round_trip() * 2).min(2 * SILENCE);
        stream.heard_at + self.standing(stream).silence.get().max(repeated)
    }

    /// When `stream` is given up in any case, since its connection may be what is dead.
    fn dead_at(&self, stream: &Stream) -> Duration {
        self.silent_at(stream) + RECONNECT_AFTER
    }

    /// The streams to give up for their silence. The fault may be the gateway's own link, so one
    /// that `is_busy` goes early only if another validator does answer.
    pub fn silent(&mut self, now: Duration, is_busy: impl Fn(CallId) -> bool) -> Vec<CallId> {
        let is_steady = |it: &Stream| self.is_alive(now, it) && it.steady_since + STEADY <= now;
        let is_heard = self.streams.iter().any(is_steady);
        let is_over = |it: &&Stream| match is_heard && it.advice.is_some() && is_busy(it.id) {
            true => self.silent_at(it) <= now,
            false => self.dead_at(it) <= now,
        };
        let silent =
            Vec::from_iter(self.streams.iter().filter(is_over).map(|it| (it.id, it.validator)));
        for (_, validator) in &silent {
            let silence = &mut self.standing_mut(*validator).silence;
            // Among those that answer, a long patience would only delay the next hedge.
            if !is_heard || silence.get() < LONGEST_SILENCE {
                silence.grow(SAVE_PATIENCE_STEP);
            }
        }
        silent.into_iter().map(|(call, _)| call).collect()
    }

    /// Opens the streams that it wants, and closes the others unless one `is_busy`.
    pub fn review(
        &mut self,
        now: Duration,
        network: &mut Network,
        is_busy: impl Fn(CallId) -> bool,
    ) {
        if now < self.review_at && !self.streams.is_empty() {
            return;
        }
        self.speeds = Speeds::among(self.streams.iter().filter_map(|it| it.advice?.speed));
        self.upload_times.review(now, network.home());
        self.streams.iter_mut().for_each(|it| it.cool(now));
        let is_used =
            |it: &Stream| is_busy(it.id) || it.used_at.is_some_and(|at| now < at + MEMORY);
        let spares = self.spares(now, network, is_used);
        let is_kept = |it: &Stream| {
            let is_spare = spares.contains(&it.validator) && now < self.standing(it).survey_at;
            let is_wanted = it.validator == network.home() || is_spare;
            is_wanted || it.advice.is_none() || is_used(it)
        };
        for call in Vec::from_iter(self.streams.iter().filter(|it| !is_kept(it)).map(|it| it.id)) {
            self.close(network, call);
        }
        let unanswered = self.streams.iter().filter(|it| it.advice.is_none()).count();
        let surveyed = self.unsurveyed(now, network).take(SURVEY_WIDTH.saturating_sub(unanswered));
        for validator in Vec::from_iter([network.home()].into_iter().chain(spares).chain(surveyed))
        {
            if !network.is_resting(now, validator) {
                self.open(now, network, validator);
            }
        }
        // After an outage, or beyond those that are surveyed, anybody will do.
        if !self.streams.iter().any(|it| self.is_alive(now, it)) {
            let mut open = Vec::from_iter(self.streams.iter().map(|it| it.validator));
            while open.len() < NEAR_SPARES
                && let Some(validator) = network.choose(now, None, &open)
            {
                self.open(now, network, validator);
                open.push(validator);
            }
        }
        self.review_at = now + REVIEW_EVERY;
    }

    /// The validators to which it wants streams besides home and those that are in use.
    fn spares(
        &self,
        now: Duration,
        network: &Network,
        is_used: impl Fn(&Stream) -> bool,
    ) -> Vec<ValidatorId> {
        let is_free = |id: ValidatorId| {
            id != network.home()
                && !self.to(id).is_some_and(|it| is_used(it) || it.has_given_notice())
        };
        let present = self.standings.iter().filter(|(id, it)| is_free(**id) && !it.is_absent(now));
        let cost = |id: ValidatorId, it: &Standing| {
            let speed = it.speed.filter(|(_, at)| now < *at + SPEED_MEMORY).map(|(it, _)| it);
            let way = self.way(now, id, speed);
            let slowness = way.upload(self.batch_bytes)
                + way.dispersal(self.batch_bytes)
                + self.speeds.lag(speed);
            let change = AWAY * u32::from(self.to(id).is_none());
            Some(it.latency? + it.penalty.get(now) + slowness + change)
        };
        let mut known = Vec::from_iter(present.filter_map(|(id, it)| Some((cost(*id, it)?, *id))));
        known.sort_unstable();
        let mut spares = Vec::<(Duration, ValidatorId)>::new();
        for (cost, id) in known {
            let is_beyond = spares.last().is_some_and(|(last, _)| *last + MUCH_FURTHER < cost);
            if spares.len() < NEAR_SPARES || (is_beyond && spares.len() < NEAR_SPARES + FAR_SPARES)
            {
                spares.push((cost, id));
            }
        }
        spares.into_iter().map(|(_, id)| id).collect()
    }

    /// Those whose distance it should measure, or measure again.
    fn unsurveyed(&self, now: Duration, network: &Network) -> impl Iterator<Item = ValidatorId> {
        let is_due = move |it: &Standing| it.survey_at <= now && !it.is_absent(now);
        let is_wanted = move |id: &ValidatorId| {
            self.to(*id).is_none() && self.standings.get(id).is_none_or(is_due)
        };
        // A firm that needs many lanes had better know all the near ones.
        let used = self.streams.iter().filter(|it| it.used_at.is_some()).count();
        let count = if used > NEAR_SPARES { usize::MAX } else { SURVEYED };
        network.others().take(count).filter(is_wanted)
    }

    /// The times at which something may become due. The carriers' advice wakes it for the rest.
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        let used = self.streams.iter().filter(|it| it.used_at.is_some());
        used.map(|it| self.silent_at(it)).chain(self.streams.iter().map(|it| self.dead_at(it)))
    }
}
