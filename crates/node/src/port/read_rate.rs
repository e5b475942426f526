//! Holds a client's reads to its `read_bytes_per_s`.
//!
//! Its answers take turns. Each is sent whole once the rate has paid for those before it, and is
//! charged only then. So a reader that hangs up and asks again does not lengthen anybody's wait.
//!
//! Readers take silence for a failure, and one batch can take minutes of a rate. So an answer that
//! waits for its turn trickles out meanwhile. Those bytes are charged as they go.
//!
//! A receipt is too small to trickle for long. So it waits only for earlier receipts, and pages wait for it.
//! One that would wait for long is refused, with the time that is left.
//!
//! What was read for an answer and never sent is *waste*, and has a rate of its own. A client that is
//! beyond that waits before anything more is read for it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, ready};
use futures::{Stream, stream};
use tidelog_listener::{Budget, Charge};
use tidelog_net::RateLimiter;
use tokio::sync::{Mutex, mpsc};
use tokio::time::sleep;

/// How far ahead of its rate a client may run.
pub const BURST: Duration = Duration::from_secs(1);
/// A trickle is twice the 4,000 bytes a second that the libraries of earlier releases take for silence.
const PIECE_BYTES: usize = 4000;
const PIECE_EVERY: Duration = Duration::from_millis(500);
/// All trickles together get one part in this many of the rate, so that the turns always go on.
const TRICKLE_PARTS: u32 = 2;
/// Waste may be this many times the rate. An honest reader can leave a few pages for each that it takes:
/// it tries other validators while one is slow, and it hangs up on the page after its last.
const WASTE_FACTOR: u32 = 4;
/// How far waste may run ahead. All of a client's readers may hang up at once, and this is what its
/// budget for answers holds.
const WASTE_BURST_BYTES: usize = 64 << 20;

/// One client's accounts.
pub struct ReadRate {
    /// All answers are charged to the first, and receipts to the second too.
    answers: Turns,
    receipts: Turns,
    trickled: RateLimiter,
    wasted: RateLimiter,
}

impl Default for ReadRate {
    fn default() -> Self {
        let [trickled, wasted] = [BURST, Duration::ZERO].map(RateLimiter::new);
        let turns = || Turns { queue: Mutex::new(()), sent: RateLimiter::new(BURST) };
        Self { answers: turns(), receipts: turns(), trickled, wasted }
    }
}

impl ReadRate {
    /// Charges this much of the rate for a receipt.
    pub fn charge_receipt(&self, time: Duration) {
        self.answers.sent.overdraw(time);
        self.receipts.sent.overdraw(time);
    }
}

struct Turns {
    /// Held by the answer whose turn is next.
    queue: Mutex<()>,
    sent: RateLimiter,
}

impl Turns {
    /// Waits until all earlier answers are paid for. The caller charges its own before it drops the guard.
    async fn turn(&self) -> tokio::sync::MutexGuard<'_, ()> {
        let first = self.queue.lock().await;
        wait_until_within(&self.sent, BURST).await;
        first
    }
}

/// What one answer costs. Whatever is unpaid when this is dropped counts as waste.
pub struct Bill {
    accounts: Arc<ReadRate>,
    /// `None` for a client without a rate, which never waits.
    pub bytes_per_s: Option<u64>,
    unpaid: usize,
    /// The cost of a part that is still being made, as far as that is known.
    begun: usize,
}

impl Bill {
    pub fn new(accounts: Arc<ReadRate>, bytes_per_s: Option<u64>) -> Self {
        Self { accounts, bytes_per_s, unpaid: 0, begun: 0 }
    }

    /// Waits until the client's waste allows more to be read for it.
    pub async fn admit(&self) {
        if self.bytes_per_s.is_some() {
            wait_until_within(&self.accounts.wasted, self.waste_burst()).await;
        }
    }

    /// The same, and for room for `bytes` in `budget`. The waste may grow while it waits for that.
    pub async fn room(&self, budget: &Arc<Budget>, bytes: usize) -> Charge {
        loop {
            self.admit().await;
            let charge = budget.charge(bytes).await;
            let waste = || self.accounts.wasted.overdraw(Duration::ZERO);
            if self.bytes_per_s.is_none() || waste() <= self.waste_burst() {
                return charge;
            }
        }
    }

    fn waste_burst(&self) -> Duration {
        self.time_for(WASTE_BURST_BYTES) / WASTE_FACTOR
    }

