//! `submit --lines`: streams a file of any length, in bounded memory, and shows its progress.

use std::io::{self, BufRead, BufReader, BufWriter, IsTerminal, Read, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use indicatif::{HumanCount, ProgressBar};
use serde_json::json;
use tidelog_client::{Error, Outcome, Saved, Saves, Sender};
use tidelog_core::{Digest, MAX_TRANSACTION_BYTES, Payment, Position, Receipt};
use tokio::runtime::Handle;

use super::payer::Payer;
use super::{Job, nobody_answers};

/// Input is handed to the client in groups of about this size, or smaller when it trickles.
const GROUP_BYTES: usize = 256 << 10;
/// Payments whose copies came after their expiry are looked up together, once they weigh this much.
const LATE_BYTES: usize = 16 << 20;
const TICK: Duration = Duration::from_millis(100);
/// How often progress is logged when there is no terminal to redraw.
const LOG_EVERY: Duration = Duration::from_secs(2);

pub(super) async fn submit(mut job: Job, input: Box<dyn Read + Send>) -> Result<()> {
    let (sender, saves) = job.client.pipeline();
    let mut progress = Progress::new();
    let (sent, payer) = (progress.sent.clone(), job.payer.clone());
    let feeding = tokio::task::spawn_blocking(move || feed(input, sender, payer, &sent));
    let (cluster, client, advice) = (job.cluster.clone(), job.client.clone(), job.advice());
    let collected = tokio::select! {
        collected = collect(&mut job, saves, &mut progress) => collected,
        error = nobody_answers(&cluster, &client, advice) => Err(error),
    };
    progress.bar.finish_and_clear();
    job.receipts.map(|file| file.finish()).transpose()?;
    collected.with_context(|| progress.to_string())?;
    feeding.await?.with_context(|| progress.to_string())?;
    ensure!(
        progress.expired == 0,
        "{progress}: those will never count\nremedy: send them under a new --key; --json names them"
    );
    if !job.json {
        let ms = progress.start.elapsed().as_millis();
        writeln!(io::stdout(), "saved {} transactions in {ms} ms", progress.saved)?;
    }
    Ok(())
}

/// Sends every line up to the end, or up to the first that is no transaction.
fn feed(
    input: impl Read,
    mut sender: Sender,
    payer: Option<Arc<Payer>>,
    sent: &AtomicU64,
) -> Result<()> {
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
            if let Some(payer) = &payer {
                let validity = Handle::current().block_on(payer.validity()).context(
                    if sent.load(Relaxed) == 0 {
                        "nothing was sent"
                    } else {
                        "the rest was not sent"
                    },
                )?;
                for (number, line) in (sent.load(Relaxed)..).zip(&mut group) {
                    *line = payer.make(validity, Some(number), line)?.bytes().clone();
                }
                payer.claim_lines(sent.load(Relaxed), &group)?;
            }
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
    let (mut last_news, mut late) = (Instant::now(), Late::default());
    loop {
        tokio::select! {
            saved = saves.next() => {
                let saved = saved.transpose().map_err(|error| match error {
                    Error::Denied { .. } if !late.payments.is_empty() => job.in_doubt(error),
                    error => job.explain(error),
                });
                let Some(saved) = saved? else {
                    return late.look_up(job, progress).await;
                };
                record(job, &saved, &mut late, progress)?;
                if late.bytes >= LATE_BYTES {
                    late.look_up(job, progress).await?;
                }
                last_news = Instant::now();
            }
            _ = ticks.tick() => {
                progress.show();
                let answered = progress.saved + progress.expired + late.payments.len() as u64;
                if answered == progress.sent.load(Relaxed) {
                    last_news = Instant::now();
                } else if last_news.elapsed() > job.timeout {
                    let trouble = saves.trouble().map(Box::new);
                    return Err(job.explain(Error::Timeout { after: job.timeout, trouble }));
                }
            }
        }
    }
}

fn record(job: &mut Job, saved: &Saved, late: &mut Late, progress: &mut Progress) -> Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for (offset, transaction) in saved.transactions().iter().enumerate() {
        let number = saved.numbers.start + offset as u64;
        let position = Position { index: saved.position.index + offset as u32, ..saved.position };
        let payment = job.payer.as_ref().and_then(|_| Payment::parse(transaction.clone()));
        if let Some(payment) = payment.filter(|it| !it.validity().contains(position.slot)) {
            late.bytes += transaction.len();
            late.numbers.push(number);
            late.payments.push(payment);
            continue;
        }
        let receipt = job.receipts.as_ref().map(|_| saved.receipt(offset));
        report(job, &mut out, (number, transaction), position, receipt)?;
        progress.saved += 1;
    }
    Ok(out.flush()?)
}

fn report(
    job: &mut Job,
    out: &mut impl Write,
    (number, transaction): (u64, &[u8]),
    Position { slot, index }: Position,
    receipt: Option<Receipt>,
) -> Result<()> {
    if let Some((file, receipt)) = job.receipts.as_mut().zip(receipt) {
        file.append(&receipt)?;
    }
    if job.json {
        let id = Digest::of(transaction);
        writeln!(out, "{}", json!({"number": number, "id": id, "slot": slot, "index": index}))?;
    }
    Ok(())
}

/// Payments whose receipts are for copies that are not valid. Another copy may count.
#[derive(Default)]
struct Late {
    numbers: Vec<u64>,
    payments: Vec<Payment>,
    bytes: usize,
}

impl Late {
    async fn look_up(&mut self, job: &mut Job, progress: &mut Progress) -> Result<()> {
        let Self { numbers, payments, .. } = std::mem::take(self);
        if payments.is_empty() {
            return Ok(());
        }
        let outcomes = job.client.outcomes(&payments).await.map_err(|it| job.in_doubt(it))?;
        for ((number, payment), outcome) in numbers.into_iter().zip(payments).zip(outcomes) {
            let counted = match outcome {
                Outcome::Counted(position) if job.receipts.is_some() => {
                    let receipt = job.client.receipt(position).await;
                    Some((position, Some(receipt.map_err(|it| job.in_doubt(it))?)))
                }
                Outcome::Counted(position) => Some((position, None)),
                Outcome::Never => None,
                // Its copy came too early, so somebody has foreseen it.
                Outcome::Open => match job.client.pay(&payment).await {
                    Ok(receipt) => Some((receipt.position(), Some(receipt))),
                    Err(Error::Expired(_)) => None,
                    Err(error) => return Err(job.in_doubt(error)),
                },
            };
            match counted {
                Some((position, receipt)) => {
                    report(job, &mut io::stdout(), (number, payment.bytes()), position, receipt)?;
                    progress.saved += 1;
                }
                None => {
                    if job.json {
                        writeln!(io::stdout(), "{}", json!({"number": number, "expired": true}))?;
                    }
                    progress.expired += 1;
                }
            }
        }
        Ok(())
    }
}

struct Progress {
    start: Instant,
    sent: Arc<AtomicU64>,
    saved: u64,
    expired: u64,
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
            expired: 0,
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
        write!(f, "{saved} saved of {sent} sent")?;
        if self.expired > 0 { write!(f, ", {} expired", HumanCount(self.expired)) } else { Ok(()) }
    }
}
