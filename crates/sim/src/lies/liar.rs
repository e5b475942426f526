//! The real orderer, with a strategy for each lie between it and the world.

use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_core::{Accounts, Epoch, Fences, ValidatorId};
use tidelog_protocol::wire::Decision;
use tidelog_protocol::{ClockReading, Event, Input, Ordering, Setup, Step, Summary};

use super::equivocate::Equivocate;
use super::false_clock::FalseClock;
use super::flood::Flood;
use super::handovers::{FalseHandovers, FormerKeys, Overstay, RaceCharters};
use super::leading::{HideDecision, SlowLeader};
use super::leech::OrderLeech;
use super::lure::Lure;
use super::miscarrying::Miscarry;
use super::omissions::{Censor, Stall, Withhold};
use super::overclaim::Overclaim;
use super::pool::{Pool, Role};
use super::recertify::Recertify;
use super::replay::Replay;
use super::reports::{Bid, FalseReports};
use super::strategy::{Context, Strategy};
use super::takeover::{Aim, Reveal, Takeover};
use super::{Lie, Misbehaviour};

/// How soon a liar with nothing to do notices that its lies have changed.
const POLL_EVERY: Duration = Duration::from_millis(250);
/// How soon the orderer gets the inputs that a strategy has made up.
const SOON: Duration = Duration::from_millis(1);

pub(super) struct Liar {
    orderer: Box<dyn Ordering>,
    misbehaviour: Misbehaviour,
    strategies: Vec<(Lie, Box<dyn Strategy>)>,
    cx: Context,
}

impl Liar {
    pub fn new(orderer: Box<dyn Ordering>, setup: &Setup, misbehaviour: Misbehaviour) -> Self {
        let cx = Context {
            me: setup.signer.id(),
            thresholds: setup.verifier.thresholds(),
            now: Duration::ZERO,
            head: orderer.summary().block,
            origin: orderer.summary().origin,
            rng: ChaCha8Rng::seed_from_u64(misbehaviour.seed() ^ setup.seed),
            fences: Fences::none(setup.verifier.thresholds()),
            pool: misbehaviour.pool.clone(),
            ordered: Vec::new(),
            accounts: Accounts::default(),
            former: None,
            handovers: Vec::new(),
            block: None,
            last: None,
            extra_inputs: Vec::new(),
            events: Vec::new(),
            clock: None,
            sends: Vec::new(),
            told: 0,
            wake: Duration::ZERO,
            setup: setup.clone(),
        };
        Self { orderer, misbehaviour, strategies: Vec::new(), cx }
    }

    /// Drops the strategies whose lies have ended, and takes up those that have begun.
    fn update_strategies(&mut self) {
        let lies = self.misbehaviour.lies();
        if self.strategies.iter().any(|(lie, _)| *lie == Lie::FalseClock && !lies.contains(lie)) {
            let reading = self.cx.reading().map(|it| ClockReading { is_confirmed: true, ..it });
            self.cx.extra_inputs.extend(reading.map(Input::Clock));
        }
        self.strategies.retain(|(lie, _)| lies.contains(lie));
        for lie in lies {
            if self.strategies.iter().any(|(known, _)| *known == lie) {
                continue;
            }
            let generation = self.orderer.summary().generation;
            let strategy: Box<dyn Strategy> = match &lie {
                &Lie::BadEncoding { batches_per_s, batch_bytes } => Box::new(Takeover::new(
                    Aim::BadEncoding,
                    batches_per_s,
                    batch_bytes,
                    generation,
                )),
                &Lie::Miscode { batches_per_s, batch_bytes } => {
                    Box::new(Takeover::new(Aim::Miscode, batches_per_s, batch_bytes, generation))
                }
                &Lie::Squat { batch_bytes, bare_quorum } => {
                    let quota = self.cx.setup.verifier.rules().quota(self.cx.me);
                    let (aim, rate) = (Aim::Squat { bare_quorum }, quota.batches_per_s.into());
                    Box::new(Takeover::new(aim, rate, batch_bytes, generation))
                }
                Lie::Junk => {
                    let quota = self.cx.setup.verifier.rules().quota(self.cx.me);
                    Box::new(Takeover::junk(quota, generation))
                }
                Lie::ExceedQuota => {
                    let quota = self.cx.setup.verifier.rules().quota(self.cx.me);
                    Box::new(Takeover::exceed_quota(quota, generation))
                }
                Lie::HideDecision => Box::new(HideDecision::default()),
                Lie::SlowLeader => Box::new(SlowLeader::new()),
                Lie::FalseReports => Box::new(FalseReports::default()),
                Lie::Leech => Box::new(OrderLeech::default()),
                Lie::Reveal => Box::new(Reveal::default()),
                Lie::Replay => Box::new(Replay::default()),
                Lie::Equivocate => Box::new(Equivocate::default()),
                Lie::Withhold => Box::new(Withhold),
                Lie::Censor { victims } => Box::new(Censor(victims.iter().copied().collect())),
                Lie::Stall => Box::new(Stall::default()),
                Lie::Flood => Box::new(Flood::default()),
                Lie::ForgeBatches => Box::new(Takeover::new(Aim::Forge, 4.0, 300, generation)),
                Lie::FalseClock => Box::new(FalseClock::default()),
                Lie::FalseTicks => Box::new(Takeover::new(Aim::Mistime, 4.0, 100, generation)),
                Lie::RaceCharters => Box::new(RaceCharters::default()),
                Lie::FalseHandovers => Box::new(FalseHandovers::default()),
                Lie::Overstay => Box::new(Overstay::default()),
                Lie::FormerKeys => Box::new(FormerKeys::default()),
                Lie::CheatClients => Box::new(Miscarry::new(self.misbehaviour.clone())),
                Lie::Lure => Box::new(Lure),
                Lie::MendedJunk => {
                    let quota = self.cx.setup.verifier.rules().quota(self.cx.me);
                    Box::new(Takeover::mended_junk(quota, generation))
                }
                Lie::Overclaim => Box::new(Overclaim::default()),
                Lie::Recertify { victims } => {
                    Box::new(Recertify::new(&self.cx, victims.clone(), generation))
                }
                Lie::Downpour { .. }
                | Lie::Gloom
                | Lie::Tarpit
                | Lie::BadChunks
                | Lie::FalseBatches
                | Lie::FalseVerdicts => {
                    continue;
                }
            };
            if matches!(
                lie,
                Lie::Censor { .. }
                    | Lie::Stall
                    | Lie::HideDecision
                    | Lie::SlowLeader
                    | Lie::FalseClock
            ) {
                self.strategies.push((lie.clone(), Box::new(Bid::default())));
            }
            self.strategies.push((lie, strategy));
        }
    }

