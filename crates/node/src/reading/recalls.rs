//! Sharing out the recalls that readers cause (rule R8).
//!
//! A *run* is some consecutive slots that are recalled for one client. It is charged to that client's
//! [`Share`], takes its turn among all clients, and keeps what arrives for its client.
//!
//! A run has only the slot that was asked for, unless the client has just read to the end of another.
//! It ends soon after the client has stopped asking for its slots. It cannot end with the request, since
//! a reader over HTTP makes one for each page, and a large batch on a thin link outlasts a request.
//!
//! Slots that nobody can serve must not keep all the room. So only the older half of what is under way may take any
//! time. A run in the newer half gives up its turn if it stands still while others wait.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidelog_core::Slot;
use tidelog_net::RateLimiter;
use tidelog_protocol::retrieval::{Entry, ONE_RECALL_BYTES, RECALL_BYTES};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The least that a run counts among all that are under way, and among those of its client. So there
/// are at most 32 and 5.
const LEAST_OF_ALL: usize = 1 << 20;
const LEAST_OF_CLIENT: usize = 4 << 20;
/// What one client may have under way: the longest run, and a short one beside it.
const CLIENT_BYTES: usize = ONE_RECALL_BYTES + LEAST_OF_CLIENT;
/// What is kept for one client, with what is under way.
const KEPT_BYTES: usize = 24 << 20;
/// The same for all clients. Beyond it the longest runs go, whose clients have taken most.
const KEPT_BYTES_OF_ALL: usize = 40 << 20;
const KEPT_RUNS: usize = 32;
/// A reader that keeps up gets a run this many times as long as its last, and at least of this size.
const GROWTH: usize = 4;
const LEAST_AHEAD: usize = 512 << 10;
/// A reader keeps up if it has read a run within this time. Once it has been away for as long, nothing
/// is fetched ahead for it.
const PROMPT: Duration = Duration::from_secs(2);
/// How long the slot that it asked for is still fetched, and what has arrived is kept.
const LINGER: Duration = Duration::from_secs(10);
/// A run that has got no slot for so long stands still.
const STANDSTILL: Duration = Duration::from_secs(2);
/// How far ahead of its rate a client may run.
const BURST: Duration = Duration::from_secs(1);

/// One client's part in the recalls and in the archive.
pub struct Share {
    /// Held while a run is planned and waits for its turn, so that the client has one place in that queue.
    pub(super) queue: tokio::sync::Mutex<()>,
    /// The same for the threads that read the archive.
    pub(super) archive_queue: tokio::sync::Mutex<()>,
    room: Arc<Semaphore>,
    rate: RateLimiter,
    /// The oldest first.
    runs: Mutex<VecDeque<Arc<Run>>>,
}

impl Default for Share {
    fn default() -> Self {
        Self {
            queue: Default::default(),
            archive_queue: Default::default(),
            room: Arc::new(Semaphore::new(CLIENT_BYTES)),
            rate: RateLimiter::new(BURST),
            runs: Default::default(),
        }
    }
}

/// Who a read is charged to.
#[derive(Clone, Copy)]
pub struct Payer<'a> {
    /// Its client's share.
    pub share: &'a Share,
    /// How fast slots may be recalled for it, if that has a limit.
    pub bytes_per_s: Option<u64>,
}

/// What some slots take, or may take.
#[derive(Clone, Copy, Default)]
pub(super) struct Weight {
    /// Their room in the buffer, of which even a tiny slot takes much.
    pub room: usize,
    /// Their bytes on the link, which count against the client's rate.
    pub download: usize,
}

impl Share {
    /// The run that has or awaits `slot`, which is hereby asked for.
    pub(super) fn ask(&self, slot: Slot) -> Option<Arc<Run>> {
        let runs = self.runs.lock();
        let run = runs.iter().find(|run| {
            let mut state = run.state.lock();
            let is_covered = state.wanted.contains(&slot);
            if is_covered {
                (state.asked, state.asked_at) = (slot, Instant::now());
            }
            is_covered
        });
        run.cloned()
    }

    /// Adds `run` in the place of the one that it continues, and drops the oldest that are beyond the limits.
    fn keep(&self, run: Arc<Run>) {
        let mut runs = self.runs.lock();
        runs.retain(|old| old.leads_to(run.slots.start).is_none());
        runs.push_back(run);
        while (runs.len() > KEPT_RUNS
            || runs.iter().map(|it| it.held()).sum::<usize>() > KEPT_BYTES)
            && let Some(oldest) = runs.iter().position(|it| it.state.lock().done_at.is_some())
        {
            runs.remove(oldest);
        }
    }
}

