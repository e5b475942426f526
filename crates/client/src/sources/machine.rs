//! The open requests of one read.

use std::time::Duration;

use tidelog_core::{NodeId, Slot};

use super::pace::Pace;
use super::request::{Download, Request};
use super::roster::Roster;
use super::{Failure, Plan, Role};

/// How many requests may be open, each with at most one answer in memory. A follower of an idle log keeps its
/// requests open all the time, so it has one less.
const MOST_OPEN: usize = 3;
/// How often the machine must be told what has arrived.
const TICK: Duration = Duration::from_millis(250);
/// Between a failure and the next request, if a read retries.
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// How long a source has to answer when others have said that there is nothing to wait for.
const GRACE: Duration = Duration::from_secs(5);
/// A source is heard each time that it has sent this much more, so that pings do not count.
const AUDIBLE_BYTES: u64 = 1024;

/// What the caller must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Open a request for what the read still needs. None is open to this source.
    Ask(NodeId),
    /// Drop the request to this source.
    Cancel(NodeId),
    /// Poll again at this time, or as soon as a request has an outcome.
    Wait(Duration),
    /// The read has reached the end of the log.
    End,
    /// The read has failed.
    GiveUp,
}

/// Decides whom one read asks. All times are counted from its start, and only while its caller waits.
pub struct Sources {
    roster: Roster,
    pace: Pace,
    retries: bool,
    patience: Option<Duration>,
    deadline: Option<Duration>,
    /// Oldest first.
    open: Vec<Request>,
    /// The slot after all that was answered.
    reach: Option<Slot>,
    /// When any source was last heard.
    heard: Duration,
    /// When to replace a request that has ended.
    replace_at: Option<Duration>,
    /// Whether a source has said that the log ends at `reach`.
    is_end_claimed: bool,
    /// The first source that was asked and has not failed. Its word ends the read, and no single other's, or a
    /// liar could cut short what an honest source was serving.
    principal: Option<NodeId>,
}

impl Sources {
    /// A read that has asked nobody yet.
    pub fn new(plan: &Plan) -> Self {
        Self {
            roster: Roster::new(plan),
            pace: Pace::default(),
            retries: plan.retries,
            patience: plan.patience,
            deadline: plan.deadline,
            open: Vec::new(),
            reach: None,
            heard: Duration::ZERO,
            replace_at: None,
            is_end_claimed: false,
            principal: None,
        }
    }

    /// The open request to `source` has received `total` bytes so far.
    pub fn handle_bytes(&mut self, now: Duration, source: NodeId, total: u64) {
        let Some(request) = self.open.iter_mut().find(|it| it.source == source) else { return };
        let bytes @ 1.. = total.saturating_sub(request.total) else { return };
        if total / AUDIBLE_BYTES > request.total / AUDIBLE_BYTES {
            (request.heard, self.heard) = (now, now);
        }
        (request.total, request.recent, request.is_silent) = (total, request.recent + bytes, false);
        request.download.get_or_insert(Download { began: now, bytes: 0 }).bytes += bytes;
        self.pace.on_bytes(now, bytes, bytes == total);
    }

