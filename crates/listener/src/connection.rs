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
use crate::holding::Holding;
use crate::input::Input;

/// How long a client may leave an answer untaken, or an upload stalled.
pub const TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that has carried several requests counts as used for this long after each. Its next
/// request may be on its way, and its caller would only connect again.
const STILL_USED: Duration = Duration::from_secs(1);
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
    /// Has it closed once its requests are answered.
    pub retired: Notify,
    activity: Mutex<Activity>,
    closed: Notify,
}

struct Activity {
    requests: HashMap<u64, Progress>,
    next_id: u64,
    last_used: Instant,
    /// That of the client against whose share it counts.
    holding: Option<Arc<Mutex<Holding>>>,
}

impl Activity {
    /// `None` while it has a request open.
    fn unused_from(&self) -> Option<Instant> {
        let grace = if self.next_id > 1 { STILL_USED } else { Duration::ZERO };
        self.requests.is_empty().then(|| self.last_used + grace)
    }
}

/// How many pieces of an answer wait to be written, and since when none has been.
struct Progress {
    pieces: usize,
    since: Instant,
}

impl Connection {
    pub fn new(number: u64, source: IpAddr) -> Arc<Self> {
        let activity = Activity {
            requests: HashMap::new(),
            next_id: 0,
            last_used: Instant::now(),
            holding: None,
        };
        Arc::new(Self {
            number,
            source,
            spare_requests: Budget::new(SPARE_REQUESTS),
            spare_bytes: Budget::new(SPARE_BYTES),
            input: Arc::default(),
            shared_pieces: Arc::new(Semaphore::new(SHARED_PIECES)),
            activity: Mutex::new(activity),
            retired: Notify::new(),
            closed: Notify::new(),
        })
    }

    pub fn close(&self) {
        self.closed.notify_one();
    }

    /// Counts it against the client that has this `holding`, or against none.
    pub fn move_to(&self, holding: Option<Arc<Mutex<Holding>>>) {
        let mut activity = self.activity.lock();
        if let Some(former) = std::mem::replace(&mut activity.holding, holding) {
            let mut former = former.lock();
            former.set_idle(self.number, activity.unused_from(), None);
            former.remove(self.number);
        }
        if let Some(holding) = &activity.holding {
            let mut holding = holding.lock();
            holding.add(self.number);
            holding.set_idle(self.number, None, activity.unused_from());
        }
    }

    pub fn begin_request(self: &Arc<Self>) -> OpenRequest {
        let id = self.change_requests(|activity| {
            let id = activity.next_id;
            activity.next_id += 1;
            activity.requests.insert(id, Progress { pieces: 0, since: Instant::now() });
            id
        });
        OpenRequest { connection: self.clone(), id }
    }

    fn change_requests<T>(&self, change: impl FnOnce(&mut Activity) -> T) -> T {
        let mut activity = self.activity.lock();
        let (before, result) = (activity.unused_from(), change(&mut activity));
        activity.last_used = Instant::now();
        let after = activity.unused_from();
        if let Some(holding) = activity.holding.as_ref().filter(|_| before != after) {
            holding.lock().set_idle(self.number, before, after);
        }
        result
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
        self.connection.change_requests(|it| it.requests.remove(&self.id));
    }
}
