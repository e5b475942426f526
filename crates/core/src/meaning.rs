//! What a transaction is to its readers (rules X14, X17 and T7). That depends on its bytes and on
//! the kind and the time of its slot, and on nothing else in the log.

use bytes::Bytes;

use crate::{Account, Envelope, Payment, SlotKind, SlotTime};

/// What a transaction is in its slot. Only one that has a meaning has a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Meaning {
    /// Bytes in no envelope. They name no payer.
    Plain,
    /// A payment from this account. It counts here.
    Payment(Account, Envelope),
    /// This account has used up a key, and pays nothing under it.
    Cancellation(Account, Envelope),
    /// A payment from this account that was ordered after its deadline. It uses up its key, and
    /// pays nothing.
    Expired(Account, Envelope),
    /// A copy of an unsigned payment before the cut-over. Whether it counts is for rules E2 and E3 to say.
    Unsigned(Payment),
}

impl Meaning {
    /// That of `transaction` in a slot of this `kind` and `time`. It is `None` for all of a stale
    /// batch, and for any envelope where it can use up no key.
    ///
    /// A payment whose deadline may or may not have passed, because nobody has checked the slot's
    /// time, has no meaning either. Its gateway signs it again.
    pub fn of(kind: SlotKind, time: SlotTime, transaction: &Bytes) -> Option<Self> {
        if Envelope::is_one_in(time, transaction) {
            let (account, envelope) = (kind.account()?, Envelope::parse(transaction.clone())?);
            return match envelope.not_after().zip(time.exact()) {
                _ if envelope.is_cancellation() => Some(Self::Cancellation(account, envelope)),
                Some((deadline, slot)) if slot.time > deadline => {
                    Some(Self::Expired(account, envelope))
                }
                Some((_, slot)) if !slot.checked => None,
                _ => Some(Self::Payment(account, envelope)),
            };
        }
        match Payment::parse(transaction.clone()) {
            Some(payment) => kind.is_legacy().then_some(Self::Unsigned(payment)),
            None => (kind != SlotKind::Stale).then_some(Self::Plain),
        }
    }
}
