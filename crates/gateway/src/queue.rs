//! Decides whose new keys join the queue of those that wait to be signed.
//!
//! Keys are signed oldest first, so the queue's length is every application's wait. It is therefore
//! kept to the bytes that the log has lately taken in a short *target* time, and the applications
//! that have keys in it share those equally. A key counts as it does towards `--pending-mb`. The
//! time from signing to saving is no part of this, so a distant cluster lowers no limit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidelog_chain::Number;

pub use crate::budget::Application;

const TARGET: Duration = Duration::from_secs(2);
/// With `--deadline`, the target is at most this part of that, which leaves the rest for saving.
const DEADLINE_PART: u32 = 3;
/// The rate of signing is measured over at least this time, which has several batches.
const LEAST_PERIOD: Duration = Duration::from_secs(1);
/// The limit while the rate may be low only because little was offered.
const BURST_BYTES: u64 = 4 << 20;
/// The lowest limit, which holds when a longer queue would miss the deadline.
const LEAST_BYTES: u64 = 128 << 10;
/// An application with less than this part of `--pending-mb` may go beyond that limit, and all such
/// applications together by as much.
const RESERVED_PART: u64 = 16;
/// The last group that is taken within `--pending-mb` can go beyond it by about this much, which is
/// the largest request of a stream, and so fill the reserve. Applications that hold under half of
/// the reserve may therefore go beyond it by as much.
const OVERSHOOT_BYTES: u64 = 4 << 20;

/// The pending keys at one moment.
pub struct Load {
    /// No pending key has a lower number.
    pub first_pending: Number,
    /// The numbers of those that wait to be signed.
    pub unsigned: Range<Number>,
    /// For how long the oldest of those has waited.
    pub wait: Duration,
    pub pending_bytes: u64,
    pub pending_limit: u64,
}

/// What becomes of the new keys of one group of requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    ForAll,
    /// So many are taken. The others would only be cancelled, and are refused at once.
    For(usize),
    /// None is taken yet.
    Later,
}

pub struct Queue {
    has_deadline: bool,
    target: Duration,
    /// When the first unsigned key had which number and how many bytes before it, from just before
    /// the last period on.
    progress: VecDeque<(Duration, Number, u64)>,
    all: Tally,
    /// Only of the applications that have a pending key.
    own: BTreeMap<Application, Tally>,
}

/// The bytes of some keys, counted from some point on.
#[derive(Default)]
struct Tally {
    /// Those that have a pending key, oldest first.
    groups: VecDeque<Group>,
    /// The number after the last group's, and the bytes up to there.
    end: (Number, u64),
}

struct Group {
    numbers: Range<Number>,
    before: u64,
    bytes: u64,
}

impl Tally {
    fn add(&mut self, numbers: Range<Number>, bytes: u64) {
        let before = self.end.1;
        self.end = (numbers.end, before + bytes);
        self.groups.push_back(Group { numbers, before, bytes });
    }

    fn forget_before(&mut self, number: Number) {
        while self.groups.pop_front_if(|it| it.numbers.end <= number).is_some() {}
    }

    /// The keys of one group are taken to be equally large.
    fn below(&self, number: Number) -> u64 {
        let group = self.groups.get(self.groups.partition_point(|it| it.numbers.end <= number));
        group.map_or(self.end.1, |Group { numbers, before, bytes }| {
            before + bytes * number.saturating_sub(numbers.start) / (numbers.end - numbers.start)
        })
    }

    fn since(&self, number: Number) -> u64 {
        self.end.1 - self.below(number)
    }
}

impl Queue {
    /// For a gateway that cancels what has been pending for the `deadline`.
    pub fn new(deadline: Option<Duration>) -> Self {
        let target = deadline.map_or(TARGET, |it| TARGET.min(it / DEADLINE_PART));
        let (progress, all, own) = Default::default();
        Self { has_deadline: deadline.is_some(), target, progress, all, own }
    }

    /// Follows the signing and settling of keys. It is called after each round.
    pub fn observe(&mut self, now: Duration, load: &Load) {
        // Keys from before a restart, and those that were postponed, are no application's.
        let unowned = self.all.end.0.max(load.first_pending)..load.unsigned.end;
        if !unowned.is_empty() {
            let (count, pending) = (unowned.end - unowned.start, unowned.end - load.first_pending);
            self.all.add(unowned, load.pending_bytes / pending * count);
        }
        let first = load.unsigned.start;
        if self.progress.back().is_none_or(|(_, number, _)| *number != first) {
            self.progress.push_back((now, first, self.all.below(first)));
        }
        while self.progress.get(1).is_some_and(|(at, ..)| *at + self.period() <= now) {
            self.progress.pop_front();
        }
        self.all.forget_before(load.first_pending);
        self.own.values_mut().for_each(|it| it.forget_before(load.first_pending));
        self.own.retain(|_, it| !it.groups.is_empty());
    }

