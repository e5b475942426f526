//! Which of a node's new connections count against it.
//!
//! A validator counts every connection that replaces an earlier one. Some of those the scenario
//! forced, by stopping a process. Each stop excuses one connection on each channel of each pair that
//! it parted, and no more, so a node that goes on reconnecting to a restarted peer is still seen.
//! Cuts and throttles excuse nothing: both ends were running.

use std::collections::BTreeSet;

use super::{Run, Window};
use crate::record::{Mark, Reconnects, Stop};
use crate::scenario::Node;

/// A short pause breaks no connection, so its excuse must lapse. A kill always breaks them all.
const SECONDS_AFTER_A_PAUSE: f64 = 10.0;

impl Run {
    /// The connections to running peers that `node` made again in `window`.
    pub(super) fn reconnects(&self, node: Node, window: Window) -> Option<u64> {
        let (mut used, mut total) = (BTreeSet::new(), 0);
        for made in &self.scraped(node)?.reconnects {
            let marks = self.setting().marks.iter().enumerate();
            let excused = marks
                .filter(|(_, mark)| explains(mark, node, made))
                .filter(|(index, _)| used.insert((*index, made.peer, &made.channel)))
                .take(made.count as usize)
                .count();
            if window.contains(made.second) {
                total += made.count - excused as u64;
            }
        }
        Some(total)
    }
}

fn explains(mark: &Mark, node: Node, made: &Reconnects) -> bool {
    // A late scrape puts a connection in the second before its own.
    let since_restart = (made.second + 1) as f64 - mark.until.floor();
    let struck = |node| mark.nodes.contains(&node);
    match mark.stop {
        // The first connections of a node's own new process are not counted in the first place.
        Some(Stop::Kill) => struck(made.peer) && since_restart >= 0.0,
        Some(Stop::Pause | Stop::Change) => {
            (struck(made.peer) || struck(node))
                && (0.0..=SECONDS_AFTER_A_PAUSE).contains(&since_restart)
        }
        None => false,
    }
}
