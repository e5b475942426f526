//! Back-pressure: how many bytes each stream may have waiting for a batch (rule D5).
//!
//! The pending queue has a limit, which follows what the lane can disperse. All streams are told
//! the same [`Window`]: the part of that limit which the busiest of them has been using. Lighter
//! streams leave theirs unused, and one that grows makes everybody's shrink. So the windows in use
//! add up to the limit however many streams there are, and heavy streams get equal shares.
//!
//! A window is advice. Beyond the limit, the orderer refuses the clients that have more than their share.

use std::collections::HashMap;
use std::time::Duration;

use tidelog_api::{State, Status, Window};

/// How often streams are told their window. They take a long silence to mean that we are frozen.
pub const WINDOW_EVERY: Duration = Duration::from_millis(250);
/// The part of the queue's limit that windows fill. The rest is for streams that start together.
const FILLED: f64 = 0.75;
/// The lane has room to spare only while its queue stays under this part of the limit.
const KEEPING_UP: f64 = 0.5;
/// Nor does it have any when the log has not moved for this long.
const STALLED_MS: u64 = 2000;

/// What the streams have been asking of the lane.
pub struct Demand {
    /// The bytes accepted from each stream since the last window.
    accepted: HashMap<u64, usize>,
    /// The busiest stream's part of them, when there last were any.
    share: f64,
    /// The longest that the queue has been, fading over about a second.
    peak: usize,
}

impl Demand {
    pub fn new() -> Self {
        Self { accepted: HashMap::new(), share: 1.0, peak: 0 }
    }

    /// So many `bytes` are waiting now.
    pub fn on_queued(&mut self, bytes: usize) {
        self.peak = self.peak.max(bytes);
    }

    pub fn on_accepted(&mut self, stream: u64, bytes: usize) {
        *self.accepted.entry(stream).or_default() += bytes;
    }

    /// The window for the next [`WINDOW_EVERY`].
    pub fn window(&mut self, status: &Status) -> Window {
        let accepted = std::mem::take(&mut self.accepted);
        if let Some(most) = accepted.values().max() {
            self.share = *most as f64 / accepted.values().sum::<usize>() as f64;
        }
        self.peak = (self.peak * 3 / 4).max(status.queued_bytes as usize);
        if status.state() != State::Voting {
            return Window::default();
        }
        let limit = status.queue_limit_bytes as f64;
        let unused = KEEPING_UP * limit - self.peak as f64;
        let spare = if status.stalled_ms < STALLED_MS { unused } else { 0.0 };
        Window {
            bytes: (FILLED * limit * self.share).ceil() as u64,
            spare_bytes: (spare * self.share).max(0.0) as u64,
            link_bytes_per_s: status.link_bytes_per_s,
        }
    }
}
