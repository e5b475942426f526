//! The key by which a validator knows its own verdicts and stamps in places that others can write to (rules S10 and X18).

use std::fmt;

use hmac::{Hmac, KeyInit, Mac as _};
use sha2::Sha256;
use tidelog_core::{Digest, Hasher, SecretKeys, codec, first_archive_key};

use crate::{Owner, log::Archived};

/// A secret that tags what is archived, and that can be derived again after the loss of the disk.
/// `Debug` does not show it.
#[derive(Clone, Copy)]
pub struct ArchiveKey(Digest);

impl ArchiveKey {
    /// The key of the validator of `cluster` that has this `secret`.
    pub fn derive(secret: &[u8; 32], cluster: Digest) -> Self {
        Self(first_archive_key(secret, cluster))
    }

    /// The key of a validator, which stays the same when its other `secrets` are replaced.
    pub fn of(secrets: &SecretKeys, cluster: Digest) -> Self {
        Self(secrets.archive_key(cluster))
    }

    pub(crate) fn tag(&self, archived: &Archived) -> Digest {
        Digest(self.mac(archived, form(archived)).finalize().into_bytes().into())
    }

    pub(crate) fn has_made(&self, tag: &Digest, archived: &Archived) -> bool {
        self.mac(archived, form(archived)).verify_slice(&tag.0).is_ok()
    }

    /// Whether it is a tag of an earlier release, which was the same for a whole batch and for its chunk.
    pub(crate) fn has_made_formless(&self, tag: &Digest, archived: &Archived) -> bool {
        self.mac(archived, b"").verify_slice(&tag.0).is_ok()
    }

    /// The MAC of a witness's `stamp`. Its key is derived once more, so that no tag can pass for it.
    pub(crate) fn mac_of_stamp(&self, stamp: &[u8]) -> Hmac<Sha256> {
        let key = Self(Hasher::new(b"tidelog/witness/").bytes(&self.0.0).finish());
        key.hmac().chain_update(stamp)
    }

    /// The MAC of the `root` of a catalogue, under a key of its own too.
    pub(crate) fn mac_of_catalogue(&self, owner: Owner, root: &[u8]) -> Hmac<Sha256> {
        let key = Self(Hasher::new(b"tidelog/catalogue/").bytes(&self.0.0).finish());
        key.hmac().chain_update(codec::encode(&owner)).chain_update(root)
    }

    /// The tag of `bytes` that are archived for this `purpose`, under a key of its own too.
    pub(crate) fn tag_over(&self, purpose: &[u8], bytes: &[u8]) -> Digest {
        Digest(self.mac_over(purpose, bytes).finalize().into_bytes().into())
    }

    pub(crate) fn has_made_over(&self, tag: &Digest, purpose: &[u8], bytes: &[u8]) -> bool {
        self.mac_over(purpose, bytes).verify_slice(&tag.0).is_ok()
    }

    fn mac_over(&self, purpose: &[u8], bytes: &[u8]) -> Hmac<Sha256> {
        let key = Hasher::new(b"tidelog/archived/").bytes(&self.0.0).bytes(purpose).finish();
        Self(key).hmac().chain_update(bytes)
    }

    fn hmac(&self) -> Hmac<Sha256> {
        Hmac::new_from_slice(&self.0.0).expect("HMAC takes a key of any length")
    }

    /// The leaf names the slot and the header. These and the recoding's root decide all other bytes.
    fn mac(&self, archived: &Archived, form: &[u8]) -> Hmac<Sha256> {
        let mut mac = self.hmac();
        mac.update(&archived.leaf().hash().0);
        if let Some(recoding) = archived.recoding() {
            mac.update(&recoding.root.0);
        }
        mac.update(form);
        mac
    }
}

fn form(archived: &Archived) -> &'static [u8] {
    if archived.is_whole() { b"whole" } else { b"chunk" }
}

impl fmt::Debug for ArchiveKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ArchiveKey(hidden)")
    }
}
