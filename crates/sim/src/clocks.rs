//! The true time, each host's clock, and what rules T1 to T5 promise of the log's time and beat.
//!
//! | promise | is broken if |
//! | --- | --- |
//! | never ahead | a block's time is over 0.5 s ahead of the true time |
//! | never falls | a block has an earlier time or a lower beat than one before it |
//! | never backdated | an entry is dated before its batch, or before it was handed to an owner or a gateway whose clock has never been late |
//! | recent if checked | no validator whose clock has never been late voted for a checked block within 2 s of its time |
//! | slow beats | a beat comes less than 10 s after the one before it |
//! | one time | a slot's leaf has another time than its block |
//!
//! The [truth](crate::truth) holds each single vote against the same bounds. They are stated here
//! a second time, so that a change to the validators' own constants fails.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidelog_core::{Beat, Block, BlockNumber, FullBlock, Header, Leaf, Slot, SlotTime, Timestamp};
use tidelog_protocol::ClockReading;

use crate::network::HostId;

/// The Unix time at which every cluster is founded.
const FOUNDED: Duration = Duration::from_secs(1_800_000_030);
pub(crate) const MOST_AHEAD: Duration = Duration::from_millis(500);
pub(crate) const MOST_BEHIND: Duration = Duration::from_secs(2);
pub(crate) const BEAT: Duration = Duration::from_secs(10);
/// A validator adds whole milliseconds to a reading in whole milliseconds.
const ROUNDING: Duration = Duration::from_millis(1);

/// What a clock shows at the true time `now`, if it is ahead by `error_ms`.
pub(crate) fn shifted(now: Timestamp, error_ms: i64) -> Timestamp {
    let by = Duration::from_millis(error_ms.unsigned_abs());
    Timestamp::at(if error_ms < 0 { now.minus(by) } else { now.plus(by) }.unix_time())
}

#[derive(Default)]
pub(crate) struct WallClocks {
    /// The simulated time, as of the last event.
    pub now: Duration,
    /// By how much the true time has leapt while nothing ran.
    pub skipped: Duration,
    /// How much of that no machine's uptime has counted.
    pub uncounted: Duration,
    /// How much further ahead the log's time may get, in a story with over f clocks that err alike.
    pub excused_lead: Duration,
    /// By how many milliseconds some hosts' clocks are ahead.
    errors: BTreeMap<HostId, i64>,
    were_ahead: BTreeSet<HostId>,
    were_late: BTreeSet<HostId>,
    /// When each honest host's orderers were started, and when its head first reached each beat.
    starts: BTreeMap<HostId, BTreeSet<Timestamp>>,
    beats_at: BTreeMap<HostId, BTreeMap<Beat, Timestamp>>,
    /// The highest of those beats, and when the first host had it.
    beat: Option<(Beat, Timestamp)>,
    by_number: BTreeMap<BlockNumber, (Option<Timestamp>, Beat)>,
    /// The blocks that have a slot, by their first.
    by_slot: BTreeMap<Slot, Block>,
}

impl WallClocks {
    pub fn true_time(&self) -> Timestamp {
        Timestamp::at(FOUNDED + self.skipped + self.now)
    }

    pub fn set(&mut self, host: HostId, error_ms: i64) {
        self.errors.insert(host, error_ms);
        self.were_ahead.extend((error_ms > 0).then_some(host));
        self.were_late.extend((error_ms < 0).then_some(host));
    }

    /// An uptime that has missed some time makes every validator's count late.
    pub fn was_late(&self, host: HostId) -> bool {
        self.were_late.contains(&host) || !self.uncounted.is_zero()
    }

    pub fn is_right(&self, host: HostId) -> bool {
        self.errors.get(&host).is_none_or(|error| *error == 0)
    }

    pub fn shown_at(&self, host: HostId) -> ClockReading {
        ClockReading {
            wall: shifted(self.true_time(), self.errors.get(&host).copied().unwrap_or(0)),
            uptime: self.now + self.skipped - self.uncounted,
            is_confirmed: false,
        }
    }

    /// The time of the newest block.
    pub fn agreed(&self) -> Option<Timestamp> {
        self.by_number.last_key_value()?.1.0
    }

    /// The beat of the newest block.
    pub fn beat(&self) -> Beat {
        self.by_number.last_key_value().map_or(Beat(0), |(_, (_, beat))| *beat)
    }