    /// Notes that the keys with these `numbers`, which take so many `bytes`, are an `application`'s.
    pub fn add(&mut self, application: Application, numbers: Range<Number>, bytes: u64) {
        if !numbers.is_empty() {
            self.all.add(numbers.clone(), bytes);
            self.own.entry(application).or_default().add(numbers, bytes);
        }
    }

    /// For a group of so many of the `application`'s `keys`, which takes at most so many `bytes`.
    pub fn room(&self, application: Application, (keys, bytes): (usize, u64), load: &Load) -> Room {
        let own = |number| self.own.get(&application).map_or(0, |it| it.since(number));
        let (own_bytes, first) = (own(0), load.unsigned.start);
        let reserve = load.pending_limit / RESERVED_PART;
        let most_bytes = load.pending_limit + if own_bytes < reserve { reserve } else { 0 };
        let fits_reserve = own_bytes + bytes <= reserve / 2
            && load.pending_bytes + bytes <= load.pending_limit + OVERSHOOT_BYTES + reserve;
        if load.pending_bytes > most_bytes && !fits_reserve {
            return Room::Later;
        }
        let signed =
            self.progress.front().map_or(0, |it| self.all.below(first).saturating_sub(it.2));
        // A stall is no overload. Without a deadline, what is taken during one is paid after it.
        if !self.has_deadline && signed == 0 && load.wait >= self.period() {
            return Room::ForAll;
        }
        let is_urgent = self.has_deadline && load.wait >= self.target / 2;
        let least = if is_urgent { LEAST_BYTES } else { BURST_BYTES };
        let limit = least.max((signed as f64 * self.target.div_duration_f64(self.period())) as u64);
        let queued = self.all.since(first);
        if queued < limit && !is_urgent {
            return Room::ForAll;
        }
        let others =
            self.own.iter().filter(|(other, it)| **other != application && it.since(first) > 0);
        let share = limit / (1 + others.count() as u64);
        match limit.saturating_sub(queued).max(share.saturating_sub(own(first))) {
            room if is_urgent => Room::For((room * keys as u64).div_ceil(bytes.max(1)) as usize),
            0 => Room::Later,
            _ => Room::ForAll,
        }
    }

