//! Submitting plain bytes, straight to the validators.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;
use tidelog_client::{Client, Error, RETRY_ADVICE, Saves};
use tidelog_core::{Cluster, Position};

use super::input::{Groups, Input};
use super::output::{Output, TICK};
use crate::access::with_remedy;
use crate::status;

/// How long to wait before asking whether any validator is there at all.
const FIRST_DOUBT: Duration = Duration::from_secs(3);

pub(super) async fn submit(
    cluster: &Cluster,
    client: &Client,
    timeout: Duration,
    input: Input,
    mut output: Output,
) -> Result<()> {
    match input {
        Input::One(transaction) => tokio::select! {
            saved = client.submit(transaction) => output.one(&saved.map_err(with_remedy)?.receipt(0), |_| {}),
            error = nobody_answers(cluster, client) => Err(error),
        },
        Input::Lines(groups) => {
            let outcome = tokio::select! {
                outcome = submit_lines(client, timeout, groups, &mut output) => outcome,
                error = nobody_answers(cluster, client) => Err(error),
            };
            output.finish(outcome)
        }
    }
}

/// Waits for all that was sent, also if a later line is no transaction.
async fn submit_lines(
    client: &Client,
    timeout: Duration,
    mut groups: Groups,
    output: &mut Output,
) -> Result<()> {
    let ((mut sender, saves), sent) = (client.pipeline(), &Cell::new(0));
    let feed = async move {
        while let Some(group) = groups.recv().await {
            let group = group?;
            sent.set(sent.get() + group.len() as u64);
            sender.send(group).await?;
        }
        anyhow::Ok(())
    };
    tokio::try_join!(collect(saves, sent, timeout, output), async { Ok(feed.await) })?.1
}

async fn collect(
    mut saves: Saves,
    sent: &Cell<u64>,
    timeout: Duration,
    output: &mut Output,
) -> Result<()> {
    let (mut ticks, mut last_news) = (tokio::time::interval(TICK), Instant::now());
    loop {
        let news = tokio::select! {
            saved = saves.next() => Some(saved),
            _ = ticks.tick() => None,
        };
        output.progress.sent = sent.get();
        match news {
            Some(None) => return Ok(()),
            Some(Some(saved)) => {
                let saved = saved.map_err(with_remedy)?;
                for (offset, transaction) in saved.transactions().iter().enumerate() {
                    let index = saved.position.index + offset as u32;
                    let receipt = output.wants_receipts().then(|| saved.receipt(offset));
                    let number = saved.numbers.start + offset as u64;
                    output.saved(
                        number,
                        transaction,
                        Position { index, ..saved.position },
                        receipt,
                    )?;
                }
                output.flush()?;
                last_news = Instant::now();
            }
            None if output.progress.saved == sent.get() => last_news = Instant::now(),
            None if saves.stalled_for(last_news.elapsed()) > timeout => {
                let trouble = saves.trouble().map(Box::new);
                return Err(with_remedy(Error::Timeout { after: timeout, trouble }));
            }
            None => {}
        }
        output.progress.show();
    }
}

/// Returns only if no validator can be reached, which is not worth a whole timeout.
async fn nobody_answers(cluster: &Cluster, client: &Client) -> anyhow::Error {
    tokio::time::sleep(FIRST_DOUBT).await;
    let answers = status::ask(client, cluster.thresholds().validators()).await;
    let Some(error) = status::total_failure(answers) else { return std::future::pending().await };
    with_remedy(error)
        .context(format!("no validator answers, so the outcome is unknown; {RETRY_ADVICE}"))
}
