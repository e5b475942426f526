//! Signatures, votes, coins and acks, as plain data.

use std::num::NonZeroU64;
use std::sync::Mutex;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};

use crate::codec::byte_array;
use crate::{Digest, Thresholds, ValidatorId, ValidatorSet};

byte_array! {
    /// An Ed25519 signature: on acks, which any language can verify, and on headers.
    Signature[64]
}

byte_array! {
    /// One validator's BLS signature. It is uncompressed, because unpacking 86 points would cost
    /// their collector more than verifying their sum.
    Vote[96]
}

byte_array! {
    /// A sum of BLS signatures, compressed.
    AggregateSignature[48]
}

byte_array! {
    /// One validator's share of a view's coin.
    CoinShare[48]
}

byte_array! {
    /// A view's coin: the one threshold signature on it, unknown until q shares are out.
    Coin[48]
}

byte_array! {
    /// A tag that only its maker can make or check (HMAC-SHA-256, cut to 128 bits).
    Mac[16]
}

impl Signature {
    /// That of a batch which a device has yet to sign. It holds under no key.
    pub const BLANK: Self = Self([0; 64]);

    /// Whether `key` signed `message`, by the strict rules of F7.
    pub(crate) fn is_by(&self, key: &VerifyingKey, message: &[u8; 32]) -> bool {
        key.verify_strict(message, &ed25519_dalek::Signature::from_bytes(&self.0)).is_ok()
    }
}

/// A validator's Ed25519 key, which remembers the last signature that it has found true. All receipts of a
/// block hold the same acks, and checking those is nine tenths of checking a receipt at 128 validators.
#[derive(Debug)]
pub(crate) struct RememberingKey {
    key: VerifyingKey,
    last_true: Mutex<Option<([u8; 32], Signature)>>,
}

impl RememberingKey {
    pub fn new(key: VerifyingKey) -> Self {
        Self { key, last_true: Mutex::new(None) }
    }

    /// What [`Signature::is_by`] says. It never waits for another thread.
    pub fn has_signed(&self, message: [u8; 32], signature: &Signature) -> bool {
        let claim = Some((message, *signature));
        if self.last_true.try_lock().is_ok_and(|last| *last == claim) {
            return true;
        }
        let is_true = signature.is_by(&self.key, &message);
        if is_true && let Ok(mut last) = self.last_true.try_lock() {
            *last = claim;
        }
        is_true
    }
}

/// The Ed25519 key in `bytes`, unless they are no point of the curve, or one for which anybody can sign.
pub(crate) fn parse_key(bytes: &[u8; 32]) -> Option<VerifyingKey> {
    VerifyingKey::from_bytes(bytes).ok().filter(|key| !key.is_weak())
}

impl Coin {
    /// The proposer that it picks.
    pub fn winner(&self, thresholds: Thresholds) -> ValidatorId {
        let hash = Digest::of(&self.0).0;
        let draw = hash[..8].iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
        ValidatorId((draw % thresholds.n as u64) as u16)
    }
}

/// The votes of several validators on one statement.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Aggregate {
    /// Who voted.
    pub signers: ValidatorSet,
    /// The sum of their votes.
    pub signature: AggregateSignature,
}

/// One validator's signature on a block, a checkpoint, a charter or a handover.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Ack {
    /// Who signed.
    pub signer: ValidatorId,
    /// The signature.
    pub signature: Signature,
    /// The epoch whose keys it is by. Every form leaves out 0 (rule H9).
    #[serde(default, skip_serializing_if = "is_zero", deserialize_with = "above_zero")]
    pub epoch: u64,
}

fn is_zero(epoch: &u64) -> bool {
    *epoch == 0
}

fn above_zero<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    NonZeroU64::deserialize(deserializer).map(u64::from)
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    #[test]
    fn a_remembered_signature_vouches_for_no_other_claim() {
        let secret = SigningKey::from_bytes(&[1; 32]);
        let (key, signature) =
            (RememberingKey::new(secret.verifying_key()), secret.sign(&[2; 32]).to_bytes());
        let mut damaged = signature;
        damaged[40] ^= 1;
        let claims = [
            ([0; 32], Signature::BLANK.0, false),
            ([2; 32], signature, true),
            ([3; 32], signature, false),
            ([2; 32], damaged, false),
            ([2; 32], signature, true),
        ];
        for (message, signature, is_true) in claims.into_iter().flat_map(|it| [it, it]) {
            assert_eq!(key.has_signed(message, &Signature(signature)), is_true);
        }
    }
}
