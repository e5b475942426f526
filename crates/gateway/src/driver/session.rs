//! One life of the machine: from opening the folder until its disk fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use humantime::format_duration;
use tidelog_chain::{
    Admission, CallId, Config, KeyHash, Link, Output, Payer, Pending, Request, Role, Stated,
    Verdict,
};
use tidelog_client::{Chains, Client, Lease};
use tidelog_core::{Account, Digest, KeyNumber, Slot, ValidatorId, Verifier};
use tidelog_store::Disk;
use tokio::sync::{mpsc, watch};

use super::calls::{Calls, News};
use super::exposure::Exposure;
use super::merging::MergeThread;
use super::messages::{Condition, Fit, Known, Message, Offered, State, Vetting, wall_clock};
use super::packer::Packer;
use super::rounds::{Effects, Release, Rounds};
use super::sequence::Sequence;
use super::signatures::Signatures;
use super::uploads::Uploads;
use super::waiting::{Waiter, Waiting};
use crate::earlier::Import;
use crate::folder::{Folder, Owner, room_for};
use crate::metrics::Metrics;
use crate::queue::{Application, Load, Queue, Room};
use crate::signing_key::SigningKey;
use crate::{Error, Refusal, request};

/// How often it does what no event asks for.
const TICK: Duration = Duration::from_millis(250);
/// How long a round goes on while the disk has no room for it. Nothing that it decides can leave, so
/// it then takes no more input, and a disk that hangs piles up neither requests nor actions.
const LONGEST_ROUND: Duration = Duration::from_millis(200);
/// A batch that takes less work is packed in about a millisecond, which is not worth another thread.
const HANDED_OVER_FROM_BYTES: usize = 300_000;

/// All that a session is made from.
pub struct Setup {
    pub disk: Arc<dyn Disk>,
    /// Its cluster, its charters, its validators and its seed are set anew for each session.
    pub config: Config,
    pub key: SigningKey,
    pub import: Option<Import>,
    /// What the nodes say while none lets it submit.
    pub denial: watch::Receiver<Option<Refusal>>,
    pub disk_bytes: u64,
    pub pending_bytes: u64,
    pub client: Client,
    pub chains: Chains,
    pub lease: Lease,
    pub exposure: Exposure,
    pub runtime: tokio::runtime::Handle,
    pub metrics: Metrics,
}

pub struct Session {
    payer: Payer,
    folder: Folder,
    import: Option<Import>,
    denial: watch::Receiver<Option<Refusal>>,
    calls: Calls,
    exposure: Exposure,
    packer: Packer,
    signatures: Signatures,
    queue: Queue,
    waiting: Waiting,
    rounds: Rounds,
    merges: Vec<MergeThread>,
    client: Client,
    home: ValidatorId,
    key: (Account, KeyNumber),
    is_struck_off: bool,
    needed_retention: Duration,
    /// The newest epoch whose charter the machine knows.
    epoch: u64,
    /// Of how many changes in the number of seats the machine knows.
    resizes: usize,
    /// The epoch of the last change of parties that it knows.
    parties: u64,
    /// Why the files of view keys could not be read, when one was last looked for.
    view_key_trouble: Option<String>,
    fails_over: bool,
    metrics: Metrics,
    pending_limit: u64,
    /// When this process first opened the folder. The machine's timers count from then.
    opened: Instant,
    ticked_at: Duration,
    caught_up_at: Duration,
    counted_hedges: u64,
    /// What this round does once it is committed.
    effects: Effects,
    /// Since when this round has waited for room among the others, if it has.
    held_since: Option<Duration>,
    /// Whether the folder has got links since it last made room.
    has_linked: bool,
    has_shown_pending: bool,
}

/// What a session leaves to the next one of its process, so that a failure of the disk changes no deadline.
pub struct Remains {
    opened: Instant,
    pending: Pending,
}

