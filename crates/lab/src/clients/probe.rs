//! Questions that are put to a node again and again: current reads, and its status.

use std::time::Duration;

use futures::StreamExt;
use tidelog_client::{Client, Error, Read, State};
use tidelog_core::{Position, Slot};
use tokio::time::timeout;

use super::Scene;
use super::tally::{next_second_ms, second};
use super::traffic::poisson;
use crate::record::{CurrentRead, Status, grown};
use crate::scenario::Node;

/// A current read that takes longer counts as not answered.
const CURRENT_READ_LIMIT: Duration = Duration::from_secs(5);

/// Asks `node` for current reads throughout the load, each on time however slow the last one is.
pub async fn current_reads(scene: &Scene, node: Node, client: Client, reader: usize, per_s: f64) {
    let scenario = &scene.stage.scenario;
    let verify = scenario.readers[reader].verify;
    let rng = scenario.rng(&format!("reader {reader} at node {node}"));
    futures::stream::iter(poisson(rng, per_s, 0.0..scenario.length.as_secs_f64()))
        .then(|ms| scene.sleep_until(ms))
        .for_each_concurrent(None, |()| current_read(scene, node, &client, verify))
        .await;
}

/// Asks `node` for the newest slot that is known to be saved, as a current read. With `verify`, an
/// answer counts only once the library has verified that slot and the proof of being current.
pub async fn current_read(scene: &Scene, node: Node, client: &Client, verify: bool) {
    let saved_end = scene.tally.lock().saved_end;
    let asked_ms = scene.now_ms();
    let from = Position { slot: saved_end.minus(1), index: 0 };
    let read = Read { from, limit: Some(1), current: true, verify, ..Read::default() };
    let served_end = match timeout(CURRENT_READ_LIMIT, client.read(read).next()).await {
        Ok(Some(Err(error @ Error::FalseAnswer { .. }))) => {
            scene.reader_failed(node, &error);
            None
        }
        // A node that has nothing to show for its word is not taken at it.
        Ok(Some(Ok(page))) if page.current && page.slots.is_empty() => {
            Some(page.retrieved.min(from.slot))
        }
        Ok(Some(Ok(page))) if page.current => Some(page.retrieved),
        _ => None,
    };
    let read = CurrentRead { asked_ms, saved_end, served_end };
    scene.tally.lock().seen.current_reads.entry(node).or_default().push(read);
}

/// Asks a liar for a current read every second, so that it has a client to cheat. No answer counts.
pub async fn visits(scene: &Scene, client: Client) {
    loop {
        scene.sleep_until(next_second_ms(scene.now_ms())).await;
        let read = Read { limit: Some(1), current: true, verify: false, ..Read::default() };
        let _ = timeout(CURRENT_READ_LIMIT, client.read(read).next()).await;
    }
}

/// Asks `node` for its status at the start of every second, for ever. A late answer counts for the
/// second in which it comes.
pub async fn statuses(scene: &Scene, node: Node, client: Client) {
    let mut next_ms = 0;
    loop {
        scene.sleep_until(next_ms).await;
        let answer = client.status(client.home()).await.ok();
        // Until it has opened its disk, a node knows nothing of its own progress.
        let status =
            answer.filter(|status| status.state() != State::Starting).map(|status| Status {
                ordered: Slot(status.ordered),
                retrieved: Slot(status.retrieved),
                read_kb: status.bytes_read / 1000,
                invalid_batches: status.invalid_batches,
                unrestored: status.unrestored_slots,
            });
        let now_ms = scene.now_ms();
        *grown(scene.tally.lock().seen.statuses.entry(node).or_default(), second(now_ms)) = status;
        next_ms = next_second_ms(now_ms);
    }
}
