//! How a block shows which signed batches count (rule X5), and what follows for a slot's readers
//! (rules X14 and X17).

use serde::{Deserialize, Serialize};

use crate::{Account, Digest, Hasher, Header, KeyNumber, Payers, merkle};

/// What the leaf of a batch that counts holds beside its header's digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mark {
    /// The account's chain hash before the batch.
    pub before: Digest,
    /// Who pays.
    pub account: Account,
    /// The key that signed.
    pub key: KeyNumber,
    /// The root of the topic index, as the payer signed it (rule X15).
    pub topics: Digest,
}

impl Mark {
    /// The mark of `header` if it has counted on top of `before`. `None` if no payer signed it.
    pub fn of(header: &Header, before: Digest) -> Option<Self> {
        let part = header.payer()?.part;
        Some(Self { before, account: part.account, key: part.term.key, topics: part.topics })
    }

    /// The first part of its leaf, given the digest of its header.
    pub fn counted(&self, header: &Digest) -> Digest {
        Hasher::new(b"tidelog/counted/").digest(header).digest(&self.before).finish()
    }
}

/// The leaf under a block's `slots_root`. A marked one is longer than any other, so neither can pass
/// for the other.
pub(crate) fn slot_leaf(header: &Digest, mark: Option<Mark>) -> Digest {
    let Some(mark) = mark else { return merkle::leaf(&header.0) };
    marked_leaf(&mark.counted(header), mark.account, mark.key, &mark.topics)
}

/// A marked leaf, from the parts of it that a payee needs.
pub(crate) fn marked_leaf(
    counted: &Digest,
    account: Account,
    key: KeyNumber,
    topics: &Digest,
) -> Digest {
    let [account, key] = [account.0, key.0].map(|number| u64::from(number).to_be_bytes());
    merkle::leaf(&[&counted.0[..], &account, &key, &topics.0].concat())
}

/// What a slot's block says of its batch, and so which of its transactions are payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum SlotKind {
    /// A validator's own batch before the start of signing. Its unsigned payments count by rules E1 to E3.
    #[default]
    Legacy,
    /// A validator's own batch after the start of signing. It holds no payment.
    Plain,
    /// A signed batch that does not count. Readers pass over all of it.
    Stale,
    /// A signed batch that counts. Its envelopes are this account's.
    Counted(Account),
}

impl SlotKind {
    /// Who pays in such a slot.
    pub fn account(self) -> Option<Account> {
        if let Self::Counted(account) = self { Some(account) } else { None }
    }

    /// Whether it is [`Self::Legacy`], which texts leave out.
    pub fn is_legacy(&self) -> bool {
        *self == Self::Legacy
    }

    /// The one number by which it is hashed, stored and sent.
    pub fn number(self) -> u32 {
        match self {
            Self::Legacy => 0,
            Self::Plain => 1,
            Self::Stale => 2,
            Self::Counted(account) => 3 + u32::from(account.0),
        }
    }

    /// The kind that has `number`.
    pub fn from_number(number: u32) -> Option<Self> {
        Some(match number {
            0 => Self::Legacy,
            1 => Self::Plain,
            2 => Self::Stale,
            _ if number - 3 >= Payers::MAX_ACCOUNTS.into() => return None,
            _ => Self::Counted(Account((number - 3) as u16)),
        })
    }
}