impl Session {
    pub fn open(setup: &Setup, before: Option<&Remains>) -> Result<Self, Error> {
        let Setup { disk, config, import, client, chains, runtime, metrics, .. } = setup;
        let owner = Owner { cluster: config.cluster.cluster(), account: config.signer.account() };
        let known = client.cluster();
        let stated = Stated::of(&known, owner.account);
        let (folder, mut backlog) = Folder::open(disk.clone(), owner, &stated, setup.disk_bytes)?;
        let opened = before.map_or_else(Instant::now, |it| it.opened);
        let (now, validators) = (opened.elapsed(), chains.candidates());
        before.inspect(|it| backlog.keep_times(&it.pending, now));
        let (home, cluster) = (validators[0], known.charter().signers().clone());
        let mut config =
            Config { cluster, validators, seed: Digest(rand::random()), ..config.clone() };
        config.retention.stated = stated;
        config.retention.outbox = import.as_ref().map(Import::outbox);
        let history = folder.tip().zip(folder.reach(backlog.running_time));
        let (lease, exposure) = (setup.lease.clone(), setup.exposure.clone());
        let uploads = Uploads::new(client.clone(), lease, exposure.clone(), &backlog.signings);
        Ok(Self {
            key: (config.signer.account(), config.signer.number()),
            is_struck_off: false,
            needed_retention: config.retention.needed,
            epoch: known.epoch(),
            resizes: config.cluster.sizes().changes(),
            parties: config.cluster.rules().parties.changed_in(),
            view_key_trouble: None,
            fails_over: config.validators.len() > 1,
            queue: Queue::new(config.deadline),
            payer: {
                let mut payer = Payer::new(now, config, history, backlog);
                payer.handle_wall_clock(wall_clock());
                payer.hand_over_from(HANDED_OVER_FROM_BYTES);
                if !known.charter().terms().protocol.has_timestamps() {
                    payer.only_read();
                }
                payer
            },
            folder,
            import: import.clone(),
            denial: setup.denial.clone(),
            calls: Calls::new(chains.clone(), uploads, runtime.clone()),
            exposure,
            packer: Packer::start()?,
            signatures: Signatures::new(setup.key.clone()),
            waiting: Waiting::default(),
            rounds: Rounds::default(),
            merges: Vec::new(),
            client: client.clone(),
            home,
            metrics: metrics.clone(),
            pending_limit: setup.pending_bytes,
            opened,
            ticked_at: now,
            caught_up_at: now,
            counted_hedges: 0,
            effects: Effects::default(),
            held_since: None,
            has_linked: true,
            has_shown_pending: false,
        })
    }

    pub fn close(self) -> Remains {
        Remains { opened: self.opened, pending: self.payer.pending().clone() }
    }

    /// Returns when the disk fails, or there are no more callers.
    pub async fn serve(
        &mut self,
        inbox: &mut mpsc::Receiver<Message>,
        report: &watch::Sender<Condition>,
    ) -> Result<(), Error> {
        self.exposure.recall(&self.folder, self.payer.pending())?;
        self.exposure.follow(self.parties, self.payer.pending(), &mut self.folder);
        self.advance()?;
        self.end_round()?;
        loop {
            if !self.wait_for_work(inbox, report).await? {
                self.end_round()?;
                while !self.rounds.is_empty() {
                    let effects = self.rounds.next().await?;
                    self.apply(effects, report);
                }
                return Ok(());
            }
            for message in (0..inbox.len()).map_while(|_| inbox.try_recv().ok()) {
                self.handle(message)?;
            }
            // Last, so that nobody is given up on whose answer has come while this thread was busy.
            for (id, news) in Vec::from_iter(self.calls.waiting()) {
                self.hear(id, news);
            }
            self.advance()?;
            if self.rounds.is_full() {
                self.held_since.get_or_insert(self.now());
            } else {
                self.end_round()?;
            }
        }
    }

