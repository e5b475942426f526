//! `submit --key` and `--topic`: puts transactions in envelopes, so that each counts once.
//!
//! A payment is its bytes, and those hold its expiry. So before anything is sent under a key, its expiry
//! is written to a file, and the same command run again makes the same payment. With `--lines` it also
//! keeps [which lines were sent](super::sent_lines).

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use tempfile::NamedTempFile;
use tidelog_client::{Client, check_key};
use tidelog_core::{Cluster, Digest, Hasher, Payment, Slot, Validity};
use tidelog_store::durable;

use super::earlier_lines;
use super::sent_lines::SentLines;
use crate::access::with_remedy;
use crate::state;

/// The file of a key for lines begins with this. Earlier releases cannot read it then, and so send nothing.
/// They would not see the lines that this one has sent.
const FOR_LINES: &str = "lines ";
/// A file of this extension beside that of the key K says that single payments have used keys K/NUMBER.
const SINGLE_ONES: &str = "single";

#[derive(clap::Args)]
#[command(next_help_heading = "Payments, which count once however often they are sent")]
pub struct Terms {
    /// Make it a payment. The same command can then be run again safely. With --lines, each line is a
    /// payment under K/NUMBER
    #[arg(long, value_name = "K")]
    key: Option<String>,
    /// Make it a payment that `read --topic T` finds; up to 8 times. Without --key, each run is a new one
    #[arg(long = "topic", value_name = "T")]
    topics: Vec<String>,
    /// For how many slots it is valid
    #[arg(long, default_value_t = Validity::LONGEST, value_name = "SLOTS")]
    lifetime: u16,
    /// Where the expiry of each key is kept [default: $XDG_STATE_HOME/tidelog, or ~/.local/state/tidelog]
    #[arg(long, env = "TIDELOG_STATE", value_name = "DIR")]
    state: Option<PathBuf>,
}

pub(super) struct Payer {
    client: Client,
    terms: Terms,
    key: String,
    /// That of the user's key. A random key needs none, and takes a fresh one each time.
    validity: Option<Validity>,
    /// The lines that were sent under the user's key.
    sent_lines: Option<SentLines>,
}

impl Terms {
    pub(super) fn are_given(&self) -> bool {
        self.key.is_some() || !self.topics.is_empty()
    }

    /// The payer of `data`, or with `None` of lines.
    pub(super) async fn payer(
        self,
        cluster: &Cluster,
        client: Client,
        data: Option<&[u8]>,
    ) -> Result<Payer> {
        let key = self.key.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let mut payer = Payer { client, terms: self, key, validity: None, sent_lines: None };
        // Made with no expiry, this stands for all else that must be the same in each run.
        let timeless = Validity::after(Slot(0), payer.terms.lifetime);
        let draft = payer.make(timeless, data.is_none().then_some(0), data.unwrap_or_default())?;
        if payer.terms.key.is_some() {
            let (folder, id) = (payer.terms.folder()?, cluster.committee.id());
            let path_of = |key: &str| {
                folder.join(Hasher::new(&id.0).bytes(key.as_bytes()).finish().to_string())
            };
            let path = path_of(&payer.key);
            if !path.try_exists().with_context(|| cannot_keep(&path))? {
                match (data, key_of_lines(&payer.key)) {
                    (None, _) => refuse_lines_beside_single_ones(&payer.key, &path)?,
                    (Some(_), Some(key)) => claim_for_single_ones(key, &path_of(key))?,
                    (Some(_), None) => {}
                }
            }
            let prefix = if data.is_none() { FOR_LINES } else { "" };
            let expiry = payer.expiry(&path, prefix, Digest::of(draft.bytes())).await?;
            payer.validity = Some(Validity { expiry, ..timeless });
            if data.is_none() {
                payer.sent_lines =
                    Some(SentLines::open(&path).with_context(|| cannot_keep(&path))?);
            }
        }
        Ok(payer)
    }

    fn folder(&self) -> Result<PathBuf> {
        let folder = state::folder(self.state.clone());
        folder.context("there is no home folder to keep the key in\nremedy: name one with --state")
    }
}

impl Payer {
    pub async fn validity(&self) -> Result<Validity> {
        if let Some(validity) = self.validity {
            return Ok(validity);
        }
        let head = self.client.head().await.map_err(with_remedy)?;
        Ok(Validity::after(head, self.terms.lifetime))
    }

    /// The payment of `data`, which may be the line with this `number`.
    pub fn make(&self, validity: Validity, number: Option<u64>, data: &[u8]) -> Result<Payment> {
        let key = number.map_or_else(|| self.key.clone(), |it| format!("{}/{it}", self.key));
        Ok(Payment::new(validity, key.as_bytes(), &self.terms.topics, data)?)
    }

