//! When to send elsewhere what a validator may have taken. This is the only source of repeats.
//!
//! Age alone is no reason: if the whole cluster is slow, sending everything again only doubles the
//! load. So, like TCP's RACK, this waits for evidence. A validator is *overtaken* while it owes a
//! transaction that was sent well before one that has been saved. It is *lost* as well if it
//! is silent, accepts nothing, has a broken stream, or its grace runs out. That runs from when it became late,
//! and starts again whenever it delivers the oldest that it owes. What a lost validator owes is
//! *abandoned*, and so sent elsewhere.
//!
//! Retries have a budget, which saved transactions fill. So even if all this evidence misleads,
//! they add little to the load. Two things go without it: what has waited for [`LONGEST_WAIT`], and what
//! a lost validator *withholds*, by talking on and saving nothing. Or a liar could swallow more than the budget.
//!
//! A large transaction that is not accepted may still be on the client's own link, which its copies would share. So
//! only the oldest such upload goes on beside the next copy, and each copy gets a quarter as long as that had had before it.

use std::collections::BTreeSet;
use std::time::Instant;

use super::choice::needs_probe;
use super::parameters::*;
use super::route::{Attempt, Stream};
use super::run::Run;
use super::state::{HOME, State};

pub(super) struct LossDetection {
    /// Whoever owes a transaction that was sent before this is overtaken.
    horizon: Option<Instant>,
    budget_bytes: usize,
}

impl LossDetection {
    pub fn new(budget_bytes: usize) -> Self {
        Self { horizon: None, budget_bytes }
    }

    pub fn saved(&mut self, now: Instant, run: &Run, attempt: Attempt) {
        if attempt.abandoned {
            return;
        }
        // The slower the cluster is, the more its validators differ.
        let delay = now - attempt.sent;
        self.horizon = self.horizon.max(attempt.sent.checked_sub(LATE.max(delay)));
        let earned = run.bytes() / SAVED_PER_RETRY;
        self.budget_bytes = (self.budget_bytes + earned).min(RETRY_BUDGET_BYTES.1);
    }

    pub fn review(&mut self, state: &mut State, now: Instant) {
        if state.is_pinned() {
            return;
        }
        for rank in 0..state.routes.len() {
            let (validator, route) = (state.validators[rank], &mut state.routes[rank]);
            let before = route.overtaken.is_some();
            route.review(now, self.horizon);
            match (before, route.overtaken.is_some()) {
                (false, true) => tracing::info!(%validator, "a validator has been overtaken"),
                (true, false) => tracing::info!(%validator, "a validator has caught up"),
                _ => {}
            }
            self.abandon_overdue(state, now, rank);
        }
        if state.waiting.is_empty() && needs_probe(state, now) {
            repeat_as_probe(state, now);
        }
    }

    fn abandon_overdue(&mut self, state: &mut State, now: Instant, rank: usize) {
        let route = &mut state.routes[rank];
        if !route.lost {
            return;
        }
        let (is_withholding, mut overdue) = (route.is_withholding(now), Vec::new());
        for (run, attempt) in route.owed.iter_mut().filter(|(_, attempt)| !attempt.abandoned) {
            let is_exempt = is_withholding || now - attempt.sent >= LONGEST_WAIT;
            if is_exempt || run.bytes() <= self.budget_bytes {
                self.budget_bytes = self.budget_bytes.saturating_sub(run.bytes());
                attempt.abandoned = true;
                overdue.push(run.numbers());
            }
        }
        if !overdue.is_empty() {
            let transactions: u64 = overdue.iter().map(|it| it.end - it.start).sum();
            let validator = state.validators[rank];
            tracing::info!(%validator, transactions, "sending elsewhere what a validator owes");
        }
        overdue.into_iter().for_each(|numbers| state.requeue(numbers));
    }
}

/// Where no new transaction comes to serve as a probe, abandons one old one for the purpose.
fn repeat_as_probe(state: &mut State, now: Instant) {
    let uploads = state
        .routes
        .iter()
        .enumerate()
        .filter_map(|(rank, it)| Some((it.large_upload(now)?, rank)));
    let mut uploads = BTreeSet::from_iter(uploads);
    let patience = uploads.pop_first().map(|(sent, _)| (now - sent) / 5).unwrap_or_default();
    let mut used = state.routes.iter().filter_map(|route| route.used);
    if used.any(|used| now - used < patience.max(2 * LATE)) {
        return;
    }
    for (_, rank) in uploads {
        state.take_back(rank, now);
    }
    if !state.waiting.is_empty() {
        return;
    }
    let probe = state.routes.iter_mut().find_map(|route| {
        let (run, attempt) = route.owed.iter().find(|(_, attempt)| !attempt.abandoned)?;
        let (probe, attempt) = (run.head(0), Attempt { abandoned: true, ..*attempt });
        route.owed.insert(probe.clone(), attempt);
        Some(probe)
    });
    probe.into_iter().for_each(|probe| state.requeue(probe.numbers()));
}

/// Keeps streams open to home and to whoever is awaited, and closes those that are stuck or unused.
pub(super) fn tend_streams(state: &mut State, now: Instant) {
    for rank in 0..state.routes.len() {
        let route = &state.routes[rank];
        let needed = rank == HOME || route.is_awaited();
        match route.stream {
            Stream::Open { since } => {
                // An honest validator accepts or refuses far sooner, and is asked again. This also
                // bounds what is kept for one that never answers what others have saved long since.
                let stuck = now - since > LONGEST_WAIT
                    && route.is_stuck(now, since, (!state.is_pinned()).into());
                let idle = now - since.max(route.used.unwrap_or(since)) > IDLE;
                if stuck || (idle && !needed) {
                    state.close(rank, now);
                }
            }
            _ if needed && route.may_open(now) => state.open(now, rank),
            _ => {}
        }
    }
}