    /// Whether `host` had no grounds at the true time `at` to vote for `timestamp`, as it lay ahead.
    pub fn is_too_early(&self, host: HostId, timestamp: Timestamp, at: Timestamp) -> bool {
        !self.were_ahead.contains(&host) && timestamp > at.plus(MOST_AHEAD + self.excused_lead)
    }

    /// Whether `host` had to refuse a fresh cut with `timestamp` at the true time `at`.
    pub fn is_too_late(&self, host: HostId, timestamp: Timestamp, at: Timestamp) -> bool {
        !self.was_late(host) && at > timestamp.plus(MOST_BEHIND + ROUNDING)
    }

    /// Whether `host` had waited long enough at the true time `at` to vote for a tick of `beat`.
    pub fn has_awaited(&self, host: HostId, beat: Beat, at: Timestamp) -> bool {
        let had_since = |beat| self.beats_at.get(&host)?.range(beat..).map(|it| *it.1).min();
        let started = self.starts.get(&host).and_then(|it| it.range(..=at).next_back().copied());
        let since = had_since(beat.minus(1)).map(|it| it.max(started.unwrap_or(it)));
        had_since(beat).is_some_and(|it| it <= at)
            || since.is_some_and(|it| at.since(it) + ROUNDING >= BEAT)
    }

    /// An honest host has a new orderer, whose head has this `beat`.
    pub fn on_start(&mut self, host: HostId, beat: Beat) {
        let now = self.true_time();
        self.starts.entry(host).or_default().insert(now);
        self.on_head(host, beat, now);
    }

    /// The head of an honest host has had `beat` from the true time `since` on at the earliest.
    pub fn on_head(&mut self, host: HostId, beat: Beat, since: Timestamp) {
        self.beats_at.entry(host).or_default().entry(beat).or_insert(since);
        let (highest, reached) = *self.beat.get_or_insert((beat, since));
        if beat > highest {
            let passed = self.true_time().since(reached) + ROUNDING;
            assert!(
                u128::from(beat.0 - highest.0) <= passed.as_millis() / BEAT.as_millis(),
                "slow beats: beat {beat} comes {passed:?} after beat {highest}"
            );
            self.beat = Some((beat, since));
        }
    }

    pub fn on_block(&mut self, full: &FullBlock) {
        let block = &full.block;
        let (number, time, beat) = (block.number, block.time(), block.beat());
        if self.by_number.contains_key(&number) {
            return;
        }
        let latest = self.true_time().plus(MOST_AHEAD + self.excused_lead);
        assert!(time <= Some(latest), "never ahead: block {number} is of the future");
        let is_after = |(_, it): (_, &(_, _))| it.0 <= time && it.1 <= beat;
        let is_before = |(_, it): (_, &(_, _))| it.0 >= time && it.1 >= beat;
        assert!(
            self.by_number.range(..number).next_back().is_none_or(is_after)
                && self.by_number.range(number..).next().is_none_or(is_before),
            "never falls: the time or the beat falls at block {number}"
        );
        let newest_batch = full.headers.iter().filter_map(Header::timestamp).max();
        assert!(
            block.timing.is_none() || time >= newest_batch,
            "never backdated: block {number} is older than a batch in it"
        );
        self.by_number.insert(number, (time, beat));
        if block.slot_count > 0 {
            self.by_slot.insert(block.first_slot, *block);
        }
    }

    pub fn time_of(&self, slot: Slot) -> Option<SlotTime> {
        let (_, block) = self.by_slot.range(..=slot).next_back()?;
        block.contains(slot).then(|| block.slot_time())
    }

    pub fn on_leaf(&self, leaf: &Leaf) {
        let time = self.time_of(leaf.slot);
        assert!(time.is_none_or(|it| it == leaf.time), "one time: {leaf:?} is not of {time:?}");
    }
}

/// Checks the time of an entry that was handed to a right clock at the true time `sent`.
pub(crate) fn check_not_backdated(leaf: &Leaf, sent: Timestamp) {
    assert!(
        leaf.time.exact().is_none_or(|it| it.time.plus(ROUNDING) >= sent),
        "never backdated: slot {} has {:?}, and an entry in it was sent at {sent}",
        leaf.slot,
        leaf.time
    );
}
