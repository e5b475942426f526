//! Where waiting transactions go.
//!
//! A transaction goes home. If home is full, banned or down, it goes to a *spare*: the proven
//! validator with room whose latest receipt came quickest. While home serves the client, only the
//! room that a spare's own clients leave unused counts. So in an overloaded cluster there is none,
//! and everybody waits at home. What is overdue even so goes to a validator that is slow.
//!
//! Home serves the client only as far as its receipts show. Once transactions are overdue, the client
//! competes at any spare whose window is more than home saves in a second, as it would if home were dead.
//!
//! While a validator is late, a few single transactions go to others as *probes*. If one of them is
//! saved first, the fault is that validator's (`loss_detection`), and the other is proven.

use std::time::{Duration, Instant};

use tidelog_api::Window;

use super::parameters::{FIRST_FLIGHT_BYTES, IDLE, LATE, PAUSE, SPARES};
use super::route::Route;
use super::run::Run;
use super::state::{HOME, State};

pub(super) struct Choice {
    /// Where the search for spares goes on, and when.
    cursor: usize,
    next_search: Instant,
    /// How many probes are left of this round, and when the next round may begin.
    probes: usize,
    next_probes: Instant,
}

impl Choice {
    pub fn new(now: Instant) -> Self {
        Self { cursor: HOME, next_search: now, probes: 0, next_probes: now }
    }

    /// Begins a round of probes if one is due. The later a validator is, the likelier it is that all
    /// are, and the rarer the rounds become.
    pub fn review(&mut self, state: &mut State, now: Instant) {
        let owed = state.routes.iter().filter_map(|route| Some((route.oldest()?, route)));
        let Some((sent, route)) = owed.min_by_key(|it| it.0).filter(|it| now - it.0 > LATE) else {
            // The next lateness is a new one, and is not probed more slowly for the last.
            (self.probes, self.next_probes) = (0, self.next_probes.min(now + LATE));
            return;
        };
        let age = now - sent;
        if now >= self.next_probes {
            (self.probes, self.next_probes) = (SPARES, now + age.min(IDLE));
        }
        if self.probes == 0 {
            return;
        }
        // With nothing new to send, the probe has to be a copy. That is worth waiting longer for.
        let quiet = (age / 2).clamp(if route.is_silent(now) { LATE } else { 2 * LATE }, IDLE);
        let copy = state.unsaved.iter().next().map(|(oldest, _)| oldest.head(0));
        let copy = copy.filter(|_| now - state.last_sent >= quiet);
        match (probed(state, now), copy) {
            (Some(rank), Some(copy)) => state.send(now, rank, copy),
            (Some(_), None) => {}
            (None, _) => self.search(state, now, age - LATE),
        }
    }

    pub fn dispatch(&mut self, state: &mut State, now: Instant) {
        probe_home(state, now);
        while let Some((rank, run)) = self.probe(state, now).or_else(|| self.choose(state, now)) {
            state.send(now, rank, run);
        }
    }

    /// A probe for a spare, if one is due.
    fn probe(&mut self, state: &State, now: Instant) -> Option<(usize, Run)> {
        let left = self.probes.checked_sub(1)?;
        let (rank, (newest, _)) = (probed(state, now)?, state.waiting.iter().next_back()?);
        self.probes = left;
        Some((rank, newest.head(0)))
    }

    /// What to send next, and to whom.
    fn choose(&mut self, state: &mut State, now: Instant) -> Option<(usize, Run)> {
        let (oldest, submitted) = state.waiting.iter().next()?;
        let (home, waited) = (&state.routes[HOME], now - *submitted);
        let is_overdue = waited >= LATE;
        let room = home.room(now, |window| window.bytes);
        let at_home = room > 0 && home.is_usable(is_overdue);
        let at_home = at_home.then(|| (HOME, oldest.head(room)));
        let is_down = home.broken || home.is_silent(now);
        // A stream that is still being opened has had no chance to take anything.
        let is_due_at_home = home.proven && !is_down && (waited < PAUSE || home.window.is_none());
        if state.is_pinned() || (is_due_at_home && at_home.is_some()) {
            return at_home;
        }
        let on_link = room_on_link(state, now);
        let is_closed = home.window.is_some_and(|it| it.bytes == 0);
        let homeless = is_down || is_closed || !home.is_usable(true);
        let spare = spare(state, now, on_link, homeless, is_overdue);
        let has_good_spare = spare.as_ref().is_some_and(|it| !state.routes[it.0].is_slow());
        if !has_good_spare && !is_due_at_home && (at_home.is_none() || is_overdue) && on_link > 0 {
            self.search(state, now, waited);
        }
        // A good spare comes first even if home has room, since home may have refused this very run.
        if has_good_spare { spare } else { at_home.or(spare) }
    }

