//! The limits that both the rules and the policy go by.

/// The most batches that a writer has unanswered. A block parks none that is further ahead.
pub const WINDOW: usize = 64;

/// The `elapsed` of so many batches behind one may include time before that was answered, and that
/// of no later batch does (rule T6). Every copy relies on all others keeping to it.
pub const IN_DOUBT: usize = 32;
