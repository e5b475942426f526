//! A party's secret view key, and the secret that it shares with each other party (rule Y3).

use std::fmt;
use std::path::Path;

use curve25519_dalek::MontgomeryPoint;
use hkdf::{Hkdf, HkdfExtract};
use hmac::{Hmac, KeyInit};
use serde::{Deserialize, Serialize};
use sha2::Sha256;

use crate::codec::fixed;
use crate::{Digest, FileError, ViewPublicKey, read_secret};

/// What opens all that a party has paid or been paid while the charter listed this key. It cannot
/// pay. `Debug` does not show the secret.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ViewKey {
    /// The name of the party whose key it is.
    pub party: String,
    /// An X25519 secret.
    #[serde(with = "fixed", rename = "view_secret")]
    pub secret: [u8; 32],
}

impl ViewKey {
    /// The half that a charter lists.
    pub fn public(&self) -> ViewPublicKey {
        ViewPublicKey(MontgomeryPoint::mul_base_clamped(self.secret).0)
    }
}

impl fmt::Debug for ViewKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a view key of {}", self.party)
    }
}

/// A file with a `[[key]]` table for each view key that a party has had. Two such files can be
/// joined end to end.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ViewKeyFile {
    /// The keys, oldest first.
    #[serde(rename = "key")]
    pub keys: Vec<ViewKey>,
}

impl ViewKeyFile {
    /// What the file is called beside a payer's key or a cluster file.
    pub const NAME: &str = "view.keys";

    /// Reads it, unless its mode is too open.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        read_secret(path)
    }
}

/// The secret of one payer and one reader, with its hashes' key schedules already run.
pub(crate) struct Pair {
    keys: Hkdf<Sha256>,
    /// What makes salts. Only a payer's pair with itself is asked for it.
    pub salts: Hmac<Sha256>,
}

impl Pair {
    /// That of the keys `[payer, reader]`, from the secret of one of them and the `other`.
    pub fn new(
        cluster: &Digest,
        [payer, reader]: [ViewPublicKey; 2],
        own: &ViewKey,
        other: ViewPublicKey,
    ) -> Self {
        let mut extract = HkdfExtract::<Sha256>::new(Some(&cluster.0));
        for input in [MontgomeryPoint(other.0).mul_clamped(own.secret).0, payer.0, reader.0] {
            extract.input_ikm(&input);
        }
        let keys = extract.finalize().1;
        let salts = Hmac::new_from_slice(&expand::<32>(&keys, &[b"tidelog/salt/"]));
        Self { keys, salts: salts.expect("HMAC takes a key of any length") }
    }

    /// Its key with this `label` for the envelope that has `salt`.
    pub fn key(&self, label: &[u8], salt: &[u8]) -> [u8; 32] {
        expand(&self.keys, &[label, salt])
    }
}

/// HKDF-Expand, where the parts of `info` are joined.
pub(crate) fn expand<const N: usize>(keys: &Hkdf<Sha256>, info: &[&[u8]]) -> [u8; N] {
    let mut output = [0; N];
    keys.expand_multi_info(info, &mut output).expect("HKDF gives up to 8,160 bytes");
    output
}
