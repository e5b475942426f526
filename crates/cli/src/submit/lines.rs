//! `submit --lines`: streams a file of any length, in bounded memory, and shows its progress.

use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use tidelog_client::{Error, Saved, Saves, Sender};
use tidelog_core::{Digest, MAX_TRANSACTION_BYTES};
use tokio::runtime::Handle;

use super::{Job, nobody_answers};
use crate::access::with_remedy;

/// Input is handed to the client in groups of about this size, or smaller when it trickles.
const GROUP_BYTES: usize = 256 << 10;
const TICK: Duration = Duration::from_millis(100);
/// How often progress is logged when there is no terminal to redraw.
const LOG_EVERY: Duration = Duration::from_secs(2);

pub(super) async fn submit(mut job: Job, input: Box<dyn Read + Send>) -> Result<()> {
    let (sender, saves) = job.client.pipeline();
    let mut progress = Progress::new();
    let sent = progress.sent.clone();
    let feeding = tokio::task::spawn_blocking(move || feed(input, sender, &sent));
    let (cluster, client) = (job.cluster.clone(), job.client.clone());
    let collected = tokio::select! {
        collected = collect(&mut job, saves, &mut progress) => collected,
        error = nobody_answers(&cluster, &client) => Err(error),
    };
    progress.bar.finish_and_clear();
    job.receipts.map(|file| file.finish()).transpose()?;
    collected.with_context(|| progress.to_string())?;
    feeding.await?.with_context(|| progress.to_string())?;
    if !job.json {
        let ms = progress.start.elapsed().as_millis();
        writeln!(io::stdout(), "saved {} transactions in {ms} ms", progress.saved)?;
    }
    Ok(())
}

/// Sends every line up to the end, or up to the first that is no transaction.
fn feed(input: impl Read, mut sender: Sender, sent: &AtomicU64) -> Result<()> {
    let mut input = BufReader::with_capacity(GROUP_BYTES, input);
    let mut group = Vec::new();
    for number in 1_u64.. {
        let mut line = Vec::new();
        let read = (&mut input).take(MAX_TRANSACTION_BYTES as u64 + 1).read_until(b'\n', &mut line);
        let at_end = read.context("cannot read the lines")? == 0;
        line.pop_if(|last| *last == b'\n');
        if line.len() > MAX_TRANSACTION_BYTES {
            bail!("line {number} is over {MAX_TRANSACTION_BYTES} bytes\nremedy: split it");
        }
        group.extend((!line.is_empty()).then(|| Bytes::from(line)));
        if !group.is_empty() && !input.buffer().contains(&b'\n') {
            sent.fetch_add(group.len() as u64, Relaxed);
            Handle::current().block_on(sender.send(std::mem::take(&mut group)))?;
        }
        if at_end {
            break;
        }
    }
    Ok(())
}

async fn collect(job: &mut Job, mut saves: Saves, progress: &mut Progress) -> Result<()> {
    let mut ticks = tokio::time::interval(TICK);
    let mut last_news = Instant::now();
    loop {
        tokio::select! {
            saved = saves.next() => {
                let Some(saved) = saved.transpose().map_err(with_remedy)? else { return Ok(()) };
                record(job, &saved)?;
                progress.saved += saved.transactions().len() as u64;
                last_news = Instant::now();
            }
            _ = ticks.tick() => {
                progress.show();
                if progress.saved == progress.sent.load(Relaxed) {
                    last_news = Instant::now();
                } else if last_news.elapsed() > job.timeout {
                    let trouble = saves.trouble().map(Box::new);
                    return Err(with_remedy(Error::Timeout { after: job.timeout, trouble }));
                }
            }
        }
    }
}

fn record(job: &mut Job, saved: &Saved) -> Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for (offset, transaction) in saved.transactions().iter().enumerate() {
        if let Some(file) = &mut job.receipts {
            file.append(&saved.receipt(offset))?;
        }
        if job.json {
            let entry = json!({
                "number": saved.numbers.start + offset as u64,
                "id": Digest::of(transaction),
                "slot": saved.position.slot,
                "index": saved.position.index + offset as u32,
            });
            writeln!(out, "{entry}")?;
        }
    }
    Ok(out.flush()?)
}

struct Progress {
    start: Instant,
    sent: Arc<AtomicU64>,
    saved: u64,
    bar: ProgressBar,
    logged: Instant,
}

impl Progress {
    fn new() -> Self {
        let start = Instant::now();
        Self {
            start,
            sent: Arc::default(),
            saved: 0,
            bar: ProgressBar::new_spinner(),
            logged: start,
        }
    }

    fn show(&mut self) {
        if io::stderr().is_terminal() {
            self.bar.set_message(self.to_string());
        } else if self.logged.elapsed() >= LOG_EVERY {
            self.logged = Instant::now();
            eprintln!("{self}");
        }
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (saved, sent) = (HumanCount(self.saved), HumanCount(self.sent.load(Relaxed)));
        write!(f, "{saved} saved of {sent} sent")
    }
}
