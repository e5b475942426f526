//! A count of something scarce, such as bytes or open requests, with a limit.
//!
//! A [`Charge`] counts until it is dropped. [`Charge::attach`] moves it into the bytes that it pays
//! for, so that it lasts exactly as long as their memory, through whichever queues they travel.
//!
//! A charge of any size is granted while the budget is below its limit. So the limit can be passed
//! by one charge, and nothing is too large ever to be served.

use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// How much of something is in use, and how much may be.
pub struct Budget {
    usage: Mutex<Usage>,
    /// Held by the first waiter, so that waiters are served in the order of their arrival.
    queue: tokio::sync::Mutex<()>,
    freed: Notify,
}

struct Usage {
    used: usize,
    limit: usize,
}

impl Budget {
    /// A budget of which nothing is used.
    pub fn new(limit: usize) -> Arc<Self> {
        let usage = Mutex::new(Usage { used: 0, limit });
        Arc::new(Self { usage, queue: Default::default(), freed: Notify::new() })
    }

    pub(crate) fn limit(&self) -> usize {
        self.usage.lock().limit
    }

    /// What is charged already stays charged.
    pub fn set_limit(&self, limit: usize) {
        self.usage.lock().limit = limit;
        self.freed.notify_one();
    }

    /// Charges `amount` if there is room now.
    pub fn try_charge(self: &Arc<Self>, amount: usize) -> Option<Charge> {
        let mut usage = self.usage.lock();
        (usage.used < usage.limit).then(|| {
            usage.used += amount;
            Charge { budget: self.clone(), amount }
        })
    }

    /// Waits for room. Whoever waits must hold no charge that only it can release.
    pub async fn charge(self: &Arc<Self>, amount: usize) -> Charge {
        let _first = self.queue.lock().await;
        loop {
            if let Some(charge) = self.try_charge(amount) {
                return charge;
            }
            self.freed.notified().await;
        }
    }

    /// Charges what exists already, even beyond the limit.
    pub fn overdraw(self: &Arc<Self>, amount: usize) -> Charge {
        self.usage.lock().used += amount;
        Charge { budget: self.clone(), amount }
    }
}

/// A part of a budget, which is given back when this is dropped.
#[must_use]
pub struct Charge {
    budget: Arc<Budget>,
    amount: usize,
}

impl Charge {
    /// Gives back all beyond `amount`.
    pub fn shrink_to(&mut self, amount: usize) {
        let surplus = self.amount.saturating_sub(amount);
        if surplus > 0 {
            self.amount -= surplus;
            self.budget.usage.lock().used -= surplus;
            self.budget.freed.notify_one();
        }
    }

    /// Makes this a charge of `amount`, unless that is more and the budget has no room.
    pub fn try_resize(&mut self, amount: usize) -> bool {
        if amount > self.amount {
            let Some(mut more) = self.budget.try_charge(amount - self.amount) else { return false };
            self.amount += std::mem::take(&mut more.amount);
        }
        self.shrink_to(amount);
        true
    }

    /// The same bytes, which keep this charge until the last slice of them is dropped.
    pub fn attach(self, bytes: Bytes) -> Bytes {
        guarded(bytes, self)
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

/// The same bytes, which drop `guard` when the last slice of them is dropped.
pub fn guarded(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded { bytes, _guard: guard })
}
