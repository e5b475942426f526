//! When one client's transactions are due.
//!
//! The load is an open loop: these times are fixed beforehand, and nothing that the cluster does
//! can move them. Transactions that a client never gets to send count as never saved.

use std::iter::Peekable;

use super::Scene;
use super::traffic::{Arrival, Source};

/// A busy client hands over its transactions this often.
const GATHER_MS: u32 = 4;

/// The most that a client which has fallen behind makes at once.
pub const MAX_GATHERED_BYTES: usize = 1 << 20;

/// Hands out one client's transactions as they become due, and counts them as due.
pub struct Schedule<'a> {
    scene: &'a Scene,
    /// The client's group in the record.
    pub group: usize,
    arrivals: Peekable<Box<dyn Iterator<Item = Arrival> + Send>>,
    rested_ms: u32,
}

impl<'a> Schedule<'a> {
    pub fn new(scene: &'a Scene, source: Source) -> Self {
        let scenario = &scene.stage.scenario;
        let group = scene.tally.lock().group(&source, &scenario.loads[source.load]);
        let arrivals: Box<dyn Iterator<Item = _> + Send> = Box::new(source.arrivals(scenario));
        Self { scene, group, arrivals: arrivals.peekable(), rested_ms: 0 }
    }

    /// Whether all transactions have been handed out.
    pub fn is_over(&mut self) -> bool {
        self.arrivals.peek().is_none()
    }

    /// Waits until some are due. Nothing is lost if this is dropped before it is ready.
    pub async fn next(&mut self) -> Option<Vec<Arrival>> {
        let wake_ms = self.arrivals.peek()?.label.due_ms.max(self.rested_ms);
        let slept = wake_ms >= self.scene.now_ms();
        self.scene.sleep_until(wake_ms).await;
        let now_ms = self.scene.now_ms();

        let (mut gathered, mut bytes) = (Vec::new(), 0);
        while bytes < MAX_GATHERED_BYTES
            && let Some(arrival) = self.arrivals.next_if(|next| next.label.due_ms <= now_ms)
        {
            bytes += arrival.bytes;
            gathered.push(arrival);
        }
        self.rested_ms = if bytes < MAX_GATHERED_BYTES { now_ms + GATHER_MS } else { 0 };
        let mut tally = self.scene.tally.lock();
        gathered.iter().for_each(|arrival| tally.due(self.group, arrival));
        if slept {
            tally.overslept(now_ms, now_ms.saturating_sub(wake_ms));
        }
        Some(gathered)
    }

    /// Counts those that were never handed out as due.
    pub fn finish(self) {
        let mut tally = self.scene.tally.lock();
        self.arrivals.for_each(|arrival| tally.due(self.group, &arrival));
    }
}
