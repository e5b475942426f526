//! What a transaction is to its readers (rules X14 and X17). That depends on its bytes and on the kind of
//! its slot, and on nothing else in the log.

use bytes::Bytes;

use crate::{Account, Envelope, Payment, SlotKind};

/// What a transaction is in its slot. Only one that has a meaning has a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// Bytes in no envelope. They name no payer.
    Plain,
    /// A payment from this account. It counts here.
    Payment(Account, Envelope),
    /// This account has used up a key, and pays nothing under it.
    Cancellation(Account, Envelope),
    /// A copy of an unsigned payment before the cut-over. Whether it counts is for rules E2 and E3 to say.
    Unsigned(Payment),
}

impl Meaning {
    /// That of `transaction` in a slot of this `kind`. It is `None` for all of a stale batch, and for
    /// either kind of envelope where it cannot pay.
    pub fn of(kind: SlotKind, transaction: &Bytes) -> Option<Self> {
        if let Some(envelope) = Envelope::parse(transaction.clone()) {
            let meaning =
                if envelope.is_cancellation() { Self::Cancellation } else { Self::Payment };
            return Some(meaning(kind.account()?, envelope));
        }
        match Payment::parse(transaction.clone()) {
            Some(payment) => kind.is_legacy().then_some(Self::Unsigned(payment)),
            None => (kind != SlotKind::Stale).then_some(Self::Plain),
        }
    }
}
