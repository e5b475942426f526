//! One connection: its open requests, and the reasons for which it is closed.
//!
//! It is closed when an answer has waited [`TIMEOUT`] for its reader to take a piece, when it has
//! been a stranger with no request for as long, and when the access list evicts it.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};

use crate::budget::Budget;
use crate::input::Input;

/// How long a client may leave an answer untaken, or an upload stalled.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// Pieces of answers that may wait for the socket, besides one for each answer.
const SHARED_PIECES: usize = 16;
/// Open requests that no client is charged for, and the bytes of their answers.
const SPARE_REQUESTS: usize = 8;
const SPARE_BYTES: usize = 64 << 10;

pub struct Connection {
    /// It counts up as connections are accepted.
    pub number: u64,
    pub source: IpAddr,
    /// For the requests of strangers, and those of a client that is over its limit. They get only
    /// probes, public files and refusals.
    pub spare_requests: Arc<Budget>,
    pub spare_bytes: Arc<Budget>,
    pub input: Arc<Input>,
    pub shared_pieces: Arc<Semaphore>,
    activity: Mutex<Activity>,
    closed: Notify,
}

struct Activity {
    requests: HashMap<u64, Progress>,
    next_id: u64,
    last_used: Instant,
}

/// How many pieces of an answer wait to be written, and since when none has been.
struct Progress {
    pieces: usize,
    since: Instant,
}

impl Connection {
    pub fn new(number: u64, source: IpAddr) -> Arc<Self> {
        let activity = Activity { requests: HashMap::new(), next_id: 0, last_used: Instant::now() };
        Arc::new(Self {
            number,
            source,
            spare_requests: Budget::new(SPARE_REQUESTS),
            spare_bytes: Budget::new(SPARE_BYTES),
            input: Arc::default(),
            shared_pieces: Arc::new(Semaphore::new(SHARED_PIECES)),
            activity: Mutex::new(activity),
            closed: Notify::new(),
        })
    }

    pub fn close(&self) {
        self.closed.notify_one();
    }

    /// Whether it has a request open, and when one last began or ended.
    pub fn usage(&self) -> (bool, Instant) {
        let activity = self.activity.lock();
        (!activity.requests.is_empty(), activity.last_used)
    }

    pub fn begin_request(self: &Arc<Self>) -> OpenRequest {
        let (now, mut activity) = (Instant::now(), self.activity.lock());
        let id = activity.next_id;
        (activity.next_id, activity.last_used) = (id + 1, now);
        activity.requests.insert(id, Progress { pieces: 0, since: now });
        OpenRequest { connection: self.clone(), id }
    }

    /// Completes once [`Self::close`] has been called.
    pub async fn closed(&self) {
        self.closed.notified().await;
    }

    pub fn has_timed_out(&self) -> bool {
        let Activity { requests, last_used, .. } = &*self.activity.lock();
        if requests.is_empty() {
            return self.input.is_stranger() && last_used.elapsed() > TIMEOUT;
        }
        requests.values().any(|answer| answer.pieces > 0 && answer.since.elapsed() > TIMEOUT)
    }
}

/// A request whose answer is not yet written to the socket or dropped.
pub struct OpenRequest {
    pub connection: Arc<Connection>,
    id: u64,
}

impl OpenRequest {
    pub fn piece_queued(&self) {
        self.update(|answer| {
            if answer.pieces == 0 {
                answer.since = Instant::now();
            }
            answer.pieces += 1;
        });
    }

    pub fn piece_written(&self) {
        self.update(|answer| {
            *answer = Progress { pieces: answer.pieces - 1, since: Instant::now() }
        });
    }

    fn update(&self, change: impl FnOnce(&mut Progress)) {
        self.connection.activity.lock().requests.entry(self.id).and_modify(change);
    }
}

impl Drop for OpenRequest {
    fn drop(&mut self) {
        let mut activity = self.connection.activity.lock();
        activity.requests.remove(&self.id);
        activity.last_used = Instant::now();
    }
}
