//! Encrypting a share so that only one member can open it: HPKE (RFC 9180) with X25519, HKDF-SHA-256
//! and ChaCha20-Poly1305.

use ed25519_dalek::{SigningKey, VerifyingKey};
use hpke::aead::ChaCha20Poly1305 as Aead;
use hpke::kdf::HkdfSha256 as Kdf;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use serde::{Deserialize, Serialize};
use tidelog_core::codec::fixed;

const PURPOSE: &[u8] = b"tidelog/ceremony/share";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Encrypted {
    ephemeral_key: Vec<u8>,
    ciphertext: Vec<u8>,
}

/// What opens the shares that are sent to a member.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum DecryptionKey {
    /// The seed of a key that a founder has made for the purpose.
    Own(#[serde(with = "fixed")] [u8; 32]),
    /// The seed of a signing key, since a charter lists no other (`journal/decisions/members/charters-by-mail.md`).
    #[serde(skip)]
    OfSigner([u8; 32]),
}

impl DecryptionKey {
    pub fn public(&self) -> [u8; 32] {
        Kem::sk_to_pk(&self.private()).to_bytes().into()
    }

    fn private(&self) -> <Kem as hpke::Kem>::PrivateKey {
        match self {
            Self::Own(seed) => Kem::derive_keypair(seed).0,
            Self::OfSigner(seed) => {
                Deserializable::from_bytes(&SigningKey::from_bytes(seed).to_scalar_bytes())
                    .expect("any 32 bytes are an X25519 secret")
            }
        }
    }
}

/// The public half of [`DecryptionKey::OfSigner`], unless `signing_key` is malformed.
pub(super) fn key_of_signer(signing_key: &[u8; 32]) -> Option<[u8; 32]> {
    Some(VerifyingKey::from_bytes(signing_key).ok()?.to_montgomery().to_bytes())
}

/// `None` if `key` is not a usable public key. `context` must be given again to open it.
pub(super) fn encrypt(key: &[u8; 32], context: &[u8], secret: &[u8]) -> Option<Encrypted> {
    let key = Deserializable::from_bytes(key).ok()?;
    let (ephemeral_key, ciphertext) =
        hpke::single_shot_seal::<Aead, Kdf, Kem>(&OpModeS::Base, &key, PURPOSE, secret, context)
            .ok()?;
    Some(Encrypted { ephemeral_key: ephemeral_key.to_bytes().to_vec(), ciphertext })
}

impl Encrypted {
    pub fn decrypt(&self, key: &DecryptionKey, context: &[u8]) -> Option<Vec<u8>> {
        let ephemeral_key = Deserializable::from_bytes(&self.ephemeral_key).ok()?;
        hpke::single_shot_open::<Aead, Kdf, Kem>(
            &OpModeR::Base,
            &key.private(),
            &ephemeral_key,
            PURPOSE,
            &self.ciphertext,
            context,
        )
        .ok()
    }
}
