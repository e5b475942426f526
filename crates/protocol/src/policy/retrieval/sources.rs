//! The peers as sources: what each has been asked for, and how soon it would answer (rule R4).
//!
//! A source is expected to go on at the rate that it has lately shown, and each question goes to the
//! one that would finish it first. So a reader keeps to the sources that serve it well, and turns to
//! farther ones as the near ones fill up. All that a peer can do by its word on its own link is to be asked less.
//!
//! A source that falls below half its share of the pace is *late*. All its requests are cancelled,
//! and it becomes *suspect*: it is asked only for what nobody else can give. After a rest it is sent a
//! duplicate of another's request, and if it answers that in time it is trusted again. While nearly all are slow, as
//! when this validator is starved of processor time, all get longer.

use std::cell::LazyCell;
use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{NodeId, Peer, Slot, Thresholds, ValidatorId};

use super::interface::{Action, Reply};
use super::overdue::Overdue;
use super::sparing::Sparing;
use crate::policy::parameters::retrieval::sources::*;
use crate::wire::retrieval::{OPEN_REQUESTS, PART_BYTES, Question, Request, RequestId};

/// How a request ended.
pub(super) struct Report {
    pub id: RequestId,
    pub peer: Peer,
    pub question: Question,
    pub end: End,
    /// From when it was sent until it ended.
    pub time: Range<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Answered,
    /// It had this patience.
    Late(u32),
    /// Its connection broke, or its answer was malformed.
    Lost,
    /// It was reported as late before, and has now been answered.
    Overdue,
}

struct Open {
    id: RequestId,
    question: Question,
    received: usize,
    asked_at: Duration,
    /// The bytes that have come since then, for this request and those before it.
    progress: usize,
    /// How often its timeout is doubled.
    patience: u32,
    /// When it was last sent, or last made progress.
    silent_since: Duration,
    was_repeated: bool,
}

#[derive(Default)]
struct Source {
    /// In the order in which they are answered.
    open: VecDeque<Open>,
    /// When the first of those became the first.
    first_since: Duration,
    /// When it was asked, if nothing else was open then and nothing has come since.
    asked_idle: Option<Duration>,
    /// In seconds: about the least time that it takes to begin an answer.
    distance: Option<f64>,
    /// What is assumed until it has shown that.
    guessed_distance: f64,
    /// The bytes that it has lately sent, and the seconds that it took for them.
    sent: f64,
    took: f64,
    /// How many times their usual time its last requests have taken, or had when they were given up.
    slowness: f64,
    is_suspect: bool,
    rest: Duration,
    rest_until: Duration,
    /// What it says that it has whole.
    whole: Range<Slot>,
}

impl Source {
    fn distance(&self) -> f64 {
        self.distance.unwrap_or(self.guessed_distance)
    }

    fn owed(&self) -> usize {
        self.open.iter().map(|open| open.question.bytes().saturating_sub(open.received)).sum()
    }

    fn fail(&mut self, now: Duration) {
        let is_repeated = now < self.rest_until + REST.1;
        self.rest = if is_repeated { 2 * self.rest } else { REST.0 }.clamp(REST.0, REST.1);
        (self.is_suspect, self.rest_until) = (true, now + self.rest);
    }
}

/// What to expect of one source.
#[derive(Clone, Copy)]
pub(super) struct Forecast {
    pub peer: Peer,
    /// In seconds: when it will have answered all that it has been asked.
    busy_for: f64,
    rate: f64,
    /// How much later than it another source may answer, and still be asked first.
    pub handicap: Duration,
    pub is_suspect: bool,
    /// Whether it is a suspect that has rested.
    pub is_due_for_trial: bool,
    /// How many more requests it may be sent.
    pub room: usize,
}

impl Forecast {
    /// In how many seconds it would have sent `bytes` more.
    pub fn finish(&self, bytes: usize) -> f64 {
        self.busy_for + bytes as f64 / self.rate
    }

    /// The same with its handicap. One without room ranks after those with, and a suspect after all
    /// others.
    pub fn time_for(&self, bytes: usize) -> f64 {
        let rank = 2 * u8::from(self.is_suspect) + u8::from(self.room == 0);
        self.handicap.as_secs_f64() + self.finish(bytes) + 1e6 * f64::from(rank)
    }

    /// Whether it is trusted and owes nothing.
    pub fn is_idle(&self) -> bool {
        self.room == OPEN_REQUESTS && !self.is_suspect
    }

    pub fn add(&mut self, bytes: usize) {
        self.busy_for += bytes as f64 / self.rate;
    }
}

