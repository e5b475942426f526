//! `tidelog submit`: sends transactions, and waits for a receipt that verifies.

mod earlier_lines;
mod lines;
mod payer;
mod sent_lines;

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use serde_json::json;
use tidelog_client::{Client, Error, Options, RETRY_ADVICE, Receipts, Right};
use tidelog_core::{Cluster, Digest, MAX_TRANSACTION_BYTES, Position, Receipt, Verifier};

use self::payer::{Payer, Terms};
use crate::access::{Access, with_remedy};
use crate::read::describe_unsigned;
use crate::status;

/// How long to wait before asking whether any validator is there at all.
const FIRST_DOUBT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// Write the receipt to this file; with --lines, one on each line
    #[arg(long, value_name = "F")]
    receipt: Option<PathBuf>,
    /// Wait for a compact receipt, which is smaller and shows no other transaction, but waits for
    /// f + 1 downloads
    // Gains a receipt of about 4 KB, not 10, that shows nobody else's transactions. Off because it waits for
    // f + 1 downloads: on links slower than the log, 15,584 of 60,000 tx/s were saved. Turn it on for
    // receipts that are archived or shown to outsiders, while validators keep up. See journal/receipts.md and
    // journal/page-receipts.md.
    #[arg(long)]
    compact: bool,
    /// Keep to --node even when it is slow or down, so that only a retry beyond its retry cache
    /// can save plain bytes twice
    // Gains fewer repeats: none against 0.17% while a third of the links dropped, and failing over repeated
    // 0.44% in lost-home-16. Off because nothing is saved while that validator is down. Turn it on for plain
    // bytes that had better be late than saved twice. See journal/failover.md.
    #[arg(long)]
    no_failover: bool,
    /// Give up after this long with nothing saved
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    timeout: u32,
    #[command(flatten)]
    access: Access,
    #[command(flatten)]
    terms: Terms,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct Source {
    /// The transaction; - is standard input
    text: Option<OsString>,
    /// A file that is one transaction; - is standard input
    #[arg(long, value_name = "F")]
    file: Option<PathBuf>,
    /// A file in which each line that is not empty is a transaction; - is standard input
    #[arg(long, value_name = "F")]
    lines: Option<PathBuf>,
}

struct Job {
    cluster: Cluster,
    client: Client,
    /// If it sends payments, and not plain bytes.
    payer: Option<Arc<Payer>>,
    receipts: Option<ReceiptFile>,
    json: bool,
    timeout: Duration,
}

impl Job {
    /// What to do if the outcome is unknown.
    fn advice(&self) -> String {
        self.payer.as_ref().map_or(RETRY_ADVICE.into(), |payer| payer.advice())
    }

    /// For an `error` that says nothing of what was sent before it.
    fn in_doubt(&self, error: Error) -> anyhow::Error {
        with_remedy(error).context(format!("the outcome of the rest is unknown; {}", self.advice()))
    }

