//! Files that hold secrets: only their owner and group may read them, and no error quotes them.

use std::io;
use std::path::Path;

use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};
use tidelog_core::FileError;
use tidelog_core::codec::fixed;
use tidelog_store::durable::{self, Turn};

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

/// Writes a new TOML file of secrets, whole, durably and with mode 0600. It never replaces one.
pub fn write_secret<T: Serialize>(path: &Path, secrets: &T) -> Result<(), FileError> {
    let write = || durable::create_file(path, text_of(secrets)?.as_bytes(), durable::PRIVATE);
    write().map_err(|error| {
        let remedy = "use a writable folder that holds no keys yet";
        FileError::new(path, format!("cannot create it: {error}"), remedy)
    })
}

/// Puts `secrets` in the place of those of the file whose `turn` it is.
pub(crate) fn replace_secret<T: Serialize>(turn: Turn, secrets: &T) -> io::Result<()> {
    turn.write(text_of(secrets)?.as_bytes())
}

fn text_of<T: Serialize>(secrets: &T) -> io::Result<String> {
    let keys = toml::to_string(secrets).map_err(io::Error::other)?;
    Ok(format!("# Secret. Back it up, and give it to nobody.\n{keys}"))
}
