//! A limit that all applications share.
//!
//! One application may take all of it. What is given back goes to the waiting application that
//! holds least, so a modest one waits for one release, however many requests the others have. As
//! with a `Budget`, a share of any size is granted while the pool is below its limit.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::Application;

pub struct Pool {
    limit: usize,
    reserve: usize,
    state: Mutex<State>,
    has_waiters: watch::Sender<bool>,
}

#[derive(Default)]
struct State {
    used: usize,
    next_ticket: u64,
    holders: BTreeMap<Application, Holder>,
}

#[derive(Default)]
struct Holder {
    held: usize,
    /// The amounts that it waits for, by their tickets.
    waiting: BTreeMap<u64, (usize, oneshot::Sender<()>)>,
}

/// A part of a pool, which is given back when this is dropped.
#[must_use]
pub struct Share {
    pool: Arc<Pool>,
    application: Application,
    amount: usize,
    ticket: u64,
}

impl Pool {
    pub fn new(limit: usize) -> Arc<Self> {
        Self::with_reserve(limit, 0)
    }

    /// Applications that hold less than a third of `reserve` may go beyond `limit` by that much.
    pub fn with_reserve(limit: usize, reserve: usize) -> Arc<Self> {
        let has_waiters = watch::Sender::new(false);
        Arc::new(Self { limit, reserve, state: Mutex::default(), has_waiters })
    }

    fn has_room(&self, used: usize, held: usize) -> bool {
        used < self.limit + if held < self.reserve / 3 { self.reserve } else { 0 }
    }

    /// Waits for room. Whoever waits must hold no share that only it can give back.
    pub async fn take(self: &Arc<Self>, application: Application, amount: usize) -> Share {
        let (share, granted) = {
            let mut state = self.state.lock();
            let share = self.share(&mut state, application, amount);
            if self.has_room(state.used, state.holders.get(&application).map_or(0, |it| it.held)) {
                state.add(application, amount);
                return share;
            }
            let (grant, granted) = oneshot::channel();
            let holder = state.holders.entry(application).or_default();
            holder.waiting.insert(share.ticket, (amount, grant));
            self.report_waiters(true);
            (share, granted)
        };
        _ = granted.await;
        share
    }

    /// Charges what exists already, even beyond the limit.
    pub fn overdraw(self: &Arc<Self>, application: Application, amount: usize) -> Share {
        let mut state = self.state.lock();
        state.add(application, amount);
        self.share(&mut state, application, amount)
    }

    /// Completes as soon as somebody waits.
    pub async fn contended(&self) {
        _ = self.has_waiters.subscribe().wait_for(|it| *it).await.is_ok();
    }

    /// Whether anybody has held or asked for a share since the call that has left its `mark`.
    pub fn was_used_since(&self, mark: &mut u64) -> bool {
        let state = self.state.lock();
        std::mem::replace(mark, state.next_ticket) != state.next_ticket || state.used > 0
    }

    fn share(
        self: &Arc<Self>,
        state: &mut State,
        application: Application,
        amount: usize,
    ) -> Share {
        state.next_ticket += 1;
        Share { pool: self.clone(), application, amount, ticket: state.next_ticket }
    }

    fn report_waiters(&self, exist: bool) {
        self.has_waiters.send_if_modified(|it| std::mem::replace(it, exist) != exist);
    }
}

impl State {
    fn add(&mut self, application: Application, amount: usize) {
        self.used += amount;
        self.holders.entry(application).or_default().held += amount;
    }

    /// The waiting application that is served next, with what it holds.
    fn neediest(&self) -> Option<(Application, usize)> {
        let waiting = self.holders.iter().filter_map(|(application, holder)| {
            Some((holder.held, *holder.waiting.first_key_value()?.0, *application))
        });
        waiting.min().map(|(held, _, application)| (application, held))
    }
}

impl Share {
    /// Whether another application waits, and would not hold more than this one if it got this.
    pub fn is_unfair(&self) -> bool {
        let state = self.pool.state.lock();
        let own = state.holders[&self.application].held;
        state.neediest().is_some_and(|(_, held)| held + 2 * self.amount <= own)
    }

    /// Whether a request waits that has as much right to this: one of the same application, or of
    /// one that holds less.
    pub fn is_awaited(&self) -> bool {
        let state = self.pool.state.lock();
        let own = &state.holders[&self.application];
        !own.waiting.is_empty() || state.neediest().is_some_and(|(_, held)| held < own.held)
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let state = &mut *self.pool.state.lock();
        let holder = state.holders.entry(self.application).or_default();
        if holder.waiting.remove(&self.ticket).is_none() {
            holder.held -= self.amount;
            state.used -= self.amount;
        }
        if holder.held == 0 && holder.waiting.is_empty() {
            state.holders.remove(&self.application);
        }
        while let Some((application, held)) = state.neediest()
            && self.pool.has_room(state.used, held)
        {
            let holder = state.holders.entry(application).or_default();
            let (_, (amount, grant)) = holder.waiting.pop_first().expect("it waits");
            state.add(application, amount);
            _ = grant.send(());
        }
        self.pool.report_waiters(state.neediest().is_some());
    }
}

#[cfg(test)]
mod tests {
    use futures::stream::FuturesUnordered;
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[test]
    fn an_application_waits_for_one_release_however_many_requests_another_has() {
        let (pool, [busy, other]) = (Pool::new(4), [(); 2].map(|()| Application::unique()));
        let mut flood: FuturesUnordered<_> = (0..20).map(|_| pool.take(busy, 1)).collect();
        let mut held = Vec::from_iter(std::iter::from_fn(|| flood.next().now_or_never()?));
        assert_eq!(held.len(), 4);
        assert!(held[0].is_awaited() && !held[0].is_unfair());
        let mut share = pool.take(other, 1).boxed();
        assert!((&mut share).now_or_never().is_none() && held[0].is_unfair());
        held.pop();
        assert!(flood.next().now_or_never().is_none());
        assert!(!share.now_or_never().unwrap().is_awaited());
    }

    #[test]
    fn a_request_that_is_dropped_before_or_after_its_grant_leaves_nothing_charged() {
        let (pool, application) = (Pool::new(1), Application::unique());
        let held = pool.overdraw(application, 5);
        let [mut granted, mut waiting] = [(); 2].map(|()| pool.take(application, 3).boxed());
        assert!((&mut granted).now_or_never().is_none() && (&mut waiting).now_or_never().is_none());
        drop((held, waiting, granted));
        let state = pool.state.lock();
        assert!(state.used == 0 && state.holders.is_empty() && !*pool.has_waiters.borrow());
    }
}
