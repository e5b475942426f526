//! One thing that counts in the log, and who stands behind it (rule X14).

use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{Account, Disclosure, Envelope, Payment, Position, Sealed, Timestamp};

use crate::Reason;

/// A payment, or in an [unsigned](crate::Select::unsigned) read also a plain transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it is.
    pub position: Position,
    /// The agreed time of its block, unless that is from before the log had one (rule T3).
    pub time: Option<Timestamp>,
    /// Its bytes in the log, or the envelope that they hold if they are sealed and were opened.
    pub transaction: Bytes,
    /// Where it comes from.
    pub origin: Origin,
}

/// What is known of an entry's sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Origin {
    /// It is a payment in a signed batch that counts.
    Payer {
        /// The payer's name in the reader's cluster file.
        name: Arc<str>,
        /// Which of that payer's accounts has paid. A key is unique within one account.
        account: Account,
        /// The transaction, parsed.
        envelope: Envelope,
        /// What opens it for anybody, if it is sealed in the log.
        disclosure: Option<Disclosure>,
    },
    /// It is a sealed payment that this reader cannot open. Only
    /// [`Entries::unreadable`](crate::Entries::unreadable) lists such a one, and it has no key and no data.
    Unreadable {
        /// The payer's name.
        name: Arc<str>,
        /// Which of that payer's accounts has signed it.
        account: Account,
        /// The transaction, parsed.
        sealed: Sealed,
        /// Why it was not opened.
        reason: Reason,
    },
    /// It is the first valid copy of an unsigned payment, which anybody can have made.
    Unsigned(Payment),
    /// It is a plain transaction, which anybody can have sent.
    Plain,
}

impl Entry {
    /// Gives it bytes of its own, so that it no longer keeps the page that it came in.
    pub(crate) fn detach(&mut self) {
        const PARSED: &str = "the same bytes were parsed before";
        if self.disclosure().is_some() {
            return;
        }
        self.transaction = Bytes::copy_from_slice(&self.transaction);
        let copy = || self.transaction.clone();
        match &mut self.origin {
            Origin::Payer { envelope, .. } => *envelope = Envelope::parse(copy()).expect(PARSED),
            Origin::Unreadable { sealed, .. } => *sealed = Sealed::parse(copy()).expect(PARSED),
            Origin::Unsigned(payment) => *payment = Payment::parse(copy()).expect(PARSED),
            Origin::Plain => {}
        }
    }

    /// The name of the payer that has signed it.
    pub fn payer(&self) -> Option<&str> {
        match &self.origin {
            Origin::Payer { name, .. } | Origin::Unreadable { name, .. } => Some(name),
            _ => None,
        }
    }

    /// The account that has paid. Together with the key, that identifies a payment.
    pub fn account(&self) -> Option<Account> {
        match self.origin {
            Origin::Payer { account, .. } | Origin::Unreadable { account, .. } => Some(account),
            _ => None,
        }
    }

    /// What opens this one payment for anybody, if it is sealed in the log.
    pub fn disclosure(&self) -> Option<Disclosure> {
        if let Origin::Payer { disclosure, .. } = self.origin { disclosure } else { None }
    }

    /// Why it was not opened, if it is unreadable.
    pub fn reason(&self) -> Option<Reason> {
        if let Origin::Unreadable { reason, .. } = self.origin { Some(reason) } else { None }
    }

    /// The deadline that the payment has kept, if it had one (rule T7).
    pub fn not_after(&self) -> Option<Timestamp> {
        if let Origin::Payer { envelope, .. } = &self.origin { envelope.not_after() } else { None }
    }

    /// A payment's key.
    pub fn key(&self) -> Option<&[u8]> {
        match &self.origin {
            Origin::Payer { envelope, .. } => Some(envelope.key()),
            Origin::Unsigned(payment) => Some(payment.key()),
            Origin::Unreadable { .. } | Origin::Plain => None,
        }
    }

    /// A payment's topics, rising.
    pub fn topics(&self) -> Vec<&[u8]> {
        match &self.origin {
            Origin::Payer { envelope, .. } => envelope.topics().collect(),
            Origin::Unsigned(payment) => payment.topics().collect(),
            Origin::Unreadable { sealed, .. } => sealed.topics().collect(),
            Origin::Plain => Vec::new(),
        }
    }

    /// What the application sent: the bytes without their envelope.
    pub fn data(&self) -> Bytes {
        match &self.origin {
            Origin::Payer { envelope, .. } => envelope.data(),
            Origin::Unsigned(payment) => payment.data(),
            Origin::Unreadable { .. } => Bytes::new(),
            Origin::Plain => self.transaction.clone(),
        }
    }

    /// It as an unsigned payment, if it is one.
    pub fn unsigned_payment(&self) -> Option<&Payment> {
        if let Origin::Unsigned(payment) = &self.origin { Some(payment) } else { None }
    }
}
