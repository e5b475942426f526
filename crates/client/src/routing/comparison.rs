//! Finds a validator that delivers everything, but much later than another would.
//!
//! While the validators in use are slow, a single new transaction now and then goes to another as a
//! *trial*. A validator is *outrun* while it takes over [`SLOW`], and over twice as long as the quickest.
//! If that lasts for [`LATE`], it is banned. It then gets the trials, and its load again once it keeps up.
//! One that is over [`LATE`] behind the quickest is overtaken instead (`loss_detection`).

use std::time::{Duration, Instant};

use super::parameters::{LATE, SLOW, TRIAL_EVERY};
use super::route::Route;
use super::state::State;

/// Who should get the next new transaction, as a trial.
pub(super) enum Trial {
    /// The banned validator of this rank.
    Outrun(usize),
    /// A spare, which must be fit to take the load if it wins.
    Spare,
}

pub(super) fn review(state: &mut State, now: Instant) {
    let quickest = state.routes.iter().filter_map(|route| route.pace(now)).min();
    let is_outrun = |pace| quickest.is_some_and(|it| SLOW.max(2 * it) < pace && pace <= it + LATE);
    for (validator, route) in state.validators.iter().zip(&mut state.routes) {
        if !route.pace(now).is_some_and(is_outrun) {
            route.outrun = None;
        } else if now - *route.outrun.get_or_insert(now) >= LATE {
            let is_news = !route.is_banned(now);
            if is_news {
                tracing::info!(%validator, "a validator is much slower than another");
            }
            route.prolong_ban(now, is_news);
        }
    }
}

pub(super) fn due_trial(state: &State, now: Instant) -> Option<Trial> {
    let is_due = |route: &Route| route.outrun.is_some() && route.is_banned(now);
    if let Some(rank) = state.routes.iter().position(|it| is_due(it) && it.owed.is_empty()) {
        return Some(Trial::Outrun(rank));
    }
    let is_slow = |route: &Route| {
        route.is_awaited() && route.pace(now).is_some_and(|it| SLOW < it && it < 2 * LATE)
    };
    let suspect = state.routes.iter().position(|it| is_slow(it) && !it.is_banned(now))?;
    // One quick answer may have been luck, so trials follow each other until the verdict.
    let pause = if state.routes[suspect].outrun.is_some() { Duration::ZERO } else { TRIAL_EVERY };
    let is_tried = |route: &Route| {
        !route.is_banned(now)
            && (route.is_awaited() || route.used.is_some_and(|at| now - at < pause))
    };
    let mut others = state.routes.iter().enumerate().filter(|(rank, _)| *rank != suspect);
    (!state.is_pinned() && !others.any(|(_, route)| is_tried(route))).then_some(Trial::Spare)
}
