//! A gateway with its folder and its open calls, all in memory, so that a clone is a resumed machine.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidelog_chain::*;
use tidelog_core::{
    CarryEvent, Digest, Envelope, PayerKey, PayerSigner, Position, Signature, SignedBatch, Slot,
    Timestamp, ValidatorId,
};

use crate::device::Device;
use crate::log::{CLUSTER, Log, counting, secret, signer};
use crate::packing::Packer;
use crate::parties::PAYERS_KEYS;

pub const KEEP: Duration = Duration::from_secs(60);

pub fn today() -> Timestamp {
    Timestamp::at(Duration::from_hours(500_000))
}

pub fn config(key: u8) -> Config {
    Config {
        cluster: CLUSTER.clone(),
        signer: signer(key),
        view_keys: PAYERS_KEYS.clone(),
        validators: (0..4).map(ValidatorId).collect(),
        retention: Retention { stated: Stated(vec![(Slot(0), KEEP)]), ..Retention::default() },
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
    /// How many bytes it has received in all, and of the next batch.
    pub received: u64,
    pub partly: u64,
    /// What it has received, and not sealed.
    pub queue: VecDeque<SignedBatch>,
    pub opened_at: Option<Duration>,
}

#[derive(Clone)]
pub struct Copy {
    pub config: Config,
    pub payer: Payer,
    pub index: BTreeMap<KeyHash, (Position, Verdict)>,
    pub streams: BTreeMap<CallId, Stream>,
    pub questions: BTreeMap<CallId, (ValidatorId, Question)>,
    /// All that it has put on the network.
    pub sent: Vec<SignedBatch>,
    /// How many questions it has asked, and how many of those were for batches.
    pub asked: usize,
    pub downloads: usize,
    /// Its wall clock, which stands still unless a test sets it.
    pub clock: Timestamp,
    /// What signs, unless its signer has the secret.
    pub device: Option<Device>,
    /// What packs its batches, unless it does that itself.
    pub packer: Option<Packer>,
    tip: Option<Tip>,
    signings: Vec<Signing>,
}

impl Copy {
    pub fn new(now: Duration, config: Config) -> Self {
        let payer = Payer::new(now, config.clone(), None, Backlog::default());
        let (index, streams, questions, sent, asked, downloads, tip, signings) = Default::default();
        let clock = today();
        Self {
            config,
            payer,
            index,
            streams,
            questions,
            sent,
            asked,
            downloads,
            clock,
            device: None,
            packer: None,
            tip,
            signings,
        }
    }

    /// Starts it again with its key in `device`.
    pub fn move_key_to(&mut self, now: Duration, device: Device) {
        let public = self.secret().public();
        self.config.signer = PayerSigner::without_secret(&counting(), &public).unwrap();
        self.device = Some(device);
        self.restart(now);
    }

    fn secret(&self) -> PayerKey {
        secret(self.config.signer.number().0 as u8)
    }

    /// Lets its packer and its device work, if it has them.
    pub fn serve_signatures(&mut self, now: Duration) {
        while let Some(packed) = self.packer.as_mut().and_then(|it| it.work(now, &mut self.payer)) {
            self.payer.handle_packed(now, packed);
            self.drain();
        }
        while let Some(device) = &mut self.device
            && let Some(digest) = device.work(now, self.payer.wanted_signature())
        {
            self.payer.handle_signature(now, digest, self.secret().sign(&digest));
            self.drain();
        }
    }

    /// Tells it of the newest epoch of `log`, as a client does before it passes on any proof.
    pub fn follow(&mut self, now: Duration, log: &Log) {
        if self.config.cluster.epoch() != log.cluster.epoch() {
            self.config.cluster = log.cluster.clone();
            self.payer.handle_resize(now, log.cluster.clone(), self.config.validators.clone());
        }
    }

    /// Starts it again from its folder.
    pub fn restart(&mut self, now: Duration) {
        self.restart_with(now, self.payer.reach());
    }

    fn restart_with(&mut self, now: Duration, reach: Reach) {
        let pending = self.payer.pending();
        let backlog = Backlog {
            requests: pending.iter().map(|(number, it)| (number, it.clone())).collect(),
            cancelled: Default::default(),
            absent_before: self.payer.tip().map_or(Slot(0), |it| it.next_slot),
            next_number: pending.next_number(),
            lists: pending.lists().clone(),
            taken_at: BTreeMap::new(),
            taken_by: pending.taken_by(),
            signings: self.signings.clone(),
            running_time: self.payer.running_time(),
            answered_at: None,
        };
        self.config.seed = Digest::of(&self.config.seed.0);
        self.payer =
            Payer::new(now, self.config.clone(), self.tip.map(|tip| (tip, reach)), backlog);
        (self.streams, self.questions) = Default::default();
        self.device = self.device.as_ref().map(|it| Device::taking(it.delay));
        self.packer = self.packer.as_ref().map(|it| Packer::of(&mut self.payer, it.delay));
        self.drain();
    }

    /// Drops the keys before `first_slot`, and starts again with that `reach`, as a folder from
    /// before protocol 5 may.
    pub fn restart_as_former(&mut self, now: Duration, reach: Reach) {
        self.index.retain(|_, (position, _)| position.slot >= reach.first_slot);
        self.restart_with(now, reach);
    }

    /// Starts it again as a writer from before protocol 5, which has `signed` the one pending `key`.
    pub fn restart_as_former_writer(&mut self, now: Duration, key: &str, signed: &SignedBatch) {
        let tip = self.tip.as_mut().unwrap();
        self.payer.handle_request(now, &request(key, "data"), tip.hash);
        tip.is_own = true;
        self.signings.push(Signing { header: signed.header, numbers: 0..1, cancels_below: 0 });
        self.restart(now);
    }

    /// Starts it again with only the pending keys left of its folder.
    pub fn lose_history(&mut self, now: Duration) {
        (self.tip, self.index) = Default::default();
        self.restart(now);
    }

    /// Offers a key. `None` if the index has it.
    pub fn pay(&mut self, now: Duration, key: &str, data: &str) -> Option<Admission> {
        self.offer(now, request(key, data))
    }

    /// Offers new keys in one round.
    pub fn pay_together(&mut self, now: Duration, keys: &[String], data: &str) {
        let absent_at = self.tip.unwrap().hash;
        keys.iter()
            .for_each(|key| _ = self.payer.handle_request(now, &request(key, data), absent_at));
        self.drain();
    }

    /// Offers a key with a deadline.
    pub fn pay_by(&mut self, now: Duration, key: &str, not_after: Timestamp) -> Option<Admission> {
        let envelope = Envelope::payment_by(Some(not_after), key.as_bytes(), ["topic"], b"data");
        self.offer(now, Request::new(envelope.unwrap()))
    }

    /// Cancels a key, whether it is pending or unknown.
    pub fn cancel(&mut self, now: Duration, key: &str) {
        let request = Request::new(Envelope::cancellation(key.as_bytes()).unwrap());
        self.payer.handle_cancellation(now, request.key());
        self.offer(now, request);
    }

    pub fn offer(&mut self, now: Duration, request: Request) -> Option<Admission> {
        let absent_at = self.tip.map_or(Digest::ZERO, |it| it.hash);
        let is_new = !self.index.contains_key(&request.key());
        let admission = is_new.then(|| self.payer.handle_request(now, &request, absent_at));
        self.drain();
        admission
    }

    pub fn outcome(&self, key: &str) -> Option<(Position, Verdict)> {
        self.index.get(&KeyHash::of(key.as_bytes())).copied()
    }

    pub fn is_saved(&self, key: &str) -> bool {
        self.outcome(key).is_some_and(|(_, verdict)| verdict.content().is_some())
    }

    pub fn drain(&mut self) {
        while let Some(output) = self.payer.poll_output(self.clock) {
            match output {
                Output::Discard => (self.tip, self.index) = Default::default(),
                Output::Begin(tip) => self.tip = Some(tip),
                Output::Link(link) => {
                    assert_eq!(link.proof.before, self.tip.map(|it| it.hash), "a gap");
                    for KeyRecord { key, index, verdict } in link.keys {
                        let position = Position { slot: link.proof.slot, index };
                        self.index.entry(key).or_insert((position, verdict));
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
                assert!(batch.header.part.signature != Signature::BLANK, "it is sent blank");
                let mut blank = batch.header;
                blank.part.signature = Signature::BLANK;
                let mut stored = self.signings.iter().rev().map(|it| it.header);
                let may_be_blank = self.device.is_some();
                let is_stored =
                    stored.any(|it| it == batch.header || (may_be_blank && it == blank));
                assert!(is_stored || batch.bytes.is_empty(), "it is sent before it is stored");
                self.sent.push(batch.clone());
                self.streams.get_mut(&call).unwrap().batches.push_back(batch);
            }
            Action::Ask(call, validator, question) => {
                self.asked += 1;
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
