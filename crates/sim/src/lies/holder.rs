//! The real retriever, as a holder that lies: `withhold`, `bad-chunks`, `tarpit`, `false-batches`,
//! `false-verdicts`, and its parts of `flood`, `replay`, `leech` and `false-reports`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tidelog_core::{
    Aggregate, AggregateSignature, Ballot, BlockNumber, Checkpoint, Digest, FullBlock, Peer,
    Signature, Signer, Slot, ValidatorId, View, codec,
};
use tidelog_protocol::retrieval::{Input, Outcome, Step, Storage, Transfer};
use tidelog_protocol::wire::retrieval::{
    ANSWER_BYTES, Answer, BatchName, Form, Holding, Message, Part, Question, Request, RequestId,
};
use tidelog_protocol::wire::{Cut, Decision, ElectedCertificate, QuorumCertificate};
use tidelog_protocol::{Retriever, Retrieving};

use super::false_holdings::FalseHoldings;
use super::false_marks::falsify_marks;
use super::forger::made_up_block;
use super::leech::DownloadLeech;
use super::tarpit::Tarpit;
use super::{Lie, Misbehaviour};

const TICK: Duration = Duration::from_millis(100);
/// The most answers that trickle at once, a byte a tick each.
const TRICKLES: usize = 32;
/// How many ticks a trickle lasts before it just stops.
const DROPS: usize = 100;

pub(super) struct LyingHolder {
    retriever: Retriever,
    /// A mirror has none.
    signer: Option<Arc<dyn Signer>>,
    /// The last checkpoint ack that it has heard or given.
    last_ack: Option<Signature>,
    misbehaviour: Misbehaviour,
    false_holdings: FalseHoldings,
    rng: ChaCha8Rng,
    peers: BTreeSet<Peer>,
    trickles: VecDeque<(Peer, Part)>,
    next_tick: Duration,
    leech: DownloadLeech,
    tarpit: Tarpit,
}

