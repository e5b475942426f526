//! The one limit that both the rules and the policy go by.

/// The most batches that a writer has unanswered. Every copy relies on all others keeping to it.
pub const WINDOW: usize = 32;
