//! Back-pressure: how many bytes each stream may have waiting for a batch (rule D5).
//!
//! The pending queue has a limit, which follows what the lane can disperse. All streams are told
//! the same [`Window`]: the part of that limit which the busiest of them has been using. Lighter
//! streams leave theirs unused, and one that grows makes everybody's shrink. So the windows in use
//! add up to the limit however many streams there are, and heavy streams get equal shares.
//!
//! A window is advice. When the queue is full, a client that holds more than its part is refused.

use std::collections::HashMap;
use std::time::Duration;

use tidelog_api::{Overview, State, Status, Window};

/// How often streams are told their window. They take a long silence to mean that we are frozen.
pub const WINDOW_EVERY: Duration = Duration::from_millis(250);
/// The part of the queue's limit that windows fill. The rest is for streams that start together.
const FILLED: f64 = 0.75;
/// The lane has room to spare only while its queue stays under this part of the limit.
const KEEPING_UP: f64 = 0.5;
/// Nor does it have any when the log has not moved for this long.
const STALLED_MS: u64 = 2000;
/// Nor if its link carries this many times less than the median one: votes need what is left of it.
/// Estimates of equal links differ by less.
const THIN: u64 = 2;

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
    pub fn window(&mut self, overview: &Overview) -> Window {
        let Some(status) = overview.own_status() else { return Window::default() };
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
        let takes_guests = status.stalled_ms < STALLED_MS && !is_thin(status, overview);
        let spare = if takes_guests { unused } else { 0.0 };
        Window {
            bytes: (FILLED * limit * self.share).ceil() as u64,
            spare_bytes: (spare * self.share).max(0.0) as u64,
        }
    }
}

/// Whether this validator's link is much thinner than what its peers say of theirs. While it has a
/// quorum, liars are under half of those, so the median lies between two honest figures.
fn is_thin(own: &Status, overview: &Overview) -> bool {
    let connected = overview.members.iter().filter(|member| member.connected);
    let mut links =
        Vec::from_iter(connected.filter_map(|it| Some(it.status.as_ref()?.link_bytes_per_s)));
    links.sort_unstable();
    links.get(links.len() / 2).is_some_and(|median| own.link_bytes_per_s < median / THIN)
}

#[cfg(test)]
mod tests {
    use tidelog_api::Member;

    use super::*;

    /// Whether the first of validators with these `links` has room to spare.
    fn has_room_to_spare(links: [u64; 7]) -> bool {
        let member = |link_bytes_per_s| {
            let (state, queue_limit_bytes) = (State::Voting.into(), 1000);
            let status = Status { state, queue_limit_bytes, link_bytes_per_s, ..Status::default() };
            Member { connected: true, status: Some(status), ..Member::default() }
        };
        let overview = Overview { members: links.map(member).into(), ..Overview::default() };
        Demand::new().window(&overview).spare_bytes > 0
    }

    #[test]
    fn a_thin_link_has_no_room_to_spare_and_liars_cannot_say_which_is_thin() {
        assert!(!has_room_to_spare([10, 200, 200, 200, 200, 0, 0]));
        assert!(has_room_to_spare([150, 200, 200, 200, 200, u64::MAX, u64::MAX]));
    }
}
