//! Noticing a leader that keeps its commit certificates to itself (rule V2).
//!
//! Relays make up for such a leader only while every honest validator votes, and then the order stalls for
//! a whole timeout. It is cheaper to replace it while blocks still come. A leader cannot propose instance
//! i + W before i is decided, and its messages keep their order. So no clock is needed to tell, a slow link raises no
//! alarm, and a certificate that is shown late excuses nothing.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{BlockNumber, ValidatorId};

use super::parameters::ordering::views::MEMORY;
use crate::env::Env;

pub(super) struct HiddenDecisions(Vec<Leader>);

#[derive(Clone, Default)]
struct Leader {
    /// Its newest proposal in a first view.
    proposed: BlockNumber,
    /// Those within W of the newest whose commit certificates it has not sent.
    open: VecDeque<BlockNumber>,
    /// For how many earlier ones in a row it has sent none in time. A failed view explains W.
    unproven: u64,
    suspect_until: Duration,
}

impl HiddenDecisions {
    pub fn new(env: &Env) -> Self {
        Self(vec![Leader::default(); env.thresholds.n])
    }

    pub fn on_proposal(&mut self, env: &Env, from: ValidatorId, instance: BlockNumber) {
        let leader = &mut self.0[from.index()];
        if instance <= leader.proposed {
            return;
        }
        while leader.open.pop_front_if(|it| it.plus(env.window()) <= instance).is_some() {
            leader.unproven += 1;
        }
        leader.proposed = instance;
        leader.open.push_back(instance);
        if leader.unproven > env.window() {
            (leader.unproven, leader.suspect_until) = (0, env.now + MEMORY);
        }
    }

    pub fn on_commit_certificate(&mut self, from: ValidatorId, instance: BlockNumber) {
        let leader = &mut self.0[from.index()];
        if let Some(place) = leader.open.iter().position(|it| *it == instance) {
            leader.open.remove(place);
            leader.unproven = 0;
        }
    }

    pub fn suspects(&self, env: &Env, leader: ValidatorId) -> bool {
        env.now < self.0[leader.index()].suspect_until
    }
}