    /// Lets rounds take effect until there is a reason to go on. False if there are no more callers.
    async fn wait_for_work(
        &mut self,
        inbox: &mut mpsc::Receiver<Message>,
        report: &watch::Sender<Condition>,
    ) -> Result<bool, Error> {
        let end = self.held_since.map_or(self.ticked_at + TICK, |at| at + LONGEST_ROUND);
        let due = self.payer.poll_timeout().into_iter().fold(end, Duration::min);
        loop {
            let now = self.now();
            let (pause, has_room) =
                (due.saturating_sub(now), self.held_since.is_none() || now < end);
            tokio::select! {
                biased;
                effects = self.rounds.next(), if self.rounds.is_worth_waking_for() => {
                    self.apply(effects?, report);
                    if self.held_since.is_none() {
                        continue;
                    }
                }
                packed = self.packer.next(), if has_room => {
                    self.payer.handle_packed(self.now(), packed?);
                }
                (digest, signature) = self.signatures.next(), if has_room => {
                    self.payer.handle_signature(self.now(), digest, signature);
                }
                message = inbox.recv(), if has_room => match message {
                    Some(message) => self.handle(message)?,
                    None => return Ok(false),
                },
                (id, news) = self.calls.next(), if has_room => self.hear(id, news),
                () = tokio::time::sleep(pause), if has_room => {}
            }
            return Ok(true);
        }
    }

    fn apply(&mut self, effects: Effects, report: &watch::Sender<Condition>) {
        let Effects { actions, settled, releases, state } = effects;
        actions.into_iter().for_each(|action| self.calls.act(action));
        announce(report.send_replace(Ok(state.clone())).ok().as_ref(), &state);
        settled.answer();
        releases.into_iter().for_each(|release| release());
        if state.dismissal().is_some() {
            self.waiting = Waiting::default();
        }
    }

    fn now(&self) -> Duration {
        self.opened.elapsed()
    }

    /// The client has verified all news, so it knows the charter of every slot in it.
    fn follow_charters(&mut self) {
        let cluster = self.client.cluster();
        if std::mem::replace(&mut self.epoch, cluster.epoch()) != self.epoch {
            let stated = Stated::of(&cluster, self.key.0);
            self.folder.follow_charters(&stated);
            self.payer.handle_charters(self.now(), stated);
        }
        // A client also gets other validators when its only one has left.
        let parties = cluster.party_lists().newest().changed_in();
        let now = (cluster.sizes().changes(), parties, self.client.fails_over());
        if (self.resizes, self.parties, self.fails_over) != now {
            (self.resizes, self.parties, self.fails_over) = now;
            self.exposure.follow(parties, self.payer.pending(), &mut self.folder);
            self.payer.handle_resize(
                self.now(),
                cluster.charter().signers().clone(),
                self.client.chains().candidates(),
            );
            self.look_for_view_key();
        }
    }

    /// Reads the files of view keys again if the machine lacks one, so that a rotation needs no restart.
    fn look_for_view_key(&mut self) {
        let reload = |_| self.client.view_keys().reload(&self.client.cluster()).err();
        self.view_key_trouble =
            self.payer.lacks_view_key().and_then(reload).map(|it| it.to_string());
    }

    fn follow_import(&mut self) {
        if let Some(import) = &self.import {
            self.payer.handle_outbox(self.now(), import.outbox());
        }
    }

    fn hear(&mut self, id: CallId, news: News) {
        self.follow_charters();
        let now = self.now();
        match news {
            News::Event(event) => self.payer.handle_event(now, id, event),
            News::Answer(answer) => self.payer.handle_answer(now, id, answer),
            News::Failure(_) => self.payer.handle_failure(now, id),
        }
    }

