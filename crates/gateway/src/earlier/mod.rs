//! The keys of an outbox that a release before signed batches wrote (rule X17).
//!
//! The account's chain knows none of them, so each request is looked up here before the chain sees it.
//! The outbox's records stay where they are, and are imported once, in two steps that a crash only repeats:
//!
//! 1. [`Earlier::open`] lists its keys, and marks it so that its own release refuses it.
//! 2. [`Import::search`] looks in the log for the payments that were still pending, and for any that the
//!    folder lacks. That is final only up to a slot beyond the start of signing, after which no unsigned payment can count.
//!
//! Those that never counted are paid through the chain, under their keys, when they are retried.
//! None is paid unasked, since the outbox may be a backup whose original has cancelled them.
//!
//! This module is all that the gateway knows of the earlier formats.

mod answers;
mod error;
mod files;
mod keys;
mod seals;
mod search;
mod settlement;

pub use self::answers::{Import, Turn};
pub use self::error::ImportError;
pub use self::keys::{Earlier, Fate, Known};