    /// Writes down that `payments` are the lines from `first` on, unless an earlier run had others there.
    pub fn claim_lines(&self, first: u64, payments: &[Bytes]) -> Result<()> {
        let Some(sent) = &self.sent_lines else { return Ok(()) };
        let other = sent.claim(first, payments).context("cannot keep the keys; see --state")?;
        let Some(number) = other else { return Ok(()) };
        bail!(
            "the key {}/{number} was used for another line, so the rest was not sent\n\
             remedy: keep the lines of earlier runs as they were, and add new ones at the end",
            self.key
        )
    }

    /// What to do if the outcome is unknown.
    pub fn advice(&self) -> String {
        match self.terms.key {
            Some(_) => "run the same command again, and each payment counts at most once".into(),
            None => format!(
                "another run would pay again, so look for the key {} with `read --json`, and give \
                 --key next time",
                self.key
            ),
        }
    }

    /// The expiry in the file at `path`, which is written first if this is the key's first use.
    /// Afterwards that file begins with `prefix`.
    async fn expiry(&self, path: &Path, prefix: &str, draft: Digest) -> Result<Slot> {
        let trouble = || cannot_keep(path);
        if !path.try_exists().with_context(trouble)? {
            check_key(&self.key).context("nothing was sent")?;
            let expiry = self.validity().await.context("nothing was sent")?.expiry;
            create(path, &format!("{prefix}{expiry} {draft}\n")).with_context(trouble)?;
        }
        let text = fs::read_to_string(path).with_context(trouble)?;
        let fields = text.strip_prefix(FOR_LINES).unwrap_or(&text).split_once(' ');
        let fields = fields.and_then(|(slot, rest)| Some((slot.parse().ok()?, rest)));
        let (expiry, known) =
            fields.ok_or_else(|| anyhow!("it is damaged")).with_context(trouble)?;
        ensure!(
            known.trim() == draft.to_string(),
            "the key {} was used for other data, topics or lifetime, and nothing was sent\n\
             remedy: give a new payment a new --key",
            self.key
        );
        if !text.starts_with(prefix) {
            earlier_lines::expect(path).with_context(trouble)?;
            replace(path, &format!("{prefix}{text}")).with_context(trouble)?;
        }
        // Every run syncs the folders, since the one that made them may have been stopped before this.
        path.parent().map_or(Ok(()), durable::create_folders).with_context(trouble)?;
        Ok(Slot(expiry))
    }
}

/// K, if `key` is what `--lines --key K` calls one of its lines.
fn key_of_lines(key: &str) -> Option<&str> {
    let (key, number) = key.rsplit_once('/')?;
    number.parse::<u64>().is_ok_and(|it| it.to_string() == number).then_some(key)
}

/// A line and a single payment each have their own expiry, so under one key both would count.
fn claim_for_single_ones(key: &str, path: &Path) -> Result<()> {
    let text = match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        text => text.with_context(|| cannot_keep(path))?,
    };
    ensure!(
        !text.starts_with(FOR_LINES),
        "this key is that of a line of `--lines --key {key}`, and nothing was sent\n\
         remedy: to retry a line, run that command again; give a new payment a new --key"
    );
    create(&path.with_extension(SINGLE_ONES), "").with_context(|| cannot_keep(path))
}

fn refuse_lines_beside_single_ones(key: &str, path: &Path) -> Result<()> {
    ensure!(
        !path.with_extension(SINGLE_ONES).try_exists().with_context(|| cannot_keep(path))?,
        "single payments have used keys of the form {key}/NUMBER, as these lines would, and nothing was sent\n\
         remedy: leave out the lines that were paid so, and give the others a new --key"
    );
    Ok(())
}

/// Writes the file whole or not at all. If another run has just made it, that one's stays.
fn create(path: &Path, text: &str) -> std::io::Result<()> {
    match synced_beside(path, text)?.persist_noclobber(path) {
        Err(failure) if failure.error.kind() != ErrorKind::AlreadyExists => Err(failure.error),
        _ => Ok(()),
    }
}

fn replace(path: &Path, text: &str) -> std::io::Result<()> {
    synced_beside(path, text)?.persist(path)?;
    Ok(())
}

fn synced_beside(path: &Path, text: &str) -> std::io::Result<NamedTempFile> {
    let folder = path.parent().unwrap_or(Path::new("."));
    fs::create_dir_all(folder)?;
    let mut file = NamedTempFile::new_in(folder)?;
    file.write_all(text.as_bytes())?;
    file.as_file().sync_all()?;
    Ok(file)
}

fn cannot_keep(path: &Path) -> String {
    format!("cannot keep the key in {}; see --state", path.display())
}
