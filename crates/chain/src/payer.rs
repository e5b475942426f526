//! One copy of an account's gateway. It asks the policy what to try, and the rules whether it may.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tidelog_core::{
    Beat, CarryEvent, CountedBatch, Counting, Digest, PayerHeader, PayerSigner, Room, SealError,
    Signature, SignedBatch, Term, Timestamp, ValidatorId, Verifier, ViewKeyring,
};

use crate::calls::{Action, Answer, CallId, Question};
use crate::data::{KeyHash, Link, Number, Request, Signing, Tip};
use crate::policy::{
    BackOff, Carriers, Due, Network, Outstanding, Polls, Questions, Resigning, Unsigned,
    idle_batch_at,
};
use crate::rules::{
    Admission, Backlog, Horizon, LONGEST_STEP, Outbox, Packed, Packing, Pending, Postponed,
    Predecessors, Reach, Reader, Retention, RunningTime, Size, Stated, Writer, is_blank,
};

/// The most that a folder takes for a key beside its batch.
pub const KEY_BYTES: u64 = 100;

/// What a copy is started with.
#[derive(Clone)]
pub struct Config {
    /// The cluster. No ack is verified with it.
    pub cluster: Arc<dyn Verifier>,
    /// The account's key.
    pub signer: PayerSigner,
    /// Its payer's view keys, to which the driver may add at any time.
    pub view_keys: Arc<ViewKeyring>,
    /// The validators that it may use, in the order in which it tries them. The first is its home.
    pub validators: Vec<ValidatorId>,
    /// Which keys its account has, and for how long they are kept.
    pub retention: Retention,
    /// A key is cancelled once it has been pending for this long, or since before the start (rule X10).
    pub deadline: Option<Duration>,
    /// Random bytes, new at each start.
    pub seed: Digest,
}

/// What the driver must do, in this order.
#[derive(Clone, Debug)]
pub enum Output {
    /// Delete the history and its index, since they do not reach far enough back. The folder is then empty.
    Discard,
    /// Store that the history of this empty folder begins here.
    Begin(Tip),
    /// Store the next batch of the chain, and put its keys in the index. They can then be answered.
    Link(Box<Link>),
    /// Store this batch, with the pending keys that it names.
    Signed(Box<Signing>),
    /// Store this key again, like one that has just been taken.
    Postponed(Box<Postponed>),
    /// Do this on the network.
    Act(Action),
}

/// Where a copy stands in its chain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Role {
    /// Its folder was empty or its history too short, and it has not read the chain yet. It should be given no key.
    #[default]
    Starting,
    /// It reads the chain, and takes over when it is given a key.
    Standby,
    /// It writes the chain.
    Writer,
    /// It has just lost the chain to another copy. It should be given no new key for some seconds (rule X8).
    Yielding,
    /// A spare signing key has cut its own off, or a charter has dropped it, so it can never write again.
    CutOff,
}

/// How far the driver is with the batch that it is to pack.
#[derive(Clone, Default)]
enum Handed {
    #[default]
    Nothing,
    Wanted(Packing),
    UnderWay,
    Done(Packed),
}

/// One copy of an account's gateway. Times are durations since any fixed instant, and never fall.
#[derive(Clone)]
pub struct Payer {
    writer: Writer,
    reader: Reader,
    network: Network,
    carriers: Carriers,
    polls: Polls,
    questions: Questions,
    resigning: Resigning,
    /// A batch that takes this much [work](Packing::work) is packed by the driver.
    hands_over_from: usize,
    handed: Handed,
    /// When it last put resting payments behind all others. They wait for a batch only since then.
    woken_at: Duration,
    deadline: Option<Duration>,
    to_store: VecDeque<Output>,
    now: Duration,
    running: RunningTime,
    /// The running time at which it last learned of keys, or else started.
    keys_at: Duration,
    /// Its wall clock, as it was last told.
    wall: Timestamp,
    /// Whether it has taken or cancelled a key since then.
    has_taken: bool,
    /// The time that it signs, which is that unless carriers have found it ahead.
    clock: Timestamp,
    /// Whether there has been input since it last did all that was due.
    has_news: bool,
    /// Whether a node has answered since the start, and so has shown whether there is a later charter.
    has_heard: bool,
    is_starting: bool,
    has_surveyed: bool,
    /// Whether it is the writer by a batch that has counted since its start.
    has_written: bool,
    back_off: BackOff,
    is_asked_to_write: bool,
    only_reads: bool,
    /// Whether a validator has let it download a batch.
    may_read: bool,
    /// The bytes that its folder can take of other copies' batches.
    room: u64,
    is_wasteful: bool,
    asked_to_poll_at: Option<Duration>,
}

