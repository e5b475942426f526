//! The Ed25519 signatures by which payers and mirrors vouch for their own files.

use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_cryptography::{Signer, Verifier};

/// Signs `message` with the key that has this `seed`.
pub(crate) fn sign(seed: &[u8; 32], namespace: &[u8], message: &[u8]) -> [u8; 64] {
    let signer = PrivateKey::decode(seed.to_vec()).expect("any 32 bytes are an Ed25519 seed");
    signer.sign(namespace, message).encode()[..].try_into().expect("a signature is 64 bytes")
}

/// What a device must sign by pure Ed25519, to make the signature that [`sign`] would.
pub(crate) fn framed(namespace: &[u8], message: &[u8]) -> Vec<u8> {
    commonware_utils::union_unique(namespace, message)
}

/// Whether `signature` is that of the public `key` on `message`.
pub(crate) fn is_signed(
    key: &[u8; 32],
    namespace: &[u8],
    message: &[u8],
    signature: &[u8; 64],
) -> bool {
    let (key, signature) = (PublicKey::decode(key.to_vec()), Signature::decode(signature.to_vec()));
    key.ok().zip(signature.ok()).is_some_and(|(key, it)| key.verify(namespace, message, &it))
}
