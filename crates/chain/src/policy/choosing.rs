//! Which carrier gets the next batch (rule X22).
//!
//! Each has a **cost**, which is about how much later the batch would count there than at an idle
//! home with a perfect link. It is predicted from what carriers [say](super::speeds) of their lanes, and
//! from the account's own batches in them. Measured times only ever raise it, when they are clearly
//! late, so the noise of a busy machine moves nobody.
//!
//! A batch counts only after all earlier ones of its account, and so waits for the worst lane in use.
//! A small firm therefore keeps to one lane, and a large one takes a further lane only for a queue.

use std::time::Duration;

use tidelog_core::Room;

use super::flights::{Flights, Sending, Stage};
use super::network::Network;
use super::parameters::*;
use super::pool::Pool;
use super::speeds::Way;
use super::stream::Stream;
use crate::window::WINDOW;

/// The keys that a writer has in no batch.
#[derive(Clone, Copy, Debug)]
pub struct Unsigned {
    /// Since when the oldest has waited.
    pub since: Duration,
    pub count: usize,
    pub mean_bytes: usize,
}

/// All that the choice depends on.
pub struct Choice<'a> {
    pub now: Duration,
    pub network: &'a Network,
    pub pool: &'a Pool,
    pub flights: &'a Flights,
    /// How long a certificate and a proof have lately taken.
    pub usual_certificate: Duration,
    pub usual_save: Duration,
    pub unevenness: Duration,
    /// What the account may have parked.
    pub room: Room,
}