impl Payer {
    /// Starts from what was stored. `history` has the tip of the last link, and is `None` for an empty folder.
    pub fn new(
        now: Duration,
        config: Config,
        history: Option<(Tip, Reach)>,
        backlog: Backlog,
    ) -> Self {
        let Config { cluster, signer, view_keys, validators, retention, deadline, seed } = config;
        let ((tip, reach), running_time) = (history.unzip(), backlog.running_time);
        let floor = (!backlog.requests.is_empty()).then_some(backlog.absent_before);
        let horizon = Horizon::new(running_time, retention, reach, floor);
        let network = Network::new(validators, seed);
        let mut payer = Self {
            reader: Reader::new(cluster.clone(), signer.account(), horizon),
            writer: Writer::new(cluster, signer, view_keys, tip, backlog),
            carriers: Carriers::default(),
            polls: Polls::new(network.home()),
            questions: Questions::new(),
            resigning: Resigning::default(),
            hands_over_from: usize::MAX,
            handed: Handed::Nothing,
            woken_at: Duration::ZERO,
            network,
            deadline,
            to_store: VecDeque::new(),
            now,
            running: RunningTime::new(running_time),
            keys_at: running_time,
            wall: Timestamp::NONE,
            has_taken: false,
            clock: Timestamp::NONE,
            has_news: true,
            has_heard: false,
            is_starting: tip.is_none(),
            has_surveyed: tip.is_some(),
            has_written: false,
            back_off: BackOff::default(),
            is_asked_to_write: false,
            only_reads: false,
            may_read: false,
            room: u64::MAX,
            is_wasteful: false,
            asked_to_poll_at: None,
        };
        payer.check_reach();
        payer
    }

    /// Offers a key that the index lacks. `absent_at` is the chain hash up to which the index has been filled.
    pub fn handle_request(
        &mut self,
        now: Duration,
        request: &Request,
        absent_at: Digest,
    ) -> Admission {
        self.handle_timeout(now);
        let admission = self.writer.take(now, request, absent_at);
        if matches!(admission, Admission::New(_)) {
            self.note_intake();
        }
        admission
    }

    /// Puts a cancellation in the place of the payment that is pending under `key`, if one is (rule
    /// X10). The payment can still count if it is signed already. Any other key is cancelled by
    /// offering its cancellation.
    pub fn handle_cancellation(&mut self, now: Duration, key: KeyHash) {
        self.handle_timeout(now);
        if self.pending().number_of(key).is_some_and(|number| self.writer.cancel(number)) {
            self.note_intake();
        }
    }

    /// The next output brings a later reading of the clock, but the key may be stored before that.
    fn note_intake(&mut self) {
        self.has_taken = true;
        self.writer.note_intake(self.wall);
    }

    /// Tells it whether its oldest keys hold on to much that later ones have left behind. It then
    /// [postpones](Output::Postponed) them, as soon as that recalls no batch.
    pub fn handle_waste(&mut self, is_wasteful: bool) {
        self.is_wasteful = is_wasteful;
    }

    /// Has the key that it has just taken as `number` withdrawn if one of its `predecessors` fails (rule X9).
    pub fn place_behind(&mut self, number: Number, predecessors: Predecessors) {
        self.writer.place_behind(number, predecessors);
    }

    /// Tells it how far back its history reaches once all output is stored, and for how many more bytes there is `room`.
    pub fn handle_folder(&mut self, now: Duration, reach: Reach, room: u64) {
        self.handle_timeout(now);
        self.reader.horizon.follow(self.running_time(), reach);
        self.room = room;
    }

    /// Tells it what the charters say of its account's retention, once there is a new one.
    pub fn handle_charters(&mut self, now: Duration, stated: Stated) {
        self.handle_timeout(now);
        self.reader.horizon.set_stated(stated);
    }

    /// Tells it the beat of any proven block. It sees no others than those of its account's batches,
    /// so keys age in a quiet account only by this.
    pub fn handle_beat(&mut self, now: Duration, beat: Beat) {
        self.handle_timeout(now);
        self.reader.horizon.note_beat(beat);
    }

    /// Tells it the time of any proven block, which can show that its clock is not ahead after all.
    pub fn handle_time(&mut self, now: Duration, time: Timestamp) {
        self.handle_timeout(now);
        self.carriers.clock_reports.note_proven(self.wall, time);
    }