impl LyingHolder {
    pub fn new(
        retriever: Retriever,
        signer: Option<Arc<dyn Signer>>,
        misbehaviour: Misbehaviour,
    ) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(misbehaviour.seed());
        let (peers, trickles, next_tick, leech) = Default::default();
        let false_holdings = FalseHoldings::new(retriever.me(), retriever.thresholds());
        Self {
            retriever,
            signer,
            last_ack: None,
            misbehaviour,
            false_holdings,
            rng,
            peers,
            trickles,
            next_tick,
            leech,
            tarpit: Tarpit::default(),
        }
    }

    fn holds_requests(&self, now: Duration) -> bool {
        self.misbehaviour.is_on(&Lie::Tarpit) && Tarpit::is_slow(now, self.retriever.me())
    }

    fn spoil(&mut self, asker: Peer, answer: &mut Answer) {
        match answer {
            Answer::Holdings(holdings) => {
                let miscoded =
                    |it: &_| Some(self.misbehaviour.miscoding(it)?.batch().bytes().clone());
                self.false_holdings.spoil(asker, holdings, miscoded, &mut self.rng);
            }
            Answer::Blocks(blocks) => blocks.iter_mut().for_each(|full| match self.rng.random() {
                true => full.headers.reverse(),
                false => full.block.cut = Digest(self.rng.random()),
            }),
            Answer::BlockHash(hash) => *hash = Digest::ZERO,
            Answer::Leaf(leaf, _) => leaf.contents = None,
            Answer::Nothing => {}
        }
    }

    /// Signs a made-up checkpoint, the same as the other liars do, or passes off an older ack.
    fn misplace_acks(&mut self, step: &mut Step) {
        for (_, envelope) in &mut step.sends {
            if let Message::Ack(checkpoint, signature) = &mut envelope.message
                && let Some(signer) = &self.signer
                && self.misbehaviour.tells(&Lie::Replay)
            {
                match self.last_ack.replace(*signature).filter(|_| self.rng.random()) {
                    Some(older) => *signature = older,
                    None => {
                        checkpoint.root = Digest::of(&checkpoint.root.0);
                        *signature = signer.sign(&checkpoint.statement());
                    }
                }
            }
        }
    }

    /// Holds back some answers, to send them a byte at a time.
    fn begin_trickles(&mut self, step: &mut Step) {
        for transfer in &mut step.transfers {
            if let Transfer::Upload { to, parts, .. } = transfer
                && let Some(Message::Part(part)) = parts.first().map(|it| &it.message)
                && self.trickles.len() < TRICKLES
                && self.rng.random_ratio(1, 3)
            {
                let bytes = part.bytes.slice(..part.bytes.len().min(DROPS));
                self.trickles.push_back((*to, Part { bytes, last: false, ..part.clone() }));
                parts.clear();
            }
        }
    }

    fn trickle(&mut self, step: &mut Step) {
        self.trickles.retain(|(_, rest)| !rest.bytes.is_empty());
        for (peer, rest) in &mut self.trickles {
            let drop = Part { bytes: rest.bytes.split_to(1), ..rest.clone() };
            rest.offset += 1;
            step.sends.push((*peer, Message::Part(drop).into()));
        }
    }

    fn flood(&mut self, step: &mut Step) {
        let (retrieved, rng) = (self.retriever.retrieved(), &mut self.rng);
        let far = Slot(u64::MAX >> rng.random_range(0..64));
        let slots = (retrieved.minus(64).0..retrieved.0).map(Slot).collect();
        // All liars make up the same batches, so that their notices add up.
        let name = |length| BatchName { header: Digest::of(&retrieved.0.to_le_bytes()), length };
        let names = Vec::from([0, 1, 100_000, u32::MAX].map(name));
        let questions = [
            Question::Unordered { names: names.clone(), bytes: ANSWER_BYTES as u32 },
            Question::Batches { form: Form::Chunk, slots, bytes: ANSWER_BYTES as u32 },
            Question::Batches { form: Form::Whole, slots: vec![far], bytes: rng.random() },
            Question::Blocks { first: BlockNumber(0), last: BlockNumber(far.0) },
            Question::Leaf { slot: far, slots: retrieved },
        ];
        let requests = questions
            .map(|question| Message::Request(Request { id: RequestId(u64::MAX), question }));
        let checkpoint = Checkpoint { slots: retrieved, root: Digest(rng.random()) };
        let others = [
            Message::WantNotices,
            Message::Notice(names),
            Message::WantAck { slots: far, oldest: Slot(0) },
            Message::Ack(checkpoint, Signature(rng.random())),
        ];
        for message in requests.into_iter().chain(others) {
            step.sends.extend(self.peers.iter().map(|peer| (*peer, message.clone().into())));
        }
    }
}

/// Leaves each part of an answer true in itself, or consistent, but not what was asked for.
fn misplace(answer: &mut Answer, rng: &mut ChaCha8Rng) {
    match answer {
        Answer::Holdings(holdings) => holdings.reverse(),
        Answer::Blocks(blocks) => {
            let which = rng.random_range(0..blocks.len());
            match rng.random_range(0..3) {
                _ if !blocks[which].accounts.is_empty() && rng.random() => {
                    falsify_marks(&mut blocks[which], rng)
                }
                0 => _ = blocks.remove(which),
                // No hash covers a block's decision.
                1 => blocks.iter_mut().for_each(|full| full.decision = made_up_decision(full)),
                _ => blocks[which] = made_up_block(&blocks[which]),
            }
        }
        Answer::BlockHash(hash) => *hash = Digest::of(&hash.0),
        Answer::Leaf(leaf, _) => leaf.slot = Slot(leaf.slot.0 ^ 1),
        Answer::Nothing => {}
    }
}

/// Well-formed, and signed by nobody.
fn made_up_decision(full: &FullBlock) -> Bytes {
    let (instance, cut) = (full.block.number, full.block.cut);
    let ballot = Ballot { instance, view: View(0), proposer: ValidatorId(0), cut };
    let votes = Aggregate { signers: Default::default(), signature: AggregateSignature([0; 48]) };
    let proof = ElectedCertificate { certificate: QuorumCertificate { ballot, votes }, coin: None };
    codec::encode(&Decision { proof, cut: Cut::default() })
}

