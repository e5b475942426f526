//! A few bytes that ride on a heartbeat, for telling operators how a peer is doing.
//!
//! Only the newest bulletin is kept at either end, and none enters an inbox. So they cost a fixed
//! amount of memory, and the protocol never sees them.

use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;

/// The largest bulletin.
pub const MAX_BULLETIN_BYTES: usize = 256;

/// The last that a peer posted.
#[derive(Clone, Debug)]
pub struct Bulletin {
    /// What it says, true or not.
    pub bytes: Bytes,
    /// When it arrived.
    pub received: Instant,
    /// Whether a newer connection has begun since. Another process may be at its other end.
    pub is_outdated: bool,
}

#[derive(Default)]
pub(crate) struct Bulletins {
    pub unsent: Mutex<Option<Bytes>>,
    pub newest: Mutex<Option<Bulletin>>,
}
