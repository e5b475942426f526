//! The key with which a gateway pays, wherever that is kept.

use tidelog_core::{Counting, Digest, PayerKey, PayerSigner, Signature};
use tidelog_hsm::DeviceKey;

use crate::Refusal;

/// The key of an account.
#[derive(Clone)]
pub enum SigningKey {
    /// The machine signs with it as it makes each batch.
    InMemory(PayerKey),
    /// The machine leaves each batch blank, and sends it once the device has signed.
    Device(DeviceKey),
}

impl SigningKey {
    /// Finds its account, if the cluster lists it.
    pub(crate) fn signer(&self, counting: &Counting) -> Option<PayerSigner> {
        match self {
            Self::InMemory(key) => PayerSigner::new(counting, key),
            Self::Device(key) => PayerSigner::without_secret(counting, &key.public()),
        }
    }

    /// Signs a blank batch. A folder can hold one from a time when the key was in a device.
    pub(crate) async fn sign_batch(self, digest: Digest) -> Signature {
        match self {
            Self::InMemory(key) => key.sign(&digest),
            Self::Device(key) => key.sign_batch(digest).await,
        }
    }

    /// Why it cannot sign now.
    pub(crate) fn trouble(&self) -> Option<Refusal> {
        let Self::Device(key) = self else { return None };
        key.trouble().map(|why| Refusal::Device(why.to_string()))
    }
}
