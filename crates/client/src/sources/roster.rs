//! Whom to ask next, and what the failures since the last answer say about those that are left.

use std::time::Duration;

use tidelog_core::NodeId;

use super::{Failure, Plan, Role};

/// For how long a source that has failed is not asked again. A read that retries spares only validators that just
/// vote, which can change at any restart.
const REST: Duration = Duration::from_secs(10);
/// While mirrors serve a read, a validator is asked only after this many of them.
const MIRRORS_IN_A_ROW: usize = 8;

struct Candidate {
    source: NodeId,
    role: Role,
    /// Whether it was asked since the last answer, and how and when it has last failed since then.
    was_asked: bool,
    failure: Option<(Failure, Duration)>,
}

pub struct Roster {
    /// Whoever is asked goes to the back.
    queue: Vec<Candidate>,
    liars: usize,
    retries: bool,
    mirrors_in_a_row: usize,
}

impl Roster {
    pub fn new(plan: &Plan) -> Self {
        let candidate =
            |&(source, role)| Candidate { source, role, was_asked: false, failure: None };
        let queue = plan.sources.iter().map(candidate).collect();
        Self { queue, liars: plan.liars, retries: plan.retries, mirrors_in_a_row: 0 }
    }

    /// Whom to ask next. Once every mirror has been asked in vain, mirrors and validators alternate, so that a
    /// hundred validators that only vote do not stand between a follower and the next mirror.
    /// Those that have rested are asked `again`, or if the read retries.
    pub fn choose(
        &self,
        now: Duration,
        again: bool,
        is_busy: impl Fn(NodeId) -> bool,
    ) -> Option<NodeId> {
        let have_validators_failed = !self.retries && self.have_validators_failed();
        let mut free = self.queue.iter().filter(|it| match it.failure {
            _ if is_busy(it.source) => false,
            None => again || it.role == Role::Mirror || !have_validators_failed,
            Some((failure, _)) if self.retries && failure != Failure::VoteOnly => true,
            Some((Failure::Lied, _)) => false,
            Some((_, at)) => (again || self.retries) && now >= at + REST,
        });
        let first = free.clone().next()?;
        if !self.queue.iter().any(|it| it.was_asked) {
            return Some(first.source);
        }
        let has_new_mirror = self.queue.iter().any(|it| it.role == Role::Mirror && !it.was_asked);
        let wants_mirror =
            self.mirrors_in_a_row < if has_new_mirror { MIRRORS_IN_A_ROW } else { 1 };
        Some(free.find(|it| (it.role == Role::Mirror) == wants_mirror).unwrap_or(first).source)
    }

    pub fn on_asked(&mut self, source: NodeId) {
        let is_mirror = self.role(source) == Role::Mirror;
        self.mirrors_in_a_row = if is_mirror { self.mirrors_in_a_row + 1 } else { 0 };
        if let Some(rank) = self.queue.iter().position(|it| it.source == source) {
            (self.queue[rank].was_asked, self.queue[rank].failure) = (true, None);
            self.queue[rank..].rotate_left(1);
        }
    }

    pub fn prefer(&mut self, source: NodeId) {
        self.queue.sort_by_key(|it| it.source != source);
        self.mirrors_in_a_row = 0;
    }

    pub fn on_failure(&mut self, now: Duration, source: NodeId, failure: Failure) {
        let failed = self.queue.iter_mut().filter(|it| it.source == source);
        failed.for_each(|it| it.failure = Some((failure, now)));
    }

    pub fn on_answer(&mut self, source: NodeId) {
        for it in &mut self.queue {
            (it.was_asked, it.failure) = (it.source == source, None);
        }
    }

    pub fn role(&self, source: NodeId) -> Role {
        self.queue.iter().find(|it| it.source == source).map_or(Role::Stranger, |it| it.role)
    }

    /// Whether an honest validator has failed in a way that `source` would too, if it were honest. To wait for it
    /// then would let one liar hold for hours a read that nobody can serve.
    pub fn is_outvoted(&self, source: NodeId) -> bool {
        match self.role(source) {
            Role::Mirror => self.has_honest_one_failed(|it| it == Failure::NotFound),
            Role::Home => self.have_validators_failed(),
            Role::Stranger => self.has_honest_one_failed(|it| it != Failure::VoteOnly),
        }
    }

    /// Whether it is of no use even to ask them again. If all of several only vote, one may soon download.
    pub fn is_hopeless(&self) -> bool {
        let all = |kinds: &[Failure]| {
            self.queue.iter().all(|it| it.failure.is_some_and(|(it, _)| kinds.contains(&it)))
        };
        all(&[Failure::Denied, Failure::Lied, Failure::VoteOnly])
            && (self.queue.len() == 1 || !all(&[Failure::VoteOnly]))
    }

    /// Denials are left out, since perhaps only the last validator admits this client.
    fn have_validators_failed(&self) -> bool {
        self.has_honest_one_failed(|it| !matches!(it, Failure::Denied | Failure::VoteOnly))
    }

    fn has_honest_one_failed(&self, counts: impl Fn(Failure) -> bool) -> bool {
        let validators = self.queue.iter().filter(|it| it.role != Role::Mirror);
        let failed = validators.filter(|it| it.failure.is_some_and(|(it, _)| counts(it)));
        failed.count() > self.liars
    }
}
