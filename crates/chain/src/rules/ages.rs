//! How old keys are (rule T6). They have two ages, and only the lesser counts.
//!
//! - The log's **beats** bound the real time from below, whatever any clock or thief says.
//! - **Running time** stands still while no gateway of the account runs, since no application can
//!   learn an outcome then. A thief can forge it, but that only leaves the beats to decide.

use std::collections::VecDeque;
use std::time::Duration;

use tidelog_core::{Beat, Block, PayerHeader};

/// The most batches that a writer has unanswered. Every copy relies on all others keeping to it.
pub const WINDOW: usize = 32;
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
    /// If it is from before protocol 5, which had no beats: for how long this folder has run since
    /// it read the batch.
    pub watched: Option<Duration>,
}

impl Age {
    /// That of a batch in `block` which has just been read.
    pub fn of(block: &Block, running: Duration) -> Self {
        let watched = block.timing.is_none().then_some(Duration::ZERO);
        Self { running, beat: block.beat(), watched }
    }

    /// What it is once this folder has run for `span` more.
    pub fn after(self, span: Duration) -> Self {
        let watched = self.watched.map(|it| it.saturating_add(span));
        Self { running: self.running.saturating_add(span), watched, ..self }
    }

    /// The lesser of its two ages, if the log has reached the beat `proven`. The batch's own beat
    /// may have been about to end, and so does not count.
    pub(super) fn least(self, proven: Beat) -> Duration {
        let beats = proven.0.saturating_sub(self.beat.0).saturating_sub(1);
        let by_beats = Beat::LENGTH.saturating_mul(beats.try_into().unwrap_or(u32::MAX));
        self.running.min(by_beats.max(self.watched.unwrap_or_default()))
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
