//! Leaving leader views together (rule V2), by Bracha's broadcast.
//!
//! A validator that stopped voting on its own timer would stall every leader that needs its vote.
//! So it only complains, and goes on voting. It joins a complaint that f + 1 make, since one of
//! them is honest, and leaves the views once q do. Then f + 1 honest validators have complained, and
//! all will follow. Liars can neither start this nor, once f + 1 honest timers have run out, stop it.
//!
//! On a link that loses packets it takes seconds to hear from q validators. So each also says which
//! complaints it has upheld, and the word of f + 1 is enough for that too.

use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId};

use super::links::Links;
use crate::env::Env;
use crate::wire::{Complaint, ComplaintReport as Report};

pub(super) struct Complaints {
    /// The furthest that each validator has gone, this one included.
    all: Vec<Report>,
    /// What this validator has told its peers.
    sent: Report,
    /// Validators complain up to different instances, so a report grows by many small steps.
    quiet_until: Duration,
}

impl Complaints {
    pub fn new(env: &Env) -> Self {
        let sent = Report::default();
        Self { all: vec![sent; env.thresholds.n], sent, quiet_until: Duration::ZERO }
    }

    /// This validator wants leader view number `view` left, in all instances up to `last`.
    pub fn make(&mut self, env: &Env, view: usize, last: BlockNumber) {
        let mut report = Report::default();
        report.made.0[view] = last;
        self.add(env, env.me, report);
    }

    pub fn add(&mut self, env: &Env, from: ValidatorId, report: Report) {
        if !self.raise(from, report) {
            return;
        }
        let (f, q) = (env.thresholds.f, env.thresholds.q);
        let made = self.reached_by(f + 1, |it| it.made);
        self.raise(env.me, Report { made, upheld: self.reached_by(f + 1, |it| it.upheld) });
        self.raise(env.me, Report { made, upheld: self.reached_by(q, |it| it.made) });
    }

    /// Returns whether that was news. Whoever upholds a complaint also makes it.
    fn raise(&mut self, id: ValidatorId, report: Report) -> bool {
        let old = self.all[id.index()];
        let upheld = old.upheld.join(report.upheld);
        self.all[id.index()] = Report { made: old.made.join(report.made).join(upheld), upheld };
        self.all[id.index()] != old
    }

    fn reached_by(&self, count: usize, part: fn(&Report) -> Complaint) -> Complaint {
        Complaint(std::array::from_fn(|view| {
            let mut all: Vec<_> = self.all.iter().map(|it| part(it).0[view]).collect();
            *all.select_nth_unstable_by(count - 1, |a, b| b.cmp(a)).1
        }))
    }

    /// This validator's report, if it reaches beyond `head` and has grown or is wanted `again`.
    pub fn take_due(
        &mut self,
        env: &mut Env,
        links: &Links,
        head: BlockNumber,
        again: bool,
    ) -> Option<Report> {
        let own = self.all[env.me.index()];
        let is_due = own.made.0.iter().any(|last| *last > head)
            && (again || (own != self.sent && env.reached(self.quiet_until)));
        is_due.then(|| {
            (self.sent, self.quiet_until) = (own, env.now + links.quorum_round_trip() / 4);
            own
        })
    }

    /// Whether this validator has complained of leader view number `view` of `instance`.
    pub fn covers(&self, env: &Env, view: usize, instance: BlockNumber) -> bool {
        instance <= self.all[env.me.index()].made.0[view]
    }

    /// The views that f + 1 complain of, so that all will.
    pub fn joined(&self, env: &Env) -> Complaint {
        self.reached_by(env.thresholds.f + 1, |it| it.made)
    }

    /// The views that a quorum wants left.
    pub fn upheld(&self, env: &Env) -> Complaint {
        self.all[env.me.index()].upheld
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    /// With four validators, f + 1 and the one that joins them are a quorum anyway.
    #[test]
    fn the_word_of_f_plus_one_that_a_complaint_is_upheld_is_enough_and_that_of_f_is_not() {
        let env =
            Env::new(ValidatorId(0), Thresholds::of(7), Rules::for_size(7), Duration::ZERO, 0);
        let (mut complaints, all) = (Complaints::new(&env), Complaint::of_all(BlockNumber(9)));
        let upheld = [1, 2, 3].map(|from| {
            complaints.add(&env, ValidatorId(from), Report::upholding(all));
            complaints.upheld(&env) == all
        });
        assert_eq!(upheld, [false, false, true]);
    }
}
