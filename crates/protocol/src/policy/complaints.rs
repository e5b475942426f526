//! Leaving leader views together (rule V2), by Bracha's broadcast.
//!
//! A validator that stopped voting on its own timer would stall every leader that needs its vote.
//! So it only complains, and goes on voting. It joins a complaint that f + 1 make, since one of
//! them is honest, and leaves the views once q do. Then f + 1 honest validators have complained, and
//! all will follow. Liars can neither start this nor, once f + 1 honest timers have run out, stop it.

use tidelog_core::{BlockNumber, ValidatorId};

use crate::env::Env;
use crate::wire::Complaint;

pub(super) struct Complaints {
    /// The furthest that each validator has complained, this one included.
    all: Vec<Complaint>,
    /// What this validator has told its peers.
    sent: Complaint,
    upheld: Complaint,
}

impl Complaints {
    pub fn new(env: &Env) -> Self {
        let none = Complaint::default();
        Self { all: vec![none; env.thresholds.n], sent: none, upheld: none }
    }

    /// `from` wants leader view number `view` left, in all instances up to `last`.
    pub fn add(&mut self, env: &Env, from: ValidatorId, view: usize, last: BlockNumber) {
        if last <= self.all[from.index()].0[view] {
            return;
        }
        self.all[from.index()].0[view] = last;
        let joined = self.made_by(env.thresholds.f + 1, view);
        let own = &mut self.all[env.me.index()].0[view];
        *own = joined.max(*own);
        self.upheld.0[view] = self.made_by(env.thresholds.q, view);
    }

    fn made_by(&self, count: usize, view: usize) -> BlockNumber {
        let mut all: Vec<_> = self.all.iter().map(|it| it.0[view]).collect();
        *all.select_nth_unstable_by(count - 1, |a, b| b.cmp(a)).1
    }

    /// This validator's complaint, if it reaches beyond `head` and has grown or is wanted `again`.
    pub fn take_due(&mut self, env: &Env, head: BlockNumber, again: bool) -> Option<Complaint> {
        let own = self.all[env.me.index()];
        let is_new = std::mem::replace(&mut self.sent, own) != own;
        ((is_new || again) && own.0.iter().any(|last| *last > head)).then_some(own)
    }

    /// Whether this validator has complained of the first view of `instance`.
    pub fn covers(&self, env: &Env, instance: BlockNumber) -> bool {
        instance <= self.all[env.me.index()].0[0]
    }

    /// The views that a quorum wants left.
    pub fn upheld(&self) -> Complaint {
        self.upheld
    }
}
