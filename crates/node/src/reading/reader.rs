//! The retrieved log as the client port sees it.
//!
//! A reader first looks in memory, on the local disk and in the archive. What is not there it requests from the
//! state machine, and looks again whenever there is news. It repeats its request while it waits,
//! so a request may be dropped anywhere. What must be recalled is charged to its client: see [`super::recalls`].

use std::collections::BTreeMap;
use std::hash::RandomState;
use std::num::NonZero;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clru::{CLruCache, WeightScale};
use parking_lot::Mutex;
use tidelog_core::{
    Ack, Body, CheckpointProof, Leaf, Slot, TopicContents, TopicIndex, TopicProof, TopicSlot,
};
use tidelog_protocol::retrieval::{Certified, Entry, Event, Input, download_overhead, slot_bytes};
use tidelog_store::BlockSource;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;

use super::entries::entry_of;
use super::log_stores::LogStores;
use super::recalls::{Payer, Recalls, Run, Turn, Weight};
use super::relay::{PATIENCE, RELAY_BYTES, RELAY_SLOTS, Relay};
use super::shard_stores::Found;

/// The newest entries stay in memory, where followers and receipts want them.
const RECENT_BYTES: NonZero<usize> = NonZero::new(16 << 20).unwrap();
/// What was recalled last, for all who did not ask for it themselves.
const RECALLED_BYTES: NonZero<usize> = NonZero::new(24 << 20).unwrap();
/// Recalled entries with their evidence, which a reader takes at once.
const EVIDENCE_BYTES: NonZero<usize> = NonZero::new(16 << 20).unwrap();
/// What an entry weighs beyond its batch.
const ENTRY_BYTES: usize = 1024;
/// How many proofs from peers are kept.
const PROOFS: NonZero<usize> = NonZero::new(1024).unwrap();
/// How many threads may wait for the archive. A bucket that hangs leaves all others to those who do not need it.
const ARCHIVE_THREADS: usize = 8;
/// How often a request is repeated.
const REPEAT: Duration = Duration::from_millis(250);
/// How long a shard's batches are still taken, while they are also being rebuilt.
const RELAY_TIMEOUT: Duration = Duration::from_secs(10);

/// How much to read at once. It ends with the entry that reaches any of these.
#[derive(Clone, Copy)]
pub struct Portion {
    /// The entries' size in memory.
    pub bytes: usize,
    /// The indices of their batches.
    pub transactions: u64,
    /// Their number.
    pub slots: u64,
}

impl Portion {
    /// A single entry.
    pub const ONE: Self = Self::of_bytes(1);

    /// One that only its size limits.
    pub const fn of_bytes(bytes: usize) -> Self {
        Self { bytes, transactions: u64::MAX, slots: u64::MAX }
    }
}

/// The figures for `status` and the metrics. Counts are since the start of the process.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReadingStatus {
    /// The length of the retrieved prefix.
    pub retrieved: Slot,
    /// The age of the oldest ordered batch that is not retrieved. Zero if the validator only votes.
    pub lag: Duration,
    /// The bytes of the transactions that were added to the prefix.
    pub bytes_read: u64,
    /// The bytes from peers that went into the batches that were added to the prefix.
    pub useful_download_bytes: u64,
    /// The batches that were found invalid.
    pub invalid_batches: u64,
    /// At a coordinator: the slots that may be held by no shard.
    pub unheld_slots: u64,
}

/// Reading has stopped, because the validator is shutting down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the validator is stopping")]
pub struct Stopped;

/// Entries by slot, within a budget of bytes. They are read with `peek`, so that the oldest to come
/// in is the first to go, and no reader can push out what the others are about to read.
type Entries = CLruCache<Slot, Entry, RandomState, ByLength>;

struct ByLength;

impl WeightScale<Slot, Entry> for ByLength {
    fn weight(&self, _: &Slot, entry: &Entry) -> usize {
        entry.bytes() + entry.outline.len() + ENTRY_BYTES
    }
}

struct State {
    recent: Entries,
    recalled: Entries,
    with_evidence: Entries,
    proofs: CLruCache<Slot, CheckpointProof>,
    certified: Option<Arc<Certified>>,
    /// Checkpoints whose acks are of an earlier epoch are not kept.
    epoch: u64,
    behind_since: Option<Instant>,
    bytes_read: u64,
    useful_download_bytes: u64,
    invalid_batches: u64,
    unheld_slots: u64,
}

