//! Files that hold secrets: only their owner and group may read them, and no error quotes them.

use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use ed25519_dalek::SigningKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidelog_core::codec::fixed;
use tidelog_core::{FileError, read_text};
use tidelog_store::durable;

/// What a file of secrets may not permit. Its group may read it, since that is how Kubernetes and
/// systemd hand a secret to a process that does not own it.
const FORBIDDEN_MODES: u32 = 0o037;

/// A mirror's key file. Its one secret signs attestations, and proves to validators who is calling.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MirrorKey {
    #[serde(with = "fixed")]
    mirror: [u8; 32],
}

impl MirrorKey {
    /// The Ed25519 key with this `seed`.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { mirror: seed }
    }

    /// What it signs with.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.mirror)
    }

    /// What the cluster file lists.
    pub fn public(&self) -> [u8; 32] {
        self.signing_key().verifying_key().to_bytes()
    }
}

/// Reads a TOML file of secrets, unless its mode is too open.
pub fn read_secret<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let restore = "restore it from the backup of your keys";
    let unreadable = |error| FileError::new(path, format!("cannot read it: {error}"), restore);
    let mode = path.metadata().map_err(unreadable)?.permissions().mode() & 0o777;
    if mode & FORBIDDEN_MODES != 0 {
        let problem = format!("it holds secrets, but its mode is {mode:04o}");
        return Err(FileError::new(path, problem, format!("chmod 600 {}", path.display())));
    }
    let text = read_text(path).map_err(unreadable)?;
    toml::from_str(&text).map_err(|_| FileError::new(path, "it is not a file of keys", restore))
}

/// Writes a new TOML file of secrets, whole, durably and with mode 0600. It never replaces one.
pub fn write_secret<T: Serialize>(path: &Path, secrets: &T) -> Result<(), FileError> {
    let write = || {
        if path.try_exists()? {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        durable::write_file(path, text_of(secrets)?.as_bytes(), 0o600)
    };
    write().map_err(|error| {
        let remedy = "use a writable folder that holds no keys yet";
        FileError::new(path, format!("cannot create it: {error}"), remedy)
    })
}

/// Puts `secrets` in the place of those at `path`, whole and durably.
pub(super) fn replace_secret<T: Serialize>(path: &Path, secrets: &T) -> io::Result<()> {
    durable::replace_file(path, text_of(secrets)?.as_bytes())
}

fn text_of<T: Serialize>(secrets: &T) -> io::Result<String> {
    let keys = toml::to_string(secrets).map_err(io::Error::other)?;
    Ok(format!("# Secret. Back it up, and give it to nobody.\n{keys}"))
}
