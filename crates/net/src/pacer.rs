//! [`Pacing`] on the real clock, shared by the connections and by those who send.

use std::mem;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::pacing::{Pacing, Stamp};

type Rewrite = Box<dyn Fn(&mut Stamp) + Send + Sync>;

pub(crate) struct Pacer {
    machine: Mutex<Pacing>,
    start: Instant,
    woken: Notify,
    pub rewrite_stamps: OnceLock<Rewrite>,
    /// Set only by a test's liar.
    pub is_ignored: AtomicBool,
}

impl Pacer {
    pub fn new() -> Self {
        let machine = Mutex::new(Pacing::default());
        let (start, woken) = (Instant::now(), Notify::new());
        Self { machine, start, woken, rewrite_stamps: OnceLock::new(), is_ignored: false.into() }
    }

    /// Calls the machine, with the time. The lock keeps that from running backwards.
    pub fn with<T>(&self, call: impl FnOnce(&mut Pacing, Duration) -> T) -> T {
        let mut machine = self.machine.lock();
        call(&mut machine, self.start.elapsed())
    }

    /// Waits until so many `bytes` of control messages or chunks may leave.
    pub async fn turn(&self, bytes: usize, is_chunk: bool) {
        let (mut now, mut start, mut paused_for) =
            self.with(|it, now| (now, it.book(now, bytes, is_chunk), it.paused_for()));
        while start > now && !self.is_ignored.load(Relaxed) {
            sleep_until(self.start + start).await;
            now = start;
            if is_chunk {
                let before = mem::replace(&mut paused_for, self.with(|it, _| it.paused_for()));
                start += paused_for - before;
            }
        }
    }

    /// Asks for a poll.
    pub fn wake(&self) {
        self.woken.notify_one();
    }

    /// Waits until the `deadline`, or until somebody asks for a poll.
    pub async fn sleep_until(&self, deadline: Duration) {
        let _ = timeout_at(self.start + deadline, self.woken.notified()).await;
    }
}