/// What the state machine's thread and the readers share.
pub(super) struct Shared {
    stores: LogStores,
    requests: mpsc::Sender<Input>,
    retrieved: watch::Sender<Slot>,
    /// Changes when a request may have been met.
    news: watch::Sender<()>,
    state: Mutex<State>,
    archive_turns: Arc<Semaphore>,
    recalls: Recalls,
    /// Only at a mirror.
    relay: Option<Relay>,
}

impl Shared {
    pub fn new(stores: LogStores, requests: mpsc::Sender<Input>, relay: Option<Relay>) -> Self {
        let state = State {
            recent: Entries::with_scale(RECENT_BYTES, ByLength),
            recalled: Entries::with_scale(RECALLED_BYTES, ByLength),
            with_evidence: Entries::with_scale(EVIDENCE_BYTES, ByLength),
            proofs: CLruCache::new(PROOFS),
            certified: None,
            epoch: 0,
            behind_since: None,
            bytes_read: 0,
            useful_download_bytes: 0,
            invalid_batches: 0,
            unheld_slots: 0,
        };
        let retrieved = watch::Sender::new(stores.store().log().len());
        let (news, state) = (watch::Sender::new(()), Mutex::new(state));
        let archive_turns = Arc::new(Semaphore::new(ARCHIVE_THREADS));
        Self {
            stores,
            requests,
            retrieved,
            news,
            state,
            archive_turns,
            recalls: Recalls::new(),
            relay,
        }
    }

    pub fn publish(&self, event: Event) {
        let mut state = self.state.lock();
        match event {
            Event::Retrieved(mut entries) => {
                let bare = entries.extract_if(.., |it| it.is_bare());
                state.bytes_read += bare.map(|it| u64::from(it.header.length)).sum::<u64>();
                // A run gets its slots in this way if the log was cut back meanwhile.
                self.recalls.offer(&entries);
                for entry in entries {
                    state.count(&entry);
                    remember(&mut state.recent, entry);
                }
                return;
            }
            Event::Recalled(entries) => {
                self.recalls.offer(&entries);
                for entry in entries.iter().filter(|entry| entry.evidence.is_some()) {
                    remember(&mut state.with_evidence, entry.clone());
                }
                // With their evidence, they might not all fit.
                let bare = entries.into_iter().map(|entry| Entry { evidence: None, ..entry });
                bare.for_each(|entry| remember(&mut state.recalled, entry));
            }
            Event::Certified(Certified { acks, .. })
            | Event::Proved(CheckpointProof { acks, .. })
                if acks.iter().any(|it| it.epoch < state.epoch) =>
            {
                return;
            }
            Event::Certified(certified) => state.certified = Some(Arc::new(certified)),
            Event::Proved(proof) => _ = state.proofs.put(proof.leaf.slot, proof),
            Event::Unheld(slots) => return state.unheld_slots = slots,
            Event::Coordinator(_) => return,
        }
        self.news.send_replace(());
    }

    pub fn set_progress(&self, retrieved: Slot, behind_since: Option<Instant>) {
        self.state.lock().behind_since = behind_since;
        self.retrieved.send_if_modified(|old| std::mem::replace(old, retrieved) != retrieved);
    }
}

impl State {
    fn count(&mut self, entry: &Entry) {
        self.useful_download_bytes += entry.downloaded as u64;
        match &entry.batch {
            Some(batch) => {
                self.bytes_read += batch.transactions().map(<[u8]>::len).sum::<usize>() as u64;
            }
            None => self.invalid_batches += 1,
        }
    }

    fn entry(&self, slot: Slot) -> Option<Entry> {
        self.recent.peek(&slot).or_else(|| self.recalled.peek(&slot)).cloned()
    }
}

fn remember(cache: &mut Entries, entry: Entry) {
    // It fails only for an entry that is larger than the whole budget, which none is.
    let _ = cache.put_with_weight(entry.slot(), entry);
}

/// A cheap handle on the retrieved log. Its futures need a Tokio runtime, may wait for as long as
/// the network is away, and can be dropped at any time.
#[derive(Clone)]
pub struct Reader(Arc<Shared>);

impl Reader {
    pub(super) fn new(shared: Arc<Shared>) -> Self {
        Self(shared)
    }

