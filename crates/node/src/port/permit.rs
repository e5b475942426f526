//! Who may do what, and how much of it. Every request that touches the log needs a [`Permit`].
//!
//! The listener bounds a client's connections, requests and bytes. This adds its rights and its rates.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use axum::body::Body;
use axum::http::{Extensions, HeaderMap};
use parking_lot::Mutex;
use tidelog_api::tidelog_server::SERVICE_NAME;
use tidelog_api::{PAYING_HEADER, Window};
use tidelog_core::{Advice, LaneSpeed, PayerHeader};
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

/// The memory for one client's signed batches that are not yet dispersed, with their chunks.
const CARRIED_BYTES: usize = 64 << 20;
/// How many pages of chains may be read from the disk for one client at a time.
const LISTINGS: usize = 2;

/// What the port keeps for each client.
pub struct Client {
    id: u64,
    entry: Mutex<Arc<ClientEntry>>,
    unanswered: Arc<Semaphore>,
    receipt_reserve: Arc<Budget>,
    rates: Arc<Rates>,
    carried: Arc<Budget>,
    listings: Arc<Budget>,
    /// One for what it reads as a payer and one for all else, by [`Purpose`].
    turn: [tokio::sync::Mutex<()>; 2],
    archive_turn: tokio::sync::Mutex<()>,
    /// Apart from `read_share`, so that the receipt of a retry does not wait for the client's reads.
    submit_share: Share,
    read_share: Share,
}

/// What has been spent of the rates. All keys of a member share that with the entry of its name.
pub struct Rates {
    submit: RateLimiter,
    /// By [`Purpose`].
    read: Mutex<[Arc<ReadRate>; 2]>,
}

impl Default for Rates {
    fn default() -> Self {
        Self { submit: RateLimiter::new(BURST), read: Mutex::default() }
    }
}

impl Client {
    /// A client with room for as many transactions as `shares` usual ones.
    pub fn new(entry: ClientEntry, shares: usize, rates: Arc<Rates>) -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(0);
        Self {
            id: NEXT.fetch_add(1, Ordering::Relaxed),
            entry: Mutex::new(Arc::new(entry)),
            unanswered: Arc::new(Semaphore::new(shares * UNANSWERED)),
            receipt_reserve: Budget::new(shares * RESERVE_BYTES),
            rates,
            carried: Budget::new(shares * CARRIED_BYTES),
            listings: Budget::new(shares * LISTINGS),
            turn: Default::default(),
            archive_turn: Default::default(),
            submit_share: Share::default(),
            read_share: Share::default(),
        }
    }

    fn entry(&self) -> Arc<ClientEntry> {
        self.entry.lock().clone()
    }

    fn may_pay(&self) -> bool {
        self.entry().rights.contains(&Right::Submit)
    }

    fn bill(&self, purpose: Purpose) -> Bill {
        Bill::new(self.rates.read.lock()[purpose as usize].clone(), self.entry().read_bytes_per_s)
    }
}

impl Role for Client {
    fn update(&self, new: &Self) -> bool {
        let new = new.entry();
        let keeps_rights = self.entry().rights.iter().all(|right| new.rights.contains(right));
        if keeps_rights {
            if new.read_bytes_per_s != self.entry().read_bytes_per_s {
                // Its debts are times at the old rate.
                *self.rates.read.lock() = Default::default();
            }
            *self.entry.lock() = new;
        }
        keeps_rights
    }

    fn has_priority(&self, path: &str, headers: &HeaderMap) -> bool {
        let is_for_paying =
            match path.strip_prefix('/').and_then(|it| it.strip_prefix(SERVICE_NAME)) {
                Some("/Carry" | "/GetChain" | "/GetBatch" | "/GetHandovers") => true,
                // Readers ask for heads too, and would use the reserve up.
                Some("/GetHead") => headers.contains_key(PAYING_HEADER),
                _ => false,
            };
        is_for_paying && self.may_pay()
    }
}

/// A gateway pays and reads for its payees as one client. Its payees must not hold up its payments, so it has
/// separate queues and rates for the two.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Other,
    Paying,
}

/// Shows that a request was admitted, and gives access to the budgets of its client.
#[derive(Clone)]
pub struct Permit(tidelog_listener::Permit<Client>, Purpose);

