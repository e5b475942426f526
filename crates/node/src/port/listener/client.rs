//! Who may do what, and how much of it. Every request that touches the log needs a [`Permit`].
//!
//! Each client has its own budget of everything that takes memory, so the port's total is bounded by
//! the list in its configuration, and no client can crowd out another.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Extensions;
use parking_lot::Mutex;
use tidelog_api::Window;
use tidelog_net::RateLimiter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::port::budget::{Budget, Charge};
use crate::port::rejection::Rejection;
use crate::port::{ClientEntry, Right};

const REQUESTS: u32 = 256;
/// The size of each of a client's budgets: for unread input, for messages, and for answers.
const BYTES: usize = 64 << 20;
/// Room for waiting HTTP/2 frames on all its connections together, which is about 16 MB.
const FRAMES: usize = 64 << 10;
/// The limit for all callers together, on an open port: one on loopback with no access list.
const OPEN_REQUESTS: u32 = 1024;
/// Their other budgets are this many times those of a listed client.
const OPEN_SHARES: usize = 4;
/// Transactions that one client may have waiting for their receipts. A few more are counted
/// for each run of them.
const UNANSWERED: usize = 2_000_000;
/// How far ahead of its rate a client may run.
const BURST: Duration = Duration::from_secs(1);

pub struct Client {
    entry: Mutex<Arc<ClientEntry>>,
    requests: Arc<Budget>,
    pub input: Arc<Budget>,
    pub frames: Arc<Budget>,
    messages: Arc<Budget>,
    answers: Arc<Budget>,
    unanswered: Arc<Semaphore>,
    submit_rate: RateLimiter,
    read_rate: RateLimiter,
    turn: tokio::sync::Mutex<()>,
}

impl Client {
    /// Without an entry, it stands for all callers.
    pub fn new(entry: Option<&ClientEntry>) -> Arc<Self> {
        let shares = if entry.is_some() { 1 } else { OPEN_SHARES };
        let entry = entry.cloned().unwrap_or_else(|| ClientEntry {
            name: "anonymous".into(),
            rights: vec![Right::Submit, Right::Read],
            requests: Some(OPEN_REQUESTS),
            ..ClientEntry::default()
        });
        Arc::new(Self {
            requests: Budget::new(request_limit(&entry)),
            input: Budget::new(shares * BYTES),
            frames: Budget::new(shares * FRAMES),
            messages: Budget::new(shares * BYTES),
            answers: Budget::new(shares * BYTES),
            unanswered: Arc::new(Semaphore::new(shares * UNANSWERED)),
            submit_rate: RateLimiter::new(BURST),
            read_rate: RateLimiter::new(BURST),
            turn: Default::default(),
            entry: Mutex::new(Arc::new(entry)),
        })
    }

    /// Takes on the limits of `new`, and keeps what is charged. It declines if a right would be
    /// lost, since rights are checked only when a stream opens.
    pub fn update(&self, new: Option<&ClientEntry>) -> bool {
        let Some(new) = new else { return true };
        let keeps_rights = self.entry().rights.iter().all(|right| new.rights.contains(right));
        if keeps_rights {
            self.requests.set_limit(request_limit(new));
            *self.entry.lock() = Arc::new(new.clone());
        }
        keeps_rights
    }

    pub fn request_limit(&self) -> usize {
        request_limit(&self.entry())
    }

    /// Charges one more open request, if there is room.
    pub fn admit(self: Arc<Self>) -> Result<(Permit, Charge), Rejection> {
        let charge = self.requests.try_charge(1);
        let charge = charge.ok_or_else(|| self.busy("has too many open requests"))?;
        Ok((Permit { client: self }, charge))
    }

    pub fn busy(&self, what: &str) -> Rejection {
        Rejection::Busy(format!("client \"{}\" {what}", self.entry().name))
    }

    fn entry(&self) -> Arc<ClientEntry> {
        self.entry.lock().clone()
    }
}