pub(super) struct Sources {
    me: Peer,
    thresholds: Thresholds,
    /// Every validator, and each mirror that it has heard from.
    sources: BTreeMap<Peer, Source>,
    /// The slots from here on were ordered only just now.
    pub fresh_from: Slot,
    overdue: Overdue,
    pub sparing: Sparing,
    next_id: RequestId,
    /// In bytes a second: what the downlink has for downloads.
    pub budget: f64,
    /// In bytes a second: what all sources together have sent in about the last second.
    rate: f64,
    averaged_at: Duration,
    pub reports: VecDeque<Report>,
    /// What the policy wants done, in order.
    pub actions: Vec<Action>,
}

impl Sources {
    pub fn new(me: Peer, thresholds: Thresholds) -> Self {
        Self {
            me,
            thresholds,
            sources: thresholds.validators().map(|id| (id.into(), Source::default())).collect(),
            fresh_from: Slot(0),
            overdue: Overdue::default(),
            sparing: Sparing::new(thresholds),
            next_id: RequestId(0),
            budget: f64::INFINITY,
            rate: 0.0,
            averaged_at: Duration::ZERO,
            reports: VecDeque::new(),
            actions: Vec::new(),
        }
    }

    /// The rate to plan with: the budget, unless the sources have not come near it.
    pub fn pace(&self) -> f64 {
        self.budget.min(FIRST_PACE + 2.0 * self.rate)
    }

    /// The part of the budget that has lately come.
    pub fn utilization(&self) -> f64 {
        self.rate / self.budget
    }

    /// How many bytes may have been asked for and not have come.
    pub fn ahead(&self) -> usize {
        (self.pace() * AHEAD) as usize
    }

    /// How many bytes to ask for now. It waits until a quarter is free, so that requests are large.
    pub fn room(&self) -> Option<usize> {
        let (most, owed) = (self.ahead(), self.sources.values().map(Source::owed).sum::<usize>());
        (owed <= most / 4 * 3).then(|| most - owed)
    }

    /// All peers, beginning after this validator, so that not everybody
    /// starts with the same.
    pub fn forecasts(&self, now: Duration) -> Vec<Forecast> {
        let (Peer::Validator(ValidatorId(own)) | Peer::Mirror(NodeId(own))) = self.me;
        let first = Peer::Validator(ValidatorId(own % self.thresholds.n as u16));
        let all = self.sources.range(first..).chain(self.sources.range(..first));
        let peers = all.filter(|(peer, _)| **peer != self.me);
        let forecast = |(&peer, source): (&Peer, &Source)| {
            // A mirror is expected to fill the link alone, so that the validators' uplinks are spared.
            let share = self.pace() / if peer.is_mirror() { 1.0 } else { self.thresholds.n as f64 };
            let rate = (source.sent + MEMORY.1 * share) / (source.took + MEMORY.1);
            let spared = peer.seat().filter(|_| self.me.is_mirror());
            Forecast {
                peer,
                busy_for: source.distance() + source.owed() as f64 / rate,
                rate,
                handicap: spared.map_or(Duration::ZERO, |it| self.sparing.handicap(now, it)),
                is_suspect: source.is_suspect,
                is_due_for_trial: source.is_suspect
                    && now >= source.rest_until
                    && source.open.is_empty(),
                room: OPEN_REQUESTS - source.open.len() - usize::from(self.overdue.has(peer)),
            }
        };
        peers.map(forecast).collect()
    }

    /// Of the validators that are `eligible`, the one that would answer a small question first.
    pub fn best(
        &self,
        now: Duration,
        eligible: impl Fn(ValidatorId) -> bool,
    ) -> Option<ValidatorId> {
        let forecasts = self
            .forecasts(now)
            .into_iter()
            .filter(|it| it.room > 0 && it.peer.seat().is_some_and(&eligible));
        forecasts.min_by(|a, b| a.time_for(0).total_cmp(&b.time_for(0)))?.peer.seat()
    }

    /// About the least time that `peer` takes to answer, and for how long its oldest request has been open.
    pub fn distance_and_wait(&self, now: Duration, peer: ValidatorId) -> (Duration, Duration) {
        let source = &self.sources[&peer.into()];
        let waited = source.open.front().map_or(Duration::ZERO, |it| now - it.asked_at);
        (Duration::from_secs_f64(source.distance()), waited)
    }

    /// Whether `peer` owes the answer to a question that is `meant`.
    pub fn owes(&self, peer: ValidatorId, meant: impl Fn(&Question) -> bool) -> bool {
        self.sources[&peer.into()].open.iter().any(|it| meant(&it.question))
    }

