//! What all calls share: the order in which validators are tried, which of them have just failed, and the
//! actions that are yet to be taken.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_core::{Digest, Hasher, SignedBatch, ValidatorId};

use super::parameters::{LONGEST_REST, REST, REST_PER_VALIDATOR};
use crate::calls::{Action, CallId, Question};

#[derive(Clone, Debug)]
pub struct Network {
    /// Home first.
    validators: Vec<ValidatorId>,
    /// The place of the one that was last chosen in turn.
    turn: usize,
    /// For those that have failed: how long their last rest was, and when it ends.
    rests: BTreeMap<ValidatorId, (Duration, Duration)>,
    actions: VecDeque<Action>,
    calls: u64,
    random: Digest,
}

impl Network {
    pub fn new(validators: Vec<ValidatorId>, seed: Digest) -> Self {
        assert!(!validators.is_empty(), "a payer needs a validator");
        let (rests, actions) = Default::default();
        Self { validators, turn: 0, rests, actions, calls: 0, random: seed }
    }

    pub fn home(&self) -> ValidatorId {
        self.validators[0]
    }

    /// Uses these from now on, home first. None of them has failed yet.
    pub fn set_validators(&mut self, validators: Vec<ValidatorId>) {
        assert!(!validators.is_empty(), "a payer needs a validator");
        (self.validators, self.rests) = (validators, BTreeMap::new());
    }

    /// Puts `home` first, if it is one of the validators that may be used.
    pub fn set_home(&mut self, home: ValidatorId) {
        self.validators.sort_by_key(|it| *it != home);
    }

    /// All but home.
    pub fn others(&self) -> impl Iterator<Item = ValidatorId> {
        self.validators[1..].iter().copied()
    }

    pub fn len(&self) -> usize {
        self.validators.len()
    }

    /// Bytes that no other copy has, unless it was forked from this one and asks at the same instant.
    pub fn random(&mut self, now: Duration) -> Digest {
        let hasher = Hasher::new(b"tidelog/random/").digest(&self.random);
        self.random = hasher.number(now.as_nanos() as u64).finish();
        Digest::of(&self.random.0)
    }

    pub fn is_resting(&self, now: Duration, validator: ValidatorId) -> bool {
        self.rests.get(&validator).is_some_and(|(_, until)| *until > now)
    }

    /// `preferred` if it is rested, and else the next in turn that is. None of `busy` is chosen.
    pub fn choose(
        &mut self,
        now: Duration,
        preferred: Option<ValidatorId>,
        busy: &[ValidatorId],
    ) -> Option<ValidatorId> {
        let is_free = |it: &ValidatorId| !self.is_resting(now, *it) && !busy.contains(it);
        if let Some(preferred) = preferred.filter(is_free) {
            return Some(preferred);
        }
        let mut turns = (1..=self.len()).map(|step| (self.turn + step) % self.len());
        self.turn = turns.find(|turn| is_free(&self.validators[*turn]))?;
        Some(self.validators[self.turn])
    }

    /// A random one that is rested, and is none of `busy`.
    pub fn draw(&mut self, now: Duration, busy: &[ValidatorId]) -> Option<ValidatorId> {
        let [low, high, ..] = self.random(now).0;
        self.turn = usize::from(u16::from_le_bytes([low, high])) % self.len();
        self.choose(now, None, busy)
    }

    pub fn has_failed(&mut self, now: Duration, validator: ValidatorId) {
        let longest = LONGEST_REST.max(REST_PER_VALIDATOR * self.len() as u32);
        let rest = self.rests.get(&validator).map_or(REST, |(last, _)| (*last * 2).min(longest));
        self.rests.insert(validator, (rest, now + rest));
    }

    /// Notes that `validator` has given a proof.
    pub fn has_served(&mut self, validator: ValidatorId) {
        self.rests.remove(&validator);
    }

    /// When the rests end.
    pub fn timeouts(&self) -> impl Iterator<Item = Duration> {
        self.rests.values().map(|(_, until)| *until)
    }

    pub fn open(&mut self, validator: ValidatorId) -> CallId {
        self.call(|id| Action::Open(id, validator))
    }

    pub fn ask(&mut self, validator: ValidatorId, question: Question) -> CallId {
        self.call(|id| Action::Ask(id, validator, question))
    }

    fn call(&mut self, action: impl FnOnce(CallId) -> Action) -> CallId {
        self.calls += 1;
        self.actions.push_back(action(CallId(self.calls)));
        CallId(self.calls)
    }

    pub fn send(&mut self, call: CallId, batch: &SignedBatch) {
        self.actions.push_back(Action::Send(call, batch.clone()));
    }

    pub fn close(&mut self, call: CallId) {
        self.actions.push_back(Action::Close(call));
    }

    pub fn next_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }
}