    /// How many slots are checked and durable, now and as that changes.
    pub fn retrieved(&self) -> watch::Receiver<Slot> {
        self.0.retrieved.subscribe()
    }

    /// The first slot that is kept here. Only a mirror's is above zero, and it refuses earlier ones (rule U3).
    pub fn first_slot(&self) -> Slot {
        self.0.stores.store().first_slot()
    }

    /// The entries from slot `from` on: a `portion` of them, at least one, and none only at
    /// the end of the retrieved prefix. What is thinned or damaged here is rebuilt from peers.
    pub async fn read(
        &self,
        from: Slot,
        portion: Portion,
        payer: Payer<'_>,
    ) -> Result<Vec<Entry>, Stopped> {
        let (mut news, mut relaying) = (self.0.news.subscribe(), None);
        loop {
            let end = *self.0.retrieved.borrow();
            if from >= end {
                return Ok(Vec::new());
            }
            let own = payer.share.ask(from);
            let mut entries = run(from..end, portion, |slot| self.in_memory(slot, own.as_deref()));
            if entries.is_empty() {
                let reader = self.clone();
                entries = self.on_disk(move |_| reader.at_hand(from, portion)).await?;
            }
            if entries.is_empty() && relaying.is_none() && self.has_shards() {
                let (progress, mut arrivals) = watch::channel(());
                let relay = self.clone().relay_batches(from..end, portion, progress);
                relaying = Some(AbortOnDropHandle::new(tokio::spawn(relay)));
                while let Ok(Ok(())) = tokio::time::timeout(PATIENCE, arrivals.changed()).await {}
                continue;
            }
            if entries.is_empty() && self.needs_archive(from).await? {
                entries = self.read_archived(from, portion, payer).await?;
            }
            if !entries.is_empty() {
                return Ok(entries);
            }
            // What the shards have just sent need not be rebuilt.
            let relayed =
                (from.0..end.0).map(Slot).take(relaying.as_ref().map_or(0, |_| RELAY_SLOTS));
            let end = relayed.skip(1).find(|it| self.in_memory(*it, None).is_some()).unwrap_or(end);
            self.recall(from..end, payer).await?;
            // Other news is no reason to read the disk and the archive again.
            let arrives = async {
                while self.in_memory(from, payer.share.ask(from).as_deref()).is_none() {
                    let _ = news.changed().await;
                }
            };
            let _ = tokio::time::timeout(REPEAT, arrives).await;
        }
    }

    async fn read_archived(
        &self,
        from: Slot,
        portion: Portion,
        payer: Payer<'_>,
    ) -> Result<Vec<Entry>, Stopped> {
        let turn = {
            let _place = payer.share.archive_queue.lock().await;
            self.0.archive_turns.clone().acquire_owned().await
        };
        let reader = self.clone();
        let look = move |_: &_| {
            // The thread holds the turn, since it goes on waiting if its reader hangs up.
            let _turn = turn;
            let entries = reader.at_hand_or_archived(from, portion);
            // A receipt takes a turn for its block too. If it runs out of time, the retry has this.
            if let ([entry], 1) = (&entries[..], portion.bytes) {
                remember(&mut reader.0.state.lock().recalled, entry.clone());
            }
            entries
        };
        self.on_disk(look).await
    }

    /// Whether this is a coordinator, whose shards keep the batches (rule U8).
    pub fn has_shards(&self) -> bool {
        self.0.relay.as_ref().is_some_and(|it| !it.shards().is_empty())
    }

    /// The leaves of the first of `slots`, each with its batch's length. They end with the one that
    /// takes those past `bytes`, or before one that cannot be read.
    pub async fn leaves(
        &self,
        slots: Range<Slot>,
        bytes: usize,
    ) -> Result<Vec<(Leaf, usize)>, Stopped> {
        self.on_index(slots.start, move |stores| {
            let (mut room, slots) =
                (bytes, (slots.start.0..slots.end.0).map(Slot).take(RELAY_SLOTS));
            let leaf = |slot| {
                let length = stores.stored_block_of(slot).filter(|_| room > 0)?.header(slot)?.length
                    as usize;
                room = room.saturating_sub(length);
                Some((stores.store().log().leaf(slot).ok()??, length))
            };
            slots.map_while(leaf).collect()
        })
        .await
    }

