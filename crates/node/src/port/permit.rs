//! Who may do what, and how much of it. Every request that touches the log needs a [`Permit`].
//!
//! The listener bounds a client's connections, requests and bytes. This adds its rights and its rates.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use axum::body::Body;
use axum::http::Extensions;
use parking_lot::Mutex;
use tidelog_api::Window;
use tidelog_listener::{Budget, Charge, Messages, Role};
use tidelog_net::RateLimiter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::config::{ClientEntry, Right};
use super::read_rate::{BURST, Bill, ReadRate, time_for};
use super::receipt_room::{RESERVE_BYTES, ReceiptRoom};
use super::rejection::Rejection;
use crate::reading::{Payer, Share};

/// Transactions that one client may have waiting for their receipts. A few more are counted
/// for each run of them.
const UNANSWERED: usize = 2_000_000;

/// What the port keeps for each client.
pub struct Client {
    id: u64,
    entry: Mutex<Arc<ClientEntry>>,
    unanswered: Arc<Semaphore>,
    receipt_reserve: Arc<Budget>,
    submit_rate: RateLimiter,
    read_rate: Mutex<Arc<ReadRate>>,
    turn: tokio::sync::Mutex<()>,
    archive_turn: tokio::sync::Mutex<()>,
    /// Apart from `read_share`, so that the receipt of a retry does not wait for the client's reads.
    submit_share: Share,
    read_share: Share,
}

impl Client {
    /// A client with room for as many transactions as `shares` usual ones.
    pub fn new(entry: ClientEntry, shares: usize) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT.fetch_add(1, Ordering::Relaxed),
            entry: Mutex::new(Arc::new(entry)),
            unanswered: Arc::new(Semaphore::new(shares * UNANSWERED)),
            receipt_reserve: Budget::new(shares * RESERVE_BYTES),
            submit_rate: RateLimiter::new(BURST),
            read_rate: Mutex::default(),
            turn: Default::default(),
            archive_turn: Default::default(),
            submit_share: Share::default(),
            read_share: Share::default(),
        }
    }

    fn entry(&self) -> Arc<ClientEntry> {
        self.entry.lock().clone()
    }

    fn bill(&self) -> Bill {
        Bill::new(self.read_rate.lock().clone(), self.entry().read_bytes_per_s)
    }
}

impl Role for Client {
    fn update(&self, new: &Self) -> bool {
        let new = new.entry();
        let keeps_rights = self.entry().rights.iter().all(|right| new.rights.contains(right));
        if keeps_rights {
            if new.read_bytes_per_s != self.entry().read_bytes_per_s {
                // Its debts are times at the old rate.
                *self.read_rate.lock() = Arc::default();
            }
            *self.entry.lock() = new;
        }
        keeps_rights
    }
}

/// Shows that a request was admitted, and gives access to the budgets of its client.
#[derive(Clone)]
pub struct Permit(tidelog_listener::Permit<Client>);

impl Permit {
    /// The permit that a request was given when it arrived, or why it has none.
    pub fn of(request: &Extensions) -> Result<Self, Rejection> {
        Ok(Self(tidelog_listener::Permit::of(request)?))
    }

    /// The same permit, if its client has `right`.
    pub fn require(self, right: Right) -> Result<Self, Rejection> {
        let ClientEntry { name, rights, .. } = &*self.0.role().entry();
        if rights.contains(&right) {
            return Ok(self);
        }
        let verb = if right == Right::Submit { "submit" } else { "read" };
        Err(Rejection::Forbidden(format!("client \"{name}\" has no right to {verb}")))
    }

    /// Names its client to the orderer, which gives each a share of the pending queue.
    pub fn client_id(&self) -> u64 {
        self.0.role().id
    }

    /// Reads the request's `body` at its client's expense.
    pub fn messages(&self, body: Body) -> Messages {
        self.0.messages(body)
    }

    /// Room for `bytes` that a message takes beyond its own, once it is decoded.
    pub fn message(&self, bytes: usize) -> Result<Charge, Rejection> {
        Ok(self.0.message(bytes)?)
    }

    /// The budget for its answers. A handler holds a charge while it builds a large one, and drops
    /// that as it hands the answer over, which is then charged by its real size.
    pub fn answers(&self) -> &Arc<Budget> {
        self.0.answers()
    }

    /// Waits for room to build a receipt of a submission, which the client's reads cannot use up.
    pub async fn receipt_room(&self, bytes: usize) -> ReceiptRoom {
        ReceiptRoom::take(self.answers(), &self.0.role().receipt_reserve, bytes).await
    }

    /// Room for `count` transactions of `bytes` in all, until they are answered.
    pub fn room(&self, count: u32, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let Client { unanswered, submit_rate, .. } = self.0.role();
        let over = |what| Rejection::from(self.0.busy(what));
        let room = unanswered.clone().try_acquire_many_owned(count);
        let room = room.map_err(|_| over("has too many transactions waiting"))?;
        let entry = self.0.role().entry();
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
        let (client, entry) = (self.0.role(), self.0.role().entry());
        let read_rate = client.read_rate.lock().clone();
        let (limiter, rate) = match right {
            Right::Submit => (&client.submit_rate, entry.submit_bytes_per_s),
            Right::Read => (&read_rate.sent, entry.read_bytes_per_s),
        };
        if let Some(rate) = rate {
            limiter.overdraw(time_for(bytes, rate));
        }
    }

    /// No more of `window` than the client's rate allows in half a burst.
    pub fn narrow(&self, window: Window) -> Window {
        let Some(rate) = self.0.role().entry().submit_bytes_per_s else { return window };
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
        self.0.role().turn.lock().await
    }

    /// The same for the archive. That may hang, and the client's other requests should not wait for it.
    pub async fn archive_turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        self.0.role().archive_turn.lock().await
    }

    /// Who pays for the slots that are recalled for what the client asks by this `right`.
    pub fn payer(&self, right: Right) -> Payer<'_> {
        let (client, entry) = (self.0.role(), self.0.role().entry());
        let (share, bytes_per_s) = match right {
            Right::Submit => (&client.submit_share, entry.submit_bytes_per_s),
            Right::Read => (&client.read_share, entry.read_bytes_per_s),
        };
        Payer { share, bytes_per_s }
    }

    /// An empty bill for an answer that counts against the client's rate of reading.
    pub fn bill(&self) -> Bill {
        self.0.role().bill()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn reading_at(bytes_per_s: u64) -> Client {
        let entry = format!("name = 'a'\nrights = ['read']\nread_bytes_per_s = {bytes_per_s}");
        Client::new(toml::from_str(&entry).unwrap(), 1)
    }

    #[tokio::test]
    async fn a_higher_rate_does_not_turn_earlier_waste_into_a_long_wait() {
        let client = reading_at(20_000);
        client.bill().add(44_000_000);
        assert!(client.update(&reading_at(20_000_000)));
        let (bill, budget) = (client.bill(), Budget::new(1));
        assert!(tokio::time::timeout(Duration::from_secs(60), bill.room(&budget, 1)).await.is_ok());
    }
}
