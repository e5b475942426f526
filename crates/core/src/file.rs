//! Files that people edit. A refusal names the file, the key and the remedy.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

use crate::decoded_text::decode_text;

/// Something is wrong with a file, and a person must put it right.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {problem}\nremedy: {remedy}", path.display())]
pub struct FileError {
    /// The file.
    pub path: PathBuf,
    /// What is wrong, with the key if there is one.
    pub problem: String,
    /// What to do about it.
    pub remedy: String,
}

impl FileError {
    /// A problem with the file at `path`.
    pub fn new(path: &Path, problem: impl Display, remedy: impl Display) -> Self {
        let problem = problem.to_string().trim_end().to_owned();
        Self { path: path.to_owned(), problem, remedy: remedy.to_string() }
    }
}

/// Reads a whole file of text, in any form that [`decode_text`] knows. An error quotes none of it.
pub fn read_text(path: &Path) -> io::Result<String> {
    let mut bytes = Vec::new();
    decode_text(File::open(path)?).read_to_end(&mut bytes)?;
    // UTF-16 without a byte order mark is valid UTF-8, with a zero in every other byte.
    String::from_utf8(bytes).ok().filter(|text| !text.contains('\0')).ok_or_else(|| {
        io::Error::new(ErrorKind::InvalidData, "its encoding is unknown, so save it as UTF-8")
    })
}

/// Whether `text` holds a private key in PEM, or a URL with a password or PIN. Errors and logs quote paths and URLs, so a
/// setting with such a value is refused before anything uses it.
pub fn shows_secret(text: &str) -> bool {
    let has_password = |word: &str| {
        let user = word.split_once("://").and_then(|(_, rest)| rest.rsplit_once('@'));
        user.is_some_and(|(user, _)| user.contains(':'))
    };
    text.contains("PRIVATE KEY-----")
        || text.contains("pin-value=")
        || text.split_whitespace().any(has_password)
}

/// The key of a setting in `value` that [`shows_secret`]. A proxy has no other place for its password, and a contact is public text.
fn key_of_secret(key: &str, value: &DeValue) -> Option<String> {
    match value {
        _ if key.ends_with("proxy_url") || key.ends_with(".contact") => None,
        DeValue::String(text) => shows_secret(text).then(|| key.trim_start_matches('.').into()),
        DeValue::Array(items) => items.iter().find_map(|it| key_of_secret(key, it.get_ref())),
        DeValue::Table(it) => {
            it.iter().find_map(|(name, it)| key_of_secret(&format!("{key}.{name}"), it.get_ref()))
        }
        _ => None,
    }
}

/// Reads a TOML file. `if_missing` is the remedy when it cannot be read at all.
pub fn read_toml<T: DeserializeOwned>(path: &Path, if_missing: &str) -> Result<T, FileError> {
    let text = require_text(path, if_missing)?;
    if let Ok(table) = DeTable::parse(&text)
        && let Some(key) = key_of_secret("", &DeValue::Table(table.into_inner()))
    {
        let problem = format!("`{key}` holds a private key, or a URL with a password");
        return Err(FileError::new(path, problem, "give the key's path, or the URL without that"));
    }
    parse_toml(path, &text)
}

const RESTORE: &str = "restore it from the backup of your keys";

/// Reads a TOML file of secrets, unless its mode is too open. No error quotes it.
pub fn read_secret<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&read_secret_text(path)?)
        .map_err(|_| FileError::new(path, "it is not a file of keys", RESTORE))
}

/// The text of a file that holds a secret, unless its mode is too open.
pub fn read_secret_text(path: &Path) -> Result<String, FileError> {
    let unreadable = |error| FileError::new(path, format!("cannot read it: {error}"), RESTORE);
    if let Some(mode) = open_mode(path, Origin::Tidelog).map_err(unreadable)? {
        let problem = format!("it holds secrets, but its mode is {mode:04o}");
        return Err(FileError::new(path, problem, format!("chmod 600 {}", path.display())));
    }
    read_text(path).map_err(unreadable)
}

/// The text of a token, a password or a TLS key, unless every user may read its file. No error quotes
/// the path, since the secret may have been given in its place.
pub fn read_credential(path: &Path) -> io::Result<String> {
    let Some(mode) = open_mode(path, Origin::AnyTool)? else { return read_text(path) };
    Err(io::Error::other(format!(
        "every user of this machine may read it, since its mode is {mode:04o}; give it the mode \
         0600, or 0640 with a group of the users that need it"
    )))
}

/// What has made a file with a secret.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// Such a file is private from its start, so any wider mode is a mistake.
    Tidelog,
    /// Some of those leave the mode open, and protect the file by its place.
    AnyTool,
}

/// The mode of a file with a secret, if that is too open. Its group may always read it, since that is
/// how Debian, Kubernetes and systemd hand a secret to a process that does not own it.
#[cfg(unix)]
fn open_mode(path: &Path, origin: Origin) -> io::Result<Option<u32>> {
    use std::os::unix::fs::MetadataExt;
    let file = path.metadata()?;
    let is_open = match origin {
        Origin::Tidelog => file.mode() & 0o037 != 0,
        Origin::AnyTool if file.mode() & 0o004 == 0 || !file.is_file() => false,
        // A file that has only a descriptor left has no place at which others could open it.
        Origin::AnyTool => path.canonicalize().is_ok_and(|place| {
            let shelters = |folder: &Path| {
                // Docker, Podman and Kubernetes mount secrets so, for their one container.
                let is_mounted =
                    folder == Path::new("/run/secrets") || folder.join("..data").is_symlink();
                is_mounted || folder.metadata().is_ok_and(|it| it.mode() & 0o001 == 0)
            };
            !place.ancestors().skip(1).any(shelters)
        }),
    };
    Ok(is_open.then_some(file.mode() & 0o777))
}

#[cfg(not(unix))]
fn open_mode(_: &Path, _: Origin) -> io::Result<Option<u32>> {
    Ok(None)
}

pub(crate) fn require_text(path: &Path, if_missing: &str) -> Result<String, FileError> {
    read_text(path)
        .map_err(|error| FileError::new(path, format!("cannot read it: {error}"), if_missing))
}

/// An error names the line and the key, and quotes no text of the file: that may hold secrets, or be named by mistake.
pub(crate) fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    toml::from_str(text).map_err(|mut error| {
        let before = error.span().and_then(|it| text.get(..it.start)).unwrap_or_default();
        let line = before.split('\n').count();
        let column = before.chars().rev().take_while(|it| *it != '\n').count() + 1;
        error.set_input(None);
        let mut message = error.to_string().replace('\n', " ");
        // Serde puts a string of the wrong type in double quotes.
        if let Some((first, last)) = message.find("string \"").zip(message.rfind('"')) {
            message.replace_range(first..=last, "string");
        }
        let problem = format!("line {line}, column {column}: {message}");
        FileError::new(
            path,
            problem,
            "correct that line; docs/reference/settings.md describes every setting",
        )
    })
}
