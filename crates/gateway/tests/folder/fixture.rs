//! A gateway without threads: the machine, its folder, and a log that orders and answers at once.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tidelog_chain::{
    Action, Admission, Age, Answer, Config, KeyHash, KeyRecord, Link, Output, Payer, Predecessors,
    Question, Request, Retention, Role, Stated,
};
use tidelog_core::{
    Account, Advice, Batch, Beat, CarryEvent, ChainPage, Committee, CountedBatch, Counting, Digest,
    Envelope, FullBlock, Header, KeyNumber, Minute, NumberedKey, OrderProof, PayerKey, PayerSigner,
    Payers, Placement, Position, Protocol, Rules, SignedBatch, Slot, Timestamp, Tip, ValidatorId,
    deal,
};
use tidelog_gateway::Error;
use tidelog_gateway::folder::{Folder, Owner};
use tidelog_store::MemoryDisk;

/// The account's first key, and its spare.
const KEYS: [PayerKey; 2] = [PayerKey { secret: [1; 32] }, PayerKey { secret: [2; 32] }];
const BEAT: Duration = Duration::from_secs(10);
pub const HOUR: Duration = Duration::from_hours(1);
/// The Unix time of the last block before protocol 5.
const CUT_OVER_AT: Duration = Duration::from_hours(500_000);
/// Its segments have the least size there is.
pub const SMALL: Limits = Limits { disk_bytes: 4_000_000, keep: HOUR };

#[derive(Clone, Copy)]
pub struct Limits {
    pub disk_bytes: u64,
    /// The retention that the charter states.
    pub keep: Duration,
}

impl Limits {
    pub fn stated(self) -> Stated {
        Stated(vec![(Slot(0), self.keep)])
    }
}

static CLUSTER: LazyLock<Arc<Committee>> = LazyLock::new(|| {
    let keys = (0..)
        .zip(&KEYS)
        .map(|(it, key)| NumberedKey { number: KeyNumber(it), public: key.public() })
        .collect();
    let payer = tidelog_core::Payer { account: Account(0), name: "acme".into(), keys };
    let rules = Rules { payers: Payers::new([payer]).unwrap(), ..Rules::for_size(4) };
    Arc::new(deal(4, rules, &mut ChaCha8Rng::seed_from_u64(0)).unwrap().0)
});

fn former() -> Counting<'static> {
    Counting { protocol: Protocol::EXPELLING, ..Counting::of(&**CLUSTER) }
}

pub fn memory(seed: u64) -> Arc<MemoryDisk> {
    Arc::new(MemoryDisk::new(seed))
}

pub fn owner() -> Owner {
    Owner { cluster: CLUSTER.id(), account: Account(0) }
}

pub fn hash(key: u32) -> KeyHash {
    KeyHash::of(key.to_string().as_bytes())
}

pub fn request(key: u32, bytes: usize) -> Request {
    Request::new(Envelope::payment(key.to_string().as_bytes(), ["t"], &vec![7; bytes]).unwrap())
}

#[derive(Clone)]
pub struct Log {
    last: FullBlock,
    /// The batches that count.
    chain: Vec<(OrderProof, Batch)>,
    /// Where each key counts. None may count twice.
    pub positions: BTreeMap<u32, Position>,
    pub downloads: usize,
    /// The true time. It has a beat every 10 s.
    time: Duration,
}

impl Log {
    pub fn new() -> Self {
        let last = FullBlock::genesis(Counting::of(&**CLUSTER).thresholds);
        Self {
            last,
            chain: Vec::new(),
            positions: BTreeMap::new(),
            downloads: 0,
            time: Duration::ZERO,
        }
    }

    /// Lets it run for the time `span`, while no gateway does.
    pub fn idle(&mut self, span: Duration) {
        self.time += span;
    }

    /// Dates its next blocks from before protocol 5 by how long they precede the cut-over.
    pub fn date(&mut self, before: Duration) {
        self.last.block.minute = Some(Minute::at(CUT_OVER_AT - before));
    }

    fn beat(&self) -> Beat {
        Beat(self.time.as_secs() / BEAT.as_secs())
    }

