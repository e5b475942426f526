//! Where each unsaved transaction is: waiting here, or expected from one validator.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::{Duration, Instant};

use tidelog_api::Window;
use tidelog_core::ValidatorId;

use super::parameters::{
    HOME_WAIT, IDLE, LATE, LONGEST_BAN, LONGEST_WAIT, PROBE_EVERY, REVIEW_EVERY,
};
use super::route::{Route, Stream};
use super::run::{Run, Runs};

/// The rank of the home validator.
const HOME: usize = 0;

/// What the router asks of the network.
#[derive(Debug)]
pub enum Command {
    /// Open a stream, then call [`Router::opened`] or [`Router::broken`].
    Open(ValidatorId),
    /// Submit these transactions on the open stream.
    Send(ValidatorId, Run),
    /// Drop the stream, and report nothing more from it.
    Close(ValidatorId),
}

/// The submission policy of one client.
pub struct Router {
    /// In the order in which they are tried, home first.
    routes: Vec<Route>,
    /// Each with the time when it was submitted.
    unsaved: Runs<Instant>,
    /// Those of them that are expected from no validator.
    waiting: Runs<Instant>,
    /// Whoever owes a transaction that was sent before this is overtaken.
    horizon: Option<Instant>,
    /// The rank to which the search for room has come, and when it may go on.
    search: (usize, Instant),
    next_review: Instant,
    commands: Vec<Command>,
}

impl Router {
    /// A router that prefers the first of `validators`, and then the others in order. With only
    /// one it is pinned.
    pub fn new(now: Instant, validators: Vec<ValidatorId>) -> Self {
        let routes = validators.into_iter().map(|validator| Route::new(now, validator)).collect();
        let (unsaved, waiting, horizon, commands) = Default::default();
        Self { routes, unsaved, waiting, horizon, search: (HOME, now), next_review: now, commands }
    }

    pub(crate) fn knows(&self, validator: ValidatorId) -> bool {
        self.rank(validator).is_some()
    }

    /// The seat `validator` is new, or has a new holder, which is not blamed for the former one.
    pub fn seated(&mut self, now: Instant, validator: ValidatorId) {
        let Some(route) = self.route(validator) else {
            return self.routes.push(Route::new(now, validator));
        };
        route.avoided_until = now;
        if let Stream::Closed { until } = &mut route.stream {
            *until = now;
        }
    }

    /// Takes on transactions whose numbers are new. They are sent in no larger runs than this.
    pub fn submit(&mut self, now: Instant, run: Run) {
        self.unsaved.insert(run.clone(), now);
        self.waiting.insert(run, now);
    }

    /// Whether everything submitted has been saved.
    pub fn is_done(&self) -> bool {
        self.unsaved.is_empty()
    }

    /// The stream to `validator` is open. It is sent again what it owes, which it will recognise.
    pub fn opened(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.rank(validator) else { return };
        self.routes[rank].stream = Stream::Open { since: now };
        let again = self.routes[rank].owed.iter();
        self.commands.extend(again.map(|(run, _)| Command::Send(validator, run.clone())));
    }

    /// The stream to `validator` ended, or could not be opened.
    pub fn broken(&mut self, now: Instant, validator: ValidatorId) {
        if let Some(route) = self.route(validator) {
            route.fail(now);
        }
    }

    /// `validator` sent something that no honest validator sends.
    pub fn lied(&mut self, now: Instant, validator: ValidatorId) {
        let Some(rank) = self.rank(validator) else { return };
        if self.is_pinned() {
            self.routes[rank].fail(now);
            return self.commands.push(Command::Close(validator));
        }
        self.take_back(rank, 0..u64::MAX);
        self.close(rank, now + LONGEST_BAN);
    }

    /// `validator` says how much it may be sent, and so that it is alive.
    pub fn window(&mut self, now: Instant, validator: ValidatorId, window: Window) {
        if let Some(route) = self.route(validator) {
            (route.window, route.heard) = (Some(window), Some(now));
        }
    }

    /// `validator` says that it has these transactions on disk.
    pub fn accepted(&mut self, validator: ValidatorId, numbers: Range<u64>) {
        if let Some(route) = self.route(validator) {
            route.accepted(numbers);
        }
    }

    /// `validator` will not put these transactions in the log. It is sent nothing more until its
    /// next window.
    pub fn refused(&mut self, now: Instant, validator: ValidatorId, numbers: Range<u64>) {
        let Some(rank) = self.rank(validator) else { return };
        self.routes[rank].window = None;
        self.routes[rank].avoid(now);
        self.take_back(rank, numbers);
    }

