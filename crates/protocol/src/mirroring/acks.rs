//! Finding the blocks that f + 1 validators have acked (rule U1).
//!
//! One of those validators is honest, and acks only what is decided. Each validator has room for its
//! own newest acks, so a liar can push out nobody else's. A signature is verified only once f + 1
//! name the same hash.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{Ack, BlockNumber, Digest, Statement, ValidatorId, ValidatorSet, Verifier};

use crate::timer::Timer;

/// How many of each validator's acks are kept, besides those on blocks that are asked about.
const KEPT: usize = 32;
/// How many blocks' complete acks are remembered, and how many blocks may be asked about.
const BLOCKS: usize = 256;
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// How long a validator is not listened to after a false signature.
const IGNORED: Duration = Duration::from_secs(60);

/// A block's hash, with f + 1 verified acks in the order in which they came.
#[derive(Clone)]
pub(super) struct Acked {
    pub hash: Digest,
    pub acks: Vec<Ack>,
}

struct Claim {
    hash: Digest,
    ack: Ack,
    is_verified: bool,
}

#[derive(Clone, Default)]
struct Validator {
    /// The newest block that it has acked.
    newest: BlockNumber,
    kept: BTreeSet<BlockNumber>,
    ignored_until: Duration,
}

pub(super) struct Acks {
    verifier: Arc<dyn Verifier>,
    validators: Vec<Validator>,
    /// At most one for each validator and block.
    claims: BTreeMap<BlockNumber, Vec<Claim>>,
    /// The blocks that are asked about, each with when to ask next.
    wanted: BTreeMap<BlockNumber, Duration>,
    complete: BTreeMap<BlockNumber, Acked>,
}

impl Acks {
    pub fn new(verifier: Arc<dyn Verifier>) -> Self {
        let validators = vec![Validator::default(); verifier.thresholds().n];
        let (claims, wanted, complete) = Default::default();
        Self { verifier, validators, claims, wanted, complete }
    }

    /// The newest block that f + 1 validators say they have, and so at least one honest one.
    pub fn cluster_block(&self) -> BlockNumber {
        let mut newest = Vec::from_iter(self.validators.iter().map(|it| it.newest));
        *newest.select_nth_unstable_by(self.verifier.thresholds().f, |a, b| b.cmp(a)).1
    }

    pub fn on(&self, number: BlockNumber) -> Option<&Acked> {
        self.complete.get(&number)
    }

    /// The validators that it is not listening to.
    pub fn ignored(&self, now: Duration) -> Vec<ValidatorId> {
        let all = self.verifier.thresholds().validators().zip(&self.validators);
        all.filter(|(_, it)| now < it.ignored_until).map(|(id, _)| id).collect()
    }

    /// Asks all validators about this block, from the time `at` until it has their acks.
    pub fn want(&mut self, number: BlockNumber, at: Duration) {
        self.wanted.entry(number).or_insert(at);
        if self.wanted.len() > BLOCKS
            && let Some((oldest, _)) = self.wanted.pop_first()
        {
            self.claims.remove(&oldest);
        }
    }

    /// The same, but no ack counts that has come before.
    pub fn want_anew(&mut self, number: BlockNumber, at: Duration) {
        self.complete.remove(&number);
        self.claims.remove(&number);
        self.wanted.remove(&number);
        self.want(number, at);
    }

    pub fn is_wanted(&self, number: BlockNumber) -> bool {
        self.wanted.contains_key(&number)
    }

    /// Counts a validator's `ack`, and returns the block's acks if they are complete now.
    pub fn add(
        &mut self,
        now: Duration,
        number: BlockNumber,
        hash: Digest,
        ack: Ack,
    ) -> Option<Acked> {
        let validator = &mut self.validators[ack.signer.index()];
        if now < validator.ignored_until {
            return None;
        }
        validator.newest = validator.newest.max(number);
        if self.complete.contains_key(&number) {
            return None;
        }
        let claims = self.claims.entry(number).or_default();
        if claims.iter().any(|claim| claim.ack.signer == ack.signer) {
            return None;
        }
        claims.push(Claim { hash, ack, is_verified: false });
        let acked = self.try_complete(now, number, hash);
        self.keep(ack.signer, number);
        acked
    }

    /// Notes that `signer` has an ack on this block here, and drops its oldest if it has too many.
    fn keep(&mut self, signer: ValidatorId, number: BlockNumber) {
        let kept = &mut self.validators[signer.index()].kept;
        kept.insert(number);
        if kept.len() > KEPT
            && let Some(oldest) = kept.pop_first().filter(|it| !self.wanted.contains_key(it))
            && let Some(claims) = self.claims.get_mut(&oldest)
        {
            claims.retain(|claim| claim.ack.signer != signer);
            if claims.is_empty() {
                self.claims.remove(&oldest);
            }
        }
    }

    fn try_complete(&mut self, now: Duration, number: BlockNumber, hash: Digest) -> Option<Acked> {
        let (f, claims) = (self.verifier.thresholds().f, self.claims.get_mut(&number)?);
        if claims.iter().filter(|claim| claim.hash == hash).count() <= f {
            return None;
        }
        let statement = Statement::Order { block: hash };
        claims.retain_mut(|Claim { hash: claimed, ack, is_verified }| {
            if *claimed != hash || *is_verified {
                return true;
            }
            *is_verified = self.verifier.verify(ack.signer, &statement, &ack.signature);
            if !*is_verified {
                self.validators[ack.signer.index()].ignored_until = now + IGNORED;
            }
            *is_verified
        });
        let acks = Vec::from_iter(claims.iter().filter(|it| it.hash == hash).map(|it| it.ack));
        if acks.len() <= f {
            return None;
        }
        let acked = Acked { hash, acks };
        self.claims.remove(&number);
        self.wanted.remove(&number);
        self.complete.insert(number, acked.clone());
        if self.complete.len() > BLOCKS {
            self.complete.pop_first();
        }
        Some(acked)
    }

    /// The blocks to ask about now, each with the validators whose acks are missing.
    pub fn poll(&mut self, timer: &mut Timer) -> Vec<(BlockNumber, ValidatorSet)> {
        let mut due = Vec::new();
        for (number, ask_at) in &mut self.wanted {
            if timer.reached(*ask_at) {
                *ask_at = timer.now + ASK_AGAIN;
                timer.reached(*ask_at);
                let mut silent: ValidatorSet = self.verifier.thresholds().validators().collect();
                let claims = self.claims.get(number).into_iter().flatten();
                claims.for_each(|claim| silent.remove(claim.ack.signer));
                due.push((*number, silent));
            }
        }
        due
    }
}