    /// Orders `signed` under a protocol for which it has the format.
    fn order(&mut self, signed: &SignedBatch) -> OrderProof {
        let beat = self.beat();
        self.last.block.timing.iter_mut().for_each(|it| it.beat = beat);
        let header = Header::carrying(&Tip::none(ValidatorId(0)), &signed.header, Digest::ZERO);
        let (slot, tips) = (self.last.block.end_slot(), self.last.tips.clone());
        let counting = signed.header.part.context.map_or(former(), |_| Counting::of(&**CLUSTER));
        self.last =
            self.last.child(&counting, Digest::ZERO, None, vec![header], tips, [][..].into());
        let (proof, batch) = (self.last.prove(slot, Vec::new()).unwrap(), signed.batch().unwrap());
        if proof.before.is_some() {
            for (bytes, index) in batch.transactions().zip(0..) {
                let envelope = Envelope::parse(batch.bytes().slice_ref(bytes)).unwrap();
                let key = str::from_utf8(envelope.key()).unwrap().parse().unwrap();
                assert_eq!(
                    self.positions.insert(key, Position { slot, index }),
                    None,
                    "{key} is paid twice"
                );
            }
            self.chain.push((proof.clone(), batch));
        }
        proof
    }

    /// Cancels `keys` as a gateway before protocol 5 would, which takes over unless it `is_writer`. Returns the links that a gateway would store.
    pub fn cancel_before_the_cut_over(
        &mut self,
        keys: Range<u32>,
        is_writer: bool,
        is_own: bool,
    ) -> Vec<Link> {
        let counting = former();
        let signer = PayerSigner::new(&counting, &KEYS[0]).unwrap();
        let last = self.chain.last().and_then(|it| CountedBatch::of(&it.0));
        let counter = last.map_or(0, |it| it.header.part.term.counter + u64::from(!is_writer));
        let mut end = last.map_or(Digest::ZERO, |it| it.after(&**CLUSTER));
        let link = |keys: Range<u32>| {
            let cancel = |key: u32| Envelope::cancellation(key.to_string().as_bytes()).unwrap();
            let batch = Batch::of(keys.clone().map(|it| cancel(it).bytes().clone())).unwrap();
            let proof =
                self.order(&signer.sign(&counting, Placement::takeover(counter, end), &batch));
            let counted = CountedBatch::of(&proof).unwrap();
            end = counted.after(&**CLUSTER);
            let (next_slot, term) = (proof.slot.next(), Some(counted.header.part.term));
            let keys = keys.zip(0..).map(|(key, index)| KeyRecord {
                key: hash(key),
                index,
                verdict: tidelog_chain::Verdict::Cancelled,
            });
            let tip = tidelog_chain::Tip { hash: end, next_slot, term, is_own, height: None };
            Link {
                age: Age::of(&proof.block, Duration::ZERO),
                proof,
                keys: keys.collect(),
                batch,
                tip,
            }
        };
        (!is_writer).then_some(0..0).into_iter().chain([keys]).map(link).collect()
    }

    /// Pays `keys` again with other data, in the writer's term. They count there from now on if that `holds`.
    pub fn repeat(&mut self, keys: Range<u32>, holds: bool) {
        let counting = Counting::of(&**CLUSTER);
        let last = CountedBatch::of(&self.chain.last().unwrap().0).unwrap();
        let (part, after) = (last.header.part, last.after(&**CLUSTER));
        let height = part.context.unwrap().height + 1;
        let placement = Placement { height, ..Placement::takeover(part.term.counter, after) };
        let batch = Batch::of(keys.clone().map(|it| request(it, 77).envelope().bytes().clone()));
        let first = Vec::from_iter(keys.filter_map(|it| self.positions.remove_entry(&it)));
        let signer = PayerSigner::new(&counting, &KEYS[0]).unwrap();
        assert!(self.order(&signer.sign(&counting, placement, &batch.unwrap())).before.is_some());
        self.positions.extend(first.into_iter().filter(|_| !holds));
    }

    fn answer(&mut self, question: Question) -> Answer {
        let at = |slot| self.chain[self.chain.partition_point(|it| it.0.slot < slot)].clone();
        match question {
            Question::Order(slot) => Answer::Order(at(slot).0.into()),
            Question::Batch(slot) => {
                self.downloads += 1;
                Answer::Batch(at(slot).0.into(), Some(at(slot).1))
            }
            Question::List(query) => {
                let proofs = self.chain.iter().rev().map(|it| &it.0);
                let proofs = proofs.filter(|it| query.below.is_none_or(|end| it.slot < end));
                let mut proofs = proofs.take(query.limit as usize);
                let newest = proofs.next().cloned();
                let earlier = proofs.filter_map(CountedBatch::of).collect();
                Answer::List(newest.map(|newest| ChainPage { newest, earlier }.into()))
            }
        }
    }
}