    /// Its lies begin anew with the keys of `epoch`, and it keeps the former ones.
    fn enter(&mut self, epoch: &Epoch) {
        self.cx.former = Some(self.cx.setup.signer.clone());
        self.cx.setup.enter(epoch);
        self.cx.thresholds = epoch.verifier.thresholds();
        self.cx.origin = epoch.origin();
        self.cx.handovers.clone_from(&epoch.handovers);
        self.cx.pool.lock().signers.insert(self.cx.me, self.cx.setup.signer.clone());
        self.cx.sends.clear();
        self.cx.last = None;
        self.strategies.clear();
        self.update_strategies();
    }

    /// Adds to what the liars have heard, unless this one is dormant.
    fn note(&self, note: impl FnOnce(&mut Pool, ValidatorId)) {
        if !self.strategies.is_empty() {
            note(&mut self.cx.pool.lock(), self.cx.me);
        }
    }

    /// Passes `value` through every strategy, until one swallows it.
    fn through<T>(
        &mut self,
        value: T,
        mut apply: impl FnMut(&mut dyn Strategy, &mut Context, T) -> Option<T>,
    ) -> Option<T> {
        self.strategies.iter_mut().try_fold(value, |value, (lie, strategy)| {
            let passed = apply(&mut **strategy, &mut self.cx, value);
            self.misbehaviour.count(lie, std::mem::take(&mut self.cx.told));
            passed
        })
    }
}

impl Ordering for Liar {
    fn handle(&mut self, now: Duration, input: Input) {
        self.cx.now = now;
        if let Input::Clock(reading) = &input {
            self.cx.clock = Some((*reading, now));
        }
        if let Input::Message { from, message } = &input {
            self.note(|pool, me| {
                if !pool.signers.contains_key(from) {
                    pool.note(me, *from, message);
                }
            });
        }
        if let Some(input) = self.through(input, |strategy, cx, input| strategy.hear(cx, input)) {
            self.orderer.handle(now, input);
        }
    }

    fn poll(&mut self, now: Duration) -> Step {
        (self.cx.now, self.cx.wake) = (now, now + POLL_EVERY);
        self.update_strategies();
        self.cx.extra_inputs.drain(..).for_each(|input| self.orderer.handle(now, input));
        let mut step = self.orderer.poll(now);
        self.misbehaviour.switches.lock().epoch = step.epoch;
        step.entered.iter().for_each(|epoch| self.enter(epoch));
        for event in &step.events {
            if let Event::Block(full) = event {
                self.cx.head = full.block.number;
                self.cx.block = Some(full.clone());
                if full.headers.iter().any(|it| it.charter().is_some()) {
                    let window = u64::from(self.cx.setup.verifier.rules().window);
                    self.cx.last.get_or_insert(full.block.number.plus(window - 1));
                }
                self.cx.fences = full.fences.clone();
                self.cx.ordered.clone_from(&full.tips);
                self.cx.accounts.clone_from(&full.accounts);
                self.note(|pool, _| {
                    Decision::of(full).inspect(|it| pool.note_elected(Role::Commit, &it.proof));
                });
            }
        }
        for sends in step.queues() {
            let told = std::mem::take(sends).into_iter().filter_map(|outgoing| {
                self.note(|pool, me| pool.note(me, me, &outgoing.message));
                self.through(outgoing, |strategy, cx, outgoing| strategy.say(cx, outgoing))
            });
            *sends = told.collect();
        }
        self.through((), |strategy, cx, ()| {
            strategy.act(cx);
            Some(())
        });
        step.now.append(&mut self.cx.sends);
        for outgoing in step.messages() {
            self.note(|pool, me| pool.note_request(me, outgoing));
        }
        step.events.append(&mut self.cx.events);
        step
    }

    fn deadline(&self) -> Duration {
        let wake = if self.cx.extra_inputs.is_empty() { self.cx.wake } else { self.cx.now + SOON };
        self.orderer.deadline().min(wake).min(self.cx.wake)
    }

    fn summary(&self) -> Summary {
        self.orderer.summary()
    }
}
