//! Leaving a carrier that has given *notice*: its lane will end or pause at a handover (rules X7 and H14).
//!
//! What it has sealed is mostly ordered before that. Sent again, each of those batches would take a turn of the next lane
//! for nothing. So the gateway signs no more, finds another carrier, and moves once they are answered.

use std::time::Duration;

use super::network::Network;
use super::parameters::{CANDIDATES, HANDOVER_TIME, LONGEST_HOLD, SURVEYED, WORTH_MOVING};
use super::stream::Stream;
use super::survey::Survey;

#[derive(Clone, Debug, Default)]
pub struct Notice {
    /// When the present carrier gave it, and how many others have been asked since.
    since: Option<Duration>,
    asked: usize,
    /// When the handover of the last notice should be over.
    settles_at: Duration,
    /// Nearest first.
    pub candidates: Vec<Stream>,
}

impl Notice {
    /// Returns the next carrier, once it is time to move.
    pub fn advance(
        &mut self,
        now: Duration,
        network: &mut Network,
        survey: &Survey,
        carrier: &Stream,
    ) -> Option<Stream> {
        // It cannot be taken back, or a liar could excuse any backlog by brief notices.
        if !carrier.has_given_notice() && self.candidates.is_empty() {
            self.close(network);
            return None;
        }
        let since = *self.since.get_or_insert(now);
        self.settles_at = since + HANDOVER_TIME;
        let is_late = since + LONGEST_HOLD <= now;
        let is_useless =
            |it: &mut Stream| it.has_given_notice() || (is_late && it.advice.is_none());
        self.candidates.extract_if(.., is_useless).for_each(|it| network.close(it.id));
        while !is_late
            && self.candidates.len() < CANDIDATES
            && self.asked < SURVEYED.min(network.len())
        {
            let busy =
                Vec::from_iter(self.candidates.iter().chain([carrier]).map(|it| it.validator));
            let near = survey.nearest().filter(|it| *it != carrier.validator).nth(self.asked);
            let chosen = network.choose(now, near, &busy);
            self.candidates.extend(chosen.map(|it| Stream::open(now, network, it)));
            self.asked += 1;
        }
        (is_late || !carrier.awaits_order()).then(|| self.take(carrier.sent_rate(now)))?
    }

    /// The nearest candidate that has room for this `load`, or else the one that has most.
    pub fn take(&mut self, load: f64) -> Option<Stream> {
        let offers = self.candidates.iter().enumerate().filter(|(_, it)| it.advice.is_some());
        let (place, _) =
            offers.rev().max_by_key(|(_, it)| it.capacity().min(WORTH_MOVING * load) as u64)?;
        Some(self.candidates.remove(place))
    }

    /// Whether the chain is about to leave `carrier` in this way.
    pub fn is_leaving(&self, carrier: &Stream) -> bool {
        carrier.has_given_notice() && (self.since.is_none() || !self.candidates.is_empty())
    }

    /// Whether keys would pile up at any carrier now, so that a further move would only cost time.
    pub fn explains_backlog(&self, now: Duration) -> bool {
        now < self.settles_at
    }

    /// Until when nothing more should be signed. A gateway that no other validator admits goes on at once.
    pub fn holds_until(&self) -> Option<Duration> {
        Some(self.since.filter(|_| !self.candidates.is_empty())? + LONGEST_HOLD)
    }

    pub fn close(&mut self, network: &mut Network) {
        (self.since, self.asked) = (None, 0);
        self.candidates.drain(..).for_each(|it| network.close(it.id));
    }
}
