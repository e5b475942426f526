//! Validator 0 alone, while the test speaks for the other three.

use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{BlockNumber, FullBlock, Header, Rules, Timestamp, Tip, ValidatorId, View};
use tidelog_protocol::wire::{
    AgreementMessage, AvailabilityCertificate, ClockReport, Cut, DispersalMessage, LedgerMessage,
    LinkMessage, Message, Offer, Proposal, RecoveryMessage, ViewChangeCertificate, ViewMessage,
    WitnessStamp,
};
use tidelog_protocol::{
    ClockReading, Input, Orderer, Ordering, Setup, Summary, Testimony, Ticket, Tuning, Unreadable,
    VotingState,
};

use super::disk::Disk;
use super::proofs::{ballot, cut_at, decision, led, lock_certificate, offer_after, view_change};
use super::{Answers, FIRST, MOMENT, OTHERS, asynchronous, noon, signer, verifier};
use crate::find;

pub struct Solo {
    orderer: Orderer,
    setup: Setup,
    pub disk: Disk,
    /// While this is set, its witness takes no stamp.
    pub witness_hangs: bool,
    uncovered: Option<WitnessStamp>,
    now: Duration,
    /// The reading with which a test has last set its clock, and when. Until then it stands still,
    /// and so does its uptime.
    clock: Option<(ClockReading, Duration)>,
}

fn start(setup: &Setup, now: Duration, disk: &Disk) -> Result<Orderer, Unreadable> {
    let records = disk.contents().records.clone().into_values();
    let mut orderer = Orderer::new(setup, now, records, Box::new(disk.clone()))?;
    orderer.handle(now, Input::Witness(Testimony::default()));
    Ok(orderer)
}

/// Starts, restarts and time.
impl Solo {
    /// With asynchronous views only, of which it wins none of the first three.
    pub fn new() -> Self {
        Self::with(asynchronous())
    }

    /// A newly founded validator that has begun to vote.
    pub fn with(rules: Rules) -> Self {
        let (tuning, disk, now) = (Tuning::default(), Disk::default(), Duration::ZERO);
        let setup = Setup {
            verifier: verifier(rules),
            signer: signer(0),
            keychain: None,
            tuning,
            seed: 0,
            is_hasty: true,
        };
        disk.write(&Orderer::genesis());
        let (orderer, witness_hangs) = (start(&setup, now, &disk).unwrap(), false);
        let mut solo =
            Self { orderer, setup, disk, witness_hangs, uncovered: None, now, clock: None };
        solo.restart();
        solo
    }

    /// Starts it again from its disk, and returns the questions that it then asks its peers.
    pub fn reboot(&mut self) -> Result<Answers, Unreadable> {
        self.setup.seed += 1;
        self.orderer = start(&self.setup, self.now, &self.disk)?;
        Ok(self.wait(3 * MOMENT))
    }

    /// Starts it again, and tells it that its disk is not old.
    pub fn restart(&mut self) -> Answers {
        let questions = self.reboot().unwrap();
        let nonce = find!(questions.recovery(), RecoveryMessage::WantStamp(it) => *it).unwrap();
        OTHERS.into_iter().for_each(|id| self.send(id, RecoveryMessage::YourStamp(nonce, None)));
        assert_ne!(self.summary().state, VotingState::Checking);
        self.wait(MOMENT)
    }

    /// Replaces its orderer within one boot, as after a failed write.
    pub fn resume(&mut self) {
        let memory = self.summary().clock_memory;
        self.orderer = start(&self.setup, self.now, &self.disk).unwrap();
        memory.into_iter().for_each(|it| self.input(Input::ClockMemory(it)));
        self.wait(MOMENT);
    }

    /// The same as a restart, with another cluster file.
    pub fn restart_with(&mut self, rules: Rules) -> Answers {
        self.setup.verifier = verifier(rules);
        self.restart()
    }

