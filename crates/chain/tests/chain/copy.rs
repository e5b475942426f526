//! A gateway with its folder and its open calls, all in memory, so that a clone is a resumed machine.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_chain::*;
use tidelog_core::{
    CarryEvent, Digest, Envelope, Position, SignedBatch, Slot, Timestamp, ValidatorId,
};

use crate::log::{CLUSTER, Log, signer};

pub const KEEP: Duration = Duration::from_secs(60);

pub fn config(key: u8) -> Config {
    Config {
        cluster: CLUSTER.clone(),
        signer: signer(key),
        validators: (0..4).map(ValidatorId).collect(),
        retention: Retention { keep: KEEP, ..Retention::default() },
        deadline: None,
        seed: Digest::ZERO,
    }
}

pub fn request(key: &str, data: &str) -> Request {
    Request::new(Envelope::payment(key.as_bytes(), ["topic"], data.as_bytes()).unwrap())
}

#[derive(Clone, Default)]
pub struct Stream {
    pub validator: ValidatorId,
    /// What the validator has yet to take.
    pub batches: VecDeque<SignedBatch>,
    /// What it has said, each with the time at which that arrives.
    pub news: Vec<(Duration, CarryEvent)>,
    pub received: u64,
    /// When its lane takes the next batch.
    pub next_turn: Duration,
}

#[derive(Clone)]
pub struct Copy {
    pub config: Config,
    pub payer: Payer,
    pub index: BTreeMap<KeyHash, (Position, Option<ContentHash>)>,
    pub streams: BTreeMap<CallId, Stream>,
    pub questions: BTreeMap<CallId, (ValidatorId, Question)>,
    /// All that it has put on the network.
    pub sent: Vec<SignedBatch>,
    pub downloads: usize,
    /// Its wall clock, which stands still unless a test sets it.
    pub clock: Timestamp,
    tip: Option<Tip>,
    signings: Vec<Signing>,
}

impl Copy {
    pub fn new(now: Duration, config: Config) -> Self {
        let payer = Payer::new(now, config.clone(), None, Backlog::default());
        let (index, streams, questions, sent, downloads, tip, signings) = Default::default();
        let clock = Timestamp::at(Duration::from_hours(500_000));
        Self { config, payer, index, streams, questions, sent, downloads, clock, tip, signings }
    }

    /// Starts it again from its folder.
    pub fn restart(&mut self, now: Duration) {
        self.restart_with(now, self.payer.reach());
    }

    fn restart_with(&mut self, now: Duration, reach: Reach) {
        let pending = self.payer.pending();
        let numbers = pending.ranges().into_iter().flatten();
        let backlog = Backlog {
            requests: numbers.map(|it| (it, pending.get(it).unwrap().clone())).collect(),
            absent_before: self.payer.tip().map_or(Slot(0), |it| it.next_slot),
            next_number: pending.next_number(),
            lists: pending.lists().clone(),
            taken_at: BTreeMap::new(),
            signings: self.signings.clone(),
        };
        self.config.seed = Digest::of(&self.config.seed.0);
        self.payer =
            Payer::new(now, self.config.clone(), self.tip.map(|tip| (tip, reach)), backlog);
        (self.streams, self.questions) = Default::default();
        self.drain();
    }

    /// Starts it again as if it had signed all of `log` itself, under 0.3.0.
    pub fn upgrade_as_writer(&mut self, now: Duration, log: &Log) {
        self.tip.as_mut().unwrap().is_own = true;
        let promised =
            log.chain().fold(Promise::default(), |it, next| it.after(now, &next.proof, true));
        self.restart_with(now, Reach { promised, ..self.payer.reach() });
    }

    /// Starts it again as if it had run 0.3.0, and had forgotten the keys before `first_slot` at its own retention.
    pub fn upgrade_from(&mut self, now: Duration, first_slot: Slot, is_cramped: bool) {
        self.index.retain(|_, (position, _)| position.slot >= first_slot);
        let (age, promised) = (Some(self.config.retention.keep), Promise::before(first_slot));
        self.restart_with(now, Reach { first_slot, age, promised, is_cramped });
    }

    /// Drops the keys before `first_slot`, as a full folder does once they are old enough.
    pub fn forget_before(&mut self, now: Duration, first_slot: Slot) {
        self.index.retain(|_, (position, _)| position.slot >= first_slot);
        self.payer.handle_folder(
            now,
            Reach { first_slot, age: Some(KEEP), ..self.payer.reach() },
            u64::MAX,
        );
    }

    /// Starts it again with only the pending keys left of its folder.
    pub fn lose_history(&mut self, now: Duration) {
        (self.tip, self.index) = Default::default();
        self.restart(now);
    }

    /// Offers a key. `None` if the index has it.
    pub fn pay(&mut self, now: Duration, key: &str, data: &str) -> Option<Admission> {
        let (request, absent_at) =
            (request(key, data), self.tip.map_or(Digest::ZERO, |it| it.hash));
        let is_new = !self.index.contains_key(&request.key());
        let admission = is_new.then(|| self.payer.handle_request(now, &request, absent_at));
        self.drain();
        admission
    }

    pub fn outcome(&self, key: &str) -> Option<(Position, Option<ContentHash>)> {
        self.index.get(&KeyHash::of(key.as_bytes())).copied()
    }

    pub fn is_saved(&self, key: &str) -> bool {
        self.outcome(key).is_some_and(|(_, content)| content.is_some())
    }

    pub fn drain(&mut self) {
        while let Some(output) = self.payer.poll_output(self.clock) {
            match output {
                Output::Discard => (self.tip, self.index) = Default::default(),
                Output::Begin(tip) => self.tip = Some(tip),
                Output::Link(link) => {
                    assert_eq!(link.proof.before, self.tip.map(|it| it.hash), "a gap");
                    for KeyRecord { key, index, content } in link.keys {
                        let position = Position { slot: link.proof.slot, index };
                        self.index.entry(key).or_insert((position, content));
                    }
                    self.tip = Some(link.tip);
                }
                Output::Signed(signing) => self.signings.push(*signing),
                Output::Postponed(_) => {}
                Output::Act(action) => self.act(action),
            }
        }
        assert!(self.payer.unanswered() <= WINDOW);
        assert!(self.payer.poll_timeout().is_some(), "it would sleep for ever");
    }

    fn act(&mut self, action: Action) {
        match action {
            Action::Open(call, validator) => {
                self.streams.insert(call, Stream { validator, ..Stream::default() });
            }
            Action::Send(call, batch) => {
                let is_stored = self.signings.iter().any(|it| it.header == batch.header);
                assert!(is_stored || batch.bytes.is_empty(), "it is sent before it is stored");
                self.sent.push(batch.clone());
                self.streams.get_mut(&call).unwrap().batches.push_back(batch);
            }
            Action::Ask(call, validator, question) => {
                self.downloads += usize::from(matches!(question, Question::Batch(_)));
                self.questions.insert(call, (validator, question));
            }
            Action::Close(call) => {
                self.streams.remove(&call);
                self.questions.remove(&call);
            }
        }
    }
}