pub(super) struct Run {
    slots: Range<Slot>,
    bytes: usize,
    state: Mutex<RunState>,
    /// Notified when nothing is missing any more.
    pub complete: Notify,
}

struct RunState {
    /// Those of its slots that are still awaited or kept.
    wanted: Range<Slot>,
    entries: BTreeMap<Slot, Entry>,
    /// What its client last asked for, and when.
    asked: Slot,
    asked_at: Instant,
    /// When it began, or last got a slot.
    moved_at: Instant,
    /// When it ceased to be under way.
    done_at: Option<Instant>,
}

impl RunState {
    fn missing(&self) -> impl Iterator<Item = Slot> {
        let slots = (self.wanted.start.0..self.wanted.end.0).map(Slot);
        slots.filter(|slot| !self.entries.contains_key(slot))
    }
}

impl Run {
    pub fn entry(&self, slot: Slot) -> Option<Entry> {
        self.state.lock().entries.get(&slot).cloned()
    }

    /// The first consecutive slots that are missing.
    pub fn gap(&self) -> Option<Range<Slot>> {
        let state = self.state.lock();
        let start = state.missing().next()?;
        let next = state.entries.range(start..).next();
        Some(start..next.map_or(state.wanted.end, |(slot, _)| *slot))
    }

    /// Keeps `entry` if it waits for that.
    pub fn offer(&self, entry: &Entry) {
        let mut state = self.state.lock();
        if state.wanted.contains(&entry.slot()) {
            state.entries.insert(entry.slot(), Entry { evidence: None, ..entry.clone() });
            state.moved_at = Instant::now();
            if state.entries.len() as u64 == state.wanted.end.0 - state.wanted.start.0 {
                state.done_at.get_or_insert_with(Instant::now);
                self.complete.notify_one();
            }
        }
    }

    /// Gives up what its client no longer seems to want, or all that is missing if it `is_in_the_way` and stands
    /// still. Returns those of the slots that have not arrived.
    pub fn lapse(&self, is_in_the_way: bool) -> Vec<Slot> {
        let mut state = self.state.lock();
        let end = match state.asked_at.elapsed() {
            away if away >= LINGER => Some(state.wanted.start),
            _ if is_in_the_way && state.moved_at.elapsed() >= STANDSTILL => state.missing().next(),
            away if away >= PROMPT => state.missing().find(|slot| *slot > state.asked),
            _ => None,
        };
        let Some(end) = end else { return Vec::new() };
        let given_up = state.missing().filter(|slot| *slot >= end).collect();
        state.wanted.end = end;
        state.entries.split_off(&end);
        given_up
    }

    /// When all of it lapses, unless it has.
    pub fn lapses_at(&self) -> Option<Instant> {
        let state = self.state.lock();
        (!state.wanted.is_empty()).then(|| state.asked_at + LINGER)
    }

    fn held(&self) -> usize {
        if self.lapses_at().is_some() { self.bytes } else { 0 }
    }

    /// When it was done, if a reader of `slot` has come to its end. A few slots between may have been at hand.
    fn leads_to(&self, slot: Slot) -> Option<Instant> {
        let Range { start, end } = self.slots;
        let is_next = (end..=end.plus(end.0 - start.0)).contains(&slot);
        self.state.lock().done_at.filter(|_| is_next)
    }
}

/// The room that a run takes while it is under way.
pub(super) type Turn = [OwnedSemaphorePermit; 2];

/// The runs of all clients that are under way. They fit retrieval's buffer, so none is turned away there.
pub(super) struct Recalls {
    room: Arc<Semaphore>,
    under_way: Mutex<Vec<Arc<Run>>>,
    /// Those, and the ones that clients still keep.
    kept: Mutex<Vec<Weak<Run>>>,
}

impl Recalls {
    pub fn new() -> Self {
        let (under_way, kept) = Default::default();
        Self { room: Arc::new(Semaphore::new(RECALL_BYTES)), under_way, kept }
    }

    fn kept(&self) -> Vec<Arc<Run>> {
        let mut kept = self.kept.lock();
        kept.retain(|run| run.upgrade().is_some_and(|run| run.held() > 0));
        kept.iter().filter_map(Weak::upgrade).collect()
    }