impl Retrieving for LyingHolder {
    fn handle(&mut self, now: Duration, mut input: Input) {
        match &mut input {
            Input::Epoch(epoch) => self.signer.clone_from(&epoch.signer),
            Input::Connected(peer) => _ = self.peers.insert(*peer),
            Input::Message { from, envelope, .. } => {
                if self.leech.takes(*from, &envelope.message) {
                    return;
                }
                if let Message::Ack(_, signature) = envelope.message {
                    self.last_ack = Some(signature);
                }
                if let Message::Request(Request {
                    question: Question::Batches { .. } | Question::Unordered { .. },
                    ..
                }) = envelope.message
                    && self.misbehaviour.tells(&Lie::Withhold)
                {
                    return;
                }
            }
            Input::Done(_, Outcome::Served(asker, answer))
                if self.misbehaviour.tells(&Lie::BadChunks) =>
            {
                self.spoil(*asker, answer);
            }
            Input::Done(_, Outcome::Served(asker, Answer::Holdings(holdings)))
                if self.misbehaviour.tells(&Lie::FalseBatches) =>
            {
                self.false_holdings.make_up(*asker, holdings, &mut self.rng);
            }
            Input::Done(_, Outcome::Served(_, Answer::Holdings(holdings)))
                if self.misbehaviour.tells(&Lie::FalseVerdicts) =>
            {
                holdings.fill(Holding::Invalid(None));
            }
            Input::Done(_, Outcome::Served(_, answer)) if self.misbehaviour.tells(&Lie::Replay) => {
                misplace(answer, &mut self.rng);
            }
            _ => {}
        }
        let input =
            if self.holds_requests(now) { self.tarpit.hold(now, input) } else { Some(input) };
        match input {
            Some(input) => self.retriever.handle(now, input),
            None => self.misbehaviour.count(&Lie::Tarpit, 1),
        }
    }

    fn poll(&mut self, now: Duration, storage: &dyn Storage) -> Step {
        for request in self.tarpit.release(now, !self.holds_requests(now)) {
            self.retriever.handle(now, request);
        }
        let mut step = self.retriever.poll(now, storage);
        self.misplace_acks(&mut step);
        if self.misbehaviour.is_on(&Lie::BadChunks) || self.misbehaviour.is_on(&Lie::FalseBatches) {
            self.false_holdings.note_questions(&step.jobs, storage);
        }
        if self.misbehaviour.is_on(&Lie::BadChunks) {
            self.begin_trickles(&mut step);
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.trickle(&mut step);
            if self.misbehaviour.tells(&Lie::Flood) {
                self.flood(&mut step);
            }
            if self.misbehaviour.is_on(&Lie::Leech) {
                let liars = self.misbehaviour.pool.lock().liars.clone();
                let victims = self
                    .peers
                    .iter()
                    .copied()
                    .filter(|peer| peer.seat().is_none_or(|it| !liars.contains(it)));
                let retrieved = self.retriever.retrieved();
                let asked = self.leech.ask(now, &mut self.rng, victims, retrieved, &mut step);
                self.misbehaviour.count(&Lie::Leech, asked);
            }
        }
        let boasts = [Lie::FalseReports, Lie::FalseBatches, Lie::FalseVerdicts, Lie::Tarpit];
        if boasts.iter().any(|lie| self.misbehaviour.is_on(lie)) {
            step.sends.iter_mut().for_each(|(_, it)| it.whole = Slot(0)..Slot(u64::MAX));
        }
        step
    }

    fn deadline(&self) -> Duration {
        self.retriever.deadline().min(self.next_tick)
    }

    fn retrieved(&self) -> Slot {
        self.retriever.retrieved()
    }

    fn behind_since(&self) -> Option<Duration> {
        self.retriever.behind_since()
    }
}