    /// How many bytes all peers were asked for, in the open questions that are `meant`.
    pub fn owed(&self, meant: impl Fn(&Question) -> bool) -> usize {
        let questions = self.sources.values().flat_map(|it| &it.open).map(|open| &open.question);
        questions.filter(|it| meant(it)).map(Question::bytes).sum()
    }

    /// Whether it has been silent about one for so long that the request was repeated.
    pub fn has_stalled(&self, peer: ValidatorId, meant: impl Fn(&Question) -> bool) -> bool {
        self.sources[&peer.into()].open.iter().any(|it| it.was_repeated && meant(&it.question))
    }

    pub fn validators(&self) -> impl Iterator<Item = ValidatorId> + use<> {
        self.thresholds.validators()
    }

    pub fn peers(&self) -> impl Iterator<Item = Peer> {
        self.sources.keys().copied().filter(|peer| *peer != self.me)
    }

    /// Whether to take `peer`'s word that it has the batch at `slot`. A false word can delay the batch
    /// by a timeout. So for a fresh one, a mirror takes nobody's, since payees wait for it. Nor does
    /// anybody take a mirror's, since any number of them may lie.
    pub fn offers_whole(&self, peer: Peer, slot: Slot) -> bool {
        let is_between_validators = !self.me.is_mirror() && !peer.is_mirror();
        self.has_whole(peer, slot) && (is_between_validators || slot < self.fresh_from)
    }

    pub fn has_whole(&self, peer: Peer, slot: Slot) -> bool {
        self.sources[&peer].whole.contains(&slot)
    }

    /// Without these, a node that has just started would take the farthest validators, and those that
    /// have yet to connect, for the nearest.
    pub fn handle_round_trips(&mut self, round_trips: &[Option<Duration>]) {
        for (seat, round_trip) in self.thresholds.validators().zip(round_trips) {
            let source = self.sources.entry(seat.into()).or_default();
            source.guessed_distance = round_trip.unwrap_or(UNCONNECTED).as_secs_f64();
        }
    }

    pub fn handle_progress(&mut self, peer: Peer, whole: Range<Slot>) {
        self.sources.entry(peer).or_default().whole = whole;
    }

    pub fn ask(&mut self, now: Duration, peer: Peer, question: Question, patience: u32) {
        let (id, source) = (self.next_id, self.sources.entry(peer).or_default());
        self.next_id.0 += 1;
        if source.open.is_empty() {
            (source.first_since, source.asked_idle) = (now, Some(now));
        }
        source.open.push_back(Open {
            id,
            question: question.clone(),
            received: 0,
            asked_at: now,
            progress: 0,
            patience,
            silent_since: now,
            was_repeated: false,
        });
        self.actions.push(Action::Request(peer, Request { id, question }));
    }

    /// Cancels the requests to `peer` that are no longer `wanted`.
    pub fn cancel(&mut self, now: Duration, peer: Peer, wanted: impl Fn(&Question) -> bool) {
        let open = self.sources[&peer].open.iter();
        for id in open.filter(|it| !wanted(&it.question)).map(|it| it.id).collect::<Vec<_>>() {
            self.close(now, peer, id);
            self.actions.push(Action::Cancel(peer, id));
        }
    }

    /// Cancels the requests to `peer` that are no longer `wanted`, but for its oldest. That one still shows
    /// how slow it is, and makes it a suspect if it is silent.
    pub fn cancel_queued(&mut self, now: Duration, peer: Peer, wanted: impl Fn(&Question) -> bool) {
        let oldest = self.sources[&peer].open.front().map(|it| it.question.clone());
        self.cancel(now, peer, |it| wanted(it) || Some(it) == oldest.as_ref());
    }

    /// Cancels the overdue requests that are `meant`.
    pub fn cancel_overdue(&mut self, meant: impl Fn(Peer, &Question) -> bool) {
        self.overdue.forget(&meant);
        for (peer, id, _) in self.overdue.take(|peer, _, question| meant(peer, question)) {
            self.pass_overdue_turn(peer, id);
        }
    }

    /// Closes the overdue request `id`, and asks `peer` the next late question, with no deadline.
    fn pass_overdue_turn(&mut self, peer: Peer, id: RequestId) {
        self.actions.push(Action::Cancel(peer, id));
        if let Some(question) = self.overdue.reopen(peer, self.next_id) {
            self.actions.push(Action::Request(peer, Request { id: self.next_id, question }));
            self.next_id.0 += 1;
        }
    }

