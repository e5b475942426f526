//! How old keys are (rule T6). They have two ages, and only the lesser counts.
//!
//! - The log's **beats** bound the real time from below, whatever any clock or thief says.
//! - **Running time** stands still while no gateway of the account runs, since no application can
//!   learn an outcome then. A thief can forge it, but that only leaves the beats to decide.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Beat, Block, PayerHeader, Timestamp};

use crate::window::WINDOW;

/// The most by which running time grows between two readings of the monotonic clock. A longer step
/// is a pause of the process or a leap of that clock.
pub const LONGEST_STEP: Duration = Duration::from_secs(20);

/// What is known of the age of a batch, which holds for all earlier ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Age {
    /// Gateways have run for at least this long since it was answered.
    pub running: Duration,
    /// Its block has at most this beat.
    pub beat: Beat,
    /// What a folder from before protocol 5 has brought along, since there were no beats then.
    pub head_start: HeadStart,
}

/// How old a batch was when an earlier release last ran on its folder. Only beats add to that.
/// That release believed every leap of its clock, so the earlier log's minutes must agree. Both can
/// have been wrong, so it counts only once the gateway's operator has confirmed them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeadStart {
    /// For how long that release had run since it read the batch.
    pub span: Duration,
    /// The log had at most this beat when that release stopped. It may have run beyond the
    /// cut-over, so no beat adds to `span` until this is known.
    pub until: Option<Beat>,
    /// It had counted by this time of the earlier log, if that had a time.
    pub counted_by: Option<Timestamp>,
}

impl Age {
    /// That of a batch in `block` which has just been read.
    pub fn of(block: &Block, running: Duration) -> Self {
        Self { running, beat: block.beat(), head_start: HeadStart::default() }
    }

    /// What it is once this folder has run for `span` more.
    pub fn after(self, span: Duration) -> Self {
        Self { running: self.running.saturating_add(span), ..self }
    }

    /// The lesser of its two ages, if the log has reached the beat `proven`. The batch's own beat
    /// may have been about to end, and so does not count. The earlier log ended at `cut_over_at`.
    pub(super) fn least(self, proven: Beat, cut_over_at: Timestamp) -> Duration {
        let since = |beat: Beat| {
            let beats = proven.0.saturating_sub(beat.0).saturating_sub(1);
            Beat::LENGTH.saturating_mul(beats.try_into().unwrap_or(u32::MAX))
        };
        let (HeadStart { span, until, counted_by }, by_beats) = (self.head_start, since(self.beat));
        let by_folder = span.saturating_add(until.map(since).unwrap_or_default());
        let in_earlier_log = counted_by.map(|it| cut_over_at.since(it)).unwrap_or_default();
        let by_log = in_earlier_log.saturating_add(by_beats);
        self.running.min(by_beats.max(by_folder.min(by_log)))
    }
}

/// The running time since a batch was answered, found by walking the chain backwards and adding up
/// what later batches give as `elapsed`.
///
/// The next [`WINDOW`] batches do not count, since they may have been signed before it was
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
        let in_doubt = if later.length == 0 || earlier.length == 0 { 0 } else { WINDOW };
        let certain = self.uncounted.drain(..self.uncounted.len().saturating_sub(in_doubt));
        self.counted = certain.fold(self.counted, Duration::saturating_add);
    }
}