    /// Tells it that a new `key` has been refused because it [yields](Role::Yielding).
    pub fn handle_refusal(&mut self, now: Duration, key: KeyHash) {
        self.handle_timeout(now);
        self.back_off.on_refusal(now, key);
    }

    /// Tells it how far the import of its outbox has come.
    pub fn handle_outbox(&mut self, now: Duration, outbox: Outbox) {
        self.handle_timeout(now);
        self.reader.horizon.set_outbox(outbox);
    }

    /// Makes it take over although it may have no key, unless it is the writer.
    pub fn handle_claim(&mut self, now: Duration) {
        self.handle_timeout(now);
        self.is_asked_to_write = true;
    }

    /// Makes it ask soon whether the chain has grown, until [`polled_at`](Self::polled_at) is `now` or later.
    pub fn handle_doubt(&mut self, now: Duration) {
        self.handle_timeout(now);
        self.asked_to_poll_at = Some(now);
    }

    /// Names the validator that it should use when it can, if that was not known at the start.
    pub fn handle_home(&mut self, now: Duration, home: ValidatorId) {
        self.handle_timeout(now);
        self.network.set_home(home);
    }

    /// Tells it that the newest charter lacks its key. It goes on reading the chain.
    pub fn handle_struck_off(&mut self, now: Duration) {
        self.handle_timeout(now);
        self.writer.strike_off();
    }

    /// Tells it that the `cluster` has another number of seats or other parties, and that it may use
    /// these `validators` (rules H12 and Y2). It must be told before it is given any proof of a
    /// slot under the new charter.
    pub fn handle_resize(
        &mut self,
        now: Duration,
        cluster: Arc<dyn Verifier>,
        validators: Vec<ValidatorId>,
    ) {
        self.handle_timeout(now);
        self.reader.cluster = cluster.clone();
        self.writer.resize(cluster);
        self.network.set_validators(validators);
        // Every stream names its batches by the former code.
        self.carriers.start_afresh(&mut self.network);
    }

    /// Makes it leave to the driver each batch that takes this much [`work`](Packing::work) or more.
    pub fn hand_over_from(&mut self, work: usize) {
        self.hands_over_from = work;
    }

    /// The batch that it needs packed next, once all output has been taken. It signs no other until
    /// it has [the result](Self::handle_packed).
    pub fn poll_packing(&mut self) -> Option<Packing> {
        match std::mem::replace(&mut self.handed, Handed::UnderWay) {
            Handed::Wanted(packing) => return Some(packing),
            other => self.handed = other,
        }
        None
    }

    /// Takes the batch that it has wanted packed.
    pub fn handle_packed(&mut self, now: Duration, packed: Packed) {
        self.handle_timeout(now);
        self.handed = Handed::Done(packed);
    }

    /// The digest that it needs signed next, if its signer has no secret.
    pub fn wanted_signature(&self) -> Option<Digest> {
        self.writer.blank()
    }

    /// Takes the verified signature on a digest that it has wanted.
    pub fn handle_signature(&mut self, now: Duration, digest: Digest, signature: Signature) {
        self.handle_timeout(now);
        self.writer.fill_in(digest, signature);
    }

    /// Takes news of a stream of batches.
    pub fn handle_event(&mut self, now: Duration, call: CallId, event: CarryEvent) {
        self.handle_timeout(now);
        self.has_heard = true;
        if let Some(validator) = self.carriers.hear(now, &mut self.network, call, &event)
            && let CarryEvent::Ordered(_, proof) = event
            && self.reader.prove(self.writer.tip(), *proof, None)
        {
            self.questions.suggest(validator);
            self.polls.suggest(validator);
        }
    }

    /// Takes the answer to a question, which ends its call.
    pub fn handle_answer(&mut self, now: Duration, call: CallId, answer: Answer) {
        self.handle_timeout(now);
        self.has_heard = true;
        if let Some(question) = self.questions.get(call) {
            if self.reader.take(self.writer.tip(), question, answer) {
                self.may_read |= matches!(question, Question::Batch(_));
                self.questions.answered(now, &mut self.network, call);
            } else {
                self.handle_failure(now, call);
            }
        } else if let Some(validator) = self.polls.answer(now, self.network.home(), call)
            && let Answer::List(Some(page)) = answer
            // A late answer must not move the proof from which an empty folder counts back.
            && (self.writer.tip().is_some() || !self.has_surveyed)
        {
            let newest = self.reader.newest().copied();
            self.reader.prove(self.writer.tip(), page.newest, None);
            if self.reader.newest() != newest.as_ref() {
                self.questions.suggest(validator);
                if !self.has_room() {
                    self.reader.drop_former_newest();
                }
            }
        }
    }