    /// The transactions with these numbers, if `validator` owes an answer for all of them.
    pub fn owed(&self, validator: ValidatorId, numbers: Range<u64>) -> Option<Vec<Run>> {
        let route = &self.routes[self.rank(validator)?];
        let runs: Vec<_> = route.owed.get(numbers.clone()).map(|(run, _)| run).collect();
        let found: usize = runs.iter().map(|run| run.transactions().len()).sum();
        (found > 0 && found as u64 == numbers.end - numbers.start).then_some(runs)
    }

    /// A verified answer of `validator` proves these transactions saved. Returns those for which
    /// that is news.
    pub fn saved(&mut self, now: Instant, validator: ValidatorId, numbers: Range<u64>) -> Vec<Run> {
        if let Some(sent) = self.route(validator).and_then(|it| it.saved(now, numbers.clone())) {
            // The slower the cluster is, the more its validators differ.
            self.horizon = self.horizon.max(sent.checked_sub(LATE.max(now - sent)));
        }
        self.waiting.take(numbers.clone());
        self.unsaved.take(numbers).into_iter().map(|(run, _)| run).collect()
    }

    /// What to do now. Call it after any input, and at the deadline.
    pub fn poll(&mut self, now: Instant) -> Vec<Command> {
        if now >= self.next_review {
            self.next_review = now + REVIEW_EVERY;
            if !self.is_pinned() {
                self.abandon_overdue(now);
                self.repeat_as_probe(now);
            }
            self.tend_streams(now);
        }
        while let Some((run, submitted)) = { self.waiting.iter().next().cloned() } {
            let Some((rank, room)) = self.choose(now, &run, now - submitted) else { break };
            let run = run.head(room);
            self.waiting.take(run.numbers());
            self.routes[rank].sent(now, run.clone());
            self.commands.push(Command::Send(self.routes[rank].validator, run));
        }
        std::mem::take(&mut self.commands)
    }

    /// When [`poll`](Self::poll) is next due.
    pub fn deadline(&self) -> Option<Instant> {
        (!self.is_done()).then_some(self.next_review)
    }

    /// The rank that takes `run`, and how many bytes it has room for.
    fn choose(&mut self, now: Instant, run: &Run, waited: Duration) -> Option<(usize, usize)> {
        let home = &self.routes[HOME];
        let (has_home, at_home) = (home.is_fit(now), home.room(run, |it| it.bytes));
        // A stream that is still being opened has had no chance to take anything.
        let is_overdue = waited >= HOME_WAIT && home.window.is_some();
        if self.is_pinned() {
            return (at_home > 0).then_some((HOME, at_home));
        }
        if self.is_probe_due(now) {
            let is_free = |it: &Route| it.is_fit(now) && it.owed.is_empty();
            match self.best(|it| if is_free(it) { it.room(run, |it| it.bytes) } else { 0 }) {
                Some((rank, _)) => return Some((rank, 0)),
                None => self.search(now, Duration::ZERO),
            }
        }
        if has_home && at_home > 0 {
            return Some((HOME, at_home));
        }
        // While home is fit, only the room that another's own clients leave unused counts. So in
        // an overloaded cluster everybody waits at home.
        let part = |window: Window| if has_home { window.spare_bytes } else { window.bytes };
        let room = |it: &Route| it.room(run, part).min(it.room_on_path());
        // What one validator has lost is not risked on a stranger, while another is saving.
        let needs_saver = self.routes.iter().any(|it| it.owes_part_of(run))
            && self
                .routes
                .iter()
                .any(|it| it.is_fit(now) && it.is_saving(now) && !it.owes_part_of(run));
        let may_take = |it: &Route| it.is_fit(now) && (!needs_saver || it.is_saving(now));
        let elsewhere = self.best(|it| if may_take(it) { room(it) } else { 0 });
        if elsewhere.is_none() && (!has_home || is_overdue) {
            self.search(now, waited);
        }
        if elsewhere.is_some() || waited < LATE {
            return elsewhere;
        }
        // An avoided validator is better than waiting, if it is saving or nobody is fit.
        let is_none_fit = !self.routes.iter().any(|it| it.is_fit(now) && it.window.is_some());
        let may_take = |it: &Route| it.talks(now) && (is_none_fit || it.is_saving(now));
        let rooms = self.routes.iter().map(|it| if may_take(it) { room(it) } else { 0 });
        let rooms = rooms.enumerate().filter(|(_, room)| *room > 0);
        rooms.min_by_key(|(rank, _)| self.routes[*rank].avoided_until)
    }

    /// Of those that have `room`, the one that has saved something last. Claims count for nothing.
    fn best(&self, room: impl Fn(&Route) -> usize) -> Option<(usize, usize)> {
        let rooms = self.routes.iter().map(room).enumerate().filter(|(_, room)| *room > 0);
        rooms.max_by_key(|(rank, _)| self.routes[*rank].delivered)
    }