    /// Polls it now, and whenever it asks to be in the `time` that follows.
    pub fn wait(&mut self, time: Duration) -> Answers {
        let (end, mut answers) = (self.now + time, Answers::default());
        loop {
            self.read_clock();
            let step = self.orderer.poll(self.now);
            self.disk.write(&step.writes);
            self.uncovered = step.stamp.or(self.uncovered);
            let awaits_cover = step.awaits_cover;
            answers.add(step);
            if let Some(stamp) = self.uncovered.take_if(|_| !self.witness_hangs) {
                self.input(Input::Covered(stamp, Duration::ZERO));
                if awaits_cover {
                    continue;
                }
            }
            self.now = self.orderer.deadline().min(end);
            if self.now == end {
                return answers;
            }
        }
    }

    fn read_clock(&mut self) {
        let standing = ClockReading { wall: noon(), uptime: Duration::ZERO, is_confirmed: false };
        let (ClockReading { wall, uptime, .. }, at) = self.clock.unwrap_or((standing, self.now));
        let (wall, uptime) = (wall.plus(self.now - at), uptime + (self.now - at));
        self.input(Input::Clock(ClockReading { wall, uptime, is_confirmed: false }));
    }

    /// What its wall clock shows.
    pub fn wall(&self) -> Timestamp {
        self.clock.map_or(noon(), |(reading, at)| reading.wall.plus(self.now - at))
    }

    /// Sets its wall clock, which runs from then on.
    pub fn set_clock(&mut self, wall: Timestamp) {
        self.move_clocks(wall, Duration::ZERO, false);
    }

    /// Its operator confirms what its clock shows.
    pub fn confirm_clock(&mut self) {
        self.move_clocks(self.wall(), Duration::ZERO, true);
    }

    /// Its machine sleeps for a `time`, of which only its wall clock and its uptime know.
    pub fn suspend(&mut self, time: Duration) {
        self.move_clocks(self.wall().plus(time), time, false);
    }

    fn move_clocks(&mut self, wall: Timestamp, slept: Duration, is_confirmed: bool) {
        let uptime =
            self.clock.map_or(Duration::ZERO, |(it, at)| it.uptime + (self.now - at)) + slept;
        let reading = ClockReading { wall, uptime, is_confirmed };
        self.clock = Some((reading, self.now));
        self.input(Input::Clock(reading));
    }

    pub fn summary(&self) -> Summary {
        self.orderer.summary()
    }

    /// A block on its disk.
    pub fn block(&self, number: u64) -> Arc<FullBlock> {
        self.disk.contents().blocks[&BlockNumber(number)].clone()
    }

    /// The validators that it has caught lying.
    pub fn ignored(&self) -> Vec<u16> {
        self.summary().ignored.iter().map(|id| id.0).collect()
    }
}

/// What the others say. All but `input` and `send` then wait a moment for the answers.
impl Solo {
    pub fn input(&mut self, input: Input) {
        self.orderer.handle(self.now, input);
    }

    pub fn send(&mut self, from: u16, message: impl Into<Message>) {
        self.input(Input::Message { from: ValidatorId(from), message: message.into() });
    }

    pub fn submit(&mut self, ticket: u64, transactions: &[&[u8]]) -> Answers {
        let transactions = transactions.iter().map(|it| it.to_vec().into()).collect();
        self.input(Input::Submit { ticket: Ticket(ticket), client: 0, session: 0, transactions });
        self.wait(MOMENT)
    }

    pub fn tell(&mut self, from: u16, message: impl Into<Message>) -> Answers {
        self.send(from, message);
        self.wait(MOMENT)
    }

    /// Each of `peers` says this of its clock, in answer to some ping.
    pub fn report_clocks(&mut self, peers: &[u16], clock: ClockReport) -> Answers {
        peers.iter().for_each(|id| self.send(*id, LinkMessage::Pong { nonce: 0, clock }));
        self.wait(Duration::ZERO)
    }

    /// What it says of its own clock.
    pub fn clock_report(&mut self) -> ClockReport {
        self.send(3, LinkMessage::Ping(0, Default::default()));
        find!(self.wait(Duration::ZERO).link(), LinkMessage::Pong { clock, .. } => *clock).unwrap()
    }

    pub fn say(&mut self, from: u16, view: u32, body: ViewMessage) -> Answers {
        self.tell(from, AgreementMessage { instance: FIRST, view: View(view), body })
    }

    /// The same in the first view of any instance.
    pub fn say_in(&mut self, instance: u64, from: u16, body: ViewMessage) -> Answers {
        self.tell(from, AgreementMessage { instance: BlockNumber(instance), view: View(0), body })
    }

