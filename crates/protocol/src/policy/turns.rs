//! Whose batch the lane takes next (rule X6).
//!
//! The validator's own batches and each client with signed batches have equal shares, by start-time fair
//! queuing. A small batch costs one turn, and a large one as many as the lane would have had
//! time for in its place. So a client that sends too much delays another by one batch at most. A client's streams take its turns in
//! rotation, so a takeover does not wait behind its gateway's uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_core::Account;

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
    /// When each busy sender last had a batch sealed, if it has, and of which account. A sender is busy
    /// while it has a batch waiting, and for a while after its last.
    busy: BTreeMap<Sender, (Option<Duration>, Option<Account>)>,
}

impl Turns {
    /// Notes who has a batch `waiting` now, and returns the one whose turn it is.
    pub fn next(&mut self, now: Duration, waiting: &BTreeSet<Sender>) -> Option<Sender> {
        let is_recent = |sealed_at: &Option<Duration>| sealed_at.is_some_and(|at| now < at + BUSY);
        self.busy.retain(|sender, (sealed_at, _)| waiting.contains(sender) || is_recent(sealed_at));
        waiting.iter().for_each(|sender| _ = self.busy.entry(*sender).or_default());
        let clients = BTreeSet::from_iter(self.busy.keys().map(client));
        self.next.retain(|client, _| clients.contains(client));
        waiting.iter().copied().min_by(|a, b| {
            self.turn_of(a).total_cmp(&self.turn_of(b)).then(self.busy[a].cmp(&self.busy[b]))
        })
    }

    /// A batch of `sender` has been sealed, which costs it `size` turns.
    pub fn on_sealed(
        &mut self,
        now: Duration,
        sender: Sender,
        account: Option<Account>,
        size: f64,
    ) {
        self.present = self.turn_of(&sender);
        self.next.insert(client(&sender), self.present + size.max(1.0));
        self.busy.insert(sender, (Some(now), account));
    }

    /// How many streams the validator's own batches share the lane with.
    pub fn busy_streams(&self) -> u32 {
        self.busy.keys().flatten().count() as u32
    }

    /// The account of the last batch of `stream`, while that is busy.
    pub fn account(&self, stream: StreamId) -> Option<Account> {
        self.busy.get(&Some(stream))?.1
    }

    fn turn_of(&self, sender: &Sender) -> f64 {
        self.next.get(&client(sender)).map_or(self.present, |next| next.max(self.present))
    }
}