    fn handle(&mut self, message: Message) -> Result<(), Error> {
        self.follow_import();
        let release: Release = match message {
            Message::Offer(application, requests, sequence, vetting, reply) => {
                // Its application may have given up, perhaps long ago, while the disk hung.
                let Some(requests) = requests.upgrade() else { return Ok(()) };
                self.follow_charters();
                let offered = self.offer(application, &requests, sequence, vetting)?;
                if offered.as_ref().is_ok_and(|it| it.taken == requests.len()) {
                    // No application hears of this, and its stream can prepare the next requests meanwhile.
                    drop(reply.send(offered));
                    return Ok(());
                }
                Box::new(|| drop(reply.send(offered)))
            }
            Message::Status(key, reply) => {
                let known = self.status(key)?;
                Box::new(|| drop(reply.send(known)))
            }
            Message::Claim(reply) => {
                self.payer.handle_claim(self.now());
                Box::new(|| drop(reply.send(Ok(()))))
            }
            Message::Doubt(reply) => {
                self.payer.handle_doubt(self.now());
                Box::new(|| drop(reply.send(Ok(()))))
            }
            Message::Beat(beat, time, reply) => {
                self.follow_charters();
                time.into_iter().for_each(|it| self.payer.handle_time(self.now(), it));
                self.payer.handle_beat(self.now(), beat);
                Box::new(|| drop(reply.send(Ok(()))))
            }
        };
        self.effects.releases.push(release);
        Ok(())
    }

    fn offer(
        &mut self,
        application: Application,
        requests: &[Request],
        sequence: Option<Sequence>,
        Vetting { read_until, objections }: Vetting,
    ) -> Result<Result<Offered, Refusal>, Error> {
        self.payer.handle_wall_clock(wall_clock());
        let (now, needed) = (self.now(), requests.iter().map(room_for).sum());
        if self.folder.spare_bytes() < needed && !self.folder.usage().is_full {
            self.folder.commit(self.payer.running_time(), self.payer.pending())?;
            self.make_room(now, needed)?;
        }
        let (state, spare) = (self.state(), self.folder.spare_bytes());
        let load = self.load();
        let (most, wait) = match self.queue.room(application, (requests.len(), needed), &load) {
            _ if spare < needed && self.folder.is_settling() => (0, Some(Refusal::Busy)),
            Room::ForAll => (usize::MAX, None),
            // A refusal would end a list, so that waits instead.
            Room::For(1..) if sequence.is_some() => (usize::MAX, None),
            Room::For(keys) if sequence.is_none() => (keys, None),
            Room::For(_) | Room::Later => (0, Some(Refusal::Busy)),
        };
        let obstacle = state.obstacle().or(wait);
        let absent_at = self.folder.tip().map_or(Digest::ZERO, |tip| tip.hash);
        let (mut answers, mut waiters, mut taken, mut contested) =
            (Vec::with_capacity(requests.len()), Vec::new(), 0, 0);
        let charter = self.client.cluster().signers().clone();
        sequence.iter().for_each(|it| it.forget_settled(self.payer.pending()));
        let may_be_known = self.folder.may_have(&Vec::from_iter(requests.iter().map(Request::key)));
        for (place, request) in requests.iter().enumerate() {
            if request.envelope().is_cancellation() {
                self.payer.handle_cancellation(now, request.key());
            }
            if self.payer.pending().number_of(request.key()).is_none() {
                let known =
                    if may_be_known[place] { self.look_up(request.key())? } else { Ok(None) };
                let answer = match (known, &obstacle) {
                    (Ok(None), _) if sequence.as_ref().is_some_and(Sequence::is_stopped) => {
                        Some(Err(Refusal::Skipped))
                    }
                    (Ok(None), Some(wait @ (Refusal::Busy | Refusal::Starting(_)))) => {
                        return Ok(Err(wait.clone()));
                    }
                    // This ends a stream, so that a balancer chooses anew for its application.
                    (Ok(None), Some(Refusal::Yielding)) => {
                        self.payer.handle_refusal(now, request.key());
                        return Ok(Err(Refusal::Yielding));
                    }
                    // No clock shows how long a request has waited on a machine that was paused. If the history now
                    // begins beyond what had been read then, another gateway may have paid the key in between (rule T6).
                    (Ok(None), None) if state.first_slot > read_until => {
                        let why = "the gateway has read the log while this request waited";
                        return Ok(Err(Refusal::Interrupted(why.into())));
                    }
                    (Ok(None), None) => {
                        let refusal = objections.get(&place).cloned().or_else(|| {
                            request::check_new(charter.rules(), request).err()?;
                            Some(Refusal::Interrupted("the charter has just changed".into()))
                        });
                        let is_full =
                            spare < needed && self.folder.spare_bytes() < room_for(request);
                        let refusal = refusal.or(is_full.then_some(Refusal::Full));
                        refusal.or((taken >= most).then_some(Refusal::Overloaded)).map(Err)
                    }
                    (Ok(None), obstacle) => obstacle.clone().map(Err),
                    (found, _) => found.transpose(),
                };
                if let Some(answer) = answer {
                    let is_own = matches!(answer, Ok(Known::Settled(it)) if !request.differs_from(it.verdict));
                    sequence.iter().filter(|_| !is_own).for_each(Sequence::stop);
                    answers.push(answer.map_err(Box::new));
                    continue;
                }
            }
            let number = match self.payer.handle_request(now, request, absent_at) {
                Admission::Pending(number) => number,
                Admission::New(number) => {
                    let predecessors =
                        sequence.as_ref().map(Sequence::take_predecessors).unwrap_or_default();
                    self.payer.place_behind(number, predecessors.clone());
                    self.folder.take(request, predecessors);
                    taken += 1;
                    number
                }
                Admission::Unchecked => {
                    unreachable!("each round leaves the folder at the machine's tip")
                }
            };
            sequence.iter().for_each(|it| it.push(number));
            let pending = self.payer.pending().get(number).expect("it is pending");
            let fit = Fit::of(request, pending);
            // A payment with a deadline may be signed again, and would then count behind the list.
            if fit == Fit::Other || pending.envelope().not_after().is_some() {
                sequence.iter().for_each(Sequence::stop);
            }
            contested += usize::from(fit == Fit::Other && !pending.envelope().is_cancellation());
            waiters.push(Waiter { place, number, pending: pending.clone(), fit });
            answers.push(Ok(Known::Pending));
        }
        let pending = self.payer.pending();
        let bytes = (pending.bytes() as u64).saturating_sub(load.pending_bytes);
        self.queue.add(application, load.unsigned.end..pending.next_number(), bytes);
        Ok(Ok(Offered { answers, taken, contested, settled: self.waiting.add(waiters, sequence) }))
    }

