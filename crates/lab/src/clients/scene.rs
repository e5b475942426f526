//! What one machine's clients and readers have in common: the cluster, the clock and the record.

use std::io::{IsTerminal, stderr};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tidelog_client::{Error, SlotContent};
use tidelog_core::{Slot, Timestamp};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::Accesses;
use super::parties::Opener;
use super::tally::Tally;
use super::traffic::Traffic;
use crate::scenario::{Node, Scenario};

/// Once the nodes have caught up, a follower of an honest node may go on for this long.
const GRACE: Duration = Duration::from_secs(240);
/// The same where a reader of the whole log begins only after the load, and so may never finish.
const GRACE_WITH_SHARDS: Duration = Duration::from_secs(45);
/// It stops sooner if it gets nothing for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

/// Wipes the line of progress from a terminal.
pub const CLEAR_LINE: &str = "\r\x1b[2K";

/// A running cluster, as one machine's clients find it.
pub struct Stage {
    /// What is run.
    pub scenario: Arc<Scenario>,
    /// When the load starts.
    pub start: Instant,
    /// How this machine's clients get to the nodes.
    pub accesses: Accesses,
    /// The nodes on this machine.
    pub local: Vec<Node>,
}

/// What all of this machine's clients and readers share.
pub struct Scene {
    pub stage: Stage,
    pub traffic: Arc<Traffic>,
    pub opener: Opener,
    pub tally: Mutex<Tally>,
}

impl Scene {
    pub fn now_ms(&self) -> u32 {
        self.stage.start.elapsed().as_millis() as u32
    }

    /// What the wall clock showed, or will show, when the load starts.
    pub fn start_time(&self) -> Timestamp {
        let (now, start) = (Instant::now(), self.stage.start);
        let wall = Timestamp::at(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        wall.plus(start.saturating_duration_since(now)).minus(now.saturating_duration_since(start))
    }

    pub async fn sleep_until(&self, ms: u32) {
        tokio::time::sleep_until(self.stage.start + Duration::from_millis(ms.into())).await;
    }

    /// The end of settling.
    pub fn deadline(&self) -> Instant {
        self.stage.start + self.stage.scenario.length + self.stage.scenario.settle
    }

    /// The nodes here that never lie, and do not leave.
    pub fn honest_here(&self) -> impl Iterator<Item = Node> {
        self.stage.local.iter().copied().filter(|node| self.stage.scenario.must_catch_up(*node))
    }

    pub fn fail(&self, failure: String) {
        self.say(&failure);
        self.tally.lock().seen.failures.push(failure);
    }

    /// `content` with its payments opened. One that was never sealed fails the run.
    pub fn opened(&self, mut content: SlotContent) -> SlotContent {
        if self.opener.open(&mut content) {
            self.fail(format!("slot {} has a payment in the clear", content.slot));
        }
        content
    }

    pub fn reader_failed(&self, node: Node, error: &Error) {
        if !self.stage.scenario.liars.contains(&node) {
            self.fail(format!("a reader of node {node}: {error}"));
        }
    }

    /// Prints a line that stays.
    pub fn say(&self, news: &str) {
        let clear = if stderr().is_terminal() { CLEAR_LINE } else { "" };
        eprintln!("{clear}{:>4} s  {news}", self.now_ms() / 1000);
    }

    /// Returns once the log's `end` is known, and a reader of `node` has `reached` it or had its time.
    pub async fn finished(
        &self,
        node: Node,
        mut end: watch::Receiver<Option<Slot>>,
        mut reached: watch::Receiver<Slot>,
    ) {
        let end = end.wait_for(Option::is_some).await.ok().and_then(|end| *end);
        if let Some(end) = end.filter(|_| self.stage.scenario.must_catch_up(node)) {
            // If it does not get there, the report says how much was covered.
            let has_shards = self.stage.scenario.membership.shards > 0;
            let latest = Instant::now() + if has_shards { GRACE_WITH_SHARDS } else { GRACE };
            while *reached.borrow_and_update() < end
                && Instant::now() < latest
                && let Ok(Ok(())) = timeout(STALL_TIMEOUT, reached.changed()).await
            {}
        }
    }
}
