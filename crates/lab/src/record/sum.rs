//! A digest of a set of placed transactions, which can be added up in any order and anywhere.
//!
//! Each transaction is hashed with its position, and the hashes are added. So the sums of all the
//! receipts for a stretch of the log, from any number of machines, equal the sum of that stretch as
//! a reader read it, unless a transaction moved, changed, vanished or came without a receipt. The
//! hash guards against accidents only: the lab's liars attack the protocol, not the lab.
//!
//! An application never sees the envelope that its gateway makes. So a payment is summed by
//! what the application does know: its key, its topics, its data, its account, its deadline
//! and whether it has kept that.

use std::ops::AddAssign;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_core::{Account, Envelope, Position, SlotKind, SlotTime, Timestamp};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What an envelope does in a batch that counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It has no deadline, or has kept it.
    Counts,
    /// It uses up its key, and pays nothing.
    Expired,
    /// Its slot's time proves neither, so it means nothing.
    Void,
}

impl Fate {
    /// Rule T7, written here again so that the lab can disagree with the library.
    pub fn of(envelope: &Envelope, time: SlotTime) -> Self {
        match (envelope.not_after(), time.exact()) {
            (None, _) => Self::Counts,
            (Some(deadline), Some(slot)) if slot.time > deadline => Self::Expired,
            (Some(_), Some(slot)) if slot.checked => Self::Counts,
            (Some(_), _) => Self::Void,
        }
    }
}

/// How many transactions, and the sum of their hashes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum {
    /// How many were added.
    pub count: u64,
    /// The sum of their hashes, wrapping.
    pub digest: u64,
}

impl Sum {
    /// The sum of one transaction at one position.
    pub fn of(position: Position, transaction: &[u8]) -> Self {
        let seed = position.slot.0 << 32 | u64::from(position.index);
        Self { count: 1, digest: xxh3_64_with_seed(transaction, seed) }
    }

    /// The sum of a payment that counts for `account` at `position`.
    pub fn of_payment<'a>(
        position: Position,
        account: Account,
        key: &[u8],
        topics: impl Iterator<Item = &'a [u8]>,
        data: &[u8],
    ) -> Self {
        let Self { count, digest } = Self::of(position, &account.0.to_be_bytes());
        let add = |seed, part: &[u8]| xxh3_64_with_seed(part, seed);
        Self { count, digest: add(topics.fold(add(digest, key), add), data) }
    }

    /// The sum of the same payment if it has this `deadline` and this `fate`.
    pub fn by(self, deadline: Option<Timestamp>, fate: Fate) -> Self {
        let Some(deadline) = deadline else { return self };
        let seed = self.digest.wrapping_add(fate as u64);
        Self { digest: xxh3_64_with_seed(&deadline.millis().to_be_bytes(), seed), ..self }
    }

    /// The sum of the payment in `envelope`, which has this `fate`.
    pub fn of_envelope(
        position: Position,
        account: Account,
        envelope: &Envelope,
        fate: Fate,
    ) -> Self {
        Self::of_payment(position, account, envelope.key(), envelope.topics(), &envelope.data())
            .by(envelope.not_after(), fate)
    }

    /// The sum of an idempotency key, wherever it stands.
    pub fn of_key(key: &[u8]) -> Self {
        Self { count: 1, digest: xxh3_64_with_seed(key, 0) }
    }

    /// The sum of a transaction in a slot of this `kind` and `time`, as whoever submitted it would have made it.
    pub fn as_submitted(
        position: Position,
        kind: SlotKind,
        time: SlotTime,
        transaction: &Bytes,
    ) -> Self {
        let payment = kind.account().and_then(|account| {
            let envelope = Envelope::parse(transaction.clone())?;
            Some(Self::of_envelope(position, account, &envelope, Fate::of(&envelope, time)))
        });
        payment.unwrap_or_else(|| Self::of(position, transaction))
    }
}

impl AddAssign for Sum {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}