    /// Notes that a call has ended with no answer, or with one that did not verify.
    pub fn handle_failure(&mut self, now: Duration, call: CallId) {
        self.handle_timeout(now);
        self.carriers.note_broken(now, &mut self.network, call);
        self.polls.fail(now, &mut self.network, call);
        if self.questions.fail(now, &mut self.network, call) {
            self.reader.forget_list();
        }
    }

    /// Tells it the wall clock. From then on its running time keeps to that too, and so it must be
    /// told about once a second.
    pub fn handle_wall_clock(&mut self, clock: Timestamp) {
        self.wall = clock;
        self.running.note_wall_clock(clock);
    }

    /// Makes it read the chain and sign nothing, as before the cut-over to this release's protocol.
    pub fn only_read(&mut self) {
        self.only_reads = true;
    }

    /// Tells it the time. To do so too often is harmless.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.running.advance(now.saturating_sub(self.now));
        (self.now, self.has_news) = (now, true);
    }

    /// The next thing to do. All that is to be stored comes before the actions that depend on it.
    ///
    /// `clock` is the wall clock, which only dates batches (rule T1). Nothing ages by it.
    pub fn poll_output(&mut self, clock: Timestamp) -> Option<Output> {
        if std::mem::take(&mut self.has_news) {
            if std::mem::take(&mut self.has_taken) || self.pending().taken_by().known().is_none() {
                self.writer.note_intake(clock);
            }
            self.wall = clock;
            self.clock = self.writer.time_to_sign(clock, self.clock_lead().unwrap_or_default());
            self.read();
            self.wake_resting();
            self.end_waste();
            self.write();
            self.ask();
            self.poll();
        }
        self.to_store.pop_front().or_else(|| self.network.next_action().map(Output::Act))
    }

    /// When [`handle_timeout`](Self::handle_timeout) is due, once all output has been taken.
    pub fn poll_timeout(&self) -> Option<Duration> {
        let overdue = self.oldest_signed_payment().and_then(|it| self.pending().taken_at(it));

        let own = self
            .back_off
            .timeouts()
            .chain(overdue.zip(self.deadline).map(|(at, it)| at.saturating_add(it)));
        let all = own
            .chain(self.network.timeouts())
            .chain(self.polls.timeouts())
            .chain(self.resigning.timeout())
            .chain(self.questions.timeouts());
        // Its running time must not fall behind while it has nothing else to do.
        let all = all.chain([self.now + LONGEST_STEP / 2]);
        all.chain(self.carriers.timeouts(self.unsigned())).filter(|at| *at > self.now).min()
    }

    /// Where it stands.
    pub fn role(&self) -> Role {
        if self.writer.counter_after(self.term()).is_none() {
            Role::CutOff
        } else if self.is_starting() {
            Role::Starting
        } else if self.back_off.yields(self.now) {
            Role::Yielding
        } else if self.writer.is_writer() {
            Role::Writer
        } else {
            Role::Standby
        }
    }

    /// Whether its history may lack keys that are still kept, also if it is cut off.
    pub fn is_starting(&self) -> bool {
        self.is_starting || !self.reader.horizon.is_reached(self.running_time())
    }

    /// The end of the chain as far as it has been read, once an empty folder knows where to begin.
    pub fn tip(&self) -> Option<&Tip> {
        self.writer.tip()
    }

    /// How far back its history reaches.
    pub fn reach(&self) -> Reach {
        self.reader.horizon.reach(self.running_time())
    }

    /// Which keys its folder may forget.
    pub fn horizon(&self) -> &Horizon {
        &self.reader.horizon
    }

    /// For how long gateways have run on its folder, which is the clock of that folder. It grows by
    /// at most [`LONGEST_STEP`] with each input, so no leap of a clock ages a key (rule T6).
    pub fn running_time(&self) -> Duration {
        self.running.get()
    }

    /// Whether it takes no key until it is told of later [beats](Self::handle_beat) or
    /// [times](Self::handle_time).
    pub fn awaits_beats(&self) -> bool {
        self.reader.horizon.awaits_beats(self.running_time()) || self.clock_lead().is_some()
    }

    /// The room that its folder must have for the keys of the next batch, if that is another copy's.
    pub fn wanted_room(&self) -> u64 {
        let follows = |it: &&CountedBatch| self.tip().is_some_and(|tip| it.before == tip.hash);
        let next = self.reader.oldest().filter(follows).filter(|it| !self.writer.has_signed(it));
        // A thief can sign any count, and no key takes under 16 bytes of a batch.
        next.map_or(0, |it| KEY_BYTES * u64::from(it.header.count.min(it.header.length / 16)))
    }

    fn has_room(&self) -> bool {
        self.room > self.wanted_room()
    }

    /// For how much longer its history is too short, if it waits for that to pass because the whole
    /// chain would not fit into its folder.
    pub fn lacks_batches_for(&self) -> Option<Duration> {
        self.reader
            .horizon
            .lacks_batches_for(self.running_time())
            .filter(|_| self.reach().is_cramped)
    }

    /// By how much its wall clock is ahead, if f + 1 carriers have dropped a batch for
    /// that, or all that it may use (rule T1).
    pub fn clock_lead(&self) -> Option<Duration> {
        let carriers = (self.reader.cluster.thresholds().f + 1).min(self.network.len());
        self.carriers.clock_reports.lead(self.now, self.wall, carriers)
    }

    /// For how much longer it can call no key new or unknown, since it lacks keys from before the chain.
    pub fn lacks_earlier_for(&self) -> Option<Duration> {
        self.reader.horizon.lacks_earlier_for(self.running_time())
    }

    /// A view key that it lacks, and needs to read on or to sign. It pays nothing until it has that.
    pub fn lacks_view_key(&self) -> Option<SealError> {
        self.lacks_view_key_to_read().or_else(|| self.writer.lack())
    }

    fn lacks_view_key_to_read(&self) -> Option<SealError> {
        self.writer.lack_at(self.reader.oldest().filter(|it| it.header.length > 0)?.slot)
    }

    /// The keys that have no outcome yet.
    pub fn pending(&self) -> &Pending {
        self.writer.pending()
    }

    /// Since when its oldest key has waited for a batch to count, if any does. One that has had no
    /// meaning in its block waits only from when it is due to be signed again.
    pub fn waits_since(&self) -> Option<Duration> {
        self.waits_from(self.writer.rests_below())
    }

    /// The pending keys from this number on wait to be signed.
    pub fn first_unsigned(&self) -> Number {
        self.writer.first_unsigned().max(self.pending().first_number())
    }

    /// How many of its batches may still count.
    pub fn unanswered(&self) -> usize {
        self.writer.unanswered().len()
    }

    /// By how many slots the newest batch that it knows of lies beyond its tip.
    pub fn slots_behind(&self) -> u64 {
        let next_slot = self.tip().map_or(0, |it| it.next_slot.0);
        self.reader.newest().map_or(0, |it| it.slot.next().0.saturating_sub(next_slot))
    }

    /// When a validator was last asked for the end of the chain and has answered.
    pub fn polled_at(&self) -> Option<Duration> {
        self.polls.read_at()
    }

    /// The validator that it has last sent a batch.
    pub fn carrier(&self) -> Option<ValidatorId> {
        self.carriers.carrier()
    }

    /// How many validators have its unanswered batches.
    pub fn carriers(&self) -> usize {
        self.carriers.in_use()
    }

    /// How often it has sent a batch again, because that was late, dropped or stale (rule X23).
    pub fn hedges(&self) -> u64 {
        self.carriers.hedges()
    }

    /// The newest that it has proof of.
    fn term(&self) -> Option<Term> {
        self.reader.newest().map(|it| it.header.part.term).or(self.tip().and_then(|it| it.term))
    }

    fn is_too_short(&self) -> bool {
        !self.is_starting && !self.reader.horizon.is_reached(self.running_time())
    }

    /// The download that must succeed before the history is given up, since it may lack the right to read another.
    fn trial(&self) -> Option<Question> {
        let tip =
            self.tip().filter(|it| !self.may_read && it.term.is_some() && self.is_too_short())?;
        Some(Question::Batch(tip.next_slot.minus(1)))
    }

    /// Starts again as an empty folder if the history begins too late.
    fn check_reach(&mut self) {
        // A history that begins too late becomes long enough by itself. So it is not given up before
        // the chain's last beat is known, nor for one that would not fit.
        let has_read = self.polled_at().is_some() && self.reader.is_idle();
        let waits = !has_read || self.reach().is_cramped || self.trial().is_some();
        if self.is_too_short() && (!waits || self.reader.horizon.lacks_pending()) {
            self.reader.discard_history();
            self.writer.discard_history();
            self.polls = Polls::new(self.network.home());
            (self.is_starting, self.has_surveyed, self.has_written) = (true, false, false);
            self.room = u64::MAX;
            self.to_store.push_back(Output::Discard);
        }
    }

    /// Passes on the batches that follow the tip, and asks for those that are missing.
    fn read(&mut self) {
        self.check_reach();
        if !self.has_surveyed {
            self.has_surveyed = self.polls.have_surveyed(self.now);
            self.reader.keep_newest();
            if !self.has_surveyed {
                return;
            }
        }
        if let (None, Some(tip)) = (self.tip(), self.reader.beginning()) {
            self.writer.begin(tip);
            self.reader.horizon.follow(self.running_time(), Reach::beginning_at(tip.next_slot));
            self.to_store.push_back(Output::Begin(tip));
        }
        while let Some(tip) = self.writer.tip()
            && let takes_keys = self.has_room()
            && self.lacks_view_key_to_read().is_none()
            && let Some(proven) = self.reader.next(tip, takes_keys, |it| self.writer.has_signed(it))
        {
            let header = proven.counted.header;
            let obstruction = self.obstruction();
            let link = self.writer.extend(self.running_time(), proven);
            let is_free = |it: &Number| self.unanswered() == 0 && self.pending().get(*it).is_some();
            self.postpone(obstruction.filter(is_free).into_iter().collect());
            if link.proof.block.timing.is_some_and(|it| it.checked) {
                self.resigning.on_checked(self.now);
            }
            self.reader.horizon.extend(self.running_time(), link.age);
            let time = link.proof.block.time().unwrap_or(Timestamp::NONE);
            self.carriers.clock_reports.note_proven(self.wall, time);
            let bytes = u64::from(header.length) + KEY_BYTES * u64::from(header.count);
            self.room = self.room.saturating_sub(bytes);
            if header.length > 0 {
                self.keys_at = self.running_time();
            }
            let had_written = std::mem::replace(&mut self.has_written, link.tip.is_own);
            if self.has_written {
                self.back_off.on_written(!link.keys.is_empty());
            } else {
                if had_written {
                    let random = self.network.random(self.now);
                    let (save, is_uploading) =
                        (self.carriers.quickest_save(), self.carriers.is_uploading(self.now));
                    self.back_off.on_lost(self.now, save, is_uploading, random);
                }
                self.back_off.on_others_batch(self.now, &link.keys, !self.pending().is_empty());
            }
            self.to_store.push_back(Output::Link(Box::new(link)));
        }
        if let Some(polled_at) = self.polled_at().filter(|_| self.reader.is_idle()) {
            self.back_off.on_read(polled_at);
        }
        self.is_starting &= self.tip().is_none() || !self.reader.is_idle();
        if self.reader.is_idle() && !self.is_starting && self.lacks_earlier_for().is_some() {
            self.writer.withdraw_unsigned();
        }
    }

    /// Asks for the batches and the proofs that are missing.
    fn ask(&mut self) {
        if !self.has_surveyed {
            return;
        }
        if self.questions.expire(self.now, &mut self.network) {
            self.reader.forget_list();
        }
        let is_own = |it: &_| self.writer.has_signed(it);
        let mut wanted = self.reader.questions(self.writer.tip(), is_own, self.questions.width());
        if self.carriers.awaits_proofs_until() > Some(self.now) {
            wanted.clear();
        }
        wanted.retain(|it| self.has_room() || !matches!(it, Question::Batch(_)));
        wanted.extend(self.trial());
        self.questions.advance(self.now, &mut self.network, &wanted);
    }

    /// Lets the payments be signed again that have had no meaning in their blocks, if that is due.
    fn wake_resting(&mut self) {
        let are_resting = self.pending().first_number() < self.writer.rests_below();
        let Some(due) = self.resigning.poll(self.now, are_resting) else { return };
        let overdue = self.deadline.map_or(0, |it| self.pending().overdue_until(0, self.now, it));
        let resting = self.writer.resting().map(|(number, _)| number);
        for number in Vec::from_iter(resting.take_while(|it| *it < overdue)) {
            self.writer.cancel(number);
        }
        let is_due = |(_, request): &(Number, &Request)| {
            let is_late = request.envelope().not_after().is_some_and(|it| it < self.clock);
            due == Due::All || is_late || request.envelope().is_cancellation()
        };
        let numbers = BTreeSet::from_iter(self.writer.resting().filter(is_due).map(|it| it.0));
        if !numbers.is_empty() {
            self.woken_at = self.now;
            self.postpone(numbers);
        }
    }

    /// Gives the keys before its unanswered batches new numbers, so that all earlier ones can go.
    fn end_waste(&mut self) {
        if !self.is_wasteful {
            return;
        }
        let end = self.writer.unanswered().front().map_or(Number::MAX, |it| it.numbers.start);
        let numbers = self.pending().iter().map(|(number, _)| number);
        let numbers = BTreeSet::from_iter(numbers.take_while(|it| *it < end));
        if !numbers.is_empty() {
            self.is_wasteful = false;
            self.postpone(numbers);
        }
    }

    fn postpone(&mut self, numbers: BTreeSet<Number>) {
        let postponed = self.writer.postpone(numbers).into_iter();
        self.to_store.extend(postponed.map(|it| Output::Postponed(Box::new(it))));
    }

    /// Since when the oldest key from `number` on has waited.
    fn waits_from(&self, number: Number) -> Option<Duration> {
        Some(self.pending().taken_at(number)?.max(self.woken_at))
    }

    /// Signs and sends what is due.
    fn write(&mut self) {
        if self.writer.is_struck_off() || self.only_reads {
            return self.carriers.hang_up(&mut self.network);
        }
        self.carry();
        let term = self.term();
        let packed = match std::mem::take(&mut self.handed) {
            Handed::Done(packed) => Some(packed),
            other => {
                self.handed = other;
                None
            }
        };
        // A spare cuts a thief off at once, without reading what that has written.
        if (self.has_surveyed && self.writer.outranks(term)) || self.wants_takeover() {
            self.writer.take_over(term, self.network.random(self.now));
        } else if self.writer.may_sign()
            && self.can_pay()
            && let Some(packed) =
                packed.filter(|it| self.writer.is_next(it)).or_else(|| self.pack())
        {
            let signing = self.writer.sign(self.running_time(), self.clock, packed);
            self.to_store.extend(signing.map(|it| Output::Signed(Box::new(it))));
        } else if self.owes_idle_time() {
            let signing = self.writer.sign_idle_time(self.running_time(), self.clock);
            self.to_store.extend(signing.map(|it| Output::Signed(Box::new(it))));
        }
        self.carry();
    }

    /// The next batch, if one is due and is so small that it has packed that itself.
    fn pack(&mut self) -> Option<Packed> {
        let unsigned = self.unsigned().filter(|_| matches!(self.handed, Handed::Nothing))?;
        let (bytes, count) = self.carriers.choose(self.now, &self.network, &unsigned)?;
        let first = self.writer.first_unsigned();
        let overdue = self.deadline.map(|it| self.pending().overdue_until(first, self.now, it));
        let packing = self.writer.select(Size { bytes, count }, overdue.unwrap_or(0))?;
        if packing.work() < self.hands_over_from {
            return Some(packing.pack());
        }
        self.handed = Handed::Wanted(packing);
        None
    }

    /// It needs no timeout for that, since it polls twice a second while it is idle.
    fn owes_idle_time(&self) -> bool {
        let due = |since| idle_batch_at(since, self.keys_at, self.horizon().retention());
        self.writer.idle_since().and_then(due).is_some_and(|at| at <= self.running_time())
    }

    /// Whether a key that its history lacks is new, and can be sealed if it must be. A charter may
    /// have listed parties while it was stopped, so it signs nothing in the clear unless it has asked.
    fn can_pay(&self) -> bool {
        (self.has_heard || !self.reader.cluster.rules().parties.is_empty())
            && self.reader.horizon.is_reached(self.running_time())
            && self.lacks_earlier_for().is_none()
            && self.writer.lack().is_none()
    }

    fn carry(&mut self) {
        let outstanding = outstanding(&self.writer, &self.reader);
        let may_write = self.writer.is_writer() || self.writer.takeover().is_some();
        if may_write || !outstanding.batches.is_empty() {
            self.carriers.advance(self.now, &mut self.network, &outstanding, self.polls.read_at());
        } else {
            self.carriers.hang_up(&mut self.network);
        }
    }

    fn wants_takeover(&mut self) -> bool {
        self.is_asked_to_write &= !self.writer.is_writer();
        // The chain is read first, so that the account does not stand still during the download.
        let has_read = self.tip().is_some() && self.reader.is_idle();
        if !has_read || self.writer.takeover().is_some() {
            return false;
        }
        // Until its carriers' clocks reach the time that it must sign, a term would be of no use.
        let is_early = self.clock_lead().is_some_and(|it| self.clock > self.wall.minus(it));
        let has_keys = !self.pending().is_empty() && self.can_pay() && !is_early;
        if self.writer.is_writer() {
            let is_overdue =
                |(first, deadline)| self.pending().overdue_until(first, self.now, deadline) > first;
            let must_cancel =
                self.oldest_signed_payment().zip(self.deadline).is_some_and(is_overdue);
            return must_cancel
                || self.writer.is_outdated()
                || self.writer.has_signed_ahead_of(self.clock)
                || self.obstruction().is_some()
                || self.carriers.wants_takeover();
        }
        // An outbox begins the chain, since its keys age with that.
        let must_begin =
            self.polled_at().is_some() && self.term().is_none() && self.reader.horizon.has_outbox();
        (self.is_asked_to_write || has_keys || must_begin) && !self.back_off.yields(self.now)
    }

    /// A payment that reaches no validator even by itself, while smaller ones wait behind it (rule X8).
    fn obstruction(&self) -> Option<Number> {
        let oldest = self.writer.unanswered().front()?;
        let is_stuck =
            oldest.signed.header.count == 1 && self.carriers.keeps_breaking(oldest.digest);
        Some(oldest.numbers.start).filter(|it| is_stuck && self.pending().holds_up_others(*it))
    }

    /// The key whose deadline calls for a takeover. There is none while cancellations are unanswered,
    /// since a takeover would kill those too, again and again.
    fn oldest_signed_payment(&self) -> Option<Number> {
        let unanswered = self.writer.unanswered();
        let pays_only = unanswered.iter().all(|it| it.cancels_below <= it.numbers.start);
        unanswered.front().map(|it| it.numbers.start).filter(|_| pays_only)
    }

    fn poll(&mut self) {
        // The proof of its own takeover can come first, and nothing is read before the survey has ended.
        if self.reader.is_idle() || !self.has_room() || !self.has_surveyed {
            let query = self.reader.poll(self.tip());
            // No carrier has news of a blank batch, and a standby may take over while a device hangs.
            let only_waits = self.writer.blank().is_some() && self.carriers.in_use() == 0;
            let is_idle = self.unanswered() == 0 || only_waits || self.writer.is_struck_off();
            let quiet_at = self.back_off.quiet_at().filter(|at| *at <= self.now);
            let failure_at = self.carriers.failure_at().max(self.asked_to_poll_at).max(quiet_at);
            self.polls.advance(self.now, &mut self.network, query, is_idle, failure_at);
        }
    }

    fn unsigned(&self) -> Option<Unsigned> {
        let pending = Some(self.pending()).filter(|_| self.writer.is_writer())?;
        let signed = self.writer.unanswered().iter().map(|it| it.signed.header.count as usize);
        let first = self.writer.first_unsigned();
        // The pending keys include those that rest.
        let most = pending.next_number().saturating_sub(first) as usize;
        Some(Unsigned {
            since: self.waits_from(first)?,
            count: pending.len().saturating_sub(signed.sum()).min(most),
            mean_bytes: pending.mean_bytes()?,
        })
    }
}