    /// Each of `senders` says something in the first view, all before the next poll.
    pub fn say_at_once(&mut self, senders: &[u16], body: impl Fn(u16) -> ViewMessage) -> Answers {
        for &id in senders {
            self.send(id, AgreementMessage { instance: FIRST, view: View(0), body: body(id) });
        }
        self.wait(MOMENT)
    }

    pub fn enter(&mut self, from: u16, view: u32, new_view: ViewChangeCertificate) -> Answers {
        self.say(from, view, ViewMessage::NewView(Box::new(new_view)))
    }

    /// A leader's cut gets a timestamp unless it has one, or it would be refused for that alone.
    fn stamped(&self, view: u32, cut: &Cut) -> Cut {
        let lacks_one =
            self.setup.verifier.rules().has_leader(View(view)) && cut.timestamp.known().is_none();
        if lacks_one { led(cut.clone()) } else { cut.clone() }
    }

    pub fn propose(
        &mut self,
        proposer: u16,
        view: u32,
        cut: &Cut,
        new_view: Option<ViewChangeCertificate>,
    ) -> Answers {
        let is_fresh = new_view.as_ref().is_none_or(|it| it.lock.is_none());
        let cut = if is_fresh { self.stamped(view, cut) } else { cut.clone() };
        let proposal = Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view };
        self.say(proposer, view, ViewMessage::Propose(Box::new(proposal)))
    }

    /// Proposes a cut in the first view of any instance.
    pub fn propose_in(&mut self, instance: u64, proposer: u16, cut: &Cut) -> Answers {
        let cut = self.stamped(0, cut);
        let proposal = Proposal { cut: cut.digest(), compact: Some(cut.compact()), new_view: None };
        self.say_in(instance, proposer, ViewMessage::Propose(Box::new(proposal)))
    }

    pub fn show_lock_certificate(&mut self, proposer: u16, view: u32, cut: &Cut) -> Answers {
        let certificate = lock_certificate(ballot(view, proposer, cut));
        self.say(proposer, view, ViewMessage::LockCertificate(certificate))
    }

    /// Shows it the view's coin, in validator 1's view change that reports no lock.
    pub fn show_coin(&mut self, view: u32) -> Answers {
        self.say(1, view, ViewMessage::ViewChange(Box::new(view_change(1, view, None))))
    }

    pub fn announce(&mut self, from: u16, certificate: AvailabilityCertificate) -> Answers {
        self.tell(from, DispersalMessage::Certified(certificate))
    }

    /// Offers it a batch of one transaction after `parent`.
    pub fn offer(&mut self, parent: &Tip, transaction: &[u8]) -> (Header, Answers) {
        let offer = offer_after(parent, transaction);
        (offer.signed.header, self.make_offer(offer))
    }

    pub fn make_offer(&mut self, offer: Offer) -> Answers {
        self.tell(offer.signed.header.lane.0, DispersalMessage::Offer(Box::new(offer)))
    }

    /// Tells it that a leader view of `instance` has decided `cut`, and sends `headers` along.
    pub fn decide(&mut self, instance: u64, cut: &Cut, headers: &[Header]) -> Answers {
        self.tell(1, LedgerMessage::Decided(Box::new(decision(instance, cut)), headers.to_vec()))
    }

    /// Has the next block order `headers`, which are sorted by lane and height. The others ack it.
    pub fn order(&mut self, headers: &[Header]) -> Answers {
        let tips = headers.chunk_by(|a, b| a.lane == b.lane).map(|lane| lane[lane.len() - 1]);
        let number = self.summary().block.next();
        let mut answers = self.decide(number.0, &cut_at(&Vec::from_iter(tips)), headers);
        OTHERS.into_iter().for_each(|id| answers.add(self.ack(id, number.0).0));
        answers
    }

    /// Tells it that a block which it has is the newest of `from`.
    pub fn ack(&mut self, from: u16, number: u64) -> Answers {
        let block = self.block(number).block;
        self.send(from, LedgerMessage::Newest(block.number, signer(from).sign(&block.statement())));
        self.wait(Duration::ZERO)
    }
}
