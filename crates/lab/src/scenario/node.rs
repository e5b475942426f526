//! How the lab names a validator.

/// A validator's index.
pub type Node = u16;