    fn load(&self) -> Load {
        let (now, pending, first) = (self.now(), self.payer.pending(), self.payer.first_unsigned());
        Load {
            first_pending: pending.first_number(),
            unsigned: first..pending.next_number(),
            wait: now.saturating_sub(pending.taken_at(first).unwrap_or(now)),
            pending_bytes: pending.bytes() as u64,
            pending_limit: self.pending_limit.min(self.folder.pending_limit()),
        }
    }

    fn status(&mut self, key: KeyHash) -> Result<Result<Option<Known>, Refusal>, Error> {
        if self.payer.pending().number_of(key).is_some() {
            self.has_shown_pending = true;
            return Ok(Ok(Some(Known::Pending)));
        }
        Ok(match self.look_up(key)? {
            Ok(None) => self.state().ignorance().map_or(Ok(None), Err),
            found => found,
        })
    }

    /// A read that fails changes nothing, and so stops only its key.
    fn look_up(&self, key: KeyHash) -> Result<Result<Option<Known>, Refusal>, Error> {
        match self.folder.get(key) {
            Err(error @ Error::Disk { .. }) => Ok(Err(Refusal::ReadFailed(error.to_string()))),
            found => Ok(Ok(found?.map(Known::Settled))),
        }
    }

    /// Adds to this round what the machine has to store and to do.
    fn advance(&mut self) -> Result<(), Error> {
        self.follow_import();
        let (now, were_pending) = (self.now(), self.payer.pending().len());
        self.payer.handle_timeout(now);
        self.payer.handle_waste(self.folder.is_wasteful(self.payer.pending()));
        let running = self.payer.running_time();
        let (mut records, mut links_are_own) = (Vec::new(), None);
        let mut postponed = BTreeMap::new();
        let clock = wall_clock();
        self.payer.handle_wall_clock(clock);
        while let Some(output) = self.payer.poll_output(clock) {
            match output {
                Output::Discard => {
                    tracing::info!(
                        "the folder may lack keys that must be remembered, so it is filled again"
                    );
                    self.merges.clear();
                    self.folder.discard()?;
                }
                Output::Begin(tip) => self.folder.begin(running, tip)?,
                Output::Link(link) => {
                    *links_are_own.get_or_insert(true) &= link.tip.is_own;
                    self.count(&link);
                    self.exposure.note_link(&link, &mut self.folder);
                    records.extend(self.folder.push(running, *link)?);
                }
                Output::Signed(signing) => {
                    self.calls.uploads.note_signed(&signing);
                    self.folder.sign(*signing)
                }
                Output::Postponed(key) => {
                    postponed.insert(key.from, key.to);
                    self.exposure.note_postponed(key.from, key.to);
                    self.folder.take_again(*key);
                }
                Output::Act(action) => self.effects.actions.push(action),
            }
        }
        self.payer.poll_packing().into_iter().for_each(|it| self.packer.begin(it));
        self.signatures.want(self.payer.wanted_signature());
        self.waiting.renumber(&postponed);
        self.queue.observe(now, &self.load());
        self.has_linked |= links_are_own.is_some();
        // Keys can also be withdrawn with no new link.
        if links_are_own.is_some() || self.payer.pending().len() < were_pending {
            let own = (links_are_own == Some(true)).then_some(records);
            let settled = self.waiting.settle(self.payer.pending(), &self.folder, own)?;
            self.effects.settled.append(settled);
        }
        Ok(())
    }