    /// What a run from `slot` may weigh. It has that slot in any case.
    pub fn allowance(&self, payer: Payer<'_>, slot: Slot) -> Weight {
        let is_under_way = |it: &&Arc<Run>| it.state.lock().done_at.is_none();
        let under_way = self.under_way.lock().iter().filter(is_under_way).count();
        let kept: usize = self.kept().iter().map(|run| run.held()).sum();
        let runs = payer.share.runs.lock();
        let Some((last, done_at)) = runs.iter().find_map(|it| Some((it, it.leads_to(slot)?)))
        else {
            return Weight::default();
        };
        let earned = match done_at.elapsed() {
            took if took < PROMPT => (GROWTH * last.bytes).max(LEAST_AHEAD),
            took if took < LINGER => last.bytes,
            _ => last.bytes / GROWTH,
        };
        // Long runs would leave no room for the other runs of all clients, or push out those of this one.
        let is_ahead = |it: &&Arc<Run>| it.held() > 0 && it.slots.start.next() < it.slots.end;
        let own = runs.iter().filter(is_ahead).filter(|it| !Arc::ptr_eq(it, last)).count();
        let part = ONE_RECALL_BYTES / (1 + under_way.max(own));
        let download = payer.bytes_per_s.map_or(usize::MAX, |rate| rate as usize);
        let free = (KEPT_BYTES_OF_ALL + last.held()).saturating_sub(kept);
        Weight { room: earned.min(part).min(free / 2), download }
    }

    /// Waits until `weight` may be recalled for `payer`, and charges it. The caller holds the client's queue.
    pub async fn turn(&self, payer: Payer<'_>, weight: Weight) -> Turn {
        let take = async |room: &Arc<Semaphore>, least| {
            let bytes = weight.room.clamp(least, ONE_RECALL_BYTES) as u32;
            room.clone().acquire_many_owned(bytes).await.expect("it is never closed")
        };
        // Only its debts are waited for, so a client that hangs up here has spent nothing.
        payer.share.rate.spend(Duration::ZERO).await;
        let own = take(&payer.share.room, LEAST_OF_CLIENT).await;
        let common = take(&self.room, LEAST_OF_ALL).await;
        if let Some(rate) = payer.bytes_per_s {
            payer
                .share
                .rate
                .overdraw(Duration::from_secs_f64(weight.download as f64 / rate.max(1) as f64));
        }
        [own, common]
    }

    pub fn begin(&self, share: &Share, slots: Range<Slot>, bytes: usize) -> Arc<Run> {
        let state = RunState {
            wanted: slots.clone(),
            entries: BTreeMap::new(),
            asked: slots.start,
            asked_at: Instant::now(),
            moved_at: Instant::now(),
            done_at: None,
        };
        let run = Arc::new(Run { slots, bytes, state: Mutex::new(state), complete: Notify::new() });
        self.under_way.lock().push(run.clone());
        share.keep(run.clone());
        self.kept.lock().push(Arc::downgrade(&run));
        self.make_room();
        run
    }

    fn make_room(&self) {
        let mut kept = self.kept();
        let mut bytes: usize = kept.iter().map(|run| run.held()).sum();
        kept.retain(|run| run.state.lock().done_at.is_some());
        kept.sort_by_key(|run| run.bytes);
        while bytes > KEPT_BYTES_OF_ALL
            && let Some(longest) = kept.pop()
        {
            bytes = bytes.saturating_sub(longest.bytes);
            let mut state = longest.state.lock();
            state.wanted.end = state.wanted.start;
            state.entries.clear();
        }
    }

    /// Whether there is no room left, and `run` is not within the older half.
    pub fn is_in_the_way(&self, run: &Arc<Run>) -> bool {
        let under_way = self.under_way.lock();
        let older = under_way.iter().take_while(|it| !Arc::ptr_eq(it, run));
        let rooms = older.chain([run]).map(|it| it.bytes.clamp(LEAST_OF_ALL, ONE_RECALL_BYTES));
        self.room.available_permits() == 0 && rooms.sum::<usize>() > RECALL_BYTES - ONE_RECALL_BYTES
    }

    pub fn end(&self, run: &Arc<Run>) {
        self.under_way.lock().retain(|it| !Arc::ptr_eq(it, run));
        run.state.lock().done_at.get_or_insert_with(Instant::now);
    }

    pub fn offer(&self, entries: &[Entry]) {
        for run in self.under_way.lock().iter() {
            entries.iter().for_each(|entry| run.offer(entry));
        }
    }

    /// Whether any run waits for `slot`.
    pub fn awaits(&self, slot: Slot) -> bool {
        self.under_way.lock().iter().any(|run| {
            let state = run.state.lock();
            state.wanted.contains(&slot) && !state.entries.contains_key(&slot)
        })
    }
}