    /// Such a reply says nothing of a source's rate or distance, and does not make it trusted again.
    fn handle_overdue_reply(&mut self, from: Peer, of: RequestId, reply: Reply) {
        if matches!(reply, Reply::Part(_)) {
            return;
        }
        for (peer, id, question) in self.overdue.take(|peer, id, _| (peer, id) == (from, of)) {
            // It may have been repeated.
            self.pass_overdue_turn(peer, id);
            if matches!(reply, Reply::Last(_)) {
                self.reports.push_back(Report {
                    id,
                    peer,
                    question,
                    end: End::Overdue,
                    time: Range::default(),
                });
            }
        }
    }

    pub fn handle_reply(&mut self, now: Duration, peer: Peer, id: RequestId, reply: Reply) {
        let source = self.sources.entry(peer).or_default();
        let Some(open) = source.open.iter_mut().find(|open| open.id == id) else {
            return self.handle_overdue_reply(peer, id, reply);
        };
        let (Reply::Part(bytes) | Reply::Last(bytes)) = reply else {
            self.lied(now, peer);
            self.actions.push(Action::Cancel(peer, id));
            return self.end(now, peer, id, End::Lost);
        };
        open.received += bytes;
        let was_repeated = open.was_repeated;
        for later in source.open.iter_mut().filter(|it| it.id >= id) {
            (later.progress, later.silent_since) = (later.progress + bytes, now);
        }
        source.sent += bytes as f64;
        self.rate += bytes as f64;
        if let Some(asked) = source.asked_idle.take() {
            let took = (now - asked).as_secs_f64();
            source.distance =
                Some(source.distance.map_or(took, |it| took.min((7.0 * it + took) / 8.0)));
        }
        if matches!(reply, Reply::Last(_)) {
            source.is_suspect &= now < source.rest_until;
            self.end(now, peer, id, End::Answered);
            if was_repeated {
                // The peer may be about to answer it again.
                self.actions.push(Action::Cancel(peer, id));
            }
        }
    }

    /// All that was under way with `peer` is lost.
    pub fn handle_connected(&mut self, now: Duration, peer: Peer) {
        self.cancel_overdue(|of, _| of == peer);
        self.give_up(now, peer, |_| Some(End::Lost));
    }

    /// `peer` lacks what it said that it had. That can happen to an honest one, so it rests as if it were late.
    pub fn disappointed(&mut self, now: Duration, peer: Peer) {
        let source = self.sources.entry(peer).or_default();
        if now >= source.rest_until {
            source.fail(now);
        }
    }

    pub fn lied(&mut self, now: Duration, peer: Peer) {
        let source = self.sources.entry(peer).or_default();
        (source.is_suspect, source.rest, source.rest_until) = (true, REST.1, now + REST.1);
    }

    /// Brings the rates up to date.
    pub fn average(&mut self, now: Duration) {
        if now == self.averaged_at {
            return;
        }
        let passed = (now - mem::replace(&mut self.averaged_at, now)).as_secs_f64();
        self.rate *= (-passed).exp();
        let kept = (-passed / MEMORY.0).exp();
        for source in self.sources.values_mut() {
            (source.sent, source.took) = (kept * source.sent, kept * source.took);
            // The time that a request is on its way says nothing about the rate.
            let distance = source.asked_idle.and(source.distance).unwrap_or(0.0);
            if !source.open.is_empty() {
                source.took +=
                    passed.min((now - source.first_since).as_secs_f64() - distance).max(0.0);
            }
        }
    }

    /// Gives up on the sources that are late, and reminds those that have long been silent.
    pub fn advance(&mut self, now: Duration) {
        self.average(now);
        for (_, peer, patience) in self.deadlines(now) {
            tracing::debug!(%peer, owed = self.sources[&peer].owed(), "a source is late");
            self.give_up(now, peer, |it| {
                (it.patience <= patience).then_some(End::Late(it.patience))
            });
        }
        self.repeat_requests(now);
    }

    /// Timeouts grow without bound, so that the slowest answer counts in the end. A request that was
    /// lost, or has lost a part of its answer, must not be waited for as long, so it is repeated.
    /// Either answer will do.
    fn repeat_requests(&mut self, now: Duration) {
        for (&peer, source) in &mut self.sources {
            let is_due = |it: &&mut Open| now >= it.silent_since + REPEAT;
            for open in source.open.iter_mut().filter(is_due) {
                (open.silent_since, open.was_repeated) = (now, true);
                let request = Request { id: open.id, question: open.question.clone() };
                self.actions.push(Action::Repeat(peer, request));
            }
        }
    }