impl<'a> Choice<'a> {
    /// The stream for a new batch of these `unsigned` keys, unless it is better to wait.
    pub fn for_keys(
        &self,
        unsigned: &Unsigned,
        is_fit: impl Fn(&Stream) -> bool,
    ) -> Option<&'a Stream> {
        let bytes = unsigned.count.saturating_mul(unsigned.mean_bytes);
        let size = |stream: &Stream| bytes.min(self.most_bytes(stream));
        let share = |stream: &Stream, most_bytes: usize| {
            let by_count = advised_size(stream).1 as f64 / unsigned.count as f64;
            (most_bytes as f64 / bytes as f64).min(by_count).min(1.0)
        };
        let best_share = self.usable().map(|it| share(it, size(it))).fold(f64::EPSILON, f64::max);
        let waited = self.now - unsigned.since;
        let largest = self.usable().map(|it| self.suitable_bytes(it)).max()?;
        let elsewhere = AWAY + FURTHER_LANE + self.pool.speeds.dispersal(None, bytes.min(largest));
        let cost = |stream: &Stream| {
            // The keys that do not fit go on waiting, and have yet to be dispersed elsewhere. Once
            // few more batches may be unanswered, a small one takes the place of a large one.
            let shortfall = match self.is_window_tight() {
                true => waited
                    .min(LONGEST_SHORTFALL)
                    .mul_f64(1.0 - share(stream, size(stream)) / best_share),
                false => {
                    (waited + elsewhere).mul_f64(1.0 - share(stream, self.suitable_bytes(stream)))
                }
            };
            // The batch grows while it waits for the lane's quota.
            let wait = self.pool.standing(stream).has_quota_at().saturating_sub(self.now);
            let growth = 1.0 + wait.div_duration_f64(waited.max(2 * BACKLOG_SPACING));
            // A cold lane gets a small batch first, which must not make it look cheap. It is
            // tried for a backlog, or for a clear gain.
            let suitable = bytes.min(self.suitable_bytes(stream));
            let is_cold = size(stream) < suitable && !stream.is_home;
            let trial = FURTHER_LANE * u32::from(is_cold && waited < CARRYING_TIME);
            // Nor must a collapsed lane, of which each batch is tiny.
            let judged = suitable.max(bytes.min(STREAM_BYTES));
            self.cost(stream, (judged as f64 * growth) as usize, false) + shortfall + trial
        };
        let place = self.flights.0.len();
        let best = self.best(place, size, &is_fit, cost)?;
        // Lanes that are about as good take turns. A stated rate is often a third too high, and
        // batches that follow each other closely then overflow the lane's link. To say that it is
        // quicker than a good lane earns no more turns, or two liars would hold most of the batches.
        let boast =
            self.pool.speeds.dispersal(None, bytes).saturating_sub(self.way(best).dispersal(bytes));
        let (its_rest, most) = (self.rest(best, bytes), cost(best) + AS_GOOD + boast);
        let rested = self.usable().filter(|it| self.rest(it, bytes) < its_rest && is_fit(it));
        let as_good = rested
            .filter(|it| it.is_far() <= best.is_far() && size(it) == bytes && cost(it) <= most);
        let ready = as_good.filter(|it| self.waits(place, bytes, it).is_none());
        ready.min_by_key(|it| (self.rest(it, bytes), cost(it))).or(Some(best))
    }

    /// For how much longer the lane of `stream` should rest from the account's last batch. One that is
    /// not in use counts as resting from so many `bytes`, so that only a heavy load takes it.
    fn rest(&self, stream: &Stream, bytes: usize) -> Duration {
        let way = self.way(stream);
        let dispersal = |bytes| way.dispersal(bytes).max(self.pool.speeds.dispersal(None, bytes));
        let ends = self.flights.on(stream.id).map(|it| it.sent_at + dispersal(it.bytes) * TURN);
        let unused = dispersal(bytes) * FURTHER_TURN * u32::from(!stream.is_home);
        ends.max().map_or(unused, |end| end.saturating_sub(self.now))
    }

    /// The same for another sending of the flight at `place`.
    pub fn for_flight(&self, place: usize) -> Option<&'a Stream> {
        let size = |_: &Stream| self.flights.0[place].bytes();
        self.best(place, size, |it| self.may_take(place, it), |it| self.cost(it, size(it), true))
    }

    /// The best stream that lacks the oldest flight, whether or not it has room.
    pub fn for_oldest(&self) -> Option<&'a Stream> {
        self.usable()
            .filter(|it| self.may_take(0, it))
            .min_by_key(|it| self.cost(it, self.flights.0[0].bytes(), true))
    }

    /// The most bytes that a new batch for `stream` should have.
    pub fn most_bytes(&self, stream: &Stream) -> usize {
        let standing = self.pool.standing(stream);
        let lane = standing.warm_bytes(self.network.len());
        let lane = match stream.is_far() || standing.has_failed() {
            true => lane * LANE_GROWTH,
            false => (lane * UPLOAD_GROWTH).max(FIRST_NEAR_BYTES),
        };
        let growth = if self.pool.upload_times.is_link_known() { UPLOAD_GROWTH } else { 1 };
        let upload = (stream.warm_bytes * UPLOAD_GROWTH).max(FIRST_UPLOAD_BYTES * growth);
        self.suitable_bytes(stream).min(lane).min(upload)
    }

    /// What the lane of `stream` receives and disperses in the time that all lanes have for a batch.
    /// So a thin lane's batch holds up no later one.
    fn suitable_bytes(&self, stream: &Stream) -> usize {
        let time =
            CARRYING_TIME.max(self.usual_save.mul_f64(CARRYING_SHARE)).max(2 * stream.interval());
        advised_size(stream).0.min(self.way(stream).bytes_in(time).max(LEAST_UPLOAD_BYTES))
    }

    fn way(&self, stream: &Stream) -> Way {
        self.pool.way(self.now, stream.validator, stream.advice.and_then(|it| it.speed))
    }

    /// Whether three quarters as many batches are unanswered as may be.
    fn is_window_tight(&self) -> bool {
        self.flights.0.len() >= WINDOW * 3 / 4
    }

    fn may_take(&self, place: usize, stream: &Stream) -> bool {
        let flight = &self.flights.0[place];
        !flight.is_at(stream.validator) && !flight.refusers.contains(&stream.validator)
    }

    fn usable(&self) -> impl Iterator<Item = &'a Stream> {
        self.pool.streams().iter().filter(|it| {
            self.pool.is_alive(self.now, it) && !self.network.is_resting(self.now, it.validator)
        })
    }

    /// The cheapest stream for a batch at `place` in the chain, if that has room.
    fn best(
        &self,
        place: usize,
        size: impl Fn(&Stream) -> usize,
        is_fit: impl Fn(&Stream) -> bool,
        cost: impl Fn(&Stream) -> Duration,
    ) -> Option<&'a Stream> {
        let offers = self.usable().filter(|it| is_fit(it));
        let offers = offers.map(|it| (self.waits(place, size(it), it), it));
        let (waits, stream) =
            offers.min_by_key(|(waits, it)| cost(it) + waits.unwrap_or_default())?;
        waits.is_none().then_some(stream)
    }

    /// What it costs to wait for `stream`, unless that can take so many `bytes` at `place` now.
    fn waits(&self, place: usize, bytes: usize, stream: &Stream) -> Option<Duration> {
        let is_free =
            self.has_room(stream) && (place == 0 || !self.is_own_link_full(stream, bytes));
        let may_follow = self.may_follow(place, bytes, stream);
        // A batch that is signed already may as well wait in the lane.
        let has_quota =
            place < self.flights.0.len() || self.pool.standing(stream).has_quota_at() <= self.now;
        let waits = FULL * u32::from(!is_free) + OUT_OF_LINE * u32::from(!may_follow);
        (!is_free || !may_follow || !has_quota).then_some(waits)
    }

    fn has_room(&self, stream: &Stream) -> bool {
        let queued = self.flights.on(stream.id).filter(|it| it.stage == Stage::Received);
        let is_on_trial = self.pool.standing(stream).is_suspect && self.flights.uses(stream.id);
        queued.count() < MOST_QUEUED
            && stream.has_room(self.now, self.suitable_bytes(stream))
            && self.way(stream).upload(stream.on_the_way()) <= CARRYING_TIME
            && !is_on_trial
    }

    /// Whether a batch of so many `bytes` at `place` will count if it goes on `stream`. Unless it is
    /// behind all its predecessors there, all that follow the first which is not well ahead may have
    /// to be parked (rule X21).
    fn may_follow(&self, place: usize, bytes: usize, stream: &Stream) -> bool {
        let open = self.flights.0[..place].iter().filter(|it| it.counted_at.is_none());
        let at_risk = open.skip_while(|it| self.room.batches > 0 && it.is_well_ahead(self.now));
        let lengths = at_risk.map(|it| it.bytes()).chain([bytes]).skip(1);
        self.room.holds(lengths.map(|it| it as u32))
            || self.flights.are_in_line_on(stream.id, place)
    }

    /// Whether an upload of so many `bytes` to `next` would only share the gateway's own link with
    /// those to other carriers.
    fn is_own_link_full(&self, next: &Stream, bytes: usize) -> bool {
        let is_uploading = |stream: &&Stream| {
            let mut uploads = self.flights.on(stream.id).filter(|it| it.stage == Stage::Sent);
            stream.late_at().is_some() && uploads.all(|it| it.overtaken.is_none())
        };
        let uploading = Vec::from_iter(self.usable().filter(is_uploading));
        let late = uploading.iter().filter(|it| it.late_at() <= Some(self.now)).count();
        let others = uploading.iter().filter(|it| it.id != next.id).count();
        // Bytes for a far carrier spend a part of their time beyond the own link.
        let queued = |it: &&Stream| {
            it.on_the_way() as f64 * OWN_QUEUE.div_duration_f64(OWN_QUEUE + it.round_trip())
        };
        // Several connections lose packets on a thin link, however little each has to send.
        let least = STREAM_BYTES as f64 * f64::from(self.pool.upload_times.is_link_known());
        let queue =
            uploading.iter().map(|it| queued(it).max(least)).sum::<f64>() + least.max(bytes as f64);
        let fits = queue <= self.pool.upload_times.own_queue_bytes(self.now);
        // Only a second stream can show whether a lone late upload is its carrier's fault.
        late >= MOST_LATE_STREAMS || !(fits || others == 0 || (others, late) == (1, 1))
    }

    fn cost(&self, stream: &Stream, bytes: usize, is_hedge: bool) -> Duration {
        let further = FURTHER_LANE * u32::from(!self.flights.uses(stream.id));
        let away = match stream.validator == self.network.home() {
            true => Duration::ZERO,
            false => AWAY + stream.round_trip() + further,
        };
        away + self.finish(stream, bytes)
            + self.lateness(stream) * LATENESS_WEIGHT
            + self.pool.penalty(self.now, stream, is_hedge)
            + NOTICE * u32::from(stream.has_given_notice())
    }

    /// How soon the lane of `stream` would have dispersed so many `bytes`, by what its carrier says and
    /// its uploads have shown.
    fn finish(&self, stream: &Stream, bytes: usize) -> Duration {
        let (now, speeds, standing) = (self.now, self.pool.speeds, self.pool.standing(stream));
        let (way, speed) = (self.way(stream), stream.advice.and_then(|it| it.speed));
        // A carrier's word that it has dispersed a batch does not shorten this, or a liar would get all.
        let free_at = self.flights.on(stream.id).fold(Duration::ZERO, |free_at, it| {
            let dispersal = way.dispersal(it.bytes);
            // One that it still holds after its time will take as long again.
            let overdue = now.saturating_sub(it.waits_since + dispersal);
            let held_until = (now + overdue) * u32::from(it.stage == Stage::Received);
            (free_at.max(it.sent_at) + dispersal).max(held_until)
        });
        let wait = free_at.max(standing.has_quota_at()).saturating_sub(now);
        // Where the quota spaces the batches further apart, each key waits longer for its own.
        let spacing = standing.pace().saturating_sub(stream.interval()) / 2;
        let upload = stream.slow_start(bytes) / 2 + way.upload(bytes);
        upload + wait + spacing + way.dispersal(bytes) + speeds.lag(speed)
    }

    /// By how much the latest sending on `stream` is overdue or overtaken.
    fn lateness(&self, stream: &Stream) -> Duration {
        let sendings = self.flights.on(stream.id);
        let late_at = sendings.filter_map(|it| self.late_at(it)).chain(stream.late_at()).min();
        late_at.map_or(Duration::ZERO, |at| self.now.saturating_sub(at))
    }

    /// From when `sending` is a reason to give the next batch to somebody else.
    fn late_at(&self, sending: &Sending) -> Option<Duration> {
        let usual = match sending.stage {
            Stage::Parked | Stage::Counted => None,
            Stage::Certified => Some(self.usual_save + SAVE_SLACK + self.unevenness),
            _ => Some(self.usual_certificate + CERTIFICATE_SLACK),
        };
        let due = usual.map(|it| sending.sent_at + sending.grace + it);
        due.into_iter().chain(sending.overtaken.map(|(_, at)| at)).min()
    }
}

/// The bytes and the keys that the carrier of `stream` wants in a batch at most.
pub fn advised_size(stream: &Stream) -> (usize, usize) {
    stream.advice.map_or((0, 0), |it| (it.bytes.min(it.largest_bytes) as usize, it.count as usize))
}
