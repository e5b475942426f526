//! The requests that wait for a validator to read its stream.
//!
//! The queue has no limit of its own. All that is in it is also owed by the validator, and so is bounded
//! by the pipeline. That holds only because an answer to what is still here counts as a lie: otherwise a
//! validator that never reads could refuse everything, and have it queued again and again.

use std::collections::BTreeMap;
use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::{Stream, StreamExt};
use parking_lot::Mutex;
use tidelog_api::SubmitRequest;

/// Dropping it frees the requests, even if the connection still holds the other end.
pub struct Unsent {
    /// By their first numbers.
    requests: Arc<Mutex<BTreeMap<u64, SubmitRequest>>>,
    order: UnboundedSender<u64>,
}

impl Unsent {
    /// An empty queue, and the stream that takes from it.
    pub fn new() -> (Self, impl Stream<Item = SubmitRequest> + Send + 'static) {
        let (order, firsts) = unbounded();
        let queue = Self { requests: Arc::default(), order };
        let requests = Arc::downgrade(&queue.requests);
        let take = move |first| ready(requests.upgrade().and_then(|it| it.lock().remove(&first)));
        (queue, firsts.filter_map(take))
    }

    /// Adds a request, none of whose numbers is in the queue.
    pub fn push(&self, request: SubmitRequest) {
        let first = request.first;
        self.requests.lock().insert(first, request);
        let _ = self.order.unbounded_send(first);
    }

    /// Whether any of `numbers` has not left yet.
    pub fn overlaps(&self, numbers: &Range<u64>) -> bool {
        let requests = self.requests.lock();
        let last = requests.range(..numbers.end).next_back();
        last.is_some_and(|(first, it)| first + it.transactions.len() as u64 > numbers.start)
    }
}
