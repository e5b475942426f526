//! Decides whose new keys join the queue of those that wait to be signed.
//!
//! Keys are signed oldest first, so the queue's length is every application's wait. It is therefore
//! kept to what the log has lately taken in a short *target* time, and the applications that have
//! keys in it share that equally. The time from signing to saving is no part of this, so a distant
//! cluster lowers no limit.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tidelog_chain::Number;

const TARGET: Duration = Duration::from_secs(2);
/// With `--deadline`, the target is at most this part of that, which leaves the rest for saving.
const DEADLINE_PART: u32 = 3;
/// The rate of signing is measured over at least this time, which has several batches.
const LEAST_PERIOD: Duration = Duration::from_secs(1);
/// The limit while the rate may be low only because little was offered.
const BURST_KEYS: u64 = 8192;
/// The lowest limit, which holds when a longer queue would miss the deadline.
const LEAST_KEYS: u64 = 256;
/// An application with less than this part of `--pending-mb` may go beyond that limit, and all such
/// applications together by as much.
const RESERVED_PART: u64 = 16;
/// The last group that is taken within `--pending-mb` can go beyond it by about this much, which is
/// the largest request of a stream, and so fill the reserve. Applications that hold under half of
/// the reserve may therefore go beyond it by as much.
const OVERSHOOT_BYTES: u64 = 4 << 20;

/// One credential of the port.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Application(u64);

impl Application {
    /// One that differs from all others.
    pub fn unique() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self(NEXT.fetch_add(1, Relaxed))
    }
}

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
    /// When the first unsigned key had which number, from just before the last period on.
    progress: VecDeque<(Duration, Number)>,
    /// Each application's groups that have a pending key, oldest first.
    groups: BTreeMap<Application, VecDeque<Group>>,
}

struct Group {
    numbers: Range<Number>,
    /// How many keys and bytes the application has in the groups before this one, from some point on.
    before: (u64, u64),
    bytes: u64,
}

impl Group {
    fn keys_below(&self, number: Number) -> u64 {
        self.before.0 + number.clamp(self.numbers.start, self.numbers.end) - self.numbers.start
    }

    fn after(&self) -> (u64, u64) {
        (self.keys_below(Number::MAX), self.before.1 + self.bytes)
    }
}

impl Queue {
    /// For a gateway that cancels what has been pending for the `deadline`.
    pub fn new(deadline: Option<Duration>) -> Self {
        let target = deadline.map_or(TARGET, |it| TARGET.min(it / DEADLINE_PART));
        let (progress, groups) = Default::default();
        Self { has_deadline: deadline.is_some(), target, progress, groups }
    }

    /// Follows the signing and settling of keys. It is called after each round.
    pub fn observe(&mut self, now: Duration, load: &Load) {
        if self.progress.back().is_none_or(|(_, number)| *number != load.unsigned.start) {
            self.progress.push_back((now, load.unsigned.start));
        }
        while self.progress.get(1).is_some_and(|(at, _)| *at + self.period() <= now) {
            self.progress.pop_front();
        }
        self.groups.retain(|_, groups| {
            while groups.pop_front_if(|it| it.numbers.end <= load.first_pending).is_some() {}
            !groups.is_empty()
        });
    }

    /// Notes that the keys with these `numbers`, which take so many `bytes`, are an `application`'s.
    pub fn add(&mut self, application: Application, numbers: Range<Number>, bytes: u64) {
        if !numbers.is_empty() {
            let groups = self.groups.entry(application).or_default();
            let before = groups.back().map_or((0, 0), Group::after);
            groups.push_back(Group { numbers, before, bytes });
        }
    }

