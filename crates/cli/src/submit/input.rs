//! What `submit` sends: one transaction as it is, or the lines of a text of any length.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use tidelog_core::{MAX_TRANSACTION_BYTES, decode_text};
use tokio::sync::mpsc;

/// Lines are handed on in groups of about this size, or smaller when they trickle.
const GROUP_BYTES: usize = 256 << 10;
/// With the longest keys and topics, a request for this many still fits a gateway's limit.
const GROUP_LINES: usize = 2000;
/// What a line may have beyond its transaction: a byte order mark, and its end.
const SLACK_BYTES: usize = "\u{feff}\r\n".len();

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub(super) struct Source {
    /// The transaction; - is standard input
    text: Option<OsString>,
    /// A file that is one transaction; - is standard input
    #[arg(long, value_name = "F")]
    file: Option<PathBuf>,
    /// A text in which each line that is not blank is a transaction; - is standard input
    #[arg(long, value_name = "F")]
    lines: Option<PathBuf>,
}

pub(super) enum Input {
    One(Bytes),
    Lines(Groups),
}

/// The transactions of all lines up to the end, or up to the first that is none and then why.
pub(super) type Groups = mpsc::Receiver<Result<Vec<Bytes>>>;

impl Source {
    pub fn read(self) -> Result<Input> {
        Ok(match (self.lines, self.text) {
            (Some(path), _) => {
                let (input, (sender, groups)) = (open_file(&path)?, mpsc::channel(1));
                check_whole(&input).context("nothing was sent")?;
                std::thread::spawn(move || {
                    let read = read_lines(input, |group| sender.blocking_send(Ok(group)).is_ok());
                    read.or_else(|error| sender.blocking_send(Err(error)))
                });
                Input::Lines(groups)
            }
            (None, Some(text)) if text != "-" => Input::One(text.into_vec().into()),
            _ => Input::One(read_transaction(&self.file.unwrap_or("-".into()))?),
        })
    }
}

/// The file at `path`, or standard input for `-`.
pub fn open(path: &Path) -> Result<Box<dyn Read + Send>> {
    Ok(Box::new(open_file(path)?))
}

fn open_file(path: &Path) -> Result<File> {
    let file = match path == Path::new("-") {
        true => io::stdin().as_fd().try_clone_to_owned().map(File::from),
        false => File::open(path),
    };
    file.map_err(|error| anyhow!("cannot read {}: {error}\nremedy: check the path", path.display()))
}

/// Finds a bad line before any is sent, unless the `input` is a pipe or a terminal, which can be read only once.
fn check_whole(mut input: &File) -> Result<()> {
    if input.metadata()?.is_file() {
        let start = input.stream_position()?;
        read_lines(input, |_| true)?;
        input.seek(SeekFrom::Start(start))?;
    }
    Ok(())
}

fn read_transaction(path: &Path) -> Result<Bytes> {
    let mut bytes = Vec::new();
    let read = open(path)?.take(MAX_TRANSACTION_BYTES as u64 + 1).read_to_end(&mut bytes);
    ensure!(
        read.with_context(|| format!("cannot read {}", path.display()))? <= MAX_TRANSACTION_BYTES,
        "a transaction has at most {MAX_TRANSACTION_BYTES} bytes, and this has more\n\
         remedy: split it, or submit its hash"
    );
    Ok(bytes.into())
}

/// Gives each group of lines to `take`, for as long as that wants more.
fn read_lines(input: impl Read, mut take: impl FnMut(Vec<Bytes>) -> bool) -> Result<()> {
    let mut input = BufReader::with_capacity(GROUP_BYTES, decode_text(input));
    let (mut group, mut line) = (Vec::new(), Vec::new());
    for number in 1_u64.. {
        line.clear();
        let most = (MAX_TRANSACTION_BYTES + SLACK_BYTES + 1) as u64;
        let read = (&mut input).take(most).read_until(b'\n', &mut line);
        read.context("cannot read the lines")?;
        group.extend(transaction(number, &line)?);
        let is_due = group.len() == GROUP_LINES || !input.buffer().contains(&b'\n');
        let is_unwanted = is_due && !group.is_empty() && !take(std::mem::take(&mut group));
        if is_unwanted || line.is_empty() {
            break;
        }
    }
    Ok(())
}

/// What the `line` with this `number` says, unless it is blank.
fn transaction(number: u64, line: &[u8]) -> Result<Option<Bytes>> {
    let line = line.strip_suffix(b"\n").unwrap_or(line);
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    // Files that were joined have a byte order mark where each began.
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    ensure!(
        line.len() <= MAX_TRANSACTION_BYTES,
        "line {number} is over {MAX_TRANSACTION_BYTES} bytes\nremedy: split it"
    );
    let text =
        str::from_utf8(line).ok().filter(|text| !text.contains('\0')).with_context(|| {
            format!(
                "line {number} is not text in UTF-8, or in UTF-16 with a byte order mark\n\
             remedy: save the file as UTF-8; send other bytes in base64, or each with --file"
            )
        })?;
    ensure!(
        !text.contains('\r'),
        "line {number} has a carriage return inside it\nremedy: end each line with LF or CRLF"
    );
    Ok((!text.trim().is_empty()).then(|| Bytes::copy_from_slice(line)))
}