fn request_limit(entry: &ClientEntry) -> usize {
    entry.requests.unwrap_or(REQUESTS) as usize
}

/// Shows that a request was admitted, and gives access to the budgets of its client.
#[derive(Clone)]
pub struct Permit {
    client: Arc<Client>,
}

impl Permit {
    /// The permit that a request was given when it arrived, or why it has none.
    pub fn of(request: &Extensions) -> Result<Self, Rejection> {
        request.get().cloned().unwrap_or(Err(Rejection::Unknown))
    }

    /// The same permit, if its client has `right`.
    pub fn require(self, right: Right) -> Result<Self, Rejection> {
        let ClientEntry { name, rights, .. } = &*self.client.entry();
        if rights.contains(&right) {
            return Ok(self);
        }
        let verb = if right == Right::Submit { "submit" } else { "read" };
        Err(Rejection::Forbidden(format!("client \"{name}\" has no right to {verb}")))
    }

    /// Room for a message of `bytes` that is about to arrive.
    pub fn message(&self, bytes: usize) -> Result<Charge, Rejection> {
        let charge = self.client.messages.try_charge(bytes);
        charge.ok_or_else(|| self.client.busy("has too many bytes on their way in"))
    }

    /// The budget for its answers. A handler holds a charge while it builds a large one, and drops
    /// that as it hands the answer over, which is then charged by its real size.
    pub fn answers(&self) -> &Arc<Budget> {
        &self.client.answers
    }

    /// Room for `count` transactions of `bytes` in all, until they are answered.
    pub fn room(&self, count: u32, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let Client { unanswered, submit_rate, .. } = &*self.client;
        let over = |what| self.client.busy(what);
        let room = unanswered.clone().try_acquire_many_owned(count);
        let room = room.map_err(|_| over("has too many transactions waiting"))?;
        let entry = self.client.entry();
        let for_bytes = entry.submit_bytes_per_s.map(|rate| time_for(bytes, rate));
        let for_count = entry.submit_transactions_per_s.map(|rate| time_for(count as usize, rate));
        if for_bytes.max(for_count).is_some_and(|cost| !submit_rate.try_spend(cost)) {
            return Err(over("is above its rate of submission"));
        }
        Ok(room)
    }

    /// Counts a proof of `bytes` against the client's rate for the `right` by which it asked. The proof
    /// is not held back, since that would leave a client in doubt of what is saved. Its next request is.
    pub fn charge_proof(&self, right: Right, bytes: usize) {
        let (client, entry) = (&*self.client, self.client.entry());
        let (limiter, rate) = match right {
            Right::Submit => (&client.submit_rate, entry.submit_bytes_per_s),
            Right::Read => (&client.read_rate, entry.read_bytes_per_s),
        };
        if let Some(rate) = rate {
            limiter.overdraw(time_for(bytes, rate));
        }
    }

    /// No more of `window` than the client's rate allows in half a burst.
    pub fn narrow(&self, window: Window) -> Window {
        let Some(rate) = self.client.entry().submit_bytes_per_s else { return window };
        let most = (rate as f64 * BURST.as_secs_f64() / 2.0).ceil() as u64;
        Window {
            bytes: window.bytes.min(most),
            spare_bytes: window.spare_bytes.min(most),
            ..window
        }
    }

    /// Hold this while queueing for something that all clients share. Each client then has one place
    /// in that queue, however many requests it makes.
    pub async fn turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.client.turn.lock().await
    }

    /// Waits until the client's rate allows it to be sent `bytes` of the log.
    pub async fn pace_read(&self, bytes: usize) {
        let Some(rate) = self.client.entry().read_bytes_per_s else { return };
        self.client.read_rate.spend(time_for(bytes, rate)).await;
    }
}

fn time_for(amount: usize, per_s: u64) -> Duration {
    Duration::from_secs_f64(amount as f64 / per_s.max(1) as f64)
}