    /// Queues what this round has to store, and behind that what it has to do.
    fn end_round(&mut self) -> Result<(), Error> {
        let now = self.now();
        self.folder.commit(self.payer.running_time(), self.payer.pending())?;
        if std::mem::take(&mut self.has_shown_pending) {
            self.folder.sync_pending();
        }
        if std::mem::take(&mut self.has_linked) {
            self.make_room(now, 0)?;
        }
        if self.payer.role() != Role::Starting && self.payer.slots_behind() == 0 {
            self.caught_up_at = now;
        }
        let hedges = self.payer.hedges();
        self.metrics.hedges.inc_by(hedges - std::mem::replace(&mut self.counted_hedges, hedges));
        self.metrics.gauges.carriers.set(self.payer.carriers() as i64);
        if now >= self.ticked_at + TICK {
            self.tick(now)?;
        }
        let effects = Effects { state: self.state(), ..std::mem::take(&mut self.effects) };
        self.rounds.push(self.folder.take_writes(), effects);
        self.held_since = None;
        Ok(())
    }

    fn make_room(&mut self, now: Duration, wanted: u64) -> Result<(), Error> {
        let running = self.payer.running_time();
        self.folder.expect(self.payer.wanted_room());
        self.folder.make_room_for(running, self.payer.horizon(), wanted)?;
        if let Some(reach) = self.folder.reach(running) {
            self.payer.handle_folder(now, reach, self.folder.usage().room());
        }
        let retention = self.payer.horizon().retention();
        let seconds = retention.as_secs() as i64;
        if self.metrics.gauges.keep_seconds.set(seconds) != seconds && retention < Duration::MAX {
            tracing::info!("this account keeps its keys for {}", format_duration(retention));
        }
        Ok(())
    }

