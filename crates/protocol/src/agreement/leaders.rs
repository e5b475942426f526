//! Who should lead, and who should not (rule V4). All of it is one validator's opinion: it shapes
//! the cuts that it proposes and when it gives up on a view, and never what is true.
//!
//! A leader's tenure lasts as long as it is among the best placed and delivers what its place
//! promises. One that fails or dawdles is barred, for twice as long each time.

use std::time::Duration;

use tidelog_core::{Thresholds, ValidatorId};

use crate::context::Context;

const FIRST_BAR: Duration = Duration::from_secs(10);
const LONGEST_BAR: Duration = Duration::from_secs(600);
/// A leader is barred once every block for this long has been late.
const DAWDLING: Duration = Duration::from_secs(4);
/// Validators whose distances from here differ by less may well share a site.
const SAME_SITE: Duration = Duration::from_millis(40);
/// Room for disks, processors and jitter, on top of what the round trips explain.
pub(super) const SLACK: Duration = Duration::from_millis(350);

/// The runners of an instance's two led views.
pub type Leaders = [ValidatorId; 2];

/// Those of the first W instances.
pub(super) const FIRST_LEADERS: Leaders = [ValidatorId(0), ValidatorId(1)];

pub(super) struct Reputation {
    /// Until when each validator is barred, and for how long it was last time.
    bars: Vec<(Duration, Duration)>,
    /// The leader whose blocks have all been late, and since when.
    late: Option<(ValidatorId, Duration)>,
}

impl Reputation {
    pub fn new(thresholds: Thresholds) -> Self {
        Self { bars: vec![Default::default(); thresholds.n], late: None }
    }

    pub fn is_barred(&self, cx: &Context, leader: ValidatorId) -> bool {
        cx.now < self.bars[leader.index()].0
    }

    /// Returns whether the bar is new.
    pub fn bar(&mut self, cx: &Context, leader: ValidatorId, why: &str) -> bool {
        let (until, length) = &mut self.bars[leader.index()];
        let new = cx.now >= *until;
        if new {
            let forgiven = cx.now > *until + LONGEST_BAR / 2;
            *length =
                if forgiven { FIRST_BAR } else { (*length * 2).clamp(FIRST_BAR, LONGEST_BAR) };
            *until = cx.now + *length;
            tracing::info!(%leader, "passing over a leader for {} s: {why}", length.as_secs());
        }
        new
    }

    /// Notes that `leader` took `delay` to order a certificate that this validator had seen.
    pub fn on_ordered(&mut self, cx: &Context, leader: ValidatorId, delay: Duration) {
        let own = cx.links.reach();
        let reach = cx.links.reach_of(leader, cx.now).unwrap_or(own).min(own * 2);
        let promised = 2 * SLACK + cx.block_interval() + 3 * reach + cx.links.round_trip(leader);
        match self.late {
            _ if delay <= promised => self.late = None,
            Some((late, since)) if late == leader => {
                if cx.now >= since + DAWDLING {
                    self.late = None;
                    self.bar(cx, leader, "its blocks are late");
                }
            }
            _ => self.late = Some((leader, cx.now)),
        }
    }

    /// The two validators with the shortest round trips to a quorum. The incumbent stays unless
    /// another is clearly better.
    pub fn nominate(&self, cx: &Context, incumbent: ValidatorId) -> Leaders {
        let rank = |id: &ValidatorId| {
            let reach = if *id == cx.me {
                Some(cx.links.reach_as_leader())
            } else {
                cx.links.reach_of(*id, cx.now)
            };
            let handicap = |reach: Duration| match *id == incumbent {
                true => reach,
                false => reach * 5 / 4 + Duration::from_millis(10),
            };
            let unfit = self.is_barred(cx, *id) || !cx.listens_to(*id);
            (unfit, reach.map_or(Duration::MAX, handicap))
        };
        let first = cx.thresholds.validators().min_by_key(rank).unwrap_or(cx.me);
        // A site may fail as a whole, and the second leads only until better ones are named.
        let is_neighbour =
            |id| cx.links.round_trip(id).abs_diff(cx.links.round_trip(first)) < SAME_SITE;
        let second = cx.thresholds.validators().filter(|id| *id != first).min_by_key(|id| {
            let (unfit, reach) = rank(id);
            (unfit, if is_neighbour(*id) { reach.saturating_mul(2) } else { reach })
        });
        [first, second.unwrap_or(cx.me)]
    }
}