    /// Puts what the shards have of the first `portion` of `slots` among the recalled entries, and
    /// tells `progress` of each. A reader of more than one slot will soon want the next portions too.
    async fn relay_batches(
        self,
        slots: Range<Slot>,
        portion: Portion,
        progress: watch::Sender<()>,
    ) -> Option<()> {
        let slots =
            slots.start..slots.end.min(slots.start.plus(portion.slots.min(RELAY_SLOTS as u64)));
        let bytes = if portion.bytes > 1 { RELAY_BYTES } else { 1 };
        let leaves = self.leaves(slots, bytes).await.ok()?;
        let is_wanted = |(leaf, length): &&(Leaf, usize)| {
            *length > 0 && self.in_memory(leaf.slot, None).is_none()
        };
        let wanted = leaves.iter().filter(is_wanted).map(|(leaf, _)| leaf.slot).collect();
        let take = |_, found| {
            let Found::Whole(stored) = found else { return };
            let entry =
                entry_of(*stored).filter(|it| leaves.iter().any(|(leaf, _)| *leaf == it.leaf));
            self.0.publish(Event::Recalled(Vec::from_iter(entry)));
            progress.send_replace(());
        };
        self.0.relay.as_ref()?.ask((wanted, None), RELAY_TIMEOUT, take).await;
        Some(())
    }

    /// What the first of `slots` list under `topic`, as far as the shards say so soon. That may be none.
    pub async fn relay_topic(
        &self,
        topic: &[u8],
        slots: Range<Slot>,
    ) -> Result<Vec<TopicSlot>, Stopped> {
        if !self.has_shards() {
            return Ok(Vec::new());
        }
        let leaves = self.leaves(slots, RELAY_BYTES).await?;
        let lists_any =
            |leaf: &&Leaf| leaf.contents.is_some_and(|it| it.topics != TopicIndex::empty_root());
        let wanted = leaves.iter().map(|it| &it.0).filter(lists_any).map(|it| it.slot).collect();
        let mut proofs = self.ask_for_proofs(topic, wanted).await;
        let narrow = |(Leaf { slot, header, contents, kind, time }, _)| {
            let proof = proofs.remove(&slot).unwrap_or_default();
            let holds = contents.is_none_or(|it| proof.root(topic) == Ok(it.topics));
            let contents =
                contents.map(|it| TopicContents { count: it.count, root: it.root, topic: proof });
            holds.then_some(TopicSlot { header, contents, kind, time })
        };
        Ok(leaves.into_iter().map_while(narrow).collect())
    }

    /// The proofs of `topic` that the shards soon give for the first of `slots`, and whether it has
    /// left later slots out. Nothing is rebuilt for this, since another mirror may have the rest.
    pub async fn relay_proofs(
        &self,
        topic: &[u8],
        mut slots: Vec<Slot>,
    ) -> Result<(BTreeMap<Slot, TopicProof>, bool), Stopped> {
        let oldest = slots.iter().copied().min().unwrap_or(Slot(u64::MAX));
        let cut = move |stores: &LogStores| {
            let (mut room, all) = (RELAY_BYTES, slots.len());
            slots.retain(|slot| {
                let length =
                    stores.stored_block_of(*slot).and_then(|it| Some(it.header(*slot)?.length));
                let fits = room > 0;
                room = room.saturating_sub(length.unwrap_or(0) as usize);
                fits
            });
            (slots.len() < all, slots)
        };
        let (is_cut, slots) = self.on_index(oldest, cut).await?;
        Ok((self.ask_for_proofs(topic, slots).await, is_cut))
    }

    async fn ask_for_proofs(&self, topic: &[u8], slots: Vec<Slot>) -> BTreeMap<Slot, TopicProof> {
        let mut proofs = BTreeMap::new();
        let take = |slot, found| {
            if let Found::Topic(proof) = found {
                proofs.insert(slot, proof);
            }
        };
        if let Some(relay) = &self.0.relay {
            relay.ask((slots, Some(Bytes::copy_from_slice(topic))), PATIENCE, take).await;
        }
        proofs
    }

    /// The entry at an ordered `slot`. A validator that only votes fetches that one slot from its peers,
    /// and does not keep it (rule S8). Any other waits until it is retrieved.
    pub async fn entry(&self, slot: Slot, payer: Payer<'_>) -> Result<Entry, Stopped> {
        self.wait_for_download(slot).await?;
        self.fetch(slot, payer).await
    }

