//! Receipts by position, statements, and verdicts on both: what HTTP and gRPC have in common.
//!
//! None of this uses the folder, or a connection or a turn that a payment needs.

use std::io::Read;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, stream};
use tidelog_client::{Client, Error, PeriodError, StatementWriter};
use tidelog_core::{Cluster, Envelope, Position, Receipt, Signers, Timestamp, decode_text};
use tidelog_verdict::{Judge, Malformed, Surroundings, Terms, Unproven, is_statement, parse};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, timeout};

use crate::Refusal;
use crate::reads::PAUSE_AFTER;

/// The most that a receipt or a statement may have, to be verified here.
pub const PROOF_BYTES: usize = 16_000_000;
/// A statement is sent in parts of at most this size. One that fits in a single part is sent whole or not at all.
const PART_BYTES: usize = 1 << 20;
/// How long a statement waits for the end of its period, and how often it asks meanwhile.
const PERIOD_WAIT: Duration = Duration::from_secs(10);
const PERIOD_PAUSE: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct Proofs {
    client: Client,
    signers: Option<Signers>,
}

/// What `tidelog verify --json` prints of a proof that holds.
pub struct Verdict {
    pub lines: String,
    pub is_of_statement: bool,
}

impl Proofs {
    /// Statements must be attested by `signers`, or else by the listed mirrors.
    pub fn new(client: &Client, signers: Option<Signers>) -> Self {
        Self { client: client.separate(), signers }
    }

    /// It has a disclosure if the gateway's view keys open its payment.
    pub async fn receipt(&self, position: Position) -> Result<Receipt, Refusal> {
        self.client.receipt(position).await.map_err(|error| match error {
            Error::NotFound { .. } => Refusal::NoReceipt(error.to_string()),
            error => error.into(),
        })
    }

    /// The text of a statement, in parts. `held` is kept for as long as those are being made.
    pub async fn statement<T: Send + 'static>(
        &self,
        topic: String,
        period: Range<Timestamp>,
        held: T,
    ) -> Result<impl Stream<Item = Result<Bytes, Refusal>> + use<T>, Refusal> {
        Envelope::check_topic(topic.as_bytes()).map_err(|it| Refusal::Invalid(it.to_string()))?;
        let mut writer = self.start_statement(topic.into(), period).await?;
        let first = next_lines(&mut writer).await?;
        // A stream is not polled while its application is slow, so only a task can notice that.
        let (sender, parts) = mpsc::channel(1);
        let task = JoinSet::from_iter([async move {
            if let Err(refusal) = send_parts(writer, first, &sender).await {
                _ = sender.send(Err(refusal)).await;
            }
            drop(held);
        }]);
        Ok(stream::unfold((parts, task), async |(mut parts, task)| {
            Some((parts.recv().await?, (parts, task)))
        }))
    }

    async fn start_statement(
        &self,
        topic: Bytes,
        period: Range<Timestamp>,
    ) -> Result<StatementWriter, Error> {
        // An application that stops reading then holds up no connection but its statement's own.
        let (client, give_up_at) = (self.client.separate(), Instant::now() + PERIOD_WAIT);
        loop {
            match client.statement(topic.clone(), period.clone()).await {
                // The log's time can be a moment behind the clock by which the period was named.
                Err(Error::Period(PeriodError::Open(now)))
                    if period.end.since(now) < PERIOD_WAIT && Instant::now() < give_up_at =>
                {
                    sleep(PERIOD_PAUSE).await;
                }
                started => return started,
            }
        }
    }

    /// Judges one receipt or one statement, as the gateway's own party. That takes a thread, which
    /// keeps `held`, since it goes on when its caller hangs up.
    pub async fn verify(
        &self,
        proof: Bytes,
        may_stay_sealed: bool,
        held: impl Send + 'static,
    ) -> Result<Verdict, Refusal> {
        let (this, runtime) = (self.clone(), Handle::current());
        let judge = move || (runtime.block_on(this.judge(&proof, may_stay_sealed)), held).0;
        let verdict = spawn_blocking(judge).await;
        verdict
            .map_err(|_| Refusal::Interrupted("the gateway is stopping".into()))?
            .map_err(refusal)
    }

    async fn judge(&self, proof: &[u8], may_stay_sealed: bool) -> anyhow::Result<Verdict> {
        let terms = Terms {
            name: "the body",
            cluster_file: "the gateway's cluster file",
            view_keys: self.client.view_keys(),
            may_stay_sealed,
            accepts_retired_keys: false,
            json: true,
        };
        let (mut judge, mut text) = (Judge::new(self.client.cluster(), terms, self), String::new());
        decode_text(proof).read_to_string(&mut text).map_err(|it| terms.not_a_receipt(&it))?;
        if is_statement(&proof[..proof.len().min(64)]) {
            let mut lines = Vec::new();
            judge.statement(text.as_bytes(), &mut lines).await?;
            return Ok(Verdict { lines: String::from_utf8(lines)?, is_of_statement: true });
        }
        let receipt = parse(&text).map_err(|it| terms.not_a_receipt(&it))?;
        let meaning = judge.verify(&receipt).await?;
        judge.confirm(&receipt).await?;
        Ok(Verdict { lines: judge.verdict(receipt, meaning)? + "\n", is_of_statement: false })
    }
}

impl Surroundings for Proofs {
    const KEEPS_UP: bool = true;

    async fn connect(&self, _: &Cluster) -> anyhow::Result<Client> {
        Ok(self.client.clone())
    }

    fn signers(&self, _: &Cluster) -> anyhow::Result<Option<Signers>> {
        Ok(self.signers.clone())
    }

    fn explain(error: Error) -> anyhow::Error {
        error.into()
    }
}

/// Why a proof gets no verdict. The judge's own remedies name the flags of a command, and are left out.
/// Only a finding about the proof itself is final.
fn refusal(error: anyhow::Error) -> Refusal {
    let problem = error.to_string().lines().next().unwrap_or_default().to_owned();
    match error.downcast_ref::<Error>() {
        Some(Error::Forged(_)) => Refusal::Unproven(problem),
        Some(error) => error.clone().into(),
        None if error.is::<Unproven>() => Refusal::Unproven(problem),
        None if error.is::<Malformed>() => {
            Refusal::Invalid(format!("{problem}; send one receipt or one statement, unchanged"))
        }
        None => Refusal::Cluster(problem),
    }
}

/// Whole lines of at least [`PART_BYTES`], or all that are left.
async fn next_lines(writer: &mut StatementWriter) -> Result<Bytes, Refusal> {
    let mut text = Vec::new();
    while text.len() < PART_BYTES
        && let Some(line) = writer.next().await?
    {
        serde_json::to_writer(&mut text, &line).expect("a line can be JSON");
        text.push(b'\n');
    }
    Ok(text.into())
}

async fn send_parts(
    mut writer: StatementWriter,
    mut unsent: Bytes,
    parts: &mpsc::Sender<Result<Bytes, Refusal>>,
) -> Result<(), Refusal> {
    while !unsent.is_empty() {
        if timeout(PAUSE_AFTER, parts.reserve()).await.is_err() {
            writer.pause();
        }
        _ = parts.send(Ok(unsent.split_to(unsent.len().min(PART_BYTES)))).await;
        if unsent.is_empty() {
            unsent = next_lines(&mut writer).await?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_error_of_no_known_kind_is_no_verdict() {
        assert!(matches!(refusal(anyhow::anyhow!("it cannot tell")), Refusal::Cluster(_)));
    }
}