    /// Whether a validator is late, and no other has lately been given a chance to overtake it.
    fn is_probe_due(&self, now: Instant) -> bool {
        let is_suspect = |it: &Route| it.is_late(now) && now >= it.avoided_until;
        let is_tried =
            |it: &Route| !it.is_late(now) && it.used.is_some_and(|at| now - at < PROBE_EVERY);
        self.routes.iter().any(is_suspect) && !self.routes.iter().any(is_tried)
    }

    /// Opens a stream to one more validator. The longer transactions have `waited`, the likelier
    /// it is that nobody has room, and the slower the search goes.
    fn search(&mut self, now: Instant, waited: Duration) {
        let ((last, due), count) = (self.search, self.routes.len());
        if now < due {
            return;
        }
        let mut ranks = (1..=count).map(|step| (last + step) % count);
        if let Some(rank) = ranks.find(|rank| self.routes[*rank].may_open(now)) {
            self.search = (rank, now + (waited / 8).clamp(HOME_WAIT, LATE));
            self.open(now, rank);
        }
    }

    fn abandon_overdue(&mut self, now: Instant) {
        for rank in 0..self.routes.len() {
            let overdue = self.routes[rank].abandon_overdue(now, self.horizon);
            if !overdue.is_empty() {
                let transactions: u64 = overdue.iter().map(|it| it.end - it.start).sum();
                let validator = self.routes[rank].validator;
                tracing::info!(%validator, transactions, "sending elsewhere what a validator owes");
            }
            overdue.into_iter().for_each(|numbers| self.requeue(numbers));
        }
    }

    /// Where no new transaction comes to serve as a probe, sends an old one elsewhere.
    ///
    /// A large one that is not accepted may still be on the client's own link. So only its first
    /// upload goes on beside the next copy, and each copy gets a part of the time so far.
    fn repeat_as_probe(&mut self, now: Instant) {
        if !self.waiting.is_empty() || !self.is_probe_due(now) {
            return;
        }
        let routes = self.routes.iter().enumerate();
        let uploads = routes.filter_map(|(rank, it)| Some((it.large_upload(now)?, rank)));
        let mut uploads = BTreeSet::from_iter(uploads);
        let patience = uploads.pop_first().map(|(sent, _)| (now - sent) / 5).unwrap_or_default();
        let mut used = self.routes.iter().filter_map(|route| route.used);
        if used.any(|used| now - used < patience.max(2 * LATE)) {
            return;
        }
        for (_, rank) in uploads {
            self.take_back(rank, 0..u64::MAX);
            self.close(rank, now);
        }
        if self.waiting.is_empty()
            && let Some(numbers) = self.routes.iter_mut().find_map(Route::abandon_one)
        {
            self.requeue(numbers);
        }
    }

    /// Keeps streams open to home and to whoever is awaited, and closes stuck and unused ones.
    fn tend_streams(&mut self, now: Instant) {
        for rank in 0..self.routes.len() {
            let route = &self.routes[rank];
            let is_needed = rank == HOME || route.is_awaited();
            match route.stream {
                Stream::Open { since } => {
                    // An honest validator accepts or refuses far sooner, and is asked again. This
                    // also bounds what is kept for one that never answers what others have saved.
                    let is_stuck = now - since > LONGEST_WAIT
                        && route.is_stuck(now, since, (!self.is_pinned()).into());
                    let is_idle = now - since.max(route.used.unwrap_or(since)) > IDLE;
                    if is_stuck || (is_idle && !is_needed) {
                        self.close(rank, now);
                    }
                }
                _ if is_needed && route.may_open(now) => self.open(now, rank),
                _ => {}
            }
        }
    }

    /// Expects nothing more of `numbers` from the validator of this `rank`.
    fn take_back(&mut self, rank: usize, numbers: Range<u64>) {
        for (run, _) in self.routes[rank].settle(numbers).iter().filter(|it| !it.1.abandoned) {
            self.requeue(run.numbers());
        }
    }

    fn requeue(&mut self, numbers: Range<u64>) {
        for (run, submitted) in self.unsaved.get(numbers) {
            self.waiting.insert(run, submitted);
        }
    }

    fn open(&mut self, now: Instant, rank: usize) {
        self.routes[rank].open(now);
        self.commands.push(Command::Open(self.routes[rank].validator));
    }

    fn close(&mut self, rank: usize, until: Instant) {
        self.routes[rank].close(until);
        self.commands.push(Command::Close(self.routes[rank].validator));
    }

    fn is_pinned(&self) -> bool {
        self.routes.len() == 1
    }

    fn rank(&self, validator: ValidatorId) -> Option<usize> {
        self.routes.iter().position(|route| route.validator == validator)
    }

    fn route(&mut self, validator: ValidatorId) -> Option<&mut Route> {
        self.routes.iter_mut().find(|route| route.validator == validator)
    }
}
