//! Which validators are too slow, and when what they owe is sent elsewhere.
//!
//! Age alone is no reason: if the whole cluster is slow, or the client's own link, sending everything
//! again only doubles the load. So, like TCP's RACK, this waits until something younger is saved.
//!
//! A validator is *overtaken*, and banned, while it owes a transaction that is older than a saved one
//! by [`MARGIN`] and by as much as that one took. It is *given up*, and all that it owes is sent elsewhere,
//!
//! 1. if it is silent, and anything younger than what it owes has been saved,
//! 2. if it is overtaken, has since given no receipt for its grace, and others take all that is new, or
//! 3. if it is [`PATIENCE`] times as far behind as makes it overtaken.
//!
//! One that is not silent may take [`HANDFUL_WAIT`] over a [`HANDFUL`] that it is still delivering, or over
//! the transaction with which it is to prove itself.
//!
//! The first two are quick, and so can be wrong. They are used only while all earlier copies are
//! paid for by what has been saved. The third is the longest that a liar can hold a transaction.

use std::time::Instant;

use super::parameters::*;
use super::route::Stream;
use super::state::{HOME, State};

#[derive(Default)]
pub(super) struct LossDetection {
    /// When the youngest saved transaction was sent.
    youngest_saved: Option<Instant>,
    /// Whoever owes a transaction that was sent before this is overtaken.
    horizon: Option<Instant>,
    /// Whoever owes one from before this is far behind.
    far_horizon: Option<Instant>,
    /// What has been saved, less the price of the copies.
    balance_bytes: i64,
}

impl LossDetection {
    /// So many `bytes` that were `sent` then are saved `now`. Returns whether that is in good time.
    pub fn saved(&mut self, now: Instant, sent: Instant, bytes: usize) -> bool {
        self.balance_bytes = (self.balance_bytes + bytes as i64).min(SAVINGS_BYTES as i64);
        self.youngest_saved = self.youngest_saved.max(Some(sent));
        // The slower the cluster is, the more its validators differ.
        let margin = MARGIN.max(now - sent);
        self.horizon = self.horizon.max(sent.checked_sub(margin));
        self.far_horizon = self.far_horizon.max(sent.checked_sub(PATIENCE * margin));
        Some(sent) >= self.horizon
    }

    pub fn review(&mut self, state: &mut State, now: Instant) {
        let is_paid_up = self.balance_bytes >= 0;
        // If others cannot even take what is new, they have no use for copies.
        let is_keeping_up = state.waiting.iter().next().is_none_or(|it| now - it.1 < PAUSE);
        for rank in 0..state.routes.len() {
            let (validator, route) = (state.validators[rank], &mut state.routes[rank]);
            let (oldest, bytes, is_silent) =
                (route.oldest(), route.owed_bytes, route.is_silent(now));
            let owes_from_before = |time| oldest.is_some() && oldest < time;
            let vanished = is_silent && owes_from_before(self.youngest_saved);
            if !vanished && !owes_from_before(self.horizon) {
                route.overtaken = None;
                continue;
            }
            if !route.is_banned(now) {
                tracing::info!(%validator, "a validator has been overtaken");
            }
            let is_excused =
                !is_silent && route.owes_a_handful() && oldest > now.checked_sub(HANDFUL_WAIT);
            let stopped = now - *route.overtaken.get_or_insert(now) >= route.grace()
                && is_keeping_up
                && !(is_excused && route.is_on_probation);
            let far_behind = owes_from_before(self.far_horizon) && !is_excused;
            // One that has talked its way through all that time would do well on a probe, too.
            let until = route.ban(now, far_behind && !is_silent);
            // A first flight ends with a whole transaction, and so can be a little over.
            let is_affordable = is_paid_up || bytes <= 2 * FIRST_FLIGHT_BYTES;
            if far_behind || (is_affordable && (vanished || stopped)) {
                tracing::info!(%validator, bytes, "sending elsewhere what a validator owes");
                self.balance_bytes -= (SAVED_PER_COPY * bytes) as i64;
                state.give_up(rank, until);
            }
        }
    }
}

/// Keeps streams open to home and to whoever owes something, and closes those that are stuck or unused.
pub(super) fn tend_streams(state: &mut State, now: Instant) {
    for rank in 0..state.routes.len() {
        let route = &state.routes[rank];
        let needed = rank == HOME || !route.owed.is_empty();
        // An honest validator accepts or refuses far sooner. On a new stream it is asked again.
        let stuck = route.unaccepted_bytes > 0;
        if route.stream == Stream::Open && now - route.moved > IDLE && (stuck || !needed) {
            state.close(rank, now);
        } else if needed && route.may_open(now) {
            state.open(rank);
        }
    }
}
