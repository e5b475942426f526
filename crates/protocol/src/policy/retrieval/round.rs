//! One round of a mirror's requests for chunks that it has had notice of (rule U4).
//!
//! Validators are ranked for each batch by a cost: the time until they would have sent its chunk
//! after all that they owe, and a handicap if they have had a queue of their own or their uplink is
//! needed for payments. So the chunks of a round spread over more validators as the quickest fill up,
//! before any of those has been late.

use std::mem;
use std::time::Duration;

use tidelog_core::ValidatorId;

use super::sources::{Forecast, Sources};
use crate::policy::parameters::retrieval::prefetch::*;
use crate::wire::retrieval::{ANSWER_BYTES, BatchName, NAMES, Question};

/// How long a validator has lately taken to answer, and when it last did.
#[derive(Clone, Copy, Default)]
pub(super) struct Delay {
    took: Duration,
    at: Duration,
}

impl Delay {
    pub fn add(&mut self, now: Duration, took: Duration) {
        let took = if self.took.is_zero() { took } else { (3 * self.took + took) / 4 };
        *self = Self { took, at: now };
    }

    /// A queue is slowly forgotten, or the validator would never be asked again.
    fn queue(&self, now: Duration, distance: Duration) -> Duration {
        self.took
            .saturating_sub(distance)
            .mul_f64((-(now - self.at).div_duration_f64(MEMORY)).exp())
    }
}

/// A validator that can be asked in this round, and what for so far.
pub(super) struct Draft {
    pub seat: ValidatorId,
    pub forecast: Forecast,
    /// For the batch that was [ranked](Round::rank) last.
    pub cost: Duration,
    distance: Duration,
    queue: Duration,
    names: Vec<BatchName>,
    bytes: usize,
}

impl Draft {
    /// `false` if the validator has as many requests as it may.
    pub fn add(
        &mut self,
        now: Duration,
        name: BatchName,
        weight: usize,
        sources: &mut Sources,
    ) -> bool {
        if self.bytes + weight > ANSWER_BYTES || self.names.len() == NAMES {
            self.send(now, sources);
        }
        if self.forecast.room > 0 {
            self.names.push(name);
            self.bytes += weight;
            self.forecast.add(weight);
        }
        self.forecast.room > 0
    }

    pub fn send(&mut self, now: Duration, sources: &mut Sources) {
        if !self.names.is_empty() {
            let (names, bytes) = (mem::take(&mut self.names), mem::take(&mut self.bytes) as u32);
            sources.ask(now, self.seat.into(), Question::Unordered { names, bytes }, 0);
            self.forecast.room -= 1;
        }
    }
}

pub(super) struct Round {
    /// Once [ranked](Self::rank), the cheapest are first, and suspects last.
    pub drafts: Vec<Draft>,
    /// That of the median validator.
    pub usual_distance: Duration,
    /// Whether more than a quarter of the validators show a long queue. Only so many need have been asked.
    pub is_congested: bool,
    /// For each validator, how long a chunk that was asked of it is counted on.
    pub patience: Vec<Duration>,
}

impl Round {
    pub fn new(now: Duration, delays: &[Delay], sources: &Sources) -> Self {
        let draft = |forecast: Forecast| {
            let seat = forecast.peer.seat()?;
            let (distance, waited) = sources.distance_and_wait(now, seat);
            let queue =
                delays[seat.index()].queue(now, distance).max(waited.saturating_sub(distance));
            let (cost, names, bytes) = Default::default();
            Some(Draft { seat, forecast, cost, distance, queue, names, bytes })
        };
        let mut drafts = Vec::from_iter(sources.forecasts(now).into_iter().filter_map(draft));
        let middle = drafts.len() / 2;
        let mut queues = Vec::from_iter(drafts.iter().map(|it| it.queue));
        let is_congested = 4 * queues.iter().filter(|it| **it > FULL).count() > queues.len();
        // Liars alone cannot cause the queue that half of all show, so it is taken for the own link's.
        let shared_queue = *queues.select_nth_unstable(middle).1;
        for it in &mut drafts {
            it.forecast.handicap += it.queue.saturating_sub(shared_queue) * QUEUE_WEIGHT;
            // One that has not been asked lately shows no queue, but its chunks would meet the shared one too.
            it.queue = it.queue.max(shared_queue);
        }
        let mut distances = Vec::from_iter(drafts.iter().map(|it| it.distance));
        let usual_distance = *distances.select_nth_unstable(middle).1;
        let mut patience = vec![Duration::ZERO; delays.len()];
        for it in &drafts {
            let distance = it.distance.max(usual_distance);
            patience[it.seat.index()] =
                distance.mul_f64(PATIENCE.0) + shared_queue.mul_f64(PATIENCE.1) + SLACK;
        }
        Self { usual_distance, drafts, is_congested, patience }
    }

    /// Sorts the drafts for a chunk of this `weight`, and returns the cost of the median one.
    pub fn rank(&mut self, weight: usize) -> Duration {
        for it in &mut self.drafts {
            // Its rate is a mean over seconds, and does not show at once that it has stopped.
            let time = Duration::from_secs_f64(it.forecast.finish(weight));
            it.cost = time.max(it.distance + it.queue) + it.forecast.handicap;
        }
        self.drafts.sort_by_key(|it| (it.forecast.is_suspect, it.cost));
        self.drafts[self.drafts.len() / 2].cost
    }
}