pub struct Gateway {
    pub folder: Folder,
    pub payer: Payer,
    /// Its monotonic clock.
    pub now: Duration,
    /// Whether the keys that it takes are a list.
    pub is_in_order: bool,
    /// Those of the next key of that list.
    pub predecessors: Predecessors,
    /// Whether the test runs the merges of its index. Otherwise each round does.
    pub leaves_merges: bool,
    /// Whether its batches reach no validator.
    pub is_mute: bool,
    /// How often the machine has a turn in each round, as it does while its disk is busy.
    pub turns: usize,
    actions: VecDeque<Action>,
}

impl Gateway {
    pub fn open(disk: &Arc<MemoryDisk>, limits: Limits) -> Result<Self, Error> {
        Self::open_with_key(disk, limits, 0)
    }

    pub fn open_with_key(disk: &Arc<MemoryDisk>, limits: Limits, key: u16) -> Result<Self, Error> {
        let (folder, backlog) =
            Folder::open(disk.clone(), owner(), &limits.stated(), limits.disk_bytes)?;
        let now = Duration::ZERO;
        let config = Config {
            cluster: CLUSTER.clone(),
            signer: PayerSigner::new(&Counting::of(&**CLUSTER), &KEYS[usize::from(key)]).unwrap(),
            view_keys: Arc::new(tidelog_core::ViewKeyring::new(CLUSTER.id(), [])),
            validators: vec![ValidatorId(0)],
            retention: Retention { stated: limits.stated(), ..Retention::default() },
            deadline: None,
            seed: Digest::of(&disk.changes().to_be_bytes()),
        };
        let payer =
            Payer::new(now, config, folder.tip().zip(folder.reach(backlog.running_time)), backlog);
        let mut gateway = Self {
            folder,
            payer,
            now,
            is_in_order: false,
            predecessors: Vec::new(),
            leaves_merges: false,
            is_mute: false,
            turns: 1,
            actions: VecDeque::new(),
        };
        gateway.round().map(|()| gateway)
    }

    /// Takes those of `keys` that are new, each with `bytes` of data, and sends nothing.
    pub fn take(&mut self, keys: impl IntoIterator<Item = u32>, bytes: usize) -> Result<(), Error> {
        self.take_unsynced(keys, bytes)?;
        self.folder.sync_pending();
        self.write()
    }

    /// The same, but nobody is told that they are pending.
    pub fn take_unsynced(
        &mut self,
        keys: impl IntoIterator<Item = u32>,
        bytes: usize,
    ) -> Result<(), Error> {
        for key in keys {
            let (request, tip) = (request(key, bytes), self.folder.tip().unwrap());
            if self.folder.get(hash(key))?.is_none()
                && let Admission::New(number) =
                    self.payer.handle_request(self.now, &request, tip.hash)
            {
                let own = Vec::from_iter(self.is_in_order.then_some(number..number + 1));
                let mut predecessors = std::mem::replace(&mut self.predecessors, own);
                predecessors.retain(|_| self.is_in_order);
                self.payer.place_behind(number, predecessors.clone());
                self.folder.take(&request, predecessors);
            }
        }
        self.round()
    }

    /// Cancels a pending key.
    pub fn cancel(&mut self, key: u32) -> Result<(), Error> {
        self.payer.handle_cancellation(self.now, hash(key));
        self.take([], 0)
    }

    pub fn write(&mut self) -> Result<(), Error> {
        self.folder.take_writes().map_or(Ok(()), |writes| writes.finish())
    }

    /// Runs until it has read the chain and nothing is pending.
    pub fn finish(&mut self, log: &mut Log) -> Result<(), Error> {
        let is_done = |it: &Payer| {
            it.role() != Role::Starting
                && it.polled_at().is_some()
                && it.slots_behind() == 0
                && it.pending().is_empty()
        };
        self.run_until(log, |it| is_done(&it.payer))
    }

    pub fn run_until(
        &mut self,
        log: &mut Log,
        is_done: impl Fn(&Self) -> bool,
    ) -> Result<(), Error> {
        let began = self.now;
        while !is_done(self) {
            assert!(self.now < began + HOUR, "it never finishes");
            self.advance(log, Duration::from_millis(10));
            for action in std::mem::take(&mut self.actions) {
                self.act(log, action);
            }
            self.round()?;
        }
        Ok(())
    }

