//! Making a statement in parts, no faster than its application takes them.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::Stream;
use tidelog_client::{Error, PeriodError, StatementWriter};
use tidelog_core::{Envelope, StatementLine, Timestamp};
use tidelog_listener::{Budget, Charge};
use tokio::time::{Instant, sleep, timeout};

use crate::Refusal;
use crate::budget::{Outlet, Turn, Upstream, wait_or_pause};

/// A statement is sent in parts of at most this size. One that fits in a single part is sent whole
/// or not at all.
const PART_BYTES: usize = 1 << 20;
/// A part also ends after this long, so that an application sees a statement move on a thin link.
const PART_TIME: Duration = Duration::from_secs(10);
/// How long a statement waits for the end of its period, and how often it asks meanwhile.
const PERIOD_WAIT: Duration = Duration::from_secs(10);
const PERIOD_PAUSE: Duration = Duration::from_millis(250);
/// How long it waits for room for its first part.
const ROOM_WAIT: Duration = Duration::from_secs(20);

/// What a statement is charged to.
pub struct Budgets {
    /// Its place among its application's reads.
    pub _place: Charge,
    /// For the parts that are being made.
    pub making: Arc<Budget>,
    pub answers: Arc<Budget>,
}

/// The text of a statement, in parts.
pub async fn statement(
    upstream: &Upstream,
    topic: String,
    period: Range<Timestamp>,
    budgets: Budgets,
) -> Result<impl Stream<Item = Result<Bytes, Refusal>> + use<>, Refusal> {
    Envelope::check_topic(topic.as_bytes()).map_err(|it| Refusal::Invalid(it.to_string()))?;
    let writer = start(upstream, topic.into(), period).await?;
    let mut statement = Statement { writer, turn: upstream.turn(), budgets };
    let room = timeout(ROOM_WAIT, statement.room()).await.map_err(|_| Refusal::Busy)?;
    let first = statement.next_parts(room).await?;
    Ok(Outlet::stream(|outlet| statement.send_all(first, outlet)))
}

async fn start(
    upstream: &Upstream,
    topic: Bytes,
    period: Range<Timestamp>,
) -> Result<StatementWriter, Refusal> {
    let give_up_at = Instant::now() + PERIOD_WAIT;
    loop {
        match upstream.ask(|| upstream.client.statement(topic.clone(), period.clone())).await? {
            // The log's time can be a moment behind the clock by which the period was named.
            Err(Error::Period(PeriodError::Open(now)))
                if period.end.since(now) < PERIOD_WAIT && Instant::now() < give_up_at =>
            {
                sleep(PERIOD_PAUSE).await;
            }
            started => return Ok(started?),
        }
    }
}

type Parts = VecDeque<(Bytes, Charge)>;

struct Statement {
    writer: StatementWriter,
    turn: Turn,
    budgets: Budgets,
}

impl Statement {
    async fn send_all(mut self, mut parts: Parts, outlet: Outlet) -> Result<(), Refusal> {
        while let Some(part) = parts.pop_front() {
            self.wait_for_application(outlet.send(part)).await;
            if parts.is_empty() {
                let room = self.room().await;
                parts = self.next_parts(room).await?;
            }
        }
        Ok(())
    }

    /// Waits until it may make a part.
    async fn room(&mut self) -> Charge {
        let (making, answers) = (self.budgets.making.clone(), self.budgets.answers.clone());
        self.wait_for_application(async { (making.charge(1).await, answers.charge(0).await).0 })
            .await
    }

    async fn wait_for_application<T>(&mut self, wait: impl Future<Output = T>) -> T {
        let pause = || {
            self.writer.pause();
            self.turn.give_back();
        };
        wait_or_pause(wait, pause).await
    }

    /// Whole lines of at least [`PART_BYTES`], or all that come in [`PART_TIME`] or are left.
    async fn next_parts(&mut self, _room: Charge) -> Result<Parts, Refusal> {
        // The writer would keep the page that follows its disclosures, which is charged to nobody.
        let (mut text, mut is_inside_page) = (Vec::new(), false);
        let end = Instant::now() + PART_TIME;
        while text.is_empty() || is_inside_page || (text.len() < PART_BYTES && Instant::now() < end)
        {
            let Some(line) = self.turn.run(false, self.writer.next()).await? else {
                self.writer.pause();
                continue;
            };
            let Some(line) = line? else { break };
            serde_json::to_writer(&mut text, &line).expect("a line can be JSON");
            text.push(b'\n');
            is_inside_page = matches!(line, StatementLine::Disclosures(_));
        }
        let answers = &self.budgets.answers;
        let part = |it: &[u8]| (Bytes::copy_from_slice(it), answers.overdraw(it.len()));
        Ok(text.chunks(PART_BYTES).map(part).collect())
    }
}
