//! When to give up on a led view (rules V2 and V3). With no patience at all, what remains is the
//! asynchronous protocol.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use tidelog_core::{BlockNumber, FullBlock, Tip, ValidatorId, ValidatorSet, View};

use super::leaders::SLACK;
use crate::context::Context;
use crate::lane::{LaneMessage, Lanes};

/// Patience doubles with each view that fails, up to this often, in case everything is slow.
const MOST_DOUBLINGS: u32 = 2;
/// It halves again after this many blocks.
const BLOCKS_TO_RECOVER: u32 = 8;

/// About this many validators forward a certificate each time. In a stall every certificate is late
/// everywhere, and all forwarding all of them would bury the leaders.
const FORWARDERS: usize = 16;

#[derive(Default)]
pub(super) struct Patience {
    /// The view that the next block waits for, and since when.
    waiting: Option<((BlockNumber, View), Duration)>,
    /// In blocks: how far from its usual length the patience is.
    strain: u32,
    /// Each lane's oldest unordered certificate.
    unordered: BTreeMap<ValidatorId, Unordered>,
}

struct Unordered {
    tip: Tip,
    since: Duration,
    /// When it was first and last due to be forwarded to the leaders.
    forwarded: Option<(Duration, Duration)>,
    /// Whether this validator has done that itself. Its owner may have shown it to nobody else.
    sent: bool,
    /// How many blocks have left it out although the leaders must have had it.
    left_out: u64,
}

impl Patience {
    /// A block takes a well-placed leader three round trips to a quorum. The block interval grows
    /// with n, as does the cost of giving up for nothing.
    fn length(&self, cx: &Context) -> Duration {
        let usual = SLACK + 3 * cx.block_interval() + 3 * cx.links.reach();
        let usual = cx.tuning.patience_ms.map_or(usual, |ms| Duration::from_millis(ms.into()));
        usual * 2u32.pow(self.strain.div_ceil(BLOCKS_TO_RECOVER))
    }

    /// Whether it has run out for `view`, the one that the next block waits for, if any does.
    pub fn is_over(&mut self, cx: &mut Context, view: Option<(BlockNumber, View)>) -> bool {
        let kept = self.waiting.filter(|(waited_for, _)| Some(*waited_for) == view);
        self.waiting = kept.or(view.map(|view| (view, cx.now)));
        self.waiting.is_some_and(|(_, since)| cx.reached(since + self.length(cx)))
    }

    pub fn on_failure(&mut self) {
        self.strain = (self.strain + BLOCKS_TO_RECOVER).min(MOST_DOUBLINGS * BLOCKS_TO_RECOVER);
    }

    /// Returns the longest that a certificate which `block` orders had been waiting. A block that
    /// the cluster has long passed is not news, and says nothing about its leader.
    pub fn on_block(&mut self, cx: &Context, block: &FullBlock, is_news: bool) -> Option<Duration> {
        let length = self.length(cx).max(SLACK);
        for it in self.unordered.values_mut().filter(|_| is_news) {
            it.left_out +=
                u64::from(it.forwarded.is_some_and(|(first, _)| cx.now >= first + length / 2));
        }
        self.strain = self.strain.saturating_sub(1);
        let ordered =
            self.unordered.extract_if(.., |lane, it| it.tip.id() <= block.tips[lane.index()].id());
        ordered.map(|(_, it)| cx.now.saturating_sub(it.since)).max().filter(|_| is_news)
    }

    /// Forwards the certificates that stay unordered to `leaders`, who may simply lack them.
    pub fn watch_lanes(&mut self, cx: &mut Context, lanes: &mut Lanes, leaders: &ValidatorSet) {
        self.unordered
            .retain(|lane, it| lanes.claim(*lane).is_some_and(|tip| tip.id() >= it.tip.id()));
        for tip in lanes.claimed() {
            self.unordered.entry(tip.lane).or_insert(Unordered {
                tip: *tip,
                since: cx.now,
                forwarded: None,
                sent: false,
                left_out: 0,
            });
        }
        let length = self.length(cx).max(SLACK);
        let mut due = ValidatorSet::default();
        for (lane, it) in &mut self.unordered {
            let (first, last) = it.forwarded.unwrap_or((cx.now, it.since));
            if cx.reached(last + length) {
                it.forwarded = Some((first, cx.now));
                let drawn = cx.rng.random_range(0..cx.thresholds.n) < FORWARDERS;
                if drawn || *lane == cx.me || it.left_out > cx.window() {
                    due.insert(*lane);
                    if !std::mem::replace(&mut it.sent, true) {
                        (it.forwarded, it.left_out) = (Some((cx.now, cx.now)), 0);
                    }
                }
            }
        }
        if !due.is_empty() {
            for certificate in lanes.certified(cx, &due).1 {
                cx.send_to(leaders.clone(), LaneMessage::Certified(certificate));
            }
        }
    }

    /// Whether a forwarded certificate is left out of more blocks than were under way before.
    pub fn sees_censorship(&self, cx: &Context) -> bool {
        self.unordered.values().any(|it| it.sent && it.left_out > cx.window())
    }
}