    /// Waits until `slot` is retrieved or the validator only votes, and returns the length of the prefix.
    pub async fn wait_for_download(&self, slot: Slot) -> Result<Slot, Stopped> {
        let is_over = |end: &Slot| *end > slot || self.0.stores.is_vote_only();
        self.retrieved().wait_for(is_over).await.map(|end| *end).map_err(|_| Stopped)
    }

    /// Stops or resumes the download, and wakes those who wait for it.
    pub(crate) fn set_vote_only(&self, is_vote_only: bool) {
        self.0.stores.store().set_vote_only(is_vote_only);
        self.0.retrieved.send_modify(|_| ());
    }

    /// The entry at an ordered `slot`. If the download has not come that far, the slot is rebuilt from the peers'
    /// chunks ahead of it, and not kept (rule U7).
    pub async fn fetch(&self, slot: Slot, payer: Payer<'_>) -> Result<Entry, Stopped> {
        let mut news = self.0.news.subscribe();
        loop {
            let read = self.read(slot, Portion::ONE, payer).await?.into_iter().next();
            if let Some(entry) =
                read.or_else(|| self.in_memory(slot, payer.share.ask(slot).as_deref()))
            {
                return Ok(entry);
            }
            self.recall(slot..slot.next(), payer).await?;
            let _ = tokio::time::timeout(REPEAT, news.changed()).await;
        }
    }

    /// What only the client's `own` run has goes back among the recalled, where [`Self::at_hand`] finds it.
    fn in_memory(&self, slot: Slot, own: Option<&Run>) -> Option<Entry> {
        let mut state = self.0.state.lock();
        state.entry(slot).or_else(|| {
            let entry = own?.entry(slot)?;
            remember(&mut state.recalled, entry.clone());
            Some(entry)
        })
    }

    /// Waits for the client's turn and begins a run with the first of `slots`, unless that has become needless.
    async fn recall(&self, slots: Range<Slot>, payer: Payer<'_>) -> Result<(), Stopped> {
        let from = slots.start;
        if self.0.requests.is_closed() {
            return Err(Stopped);
        }
        let is_needless =
            || payer.share.ask(from).is_some() || self.in_memory(from, None).is_some();
        if is_needless() {
            return Ok(());
        }
        let _place = payer.share.queue.lock().await;
        if is_needless() {
            return Ok(());
        }
        let allowance = self.0.recalls.allowance(payer, from);
        let (slots, weight) =
            self.on_index(from, move |stores| plan(stores, slots, allowance)).await?;
        if slots.is_empty() {
            return Ok(());
        }
        let turn = self.0.recalls.turn(payer, weight).await;
        let run = self.0.recalls.begin(payer.share, slots.clone(), weight.room);
        for slot in (slots.start.0..slots.end.0).map(Slot) {
            self.in_memory(slot, None).inspect(|entry| run.offer(entry));
        }
        tokio::spawn(self.clone().tend(run, turn));
        Ok(())
    }

    /// Asks for the slots of `run` until they have arrived or lapsed, and frees them when they lapse.
    async fn tend(self, run: Arc<Run>, turn: Turn) {
        loop {
            let mut lapsed = run.lapse(self.0.recalls.is_in_the_way(&run));
            lapsed.retain(|slot| !self.0.recalls.awaits(*slot));
            if !lapsed.is_empty() {
                let _ = self.0.requests.send(Input::Forget(lapsed)).await;
            }
            if run.gap().is_none_or(|gap| self.request(Input::Recall(gap)).is_err()) {
                break;
            }
            let _ = tokio::time::timeout(REPEAT, run.complete.notified()).await;
        }
        self.0.recalls.end(&run);
        // From here on, its client may drop it to make room.
        let kept = Arc::downgrade(&run);
        drop((self, run, turn));
        while let Some(at) = kept.upgrade().and_then(|run| run.lapses_at()) {
            tokio::time::sleep_until(at).await;
            kept.upgrade().map(|run| run.lapse(false));
        }
    }

    /// As many of those as are in memory or on the local disk, which may be none. It blocks.
    pub fn at_hand(&self, from: Slot, portion: Portion) -> Vec<Entry> {
        self.stored(from, portion, |slot| !self.0.stores.store().log().needs_archive(slot))
    }

