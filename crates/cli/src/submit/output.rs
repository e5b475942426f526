//! What `submit` says and writes: results, receipts, and its progress through lines.

use std::fmt;
use std::fs::File;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use indicatif::{HumanCount, ProgressBar};
use serde_json::{Value, json};
use tidelog_core::{Cluster, Digest, Position, Receipt};
use tidelog_store::durable::{PRIVATE, create_folders, hide_from_others, if_present};

/// How often progress is shown.
pub(super) const TICK: Duration = Duration::from_millis(100);
/// How often it is logged when there is no terminal to redraw.
const LOG_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Output {
    receipts: Option<ReceiptFile>,
    json: bool,
    validators: usize,
    start: Instant,
    lines: BufWriter<io::Stdout>,
    pub progress: Progress,
}

impl Output {
    pub fn new(cluster: &Cluster, receipts: Option<PathBuf>, json: bool) -> Result<Self> {
        let (receipts, start) = (receipts.map(ReceiptFile::create).transpose()?, Instant::now());
        let progress = Progress { sent: 0, saved: 0, cancelled: 0, bar: None, logged: start };
        let (validators, lines) = (cluster.thresholds().n, BufWriter::new(io::stdout()));
        Ok(Self { receipts, json, validators, start, lines, progress })
    }

    pub fn wants_receipts(&self) -> bool {
        self.receipts.is_some()
    }

    pub fn wants_ids(&self) -> bool {
        self.json
    }

    /// Reports the only transaction. `describe` adds what else is known of it to its JSON.
    pub fn one(mut self, receipt: &Receipt, describe: impl FnOnce(&mut Value)) -> Result<()> {
        let (ms, n) = (self.start.elapsed().as_millis(), self.validators);
        let (id, acks) = (Digest::of(&receipt.transaction), receipt.acks().len());
        let position @ Position { slot, index } = receipt.position();
        if let Some(file) = &mut self.receipts {
            let written = file.append(receipt).and_then(|()| file.flush());
            written
                .with_context(|| format!("saved at {position}, but the receipt is not written"))?;
        }
        if self.json {
            let mut line = json!({
                "id": id, "slot": slot, "index": index, "acks": acks, "ms": ms, "receipt": receipt,
            });
            describe(&mut line);
            writeln!(self.lines, "{line}")?;
        } else {
            writeln!(self.lines, "saved at {position} with {acks} of {n} acks in {ms} ms")?;
        }
        self.flush()
    }

    /// Reports that the only payment never counts. The file of receipts has only those that do.
    pub fn never(mut self, reason: &str, receipt: Option<Receipt>) -> Result<()> {
        if self.json {
            let line = json!({"cancelled": true, "reason": reason, "receipt": receipt});
            writeln!(self.lines, "{line}")?;
        }
        self.flush()
    }

    /// Reports that the line with this `number`, counted among those that are not blank, is saved.
    pub fn saved(
        &mut self,
        number: u64,
        transaction: &[u8],
        Position { slot, index }: Position,
        receipt: Option<Receipt>,
    ) -> Result<()> {
        if let Some((file, receipt)) = self.receipts.as_mut().zip(receipt) {
            file.append(&receipt)?;
        }
        if self.json {
            let id = Digest::of(transaction);
            writeln!(
                self.lines,
                "{}",
                json!({"number": number, "id": id, "slot": slot, "index": index})
            )?;
        }
        self.progress.saved += 1;
        Ok(())
    }

    /// Reports that a line will never count.
    pub fn cancelled(&mut self, number: u64) -> Result<()> {
        if self.json {
            writeln!(self.lines, "{}", json!({"number": number, "cancelled": true}))?;
        }
        self.progress.cancelled += 1;
        Ok(())
    }

    pub fn flush(&mut self) -> Result<()> {
        self.receipts.as_mut().map(ReceiptFile::flush).transpose()?;
        Ok(self.lines.flush()?)
    }

    /// Ends a run through lines, which has had this `outcome`.
    pub fn finish(mut self, outcome: Result<()>) -> Result<()> {
        self.progress.bar.iter().for_each(ProgressBar::finish_and_clear);
        self.flush()?;
        outcome.with_context(|| self.progress.to_string())?;
        if !self.json {
            let ms = self.start.elapsed().as_millis();
            writeln!(self.lines, "saved {} transactions in {ms} ms", self.progress.saved)?;
        }
        self.flush()
    }
}

pub(super) struct Progress {
    pub sent: u64,
    pub saved: u64,
    pub cancelled: u64,
    bar: Option<ProgressBar>,
    logged: Instant,
}

impl Progress {
    pub fn show(&mut self) {
        let text = self.to_string();
        if io::stderr().is_terminal() {
            self.bar.get_or_insert_with(ProgressBar::new_spinner).set_message(text);
        } else if self.logged.elapsed() >= LOG_EVERY {
            self.logged = Instant::now();
            eprintln!("{text}");
        }
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} saved of {} sent", HumanCount(self.saved), HumanCount(self.sent))?;
        match self.cancelled {
            0 => Ok(()),
            count => write!(f, ", {} cancelled", HumanCount(count)),
        }
    }
}

/// Opened before anything is sent, so that a wrong path is found while it is still harmless, and
/// emptied only when there is a receipt to put in place of an older one. It is written in place,
/// since it may be a descriptor or a mount.
struct ReceiptFile {
    file: BufWriter<File>,
    is_fresh: bool,
    /// A pipe or a terminal cannot be emptied or synced.
    is_on_disk: bool,
}

impl ReceiptFile {
    /// A receipt discloses its payment, so the file is private.
    fn create(path: PathBuf) -> Result<Self> {
        let create = || {
            let file = File::options().append(true).create(true).mode(PRIVATE).open(&path)?;
            let is_on_disk = file.metadata()?.is_file();
            if is_on_disk {
                hide_from_others(&file);
                // A descriptor's file may have no name.
                let named = if_present(path.canonicalize())?;
                named.iter().filter_map(|it| it.parent()).try_for_each(create_folders)?;
            }
            io::Result::Ok(Self { file: BufWriter::new(file), is_fresh: true, is_on_disk })
        };
        create().map_err(|error| {
            anyhow!("cannot write {}: {error}\nremedy: give --receipt another path", path.display())
        })
    }

    fn append(&mut self, receipt: &Receipt) -> Result<()> {
        if std::mem::take(&mut self.is_fresh) && self.is_on_disk {
            self.file.get_ref().set_len(0)?;
        }
        serde_json::to_writer(&mut self.file, receipt)?;
        Ok(writeln!(self.file)?)
    }

    fn flush(&mut self) -> Result<()> {
        self.file.flush()?;
        Ok(if self.is_on_disk { self.file.get_ref().sync_data() } else { Ok(()) }?)
    }
}
