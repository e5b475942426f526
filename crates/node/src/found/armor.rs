//! The files that operators mail each other to change a charter, as ASCII armor.
//!
//! A file is a value in postcard and its hash, in short lines of base64 between two markers. Reading
//! ignores all around the markers, and between them the white space and `>` that mail programs add.

use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::{Digest, FileError, codec, read_text};

const BEGIN: &str = "-----BEGIN TIDELOG ";
const END: &str = "-----END TIDELOG ";
/// They make 64 characters.
const BYTES_PER_LINE: usize = 48;
/// A charter's file grows by about 1 MB with each epoch of the largest cluster.
const MOST_BYTES: u64 = 256 << 20;

/// A value that travels as a file of text.
pub trait Armored: Serialize + DeserializeOwned {
    /// What the markers call it.
    const LABEL: &str;
    /// The command that writes it.
    const WRITER: &str;

    /// The text of its file.
    fn armor(&self) -> String {
        let (body, label) = (codec::encode(self), Self::LABEL);
        let bytes = [&body[..], &Digest::of(&body).0].concat();
        let lines = bytes.chunks(BYTES_PER_LINE).map(|line| STANDARD.encode(line) + "\n");
        format!("{BEGIN}{label}-----\n{}{END}{label}-----\n", String::from_iter(lines))
    }

    /// Reads its file.
    fn load(path: &Path) -> Result<Self, FileError> {
        let remedy = format!("use a whole copy of the file that `{}` wrote", Self::WRITER);
        read(path, Self::LABEL).map_err(|problem| FileError::new(path, problem, remedy))
    }
}

fn read<T: DeserializeOwned>(path: &Path, label: &str) -> Result<T, String> {
    if path.metadata().is_ok_and(|it| it.len() > MOST_BYTES) {
        return Err(format!("it is larger than {} MiB", MOST_BYTES >> 20));
    }
    let text = read_text(path).map_err(|error| format!("cannot read it: {error}"))?;
    let begin = format!("{BEGIN}{label}-----");
    let (_, rest) = text.split_once(&begin).ok_or(format!("it has no line {begin}"))?;
    if rest.contains(&begin) {
        return Err(format!("it has the line {begin} twice, so it is unclear which is meant"));
    }
    let (lines, _) = rest.split_once(END).ok_or("it is cut short")?;
    let bytes = STANDARD.decode(lines.replace(|c: char| c.is_whitespace() || c == '>', ""));
    match bytes.unwrap_or_default().split_last_chunk() {
        Some((body, hash)) if Digest::of(body).0 == *hash => {
            codec::decode(body).map_err(|_| "it is malformed, or of another release".into())
        }
        _ => Err("it was damaged on the way".into()),
    }
}
