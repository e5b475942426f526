//! Which peers are too far behind to be sent repeats (rule V8).
//!
//! A connection loses nothing, so a message that is unanswered because its receiver is behind is
//! still on its way. A repeat would only lengthen that queue. The peer is pinged in its place, and
//! is sent all that it may lack once a pong shows that it has worked its queue off.

use std::time::Duration;

use tidelog_core::{ValidatorId, ValidatorSet};

#[derive(Default)]
pub(crate) struct Laggards {
    /// By seat: from when the peer is behind, unless its pong comes first.
    behind_from: Vec<Option<Duration>>,
    /// The peers that a repeat has left out.
    pub skipped: ValidatorSet,
}

impl Laggards {
    pub fn expect(&mut self, peer: ValidatorId, behind_from: Option<Duration>) {
        self.behind_from.resize(self.behind_from.len().max(peer.index() + 1), None);
        self.behind_from[peer.index()] = behind_from;
    }

    pub fn is_behind(&self, peer: ValidatorId, now: Duration) -> bool {
        self.behind_from.get(peer.index()).is_some_and(|from| from.is_some_and(|it| now >= it))
    }
}
