//! Who is asked for which chunks (rules R1 and R4).
//!
//! A slot is first looked up in this validator's own stores. Then, as the downlink has room, the
//! oldest slot that is short of chunks goes to the best peer not yet asked for it, together with as
//! many later ones as make one piece. So a range of slots costs k − 1 requests, however many it has.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Leaf, Slot, Thresholds, ValidatorId};

use super::calls::{Calls, News};
use super::judge::Material;
use super::window::Window;
use super::{Answer, Entry, Holding, Question, REQUEST_SLOTS, Shelf, Step, Task, Timer, weight};

/// The own stores may be slow too, when the chunk is in the archive. Peers are asked after this.
const LOOK_UP_TIME: Duration = Duration::from_millis(250);
/// How many look-ups may be under way before slots go without one.
const LOOK_UPS: usize = 4;

pub(super) struct Download {
    me: ValidatorId,
    thresholds: Thresholds,
    pub window: Window,
    /// The slots that may be short of chunks.
    short: BTreeSet<Slot>,
    /// The slots that become so at some time.
    sleeping: BTreeSet<(Duration, Slot)>,
    /// The slots for which the own stores have not been heard, and should be when there is a turn.
    to_look_up: BTreeSet<Slot>,
    looking_up: usize,
    admit_after: Duration,
    /// The front and the recalled slots take turns, so that neither starves the other.
    fronts_turn: bool,
    /// The slots that somebody says are invalid.
    pub rumours: Vec<Slot>,
}

impl Download {
    pub fn new(me: ValidatorId, thresholds: Thresholds, retrieved: Slot) -> Self {
        Self {
            me,
            thresholds,
            window: Window::new(retrieved),
            short: BTreeSet::new(),
            sleeping: BTreeSet::new(),
            to_look_up: BTreeSet::new(),
            looking_up: 0,
            admit_after: Duration::ZERO,
            fronts_turn: false,
            rumours: Vec::new(),
        }
    }

    /// Takes newly ordered slots in. A range costs messages in proportion to n, so large committees
    /// let slots collect for a while: 16 ms at n = 16, and a second at n = 128.
    pub fn admit(&mut self, ordered: Slot, shelf: &dyn Shelf, timer: &mut Timer) {
        if self.window.has_room_before(ordered) && timer.reached(self.admit_after) {
            let new = self.window.admit(ordered, shelf);
            if !new.is_empty() {
                let n = self.thresholds.n.min(180) as u64;
                self.admit_after = timer.now + Duration::from_micros(61 * n * n);
            }
            self.start(timer.now, new);
        }
    }

    pub fn recall(&mut self, now: Duration, slots: Range<Slot>, shelf: &dyn Shelf) {
        let new = self.window.recall(slots, shelf);
        self.start(now, new);
    }

    fn start(&mut self, now: Duration, new: Vec<Slot>) {
        for slot in new {
            if let Some((_, search)) = self.window.search(slot) {
                search.paused = true;
                self.to_look_up.insert(slot);
                self.sleeping.insert((now + LOOK_UP_TIME, slot));
            }
        }
    }

    pub fn looked_up(&mut self, holdings: Vec<(Slot, Holding)>) {
        self.looking_up = self.looking_up.saturating_sub(1);
        for (slot, holding) in holdings {
            match holding {
                Holding::Whole(bytes) => self.window.gather(slot, Material::Whole(bytes)),
                holding => _ = self.take(slot, self.me, holding),
            }
            if let Some((_, search)) = self.window.search(slot).filter(|(_, it)| !it.is_under_way())
            {
                search.paused = false;
                self.short.insert(slot);
            }
        }
    }

    pub fn judged(&mut self, verdicts: Vec<(Slot, Option<Entry>)>, step: &mut Step) {
        self.short.extend(self.window.judged(verdicts, step));
    }

    /// A checkpoint with f + 1 acks has this leaf. If it says invalid, no chunk is needed (rule R6).
    pub fn proved(&mut self, leaf: &Leaf) {
        if leaf.contents.is_none() {
            self.window.gather(leaf.slot, Material::ProvenInvalid);
        }
    }