    /// Notes that work on about `bytes` is under way, in case the client hangs up before [`Self::add`].
    pub fn begin(&mut self, bytes: usize) {
        self.begun = bytes;
    }

    /// Adds the real cost of the part that was begun.
    pub fn add(&mut self, bytes: usize) {
        (self.unpaid, self.begun) = (self.unpaid + bytes, 0);
    }

    /// Gives up the part that was begun, which makes it waste.
    pub fn discard(&mut self) {
        let waste = self.time_for(self.begun) / WASTE_FACTOR;
        if !waste.is_zero() {
            self.accounts.wasted.overdraw(waste);
        }
        self.begun = 0;
    }

    /// Whether the answer has as much as the rate allows at once.
    pub fn is_full(&self) -> bool {
        self.time_for(self.unpaid) >= BURST
    }

    /// For how long the client's earlier receipts are still being paid for.
    pub fn receipts_debt(&self) -> Duration {
        self.accounts.receipts.sent.overdraw(Duration::ZERO).saturating_sub(BURST)
    }

    /// Waits for its turn among the client's receipts, and pays.
    pub async fn pay(mut self) {
        if self.bytes_per_s.is_some() {
            let _turn = self.accounts.receipts.turn().await;
            self.accounts.charge_receipt(self.time_for(self.unpaid));
            self.unpaid = 0;
        }
    }

    /// The bytes of `answer`, as the rate allows them. It counts against `budget` while it waits.
    pub fn pace(self, answer: Bytes, budget: &Arc<Budget>) -> impl Stream<Item = Bytes> + use<> {
        if self.bytes_per_s.is_none() || self.unpaid == 0 {
            return Either::Left(stream::once(ready(answer)));
        }
        let (pieces, mut receiver) = mpsc::channel(1);
        // A stream is not polled while its reader takes nothing, and would then hold up the queue.
        tokio::spawn(self.send(budget.overdraw(answer.len()).attach(answer), pieces));
        Either::Right(stream::poll_fn(move |context| receiver.poll_recv(context)))
    }

    async fn send(mut self, mut rest: Bytes, pieces: mpsc::Sender<Bytes>) {
        let accounts = self.accounts.clone();
        {
            let mut turn = pin!(accounts.answers.turn());
            while self.unpaid > 0 && !rest.is_empty() {
                tokio::select! {
                    biased;
                    () = pieces.closed() => return,
                    _turn = &mut turn => self.pay_for(self.unpaid),
                    () = sleep(PIECE_EVERY) => self.trickle(&mut rest, &pieces),
                }
            }
        }
        if !rest.is_empty() {
            _ = pieces.send(rest).await;
        }
    }

    fn trickle(&mut self, rest: &mut Bytes, pieces: &mpsc::Sender<Bytes>) {
        let bytes = rest.len().min(PIECE_BYTES);
        if let Ok(place) = pieces.try_reserve()
            && self.accounts.trickled.try_spend(self.time_for(bytes) * TRICKLE_PARTS)
        {
            self.pay_for(bytes.min(self.unpaid));
            place.send(rest.split_to(bytes));
        }
    }

    fn pay_for(&mut self, bytes: usize) {
        self.accounts.answers.sent.overdraw(self.time_for(bytes));
        self.unpaid -= bytes;
    }

    fn time_for(&self, bytes: usize) -> Duration {
        self.bytes_per_s.map_or(Duration::ZERO, |rate| time_for(bytes, rate))
    }
}

impl Drop for Bill {
    fn drop(&mut self) {
        self.begun += self.unpaid;
        self.discard();
    }
}

/// Spends nothing, so it may be cancelled. Others may spend meanwhile, so it looks again after each sleep.
async fn wait_until_within(limiter: &RateLimiter, burst: Duration) {
    while let ahead = limiter.overdraw(Duration::ZERO)
        && ahead > burst
    {
        sleep(ahead - burst).await;
    }
}

pub fn time_for(amount: usize, per_s: u64) -> Duration {
    Duration::from_secs_f64(amount as f64 / per_s.max(1) as f64)
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn batches_that_are_read_and_dropped_count_before_their_reader_hangs_up() {
        let mut bill = Bill::new(Arc::default(), Some(1000));
        let admitted = (0..100).take_while(|_| {
            let is_admitted = bill.admit().now_or_never().is_some();
            bill.begin(5 << 20);
            bill.discard();
            is_admitted
        });
        assert_eq!(admitted.count(), WASTE_BURST_BYTES.div_ceil(5 << 20));
    }
}
