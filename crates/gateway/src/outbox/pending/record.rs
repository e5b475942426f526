//! What the log of pending payments holds. A new kind goes last, since each is stored by its number.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::Slot;
use tidelog_store::Location;

use crate::outbox::index::KeyHash;
use crate::outbox::progress::Progress;
use crate::outbox::seal::{Binding, Serial};

#[derive(Serialize, Deserialize)]
pub enum Record {
    /// A group of drafts.
    Accepted(Vec<Bytes>),
    /// How the first format stamped, with no seal.
    Stamped(Stamp),
    /// How the second format stamped. The payment with the key `carrier` got a seal with no binding.
    Unbound {
        stamp: Stamp,
        serial: Serial,
        carrier: Option<KeyHash>,
    },
    /// Stamped payments from a segment that is to be deleted.
    Kept(Vec<Bytes>),
    Progress(Progress),
    /// The `carriers` get the seal, and the others its salt.
    Sealed {
        stamp: Stamp,
        serial: Serial,
        binding: Binding,
        carriers: Carriers,
    },
}

/// The validity of each group up to `through` that had none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Stamp {
    pub through: Location,
    pub expiry: Slot,
    pub lifetime: u16,
}

/// Which payments of a stamping carry its seal.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Carriers {
    /// All that have room for it, which some have.
    All,
    One(KeyHash),
    /// None has room, so it gets an envelope of its own, which is pending like a payment.
    None,
}
