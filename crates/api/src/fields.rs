//! The conversions of the fields that many messages have.

use bytes::Bytes;
use tidelog_core::{self as core, Digest, ValidatorId};

use crate::Ack;

/// A message lacks a part, or has one of the wrong size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a message has a missing or malformed {0}")]
pub struct Malformed(pub &'static str);

/// The field called `name`, which must be there.
pub fn present<T>(field: Option<T>, name: &'static str) -> Result<T, Malformed> {
    field.ok_or(Malformed(name))
}

/// Reads a digest.
pub fn digest(bytes: &[u8]) -> Result<Digest, Malformed> {
    bytes.try_into().map(Digest).map_err(|_| Malformed("digest"))
}

/// Reads a Merkle path.
pub fn digests(path: &[Bytes]) -> Result<Vec<Digest>, Malformed> {
    path.iter().map(|bytes| digest(bytes)).collect()
}

/// Writes a Merkle path.
pub fn path(digests: &[Digest]) -> Vec<Bytes> {
    digests.iter().map(bytes).collect()
}

pub(crate) fn bytes(digest: &Digest) -> Bytes {
    Bytes::copy_from_slice(&digest.0)
}

pub(crate) fn validator(number: u32) -> Result<ValidatorId, Malformed> {
    number.try_into().map(ValidatorId).map_err(|_| Malformed("validator"))
}

pub(crate) fn signature(bytes: &[u8]) -> Result<core::Signature, Malformed> {
    bytes.try_into().map(core::Signature).map_err(|_| Malformed("signature"))
}

/// Reads an account's number.
pub fn account(number: u32) -> Result<core::Account, Malformed> {
    number.try_into().map(core::Account).map_err(|_| Malformed("account"))
}

pub(crate) fn key_number(number: u32) -> Result<core::KeyNumber, Malformed> {
    number.try_into().map(core::KeyNumber).map_err(|_| Malformed("key number"))
}

/// Reads a slot's kind.
pub fn kind(number: u32) -> Result<core::SlotKind, Malformed> {
    core::SlotKind::from_number(number).ok_or(Malformed("kind"))
}

pub(crate) fn read_acks(acks: Vec<Ack>) -> Result<Vec<core::Ack>, Malformed> {
    let read = |ack: Ack| {
        let (signer, signature) = (validator(ack.signer)?, signature(&ack.signature)?);
        Ok(core::Ack { signer, signature, epoch: ack.epoch })
    };
    acks.into_iter().map(read).collect()
}

pub(crate) fn write_acks(acks: &[core::Ack]) -> Vec<Ack> {
    let write = |ack: &core::Ack| Ack {
        signer: ack.signer.0.into(),
        signature: Bytes::copy_from_slice(&ack.signature.0),
        epoch: ack.epoch,
    };
    acks.iter().map(write).collect()
}