    fn tick(&mut self, now: Duration) -> Result<(), Error> {
        self.ticked_at = now;
        self.follow_charters();
        self.look_for_view_key();
        self.waiting.prune();
        self.folder.sync_pending();
        for thread in self.merges.extract_if(.., |it| it.is_finished()) {
            self.folder.finish_merge(thread.join().ok_or(Error::Stopped)?)?;
        }
        self.make_room(now, 0)?;
        while let Some(merge) = self.folder.plan_merge() {
            self.merges.push(MergeThread::start(merge)?);
        }
        if !self.is_struck_off
            && self.client.cluster().payers().key(self.key.0, self.key.1).is_none()
        {
            self.is_struck_off = true;
            self.payer.handle_struck_off(now);
        }
        if std::mem::replace(&mut self.home, self.client.home()) != self.home {
            self.payer.handle_home(now, self.home);
        }
        Ok(())
    }

    fn count(&self, link: &Link) {
        let Metrics { saved, cancelled, expired, takeovers, batches_read, .. } = &self.metrics;
        if link.tip.is_own {
            let paid = link.keys.iter().filter(|it| it.verdict.content().is_some()).count();
            let late = link.keys.iter().filter(|it| it.verdict == Verdict::Expired).count();
            saved.inc_by(paid as u64);
            expired.inc_by(late as u64);
            cancelled.inc_by((link.keys.len() - paid - late) as u64);
            takeovers.inc_by(link.is_takeover().into());
        } else {
            // A takeover of its own from before a restart looks like another's, and is no download.
            batches_read.inc_by((link.proof.header.length > 0).into());
        }
    }

    pub fn state(&self) -> State {
        let (now, pending) = (self.now(), self.payer.pending());
        let waits_since = self.payer.waits_since().unwrap_or(now);
        State {
            role: self.payer.role(),
            is_starting: self.payer.is_starting(),
            is_struck_off: self.is_struck_off,
            denial: self.denial.borrow().clone(),
            device_trouble: self.signatures.trouble(),
            lacks_view_key: self.payer.lacks_view_key().map(|lack| match &self.view_key_trouble {
                Some(trouble) => format!("{lack} ({trouble})"),
                None => lack.to_string(),
            }),
            lacks_earlier_for: self.payer.lacks_earlier_for(),
            lacks_batches_for: self.payer.lacks_batches_for(),
            awaits_beats: self.payer.awaits_beats() || self.folder.awaits_beats(),
            retention: self.payer.horizon().retention(),
            needed_retention: self.needed_retention,
            clock_lead: self.payer.clock_lead(),
            usage: self.folder.usage(),
            lacks_room: self.folder.lacks_room(),
            pending: pending.len(),
            pending_bytes: pending.bytes() as u64,
            pending_limit: self.pending_limit.min(self.folder.pending_limit()),
            unanswered: self.payer.unanswered(),
            carrier: self.payer.carrier(),
            tip: self.payer.tip().copied(),
            next_slot: self.payer.tip().map_or(Slot(0), |tip| tip.next_slot),
            first_slot: self.payer.reach().first_slot,
            behind: now - self.caught_up_at,
            longest_wait: now.saturating_sub(waits_since),
            trouble: self.calls.trouble(),
        }
    }
}

fn announce(before: Option<&State>, state: &State) {
    let standing = |it: &State| (it.role, it.obstacle().as_ref().map(std::mem::discriminant));
    if before.map(standing) != Some(standing(state)) {
        match (state.obstacle(), state.role) {
            (None, Role::Writer) => tracing::info!("this gateway writes its account's chain"),
            (None, _) => tracing::info!("this gateway has read its account's chain, and stands by"),
            (Some(passing @ (Refusal::Starting(_) | Refusal::Yielding)), _) => {
                tracing::info!("{passing}")
            }
            (Some(lasting), _) => tracing::error!("{lasting}"),
        }
    }
    match (before.and_then(State::stall), state.stall()) {
        (None, Some(stall)) => tracing::warn!("{stall}"),
        (Some(_), None) if state.role != Role::CutOff => tracing::info!("payments go on"),
        _ => {}
    }
}