    /// For a group of the `application`'s requests, which takes at most so many `bytes`.
    pub fn room(&self, application: Application, bytes: u64, load: &Load) -> Room {
        let (own_keys, own_bytes) = self.usage(application, load);
        let reserve = load.pending_limit / RESERVED_PART;
        let most_bytes = load.pending_limit + if own_bytes < reserve { reserve } else { 0 };
        let fits_reserve = own_bytes + bytes <= reserve / 2
            && load.pending_bytes + bytes <= load.pending_limit + OVERSHOOT_BYTES + reserve;
        if load.pending_bytes > most_bytes && !fits_reserve {
            return Room::Later;
        }
        let first = self.progress.front().map_or(load.unsigned.start, |(_, number)| *number);
        let signed = load.unsigned.start.saturating_sub(first);
        // A stall is no overload. Without a deadline, what is taken during one is paid after it.
        if !self.has_deadline && signed == 0 && load.wait >= self.period() {
            return Room::ForAll;
        }
        let is_urgent = self.has_deadline && load.wait >= self.target / 2;
        let least = if is_urgent { LEAST_KEYS } else { BURST_KEYS };
        let limit = least.max((signed as f64 * self.target.div_duration_f64(self.period())) as u64);
        let queued = load.unsigned.end.saturating_sub(load.unsigned.start);
        if queued < limit && !is_urgent {
            return Room::ForAll;
        }
        let waits = |it: &&Application| **it != application && self.usage(**it, load).0 > 0;
        let share = limit / (1 + self.groups.keys().filter(waits).count() as u64);
        match limit.saturating_sub(queued).max(share.saturating_sub(own_keys)) {
            keys if is_urgent => Room::For(keys as usize),
            0 => Room::Later,
            _ => Room::ForAll,
        }
    }

    fn period(&self) -> Duration {
        self.target.max(LEAST_PERIOD)
    }

    /// An application's unsigned keys, and its pending bytes.
    fn usage(&self, application: Application, load: &Load) -> (u64, u64) {
        let Some(groups) = self.groups.get(&application) else { return (0, 0) };
        let (keys, bytes) = groups[groups.len() - 1].after();
        let open = groups.get(groups.partition_point(|it| it.numbers.end <= load.unsigned.start));
        let signed = open.map_or(keys, |it| it.keys_below(load.unsigned.start));
        (keys - signed, bytes - groups[0].before.1)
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
    }

    impl Model {
        fn new(deadline: Option<Duration>) -> Self {
            let (now, first, keys) = Default::default();
            Self { queue: Queue::new(deadline), now, first, keys, pending_limit: 128_000_000 }
        }

        fn load(&self) -> Load {
            let count = self.keys.len() as u64;
            Load {
                first_pending: self.first,
                unsigned: self.first..self.first + count,
                wait: self.keys.front().map_or(Duration::ZERO, |(_, at)| self.now - *at),
                pending_bytes: count * KEY_BYTES,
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
                    let bytes = (per_s / steps) as u64 * KEY_BYTES;
                    let count = match self.queue.room(application, bytes, &load) {
                        Room::ForAll => per_s / steps,
                        Room::For(keys) => keys.min(per_s / steps),
                        Room::Later => 0,
                    };
                    self.keys.extend(vec![(application, self.now); count]);
                    let numbers = load.unsigned.end..load.unsigned.end + count as u64;
                    self.queue.add(application, numbers, count as u64 * KEY_BYTES);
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
    fn an_application_that_fills_the_memory_leaves_a_reserve_to_the_others() {
        let mut model = Model { pending_limit: 16_000_000, ..Model::new(None) };
        let [flood, modest] = [(); 2].map(|()| Application::unique());
        model.run(10, [(flood, 20_000)], 0);
        let rooms =
            |it: &Model| [flood, modest].map(|own| it.queue.room(own, KEY_BYTES, &it.load()));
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
        let room = model.queue.room(Application::unique(), KEY_BYTES, &model.load());
        assert_eq!(room, Room::ForAll);
        for _ in 0..100 {
            model.run(1, [(Application::unique(), 1000)], 0);
        }
        assert!(model.load().pending_bytes <= 4_250_000 + OVERSHOOT_BYTES);
    }
}
