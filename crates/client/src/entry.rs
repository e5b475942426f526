//! One thing that counts in the log, and who stands behind it (rule X14).

use std::sync::Arc;

use bytes::Bytes;
use tidelog_core::{Account, Envelope, Payment, Position, Timestamp};

/// A payment, or in an [unsigned](crate::Select::unsigned) read also a plain transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Where it is.
    pub position: Position,
    /// The agreed time of its block, unless that is from before the log had one (rule T3).
    pub time: Option<Timestamp>,
    /// Its bytes in the log.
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
    },
    /// It is the first valid copy of a payment from before the cut-over, which anybody can have made.
    Unsigned(Payment),
    /// It is a plain transaction, which anybody can have sent.
    Plain,
}

impl Entry {
    /// Gives it bytes of its own, so that it no longer keeps the page that it came in.
    pub(crate) fn detach(&mut self) {
        const PARSED: &str = "the same bytes were parsed before";
        self.transaction = Bytes::copy_from_slice(&self.transaction);
        let copy = || self.transaction.clone();
        match &mut self.origin {
            Origin::Payer { envelope, .. } => *envelope = Envelope::parse(copy()).expect(PARSED),
            Origin::Unsigned(payment) => *payment = Payment::parse(copy()).expect(PARSED),
            Origin::Plain => {}
        }
    }

    /// The name of the payer that has signed it.
    pub fn payer(&self) -> Option<&str> {
        if let Origin::Payer { name, .. } = &self.origin { Some(name) } else { None }
    }

    /// The account that has paid. Together with the key, that identifies a payment.
    pub fn account(&self) -> Option<Account> {
        if let Origin::Payer { account, .. } = &self.origin { Some(*account) } else { None }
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
            Origin::Plain => None,
        }
    }

    /// A payment's topics, rising.
    pub fn topics(&self) -> Vec<&[u8]> {
        match &self.origin {
            Origin::Payer { envelope, .. } => envelope.topics().collect(),
            Origin::Unsigned(payment) => payment.topics().collect(),
            Origin::Plain => Vec::new(),
        }
    }

    /// What the application sent: the bytes without their envelope.
    pub fn data(&self) -> Bytes {
        match &self.origin {
            Origin::Payer { envelope, .. } => envelope.data(),
            Origin::Unsigned(payment) => payment.data(),
            Origin::Plain => self.transaction.clone(),
        }
    }

    /// It as a payment from before the cut-over, if it is one.
    pub fn unsigned_payment(&self) -> Option<&Payment> {
        if let Origin::Unsigned(payment) = &self.origin { Some(payment) } else { None }
    }
}
