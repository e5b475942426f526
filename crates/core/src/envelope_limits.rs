//! How large the parts of an envelope may be, and what is said of one that passes a limit.

use crate::MAX_TRANSACTION_BYTES;

pub const MAX_KEY_BYTES: usize = 1024;
pub const MAX_TOPICS: usize = 8;
pub const MAX_TOPIC_BYTES: usize = 64;
/// For how many slots an unsigned payment can be valid.
pub const LONGEST_LIFETIME: u16 = 32_768;

pub fn check_key(key: &[u8]) -> Result<(), PaymentError> {
    let fits = (1..=MAX_KEY_BYTES).contains(&key.len());
    fits.then_some(()).ok_or(PaymentError::Key(key.len()))
}

pub fn check_topic(topic: &[u8]) -> Result<(), PaymentError> {
    let fits = (1..=MAX_TOPIC_BYTES).contains(&topic.len());
    fits.then_some(()).ok_or(PaymentError::Topic(topic.len()))
}

/// Why a payment cannot be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PaymentError {
    /// It could never count.
    #[error("a lifetime must be 1 to {LONGEST_LIFETIME} slots, and this is {0}")]
    Lifetime(u16),
    /// The key is empty or too long.
    #[error("a key must have 1 to {MAX_KEY_BYTES} bytes, and this has {0}")]
    Key(usize),
    /// There are too many topics.
    #[error("a payment may have up to {MAX_TOPICS} topics, and this has {0}")]
    Topics(usize),
    /// A topic is empty or too long.
    #[error("a topic must have 1 to {MAX_TOPIC_BYTES} bytes, and this has {0}")]
    Topic(usize),
    /// It does not fit a transaction.
    #[error(
        "a payment may have {MAX_TRANSACTION_BYTES} bytes with its key and topics, and this has {0}"
    )]
    Size(usize),
}
