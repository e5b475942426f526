//! How old keys are (rule T6). They have two ages, and only the lesser counts.
//!
//! - The log's **beats** bound the real time from below, whatever any clock or thief says.
//! - **Running time** stands still while no gateway of the account runs, since no application can
//!   learn an outcome then. A thief can forge it, but that only leaves the beats to decide.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Beat, Block, PayerHeader, Timestamp};

use crate::window::IN_DOUBT;

/// The most by which running time grows between two readings of the monotonic clock. A longer step
/// is a pause of the process or a leap of that clock.
pub const LONGEST_STEP: Duration = Duration::from_secs(20);

/// The most by which running time can get ahead of the wall clock.
const LONGEST_LEAD: Duration = Duration::from_secs(2);

/// For how long gateways have run on a folder. It follows the slower of a copy's two clocks, so
/// neither ages a key by itself, whether it leaps or runs fast.
#[derive(Clone, Copy, Debug)]
pub(crate) struct RunningTime {
    time: Duration,
    /// The last reading of the wall clock, and how much more that lets it grow.
    wall: Option<(Timestamp, Duration)>,
}

impl RunningTime {
    pub fn new(time: Duration) -> Self {
        Self { time, wall: None }
    }

    pub fn get(self) -> Duration {
        self.time
    }

    /// Notes that the monotonic clock has made this `step`.
    pub fn advance(&mut self, step: Duration) {
        let step = step.min(self.wall.map_or(LONGEST_STEP, |(_, credit)| credit));
        self.wall.iter_mut().for_each(|(_, credit)| *credit -= step);
        self.time += step;
    }

    pub fn note_wall_clock(&mut self, clock: Timestamp) {
        let credit = self.wall.map_or(LONGEST_LEAD, |(last, left)| left + clock.since(last));
        self.wall = Some((clock, credit.min(LONGEST_LEAD)));
    }
}

/// What is known of the age of a batch, which holds for all earlier ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// Gateways have run for at least this long since it was answered.
    pub running: Duration,
    /// Its block has at most this beat. That is 0 before protocol 5, so nothing that a clock of
    /// that time has shown makes a key old.
    pub beat: Beat,
}

impl Age {
    /// That of a batch in `block` which has just been read.
    pub fn of(block: &Block, running: Duration) -> Self {
        Self { running, beat: block.beat() }
    }

    /// What it is once this folder has run for `span` more.
    pub fn after(self, span: Duration) -> Self {
        Self { running: self.running.saturating_add(span), ..self }
    }

    /// The lesser of its two ages, if the log has reached the beat `proven`. The batch's own beat
    /// may have been about to end, and so does not count.
    pub(super) fn least(self, proven: Beat) -> Duration {
        let beats = proven.0.saturating_sub(self.beat.0).saturating_sub(1);
        self.running.min(Beat::LENGTH.saturating_mul(beats.try_into().unwrap_or(u32::MAX)))
    }
}

/// The running time since a batch was answered, found by walking the chain backwards and adding up
/// what later batches give as `elapsed`.
///
/// The next [`IN_DOUBT`] batches do not count, since they may have been signed before it was
/// answered. That ends at an empty batch: the times from there on begin after all earlier answers.
#[derive(Clone, Debug, Default)]
pub(super) struct Elapsed {
    counted: Duration,
    uncounted: VecDeque<Duration>,
}

impl Elapsed {
    pub fn get(&self) -> Duration {
        self.counted
    }

    /// Turns the time since the batch `later` into that since the one before it, which is `earlier`.
    pub fn step_back(&mut self, later: &PayerHeader, earlier: &PayerHeader) {
        self.uncounted.push_back(Duration::from_millis(later.part.elapsed));
        let in_doubt = if later.length == 0 || earlier.length == 0 { 0 } else { IN_DOUBT };
        let certain = self.uncounted.drain(..self.uncounted.len().saturating_sub(in_doubt));
        self.counted = certain.fold(self.counted, Duration::saturating_add);
    }
}
