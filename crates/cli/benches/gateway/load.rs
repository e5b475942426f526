//! What is offered. A payment follows from its number, so that any answer can be checked.

use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use rand::distr::{Alphanumeric, SampleString};
use tidelog_core::MAX_TRANSACTION_BYTES;
use tidelog_gateway::api::Payment;
use tokio::time::{Instant, sleep_until};

/// Each key is this, a slash and the payment's number, as with `submit --lines`.
pub const KEY: &str = "the-bills-of-this-month";
const TOPICS: usize = 40;

/// The data of each payment is some stretch of this.
static TEXT: LazyLock<String> =
    LazyLock::new(|| Alphanumeric.sample_string(&mut rand::rng(), 2 * MAX_TRANSACTION_BYTES));

#[derive(Clone, Copy, clap::Args)]
pub struct Load {
    /// Payments a second. Without it, as many as are answered
    #[arg(long)]
    rate: Option<f64>,
    #[arg(long, default_value_t = 20.0)]
    pub seconds: f64,
    /// The data of a payment
    #[arg(long, default_value_t = 250)]
    pub bytes: usize,
    /// Payments in a request
    #[arg(long, default_value_t = 100, default_value_if("http", "true", "1"))]
    #[arg(conflicts_with = "http")]
    pub group: usize,
    /// The most requests that are unanswered, over gRPC or HTTP
    #[arg(long, default_value_t = 1000)]
    pub open: usize,
}

impl Load {
    pub fn data(&self, number: usize) -> Bytes {
        TEXT.as_bytes()[scrambled(number) % MAX_TRANSACTION_BYTES..][..self.bytes].into()
    }

    /// The busiest topic has 79 times as many as the quietest.
    fn payment(&self, number: usize) -> Payment {
        let topics = vec![format!("firm-{}", (scrambled(number) % TOPICS.pow(2)).isqrt())];
        Payment { key: key(number), data: self.data(number), topics, ..Payment::default() }
    }

    /// The payments of each request once that is due, and when it was.
    pub fn requests(self) -> impl Stream<Item = (Instant, Vec<Payment>)> {
        let (start, Self { rate, seconds, group, .. }) = (Instant::now(), self);
        let all = stream::iter((0..).step_by(group)).then(move |first| async move {
            let scheduled = |rate| start + Duration::from_secs_f64(first as f64 / rate);
            let due = rate.map_or_else(Instant::now, scheduled);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            (due, (first..first + group).map(|number| self.payment(number)).collect())
        });
        all.take_until(sleep_until(start + Duration::from_secs_f64(seconds)))
    }
}

pub fn key(number: usize) -> String {
    format!("{KEY}/{number}")
}

pub fn number(key: &str) -> usize {
    key.strip_prefix(KEY).and_then(|it| it.strip_prefix('/')?.parse().ok()).expect(key)
}

fn scrambled(number: usize) -> usize {
    number.wrapping_mul(2_654_435_761) >> 8
}
