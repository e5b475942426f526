//! Whose batch the lane takes next (rule X6).
//!
//! The validator's own batches and each client with signed batches have equal shares, by start-time fair
//! queuing. A small batch costs one turn, and a large one as many as the lane would have had
//! time for in its place. So a client that sends too much delays another by one batch at most. A client's streams take its turns in
//! rotation, so a takeover does not wait behind its gateway's uploads.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use super::parameters::ordering::batch_timer::BUSY;
use crate::carry::StreamId;

/// A stream of signed batches, or with `None` the validator itself.
pub(super) type Sender = Option<StreamId>;

fn client(sender: &Sender) -> Option<u64> {
    sender.map(|stream| stream.client)
}

#[derive(Default)]
pub(super) struct Turns {
    /// The turn that is being served.
    present: f64,
    /// Each busy client's next turn.
    next: BTreeMap<Option<u64>, f64>,
    /// When each busy sender last had a batch sealed, if it has. A sender is busy while it has a batch waiting,
    /// and for a while after its last.
    busy: BTreeMap<Sender, Option<Duration>>,
    /// The batches that were sealed while their senders count as busy: when, whose, and their bytes.
    recent: VecDeque<(Duration, Sender, u32)>,
}

impl Turns {
    /// Notes who has a batch `waiting` now, and returns the one whose turn it is.
    pub fn next(&mut self, now: Duration, waiting: &BTreeSet<Sender>) -> Option<Sender> {
        let is_recent = |sealed_at: &Option<Duration>| sealed_at.is_some_and(|at| now < at + BUSY);
        self.busy.retain(|sender, sealed_at| waiting.contains(sender) || is_recent(sealed_at));
        waiting.iter().for_each(|sender| _ = self.busy.entry(*sender).or_default());
        let clients = BTreeSet::from_iter(self.busy.keys().map(client));
        self.next.retain(|client, _| clients.contains(client));
        waiting.iter().copied().min_by(|a, b| {
            self.turn_of(a).total_cmp(&self.turn_of(b)).then(self.busy[a].cmp(&self.busy[b]))
        })
    }

    /// A batch of `sender` has been sealed, whose `bytes` cost it `size` turns.
    pub fn on_sealed(&mut self, now: Duration, sender: Sender, bytes: u32, size: f64) {
        while self.recent.pop_front_if(|(at, ..)| *at + BUSY <= now).is_some() {}
        self.recent.push_back((now, sender, bytes));
        self.present = self.turn_of(&sender);
        self.next.insert(client(&sender), self.present + size.max(1.0));
        self.busy.insert(sender, Some(now));
    }

    /// One in how many of the lane's batches is that of `sender`, if it and all busy ones keep sending.
    pub fn one_in(&self, sender: Sender) -> u32 {
        let others = || self.busy.keys().filter(|other| **other != sender);
        let (own, foreign): (Vec<_>, _) =
            others().map(client).partition(|it| *it == client(&sender));
        ((own.len() + 1) * (BTreeSet::from_iter(foreign).len() + 1)) as u32
    }

    /// How much of the lane's `rate` in bytes a second `sender` could have: its share, or all that the others leave.
    pub fn rate_for(&self, now: Duration, sender: Sender, rate: f64) -> f64 {
        let others = self.recent.iter().filter(|(at, of, _)| *of != sender && now < *at + BUSY);
        let used = others.map(|(.., bytes)| f64::from(*bytes)).sum::<f64>() / BUSY.as_secs_f64();
        (rate - used).max(rate / f64::from(self.one_in(sender)))
    }

    fn turn_of(&self, sender: &Sender) -> f64 {
        self.next.get(&client(sender)).map_or(self.present, |next| next.max(self.present))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_may_have_what_the_others_leave_and_at_least_its_share() {
        let (mut turns, now) = (Turns::default(), Duration::ZERO);
        let [light, heavy] = [1, 2].map(|client| Some(StreamId { client, number: 0 }));
        turns.on_sealed(now, light, 200, 1.0);
        turns.on_sealed(now, heavy, 1600, 1.0);
        assert_eq!([light, heavy].map(|it| turns.rate_for(now, it, 1000.0)), [500.0, 900.0]);
    }

    #[test]
    fn in_a_full_lane_the_streams_of_one_client_divide_its_share() {
        let (mut turns, now) = (Turns::default(), Duration::ZERO);
        let streams = [(1, 0), (2, 1), (2, 2), (2, 3)]
            .map(|(client, number)| Some(StreamId { client, number }));
        streams.into_iter().chain([None]).for_each(|it| turns.on_sealed(now, it, 1000, 1.0));
        assert_eq!(streams.map(|it| turns.rate_for(now, it, 900.0)), [300.0, 100.0, 100.0, 100.0]);
    }
}