    fn period(&self) -> Duration {
        self.target.max(LEAST_PERIOD)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(20);
    const DEADLINE: Duration = Duration::from_secs(3);
    const KEY_BYTES: u64 = 500;

    /// A gateway whose keys are settled as soon as they are signed.
    struct Model {
        queue: Queue,
        now: Duration,
        first: Number,
        keys: VecDeque<(Application, Duration)>,
        pending_limit: u64,
        key_bytes: u64,
    }

    impl Model {
        fn new(deadline: Option<Duration>) -> Self {
            let (now, first, keys) = Default::default();
            Self {
                queue: Queue::new(deadline),
                now,
                first,
                keys,
                pending_limit: 128_000_000,
                key_bytes: KEY_BYTES,
            }
        }

        fn load(&self) -> Load {
            let count = self.keys.len() as u64;
            Load {
                first_pending: self.first,
                unsigned: self.first..self.first + count,
                wait: self.keys.front().map_or(Duration::ZERO, |(_, at)| self.now - *at),
                pending_bytes: count * self.key_bytes,
                pending_limit: self.pending_limit,
            }
        }

        /// For so many `seconds`, each application `offers` keys at its rate, and `signed_per_s`
        /// are signed. Returns each one's signed keys a second, and the longest wait.
        fn run<const N: usize>(
            &mut self,
            seconds: usize,
            offers: [(Application, usize); N],
            signed_per_s: usize,
        ) -> ([usize; N], Duration) {
            let steps = Duration::from_secs(1).div_duration_f64(STEP) as usize;
            let (mut signed, mut longest) = ([0; N], Duration::ZERO);
            for _ in 0..seconds * steps {
                self.now += STEP;
                for (application, per_s) in offers {
                    let load = self.load();
                    let bytes = (per_s / steps) as u64 * self.key_bytes;
                    let count = match self.queue.room(application, (per_s / steps, bytes), &load) {
                        Room::ForAll => per_s / steps,
                        Room::For(keys) => keys.min(per_s / steps),
                        Room::Later => 0,
                    };
                    self.keys.extend(vec![(application, self.now); count]);
                    let numbers = load.unsigned.end..load.unsigned.end + count as u64;
                    self.queue.add(application, numbers, count as u64 * self.key_bytes);
                }
                for (owner, at) in self.keys.drain(..self.keys.len().min(signed_per_s / steps)) {
                    signed[offers.iter().position(|it| it.0 == owner).unwrap()] += 1;
                    (self.first, longest) = (self.first + 1, longest.max(self.now - at));
                }
                self.queue.observe(self.now, &self.load());
            }
            (signed.map(|it| it / seconds), longest)
        }
    }

    #[test]
    fn under_any_overload_a_lane_stays_full_and_no_key_waits_until_its_deadline() {
        for lane in [500, 4000, 100_000] {
            for times in [2, 10, 100] {
                let (mut model, offers) =
                    (Model::new(Some(DEADLINE)), [(Application::unique(), lane * times)]);
                model.run(20, offers, lane);
                let ([signed], wait) = model.run(10, offers, lane);
                assert!(signed == lane && wait < DEADLINE * 2 / 3, "{signed} of {lane}, {wait:?}");
            }
        }
    }

    #[test]
    fn a_stall_queues_keys_only_if_no_deadline_would_cancel_them() {
        for (deadline, queued) in [(None, 100_000..100_001), (Some(DEADLINE), 1000..5000)] {
            let (mut model, offers) = (Model::new(deadline), [(Application::unique(), 2500)]);
            model.run(5, offers, 4000);
            model.run(40, offers, 0);
            assert!(queued.contains(&model.keys.len()), "{} keys", model.keys.len());
            model.run(40, offers, 4000);
            assert_eq!(model.run(5, offers, 4000), ([2500], Duration::ZERO));
        }
    }

    #[test]
    fn an_application_gets_all_that_it_asks_for_or_an_equal_share() {
        for deadline in [None, Some(DEADLINE)] {
            let mut model = Model::new(deadline);
            let offers = [100_000, 20_000, 1000].map(|it| (Application::unique(), it));
            model.run(20, offers, 10_000);
            let ([flood, busy, modest], wait) = model.run(20, offers, 10_000);
            assert!(flood.min(busy) > 3000 && modest > 950, "{flood}, {busy} and {modest}");
            assert!(wait < DEADLINE, "{wait:?}");
        }
    }

    #[test]
    fn large_payments_make_nobody_wait_longer_than_small_ones() {
        for (deadline, longest) in [(None, 3 * TARGET), (Some(DEADLINE), DEADLINE)] {
            let mut model = Model { key_bytes: 20_000, ..Model::new(deadline) };
            let offers = [1000, 50].map(|it| (Application::unique(), it));
            model.run(30, offers, 150);
            let ([_, modest], wait) = model.run(20, offers, 150);
            assert!(modest >= 45 && wait < longest, "{modest} a second, after {wait:?}");
        }
    }

    #[test]
    fn an_application_that_fills_the_memory_leaves_a_reserve_to_the_others() {
        let mut model = Model { pending_limit: 16_000_000, ..Model::new(None) };
        let [flood, modest] = [(); 2].map(|()| Application::unique());
        model.run(10, [(flood, 20_000)], 0);
        let rooms =
            |it: &Model| [flood, modest].map(|own| it.queue.room(own, (1, KEY_BYTES), &it.load()));
        assert_eq!(rooms(&model), [Room::Later, Room::ForAll]);
        model.run(10, [(modest, 1000)], 0);
        assert_eq!(rooms(&model), [Room::Later; 2]);
        assert!(model.load().pending_bytes < 17_100_000);
    }

    #[test]
    fn one_large_group_does_not_use_up_the_reserve_of_the_others() {
        let mut model = Model { pending_limit: 4_000_000, ..Model::new(None) };
        let flood = Application::unique();
        model.run(10, [(flood, 150_000)], 0);
        let filled = model.load().pending_bytes;
        assert!(filled > 4_250_000, "its last group is larger than the reserve");
        let room = model.queue.room(Application::unique(), (1, KEY_BYTES), &model.load());
        assert_eq!(room, Room::ForAll);
        for _ in 0..100 {
            model.run(1, [(Application::unique(), 1000)], 0);
        }
        assert!(model.load().pending_bytes <= 4_250_000 + OVERSHOOT_BYTES);
    }
}