    /// How long a source has to begin an answer. That is more than usual for a validator that is far
    /// from its peers. It goes by the distance that f + 1 have shown, so liars alone cannot lengthen it.
    fn time_to_begin(&self) -> Duration {
        let mut distances = Vec::from_iter(
            self.sources.values().take(self.thresholds.n).map(|it| it.distance.unwrap_or(0.0)),
        );
        let (_, distance, _) =
            distances.select_nth_unstable_by(self.thresholds.f, |a, b| b.total_cmp(a));
        TIMEOUT.max(Duration::from_secs_f64(TIMEOUT_DISTANCES * *distance))
    }

    /// The usual time for a request, from when it was sent.
    fn timeouts(&self) -> impl Fn(&Open) -> Duration + use<> {
        let time_to_begin = self.time_to_begin();
        let asked = self.sources.values().filter(|source| !source.open.is_empty()).count();
        let slowest = self.pace() / (2 * asked) as f64;
        // Only bytes buy time, so that no source can draw a download out with many small answers.
        move |it| {
            time_to_begin + Duration::from_secs_f64((it.progress + PART_BYTES) as f64 / slowest)
        }
    }

    /// By what factor all those times are lengthened. Giving up on a source helps only if others are faster, so
    /// it goes by the slowest of the f + 1 fastest validators, which liars alone cannot choose.
    fn stretch(&self) -> f64 {
        let others = self.sources.iter().take(self.thresholds.n).filter(|(it, _)| **it != self.me);
        let mut all = Vec::from_iter(others.map(|(_, it)| it.slowness));
        let (_, slowness, _) = all.select_nth_unstable_by(self.thresholds.f, f64::total_cmp);
        (STRETCH.0 * *slowness).clamp(1.0, STRETCH.1)
    }

    /// The sources that will be late `by` then if no more comes from them: when, and for requests of
    /// what patience. Every poll asks twice, so sources that were asked too recently cost nothing.
    pub fn deadlines(&self, by: Duration) -> Vec<(Duration, Peer, u32)> {
        let may_be_late =
            |it: &Source| it.open.front().is_some_and(|it| it.asked_at + TIMEOUT <= by);
        let limits = LazyCell::new(|| (self.timeouts(), self.stretch()));
        let first_deadline = |(&peer, source): (&Peer, &Source)| {
            let (timeout, stretch) = &*limits;
            let factor = |it: &Open| stretch.max(f64::from(1 << it.patience.min(20)));
            let deadline = |it: &Open| it.asked_at + timeout(it).mul_f64(factor(it));
            source.open.iter().map(|open| (deadline(open), peer, open.patience)).min()
        };
        let sources = self.sources.iter().filter(|(_, it)| may_be_late(it));
        sources.filter_map(first_deadline).filter(|it| it.0 <= by).collect()
    }

    /// Ends the requests to `peer` for which there is an `end`.
    fn give_up(&mut self, now: Duration, peer: Peer, end: impl Fn(&Open) -> Option<End>) {
        let source = self.sources.entry(peer).or_default();
        let mut ended = Vec::new();
        for (open, end) in source.open.iter().filter_map(|it| Some((it, end(it)?))) {
            let may_stay = matches!(end, End::Late(OVERDUE_PATIENCE..));
            if !(may_stay && self.overdue.keep(peer, open.id, &open.question)) {
                self.actions.push(Action::Cancel(peer, open.id));
            }
            ended.push((open.id, end));
        }
        if !ended.is_empty() {
            source.fail(now);
        }
        for (id, end) in ended {
            self.end(now, peer, id, end);
        }
    }

    fn end(&mut self, now: Duration, peer: Peer, id: RequestId, end: End) {
        let timeout = self.timeouts();
        if let Some(open) = self.close(now, peer, id) {
            let slowness = (now - open.asked_at).div_duration_f64(timeout(&open)).min(STRETCH.1);
            self.sources.entry(peer).and_modify(|it| it.slowness = slowness.max(it.slowness / 2.0));
            let Open { question, asked_at, .. } = open;
            self.reports.push_back(Report { id, peer, question, end, time: asked_at..now });
        }
    }

    fn close(&mut self, now: Duration, peer: Peer, id: RequestId) -> Option<Open> {
        let source = self.sources.entry(peer).or_default();
        let place = source.open.iter().position(|open| open.id == id)?;
        if place == 0 {
            (source.first_since, source.asked_idle) = (now, None);
        }
        source.open.remove(place)
    }
}