    /// The same with what the archive has whole. It blocks for as long as that hangs.
    pub fn at_hand_or_archived(&self, from: Slot, portion: Portion) -> Vec<Entry> {
        self.stored(from, portion, |_| true)
    }

    /// Whether `slot` has left the local disk.
    pub async fn needs_archive(&self, slot: Slot) -> Result<bool, Stopped> {
        self.on_disk(move |stores| stores.store().log().needs_archive(slot)).await
    }

    fn stored(&self, from: Slot, portion: Portion, may_read: impl Fn(Slot) -> bool) -> Vec<Entry> {
        let end = *self.0.retrieved.borrow();
        run(from..end, portion, |slot| {
            let in_memory = self.0.state.lock().entry(slot);
            in_memory.or_else(|| may_read(slot).then(|| self.0.stores.read(slot))?)
        })
    }

    /// Waits for the proof of what is at `slot`. That takes f + 1 validators that have retrieved it,
    /// and this one need not be among them.
    pub async fn prove(&self, slot: Slot) -> Result<CheckpointProof, Stopped> {
        let mut news = self.0.news.subscribe();
        loop {
            let (proof, certified) = {
                let state = self.0.state.lock();
                (state.proofs.peek(&slot).cloned(), state.certified.clone())
            };
            let proof = match certified.filter(|certified| certified.checkpoint.slots > slot) {
                Some(certified) if proof.is_none() => {
                    self.on_index(slot, move |stores| stores.prove(slot, &certified)).await?
                }
                _ => proof,
            };
            if let Some(proof) = proof {
                return Ok(proof);
            }
            self.request(Input::Prove(slot))?;
            // Peers sign an old prefix only when they are asked again. A later one proves as much.
            let retrieved = *self.0.retrieved.borrow();
            if self.is_old(slot) && slot < retrieved {
                self.request(Input::Prove(retrieved.minus(1)))?;
            }
            let _ = tokio::time::timeout(REPEAT, news.changed()).await;
        }
    }

    /// From now on, proofs rest only on acks of `epoch` or a later one (rule H9).
    pub fn forget_checkpoints_before(&self, epoch: u64) {
        let (mut state, is_stale) = (self.0.state.lock(), |ack: &Ack| ack.epoch < epoch);
        state.epoch = epoch;
        state.certified.take_if(|it| it.acks.iter().any(is_stale));
        state.proofs.retain(|_, it| !it.acks.iter().any(is_stale));
    }

    /// Waits for what proves `entry` to a reader (rule O7). For an unclean batch whose chunks are not
    /// kept here, that is a checkpoint or the chunks of its voters, whichever comes first. A checkpoint
    /// takes f + 1 validators that have retrieved the slot, and only a legacy slot can have lost its chunks.
    pub async fn body(&self, entry: &Entry, payer: Payer<'_>) -> Result<Body, Stopped> {
        if let Some(body) = entry.body() {
            return Ok(body);
        }
        let batch = entry.batch.clone().unwrap_or_default().bytes().clone();
        tokio::select! {
            log = self.prove(entry.slot()) => Ok(Body::Checkpoint { log: log?, batch }),
            body = self.recall_evidence(entry, payer) => body,
        }
    }

    async fn recall_evidence(&self, entry: &Entry, payer: Payer<'_>) -> Result<Body, Stopped> {
        let (slot, mut news, mut turn) = (entry.slot(), self.0.news.subscribe(), None);
        loop {
            let (body, is_certified) = {
                let state = self.0.state.lock();
                let certified = state.certified.as_ref().map(|it| it.checkpoint.slots);
                (state.with_evidence.peek(&slot).and_then(Entry::body), certified > Some(slot))
            };
            if let Some(body) = body {
                return Ok(body);
            }
            if !is_certified {
                if turn.is_none() {
                    let _place = payer.share.queue.lock().await;
                    let bytes = entry.header.length as usize;
                    turn = Some(
                        self.0.recalls.turn(payer, Weight { room: bytes, download: bytes }).await,
                    );
                }
                self.request(Input::RecallEvidence(slot))?;
            }
            let _ = tokio::time::timeout(REPEAT, news.changed()).await;
        }
    }

    /// The stores that it reads.
    pub fn stores(&self) -> &LogStores {
        &self.0.stores
    }