    /// `source` has given a verified answer, with at least one slot, that ends before `reach`. It says that it has
    /// the slots before `claim`. Returns whether the answer takes the read further.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        source: NodeId,
        reach: Slot,
        claim: Slot,
    ) -> bool {
        let Some(rank) = self.rank(source) else { return false };
        self.pace.on_idle(self.open[rank].idle_time(now));
        self.open[rank].on_answer(now, reach, claim);
        if self.open.iter().all(|it| it.source == source || it.download.is_none()) {
            self.open[rank].download = None;
        }
        let is_new = Some(reach) > self.reach;
        if is_new {
            self.open[..rank].iter_mut().for_each(|it| _ = it.behind.get_or_insert((now, reach)));
            (self.reach, self.heard) = (Some(reach), now);
            self.replace_at = None;
            self.is_end_claimed = false;
            self.roster.on_answer(source);
            self.pace.on_answer();
        }
        is_new
    }

    /// `source` has stopped answering even pings. If it is a mirror, another is asked at once, and
    /// may end the read. Its own request stays open, and a download that it has begun is waited for.
    pub fn handle_silence(&mut self, now: Duration, source: NodeId) {
        let is_alone = self.open.len() == 1;
        let is_idle = |it: &&mut Request| it.source == source && it.download.is_none();
        if self.roster.role(source) == Role::Mirror
            && let Some(request) = self.open.iter_mut().find(is_idle)
            && !std::mem::replace(&mut request.is_silent, true)
            && is_alone
        {
            self.replace_at = Some(now);
        }
    }

    /// The log is known to go on beyond all answers, so silence does not mean that it is idle.
    pub fn handle_overdue(&mut self, now: Duration) {
        self.pace.on_overdue(now);
    }

    /// `source` says that it has slots which the one open request is still waiting for. It is asked at
    /// once, and the two are compared as usual.
    pub fn handle_quicker(&mut self, now: Duration, source: NodeId) {
        if self.open.len() == 1 && self.rank(source).is_none() && self.pace.take_tip(now) {
            self.roster.prefer(source);
            self.replace_at = Some(now);
        }
    }

    /// `source` has ended its stream, and so says that the log goes no further.
    pub fn handle_end(&mut self, now: Duration, source: NodeId) {
        if self.close(now, source).is_some() {
            self.is_end_claimed = true;
            self.roster.on_failure(now, source, Failure::NotFound);
        }
    }

    /// The request to `source` has failed.
    pub fn handle_failure(&mut self, now: Duration, source: NodeId, failure: Failure) {
        let pauses = self.retries && failure != Failure::VoteOnly;
        let replace_at = if pauses { now + RETRY_PAUSE } else { now };
        let Some(request) = self.close(replace_at, source) else { return };
        // One that was serving may only have closed the connection of a reader that paused for long.
        let was_serving = self.reach.is_some_and(|it| request.has_reached(it));
        if !(was_serving && failure == Failure::Unavailable) {
            self.roster.on_failure(now, source, failure);
        }
        if request.answered.is_none() {
            self.pace.on_wasted(now, request.total);
        }
    }

    /// What to do now. Call it until it says something other than to ask or to cancel.
    pub fn poll(&mut self, now: Duration) -> Action {
        if self.is_end_claimed {
            match self.principal.map(|it| (it, self.rank(it))) {
                Some((principal, None)) => return self.ask(now, principal),
                Some((_, Some(rank)))
                    if !self.open[rank].is_silent && now < self.open[rank].heard + GRACE => {}
                _ => return Action::End,
            }
        }
        if let Some(rank) = self.loser(now) {
            return self.cancel(now, rank);
        }
        let next = self.choose(now);
        if self.is_lost(now, next) {
            return if self.is_end_claimed { Action::End } else { Action::GiveUp };
        }
        let is_due = match (self.replace_at, self.open.first()) {
            (Some(at), _) => now >= at,
            (None, None) => true,
            (None, Some(it)) => {
                self.pace.is_due(now, self.heard, self.roster.role(it.source) == Role::Mirror)
            }
        };
        match next {
            Some(source) if is_due => self.ask(now, source),
            _ => Action::Wait(self.replace_at.filter(|at| *at > now).unwrap_or(now + TICK)),
        }
    }

    fn choose(&self, now: Duration) -> Option<NodeId> {
        // A liar could hold the read for hours, in which those that have failed may recover.
        let is_arriving = self.open.iter().any(|it| it.total > 0 && now < it.heard + GRACE);
        self.roster.choose(now, is_arriving, |it| self.rank(it).is_some())
    }

    fn loser(&self, now: Duration) -> Option<usize> {
        let downloads =
            self.open.iter().enumerate().filter_map(|(at, it)| Some((at, it.download?)));
        let furthest = downloads.rev().max_by_key(|(_, it)| it.bytes);
        (0..self.open.len()).rfind(|rank| {
            let request = &self.open[*rank];
            request.lags(now)
                || self.open[..*rank].iter().any(|older| request.is_redundant(now, older))
                || furthest.is_some_and(|(at, it)| at != *rank && request.is_slower(now, it))
        })
    }

    fn is_lost(&self, now: Duration, next: Option<NodeId>) -> bool {
        let is_awaited = |it: &Request| {
            it.answered.is_some() || now < it.asked + GRACE || !self.roster.is_outvoted(it.source)
        };
        let is_nobody_left = match self.retries {
            true => self.open.is_empty() && self.roster.is_hopeless(),
            false => next.is_none() && !self.open.iter().any(is_awaited),
        };
        is_nobody_left
            || self.patience.is_some_and(|it| now >= self.heard.saturating_add(it))
            || self.deadline.is_some_and(|it| now >= it)
    }

    /// If there is no room, the slowest request goes first. Of several silent ones the oldest stays, so that an
    /// answer that takes long to make does come.
    fn ask(&mut self, now: Duration, source: NodeId) -> Action {
        if self.open.len() >= MOST_OPEN - usize::from(self.patience.is_none()) {
            let speed = |rank: &usize| (self.open[*rank].recent / AUDIBLE_BYTES, *rank == 0);
            self.replace_at = Some(now);
            return self.cancel(now, (0..self.open.len()).min_by_key(speed).unwrap_or(0));
        }
        self.open.iter_mut().for_each(|it| it.recent = 0);
        self.open.push(Request::new(now, source, self.pace.take_allowance()));
        self.principal.get_or_insert(self.open[0].source);
        self.replace_at = None;
        self.roster.on_asked(source);
        self.pace.on_asked(now);
        Action::Ask(source)
    }

    fn cancel(&mut self, now: Duration, rank: usize) -> Action {
        let request = self.remove(rank);
        self.pace.on_cancelled(now);
        self.pace.on_wasted(now, request.recent);
        if request.total == 0 || self.is_end_claimed {
            self.principal.take_if(|it| *it == request.source);
        }
        Action::Cancel(request.source)
    }

    fn close(&mut self, replace_at: Duration, source: NodeId) -> Option<Request> {
        let request = self.remove(self.rank(source)?);
        self.principal.take_if(|it| *it == source);
        self.replace_at = Some(replace_at);
        Some(request)
    }

    fn remove(&mut self, rank: usize) -> Request {
        let request = self.open.remove(rank);
        // No younger request is left to take its place.
        self.open.last_mut().into_iter().for_each(|it| it.behind = None);
        request
    }

    fn rank(&self, source: NodeId) -> Option<usize> {
        self.open.iter().position(|it| it.source == source)
    }
}
