//! When an idle writer signs an empty batch (rule T6).
//!
//! Other folders learn of running time only from batches. Without these, one that is filled after a
//! quiet day would take the keys from before that day for young.

use std::time::Duration;

use super::parameters::{IDLE_BATCHES, SHORTEST_IDLE_TIME};

/// The running time at which a writer that has been idle `since` then signs one. It signs no more
/// once the chain shows that its last keys, of `keys_at`, have outlived the `retention`.
pub fn idle_batch_at(since: Duration, keys_at: Duration, retention: Duration) -> Option<Duration> {
    let pause = (retention / IDLE_BATCHES).max(SHORTEST_IDLE_TIME);
    (since.saturating_sub(keys_at) < retention.saturating_add(pause))
        .then(|| since.saturating_add(pause))
}
