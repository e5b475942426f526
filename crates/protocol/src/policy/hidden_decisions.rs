//! Noticing a leader that keeps its commit certificates to itself (rule V2).
//!
//! Relays make up for such a leader only while every honest validator votes, and then the order stalls for
//! a whole timeout. It is cheaper to replace it while blocks still come. A leader cannot propose more than
//! W instances beyond its last decision, so no clock is needed to tell, and a slow link raises no alarm.

use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId};

use super::parameters::ordering::views::MEMORY;
use crate::env::Env;

pub(super) struct HiddenDecisions(Vec<Leader>);

#[derive(Clone, Default)]
struct Leader {
    /// Its newest proposal in a first view.
    proposed: BlockNumber,
    /// How many of those have come since its last commit certificate.
    unproven: u64,
    suspect_until: Duration,
}

impl HiddenDecisions {
    pub fn new(env: &Env) -> Self {
        Self(vec![Leader::default(); env.thresholds.n])
    }

    pub fn on_proposal(&mut self, env: &Env, from: ValidatorId, instance: BlockNumber) {
        let leader = &mut self.0[from.index()];
        leader.unproven += u64::from(leader.proposed < instance);
        leader.proposed = leader.proposed.max(instance);
        if leader.unproven > 2 * env.window() {
            (leader.unproven, leader.suspect_until) = (0, env.now + MEMORY);
        }
    }

    pub fn on_commit_certificate(&mut self, from: ValidatorId) {
        self.0[from.index()].unproven = 0;
    }

    pub fn suspects(&self, env: &Env, leader: ValidatorId) -> bool {
        env.now < self.0[leader.index()].suspect_until
    }
}