fn outstanding<'a>(writer: &'a Writer, reader: &Reader) -> Outstanding<'a> {
    let (newest, room) = (reader.newest(), Room::of(&Counting::of(&*reader.cluster)));
    let term = newest.map(|it| it.header.part.term);
    if let Some((digest, takeover)) = writer.takeover()
        && term < Some(takeover.header.part.term)
    {
        let is_takeover = !is_blank(takeover);
        return Outstanding {
            batches: Vec::from_iter(is_takeover.then_some((*digest, takeover))),
            is_takeover,
            counted: 0,
            room,
        };
    }
    // Once a batch's place is taken, or its term has ended, sending it again is of no use.
    let is_open = |SignedBatch { header, .. }: &SignedBatch| {
        !reader.has_successor_of(&header.part.previous) && term <= Some(header.part.term)
    };
    let all = writer.unanswered().iter().map(|it| (it.digest, &it.signed));
    // The policy sees no blank batch, or it would blame the carriers for a slow device.
    let all = all.take_while(|(_, it)| !is_blank(it));
    let is_outdated = writer.is_outdated();
    let batches = Vec::from_iter(all.filter(|(_, it)| !is_outdated && is_open(it)));
    let height = |header: &PayerHeader| header.part.context.map(|it| it.height);
    let proven = newest.filter(|it| writer.has_signed(it)).and_then(|it| height(&it.header));
    let counted = batches.iter().take_while(|(_, it)| height(&it.header) < proven).count();
    Outstanding { batches, is_takeover: false, counted, room }
}
