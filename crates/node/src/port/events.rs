//! Hands each of the orderer's events to the part of the port that waits for it.

use std::sync::Arc;

use tidelog_protocol::Event;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender};

use super::carrying::Streams;
use super::order_acks::OrderAcks;

/// Runs until the orderer has gone. It waits for nobody, so signed batches and order acks are not held up while
/// the task for `submissions` loads its retry cache.
pub async fn route(
    mut events: UnboundedReceiver<Event>,
    acks: Arc<OrderAcks>,
    streams: Arc<Streams>,
    submissions: UnboundedSender<Event>,
) {
    while let Some(event) = events.recv().await {
        if let Event::Saved(proof) = &event {
            acks.learn(proof);
            streams.on_saved(proof);
        }
        match event {
            Event::Carried(stream, news) => streams.on_news(stream, news),
            // A payer can sign a batch that has the root of one of the validator's own.
            Event::Saved(proof) if !proof.header.is_plain() => {}
            // That task has gone only when the port is closing.
            event => drop(submissions.send(event)),
        }
    }
}
