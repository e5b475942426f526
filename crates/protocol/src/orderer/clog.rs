//! Getting a log going again whose chunk stores are full of parked batches (rules X21 and S2).
//!
//! No validator votes for more than its store can hold. But a start can find more in it, if the budget
//! has been lowered, or an earlier release has filled it. No batch with bytes then gets its votes, each
//! lane waits behind one, and so no block comes that would end the parked batches' wait.
//! A validator in that state therefore seals only empty batches, which
//! need no room, until what was parked has left the list.

use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock};

use crate::env::Env;

/// A store that is only waiting for its next eviction has room again long before this.
const LEAST_STALL: Duration = Duration::from_secs(3);

/// The head at which the log stood still, while this validator is clearing what that lists.
#[derive(Default)]
pub(super) struct Clog(Option<BlockNumber>);

impl Clog {
    /// Whether the lane is to seal only empty batches now. No block has come since `unstalled_at`.
    pub fn is_clearing(
        &mut self,
        env: &mut Env,
        head: &FullBlock,
        unstalled_at: Duration,
        has_room: impl FnOnce() -> bool,
    ) -> bool {
        let last = self.0.unwrap_or(head.block.number);
        let is_clogged = head.parking.list().iter().any(|it| it.block <= last)
            && (self.0.is_some() || env.reached(unstalled_at + LEAST_STALL))
            && !has_room();
        self.0 = is_clogged.then_some(last);
        is_clogged
    }
}