    /// Takes news of a request to `peer` for its chunks at `slots`.
    pub fn report(
        &mut self,
        now: Duration,
        peer: ValidatorId,
        slots: &[Slot],
        news: News,
        calls: &mut Calls,
    ) {
        for slot in slots {
            if let Some((_, search)) = self.window.search(*slot) {
                match news {
                    News::Late => search.late(self.thresholds, peer),
                    _ => search.ended(peer, matches!(news, News::Busy)),
                }
                self.short.insert(*slot);
            }
        }
        match news {
            News::Answered(Answer::Holdings(holdings), timing) if holdings.len() == slots.len() => {
                let missing = holdings.iter().filter(|held| !matches!(held, Holding::Chunk(_)));
                let misses = missing.count() as f64 / slots.len() as f64;
                if slots.iter().zip(holdings).all(|(slot, held)| self.take(*slot, peer, held)) {
                    calls.was_good(now, peer, timing, misses);
                } else {
                    calls.lied(now, peer);
                }
            }
            News::Answered(..) => calls.lied(now, peer),
            News::Late | News::Busy | News::Lost => {}
        }
    }

    /// Uses what `holder` has at `slot`. `false` if that is a lie.
    fn take(&mut self, slot: Slot, holder: ValidatorId, holding: Holding) -> bool {
        let Some((header, search)) = self.window.search(slot) else { return true };
        match holding {
            Holding::Missing => true,
            Holding::Whole(_) => false,
            Holding::Invalid => {
                self.rumours.push(slot);
                true
            }
            Holding::Chunk(chunk) => {
                let fits = search.add(self.thresholds, header, holder, chunk);
                if let Some(material) = search.complete(self.thresholds) {
                    self.window.gather(slot, material);
                }
                fits
            }
        }
    }

    pub fn poll(&mut self, calls: &mut Calls, timer: &mut Timer, step: &mut Step) {
        while let Some(&(at, slot)) = self.sleeping.first() {
            if let Some((_, search)) = self.window.search(slot).filter(|(_, search)| search.paused)
            {
                if !timer.reached(at) {
                    break;
                }
                search.paused = false;
                self.short.insert(slot);
                if search.is_under_way() {
                    // A chunk that no peer had may have turned up here.
                    self.to_look_up.insert(slot);
                }
            }
            self.sleeping.pop_first();
        }
        while let Some(slot) = self.next_short()
            && calls.has_room(timer)
        {
            self.fronts_turn = slot < self.window.retrieved();
            self.ask_for(slot, calls, timer, step);
        }
        self.look_up(step);
        self.window.poll(timer, step);
    }

    fn look_up(&mut self, step: &mut Step) {
        let window = &mut self.window;
        self.to_look_up.retain(|slot| window.search(*slot).is_some());
        if self.looking_up < LOOK_UPS && !self.to_look_up.is_empty() {
            let slots = std::mem::take(&mut self.to_look_up).into_iter();
            let headers = slots.filter_map(|slot| Some((slot, *window.search(slot)?.0)));
            step.tasks.push(Task::LookUp(headers.collect()));
            self.looking_up += 1;
        }
    }

    fn next_short(&mut self) -> Option<Slot> {
        loop {
            let front = self.short.range(self.window.retrieved()..).next();
            let slot = *front.filter(|_| self.fronts_turn).or(self.short.first())?;
            let search = self.window.search(slot);
            if search.is_some_and(|(_, search)| search.is_short(self.thresholds)) {
                return Some(slot);
            }
            self.short.remove(&slot);
        }
    }

    /// Sends one request that begins with `first`, or puts that slot to sleep.
    fn ask_for(&mut self, first: Slot, calls: &mut Calls, timer: &mut Timer, step: &mut Step) {
        let (now, thresholds) = (timer.now, self.thresholds);
        let Some((header, search)) = self.window.search(first) else { return };
        let patience = search.patience();
        if let Some(suspect) = calls.suspect_to_try(now, |peer| search.may_ask(peer)) {
            search.asked(suspect, false);
            let bytes = weight(thresholds, header) as u32;
            calls.ask(now, suspect, Question::Chunks { slots: vec![first], bytes }, patience, step);
        }
        let Some(peer) = calls.best(now, |peer| search.may_ask(peer)) else {
            let until = now + search.next_round();
            timer.reached(until);
            self.sleeping.insert((until, first));
            return;
        };

        let (mut slots, mut bytes) = (Vec::new(), 0);
        for &slot in self.short.range(first..).take(REQUEST_SLOTS) {
            let Some((header, search)) = self.window.search(slot) else { continue };
            // A suspect is the last resort of the first slot, but hardly that of the later ones.
            let wanted = slot == first || !calls.is_suspect(peer) || search.is_under_way();
            if wanted && search.is_short(thresholds) && search.may_ask(peer) {
                let weight = weight(thresholds, header);
                if slot != first && bytes + weight > calls.pace.piece() {
                    break;
                }
                search.asked(peer, true);
                slots.push(slot);
                bytes += weight;
            }
        }
        calls.ask(now, peer, Question::Chunks { slots, bytes: bytes as u32 }, patience, step);
    }
}
