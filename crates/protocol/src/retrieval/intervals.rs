//! The waits that the rules are given.

use std::time::Duration;

/// How long the rules wait before they repeat something. They hold for any values.
#[derive(Clone, Copy)]
pub struct Intervals {
    /// After no peer had the missing blocks, or the disk did not take them.
    pub backfill_retry: Duration,
    /// For f + 1 peers to agree on the hash of a block.
    pub hash_timeout: Duration,
    /// Between opening two collections of f + 1 acks.
    pub collection: Duration,
    /// Before acks that are missing are asked for again.
    pub ack_resend: Duration,
}