    /// Opens streams to a few more validators. The longer transactions have `waited`, the likelier
    /// it is that nobody has room, and the slower the search goes.
    fn search(&mut self, state: &mut State, now: Instant, waited: Duration) {
        if now < self.next_search {
            return;
        }
        self.next_search = now + (waited / 2).clamp(PAUSE, IDLE);
        let count = state.routes.len();
        let ranks = (1..=count).map(|step| (self.cursor + step) % count);
        let closed = ranks.filter(|rank| state.routes[*rank].may_open(now));
        for rank in Vec::from_iter(closed.take(SPARES)) {
            self.cursor = rank;
            state.open(rank);
        }
    }
}

/// How many more bytes may be on their way to spares. All of those are behind the client's own
/// link, which may have collapsed, so it is given little more than it has carried in a second.
fn room_on_link(state: &State, now: Instant) -> usize {
    let spares = || state.routes.iter().skip(1);
    let on_the_way = spares().map(|route| route.unaccepted_bytes).sum();
    let carried: usize = spares().map(|route| route.carried.bytes(now)).sum();
    (SPARES * FIRST_FLIGHT_BYTES + carried).saturating_sub(on_the_way)
}

/// What a spare can take, up to `most` bytes. A `homeless` client competes with the spare's own clients.
fn spare(
    state: &State,
    now: Instant,
    most: usize,
    homeless: bool,
    is_overdue: bool,
) -> Option<(usize, Run)> {
    let is_kept_waiting = is_overdue && !state.is_stalled(now);
    let at_home = state.routes[HOME].delivered.bytes(now) as u64;
    let competes = |it: Window| homeless || (is_kept_waiting && it.bytes > at_home);
    let room = |route: &Route| {
        let trial = if route.is_banned(now) { 0 } else { FIRST_FLIGHT_BYTES };
        let risk = if route.is_usable(is_overdue) { usize::MAX } else { trial };
        // The way to it may be long, and a new connection is slow. Others carry the rest meanwhile.
        let on_way = FIRST_FLIGHT_BYTES + route.carried.bytes(now);
        let on_way = on_way.saturating_sub(route.unaccepted_bytes);
        let risk = risk.saturating_sub(route.owed_bytes).min(on_way);
        route
            .room(now, |it| if competes(it) { it.bytes } else { it.spare_bytes })
            .min(risk)
            .min(most)
    };
    // One with nothing to spare is busy or on a thin link, so even the homeless try it late.
    let is_busy = |route: &Route| route.window.is_some_and(|it| it.spare_bytes == 0);
    let spares = state.routes.iter().enumerate().skip(1).filter(|(_, route)| room(route) > 0);
    let (rank, route) =
        spares.min_by_key(|(_, it)| (it.is_slow(), is_busy(it), !it.proven, it.delay))?;
    // What has waited longest may have been lost once already, and is not risked on a stranger.
    let mut waiting = state.waiting.iter();
    let (run, _) = if route.delay.is_some() { waiting.next() } else { waiting.next_back() }?;
    Some((rank, run.head(room(route))))
}

/// Gives a home whose ban is over one transaction, to prove itself with.
fn probe_home(state: &mut State, now: Instant) {
    let home = &state.routes[HOME];
    let newest =
        state.waiting.iter().next_back().filter(|_| !home.proven && takes_probe(home, now));
    let Some((probe, submitted)) = newest.map(|(run, at)| (run.head(0), *at)) else { return };
    state.send(now, HOME, probe.clone());
    state.routes[HOME].is_on_probation = true;
    // A home that was given up may well lose it, so a spare gets it too.
    if !state.routes[HOME].is_slow() {
        state.waiting.insert(probe, submitted);
    }
}

/// The spare that gets the next probe.
fn probed(state: &State, now: Instant) -> Option<usize> {
    (1..state.routes.len()).find(|rank| takes_probe(&state.routes[*rank], now))
}

/// A probe needs no room to spare, or a liar could keep its clients while the cluster is busy.
fn takes_probe(route: &Route, now: Instant) -> bool {
    route.owed.is_empty() && !route.is_banned(now) && route.room(now, |it| it.bytes) > 0
}
