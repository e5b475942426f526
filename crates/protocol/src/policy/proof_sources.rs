//! Whom to ask for the proof that the epoch has ended, and when (rule H5).
//!
//! A proof holds a whole charter, and all peers enter an epoch at about the same time. So they are asked one
//! by one. A liar that only claims to be ahead costs one turn, and then rests while the others have theirs.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tidelog_core::ValidatorId;

use super::parameters::ordering::catch_up::{GRACE, PROOF_SOURCE_REST};
use crate::env::Env;

#[derive(Default)]
pub(super) struct ProofSources {
    /// The peers that claim a later epoch, and from when each may be asked.
    ahead: BTreeMap<ValidatorId, Duration>,
    next_turn: Duration,
}

impl ProofSources {
    /// If this validator `is_close` to a proof of its own, it gives that a moment.
    pub fn on_ahead(&mut self, env: &Env, peer: ValidatorId, is_close: bool) {
        self.ahead.entry(peer).or_insert(if is_close { env.now + GRACE } else { env.now });
    }

    pub fn next(&mut self, env: &mut Env) -> Option<ValidatorId> {
        let (now, earliest) = (env.now, *self.ahead.values().min()?);
        env.reached(earliest.max(self.next_turn)).then_some(())?;
        let (peer, from) = self.ahead.iter_mut().filter(|it| *it.1 <= now).choose(&mut env.rng)?;
        (*from, self.next_turn) = (now + PROOF_SOURCE_REST, now + GRACE);
        env.wake_at(self.next_turn);
        Some(*peer)
    }
}
