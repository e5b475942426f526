//! What a transaction is to its readers (rules X14, X17 and T7). That depends on its bytes and on
//! the kind and the time of its slot, and on nothing else in the log.

use bytes::Bytes;

use crate::envelope_frame::Frame;
use crate::{Account, Envelope, Payment, Sealed, SlotKind, SlotTime};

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
    /// A sealed envelope from this account, and what it does if it opens (rule Y4).
    Sealed(Account, Sealed, Effect),
    /// A copy of an unsigned payment before the start of signing. Whether it counts is for rules E2 and E3 to say.
    Unsigned(Payment),
}

/// What an envelope does in its slot. Everybody can tell that of a sealed one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    /// As [`Meaning::Payment`].
    Pays,
    /// As [`Meaning::Cancellation`].
    Cancels,
    /// As [`Meaning::Expired`].
    Expires,
}

impl Effect {
    /// The [effect](Meaning::effect) of `transaction` in a slot of this `kind` and `time`. Unlike
    /// [`Meaning::of`], this counts no reference to its bytes.
    pub fn in_slot(kind: SlotKind, time: SlotTime, transaction: &[u8]) -> Option<Self> {
        let frame = Frame::of(transaction).filter(|it| it.kind.exists_in(time))?;
        kind.account().and(Self::of(&frame, time))
    }

    fn of(frame: &Frame, time: SlotTime) -> Option<Self> {
        match frame.not_after.zip(time.exact()) {
            _ if frame.kind.is_cancellation() => Some(Self::Cancels),
            Some((deadline, slot)) if slot.time > deadline => Some(Self::Expires),
            Some((_, slot)) if !slot.checked => None,
            _ => Some(Self::Pays),
        }
    }

    /// The meaning of a clear or an opened `envelope` from `account` that has this effect.
    pub fn meaning(self, account: Account, envelope: Envelope) -> Meaning {
        match self {
            Self::Pays => Meaning::Payment(account, envelope),
            Self::Cancels => Meaning::Cancellation(account, envelope),
            Self::Expires => Meaning::Expired(account, envelope),
        }
    }
}

impl Meaning {
    /// That of `transaction` in a slot of this `kind` and `time`. It is `None` for all of a stale
    /// batch, and for any envelope where it can use up no key.
    ///
    /// A payment whose deadline may or may not have passed, because nobody has checked the slot's
    /// time, has no meaning either. Its gateway signs it again.
    pub fn of(kind: SlotKind, time: SlotTime, transaction: &Bytes) -> Option<Self> {
        if let Some(frame) = Frame::of(transaction).filter(|it| it.kind.exists_in(time)) {
            let (account, effect) = (kind.account()?, Effect::of(&frame, time)?);
            let bytes = transaction.clone();
            return Some(match frame.kind.is_sealed() {
                true => Self::Sealed(account, Sealed { bytes, frame }, effect),
                false => effect.meaning(account, Envelope { bytes, frame }),
            });
        }
        match Payment::parse(transaction.clone()) {
            Some(payment) => kind.is_legacy().then_some(Self::Unsigned(payment)),
            None => (kind != SlotKind::Stale).then_some(Self::Plain),
        }
    }

    /// What it does, if it is an envelope.
    pub fn effect(&self) -> Option<Effect> {
        match self {
            Self::Payment(..) => Some(Effect::Pays),
            Self::Cancellation(..) => Some(Effect::Cancels),
            Self::Expired(..) => Some(Effect::Expires),
            Self::Sealed(.., effect) => Some(*effect),
            Self::Plain | Self::Unsigned(_) => None,
        }
    }
}