    /// Runs for the time `span`, in which it reaches no validator but to learn the log's beat.
    pub fn wait(&mut self, log: &mut Log, span: Duration) -> Result<(), Error> {
        let steps = span.as_secs().div_ceil(BEAT.as_secs()) as u32;
        (0..steps).for_each(|_| self.advance(log, span / steps));
        self.round()
    }

    fn advance(&mut self, log: &mut Log, step: Duration) {
        (self.now, log.time) = (self.now + step, log.time + step);
        self.payer.handle_timeout(self.now);
        if self.payer.awaits_beats() || self.folder.awaits_beats() {
            self.payer.handle_beat(self.now, log.beat());
        }
    }

    pub fn pay(&mut self, log: &mut Log, keys: Range<u32>, bytes: usize) -> Result<(), Error> {
        self.finish(log)?;
        self.take(keys, bytes)?;
        self.finish(log)
    }

    fn act(&mut self, log: &mut Log, action: Action) {
        let (now, payer) = (self.now, &mut self.payer);
        match action {
            Action::Open(call, _) => {
                let (interval, bytes) = (Duration::ZERO, 1_000_000);
                let advice = Advice {
                    interval,
                    bytes,
                    count: 250,
                    largest_bytes: bytes,
                    gives_notice: false,
                    speed: None,
                };
                payer.handle_event(now, call, CarryEvent::Advice(advice));
            }
            Action::Send(..) if self.is_mute => {}
            Action::Send(call, batch) => {
                let digest = batch.header.digest(&Counting::of(&**CLUSTER));
                payer.handle_event(
                    now,
                    call,
                    CarryEvent::Ordered(digest, log.order(&batch).into()),
                );
            }
            Action::Ask(call, _, question) => payer.handle_answer(now, call, log.answer(question)),
            Action::Close(_) => {}
        }
    }

    fn turn(&mut self) -> Result<(), Error> {
        self.payer.handle_timeout(self.now);
        self.payer.handle_waste(self.folder.is_wasteful(self.payer.pending()));
        let running = self.payer.running_time();
        while let Some(output) = self.payer.poll_output(Timestamp::at(self.now)) {
            match output {
                Output::Discard => self.folder.discard()?,
                Output::Begin(tip) => self.folder.begin(running, tip)?,
                Output::Link(link) => drop(self.folder.push(running, *link)?),
                Output::Signed(signing) => self.folder.sign(*signing),
                Output::Postponed(key) => self.folder.take_again(*key),
                Output::Act(action) => self.actions.push_back(action),
            }
        }
        Ok(())
    }

    /// Stores what there is to store, as the driver does.
    pub fn round(&mut self) -> Result<(), Error> {
        (0..self.turns).try_for_each(|_| self.turn())?;
        let running = self.payer.running_time();
        self.folder.commit(running, self.payer.pending())?;
        while !self.leaves_merges
            && let Some(merge) = self.folder.plan_merge()
        {
            self.folder.finish_merge(merge.run(&AtomicBool::new(false)))?;
        }
        self.folder.expect(self.payer.wanted_room());
        self.folder.make_room(running, self.payer.horizon())?;
        if let Some(reach) = self.folder.reach(running) {
            self.payer.handle_folder(self.now, reach, self.folder.usage().room());
        }
        self.write()
    }

    pub fn position(&self, key: u32) -> Result<Option<Position>, Error> {
        Ok(self.folder.get(hash(key))?.map(|it| it.position))
    }

    /// Requires that it answers every key of the log, and no other.
    pub fn check(&self, log: &Log) -> Result<(), Error> {
        for (key, position) in &log.positions {
            assert_eq!(self.position(*key)?, Some(*position), "key {key}");
            assert_eq!(self.position(key + 1_000_000_000)?, None);
        }
        Ok(())
    }
}

/// A folder that has paid 3,000 keys, in closed segments and merged runs, and has 10 more pending.
pub fn used() -> (Arc<MemoryDisk>, Log) {
    let (disk, mut log) = (memory(0), Log::new());
    let mut gateway = Gateway::open(&disk, SMALL).unwrap();
    gateway.pay(&mut log, 0..3000, 100).unwrap();
    gateway.take(3000..3010, 100).unwrap();
    assert!(disk.files().contains_key("keys/0000000000-0000000004"), "{:?}", disk.files());
    (disk, log)
}