impl Permit {
    /// The permit that a request was given when it arrived, or why it has none.
    pub fn of(request: &Extensions) -> Result<Self, Rejection> {
        Ok(Self(tidelog_listener::Permit::of(request)?, Purpose::Other))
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

    /// The same permit, charged to what its client has for paying if that may submit.
    pub fn for_paying(self) -> Self {
        let may_pay = self.0.role().may_pay();
        Self(self.0, if may_pay { Purpose::Paying } else { Purpose::Other })
    }

    /// Whether it is charged to what its client has for paying.
    pub fn is_for_paying(&self) -> bool {
        self.1 == Purpose::Paying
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

    /// The same for any large answer. Only one that is for paying may take the reserve.
    pub async fn answer_room(&self, bytes: usize) -> ReceiptRoom {
        match self.1 {
            Purpose::Paying => self.receipt_room(bytes).await,
            Purpose::Other => ReceiptRoom::Shared(self.answers().charge(bytes).await),
        }
    }

    /// Waits for the memory of a signed batch. One that needs none, as a takeover does, never waits.
    pub async fn room_to_carry(&self, bytes: usize) -> Charge {
        let carried = &self.0.role().carried;
        if bytes == 0 { carried.overdraw(0) } else { carried.charge(bytes).await }
    }

    /// Waits until the client's rates of submission allow the batch of `header`, and charges it.
    pub async fn pay_to_carry(&self, header: &PayerHeader) {
        if let Some(cost) =
            self.cost(header.count, header.length as usize).filter(|it| !it.is_zero())
        {
            let rate = &self.0.role().rates.submit;
            rate.spend(Duration::ZERO).await;
            rate.overdraw(cost);
        }
    }

    /// No more of `advice` than the client's rates allow in its interval, or in half a burst.
    pub fn narrow_advice(&self, advice: Advice) -> Advice {
        let (entry, seconds) =
            (self.0.role().entry(), advice.interval.max(BURST / 2).as_secs_f64());
        let most =
            |rate: Option<u64>| rate.map_or(u32::MAX, |it| (it as f64 * seconds).ceil() as u32);
        let own_rate = entry.submit_bytes_per_s.and_then(|it| NonZeroU32::new(it.try_into().ok()?));
        let narrow = |speed: LaneSpeed| LaneSpeed {
            bytes_per_s: speed.bytes_per_s.min(own_rate.unwrap_or(NonZeroU32::MAX)),
            ..speed
        };
        Advice {
            speed: advice.speed.map(narrow),
            bytes: advice.bytes.min(most(entry.submit_bytes_per_s)),
            count: advice.count.min(most(entry.submit_transactions_per_s)),
            ..advice
        }
    }

    /// Hold this while a chain is read from the disk.
    pub async fn turn_to_list(&self) -> Charge {
        self.0.role().listings.charge(1).await
    }

    /// For how long `count` transactions of `bytes` use up the client's rates, if it has any.
    fn cost(&self, count: u32, bytes: usize) -> Option<Duration> {
        let entry = self.0.role().entry();
        let for_bytes = entry.submit_bytes_per_s.map(|rate| time_for(bytes, rate));
        for_bytes.max(entry.submit_transactions_per_s.map(|rate| time_for(count as usize, rate)))
    }

    /// Room for `count` transactions of `bytes` in all, until they are answered.
    pub fn room(&self, count: u32, bytes: usize) -> Result<OwnedSemaphorePermit, Rejection> {
        let Client { unanswered, rates, .. } = self.0.role();
        let over = |what| Rejection::from(self.0.busy(what));
        let room = unanswered.clone().try_acquire_many_owned(count);
        let room = room.map_err(|_| over("has too many transactions waiting"))?;
        if self.cost(count, bytes).is_some_and(|cost| !rates.submit.try_spend(cost)) {
            return Err(over("is above its rate of submission"));
        }
        Ok(room)
    }

    /// Counts a proof of `bytes` against the client's rate for the `right` by which it asked. The proof
    /// is not held back, since that would leave a client in doubt of what is saved. Its next request is.
    pub fn charge_proof(&self, right: Right, bytes: usize) {
        let (client, entry) = (self.0.role(), self.0.role().entry());
        let read_rate = client.rates.read.lock()[self.1 as usize].clone();
        match (right, entry.submit_bytes_per_s, entry.read_bytes_per_s) {
            (Right::Submit, Some(rate), _) => {
                _ = client.rates.submit.overdraw(time_for(bytes, rate))
            }
            (Right::Read, _, Some(rate)) => read_rate.charge_receipt(time_for(bytes, rate)),
            _ => {}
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
        self.0.role().turn[self.1 as usize].lock().await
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

    /// The same by the purpose of this permit.
    pub fn own_payer(&self) -> Payer<'_> {
        self.payer(if self.is_for_paying() { Right::Submit } else { Right::Read })
    }

    /// An empty bill for an answer that counts against the client's rate of reading.
    pub fn bill(&self) -> Bill {
        self.0.role().bill(self.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading_at(bytes_per_s: u64) -> Client {
        let entry = format!("name = 'a'\nrights = ['read']\nread_bytes_per_s = {bytes_per_s}");
        Client::new(toml::from_str(&entry).unwrap(), 1, Arc::default())
    }

    #[tokio::test]
    async fn a_higher_rate_does_not_turn_earlier_waste_into_a_long_wait() {
        let client = reading_at(20_000);
        client.bill(Purpose::Other).add(44_000_000);
        assert!(client.update(&reading_at(20_000_000)));
        let (bill, budget) = (client.bill(Purpose::Other), Budget::new(1));
        assert!(tokio::time::timeout(Duration::from_secs(60), bill.room(&budget, 1)).await.is_ok());
    }
}