    /// How reading is doing. It waits for nothing.
    pub fn status(&self) -> ReadingStatus {
        let retrieved = *self.0.retrieved.borrow();
        let state = self.0.state.lock();
        let behind_since = state.behind_since.filter(|_| !self.0.stores.is_vote_only());
        ReadingStatus {
            retrieved,
            lag: behind_since.map_or(Duration::ZERO, |since| since.elapsed()),
            bytes_read: state.bytes_read,
            useful_download_bytes: state.useful_download_bytes,
            invalid_batches: state.invalid_batches,
            unheld_slots: if self.has_shards() { state.unheld_slots } else { 0 },
        }
    }

    fn request(&self, input: Input) -> Result<(), Stopped> {
        match self.0.requests.try_send(input) {
            Err(mpsc::error::TrySendError::Closed(_)) => Err(Stopped),
            _ => Ok(()),
        }
    }

    /// Runs `read`, which takes blocks or rows from `slot` on. If those may be in the archive, it
    /// first waits for a turn, so that a bucket that hangs holds up no reader of later slots.
    pub async fn on_index<T: Send + 'static>(
        &self,
        slot: Slot,
        read: impl FnOnce(&LogStores) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        if self.is_old(slot) { self.on_archive(read).await } else { self.on_disk(read).await }
    }

    /// Runs `read` with the blocks. Unless one that it needs `is_far`, it gets no way to the archive.
    pub async fn on_blocks<T: Send + 'static>(
        &self,
        is_far: bool,
        read: impl FnOnce(&dyn BlockSource) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        match is_far {
            true => self.on_archive(move |stores| read(stores.store())).await,
            false => self.on_disk(move |stores| read(stores.at_hand())).await,
        }
    }

    async fn on_archive<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LogStores) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let turn = self.0.archive_turns.clone().acquire_owned().await;
        // The thread holds the turn, since it goes on waiting if its reader hangs up.
        self.on_disk(move |stores| (read(stores), turn).0).await
    }

    /// Whether the block or the rows of `slot` may be in the archive.
    fn is_old(&self, slot: Slot) -> bool {
        let store = self.0.stores.store();
        slot < store.blocks().archived_below()
            || (store.log().start()..store.log().indexed_from()).contains(&slot)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LogStores) -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let stores = self.0.stores.clone();
        // Otherwise a client that asks and cancels could queue up reads that nobody is charged for.
        AbortOnDropHandle::new(tokio::task::spawn_blocking(move || read(&stores)))
            .await
            .map_err(|_| Stopped)
    }
}

/// The start of `slots` that weighs at most `allowance`, or else the first slot, and its weight. It is
/// empty while the first slot's block is missing.
fn plan(stores: &LogStores, slots: Range<Slot>, allowance: Weight) -> (Range<Slot>, Weight) {
    let thresholds = stores.store().sizes().largest();
    let (mut end, mut weight) = (slots.start, Weight::default());
    let mut block = stores.stored_block_of(slots.start);
    while end < slots.end {
        block = block.filter(|it| it.block.contains(end)).or_else(|| stores.stored_block_of(end));
        let Some(header) = block.as_ref().and_then(|it| it.header(end)) else { break };
        let more = Weight {
            room: weight.room + header.length as usize + slot_bytes(thresholds),
            download: weight.download + header.length as usize + download_overhead(thresholds),
        };
        if end > slots.start && (more.room > allowance.room || more.download > allowance.download) {
            break;
        }
        (end, weight) = (end.next(), more);
    }
    (slots.start..end, weight)
}

/// The entries at the start of `slots`, until one is missing or they fill the `portion`.
fn run(slots: Range<Slot>, portion: Portion, entry: impl Fn(Slot) -> Option<Entry>) -> Vec<Entry> {
    let (mut entries, mut bytes, mut transactions) = (Vec::new(), 0, 0);
    for entry in (slots.start.0..slots.end.0).map_while(|slot| entry(Slot(slot))) {
        bytes += entry.bytes() + size_of::<Entry>();
        transactions += entry.batch.as_ref().map_or(0, |batch| u64::from(batch.count()));
        entries.push(entry);
        if bytes >= portion.bytes
            || transactions >= portion.transactions
            || entries.len() as u64 >= portion.slots
        {
            break;
        }
    }
    entries
}
