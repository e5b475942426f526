//! Credit for the peers from which answers are expected (rule B5).
//!
//! A peer sends a download only as far as it has credit, so the receiver paces all its sources
//! together. They get credit in turns. One that does not use its credit gets no more, and leaves the
//! downlink to the others. That also bounds what is under way when a link collapses. The credit that
//! is unspent then is taken back, or the sources would go on filling the link for seconds.

use std::collections::VecDeque;

use tidelog_core::NodeId;

use super::parameters::CREDIT_ROUND_TRIPS;
use super::per_peer::PerPeer;

/// Counts of the bytes of downloads on one connection.
#[derive(Clone, Default)]
struct Source {
    received: u64,
    granted: u64,
    /// The most that was ever granted. An honest source may not have heard that some was taken back.
    most_granted: u64,
    /// Where `received` will be once all that was asked for has come.
    expected: u64,
    /// What it sends in a round trip, at its recent rate.
    under_way: f64,
}

impl Source {
    /// How much more it may be granted, if that is worth a packet.
    fn room(&self, turn: usize) -> Option<u64> {
        let window = 2 * turn as u64 + (CREDIT_ROUND_TRIPS * self.under_way) as u64;
        let grant = self.expected.saturating_sub(self.granted).min(turn as u64);
        (grant > 0 && self.granted + grant <= self.received + window).then_some(grant)
    }
}

#[derive(Default)]
pub(super) struct Grants {
    sources: PerPeer<Source>,
    /// The sources that need more credit, in the order of their turns.
    line: VecDeque<NodeId>,
    /// The highest rate at which credit was given that may still be unspent.
    granted_at: f64,
}

impl Grants {
    pub fn expect(&mut self, from: NodeId, bytes: usize) {
        let source = &mut self.sources[from];
        let was_in_line = source.expected > source.granted;
        source.expected = source.received + bytes as u64;
        source.granted = source.granted.clamp(source.received, source.expected);
        match (was_in_line, source.expected > source.granted) {
            (false, true) => self.line.push_back(from),
            (true, false) => self.line.retain(|id| *id != from),
            _ => {}
        }
    }

    /// Whether an honest source could begin another part.
    pub fn has_credit(&self, from: NodeId) -> bool {
        let source = &self.sources[from];
        source.received < source.most_granted
    }

    /// How many sources owe an answer.
    pub fn busy_sources(&self) -> usize {
        self.sources.iter().filter(|(_, it)| it.received < it.expected).count()
    }

    /// Returns how many of the `bytes` came without credit.
    pub fn on_received(&mut self, from: NodeId, bytes: usize) -> usize {
        let source = &mut self.sources[from];
        let credit = source.granted.saturating_sub(source.received);
        source.received += bytes as u64;
        let was_in_line = source.expected > source.granted;
        source.granted = source.granted.max(source.received.min(source.expected));
        if was_in_line && source.granted == source.expected {
            self.line.retain(|id| *id != from);
        }
        (bytes as u64).saturating_sub(credit) as usize
    }

    /// Takes back all credit if the downlink's `rate` has fallen to a quarter since that was given.
    pub fn on_rate(&mut self, rate: f64) {
        self.granted_at = self.granted_at.max(rate);
        if 4.0 * rate < self.granted_at {
            self.granted_at = rate;
            for (id, source) in self.sources.iter_mut() {
                if source.granted >= source.expected && source.expected > source.received {
                    self.line.push_back(id);
                }
                source.granted = source.granted.min(source.received);
            }
        }
    }

    pub fn reset(&mut self, from: NodeId) {
        self.sources.remove(from);
        self.line.retain(|id| *id != from);
    }

    pub fn set_under_way(&mut self, from: NodeId, bytes: f64) {
        self.sources[from].under_way = bytes;
    }

    /// What has been received and granted, as a stamp tells them.
    pub fn counts(&self, from: NodeId) -> (u32, u32) {
        let source = &self.sources[from];
        (source.received as u32, source.granted as u32)
    }

    /// The place in the line of the source whose turn is next, and what it would be granted.
    pub fn next(&self, turn: usize) -> Option<(usize, u64)> {
        let mut places = self.line.iter().enumerate();
        places.find_map(|(place, id)| Some((place, self.sources[*id].room(turn)?)))
    }

    pub fn take_turn(&mut self, (place, grant): (usize, u64)) -> NodeId {
        let from = self.line.remove(place).expect("the place is in the line");
        let source = &mut self.sources[from];
        source.granted += grant;
        source.most_granted = source.most_granted.max(source.granted);
        if source.expected > source.granted {
            self.line.push_back(from);
        }
        from
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credit_is_taken_back_when_the_link_collapses_and_what_still_comes_is_unpaid() {
        let (mut grants, source) = (Grants::default(), NodeId(1));
        grants.on_rate(100.0);
        grants.expect(source, 8000);
        grants.take_turn(grants.next(8000).unwrap());
        grants.on_rate(50.0);
        assert_eq!((grants.on_received(source, 1000), grants.counts(source)), (0, (1000, 8000)));
        grants.on_rate(10.0);
        assert_eq!(grants.counts(source), (1000, 1000));
        assert_eq!(grants.on_received(source, 3000), 3000);
        assert_eq!(grants.next(8000), Some((0, 4000)));
        grants.on_received(source, 4000);
        assert!(grants.line.is_empty());
    }
}