    /// The library advises to send the same payment again, which here takes a key.
    fn explain(&self, error: Error) -> anyhow::Error {
        match (error, &self.payer) {
            (Error::Timeout { after, trouble } | Error::Unpaid { after, trouble }, Some(payer)) => {
                let why = trouble.map(|it| format!(" ({it})")).unwrap_or_default();
                let advice = payer.advice();
                anyhow!(
                    "no receipt after {after:?}{why}, so the outcome is unknown\nremedy: {advice}"
                )
            }
            (error, _) => with_remedy(error),
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    let Source { text, file, lines } = args.source;
    // A file of page receipts would repeat some 10 KB of its batch for every transaction in it.
    let compact = args.compact || (lines.is_some() && args.receipt.is_some());
    let timeout = Duration::from_secs(args.timeout.into());
    let options = Options {
        failover: !args.no_failover,
        receipts: if compact { Receipts::Compact } else { Receipts::Pages },
        timeout,
        ..Options::default()
    };
    let cluster = args.access.load()?;
    let client = args.access.client(&cluster, options, &[Right::Submit], false).await?;
    let job = async |data: Option<&[u8]>| -> Result<Job> {
        let receipts = args.receipt.map(ReceiptFile::create).transpose()?;
        let mut payer = None;
        if args.terms.are_given() {
            payer = Some(Arc::new(args.terms.payer(&cluster, client.clone(), data).await?));
        }
        Ok(Job { cluster, client, payer, receipts, json: args.access.json, timeout })
    };
    let transaction = match (lines, text) {
        (Some(path), _) => {
            let input = open(&path)?;
            return lines::submit(job(None).await?, input).await;
        }
        (None, Some(text)) if text != "-" => text.into_vec(),
        _ => read_transaction(&file.unwrap_or("-".into()))?,
    };
    submit_one(job(Some(&transaction)).await?, transaction.into()).await
}

async fn submit_one(job: Job, transaction: Bytes) -> Result<()> {
    let payment = match &job.payer {
        Some(payer) => {
            let validity = payer.validity().await.context("nothing was sent")?;
            Some(payer.make(validity, None, &transaction)?)
        }
        None => None,
    };
    let save = async {
        match &payment {
            Some(payment) => job.client.pay(payment).await,
            None => job.client.submit(transaction).await.map(|saved| saved.receipt(0)),
        }
    };
    let start = Instant::now();
    let receipt = tokio::select! {
        receipt = save => receipt.map_err(|error| job.explain(error))?,
        error = nobody_answers(&job.cluster, &job.client, job.advice()) => return Err(error),
    };
    let (ms, n) = (start.elapsed().as_millis(), job.cluster.addresses.len());
    let (id, acks) = (Digest::of(&receipt.transaction), receipt.acks().len());
    let position @ Position { slot, index } = receipt.position();
    if let Some(mut file) = job.receipts {
        let written = file.append(&receipt).and_then(|()| file.finish());
        written.with_context(|| format!("saved at {position}, but the receipt is not written"))?;
    }
    let line = if job.json {
        let mut line = json!({
            "id": id, "slot": slot, "index": index, "acks": acks, "ms": ms, "receipt": receipt,
        });
        payment.iter().for_each(|payment| describe_unsigned(payment, &mut line));
        line.to_string()
    } else {
        format!("saved at {position} with {acks} of {n} acks in {ms} ms")
    };
    Ok(writeln!(io::stdout(), "{line}")?)
}

/// Returns only if no validator can be reached, which is not worth a whole timeout.
async fn nobody_answers(cluster: &Cluster, client: &Client, advice: String) -> anyhow::Error {
    tokio::time::sleep(FIRST_DOUBT).await;
    let answers = status::ask(client, cluster.committee.thresholds().validators()).await;
    let Some(error) = status::total_failure(answers) else { return std::future::pending().await };
    with_remedy(error).context(format!("no validator answers, so the outcome is unknown; {advice}"))
}

/// The file at `path`, or standard input for `-`.
pub fn open(path: &Path) -> Result<Box<dyn Read + Send>> {
    if path == Path::new("-") {
        return Ok(Box::new(io::stdin()));
    }
    let file = File::open(path).map_err(|error| {
        anyhow!("cannot read {}: {error}\nremedy: check the path", path.display())
    })?;
    Ok(Box::new(file))
}

fn read_transaction(path: &Path) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let read = open(path)?.take(MAX_TRANSACTION_BYTES as u64 + 1).read_to_end(&mut bytes);
    ensure!(
        read.with_context(|| format!("cannot read {}", path.display()))? <= MAX_TRANSACTION_BYTES,
        "a transaction has at most {MAX_TRANSACTION_BYTES} bytes, and this has more\n\
         remedy: split it, or submit its hash"
    );
    Ok(bytes)
}

/// Opened before anything is sent, so that a wrong path is found while it is still harmless, and
/// emptied only when there is a receipt to put in place of an older one.
struct ReceiptFile {
    file: BufWriter<File>,
    is_fresh: bool,
}

impl ReceiptFile {
    fn create(path: PathBuf) -> Result<Self> {
        let file = File::options().append(true).create(true).open(&path).map_err(|error| {
            anyhow!("cannot write {}: {error}\nremedy: give --receipt another path", path.display())
        })?;
        Ok(Self { file: BufWriter::new(file), is_fresh: true })
    }

    fn append(&mut self, receipt: &Receipt) -> Result<()> {
        if std::mem::take(&mut self.is_fresh) && self.file.get_ref().metadata()?.is_file() {
            self.file.get_ref().set_len(0)?;
        }
        serde_json::to_writer(&mut self.file, receipt)?;
        Ok(writeln!(self.file)?)
    }

    fn finish(mut self) -> Result<()> {
        Ok(self.file.flush()?)
    }
}
